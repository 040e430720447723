//! The auditor's own copy of every entry read so far, so that any object can be had at any cut
//! without asking the cluster, and without holding it in memory.
//!
//! It is kept in the same store that a replica uses, split by object so that all cores can read.

use std::path::Path;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::thread::{self, JoinHandle};
use std::{array, iter};

use hopwire_model::encoding::{decode, encode};
use hopwire_model::{
    Checkpoint, Checkpoints, Digest, Entry, HistoryId, HistoryStore, LogPosition, ObjectId,
    RequestKey, Seq, Transaction,
};
use hopwire_storage::fs::OsFileSystem;
use hopwire_storage::{FileStore, Job, Options, Pool, Storage};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

pub(crate) const SHARDS: usize = 32;
/// How many shards are opened or saved at a time. More would hold up others who sync to that disk.
pub(crate) const SYNCING_AT_ONCE: usize = 4;
/// Small, since a read of one old entry decompresses a whole block.
const BLOCK_BYTES: usize = 8 << 10;
/// Small, since every shard has one open, and its heads cannot leave memory until it is sealed.
const SEGMENT_BYTES: u64 = 2 << 20;
/// A window's entries are dealt out to the shards in about this many pieces at once.
const DEALERS: usize = 64;
/// How much of the states before a window's entries is held. The window's own size is no bound on them,
/// since an entry of a few bytes can destroy the largest state.
const HELD_BYTES_MAX: usize = 64 << 20;
/// A state up to this size takes about what its entry does, and is always held.
const SMALL_STATE_BYTES: usize = 256;

pub(crate) struct Past {
    shards: Vec<Mutex<Shard>>,
    storage: Storage,
    /// They compress, index and merge. One such job can outlast a window, which must not wait for it.
    maintainers: Vec<JoinHandle<()>>,
}

/// The entry before another in its history. It stays empty for the first.
pub(crate) type Before = OnceLock<Entry>;

/// What came before each entry of each transaction of a window.
pub(crate) struct Former {
    pub entries: Vec<Vec<Before>>,
    /// If not, some that are empty had no room, and need [`Past::fill_in`].
    pub is_whole: bool,
}

/// An entry for a shard, and where to put the one before it.
type Dealt<'a> = (&'a (ObjectId, Entry), &'a Before);

/// How much of which record a shard has saved.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Reach {
    pub cut: HistoryId,
    /// Of the record's digest at that cut.
    pub root: Digest,
}

struct Shard {
    store: FileStore,
    /// Shards are saved one by one, so after a crash some are ahead of the audit as a whole.
    saved: Reach,
    /// Of the last checkpoint that was begun.
    position: LogPosition,
    /// Of the states that were added since it was opened.
    state_bytes: u64,
}

impl Past {
    pub fn open(dir: &Path, cache_bytes: usize, is_scratch: bool) -> Result<Self> {
        let options = Options {
            memory_bytes: cache_bytes,
            block_bytes: BLOCK_BYTES,
            segment_bytes: SEGMENT_BYTES,
            compresses_runs: false,
            reads_block: true,
            is_scratch,
            ..Options::default()
        };
        let storage = Storage::new(Arc::new(OsFileSystem), options);
        let open = |number| Shard::open(&dir.join(format!("past-{number}")), &storage);
        let numbers = (0..SHARDS).into_par_iter().with_min_len(SHARDS / SYNCING_AT_ONCE);
        let shards = numbers.map(|number| open(number).map(Mutex::new)).collect::<Result<_>>()?;
        let maintain = |storage: Storage| {
            thread::spawn(move || {
                iter::from_fn(|| storage.wait_for_job(Pool::Disk)).for_each(Job::run)
            })
        };
        let count = rayon::current_num_threads().div_ceil(2).min(SHARDS);
        let maintainers = iter::repeat_n(storage.clone(), count).map(maintain).collect();
        Ok(Self { shards, storage, maintainers })
    }

    /// Whether it has everything up to `cut`.
    pub fn reaches(&self, cut: HistoryId) -> bool {
        (0..SHARDS).all(|number| self.shard(number).saved.cut >= cut)
    }

