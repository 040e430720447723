//! What has been applied and is in no run yet: the block being filled, the blocks on their way to
//! the disk, and where each entry and record of the unindexed segments lies.
//!
//! Nothing here is saved. A start reads those segments again.

use std::collections::VecDeque;
use std::mem::take;

use bytes::Bytes;
use hopwire_model::{HistoryId, ObjectId, ReceiptKey, Time};
use hopwire_slots::{Hash, Table};

use crate::format::contents::Span;
use crate::format::index::Receipt;
use crate::format::row::{Address, Row};
use crate::node::budget::Charge;

/// Room for the row that ends a block, which is usually small.
const LAST_ROW_BYTES: usize = 1 << 10;

#[derive(Clone, Copy)]
pub struct Append {
    pub id: HistoryId,
    pub address: Address,
    pub offset: u32,
    /// How many appends ago its object's entry before it was. Zero if that is in a run.
    back: u32,
}

#[derive(Default)]
struct Segment {
    number: u32,
    first_append: u64,
    receipts: Table<ReceiptKey, Receipt>,
    created: Vec<ObjectId>,
}

pub struct Recent {
    tail: Vec<u8>,
    tail_span: Option<Span>,
    /// Of the tail.
    address: Address,
    /// Of the open segment.
    open_bytes: u64,
    unwritten: VecDeque<(Address, Bytes, Span)>,
    appends: VecDeque<Append>,
    /// The number of the first of them. Numbers begin at one.
    first_append: u64,
    /// Oldest first. The last is the open one.
    segments: VecDeque<Segment>,
    charge: Charge,
}

impl Recent {
    pub fn new(segment: u32, charge: Charge) -> Self {
        Self {
            tail: Vec::new(),
            tail_span: None,
            address: Address { segment, block: 0 },
            open_bytes: 0,
            unwritten: VecDeque::new(),
            appends: VecDeque::new(),
            first_append: 1,
            segments: [Segment { number: segment, first_append: 1, ..Segment::default() }].into(),
            charge,
        }
    }

    pub fn open_segment(&self) -> u32 {
        self.address.segment
    }

    pub fn open_bytes(&self) -> u64 {
        self.open_bytes
    }

    pub fn tail(&self) -> &[u8] {
        &self.tail
    }

    pub fn appends(&self) -> usize {
        self.appends.len()
    }

    /// Returns its number. `previous` is that of the object's entry before, if it has one.
    pub fn add_entry(&mut self, row: Row, id: HistoryId, previous: u64) -> u64 {
        let number = self.first_append + self.appends.len() as u64;
        let back = if previous >= self.first_append { (number - previous) as u32 } else { 0 };
        self.appends.push_back(Append {
            id,
            address: self.address,
            offset: self.tail.len() as u32,
            back,
        });
        self.add_row(row, id);
        number
    }

    pub fn note_created(&mut self, object: &ObjectId) {
        self.open().created.push(object.clone());
    }

    pub fn add_record(&mut self, row: Row, id: HistoryId, key: ReceiptKey, time: Time) {
        let receipt = Receipt { time, address: self.address };
        self.open().receipts.insert(key, receipt);
        self.add_row(row, id);
    }

    fn add_row(&mut self, row: Row, id: HistoryId) {
        let before = self.tail.len();
        row.push_to(&mut self.tail);
        self.open_bytes += (self.tail.len() - before) as u64;
        self.tail_span = Some(self.tail_span.map_or(Span::of(id), |span| span.join(Span::of(id))));
    }

    /// The block, unless it is empty.
    pub fn end_block(&mut self, next_bytes: usize) -> Option<(Bytes, Span)> {
        let span = self.tail_span.take()?;
        let block = Bytes::from(take(&mut self.tail));
        self.tail.reserve(next_bytes + LAST_ROW_BYTES.min(next_bytes));
        self.unwritten.push_back((self.address, block.clone(), span));
        self.address.block += 1;
        self.settle_charge();
        Some((block, span))
    }

    /// After its last block has been ended.
    pub fn end_segment(&mut self) {
        let (number, first_append) =
            (self.address.segment + 1, self.first_append + self.appends.len() as u64);
        (self.address, self.open_bytes) = (Address { segment: number, block: 0 }, 0);
        self.segments.push_back(Segment { number, first_append, ..Segment::default() });
    }

    /// Lets go of what the files now have. Returns the number of the first append that is left.
    pub fn forget(&mut self, frontier: Address, indexed: u32) -> u64 {
        while self.unwritten.pop_front_if(|(address, ..)| *address < frontier).is_some() {}
        while self.segments.pop_front_if(|segment| segment.number < indexed).is_some() {
            let first_append = self.segments[0].first_append;
            self.appends.drain(..(first_append - self.first_append) as usize);
            self.first_append = first_append;
            if self.appends.is_empty() {
                self.appends.shrink_to_fit();
            }
        }
        self.settle_charge();
        self.first_append
    }

    /// The appends of one object, from the one with this number back to the first that is in no run.
    pub fn chain(&self, from: u64) -> impl Iterator<Item = Append> {
        let mut next = from.checked_sub(self.first_append);
        std::iter::from_fn(move || {
            let append = self.appends[next? as usize];
            next = next?.checked_sub(append.back.into()).filter(|_| append.back > 0);
            Some(append)
        })
    }

    pub fn receipt(&self, key: ReceiptKey) -> Option<Receipt> {
        self.segments.iter().rev().find_map(|segment| segment.receipts.get(&key)).copied()
    }

    pub fn prefetch_receipt(&self, key: ReceiptKey) {
        let hash = Hash::of(&key);
        self.segments.iter().for_each(|segment| segment.receipts.prefetch_cell(hash));
    }

    pub fn created(&self) -> impl Iterator<Item = &ObjectId> {
        self.segments.iter().flat_map(|segment| &segment.created)
    }

    pub fn block(&self, address: Address) -> Option<&[u8]> {
        let unwritten = || self.unwritten.iter().find(|it| it.0 == address).map(|it| &it.1[..]);
        if address == self.address { Some(&self.tail) } else { unwritten() }
    }

    /// The blocks that are in no file, for a job. The last is a copy of the tail, if it is wanted.
    pub fn blocks(&self, with_tail: bool) -> Vec<(Address, Bytes, Span)> {
        let tail = |span| (self.address, Bytes::copy_from_slice(&self.tail), span);
        self.unwritten
            .iter()
            .cloned()
            .chain(self.tail_span.filter(|_| with_tail).map(tail))
            .collect()
    }

    pub fn is_tail(&self, address: Address) -> bool {
        address == self.address
    }

    fn open(&mut self) -> &mut Segment {
        self.segments.back_mut().expect("the open segment is never forgotten")
    }

    fn settle_charge(&mut self) {
        let of_segment = |segment: &Segment| {
            segment.receipts.memory_bytes() + segment.created.capacity() * size_of::<ObjectId>()
        };
        self.charge.set(
            self.tail.capacity()
                + self.unwritten.iter().map(|(_, block, _)| block.len()).sum::<usize>()
                + self.appends.capacity() * size_of::<Append>()
                + self.segments.iter().map(of_segment).sum::<usize>(),
        );
    }
}
