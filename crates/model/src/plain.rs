//! An object's plain fields, as the program encoded them.
//!
//! They are decoded and cloned at every read, hop and vote, and most are a few dozen bytes. Those
//! are kept in place, so that none of this allocates.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// With its length and the variant, six words.
const SHORT_BYTES_MAX: usize = 46;

#[derive(Clone, PartialEq, Eq)]
pub struct Plain(Storage);

/// The same bytes are always stored in the same way, so comparing these compares them.
#[derive(Clone, PartialEq, Eq)]
enum Storage {
    Short { length: u8, padded: [u8; SHORT_BYTES_MAX] },
    Long(Arc<[u8]>),
}

impl<T: AsRef<[u8]>> From<T> for Plain {
    fn from(bytes: T) -> Self {
        let (bytes, mut padded) = (bytes.as_ref(), [0; SHORT_BYTES_MAX]);
        let Some(room) = padded.get_mut(..bytes.len()) else {
            return Self(Storage::Long(bytes.into()));
        };
        room.copy_from_slice(bytes);
        Self(Storage::Short { length: bytes.len() as u8, padded })
    }
}

impl Default for Plain {
    fn default() -> Self {
        Self::from([])
    }
}

impl Deref for Plain {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.0 {
            Storage::Short { length, padded } => &padded[..usize::from(*length)],
            Storage::Long(bytes) => bytes,
        }
    }
}

impl fmt::Debug for Plain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "b\"{}\"", self.escape_ascii())
    }
}

impl Serialize for Plain {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Plain {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode};

    #[test]
    fn fields_of_any_length_are_kept_and_encoded_as_the_bytes_they_are() {
        for length in 0..2 * SHORT_BYTES_MAX as u8 {
            let bytes = Vec::from_iter(0..length);
            let plain = Plain::from(&bytes);
            assert_eq!((&*plain, encode(&plain)), (&*bytes, encode(&bytes)));
            assert_eq!(decode::<Plain>(&encode(&bytes)).unwrap(), plain);
            assert_ne!(Plain::from([&bytes[..], &[0]].concat()), plain);
        }
    }
}
