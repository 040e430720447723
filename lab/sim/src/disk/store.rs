//! The real store, with every answer held against the [`Chronicle`], and its caller held to every
//! condition that the traits set. The replica has one handle to it, and the machine another.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use hopwire_model::encoding::encode;
use hopwire_model::{
    Archived, Archiving, Birth, Checkpoint, Checkpoints, Chunk, Claim, Compress, Damage,
    EncodedRecord, Entry, FileId, Gathering, Health, HistoryId, HistoryStore, KeyRange, LogEntry,
    LogPosition, Moment, ObjectId, Piece, ReceiptKey, Record, Repairs, ReplicaId, RequestKey, Seq,
    SharedHeads, Split, Splitting, StoreError, StoreResult, Stretch, Time, Upkeep, Version,
};
use hopwire_storage::{FileStore, Options, Storage};

use super::chronicle::{Addition, Chronicle};

#[derive(Clone)]
pub struct CheckedStore {
    real: Rc<RefCell<FileStore>>,
    expected: Rc<RefCell<Expected>>,
    has_news: Arc<AtomicBool>,
}

struct Expected {
    chronicle: Rc<RefCell<Chronicle>>,
    /// How much of the chronicle the store holds.
    length: usize,
    expired_before: Time,
    /// Of dated ids.
    window: Option<Duration>,
    /// The last checkpoint that was begun, found or imported.
    checkpoint: LogPosition,
    exports: BTreeSet<ReplicaId>,
    reads_deferred: u64,
    /// Each with the length when it was begun.
    stretches: BTreeMap<u64, (Gathering, usize)>,
}

impl CheckedStore {
    pub(crate) fn open(
        storage: &Storage,
        dir: &Path,
        chronicle: Rc<RefCell<Chronicle>>,
    ) -> (Self, Option<Checkpoint>) {
        let has_news = Arc::new(AtomicBool::new(false));
        let flag = has_news.clone();
        let (real, checkpoint) =
            storage.open(dir, move || flag.store(true, Relaxed)).expect("a sound disk");
        let expected = Expected {
            chronicle,
            length: 0,
            expired_before: Time::default(),
            window: storage.options().dated_id_window,
            checkpoint: LogPosition::default(),
            exports: BTreeSet::new(),
            reads_deferred: 0,
            stretches: BTreeMap::new(),
        };
        let store =
            Self { real: Rc::new(real.into()), expected: Rc::new(expected.into()), has_news };
        checkpoint.iter().for_each(|checkpoint| store.become_checkpoint(checkpoint.position));
        (store, checkpoint)
    }

    /// An empty one with a disk and a chronicle to itself. Nothing runs its jobs.
    pub fn alone() -> Self {
        let options = Options { memory_bytes: 1 << 20, ..Options::default() };
        let storage = Storage::new(hopwire_disk::Disk::new().file_system(), options);
        Self::open(&storage, Path::new("/store"), Rc::default()).0
    }

    /// Whether the store has woken its replica since this was last asked.
    pub fn take_news(&self) -> bool {
        self.has_news.swap(false, Relaxed)
    }

    /// Whether it lacks something that another replica has applied.
    pub fn lags(&self) -> bool {
        self.consult(|chronicle, it| it.length < chronicle.additions.len()) == Some(true)
    }

    /// The object as it was `age` entries before its last.
    pub fn past_version(&self, object: &ObjectId, age: usize) -> Option<Version> {
        self.consult(|chronicle, it| {
            Some(chronicle.history(object, it.length).nth_back(age)?.version.clone())
        })?
    }

    pub fn is_exporting(&self) -> bool {
        !self.expected.borrow().exports.is_empty()
    }

    pub fn reads_deferred(&self) -> u64 {
        self.expected.borrow().reads_deferred
    }

