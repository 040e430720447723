//! Noticing that the directory's disks have all gone back, as they do in a restore of its machines.
//!
//! The directory remembers how far each controller had come. In return every node remembers a
//! [`Landmark`] of the directory's, on its disk, and its polls say so. A replica then:
//!
//! 1. helps to elect nobody after a start, until the nodes have had their say. A term that is opened
//!    on an old log would contradict the real disks for good;
//! 2. helps to elect no log that ends below a landmark;
//! 3. stops, if what it has applied contradicts a landmark.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use hopwire_consensus::{Group, Remains};
use hopwire_model::{GroupId, LogPosition, Moment, NodeId};
use serde::{Deserialize, Serialize};

use crate::Catalog;

/// A node that is gone must not stop the others. A node that runs polls many times in this.
const STRAGGLERS_AWAITED: Duration = Duration::from_secs(3);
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
}

/// The latest terms whose leaders have logged a mark, each with that mark.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lineage(VecDeque<(u64, u64)>);

#[derive(Debug, Default)]
pub(crate) struct Told {
    /// Who has polled since the start, until that is enough.
    by: BTreeSet<NodeId>,
    gives_up_at: Option<Moment>,
    is_enough: bool,
    has_been_ready: bool,
    highest: LogPosition,
    /// The first landmark from each node that this replica has yet to reach, and when to log it.
    unreached: BTreeMap<NodeId, (Landmark, Moment)>,
    contradicted: Option<Landmark>,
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

    /// Of the last entry that was applied. There is none until its term has a mark.
    pub fn landmark(&self, position: LogPosition) -> Option<Landmark> {
        let &(_, mark) = self.0.back().filter(|(term, _)| *term == position.term)?;
        Some(Landmark { position, mark })
    }

    pub fn is_in(&self, Landmark { position, mark }: Landmark, log: &Remains) -> bool {
        log.holds(position)
            && self.0.iter().all(|&(term, own)| term != position.term || own == mark)
    }

    /// Whether `group` has applied it. `None` if it may yet.
    fn has(&self, landmark: Landmark, group: &Group) -> Option<bool> {
        let Landmark { position, mark } = landmark;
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
    pub fn note_poll(&mut self, from: NodeId, landmark: Landmark, catalog: &Catalog, now: Moment) {
        self.highest = self.highest.max(landmark.position);
        self.unreached.entry(from).or_insert((landmark, now + CHECK_AFTER));
        let map = catalog.placement();
        if self.is_enough || !self.by.insert(from) {
            return;
        }
        // Without a controller nothing could be served, so it costs nothing to wait for the first.
        if map.groups_on(from).any(|group| group != GroupId::Directory) {
            self.limit_wait(now);
        }
        // What the directory's own nodes remember may have been restored with it.
        let is_outside = |node: &NodeId| !map.replicas(GroupId::Directory).hosts(*node);
        let nodes = map.nodes().filter(|&node| catalog.is_admitted(node));
        let (heard, unheard): (Vec<_>, Vec<_>) = nodes.partition(|node| self.by.contains(node));
        let [heard_outside, unheard_outside] =
            [&heard, &unheard].map(|it| it.iter().copied().filter(is_outside).count());
        self.is_enough = heard.len() > unheard.len()
            && (heard_outside > unheard_outside || unheard_outside == 0);
    }

    /// For an operator who may have no controller running.
    pub fn limit_wait(&mut self, now: Moment) {
        self.gives_up_at.get_or_insert(now + STRAGGLERS_AWAITED);
    }

    /// Whether it will wait for ever, unless a node with a controller polls it.
    pub fn waits_for_a_controller(&self) -> bool {
        !self.is_enough && self.gives_up_at.is_none()
    }

    /// Holds the landmarks against what has been applied, and tells `group` whom it may elect.
    pub fn review(&mut self, lineage: &Lineage, group: &mut Group, now: Moment) {
        self.has_been_ready |= group.is_ready();
        self.is_enough |= self.has_been_ready || self.gives_up_at.is_some_and(|at| now >= at);
        group.elect_only_from(if self.is_enough { self.highest } else { NOBODY });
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
        let is_missing = !self.has_been_ready && reported.is_some_and(|last| last < self.highest);
        self.contradicted.map(|it| it.position).or(is_missing.then_some(self.highest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_directorys_own_nodes_are_not_enough_though_they_are_a_majority() {
        let (catalog, mut told) = (Catalog::example(), Told::default());
        let map = catalog.placement();
        let (own, others): (Vec<_>, Vec<_>) =
            map.nodes().partition(|&node| map.replicas(GroupId::Directory).hosts(node));
        assert!(own.len() > others.len());
        for (nodes, is_enough) in [(own, false), (others, true)] {
            for node in nodes {
                told.note_poll(node, Landmark::default(), &catalog, Moment::default());
            }
            assert_eq!(told.is_enough, is_enough);
        }
    }
}
