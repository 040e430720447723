//! Who holds one object, and who is waiting for it.
//!
//! On a conflict the older transaction waits and the younger gets No, so waits cannot form a
//! cycle, and the oldest transaction always gets through.

use std::collections::VecDeque;

use hopwire_model::Moment;

use crate::message::{Age, Mode};

#[derive(Default)]
pub struct Holds {
    /// Roughly in order of arrival, so the one that leaves is near the front.
    shared: VecDeque<Age>,
    exclusive: Option<Age>,
    reservations: Vec<Reservation>,
}

/// Bars younger conflicting work. A waiting prepare has one, and so does a transaction that has
/// lost this object before and is on its way back.
struct Reservation {
    age: Age,
    mode: Mode,
    expires: Moment,
}

/// In rising order of badness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    Granted,
    Wait,
    Denied,
}

impl Holds {
    pub fn access(&self, age: Age, mode: Mode) -> Access {
        if self.reservations.iter().any(|r| r.age < age && r.mode.conflicts_with(mode)) {
            return Access::Denied;
        }
        let oldest_reader = self.shared.iter().filter(|_| mode == Mode::Exclusive).min();
        match self.exclusive.iter().chain(oldest_reader).min() {
            None => Access::Granted,
            // An equal age is an earlier attempt of the same transaction, on its way out.
            Some(&rival) if age <= rival => Access::Wait,
            Some(_) => Access::Denied,
        }
    }

    pub fn take(&mut self, age: Age, mode: Mode) {
        self.cancel_reservation(age);
        match mode {
            Mode::Shared => self.shared.push_back(age),
            Mode::Exclusive => assert!(self.exclusive.replace(age).is_none(), "one writer"),
        }
    }

    pub fn release(&mut self, age: Age, mode: Mode) {
        let released = match mode {
            Mode::Shared => {
                let place = self.shared.iter().position(|&holder| holder == age);
                place.and_then(|place| self.shared.remove(place))
            }
            Mode::Exclusive => self.exclusive.take(),
        };
        assert_eq!(released, Some(age), "only a holder releases");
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