    pub fn real(&self) -> RefMut<'_, FileStore> {
        self.real.borrow_mut()
    }

    /// `None` if the chronicle is void.
    fn consult<T>(&self, look: impl FnOnce(&mut Chronicle, &Expected) -> T) -> Option<T> {
        let expected = self.expected.borrow();
        let mut chronicle = expected.chronicle.borrow_mut();
        (!chronicle.is_void).then(|| look(&mut chronicle, &expected))
    }

    /// A read may fail or be deferred, but may not be wrong.
    #[track_caller]
    fn check<T: PartialEq + Debug>(
        &self,
        answer: StoreResult<T>,
        right: impl FnOnce(&Chronicle, &Expected) -> T,
    ) -> StoreResult<T> {
        self.expected.borrow_mut().reads_deferred +=
            u64::from(matches!(answer, Err(StoreError::Pending)));
        let answer = answer?;
        if let Some(right) = self.consult(|chronicle, it| right(chronicle, it)) {
            assert_eq!(answer, right, "the store gave a wrong answer");
        }
        Ok(answer)
    }

    fn add(&self, addition: impl FnOnce(&Chronicle, &Expected) -> Addition) {
        self.consult(|chronicle, it| chronicle.add(it.length, addition(chronicle, it)));
        self.expected.borrow_mut().length += 1;
    }

    fn become_checkpoint(&self, position: LogPosition) {
        let length = self.consult(|chronicle, _| chronicle.checkpoints[&position]).unwrap_or(0);
        let expected = &mut *self.expected.borrow_mut();
        (expected.length, expected.checkpoint, expected.expired_before) =
            (length, position, Time(0));
    }
}

impl Expected {
    fn receipt<'a>(
        &self,
        chronicle: &'a Chronicle,
        key: ReceiptKey,
    ) -> Option<(HistoryId, &'a Record)> {
        let newest = chronicle.record(key, self.length);
        newest.filter(|(id, record)| record.send.is_undated || id.time >= self.expired_before)
    }

    /// Only a dated id that was destroyed, and only after a commit beyond its window.
    fn may_forget(&self, chronicle: &Chronicle, object: &ObjectId) -> bool {
        let Some(creatable) = self.window.and_then(|it| object.creatable(it)) else { return false };
        self.head(chronicle, object).is_some_and(|head| head.version.is_destroyed())
            && chronicle.newest_commit(self.length) > *creatable.end()
    }

    fn head<'a>(&self, chronicle: &'a Chronicle, object: &ObjectId) -> Option<&'a Entry> {
        chronicle.history(object, self.length).next_back()
    }
}

impl HistoryStore for CheckedStore {
    fn head(&mut self, object: &ObjectId) -> StoreResult<Option<Entry>> {
        self.check(self.real().head(object), |chronicle, it| it.head(chronicle, object).cloned())
    }

    fn version(&mut self, object: &ObjectId) -> StoreResult<Version> {
        let shared = self.real().shared_heads().and_then(|heads| heads.version(object));
        let version = self.real().version(object);
        if let (Some(shared), Ok(version)) = (&shared, &version) {
            assert_eq!(shared, version, "other threads are shown another version of {object}");
        }
        let says_unborn = version.as_ref().is_ok_and(|it| *it == Version::default());
        self.check(version, |chronicle, it| {
            let head = it.head(chronicle, object);
            let known = head.filter(|_| !(says_unborn && it.may_forget(chronicle, object)));
            known.map(|head| head.version.clone()).unwrap_or_default()
        })
    }

    fn shared_heads(&self) -> Option<Arc<dyn SharedHeads>> {
        self.real().shared_heads()
    }

    fn anticipate(&self, objects: &[&ObjectId]) {
        self.real().anticipate(objects);
    }

    fn anticipate_receipts(&self, keys: &[ReceiptKey]) {
        self.real().anticipate_receipts(keys);
    }

    fn entry_at(&mut self, object: &ObjectId, cut: HistoryId) -> StoreResult<Option<Entry>> {
        self.check(self.real().entry_at(object, cut), |chronicle, it| {
            chronicle.history(object, it.length).rfind(|entry| entry.history_id <= cut).cloned()
        })
    }

    fn living_at(&mut self, object: &ObjectId, cut: HistoryId) -> StoreResult<Option<Entry>> {
        self.check(self.real().living_at(object, cut), |chronicle, it| {
            let last = chronicle.history(object, it.length).rfind(|entry| entry.history_id <= cut);
            last.filter(|entry| entry.version.state.is_some()).cloned()
        })
    }

    fn read_for(&mut self, caller: Option<&hopwire_model::Caller>) {
        self.real().read_for(caller);
    }

    fn entries(&mut self, object: &ObjectId, after: Seq, limit: usize) -> StoreResult<Vec<Entry>> {
        self.check(self.real().entries(object, after, limit), |chronicle, it| {
            chronicle
                .history(object, it.length)
                .skip(after.0 as usize)
                .take(limit)
                .cloned()
                .collect()
        })
    }

    fn append(&mut self, object: &ObjectId, entry: Entry) -> StoreResult<()> {
        self.real().append(object, entry.clone())?;
        self.add(|_, _| Addition::Entry(object.clone(), entry.into()));
        Ok(())
    }

