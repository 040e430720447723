//! A stopped replica's history: its store, and what its log adds to that, which stays in memory.

use std::fs;
use std::sync::Arc;

use foldhash::HashMap;
use hopwire_backup::Id;
use hopwire_model::encoding::decode;
use hopwire_model::{
    Claim, EncodedRecord, Entry, Gathering, HistoryId, HistoryStore, Item, KeyRange, Moment,
    ObjectId, ReceiptKey, Record, RequestKey, Seq, StoreResult, Stretch, Time, Upkeep,
};

use super::store::Store;
use crate::disks::{History, Pages, head};
use crate::terms::{history_id, id_of};
use crate::{Error, Result};

const PAGE_BYTES: usize = 2 << 20;
/// About how much smaller history is on a disk.
const COMPRESSION: u64 = 3;

#[derive(Clone)]
pub struct Extended {
    store: Arc<Store>,
    heads: HashMap<ObjectId, Entry>,
    added: Vec<Item>,
}

/// The part of one that has some keys.
#[derive(Clone)]
pub struct Part {
    store: Arc<Store>,
    keys: KeyRange,
    /// It gives nothing above this.
    end: HistoryId,
    /// In identifier order.
    added: Arc<[Item]>,
}

impl Extended {
    pub fn new(store: Arc<Store>) -> Self {
        Self { store, heads: HashMap::default(), added: Vec::new() }
    }

    pub fn part(&self, keys: KeyRange, end: Id) -> Part {
        let own = self.added.iter().filter(|item| keys.contains(item.object().key()));
        let mut added = Vec::from_iter(own.cloned());
        added.sort_by_key(Item::history_id);
        Part { store: self.store.clone(), keys, end: history_id(end), added: added.into() }
    }
}

impl Part {
    /// How far all that lies above `after` can be read, before a block that no sibling could repair.
    pub fn readable_through(mut self, mut after: Id) -> Result<Id> {
        if self.store.is_sound() {
            return Ok(Id::MAX);
        }
        while let Some(through) = self.end_of_page(after)? {
            if through == Id::MAX {
                return Ok(Id::MAX);
            }
            after = through;
        }
        // A page that ends below the bad block does not read it.
        let (mut readable, mut unreadable) = (after.time(), u64::MAX);
        while unreadable - readable > 1 {
            let middle = readable.midpoint(unreadable);
            self.end = HistoryId::cut_at(Time(middle));
            match self.end_of_page(after)? {
                Some(through) => (readable, after) = (middle, through),
                None => unreadable = middle,
            }
        }
        Ok(after)
    }

    /// `None` if the page needs a damaged block.
    fn end_of_page(&self, after: Id) -> Result<Option<Id>> {
        match self.page(history_id(after)) {
            Ok((_, through)) => Ok(Some(id_of(through))),
            Err(error) if error.is_damage() => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// And where it ends.
    fn page(&self, after: HistoryId) -> Result<(Vec<Item>, HistoryId)> {
        let gathering = Gathering::new(after, self.end, PAGE_BYTES).within(self.keys);
        let stretch = self.store.files.lock().salvage_stretch(gathering);
        let stretch = stretch.map_err(Error::reading(&self.store.path))?;
        let malformed = |id| Error::Malformed { path: self.store.path.clone(), id: id_of(id) };
        let rows = stretch.rows().map_err(|_| malformed(after))?.into_iter();
        let items = rows.map(|(id, item)| decode(item).map_err(|_| malformed(id)));
        let mut items = items.collect::<Result<Vec<Item>>>()?;
        let place = |end| self.added.partition_point(|item| item.history_id() <= end);
        items.extend_from_slice(&self.added[place(after)..place(stretch.through)]);
        items.sort_by_key(Item::history_id);
        Ok((items, stretch.through))
    }
}

impl History for Part {
    fn pages(&self, after: Id) -> Pages {
        let (part, mut next) = (self.clone(), Some(history_id(after)));
        Box::new(std::iter::from_fn(move || {
            let after = next.take().filter(|&after| after < part.end)?;
            Some(part.page(after).map(|(items, through)| {
                next = Some(through);
                items
            }))
        }))
    }

    fn bytes(&self, _: Id) -> u64 {
        let files = fs::read_dir(&self.store.path).into_iter().flatten().flatten();
        let segments = files.filter(|it| it.file_name().to_string_lossy().starts_with("segment-"));
        COMPRESSION * segments.filter_map(|it| Some(it.metadata().ok()?.len())).sum::<u64>()
    }

    fn head(&self, object: &ObjectId) -> Result<Option<Entry>> {
        let added = self.added.iter().rev().find_map(|item| match item {
            Item::Entry(own, entry) if own == object => Some(Ok(Some(entry.clone()))),
            _ => None,
        });
        let found = added.unwrap_or_else(|| head(object, &mut *self.store.files.lock()));
        found.map_err(Error::reading(&self.store.path))
    }
}

/// Only what the state machine asks for when it applies a command.
impl HistoryStore for Extended {
    fn head(&mut self, object: &ObjectId) -> StoreResult<Option<Entry>> {
        if let Some(head) = self.heads.get(object) {
            return Ok(Some(head.clone()));
        }
        head(object, &mut *self.store.files.lock())
    }

    fn append(&mut self, object: &ObjectId, entry: Entry) -> StoreResult<()> {
        self.heads.insert(object.clone(), entry.clone());
        self.added.push(Item::Entry(object.clone(), entry));
        Ok(())
    }

    fn append_claim(&mut self, claim: &Claim, id: HistoryId, key: RequestKey) -> StoreResult<u64> {
        let entry = Entry::after(self.head(&claim.object)?.as_ref(), claim, id, key);
        self.append(&claim.object, entry).map(|()| 0)
    }

    fn record_encoded(
        &mut self,
        _: ReceiptKey,
        id: HistoryId,
        record: EncodedRecord,
    ) -> StoreResult<()> {
        self.added.push(Item::Record(id, record.decode()?));
        Ok(())
    }

    fn upkeep(&mut self, _: &Upkeep) -> StoreResult<()> {
        Ok(())
    }

    fn expire_receipts(&mut self, _: Time) {}

    fn upkeep_due(&mut self, _: Moment) -> Option<Upkeep> {
        None
    }

    fn entry_at(&mut self, _: &ObjectId, _: HistoryId) -> StoreResult<Option<Entry>> {
        serves_no_reads()
    }

    fn entries(&mut self, _: &ObjectId, _: Seq, _: usize) -> StoreResult<Vec<Entry>> {
        serves_no_reads()
    }

    fn has_receipt(&mut self, _: ReceiptKey) -> StoreResult<bool> {
        serves_no_reads()
    }

    fn has_ever_had_receipt(&mut self, _: ReceiptKey) -> StoreResult<bool> {
        serves_no_reads()
    }

    fn receipt(&mut self, _: ReceiptKey) -> StoreResult<Option<(HistoryId, Record)>> {
        serves_no_reads()
    }

    fn begin_stretch(&mut self, _: Gathering) -> u64 {
        serves_no_reads()
    }

    fn take_stretch(&mut self, _: u64) -> StoreResult<Stretch> {
        serves_no_reads()
    }

    fn objects(
        &mut self,
        _: KeyRange,
        _: &str,
        _: usize,
        _: HistoryId,
    ) -> StoreResult<Vec<ObjectId>> {
        serves_no_reads()
    }
}

fn serves_no_reads() -> ! {
    unreachable!("applying a command reads only heads")
}
