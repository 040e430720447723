//! Reading and appending. What memory can answer is answered at once, and the rest by a job.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use hopwire_model::{
    Caller, Claim, EncodedRecord, Entry, FileId, FileKind, Gathering, HistoryId, HistoryStore,
    KeyRange, Moment, ObjectId, ReceiptKey, Record, RequestKey, Seq, SharedHeads, StoreError,
    StoreResult, Stretch, Time, Upkeep, Version, decode_stored,
};
use xxhash_rust::xxh3::xxh3_64;

use super::FileStore;
use super::cold::{self, Answer, Query};
use super::heads::SlotId;
use super::past::{self, END_OF_TIME, Past};
use super::recent::Append;
use crate::files::stored::{Reach, cached_block};
use crate::files::table::find_in;
use crate::format::contents::Span;
use crate::format::filter::Probe;
use crate::format::index::{Head, HeadRow, Receipt, Tombstone, short_hash};
use crate::format::row::{self, Address, Row};
use crate::maintenance::Task;
use crate::node::lock;

/// A longer page is left to a job, even if all of it is in memory.
const ENTRIES_AT_ONCE_MAX: u64 = 256;
/// A replica gathers only a few dozen stretches at once, and the feed must find room among them.
const SCANS_FETCHING_MAX: usize = 16;
const RECEIPT_RUNS: [FileKind; 2] = [FileKind::LastingReceipts, FileKind::Receipts];

#[derive(Clone, Copy)]
enum Found {
    Slot(SlotId),
    /// Long enough ago that only this is left.
    Destroyed(Tombstone),
    /// Or it had a dated id, and has been forgotten.
    Unborn,
}

impl FileStore {
    fn find(&mut self, object: &ObjectId) -> StoreResult<Found> {
        self.check_readable()?;
        if let Some(slot) = self.heads.find(object) {
            return Ok(Found::Slot(slot));
        }
        let found = self.load(object);
        self.shared.reporting(found)
    }

    fn load(&mut self, object: &ObjectId) -> StoreResult<Found> {
        let key = object.as_str().as_bytes();
        self.prefetch_filters(object);
        if let Some(value) = find_in(self.catalog.heads(), key)?
            && let Head::Living(body) = HeadRow::decode(&value)?.head
        {
            return Ok(Found::Slot(self.heads.insert(object.clone(), row::decode_entry(body)?, 0)));
        }
        self.tombstone(object)
    }

    fn prefetch_filters(&self, object: &ObjectId) {
        let probe = Probe::of(object.as_str().as_bytes());
        self.catalog.runs_for(object).for_each(|run| run.prefetch_filter(probe));
    }

    pub(super) fn add_entry(
        &mut self,
        object: &ObjectId,
        slot: Option<SlotId>,
        entry: Entry,
        body: &[u8],
    ) {
        let row = Row { object: object.as_str().as_bytes(), body };
        let previous = slot.map_or(0, |slot| self.heads.get(slot).append);
        let append = self.recent.add_entry(row, entry.history_id, previous);
        if entry.seq == Seq(1) {
            self.recent.note_created(object);
        }
        match slot {
            Some(slot) => self.heads.replace(slot, entry, append),
            None => _ = self.heads.insert(object.clone(), entry, append),
        }
    }

    fn append_to(
        &mut self,
        object: &ObjectId,
        slot: Option<SlotId>,
        entry: Entry,
    ) -> StoreResult<()> {
        let mut body = std::mem::take(&mut self.scratch);
        body.clear();
        row::encode_entry(&entry, &mut body);
        self.add_entry(object, slot, entry, &body);
        self.scratch = body;
        self.write_if_full()
    }

    fn write_if_full(&mut self) -> StoreResult<()> {
        let block_bytes = self.options().block_bytes;
        if self.recent.tail().len() >= block_bytes { self.write_block(block_bytes) } else { Ok(()) }
    }

    pub(super) fn write_block(&mut self, next_bytes: usize) -> StoreResult<()> {
        if let Some((rows, span)) = self.recent.end_block(next_bytes) {
            self.shared.post_or_help(Task::Write(rows, span));
        }
        self.take_news()
    }

