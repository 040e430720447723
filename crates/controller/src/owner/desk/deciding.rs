//! Judging a referral: wait until its objects are free, run it again, and commit it on the spot.

use std::sync::Arc;

use hopwire_model::{Archive, Claim, Moment, StoreResult, Version};
use hopwire_vm::limits::FUEL_MAX;

use super::Desk;
use crate::api::Counter;
use crate::context::Context;
use crate::message::{Commitment, Contest, Prepare};
use crate::owner::holds::Access;
use crate::owner::ledger::{Books, Ruling, Vote};
use crate::owner::rerun::{self, Rerun};

/// Second runs pass no backlog, so beyond this much in one turn a referral gets a No.
const RERUN_FUEL_PER_TURN: u64 = FUEL_MAX / 2;

impl Desk {
    pub(super) fn judge_referral(
        &mut self,
        prepare: Prepare,
        patience: Moment,
        books: &mut Books<impl Archive>,
        cx: &mut Context,
    ) -> StoreResult<()> {
        if self.borrowed.may_have_missed(&prepare) {
            cx.count(Counter::LoanOutlivedLeader);
            self.vote_no(&prepare, Vec::new(), cx);
            return Ok(());
        }
        // The first run shows what the second will need. Running it now would be wasted.
        let mut held = Vec::new();
        for claim in &prepare.claims {
            if self.table.holds_up(claim, prepare.age, books)? {
                held.push(Contest::over(claim, self.table.meets_exact_read(claim)));
            }
        }
        if !held.is_empty() {
            self.wait(prepare, held, patience, cx);
            return Ok(());
        }
        if self.burnt_this_turn >= RERUN_FUEL_PER_TURN {
            let (_, contested) = self.judge_claims(&prepare, &prepare.claims, books, cx)?;
            self.vote_no(&prepare, contested, cx);
            return Ok(());
        }
        let referral = prepare.referral.as_ref().expect("only a referral is run again");
        cx.count(Counter::RanAgain);
        let borrowed = lent(&prepare).and_then(|(voted, version)| {
            Some((&voted.object, self.borrowed.since(&voted.object, version)?))
        });
        if borrowed.is_some() {
            cx.count(Counter::LoanShared);
        }
        let now = self.proposal(&prepare);
        let rerun = rerun::run(referral, now, borrowed, &mut self.machine, &self.table, books, cx)?;
        self.burnt_this_turn += self.machine.take_fuel_burnt();
        let Some(rerun) = rerun else {
            cx.count(Counter::RerunDiverged);
            let (_, contested) = self.judge_claims(&prepare, &prepare.claims, books, cx)?;
            self.vote_no(&prepare, contested, cx);
            return Ok(());
        };
        match self.judge_claims(&prepare, &rerun.claims, books, cx)? {
            (Access::Granted, _) => self.decide(prepare, rerun, books, cx)?,
            (Access::Wait, contested) => self.wait(prepare, contested, patience, cx),
            (_, contested) => self.vote_no(&prepare, contested, cx),
        }
        Ok(())
    }

    /// Commits a second run on the spot. The next one builds on it without waiting for the log.
    fn decide(
        &mut self,
        mut prepare: Prepare,
        Rerun { claims, amendment }: Rerun,
        books: &mut Books<impl Archive>,
        cx: &mut Context,
    ) -> StoreResult<()> {
        cx.count(Counter::FinishedAtOwner);
        self.cancel_reservations(&prepare);
        prepare.claims = claims;
        self.cancel_reservations(&prepare);
        let referral = prepare.referral.as_ref().expect("only a referral is run again");
        let proposal = self.proposal(&prepare);
        let is_amended = amendment.record != referral.record || !amendment.claims.is_empty();
        if is_amended {
            cx.count(Counter::Amended);
        }
        let id = prepare.attempt.committed_at(proposal);
        let commitment = Commitment { id, amendment: is_amended.then(|| Arc::new(amendment)) };
        if let Some((voted, version)) = lent(&prepare) {
            self.borrowed.commit(commitment.claim(voted), version, prepare.attempt.time);
        }
        let vote = Arc::new(Vote { prepare: Prepare { referral: None, ..prepare }, proposal });
        self.receipts.extend(vote.receipt_key());
        self.room.promise(vote.prepare.attempt, &vote.prepare.claims);
        self.commit(&vote, &commitment, books)?;
        self.rulings.push(Ruling::Decide { vote, commitment });
        Ok(())
    }
}

/// The claim that a referral's lender holds, and the version that it lent.
fn lent(prepare: &Prepare) -> Option<(&Claim, &Version)> {
    let (object, referral) = (&prepare.loan.as_ref()?.object, prepare.referral.as_ref()?);
    let mut reads = referral.reads.iter().filter(|(need, _)| need.at.is_none());
    let (_, version) = reads.find(|(need, _)| need.object == *object)?;
    Some((referral.voted.iter().find(|claim| claim.object == *object)?, version))
}
