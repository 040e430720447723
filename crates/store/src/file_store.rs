//! The archive as the replica's thread uses it. Calls here only read files and fill memory; the
//! saver does the writing.

mod repairs;
mod transfers;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::mem;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hopwire_model::{
    Archive, Change, Checkpoint, Checkpoints, Chunk, Damage, Entry, Gathering, HistoryId,
    LogPosition, ObjectId, Part, ReceiptKey, Record, Repairs, Seq, StoreError, StoreResult,
    Stretch, Time, Version,
};

use self::transfers::Received;
use crate::chain::{self, Chain, Linked, Stored};
use crate::changes::Changes;
use crate::export::{Export, Piece};
use crate::heads::Heads;
use crate::history::{History, Kind};
use crate::index::Shelf;
use crate::log::Segments;
use crate::lost_keys::{LostKeys, Question};
use crate::manifest::Manifest;
use crate::repair::Findings;
use crate::saver::{Job, Report, Saver};
use crate::saver_link::SaverLink;
use crate::scan::{Groups, Scan};
use crate::scanner::Scanner;
use crate::snapshot::Snapshot;
use crate::{Options, Owner};

/// The indexes get one part in this many of the cache, and heads the rest.
const INDEX_CACHE_SHARE: usize = 8;

pub struct FileStore {
    options: Options,
    live: Live,
    exports: BTreeMap<u8, Export>,
    /// The number of the chunk that the import under way needs next.
    next_chunk: Option<u64>,
    received: Received,
    /// What its indexes need of a peer's.
    questions: Vec<Question>,
    /// The latest that it has been asked, each with its answer once the saver has found that.
    answers: Vec<(Question, Option<LostKeys>)>,
    saver: SaverLink,
    /// Started by the first scan.
    scanner: Option<Scanner>,
    findings: Findings,
    log: Segments,
}

/// The last durable checkpoint, and all that has happened since.
struct Live {
    durable: Arc<Snapshot>,
    history: History,
    heads: Heads,
    /// What the indexes on disk do not know: the changes since the last checkpoint was begun, and
    /// those in it while it is being saved.
    changes: Changes,
    saving: Option<Arc<Changes>>,
}

impl Live {
    fn new(durable: Arc<Snapshot>, options: &Options) -> Self {
        let end = durable.manifest.history.end.bytes;
        Self {
            history: History::new(
                durable.files.clone(),
                durable.manifest.history,
                options.block_bytes,
            ),
            heads: Heads::new(options.cache_bytes - options.cache_bytes / INDEX_CACHE_SHARE, end),
            changes: Changes {
                newest_record: durable.manifest.newest_record,
                ..Changes::default()
            },
            saving: None,
            durable,
        }
    }

    /// The object's last entry, which is in `self.heads` afterwards.
    fn head(&mut self, object: &ObjectId) -> StoreResult<Option<Linked>> {
        match self.heads.get(object) {
            Some(stored) => stored.decode(&self.history, object).map(Some),
            None => self.head_from_disk(object),
        }
    }

    fn head_from_disk(&mut self, object: &ObjectId) -> StoreResult<Option<Linked>> {
        let Some(offset) = self.durable.heads.get(object.as_str().as_bytes())? else {
            return Ok(None);
        };
        let stored = Stored { offset, body: &self.history.read(offset)? };
        let head = stored.decode(&self.history, object)?;
        self.heads.insert(object, stored, head.entry.change == Change::Destroyed);
        Ok(Some(head))
    }

    /// Newest first.
    fn unindexed(&self) -> impl Iterator<Item = &Changes> {
        [&self.changes].into_iter().chain(self.saving.as_deref())
    }

    fn receipt_offset(&self, key: ReceiptKey) -> StoreResult<Option<u64>> {
        match self.unindexed().find_map(|changes| changes.receipts.get(&key)) {
            Some(&offset) => Ok(Some(offset)),
            None => self.durable.receipts.get(&key.0),
        }
    }
}

impl FileStore {
    pub(crate) fn create(data: &Path, owner: Owner) -> StoreResult<()> {
        Manifest { owner, ..Manifest::default() }.save(data)
    }

