//! Noticing that the directory's disks have all gone back, as they do in a restore of its machines.
//!
//! The directory remembers how far each controller had come. In return every node remembers a
//! [`Landmark`] of the directory's, on its disk, and its polls say so. A replica then:
//!
//! 1. helps to elect nobody after a start, until the nodes have had their say (see `outsiders`). A term
//!    that is opened on an old log would contradict the real disks for good;
//! 2. helps to elect no log that ends below a landmark;
//! 3. stops, if what it has applied contradicts a landmark.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use hopwire_consensus::{Group, Remains};
use hopwire_model::{LogPosition, Moment, NodeId};
use serde::{Deserialize, Serialize};

use crate::Catalog;
use crate::rollback::quorum::{Absence, Missing, admitted, outsiders};

/// A node that runs polls many times in this.
const ABSENT_AFTER: Duration = Duration::from_secs(3);
const COUNT_ABSENT_EVERY: Duration = Duration::from_millis(100);
/// A replica that merely lags has reached a landmark by then.
const CHECK_AFTER: Duration = Duration::from_secs(1);
const TERMS_KEPT: usize = 1_024;
/// No log ends at or above it.
const NOBODY: LogPosition = LogPosition { term: u64::MAX, index: u64::MAX };

/// A committed position of the directory's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Landmark {
    position: LogPosition,
    /// Drawn by the leader of that term. Old disks may use a term again, but not its mark.
    mark: u64,
    /// The outsiders that were lost by then. A start from here does not wait for them.
    absence: Option<Absence>,
}

/// The latest terms whose leaders have logged a mark, each with that mark.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lineage(VecDeque<(u64, u64)>);

#[derive(Debug, Default)]
pub(crate) struct Told {
    started_at: Moment,
    polled_at: BTreeMap<NodeId, Moment>,
    /// Whose polls it lacks, before it may help to elect. `None` until it has first looked.
    awaited: Option<Vec<NodeId>>,
    absence: Option<Absence>,
    count_absent_at: Moment,
    has_been_ready: bool,
    highest: Landmark,
    /// The first landmark from each node that this replica has yet to reach, and when to log it.
    unreached: BTreeMap<NodeId, (Landmark, Moment)>,
    contradicted: Option<Landmark>,
}

impl Landmark {
    /// Whether `group` no longer knows where its term ended, so that [`Lineage::has`] can only assume it.
    pub(crate) fn is_forgotten_by(self, group: &Group) -> bool {
        self != Self::default() && group.holds(self.position).is_none()
    }

    /// Whether it descends from `earlier` if it is higher. One leader's log has no branches.
    pub(crate) fn continues(self, earlier: Self) -> bool {
        earlier == Self::default()
            || (self.position.term, self.mark) == (earlier.position.term, earlier.mark)
    }

    /// Whether a start from either would wait for the same nodes.
    pub fn awaits_the_same_as(self, other: Self) -> bool {
        self.absence == other.absence
    }
}

/// The form in which it is kept outside the cluster. That leaves out who was absent.
impl fmt::Display for Landmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", self.position.term, self.position.index, self.mark)
    }
}

impl FromStr for Landmark {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match Vec::from_iter(text.split('-').map(str::parse))[..] {
            [Ok(term), Ok(index), Ok(mark)] => {
                Ok(Self { position: LogPosition { term, index }, mark, absence: None })
            }
            _ => Err("a landmark is three numbers with hyphens between them"),
        }
    }
}

impl Lineage {
    pub fn note(&mut self, term: u64, mark: u64) {
        if self.0.back().is_none_or(|&(last, _)| last < term) {
            self.0.push_back((term, mark));
        }
        if self.0.len() > TERMS_KEPT {
            self.0.pop_front();
        }
    }

    pub fn latest_mark(&self) -> u64 {
        self.0.back().map_or(0, |&(_, mark)| mark)
    }

    /// Of the last entry that was applied. There is none until its term has a mark.
    fn landmark(&self, position: LogPosition, absence: Option<Absence>) -> Option<Landmark> {
        let &(_, mark) = self.0.back().filter(|(term, _)| *term == position.term)?;
        Some(Landmark { position, mark, absence })
    }

    pub fn is_in(&self, Landmark { position, mark, .. }: Landmark, log: &Remains) -> bool {
        log.holds(position)
            && self.0.iter().all(|&(term, own)| term != position.term || own == mark)
    }

    /// Whether `group` has applied it. `None` if it may yet.
    pub fn has(&self, landmark: Landmark, group: &Group) -> Option<bool> {
        let Landmark { position, mark, .. } = landmark;
        let is_forgotten = self.0.len() == TERMS_KEPT && position.term < self.0[0].0;
        let is_passed = group.applied() >= position;
        match self.0.iter().rfind(|(term, _)| *term == position.term) {
            _ if is_forgotten || landmark == Landmark::default() => Some(true),
            Some(&(_, own)) if own == mark => group.holds(position).or(is_passed.then_some(true)),
            Some(_) => Some(false),
            None => is_passed.then_some(false),
        }
    }
}

