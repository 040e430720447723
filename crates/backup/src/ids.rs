//! Identifiers, hashes and keys, as a backup spells them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A history identifier: a transaction, or the cut that holds all transactions up to it. It is the
/// time and then the serial, highest byte first, so the bytes' order is the transactions'.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Id(#[serde(with = "hex")] pub [u8; 16]);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(#[serde(with = "hex")] pub [u8; 16]);

/// BLAKE3.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hash(#[serde(with = "hex")] pub [u8; 32]);

/// A position in the cluster's own log, as a node spells it. A backup only keeps it and shows it again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Landmark(pub String);

#[derive(Debug, thiserror::Error)]
#[error("not a string of hexadecimal digits of the right length")]
pub struct InvalidId;

macro_rules! hexadecimal {
    ($($name:ident),*) => {$(
        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl FromStr for $name {
            type Err = InvalidId;

            fn from_str(text: &str) -> Result<Self, InvalidId> {
                hex::FromHex::from_hex(text).map(Self).map_err(|_| InvalidId)
            }
        }
    )*};
}
hexadecimal!(Id, ClusterId, Hash);

impl Id {
    pub const MAX: Self = Self([u8::MAX; 16]);

    /// `time` is cluster time, in nanoseconds since 1970.
    pub fn new(time: u64, serial: u64) -> Self {
        Self((u128::from(time) << 64 | u128::from(serial)).to_be_bytes())
    }

    pub fn time(self) -> u64 {
        (u128::from_be_bytes(self.0) >> 64) as u64
    }

    pub fn serial(self) -> u64 {
        u128::from_be_bytes(self.0) as u64
    }

    /// The cut that holds every transaction before this one.
    pub fn previous(self) -> Self {
        Self(u128::from_be_bytes(self.0).saturating_sub(1).to_be_bytes())
    }
}

impl Hash {
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }
}

/// The keys from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyRange {
    pub first: u64,
    pub last: u64,
}

impl KeyRange {
    pub const ALL: Self = Self { first: 0, last: u64::MAX };

    pub fn overlaps(self, other: Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }

    pub fn contains(self, key: u64) -> bool {
        (self.first..=self.last).contains(&key)
    }
}

impl fmt::Display for KeyRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{:016x}", self.first, self.last)
    }
}

/// How the cluster gave each object its key. It is fixed for the life of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeySpace {
    /// An object's key is its slot, modulo this. Each range has one such key, and the last all above it too.
    SlotsModulo(u16),
    /// It is the 64-bit hash of its home and its id, as from `FORMAT` 17 on.
    Hashed,
}
