//! A store as its replica uses it. Calls here fill memory, and at most read one page of a file that
//! is on this disk. The maintainer does the writing, and jobs do the cold reads.

mod archiving;
pub mod cold;
mod export;
mod forgotten;
mod heads;
mod histories;
pub mod image;
mod import;
mod past;
mod recent;
mod replay;
mod sharing;
mod transfer;
mod upkeep;
mod warming;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use hopwire_model::encoding::encode;
use hopwire_model::{
    Birth, Checkpoint, Checkpoints, Chunk, Compress, Damage, FileKind, Health, LogEntry,
    LogPosition, Piece, ReceiptKey, Repair, Repairs, ReplicaId, SharedHeads, Split, Splitting,
    StoreError, StoreResult, Stretch, Time, Upkeep,
};
use hopwire_slots::Published;

use self::cold::{Answers, Query};
use self::export::Export;
use self::heads::Heads;
use self::import::Import;
use self::recent::Recent;
use self::upkeep::Schedule;
use crate::files::catalog::Catalog;
use crate::files::leftovers;
use crate::files::manifest::{Manifest, Snapshot};
use crate::format::row::Address;
use crate::maintenance::shared::Shared;
use crate::maintenance::{Source, Task};
use crate::node::budget::{Charge, Use};
use crate::node::jobs::Asker;
use crate::node::options::Options;

/// One turn gives up no more heads than this, which takes about a millisecond.
const TRIMMED_AT_ONCE: usize = 4096;

/// One replica's histories, receipts and checkpoints. See [`crate::Storage::open`].
pub struct FileStore {
    shared: Arc<Shared>,
    /// As of the last news. `recent` has everything after it.
    catalog: Published<Catalog>,
    durable: Arc<Snapshot>,
    heads: Heads,
    sharing: Option<Arc<dyn SharedHeads>>,
    recent: Recent,
    /// What kept the unindexed segments from being read again. Nothing can be answered until it has
    /// been repaired.
    unreadable: Option<Damage>,
    /// The next block, while a peer's checkpoint is read into memory a step at a time.
    replays_from: Option<Address>,
    /// The repairs that were under way at the last poll. `catalog` may still have their files.
    polled_repairs: Vec<Repair>,
    expired_before: Time,
    schedule: Schedule,
    answers: Arc<Mutex<Answers>>,
    stretches: BTreeMap<u64, Arc<Mutex<Option<StoreResult<Stretch>>>>>,
    last_ticket: u64,
    /// For whom cold reads are begun just now.
    asker: Asker,
    /// The blocks that the archive has failed a resend for, each with a key in it, and when its receipts date from.
    unread_receipts: BTreeMap<Address, (ReceiptKey, Time)>,
    exports: BTreeMap<ReplicaId, Export>,
    import: Option<Import>,
    /// While heads are being read into memory: the last key so far.
    warmed_through: Option<Vec<u8>>,
    /// The body of the row that is being added.
    scratch: Vec<u8>,
}

impl FileStore {
    pub(crate) fn new(
        shared: Arc<Shared>,
        durable: Arc<Snapshot>,
        answers: Arc<Mutex<Answers>>,
    ) -> StoreResult<Self> {
        let budget = &shared.folder.node.budget;
        let mut store = Self {
            catalog: Published::new(durable.catalog.clone()),
            durable,
            heads: Heads::new(Charge::new(budget, Use::Heads, 0)),
            sharing: None,
            recent: Recent::new(0, Charge::new(budget, Use::Unsealed, 0)),
            unreadable: None,
            replays_from: None,
            polled_repairs: shared.health().repairs,
            expired_before: Time::default(),
            schedule: Schedule::default(),
            answers,
            stretches: BTreeMap::new(),
            last_ticket: 0,
            asker: 0,
            unread_receipts: BTreeMap::new(),
            exports: BTreeMap::new(),
            import: None,
            warmed_through: None,
            scratch: Vec::new(),
            shared,
        };
        store.replay().map(|()| store)
    }

    /// Reads every file now, on this thread, and begins to repair whatever is damaged.
    pub fn scrub(&self) {
        let step = || self.shared.with_keeper(|maintainer| maintainer.scrub(&self.shared));
        // The first round only finishes the pass that is under way.
        for _ in 0..2 {
            while step().is_some_and(|(_, has_ended)| !has_ended) {}
        }
    }

