//! Reads of cold history. They run as jobs, on the store as it was when they were asked for.
//!
//! An index row lists the blocks that hold an object's entries. A closed index has a row for every
//! object that lived in its period, so a read at a cut needs one index, however old the cut is.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use hopwire_model::{
    Entry, FileKind, Gathering, HistoryId, KeyRange, ObjectId, Piece, ReceiptKey, Record, Seq,
    StoreError, StoreResult, Stretch, Time,
};

use crate::files::catalog::Catalog;
use crate::files::stored::{Reach, Stored};
use crate::files::table::Cursor;
use crate::format::contents::Span;
use crate::format::filter::Probe;
use crate::format::index::{Head, HeadRow, Place};
use crate::format::keyed::KeyedBlock;
use crate::format::row::{self, Address};

pub const END_OF_TIME: HistoryId = HistoryId { time: Time::MAX, serial: u64::MAX };
const BLOCKS_AT_ONCE: usize = 64;

pub struct Past {
    pub catalog: Catalog,
    /// The blocks that were in no file.
    pub blocks: Vec<(Address, Bytes, Span)>,
    pub reach: Reach,
}

/// An object's row in one file of the index.
pub struct Row {
    /// `None` if it was destroyed.
    pub head: Option<Entry>,
    pub places: Vec<Place>,
}

impl Past {
    /// The last entry at or below `cut`, among those that are in runs or closed indexes. There is
    /// none if the object was destroyed long before: its tombstone says where that entry is.
    pub fn entry_at(&self, object: &ObjectId, cut: HistoryId) -> StoreResult<Option<Entry>> {
        let begins_by_cut = |file: &&Arc<Stored>| file.description.span.lowest <= cut;
        for run in self.catalog.of(FileKind::Heads).iter().rev().filter(begins_by_cut) {
            if let Some(row) = self.row(run, object)?
                && let found @ Some(_) = self.entry_in_row(row, object, cut)?
            {
                return Ok(found);
            }
        }
        let mut indexes = self.catalog.of(FileKind::Index);
        while let Some(place) = indexes.iter().rposition(|index| begins_by_cut(&index)) {
            let earlier = &indexes[..place];
            indexes = match self.row(&indexes[place], object)? {
                Some(row) => {
                    let first = row.places[0];
                    let found = self.entry_in_row(row, object, cut)?;
                    if found.is_some() || first.seq == Seq(1) {
                        return Ok(found);
                    }
                    through_segment(earlier, first.address.segment)
                }
                // It may have been destroyed after the cut, and yet in an earlier period.
                None if earlier.iter().any(|index| index.description.span.highest > cut) => earlier,
                None => break,
            };
        }
        Ok(None)
    }

    fn entry_in_row(
        &self,
        row: Row,
        object: &ObjectId,
        cut: HistoryId,
    ) -> StoreResult<Option<Entry>> {
        if let Some(head) = row.head.filter(|head| head.history_id <= cut) {
            return Ok(Some(head));
        }
        // Only a place in the cut's own millisecond can turn out to be above it.
        let below = row.places.iter().rev().filter(|it| it.millisecond <= cut.time.millisecond());
        below
            .map(|place| self.entry_in_block(place.address, object, cut))
            .find_map(Result::transpose)
            .transpose()
    }

    pub fn entry_in_block(
        &self,
        address: Address,
        object: &ObjectId,
        cut: HistoryId,
    ) -> StoreResult<Option<Entry>> {
        let block = self.block(address)?;
        let last = row::entries_of(&block, object)?.into_iter().rfind(|(lead, _)| lead.id <= cut);
        last.map(|(_, body)| row::decode_entry(body)).transpose()
    }

