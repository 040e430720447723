//! The space in which objects are placed, and which controllers divide into ranges.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The upper half is a hash of the object's home, and the lower of its whole id. So a firm's
/// objects lie side by side, and yet a range can end among them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(#[serde(with = "crate::encoding::word")] pub u64);

const HOME_BITS: u64 = 0xffff_ffff_0000_0000;

impl Key {
    pub(crate) fn of(id: &str, home: Option<&str>) -> Self {
        let own = xxh3_64(id.as_bytes());
        Self(home.map_or(own, |home| xxh3_64(home.as_bytes()) & HOME_BITS | own & !HOME_BITS))
    }

    /// The first key of its home.
    pub fn home(self) -> Self {
        Self(self.0 & HOME_BITS)
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a key is 16 hexadecimal digits, as /v1/placement shows them")]
pub struct InvalidKey;

impl FromStr for Key {
    type Err = InvalidKey;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = hex::FromHex::from_hex(text).map_err(|_| InvalidKey)?;
        Ok(Self(u64::from_be_bytes(bytes)))
    }
}

/// Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    pub first: Key,
    pub last: Key,
}

impl KeyRange {
    pub const ALL: Self = Self { first: Key(0), last: Key(u64::MAX) };

    /// One of `parts` equal ranges that cover every key, and divide no home.
    pub fn part(part: u16, parts: u16) -> Self {
        let start = |part: u64| ((part << 32) / u64::from(parts)) << 32;
        let (first, next) = (start(part.into()), start(u64::from(part) + 1));
        Self { first: Key(first), last: Key(next.wrapping_sub(1)) }
    }

    pub fn contains(self, key: Key) -> bool {
        (self.first..=self.last).contains(&key)
    }

    pub fn includes(self, other: Self) -> bool {
        self.contains(other.first) && self.contains(other.last)
    }

    /// The keys below `at`, and the rest. `None` if either would be empty.
    pub fn split_at(self, at: Key) -> Option<(Self, Self)> {
        (self.first < at && at <= self.last)
            .then(|| (Self { last: Key(at.0 - 1), ..self }, Self { first: at, ..self }))
    }
}

impl Default for KeyRange {
    fn default() -> Self {
        Self::ALL
    }
}
