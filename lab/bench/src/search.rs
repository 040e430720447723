//! Choosing which rates to try, to find the sustained one in few runs.
//!
//! The noise is one-sided. A host that withholds its cores can fail a run at any rate, but nothing
//! makes a long run pass by luck. So one long pass establishes a rate, and only two failures just
//! above it end the search. Short probes bracket and bisect first, since they are cheap.

pub const PROBE_SECONDS: u64 = 5;
pub const CONFIRM_SECONDS_MIN: u64 = 30;

/// Probes give way to long runs when the best pass and the lowest failure are this close.
const PROBE_PRECISION: f64 = 1.1;
const PRECISION: f64 = 1.05;
/// A probe can pass where a long run fails. Each such failure retreats further than the last.
const RETREAT: f64 = 0.9;
const CONFIRMATIONS_MAX: usize = 14;
const RATE_MIN: f64 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A short run at this rate.
    Probe(f64),
    /// A run long enough to count. One that keeps up is the best so far.
    Confirm(f64),
    /// The sustained rate, if any was.
    Done(Option<f64>),
}

pub struct Search {
    pub step: Step,
    /// The highest rate that a run of any length kept up with.
    passed: Option<f64>,
    /// The highest that a long run did.
    sustained: Option<f64>,
    /// The runs that failed, and that no pass has shown to be flukes.
    failed_probes: Vec<f64>,
    failed_confirmations: Vec<f64>,
    confirmations: usize,
}

impl Search {
    pub fn from_rate(rate: f64) -> Self {
        Self {
            step: Step::Probe(rate),
            passed: None,
            sustained: None,
            failed_probes: Vec::new(),
            failed_confirmations: Vec::new(),
            confirmations: 0,
        }
    }

    /// Takes the result of the current step.
    pub fn handle_result(&mut self, kept_up: bool) {
        self.confirmations += usize::from(matches!(self.step, Step::Confirm(_)));
        match (self.step, kept_up) {
            (Step::Probe(rate), true) => self.note_pass(rate),
            (Step::Probe(rate), false) => self.failed_probes.push(rate),
            (Step::Confirm(rate), true) => {
                self.note_pass(rate);
                self.sustained = Some(rate);
                self.failed_confirmations.retain(|&failed| failed > rate);
            }
            (Step::Confirm(rate), false) => self.failed_confirmations.push(rate),
            (Step::Done(_), _) => return,
        }
        self.step = match self.confirmations {
            CONFIRMATIONS_MAX => Step::Done(self.sustained),
            _ => self.probe().unwrap_or_else(|| self.confirm()),
        };
    }

    fn note_pass(&mut self, rate: f64) {
        self.passed = Some(self.passed.map_or(rate, |passed| passed.max(rate)));
        self.failed_probes.retain(|&failed| failed > rate);
    }

    /// `None` once probes have nothing more to tell.
    fn probe(&self) -> Option<Step> {
        if !self.failed_confirmations.is_empty() {
            return None;
        }
        match (self.passed, self.failures().first().copied()) {
            (Some(low), Some(high)) if is_close(low, high, PROBE_PRECISION) => {
                (self.sustained != Some(low)).then_some(Step::Confirm(low))
            }
            (Some(low), Some(high)) => Some(Step::Probe(between(low, high))),
            (Some(low), None) => Some(Step::Probe(low * 2.0)),
            // Falls faster than it climbs, because a probe that fails takes longer.
            (None, Some(high)) if high > RATE_MIN => {
                Some(Step::Probe((high / 4.0).floor().max(RATE_MIN)))
            }
            (None, _) => Some(Step::Done(None)),
        }
    }

    fn confirm(&self) -> Step {
        let failures = self.failures();
        let Some(low) = self.sustained else {
            let lower = (failures[0] * RETREAT.powi(self.confirmations as i32)).floor();
            return if lower < RATE_MIN { Step::Done(None) } else { Step::Confirm(lower) };
        };
        match failures.iter().filter(|&&failed| is_close(low, failed, PRECISION)).count() {
            0 => Step::Confirm(between(low, failures[0])),
            1 => Step::Confirm(failures[0]),
            _ => Step::Done(Some(low)),
        }
    }

    /// Lowest first.
    fn failures(&self) -> Vec<f64> {
        let mut rates = [&self.failed_probes[..], &self.failed_confirmations].concat();
        rates.sort_by(f64::total_cmp);
        rates
    }
}

fn is_close(low: f64, high: f64, precision: f64) -> bool {
    high <= low * precision + 1.0
}

fn between(low: f64, high: f64) -> f64 {
    (low * high).sqrt().round()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// The result, and how many long runs it took. `is_fluke` is asked before each run.
    fn search(
        (short_limit, long_limit): (f64, f64),
        mut is_fluke: impl FnMut(usize) -> bool,
    ) -> (Option<f64>, usize) {
        let mut search = Search::from_rate(8_000.0);
        for run in 0..60 {
            match search.step {
                Step::Probe(rate) => search.handle_result(!is_fluke(run) && rate <= short_limit),
                Step::Confirm(rate) => search.handle_result(!is_fluke(run) && rate <= long_limit),
                Step::Done(rate) => return (rate, search.confirmations),
            }
        }
        panic!("the search took too many runs");
    }

    fn is_just_below(found: Option<f64>, limit: f64) -> bool {
        found.is_some_and(|found| found <= limit && is_close(found, limit, PRECISION))
    }

    #[test]
    fn it_ends_just_below_the_limit_in_three_long_runs_wherever_it_starts() {
        for limit in [7.0, 130.0, 8_000.0, 45_000.0] {
            let (found, long_runs) = search((limit, limit), |_| false);
            assert!(is_just_below(found, limit), "{found:?} for {limit}");
            assert!(long_runs <= 3, "{long_runs} long runs for {limit}");
        }
    }

    #[test]
    fn only_a_long_run_can_establish_a_rate() {
        assert_eq!(search((10_000.0, 0.0), |_| false).0, None);
        assert_eq!(search((0.0, 0.0), |_| false).0, None);
    }

    #[test]
    fn it_climbs_back_after_retreating_too_far() {
        for limit in (3_000..10_000).step_by(100).map(f64::from) {
            let (found, _) = search((10_000.0, limit), |_| false);
            assert!(is_just_below(found, limit), "{found:?} for {limit}");
        }
    }

    #[test]
    fn no_single_fluke_lowers_the_result() {
        for fluke in 0..20 {
            let (found, _) = search((50_000.0, 40_000.0), |run| run == fluke);
            assert!(is_just_below(found, 40_000.0), "{found:?} when run {fluke} fails");
        }
    }

    #[test]
    fn when_one_run_in_ten_is_a_fluke_nine_searches_in_ten_are_unharmed() {
        let mut random = StdRng::seed_from_u64(1);
        let searches =
            (0..1_000).map(|_| search((50_000.0, 40_000.0), |_| random.random_bool(0.1)));
        let unharmed = searches.filter(|&(found, _)| is_just_below(found, 40_000.0)).count();
        assert!(unharmed >= 900, "{unharmed} of 1,000");
    }
}
