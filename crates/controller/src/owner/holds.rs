//! Who holds one object, and who is waiting for it.
//!
//! On a conflict the older transaction waits and the younger gets No, so waits cannot form a
//! cycle, and the oldest transaction always gets through.

use std::collections::VecDeque;
use std::time::Duration;

use hopwire_model::{Moment, TallyClaim, Version};

use super::escrow::Spread;
use crate::message::{Age, Mode};
use crate::timing::RESERVATION_LIFE;

/// Holders are kept in order of arrival, so the one that leaves is near the front.
#[derive(Default)]
pub struct Holds {
    exclusive: Option<Age>,
    shared: VecDeque<Age>,
    /// The shared holders' claims on tallies.
    adds: VecDeque<(Age, TallyClaim)>,
    reservations: Vec<Reservation>,
    /// Who last had a turn to read the object under reservation, and when.
    last_turn: Option<(Age, Moment)>,
    /// How long a turn has lately taken.
    pace: Duration,
}

pub enum Turn {
    Now,
    /// About this long from now, not counting the turn in progress.
    In(Duration),
}

/// Bars younger work that would conflict with it if it were a hold. A waiting prepare has one,
/// and so does a transaction that has lost this object before and is on its way back.
struct Reservation {
    age: Age,
    mode: Mode,
    expires: Moment,
}

/// In rising order of badness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    Granted,
    /// Only younger holders are in the way.
    Wait,
    /// An older transaction is in the way.
    Denied,
    /// What it read is no longer true.
    Stale,
}

impl Access {
    fn against(age: Age, oldest_rival: Option<Age>) -> Self {
        match oldest_rival {
            None => Self::Granted,
            // An equal age is an earlier attempt of the same transaction, on its way out.
            Some(rival) if age <= rival => Self::Wait,
            Some(_) => Self::Denied,
        }
    }
}

impl Holds {
    pub fn access(&self, age: Age, mode: &Mode, latest: &Version) -> Access {
        let writers = self.exclusive.into_iter();
        let reserved = self.reserved_before(age).filter(|r| r.mode.exclusive || mode.exclusive);
        let readers = mode.exclusive.then(|| self.shared.iter().copied()).into_iter().flatten();
        let plain =
            Access::against(age, writers.chain(reserved.map(|r| r.age)).chain(readers).min());
        let tallies =
            mode.tallies.iter().map(|&c| self.tally_access(age, c, latest.tally(c.index)));
        tallies.fold(plain, Access::max)
    }

    fn tally_access(&self, age: Age, claim: TallyClaim, committed: i64) -> Access {
        let reserved = self.reserved_before(age);
        let reserved = reserved.flat_map(|r| r.mode.tallies.iter().map(|&claim| (r.age, claim)));
        let others = self.adds.iter().copied().chain(reserved);
        let others = others.filter(|(_, other)| other.index == claim.index);
        let spread = Spread::new(committed, others.clone().map(|(_, other)| other));
        if spread.rules_out(claim) {
            return Access::Stale;
        }
        let is_unsure = !spread.satisfies(claim);
        let rivals = others.filter(|&(_, other)| {
            (is_unsure && other.delta != 0) || spread.endangers(claim, other)
        });
        Access::against(age, rivals.map(|(age, _)| age).min())
    }

    fn reserved_before(&self, age: Age) -> impl Iterator<Item = &Reservation> + Clone {
        self.reservations.iter().filter(move |reservation| reservation.age < age)
    }

    /// Whether a transaction with a reservation may read the object now. They go in order of age.
    pub fn take_turn(&mut self, age: Age, mode: &Mode, latest: &Version, now: Moment) -> Turn {
        if self.access(age, mode, latest) != Access::Granted {
            let ahead = self.reserved_before(age).filter(|r| r.mode.exclusive && !self.has_turn(r));
            return Turn::In(self.pace * ahead.count() as u32);
        }
        if mode.exclusive
            && let Some((_, began)) = self.last_turn.replace((age, now))
        {
            let took = now.since(began).min(RESERVATION_LIFE);
            self.pace = if self.pace.is_zero() { took } else { (self.pace * 3 + took) / 4 };
        }
        Turn::Now
    }

    fn has_turn(&self, reservation: &Reservation) -> bool {
        self.last_turn.is_some_and(|(age, _)| age == reservation.age)
    }

    pub fn take(&mut self, age: Age, mode: &Mode) {
        self.cancel_reservation(age);
        if mode.exclusive {
            assert!(self.exclusive.replace(age).is_none(), "one writer at a time");
        } else {
            self.shared.push_back(age);
            self.adds.extend(mode.tallies.iter().map(|&claim| (age, claim)));
        }
    }

    pub fn release(&mut self, age: Age, mode: &Mode) {
        if mode.exclusive {
            assert_eq!(self.exclusive.take(), Some(age), "only a holder releases");
        } else {
            remove(&mut self.shared, age);
            mode.tallies.iter().for_each(|&claim| remove(&mut self.adds, (age, claim)));
        }
    }

    pub fn reserve(&mut self, age: Age, mode: Mode, expires: Moment) {
        self.cancel_reservation(age);
        self.reservations.push(Reservation { age, mode, expires });
    }

    pub fn cancel_reservation(&mut self, age: Age) {
        self.reservations.retain(|reservation| reservation.age != age);
    }

    /// Returns whether any did.
    pub fn expire_reservations(&mut self, now: Moment) -> bool {
        self.reservations.extract_if(.., |reservation| now >= reservation.expires).count() > 0
    }

    /// The transactions to judge again when this object's holders change.
    pub fn reserved_by(&self) -> impl Iterator<Item = Age> {
        self.reservations.iter().map(|reservation| reservation.age)
    }

    pub fn has_writer(&self) -> bool {
        self.exclusive.is_some()
    }

    pub fn is_reserved(&self) -> bool {
        !self.reservations.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.shared.is_empty() && self.exclusive.is_none() && !self.is_reserved()
    }
}

fn remove<T: PartialEq>(holders: &mut VecDeque<T>, holder: T) {
    let place = holders.iter().position(|other| *other == holder);
    holders.remove(place.expect("only a holder releases"));
}