    fn find_receipt(&mut self, key: ReceiptKey) -> StoreResult<Option<Receipt>> {
        self.check_readable()?;
        // Judged here, and not by when runs happen to be deleted, so that all replicas agree.
        let is_kept = |receipt: &Receipt| receipt.time >= self.expired_before;
        if let Some(receipt) = self.recent.receipt(key) {
            return Ok(Some(receipt).filter(is_kept));
        }
        // A key whose receipt has expired may have been used again, with no date. That use is its last,
        // and must win even if a restore has brought the other receipt back.
        for kind in RECEIPT_RUNS {
            let found =
                self.shared.reporting(find_in(self.catalog.of(kind).iter().rev(), &key.0))?;
            let receipt = found.map(|it| decode_stored(&it, "a receipt")).transpose()?;
            if receipt.as_ref().is_some_and(is_kept) {
                return Ok(receipt);
            }
        }
        Ok(None)
    }

    /// Reads a block of a segment, if that takes no I/O.
    fn with_block<T>(&self, address: Address, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        match self.recent.block(address) {
            Some(block) => Some(read(block)),
            None => {
                cached_block(&self.shared.folder, FileId::segment(address.segment), address.block)
                    .map(|it| read(&it))
            }
        }
    }

    fn entry_in_memory(&self, append: Append) -> Option<StoreResult<Entry>> {
        self.with_block(append.address, |block| {
            row::decode_entry(Row::at(block, append.offset)?.body)
        })
    }

    pub(super) fn past(&self, with_tail: bool) -> Past {
        Past {
            catalog: self.catalog.clone(),
            blocks: self.recent.blocks(with_tail),
            reach: Reach::Disk,
        }
    }

    pub(super) fn cold<T: Answer>(
        &self,
        query: Query,
        needs_tail: bool,
        read: impl Fn(&Past) -> StoreResult<T> + Send + 'static,
    ) -> StoreResult<T> {
        let known = lock(&self.answers).get(&query);
        known.unwrap_or_else(|| {
            cold::ask(
                (query, self.asker),
                self.past(needs_tail),
                (&self.shared, &self.answers),
                read,
            )
        })
    }

    /// Looks in the block at `address` first, if there is one.
    fn cold_entry_at(
        &self,
        object: &ObjectId,
        cut: HistoryId,
        address: Option<Address>,
    ) -> StoreResult<Option<Entry>> {
        let object = object.clone();
        self.cold(Query::EntryAt(object.clone(), cut), false, move |past| {
            let found = address.map(|address| past.entry_in_block(address, &object, cut));
            found
                .transpose()?
                .flatten()
                .map_or_else(|| past.entry_at(&object, cut), |it| Ok(Some(it)))
        })
    }

    /// At least the first of `seqs`, all of which exist. `limit` is how many the caller asked for.
    fn some_entries(
        &self,
        object: &ObjectId,
        found: Found,
        seqs: RangeInclusive<u64>,
        limit: u64,
    ) -> StoreResult<Vec<Entry>> {
        let (first, last) = seqs.clone().into_inner();
        let (mut recent, mut last_segment) = (Vec::new(), u32::MAX);
        match found {
            Found::Slot(slot) => {
                let slot = self.heads.get(slot);
                if slot.entry.seq == Seq(first) {
                    return Ok(vec![slot.entry.clone()]);
                }
                let chain = self.recent.chain(slot.append).zip((first..=slot.entry.seq.0).rev());
                recent.extend(chain.filter(|(_, seq)| *seq <= last).map(|(append, _)| append));
                recent.reverse();
            }
            Found::Destroyed(tombstone) => last_segment = tombstone.address.segment,
            Found::Unborn => {}
        }
        let last_indexed = last - recent.len() as u64;
        if last_indexed < first
            && last - first < ENTRIES_AT_ONCE_MAX
            && let Some(entries) = recent.iter().map(|&it| self.entry_in_memory(it)).collect()
        {
            return entries;
        }
        let needs_tail = recent.last().is_some_and(|append| self.recent.is_tail(append.address));
        let object = object.clone();
        self.cold(Query::Entries(object.clone(), Seq(first), limit), needs_tail, move |past| {
            let mut addresses = match first <= last_indexed {
                true => past.addresses(&object, Seq(first)..=Seq(last_indexed), last_segment)?,
                false => Vec::new(),
            };
            addresses.extend(recent.iter().map(|append| append.address));
            addresses.dedup();
            past.entries_in(&addresses, &object, Seq(first)..=Seq(last))
        })
    }

