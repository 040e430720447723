//! Two kinds of time, and the identifiers made from one of them.

use std::fmt;
use std::ops::{Add, Sub};
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Cluster time, in nanoseconds. It stays near Unix time, and means the same on every node.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Time(#[serde(with = "crate::encoding::word")] pub u64);

/// A reading of one process's monotonic clock, in nanoseconds. It never leaves that process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Moment(pub u64);

/// What tells a request that is new from one whose key may have been used and forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    /// No later than its client sent it. Its age counts from here.
    pub after: Time,
    /// For a resend: no later than the first try that may have been applied.
    pub doubt_after: Option<Time>,
}

impl Sent {
    /// For a caller in the node's own process, whose send cannot have been held up on its way.
    pub const JUST_NOW: Self = Self { after: Time::MAX, doubt_after: None };

    pub fn first(after: Time) -> Self {
        Self { after, doubt_after: None }
    }
}

macro_rules! nanosecond_arithmetic {
    ($name:ident) => {
        impl $name {
            pub const MAX: Self = Self(u64::MAX);

            /// The time from `earlier` to this, or zero if `earlier` is later.
            pub fn since(self, earlier: Self) -> Duration {
                Duration::from_nanos(self.0.saturating_sub(earlier.0))
            }
        }

        impl Add<Duration> for $name {
            type Output = Self;

            fn add(self, span: Duration) -> Self {
                Self(self.0.saturating_add(span.as_nanos().try_into().unwrap_or(u64::MAX)))
            }
        }

        impl Sub<Duration> for $name {
            type Output = Self;

            fn sub(self, span: Duration) -> Self {
                Self(self.0.saturating_sub(span.as_nanos().try_into().unwrap_or(u64::MAX)))
            }
        }
    };
}
nanosecond_arithmetic!(Time);
nanosecond_arithmetic!(Moment);

impl Time {
    /// The smallest time above this one.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Since 1970: as much of a time as a program sees.
    pub fn millisecond(self) -> u64 {
        self.0 / 1_000_000
    }

    pub fn from_millisecond(millisecond: u64) -> Self {
        Self(millisecond.saturating_mul(1_000_000))
    }
}

/// Names one try at committing a transaction. An attempt never changes once it is announced.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct AttemptId {
    /// The time its coordinator suggested. No participant proposes a lower one.
    pub time: Time,
    /// Unique in the cluster, and never zero.
    #[serde(with = "crate::encoding::word")]
    pub serial: u64,
}

impl AttemptId {
    /// The identifier of this attempt if it commits at `time`.
    pub fn committed_at(self, time: Time) -> HistoryId {
        HistoryId { time, serial: self.serial }
    }
}

/// A place in the serial order of all transactions. It names one transaction, or a cut: the
/// state after every transaction at or below it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HistoryId {
    pub time: Time,
    #[serde(with = "crate::encoding::word")]
    pub serial: u64,
}

impl HistoryId {
    /// The cut that holds every transaction at or before `time`.
    pub fn cut_at(time: Time) -> Self {
        Self { time, serial: u64::MAX }
    }

    /// The identifier of a later transaction of the same attempt, if this is its first's.
    pub fn of_place(self, place: u16) -> Self {
        Self { serial: self.serial.wrapping_add(place.into()), ..self }
    }

    /// The cut that holds every transaction before this one.
    pub fn previous(self) -> Self {
        match self.serial.checked_sub(1) {
            Some(serial) => Self { serial, ..self },
            None if self.time == Time(0) => self,
            None => Self::cut_at(Time(self.time.0 - 1)),
        }
    }
}

/// Fixed-width hexadecimal, so that comparing two as strings gives their order.
impl fmt::Display for HistoryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}{:016x}", self.time.0, self.serial)
    }
}

impl fmt::Debug for HistoryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("not a history identifier: take one from an answer, or from /v1/now")]
pub struct InvalidHistoryId;

impl FromStr for HistoryId {
    type Err = InvalidHistoryId;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes: [u8; 16] = hex::FromHex::from_hex(text).map_err(|_| InvalidHistoryId)?;
        let bits = u128::from_be_bytes(bytes);
        Ok(Self { time: Time((bits >> 64) as u64), serial: bits as u64 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn identifiers_keep_their_order_as_strings() {
        let ids = [(9, u64::MAX), (10, 2), (10, 16), (1 << 60, 0)]
            .map(|(time, serial)| HistoryId { time: Time(time), serial });
        assert!(ids.map(|id| id.to_string()).is_sorted());
        assert_eq!(ids.map(|id| id.to_string().parse::<HistoryId>().unwrap()), ids);
    }
}
