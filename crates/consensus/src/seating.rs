//! Which machine has each seat, so that one that was replaced counts for nothing if it comes back.
//!
//! The [fences](crate::fence) tell a seat's lives apart only while they follow one another. A
//! replaced machine may be running beside its successor, and a peer with an old disk would take its
//! word. So a replica admits a life only if the two agree on the machines in all three seats, and
//! only once it has saved that. When it learns that a seat has moved, it shuts out the life that it
//! had admitted there.
//!
//! A successor takes no part until both peers have reported to it, each after the other had saved the
//! move. By then neither hears the old machine. If one forgets, it must hear from the other before it
//! takes part, and is told of the move. None of this needs the directory, which is a group too.
//!
//! A seat may be moved back to a machine that has been running all along. So every move counts, even
//! one that names the same machine, and a replica that hears of a move of its own seat begins a new life.
//!
//! The directory logs the moves, and may itself be waiting for the seat that is to move. A successor
//! can then *claim* the seat: it names a move just after the latest that either peer knows of. Nothing
//! above asks who made a move, only that all put the moves in one order. It claims once, so one that
//! has been replaced in its turn stays out. The next move that is logged comes after every claim.
//!
//! With two machines gone, none of that can be done. A successor then claims its seat from the one
//! peer that is left, and the two go on without the third, if the operator has accepted the loss on both.

use serde::{Deserialize, Serialize};

use crate::SEATS;

/// The machine in one seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occupant {
    /// Differs between any two machines that could be running at once.
    pub machine: u64,
    /// Which move put it there. Later ones are higher. It is zero for the configuration's word.
    pub as_of: u64,
    /// How many claims have followed that move. An owner gives zero.
    pub claims: u64,
}

impl Occupant {
    pub(crate) fn has_moved(&self) -> bool {
        self.as_of > 0 || self.claims > 0
    }

    /// Two machines may make the same claim at once, and then one of them must win everywhere.
    pub(crate) fn is_later_than(&self, other: &Self) -> bool {
        let place = |it: &Self| (it.as_of, it.claims, (it.claims > 0).then_some(it.machine));
        place(self) > place(other)
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Seating(pub [Occupant; SEATS]);

impl Seating {
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.0.map(|occupant| occupant.machine) == other.0.map(|occupant| occupant.machine)
    }

    /// What must outlast a restart.
    pub fn moves(&self) -> [Option<Occupant>; SEATS] {
        self.0.map(|occupant| occupant.has_moved().then_some(occupant))
    }

    /// With what the owner of the replica in `own` says. Only it knows which machine this is.
    pub fn with_owners_word(self, own: u8, said: Self) -> Self {
        let mut seating = self.with_peers_word(own, said);
        for (seat, known) in seating.0.iter_mut().enumerate() {
            let said = said.0[seat];
            if (seat == usize::from(own) && known.machine != said.machine) || !known.has_moved() {
                *known = said;
            }
        }
        seating
    }

    /// A replica never stops naming itself, so one that was replaced agrees with nobody who knows.
    pub fn with_peers_word(mut self, own: u8, said: Self) -> Self {
        for (seat, (known, said)) in self.0.iter_mut().zip(said.0).enumerate() {
            let may_change = seat != usize::from(own) || said.machine == known.machine;
            if may_change && said.is_later_than(known) {
                *known = said;
            }
        }
        self
    }
}
