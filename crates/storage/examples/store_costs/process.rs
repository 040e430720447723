//! What the system says of this process and its files.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::time::{ClockId, clock_gettime};

/// The CPU time that `work` takes, which a busy machine disturbs less than it does the clock.
pub fn cpu<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let began = now();
    (work(), now() - began)
}

pub fn micros_each(time: Duration, count: u64) -> f64 {
    time.as_secs_f64() * 1e6 / count as f64
}

pub fn resident_mb() -> Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).context("no VmRSS")?;
    Ok(line.trim().trim_end_matches(" kB").parse::<u64>()? >> 10)
}

/// How many files of each kind there are, and their bytes.
pub fn files_by_kind(dir: &Path) -> Result<BTreeMap<String, (u64, u64)>> {
    let mut kinds = BTreeMap::<String, (u64, u64)>::new();
    for file in dir.read_dir()? {
        let (name, bytes) = file.and_then(|it| Ok((it.file_name(), it.metadata()?.len())))?;
        let kind = name.to_string_lossy().split(['-', '.']).next().unwrap_or_default().into();
        let (count, sum) = kinds.entry(kind).or_default();
        (*count, *sum) = (*count + 1, *sum + bytes);
    }
    Ok(kinds)
}
