//! Lets adds share a tally (O'Neil's escrow method).
//!
//! A claim on a tally says: "I do the same for any starting value in `min..=max`, and add `delta`."
//! Each pending claim may yet commit or abort, and be ordered before or after any other. So a new
//! claim is accepted only if its range, and every pending one's, holds in all of those cases.
//! Money that is only reserved is never refused, and a credit that is only pending is never spent.
//!
//! One rule covers an add that fitted, one that did not, an unbounded add, and a read of the exact
//! value, which is just the narrowest range.

use hopwire_model::TallyClaim;

/// The values that a tally may take, depending on how its pending claims end.
#[derive(Clone, Copy)]
pub struct Spread {
    lowest: i128,
    highest: i128,
}

impl Spread {
    /// `committed` includes every add known to have committed. A new claim is ordered after all
    /// of those, because each raised the floor.
    pub fn new(committed: i64, pending: impl Iterator<Item = TallyClaim>) -> Self {
        let start = Self { lowest: committed.into(), highest: committed.into() };
        pending.fold(start, |spread, claim| Self {
            lowest: spread.lowest + debit(claim),
            highest: spread.highest + credit(claim),
        })
    }

    /// Whether `claim`'s range holds however the pending claims end.
    pub fn satisfies(self, claim: TallyClaim) -> bool {
        i128::from(claim.min) <= self.lowest && self.highest <= i128::from(claim.max)
    }

    /// Whether it holds in none of those cases, so that there is no use in waiting.
    pub fn rules_out(self, claim: TallyClaim) -> bool {
        self.highest < claim.min.into() || i128::from(claim.max) < self.lowest
    }

    /// Whether going before `pending`, which is part of this spread, `claim` could break its range.
    pub fn endangers(self, claim: TallyClaim, pending: TallyClaim) -> bool {
        let lowest = self.lowest - debit(pending) + debit(claim);
        let highest = self.highest - credit(pending) + credit(claim);
        (claim.delta < 0 && lowest < pending.min.into())
            || (claim.delta > 0 && highest > pending.max.into())
    }
}

fn debit(claim: TallyClaim) -> i128 {
    claim.delta.min(0).into()
}

fn credit(claim: TallyClaim) -> i128 {
    claim.delta.max(0).into()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn accepts(committed: i64, pending: &[TallyClaim], claim: TallyClaim) -> bool {
        let spread = Spread::new(committed, pending.iter().copied());
        spread.satisfies(claim) && !pending.iter().any(|&other| spread.endangers(claim, other))
    }

    /// The definition: every claim's range holds after any subset of the others.
    fn holds_in_every_order(committed: i64, claims: &[TallyClaim]) -> bool {
        (0..1 << claims.len()).all(|subset: usize| {
            let is_before = |place: usize| subset >> place & 1 == 1;
            let before = claims.iter().enumerate().filter(|(place, _)| is_before(*place));
            let value = committed + before.map(|(_, claim)| claim.delta).sum::<i64>();
            let mut after = claims.iter().enumerate().filter(|(place, _)| !is_before(*place));
            after.all(|(_, claim)| (claim.min..=claim.max).contains(&value))
        })
    }

    proptest! {
        #[test]
        fn a_claim_is_accepted_exactly_when_every_order_is_safe(
            offers in prop::collection::vec((-20..3i64, -3..20i64, -8..8i64), 1..9),
        ) {
            let mut pending = Vec::new();
            for (min, max, delta) in offers {
                let claim = TallyClaim { index: 0, min, max, delta };
                let is_accepted = accepts(0, &pending, claim);
                pending.push(claim);
                prop_assert_eq!(is_accepted, holds_in_every_order(0, &pending));
                if !is_accepted {
                    pending.pop();
                }
            }
        }
    }
}
