//! Dating a transaction whose cut moves with `now()`, as that of a rolling window does.
//!
//! What its scout brings is of use only in a batch of the very millisecond that the scout was told. So
//! the transaction keeps that as its *appointment*. If the scout came back too late for it, the next is
//! made far enough ahead. Other batches go on meanwhile, and none is put off by more than a vote takes.

use std::time::Duration;

use hopwire_model::Time;

/// A lane may sleep for half of this.
const REACH_MIN: Duration = Duration::from_millis(20);
/// The soonest date of a batch is an estimate, which wavers by so much.
pub const SLACK: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
pub struct Appointment {
    pub date: Time,
    /// How many the transaction has had before.
    pub missed: u8,
}

/// The dates that the open batch can have.
#[derive(Clone, Copy)]
pub struct Dates {
    pub soonest: Time,
    /// A program in it has been told `soonest`.
    pub is_fixed: bool,
    /// It must be dated above this.
    pub requested: Time,
    pub vote_takes: Duration,
}

impl Dates {
    /// What to tell a transaction with this appointment. `None` if it must wait for a later batch.
    pub fn for_appointment(self, date: Time) -> Option<Time> {
        if self.is_fixed {
            (date.millisecond() <= self.soonest.millisecond()).then_some(self.soonest)
        } else if date + SLACK < self.soonest || date <= self.requested {
            Some(self.soonest)
        } else {
            (date <= self.soonest + self.reach()).then_some(date)
        }
    }

    /// An appointment no sooner than `needed`. One that is near the lane's `last` is made the same, or
    /// else a vote later, since two batches cannot be closer.
    pub fn appoint(self, needed: Time, missed: u8, last: Time) -> Time {
        // The open batch has probably left without it before.
        let spare = if missed > 0 { self.vote_takes } else { Duration::ZERO };
        let needed = needed.max(self.soonest) + spare;
        let is_near = |date: &Time| (needed..=needed + self.vote_takes).contains(date);
        [last, last + self.vote_takes].into_iter().find(is_near).unwrap_or(needed)
    }

    fn reach(self) -> Duration {
        self.vote_takes.max(REACH_MIN)
    }
}
