//! One directory replica, as a node's register sees it: its replies, and when to ask it next.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hopwire_clock::Clock;
use hopwire_model::{Moment, Time};

use super::Word;
use crate::CatalogVersion;

/// The least between two questions to a keeper that has yet to answer the first.
const PACE: Duration = Duration::from_millis(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// For a keeper that is about to apply what the others have.
const ASK_LAGGARD_EVERY: Duration = Duration::from_millis(10);
const SILENT_AFTER: Duration = Duration::from_millis(300);
/// A later reply than the first is as safe, and only makes the date later.
const REPLIES_KEPT: usize = 128;

/// The least between two of a node's questions to one keeper.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Pacing {
    pub gap: Duration,
    /// While nothing is held up for the second.
    pub leisure: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Keeper {
    /// To rising questions.
    replies: VecDeque<(u64, Word)>,
    is_wanted: bool,
    /// Something is held up until the next question is answered.
    pub is_hurried: bool,
    asked: u64,
    asked_at: Moment,
    unanswered_since: Option<Moment>,
    /// What the last question's reply should show at least.
    expected: Time,
    /// After a reply that showed less.
    rests_until: Moment,
}

impl Keeper {
    pub fn latest(&self) -> Option<&(u64, Word)> {
        self.replies.back()
    }

    /// The first to a question that left after `request` came, from when it had applied those moves.
    /// And then the latest such, for a seat that was silent in the first.
    pub fn replies_after(&self, request: u64, moves: u64) -> impl Iterator<Item = &(u64, Word)> {
        let first = self.replies.partition_point(|&(question, _)| question <= request);
        let mut replies =
            self.replies.range(first..).filter(|(_, word)| word.testimony.moves == moves);
        [replies.next(), replies.next_back()].into_iter().flatten()
    }

    pub fn want_date(&mut self, request: u64, most_moves: Option<u64>, now: Moment) {
        self.is_wanted |= match self.latest().filter(|&&(question, _)| question > request) {
            None => self.asked <= request || now >= self.asked_at + ASK_AGAIN_AFTER,
            Some((_, word)) if Some(word.testimony.moves) < most_moves => {
                now >= self.asked_at + ASK_LAGGARD_EVERY
            }
            Some(_) => most_moves.is_some() && now >= self.asked_at + ASK_AGAIN_AFTER,
        };
    }

    pub fn want_version(&mut self, version: CatalogVersion, now: Moment) {
        let lacks_it = self.latest().is_none_or(|(_, word)| word.version < version);
        self.is_wanted |= lacks_it && now >= self.asked_at + ASK_LAGGARD_EVERY;
    }

    pub fn hear(&mut self, question: u64, word: Word, now: Moment) {
        // An earlier process on this node may have asked it.
        if question > self.asked || self.latest().is_some_and(|&(last, _)| question <= last) {
            return;
        }
        if self.replies.len() == REPLIES_KEPT {
            self.replies.pop_front();
        }
        self.replies.push_back((question, word));
        self.unanswered_since = Some(now);
        if question == self.asked {
            self.rests_until = now + self.expected.since(self.shown()).min(ASK_AGAIN_AFTER);
            (self.expected, self.unanswered_since) = (self.shown(), None);
        }
    }

    pub fn note_asked(&mut self, question: u64, clock: &Clock, now: Moment) {
        (self.is_wanted, self.asked, self.asked_at) = (false, question, now);
        self.is_hurried = false;
        self.expected = self.would_show(clock, now).unwrap_or_default();
        self.unanswered_since.get_or_insert(now);
    }

    /// When to ask next, if these times are wanted.
    pub fn due(
        &self,
        wanted: &BTreeMap<Time, Moment>,
        Pacing { gap, leisure }: Pacing,
        clock: &Clock,
        now: Moment,
    ) -> Moment {
        let gap = if self.is_hurried { gap } else { gap.max(leisure) };
        let allowed = match self.unanswered_since {
            None => self.asked_at + gap,
            Some(since) if now < since + SILENT_AFTER => self.asked_at + gap.max(PACE),
            Some(_) => self.asked_at + ASK_AGAIN_AFTER,
        };
        if self.is_wanted {
            return allowed;
        }
        let above = |time: Time| wanted.range(time.next()..).next().map(|(time, _)| *time);
        if above(self.shown()).is_none() {
            return Moment::MAX;
        }
        // A question is timed to arrive when the keeper shows the time that is wanted.
        let timed = above(self.shown().max(self.expected)).zip(self.would_show(clock, now));
        let timed = timed.map_or(Moment::MAX, |(wanted, would)| now + wanted.since(would));
        timed.max(self.rests_until).min(self.asked_at + ASK_AGAIN_AFTER).max(allowed)
    }

    /// The earliest of its seats' times in its latest reply.
    fn shown(&self) -> Time {
        self.times().map(|(_, time)| time).min().unwrap_or_default()
    }

    fn would_show(&self, clock: &Clock, now: Moment) -> Option<Time> {
        self.times().filter_map(|(seat, _)| clock.reply_would_show(seat, now)).min()
    }

    fn times(&self) -> impl Iterator<Item = (usize, Time)> {
        self.latest().into_iter().flat_map(|(_, word)| word.testimony.times())
    }
}
