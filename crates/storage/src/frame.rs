//! A value with its length and checksum in front.
//!
//! The checksum also covers the frame's *place*, such as its offset in a file. So good bytes in
//! the wrong place are as invalid as bad ones.

use hopwire_model::encoding;
use serde::Serialize;

pub(crate) const HEADER_BYTES: usize = 8;

/// Appends a frame to `bytes`.
pub(crate) fn put(value: &impl Serialize, place: u64, bytes: &mut Vec<u8>) {
    let start = bytes.len();
    bytes.extend([0; HEADER_BYTES]);
    encoding::encode_into(value, bytes);
    let (header, body) = bytes[start..].split_at_mut(HEADER_BYTES);
    let length = u32::try_from(body.len()).expect("no value comes near 4 GB");
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..].copy_from_slice(&checksum(body, place).to_le_bytes());
}

/// The size, with its header, that the frame at the start of `bytes` claims to have.
pub(crate) fn claimed_size(bytes: &[u8]) -> Option<usize> {
    Some(HEADER_BYTES + u32::from_le_bytes(*bytes.first_chunk()?) as usize)
}

/// The body of the frame at the start of `bytes`, if it is whole and belongs at `place`.
pub(crate) fn body(bytes: &[u8], place: u64) -> Option<&[u8]> {
    let body = bytes.get(HEADER_BYTES..claimed_size(bytes)?)?;
    let intact = !body.is_empty() && bytes[4..HEADER_BYTES] == checksum(body, place).to_le_bytes();
    intact.then_some(body)
}

pub(crate) fn checksum(body: &[u8], place: u64) -> u32 {
    crc32fast::hash(body) ^ place as u32 ^ (place >> 32) as u32
}
