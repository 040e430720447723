//! Founding a group from an entry in another's log, as a split does.
//!
//! The directory makes the child's record when it orders the split, with the founding entry as its
//! landmark. Every replica that applies the parent's entry makes the same state, and one that has
//! not is below that landmark. So the child starts as any controller does.

use bytes::Bytes;
use hopwire_model::{Checkpoint, Moment, ReplicaSet};
use serde::{Deserialize, Serialize};

use super::Group;
use crate::change::{Change, Roster};
use crate::disk::FOUNDING;
use crate::summary::Summary;
use crate::{Aim, GroupRecord, GroupReply, Hosts};

/// What the parent logs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding {
    pub(crate) epoch: u32,
    pub(crate) replicas: ReplicaSet,
}

impl Founding {
    /// The child's replicas have the ids of the parent's.
    pub fn members(&self) -> ReplicaSet {
        self.replicas
    }

    /// The child starts from this and an empty log, once this is durable.
    pub fn checkpoint(&self, memory: Bytes) -> Checkpoint {
        let roster = Roster::Founders { epoch: self.epoch, replicas: self.replicas };
        let last_change = Some(Change { position: FOUNDING, roster });
        let summary = Summary { last_change, term_ends: vec![FOUNDING] };
        Checkpoint { position: FOUNDING, configuration: summary.encode(), memory }
    }
}

impl Group {
    /// For a leader to propose, if its members are still those of the order `epoch`. The directory has
    /// founded the child's record with those.
    pub fn founding(&self, epoch: u32) -> Option<Founding> {
        let in_force = self.configuration();
        self.leadership.as_ref().filter(|_| self.is_settled() && in_force.epoch == epoch)?;
        Some(Founding { epoch, replicas: in_force.members })
    }

    /// Claims the first term at once. A trial would only find that there is no leader to depose, and an
    /// inquiry that the record is the founding one. If it is not, the directory refuses the claim.
    pub fn lead_from_birth(&mut self, now: Moment) {
        if self.last() != FOUNDING || self.raft.term > FOUNDING.term {
            return;
        }
        let (aim, founders) = (self.settings.aim, self.configuration());
        let record =
            GroupRecord::founding(Aim { epoch: founders.epoch, wanted: founders.members, ..aim });
        let hosts = Hosts { hosted: aim.hosted, revoked: ReplicaSet::default() };
        self.note_input(now);
        self.stand_at_birth();
        self.handle_reply(GroupReply { record, hosts }, now);
    }

    /// Whether an entry has committed since the founding, so that two disks have what it began with.
    pub fn is_established(&self) -> bool {
        self.applied > FOUNDING
    }
}
