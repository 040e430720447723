//! Raising the closed timestamp for readers, who can be answered at a cut only once it has got there.

use hopwire_model::Time;
use hopwire_task::timing::CLOSE_TIMESTAMP_EVERY;

use super::LockManager;
use crate::state::Command;

/// Enough to fill a long link. When the log is slow, more would only queue in front of votes.
const CLOSINGS_IN_FLIGHT_MAX: u32 = 64;

impl LockManager {
    pub fn want_closed(&mut self, time: Time) {
        if time > self.closed_timestamp {
            let (lowest, highest) = self.closing_wanted.unwrap_or((time, time));
            self.closing_wanted = Some((lowest.min(time), highest.max(time)));
        }
    }

    /// The time that must pass before the closed timestamp is next raised.
    pub fn next_closing(&self) -> Option<Time> {
        let has_room = self.closings_in_flight < CLOSINGS_IN_FLIGHT_MAX;
        self.closing_wanted.filter(|_| has_room).map(|(lowest, _)| lowest)
    }

    /// The closed timestamp rises only to a time that has passed, so that readers never push a writer's
    /// identifier into the future, where it would have to wait.
    pub fn close_timestamp(&mut self, passed: Time) {
        let is_due = self.next_closing().is_some_and(|lowest| lowest <= passed);
        if let Some((_, highest)) = self.closing_wanted.take_if(|_| is_due) {
            self.log_closing(passed);
            self.closing_wanted =
                (highest > passed).then(|| (highest.min(passed + CLOSE_TIMESTAMP_EVERY), highest));
        }
    }

    pub(super) fn log_closing(&mut self, passed: Time) {
        self.closings_in_flight += 1;
        self.closed_timestamp = self.closed_timestamp.max(passed);
        self.commands.push(Command::CloseTimestamp(passed));
    }
}
