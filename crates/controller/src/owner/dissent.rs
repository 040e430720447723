//! What a controller can still say of an attempt whose outcome it has dropped.
//!
//! A participant that is restored from a backup is in doubt again about outcomes that it once had. If its
//! Yes is sealed, then every vote was Yes, and only a doubt can have aborted the attempt. Doubts are rare.
//! So each controller keeps those that it aborted, and can say of any other attempt that it did not.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hopwire_model::{AttemptId, HistoryId, Time};
use serde::{Deserialize, Serialize};

use crate::timing::FUTURE_SLACK;

/// They are in every checkpoint.
const ATTEMPTS_MAX: usize = 8_192;
const LOSSES_MAX: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub struct Dissent {
    aborted: BTreeSet<AttemptId>,
    /// Earlier ones have been dropped from those.
    complete_from: Time,
    /// The times of the attempts whose votes its own accepted losses may have taken, oldest loss first.
    lost: Vec<Range<Time>>,
    /// The latest of those whose Yes it still had, or that it has committed since.
    spared: BTreeSet<AttemptId>,
    /// The latest commits of what was in doubt at an accepted loss.
    recovered: BTreeMap<AttemptId, HistoryId>,
}

impl Dissent {
    pub fn note_abort(&mut self, attempt: AttemptId) {
        self.aborted.insert(attempt);
        if self.aborted.len() > ATTEMPTS_MAX
            && let Some(oldest) = self.aborted.pop_first()
        {
            self.complete_from = self.complete_from.max(oldest.time.next());
        }
    }

    /// A span of lost votes ends a little after the loss, so it has some that were cast since.
    pub fn note_commit(&mut self, attempt: AttemptId) {
        if self.may_have_lost(attempt) && self.spared.len() < ATTEMPTS_MAX {
            self.spared.insert(attempt);
        }
    }

    /// The outcome itself may be dropped at once, by the mark of a participant's lost history. But that
    /// participant may be in doubt again, and without a seal it would take `Unopposed` for a No.
    pub fn note_recovered(&mut self, attempt: AttemptId, id: HistoryId) {
        self.recovered.insert(attempt, id);
        if self.recovered.len() > ATTEMPTS_MAX {
            self.recovered.pop_first();
        }
    }

    pub fn recovered(&self, attempt: AttemptId) -> Option<HistoryId> {
        self.recovered.get(&attempt).copied()
    }

    pub fn note_loss(&mut self, closed: Time, spared: impl Iterator<Item = AttemptId>) {
        self.lost.push(closed..Time::MAX);
        if self.lost.len() > LOSSES_MAX {
            let (oldest, next) = (self.lost.remove(0), &mut self.lost[0]);
            *next = oldest.start.min(next.start)..oldest.end.max(next.end);
        }
        self.spared.extend(spared);
        while self.spared.len() > ATTEMPTS_MAX {
            self.spared.pop_first();
        }
    }

    /// The first time to pass after a loss is the end of what was lost.
    pub fn note_passed(&mut self, time: Time) {
        for lost in self.lost.iter_mut().filter(|lost| lost.end == Time::MAX) {
            lost.end = time + FUTURE_SLACK;
        }
    }

    /// Whether it is sure that it neither doubted and then aborted this attempt, nor lost its vote.
    pub fn is_ruled_out(&self, attempt: AttemptId) -> bool {
        !self.may_have_noted(attempt) && !self.may_have_lost(attempt)
    }

    /// Whether nothing but its own loss keeps it from being sure of that.
    pub fn is_unsure_for_a_loss(&self, attempt: AttemptId) -> bool {
        !self.may_have_noted(attempt)
            && self.may_have_lost(attempt)
            && self.recovered(attempt).is_none()
    }

    pub fn has_an_open_loss(&self) -> bool {
        self.lost.last().is_some_and(|lost| lost.end == Time::MAX)
    }

    pub fn has_had_a_loss_since(&self, attempt: AttemptId) -> bool {
        self.lost.iter().any(|lost| attempt.time < lost.end)
    }

    fn may_have_noted(&self, attempt: AttemptId) -> bool {
        attempt.time < self.complete_from || self.aborted.contains(&attempt)
    }

    fn may_have_lost(&self, attempt: AttemptId) -> bool {
        self.lost.iter().any(|lost| lost.contains(&attempt.time)) && !self.spared.contains(&attempt)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> AttemptId {
        AttemptId { time: Time(seconds * 1_000_000_000), serial: 0 }
    }

    #[test]
    fn an_abort_that_is_dropped_is_not_denied() {
        let mut dissent = Dissent::default();
        (1..=ATTEMPTS_MAX as u64 + 1).for_each(|it| dissent.note_abort(at(2 * it)));
        assert_eq!([2, 3, 4].map(|it| dissent.is_ruled_out(at(it))), [false, true, false]);
    }

    /// See journal/bug-restore-aborts-a-sealed-vote.md.
    #[test]
    #[should_panic(expected = "a restored seal would abort")]
    fn a_commit_is_known_to_be_unopposed_however_many_doubts_follow() {
        let mut dissent = Dissent::default();
        (0..=ATTEMPTS_MAX as u64).for_each(|it| dissent.note_abort(at(2 + it)));
        assert!(dissent.is_ruled_out(at(1)), "a restored seal would abort");
    }

    #[test]
    fn nothing_is_said_of_votes_that_may_have_been_lost() {
        let mut dissent = Dissent::default();
        dissent.note_loss(at(10).time, [at(11)].into_iter());
        assert!(!dissent.is_ruled_out(at(30)));
        [20, 40].into_iter().for_each(|it| dissent.note_passed(at(it).time));
        let said = [9, 10, 11, 20, 30].map(|it| dissent.is_ruled_out(at(it)));
        assert_eq!(said, [true, false, true, false, true]);
    }

    #[test]
    fn a_vote_that_is_committed_after_a_loss_is_not_lost() {
        let mut dissent = Dissent::default();
        dissent.note_loss(at(10).time, [].into_iter());
        dissent.note_commit(at(20));
        assert_eq!([19, 20].map(|it| dissent.is_ruled_out(at(it))), [false, true]);
    }

    #[test]
    fn only_the_oldest_losses_are_merged() {
        let mut dissent = Dissent::default();
        for loss in 1..=LOSSES_MAX as u64 + 1 {
            dissent.note_loss(at(100 * loss).time, [].into_iter());
            dissent.note_passed(at(100 * loss + 10).time);
        }
        let said = [99, 100, 150, 210, 250, 300].map(|it| dissent.is_ruled_out(at(it)));
        assert_eq!(said, [true, false, false, false, true, false]);
    }
}
