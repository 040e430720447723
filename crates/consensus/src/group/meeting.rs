//! Greets the peers until each side has admitted the other. `fence` has the rules.

use hopwire_model::{Moment, ReplicaId};

use super::Group;
use super::scheme::Rules;
use crate::fence::{Hello, Incarnation};
use crate::message::Body;

impl Group {
    /// Returns whether it admitted a new incarnation.
    pub(super) fn handle_hello(
        &mut self,
        peer: ReplicaId,
        incarnation: Incarnation,
        hello: Hello,
    ) -> bool {
        let before = self.fences.admitted(peer);
        if let Some(reply) = self.fences.handle_hello(peer, incarnation, hello, &mut self.random) {
            self.send(peer, Body::Hello(reply));
        }
        if self.fences.admitted(peer) == before {
            return false;
        }
        self.counters.incarnations_fenced += u64::from(before.is_some());
        self.forget_follower(peer);
        self.forget_download(peer);
        self.note_admission(peer);
        self.lose_leader(peer);
        self.note_news();
        if !self.has_met(peer) {
            self.ask_admitted(peer);
        }
        true
    }

    /// It may be a leader or a candidate of a configuration that this replica has yet to learn of.
    pub(super) fn greet_if_stranger(&mut self, peer: ReplicaId) {
        if !self.peers.contains(&peer) && self.fences.admitted(peer).is_none() {
            self.greet(peer);
        }
    }

    /// Repeats the questions that are still open.
    pub(super) fn advance_meeting(&mut self) {
        if self.now < self.meeting_wakeup() {
            return;
        }
        self.ask_at =
            self.now + self.doubts.backoff(self.now).unwrap_or(self.settings.tuning.heartbeat);
        match self.rules {
            Rules::Quorum(_) => self.repeat_questions(),
            Rules::Granted(_) => {
                for peer in self.peers() {
                    if self.has_yet_to_meet(peer) {
                        self.greet(peer);
                    }
                }
                if self.gap.is_some() {
                    self.inquire();
                }
            }
        }
        self.ask_for_filling();
    }

    pub(super) fn meeting_wakeup(&self) -> Moment {
        let has_questions =
            self.needs_peers() || self.peers.iter().any(|&it| self.has_yet_to_meet(it));
        if has_questions { self.ask_at } else { Moment::MAX }
    }

    /// Any two replicas may come to need each other.
    pub(super) fn has_yet_to_meet(&self, peer: ReplicaId) -> bool {
        !self.has_met(peer) && (self.needs_peers() || !self.is_doubted(peer))
    }

    /// Only an answer shows that each side has admitted the other.
    pub(super) fn greet(&mut self, peer: ReplicaId) {
        let greeting = self.fences.greeting(peer, &mut self.random);
        self.send(peer, Body::Hello(greeting));
        if self.fences.admitted(peer).is_some() {
            self.ask_admitted(peer);
        }
    }

    fn ask_admitted(&mut self, peer: ReplicaId) {
        match self.rules {
            Rules::Quorum(_) => self.ask_for_report(peer),
            Rules::Granted(_) => self.send(peer, Body::Met { wants_reply: true }),
        }
    }

    fn has_met(&self, peer: ReplicaId) -> bool {
        match &self.rules {
            // A report can outlast its fence, if it told of a configuration that lacks its sender.
            Rules::Quorum(quorum) => {
                quorum.rejoin.has_heard(peer) && self.fences.admitted(peer).is_some()
            }
            Rules::Granted(_) => self.fences.has_met(peer),
        }
    }

    /// Whether it cannot go on until its peers have answered.
    fn needs_peers(&self) -> bool {
        match &self.rules {
            Rules::Quorum(quorum) => !quorum.rejoin.is_whole(),
            Rules::Granted(_) => self.gap.is_some(),
        }
    }
}
