//! Whether a replica that has started has been told how far the directory had come.
//!
//! Its peers' disks may be old too, and then only the controllers' nodes know better. Their polls say
//! so. It helps to elect nobody before they have come, since a term that is opened on an old log
//! contradicts the real disks for good.

use std::collections::BTreeSet;
use std::time::Duration;

use hopwire_model::{ControllerId, Moment, NodeId, REPLICAS, Topology};

/// A controller that is gone must not stop the others. A node that runs polls many times in this.
pub(crate) const STRAGGLERS_AWAITED: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(crate) struct Told {
    by: BTreeSet<NodeId>,
    /// Set by the first poll, or by an operator who may have no controller running.
    gives_up_at: Option<Moment>,
    is_enough: bool,
}

impl Told {
    pub fn note_poll(&mut self, from: NodeId, now: Moment) {
        if !self.is_enough {
            self.by.insert(from);
            self.limit_wait(now);
        }
    }

    pub fn limit_wait(&mut self, now: Moment) {
        self.gives_up_at.get_or_insert(now + STRAGGLERS_AWAITED);
    }

    pub fn is_enough(&mut self, topology: Topology, now: Moment) -> bool {
        self.is_enough = self.is_enough
            || self.gives_up_at.is_some_and(|at| now >= at)
            || short_of_a_majority(&self.by, topology).next().is_none();
        self.is_enough
    }

    pub fn has_no_end(&self) -> bool {
        self.gives_up_at.is_none()
    }
}

pub(crate) fn short_of_a_majority(
    heard: &BTreeSet<NodeId>,
    topology: Topology,
) -> impl Iterator<Item = ControllerId> {
    topology.controller_ids().filter(|controller| {
        let heard = controller.replicas().into_iter().filter(|it| heard.contains(it));
        heard.count() <= usize::from(REPLICAS / 2)
    })
}
