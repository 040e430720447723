//! Makes a sealed segment's sorted runs from its rows.
//!
//! This is the only sorting that an entry ever gets, and it is done off the replica's thread. A run
//! that is lost is made again by the same code.

use std::ops::Range;

use bytes::Bytes;
use hopwire_model::encoding::encode_into;
use hopwire_model::{Change, FileId, FileKind, ReceiptKey, StoreResult};

use crate::files::stored::{Reach, Stored};
use crate::files::table::Writer;
use crate::format::contents::Description;
use crate::format::index::{Head, HeadRow, Place, Receipt, Tombstone};
use crate::format::row::{self, Address, Lead};

/// One run of each of `kinds`.
pub fn of_segment(segment: &Stored, kinds: &[FileKind]) -> StoreResult<Vec<Stored>> {
    let contents = segment.contents(Reach::Archive)?;
    let read = |number| segment.block_once(&contents, number);
    let blocks = (0..contents.blocks.len()).map(read).collect::<StoreResult<Vec<_>>>()?;
    let sorted = Sorted::of(segment.id().first, &blocks)?;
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
            _ => sorted.write_heads(&mut writer)?,
        }
        writer.finish()
    };
    kinds.iter().map(write).collect()
}

#[derive(Default)]
struct Sorted<'a> {
    /// The objects' ids, close together so that sorting them stays in the processor's cache.
    ids: Vec<u8>,
    /// In log order.
    entries: Vec<(Lead, Address, &'a [u8])>,
    /// By id, and then in log order: where an id lies, and which entry it is of.
    order: Vec<(Range<u32>, u32)>,
    receipts: Vec<(ReceiptKey, Receipt)>,
}

impl<'a> Sorted<'a> {
    fn of(segment: u32, blocks: &'a [Bytes]) -> StoreResult<Self> {
        let mut sorted = Self::default();
        let Self { ids, entries, order, receipts } = &mut sorted;
        for (block, rows) in (0..).zip(blocks) {
            let address = Address { segment, block };
            for row in row::rows(rows) {
                let row = row?;
                if row.is_record() {
                    let (key, time) = row.receipt()?;
                    receipts.push((key, Receipt { time, address }));
                } else {
                    let start = ids.len() as u32;
                    ids.extend_from_slice(row.object);
                    order.push((start..ids.len() as u32, entries.len() as u32));
                    entries.push((row.lead()?, address, row.body));
                }
            }
        }
        order.sort_by_key(|(id, _)| &ids[id.start as usize..id.end as usize]);
        receipts.sort_by_key(|(key, _)| u128::from_be_bytes(key.0));
        Ok(sorted)
    }

    /// Each object's id, and its entries.
    fn histories(
        &self,
    ) -> impl Iterator<Item = (&[u8], impl DoubleEndedIterator<Item = (Lead, Address, &'a [u8])> + Clone)>
    {
        let id = |(id, _): &(Range<u32>, u32)| &self.ids[id.start as usize..id.end as usize];
        let histories = self.order.chunk_by(move |a, b| id(a) == id(b));
        histories.map(move |it| (id(&it[0]), it.iter().map(|&(_, n)| self.entries[n as usize])))
    }

    fn write_heads(&self, writer: &mut Writer) -> StoreResult<()> {
        let (mut places, mut value) = (Vec::<Place>::new(), Vec::new());
        for (id, entries) in self.histories() {
            let (last, _, body) = entries.clone().next_back().expect("no history is empty");
            for (Lead { id, seq, .. }, address, _) in entries {
                if places.last().is_none_or(|place| place.address != address) {
                    places.push(Place { seq, millisecond: id.time.millisecond(), address });
                }
            }
            let head = match last.change {
                Change::Destroyed => Head::Destroyed { millisecond: last.id.time.millisecond() },
                _ => Head::Living(body),
            };
            HeadRow::encode(head, &places, &mut value);
            writer.push(id, &value)?;
            places.clear();
            value.clear();
        }
        Ok(())
    }

    fn write_tombstones(&self, kind: FileKind, writer: &mut Writer) -> StoreResult<()> {
        let mut value = Vec::new();
        for (object, mut entries) in self.histories() {
            if let Some((Lead { id, seq, change: Change::Destroyed, revision }, address, _)) =
                entries.next_back()
                && Tombstone::run_for(&row::object_id(object)?) == kind
            {
                let millisecond = id.time.millisecond();
                encode_into(&Tombstone { revision, seq, millisecond, address }, &mut value);
                writer.push(object, &value)?;
                value.clear();
            }
        }
        Ok(())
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