    pub(crate) fn open(
        data: PathBuf,
        manifest: Manifest,
        options: &Options,
        log: Segments,
        lock: Arc<File>,
        mut found: Vec<Damage>,
    ) -> StoreResult<Self> {
        let mut shelf = Shelf::new(&data, options.cache_bytes / INDEX_CACHE_SHARE);
        shelf.room = options.room.clone();
        let snapshot = Arc::new(Snapshot::open(&shelf, manifest, options, &mut found)?);
        snapshot.delete_the_rest(&shelf)?;
        let (from, its_options, its_log) = (snapshot.clone(), options.clone(), log.clone());
        let saver = move |reports| Saver::new(data, shelf, &from, its_options, its_log, reports);
        let mut store = Self {
            options: options.clone(),
            live: Live::new(snapshot, options),
            exports: BTreeMap::new(),
            next_chunk: None,
            received: Received::default(),
            questions: Vec::new(),
            answers: Vec::new(),
            saver: SaverLink::start(saver, options.room.clone(), lock)?,
            scanner: None,
            findings: Findings::default(),
            log,
        };
        found.into_iter().try_for_each(|damage| store.repair(damage))?;
        Ok(store)
    }

    /// Gathers a stretch on this thread, for a caller with nothing else to do.
    pub fn stretch(&self, gathering: Gathering) -> StoreResult<Stretch> {
        Scan::new(&self.live.history, gathering).run(&mut Groups::default())
    }

    fn write_full_block(&mut self) -> StoreResult<()> {
        if self.live.history.has_full_block() {
            self.write_block()?;
            self.take_reports()?;
        }
        Ok(())
    }

    fn write_block(&mut self) -> StoreResult<()> {
        self.live.history.seal().map_or(Ok(()), |block| self.saver.send(Job::Write(block)))
    }

    fn take_reports(&mut self) -> StoreResult<()> {
        while let Some(report) = self.saver.poll()? {
            self.take_report(report)?;
        }
        Ok(())
    }

    fn take_report(&mut self, report: Report) -> StoreResult<()> {
        let live = &mut self.live;
        match report {
            Report::Written(end) => live.history.note_written(end),
            Report::Checkpointed(snapshot) => {
                live.heads.note_indexed(snapshot.manifest.history.end.bytes);
                self.saver.discard((mem::replace(&mut live.durable, snapshot), live.saving.take()));
            }
            Report::Imported(snapshot) => {
                self.saver.discard(mem::replace(live, Live::new(snapshot, &self.options)));
            }
            Report::SavedAgain(snapshot) => {
                self.saver.discard(mem::replace(&mut live.durable, snapshot));
            }
            Report::Found(damage) => self.repair(damage)?,
            Report::Waiting { part, wanted, is_stuck } => {
                // Its job may have crossed a report that it was repaired, and it asks for others too.
                self.findings.add(live.history.files().damage(part));
                self.findings.note_waiting(part, wanted, is_stuck);
            }
            Report::Repaired(repaired) => self.findings.note_repaired(repaired),
            Report::Asking(questions) => self.questions = questions,
            Report::Searched(question, keys) => {
                self.answers.retain(|(asked, _)| *asked != question);
                self.answers.extend(keys.map(|keys| (question, Some(keys))));
            }
            Report::Scrubbed => self.findings.health.scrubs += 1,
            Report::Stopped(error) => return Err(error),
        }
        Ok(())
    }
}

impl Archive for FileStore {
    fn head(&mut self, object: &ObjectId) -> StoreResult<Option<Entry>> {
        Ok(self.live.head(object)?.map(|head| head.entry))
    }

    fn version(&mut self, object: &ObjectId) -> StoreResult<Version> {
        match self.live.heads.get(object) {
            Some(stored) => stored.version(&self.live.history),
            None => Ok(self
                .live
                .head_from_disk(object)?
                .map(|head| head.entry.version)
                .unwrap_or_default()),
        }
    }

    fn anticipate(&self, objects: &[&ObjectId]) {
        self.live.heads.anticipate(objects);
    }

    fn entry_at(&mut self, object: &ObjectId, cut: HistoryId) -> StoreResult<Option<Entry>> {
        let Some(head) = self.live.head(object)? else { return Ok(None) };
        Chain { history: &self.live.history, object }.entry_at(head, cut)
    }

    fn bytes_loaded(&self) -> u64 {
        self.live.history.bytes_read()
    }

    fn entries(&mut self, object: &ObjectId, after: Seq, limit: usize) -> StoreResult<Vec<Entry>> {
        let Some(head) = self.live.head(object)? else { return Ok(Vec::new()) };
        Chain { history: &self.live.history, object }.entries(head, after, limit)
    }

    fn append(&mut self, object: &ObjectId, entry: Entry) -> StoreResult<()> {
        let live = &mut self.live;
        if entry.seq > Seq(1) && live.heads.get(object).is_none() {
            live.head(object)?;
        }
        let stored = chain::append(&mut live.history, object, live.heads.get(object), &entry)?;
        live.changes.appended.push(object, stored.offset);
        live.heads.insert(object, stored, entry.change == Change::Destroyed);
        self.write_full_block()
    }

