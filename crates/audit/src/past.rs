//! The auditor's own copy of every entry read so far, so that any object can be had at any cut
//! without asking the cluster, and without holding it in memory.
//!
//! It is kept in the same store that a replica uses, split by object so that all cores can read.

use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use hopwire_model::encoding::{decode, encode};
use hopwire_model::{
    Archive, Checkpoint, Checkpoints, Entry, HistoryId, LogPosition, ObjectId, RequestKey, Seq,
    Transaction,
};
use hopwire_store::{FileStore, Options};
use rayon::prelude::*;

use crate::{Error, Result};

const SHARDS: usize = 32;
/// Small, since each shard holds some in memory while the disk catches up.
const BLOCK_BYTES: usize = 64 << 10;
const SAVE_POLL: Duration = Duration::from_millis(2);

pub(crate) struct Past(Vec<Mutex<Shard>>);

struct Shard {
    store: FileStore,
    /// Shards are saved one by one, so after a crash some are ahead of the audit as a whole.
    saved_through: HistoryId,
}

impl Past {
    pub fn open(dir: &Path, cache_bytes: usize) -> Result<Self> {
        let cache_bytes = cache_bytes / SHARDS;
        let options = Options { cache_bytes, block_bytes: BLOCK_BYTES, ..Options::default() };
        let open = |number| Shard::open(&dir.join(format!("past-{number}")), options.clone());
        let shards = (0..SHARDS).into_par_iter().map(|number| open(number).map(Mutex::new));
        shards.collect::<Result<_>>().map(Self)
    }

    /// Whether it has everything up to `cut`.
    pub fn reaches(&self, cut: HistoryId) -> bool {
        (0..SHARDS).all(|number| self.shard(number).saved_through >= cut)
    }

    /// The last entry at or below `cut`, numbered as the auditor counted it.
    pub fn entry_at(&self, object: &ObjectId, cut: HistoryId) -> Result<Option<Entry>> {
        Ok(self.shard(shard_of(object)).store.entry_at(object, cut)?)
    }

    /// Returns how many entries that was.
    pub fn add(&self, transactions: &[Transaction]) -> Result<u64> {
        let mut shares = vec![Vec::new(); SHARDS];
        for found in transactions.iter().flat_map(|transaction| &transaction.entries) {
            shares[shard_of(&found.0)].push(found);
        }
        shares.par_iter().enumerate().try_for_each(|(number, share)| {
            let mut shard = self.shard(number);
            share.iter().try_for_each(|(object, entry)| shard.add(object, entry))
        })?;
        Ok(shares.iter().map(|share| share.len() as u64).sum())
    }

    /// Makes it durable, which also lets the caches give up what was added.
    pub fn save(&self, through: HistoryId) -> Result<()> {
        let begun = (0..SHARDS).map(|number| self.shard(number).begin_save(through));
        for (number, position) in begun.collect::<Result<Vec<_>>>()?.into_iter().enumerate() {
            while self.shard(number).store.checkpointed()? != position {
                std::thread::sleep(SAVE_POLL);
            }
        }
        Ok(())
    }

    fn shard(&self, number: usize) -> MutexGuard<'_, Shard> {
        self.0[number].lock().expect("a panic ends the audit")
    }
}

impl Shard {
    fn open(dir: &Path, options: Options) -> Result<Self> {
        let unusable = |error: &dyn std::error::Error| Error::Workspace(error.to_string());
        let opened = hopwire_store::open(dir, options).map_err(|error| unusable(&error))?;
        let saved = opened.checkpoint.map(|checkpoint| decode(&checkpoint.memory)).transpose();
        let saved_through = saved.map_err(|error| unusable(&error))?.unwrap_or_default();
        Ok(Self { store: opened.store, saved_through })
    }

    /// The store takes no gaps, and a forged history may have them.
    fn add(&mut self, object: &ObjectId, entry: &Entry) -> Result<()> {
        if entry.history_id > self.saved_through {
            let seq = Seq(self.store.head(object)?.map_or(0, |head| head.seq.0) + 1);
            let (request, version) = (RequestKey::default(), entry.version.clone());
            self.store.append(object, Entry { seq, request, version, ..*entry })?;
        }
        Ok(())
    }

    fn begin_save(&mut self, through: HistoryId) -> Result<LogPosition> {
        self.saved_through = self.saved_through.max(through);
        let position = LogPosition { term: 0, index: self.store.checkpointed()?.index + 1 };
        let memory = encode(&self.saved_through).into();
        self.store.begin_checkpoint(Checkpoint { position, memory })?;
        Ok(position)
    }
}

/// Not by slot: all of one firm's objects may share that.
fn shard_of(object: &ObjectId) -> usize {
    xxhash_rust::xxh3::xxh3_64(object.as_str().as_bytes()) as usize % SHARDS
}
