//! What the kernel says this process has used.

use std::fs;
use std::path::Path;
use std::time::Duration;

fn cpu_of(thread: &Path) -> Duration {
    let text = fs::read_to_string(thread.join("schedstat")).unwrap_or_default();
    Duration::from_nanos(text.split(' ').next().and_then(|ns| ns.parse().ok()).unwrap_or(0))
}

pub fn thread_cpu() -> Duration {
    cpu_of(Path::new("/proc/thread-self"))
}

/// Of all the threads that are still running.
pub fn cpu() -> Duration {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    threads.map(|thread| cpu_of(&thread.path())).sum()
}

fn field(file: &str, name: &str) -> u64 {
    let text = fs::read_to_string(file).unwrap_or_default();
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
    value.and_then(|value| value.parse().ok()).unwrap_or(0)
}

pub fn resident_mb() -> u64 {
    field("/proc/self/status", "VmRSS:") / 1024
}

pub fn bytes_written() -> u64 {
    field("/proc/self/io", "write_bytes:")
}
