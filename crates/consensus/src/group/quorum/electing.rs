//! Raft's elections, with trial votes, counted by the group's own quorum.

use hopwire_model::{LogPosition, ReplicaId};

use super::Quorum;
use crate::group::{Group, Peers};
use crate::message::{Ballot, Body, Rpc};

pub(in crate::group) struct Candidacy {
    is_trial: bool,
    term: u64,
    votes: Peers,
}

impl Quorum {
    pub fn forget_vote(&mut self, peer: ReplicaId) {
        if let Some(candidacy) = &mut self.candidacy {
            candidacy.votes.retain(|voter| *voter != peer);
        }
    }
}

impl Group {
    pub(in crate::group) fn stand_for_votes(&mut self, is_handover: bool) {
        if self.may_stand() {
            self.ask_for_votes(if is_handover { Ballot::Handover } else { Ballot::Trial });
        }
        if !is_handover {
            self.election.retry(self.doubts.backoff(self.now), self.now, &mut self.random);
        }
    }

    pub(in crate::group) fn handle_ask_vote(
        &mut self,
        from: ReplicaId,
        term: u64,
        ballot: Ballot,
        last: LogPosition,
    ) {
        if !self.may_elect(last) {
            self.counters.votes_withheld += 1;
            return;
        }
        if ballot != Ballot::Handover && self.is_loyal() {
            return;
        }
        let is_trial = ballot == Ballot::Trial;
        if !is_trial {
            self.enter_term(term);
        }
        let (vote, leader) = (self.raft.vote, self.raft.leader_id);
        let is_unspent = vote == from.as_u64() || [vote, leader] == [raft::INVALID_ID; 2];
        let is_open = term > self.raft.term || (term == self.raft.term && is_unspent);
        let granted = is_open && last >= self.last();
        if granted && !is_trial && vote == raft::INVALID_ID {
            self.raft.vote = from.as_u64();
            self.restart_election();
        }
        if granted && is_trial {
            self.yield_if_later(from, term);
        }
        let term = if granted { term } else { self.raft.term };
        self.send(from, Body::Raft { term, rpc: Rpc::Vote { is_trial, granted } });
    }

    pub(in crate::group) fn handle_vote(
        &mut self,
        from: ReplicaId,
        term: u64,
        is_trial: bool,
        granted: bool,
    ) {
        if !granted {
            return self.enter_term(term);
        }
        let is_awaited = |it: &&mut Candidacy| (it.is_trial, it.term) == (is_trial, term);
        if let Some(candidacy) = self.quorum_mut().candidacy.as_mut().filter(is_awaited)
            && !candidacy.votes.contains(&from)
        {
            candidacy.votes.push(from);
            self.count_votes();
        }
    }

    /// Where a quorum is all the voters, two trials at once would both pass and split the vote. It
    /// yields only once, since the rival may be unable to win.
    fn yield_if_later(&mut self, rival: ReplicaId, term: u64) {
        let is_later = self.stands_before(rival);
        let quorum = self.quorum_mut();
        if is_later
            && quorum.yielded_for < term
            && quorum.candidacy.take_if(|it| it.is_trial).is_some()
        {
            quorum.yielded_for = term;
            self.election.retry(None, self.now, &mut self.random);
        }
    }

    fn may_elect(&self, last: LogPosition) -> bool {
        last >= self.quorum().elects_from && self.quorum().rejoin.may_elect(last)
    }

    fn may_stand(&self) -> bool {
        let quorum = self.quorum();
        quorum.membership.in_force().configuration.is_voter(self.settings.me)
            && self.may_elect(self.last())
            && !self.is_disk_stalled(self.now)
    }

    fn ask_for_votes(&mut self, ballot: Ballot) {
        let (me, term, last) = (self.settings.me, self.raft.term + 1, self.last());
        let is_trial = ballot == Ballot::Trial;
        if is_trial {
            self.step_down();
        } else {
            self.enter_term(term);
            self.raft.vote = me.as_u64();
            self.election.note_candidacy(self.now, &mut self.random);
        }
        let votes = Peers::from_slice(&[me]);
        self.quorum_mut().candidacy = Some(Candidacy { is_trial, term, votes });
        let configuration = self.configuration();
        let has_stand_ins = !self.gone().is_empty();
        for peer in self.peers() {
            if configuration.is_voter(peer) || has_stand_ins {
                self.send(peer, Body::Raft { term, rpc: Rpc::AskVote { ballot, last } });
            }
        }
        self.count_votes();
    }

    fn count_votes(&mut self) {
        let Some(Candidacy { is_trial, votes, .. }) = &self.quorum().candidacy else { return };
        if !self.is_quorum(|voter| votes.contains(&voter)) {
            return;
        }
        if *is_trial {
            self.ask_for_votes(Ballot::Real);
        } else if !self.has_unsynced_entries() {
            // A peer's vote finds the log synced, for the request left only after the sync.
            self.lead();
        }
    }
}
