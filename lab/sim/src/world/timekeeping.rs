//! The clock's promise: no node's upper bound is ever below a time that has passed on any node.
//!
//! Elsewhere a breach shows only if a transaction falls into it. This looks at every node around
//! every turn, which costs too much for a storm.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{NodeId, Time};

use super::World;

#[derive(Default)]
pub struct Timekeeping {
    pub highest_passed: Time,
    /// The widest gap between the bounds on any running node. `MAX` if one had no bounds.
    pub longest_wait: Duration,
    /// The promise is not made while a clock breaks the limit on drift.
    pub is_void: bool,
    /// Until when a node's own upper bound may be too low, since its clock stood still.
    pub(super) excused_until: BTreeMap<NodeId, Duration>,
}

impl World {
    pub fn set_drift(&mut self, node: NodeId, drift_ppm: i32) {
        self.trace(format_args!("FAULT {node:?}'s clock drifts by {drift_ppm} ppm"));
        let now = self.now;
        self.machine_mut(node).clocks.set_drift(drift_ppm, now);
    }

    /// What a correct wall clock shows.
    pub fn true_time(&self) -> Time {
        super::clocks::EPOCH + self.now
    }

    /// A time that has passed, and the upper bound.
    pub fn time_bounds(&self, node: NodeId) -> Option<(Time, Time)> {
        let view = self.process(node)?.node.view(|| self.moment(node));
        view.passed_time().zip(view.fresh_time())
    }

    pub fn has_current_catalog(&self, node: NodeId) -> bool {
        self.process(node).is_some_and(|it| it.node.time_if_current(|| self.moment(node)).is_some())
    }

    /// How often a reading has proved this process's bounds wrong.
    pub fn contradictions(&self, node: NodeId) -> u64 {
        let view = self.process(node).map(|it| it.node.view(|| self.moment(node)));
        view.map_or(0, |view| view.directory().clock.contradictions())
    }

    pub fn is_witnessing(&self, node: NodeId) -> bool {
        self.process(node).is_some_and(|it| it.node.is_witnessing(self.moment(node)))
    }

    /// Twins included.
    pub fn running(&self) -> impl Iterator<Item = NodeId> {
        (0..self.machines.len() as u16).map(NodeId).filter(|&node| self.process(node).is_some())
    }

    pub(super) fn demand_timekeeping(&mut self) {
        let Some(mut kept) = self.timekeeping.take_if(|it| !it.is_void) else { return };
        let bounds = Vec::from_iter(self.running().map(|node| (node, self.time_bounds(node))));
        let passed = bounds.iter().filter_map(|(_, bounds)| Some(bounds.as_ref()?.0));
        kept.highest_passed = passed.fold(kept.highest_passed, Time::max);
        for (node, bounds) in bounds {
            if kept.excused_until.get(&node).is_some_and(|&end| self.now < end) {
                continue;
            }
            if let Some((_, upper)) = bounds {
                assert!(
                    upper > kept.highest_passed,
                    "seed {}: at {:?} the upper bound of {node:?} is {:?} below a time that has passed",
                    self.plan.seed,
                    self.now,
                    kept.highest_passed.since(upper),
                );
            }
            let wait = bounds.map_or(Duration::MAX, |(passed, upper)| upper.since(passed));
            kept.longest_wait = kept.longest_wait.max(wait);
        }
        self.timekeeping = Some(kept);
    }
}
