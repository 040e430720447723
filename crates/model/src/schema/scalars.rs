//! The one spelling of each decimal, 128-bit integer and time.
//!
//! Verdicts depend on these, and `encode.h` in the JavaScript engine has the same rules.

use std::ops::RangeInclusive;

use chrono::{DateTime, SecondsFormat};

pub(super) const DECIMAL_DIGITS_MAX: usize = 38;
/// Milliseconds since 1970, of the years 1 to 9999, which RFC 3339 and Python can spell.
pub(super) const TIMES: RangeInclusive<i64> = -62_135_596_800_000..=253_402_300_799_999;

/// With no sign on zero, and no zero that could be left out but for that of `0.5`.
pub(super) fn decimal(text: &str) -> Option<String> {
    let (sign, unsigned) = text.strip_prefix('-').map_or(("", text), |rest| ("-", rest));
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, "0"));
    let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    if !is_digits(whole) || !is_digits(fraction) {
        return None;
    }
    let (whole, fraction) = (whole.trim_start_matches('0'), fraction.trim_end_matches('0'));
    (whole.len() + fraction.len() <= DECIMAL_DIGITS_MAX).then(|| match (whole, fraction) {
        ("", "") => "0".into(),
        (_, "") => format!("{sign}{whole}"),
        _ => format!("{sign}{whole:0>1}.{fraction}"),
    })
}

/// From RFC 3339, or from a date, which means its first moment in UTC. It never rounds.
pub fn parse_time(text: &str) -> Option<i64> {
    let is_date = text.len() == "2027-01-08".len();
    let text = if is_date { &format!("{text}T00:00:00Z") } else { text };
    let time = DateTime::parse_from_rfc3339(text).ok()?;
    // A leap second has a billion or more.
    let nanoseconds = time.timestamp_subsec_nanos();
    (nanoseconds < 1_000_000_000 && nanoseconds.is_multiple_of(1_000_000))
        .then(|| time.timestamp_millis())
}

pub fn spell_time(milliseconds: i64) -> Option<String> {
    Some(
        DateTime::from_timestamp_millis(milliseconds)?.to_rfc3339_opts(SecondsFormat::Millis, true),
    )
}
