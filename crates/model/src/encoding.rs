//! The one binary encoding, used on the wire and on disk.

use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize};

/// Of all that a replica keeps on its disk. Raise it whenever any of that is encoded differently:
/// the encoding does not describe itself, so old bytes may well decode, and mean something else.
pub const FORMAT: u32 = 17;

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("malformed encoding: {0}")]
pub struct Malformed(#[from] postcard::Error);

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    encode_into(value, &mut bytes);
    bytes
}

/// Appends the encoding of `value` to `bytes`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appending(bytes))
        .expect("writing to memory cannot fail");
}

struct Appending<'a>(&'a mut Vec<u8>);

impl Flavor for Appending<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most numbers, lengths and variants are one byte, which is not worth a call to `memcpy`.
    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    Ok(postcard::from_bytes(bytes)?)
}

/// The value at the start of `bytes`, and what follows it.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Malformed> {
    Ok(postcard::take_from_bytes(bytes)?)
}

/// For numbers whose high bits are in use: eight bytes, lowest first.
///
/// Serde moves an array a byte at a time. A float is the one thing that it moves eight at a time,
/// and nothing on the way looks at its bits.
pub(crate) mod word {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(word: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.serialize_u64(*word),
            false => serializer.serialize_f64(f64::from_bits(*word)),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        match deserializer.is_human_readable() {
            true => u64::deserialize(deserializer),
            false => f64::deserialize(deserializer).map(f64::to_bits),
        }
    }
}

/// For a bound, which is near zero or near one of the extremes. With its top bit moved to the
/// bottom, it is short in either case.
pub(crate) mod bound {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bound: &i64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_i64(bound.rotate_left(1))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i64, D::Error> {
        i64::deserialize(deserializer).map(|rotated| rotated.rotate_right(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{TallyClaim, Time};

    #[test]
    fn a_word_keeps_bits_that_are_not_a_number_to_a_float() {
        for bits in [u64::MAX, 0x7ff0_0000_0000_0001, 0xfff4_0000_0000_0000, 1 << 63, 1] {
            assert_eq!(encode(&Time(bits)), bits.to_le_bytes());
            assert_eq!(decode::<Time>(&bits.to_le_bytes()).unwrap(), Time(bits));
        }
    }

    #[test]
    fn a_bound_near_zero_or_near_an_extreme_takes_one_byte() {
        for bound in [i64::MIN, i64::MIN + 9, -9, 0, 9, i64::MAX - 9, i64::MAX] {
            let claim = TallyClaim { index: 0, min: bound, max: bound, delta: 0 };
            assert_eq!((encode(&claim).len(), decode(&encode(&claim)).unwrap()), (4, claim));
        }
    }
}
