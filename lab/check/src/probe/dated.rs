//! Dated ids, as the load spells them: `kind:~MILLISECONDS-wWINDOW-name`.
//!
//! The name repeats the cluster's window, in milliseconds, so that a record can be checked alone.

use std::ops::RangeInclusive;

pub fn dated_name(date_ms: i64, window_ms: i64, name: &str) -> String {
    format!("~{date_ms}-w{window_ms}-{name}")
}

/// When it can be created, in nanoseconds. `None` unless it is one of the load's dated ids.
pub fn creatable(id: &str) -> Option<RangeInclusive<i64>> {
    let (date, rest) = id.split_once(":~")?.1.split_once("-w")?;
    let (date, window) = (date.parse::<i64>().ok()?, rest.split_once('-')?.0.parse::<i64>().ok()?);
    Some((date - window) * 1_000_000..=(date + window) * 1_000_000)
}
