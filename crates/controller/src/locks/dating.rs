//! Attempts that may commit only at certain times: in the millisecond that `now()` gave a program,
//! before the end of a lease that it read under, or within the window of a dated id that it created.
//!
//! An identifier is the highest proposal, unless its gateway raises it within these same bounds.
//! None is below the attempt's time, and whoever would
//! propose too late votes No. Every voter does, since recovery commits without asking the gateway.
//! A store forgets a dated id only once the closed timestamp has passed its window, so whoever votes
//! Yes on its being unused still knows.

use hopwire_model::{AttemptId, HistoryId, HistoryStore, StoreResult, Time};
use hopwire_protocol::{Counter, Prepare};
use hopwire_task::timing::DATED_AHEAD_MAX;
use hopwire_task::{Outputs, View};

use super::LockManager;
use crate::state::{Command, Committed};

/// The time that this controller has got to, if the attempt's is behind it or too far ahead.
pub fn mistiming(prepare: &Prepare, proposal: Time, view: &View) -> Option<Time> {
    if prepare.not_after.is_some_and(|end| proposal > end) {
        return Some(proposal);
    }
    if proposal.millisecond() != prepare.now_ms? {
        return Some(proposal);
    }
    view.fresh_time().filter(|&fresh| proposal > fresh + DATED_AHEAD_MAX)
}

impl LockManager {
    pub(super) fn vote_mistimed(&mut self, prepare: &Prepare, reached: Time, out: &mut Outputs) {
        out.count(Counter::Mistimed);
        let (attempt, asker) = (prepare.attempt, prepare.coordinator);
        self.deciding.insert(attempt, Default::default());
        self.commands.push(Command::Mistimed { attempt, asker, reached });
    }

    /// A commit raises the closed timestamp. One that is dated ahead would push every later identifier into
    /// the future too, so it waits here, whether it came from its coordinator or from recovery. A
    /// lane has done that waiting itself, since its next batch must find this one gone. A leader
    /// without the time would wait for as long as it lacked it, and so does not wait at all.
    pub(super) fn is_early(&self, attempt: AttemptId, id: HistoryId, view: &View) -> bool {
        self.vote(attempt).is_some_and(|vote| vote.is_dated && vote.lane().is_none())
            && view.passed_time().is_some_and(|passed| passed < id.time)
    }

    /// The time that must pass before the next of those is entered.
    pub fn next_early_commit(&self) -> Option<Time> {
        self.early.first().map(|(id, _)| id.time)
    }

    pub fn early_commits(&self) -> impl Iterator<Item = (HistoryId, AttemptId)> {
        self.early.iter().copied()
    }

    pub fn commit_passed(
        &mut self,
        passed: Time,
        committed: &mut Committed<impl HistoryStore>,
    ) -> StoreResult<()> {
        while let Some(&(id, attempt)) = self.early.first().filter(|(id, _)| id.time <= passed) {
            self.early.pop_first();
            self.commit_in_order(attempt, id, committed)?;
        }
        Ok(())
    }
}
