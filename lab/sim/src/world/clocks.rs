//! A machine's two clocks, as functions of true time.

use std::time::Duration;

use hopwire_model::{Moment, Time};

const MILLION: u128 = 1_000_000;
/// What a correct wall clock shows when the world begins.
pub const EPOCH: Time = Time(1_800_000_000_000_000_000);

#[derive(Default)]
pub struct Clocks {
    /// The monotonic clock showed `anchor` at true time `anchored_at`, and has drifted evenly since.
    anchor: Moment,
    anchored_at: Duration,
    drift_ppm: i32,
    pub wall_error_ns: i64,
}

impl Clocks {
    pub fn monotonic(&self, now: Duration) -> Moment {
        let elapsed = now.saturating_sub(self.anchored_at).as_nanos() * self.rate() / MILLION;
        Moment(self.anchor.0 + elapsed as u64)
    }

    pub fn wall(&self, now: Duration) -> Time {
        Time((EPOCH + now).0.saturating_add_signed(self.wall_error_ns))
    }

    /// The true time at which the monotonic clock reaches `moment`.
    pub fn reaches(&self, moment: Moment) -> Duration {
        let wait = (moment.since(self.anchor).as_nanos() * MILLION).div_ceil(self.rate());
        self.anchored_at + Duration::from_nanos(wait.try_into().unwrap_or(u64::MAX))
    }

    pub fn set_drift(&mut self, drift_ppm: i32, now: Duration) {
        self.freeze(now, now);
        self.drift_ppm = drift_ppm;
    }

    /// The monotonic clock stands still, and never makes up for it.
    pub fn freeze(&mut self, now: Duration, until: Duration) {
        (self.anchor, self.anchored_at) = (self.monotonic(now), until.max(self.anchored_at));
    }

    pub fn jump(&mut self, by: Duration) {
        self.anchor = self.anchor + by;
    }

    /// A monotonic clock means nothing from one life to the next.
    pub fn reboot(&mut self, shows: Moment, now: Duration) {
        (self.anchor, self.anchored_at) = (shows, now);
    }

    fn rate(&self) -> u128 {
        MILLION.saturating_add_signed(self.drift_ppm.into())
    }
}