    /// As [`Self::find`], but a destroyed object that is in a run is always given by its tombstone,
    /// which says in which period its history ends.
    fn find_history(&mut self, object: &ObjectId) -> StoreResult<Found> {
        let mut found = self.find(object)?;
        if let Found::Slot(slot) = found
            && let slot = self.heads.get(slot)
            && slot.entry.version.is_destroyed()
            && self.recent.chain(slot.append).next().is_none()
        {
            found = self.shared.reporting(self.tombstone(object))?;
        }
        match found {
            Found::Unborn => Ok(self.recall_tombstone(object)?.map_or(found, Found::Destroyed)),
            found => Ok(found),
        }
    }

    fn tombstone(&self, object: &ObjectId) -> StoreResult<Found> {
        let runs = self.catalog.of(Tombstone::run_for(object)).iter().rev();
        let tombstone = find_in(runs, object.as_str().as_bytes())?;
        tombstone
            .map_or(Ok(Found::Unborn), |it| decode_stored(&it, "a tombstone").map(Found::Destroyed))
    }

    /// Gathers a stretch on this thread, for a caller with nothing else to do.
    pub fn stretch(&mut self, gathering: Gathering) -> StoreResult<Stretch> {
        self.check_readable()?;
        Past { reach: Reach::Archive, ..self.past(true) }.stretch(gathering)
    }

    /// The same, even if damage has kept the store from learning its heads. It then has what its last
    /// checkpoint has, and fails only if the stretch needs a damaged block.
    pub fn salvage_stretch(&mut self, gathering: Gathering) -> StoreResult<Stretch> {
        let mut past = match self.check_readable() {
            Err(StoreError::Damaged(_)) => {
                let any = Span { lowest: HistoryId::default(), highest: END_OF_TIME };
                let blocks = vec![(Address::default(), self.durable.tail.clone(), any)];
                Past { blocks, ..self.past(true) }
            }
            readable => readable.map(|()| self.past(true))?,
        };
        past.reach = Reach::Archive;
        past.stretch(gathering)
    }
}

impl HistoryStore for FileStore {
    fn head(&mut self, object: &ObjectId) -> StoreResult<Option<Entry>> {
        self.entry_at(object, END_OF_TIME)
    }

    fn version(&mut self, object: &ObjectId) -> StoreResult<Version> {
        Ok(match self.find(object)? {
            Found::Slot(slot) => self.heads.get(slot).entry.version.clone(),
            Found::Destroyed(Tombstone { revision, .. }) => Version { revision, state: None },
            Found::Unborn => Version::default(),
        })
    }

    fn shared_heads(&self) -> Option<Arc<dyn SharedHeads>> {
        self.sharing.clone()
    }

    fn anticipate(&self, objects: &[&ObjectId]) {
        self.heads.anticipate(objects, |absent| self.prefetch_filters(absent));
    }

    fn anticipate_receipts(&self, keys: &[ReceiptKey]) {
        self.anticipate_records(keys);
        for run in RECEIPT_RUNS.into_iter().flat_map(|kind| self.catalog.of(kind)) {
            keys.iter().for_each(|key| run.prefetch_filter(Probe::of(&key.0)));
        }
    }

    fn anticipate_records(&self, keys: &[ReceiptKey]) {
        keys.iter().for_each(|&key| self.recent.prefetch_receipt(key));
    }

