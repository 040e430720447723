//! Values in postcard, and the frames that they are stored in.
//!
//! A frame is a length, a CRC and a body. The CRC also covers a *place*, such as the frame's offset.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const HEADER_BYTES: usize = 8;
pub const SEAL_BYTES: usize = 8;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to memory cannot fail")
}

/// The value that `bytes` are, with nothing after it.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    decode_prefix(bytes).filter(|(_, rest)| rest.is_empty()).map(|(value, _)| value)
}

/// The value at the start of `bytes`, and what follows it.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<(T, &'a [u8])> {
    postcard::take_from_bytes(bytes).ok()
}

/// The size, with its header, that the frame at the start of `bytes` claims to have.
pub fn claimed_size(bytes: &[u8]) -> Option<usize> {
    Some(HEADER_BYTES + u32::from_le_bytes(*bytes.first_chunk()?) as usize)
}

/// The body of the frame at the start of `bytes`, if it is whole and belongs at `place`.
pub fn frame(bytes: &[u8], place: u64) -> Option<&[u8]> {
    let body = bytes.get(HEADER_BYTES..claimed_size(bytes)?)?;
    let checksum = crc32fast::hash(body) ^ place as u32 ^ (place >> 32) as u32;
    (!body.is_empty() && bytes[4..HEADER_BYTES] == checksum.to_le_bytes()).then_some(body)
}

/// The same for a frame that a second hash follows, as in the log and the manifest.
pub fn sealed_frame(bytes: &[u8], place: u64) -> Option<&[u8]> {
    let body = frame(bytes, place)?;
    let seal = xxh3_64_with_seed(body, place).to_le_bytes();
    bytes[HEADER_BYTES + body.len()..].starts_with(&seal).then_some(body)
}
