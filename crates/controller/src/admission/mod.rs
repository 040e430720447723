//! Turning work away, so that the rest is finished in time.
//!
//! Each request draws a [`Rank`] at its gateway: a random fraction of its caller's recent request
//! rate. A node whose queues are too long admits only ranks below a bar, both as a gateway and
//! when a program hops to it. That has two effects. Every caller gets the lesser of its own rate
//! and the bar, so a flood slows the flooder first. And all nodes refuse the *same* requests, so
//! the work that one node admits is seldom thrown away by the next.
//!
//! The signal is [`lag`], not the number of open transactions or how long they take. Those also
//! grow when a leader dies or an object is contended, and then refusing work would help nobody.

mod lag;
mod refusals;

use std::time::Duration;

use compact_str::CompactString;
use foldhash::HashMap;
use hopwire_model::Moment;
use rand::Rng;
use serde::{Deserialize, Serialize};

pub use self::lag::Lag;
pub use self::refusals::Refusals;

/// How often the bar moves.
const PERIOD: Duration = Duration::from_millis(50);
/// The lag that an overloaded node steers toward.
const LAG_TARGET: Duration = Duration::from_millis(40);
/// A queue is borne until it is this long, or has lasted this many periods. A failover leaves a
/// short one, and a request that is refused for it waits longer than it would have queued.
const LAG_BORNE: Duration = Duration::from_millis(250);
const PERIODS_BORNE: f32 = 20.0;
/// Admitted in each period whatever the lag: so little cannot be the cause of it.
const ALLOWANCE_MIN: f32 = 20.0;

/// The lower, the surer of admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank(u32);

impl Rank {
    /// For a transaction that has already cost a vote.
    pub const FIRST: Self = Self(0);
}

#[derive(Default)]
pub struct Gate {
    /// Each caller's requests in about the last half second.
    rates: HashMap<CompactString, u32>,
    /// Of everything that asked in this period.
    ranks: Vec<Rank>,
    admitted: u32,
    /// While overloaded: how much to admit in a period, and the rank at which that is reached.
    limit: Option<(f32, Rank)>,
    last_lag: Duration,
    /// For how many periods the lag has been above its target.
    lagged_for: f32,
    period_began: Moment,
}

impl Gate {
    pub fn rank(&mut self, caller: &CompactString, random: &mut impl Rng) -> Rank {
        let rate = match self.rates.get_mut(caller) {
            Some(rate) => rate,
            None => self.rates.entry(caller.clone()).or_default(),
        };
        *rate = rate.saturating_add(16);
        Rank(random.random_range(0..*rate))
    }

    pub fn admits(&mut self, rank: Rank) -> bool {
        let is_admitted = self.limit.is_none_or(|(_, bar)| rank <= bar);
        self.ranks.push(rank);
        self.admitted += u32::from(is_admitted);
        is_admitted
    }

    /// Whether enough is arriving for lag to be worth watching closely.
    pub fn is_busy(&self) -> bool {
        self.limit.is_some() || self.ranks.len() as f32 > ALLOWANCE_MIN / 2.0
    }

    /// Whether it has refused all that it can.
    pub fn is_shut(&self) -> bool {
        self.limit.is_some_and(|(allowance, _)| allowance <= ALLOWANCE_MIN)
    }

    pub fn tick(&mut self, lag: Duration, now: Moment) {
        let periods = now.since(self.period_began).div_duration_f32(PERIOD);
        if periods < 1.0 {
            return;
        }
        self.lagged_for = if lag > LAG_TARGET { self.lagged_for + periods } else { 0.0 };
        let allowance = self.next_allowance(lag, periods);
        self.limit = allowance.and_then(|allowance| {
            let place = (allowance * periods) as usize;
            match place < self.ranks.len() {
                true => Some((allowance, *self.ranks.select_nth_unstable(place).1)),
                false => (lag > LAG_TARGET).then_some((allowance, Rank(u32::MAX))),
            }
        });
        self.ranks.clear();
        (self.admitted, self.last_lag, self.period_began) = (0, lag, now);
        let kept = 0.9_f32.powi(periods as i32);
        self.rates.retain(|_, rate| {
            *rate = (*rate as f32 * kept) as u32;
            *rate > 0
        });
    }

    /// A queue that appeared at once and is shrinking is only what a pause left behind.
    fn is_overloaded(&self, lag: Duration) -> bool {
        let is_growing = self.last_lag > LAG_TARGET && lag > self.last_lag;
        is_growing && (lag > LAG_BORNE || self.lagged_for > PERIODS_BORNE)
    }

