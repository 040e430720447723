//! The directory as the authority on each controller's term and members.
//!
//! [`GroupRecord`] judges a request. This module holds the records, and carries requests to them in
//! batches: a node's [`Outbox`] gathers those of its replicas, and a directory replica's [`Intake`]
//! gathers those of all nodes into one log entry. None of it travels in polls or bulletins, so an
//! idle controller costs the directory nothing.

mod intake;
mod outbox;

use hopwire_consensus::{Carried, GroupRecord, GroupReply, GroupRequest, Hosts};
use hopwire_model::{ControllerId, NodeId, Placement, Step};
use serde::{Deserialize, Serialize};

pub(crate) use self::intake::Intake;
pub(crate) use self::outbox::Outbox;
use crate::Catalog;

/// A request, and the node whose replica made it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Submission {
    pub controller: ControllerId,
    pub node: NodeId,
    pub request: GroupRequest,
}

/// By controller.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Records(Vec<GroupRecord>);

impl Records {
    /// Gives each new controller its first record. A split's child gets one with the order, since
    /// the split is confirmed only after the child has committed.
    pub fn found(&mut self, map: &Placement) {
        let new = map.controller_ids().skip(self.0.len());
        self.0.extend(new.map(|it| GroupRecord::founding(map.replicas(it).into())));
    }

    /// Drops the newcomers of overtaken orders, unless a landmark has listed them. They would take up
    /// their disks, and the map's room for others. No later landmark can list one that is dropped.
    pub fn drop_abandoned(&self, catalog: &mut Catalog) {
        for (controller, record) in catalog.placement().controller_ids().zip(&self.0) {
            let (map, listed) = (catalog.placement(), record.landmark.members.epoch);
            if map.has_keys(controller) && !map.replicas(controller).abandoned(listed).is_empty() {
                let step = Step::Abandon { group: controller.into(), listed };
                catalog.take_step(step).expect("a controller with keys exists");
            }
        }
    }

    pub fn get(&self, controller: ControllerId) -> Option<&GroupRecord> {
        self.0.get(usize::from(controller.0))
    }

    /// Applies a request from the log, and takes a move as far as the new landmark allows.
    pub fn apply(
        &mut self,
        Submission { controller, request, .. }: &Submission,
        catalog: &mut Catalog,
    ) {
        let Some(record) = self.0.get_mut(usize::from(controller.0)) else { return };
        let replicas = *catalog.placement().replicas(*controller);
        if record.apply(request, &hosts(*controller, catalog)).is_err() || !replicas.is_moving() {
            return;
        }
        let (group, epoch) = ((*controller).into(), replicas.epoch);
        let step = match record.carried((&replicas).into()) {
            Carried::Listed if replicas.serving != replicas.wanted => Step::Serve { group, epoch },
            Carried::Fully => Step::Confirm { group, epoch },
            Carried::NotYet | Carried::Listed => return,
        };
        catalog.take_step(step).expect("a group that is moving exists");
    }

    pub fn reply(&self, controller: ControllerId, catalog: &Catalog) -> Option<GroupReply> {
        Some(GroupReply {
            record: self.get(controller)?.clone(),
            hosts: hosts(controller, catalog),
        })
    }

    /// Whether no later state could grant it either, so that a replica which lags may answer it too.
    pub fn is_moot(&self, controller: ControllerId, request: &GroupRequest) -> bool {
        self.get(controller).is_some_and(|record| match request {
            GroupRequest::Inquiry => false,
            GroupRequest::Claim(claim) => claim.term <= record.term,
            GroupRequest::Landmark { landmark, .. } => {
                landmark.position.term < record.term
                    || landmark.position <= record.landmark.position
            }
        })
    }
}

fn hosts(controller: ControllerId, catalog: &Catalog) -> Hosts {
    let hosted = catalog.placement().replicas(controller).hosted;
    Hosts { hosted, revoked: hosted.into_iter().filter(|it| catalog.is_revoked(it.node)).collect() }
}

/// Whether some replica can do nothing more until it is answered.
fn is_urgent(request: &GroupRequest) -> bool {
    !matches!(request, GroupRequest::Landmark { is_awaited: false, .. })
}

/// Whether followers wait for it too. They then apply as soon as their leader does.
pub(crate) fn concerns_all_members(request: &GroupRequest) -> bool {
    matches!(request, GroupRequest::Landmark { is_awaited: true, .. })
}

#[cfg(test)]
mod tests;
