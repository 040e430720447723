//! A frame that survives one flipped bit, for what no peer has byte for byte: log and manifest.
//!
//! A CRC says *which* bit flipped, if just one did. But a torn write would now and then pass for
//! that too, so a second, independent hash follows the frame, and must confirm the correction.

use std::borrow::Cow;

use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::frame::{self, HEADER_BYTES};

pub(crate) const SEAL_BYTES: usize = 8;
/// CRC-32's, lowest term first.
const POLYNOMIAL: u32 = 0xEDB8_8320;

pub(crate) struct Unsealed<'a> {
    pub body: Cow<'a, [u8]>,
    /// False if what is on the disk had to be corrected.
    pub is_intact: bool,
}

impl Unsealed<'_> {
    /// With the header and the seal.
    pub fn size(&self) -> usize {
        HEADER_BYTES + self.body.len() + SEAL_BYTES
    }
}

pub(crate) fn put(value: &impl Serialize, place: u64, bytes: &mut Vec<u8>) {
    let start = bytes.len() + HEADER_BYTES;
    frame::put(value, place, bytes);
    bytes.extend(seal(&bytes[start..], place));
}

/// The sealed frame at the start of `bytes`, if it is whole and belongs at `place`.
pub(crate) fn get(bytes: &[u8], place: u64) -> Option<Unsealed<'_>> {
    let length = frame::claimed_size(bytes)? - HEADER_BYTES;
    let split = |length: usize| {
        let (body, rest) = bytes.get(HEADER_BYTES..)?.split_at_checked(length)?;
        Some((body, *rest.first_chunk::<SEAL_BYTES>()?))
    };
    let corrected = |body| Some(Unsealed { body, is_intact: false });
    if let Some(body) = frame::body(bytes, place) {
        let is_intact = split(length)?.1 == seal(body, place);
        return Some(Unsealed { body: body.into(), is_intact });
    }
    // The bit may be in the header.
    let lengths = [length].into_iter().chain((0..32).map(|bit| length ^ (1 << bit)));
    let mut readings = lengths.filter_map(split);
    if let Some((body, _)) = readings.find(|(body, found)| *found == seal(body, place)) {
        return corrected(body.into());
    }
    let (body, found) = split(length)?;
    let stored = u32::from_le_bytes(*bytes[4..].first_chunk()?);
    let bit = flipped_bit(stored ^ frame::checksum(body, place), length)?;
    let mut body = body.to_vec();
    body[bit / 8] ^= 1 << (bit % 8);
    (found == seal(&body, place)).then_some(body.into()).and_then(corrected)
}

fn seal(body: &[u8], place: u64) -> [u8; SEAL_BYTES] {
    xxh3_64_with_seed(body, place).to_le_bytes()
}

/// The one bit of `length` bytes that would change their CRC by `difference`.
pub(crate) fn flipped_bit(difference: u32, length: usize) -> Option<usize> {
    let mut effect = 1;
    (0..length * 8).rev().find(|_| {
        effect = (effect >> 1) ^ if effect & 1 == 1 { POLYNOMIAL } else { 0 };
        effect == difference
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_one_bit_is_corrected_and_no_two_give_another_body() {
        let mut sound = Vec::new();
        put(&"a payment of 100", 7, &mut sound);
        let body = get(&sound, 7).unwrap().body;
        assert!(get(&sound, 8).is_none());
        for one in 0..sound.len() * 8 {
            let mut bytes = sound.clone();
            bytes[one / 8] ^= 1 << (one % 8);
            assert!(get(&bytes, 7).is_some_and(|found| found.body == body && !found.is_intact));
            for other in 0..one {
                let mut bytes = bytes.clone();
                bytes[other / 8] ^= 1 << (other % 8);
                assert!(get(&bytes, 7).is_none_or(|found| found.body == body));
            }
        }
    }
}
