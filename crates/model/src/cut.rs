//! How users name a place in history, and how they are shown its time.

use std::fmt;
use std::str::FromStr;
use std::time::UNIX_EPOCH;

use chrono::DateTime;
use serde::{Serialize, Serializer};

use crate::{AbandonedHistory, Eras, HistoryId, PublicId, Time, instant};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GivenCut {
    /// It holds that transaction.
    Id(PublicId),
    /// Just before that instant, so that days neither overlap nor leave gaps.
    Before(Time),
}

#[derive(Debug, thiserror::Error)]
#[error(
    "not a history identifier, a date such as 2027-01-08, or a time with its zone such as \
     2027-01-08T16:00:00Z, in whole nanoseconds; in a URL, write the + of a zone as %2B"
)]
pub struct InvalidCut;

/// A time, which is written in RFC 3339 to the millisecond.
#[derive(Clone, Copy, Debug)]
pub struct Rfc3339(pub Time);

impl GivenCut {
    /// A time names a place in whichever past these eras describe.
    pub fn resolve(self, eras: &Eras) -> Result<HistoryId, AbandonedHistory> {
        match self {
            Self::Id(id) => eras.resolve(id),
            Self::Before(time) => Ok(HistoryId { time, serial: 0 }.previous()),
        }
    }
}

impl FromStr for GivenCut {
    type Err = InvalidCut;

    /// A date is its first instant in UTC.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if let Ok(id) = text.parse() {
            return Ok(Self::Id(id));
        }
        let time = instant::parse(text).ok_or(InvalidCut)?;
        let since_1970 = time.signed_duration_since(DateTime::UNIX_EPOCH).to_std();
        Ok(Self::Before(Time(0) + since_1970.unwrap_or_default()))
    }
}

impl fmt::Display for Rfc3339 {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_rfc3339_millis(UNIX_EPOCH + self.0.since(Time(0))).fmt(f)
    }
}

impl Serialize for Rfc3339 {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(text: &str) -> Option<HistoryId> {
        text.parse::<GivenCut>().ok()?.resolve(&Eras::default()).ok()
    }

    #[test]
    fn a_time_is_the_cut_just_before_it_however_it_is_spelled() {
        let eve = cut("2027-01-08").unwrap();
        assert_eq!(eve, HistoryId::cut_at(Time(1_799_366_400 * 1_000_000_000 - 1)));
        assert_eq!(Rfc3339(eve.time).to_string(), "2027-01-07T23:59:59.999Z");
        for same in ["2027-01-08T01:00:00+01:00", "2027-01-08 00:00:00.000000Z", &eve.to_string()] {
            assert_eq!(cut(same), Some(eve), "{same}");
        }
        assert_eq!(cut("2027-01-08T00:00:00.000001Z").unwrap().time.0, eve.time.0 + 1000);
        assert_eq!(cut("1900-01-01"), Some(HistoryId::default()));
        assert!(cut("9999-12-31") > cut("2500-01-01"));
    }

    #[test]
    fn a_time_is_never_rounded() {
        assert_eq!(cut("2027-01-08T00:00:00.0000000001Z"), None);
        assert_eq!(cut("2027-01-08T01:00:00.000000000000+01:00"), cut("2027-01-08"));
    }

    #[test]
    fn a_time_that_could_mean_several_is_rejected() {
        for text in ["2027-01-08T16:00:00", "2027-01-08T16:00:00 01:00", "08/01/2027", "2027-02-30"]
        {
            assert_eq!(cut(text), None, "{text}");
        }
    }
}
