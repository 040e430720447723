//! Asking and answering at a start. The rules and their reasons are in `rejoin` and `fence`.

use hopwire_model::{LogPosition, ReplicaId};

use super::{Question, Report};
use crate::change::Change;
use crate::configuration::Logged;
use crate::group::scheme::Rules;
use crate::group::{Group, Peers};
use crate::message::Body;

impl Group {
    /// It stops listening to those that the asker has given up, before it reports.
    pub(in crate::group) fn handle_ask(&mut self, peer: ReplicaId, question: Question) {
        question.gone.iter().for_each(|&node| self.note_gone(node));
        let report = Report { round: question.round, ..self.own_report() };
        self.send(peer, Body::Report(Box::new(report)));
    }

    pub(in crate::group) fn handle_report(&mut self, peer: ReplicaId, report: Report) {
        report.gone.iter().for_each(|&node| self.note_gone(node));
        self.quorum_mut().membership.note_committed(report.committed);
        self.adopt_configuration();
        self.quorum_mut().rejoin.handle_report(peer, report);
        self.try_rejoin();
    }

    /// `peer` knows that the change at `position` is committed.
    pub(in crate::group) fn hear_of_change(
        &mut self,
        peer: ReplicaId,
        position: LogPosition,
        is_reported: bool,
    ) {
        self.quorum_mut().membership.note_commit_of(position);
        self.adopt_configuration();
        let is_news = position > self.quorum().membership.newest().position;
        if is_news && !self.takes_part() && !is_reported {
            self.ask_for_report(peer);
        }
    }

    pub(in crate::group) fn advance_rejoin(&mut self) {
        if !self.is_whole() {
            self.try_rejoin();
            let (last, has_leader) = (self.last(), self.leader(self.now).is_some());
            self.quorum_mut().rejoin.note_own_log(last, has_leader);
        }
    }

    pub(in crate::group) fn repeat_questions(&mut self) {
        let rejoin = &self.quorum().rejoin;
        let is_stuck = rejoin.bar().is_some() && self.leader(self.now).is_none();
        // The other of two voters may reach the third replica, and then say that it has rejoined.
        let is_lost = !rejoin.knows_its_voters() || rejoin.awaited_third().is_some();
        let unheard = Peers::from_iter(rejoin.unheard().filter(|_| !rejoin.is_finished()));
        for peer in self.contacts() {
            if is_stuck || is_lost || unheard.contains(&peer) || self.has_yet_to_meet(peer) {
                self.greet(peer);
            }
        }
    }

    /// Its peers, and those that only their reports have named.
    pub(in crate::group) fn contacts(&self) -> Peers {
        let mut contacts = self.peers();
        if let Rules::Quorum(quorum) = &self.rules
            && !quorum.rejoin.is_whole()
        {
            let named = quorum.rejoin.voters().into_iter();
            contacts.extend(named.filter(|it| !self.peers.contains(it)));
        }
        contacts
    }

    pub(in crate::group) fn ask_for_report(&mut self, peer: ReplicaId) {
        self.send(peer, Body::Ask(self.quorum().rejoin.question()));
    }

    fn try_rejoin(&mut self) {
        let own = self.own_report();
        if self.quorum_mut().rejoin.review(&own) {
            self.quorum().rejoin.voters().into_iter().for_each(|it| self.ask_for_report(it));
        }
        let rejoin = &self.quorum().rejoin;
        if self.gap.is_some() || rejoin.is_finished() {
            return;
        }
        if !rejoin.has_heard_enough() {
            // Even a trusted disk gives every peer time to answer.
            let has_waited = !self.is_recent(self.started_at);
            if !(self.settings.trust_disk && has_waited && rejoin.has_heard_majorities()) {
                return;
            }
            self.counters.disks_trusted += 1;
        }
        let term = self.quorum_mut().rejoin.finish(&own);
        self.raft.become_follower(term, raft::INVALID_ID);
        // A vote for itself, in a term in which it will never stand, is a vote spent.
        self.raft.vote = self.raft.id;
        self.election.start(self.now, &mut self.random);
    }

    /// What a quorum of the directory may have committed, and has lost with the ends of its logs.
    pub(in crate::group) fn lost_end(&self) -> Option<LogPosition> {
        let Rules::Quorum(quorum) = &self.rules else { return None };
        let longest = self.last().max(quorum.rejoin.longest_log());
        let is_missing = |end: &LogPosition| *end > longest || quorum.rejoin.is_bereft();
        quorum.rejoin.bar().filter(is_missing).filter(|_| self.leader(self.now).is_none())
    }

    fn own_report(&self) -> Report {
        let membership = &self.quorum().membership;
        let committed = *membership.newest();
        let last = self.gap.as_ref().map_or(self.last(), |gap| gap.fragments.last());
        let fragments = self.gap.iter().flat_map(|gap| gap.fragments.entries());
        let logged = fragments.filter_map(|entry| Logged::of(&Change::of(entry)?));
        let logged = logged.chain(membership.pending().copied());
        let (reach, owed) = match self.disk.reach() {
            _ if !self.is_incomplete => (Some(last), LogPosition::default()),
            Some(reach) => (Some(reach), reach.min(self.known_commit())),
            None => (None, self.quorum().saved_commit),
        };
        let latest = last.max(reach.unwrap_or_default()).max(committed.position);
        Report {
            term: self.raft.term.max(latest.term),
            last,
            reach,
            owed,
            committed,
            pending: logged.filter(|it| it.position > committed.position).collect(),
            has_rejoined: self.quorum().rejoin.is_finished(),
            round: Default::default(),
            gone: self.gone().into(),
        }
    }
}
