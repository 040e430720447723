//! Attempts whose programs called `now()`, and so may commit only in the millisecond that it gave.
//!
//! An identifier is the highest proposal. None is below the attempt's time, which lies in that
//! millisecond, and whoever would propose above it votes No.

use hopwire_model::{Archive, AttemptId, HistoryId, StoreResult, Time};

use super::Desk;
use crate::api::Counter;
use crate::context::Context;
use crate::message::Prepare;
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
        let (attempt, asker) = (prepare.attempt, prepare.coordinator);
        self.deciding.insert(attempt);
        self.rulings.push(Ruling::Mistimed { attempt, asker, reached });
    }

    /// A commit raises the floor. One that is dated ahead would push every later identifier into
    /// the future too, so it waits here, whether it came from its coordinator or from recovery. A
    /// lane has done that waiting itself, since its next batch must find this one gone. A
    /// leader without the time would wait for as long as it lacked it, and so does not wait at all.
    pub(super) fn is_early(&self, attempt: AttemptId, id: HistoryId, cx: &Context) -> bool {
        let is_dated = |prepare: &Prepare| prepare.now_ms.is_some() && prepare.lane().is_none();
        self.vote(attempt).is_some_and(|vote| is_dated(&vote.prepare))
            && cx.passed_time().is_some_and(|passed| passed < id.time)
    }

    /// The time that must pass before the next of those is entered.
    pub fn next_early_commit(&self) -> Option<Time> {
        self.early.first().map(|(id, _)| id.time)
    }

    pub fn commit_passed(
        &mut self,
        passed: Time,
        books: &mut Books<impl Archive>,
    ) -> StoreResult<()> {
        while let Some(&(id, attempt)) = self.early.first().filter(|(id, _)| id.time <= passed) {
            self.early.pop_first();
            self.commit(attempt, id, None, books)?;
        }
        Ok(())
    }
}
