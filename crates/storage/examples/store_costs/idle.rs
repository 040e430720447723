//! Many stores that each hold a little, and to which nothing happens.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use hopwire_model::*;
use hopwire_storage::fs::OsFileSystem;
use hopwire_storage::{Options, Storage};

use crate::process::{cpu, resident_mb};
use crate::traffic::{checkpoint, id, object, put};

const TICKS: u32 = 100;
const TICK: Duration = Duration::from_millis(100);

pub fn measure(dir: &Path, count: u64) -> Result<()> {
    let scrub_bytes_per_second = (8 << 20).try_into().ok();
    let storage = Storage::new(
        Arc::new(OsFileSystem),
        Options { scrub_bytes_per_second, ..Options::default() },
    );
    let (before, mut stores) = (resident_mb()?, Vec::new());
    for number in 0..count {
        let mut store = storage.open(&dir.join(number.to_string()), || {})?.0;
        for number in 0..10 {
            store.append_claim(
                &put(object(&format!("a:{number}")), id(0), b"x"),
                id(0),
                "key".into(),
            )?;
        }
        store.begin_checkpoint(checkpoint(1))?;
        storage.run_jobs();
        stores.push(store);
    }
    let began = Instant::now();
    let rest = |tick| {
        std::thread::sleep(TICK);
        storage.tick(Moment::default() + TICK * tick);
        storage.run_jobs();
    };
    let ((), time) = cpu(|| (0..TICKS).for_each(rest));
    let share = 100.0 * time.as_secs_f64() / began.elapsed().as_secs_f64();
    println!(
        "{count} stores: {share:.2}% of a core with the scrubber, and {} MB",
        resident_mb()? - before
    );
    Ok(())
}
