//! A gateway's view of its node's register, for one turn. See [`hopwire_directory::Register`].
//!
//! All its requests go by what it has read here, so the register's lock is taken a few times a turn
//! and not for each request.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use hopwire_directory::{CatalogVersion, Date, Progress};
use hopwire_model::{Moment, Time};
use hopwire_task::{Outputs, View, Wants};

/// With fewer in a round trip, questions cost little, and a prompt date makes a low guess rarer.
const GUESSES_WORTH_LEISURE: usize = 16;
const LEISURE_MAX: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Witnesses {
    progress: Progress,
    /// The last that was looked up in this turn, and for which request.
    date: Option<(u64, Date)>,
    /// The number of each later try that waits for a date, in order, with its transaction's.
    retries: VecDeque<(u64, u64)>,
    wants: Wants,
    /// When the last few guesses were put to the vote.
    voted_at: VecDeque<Moment>,
}

impl Witnesses {
    /// Returns the requests that have been given a date since it last did.
    pub fn catch_up(&mut self, view: &View) -> Range<u64> {
        let before = std::mem::replace(&mut self.progress, view.dates().progress());
        self.date = None;
        before.dated_below..self.progress.dated_below
    }

    /// A number for another try of `transaction`, whose date will be of questions that leave later.
    pub fn number_retry(&mut self, transaction: u64, view: &View) -> u64 {
        let number = view.serial();
        self.retries.push_back((number, transaction));
        number
    }

    /// The next transaction whose later try has been given a date.
    pub fn next_dated_retry(&mut self) -> Option<u64> {
        let dated_below = self.progress.dated_below;
        self.retries.pop_front_if(|(number, _)| *number < dated_below).map(|(_, it)| it)
    }

    pub fn date(&mut self, request: u64, view: &View) -> Option<Date> {
        if request >= self.progress.dated_below {
            return None;
        }
        if self.date.is_none_or(|(first, date)| !(first..date.holds_below).contains(&request)) {
            self.date = view.dates().date(request).map(|date| (request, date));
        }
        self.date.map(|(_, date)| date)
    }

    pub fn want_date(&mut self, request: u64) {
        self.foresee_date(request);
        self.wants.is_urgent = true;
    }

    /// For a request that has other things to wait for first.
    pub fn foresee_date(&mut self, request: u64) {
        self.wants.date = self.wants.date.max(Some(request));
    }

    /// A majority has shown this time, so every request that comes from now on is dated no earlier.
    pub fn said(&self, view: &View) -> Time {
        self.progress.said.max(view.directory().said)
    }

    /// Questions are timed so that their replies show it as early as any can.
    pub fn want_said(&mut self, time: Time) {
        self.foresee_said(time);
        self.wants.is_urgent |= time > self.progress.said;
    }

    /// For a time that no answer is waiting for yet.
    pub fn foresee_said(&mut self, time: Time) {
        if time > self.progress.said {
            self.wants.said.push(time);
        }
    }

    /// If not, it is asked for.
    pub fn has_said_version(&mut self, version: CatalogVersion) -> bool {
        let is_said = version <= self.progress.said_version;
        if !is_said {
            (self.wants.said_version, self.wants.is_urgent) = (Some(version), true);
        }
        is_said
    }

    pub fn note_vote_on_a_guess(&mut self, now: Moment) {
        self.voted_at.truncate(GUESSES_WORTH_LEISURE - 1);
        self.voted_at.push_front(now);
    }

    /// A date takes a crossing less than a vote does.
    fn leisure(&self, view: &View) -> Duration {
        match self.voted_at.get(GUESSES_WORTH_LEISURE - 1) {
            Some(&at) if view.now < at + view.round_trip() => {
                (view.crossing() / 2).min(LEISURE_MAX)
            }
            _ => Duration::ZERO,
        }
    }

    /// Returns when the gateway should have its next turn.
    pub fn end_turn(
        &mut self,
        gateway: Option<u8>,
        is_idle: bool,
        view: &View,
        out: &mut Outputs,
    ) -> Moment {
        if is_idle {
            self.retries.clear();
            self.wants.clear();
            return Moment::MAX;
        }
        self.wants.leisure = self.leisure(view);
        view.dates().ask((gateway, self.progress), &mut self.wants, view, out)
    }
}
