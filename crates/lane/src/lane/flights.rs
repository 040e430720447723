//! The batches that are being voted on, and when the next may follow them.
//!
//! A vote and its seal take three round trips, so a lane that waited for each would add half of that
//! to every transaction. A batch therefore follows those ahead at a fraction of a vote's time. If one
//! falls, so do all behind it. If its retry falls too, the lane goes one at a time until it has a commit.

use std::collections::VecDeque;
use std::time::Duration;

use hopwire_model::{Moment, Time};

use super::voting::Members;
use crate::Limits;
use crate::speed::Amount;

/// Each costs every participant three rulings, and in a fault they may be recovered one by one.
pub const FLIGHTS_MAX: usize = 12;
const FLIGHTS_USUALLY: u32 = 10;
/// Votes that are quicker than this are not worth overlapping.
const GAP_MIN: Duration = Duration::from_millis(10);
/// How long the lane goes one at a time after a read of the recent past.
const ALONE_FOR: Duration = Duration::from_secs(2);

/// A batch in the vote.
pub struct Flight {
    pub members: Members,
    pub date: Time,
    pub since: Moment,
    /// When its last client stops waiting, until that has passed.
    pub wanted_until: Option<Moment>,
    pub amount: Amount,
    /// With those that were ahead of it when it left.
    pub all_in_flight: Amount,
}

#[derive(Default)]
pub struct Flights {
    /// Oldest first.
    pub all: VecDeque<Flight>,
    /// How long votes take, erring long.
    pub duration: Duration,
    /// Whoever coordinates the votes can put another behind these.
    pub are_open: bool,
    /// How many have fallen since a commit of a batch that left after the last fall.
    falls: u32,
    /// How many of these left before that fall.
    older: usize,
    /// To the farthest leader, as far as the node can tell.
    pub round_trip: Duration,
    alone_until: Moment,
}

impl Flights {
    /// No voter can vouch for the recent past of an object that a pending batch changes.
    pub fn note_recent_read(&mut self, now: Moment) {
        self.alone_until = now + ALONE_FOR;
    }

    /// After those that fell have been taken out.
    pub fn note_fall(&mut self) {
        (self.falls, self.older) = (self.falls.saturating_add(1), self.all.len());
    }

    pub fn note_commit(&mut self) {
        self.falls = if self.older == 0 { 0 } else { self.falls };
        self.older = self.older.saturating_sub(1);
    }

    pub fn amount(&self) -> Amount {
        self.all.iter().map(|flight| flight.amount).fold(Amount::default(), Amount::plus)
    }

    /// When another may follow, unless it must first wait for one to end.
    pub fn next_slot(&self, limits: &Limits, now: Moment) -> Option<Moment> {
        let Some(last) = self.all.back() else { return Some(now) };
        let has_room = self.all.len() < FLIGHTS_MAX && !self.amount().fills(limits);
        (self.may_overlap(now) && has_room).then(|| last.since + self.gap())
    }

    /// How long the open batch will probably wait.
    pub fn wait(&self, limits: &Limits, now: Moment) -> Duration {
        let awaited = if self.may_overlap(now) { self.all.front() } else { self.all.back() };
        let end = awaited.map_or(now, |flight| flight.since + self.duration);
        self.next_slot(limits, now).unwrap_or(end).since(now)
    }

    /// The first millisecond that a batch can have, if it is to follow these.
    pub fn first_free_date(&self, now: Moment) -> Time {
        let last = self.all.back().filter(|_| self.may_overlap(now));
        last.map_or(Time(0), |last| Time::from_millisecond(last.date.millisecond() + 1))
    }

    fn may_overlap(&self, now: Moment) -> bool {
        self.are_open && self.falls < 2 && now >= self.alone_until
    }

    fn gap(&self) -> Duration {
        GAP_MIN.max(self.duration.max(3 * self.round_trip) / FLIGHTS_USUALLY)
    }
}