    fn append_claim(
        &mut self,
        claim: &Claim,
        id: HistoryId,
        request: RequestKey,
    ) -> StoreResult<u64> {
        let bytes = self.real().append_claim(claim, id, request.clone())?;
        self.add(|chronicle, it| {
            let entry = Entry::after(it.head(chronicle, &claim.object), claim, id, request);
            Addition::Entry(claim.object.clone(), entry.into())
        });
        Ok(bytes)
    }

    fn has_receipt(&mut self, key: ReceiptKey) -> StoreResult<bool> {
        self.check(self.real().has_receipt(key), |chronicle, it| {
            it.receipt(chronicle, key).is_some()
        })
    }

    fn has_ever_had_receipt(&mut self, key: ReceiptKey) -> StoreResult<bool> {
        self.check(self.real().has_ever_had_receipt(key), |chronicle, it| {
            chronicle.record(key, it.length).is_some()
        })
    }

    fn upkeep_due(&mut self, now: Moment) -> Option<Upkeep> {
        self.real().upkeep_due(now)
    }

    fn upkeep(&mut self, command: &Upkeep) -> StoreResult<()> {
        if let Upkeep::Archived(copy) = command {
            self.consult(|chronicle, _| chronicle.archived.insert(copy.name.clone()));
        }
        self.real().upkeep(command)
    }

    fn receipt(&mut self, key: ReceiptKey) -> StoreResult<Option<(HistoryId, Record)>> {
        self.check(self.real().receipt(key), |chronicle, it| {
            it.receipt(chronicle, key).map(|(id, record)| (id, record.clone()))
        })
    }

    fn record_encoded(
        &mut self,
        key: ReceiptKey,
        id: HistoryId,
        encoded: EncodedRecord,
    ) -> StoreResult<()> {
        let record = encoded.decode()?;
        self.real().record_encoded(key, id, encoded)?;
        self.add(|chronicle, it| {
            let earlier = it.receipt(chronicle, key);
            assert!(earlier.is_none(), "a request was settled twice: {earlier:?} and {id}");
            assert!(id.time >= it.expired_before, "the receipt of {id} is born expired");
            Addition::Record(key, id, record.into())
        });
        Ok(())
    }

    fn expire_receipts(&mut self, time: Time) {
        let before = std::mem::replace(&mut self.expected.borrow_mut().expired_before, time);
        assert!(before <= time, "expired receipts came back");
        self.real().expire_receipts(time);
    }

    fn begin_stretch(&mut self, gathering: Gathering) -> u64 {
        let ticket = self.real().begin_stretch(gathering.clone());
        let expected = &mut *self.expected.borrow_mut();
        expected.stretches.insert(ticket, (gathering, expected.length));
        ticket
    }

    fn take_stretch(&mut self, ticket: u64) -> StoreResult<Stretch> {
        let stretch = self.real().take_stretch(ticket);
        if let Err(StoreError::Pending) = stretch {
            return stretch;
        }
        let begun = self.expected.borrow_mut().stretches.remove(&ticket);
        let ((gathering, length), stretch) = (begun.expect("it was begun"), stretch?);
        let rows = stretch.rows().expect("a stretch decodes").into_iter();
        let sorted = |mut rows: Vec<Vec<u8>>| {
            rows.sort();
            rows
        };
        self.check(Ok(sorted(rows.map(|(_, row)| row.to_vec()).collect())), |chronicle, _| {
            let belongs = |id| gathering.wants(id, id) && id <= stretch.through;
            let additions = chronicle.additions[..length].iter();
            sorted(
                additions
                    .filter(|it| belongs(it.history_id()))
                    .map(Addition::item)
                    .filter(|item| gathering.wants_item(item))
                    .map(|item| encode(&item))
                    .collect(),
            )
        })?;
        Ok(stretch)
    }

    fn objects(
        &mut self,
        keys: KeyRange,
        after: &str,
        limit: usize,
        cut: HistoryId,
    ) -> StoreResult<Vec<ObjectId>> {
        let objects = self.real().objects(keys, after, limit, cut);
        let given = objects.clone().unwrap_or_default();
        self.check(objects, |chronicle, it| {
            let lived = |object| {
                let last = chronicle.history(object, it.length).rfind(|it| it.history_id <= cut);
                last.is_some_and(|entry| entry.version.state.is_some())
            };
            let above = chronicle.objects(it.length).filter(|object| object.as_str() > after);
            let due = above.filter(|&it| it.date().is_none() || given.contains(it) || lived(it));
            due.filter(|object| keys.contains(object.key())).take(limit).cloned().collect()
        })
    }
}

