//! Makes a sealed segment's sorted runs from its rows.
//!
//! This is the only sorting that an entry ever gets, and it is done off the replica's thread. A run
//! that is lost is made again by the same code.

use std::ops::Range;

use bytes::Bytes;
use hopwire_model::encoding::encode_into;
use hopwire_model::{Change, FileId, FileKind, ReceiptKey, StoreResult};
use hopwire_slots::{PREFETCHED_BYTES_MAX, prefetch};

use super::splice::unless_damaged;
use crate::files::stored::{Reach, Stored};
use crate::files::table::Writer;
use crate::format::contents::Description;
use crate::format::index::{Head, HeadRow, Place, Receipt, Tombstone, short_hash};
use crate::format::row::{self, Address, Lead, Row};

/// So many bytes of an id are compared at once.
const DIGITS: usize = 7;
const ROWS_AHEAD: usize = 8;

/// One run of each of `kinds`.
pub fn of_segment(segment: &Stored, kinds: &[FileKind]) -> StoreResult<Vec<Stored>> {
    let contents = segment.contents(Reach::Archive)?;
    let read = |number| segment.block_once(&contents, number);
    let blocks = (0..contents.blocks.len()).map(read).collect::<StoreResult<Vec<_>>>()?;
    of_blocks(segment, &blocks, kinds)
}

/// The same, of the blocks that are sound. Such runs may lack rows, and must never be read as they are.
pub fn of_what_is_left(segment: &Stored, kinds: &[FileKind]) -> StoreResult<Vec<Stored>> {
    let contents = unless_damaged(segment.contents(Reach::Archive))?.unwrap_or_default();
    let read =
        |number| Ok(unless_damaged(segment.block_once(&contents, number))?.unwrap_or_default());
    let blocks = (0..contents.blocks.len()).map(read).collect::<StoreResult<Vec<_>>>()?;
    of_blocks(segment, &blocks, kinds)
}

fn of_blocks(segment: &Stored, blocks: &[Bytes], kinds: &[FileKind]) -> StoreResult<Vec<Stored>> {
    let sorted = Sorted::of(segment.id().first, blocks)?;
    let write = |&kind| {
        let description =
            Description::new(FileId { kind, ..segment.id() }, segment.description.span);
        let mut writer = Writer::new(description, &segment.folder)?;
        match kind {
            FileKind::Receipts | FileKind::LastingReceipts => {
                sorted.write_receipts(kind, &mut writer)?
            }
            FileKind::Tombstones | FileKind::DatedTombstones => {
                sorted.write_tombstones(kind, &mut writer)?
            }
            FileKind::UsedKeys => sorted.write_used_keys(&mut writer)?,
            _ => sorted.write_heads(&mut writer)?,
        }
        writer.finish()
    };
    kinds.iter().map(write).collect()
}

#[derive(Default)]
struct Sorted<'a> {
    /// In log order.
    entries: Vec<(Row<'a>, Address)>,
    /// By id, and then in log order.
    order: Vec<SortKey>,
    receipts: Vec<(ReceiptKey, Receipt)>,
}

/// An entry's place in the sort. It holds all that a comparison needs, since the rows are in no cache.
#[derive(Clone)]
struct SortKey {
    /// The part of its id that is being compared, and in the lowest byte the length of what was left.
    digits: u64,
    /// Where the rest of its id lies.
    rest: Range<u32>,
    entry: u32,
    is_destroyed: bool,
    ends_history: bool,
}

impl SortKey {
    /// `ids` ends with a word to spare.
    fn take_digits(&mut self, ids: &[u8]) {
        let word = ids[self.rest.start as usize..].first_chunk().expect("there is one to spare");
        let (left, taken) = (self.rest.len().min(DIGITS + 1), self.rest.len().min(DIGITS));
        self.digits = u64::from_be_bytes(*word) & !(u64::MAX >> (8 * taken)) | left as u64;
        self.rest.start += taken as u32;
    }
}

/// Sorts by a few bytes of the ids, and then those that tie by the next few.
fn sort_by_id(order: &mut [SortKey], mut ids: Vec<u8>) {
    ids.extend([0; DIGITS + 1]);
    let mut unsorted = vec![order];
    while let Some(keys) = unsorted.pop() {
        keys.iter_mut().for_each(|key| key.take_digits(&ids));
        keys.sort_by_key(|key| key.digits);
        for tie in keys.chunk_by_mut(|a, b| a.digits == b.digits) {
            match tie {
                [last] => last.ends_history = true,
                [.., last] if last.rest.is_empty() => last.ends_history = true,
                _ => unsorted.push(tie),
            }
        }
    }
}

