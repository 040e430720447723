//! How long a leader's entries wait for a majority.

use std::collections::VecDeque;
use std::time::Duration;

use hopwire_model::Moment;

#[derive(Default)]
pub(crate) struct Uncommitted {
    /// Where the log ended each time that it grew, and when, as far as that is not yet committed.
    ends: VecDeque<(u64, Moment)>,
    /// How long the last commit took, unless nothing was waiting behind it.
    last_wait: Duration,
}

impl Uncommitted {
    pub fn note(&mut self, last: u64, committed: u64, now: Moment) {
        while let Some((_, since)) = self.ends.pop_front_if(|(index, _)| *index <= committed) {
            self.last_wait = if self.ends.is_empty() { Duration::ZERO } else { now.since(since) };
        }
        if last > self.ends.back().map_or(committed, |(index, _)| *index) {
            self.ends.push_back((last, now));
        }
    }

    /// The oldest entry's age alone falls at every commit, and so would hide most of a steady delay.
    pub fn longest_wait(&self, committed: u64, now: Moment) -> Duration {
        let oldest = self.ends.iter().find(|(index, _)| *index > committed);
        oldest.map_or(Duration::ZERO, |(_, since)| now.since(*since).max(self.last_wait))
    }
}
