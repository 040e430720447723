//! Works out, from a program's uses of a tally, the starting values it would have been content with.
//!
//! The value stays on the host. Every answer that the program is given narrows the range to the
//! starting values that would have given the same answer.

use std::ops::RangeInclusive;

use hopwire_model::TallyClaim;

/// A claim in the making, and the value that its tally was read with.
pub(crate) struct Tally<'a> {
    pub claim: &'a mut TallyClaim,
    pub start: i64,
}

pub(crate) struct Overflow;

pub(crate) fn unused(index: u8) -> TallyClaim {
    TallyClaim { index, min: i64::MIN, max: i64::MAX, delta: 0 }
}

/// Whether some uses of a tally that started at `start` could have made `claim`.
pub(crate) fn is_consistent(claim: &TallyClaim, start: i64) -> bool {
    (claim.min..=claim.max).contains(&start)
        && claim.min.checked_add(claim.delta).is_some()
        && claim.max.checked_add(claim.delta).is_some()
}

impl Tally<'_> {
    pub fn value(&mut self) -> Result<i64, Overflow> {
        self.check_fits()?;
        (self.claim.min, self.claim.max) = (self.start, self.start);
        Ok(self.start + self.claim.delta)
    }

    /// Adds without looking at the value. It may be committed only after [`Self::check_fits`].
    pub fn add_unseen(&mut self, delta: i64) -> Result<(), Overflow> {
        self.claim.delta = self.claim.delta.checked_add(delta).ok_or(Overflow)?;
        Ok(())
    }

    pub fn check_fits(&mut self) -> Result<(), Overflow> {
        self.add(0)
    }

    pub fn add(&mut self, delta: i64) -> Result<(), Overflow> {
        if self.try_add(delta, i64::MIN..=i64::MAX)? { Ok(()) } else { Err(Overflow) }
    }

    /// Adds `delta` if the sum is within `bounds`, and says whether it was.
    pub fn try_add(&mut self, delta: i64, bounds: RangeInclusive<i64>) -> Result<bool, Overflow> {
        if bounds.is_empty() {
            return Ok(false);
        }
        let total = i128::from(self.claim.delta) + i128::from(delta);
        let lowest_that_fits = i128::from(*bounds.start()) - total;
        let highest_that_fits = i128::from(*bounds.end()) - total;
        let start = i128::from(self.start);
        if start < lowest_that_fits {
            self.narrow(i128::MIN, lowest_that_fits - 1);
            return Ok(false);
        }
        if start > highest_that_fits {
            self.narrow(highest_that_fits + 1, i128::MAX);
            return Ok(false);
        }
        self.narrow(lowest_that_fits, highest_that_fits);
        self.claim.delta = total.try_into().map_err(|_| Overflow)?;
        Ok(true)
    }

    /// Both ranges hold `start`, so what they share is not empty and fits in 64 bits.
    fn narrow(&mut self, min: i128, max: i128) {
        self.claim.min = min.max(self.claim.min.into()) as i64;
        self.claim.max = max.min(self.claim.max.into()) as i64;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// The answers to a series of bounded adds, and the claim they leave.
    fn run(start: i64, adds: &[(i64, i64, i64)]) -> (Vec<Option<bool>>, TallyClaim) {
        let mut claim = unused(0);
        let mut tally = Tally { claim: &mut claim, start };
        let answers = adds.iter().map(|&(delta, min, max)| tally.try_add(delta, min..=max).ok());
        (answers.collect(), claim)
    }

    fn number() -> impl Strategy<Value = i64> {
        prop_oneof![3 => -9..9_i64, 1 => i64::MIN..i64::MIN + 9, 1 => i64::MAX - 9..=i64::MAX]
    }

    proptest! {
        #[test]
        fn the_range_holds_only_values_that_give_the_same_answers(
            start in number(),
            adds in prop::collection::vec((number(), number(), number()), 1..5),
        ) {
            let (answers, claim) = run(start, &adds);
            prop_assert!(is_consistent(&claim, start));
            for other in [claim.min, claim.max] {
                prop_assert_eq!(run(other, &adds), (answers.clone(), claim));
            }
        }
    }

    #[test]
    fn the_range_is_no_narrower_than_the_answers_need() {
        let debit = [(-30, -5, i64::MAX)];
        let claim = |min, max, delta| TallyClaim { index: 0, min, max, delta };
        assert_eq!(run(100, &debit), (vec![Some(true)], claim(25, i64::MAX, -30)));
        assert_eq!(run(10, &debit), (vec![Some(false)], claim(i64::MIN, 24, 0)));
    }
}