impl<'a> Sorted<'a> {
    fn of(segment: u32, blocks: &'a [Bytes]) -> StoreResult<Self> {
        let (mut sorted, mut ids) = (Self::default(), Vec::new());
        let Self { entries, order, receipts } = &mut sorted;
        for (block, rows) in (0..).zip(blocks) {
            let address = Address { segment, block };
            // Each row says where the next begins, so they would be waited for one by one.
            rows.chunks(PREFETCHED_BYTES_MAX).for_each(prefetch);
            for row in row::rows(rows) {
                let row = row?;
                if row.is_record() {
                    let (key, time) = row.receipt()?;
                    receipts.push((key, Receipt { time, address }));
                } else {
                    let start = ids.len() as u32;
                    ids.extend_from_slice(row.object);
                    order.push(SortKey {
                        digits: 0,
                        rest: start..ids.len() as u32,
                        entry: entries.len() as u32,
                        is_destroyed: row.lead()?.change == Change::Destroyed,
                        ends_history: false,
                    });
                    entries.push((row, address));
                }
            }
        }
        sort_by_id(order, ids);
        receipts.sort_by_key(|(key, _)| u128::from_be_bytes(key.0));
        Ok(sorted)
    }

    /// The entries that `order` names. It prefetches those that are soon to come, and their rows.
    fn walk<'k>(
        &self,
        order: &'k [SortKey],
    ) -> impl Iterator<Item = (&'k SortKey, (Row<'a>, Address))> {
        let entry = |place: usize| order.get(place).map(|it| &self.entries[it.entry as usize]);
        order.iter().enumerate().map(move |(place, key)| {
            entry(place + 2 * ROWS_AHEAD).into_iter().for_each(prefetch);
            if let Some((row, _)) = entry(place + ROWS_AHEAD) {
                [row.object, row.body].into_iter().for_each(prefetch);
            }
            (key, self.entries[key.entry as usize])
        })
    }

    fn write_heads(&self, writer: &mut Writer) -> StoreResult<()> {
        let (mut places, mut value) = (Vec::<Place>::new(), Vec::new());
        for (key, (row, address)) in self.walk(&self.order) {
            let Lead { id, seq, .. } = row.lead()?;
            let millisecond = id.time.millisecond();
            if places.last().is_none_or(|place| place.address != address) {
                places.push(Place { seq, millisecond, address });
            }
            if key.ends_history {
                let head = match key.is_destroyed {
                    true => Head::Destroyed { millisecond },
                    false => Head::Living(row.body),
                };
                HeadRow::encode(head, &places, &mut value);
                writer.push(row.object, &value)?;
                places.clear();
                value.clear();
            }
        }
        Ok(())
    }

    fn write_tombstones(&self, kind: FileKind, writer: &mut Writer) -> StoreResult<()> {
        let mut value = Vec::new();
        let ended = self.order.iter().filter(|key| key.is_destroyed && key.ends_history);
        for (_, (row, address)) in self.walk(&Vec::from_iter(ended.cloned())) {
            if Tombstone::run_for(&row::object_id(row.object)?) == kind {
                let Lead { id, seq, revision, .. } = row.lead()?;
                let millisecond = id.time.millisecond();
                encode_into(&Tombstone { revision, seq, millisecond, address }, &mut value);
                writer.push(row.object, &value)?;
                value.clear();
            }
        }
        Ok(())
    }

    fn write_used_keys(&self, writer: &mut Writer) -> StoreResult<()> {
        let expiring = self.receipts.iter().filter(|(_, it)| it.run() == FileKind::Receipts);
        let mut hashes = Vec::from_iter(expiring.map(|(key, _)| short_hash(key)));
        hashes.dedup();
        hashes.into_iter().try_for_each(|hash| writer.push(hash, &[]))
    }

    /// A key may be used again once its receipt has expired. The newest counts.
    fn write_receipts(&self, kind: FileKind, writer: &mut Writer) -> StoreResult<()> {
        let mut value = Vec::new();
        let newest = self.receipts.chunk_by(|a, b| a.0 == b.0).filter_map(<[_]>::last);
        for (key, receipt) in newest.filter(|(_, receipt)| receipt.run() == kind) {
            encode_into(receipt, &mut value);
            writer.push(&key.0, &value)?;
            value.clear();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn entries_are_grouped_by_id_in_order_however_alike_the_ids_are(
            shapes in prop::collection::vec((0..24_usize, prop::collection::vec(0..2_u8, 0..3)), 0..200),
        ) {
            let id = |(zeros, end)| [vec![0; zeros], end].concat();
            let mut named = Vec::from_iter(shapes.into_iter().map(id).zip(0..));
            let (mut order, mut ids) = (Vec::new(), Vec::<u8>::new());
            for &(ref id, entry) in &named {
                let rest = ids.len() as u32..(ids.len() + id.len()) as u32;
                order.push(SortKey { digits: 0, rest, entry, is_destroyed: false, ends_history: false });
                ids.extend(id);
            }
            sort_by_id(&mut order, ids);
            named.sort();
            let found = order.split_inclusive(|key| key.ends_history);
            prop_assert!(found.map(<[_]>::len).eq(named.chunk_by(|a, b| a.0 == b.0).map(<[_]>::len)));
            prop_assert!(order.iter().map(|key| key.entry).eq(named.iter().map(|it| it.1)));
            prop_assert!(order.last().is_none_or(|key| key.ends_history));
        }
    }
}
