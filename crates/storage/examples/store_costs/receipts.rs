//! Looks for absent receipts, while a controller gathers a day's worth.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use hopwire_model::*;
use hopwire_storage::fs::OsFileSystem;
use hopwire_storage::{Options, Storage};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::process::{cpu, files_by_kind, micros_each};
use crate::traffic::{checkpoint, id, record};

/// As many as a segment of whole transactions has.
const RECEIPTS_PER_SEGMENT: u64 = 18_000;
const LOOKS: u64 = 1_000_000;

pub fn measure(dir: &Path, count: u64) -> Result<()> {
    let storage =
        Storage::new(Arc::new(OsFileSystem), Options { is_scratch: true, ..Options::default() });
    let (mut store, mut rng) = (storage.open(dir, || {})?.0, SmallRng::seed_from_u64(1));
    let (mut record, segments) =
        (record(0, "".into(), Vec::new()), count.div_ceil(RECEIPTS_PER_SEGMENT));
    println!("receipts  runs  disk MB  memory MB  absent µs");
    for segment in 1..=segments {
        for number in (segment - 1) * RECEIPTS_PER_SEGMENT..segment * RECEIPTS_PER_SEGMENT {
            record.call.key = number.to_string().into();
            store.record(record.call.receipt_key(), id(number), &record)?;
        }
        store.upkeep(&Upkeep::Seal { segment: store.open_segment(), previous: None })?;
        store.begin_checkpoint(checkpoint(segment))?;
        storage.run_jobs();
        if [segments / 29, segments / 4, segments / 2, segments].contains(&segment) {
            store.poll_repairs()?;
            let look = |_| store.has_receipt(ReceiptKey(rng.random())).map(|found| assert!(!found));
            let (looked, time) = cpu(|| (0..LOOKS).try_for_each(look));
            let ((runs, bytes), memory) =
                (files_by_kind(dir)?["receipts"], storage.usage().filters_bytes);
            let (receipts, micros) = (segment * RECEIPTS_PER_SEGMENT, micros_each(time, LOOKS));
            println!("{receipts:8}  {runs:4}  {:7}  {:9}  {micros:9.2}", bytes >> 20, memory >> 20);
            looked?;
        }
    }
    Ok(())
}
