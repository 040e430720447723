//! What the witnesses keep in the directory's log, because their own disks may lie.

use hopwire_model::Time;
use serde::{Deserialize, Serialize};

use crate::{LEASE, WITNESSES};

/// Who sits in each witness's seat, and how high a time may have been shown from it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub(crate) seats: [Seat; WITNESSES],
    /// Counts the reservations granted to anyone.
    pub(crate) grants: u64,
    /// The highest time that a witness has started from with nobody to follow. Nodes may have
    /// built on it, so the others must come up to it even if they never hear that witness.
    pub(crate) cold_start: Time,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seat {
    pub holder: Life,
    /// The number of the holder's latest granted reservation.
    pub granted: u64,
    /// The highest ceiling of any holder, past or present.
    pub ceiling: Time,
}

/// One process's stay in a seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Life {
    pub generation: u64,
    pub nonce: u64,
}

/// A change that a witness asks for. Applying it late, or twice, does no harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Motion {
    pub(crate) seat: u8,
    pub(crate) life: Life,
    /// `None` takes the seat, after which earlier holders are granted nothing.
    pub(crate) reservation: Option<Reservation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reservation {
    pub number: u64,
    pub ceiling: Time,
    /// Set by a witness that has nobody to follow: grant this only if the count of grants is
    /// still the same. Of several that start together, one wins and the others follow it.
    pub if_grants: Option<u64>,
}

impl Roster {
    pub fn apply(&mut self, motion: Motion) {
        let Some(seat) = self.seats.get_mut(usize::from(motion.seat)) else { return };
        match motion.reservation {
            None if motion.life.generation == seat.holder.generation + 1 => {
                *seat = Seat { holder: motion.life, granted: 0, ceiling: seat.ceiling };
            }
            Some(reservation)
                if motion.life == seat.holder
                    && reservation.number > seat.granted
                    && reservation.if_grants.is_none_or(|grants| grants == self.grants) =>
            {
                seat.granted = reservation.number;
                seat.ceiling = seat.ceiling.max(reservation.ceiling);
                self.grants += 1;
                if reservation.if_grants.is_some() {
                    self.cold_start = self.cold_start.max(reservation.ceiling - LEASE);
                }
            }
            _ => {}
        }
    }

    pub(crate) fn highest_ceiling(&self) -> Time {
        self.seats.iter().map(|seat| seat.ceiling).max().unwrap_or_default()
    }
}
