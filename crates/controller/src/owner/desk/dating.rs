//! Attempts whose programs called `now()`, and so may commit only in the millisecond that it gave.
//!
//! An identifier is the highest proposal. None is below the attempt's time, which lies in that
//! millisecond, and whoever would propose above it votes No.

use hopwire_model::{Archive, AttemptId, StoreResult, Time};

use super::Desk;
use crate::api::Counter;
use crate::context::Context;
use crate::message::{Commitment, Outcome, Prepare};
use crate::owner::ledger::{Books, Ruling};
use crate::timing::DATED_AHEAD_MAX;

impl Desk {
    /// The time that this controller has got to, if the attempt's is behind it or too far ahead.
    pub(super) fn mistiming(&self, prepare: &Prepare, cx: &Context) -> Option<Time> {
        let (now_ms, proposal) = (prepare.now_ms?, self.proposal(prepare));
        if proposal.millisecond() != now_ms {
            return Some(proposal);
        }
        cx.fresh_time().filter(|&fresh| proposal > fresh + DATED_AHEAD_MAX)
    }

    pub(super) fn vote_mistimed(&mut self, prepare: &Prepare, reached: Time, cx: &mut Context) {
        cx.count(Counter::Mistimed);
        self.stand_down(prepare);
        let (attempt, asker) = (prepare.attempt, prepare.coordinator);
        self.deciding.insert(attempt);
        self.rulings.push(Ruling::Mistimed { attempt, asker, reached });
    }

    /// A commit raises the floor. One that is dated ahead would push every later identifier into
    /// the future too, so it waits here, whether it came from its coordinator or from recovery.
    pub(super) fn is_early(
        &self,
        attempt: AttemptId,
        commitment: &Commitment,
        cx: &Context,
    ) -> bool {
        self.vote(attempt).is_some_and(|vote| vote.prepare.now_ms.is_some())
            && cx.passed_time() < Some(commitment.id.time)
    }

    /// The time that must pass before the next of those is entered.
    pub fn next_early_commit(&self) -> Option<Time> {
        self.early.keys().next().map(|&(time, _)| time)
    }

    pub fn commit_passed(
        &mut self,
        passed: Time,
        books: &mut Books<impl Archive>,
        cx: &mut Context,
    ) -> StoreResult<()> {
        while let Some(first) = self.early.first_entry().filter(|first| first.key().0 <= passed) {
            let ((_, attempt), (commitment, asker)) = first.remove_entry();
            self.handle_outcome(attempt, Outcome::Committed(commitment), asker, books, cx)?;
        }
        Ok(())
    }
}