    /// Steers mostly by where the lag is heading. A change takes a few periods to show in it, and
    /// a long queue that is already draining needs no further help.
    fn next_allowance(&self, lag: Duration, periods: f32) -> Option<f32> {
        let present = match self.limit {
            Some((allowance, _)) => allowance,
            // A queue that grew by a period in a period was fed twice what could be done.
            None if self.is_overloaded(lag) => {
                let growth = lag.saturating_sub(self.last_lag).div_duration_f32(PERIOD);
                self.admitted as f32 / (periods + growth)
            }
            None => return None,
        };
        let [lag, last] = [lag, self.last_lag].map(|lag| lag.div_duration_f32(LAG_TARGET));
        let excess = (lag - 1.0).min(2.0) + 8.0 * (lag - last);
        let factor = if lag < 0.25 { 1.06 } else { (1.0 - 0.02 * excess).clamp(0.85, 1.06) };
        Some((present * factor).max(ALLOWANCE_MIN))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const CAPACITY: u32 = 500;

    /// A node that can finish `CAPACITY` requests in a period, and learns of its lag late.
    struct Server {
        gate: Gate,
        random: ChaCha8Rng,
        queue: u32,
        lags: [Duration; 2],
        now: Moment,
    }

    impl Server {
        fn new() -> Self {
            let (gate, random) = (Gate::default(), ChaCha8Rng::seed_from_u64(1));
            Self { gate, random, queue: 0, lags: Default::default(), now: Moment(0) }
        }

        /// Returns how many of each caller's requests were admitted in an average period.
        fn offer<const N: usize>(&mut self, offered: [u32; N], periods: u32) -> [u32; N] {
            let mut admitted = [0; N];
            for _ in 0..periods {
                for (caller, &count) in offered.iter().enumerate() {
                    let name = CompactString::from(caller.to_string());
                    for _ in 0..count {
                        let rank = self.gate.rank(&name, &mut self.random);
                        let passed = u32::from(self.gate.admits(rank));
                        admitted[caller] += passed;
                        self.queue += passed;
                    }
                }
                self.queue = self.queue.saturating_sub(CAPACITY);
                self.now = self.now + PERIOD;
                self.gate.tick(self.lags[0], self.now);
                self.lags = [self.lags[1], PERIOD * self.queue / CAPACITY];
            }
            admitted.map(|total| total / periods)
        }
    }

    #[test]
    fn nothing_is_refused_below_capacity() {
        assert_eq!(Server::new().offer([CAPACITY - 10], 100), [CAPACITY - 10]);
    }

    #[test]
    fn at_three_times_capacity_the_node_stays_busy_and_its_queue_short() {
        let mut server = Server::new();
        server.offer([3 * CAPACITY], 60);
        let [admitted] = server.offer([3 * CAPACITY], 200);
        assert!(admitted >= CAPACITY * 9 / 10, "{admitted}");
        assert!(server.lags[1] < 4 * LAG_TARGET, "{:?}", server.lags);
    }

    #[test]
    fn nothing_is_refused_while_the_backlog_from_a_pause_drains() {
        let mut server = Server::new();
        server.offer([CAPACITY / 2], 10);
        server.queue = 4 * CAPACITY;
        assert_eq!(server.offer([CAPACITY / 2], 20), [CAPACITY / 2]);
    }

    #[test]
    fn a_short_burst_is_queued_and_not_refused() {
        let mut server = Server::new();
        assert_eq!(server.offer([CAPACITY * 3 / 2], 8), [CAPACITY * 3 / 2]);
        assert_eq!(server.offer([CAPACITY / 2], 20), [CAPACITY / 2]);
    }

    #[test]
    fn a_flood_slows_the_flooder_and_not_the_others() {
        let mut server = Server::new();
        server.offer([5_000, 100, 50], 100);
        let [flooder, large, small] = server.offer([5_000, 100, 50], 200);
        assert_eq!((large, small), (100, 50));
        assert!(flooder < CAPACITY, "{flooder}");
    }

    #[test]
    fn everything_is_admitted_again_once_the_flood_ends() {
        let mut server = Server::new();
        server.offer([3 * CAPACITY], 100);
        server.offer([CAPACITY * 9 / 10], 40);
        assert_eq!(server.offer([CAPACITY * 9 / 10], 40), [CAPACITY * 9 / 10]);
    }
}
