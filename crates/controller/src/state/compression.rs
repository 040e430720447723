//! The compressed form of an entry of the log.
//!
//! A leader compresses an entry once. Every replica sends, stores and compares those same bytes, so
//! replicas need not have the same version of zstd. See journal/compressing-the-log.md.
//!
//! ```text
//! 0 | the positions of its Witness, if any | a length | a zstd frame
//! ```
//!
//! The frame holds a plain entry of that length, which has all the other commands.

use std::cell::RefCell;

use bytes::Bytes;
use hopwire_model::encoding::encode_into;
use hopwire_protocol::Positions;
use zstd::bulk::{Compressor, Decompressor};

use super::effects::take;

/// The protocol that must be in force before a leader compresses an entry.
pub const COMPRESSION_PROTOCOL: u32 = 27;

/// A plain entry begins with the number of its commands, which is never zero.
const MARK: u8 = 0;
/// A shorter entry has too little that repeats.
const PLAIN_BYTES_MIN: usize = 512;
/// Bounds what unpacking allocates. It is part of the format, so it may rise but never fall. Only a
/// single command can be longer, and its entry stays plain.
const PLAIN_BYTES_MAX: usize = 4 << 20;
const ZSTD_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub struct Compressed<'a> {
    pub positions: Option<Positions>,
    pub plain_bytes: usize,
    frame: &'a [u8],
}

impl<'a> Compressed<'a> {
    /// `None` for a plain entry, and for one whose head does not decode.
    pub fn parse(entry: &'a [u8]) -> Option<Self> {
        let mut frame = entry.strip_prefix(&[MARK])?;
        let (positions, plain_bytes) = take(&mut frame)?;
        (plain_bytes <= PLAIN_BYTES_MAX).then_some(Self { positions, plain_bytes, frame })
    }

    /// `None` unless the frame holds exactly as much as the head says.
    pub fn decompress(&self) -> Option<Bytes> {
        let mut plain = Vec::with_capacity(self.plain_bytes);
        let length =
            DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(self.frame, &mut plain));
        (length.ok()? == self.plain_bytes).then(|| plain.into())
    }
}

/// `None` if the entry is better left plain.
pub fn compress(positions: Option<&Positions>, plain: &[u8]) -> Option<Vec<u8>> {
    if !(PLAIN_BYTES_MIN..=PLAIN_BYTES_MAX).contains(&plain.len()) {
        return None;
    }
    let frame = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(plain)).ok()?;
    let mut entry = vec![MARK];
    encode_into(&(positions, plain.len()), &mut entry);
    entry.reserve_exact(frame.len());
    entry.extend_from_slice(&frame);
    (entry.len() < plain.len()).then_some(entry)
}

#[cfg(test)]
mod tests {
    use hopwire_model::encoding::encode;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn entry_claiming(plain_bytes: usize, plain: &[u8]) -> Vec<u8> {
        let head = encode(&(MARK, None::<Positions>, plain_bytes));
        [head, zstd::bulk::compress(plain, ZSTD_LEVEL).unwrap()].concat()
    }

    #[test]
    fn a_frame_is_unpacked_only_to_the_length_in_its_head_and_that_is_bounded() {
        let unpacks = |claimed, real| {
            let entry = entry_claiming(claimed, &vec![7; real]);
            Compressed::parse(&entry).and_then(|it| it.decompress()).is_some()
        };
        assert!(unpacks(1_000, 1_000) && unpacks(PLAIN_BYTES_MAX, PLAIN_BYTES_MAX));
        assert!(!unpacks(999, 1_000) && !unpacks(1_001, 1_000) && !unpacks(0, 1_000));
        assert!(!unpacks(1_000, 8 * PLAIN_BYTES_MAX) && !unpacks(usize::MAX, 1_000));
        assert!(!unpacks(PLAIN_BYTES_MAX + 1, PLAIN_BYTES_MAX + 1));
    }

    #[test]
    fn what_is_short_or_random_or_too_long_to_be_unpacked_stays_plain() {
        let mut random = vec![0; 10_000];
        rand::rngs::StdRng::seed_from_u64(1).fill(&mut random[..]);
        assert_eq!(compress(None, &random), None);
        let is_compressed = |bytes| compress(None, &vec![7; bytes]).is_some();
        assert!(is_compressed(PLAIN_BYTES_MIN) && is_compressed(PLAIN_BYTES_MAX));
        assert!(!is_compressed(PLAIN_BYTES_MIN - 1) && !is_compressed(PLAIN_BYTES_MAX + 1));
    }
}