    /// The blocks that hold these entries, oldest first. All of them are in runs or closed indexes,
    /// and the object has a row in every index from its birth to the one with `last_segment`.
    pub fn addresses(
        &self,
        object: &ObjectId,
        seqs: RangeInclusive<Seq>,
        last_segment: u32,
    ) -> StoreResult<Vec<Address>> {
        let mut found = Vec::<Place>::new();
        let has_first = |found: &[Place]| found.last().is_some_and(|it| it.seq <= *seqs.start());
        let take_from = |row: &Row, found: &mut Vec<Place>| {
            for place in row.places.iter().rev().filter(|place| place.seq <= *seqs.end()) {
                if !has_first(found) && found.last().is_none_or(|last| place.seq < last.seq) {
                    found.push(*place);
                }
            }
        };
        for run in self.catalog.of(FileKind::Heads).iter().rev() {
            if !has_first(&found)
                && let Some(row) = self.row(run, object)?
            {
                take_from(&row, &mut found);
            }
        }
        let mut indexes = through_segment(self.catalog.of(FileKind::Index), last_segment);
        if found.is_empty() {
            indexes = self.through_entry(indexes, object, *seqs.end())?;
        }
        while !has_first(&found) {
            let (index, earlier) = indexes.split_last().ok_or_else(|| missing(object))?;
            let row = self.row(index, object)?.ok_or_else(|| missing(object))?;
            take_from(&row, &mut found);
            indexes = through_segment(earlier, row.places[0].address.segment);
        }
        Ok(found.iter().rev().map(|place| place.address).collect())
    }