impl Checkpoints for CheckedStore {
    fn begin_checkpoint_with(
        &mut self,
        checkpoint: Checkpoint,
        compress: Compress,
    ) -> StoreResult<()> {
        let (position, durable) = (checkpoint.position, self.checkpointed()?);
        let last = std::mem::replace(&mut self.expected.borrow_mut().checkpoint, position);
        assert_eq!(durable, last, "two checkpoints at once");
        assert!(position > last, "a checkpoint went back");
        self.consult(|chronicle, it| {
            let length = *chronicle.checkpoints.entry(position).or_insert(it.length);
            assert_eq!(length, it.length, "replicas differ at {position:?}");
        });
        self.real().begin_checkpoint_with(checkpoint, compress)
    }

    fn checkpointed(&mut self) -> StoreResult<LogPosition> {
        self.real().checkpointed()
    }

    fn begin_export(&mut self, peer: ReplicaId) -> StoreResult<LogPosition> {
        self.expected.borrow_mut().exports.insert(peer);
        self.real().begin_export(peer)
    }

    fn export(&mut self, peer: ReplicaId, number: u64) -> StoreResult<Option<Chunk>> {
        self.real().export(peer, number)
    }

    fn is_export_spoiled(&self, peer: ReplicaId) -> bool {
        self.real().is_export_spoiled(peer)
    }

    fn end_export(&mut self, peer: ReplicaId) {
        self.expected.borrow_mut().exports.remove(&peer);
        self.real().end_export(peer);
    }

    fn has_hole_ahead(&self, number: u64, chunk: &Chunk) -> bool {
        self.real().has_hole_ahead(number, chunk)
    }

    fn keep_entries(&mut self, entries: &[&LogEntry]) -> StoreResult<()> {
        self.real().keep_entries(entries)
    }

    fn import(&mut self, number: u64, chunk: &Chunk) -> StoreResult<u64> {
        self.real().import(number, chunk)
    }

    fn finish_import(&mut self) -> StoreResult<Checkpoint> {
        self.real().finish_import().inspect(|it| self.become_checkpoint(it.position))
    }
}

impl Splitting for CheckedStore {
    fn prepare_split(&mut self) -> bool {
        self.real().prepare_split()
    }

    fn split(&mut self, split: Split, first: Option<Checkpoint>) -> StoreResult<()> {
        let position = first.as_ref().map(|checkpoint| checkpoint.position);
        self.real().split(split, first)?;
        let expected = self.expected.borrow();
        expected.chronicle.borrow_mut().split(expected.length, split, position);
        Ok(())
    }

    fn take_birth(&mut self) -> Option<Birth> {
        self.real().take_birth()
    }
}

impl Repairs for CheckedStore {
    fn repair(&mut self, damage: Damage) -> StoreResult<()> {
        self.real().repair(damage)
    }

    fn poll_repairs(&mut self) -> StoreResult<()> {
        self.real().poll_repairs()
    }

    fn health(&self) -> Health {
        let health = self.real().health();
        self.consult(|_, _| assert_eq!(health.diverged_at, None, "replicas' segments differ"));
        health
    }

    fn copy(&self, piece: Piece) -> Bytes {
        self.real().copy(piece)
    }

    fn copy_part(&self, piece: Piece, range: std::ops::Range<u32>) -> (u32, Bytes) {
        self.real().copy_part(piece, range)
    }

    fn take_copy(&mut self, peer: u8, piece: Piece, bytes: Bytes) -> StoreResult<()> {
        self.real().take_copy(peer, piece, bytes)
    }
}

impl Archiving for CheckedStore {
    fn unarchived(&self, limit: usize) -> Vec<FileId> {
        self.real().unarchived(limit)
    }

    fn upload(&mut self, file: FileId, name: &str) -> StoreResult<Archived> {
        self.real().upload(file, name)
    }

    fn verify(&mut self, copy: &Archived) -> StoreResult<bool> {
        self.real().verify(copy)
    }

    fn probe_receipts(&mut self, round: u64) -> StoreResult<()> {
        self.real().probe_receipts(round)
    }

    fn probe_past(&mut self, cut: HistoryId, round: u64) -> StoreResult<()> {
        self.real().probe_past(cut, round)
    }

    fn drop_failure(&self) -> Option<String> {
        self.real().drop_failure()
    }
}
