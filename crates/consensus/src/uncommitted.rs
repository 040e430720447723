//! How long a leader's entries have been waiting for a majority.

use std::collections::VecDeque;
use std::time::Duration;

use hopwire_model::Moment;

/// Where the log ended each time that it grew, and when, as far as that is not yet committed.
#[derive(Default)]
pub(crate) struct Uncommitted(VecDeque<(u64, Moment)>);

impl Uncommitted {
    pub fn note(&mut self, last: u64, committed: u64, now: Moment) {
        while self.0.pop_front_if(|(index, _)| *index <= committed).is_some() {}
        if last > self.0.back().map_or(committed, |(index, _)| *index) {
            self.0.push_back((last, now));
        }
    }

    pub fn longest_wait(&self, committed: u64, now: Moment) -> Duration {
        let oldest = self.0.iter().find(|(index, _)| *index > committed);
        oldest.map_or(Duration::ZERO, |(_, since)| now.since(*since))
    }
}
