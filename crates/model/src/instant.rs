//! Reading a time from RFC 3339, or from a date, which means its first moment in UTC.

use chrono::{DateTime, FixedOffset};

/// The digits of a fraction of a second that chrono reads. It drops any further ones unseen.
const DIGITS_READ: usize = 9;

/// `None` too if the time is not a whole number of nanoseconds, so that nothing is ever rounded.
pub fn parse(text: &str) -> Option<DateTime<FixedOffset>> {
    let fraction = text.split_once('.').map_or("", |(_, fraction)| fraction);
    let mut dropped = fraction.bytes().take_while(u8::is_ascii_digit).skip(DIGITS_READ);
    parse_to_the_nanosecond(text).filter(|_| dropped.all(|digit| digit == b'0'))
}

pub fn parse_to_the_nanosecond(text: &str) -> Option<DateTime<FixedOffset>> {
    let is_date = text.len() == "2027-01-08".len();
    let text = if is_date { &format!("{text}T00:00:00Z") } else { text };
    DateTime::parse_from_rfc3339(text).ok()
}
