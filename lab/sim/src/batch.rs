//! Many seeds, side by side.

use std::fmt;
use std::num::NonZero;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use crate::{Coverage, Plan, Summary, simulate};

/// From this many seeds on, every rare path is all but sure to be reached.
const SEEDS_FOR_COVERAGE: usize = 200;
/// A path that fewer than one seed in so many reaches may be missed by chance, and needs a fault of its own.
const SELDOM: u64 = 35;

#[derive(Default)]
pub struct Batch {
    pub passed: usize,
    pub failed: Vec<u64>,
    pub coverage: Coverage,
    /// How many seeds reached each path.
    reached_by: Coverage,
    settled: usize,
    calls: usize,
    simulated: Duration,
    /// The most steps that a seed took, and that seed.
    longest: (u64, u64),
}

/// Consecutive seeds from a random start, so that one range names them all.
pub fn fresh_seeds(count: u64) -> std::ops::Range<u64> {
    let first = u64::from(rand::random::<u32>()) * 1_000;
    first..first + count
}

impl Batch {
    /// Uses every core unless told how many threads.
    pub fn run(seeds: &[u64], threads: Option<NonZero<usize>>) -> Self {
        Self::run_plans(seeds, Plan::draw, threads)
    }

    pub fn run_plans(
        seeds: &[u64],
        draw: impl Fn(u64) -> Plan + Sync,
        threads: Option<NonZero<usize>>,
    ) -> Self {
        let threads = threads.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
        let (next, batch) = (AtomicUsize::new(0), Mutex::new(Self::default()));
        let work = || {
            while let Some(&seed) = seeds.get(next.fetch_add(1, Ordering::Relaxed)) {
                let summary = run_apart(draw(seed));
                batch.lock().expect("counting does not panic").count(seed, summary);
            }
        };
        thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
        batch.into_inner().expect("counting does not panic")
    }

    pub fn is_clean(&self) -> bool {
        self.failed.is_empty() && self.paths_missed().is_empty()
    }

    fn paths_missed(&self) -> Vec<&str> {
        if self.passed < SEEDS_FOR_COVERAGE { Vec::new() } else { self.coverage.never_reached() }
    }

    fn count(&mut self, seed: u64, summary: Option<Summary>) {
        let Some(Summary { counts, coverage, simulated, steps, .. }) = summary else {
            return self.failed.insert(self.failed.partition_point(|other| *other < seed), seed);
        };
        self.passed += 1;
        self.coverage.merge(&coverage);
        self.reached_by.count_reached(&coverage);
        self.settled += counts.committed + counts.refused;
        self.calls += counts.exchanges;
        self.simulated += simulated;
        self.longest = self.longest.max((steps, seed));
    }
}

/// On a thread named for the seed, so that any panic names it, even one that aborts the process.
fn run_apart(plan: Plan) -> Option<Summary> {
    let thread = thread::Builder::new().name(format!("seed {}", plan.seed));
    thread.spawn(move || simulate(plan)).expect("a thread can be started").join().ok()
}

impl fmt::Display for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { passed, failed, coverage, reached_by, settled, calls, simulated, longest } =
            self;
        let hours = simulated.as_secs_f64() / 3_600.0;
        write!(f, "{coverage}{passed} seeds passed: {calls} calls, {settled} transactions, ")?;
        write!(f, "{hours:.1} simulated hours")?;
        write!(f, "\nSeed {} took the most steps: {}", longest.1, longest.0)?;
        let seldom = reached_by.reached_less_than(*passed as u64 / SELDOM);
        if !seldom.is_empty() {
            write!(f, "\nReached by few seeds: {seldom:?}")?;
        }
        if !self.paths_missed().is_empty() {
            write!(f, "\nNEVER REACHED: {:?}", self.paths_missed())?;
        }
        if let Some(first) = failed.first() {
            write!(f, "\n{} FAILED: {failed:?}\nReplay with --seed {first} --trace", failed.len())?;
        }
        Ok(())
    }
}