    fn options(&self) -> &Options {
        &self.shared.folder.node.options
    }

    fn take_news(&mut self) -> StoreResult<()> {
        if self.replays_from.is_some() {
            return Ok(());
        }
        if let Some((catalog, durable)) = self.shared.take_news()? {
            (*self.catalog.change(), self.durable) = (catalog, durable);
            if self.unreadable.is_none() {
                self.forget_what_the_files_have();
            }
        }
        self.shared.heads_bytes.store(self.heads.bytes(), Relaxed);
        Ok(())
    }

    fn adopt(&mut self, manifest: Manifest, sources: Vec<Source>) -> StoreResult<()> {
        self.shared.with_keeper(|maintainer| {
            maintainer.adopt(manifest, sources, self.recent.tail(), &self.shared)
        });
        if let Some((catalog, durable)) = self.shared.take_news()? {
            (*self.catalog.change(), self.durable) = (catalog, durable);
        }
        self.begin_replay();
        self.replay_a_step()?;
        self.unreadable.clone().map_or(Ok(()), |damage| Err(StoreError::Damaged(damage)))
    }

    /// About 10 ms of it.
    fn replay_a_step(&mut self) -> StoreResult<()> {
        self.shared.wake();
        self.replay_some(self.options().step_bytes / 2)
    }

    fn forget_what_the_files_have(&mut self) {
        let first_append =
            self.recent.forget(self.catalog.frontier(), self.catalog.progress.indexed);
        self.heads.unpin_below(first_append);
    }

    #[inline]
    fn check_readable(&mut self) -> StoreResult<()> {
        if self.unreadable.is_none() && self.replays_from.is_none() {
            return Ok(());
        }
        self.finish_replay()?;
        self.poll_repairs()?;
        self.unreadable.clone().map_or(Ok(()), |damage| Err(StoreError::Damaged(damage)))
    }
}

impl Drop for FileStore {
    fn drop(&mut self) {
        self.shared.stop();
    }
}

impl Checkpoints for FileStore {
    fn begin_checkpoint_with(
        &mut self,
        checkpoint: Checkpoint,
        compress: Compress,
    ) -> StoreResult<()> {
        self.finish_replay()?;
        self.take_news()?;
        // If nothing could be read, nothing has been added either.
        let tail = match self.unreadable {
            Some(_) => self.durable.tail.clone(),
            None => Bytes::copy_from_slice(self.recent.tail()),
        };
        self.import.take_if(|import| import.is_overtaken_by(checkpoint.position));
        let (expired_before, is_importing) = (self.expired_before, self.import.is_some());
        self.shared.post(Task::Checkpoint {
            checkpoint,
            compress,
            tail,
            expired_before,
            is_importing,
        });
        Ok(())
    }

    fn checkpointed(&mut self) -> StoreResult<LogPosition> {
        self.take_news()?;
        Ok(self.durable.checkpoint.as_ref().map(|it| it.position).unwrap_or_default())
    }

    fn begin_export(&mut self, peer: ReplicaId) -> StoreResult<LogPosition> {
        let position = self.checkpointed()?;
        self.exports.remove(&peer);
        if self.durable.checkpoint.is_some() {
            self.exports.insert(peer, Export::new(self.durable.clone(), self.options()));
        }
        Ok(position)
    }

    fn export(&mut self, peer: ReplicaId, number: u64) -> StoreResult<Option<Chunk>> {
        self.take_news()?;
        let export = self.exports.get(&peer);
        export.map_or(Ok(None), |export| export.chunk(number, &self.catalog, &self.shared))
    }

    fn is_export_spoiled(&self, peer: ReplicaId) -> bool {
        self.exports.get(&peer).is_some_and(Export::is_spoiled)
    }

    fn end_export(&mut self, peer: ReplicaId) {
        self.exports.remove(&peer);
    }

    fn has_hole_ahead(&self, number: u64, chunk: &Chunk) -> bool {
        self.import.as_ref().is_some_and(|it| it.has_hole_ahead(number, chunk, &self.catalog))
    }

    fn keep_entries(&mut self, entries: &[&LogEntry]) -> StoreResult<()> {
        self.shared.folder.keep_bytes(&encode(&entries), "log")
    }

    fn import(&mut self, number: u64, chunk: &Chunk) -> StoreResult<u64> {
        self.finish_replay()?;
        self.take_news()?;
        Import::take(&mut self.import, number, chunk, &self.catalog, &self.shared)
    }

