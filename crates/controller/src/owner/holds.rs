//! Who holds one object, and who is waiting for it.
//!
//! On a conflict the older transaction waits and the younger gets No, so waits cannot form a
//! cycle, and the oldest transaction always gets through.
//!
//! A decider takes no hold, but needs the object free for a moment. While it waits for that it is
//! a *barrier*: transactions that began after it arrived wait behind it, and none gets No for it.
//! So it waits only for those that began before, and barriers cannot form a cycle either.

use std::time::Duration;

use hopwire_model::{Moment, TallyClaim, Time, Version};
use smallvec::SmallVec;

use super::escrow::Spread;
use crate::message::{Age, Mode, Prepare};
use crate::timing::RESERVATION_LIFE;

/// In order of arrival, so the one that leaves is near the front. Most objects have just one.
type Holders<T> = SmallVec<[T; 1]>;

/// The holds on one object, and its reservations.
#[derive(Default)]
pub struct Holds {
    exclusive: Option<Age>,
    shared: Holders<Age>,
    /// The shared holders' claims on tallies.
    adds: Holders<(Age, TallyClaim)>,
    reservations: Vec<Reservation>,
    /// When a writer last got its turn to read the object under reservation.
    last_turn: Option<Moment>,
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
    /// When its transaction began to wait here as a decider.
    barrier: Option<Time>,
    mode: Mode,
    expires: Moment,
    /// Its transaction has read the object, and is on its way to a vote.
    has_turn: bool,
}

/// Who asks for an object.
#[derive(Clone, Copy)]
pub enum Claimant {
    Voter(Age),
    /// A decider takes no hold, so it need not queue: it passes anyone who has not yet read the
    /// object. It waits for the rest whatever their age, since it reads afresh afterwards. That
    /// can close a cycle of waits, which its limited patience breaks.
    Decider(Age),
}

impl Claimant {
    pub fn of(prepare: &Prepare) -> Self {
        if prepare.referral.is_some() {
            Self::Decider(prepare.age)
        } else {
            Self::Voter(prepare.age)
        }
    }

    fn yields_to(self, reservation: &Reservation) -> bool {
        match self {
            Self::Voter(age) => reservation.barrier.is_none() && reservation.age < age,
            Self::Decider(age) => reservation.has_turn && reservation.age != age,
        }
    }

    fn against(self, rivals: impl Iterator<Item = Age>) -> Access {
        match (self, rivals.min()) {
            (_, None) => Access::Granted,
            // An equal age is an earlier attempt of the same transaction, on its way out.
            (Self::Voter(age), Some(oldest)) if oldest < age => Access::Denied,
            _ => Access::Wait,
        }
    }
}

/// In rising order of badness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    Granted,
    /// Only younger holders, or a barrier, are in the way.
    Wait,
    /// An older transaction is in the way.
    Denied,
    /// What it read is no longer true.
    Stale,
}

impl Holds {
    pub fn access(&self, claimant: Claimant, mode: &Mode, latest: &Version) -> Access {
        if matches!(claimant, Claimant::Voter(age) if self.is_behind_barrier(age, mode)) {
            return Access::Wait;
        }
        let reserved = self.barring(claimant).filter(|r| r.mode.exclusive || mode.exclusive);
        let readers = mode.exclusive.then(|| self.shared.iter().copied()).into_iter().flatten();
        let plain = claimant.against(reserved.map(|r| r.age).chain(self.exclusive).chain(readers));
        let tallies = mode.tallies.iter();
        let tallies = tallies.map(|&c| self.tally_access(claimant, c, latest.tally(c.index)));
        tallies.fold(plain, Access::max)
    }

    fn tally_access(&self, claimant: Claimant, claim: TallyClaim, committed: i64) -> Access {
        let reserved = self.barring(claimant);
        let reserved = reserved.flat_map(|r| r.mode.tallies.iter().map(|&claim| (r.age, claim)));
        let others = self.adds.iter().copied().chain(reserved);
        let others = others.filter(|(_, other)| other.index == claim.index);
        let spread = Spread::new(committed, others.clone().map(|(_, other)| other));
        if spread.rules_out(claim) {
            return Access::Stale;
        }
        let is_unsure = !spread.satisfies(claim);
        let is_rival =
            |other: TallyClaim| (is_unsure && other.delta != 0) || spread.endangers(claim, other);
        claimant.against(others.filter(|&(_, other)| is_rival(other)).map(|(age, _)| age))
    }

    fn barring(&self, claimant: Claimant) -> impl Iterator<Item = &Reservation> + Clone {
        self.reservations.iter().filter(move |reservation| claimant.yields_to(reservation))
    }

    fn is_behind_barrier(&self, age: Age, mode: &Mode) -> bool {
        let is_ahead = |r: &&Reservation| r.barrier.is_some_and(|since| since < age.began);
        self.reservations.iter().filter(is_ahead).any(|r| r.mode.may_disturb(mode))
    }

    /// Since when deciders have been waiting.
    pub fn barrier(&self) -> Option<Time> {
        self.reservations.iter().filter_map(|reservation| reservation.barrier).min()
    }

    /// Whether anyone holds, or has reserved, the exact value of a tally.
    pub fn has_exact_reader(&self) -> bool {
        self.adds.iter().any(|(_, claim)| claim.min == claim.max)
            || self.reservations.iter().any(|reservation| reservation.mode.is_exact_read())
    }

    /// Whether a transaction with a reservation may read the object now. They go in order of age.
    pub fn take_turn(&mut self, age: Age, mode: &Mode, latest: &Version, now: Moment) -> Turn {
        let claimant = Claimant::Voter(age);
        if self.access(claimant, mode, latest) != Access::Granted {
            // An add shares its turn with all the others, and is not turned away for readers.
            let counts = |other: &Mode| other.exclusive || (goes_alone(other) && goes_alone(mode));
            let ahead = self.barring(claimant).filter(|r| counts(&r.mode) && !r.has_turn);
            return Turn::In(self.pace * ahead.count() as u32);
        }
        self.reservations.iter_mut().filter(|r| r.age == age).for_each(|r| r.has_turn = true);
        if goes_alone(mode)
            && let Some(began) = self.last_turn.replace(now)
        {
            let took = now.since(began).min(RESERVATION_LIFE);
            self.pace = if self.pace.is_zero() { took } else { (self.pace * 3 + took) / 4 };
        }
        Turn::Now
    }

    pub fn take(&mut self, age: Age, mode: &Mode) {
        self.cancel_reservation(age);
        if mode.exclusive {
            assert!(self.exclusive.replace(age).is_none(), "one writer at a time");
        } else {
            self.shared.push(age);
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

    /// A decider that waits again keeps its first `barrier`, or newcomers would keep passing it.
    pub fn reserve(&mut self, age: Age, mode: Mode, barrier: Option<Time>, expires: Moment) {
        let earlier = self.reservations.extract_if(.., |r| r.age == age).next();
        let barrier = barrier.map(|now| earlier.and_then(|r| r.barrier).unwrap_or(now));
        self.reservations.push(Reservation { age, barrier, mode, expires, has_turn: false });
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

fn goes_alone(mode: &Mode) -> bool {
    mode.exclusive || mode.needs_exact_value()
}

fn remove<T: PartialEq>(holders: &mut Holders<T>, holder: T) {
    let place = holders.iter().position(|other| *other == holder);
    holders.remove(place.expect("only a holder releases"));
}
