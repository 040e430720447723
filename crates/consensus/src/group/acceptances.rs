//! Followers tell each other what they have synced, and so know of a commit as soon as their leader
//! does. Each scheme says whose word counts.

use hopwire_model::{LogPosition, ReplicaId};
use smallvec::SmallVec;

use super::Group;
use super::scheme::Rules;
use crate::message::Rpc;

#[derive(Default)]
pub(super) struct Acceptances {
    /// How far the other followers' admitted incarnations have synced a leader's log,
    heard: SmallVec<[(ReplicaId, LogPosition); 2]>,
    /// and how far they have been told that this replica has.
    told: LogPosition,
}

impl Acceptances {
    pub fn forget(&mut self, peer: ReplicaId) {
        self.heard.retain(|(it, _)| *it != peer);
    }
}

impl Group {
    /// A follower has just told its leader that it has synced up to `index`.
    pub(super) fn spread_acceptance(&mut self, index: u64) {
        let (me, leader) = (self.settings.me, ReplicaId::from_u64(self.raft.leader_id));
        let counted = match &self.rules {
            Rules::Quorum(_) => {
                let is_needed = self.voters().contains(&me) && !self.commits_early_with(leader);
                is_needed.then(|| *self.voters())
            }
            Rules::Granted(granted) => {
                let members = &granted.listings.latest().members;
                members.names(me, self.fences.own()).then_some(members.replicas)
            }
        };
        let position = LogPosition { term: self.raft.term, index };
        if let Some(counted) = counted.filter(|_| position > self.acceptances.told) {
            self.acceptances.told = position;
            for follower in counted.without(&[me, leader]) {
                self.send_rpc(follower, Rpc::AlsoAccepted { index });
            }
        }
    }

    pub(super) fn handle_also_accepted(&mut self, from: ReplicaId, at: LogPosition) {
        let heard = &mut self.acceptances.heard;
        match heard.iter_mut().find(|(peer, _)| *peer == from) {
            Some((_, known)) => *known = at.max(*known),
            None => heard.push((from, at)),
        }
        heard.retain(|(peer, _)| self.peers.contains(peer));
        self.review_commit();
    }

    /// How far `member` is known to have synced this term's log, in its admitted incarnation.
    pub(super) fn synced_by(&self, member: ReplicaId) -> u64 {
        if self.leadership.is_some() || member == self.settings.me {
            return self.matched(member);
        }
        // A leader sends only what it has synced.
        if member.as_u64() == self.raft.leader_id {
            return u64::MAX;
        }
        let mut heard = self.acceptances.heard.iter();
        let found = heard.find(|(peer, at)| *peer == member && at.term == self.raft.term);
        found.map_or(0, |(_, at)| at.index)
    }
}
