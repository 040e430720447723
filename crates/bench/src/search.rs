//! Choosing which rates to try, to find the sustained one in few runs.

pub const PROBE_SECONDS: u64 = 5;
pub const CONFIRM_SECONDS_MIN: u64 = 30;

/// The search stops when the best pass and the lowest failure are this close.
const PRECISION: f64 = 1.1;
/// A short probe can pass where the long run fails, so each confirmation after the first is lower.
const RETREAT: f64 = 0.85;
const CONFIRMATIONS_MAX: u32 = 8;
const RATE_MIN: f64 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A short run at this rate.
    Probe(f64),
    /// A run long enough to count.
    Confirm(f64),
    /// The sustained rate, if any was.
    Done(Option<f64>),
}

pub struct Search {
    pub step: Step,
    passed: Option<f64>,
    failed: Option<f64>,
    confirmations: u32,
}

impl Search {
    pub fn from_rate(rate: f64) -> Self {
        Self { step: Step::Probe(rate), passed: None, failed: None, confirmations: 0 }
    }

    /// Takes the result of the current step.
    pub fn handle_result(&mut self, kept_up: bool) {
        self.step = match self.step {
            Step::Probe(rate) => {
                *(if kept_up { &mut self.passed } else { &mut self.failed }) = Some(rate);
                self.after_probe(rate)
            }
            Step::Confirm(rate) if kept_up => Step::Done(Some(rate)),
            Step::Confirm(rate) => {
                self.confirmations += 1;
                let lower = (rate * RETREAT.powi(self.confirmations as i32)).floor();
                let hopeless = lower < RATE_MIN || self.confirmations == CONFIRMATIONS_MAX;
                if hopeless { Step::Done(None) } else { Step::Confirm(lower) }
            }
            done @ Step::Done(_) => done,
        };
    }

    fn after_probe(&self, rate: f64) -> Step {
        match (self.passed, self.failed) {
            (Some(low), Some(high)) if high <= low * PRECISION + 1.0 => Step::Confirm(low),
            (Some(low), Some(high)) => Step::Probe((low * high).sqrt().round()),
            (Some(_), None) => Step::Probe(rate * 2.0),
            (None, _) if rate <= RATE_MIN => Step::Done(None),
            // Falls faster than it climbs, because a probe that fails takes longer.
            (None, _) => Step::Probe((rate / 4.0).floor().max(RATE_MIN)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search(short_limit: f64, long_limit: f64) -> Option<f64> {
        let mut search = Search::from_rate(8_000.0);
        for _ in 0..25 {
            match search.step {
                Step::Probe(rate) => search.handle_result(rate <= short_limit),
                Step::Confirm(rate) => search.handle_result(rate <= long_limit),
                Step::Done(rate) => return rate,
            }
        }
        panic!("the search took too many runs");
    }

    #[test]
    fn it_ends_just_below_the_limit_whether_that_is_above_or_below_the_start() {
        for limit in [7.0, 130.0, 8_000.0, 45_000.0] {
            let found = search(limit, limit).unwrap();
            assert!(found <= limit && found * PRECISION + 1.0 >= limit, "{found} for {limit}");
        }
    }

    #[test]
    fn only_a_long_run_can_establish_a_rate() {
        assert!(search(10_000.0, 7_000.0).unwrap() <= 7_000.0);
        assert_eq!(search(10_000.0, 0.0), None);
        assert_eq!(search(0.0, 0.0), None);
    }
}
