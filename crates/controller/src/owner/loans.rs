//! Lending a rewritten object to a decider, so that many transactions share one turn at it.
//!
//! A transaction that rewrites hot objects on two controllers finishes at one, and holds the other
//! across the network. All that have the same decider may hold it *together*, at the same revision.
//! The decider runs each on what the one before left there, and gives them rising identifiers. The
//! owner gets their changes as amendments, in any order, and appends them by identifier.
//!
//! The decider's memory of this is not in its log. It is safe to forget because the attempts that
//! share a loan are close in time: one that may have come after something forgotten gets No.

use std::collections::BTreeMap;

use hopwire_model::{Claim, ControllerId, ObjectId, Revision, Time, Version};

use crate::limits::Footprint;
use crate::message::Prepare;
use crate::timing::LOAN_SPAN;

/// On which a writer would share its object.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Terms {
    borrower: ControllerId,
    base: Revision,
    time: Time,
}

impl Terms {
    pub fn of(claim: &Claim, prepare: &Prepare) -> Option<Self> {
        let loan = prepare.loan.as_ref().filter(|loan| loan.object == claim.object)?;
        Some(Self { borrower: loan.borrower, base: claim.revision, time: prepare.attempt.time })
    }

    pub fn agree_with(self, other: Self) -> bool {
        (self.borrower, self.base) == (other.borrower, other.base)
            && self.time.max(other.time) <= self.time.min(other.time) + LOAN_SPAN
    }
}

/// What one spell of leadership has done to other controllers' objects.
#[derive(Default)]
pub struct Borrowed {
    objects: BTreeMap<ObjectId, Chain>,
    /// No earlier leader decided an attempt from after this time.
    inherited: Time,
}

struct Chain {
    base: Revision,
    latest: Version,
    /// Of the attempt that last changed it.
    time: Time,
}

impl Borrowed {
    pub fn new(floor: Time) -> Self {
        Self { objects: BTreeMap::new(), inherited: floor }
    }

    /// Whether an earlier leader could have decided another attempt under the same loan.
    pub fn may_have_missed(&self, prepare: &Prepare) -> bool {
        prepare.loan.is_some() && prepare.attempt.time <= self.inherited + LOAN_SPAN
    }

    /// What has become of an object since it was lent as `lent`, if anything.
    pub fn since(&self, object: &ObjectId, lent: &Version) -> Option<&Version> {
        let chain = self.objects.get(object)?;
        (chain.base == lent.revision).then_some(&chain.latest)
    }

    pub fn commit(&mut self, claim: &Claim, lent: &Version, attempted: Time) {
        if claim.appends() {
            let latest = claim.applied_to(self.since(&claim.object, lent).unwrap_or(lent));
            let chain = Chain { base: lent.revision, latest, time: attempted };
            self.objects.insert(claim.object.clone(), chain);
        }
    }

    /// No attempt from before `closed` will be decided.
    pub fn forget(&mut self, closed: Time) {
        self.objects.retain(|_, chain| chain.time + LOAN_SPAN >= closed);
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("borrowed objects", self.objects.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The queue seldom lets such attempts meet, so the simulator is slow to miss these rules.
    #[test]
    fn a_loan_is_shared_only_with_the_same_borrower_and_base_and_a_near_time() {
        let revision = |serial| Revision::new(Time(1), serial);
        let terms = Terms { borrower: ControllerId(1), base: revision(1), time: Time(0) };
        let last = terms.time + LOAN_SPAN;
        assert!(terms.agree_with(Terms { time: last, ..terms }));
        for other in [
            Terms { borrower: ControllerId(2), ..terms },
            Terms { base: revision(2), ..terms },
            Terms { time: last.next(), ..terms },
        ] {
            assert!(!terms.agree_with(other) && !other.agree_with(terms));
        }
    }
}
