//! The operator who confirms where the history ends, whenever reboots have closed the cluster.

use std::sync::Arc;
use std::time::Duration;

use hopwire_directory::{Catalog, Evidence};
use hopwire_model::{NodeId, Time};

use super::World;
use super::process::Input;
use crate::faults::Fault;

/// A witness that was paused, or whose clock jumped, may date requests up to the end of its lease
/// before it has renewed that. So the manual has the operator overrule a refusal by no more than this.
const REFUSED_WRONGLY_BY_MAX: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Operator {
    /// Nobody confirms anything meanwhile.
    is_away: bool,
    /// When the cluster last served before a power cut, as its members' records would show.
    last_served: Time,
    has_seen_a_closure: bool,
    /// A machine has been paused, or its clock has jumped. Otherwise no refusal is overruled.
    pub has_seen_time_skip: bool,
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

    /// Tells `node` when the cluster last served.
    pub fn confirm_history(&mut self, node: NodeId) {
        self.give_evidence(node, self.operator.last_served);
    }

    fn give_evidence(&mut self, node: NodeId, last_served: Time) {
        let evidence = Evidence::LastServed(last_served);
        self.trace(format_args!("{node:?} is given {evidence:?}"));
        self.deliver(node, Input::Evidence(evidence));
    }

    /// Whether reboots have ever closed the cluster.
    pub fn has_needed_an_operator(&self) -> bool {
        self.operator.has_seen_a_closure
    }

    /// Whether that is the only reason that `node` can have had to say `closed`.
    pub(crate) fn was_closed_by_reboots(&self, node: NodeId) -> bool {
        let is_halted = |it: Arc<Catalog>| it.is_closed() && it.unconfirmed().is_none();
        self.has_needed_an_operator() && !self.catalog(node).is_some_and(is_halted)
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
            return;
        };
        self.operator.has_seen_a_closure = true;
        self.coverage.note(crate::coverage::CLOSED_AFTER_REBOOTS);
        let (is_away, last_served) = (self.operator.is_away, self.operator.last_served);
        let may_overrule =
            self.operator.has_seen_time_skip || self.plan.faults.contains(&Fault::WildClocks);
        match closure.refused {
            _ if is_away => {}
            None => self.confirm_history(node),
            Some(it) if may_overrule && it == Evidence::LastServed(last_served) => {
                self.give_evidence(node, last_served - REFUSED_WRONGLY_BY_MAX)
            }
            Some(_) => {}
        }
    }
}
