//! Measures how much of the processor time that a node asks for it gets.
//!
//! Time is withheld in three ways. Other processes take the cores, which shows as threads waiting
//! to run. A hypervisor takes them, which shows as steal. Or the process is stopped or throttled,
//! which shows as late timers. A node that is merely busy also has waiting threads and late timers,
//! so neither counts for more than the part of its cores that it went without.

use std::fs;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use hopwire_machine::clock;

use crate::host::Host;

const SAMPLE_EVERY: Duration = Duration::from_millis(100);
/// A nap that ends this much too late has met more than the scheduler's time slices.
const NAP: Duration = Duration::from_millis(10);
/// A node that asks for next to nothing is not judged by what it gets. In cores.
const USE_ASSUMED: f64 = 0.02;

/// In seconds, either since some fixed time or between two samples.
#[derive(Clone, Copy, Default)]
struct Times {
    wall: f64,
    used: f64,
    /// By the threads that serve, for a core.
    waited: f64,
    /// These two are of the cores that the process may run on.
    idle: f64,
    stolen: f64,
}

/// Runs until the pool stops. It measures only under load, and only where there is a `/proc`.
pub fn watch(host: &Host, threads: usize) {
    let began = Instant::now();
    while !host.pool.is_stopping() {
        thread::sleep(SAMPLE_EVERY);
        if !host.node.is_loaded() {
            continue;
        }
        let serving = serving_threads();
        let mut last = None;
        while host.node.is_loaded() && !host.pool.is_stopping() {
            let (stopped, cores) = (nap_through(SAMPLE_EVERY), allowed_cores());
            let now = Times::read(began, &serving, &cores);
            if let Some((now, last)) = now.zip(last) {
                let count = cores.into_iter().flatten().count().min(threads);
                host.node.note_speed(now.since(last).speed(count, stopped));
            }
            last = now;
        }
    }
}

/// Returns the seconds by which it overslept.
fn nap_through(span: Duration) -> f64 {
    let (began, mut overslept) = (Instant::now(), Duration::ZERO);
    while began.elapsed() < span {
        let lay_down = Instant::now();
        thread::sleep(NAP);
        overslept += Some(lay_down.elapsed()).filter(|&it| it >= 2 * NAP).unwrap_or(NAP) - NAP;
    }
    overslept.as_secs_f64()
}

fn serving_threads() -> Vec<PathBuf> {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let serves = |folder: &PathBuf| {
        fs::read_to_string(folder.join("comm"))
            .is_ok_and(|it| matches!(it.trim(), "worker" | "http"))
    };
    threads.map(|it| it.path()).filter(serves).map(|it| it.join("schedstat")).collect()
}

fn allowed_cores() -> Vec<RangeInclusive<usize>> {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    let range = |part: &str| {
        let (first, last) = part.split_once('-').unwrap_or((part, part));
        Some(first.parse().ok()?..=last.parse().ok()?)
    };
    list.unwrap_or_default().trim().split(',').filter_map(range).collect()
}

/// The idle and the stolen ticks of `cores`, from the text of `/proc/stat`.
fn idle_and_stolen(stat: &str, cores: &[RangeInclusive<usize>]) -> (u64, u64) {
    let of_core = |line: &str| {
        let (core, ticks) = line.strip_prefix("cpu")?.split_once(' ')?;
        let core = core.parse().ok()?;
        let mut ticks = ticks.split(' ').map(|it| it.parse::<u64>().ok());
        let (idle, waiting_for_disks, stolen) = (ticks.nth(3)??, ticks.next()??, ticks.nth(2)??);
        cores.iter().any(|it| it.contains(&core)).then_some((idle + waiting_for_disks, stolen))
    };
    stat.lines().filter_map(of_core).fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1))
}

impl Times {
    fn read(began: Instant, threads: &[PathBuf], cores: &[RangeInclusive<usize>]) -> Option<Self> {
        let (idle, stolen) = idle_and_stolen(&fs::read_to_string("/proc/stat").ok()?, cores);
        let waited = |path| fs::read_to_string(path).ok()?.split(' ').nth(1)?.parse::<u64>().ok();
        let tick = 1.0 / rustix::param::clock_ticks_per_second() as f64;
        Some(Self {
            wall: began.elapsed().as_secs_f64(),
            used: clock::cpu_used().as_secs_f64(),
            waited: threads.iter().filter_map(waited).sum::<u64>() as f64 / 1e9,
            idle: idle as f64 * tick,
            stolen: stolen as f64 * tick,
        })
    }

    /// A count goes back if the process is moved to other cores.
    fn since(self, earlier: Self) -> Self {
        let grown = |of: fn(&Self) -> f64| (of(&self) - of(&earlier)).max(0.0);
        Self {
            wall: grown(|it| it.wall),
            used: grown(|it| it.used),
            waited: grown(|it| it.waited),
            idle: grown(|it| it.idle),
            stolen: grown(|it| it.stolen),
        }
    }

    /// In percent, for a process that should have `cores`, and was `stopped` for so many seconds.
    fn speed(self, cores: usize, stopped: f64) -> u8 {
        let whole = cores.max(1) as f64 * self.wall;
        let unused = (whole - self.used).max(0.0);
        let denied = (self.waited + self.stolen).min(unused - self.idle).max(0.0);
        let used = self.used + USE_ASSUMED * self.wall;
        let awake = 1.0 - (stopped / self.wall).min(unused / whole);
        (100.0 * awake.min(used / (used + denied))).round() as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn speed([used, waited, idle, stolen]: [f64; 4], stopped: f64) -> u8 {
        Times { wall: 1.0, used, waited, idle, stolen }.speed(4, stopped)
    }

    #[test]
    fn a_node_that_fills_its_own_cores_or_leaves_them_idle_is_denied_nothing() {
        assert_eq!(speed([4.0, 3.0, 0.0, 0.0], 0.3), 100);
        assert_eq!(speed([1.0, 0.5, 3.0, 0.0], 0.0), 100);
    }

    #[test]
    fn neighbours_a_hypervisor_and_stops_each_halve_the_speed() {
        assert_eq!(speed([2.0, 3.0, 0.0, 0.0], 0.0), 50);
        assert_eq!(speed([1.5, 0.0, 1.0, 1.5], 0.0), 50);
        assert_eq!(speed([1.0, 0.0, 3.0, 0.0], 0.5), 50);
    }

    #[test]
    fn only_the_cores_that_it_may_use_are_counted() {
        let stat = "cpu  9 9 9 99 9 9 9 99 0 0\ncpu0 1 1 1 10 2 1 1 5 0 0\ncpu1 1 1 1 20 0 1 1 7 0 0\n\
                    cpu2 1 1 1 40 0 1 1 1 0 0\nintr 5 5\n";
        assert_eq!(idle_and_stolen(stat, &[0..=0, 2..=3]), (52, 6));
    }
}
