//! The bytes of a segment.
//!
//! ```text
//! segment = batch*
//! batch   = record* trailer zeros     up to a page boundary, so no page holds two batches
//! record, trailer = salt sealed-frame
//! ```
//!
//! Files are used again without being wiped, so what follows the last batch is arbitrary, and
//! clients chose some of it. The salt is a random number that changes with every use of the file.
//! It also lets a reader find the next frame after damage.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use hopwire_model::encoding::decode;
use hopwire_model::{GroupId, LogEntry, LogWrite, WriteNumber};
use serde::{Deserialize, Serialize};

use crate::fs::PAGE_BYTES;
use crate::{corrected_frame, frame};

/// No count gets near this, so one that does is none of ours.
pub(super) const COUNT_MAX: u64 = 1 << 62;
const SALT_BYTES: usize = 8;
/// Enough of a frame for [`claimed_size`].
pub(super) const HEAD_BYTES: usize = SALT_BYTES + frame::HEADER_BYTES;

#[derive(Serialize, Deserialize)]
pub(super) enum Body<'a> {
    Record(Record<'a>),
    Trailer(Trailer),
}

/// One group's [`LogWrite`].
#[derive(Serialize, Deserialize)]
pub(super) struct Record<'a> {
    pub group: GroupId,
    /// Consecutive within the group. It orders the records wherever they lie, and shows up a lost one.
    pub number: u64,
    pub clear: bool,
    pub trim_below: Option<u64>,
    pub entries: Cow<'a, [LogEntry]>,
    /// Even if it has not changed, so that no older record is kept for its sake.
    pub term_and_vote: Option<Bytes>,
}

impl From<Record<'_>> for LogWrite {
    fn from(Record { clear, trim_below, entries, term_and_vote, .. }: Record) -> Self {
        let entries = entries.into_owned();
        Self { number: WriteNumber(0), clear, trim_below, entries, term_and_vote }
    }
}

/// Ends a batch.
#[derive(Serialize, Deserialize)]
pub(super) struct Trailer {
    pub records: usize,
    /// It only shows that the batch before was synced. A later batch would have overwritten it.
    pub is_mark: bool,
    /// After this batch, segments with lower numbers hold nothing that is needed.
    pub oldest_segment: u64,
    /// Every group that wrote in this batch or a later one is in `needed`. So when batches are
    /// lost, the trailer that follows says whose records they held.
    pub since_batch: u64,
    /// The numbers of the records that make up each group's log.
    pub needed: Vec<(GroupId, Range<u64>)>,
}

/// A frame as it was found.
pub(super) struct Frame {
    /// Consecutive across segments. Each batch is synced before the next is written.
    pub batch: u64,
    pub body: Body<'static>,
    pub extent: Range<u64>,
    /// False if a flipped bit had to be corrected.
    pub is_intact: bool,
}

impl Frame {
    /// The frame at the start of `bytes`, if it was written at `offset` with this salt.
    #[inline]
    pub fn parse(bytes: &[u8], offset: u64, salt: u64) -> Option<Self> {
        let (found, rest) = bytes.split_first_chunk::<SALT_BYTES>()?;
        let flipped = u64::from_le_bytes(*found) ^ salt;
        if flipped & flipped.wrapping_sub(1) != 0 {
            return None;
        }
        let sealed = corrected_frame::get(rest, place(offset, salt))?;
        let (batch, body) = decode(&sealed.body).ok().filter(is_plausible)?;
        let extent = offset..offset + (SALT_BYTES + sealed.size()) as u64;
        Some(Self { batch, body, extent, is_intact: sealed.is_intact && flipped == 0 })
    }

    /// Every frame that can be found in a whole segment.
    pub fn scan(bytes: &[u8], salt: u64) -> Vec<Self> {
        let (mut frames, mut offset) = (Vec::new(), 0);
        while let Some(frame) =
            (offset..bytes.len()).find_map(|at| Self::parse(&bytes[at..], at as u64, salt))
        {
            offset = frame.extent.end as usize;
            frames.push(frame);
        }
        frames
    }

    pub fn trailer(&self) -> Option<&Trailer> {
        match &self.body {
            Body::Record(_) => None,
            Body::Trailer(trailer) => Some(trailer),
        }
    }

    /// Where the frame after it was written.
    pub fn next_offset(&self) -> u64 {
        self.extent.end.next_multiple_of(if self.trailer().is_some() { PAGE_BYTES } else { 1 })
    }
}

fn is_plausible((batch, body): &(u64, Body)) -> bool {
    let is_span = |span: &Range<u64>| span.start <= span.end && span.end < COUNT_MAX;
    *batch < COUNT_MAX
        && match body {
            Body::Record(record) => record.number < COUNT_MAX,
            Body::Trailer(trailer) => trailer.needed.iter().all(|(_, span)| is_span(span)),
        }
}

/// The checksums cover the salt too. A write that was torn just after it would otherwise revive
/// the frame that lay there in the file's last use.
fn place(offset: u64, salt: u64) -> u64 {
    salt.wrapping_add(offset)
}

pub(super) fn claimed_size(head: &[u8; HEAD_BYTES]) -> u64 {
    let framed = frame::claimed_size(&head[SALT_BYTES..]).expect("the head holds the length");
    (SALT_BYTES + framed + corrected_frame::SEAL_BYTES) as u64
}

/// A batch that is being put together, for a known place.
pub(super) struct Batch {
    pub number: u64,
    pub segment: u64,
    pub salt: u64,
    pub offset: u64,
    pub records: usize,
    pub bytes: Vec<u8>,
}

impl Batch {
    /// Returns where in the segment it will lie.
    pub fn push(&mut self, record: Record) -> Range<u64> {
        self.records += 1;
        self.put(&Body::Record(record))
    }

    pub fn finish(&mut self, trailer: Trailer) {
        self.put(&Body::Trailer(trailer));
        self.bytes.resize(self.bytes.len().next_multiple_of(PAGE_BYTES as usize), 0);
    }

    pub fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }

    fn put(&mut self, body: &Body) -> Range<u64> {
        let start = self.end();
        self.bytes.extend(self.salt.to_le_bytes());
        corrected_frame::put(&(self.number, body), place(start, self.salt), &mut self.bytes);
        start..self.end()
    }
}
