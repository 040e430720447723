//! How much a lane has lately shown that it can commit, and the limits that follow from that.
//!
//! The best recent batch counts, and not the last. A small batch shows only that little had come, and
//! limits that shrank for it would shed the large one that was gathered meanwhile. A lane whose thread
//! is full commits just what that thread can run, so the same measure bounds its queue.

use std::time::Duration;

use hopwire_model::Moment;

use crate::Limits;

/// The most by which a quick lane exceeds its usual limits.
const BATCH_GROWTH_MAX: f64 = 8.0;
const CAPACITY_GROWTH_MAX: u64 = 16;
/// The best batch fades over about this long.
const FADES_IN: Duration = Duration::from_secs(4);

/// What could be committed in the longest time that a vote should take.
#[derive(Default)]
pub struct Speed {
    transactions: f64,
    work: f64,
    at: Moment,
}

/// What is being voted on at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Amount {
    pub transactions: usize,
    pub bytes: usize,
    /// In fuel.
    pub work: u64,
}

impl Amount {
    pub fn plus(self, other: Self) -> Self {
        Self {
            transactions: self.transactions + other.transactions,
            bytes: self.bytes + other.bytes,
            work: self.work + other.work,
        }
    }

    pub fn fills(self, limits: &Limits) -> bool {
        self.transactions >= limits.batch_transactions.into() || self.bytes >= limits.batch_bytes
    }
}

impl Speed {
    /// The vote on `amount` has taken from `since` until `now`. One that took too long outweighs the best.
    pub fn note_commit(&mut self, amount: Amount, since: Moment, longest: Duration, now: Moment) {
        let took = now.since(since);
        let votes = longest.div_duration_f64(took.max(longest / 8));
        let age = now.since(self.at).div_duration_f64(FADES_IN);
        let kept = if took > longest { 0.0 } else { 1.0 / (1.0 + age) };
        *self = Self {
            transactions: (kept * self.transactions).max(votes * amount.transactions as f64),
            work: (kept * self.work).max(votes * amount.work as f64),
            at: now,
        };
    }

    pub fn limits(&self, usual: Limits) -> Limits {
        let Limits { capacity, batch_transactions, batch_bytes, crowd } = usual;
        let growth =
            (self.transactions / f64::from(batch_transactions)).clamp(1.0, BATCH_GROWTH_MAX);
        Limits {
            capacity: (self.work as u64).clamp(capacity, CAPACITY_GROWTH_MAX * capacity),
            batch_transactions: (growth * f64::from(batch_transactions)) as u16,
            batch_bytes: (growth * batch_bytes as f64) as usize,
            crowd,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_batch_leaves_the_limits_wide_but_a_slow_one_does_not() {
        let (mut speed, mut now, ms) = (Speed::default(), Moment(0), Duration::from_millis);
        let mut limit_after = |transactions, took| {
            let since = now;
            now = since + took;
            speed.note_commit(Amount { transactions, ..Amount::default() }, since, ms(500), now);
            speed.limits(Limits::default()).batch_transactions
        };
        assert_eq!(limit_after(3_000, ms(250)), 6_000);
        assert!(limit_after(250, ms(250)) > 5_000);
        assert_eq!(limit_after(5_000, ms(1_000)), 2_500);
    }
}
