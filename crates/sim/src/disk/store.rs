//! A [`hopwire_model::Store`] in memory. It insists on every condition that the traits set for
//! their caller. The replica holds one handle to it, and the machine another.

use std::cell::{Ref, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use hopwire_controller::Receipt;
use hopwire_model::encoding::{decode, encode};
use hopwire_model::{
    Archive, Checkpoint, Checkpoints, Chunk, Damage, Entry, Gathering, Health, HistoryCopy,
    HistoryId, LogPosition, ObjectId, Part, REPLICAS, ReceiptKey, Record, Repairs, Seq, Shared,
    StoreResult, Stretch, Time, Version,
};

use super::archive::{Addition, Contents};
use super::rot::{Rot, damage_at};

/// A checkpoint, with the archive as it then was.
pub struct Snapshot {
    pub checkpoint: Checkpoint,
    additions: Vec<Addition>,
}

#[derive(Clone)]
pub struct MemoryStore(Rc<RefCell<Inner>>);

#[derive(Default)]
struct Inner {
    contents: Contents,
    durable: Option<Rc<Snapshot>>,
    saving: Option<Rc<Snapshot>>,
    expired_before: Time,
    chunk_bytes: usize,
    exports: [Bytes; REPLICAS as usize],
    imported: Vec<Chunk>,
    /// What each export leaves out.
    exports_from: [usize; REPLICAS as usize],
    stretches: VecDeque<StoreResult<Stretch>>,
    rot: Rot,
}

impl MemoryStore {
    pub fn open(durable: Option<Rc<Snapshot>>, rot: &BTreeSet<usize>, chunk_bytes: usize) -> Self {
        let contents = Contents::of(durable.as_ref().map_or(&[], |saved| &saved.additions));
        let mut inner = Inner { durable, chunk_bytes, ..Inner::default() };
        inner.rot.places = rot.range(..contents.additions.len()).copied().collect();
        Self(Rc::new(RefCell::new(Inner { contents, ..inner })))
    }

    pub(super) fn contents(&self) -> Ref<'_, Contents> {
        Ref::map(self.0.borrow(), |inner| &inner.contents)
    }

    /// The object as it was `age` entries before its last.
    pub fn past_version(&self, object: &ObjectId, age: usize) -> Option<Version> {
        Some(self.contents().history(object).iter().nth_back(age)?.version.clone())
    }

    pub fn has_receipt(&self, key: ReceiptKey) -> bool {
        self.contents().records.contains_key(&key)
    }

    fn unexpired(&self, key: ReceiptKey) -> Option<(HistoryId, Record)> {
        let inner = self.0.borrow();
        let (id, record) = inner.contents.records.get(&key)?;
        (id.time >= inner.expired_before).then(|| (*id, Record::clone(record)))
    }

    /// The receipts among the additions from `seen` on, which then counts them too.
    pub fn receipts_beyond(&self, seen: &mut usize) -> Vec<(ReceiptKey, Receipt)> {
        let contents = self.contents();
        let new = contents.additions.get(*seen..).unwrap_or_default();
        *seen += new.len();
        let receipt = |addition: &Addition| match addition {
            Addition::Record(key, id, record) => {
                Some((*key, Receipt { history_id: *id, record: Record::clone(record) }))
            }
            Addition::Entry(..) => None,
        };
        new.iter().filter_map(receipt).collect()
    }

    pub fn durable(&self) -> Option<Rc<Snapshot>> {
        self.0.borrow().durable.clone()
    }

    pub fn durable_length(&self) -> usize {
        self.archived() as usize
    }

    pub fn rotted(&self) -> BTreeSet<usize> {
        self.0.borrow().rot.places.clone()
    }

    pub fn rot_history(&self, place: usize, is_noticed: bool) {
        assert!(place < self.durable_length());
        let rot = &mut self.0.borrow_mut().rot;
        rot.places.insert(place);
        if is_noticed {
            rot.note(damage_at(place));
        }
    }

    pub fn rot_log(&self) {
        let rot = &mut self.0.borrow_mut().rot;
        rot.note(Damage { part: Part::Log(rot.health.found), what: "the log has rotted".into() });
    }

    fn check(&self, is_read: impl Fn(&Addition) -> bool) -> StoreResult<()> {
        self.0.borrow().rot.check(&self.contents().additions, is_read)
    }

    /// Copies of some entries of `object`, unless one of them has rotted.
    fn read<'a>(
        &self,
        object: &ObjectId,
        entries: impl IntoIterator<Item = &'a Rc<Entry>>,
    ) -> StoreResult<Vec<Entry>> {
        let read = |entry: &Rc<Entry>| {
            self.check(
                |it| matches!(it, Addition::Entry(o, e) if o == object && e.seq == entry.seq),
            )?;
            Ok(Entry::clone(entry))
        };
        entries.into_iter().map(read).collect()
    }

    pub fn is_saving(&self) -> bool {
        self.0.borrow().saving.is_some()
    }

    pub fn finish_saving(&self) {
        let inner = &mut *self.0.borrow_mut();
        inner.durable = inner.saving.take().or(inner.durable.take());
    }

    pub fn is_exporting(&self) -> bool {
        self.0.borrow().exports.iter().any(|export| !export.is_empty())
    }
}

