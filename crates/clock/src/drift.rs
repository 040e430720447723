//! Finds out that two monotonic clocks break the limit on drift, so that an operator can be told.
//!
//! It compares the clocks themselves, and not cluster time, which may have stopped because of them.

use hopwire_model::Moment;

use crate::DRIFT_LIMIT_PPM;

/// Two clocks that keep to the limit part more slowly than this.
const APART_PPM: i128 = 2 * DRIFT_LIMIT_PPM as i128 + 20;
const MILLION: i128 = 1_000_000;
/// Drift that goes on is proved again about as soon as it was the last time. Allow for lost pings.
const GRACE_NANOS: i128 = 5_000_000_000;

/// Watches the clock of one process of one peer.
#[derive(Clone, Copy, Debug, Default)]
pub struct DriftGauge {
    /// The first sample since the last proof, and all of those together.
    samples: Option<(Lead, Lead)>,
    /// What the last proof showed. A clock that has stood still gives one too, but only one.
    last_ppm: i128,
    is_confirmed: bool,
    holds_until: i128,
}

/// Bounds on how far the peer's clock is ahead of ours, at a moment of ours. All in nanoseconds.
#[derive(Clone, Copy, Debug)]
struct Lead {
    least: i128,
    most: i128,
    at: i128,
}

impl DriftGauge {
    /// The peer's clock showed `theirs` at some instant between `sent` and `received`.
    pub fn record(&mut self, sent: Moment, theirs: u64, received: Moment) {
        let [sent, theirs, now] = [sent.0, theirs, received.0].map(i128::from);
        let new = Lead { least: theirs - now, most: theirs - sent, at: sent }.carried_to(now);
        let (first, all) = self.samples.unwrap_or((new, new));
        let all = all.carried_to(now);
        let both = Lead { least: all.least.max(new.least), most: all.most.min(new.most), at: now };
        if both.least <= both.most {
            self.samples = Some((first, both));
            return;
        }
        let span = (now - first.at).max(1);
        let ppm = (new.middle() - first.middle()) * MILLION / span;
        let is_beyond = |it: i128| it.signum() == ppm.signum() && it.abs() > APART_PPM;
        *self = Self {
            samples: Some((new, new)),
            last_ppm: ppm,
            is_confirmed: is_beyond(ppm) && is_beyond(self.last_ppm),
            holds_until: now + 2 * span + GRACE_NANOS,
        };
    }

    /// How many parts per million the peer's clock gains on ours, if that is beyond the limit.
    pub fn excess(&self, now: Moment) -> Option<i32> {
        let ppm = self.last_ppm.clamp(i32::MIN.into(), i32::MAX.into()) as i32;
        (self.is_confirmed && i128::from(now.0) < self.holds_until).then_some(ppm)
    }
}

impl Lead {
    fn carried_to(self, at: i128) -> Self {
        let slack = (at - self.at).abs() * APART_PPM / MILLION + 1;
        Self { least: self.least - slack, most: self.most + slack, at }
    }

    fn middle(self) -> i128 {
        self.least.midpoint(self.most)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const MS: u64 = 1_000_000;

    /// What it says at each second, of a peer 30 to 50 ms away whose clock shows `theirs(ours)`.
    fn watch(seconds: u64, theirs: impl Fn(u64) -> u64) -> Vec<Option<i32>> {
        let (mut gauge, mut random) = (DriftGauge::default(), ChaCha8Rng::seed_from_u64(0));
        let mut ping = |sent: u64| {
            let [out, back] = [(); 2].map(|()| random.random_range(30 * MS..50 * MS));
            gauge.record(Moment(sent), theirs(sent + out), Moment(sent + out + back));
            gauge.excess(Moment(sent + out + back))
        };
        (0..10 * seconds)
            .map(|tenth| ping(tenth * 100 * MS))
            .collect::<Vec<_>>()
            .into_iter()
            .step_by(10)
            .collect()
    }

    #[test]
    fn clocks_at_the_limit_are_never_reported_nor_is_one_that_stood_still_once() {
        assert!(watch(3_600, |ours| ours + ours / 2_500).iter().all(Option::is_none));
        let paused = |ours: u64| ours - ours.saturating_sub(10_000 * MS).min(50 * MS);
        let resumed = |ours: u64| if ours < 10_000 * MS { ours + 3_000 * MS } else { ours };
        assert!([watch(60, paused), watch(60, resumed)].concat().iter().all(Option::is_none));
    }

    #[test]
    fn drift_beyond_the_limit_is_reported_for_as_long_as_it_lasts() {
        let said = watch(900, |ours| ours - ours.min(600_000 * MS) / 500);
        assert!(
            said[100..600].iter().all(|ppm| ppm.is_some_and(|it| (-2_400..-1_600).contains(&it)))
        );
        assert!(said[750..].iter().all(Option::is_none));
    }
}
