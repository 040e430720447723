//! What a node knows of one witness's time.

use hopwire_model::{Moment, Time};
use serde::{Deserialize, Serialize};

use crate::DRIFT_LIMIT_PPM;
use crate::dial::STEERING_LIMIT_PPM;

/// A witness's time gains or loses at most `SPREAD / SCALE`, 732 ppm, on a node's own clock.
const SPREAD: i128 = 3;
const SCALE_BITS: u32 = 12;
const SCALE: i128 = 1 << SCALE_BITS;
const _: () =
    assert!(SPREAD * 1_000_000 / SCALE > 2 * DRIFT_LIMIT_PPM as i128 + STEERING_LIMIT_PPM as i128);

/// Covers rounding and the clocks' resolution, and keeps the upper bound strictly above.
const MARGIN_NANOS: i128 = 1_000;

/// A witness's answer to a poll.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub shown: Time,
    /// The witness's time runs on without a jump at least until it gets here.
    pub ceiling: Time,
}

/// Two lines over a node's own clock, between which a witness's time lies until `expires`.
///
/// All upper lines have one slope and all lower lines another. So a line is just its intercept,
/// and the best of many samples is a minimum and a maximum: each side keeps the one trip that met
/// the least delay, even if no round trip was fast both ways.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bounds {
    lower_intercept: i128,
    upper_intercept: i128,
    ceiling: Time,
    expires: Moment,
    pub heard: Moment,
    pub samples: u32,
}

impl Bounds {
    /// The witness showed its time at some instant between `sent` and `received`.
    pub fn from_round_trip(sent: Moment, reading: Reading, received: Moment) -> Self {
        let shown = i128::from(reading.shown.0);
        let upper_intercept = shown + MARGIN_NANOS - at_fastest(sent);
        Self {
            lower_intercept: shown - MARGIN_NANOS - at_slowest(received),
            upper_intercept,
            ceiling: reading.ceiling,
            expires: expiry(upper_intercept, reading.ceiling),
            heard: received,
            samples: 1,
        }
    }

    /// What both say together, or `None` if they cannot both be right. Neither may have expired.
    pub fn intersect(self, newer: Self) -> Option<Self> {
        let upper_intercept = self.upper_intercept.min(newer.upper_intercept);
        let ceiling = self.ceiling.max(newer.ceiling);
        let both = Self {
            lower_intercept: self.lower_intercept.max(newer.lower_intercept),
            upper_intercept,
            ceiling,
            expires: expiry(upper_intercept, ceiling),
            heard: newer.heard,
            samples: self.samples.saturating_add(1),
        };
        (both.lower(both.heard) <= both.upper(both.heard)).then_some(both)
    }

    #[inline]
    pub fn holds_at(&self, now: Moment) -> bool {
        now < self.expires
    }

    /// Meaningless once the bounds have expired.
    #[inline]
    pub fn upper(&self, now: Moment) -> Time {
        Time(saturate(self.upper_intercept + at_fastest(now)))
    }

    /// Stops rising at expiry, below the ceiling. It stays true, since a witness never goes back.
    #[inline]
    pub fn lower(&self, now: Moment) -> Time {
        Time(saturate(self.lower_intercept + at_slowest(now.min(self.expires))))
    }

    /// The best guess, which is right if the fastest trips out and back took equally long.
    pub fn middle(&self, now: Moment) -> Time {
        Time(self.lower(now).0.midpoint(self.upper(now).0))
    }

    /// When the lower bound reaches `time`, if the bounds last that long.
    #[inline]
    pub fn lower_reaches(&self, time: Time, now: Moment) -> Option<Moment> {
        let Some(short) = time.0.checked_sub(self.lower(now).next().0) else { return Some(now) };
        // Rounded up throughout, so that a caller who wakes then need not sleep again.
        let wait = short.saturating_add(short / ((SCALE - SPREAD) / SPREAD) as u64);
        self.holds_at(now).then_some(Moment(now.0.saturating_add(wait).saturating_add(3)))
    }
}

#[inline]
fn at_fastest(moment: Moment) -> i128 {
    (i128::from(moment.0) * (SCALE + SPREAD)) >> SCALE_BITS
}

#[inline]
fn at_slowest(moment: Moment) -> i128 {
    (i128::from(moment.0) * (SCALE - SPREAD)) >> SCALE_BITS
}

/// When the upper line reaches the ceiling: from then on the witness may have been set afresh.
fn expiry(upper_intercept: i128, ceiling: Time) -> Moment {
    Moment(saturate((i128::from(ceiling.0) - upper_intercept) * SCALE / (SCALE + SPREAD)))
}

#[inline]
fn saturate(nanos: i128) -> u64 {
    nanos.clamp(0, i128::from(u64::MAX)) as u64
}