impl Archive for MemoryStore {
    fn head(&mut self, object: &ObjectId) -> StoreResult<Option<Entry>> {
        Ok(self.read(object, self.contents().history(object).last())?.pop())
    }

    fn entry_at(&mut self, object: &ObjectId, cut: HistoryId) -> StoreResult<Option<Entry>> {
        let contents = self.contents();
        let entry = contents.history(object).iter().rfind(|entry| entry.history_id <= cut);
        Ok(self.read(object, entry)?.pop())
    }

    fn entries(&mut self, object: &ObjectId, after: Seq, limit: usize) -> StoreResult<Vec<Entry>> {
        let contents = self.contents();
        let page = contents.history(object).iter().skip(after.0 as usize).take(limit);
        self.read(object, page)
    }

    fn append(&mut self, object: &ObjectId, entry: Entry) -> StoreResult<()> {
        self.head(object)?;
        self.0.borrow_mut().contents.add(Addition::Entry(object.clone(), Rc::new(entry)));
        Ok(())
    }

    fn receipt(&mut self, key: ReceiptKey) -> StoreResult<Option<(HistoryId, Record)>> {
        self.check(|it| matches!(it, Addition::Record(rotted, ..) if *rotted == key))?;
        Ok(self.unexpired(key))
    }

    fn record(&mut self, key: ReceiptKey, id: HistoryId, record: &Record) -> StoreResult<()> {
        let earlier = self.unexpired(key);
        assert!(earlier.is_none(), "a request was settled twice: {earlier:?} and {id}");
        assert!(id.time >= self.0.borrow().expired_before, "the receipt of {id} is born expired");
        self.0.borrow_mut().contents.add(Addition::Record(key, id, Rc::new(record.clone())));
        Ok(())
    }

    fn expire_receipts(&mut self, time: Time) {
        let before = std::mem::replace(&mut self.0.borrow_mut().expired_before, time);
        assert!(before <= time, "expired receipts came back");
    }

    fn begin_stretch(&mut self, mut gathering: Gathering) -> StoreResult<()> {
        for item in self.contents().additions.iter().map(Addition::item) {
            gathering.offer(item.history_id(), &[&encode(&item)]);
        }
        let stretch = self.check(|_| true).map(|()| gathering.finish());
        self.0.borrow_mut().stretches.push_back(stretch);
        Ok(())
    }

    fn poll_stretch(&mut self) -> StoreResult<Option<Stretch>> {
        self.0.borrow_mut().stretches.pop_front().transpose()
    }

    fn objects(&mut self, after: &str, limit: usize) -> StoreResult<Vec<ObjectId>> {
        let contents = self.contents();
        let above = contents.histories.keys().filter(|object| object.as_str() > after);
        Ok(above.take(limit).cloned().collect())
    }
}

impl Checkpoints for MemoryStore {
    fn begin_checkpoint(&mut self, checkpoint: Checkpoint) -> StoreResult<()> {
        assert!(checkpoint.position > self.checkpointed()?, "a checkpoint went back");
        let inner = &mut *self.0.borrow_mut();
        let snapshot = Snapshot { checkpoint, additions: inner.contents.additions.clone() };
        assert!(inner.saving.replace(Rc::new(snapshot)).is_none(), "two checkpoints at once");
        Ok(())
    }

