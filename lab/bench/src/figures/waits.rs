//! A distribution of waits, some of which may be infinite.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A transaction that takes longer than this counts against the sustained rate.
pub const DEADLINE: Duration = Duration::from_secs(2);
/// Waits are rounded up to this many binary digits, which is by under 1%.
const PRECISION_BITS: u32 = 8;

/// Sparse, because a timeline holds one for each second and controller.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waits {
    by_microseconds: BTreeMap<u64, u64>,
    /// The infinite ones too.
    pub count: u64,
    /// Counted before any rounding.
    pub within_deadline: u64,
}

impl Waits {
    /// `None` is an infinite wait.
    pub fn record(&mut self, wait: Option<Duration>) {
        self.count += 1;
        let Some(wait) = wait else { return };
        self.within_deadline += u64::from(wait <= DEADLINE);
        let microseconds = wait.as_micros() as u64;
        let step = 1 << (u64::BITS - microseconds.leading_zeros()).saturating_sub(PRECISION_BITS);
        *self.by_microseconds.entry(microseconds.next_multiple_of(step)).or_default() += 1;
    }

    pub fn finite(&self) -> u64 {
        self.by_microseconds.values().sum()
    }

    /// The wait that this fraction did not exceed. `None` if it is infinite, or there are no waits.
    pub fn quantile_ms(&self, fraction: f64) -> Option<f64> {
        let rank = (fraction * self.count as f64).ceil() as u64;
        let mut seen = 0;
        let (microseconds, _) = self.by_microseconds.iter().find(|&(_, count)| {
            seen += count;
            seen >= rank
        })?;
        Some(*microseconds as f64 / 1e3)
    }

    /// Rounded down, so that a miss never reads as a pass.
    pub fn share_within_deadline(&self) -> Option<f64> {
        Some((self.within_deadline * 1_000_000).checked_div(self.count)? as f64 / 1e6)
    }

    pub fn add(&mut self, other: &Self) {
        self.count += other.count;
        self.within_deadline += other.within_deadline;
        for (microseconds, count) in &other.by_microseconds {
            *self.by_microseconds.entry(*microseconds).or_default() += count;
        }
    }

    /// These waits, less a part of them.
    pub fn without(&self, part: &Self) -> Self {
        let left = |(wait, count): (&u64, &u64)| {
            (*wait, count.saturating_sub(part.by_microseconds.get(wait).copied().unwrap_or(0)))
        };
        Self {
            by_microseconds: self
                .by_microseconds
                .iter()
                .map(left)
                .filter(|left| left.1 > 0)
                .collect(),
            count: self.count.saturating_sub(part.count),
            within_deadline: self.within_deadline.saturating_sub(part.within_deadline),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_left_of_waits_without_themselves() {
        let mut waits = Waits::default();
        waits.record(Some(DEADLINE));
        assert_eq!(waits.without(&waits).quantile_ms(0.99), None);
    }

    #[test]
    fn what_never_settled_is_an_infinite_wait() {
        let mut waits = Waits::default();
        (0..98).for_each(|_| waits.record(Some(Duration::from_micros(200))));
        waits.record(Some(Duration::from_secs(3)));
        waits.record(None);
        assert_eq!(waits.quantile_ms(0.5), Some(0.2));
        assert!((3_000.0..3_030.0).contains(&waits.quantile_ms(0.99).unwrap()));
        assert_eq!(waits.quantile_ms(0.999), None);
        assert_eq!(waits.share_within_deadline(), Some(0.98));
    }
}