    /// Leaves out the indexes whose places all come after `seq`. The newest is tried first.
    fn through_entry<'a>(
        &self,
        indexes: &'a [Arc<Stored>],
        object: &ObjectId,
        seq: Seq,
    ) -> StoreResult<&'a [Arc<Stored>]> {
        let (mut low, mut high) = (0, indexes.len());
        while low < high {
            let middle = if high == indexes.len() { high - 1 } else { low.midpoint(high) };
            match self.row(&indexes[middle], object)?.is_some_and(|row| row.places[0].seq > seq) {
                true => high = middle,
                false => low = middle + 1,
            }
        }
        Ok(&indexes[..low])
    }

    pub fn entries_in(
        &self,
        addresses: &[Address],
        object: &ObjectId,
        seqs: RangeInclusive<Seq>,
    ) -> StoreResult<Vec<Entry>> {
        let mut entries = Vec::new();
        for addresses in addresses.chunks(BLOCKS_AT_ONCE) {
            for block in self.blocks(addresses)? {
                let mut found = row::entries_of(&block, object)?;
                found.retain(|(lead, _)| seqs.contains(&lead.seq));
                for (_, body) in found {
                    entries.push(row::decode_entry(body)?);
                }
            }
        }
        let is_whole = entries.iter().map(|entry| entry.seq.0).eq(seqs.start().0..=seqs.end().0);
        if is_whole { Ok(entries) } else { Err(missing(object)) }
    }

    pub fn record(&self, key: ReceiptKey, address: Address) -> StoreResult<(HistoryId, Record)> {
        record_in(&self.block(address)?, key)
    }

    /// The first `limit` ids above `after`, among those that are in runs or closed indexes.
    pub fn objects(
        &self,
        keys: KeyRange,
        after: &str,
        limit: usize,
        cut: HistoryId,
    ) -> StoreResult<Vec<ObjectId>> {
        let mut ids = BTreeSet::<ObjectId>::new();
        let files = self.catalog.heads().chain(self.catalog.of(FileKind::Tombstones));
        for file in files.chain(self.files_of_dated_ids_at(cut)) {
            file.check_within(self.reach)?;
            let mut cursor = Cursor::new(file.clone(), after.as_bytes())?;
            while let Some(key) = cursor.key()
                && (ids.len() < limit || ids.last().is_some_and(|it| key < it.as_str().as_bytes()))
            {
                ids.extend(Some(row::object_id(key)?).filter(|id| keys.contains(id.key())));
                if ids.len() > limit {
                    ids.pop_last();
                }
                cursor.advance()?;
            }
        }
        Ok(ids.into_iter().collect())
    }

    /// Between them they name every dated id that lived at `cut`, and has been destroyed.
    fn files_of_dated_ids_at(&self, cut: HistoryId) -> impl Iterator<Item = &Arc<Stored>> {
        let ends_later = move |file: &&Arc<Stored>| file.description.span.highest > cut;
        let is_forgotten = self.catalog.progress.forgotten_through >= Some(cut.time);
        let indexes = if is_forgotten { self.catalog.of(FileKind::Index) } else { &[] };
        let begun = indexes.iter().rposition(|index| index.description.span.lowest <= cut);
        let earlier = &indexes[..begun.unwrap_or(0)];
        let runs = self.catalog.of(FileKind::DatedTombstones);
        runs.iter().chain(earlier).filter(ends_later).chain(begun.map(|place| &indexes[place]))
    }

    /// Rows lie roughly in identifier order, so once the stretch is full the rest is skipped unread.
    pub fn stretch(&self, mut gathering: Gathering) -> StoreResult<Stretch> {
        let wants = |gathering: &Gathering, span: Span| gathering.wants(span.lowest, span.highest);
        for (numbers, span) in self.catalog.spans() {
            for number in numbers {
                if !wants(&gathering, span) {
                    break;
                }
                let segment = self.catalog.segment(number, self.reach)?;
                if wants(&gathering, segment.description.span) {
                    let contents = segment.contents(self.reach)?;
                    for (block, &span) in contents.guide.spans.iter().enumerate() {
                        if wants(&gathering, span) {
                            let block = segment.keyed_block(&contents, block, self.reach)?;
                            block.offer_to(&mut gathering)?;
                        }
                    }
                }
            }
        }
        for (_, block, span) in &self.blocks {
            if wants(&gathering, *span) {
                KeyedBlock::of(block.clone())?.offer_to(&mut gathering)?;
            }
        }
        Ok(gathering.finish())
    }

    pub fn row(&self, file: &Stored, object: &ObjectId) -> StoreResult<Option<Row>> {
        let key = object.as_str().as_bytes();
        let found = if file.may_hold(Probe::of(key)) { file.find(key, self.reach)? } else { None };
        let Some(value) = found else { return Ok(None) };
        let (row, mut places) = (HeadRow::decode(&value)?, Vec::new());
        row.read_places(&mut places)?;
        let head = match row.head {
            Head::Living(body) => Some(row::decode_entry(body)?),
            Head::Destroyed { .. } => None,
        };
        Ok(Some(Row { head, places }))
    }

    /// Of a segment or a closed index that has left this disk. It is not checked.
    pub fn copy(&self, Piece { file, block, .. }: Piece) -> StoreResult<Bytes> {
        let stored = match (self.catalog.get(file), file.kind) {
            (Some(stored), _) => stored.clone(),
            (None, FileKind::Segment) => self.catalog.segment(file.first, self.reach)?,
            (None, _) => return Ok(Bytes::new()),
        };
        stored.check_within(self.reach)?;
        stored.extent_of(block, self.reach).map_or(Ok(Bytes::new()), |extent| stored.read(extent))
    }

    fn block(&self, address: Address) -> StoreResult<Bytes> {
        Ok(self.blocks(&[address])?.remove(0))
    }

    /// The addresses rise, so those that are in no file come last.
    fn blocks(&self, addresses: &[Address]) -> StoreResult<Vec<Bytes>> {
        let in_memory = |address: &Address| self.blocks.iter().find(|it| it.0 == *address);
        let in_files = addresses.iter().take_while(|it| in_memory(it).is_none()).count();
        let mut blocks = self.catalog.blocks(&addresses[..in_files], self.reach)?;
        blocks.extend(addresses[in_files..].iter().filter_map(in_memory).map(|it| it.1.clone()));
        Ok(blocks)
    }
}

/// The newest record with this key in a block that the index says has one.
pub fn record_in(block: &[u8], key: ReceiptKey) -> StoreResult<(HistoryId, Record)> {
    let mut found = None;
    for row in row::rows(block) {
        let row = row?;
        if row.is_record() && row.receipt()?.0 == key {
            found = Some(row);
        }
    }
    found
        .ok_or_else(|| StoreError::OtherVersion("a receipt's record is not in its block".into()))?
        .record()
}

/// Leaves out the indexes whose periods begin after `segment`.
fn through_segment(indexes: &[Arc<Stored>], segment: u32) -> &[Arc<Stored>] {
    &indexes[..indexes.partition_point(|index| index.id().first <= segment)]
}

pub fn missing(object: &ObjectId) -> StoreError {
    StoreError::OtherVersion(format!(
        "the index is intact, but has a gap in the history of {object}"
    ))
}