    fn receipt(&mut self, key: ReceiptKey) -> StoreResult<Option<(HistoryId, Record)>> {
        let Some(offset) = self.live.receipt_offset(key)? else { return Ok(None) };
        let history = &self.live.history;
        let (id, record): (HistoryId, Record) =
            history.decode(Kind::Record, offset, &history.read(offset)?)?;
        if record.call.receipt_key() != key {
            return Err(history.bad_frame(offset));
        }
        // Judged here, and not by when runs happen to be deleted, so that all replicas agree.
        let is_kept = id.time >= self.live.changes.expired_before;
        Ok(is_kept.then_some((id, record)))
    }

    fn record(&mut self, key: ReceiptKey, id: HistoryId, record: &Record) -> StoreResult<()> {
        let live = &mut self.live;
        debug_assert_eq!(key, record.call.receipt_key(), "an import finds keys by their calls");
        live.changes.note_record(key, id, live.history.end());
        live.history.append(Kind::Record, id, &(id, record));
        self.write_full_block()
    }

    fn expire_receipts(&mut self, time: Time) {
        self.live.changes.expired_before = time;
    }

    fn begin_stretch(&mut self, gathering: Gathering) -> StoreResult<()> {
        let scanner = self.scanner.take().map_or_else(Scanner::start, Ok)?;
        self.scanner.insert(scanner).begin(Scan::new(&self.live.history, gathering))
    }

    fn poll_stretch(&mut self) -> StoreResult<Option<Stretch>> {
        self.scanner.as_ref().map_or(Ok(None), Scanner::poll)
    }

    fn objects(&mut self, after: &str, limit: usize) -> StoreResult<Vec<ObjectId>> {
        let (live, mut ids) = (&self.live, BTreeSet::new());
        for changes in live.unindexed() {
            ids.extend(changes.appended.objects(after, limit));
        }
        for run in &live.durable.heads.0 {
            ids.extend(run.objects(after, limit)?);
        }
        Ok(ids.into_iter().take(limit).collect())
    }
}

impl Checkpoints for FileStore {
    fn begin_checkpoint(&mut self, checkpoint: Checkpoint) -> StoreResult<()> {
        self.take_reports()?;
        self.write_block()?;
        let live = &mut self.live;
        assert!(live.saving.is_none(), "one checkpoint is saved at a time");
        let changes = live.saving.insert(Arc::new(live.changes.take())).clone();
        self.saver.send(Job::Checkpoint(checkpoint, changes))
    }

    fn checkpointed(&mut self) -> StoreResult<LogPosition> {
        self.take_reports()?;
        Ok(self.live.durable.position())
    }

    fn archived(&self) -> u64 {
        self.live.durable.manifest.history.end.bytes
    }

    fn received(&self) -> u64 {
        self.received.end.bytes.max(self.archived())
    }

    fn checkpoint_bytes(&self) -> u64 {
        self.live.durable.manifest.checkpoint.as_ref().map_or(0, |it| it.memory.len() as u64)
    }

    fn begin_export(&mut self, peer: u8, archived: u64) -> StoreResult<LogPosition> {
        let position = self.checkpointed()?;
        self.end_export(peer);
        let export = Export::new(&self.live.durable, archived, self.options.block_bytes);
        self.exports.extend(export.map(|export| (peer, export)));
        Ok(position)
    }

    fn export(&mut self, peer: u8, number: u64) -> StoreResult<Option<Chunk>> {
        self.next_of_export(peer, number)
    }

    fn end_export(&mut self, peer: u8) {
        self.exports.remove(&peer);
    }

    fn may_import(&mut self, number: u64, chunk: &Chunk, has_unapplied_log: bool) -> bool {
        let Ok(Piece::Block(carried)) = Piece::from_chunk(number, chunk) else { return true };
        self.can_place(number, &carried) && (carried.lost.is_none() || !has_unapplied_log)
    }

    fn import(&mut self, number: u64, chunk: &Chunk) -> StoreResult<()> {
        let piece = Piece::from_chunk(number, chunk)?;
        if number > 0 && self.next_chunk != Some(number) {
            return Err(StoreError::damaged(
                Part::Other,
                format!("chunk {number} came out of turn"),
            ));
        }
        self.next_chunk = Some(number + 1);
        self.pass_on(number, piece)
    }

    fn finish_import(&mut self) -> StoreResult<Checkpoint> {
        self.next_chunk.take().expect("an import is finished only after its chunks");
        self.received = Received::default();
        self.saver.send(Job::FinishImport)?;
        let mut is_done = false;
        while !is_done {
            let report = self.saver.wait()?;
            is_done = matches!(report, Report::Imported(_));
            self.take_report(report)?;
        }
        Ok(self.live.durable.manifest.checkpoint.clone().expect("an import saves one"))
    }
}