    fn entry_at(&mut self, object: &ObjectId, cut: HistoryId) -> StoreResult<Option<Entry>> {
        let slot = match self.find(object)? {
            Found::Slot(slot) => self.heads.get(slot),
            Found::Destroyed(Tombstone { millisecond, address, .. }) => {
                let address = (millisecond <= cut.time.millisecond()).then_some(address);
                return self.cold_entry_at(object, cut, address);
            }
            Found::Unborn => return self.recall_entry_at(object, cut),
        };
        if slot.entry.history_id <= cut {
            return Ok(Some(slot.entry.clone()));
        }
        let mut above = 0;
        let Some(append) =
            self.recent.chain(slot.append).inspect(|_| above += 1).find(|it| it.id <= cut)
        else {
            let is_unborn = slot.entry.seq <= Seq(above.max(1));
            return if is_unborn { Ok(None) } else { self.cold_entry_at(object, cut, None) };
        };
        match self.entry_in_memory(append) {
            Some(entry) => entry.map(Some),
            None => self.cold_entry_at(object, cut, Some(append.address)),
        }
    }

    fn living_at(&mut self, object: &ObjectId, cut: HistoryId) -> StoreResult<Option<Entry>> {
        match self.find(object)? {
            Found::Destroyed(it) if it.millisecond < cut.time.millisecond() => Ok(None),
            Found::Unborn if self.catalog.progress.forgotten_through < Some(cut.time) => Ok(None),
            _ => Ok(self.entry_at(object, cut)?.filter(|entry| entry.version.state.is_some())),
        }
    }

    fn read_for(&mut self, caller: Option<&Caller>) {
        self.asker = caller.map_or(0, |it| xxh3_64(it.name.as_bytes()));
    }

    fn entries(&mut self, object: &ObjectId, after: Seq, limit: usize) -> StoreResult<Vec<Entry>> {
        let found = self.find_history(object)?;
        let Seq(length) = match found {
            Found::Slot(slot) => self.heads.get(slot).entry.seq,
            Found::Destroyed(tombstone) => tombstone.seq,
            Found::Unborn => Seq(0),
        };
        let (mut page, end) = (Vec::new(), after.0.saturating_add(limit as u64));
        // An answer is as the history stood when its job began. What has come since is added to it.
        while let had = after.0.saturating_add(page.len() as u64)
            && had < end.min(length)
        {
            page.extend(self.some_entries(object, found, had + 1..=end.min(length), end - had)?);
        }
        Ok(page)
    }

    fn append(&mut self, object: &ObjectId, entry: Entry) -> StoreResult<()> {
        self.check_readable()?;
        let slot = self.heads.find(object);
        self.append_to(object, slot, entry)
    }

    fn append_claim(
        &mut self,
        claim: &Claim,
        id: HistoryId,
        request: RequestKey,
    ) -> StoreResult<u64> {
        let slot = match self.find(&claim.object)? {
            Found::Slot(slot) => Some(slot),
            Found::Unborn => None,
            Found::Destroyed(_) => panic!("nothing is appended to a destroyed object"),
        };
        let head = slot.map(|slot| &self.heads.get(slot).entry);
        let is_destroyed = head.is_some_and(|head| head.version.is_destroyed());
        assert!(!is_destroyed, "nothing is appended to a destroyed object");
        assert!(head.is_none_or(|head| head.history_id < id), "identifiers rise in a history");
        let entry = Entry::after(head, claim, id, request);
        let bytes = entry.version.state.as_ref().map_or(0, |state| state.plain.len() as u64);
        self.append_to(&claim.object, slot, entry).map(|()| bytes)
    }

    fn has_receipt(&mut self, key: ReceiptKey) -> StoreResult<bool> {
        Ok(self.find_receipt(key)?.is_some())
    }

