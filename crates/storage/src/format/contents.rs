//! Blocks, and the table of contents that ends a file.
//!
//! A block has two checksums. The hash of its plain bytes is the same on every replica. The CRC of
//! its stored bytes is not, since versions of zstd compress differently.

use std::cell::RefCell;
use std::ops::Range;

use bytes::Bytes;
use hopwire_model::encoding::{decode, encode};
use hopwire_model::{Archived, Digest, Extent, FileId, FileKind, HistoryId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zstd::bulk::{Compressor, Decompressor};

/// Higher levels save 7% at four times the CPU.
const ZSTD_LEVEL: i32 = 1;
/// For small pages of short-lived files. It builds no code for single bytes, which on those takes two
/// fifths of the time. A larger page holds a large object, whose text may shrink in no other way.
const QUICK_ZSTD_LEVEL: i32 = -1;
const SMALL_PAGE_BYTES: usize = 8 << 10;
/// A run of tombstones of so many segments stays long.
const LASTING_SEGMENTS: usize = 16;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Whether a file holds heads or tombstones, and will soon be merged or dropped.
pub fn is_short_lived(file: FileId) -> bool {
    match file.kind {
        FileKind::Heads | FileKind::DatedTombstones => true,
        FileKind::Tombstones => file.segments().len() < LASTING_SEGMENTS,
        _ => false,
    }
}

/// The least and the greatest identifier in some rows. Rows come only roughly in that order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub lowest: HistoryId,
    pub highest: HistoryId,
}

impl Span {
    pub fn of(id: HistoryId) -> Self {
        Self { lowest: id, highest: id }
    }

    pub fn join(self, other: Self) -> Self {
        Self { lowest: self.lowest.min(other.lowest), highest: self.highest.max(other.highest) }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Block {
    /// It is compressed if and only if this is shorter than `plain_length`.
    pub extent: Extent,
    pub plain_length: u32,
    pub hash: u64,
}

impl Block {
    /// The block and its stored bytes, to be written at `offset` of `file`.
    pub fn pack(plain: &[u8], file: FileId, offset: u64, compresses: bool) -> (Self, Vec<u8>) {
        let is_quick = is_short_lived(file) && plain.len() < SMALL_PAGE_BYTES;
        let level = if is_quick { QUICK_ZSTD_LEVEL } else { ZSTD_LEVEL };
        let compress = || {
            COMPRESSOR.with_borrow_mut(|zstd| {
                zstd.set_compression_level(level).and_then(|()| zstd.compress(plain)).ok()
            })
        };
        let shorter = compresses.then(compress).flatten().filter(|it| it.len() < plain.len());
        let stored = shorter.unwrap_or_else(|| plain.to_vec());
        let (extent, plain_length) = (extent_of(&stored, offset), plain.len() as u32);
        (Self { extent, plain_length, hash: xxh3_64(plain) }, stored)
    }

    /// The plain bytes, if `stored` is just what was written.
    pub fn unpack(&self, stored: Bytes) -> Option<Bytes> {
        fills(self.extent, &stored).then(|| self.unpack_any_copy(stored))?
    }

    /// The plain bytes, however the replica that `stored` came from compressed them.
    pub fn unpack_any_copy(&self, stored: Bytes) -> Option<Bytes> {
        let length = self.plain_length as usize;
        let plain = match stored.len() < length {
            true => {
                DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(&stored, length)).ok()?.into()
            }
            false => stored,
        };
        (xxh3_64(&plain) == self.hash).then_some(plain)
    }

    pub fn is_compressed(&self) -> bool {
        self.extent.length < self.plain_length
    }
}

pub fn extent_of(stored: &[u8], offset: u64) -> Extent {
    Extent { offset, length: stored.len() as u32, crc: crc32fast::hash(stored) }
}

/// Whether `stored` is what was written at `extent`.
pub fn fills(extent: Extent, stored: &[u8]) -> bool {
    extent_of(stored, extent.offset) == extent
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Contents {
    pub blocks: Vec<Block>,
    pub guide: Guide,
}

/// How to find things in a file. It is the same on every replica.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Guide {
    /// Of a segment: the digest of the segment before.
    pub previous: Digest,
    /// Of a segment: one for each block.
    pub spans: Vec<Span>,
    /// Of a sorted file: the first key of each page. The blocks after the pages are its filter.
    pub fences: Fences,
    /// Of a closed index: archived segments, which the manifest then need not list.
    pub listed: Vec<Description>,
}

impl Contents {
    /// Covers every plain byte of the file and, for a segment, of all segments before.
    pub fn digest(&self) -> Digest {
        let plain: Vec<_> = self.blocks.iter().map(|it| (it.plain_length, it.hash)).collect();
        Digest::of(&encode(&(plain, &self.guide)))
    }

    pub fn end_of_blocks(&self) -> u64 {
        self.blocks.iter().map(|block| block.extent.end()).max().unwrap_or(0)
    }

    /// It ends with a CRC of its own, since no digest covers where a peer's blocks lie.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = encode(self);
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    pub fn decode(bytes: &[u8], digest: Digest) -> Option<Self> {
        let (body, crc) = bytes.split_last_chunk()?;
        let contents: Self =
            (crc32fast::hash(body).to_le_bytes() == *crc).then(|| decode(body))?.ok()?;
        (contents.digest() == digest).then_some(contents)
    }

    pub fn memory_bytes(&self) -> usize {
        let Guide { spans, fences, listed, .. } = &self.guide;
        size_of_val(&self.blocks[..])
            + size_of_val(&spans[..])
            + size_of_val(&fences.ends[..])
            + fences.keys.len()
            + 2 * size_of_val(&listed[..])
    }
}

/// Sorted keys, end to end.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Fences {
    keys: Vec<u8>,
    ends: Vec<u32>,
}

impl Fences {
    pub fn push(&mut self, key: &[u8]) {
        self.keys.extend_from_slice(key);
        self.ends.push(self.keys.len() as u32);
    }

    pub fn pages(&self) -> usize {
        self.ends.len()
    }

    /// The one page that could hold `key`.
    pub fn page_of(&self, key: &[u8]) -> Option<usize> {
        let (mut low, mut high) = (0, self.ends.len());
        while low < high {
            let middle = low.midpoint(high);
            let start = middle.checked_sub(1).map_or(0, |before| self.ends[before]);
            match &self.keys[start as usize..self.ends[middle] as usize] <= key {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        low.checked_sub(1)
    }
}

/// What is known of a file without reading it. It is the same on every replica.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Description {
    pub id: FileId,
    /// Of the segments that it covers.
    pub span: Span,
    /// How many rows a sorted file has.
    pub keys: u64,
    pub plain_bytes: u64,
    /// The open segment has none yet.
    pub digest: Digest,
    /// The segments that a closed index lists, if any, and their span.
    pub lists: Option<(Range<u32>, Span)>,
    pub archived: Option<Archived>,
}

impl Description {
    pub fn new(id: FileId, span: Span) -> Self {
        let digest = Digest::default();
        Self { id, span, keys: 0, plain_bytes: 0, digest, lists: None, archived: None }
    }

    /// For a sorted file. Used keys add up for ever, so nothing of theirs may stay in memory.
    pub fn has_filter(&self) -> bool {
        self.id.kind != FileKind::UsedKeys
    }
}
