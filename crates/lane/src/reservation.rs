//! What a lane needs of an object, and what a leader sets aside for it.

use std::collections::BTreeMap;

use hopwire_model::{Claim, Revision, Subject, TallyClaim, Time, Version};
use hopwire_vm::Finished;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A tally is shared only while its room is this many times what the lane would take.
const COMFORT: i128 = 4;
/// And it goes unreserved only while its room is this many times what one transaction takes.
const AMPLE: i128 = 256;
/// A grant allows up to this many times what was asked, so that it lasts until its renewal.
const GENEROSITY: i128 = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reservation {
    /// Nobody writes the plain fields. Others may read them, and add to the tallies.
    Shared(SmallVec<[Allowance; 1]>),
    /// Nobody else uses it, so the lane knows its exact value.
    Exclusive,
}

/// A share of one tally, as in escrow: the lane may take up to `debit` and give up to `credit`, and
/// whatever it and all others do, the value stays in `min..=max`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    pub index: u8,
    pub min: i64,
    pub max: i64,
    pub debit: u64,
    pub credit: u64,
}

impl Reservation {
    pub const READ: Self = Self::Shared(SmallVec::new_const());

    /// The weakest that makes `claim` sure of a Yes.
    pub fn of(claim: &Claim) -> Self {
        if claim.write.is_some() {
            return Self::Exclusive;
        }
        let is_used = |t: &&TallyClaim| (t.min, t.max, t.delta) != (i64::MIN, i64::MAX, 0);
        Self::Shared(claim.tallies.iter().filter(is_used).map(Allowance::of).collect())
    }

    /// One for each object that a run of a request of time `requested` relied on. A lane knows an object's
    /// recent past only if nobody else changes what was read of it.
    pub fn all_for(run: &Finished, requested: Time) -> impl Iterator<Item = (Subject, Self)> {
        let mut recent = BTreeMap::new();
        let reads = run.pinned_reads().filter(|(need, ..)| need.recent_cut(requested).is_some());
        for (need, read, saw_tallies) in reads {
            let kept = if saw_tallies { Self::keeping(read) } else { Self::READ };
            recent.entry(&need.object).or_insert(Self::READ).merge(&kept);
        }
        let mut claims = run.claims.iter();
        std::iter::from_fn(move || {
            let (object, need) = match claims.next() {
                Some(claim) => {
                    let mut need = Self::of(claim);
                    recent.remove(&claim.object).inspect(|past| need.merge(past));
                    (&claim.object, need)
                }
                None => recent.pop_first()?,
            };
            Some((Subject::Object(object.clone()), need))
        })
    }

    /// Nobody adds to the tallies that `version` has, as if their values had been read.
    fn keeping(version: &Version) -> Self {
        let values = version.state.iter().flat_map(|state| &state.tallies);
        let keep =
            |(index, &value)| Allowance { index, min: value, max: value, debit: 0, credit: 0 };
        Self::Shared((0..=u8::MAX).zip(values).map(keep).collect())
    }

    pub fn may_write(&self) -> bool {
        matches!(self, Self::Exclusive)
    }

    /// Whether it is for more than reading.
    pub fn may_append(&self) -> bool {
        self.may_write() || self.allowances().iter().any(|it| it.debit > 0 || it.credit > 0)
    }

    pub fn allowances(&self) -> &[Allowance] {
        match self {
            Self::Shared(allowances) => allowances,
            Self::Exclusive => &[],
        }
    }

    fn allowance(&self, index: u8) -> Option<&Allowance> {
        self.allowances().iter().find(|allowance| allowance.index == index)
    }

    pub fn covers(&self, need: &Self) -> bool {
        let is_covered =
            |need: &Allowance| self.allowance(need.index).is_some_and(|a| a.covers(need));
        match (self, need) {
            (Self::Exclusive, _) => true,
            (_, Self::Exclusive) => false,
            (_, Self::Shared(needs)) => needs.iter().all(is_covered),
        }
    }

    /// Whether a transaction that needs this can hardly share the object with another of its sort:
    /// it writes, or what it does with a tally depends on the value.
    pub fn is_possessive(&self, version: &Version) -> bool {
        !self.is_comfortable(version) || self.allowances().iter().any(Allowance::only_looks)
    }

    /// Whether it only reads, adds with ample room, or creates.
    pub(crate) fn is_harmless(&self, version: &Version) -> bool {
        let is_ample = |it: &Allowance| !it.only_looks() && it.has_room(AMPLE, version);
        match self {
            Self::Exclusive => version.revision == Revision::UNBORN,
            Self::Shared(allowances) => allowances.iter().all(is_ample),
        }
    }

    /// Whether it is shared, and every tally is far from its bounds.
    pub(crate) fn is_comfortable(&self, version: &Version) -> bool {
        !self.may_write() && self.allowances().iter().all(|it| it.has_room(COMFORT, version))
    }

    /// Makes it cover `other` as well, in either order.
    pub fn merge(&mut self, other: &Self) {
        let (Self::Shared(own), Self::Shared(others)) = (&mut *self, other) else {
            *self = Self::Exclusive;
            return;
        };
        for other in others {
            match own.iter_mut().find(|own| own.index == other.index) {
                Some(own) => {
                    (own.min, own.max) = (own.min.max(other.min), own.max.min(other.max));
                    own.debit = own.debit.saturating_add(other.debit);
                    own.credit = own.credit.saturating_add(other.credit);
                }
                None => own.push(*other),
            }
        }
    }

