//! Keeping the cluster's time near the wall clocks while it runs. A small offset is steered away.
//! A large one is leapt over if it lasts, which works only forward.

use std::fmt;
use std::time::Duration;

use hopwire_model::{Moment, Time};
use serde::{Deserialize, Serialize};

use crate::walls::AGREEMENT;
use crate::{DRIFT_LIMIT_PPM, nanos_ahead};

/// A wall clock's word is late by its trip, and good ones differ by tens of milliseconds.
const NOISE_NANOS: i64 = 100_000_000;
const NANOS_PER_PPM: i64 = 1_000_000;
/// A leap stops the cluster for a moment. Steering would need three hours for this much.
const LEAP_MIN: Duration = Duration::from_secs(2);
/// Outlasts the time that a witness whose clock stood still needs to mend itself.
const LEAP_AFTER: Duration = Duration::from_secs(15);
/// The words of wall clocks that were held up on their way make a lag seem smaller, for a moment.
const CAUGHT_UP_AFTER: Duration = Duration::from_secs(2);

/// How most wall clocks differ from the cluster's time, as one witness sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WallOffset {
    /// Negative if they are behind.
    pub ahead_ms: i64,
    /// They are too far ahead to be followed without an operator's word.
    pub needs_operator: bool,
}

impl WallOffset {
    /// Whether an operator should hear of it.
    pub fn is_large(&self) -> bool {
        Duration::from_millis(self.ahead_ms.unsigned_abs()) >= LEAP_MIN
    }
}

impl fmt::Display for WallOffset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let span = match self.ahead_ms.unsigned_abs() / 1_000 {
            seconds @ ..172_800 => format!("{seconds} s"),
            seconds => format!("{} days", seconds / 86_400),
        };
        let (side, remedy) = match (self.ahead_ms > 0, self.needs_operator) {
            (true, true) => {
                ("behind", "is too far to leap unasked. If they are right, run `hopwire leap`")
            }
            (true, false) => ("behind", "it will leap over within half a minute"),
            (false, _) => ("ahead of", "it can only lose slowly, by up to 17 s a day"),
        };
        write!(f, "The cluster's time is {span} {side} most wall clocks, which {remedy}.")
    }
}

/// An offset, and since when it has stayed about the same.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Offset {
    nanos: i64,
    is_too_far: bool,
    steady_at: i64,
    since: Moment,
}

impl Offset {
    pub fn measure(
        last: Option<Self>,
        wall: Time,
        shown: Time,
        furthest: Time,
        now: Moment,
    ) -> Self {
        let nanos = nanos_ahead(wall, shown);
        let is_steady =
            |last: &Self| Duration::from_nanos(last.steady_at.abs_diff(nanos)) < AGREEMENT;
        let (steady_at, since) =
            last.filter(is_steady).map_or((nanos, now), |last| (last.steady_at, last.since));
        Self { nanos, is_too_far: wall > furthest.max(shown + LEAP_MIN), steady_at, since }
    }

    /// At its limit it makes up for the worst crystals.
    pub fn bias_ppm(&self) -> i64 {
        let beyond_noise = self.nanos - self.nanos.clamp(-NOISE_NANOS, NOISE_NANOS);
        let limit = i64::from(DRIFT_LIMIT_PPM);
        if self.is_too_far { 0 } else { (beyond_noise / NANOS_PER_PPM).clamp(-limit, limit) }
    }

    pub fn leap_due(&self, now: Moment) -> Option<Duration> {
        let by = Duration::from_nanos(self.nanos.try_into().ok()?);
        (by >= LEAP_MIN && !self.is_too_far && now.since(self.since) >= LEAP_AFTER).then_some(by)
    }

    /// How far time is behind, if that has for a while been less than is `known`.
    pub fn lag_below(&self, known: Duration, now: Moment) -> Option<Duration> {
        let lag = Duration::from_nanos(self.nanos.try_into().unwrap_or(0));
        (lag + LEAP_MIN < known && now.since(self.since) >= CAUGHT_UP_AFTER).then_some(lag)
    }

    pub fn describe(&self) -> WallOffset {
        WallOffset { ahead_ms: self.nanos / 1_000_000, needs_operator: self.is_too_far }
    }
}
