//! Raising the floor for readers, who can be answered at a cut only once it has got there.

use hopwire_model::Time;

use super::Desk;
use crate::owner::ledger::Ruling;
use crate::timing::FLOOR_EVERY;

/// Enough to fill a long link. When the log is slow, more would only queue in front of votes.
const FLOORS_IN_FLIGHT_MAX: u32 = 64;

impl Desk {
    pub fn want_floor(&mut self, time: Time) {
        if time > self.floor {
            let (lowest, highest) = self.floor_wanted.unwrap_or((time, time));
            self.floor_wanted = Some((lowest.min(time), highest.max(time)));
        }
    }

    /// The time that must pass before the floor is next raised.
    pub fn next_floor(&self) -> Option<Time> {
        let has_room = self.floors_in_flight < FLOORS_IN_FLIGHT_MAX;
        self.floor_wanted.filter(|_| has_room).map(|(lowest, _)| lowest)
    }

    /// The floor rises only to a time that has passed, so that readers never push a writer's
    /// identifier into the future, where it would have to wait.
    pub fn raise_floor(&mut self, passed: Time) {
        let is_due = self.next_floor().is_some_and(|lowest| lowest <= passed);
        if let Some((_, highest)) = self.floor_wanted.take_if(|_| is_due) {
            self.log_floor(passed);
            self.floor_wanted =
                (highest > passed).then(|| (highest.min(passed + FLOOR_EVERY), highest));
        }
    }

    pub(super) fn log_floor(&mut self, passed: Time) {
        self.floors_in_flight += 1;
        self.floor = self.floor.max(passed);
        self.rulings.push(Ruling::Floor(passed));
    }
}
