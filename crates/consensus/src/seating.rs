//! Which machine has each seat, so that one that was replaced counts for nothing if it comes back.
//!
//! The [fences](crate::fence) tell a seat's lives apart only while they follow one another. A
//! replaced machine may be running beside its successor, and a peer with an old disk would take its
//! word. So a replica admits a life only if the two agree on the machines in all three seats, and
//! only once it has saved that. When it learns that a seat has moved, it shuts out the life that it
//! had admitted there.
//!
//! A successor takes no part until both peers have reported to it. By then both have saved the
//! move, and neither hears the old machine. If one forgets, it must hear from the other before it
//! takes part, and is told of the move. None of this needs the directory, which is a group too.
//!
//! A seat may be moved back to a machine that has been running all along. So every move counts, even
//! one that names the same machine, and a replica that hears of a move of its own seat begins a new life.

use serde::{Deserialize, Serialize};

use crate::{SEATS, peers_of};

/// The machine in one seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occupant {
    /// Differs between any two machines that could be running at once.
    pub machine: u64,
    /// Which move put it there. Later ones are higher. It is zero for the configuration's word.
    pub as_of: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Seating(pub [Occupant; SEATS]);

impl Seating {
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.0.map(|occupant| occupant.machine) == other.0.map(|occupant| occupant.machine)
    }

    /// What must outlast a restart.
    pub fn moves(&self) -> [Option<Occupant>; SEATS] {
        self.0.map(|occupant| (occupant.as_of > 0).then_some(occupant))
    }

    /// With what the owner of the replica in `own` says. Only it knows which machine this is.
    pub fn with_owners_word(self, own: u8, said: Self) -> Self {
        let mut seating = self.with_peers_word(own, said);
        for (seat, known) in seating.0.iter_mut().enumerate() {
            if seat == usize::from(own) || known.as_of == 0 {
                *known = said.0[seat];
            }
        }
        seating
    }

    /// A replica never stops naming itself, so one that was replaced agrees with nobody who knows.
    pub fn with_peers_word(mut self, own: u8, said: Self) -> Self {
        for seat in peers_of(own).map(usize::from) {
            if said.0[seat].as_of > self.0[seat].as_of {
                self.0[seat] = said.0[seat];
            }
        }
        self
    }
}
