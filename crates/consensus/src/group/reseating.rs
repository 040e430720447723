//! Learning that a seat has moved. The rule and its reasons are in `seating`.

use super::Group;
use crate::SEATS;
use crate::fence::{Fences, Hello};
use crate::message::Body;
use crate::seating::{Occupant, Seating};

impl Group {
    /// What the owner knows of the seats. Its own must name this very machine. An owner whose
    /// machines can be replaced calls this before anything else, and again when it learns more.
    pub fn handle_occupants(&mut self, occupants: [Occupant; SEATS]) {
        self.note_own_move(Seating(occupants));
        self.reseat(self.seating.with_owners_word(self.settings.replica, Seating(occupants)));
    }

    /// Whether `hello` may be heeded. If not, it will be sent again.
    pub(super) fn agree_on_seating(&mut self, peer: u8, hello: Hello, theirs: Seating) -> bool {
        self.note_own_move(theirs);
        self.reseat(self.seating.with_peers_word(self.settings.replica, theirs));
        let is_agreed = self.seating.agrees_with(&theirs);
        if !is_agreed && hello.wants_reply() {
            self.send(peer, Body::Hello(Hello::default(), self.seating));
        }
        is_agreed && self.disk.has_saved(&self.seating)
    }

    /// Another machine may have made promises in this seat, so this one is like an old disk.
    fn note_own_move(&mut self, said: Seating) {
        let as_of = said.0[usize::from(self.settings.replica)].as_of;
        if as_of > self.own_move {
            self.own_move = as_of;
            // The operator vouched for the disk as it was at the start.
            self.settings.trust_disk &= !self.rejoin.is_finished();
            self.step_down(self.raft.term);
            self.fences = Fences::new(&mut self.random);
            self.rejoin.start_over();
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
