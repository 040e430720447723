//! Counts the requests of reads at old cuts, with nothing cached, behind many closed indexes.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use bytes::Bytes;
use hopwire_model::*;
use hopwire_storage::fs::OsFileSystem;
use hopwire_storage::{Bucket, Options, Storage};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::process::files_by_kind;
use crate::traffic::{checkpoint, object, put};

const HOUR: u64 = 3_600_000_000_000;
const ENTRIES_PER_HOUR: u64 = 60;
const READS: usize = 2000;
/// Each kind's entries in an hour, and how many objects it has.
const KINDS: [(&str, u64, u64); 3] = [("busy", 40, 1), ("quiet", 19, 30), ("rare", 1, 300)];

#[derive(Default)]
struct InMemory(Mutex<BTreeMap<String, Bytes>>);

/// Requests that are made together count once.
static ROUNDS: AtomicU64 = AtomicU64::new(0);

impl Bucket for InMemory {
    fn put(
        &self,
        name: &str,
        parts: &mut dyn Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        let bytes = parts.collect::<io::Result<Vec<_>>>()?.concat();
        self.0.lock().expect("one thread").insert(name.into(), bytes.into());
        Ok(())
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        Ok(self.0.lock().expect("one thread")[name].slice(range.start as usize..range.end as usize))
    }

    fn get_all(&self, requests: &[(&str, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        ROUNDS.fetch_add(1, Relaxed);
        requests.iter().map(|(name, range)| self.get(name, range.clone())).collect()
    }
}

pub fn measure(dir: &Path, hours: u64) -> Result<()> {
    let bucket = Some(Arc::new(InMemory::default()) as _);
    let options = Options {
        bucket,
        memory_bytes: 0,
        block_bytes: 1 << 10,
        reads_block: true,
        is_scratch: true,
        ..Options::default()
    };
    let storage = Storage::new(Arc::new(OsFileSystem), options);
    let (mut store, mut rng) = (storage.open(dir, || {})?.0, SmallRng::seed_from_u64(1));
    let named = |kind: &str, number: u64| object(&format!("{kind}:{number}"));
    let kinds = Vec::from_iter(KINDS.iter().flat_map(|it| std::iter::repeat_n(it, it.1 as usize)));
    for entry in 1..=hours * ENTRIES_PER_HOUR {
        let (kind, _, count) = kinds[rng.random_range(0..kinds.len())];
        let id = HistoryId { time: Time(entry * (HOUR / ENTRIES_PER_HOUR)), serial: 1 };
        store.append_claim(
            &put(named(kind, rng.random_range(0..*count)), id, b"x"),
            id,
            "key".into(),
        )?;
        if entry % (ENTRIES_PER_HOUR / 4) == 0 {
            // The period's last segment is not yet archived when its index closes.
            storage.run_jobs();
            store.poll_repairs()?;
            for file in store.unarchived(usize::MAX) {
                let copy = store.upload(file, &file.to_string())?;
                store.upkeep(&Upkeep::Archived(copy.into()))?;
            }
            store.upkeep(&Upkeep::Seal { segment: store.open_segment(), previous: None })?;
        }
        if entry % ENTRIES_PER_HOUR == 0 {
            store.upkeep(&Upkeep::CloseIndex { segments: store.open_segment() })?;
        }
    }
    store.begin_checkpoint(checkpoint(1))?;
    storage.run_jobs();
    store.poll_repairs()?;
    println!(
        "a manifest of {} KB; requests in a row, as median / 99% / most:",
        files_by_kind(dir)?["manifest"].1 >> 11
    );
    for (kind, _, count) in KINDS {
        let mut requests = [Vec::new(), Vec::new()];
        for _ in 0..READS {
            let object = named(kind, rng.random_range(0..count));
            let length = store.head(&object)?.map_or(1, |head| head.seq.0);
            let before = ROUNDS.load(Relaxed);
            store.entry_at(&object, HistoryId::cut_at(Time(rng.random_range(0..hours * HOUR))))?;
            let between = ROUNDS.load(Relaxed);
            store.entries(&object, Seq(rng.random_range(0..length)), 100)?;
            requests[0].push(between - before);
            requests[1].push(ROUNDS.load(Relaxed) - between);
        }
        let [cut, page] = requests.map(|mut counts| {
            counts.sort_unstable();
            format!("{} / {} / {}", counts[READS / 2], counts[READS * 99 / 100], counts[READS - 1])
        });
        println!("{kind:6} at a cut {cut}; a page of 100 {page}");
    }
    Ok(())
}