    fn has_ever_had_receipt(&mut self, key: ReceiptKey) -> StoreResult<bool> {
        if self.has_receipt(key)? || self.recent.receipt(key).is_some() {
            return Ok(true);
        }
        let mut runs = self.catalog.of(FileKind::UsedKeys).iter();
        let last = runs.rfind(|run| run.description.span.lowest.time < self.expired_before);
        let Some(end) = last.map(|run| run.id().end) else { return Ok(false) };
        self.cold(Query::UsedKey(key, end), false, move |past| {
            let mut runs = past.catalog.within(FileKind::UsedKeys, 0..end).iter();
            let found = runs.find_map(|run| run.find(short_hash(&key), past.reach).transpose());
            Ok(found.transpose()?.is_some())
        })
    }

    fn upkeep_due(&mut self, now: Moment) -> Option<Upkeep> {
        self.command_due(now)
    }

    fn upkeep(&mut self, command: &Upkeep) -> StoreResult<()> {
        self.obey(command)
    }

    fn receipt(&mut self, key: ReceiptKey) -> StoreResult<Option<(HistoryId, Record)>> {
        let Some(Receipt { address, time }) = self.find_receipt(key)? else { return Ok(None) };
        let in_memory = self.with_block(address, |block| past::record_in(block, key));
        let read =
            || self.cold(Query::Record(key, address), false, move |past| past.record(key, address));
        let found = in_memory.unwrap_or_else(read);
        // An undated send's receipt never expires.
        if matches!(found, Err(StoreError::Unavailable(_))) && time < Time::MAX {
            let unread = self.unread_receipts.entry(address).or_insert((key, time));
            unread.1 = unread.1.max(time);
        }
        found.map(Some)
    }

    fn record_encoded(
        &mut self,
        key: ReceiptKey,
        id: HistoryId,
        record: EncodedRecord,
    ) -> StoreResult<()> {
        // A run finds keys by their calls.
        debug_assert!(
            key == record.decode()?.call.receipt_key(),
            "a record has the key of its call"
        );
        self.check_readable()?;
        self.scratch.clear();
        row::encode_record(id, record, &mut self.scratch);
        let time = row::receipt_time(id, record.is_undated);
        self.recent.add_record(Row { object: &[], body: &self.scratch }, id, key, time);
        self.write_if_full()
    }

    fn expire_receipts(&mut self, time: Time) {
        self.expired_before = time;
    }

    fn begin_stretch(&mut self, gathering: Gathering) -> u64 {
        let answer = Arc::new(Mutex::new(None));
        self.last_ticket += 1;
        self.stretches.insert(self.last_ticket, answer.clone());
        match self.check_readable() {
            Ok(()) => {
                let read = move |past: &Past| past.stretch(gathering.clone());
                let deliver = move |stretch| *lock(&answer) = Some(stretch);
                let fetching =
                    cold::Fetching { limit: SCANS_FETCHING_MAX, asker: Some(self.asker) };
                cold::start(self.past(true), self.shared.clone(), fetching, read, deliver);
            }
            Err(error) => *lock(&answer) = Some(Err(error)),
        }
        self.last_ticket
    }

    fn take_stretch(&mut self, ticket: u64) -> StoreResult<Stretch> {
        let answer = lock(&self.stretches[&ticket]).take().ok_or(StoreError::Pending)?;
        self.stretches.remove(&ticket);
        answer
    }

    fn objects(
        &mut self,
        keys: KeyRange,
        after: &str,
        limit: usize,
        cut: HistoryId,
    ) -> StoreResult<Vec<ObjectId>> {
        self.check_readable()?;
        let (from, indexed) = (after.to_owned(), self.catalog.progress.indexed);
        let query = Query::Objects {
            keys: (keys.first, keys.last),
            after: from.clone(),
            limit,
            cut,
            indexed,
        };
        let old = if indexed == 0 {
            Vec::new()
        } else {
            self.cold(query, false, move |past| past.objects(keys, &from, limit, cut))?
        };
        let mut ids = BTreeSet::from_iter(&old);
        for id in self.recent.created().filter(|id| id.as_str() > after && keys.contains(id.key()))
        {
            if ids.len() < limit || ids.last().is_some_and(|&last| id < last) {
                ids.insert(id);
            }
            if ids.len() > limit {
                ids.pop_last();
            }
        }
        Ok(ids.into_iter().cloned().collect())
    }
}
