//! Logs that share a disk, each syncing a small batch every 2 ms.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use hopwire_model::{LogEntry, LogPosition, LogWrite};
use hopwire_store::Options;

use crate::process;

const ENTRY_BYTES: usize = 4000;
const PERIOD: Duration = Duration::from_millis(2);
/// Enough to fill a few segments, so that the second half of the run reuses them.
const SYNCS: u64 = 5000;

pub fn syncs(dir: &Path, writers: u32) -> anyhow::Result<()> {
    let threads: Vec<_> = (0..writers)
        .map(|writer| dir.join(writer.to_string()))
        .map(|dir| thread::spawn(move || write(&dir)))
        .collect();
    let (mut waits, mut cpu) = (Vec::new(), Duration::ZERO);
    for thread in threads {
        let (its_waits, its_cpu) = thread.join().expect("writers do not panic")?;
        waits.extend(its_waits);
        cpu += its_cpu;
    }
    waits.sort();
    let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
    let cpu = cpu / waits.len() as u32;
    println!("log, {writers} writers: a sync takes {p50:.0?} (p99 {p99:.0?}) and {cpu:.0?} of CPU");
    Ok(())
}

fn write(dir: &Path) -> anyhow::Result<(Vec<Duration>, Duration)> {
    let options = Options { log_segment_bytes: 4 << 20, ..Options::default() };
    let mut log = hopwire_store::open(dir, options)?.log;
    let (mut waits, cpu) = (Vec::new(), process::thread_cpu());
    for index in 1..=SYNCS {
        let position = LogPosition { term: 1, index };
        let entries = vec![LogEntry { position, data: vec![1; ENTRY_BYTES].into() }];
        let trim_below = index.is_multiple_of(500).then_some(index);
        let start = Instant::now();
        log.write(&[LogWrite { entries, trim_below, ..LogWrite::default() }])?;
        waits.push(start.elapsed());
        thread::sleep(PERIOD.saturating_sub(start.elapsed()));
    }
    Ok((waits, process::thread_cpu() - cpu))
}