    /// Gives up whatever `wanted` does not ask for, and says whether there was any.
    pub(crate) fn limit_to(&mut self, wanted: &Self) -> bool {
        match (&mut *self, wanted) {
            (_, Self::Exclusive) => false,
            (Self::Exclusive, _) => {
                *self = Self::READ;
                true
            }
            (Self::Shared(own), _) => {
                let before = own.len();
                own.retain(|own| wanted.allowance(own.index).is_some());
                own.len() < before
            }
        }
    }

    /// The lane has added `delta` to a tally.
    pub fn spend(&mut self, index: u8, delta: i128) {
        let Self::Shared(allowances) = self else { return };
        if let Some(allowance) = allowances.iter_mut().find(|allowance| allowance.index == index) {
            let left = if delta < 0 { &mut allowance.debit } else { &mut allowance.credit };
            *left = left.saturating_sub(delta.unsigned_abs().try_into().unwrap_or(u64::MAX));
        }
    }

    /// What a leader grants for it, given the lowest and highest values that each tally may yet
    /// take. Half of the spare room is left to others. If there is none, it grants the whole object.
    pub fn with_room(&self, spread: impl Fn(u8) -> (i128, i128)) -> Self {
        let Self::Shared(needs) = self else { return Self::Exclusive };
        let widened = needs.iter().map(|need| need.with_room(spread(need.index)));
        widened.collect::<Option<_>>().map_or(Self::Exclusive, Self::Shared)
    }
}

impl Allowance {
    fn of(&TallyClaim { index, min, max, delta }: &TallyClaim) -> Self {
        let (debit, credit) = (delta.min(0).unsigned_abs(), delta.max(0).unsigned_abs());
        Self { index, min, max, debit, credit }
    }

    fn only_looks(&self) -> bool {
        (self.debit, self.credit) == (0, 0)
    }

    /// Whether the tally could take it so many `times` over.
    fn has_room(&self, times: i128, version: &Version) -> bool {
        let value = i128::from(version.tally(self.index));
        value - i128::from(self.min) >= times * i128::from(self.debit)
            && i128::from(self.max) - value >= times * i128::from(self.credit)
    }

    fn covers(&self, need: &Self) -> bool {
        need.min <= self.min
            && self.max <= need.max
            && need.debit <= self.debit
            && need.credit <= self.credit
    }

    /// On each side, a quarter of the spare room narrows the bounds and up to a quarter raises the
    /// amount, so that the grant also covers claims that differ a little.
    fn with_room(&self, (lowest, highest): (i128, i128)) -> Option<Self> {
        let side = |room: i128, amount: u64| {
            let margin = u64::try_from(room - i128::from(amount)).ok()? / 4;
            let extra = i128::from(margin).min(GENEROSITY * i128::from(amount));
            Some((margin, amount + extra as u64))
        };
        let (below, debit) = side(lowest - i128::from(self.min), self.debit)?;
        let (above, credit) = side(i128::from(self.max) - highest, self.credit)?;
        let (min, max) =
            (self.min.checked_add_unsigned(below)?, self.max.checked_sub_unsigned(above)?);
        Some(Self { index: self.index, min, max, debit, credit })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn number() -> impl Strategy<Value = i64> {
        prop_oneof![4 => -500..500_i64, 1 => i64::MIN..i64::MIN + 9, 1 => i64::MAX - 9..=i64::MAX]
    }

    proptest! {
        #[test]
        fn a_grant_covers_its_ask_and_keeps_its_bounds_when_it_is_all_spent(
            (min, max, delta, value) in (number(), number(), number(), number()),
            pending in 0..50_i128,
        ) {
            let need = Allowance::of(&TallyClaim { index: 0, min, max, delta });
            let need = Reservation::Shared([need].into());
            let (lowest, highest) = (i128::from(value) - pending, i128::from(value) + pending);
            let granted = need.with_room(|_| (lowest, highest));
            prop_assert!(granted.covers(&need));
            for allowance in granted.allowances() {
                prop_assert!(lowest - i128::from(allowance.debit) >= allowance.min.into());
                prop_assert!(highest + i128::from(allowance.credit) <= allowance.max.into());
            }
        }
    }

    #[test]
    fn a_read_of_the_recent_past_leaves_the_object_to_other_readers() {
        let state =
            hopwire_model::State { tallies: [7].into_iter().collect(), ..Default::default() };
        let need = Reservation::keeping(&Version { state: Some(state), ..Version::default() });
        assert!(!need.with_room(|_| (7, 7)).may_append());
        assert_eq!(need.with_room(|_| (7, 8)), Reservation::Exclusive);
    }

    #[test]
    fn a_tally_is_shared_until_it_has_no_room() {
        let debit = Allowance::of(&TallyClaim { index: 0, min: 30, max: i64::MAX, delta: -30 });
        let debit = Reservation::Shared([debit].into());
        assert_eq!(debit.with_room(|_| (1_060, 1_060)).allowances()[0].debit, 280);
        assert_eq!(debit.with_room(|_| (50, 1_060)), Reservation::Exclusive);
    }
}
