//! Runs a node with clocks that a test can step, or stop as a hypervisor does.

use std::convert::Infallible;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use crate::harness::TestCluster;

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
        let (cluster, names) = (self.cluster, [self.name.clone()]);
        let uncounted = async {
            let stopped = Instant::now();
            let result = meanwhile.await;
            self.lost += stopped.elapsed();
            self.shift(MONOTONIC, -(self.lost.as_nanos() as i64));
            result
        };
        cluster.while_paused(&names, uncounted).await
    }

    /// Its monotonic clock runs this much too fast, for as long as this is polled.
    pub async fn drift(&self, ppm: u32) -> Infallible {
        let began = Instant::now();
        loop {
            self.shift(MONOTONIC, (began.elapsed() * ppm / 1_000_000).as_nanos() as i64);
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    fn shift(&self, clock: u64, nanos: i64) {
        self.shifts.write_all_at(&nanos.to_ne_bytes(), clock).unwrap();
    }
}
