//! Spans of time, as people write them.

use std::time::Duration;

/// A million years, which any clock can still add.
const SPAN_MAX: Duration = Duration::from_secs(1_000_000 * 31_557_600);

/// Reads a duration as people write it, for a flag, a file or a script.
pub fn parse_span(text: &str) -> Result<Duration, String> {
    // Term by term, since `humantime` panics at some sums that overflow.
    let (mut rest, mut sum) = (text.trim(), Duration::ZERO);
    loop {
        let unit = rest.find(char::is_alphabetic).unwrap_or(rest.len());
        let next = rest[unit..].find(|it: char| it.is_ascii_digit());
        let term;
        (term, rest) = rest.split_at(next.map_or(rest.len(), |next| unit + next));
        let span = humantime::parse_duration(term).map_err(|error| error.to_string())?;
        sum = sum.saturating_add(span);
        if sum > SPAN_MAX {
            return Err("give a span of at most a million years".into());
        } else if rest.is_empty() {
            return Ok(sum);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_that_no_clock_could_add_is_refused() {
        for text in ["18446744073709551615s 1000ms", "18446744073709551615s", "999999years 2years"]
        {
            assert!(parse_span(text).is_err(), "{text}");
        }
        for text in
            ["0", "0s", "1h30m", " 1day 2 h 1.5s ", "15µs", "9000years", "", "5", "s", "1h 5"]
        {
            assert_eq!(parse_span(text).ok(), humantime::parse_duration(text).ok(), "{text}");
        }
    }
}
