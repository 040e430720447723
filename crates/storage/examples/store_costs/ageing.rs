//! Gives a stopped replica a long past, far sooner than a cluster could live through it.
//!
//! The checkpoint stays where it is, and the past is of objects that nobody else uses. So the
//! replica starts as usual, and its peers can be given copies of its store.

use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use hopwire_model::*;
use hopwire_storage::fs::OsFileSystem;
use hopwire_storage::{FileStore, Job, Options, Pool, Storage};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::process::files_by_kind;
use crate::traffic::{Transaction, id, open_accounts, record, transaction};

const BATCH: u64 = 1024;
const JOB_THREADS: usize = 3;
/// Until a checkpoint, the files that have been merged away stay on the disk.
const BATCHES_PER_CHECKPOINT: u64 = 256;

/// With `only_receipts`, the transactions leave a record and change no object.
pub fn age(dir: &Path, transactions: u64, only_receipts: bool) -> Result<()> {
    let storage =
        Storage::new(Arc::new(OsFileSystem), Options { is_scratch: true, ..Options::default() });
    let (mut store, checkpoint) = storage.open(dir, || {})?;
    let checkpoint = checkpoint.context("the replica has taken no checkpoint yet")?;
    if !only_receipts {
        open_accounts(&mut store, &storage)?;
    }
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        for _ in 0..JOB_THREADS {
            scope.spawn(|| {
                while !is_done.load(Relaxed) {
                    let rest = || thread::sleep(Duration::from_millis(1));
                    storage.take_job(Pool::Disk, |_| 0).map_or_else(rest, Job::run);
                }
            });
        }
        let (made, batches) = mpsc::sync_channel(4);
        scope.spawn(move || make(transactions / BATCH, only_receipts, &made));
        let applied = (1u64..).zip(batches).try_for_each(|(number, batch)| {
            apply(&mut store, &batch)?;
            match number.is_multiple_of(BATCHES_PER_CHECKPOINT) {
                true => store.begin_checkpoint(checkpoint.clone()),
                false => Ok(()),
            }
        });
        is_done.store(true, Relaxed);
        applied
    })?;
    store.begin_checkpoint(checkpoint)?;
    storage.run_jobs();
    drop(store);
    // Opening it again deletes what the checkpoint does not name.
    drop(storage.open(dir, || {})?);
    for (kind, (count, bytes)) in files_by_kind(dir)? {
        println!("{kind:10} {count:4} files, {:5} MB", bytes >> 20);
    }
    Ok(())
}

fn make(batches: u64, only_receipts: bool, made: &mpsc::SyncSender<Vec<Transaction>>) {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut one = |number: u64| {
        if !only_receipts {
            return transaction(number, false, &mut rng);
        }
        let record = record(number, number.to_string().into(), Vec::new());
        let key = record.call.receipt_key();
        Transaction { id: id(number), reads: Vec::new(), claims: Vec::new(), key, record }
    };
    let batch = |number| (number * BATCH + 1..=(number + 1) * BATCH).map(&mut one).collect();
    let _ = (0..batches).map(batch).try_for_each(|batch| made.send(batch));
}

fn apply(store: &mut FileStore, batch: &[Transaction]) -> StoreResult<()> {
    for Transaction { id, claims, key, record, .. } in batch {
        for claim in claims {
            store.append_claim(claim, *id, record.call.key.clone())?;
        }
        store.record(*key, *id, record)?;
    }
    store.keep_itself_up()
}
