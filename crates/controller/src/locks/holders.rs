//! The escrows that are pending on one tally.
//!
//! Most tallies have one, which takes no allocation. A busy one has hundreds, and judging another
//! must not mean looking at them all. So they are summed up in a way that errs toward No, and only a
//! claim that fails by the summary is judged against each.

use std::collections::VecDeque;

use super::escrow::Escrow;

pub enum Holders {
    One(Escrow),
    Many(Box<Many>),
}

pub struct Many {
    /// In order of arrival, so the one that leaves is near the front. Never empty.
    escrows: VecDeque<Escrow>,
    summary: Summary,
}

#[derive(Clone, Copy)]
struct Summary {
    debits: i128,
    credits: i128,
    /// No holder's range is in danger while the tally, after every debit, stays at or above `least`,
    /// and after every credit at or below `most`. Those that have left may still count here.
    least: i128,
    most: i128,
}

impl Holders {
    pub fn index(&self) -> u8 {
        match self {
            Self::One(escrow) => escrow.index,
            Self::Many(many) => many.escrows[0].index,
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Escrow> + Clone {
        let (front, back) = match self {
            Self::One(escrow) => (std::slice::from_ref(escrow), &[][..]),
            Self::Many(many) => many.escrows.as_slices(),
        };
        front.iter().chain(back).copied()
    }

    /// Exactly what [`Escrow::fits`] says of these and `also`.
    pub fn admit(&mut self, escrow: Escrow, also: Option<Escrow>, committed: i64) -> bool {
        if let Self::Many(many) = self {
            if also.into_iter().fold(many.summary, Summary::with).admits(escrow, committed) {
                return true;
            }
            many.summary = many.escrows.iter().copied().fold(Summary::EMPTY, Summary::with);
        }
        escrow.fits(committed, self.iter().chain(also))
    }

    pub fn push(&mut self, escrow: Escrow) {
        match self {
            Self::One(first) => {
                let summary = Summary::EMPTY.with(*first).with(escrow);
                *self = Self::Many(Box::new(Many { escrows: [*first, escrow].into(), summary }));
            }
            Self::Many(many) => {
                many.escrows.push_back(escrow);
                many.summary = many.summary.with(escrow);
            }
        }
    }

    /// Returns whether any are left. If not, it must be dropped.
    pub fn remove(&mut self, escrow: Escrow) -> bool {
        let Self::Many(many) = self else { return false };
        let place = many.escrows.iter().position(|other| *other == escrow);
        many.escrows.remove(place.expect("only a holder releases"));
        many.summary.debits -= i128::from(escrow.debit);
        many.summary.credits -= i128::from(escrow.credit);
        !many.escrows.is_empty()
    }
}

impl Summary {
    const EMPTY: Self = Self { debits: 0, credits: 0, least: i128::MIN, most: i128::MAX };

    fn with(self, Escrow { min, max, debit, credit, .. }: Escrow) -> Self {
        Self {
            debits: self.debits + i128::from(debit),
            credits: self.credits + i128::from(credit),
            least: self.least.max(i128::from(min) - i128::from(debit)),
            most: self.most.min(i128::from(max) + i128::from(credit)),
        }
    }

    fn admits(self, Escrow { min, max, debit, credit, .. }: Escrow, committed: i64) -> bool {
        let (lowest, highest) =
            (i128::from(committed) - self.debits, i128::from(committed) + self.credits);
        i128::from(min) <= lowest
            && highest <= max.into()
            && (debit == 0 || lowest - i128::from(debit) >= self.least)
            && (credit == 0 || highest + i128::from(credit) <= self.most)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn escrow() -> impl Strategy<Value = Escrow> {
        (-40..3i64, -3..40i64, -8..8i64).prop_map(|(min, max, delta)| Escrow {
            index: 0,
            min,
            max,
            debit: (-delta).max(0) as u64,
            credit: delta.max(0) as u64,
        })
    }

    proptest! {
        #[test]
        fn the_summary_changes_no_answer(
            steps in prop::collection::vec((escrow(), prop::option::of(escrow()), 0..12usize), 1..60),
        ) {
            let mut all = vec![Escrow::unused(0)];
            let mut holders = Holders::One(all[0]);
            for (offer, also, leaver) in steps {
                let fits = offer.fits(0, all.iter().copied().chain(also));
                prop_assert_eq!(holders.admit(offer, also, 0), fits);
                if fits {
                    all.push(offer);
                    holders.push(offer);
                }
                if (1..all.len()).contains(&leaver) {
                    prop_assert!(holders.remove(all.remove(leaver)));
                }
            }
        }
    }
}
