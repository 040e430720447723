//! Runs a node with clocks that a test can step, or stop as a hypervisor does.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use crate::harness::{TestCluster, eventually};

const WALL: u64 = 0;
const MONOTONIC: u64 = 8;

pub struct Shimmed<'a> {
    cluster: &'a TestCluster,
    name: String,
    shifts: File,
    lost: Duration,
}

impl<'a> Shimmed<'a> {
    /// Restarts the node with its wall clock this many hours ahead.
    pub fn restart(cluster: &'a TestCluster, name: &str, hours: i64) -> Self {
        let path = cluster.folder().path().join(format!("{name}.shifts"));
        cluster.kill(name).unwrap();
        let shifts = File::create(&path).unwrap();
        shifts.set_len(16).unwrap();
        let node = Self { cluster, name: name.into(), shifts, lost: Duration::ZERO };
        node.shift(WALL, hours * 3_600_000_000_000);
        cluster.restart_preloading(name, "clock_shim", format!("CLOCK_SHIFTS={}", path.display()));
        node
    }

    /// The node does nothing during `meanwhile`, and its monotonic clock does not count that time.
    pub async fn freeze<T>(&mut self, meanwhile: impl Future<Output = T>) -> T {
        self.cluster.pause(&self.name).unwrap();
        eventually("every thread to stop", async || self.has_stopped().then_some(())).await;
        let stopped = Instant::now();
        let result = meanwhile.await;
        self.lost += stopped.elapsed();
        self.shift(MONOTONIC, -(self.lost.as_nanos() as i64));
        self.cluster.resume(&self.name).unwrap();
        result
    }

    fn has_stopped(&self) -> bool {
        let mut nodes = self.cluster.manifest().nodes.into_iter();
        let pid = nodes.find(|node| node.name == self.name).unwrap().pid;
        fs::read_dir(format!("/proc/{pid}/task")).unwrap().all(|thread| {
            let status = fs::read_to_string(thread.unwrap().path().join("status"));
            status.is_ok_and(|status| status.contains("State:\tT"))
        })
    }

    fn shift(&self, clock: u64, nanos: i64) {
        self.shifts.write_all_at(&nanos.to_ne_bytes(), clock).unwrap();
    }
}
