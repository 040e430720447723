//! One encoded value behind its length and checksum: the unit on peer connections, and the whole
//! of the node's small files.
//!
//! TCP's own 16-bit checksum lets too much through for data that is then replicated for good.

use hopwire_model::encoding::{self, Malformed};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub const HEADER_BYTES: usize = 8;
pub const PAYLOAD_BYTES_MAX: usize = 64 << 20;

#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error("a frame of {0} bytes is too large")]
    TooLarge(usize),
    #[error("a frame does not match its checksum")]
    Checksum,
    #[error("a frame is cut short, or has something after it")]
    Length,
    #[error(transparent)]
    Malformed(#[from] Malformed),
}

impl From<FrameError> for std::io::Error {
    fn from(error: FrameError) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}

pub fn encode(value: &impl Serialize) -> Result<Vec<u8>, FrameError> {
    let mut frame = Vec::new();
    append(value, &mut frame).map(|_| frame)
}

/// For a file, which may be larger than any message.
pub fn encode_file(value: &impl Serialize) -> Result<Vec<u8>, FrameError> {
    let mut frame = Vec::new();
    append_within(u32::MAX as usize, value, &mut frame).map(|_| frame)
}

/// Returns the length of the frame. After an error, `frames` is as it was.
pub fn append(value: &impl Serialize, frames: &mut Vec<u8>) -> Result<usize, FrameError> {
    append_within(PAYLOAD_BYTES_MAX, value, frames)
}

fn append_within(
    bytes_max: usize,
    value: &impl Serialize,
    frames: &mut Vec<u8>,
) -> Result<usize, FrameError> {
    let start = frames.len();
    frames.extend_from_slice(&[0; HEADER_BYTES]);
    encoding::encode_into(value, frames);
    let (header, payload) = frames[start..].split_at_mut(HEADER_BYTES);
    let length = payload.len();
    if length > bytes_max {
        frames.truncate(start);
        return Err(FrameError::TooLarge(length));
    }
    header[..4].copy_from_slice(&(length as u32).to_le_bytes());
    header[4..].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
    Ok(HEADER_BYTES + length)
}

/// The length of the payload that follows `header`, if it is within `bytes_max`.
pub fn payload_bytes(header: &[u8; HEADER_BYTES], bytes_max: usize) -> Result<usize, FrameError> {
    let [a, b, c, d, ..] = *header;
    let length = u32::from_le_bytes([a, b, c, d]) as usize;
    if length > bytes_max { Err(FrameError::TooLarge(length)) } else { Ok(length) }
}

/// The first frame's value and the bytes it took, or `None` until all of it is there.
pub fn decode_first<T: DeserializeOwned>(bytes: &[u8]) -> Result<Option<(T, usize)>, FrameError> {
    let Some((header, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let Some(payload) = rest.get(..payload_bytes(header, PAYLOAD_BYTES_MAX)?) else {
        return Ok(None);
    };
    if header[4..] != crc32fast::hash(payload).to_le_bytes() {
        return Err(FrameError::Checksum);
    }
    Ok(Some((encoding::decode(payload)?, HEADER_BYTES + payload.len())))
}

/// The value in bytes that are exactly one frame.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FrameError> {
    Ok(encoding::decode(payload(bytes)?)?)
}

/// What is in bytes that are exactly one intact frame.
pub fn payload(bytes: &[u8]) -> Result<&[u8], FrameError> {
    let (header, payload) = bytes.split_first_chunk().ok_or(FrameError::Length)?;
    if payload_bytes(header, usize::MAX)? != payload.len() {
        return Err(FrameError::Length);
    }
    let is_intact = header[4..] == crc32fast::hash(payload).to_le_bytes();
    is_intact.then_some(payload).ok_or(FrameError::Checksum)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_is_decoded_only_once_it_is_whole() {
        let first = encode(&"first").unwrap();
        let stream = [first.clone(), encode(&"second").unwrap()].concat();
        for end in 0..=stream.len() {
            let expected = (end >= first.len()).then(|| ("first".to_owned(), first.len()));
            assert_eq!(decode_first(&stream[..end]).unwrap(), expected);
        }
    }

    #[test]
    fn every_flipped_bit_is_noticed() {
        let frame = encode(&"a payment of 100").unwrap();
        for bit in 0..frame.len() * 8 {
            let mut flipped = frame.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(decode::<String>(&flipped).is_err(), "bit {bit}");
        }
    }

    #[test]
    fn a_huge_length_is_refused_before_its_payload_arrives() {
        assert!(matches!(decode_first::<String>(&[0xff; 8]), Err(FrameError::TooLarge(_))));
    }
}
