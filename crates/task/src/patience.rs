//! How the waits in [`Timing`](crate::Timing) grow on long links, on slow disks and in an overload.
//! None of it bears on safety.

use std::time::Duration;

use hopwire_model::{Moment, Time};
use hopwire_protocol::Journey;

use crate::View;

/// Beyond this round trip between regions, waits for rivals grow in proportion.
const USUAL_ROUND_TRIP: Duration = Duration::from_millis(100);
/// The longest on a single link that the defaults suit.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(200);
/// The most that the wait for votes allows for syncs.
pub(crate) const VOTE_SYNCS_MAX: Duration = Duration::from_millis(300);
/// Links and syncs together never make a stuck transaction keep its objects for longer.
const SHORT_VOTE_MAX: Duration = Duration::from_secs(1);
/// The most that any wait grows by. A hand-over is remembered for as long as its wait lasts.
const STRETCH_MAX: Duration = Duration::from_secs(5);

impl View<'_> {
    /// To another region, without any queue. The clock's uncertainty measures it, since that is the
    /// quickest round trip to a majority of the witnesses. A detour doubles it.
    pub fn round_trip(&self) -> Duration {
        let bounds = self.fresh_time().zip(self.passed_time());
        let direct = bounds.map_or(Duration::ZERO, |(fresh, passed)| fresh.since(passed));
        direct.min(ROUND_TRIP_MAX) * if self.peers.has_detours() { 2 } else { 1 }
    }

    /// One way of a [`Self::round_trip`]. Zero while a detour or a vague clock leaves that unknown.
    pub fn crossing(&self) -> Duration {
        let bounds = self.fresh_time().zip(self.passed_time());
        let width = bounds.map(|(fresh, passed)| fresh.since(passed));
        let is_known = |&it: &Duration| it <= ROUND_TRIP_MAX * 5 / 4 && !self.peers.has_detours();
        width.filter(is_known).unwrap_or_default() / 2
    }

    /// Cluster time will not be past this at `moment`, unless it leaps.
    pub fn time_at(&self, moment: Moment) -> Time {
        self.fresh_time().unwrap_or(self.directory().outlook) + moment.since(self.now)
    }

    /// A wait for rivals, which lasts so many of their round trips.
    pub fn stretched(&self, usual: Duration) -> Duration {
        let round_trip = self.round_trip().max(USUAL_ROUND_TRIP);
        let in_proportion =
            usual * round_trip.as_millis() as u32 / USUAL_ROUND_TRIP.as_millis() as u32;
        in_proportion.min(usual + STRETCH_MAX)
    }

    /// How long a coordinator waits for votes. The other participants hold their objects meanwhile,
    /// so it grows by two thirds at most, unless that would abort every try.
    pub fn vote_patience(&self) -> Duration {
        let usual = self.timing.withdraw_after;
        self.stretched(usual).min(usual * 5 / 3).max(self.short_vote())
    }

    /// How long a group that is short of a replica may take over a vote or a seal. That is three round
    /// trips, and one to spare: to its leader, to its follower and to the directory. It also needs four
    /// syncs in a row, and each may wait for one that is under way. Syncs vary, so those eight get half
    /// as long again.
    ///
    /// In an overload it also waits in a queue at each step. To withdraw it then would throw away work
    /// when there is least to spare, and its retry would lengthen those queues.
    pub fn short_vote(&self) -> Duration {
        if self.peers.is_overloaded(self.now) {
            return SHORT_VOTE_MAX;
        }
        let syncs = (12 * self.peers.usual_sync()).min(VOTE_SYNCS_MAX);
        // A witness whose clock is wrong can make the links seem shorter than they are.
        let round_trip = self.round_trip().max(self.peers.ping());
        (4 * round_trip.min(ROUND_TRIP_MAX) + syncs).min(SHORT_VOTE_MAX)
    }

    /// How long a program may be away before a second copy is launched.
    pub fn relaunch_patience(&self) -> Duration {
        self.timing.relaunch_after * if self.peers.is_overloaded(self.now) { 2 } else { 1 }
    }

    /// The least that a gateway waits for a run at a cut. Beside a busy lane that run waits for a whole
    /// vote and its seal, which on long links outlast the usual.
    pub fn snapshot_patience(&self) -> Duration {
        let usual = self.timing.withdraw_after;
        let is_far = self.round_trip() > USUAL_ROUND_TRIP;
        let lanes_vote = self.stretched(usual).max(self.short_vote() * if is_far { 2 } else { 0 });
        lanes_vote.clamp(usual, usual + self.timing.run_patience)
    }

    /// How long a program waits in one place. Another run at a cut would cost two votes, so such a
    /// one waits for as long as it can still be home in time.
    pub fn run_patience(&self, journey: &Journey) -> Duration {
        let at_a_cut =
            journey.cut.map(|_| self.snapshot_patience().saturating_sub(self.round_trip() / 2));
        self.timing.run_patience.max(at_a_cut.unwrap_or_default())
    }

    /// What to add to a lead that has proved too short. On long links another miss would cost much
    /// more than a wait.
    pub fn spare_lead(&self) -> Duration {
        Some(self.round_trip()).filter(|&it| it > USUAL_ROUND_TRIP).unwrap_or_default()
    }

    /// How far ahead everything that calls `now()` is dated. On a long detour a miss costs a second
    /// or more, and the votes outlast this lead anyway.
    pub fn least_lead(&self) -> Duration {
        self.round_trip().saturating_sub(ROUND_TRIP_MAX)
    }
}
