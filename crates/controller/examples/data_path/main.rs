//! What a transaction costs its replicas: real ones, on real stores, taking turns in one thread.
//!
//!     cargo run --release -p hopwire-controller --example data_path -- [RATE] [SECONDS] [CONTROLLERS]
//!
//! Twelve controllers on three nodes hold a million objects, and settle trades like those of the
//! benchmark's `skewed`. Time and 30 ms links are simulated. No program runs, the log has no disk, and
//! groups elect their own leaders. At the end every replica is checked against what was committed.

mod cluster;
mod coordinator;
mod traffic;

use std::time::Duration;

use anyhow::Result;
use rustix::time::{ClockId, clock_gettime};

use crate::cluster::{Cluster, Costs, TICKS_PER_SECOND};
use crate::coordinator::Coordinator;

/// As in the server.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// By then outcomes are forgotten as fast as they come.
const WARM_UP_SECONDS: u64 = 7;

/// Adds the CPU time that `work` takes, which a busy machine disturbs less than it does the clock.
fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (began, result) = (now(), work());
    *total += now() - began;
    result
}

fn main() -> Result<()> {
    let argument =
        |place, default| std::env::args().nth(place).map_or(Ok(default), |it| it.parse());
    let (rate, seconds): (u64, u64) = (argument(1, 20_000)?, argument(2, 8)?);
    let folder = tempfile::tempdir()?;
    let mut cluster = Cluster::start(argument(3, 12)?.try_into()?, folder.path())?;
    let mut coordinator = Coordinator::new(rand::random());
    let mut run = |cluster: &mut Cluster, seconds, rate| {
        (0..seconds * TICKS_PER_SECOND).try_for_each(|_| {
            coordinator.begin(rate / TICKS_PER_SECOND, cluster)?;
            cluster.tick()?.into_iter().try_for_each(|report| coordinator.count(report, cluster))
        })
    };
    run(&mut cluster, 3, 0)?;
    run(&mut cluster, WARM_UP_SECONDS, rate)?;
    cluster.costs = Costs::default();
    run(&mut cluster, seconds, rate)?;
    let Costs { reading, judging, leading, following, jobs } = cluster.costs;
    run(&mut cluster, 2, 0)?;
    let checked = coordinator.check(&mut cluster)?;

    let transactions = rate / TICKS_PER_SECOND * TICKS_PER_SECOND * seconds;
    let all = reading + judging + leading + following;
    let [all, reading, judging, leading, following, jobs] =
        [all, reading, judging, leading, following, jobs]
            .map(|time| time.as_secs_f64() * 1e6 / transactions as f64);
    println!(
        "{all:.1} µs a transaction: reads {reading:.1}, judging {judging:.1}, the leaders' rest \
         {leading:.1}, followers {following:.1}. Stores' jobs {jobs:.1} more. {checked} objects right"
    );
    Ok(())
}
