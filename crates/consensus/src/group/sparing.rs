//! Sparing a follower whose disk is nearly full.
//!
//! It is sent no entries while the others will do, and so costs what a dead one would. It still hears
//! heartbeats and votes. To the library, its appends are merely lost.

use hopwire_model::{NodeId, ReplicaId};
use raft::ProgressState;

use super::{Group, Peers};

impl Group {
    /// Says which nodes' disks are nearly full, until it is called again.
    pub fn note_full_disks(&mut self, is_full: impl Fn(NodeId) -> bool) {
        let full = Peers::from_iter(self.peers.iter().copied().filter(|it| is_full(it.node)));
        self.needs_advance |= full != self.full_disks;
        self.full_disks = full;
    }

    pub(super) fn is_spared(&self, peer: ReplicaId) -> bool {
        let will_do = |replica| match self.follower(replica) {
            None => replica == self.settings.me,
            Some(follower) => {
                !self.full_disks.contains(&replica)
                    && !self.is_doubted(replica)
                    && self.is_recent(follower.alive_at)
                    && follower.condition.is_none_or(|it| it.keeps_up)
                    && self.progress(replica).state != ProgressState::Snapshot
                    && self.voters().contains(&replica)
            }
        };
        self.full_disks.contains(&peer) && self.is_quorum(will_do)
    }
}
