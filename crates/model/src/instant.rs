//! Reading a time from RFC 3339, or from a date, which means its first moment in UTC.

use std::time::{Duration, SystemTime};

use chrono::{DateTime, FixedOffset};

/// The digits of a fraction of a second that chrono reads. It drops any further ones unseen.
const DIGITS_READ: usize = 9;

/// `None` too if the time is not a whole number of nanoseconds, so that nothing is ever rounded.
pub fn parse(text: &str) -> Option<DateTime<FixedOffset>> {
    let fraction = text.split_once('.').map_or("", |(_, fraction)| fraction);
    let mut dropped = fraction.bytes().take_while(u8::is_ascii_digit).skip(DIGITS_READ);
    parse_to_the_nanosecond(text).filter(|_| dropped.all(|digit| digit == b'0'))
}

#[derive(Debug, thiserror::Error)]
#[error("give a time from 1970 on, with its zone, such as 2031-05-17T12:00:00Z")]
pub struct InvalidTime;

/// Reads a time that an operator gives. `humantime` must not, since it ignores a zone after a fraction.
pub fn parse_system_time(text: &str) -> Result<SystemTime, InvalidTime> {
    let time = parse_to_the_nanosecond(text).ok_or(InvalidTime)?;
    let seconds = time.timestamp().try_into().map_err(|_| InvalidTime)?;
    Ok(SystemTime::UNIX_EPOCH + Duration::new(seconds, time.timestamp_subsec_nanos()))
}

pub fn parse_to_the_nanosecond(text: &str) -> Option<DateTime<FixedOffset>> {
    let is_date = text.len() == "2027-01-08".len();
    let text = if is_date { &format!("{text}T00:00:00Z") } else { text };
    DateTime::parse_from_rfc3339(text).ok()
}
