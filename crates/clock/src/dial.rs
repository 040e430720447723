//! A witness's own time: its monotonic clock, set once and then steered gently.

use hopwire_model::{Moment, Time};

use crate::nanos_ahead;

/// Above the drift limit, so that steering can hold any clock to the others'. Every node's bounds
/// must allow for it, so more would lengthen the wait of every commit.
pub(crate) const STEERING_LIMIT_PPM: i64 = 300;

/// Steering aims to close a gap in half a second, which is two polls: sooner would overshoot.
const GAP_NANOS_PER_PPM: i64 = 500;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Dial {
    since: Moment,
    shown_then: Time,
    steering_ppm: i64,
}

impl Dial {
    pub fn set_to(time: Time, now: Moment) -> Self {
        Self { since: now, shown_then: time, steering_ppm: 0 }
    }

    pub fn shows(&self, now: Moment) -> Time {
        let elapsed = now.0.saturating_sub(self.since.0);
        let correction = i128::from(elapsed) * i128::from(self.steering_ppm) / 1_000_000;
        Time(self.shown_then.0.saturating_add(elapsed.saturating_add_signed(correction as i64)))
    }

    /// Changes the rate, never the time shown. The witnesses all add about the same `bias_ppm`, so
    /// it moves the cluster's time and does not part them.
    pub fn steer_toward(&mut self, target: Time, bias_ppm: i64, now: Moment) {
        let shown = self.shows(now);
        let wanted_ppm = nanos_ahead(target, shown) / GAP_NANOS_PER_PPM + bias_ppm;
        *self = Self {
            since: now.max(self.since),
            shown_then: shown,
            steering_ppm: wanted_ppm.clamp(-STEERING_LIMIT_PPM, STEERING_LIMIT_PPM),
        };
    }
}
