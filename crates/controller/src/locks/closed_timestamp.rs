//! Raising the closed timestamp for readers, who can be answered at a cut only once it has got there.

use std::collections::BTreeMap;

use hopwire_model::Time;
use hopwire_task::timing::CLOSE_TIMESTAMP_EVERY;

use super::LockManager;
use crate::state::Command;

/// Enough to fill a long link. When the log is slow, more would only queue in front of votes.
const CLOSINGS_IN_FLIGHT_MAX: u32 = 64;
/// Seconds of them, and no reader may wait for a cut that is so far ahead.
const CLOSINGS_WANTED_MAX: usize = 2_048;

/// The times that readers wait for: the latest in each span of [`CLOSE_TIMESTAMP_EVERY`], by the
/// span's number. So a read costs one entry of the log at most.
#[derive(Default)]
pub(super) struct WantedClosings(BTreeMap<u64, Time>);

impl WantedClosings {
    fn add(&mut self, time: Time) {
        let latest = self.0.entry(time.0 / CLOSE_TIMESTAMP_EVERY.as_nanos() as u64).or_insert(time);
        *latest = time.max(*latest);
        if self.0.len() > CLOSINGS_WANTED_MAX {
            // Whoever still waits for it will ask again.
            self.0.pop_last();
        }
    }

    fn first(&self) -> Option<Time> {
        self.0.values().next().copied()
    }

    fn forget_through(&mut self, closed: Time) {
        while self.first().is_some_and(|first| first <= closed) {
            self.0.pop_first();
        }
    }
}

impl LockManager {
    pub fn want_closed(&mut self, time: Time) {
        if time > self.closed_timestamp {
            self.closings_wanted.add(time);
        }
    }

    /// The time that must pass before the closed timestamp is next raised.
    pub fn next_closing(&self) -> Option<Time> {
        self.closings_wanted.first().filter(|_| self.closings_in_flight < CLOSINGS_IN_FLIGHT_MAX)
    }

    /// The closed timestamp rises only to a time that has passed, so that readers never push a writer's
    /// identifier into the future, where it would have to wait.
    pub fn close_timestamp(&mut self, passed: Time) {
        if self.next_closing().is_some_and(|lowest| lowest <= passed) {
            self.log_closing(passed);
            self.closings_wanted.forget_through(passed);
        }
    }

    pub(super) fn log_closing(&mut self, passed: Time) {
        self.closings_in_flight += 1;
        self.closed_timestamp = self.closed_timestamp.max(passed);
        self.commands.push(Command::CloseTimestamp(passed));
    }
}