    fn checkpointed(&mut self) -> StoreResult<LogPosition> {
        Ok(self.durable().map(|snapshot| snapshot.checkpoint.position).unwrap_or_default())
    }

    fn archived(&self) -> u64 {
        self.durable().map_or(0, |snapshot| snapshot.additions.len() as u64)
    }

    fn begin_export(&mut self, peer: u8, archived: u64) -> StoreResult<LogPosition> {
        let left_out = archived.min(self.archived()) as usize;
        let difference = |snapshot: Rc<Snapshot>| {
            encode(&(&snapshot.checkpoint, left_out, &snapshot.additions[left_out..]))
        };
        let encoded = self.durable().map(difference).unwrap_or_default();
        self.0.borrow_mut().exports[usize::from(peer)] = encoded.into();
        self.0.borrow_mut().exports_from[usize::from(peer)] = left_out;
        self.checkpointed()
    }

    fn export(&mut self, peer: u8, number: u64) -> StoreResult<Option<Chunk>> {
        let inner = &mut *self.0.borrow_mut();
        if let Some(&place) = inner.rot.places.range(inner.exports_from[usize::from(peer)]..).next()
        {
            inner.rot.note(damage_at(place));
            return Ok(None);
        }
        let whole = &inner.exports[usize::from(peer)];
        let start = number as usize * inner.chunk_bytes;
        let end = whole.len().min(start + inner.chunk_bytes);
        let chunk = || Chunk { data: whole.slice(start..end), is_last: end == whole.len() };
        Ok((start < end).then(chunk))
    }

    fn end_export(&mut self, peer: u8) {
        self.0.borrow_mut().exports[usize::from(peer)].clear();
    }

    fn import(&mut self, number: u64, chunk: &Chunk) -> StoreResult<()> {
        let imported = &mut self.0.borrow_mut().imported;
        if number == 0 {
            imported.clear();
        }
        assert_eq!(number, imported.len() as u64, "chunks out of order");
        imported.push(chunk.clone());
        Ok(())
    }

    fn finish_import(&mut self) -> StoreResult<Checkpoint> {
        let inner = &mut *self.0.borrow_mut();
        let whole: Vec<u8> = inner.imported.drain(..).flat_map(|chunk| chunk.data).collect();
        let (checkpoint, left_out, sent): (_, usize, Vec<_>) =
            decode(&whole).expect("the chunks of one transfer");
        let own = inner.durable.as_ref().map_or(&[][..], |snapshot| &snapshot.additions);
        let kept = own.get(..left_out).expect("a snapshot left out what this replica lacks");
        let snapshot = Rc::new(Snapshot { checkpoint, additions: [kept, &sent].concat() });
        (inner.contents, inner.expired_before) = (Contents::of(&snapshot.additions), Time(0));
        (inner.durable, inner.saving) = (Some(snapshot.clone()), None);
        Ok(snapshot.checkpoint.clone())
    }
}

impl Repairs for MemoryStore {
    fn repair(&mut self, damage: Damage) -> StoreResult<()> {
        self.0.borrow_mut().rot.note(damage);
        Ok(())
    }

    fn poll_repairs(&mut self) -> StoreResult<()> {
        self.0.borrow_mut().rot.poll();
        Ok(())
    }

    fn health(&self) -> Health {
        self.0.borrow().rot.health.clone()
    }

    fn copy(&self, range: Range<u64>) -> HistoryCopy {
        let all = &self.contents().additions;
        let bytes = self.0.borrow().rot.copy(all, range.start as usize);
        HistoryCopy { bytes, applied: all.len() as u64, ..HistoryCopy::default() }
    }

    fn take_copy(
        &mut self,
        _: u8,
        range: Range<u64>,
        copy: HistoryCopy,
        shared: Shared,
    ) -> StoreResult<()> {
        let inner = &mut *self.0.borrow_mut();
        let bytes = if shared == Shared::Nothing { &[][..] } else { &copy.bytes };
        inner.rot.take_copy(&inner.contents.additions, range, bytes);
        Ok(())
    }
}
