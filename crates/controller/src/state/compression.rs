//! The compressed forms of an entry of the log, and of a checkpoint. See journal/compressing-the-disk.md.
//!
//! A leader compresses an entry once. Every replica sends, stores and compares those same bytes, so
//! replicas need not have the same version of zstd. Each replica has its own checkpoints.
//!
//! ```text
//! an entry:      0 | the positions of its Witness, if any | a length | a zstd frame
//! a checkpoint:  CHECKPOINT_MARK | a length | a zstd frame
//! ```
//!
//! The frame holds the plain form, which has that length. An entry's has all its other commands.

use std::cell::RefCell;
use std::ops::RangeInclusive;

use bytes::Bytes;
use hopwire_model::encoding::encode;
use hopwire_protocol::Positions;
use zstd::bulk::{Compressor, Decompressor};

use super::effects::take;

/// A plain entry begins with the number of its commands, which is never zero.
const ENTRY_MARK: u8 = 0;
/// A plain checkpoint begins with two times of eight bytes each, which never reach the end of time.
const CHECKPOINT_MARK: [u8; 16] = [u8::MAX; 16];

/// The plain lengths that are compressed. What is shorter has too little that repeats.
///
/// The upper ends bound what unpacking allocates. They are part of the format, so they may rise but never
/// fall. An entry can be longer only if it is a single command.
const ENTRY_BYTES: RangeInclusive<usize> = 512..=4 << 20;
const CHECKPOINT_BYTES: RangeInclusive<usize> = 512..=64 << 20;
const ZSTD_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub struct Frame<'a> {
    pub plain_bytes: usize,
    bytes: &'a [u8],
}

impl<'a> Frame<'a> {
    /// With the entry's positions. `None` for a plain entry, and for one whose head does not decode.
    pub fn of_entry(entry: &'a [u8]) -> Option<(Option<Positions>, Self)> {
        let mut rest = entry.strip_prefix(&[ENTRY_MARK])?;
        Some((take(&mut rest)?, Self::after_length(rest, ENTRY_BYTES)?))
    }

    pub fn of_checkpoint(memory: &'a [u8]) -> Option<Self> {
        Self::after_length(memory.strip_prefix(&CHECKPOINT_MARK)?, CHECKPOINT_BYTES)
    }

    fn after_length(mut bytes: &'a [u8], allowed: RangeInclusive<usize>) -> Option<Self> {
        let plain_bytes = take(&mut bytes).filter(|length| length <= allowed.end())?;
        Some(Self { plain_bytes, bytes })
    }

    /// `None` unless it holds exactly as much as its length says.
    pub fn decompress(&self) -> Option<Bytes> {
        let mut plain = Vec::with_capacity(self.plain_bytes);
        let length =
            DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(self.bytes, &mut plain));
        (length.ok()? == self.plain_bytes).then(|| plain.into())
    }
}

/// `None` if it is better left plain.
pub fn compress_entry(positions: Option<&Positions>, plain: &[u8]) -> Option<Vec<u8>> {
    ENTRY_BYTES
        .contains(&plain.len())
        .then(|| compress(&encode(&(ENTRY_MARK, positions)), plain))?
}

/// `None` if it is better left plain.
pub fn compress_checkpoint(plain: &[u8]) -> Option<Vec<u8>> {
    CHECKPOINT_BYTES.contains(&plain.len()).then(|| compress(&CHECKPOINT_MARK, plain))?
}

fn compress(head: &[u8], plain: &[u8]) -> Option<Vec<u8>> {
    let frame = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(plain)).ok()?;
    let compressed = [head, &encode(&plain.len()), &frame].concat();
    (compressed.len() < plain.len()).then_some(compressed)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    fn assert_bounds(max: usize, head: &[u8], unpack: impl Fn(&[u8]) -> Option<Bytes>) {
        let unpacks = |claimed: usize, real| {
            let frame = zstd::bulk::compress(&vec![7; real], ZSTD_LEVEL).unwrap();
            unpack(&[head, &encode(&claimed), &frame].concat()).is_some()
        };
        assert!(unpacks(1_000, 1_000) && unpacks(max, max));
        assert!(!unpacks(999, 1_000) && !unpacks(1_001, 1_000) && !unpacks(0, 1_000));
        assert!(!unpacks(1_000, max) && !unpacks(usize::MAX, 1_000) && !unpacks(max + 1, max + 1));
    }

    #[test]
    fn a_frame_is_unpacked_only_to_the_length_before_it_and_that_is_bounded() {
        assert_bounds(4 << 20, &[0, 0], |entry| Frame::of_entry(entry)?.1.decompress());
        assert_bounds(64 << 20, &[0xff; 16], |memory| Frame::of_checkpoint(memory)?.decompress());
    }

    #[test]
    fn what_is_short_or_random_or_too_long_to_be_unpacked_stays_plain() {
        let mut random = vec![0; 10_000];
        rand::rngs::StdRng::seed_from_u64(1).fill(&mut random[..]);
        assert_eq!((compress_entry(None, &random), compress_checkpoint(&random)), (None, None));
        let is_compressed = |bytes| compress_entry(None, &vec![7; bytes]).is_some();
        assert_eq!(
            [511, 512, 4 << 20, (4 << 20) + 1].map(is_compressed),
            [false, true, true, false]
        );
        assert_eq!(compress_checkpoint(&vec![7; (64 << 20) + 1]), None);
    }
}
