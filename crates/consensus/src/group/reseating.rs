//! Learning that a seat has moved. The rule and its reasons are in `seating`.

use super::Group;
use crate::SEATS;
use crate::fence::{Fences, Hello};
use crate::message::Body;
use crate::seating::{Occupant, Seating};

/// The part of a successor whose move has not been logged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Succession {
    None,
    StandingIn,
    /// The third machine is gone too. It is silent until the one that is left accepts the loss.
    AwaitingAcceptance,
    /// It goes on with that one, so that the two can log the move.
    Seated,
}

impl Group {
    /// What the owner knows of the seats. Its own must name this very machine. An owner whose
    /// machines can be replaced calls this before anything else, and again when it learns more.
    pub fn handle_occupants(&mut self, occupants: [Occupant; SEATS]) {
        self.note_own_move(Seating(occupants));
        self.reseat(self.seating.with_owners_word(self.settings.replica, Seating(occupants)));
    }

    /// For a successor whose move cannot be logged until its group goes on. It may claim the seat, and
    /// answers its peers' questions. It takes no other part until [`Self::take_seat`].
    pub fn stand_in(&mut self) {
        (self.claim, self.succession) = (Some([false; SEATS]), Succession::StandingIn);
    }

    /// The same where only one peer is left, for a disk on which [`crate::accept_loss`] was called.
    /// It takes its seat ahead of the log, once that peer has accepted the loss too.
    pub fn stand_in_after_loss(&mut self) {
        (self.claim, self.succession) = (Some([false; SEATS]), Succession::AwaitingAcceptance);
    }

    /// Whether, for all that its own succession says, it may end its wait for its peers.
    pub(super) fn may_take_part(&self) -> bool {
        let accepts = |peer| !self.rejoin.has_heard(peer) || self.rejoin.accepts_loss(peer);
        match self.succession {
            Succession::None | Succession::Seated => true,
            Succession::StandingIn => false,
            Succession::AwaitingAcceptance => {
                self.claim.is_none() && self.peers().into_iter().all(accepts)
            }
        }
    }

    /// Whether the operator has said so, on both a successor and the replica that is left.
    pub(super) fn is_third_gone(&self) -> bool {
        let is_successor = |peer| self.claimant(peer).is_some() && self.rejoin.accepts_loss(peer);
        let is_said =
            matches!(self.succession, Succession::AwaitingAcceptance | Succession::Seated)
                || (self.accepts_loss && self.peers().into_iter().any(is_successor));
        is_said && self.rejoin.unheard().count() == 1
    }

    /// The latest move of its seat, once it has heard from the peers that it needs and until it has claimed.
    pub fn move_to_claim_after(&self) -> Option<Occupant> {
        let has_said = self.claim?;
        let needed = if self.succession == Succession::AwaitingAcceptance { 1 } else { 2 };
        (has_said.iter().filter(|&&it| it).count() >= needed).then_some(self.own_move)
    }

    /// Does nothing if it has heard of another move since.
    pub fn claim_seat_after(&mut self, latest: Occupant) {
        if self.move_to_claim_after() == Some(latest) {
            (self.claim, self.needs_advance) = (None, true);
            let own = &mut self.seating.0[usize::from(self.settings.replica)];
            (own.as_of, own.claims) = (latest.as_of, latest.claims.saturating_add(1));
            self.note_own_move(self.seating);
        }
    }

    /// The move has been logged.
    pub fn take_seat(&mut self) {
        // The group has gone on without the operator's word, so this is an empty disk like any other.
        if self.succession == Succession::AwaitingAcceptance {
            (self.accepts_loss, self.given_up) = (false, None);
            self.rejoin.forget_reach();
        }
        if self.succession != Succession::Seated {
            self.succession = Succession::None;
        }
        (self.claim, self.needs_advance) = (None, true);
    }

    /// The machine that has claimed `seat`, if no move has been logged since.
    pub fn claimant(&self, seat: u8) -> Option<u64> {
        let occupant = self.seating.0[usize::from(seat)];
        (occupant.claims > 0).then_some(occupant.machine)
    }

    /// This machine, with the move or claim that gave it its seat. Later moves to others leave it as it is.
    pub fn own_occupant(&self) -> Occupant {
        self.seating.0[usize::from(self.settings.replica)]
    }

    /// The machine in `seat`, if that is this one or one that it has admitted, and machines are told apart.
    pub fn holder(&self, seat: u8) -> Option<u64> {
        let is_present = seat == self.settings.replica || self.fences.admitted(seat).is_some();
        let occupant = self.seating.0[usize::from(seat)];
        (is_present && occupant != Occupant::default()).then_some(occupant.machine)
    }

    /// Whether `hello` may be heeded. If not, it will be sent again.
    pub(super) fn agree_on_seating(&mut self, peer: u8, hello: Hello, theirs: Seating) -> bool {
        self.note_own_move(theirs);
        self.reseat(self.seating.with_peers_word(self.settings.replica, theirs));
        self.claim.iter_mut().for_each(|has_said| has_said[usize::from(peer)] = true);
        let is_agreed = self.seating.agrees_with(&theirs);
        if !is_agreed && hello.wants_reply() {
            self.send(peer, Body::Hello(Hello::default(), self.seating));
        }
        is_agreed && self.disk.has_saved(&self.seating)
    }

    /// The first peer may have forgotten the move, and rejoined, before `latest` had saved it.
    pub(super) fn greet_first_peer_again(&mut self, latest: u8) {
        let has_both = self.peers().iter().all(|&peer| self.fences.admitted(peer).is_some());
        let is_due = has_both && self.own_move.has_moved() && !self.rejoin.is_finished();
        if is_due && !std::mem::replace(&mut self.has_greeted_again, true) {
            for first in self.peers().into_iter().filter(|&peer| peer != latest) {
                self.fences.shut_out(first, &mut self.random);
                self.rejoin.void_report(first);
                self.ask(first);
            }
        }
    }

    /// Another machine may have made promises in this seat, so this one is like an old disk.
    fn note_own_move(&mut self, said: Seating) {
        let occupant = said.0[usize::from(self.settings.replica)];
        let own = self.seating.0[usize::from(self.settings.replica)];
        let is_latest = occupant.is_later_than(&self.own_move);
        if is_latest {
            self.own_move = occupant;
        }
        // A later move that it has heard of may since have been forgotten by both peers.
        if is_latest || (occupant.machine == own.machine && occupant.is_later_than(&own)) {
            // The operator vouched for the disk as it was at the start.
            self.settings.trust_disk &= !self.rejoin.is_finished();
            // The third is still gone when the move is logged. That word covers no later move.
            if self.succession == Succession::Seated {
                self.succession = Succession::None;
                self.settings.trust_disk = occupant.machine == own.machine && occupant.claims == 0;
            }
            self.step_down(self.raft.term);
            self.fences = Fences::new(&mut self.random);
            self.rejoin.start_over();
            self.renewals += 1;
            self.has_greeted_again = false;
            if self.is_remembered && !std::mem::replace(&mut self.awaits_landmark, true) {
                self.reach_at_start = self.extent().reach;
            }
        }
    }

    fn reseat(&mut self, seating: Seating) {
        let before = std::mem::replace(&mut self.seating, seating);
        self.needs_advance = true;
        for peer in self.peers() {
            if before.0[usize::from(peer)] != seating.0[usize::from(peer)] {
                self.fences.shut_out(peer, &mut self.random);
                self.forget_follower(peer);
                self.rejoin.void_report(peer);
                self.gap.iter_mut().for_each(|gap| gap.void_refusal(peer));
            }
        }
    }
}
