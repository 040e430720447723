//! Refuses a transaction that would make or destroy what its program conserves, such as money.
//!
//! It adds up what the transaction adds, and reads a balance only to destroy its object. So adds
//! still commute, and the verdict holds for every starting value that the claims allow.

use compact_str::CompactString;
use hopwire_model::Schema;
use hopwire_model::schema::ConservedTally;
use smallvec::SmallVec;

use crate::footprint::{Footprint, Touched};
use crate::refusal::Refusal;

/// The kinds that have conserved tallies, each with those.
#[derive(Default)]
pub(crate) struct Conservation(Vec<(CompactString, Vec<ConservedTally>)>);

/// What is added to a total, in one currency. No transaction has enough tallies to overflow it.
type Change<'a> = ((&'a str, Option<&'a str>), i128);

impl Conservation {
    pub fn of(schema: &Schema) -> Self {
        let kinds = schema.kinds.iter().filter(|kind| !kind.conserved.is_empty());
        Self(Vec::from_iter(kinds.map(|kind| {
            let tallies = kind.conserved.iter().filter_map(|rule| kind.locate(rule));
            (kind.name.clone(), tallies.collect())
        })))
    }

    /// For a handler that has returned, and may change the totals in `issues`. The refusal gives the
    /// currency and the amount only if it `may_tell`, since they can come from another firm's object.
    pub fn check(
        &self,
        footprint: &mut Footprint,
        issues: &[CompactString],
        may_tell: bool,
    ) -> Result<(), Refusal> {
        if self.0.is_empty() {
            return Ok(());
        }
        self.check_totals(footprint, issues, may_tell)?;
        // Last, since it depends on balances.
        for touched in footprint.destroyed() {
            for ConservedTally { index, total, .. } in self.tallies_of(touched) {
                if !touched.ends_at_zero(*index) {
                    return Err(Refusal::DestroysBalance(touched.id().clone(), total.clone()));
                }
            }
        }
        Ok(())
    }

    fn check_totals(
        &self,
        footprint: &Footprint,
        issues: &[CompactString],
        may_tell: bool,
    ) -> Result<(), Refusal> {
        let mut changes = SmallVec::<[Change; 8]>::new();
        for touched in footprint.changed() {
            for ConservedTally { index, total, by } in self.tallies_of(touched) {
                let [before, after] = [touched.plain_as_read(), touched.plain_as_written()]
                    .map(|plain| Some(by.as_ref()?.read(plain?)));
                if before.zip(after).is_some_and(|(before, after)| before != after) {
                    return Err(Refusal::ChangesCurrency(touched.id().clone(), total.clone()));
                }
                let delta = touched.delta(*index);
                if delta != 0 && !issues.contains(total) {
                    changes.push(((total, before.or(after)), delta.into()));
                }
            }
        }
        changes.sort_unstable_by_key(|change| change.0);
        for same in changes.chunk_by(|one, next| one.0 == next.0) {
            let ((total, currency), sum) = (same[0].0, same.iter().map(|it| it.1).sum::<i128>());
            if sum != 0 {
                let by_how_much = match currency {
                    _ if !may_tell => String::new(),
                    Some(currency) => format!(" by {sum} in \"{currency:.64}\""),
                    None => format!(" by {sum}"),
                };
                return Err(Refusal::Unbalanced { total: total.into(), by_how_much });
            }
        }
        Ok(())
    }

    fn tallies_of(&self, touched: &Touched) -> &[ConservedTally] {
        let kind = touched.id().kind();
        self.0.iter().find(|(name, _)| name == kind).map_or(&[], |(_, tallies)| tallies)
    }
}
