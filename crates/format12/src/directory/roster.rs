//! The ceilings that the witnesses of time have reserved. Leaps move none, and are passed over.

use std::time::Duration;

use serde::Deserialize;

use crate::item::Time;

const LEASE_NANOSECONDS: u64 = 6_000_000_000;

#[derive(Default, Deserialize)]
pub struct Roster {
    seats: [Seat; 3],
    grants: u64,
    _least_time: Time,
    _leap: Leap,
    _leap_allowed_to: Time,
    _unasked: (Time, Duration),
    /// From an accepted loss until the next grant.
    pub has_lost_ceilings: bool,
}

type Leap = (u64, Duration, Time);

#[derive(Default, Deserialize)]
struct Seat {
    holder: Life,
    granted: u64,
    ceiling: Time,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
struct Life {
    generation: u64,
    nonce: u64,
}

#[derive(Deserialize)]
pub struct Motion {
    seat: u8,
    life: Life,
    wish: Wish,
}

#[derive(Deserialize)]
enum Wish {
    TakeSeat,
    Reserve { number: u64, ceiling: Time, if_grants: Option<u64>, _leads: bool },
    Leap { _leap: Leap },
}

impl Roster {
    pub fn apply(&mut self, Motion { seat, life, wish }: Motion) {
        let Some(seat) = self.seats.get_mut(usize::from(seat)) else { return };
        match wish {
            Wish::TakeSeat if life.generation == seat.holder.generation + 1 => {
                (seat.holder, seat.granted) = (life, 0);
            }
            Wish::Reserve { number, ceiling, if_grants, .. }
                if life == seat.holder
                    && number > seat.granted
                    && if_grants.is_none_or(|grants| grants == self.grants) =>
            {
                (seat.granted, seat.ceiling) = (number, seat.ceiling.max(ceiling));
                (self.grants, self.has_lost_ceilings) = (self.grants + 1, false);
            }
            _ => {}
        }
    }

    pub fn highest_ceiling(&self) -> Time {
        self.seats.iter().map(|seat| seat.ceiling).max().unwrap_or_default()
    }

    /// The time by which tokens expire in the log.
    pub fn logged_time(&self) -> Time {
        Time(self.highest_ceiling().0.saturating_sub(LEASE_NANOSECONDS))
    }
}
