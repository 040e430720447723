//! What the nodes' wall clocks say. Order never depends on them, only how near to true time the
//! cluster's time is. Time can never be taken back, so they are believed less the further ahead
//! they are.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{Moment, NodeId, Time};

use crate::{Census, LEASE};

/// Two wall clocks this close vouch for each other.
pub(crate) const AGREEMENT: Duration = Duration::from_secs(1);
/// How long those that disagree wait for the rest.
const PATIENCE: Duration = Duration::from_secs(2);
const FRESH_FOR: Duration = Duration::from_secs(2);
/// So much passes in any restart, and most of the directory's clocks are enough to say so.
const RESTART_TAKES: Duration = Duration::from_secs(10);

/// The latest word of each node's wall clock.
#[derive(Debug, Default)]
pub(crate) struct Walls {
    heard: BTreeMap<NodeId, (Time, Moment)>,
}

/// What the wall clock of each other directory machine last said while a witness showed a time, and
/// that time. What counts is how far such a clock has moved since, so it may be wrong.
#[derive(Debug, Default)]
pub(crate) struct Bearings(BTreeMap<NodeId, (Time, Time)>);

impl Bearings {
    /// The witness's own wall clock is left out, since it may jump with its monotonic clock.
    pub fn take(
        &mut self,
        others: impl Iterator<Item = NodeId>,
        walls: &Walls,
        shown: Time,
        now: Moment,
    ) {
        let bearing = |node| {
            let fresh = walls.of(node, now).map(|wall| (wall, shown));
            Some((node, fresh.or(self.0.get(&node).copied())?))
        };
        self.0 = others.filter_map(bearing).collect();
    }

    /// How far the time that was last shown may have got, by what one of `others` has seen pass.
    pub fn bear_out(
        &self,
        others: impl Iterator<Item = NodeId>,
        walls: &Walls,
        now: Moment,
    ) -> Option<Time> {
        let by = |node| {
            let (wall, shown) = self.0.get(&node).copied().unwrap_or_default();
            Some(shown + walls.of(node, now)?.since(wall) + AGREEMENT)
        };
        others.filter_map(by).max()
    }
}

impl Walls {
    pub fn record(&mut self, node: NodeId, wall: Time, now: Moment) {
        self.heard.insert(node, (wall, now));
    }

    /// Where to start when no witness has a time, and the highest ceiling is `last`, which is zero
    /// in a new cluster. `None` if it had better wait. Starting behind is put right later.
    /// It also gives the middle of the directory's wall clocks.
    pub fn cold_start(
        &self,
        census: &Census,
        last: Time,
        furthest: Time,
        waited: Duration,
        now: Moment,
    ) -> Option<(Time, Time)> {
        let mut walls = Vec::from_iter(census.members.nodes().map(|node| self.of(node, now)));
        walls.sort_unstable();
        let (earliest, middle, latest) =
            (*walls.first()?, walls[(walls.len() - 1) / 2]?, (*walls.last()?)?);
        if earliest.is_none() && latest.since(middle) >= AGREEMENT && waited <= PATIENCE {
            return None;
        }
        let all_agree = earliest.is_some_and(|earliest| latest.since(earliest) < AGREEMENT);
        // A ceiling lies up to a lease ahead of the time that was shown.
        let is_near = (last - LEASE..last + RESTART_TAKES).contains(&middle);
        let is_believed =
            last == Time(0) || is_near || (all_agree && (last..=furthest).contains(&middle));
        Some((if is_believed { middle } else { last }, middle))
    }

    /// The time that more than half of all nodes agree on. One that is unheard agrees with nobody.
    pub fn majority(&self, census: &Census, now: Moment) -> Option<Time> {
        let walls = self.in_order(now);
        let half = census.nodes / 2;
        let closest = walls.windows(half + 1).min_by_key(|most| most[half].since(most[0]))?;
        (closest[half].since(closest[0]) < AGREEMENT).then_some(closest[half / 2])
    }

    /// The latest time that more than half of all nodes have reached, whether or not they agree.
    pub fn reached_by_most(&self, census: &Census, now: Moment) -> Option<Time> {
        self.in_order(now).into_iter().nth_back(census.nodes / 2)
    }

    fn in_order(&self, now: Moment) -> Vec<Time> {
        let mut walls: Vec<_> = self.heard.keys().filter_map(|&it| self.of(it, now)).collect();
        walls.sort_unstable();
        walls
    }

    fn of(&self, node: NodeId, now: Moment) -> Option<Time> {
        let (wall, then) = *self.heard.get(&node)?;
        (now.since(then) < FRESH_FOR).then(|| wall + now.since(then))
    }
}
