//! The operator who confirms where the history ends, whenever reboots have closed the cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_directory::{ClosureName, Evidence};
use hopwire_model::{NodeId, Time};

use super::World;
use super::process::Input;

#[derive(Default)]
pub(super) struct Operator {
    /// Nobody confirms anything meanwhile.
    is_away: bool,
    /// The time in the last identifier that the cluster gave out before a power cut. No wall clock is read.
    last_served: Time,
    /// The last moment at which each node had a closure in force. `MAX` while it has.
    closed_until: BTreeMap<NodeId, Duration>,
    /// The furthest that any replica of the directory would have taken the disks to reach.
    dated_through: Time,
}

impl World {
    /// Leaves any closure in force, until [`Self::confirm_history`].
    pub fn send_operator_away(&mut self) {
        self.operator.is_away = true;
    }

    /// For a scene in which old disks must serve: the operator forgets all service up to now.
    pub fn mislead_operator(&mut self) {
        self.operator.last_served = Time(0);
    }

    /// Tells `node`, which must know of a closure, when the cluster last served.
    pub fn confirm_history(&mut self, node: NodeId) {
        let closure = self.catalog(node).and_then(|it| it.unconfirmed().copied());
        self.give_flags(node, closure.expect("it is closed").name, self.operator.last_served);
    }

    /// As `--closure` and `--last-served` do, with an identifier from `/v1/now`.
    pub fn give_flags(&mut self, node: NodeId, name: ClosureName, last_served: Time) {
        let evidence = Evidence::LastServed(last_served);
        self.trace(format_args!("{node:?} is given {evidence:?} for {name}"));
        self.deliver(node, Input::Evidence(name, evidence));
    }

    /// Whether reboots have ever closed the cluster.
    pub fn has_needed_an_operator(&self) -> bool {
        !self.operator.closed_until.is_empty()
    }

    /// Whether `node` has had such a closure in force at any moment since then.
    pub(crate) fn was_closed_by_reboots(&self, node: NodeId, since: Duration) -> bool {
        self.operator.closed_until.get(&node).is_some_and(|&until| until >= since)
    }

    /// A power cut at this moment must leave disks that the true time of service confirms.
    pub(super) fn demand_dates_within_the_log(&mut self, node: NodeId) {
        let Some(process) = self.process(node) else { return };
        let said = process.node.said_time(|| self.moment(node));
        let end = self.operator.dated_through.max(process.node.dated_through().unwrap_or_default());
        self.operator.dated_through = end;
        assert!(
            said <= end || self.assumptions.is_forged(),
            "at {:?} {node:?} has been told a time {:?} beyond what the directory's log shows",
            self.now,
            said.since(end)
        );
    }

    /// Call it before a machine loses power.
    pub(super) fn note_time_of_service(&mut self) {
        let running = || {
            self.machines
                .iter()
                .zip(0..)
                .filter_map(|(it, number)| Some((&it.process.as_ref()?.node, NodeId(number))))
        };
        if running().all(|(node, _)| node.catalog().unconfirmed().is_none()) {
            let said = running().map(|(node, id)| node.said_time(|| self.moment(id))).max();
            self.operator.last_served = self.operator.last_served.max(said.unwrap_or_default());
        }
    }

    /// Any node may crash before it has passed the evidence on, so each that sees a closure gets it.
    pub(super) fn attend_to(&mut self, node: NodeId) {
        let Some(closure) = self.catalog(node).and_then(|it| it.unconfirmed().copied()) else {
            let now = self.now;
            self.operator.closed_until.entry(node).and_modify(|until| *until = now.min(*until));
            return;
        };
        self.operator.closed_until.insert(node, Duration::MAX);
        self.coverage.note(crate::coverage::CLOSED_AFTER_REBOOTS);
        if closure.refused.is_none() && !self.operator.is_away {
            self.confirm_history(node);
        }
    }
}
