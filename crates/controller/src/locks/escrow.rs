//! Lets adds share a tally (O'Neil's escrow method).
//!
//! A claim on a tally says: "I do the same for any starting value in `min..=max`, and add `delta`."
//! Each pending claim may yet commit or abort, and be ordered before or after any other. So a new
//! claim is accepted only if its range, and every pending one's, holds in all of those cases.
//! Money that is only reserved is never refused, and a credit that is only pending is never spent.
//!
//! One rule covers an add that fitted, one that did not, an unbounded add, a read of the exact
//! value, which is just the narrowest range, and a whole batch of these.

use hopwire_model::TallyClaim;

/// One holder's use of a tally: it needs to start in `min..=max`, and takes up to `debit` or gives
/// up to `credit`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Escrow {
    pub index: u8,
    pub min: i64,
    pub max: i64,
    pub debit: u64,
    pub credit: u64,
}

impl Escrow {
    pub fn unused(index: u8) -> Self {
        Self { index, min: i64::MIN, max: i64::MAX, debit: 0, credit: 0 }
    }

    /// This, and straight after it `next`. A batch's identifiers are consecutive, and it commits
    /// whole, so nobody can be ordered between the two and only their net add matters.
    ///
    /// Some starting value must suit both.
    pub fn then(self, next: &TallyClaim) -> Self {
        let before = |bound: i64| {
            (i128::from(bound) - self.net()).clamp(i64::MIN.into(), i64::MAX.into()) as i64
        };
        let net = self.net() + i128::from(next.delta);
        Self {
            min: self.min.max(before(next.min)),
            max: self.max.min(before(next.max)),
            debit: (-net).max(0) as u64,
            credit: net.max(0) as u64,
            ..self
        }
    }

    pub fn net(self) -> i128 {
        i128::from(self.credit) - i128::from(self.debit)
    }

    /// Whether it can join those that are `pending`. `committed` includes every add known to have
    /// committed. A new claim is ordered after all of those, because each raised the closed timestamp.
    pub fn fits(self, committed: i64, mut pending: impl Iterator<Item = Self> + Clone) -> bool {
        let (lowest, highest) = spread(committed, pending.clone());
        // Going before `other`, it might take the value out of that one's range.
        let endangers = |other: Self| {
            let lowest = lowest + i128::from(other.debit) - i128::from(self.debit);
            let highest = highest - i128::from(other.credit) + i128::from(self.credit);
            (self.debit > 0 && lowest < other.min.into())
                || (self.credit > 0 && highest > other.max.into())
        };
        i128::from(self.min) <= lowest && highest <= self.max.into() && !pending.any(endangers)
    }
}

/// The lowest and highest values that a tally may take, depending on how its pending claims end.
pub fn spread(committed: i64, pending: impl Iterator<Item = Escrow>) -> (i128, i128) {
    pending.fold((committed.into(), committed.into()), |(lowest, highest), other| {
        (lowest - i128::from(other.debit), highest + i128::from(other.credit))
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// The value after a batch, if each of its claims finds one in its range.
    fn run(batch: &[TallyClaim], start: i64) -> Option<i64> {
        let add = |value, c: &TallyClaim| (c.min..=c.max).contains(&value).then(|| value + c.delta);
        batch.iter().try_fold(start, add)
    }

    /// The definition: every batch can run after any subset of the others.
    fn holds_in_every_order(batches: &[Vec<TallyClaim>]) -> bool {
        (0..1 << batches.len()).all(|subset: usize| {
            let is_before = |place: usize| subset >> place & 1 == 1;
            let before = batches.iter().enumerate().filter(|(place, _)| is_before(*place));
            let value = before.flat_map(|(_, batch)| batch).map(|claim| claim.delta).sum();
            let mut after = batches.iter().enumerate().filter(|(place, _)| !is_before(*place));
            after.all(|(_, batch)| run(batch, value).is_some())
        })
    }

    proptest! {
        #[test]
        fn a_batch_is_accepted_exactly_when_every_order_is_safe(
            offers in prop::collection::vec(prop::collection::vec((-25..3i64, -3..25i64, -8..8i64), 1..4), 1..9),
        ) {
            let (mut batches, mut pending) = (Vec::new(), Vec::new());
            for offer in offers {
                let claim = |(min, max, delta)| TallyClaim { index: 0, min, max, delta };
                let batch = Vec::from_iter(offer.into_iter().map(claim));
                let escrow = batch.iter().fold(Escrow::unused(0), Escrow::then);
                let is_accepted = escrow.fits(0, pending.iter().copied());
                batches.push(batch);
                prop_assert_eq!(is_accepted, holds_in_every_order(&batches));
                if is_accepted { pending.push(escrow) } else { drop(batches.pop()) }
            }
        }
    }

    #[test]
    fn a_batch_may_cross_the_whole_range_of_a_tally() {
        let claim = |max, delta| TallyClaim { index: 0, min: i64::MIN, max, delta };
        let batch = [claim(0, i64::MAX), claim(0, i64::MAX), claim(i64::MAX - 1, 1)];
        let escrow = batch.iter().fold(Escrow::unused(0), Escrow::then);
        assert_eq!((escrow.max, escrow.credit), (i64::MIN, u64::MAX));
    }
}