    /// This one call does wait for the disk. Its replica has nothing else to do until it is done.
    fn finish_import(&mut self) -> StoreResult<Checkpoint> {
        let (manifest, sources) = Import::finish(self.import.take())?;
        let checkpoint = manifest.checkpoint.clone().unwrap_or_default();
        self.adopt(manifest, sources).map(|()| checkpoint)
    }
}

impl Splitting for FileStore {
    fn prepare_split(&mut self) -> bool {
        self.index_early()
    }

    fn split(&mut self, split: Split, first: Option<Checkpoint>) -> StoreResult<()> {
        self.obey(&Upkeep::Seal { segment: self.open_segment(), previous: None })?;
        self.shared.post(Task::Split(split, first));
        Ok(())
    }

    fn take_birth(&mut self) -> Option<Birth> {
        self.shared.take_birth()
    }
}

impl Repairs for FileStore {
    fn repair(&mut self, damage: Damage) -> StoreResult<()> {
        self.shared.report(damage);
        Ok(())
    }

    fn poll_repairs(&mut self) -> StoreResult<()> {
        if self.replays_from.is_some() {
            return self.replay_a_step();
        }
        if self.heads.trim(TRIMMED_AT_ONCE) {
            self.shared.wake();
        }
        let health = self.shared.health();
        let is_repaired = self.unreadable.as_ref().is_some_and(|it| !health.is_damaged(it.part));
        self.polled_repairs = health.repairs;
        self.take_news()?;
        self.warm_some();
        if is_repaired { self.replay() } else { Ok(()) }
    }

    fn is_warming(&self) -> bool {
        self.warmed_through.is_some()
    }

    fn is_congested(&self) -> bool {
        self.replays_from.is_some()
            || self.shared.is_backlogged() && self.shared.would_wait_for_room(0)
    }

    fn health(&self) -> Health {
        let mut health = self.shared.health();
        // A replica that waits for a repair must not see it end before the store has heard of that.
        for damage in self.polled_repairs.iter().map(|it| &it.damage).chain(&self.unreadable) {
            if !health.is_damaged(damage.part) {
                let damage = damage.clone();
                health.repairs.push(Repair { damage, wanted: Vec::new(), is_stuck: false });
            }
        }
        health
    }

    fn copy(&self, piece @ Piece { file, block, .. }: Piece) -> Bytes {
        let address = block
            .filter(|_| file.kind == FileKind::Segment)
            .map(|block| Address { segment: file.first, block });
        if let Some(plain) =
            address.filter(|&it| !self.recent.is_tail(it)).and_then(|it| self.recent.block(it))
        {
            return Bytes::copy_from_slice(plain);
        }
        let stored = self.catalog.get(file).filter(|stored| stored.local.is_some());
        let on_disk = || leftovers::copy(&self.shared.folder, stored, piece);
        let copy = match stored {
            Some(_) => on_disk(),
            None if FileKind::RUNS.contains(&file.kind) => None,
            None if file.end > self.catalog.progress.sealed => on_disk(),
            // A peer that lags may need it in order to apply the command that says where it is
            // archived. It will ask again.
            None => self.cold(Query::Copy(piece), false, move |past| past.copy(piece)).ok(),
        };
        copy.unwrap_or_default()
    }

    fn copy_part(&self, piece: Piece, range: std::ops::Range<u32>) -> (u32, Bytes) {
        let within = |length: u32| range.start.min(range.end).min(length)..range.end.min(length);
        let stored = self.catalog.get(piece.file).filter(|it| it.local.is_some());
        if let Some(stored) = stored.filter(|_| piece.block.is_none())
            && let Some(table) = stored.contents_extent()
        {
            let part = within(table.length);
            let (offset, length) = (table.offset + u64::from(part.start), part.end - part.start);
            let read = stored.read(hopwire_model::Extent { offset, length, ..table });
            return read.map(|bytes| (table.length, bytes)).unwrap_or_default();
        }
        let whole = self.copy(piece);
        let part = within(whole.len() as u32);
        (whole.len() as u32, whole.slice(part.start as usize..part.end as usize))
    }

    fn take_copy(&mut self, peer: u8, piece: Piece, bytes: Bytes) -> StoreResult<()> {
        self.shared.post(Task::Copies(peer, vec![(piece, bytes)]));
        Ok(())
    }
}