    pub fn furthest(&self) -> Reach {
        let reaches = (0..SHARDS).map(|number| self.shard(number).saved);
        reaches.max_by_key(|reach| reach.cut).unwrap_or_default()
    }

    /// The last entry at or below `cut`, numbered as the auditor counted it.
    pub fn entry_at(&self, object: &ObjectId, cut: HistoryId) -> Result<Option<Entry>> {
        Ok(self.shard(shard_of(object)).store.entry_at(object, cut)?)
    }

    /// Returns what came before each entry of each transaction. Appending finds that anyway,
    /// where a later search for it would have to go back through a hot object's history.
    pub fn add(&self, transactions: &[Transaction]) -> Result<Former> {
        let large_bytes = AtomicUsize::new(0);
        let blanks = |found: &Transaction| vec![Before::new(); found.entries.len()];
        let before: Vec<_> = transactions.par_iter().map(blanks).collect();
        let piece = transactions.len() / DEALERS + 1;
        let deals: Vec<_> =
            transactions.par_chunks(piece).zip(before.par_chunks(piece)).map(deal).collect();
        (0..SHARDS).into_par_iter().with_max_len(1).try_for_each(|number| {
            let mut shard = self.shard(number);
            deals
                .iter()
                .flat_map(|deal| &deal[number])
                .try_for_each(|dealt| shard.add(*dealt, &large_bytes))?;
            Ok::<_, Error>(shard.store.keep_itself_up()?)
        })?;
        Ok(Former { entries: before, is_whole: large_bytes.into_inner() <= HELD_BYTES_MAX })
    }

    /// Looks up what [`Self::add`] had no room for.
    pub fn fill_in(&self, transaction: &Transaction, before: &mut [Before]) -> Result<()> {
        for ((object, entry), before) in transaction.entries.iter().zip(before) {
            if before.get().is_none()
                && let Some(last) = self.entry_at(object, entry.history_id.previous())?
            {
                *before = last.into();
            }
        }
        Ok(())
    }

    /// Starts making one shard durable. It has had everything up to `through`, and is not being saved already.
    pub fn begin_save(&self, number: usize, through: Reach) -> Result<()> {
        self.shard(number).begin_save(through)
    }

    /// The size of the states that were added since it was opened.
    pub fn state_bytes(&self) -> u64 {
        (0..SHARDS).map(|number| self.shard(number).state_bytes).sum()
    }

    /// How many shards are being saved.
    pub fn saving(&self) -> Result<usize> {
        (0..SHARDS).map(|number| self.shard(number).is_saving().map(usize::from)).sum()
    }

    fn shard(&self, number: usize) -> MutexGuard<'_, Shard> {
        self.shards[number].lock().expect("a panic ends the audit")
    }
}

impl Drop for Past {
    fn drop(&mut self) {
        // The folder may be deleted or opened again next, so no job may still be writing to it.
        self.storage.close();
        self.maintainers.drain(..).for_each(|thread| drop(thread.join()));
        // Freeing millions of states would take one thread seconds.
        self.shards.par_drain(..).with_max_len(1).for_each(drop);
    }
}

impl Shard {
    fn open(dir: &Path, storage: &Storage) -> Result<Self> {
        let unusable = |error: &dyn std::error::Error| Error::Workspace(error.to_string());
        let (store, checkpoint) = storage.open(dir, || {}).map_err(|error| unusable(&error))?;
        let position = checkpoint.as_ref().map(|saved| saved.position).unwrap_or_default();
        let saved = checkpoint.map(|checkpoint| decode(&checkpoint.memory)).transpose();
        let saved = saved.map_err(|error| unusable(&error))?.unwrap_or_default();
        Ok(Self { store, saved, position, state_bytes: 0 })
    }