impl Told {
    pub fn new(now: Moment) -> Self {
        Self { started_at: now, ..Self::default() }
    }

    pub fn note_poll(&mut self, from: NodeId, landmark: Landmark, now: Moment) {
        self.highest = self.highest.max(landmark);
        self.unreached.entry(from).or_insert((landmark, now + CHECK_AFTER));
        self.polled_at.insert(from, now);
    }

    /// Works out which nodes it still waits for, and which are lost.
    pub fn count_nodes(&mut self, catalog: &Catalog, group: &Group, now: Moment) {
        let map = catalog.placement();
        let was_absent = |node| self.highest.absence.is_some_and(|it| it.covers(node, map));
        let outsiders = || outsiders(catalog).filter(|node| !group.gone().contains(node));
        if now >= self.count_absent_at {
            self.count_absent_at = now + COUNT_ABSENT_EVERY;
            let is_absent = |node| {
                self.is_silent(node, now)
                    || (was_absent(node) && !self.polled_at.contains_key(&node))
            };
            // What was lost stays so while further nodes stop, as they do one by one before a start.
            let lasts =
                |it: &Absence| outsiders().filter(|&node| it.covers(node, map)).all(is_absent);
            let earlier = self.absence.or(self.highest.absence).filter(lasts);
            let missing = Missing::among(outsiders(), is_absent);
            self.absence = missing.absence(map).or(earlier.filter(|_| !missing.nodes.is_empty()));
        }
        let mut awaited = Vec::new();
        if !self.has_been_ready {
            let is_unheard = |node| !self.polled_at.contains_key(&node);
            let unheard = Missing::among(outsiders(), is_unheard);
            if !unheard.are_a_minority() {
                awaited.extend(unheard.nodes.into_iter().filter(|&node| !was_absent(node)));
            }
            // A peer's node may have saved the landmark of an entry that never reached its log.
            awaited
                .extend(admitted(catalog).filter(|&it| is_unheard(it) && group.has_reported(it)));
        }
        self.awaited = Some(awaited);
    }

    pub fn is_silent(&self, node: NodeId, now: Moment) -> bool {
        now.since(*self.polled_at.get(&node).unwrap_or(&self.started_at)) >= ABSENT_AFTER
    }

    pub fn awaited(&self) -> &[NodeId] {
        self.awaited.as_deref().unwrap_or_default()
    }

    /// Of what `group` has applied. Until it has been ready it only repeats who was absent, or a
    /// start that waits for a node would come to excuse it.
    pub fn landmark(&self, lineage: &Lineage, group: &Group) -> Option<Landmark> {
        let absence = if self.has_been_ready { self.absence } else { self.highest.absence };
        lineage.landmark(group.applied(), absence).filter(|_| self.has_heard_enough())
    }

    fn has_heard_enough(&self) -> bool {
        self.has_been_ready || self.awaited.as_ref().is_some_and(Vec::is_empty)
    }

    /// Holds the landmarks against what has been applied, and tells `group` whom it may elect.
    pub fn review(&mut self, lineage: &Lineage, group: &mut Group) {
        self.has_been_ready |= group.is_ready();
        let is_enough = self.has_heard_enough();
        group.elect_only_from(if is_enough { self.highest.position } else { NOBODY });
        self.unreached.retain(|_, &mut (landmark, _)| {
            let has_it = lineage.has(landmark, group);
            self.contradicted = self.contradicted.or((has_it == Some(false)).then_some(landmark));
            has_it.is_none()
        });
    }

    /// One of a later term contradicts nothing, since this replica's leader may have been deposed.
    /// So it is put in the log, where a deposed leader cannot commit it.
    pub fn take_overdue(&mut self, now: Moment) -> Option<Landmark> {
        let overdue = self.unreached.values_mut().filter(|(_, at)| now >= *at);
        overdue.map(|(landmark, at)| (*at = now + CHECK_AFTER, *landmark).1).max()
    }

    /// It was committed before the entry that is being applied was proposed.
    pub fn check(&mut self, landmark: Landmark, lineage: &Lineage, group: &Group) {
        if lineage.has(landmark, group) != Some(true) {
            self.contradicted.get_or_insert(landmark);
        }
    }

    /// If so, the replica takes no part until it is started again.
    pub fn is_contradicted(&self) -> bool {
        self.contradicted.is_some()
    }

    /// A commit that the group has gone on without, or that no voter had when this replica asked
    /// them all at its start. The voters' logs then ended at `reported` or below.
    pub fn lost_commit(&self, reported: Option<LogPosition>) -> Option<LogPosition> {
        let highest = self.highest.position;
        let is_missing = !self.has_been_ready && reported.is_some_and(|last| last < highest);
        self.contradicted.map(|it| it.position).or(is_missing.then_some(highest))
    }
}
