//! Measures what the shared log costs, on Linux.
//!
//! `cargo run --release -p hopwire-storage --example log_costs -- DIR`
//!
//! DIR must be on the disk to be measured. It is used for scratch files, which are then deleted.

use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hopwire_model::{ControllerId, GroupId, LogEntry, LogPosition, LogWrite};
use hopwire_storage::fs::OsFileSystem;
use hopwire_storage::{Wal, WalOptions};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ENTRY_BYTES: usize = 2000;
const PERIOD: Duration = Duration::from_millis(2);
const ROUNDS: u64 = 5000;

fn main() -> anyhow::Result<()> {
    let dir = std::env::args().nth(1).unwrap_or_else(|| ".".into());
    let scratch = || tempfile::tempdir_in(&dir);
    println!("each group writes {ENTRY_BYTES} bytes every {PERIOD:?}");
    for (logs, groups_each) in [(1, 1), (16, 1), (1, 16), (64, 1), (1, 64)] {
        syncs(scratch()?.path(), logs, groups_each)?;
    }
    println!("16 groups write 1 GB as fast as they can, and trim");
    for (idle, has_laggard) in [(0, false), (1000, false), (1000, true)] {
        space(scratch()?.path(), idle, has_laggard)?;
    }
    Ok(())
}

fn open(dir: &Path) -> anyhow::Result<Wal> {
    Ok(Wal::open(Arc::new(OsFileSystem), dir, WalOptions::new(rand::random()))?.0)
}

/// The groups trim in turn, each every 500 entries.
fn write(group: u16, index: u64, data: &Bytes) -> (GroupId, LogWrite) {
    let entries = vec![LogEntry::command(LogPosition { term: 1, index }, data.clone())];
    let trim_below = (index + 31 * u64::from(group)).is_multiple_of(500).then_some(index);
    let term_and_vote = Some(Bytes::from_static(&[1; 6]));
    let write = LogWrite { entries, trim_below, term_and_vote, ..LogWrite::default() };
    (ControllerId(group).into(), write)
}

fn thread_cpu() -> anyhow::Result<Duration> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(Duration::from_nanos(text.split(' ').next().unwrap_or_default().parse()?))
}

fn percentiles(mut waits: Vec<Duration>) -> String {
    waits.sort();
    let [p50, p99, most] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    format!("p50 {p50:.0?}, p99 {p99:.1?}, most {most:.0?}")
}

fn syncs(dir: &Path, logs: u16, groups: u16) -> anyhow::Result<()> {
    let run = move |dir: &Path| -> anyhow::Result<_> {
        let (mut wal, data, mut waits) = (open(dir)?, vec![1; ENTRY_BYTES].into(), Vec::new());
        for index in 1..=ROUNDS {
            let batch: Vec<_> = (0..groups).map(|group| write(group, index, &data)).collect();
            let start = Instant::now();
            wal.write(&batch)?;
            waits.push(start.elapsed());
            thread::sleep(PERIOD.saturating_sub(start.elapsed()));
        }
        Ok((waits, thread_cpu()?))
    };
    let dirs = (0..logs).map(|log| dir.join(log.to_string()));
    let threads: Vec<_> = dirs.map(|dir| thread::spawn(move || run(&dir))).collect();
    let (mut waits, mut cpu) = (Vec::new(), Duration::ZERO);
    for thread in threads {
        let (its_waits, its_cpu) = thread.join().expect("writers do not panic")?;
        waits.extend(its_waits);
        cpu += its_cpu;
    }
    let (waits, cpu) = (percentiles(waits), cpu / (ROUNDS as u32 * u32::from(logs * groups)));
    println!(
        "  {logs:2} logs of {groups:2} groups: {waits}; {cpu:.1?} of CPU for each group's write"
    );
    Ok(())
}

fn space(dir: &Path, idle: u16, has_laggard: bool) -> anyhow::Result<()> {
    let (mut wal, data) = (open(dir)?, Bytes::from(vec![1; ENTRY_BYTES]));
    wal.write(&(0..idle).map(|it| write(16 + it, 1, &data.slice(..100))).collect::<Vec<_>>())?;
    let (mut waits, mut most) = (Vec::new(), 0);
    for index in 1..=(1 << 30) / (16 * ENTRY_BYTES as u64) {
        let mut batch: Vec<_> = (0..16).map(|group| write(group, index, &data)).collect();
        batch[0].1.trim_below.take_if(|_| has_laggard);
        let start = Instant::now();
        wal.write(&batch)?;
        waits.push(start.elapsed());
        most = most.max(wal.stats().disk_bytes);
    }
    let (stats, start) = (wal.stats(), Instant::now());
    drop(open(dir)?);
    println!(
        "  {idle:4} idle, {} never trimming: {}; {} MB needed, at most {} MB kept, {:.1}% copied; a start takes {:.0?}",
        u8::from(has_laggard),
        percentiles(waits),
        stats.live_bytes >> 20,
        most >> 20,
        100.0 * stats.copied_bytes as f64 / stats.written_bytes as f64,
        start.elapsed(),
    );
    Ok(())
}
