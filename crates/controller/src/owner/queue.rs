//! Who is waiting for one object.
//!
//! A reservation bars younger work that would conflict with it if it were a hold. A waiting prepare
//! has one, and so does a transaction that has lost this object before and is on its way back.

use std::time::Duration;

use hopwire_model::{ControllerId, Moment, Time};

use crate::context::Context;
use crate::message::{Age, Mode};

#[derive(Default)]
pub struct Queue {
    reservations: Vec<Reservation>,
    /// When someone last got a turn that shuts out the rest.
    last_turn: Option<Moment>,
    /// How long such a turn has lately taken.
    pace: Duration,
}

pub struct Reservation {
    pub age: Age,
    pub mode: Mode,
    purpose: Purpose,
    expires: Moment,
    /// Its transaction may read the object, or has, and is on its way to a vote.
    has_turn: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Vote,
    /// All who want the object lent to this controller get their turn with the first of them.
    Loan(ControllerId),
    /// A decider takes no hold, but needs the object free for a moment. Transactions that began
    /// after this time wait behind it, and none gets No for it. So it waits only for those that
    /// began before, and barriers cannot form a cycle.
    Barrier(Time),
}

pub enum Turn {
    Now,
    /// About this long from now, not counting the turn in progress.
    In(Duration),
}

impl Reservation {
    fn is_borrowing(&self) -> bool {
        self.has_turn && matches!(self.purpose, Purpose::Loan(_))
    }

    fn barrier(&self) -> Option<Time> {
        if let Purpose::Barrier(since) = self.purpose { Some(since) } else { None }
    }
}

impl Queue {
    fn find(&self, age: Age) -> Option<&Reservation> {
        self.reservations.iter().find(|reservation| reservation.age == age)
    }

    /// Those that a voter must let go first.
    pub fn ahead_of(&self, age: Age) -> impl Iterator<Item = &Reservation> + Clone {
        let is_borrowing = self.find(age).is_some_and(Reservation::is_borrowing);
        let rivals = if is_borrowing { &[] } else { &self.reservations[..] };
        rivals.iter().filter(move |r| r.is_borrowing() || (r.age < age && r.barrier().is_none()))
    }

    pub fn with_turns(&self) -> impl Iterator<Item = &Reservation> + Clone {
        self.reservations.iter().filter(|reservation| reservation.has_turn)
    }

    pub fn is_behind_barrier(&self, age: Age, mode: &Mode) -> bool {
        let is_ahead = |r: &&Reservation| r.barrier().is_some_and(|since| since < age.began);
        self.reservations.iter().filter(is_ahead).any(|r| r.mode.may_disturb(mode))
    }

    /// Since when deciders have been waiting.
    pub fn barrier(&self) -> Option<Time> {
        self.reservations.iter().filter_map(Reservation::barrier).min()
    }

    pub fn has_exact_reader(&self) -> bool {
        self.reservations.iter().any(|reservation| reservation.mode.is_exact_read())
    }

    /// For a transaction that has a reservation, and cannot have its turn yet.
    pub fn expected_wait(&self, age: Age) -> Duration {
        let Some(own) = self.find(age) else { return Duration::ZERO };
        // An add shares its turn with all the others, and is not turned away for readers.
        let counts = |other: &Mode| other.exclusive || (goes_alone(other) && goes_alone(&own.mode));
        let mut ahead: Vec<_> =
            self.ahead_of(age).filter(|r| counts(&r.mode) && !r.has_turn).collect();
        ahead.sort_unstable_by_key(|reservation| reservation.age);
        let mut turns = Vec::new();
        for Reservation { purpose, .. } in ahead {
            match purpose {
                Purpose::Loan(_) if *purpose == own.purpose => break,
                Purpose::Loan(_) if turns.contains(&purpose) => {}
                _ => turns.push(purpose),
            }
        }
        self.pace * turns.len() as u32
    }

    /// Returns whether that gave others their turn too.
    pub fn give_turn(&mut self, age: Age, cx: &Context) -> bool {
        let Some(own) = self.find(age).filter(|own| !own.is_borrowing()) else { return false };
        let (purpose, is_timed) = (own.purpose, goes_alone(&own.mode));
        if is_timed && let Some(began) = self.last_turn.replace(cx.now) {
            let took = cx.now.since(began).min(cx.timing.reservation_life);
            self.pace = if self.pace.is_zero() { took } else { (self.pace * 3 + took) / 4 };
        }
        let is_loan = matches!(purpose, Purpose::Loan(_));
        let party = self
            .reservations
            .iter_mut()
            .filter(|r| r.age == age || (is_loan && r.purpose == purpose));
        party.map(|reservation| reservation.has_turn = true).count() > 1
    }

    pub fn reserve(&mut self, age: Age, mode: Mode, purpose: Purpose, expires: Moment) {
        let earlier = self.reservations.extract_if(.., |r| r.age == age).next();
        let (purpose, has_turn) = match (earlier, purpose) {
            // Or newcomers would keep passing it.
            (Some(earlier), Purpose::Barrier(_)) if earlier.barrier().is_some() => {
                (earlier.purpose, false)
            }
            (Some(earlier), Purpose::Loan(_)) if earlier.purpose == purpose => {
                (purpose, earlier.has_turn)
            }
            _ => (purpose, false),
        };
        self.reservations.push(Reservation { age, mode, purpose, expires, has_turn });
    }

    pub fn cancel(&mut self, age: Age) {
        self.reservations.retain(|reservation| reservation.age != age);
    }

    /// Returns whether any did.
    pub fn expire(&mut self, now: Moment) -> bool {
        self.reservations.extract_if(.., |reservation| now >= reservation.expires).count() > 0
    }

    pub fn ages(&self) -> impl Iterator<Item = Age> {
        self.reservations.iter().map(|reservation| reservation.age)
    }

    pub fn is_empty(&self) -> bool {
        self.reservations.is_empty()
    }
}

fn goes_alone(mode: &Mode) -> bool {
    mode.exclusive || mode.needs_exact_value()
}
