//! The one spelling of each decimal, 128-bit integer and time.
//!
//! Verdicts depend on these, and `encode.h` in the JavaScript engine has the same rules.

use std::ops::RangeInclusive;

use chrono::{DateTime, FixedOffset, SecondsFormat};

use crate::instant;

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
pub(super) fn parse_time(text: &str) -> Option<i64> {
    whole_milliseconds(instant::parse(text)?)
}

/// The same for a cut that a program names, except that digits beyond the ninth are passed over.
/// Recorded verdicts rest on that, and must be replayed as they were.
pub fn parse_programs_cut(text: &str) -> Option<i64> {
    whole_milliseconds(instant::parse_to_the_nanosecond(text)?)
}

fn whole_milliseconds(time: DateTime<FixedOffset>) -> Option<i64> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_with_any_digit_but_zero_after_the_third_is_refused() {
        let time = |fraction: &str| format!("1970-01-01T01:00:00.{fraction}+01:00");
        for zeros in 0..20 {
            let exact = format!("001{}", "0".repeat(zeros));
            assert_eq!(parse_time(&time(&exact)), Some(1), "{exact}");
            assert_eq!(parse_time(&time(&format!("{exact}1"))), None, "{exact}1");
        }
    }

    #[test]
    fn a_programs_cut_is_read_as_it_was_when_old_verdicts_were_recorded() {
        assert_eq!(parse_programs_cut("1970-01-01T00:00:00.0010000000001Z"), Some(1));
        assert_eq!(parse_programs_cut("1970-01-01T00:00:00.0011Z"), None);
    }
}
