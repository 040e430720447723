//! A follower takes the lead from a leader that is too slow to use it.
//!
//! A leader that is denied its cores still sends enough to stop an election, and an orderly handover takes
//! it several of its slow turns. So its followers judge it. One stands unasked once the leader is late with
//! the commits that the follower already knows of, if the leader's node is clearly the slower of the two.
//! Neither sign is enough alone: an heir would be just as late with too much work, and a slow machine may
//! keep up. None of this bears on safety, since any replica may stand at any time.

use std::time::Duration;

use hopwire_model::{Moment, NodeId, ReplicaId};

use super::{Group, Peers};
use crate::Tuning;

/// How a peer's node compares with this replica's own, as a place for the lead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// It is clearly slower.
    Weaker,
    /// It is about as quick, but has stepped aside.
    Aside,
    #[default]
    Equal,
    /// It is clearly quicker, or has far less to do.
    Stronger,
}

/// What a follower has seen of its leader's progress.
#[derive(Default)]
pub(super) struct Scrutiny {
    /// The highest index that a leader has called committed.
    told: u64,
    /// A commit that a weaker leader has yet to name, and since when this replica has waited for that.
    awaited: Option<(u64, Moment)>,
    /// It lets an election that may be under way run its course until then.
    quiet_until: Moment,
    /// The last leader that was weaker than this replica, and until when that is held against it.
    probation: Option<(ReplicaId, Moment)>,
    round_trip: Duration,
    heir: Option<NodeId>,
}

impl Group {
    /// Says how each peer's node compares with this one, and how far away they are. A wrong hint costs
    /// only time.
    pub fn rank_peers(&mut self, rank: impl Fn(NodeId) -> Rank, round_trip: Duration) {
        self.scrutiny.round_trip = round_trip;
        let ranks = self.peers.iter().map(|&peer| (peer, rank(peer.node)));
        let ranks = ranks.filter(|&(_, rank)| rank != Rank::Equal).collect();
        self.needs_advance |= self.ranks != ranks;
        self.ranks = ranks;
    }

    /// Says which node should be the first to take the lead from a slow leader.
    pub fn name_heir(&mut self, heir: Option<NodeId>) {
        self.scrutiny.heir = heir;
    }

    /// The voters in the order in which they would take the lead from a slow leader.
    pub(super) fn heirs(&self) -> Peers {
        let mut heirs = self.succession();
        heirs.sort_by_key(|it| Some(it.node) != self.scrutiny.heir);
        heirs
    }

    pub(super) fn rank(&self, peer: ReplicaId) -> Rank {
        self.ranks.iter().find(|(it, _)| *it == peer).map_or(Rank::Equal, |&(_, rank)| rank)
    }

    pub(super) fn note_leaders_commit(&mut self, index: u64) {
        self.scrutiny.told = self.scrutiny.told.max(index);
    }

    /// This replica or a peer may be about to lead, or has just begun to.
    pub(super) fn note_election(&mut self) {
        self.scrutiny.quiet_until = self.now + 2 * self.settings.tuning.election_timeout;
    }

    pub(super) fn is_on_probation(&self, peer: ReplicaId) -> bool {
        self.scrutiny.probation.is_some_and(|(it, until)| it == peer && self.now < until)
    }

    pub(super) fn advance_scrutiny(&mut self) {
        let watched =
            |&it: &ReplicaId| self.election.followed() == Some(it) || self.is_on_probation(it);
        let weaker = self.ranks.iter().filter(|(_, rank)| *rank == Rank::Weaker);
        if let Some(peer) = weaker.map(|&(peer, _)| peer).find(watched) {
            self.scrutiny.probation = Some((peer, self.now + self.settings.tuning.probation));
        }
        let (committed, told) = (self.raft.raft_log.committed, self.scrutiny.told);
        let awaited = self.scrutiny.awaited.filter(|&(index, _)| index > told);
        let awaited = awaited.or((committed > told).then_some((committed, self.now)));
        self.scrutiny.awaited = awaited.filter(|_| self.weaker_leader().is_some());
        if self.now >= self.deposes_at() {
            self.note_election();
            self.stand(true);
        }
    }

    /// Voters take turns, as at any election.
    pub(super) fn deposes_at(&self) -> Moment {
        let (Some((_, since)), Some(leader)) = (self.scrutiny.awaited, self.weaker_leader()) else {
            return Moment::MAX;
        };
        let others = self.heirs().into_iter().take_while(|&it| it != self.settings.me);
        let ahead = others.filter(|&it| it != leader && !self.is_doubted(it));
        let place = ahead.filter(|&it| self.rank(it) >= Rank::Equal).count() as u32;
        let Tuning { depose_after, election_stagger, .. } = self.settings.tuning;
        let wait = self.scrutiny.round_trip + depose_after + election_stagger * place;
        self.scrutiny.quiet_until.max(since + wait)
    }

    /// The leader, if this replica would do clearly better.
    fn weaker_leader(&self) -> Option<ReplicaId> {
        let leader = self.election.followed().filter(|&it| self.rank(it) == Rank::Weaker)?;
        let is_fit = self.is_current() && !self.is_hindered && !self.is_leaving();
        (is_fit && self.leadership.is_none()).then_some(leader)
    }
}