    /// `large_bytes` counts the window's large former states, whether or not they are held.
    fn add(&mut self, ((object, entry), before): Dealt, large_bytes: &AtomicUsize) -> Result<()> {
        let mut last = self.store.head(object)?;
        // The store takes no gaps, and a forged history may have them.
        let seq = Seq(last.as_ref().map_or(0, |head| head.seq.0) + 1);
        // The shard was ahead after a crash, or one transaction has two entries for the object.
        if last.as_ref().is_some_and(|head| head.history_id >= entry.history_id) {
            last = self.store.entry_at(object, entry.history_id.previous())?;
        }
        if let Some(last) = last
            && let bytes = state_bytes(&last)
            && (bytes <= SMALL_STATE_BYTES
                || large_bytes.fetch_add(bytes, Relaxed) + bytes <= HELD_BYTES_MAX)
        {
            before.set(last).expect("each entry is dealt once");
        }
        if entry.history_id > self.saved.cut {
            let (request, version) = (RequestKey::default(), entry.version.clone());
            self.state_bytes += state_bytes(entry) as u64;
            self.store.append(object, Entry { seq, request, version, ..*entry })?;
        }
        Ok(())
    }

    fn begin_save(&mut self, through: Reach) -> Result<()> {
        if through.cut > self.saved.cut {
            self.saved = through;
        }
        self.position.index += 1;
        let memory = encode(&self.saved).into();
        Ok(self.store.begin_checkpoint(Checkpoint {
            position: self.position,
            memory,
            ..Checkpoint::default()
        })?)
    }

    fn is_saving(&mut self) -> Result<bool> {
        Ok(self.store.checkpointed()? != self.position)
    }
}

fn state_bytes(entry: &Entry) -> usize {
    entry.version.state.as_ref().map_or(0, |state| state.plain.len())
}

fn deal<'a>(
    (transactions, before): (&'a [Transaction], &'a [Vec<Before>]),
) -> [Vec<Dealt<'a>>; SHARDS] {
    let mut shares = array::from_fn(|_| Vec::new());
    let entries = transactions.iter().flat_map(|transaction| &transaction.entries);
    for dealt @ ((object, _), _) in entries.zip(before.iter().flatten()) {
        shares[shard_of(object)].push(dealt);
    }
    shares
}

/// Not by slot: all of one firm's objects may share that.
fn shard_of(object: &ObjectId) -> usize {
    xxhash_rust::xxh3::xxh3_64(object.as_str().as_bytes()) as usize % SHARDS
}

#[cfg(test)]
mod tests {
    use hopwire_model::{Change, State, Time, Version};

    use super::*;

    #[test]
    fn a_window_that_destroys_large_states_holds_only_some_and_finds_the_rest() {
        const STATE_BYTES: usize = 200_000;
        const OBJECTS: usize = HELD_BYTES_MAX / STATE_BYTES + 50;
        let folder = tempfile::tempdir().unwrap();
        let past = Past::open(folder.path(), 256 << 20, true).unwrap();
        let window = |seq: u64, change: Change, state: Option<State>| {
            Vec::from_iter((0..OBJECTS as u64).map(|number| {
                let id = HistoryId { time: Time(seq * 1_000 + number), ..HistoryId::default() };
                let version = Version { state: state.clone(), ..Version::default() };
                let (request, hash) = Default::default();
                let entry = Entry { seq: Seq(seq), history_id: id, request, change, version, hash };
                let entries = vec![(format!("blob:{number}").parse().unwrap(), entry)];
                Transaction { id, records: Vec::new(), entries }
            }))
        };
        let large = State { plain: vec![7; STATE_BYTES].into(), tallies: Default::default() };
        assert!(past.add(&window(1, Change::Created, Some(large))).unwrap().is_whole);

        let destroying = window(2, Change::Destroyed, None);
        let Former { mut entries, is_whole } = past.add(&destroying).unwrap();
        let held = |entries: &[Vec<Before>]| -> usize {
            entries.iter().flatten().filter_map(Before::get).map(state_bytes).sum()
        };
        assert!(!is_whole && held(&entries) <= HELD_BYTES_MAX);
        for (transaction, before) in destroying.iter().zip(&mut entries) {
            past.fill_in(transaction, before).unwrap();
        }
        assert_eq!(held(&entries), OBJECTS * STATE_BYTES);
    }
}
