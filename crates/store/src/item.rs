//! A frame of history: an entry or a record, whose body ends with a *seal*.
//!
//! A repair may try thousands of blends against one CRC, so the seal has a second, independent hash
//! to confirm them. Its last byte is always the same, and is not one that a disk fills a sector with.
//! It also covers the group whose history this is, since another's may have the same object there.

use std::collections::BTreeSet;

use crc32fast::Hasher;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Owner;
use crate::frame::{self, HEADER_BYTES};

const SEAL_BYTES: usize = 8;
const LAST_BYTE: u8 = 0xC9;
/// A search remembers the checksum of each beginning that is a multiple of this.
const STRIDE_BYTES: usize = 256;

pub(crate) fn put(value: &impl Serialize, place: u64, group: Owner, bytes: &mut Vec<u8>) {
    frame::put_with(place, bytes, |bytes| {
        let start = bytes.len();
        hopwire_model::encoding::encode_into(value, bytes);
        bytes.extend(seal(&bytes[start..], place, group));
    });
}

pub(crate) fn without_seal(body: &[u8]) -> Option<&[u8]> {
    Some(body.split_last_chunk::<SEAL_BYTES>()?.0)
}

/// Anybody takes one that nobody made.
pub(crate) fn has_its_seal(body: &[u8], place: u64, group: Owner) -> bool {
    body.split_last_chunk().is_some_and(|(value, found)| {
        [group, Owner::default()].into_iter().any(|group| *found == seal(value, place, group))
    })
}

fn seal(value: &[u8], place: u64, group: Owner) -> [u8; SEAL_BYTES] {
    let mut seal = xxh3_64_with_seed(value, place ^ group.0.unwrap_or_default()).to_le_bytes();
    seal[SEAL_BYTES - 1] = LAST_BYTE;
    seal
}

/// Every offset at which a whole frame begins in `bytes`, which begin at `start`. Clients chose some
/// of them, so some may lie within others, and none may cost time in proportion to what it claims.
pub(crate) fn search(bytes: &[u8], start: u64) -> BTreeSet<u64> {
    let continued = |checksum, more: &[u8]| {
        let mut hasher = Hasher::new_with_initial(checksum);
        hasher.update(more);
        hasher.finalize()
    };
    let mut strides = vec![0];
    for stride in bytes.chunks_exact(STRIDE_BYTES) {
        strides.push(continued(strides[strides.len() - 1], stride));
    }
    let up_to =
        |end: usize| continued(strides[end / STRIDE_BYTES], &bytes[end - end % STRIDE_BYTES..end]);
    let is_whole = |at: usize| {
        let Some(size) = frame::claimed_size(&bytes[at..]) else { return false };
        if size <= HEADER_BYTES + SEAL_BYTES || bytes.get(at + size - 1) != Some(&LAST_BYTE) {
            return false;
        }
        // A CRC is linear, so what comes before the body can be taken out again.
        let mut body = Hasher::new_with_initial(up_to(at + HEADER_BYTES));
        body.combine(&Hasher::new_with_initial_len(up_to(at + size), (size - HEADER_BYTES) as u64));
        let checksum = frame::placed(body.finalize(), start + at as u64);
        bytes[at + 4..at + HEADER_BYTES] == checksum.to_le_bytes()
    };
    (0..bytes.len()).filter(|&at| is_whole(at)).map(|at| start + at as u64).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_finds_the_whole_frames_and_no_others() {
        let (mut bytes, mut starts) = (Vec::new(), BTreeSet::new());
        for length in 0..600 {
            let offset = 77 + bytes.len() as u64;
            put(&vec![LAST_BYTE; length], offset, Owner::default(), &mut bytes);
            if length % 3 == 0 {
                bytes[(offset - 77) as usize + HEADER_BYTES] ^= 1;
            } else {
                starts.insert(offset);
            }
        }
        assert_eq!(search(&bytes, 77), starts);
    }
}
