//! Raising the closed timestamp for readers, who can be answered at a cut only once it has got there.

use std::collections::BTreeMap;

use hopwire_model::Time;
use hopwire_task::View;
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

    /// Returns the latest of them.
    fn take_through(&mut self, end: Time) -> Option<Time> {
        let next = || Some(self.0.first_entry().filter(|first| *first.get() <= end)?.remove());
        std::iter::from_fn(next).last()
    }
}

impl LockManager {
    pub fn want_closed(&mut self, time: Time) {
        if time > self.closed_timestamp {
            self.closings_wanted.add(time);
        }
    }

    /// The time that must pass before the closed timestamp is next raised.
    pub fn next_closing(&self, view: &View) -> Option<Time> {
        let has_room = self.closings_in_flight < CLOSINGS_IN_FLIGHT_MAX;
        self.closings_wanted.first().filter(|_| has_room).map(|it| it - view.crossing())
    }

    /// The closed timestamp rises at most a crossing beyond what is known to have passed, which is
    /// about what the witnesses show now. Any time would be safe, but a later one would push writers'
    /// identifiers into the future, where they would have to wait.
    pub fn close_timestamp(&mut self, passed: Time, view: &View) {
        if self.next_closing(view).is_some_and(|due| due <= passed)
            && let Some(wanted) = self.closings_wanted.take_through(passed + view.crossing())
        {
            self.log_closing(wanted.max(passed));
        }
    }

    pub(super) fn log_closing(&mut self, time: Time) {
        self.closings_in_flight += 1;
        self.closed_timestamp = self.closed_timestamp.max(time);
        self.commands.push(Command::CloseTimestamp(time));
    }
}
