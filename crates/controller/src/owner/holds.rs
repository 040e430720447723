//! Who holds one object, and whether one more may.
//!
//! On a conflict the older transaction waits and the younger gets No, so waits cannot form a
//! cycle, and the oldest transaction always gets through.

use hopwire_model::{Claim, TallyClaim, Version};

use super::escrow::Spread;
use super::holders::Holders;
use super::loans::Terms;
use super::queue::{Queue, Reservation};
use crate::message::{Age, Mode, Prepare};

/// The holds on one object, and its reservations.
#[derive(Default)]
pub struct Holds {
    /// One at a time, unless they share a loan.
    writers: Holders<(Age, Option<Terms>)>,
    shared: Holders<Age>,
    /// The shared holders' claims on tallies.
    adds: Holders<(Age, TallyClaim)>,
    pub queue: Queue,
}

/// Who asks for an object.
#[derive(Clone, Copy)]
pub enum Claimant {
    Voter(Age, Option<Terms>),
    /// A decider takes no hold, so it need not queue: it passes anyone who has not yet read the
    /// object. It waits for the rest whatever their age, since it reads afresh afterwards. That
    /// can close a cycle of waits, which the voter in it, or else the youngest decider, breaks by
    /// giving up first.
    Decider(Age),
}

impl Claimant {
    pub fn of(claim: &Claim, prepare: &Prepare) -> Self {
        if prepare.referral.is_some() {
            Self::Decider(prepare.age)
        } else {
            Self::Voter(prepare.age, Terms::of(claim, prepare))
        }
    }

    fn shares_with(self, writer: Option<Terms>) -> bool {
        matches!((self, writer), (Self::Voter(_, Some(own)), Some(other)) if own.agree_with(other))
    }

    fn against(self, rivals: impl Iterator<Item = Age>) -> Access {
        match (self, rivals.min()) {
            (_, None) => Access::Granted,
            // An equal age is an earlier attempt of the same transaction, on its way out.
            (Self::Voter(age, _), Some(oldest)) if oldest < age => Access::Denied,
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
        match claimant {
            Claimant::Voter(age, _) if self.queue.is_behind_barrier(age, mode) => Access::Wait,
            Claimant::Voter(age, _) => {
                self.access_behind(self.queue.ahead_of(age), claimant, mode, latest)
            }
            Claimant::Decider(age) => {
                let barring = self.queue.with_turns().filter(move |other| other.age != age);
                self.access_behind(barring, claimant, mode, latest)
            }
        }
    }

    fn access_behind<'a>(
        &self,
        barring: impl Iterator<Item = &'a Reservation> + Clone,
        claimant: Claimant,
        mode: &Mode,
        latest: &Version,
    ) -> Access {
        let reserved = barring.clone().filter(|r| r.mode.exclusive || mode.exclusive);
        let writers = self.writers.iter().filter(|(_, terms)| !claimant.shares_with(*terms));
        let readers = mode.exclusive.then(|| self.shared.iter()).into_iter().flatten();
        let rivals = reserved.map(|r| r.age).chain(writers.map(|(age, _)| age)).chain(readers);
        let reserved = barring.flat_map(|r| r.mode.tallies.iter().map(|&claim| (r.age, claim)));
        let others = self.adds.iter().chain(reserved);
        let tally =
            |&c: &TallyClaim| tally_access(claimant, c, latest.tally(c.index), others.clone());
        mode.tallies.iter().map(tally).fold(claimant.against(rivals), Access::max)
    }

    /// Whether anyone holds, or has reserved, the exact value of a tally.
    pub fn has_exact_reader(&self) -> bool {
        self.adds.iter().any(|(_, claim)| claim.min == claim.max) || self.queue.has_exact_reader()
    }

    pub fn take(&mut self, age: Age, mode: &Mode, terms: Option<Terms>) {
        self.queue.cancel(age);
        if mode.exclusive {
            let is_fellow = |(_, other)| Claimant::Voter(age, terms).shares_with(other);
            assert!(self.writers.iter().all(is_fellow), "one writer at a time, or one loan");
            self.writers.push((age, terms));
        } else {
            self.shared.push(age);
            mode.tallies.iter().for_each(|&claim| self.adds.push((age, claim)));
        }
    }

    pub fn release(&mut self, age: Age, mode: &Mode, terms: Option<Terms>) {
        if mode.exclusive {
            self.writers.remove((age, terms));
        } else {
            self.shared.remove(age);
            mode.tallies.iter().for_each(|&claim| self.adds.remove((age, claim)));
        }
    }

    pub fn has_writer(&self) -> bool {
        !self.writers.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.shared.is_empty() && self.writers.is_empty() && self.queue.is_empty()
    }
}

fn tally_access(
    claimant: Claimant,
    claim: TallyClaim,
    committed: i64,
    others: impl Iterator<Item = (Age, TallyClaim)> + Clone,
) -> Access {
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
