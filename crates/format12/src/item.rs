//! Entries and records: what a transaction leaves behind, on disks and in backups alike.

use bytes::Bytes;
use compact_str::CompactString;
pub use hopwire_backup::Role;
use hopwire_backup::{Hash, Id};
use serde::{Deserialize, Serialize};

use crate::encoding::{decode, encode};

/// A backup's name for the encoding of [`Item`].
pub const ENCODING: u32 = 12;
const SLOTS: u16 = 16_384;
const LETTER: &str = "letter:";

/// Cluster time, in nanoseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(#[serde(with = "postcard::fixint::le")] pub u64);

/// A time and a serial: the identifier of a transaction or of an attempt, or a revision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    pub time: Time,
    #[serde(with = "postcard::fixint::le")]
    pub serial: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId(pub CompactString);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Item {
    Entry(ObjectId, Entry),
    Record(Stamp, Record),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub seq: u64,
    pub id: Stamp,
    pub request: CompactString,
    pub change: Change,
    pub version: Version,
    pub hash: Digest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Created,
    Rewritten,
    Added,
    Destroyed,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Version {
    pub revision: Stamp,
    pub state: Option<State>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    pub plain: Bytes,
    pub tallies: Vec<i64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub call: Call,
    pub program: Digest,
    pub time: Time,
    pub verdict: Verdict,
    /// Every object that the transaction appended to, on any controller.
    pub appended: Vec<ObjectId>,
    pub attempt: Stamp,
    pub attempts: u16,
    pub hops: u16,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub object: ObjectId,
    pub message: CompactString,
    pub arguments: Bytes,
    pub caller: Caller,
    pub key: CompactString,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub role: Role,
    pub name: CompactString,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Verdict {
    Returned(Bytes),
    Refused { code: CompactString, message: String },
}

impl Time {
    pub(crate) const MAX: Self = Self(u64::MAX);

    pub(crate) fn plus_seconds(self, seconds: u64) -> Self {
        Self(self.0.saturating_add(seconds * 1_000_000_000))
    }

    /// The cut that holds every transaction at or before this time.
    pub(crate) fn cut(self) -> Id {
        Id::new(self.0, u64::MAX)
    }
}

impl From<Stamp> for Id {
    fn from(Stamp { time, serial }: Stamp) -> Self {
        Self::new(time.0, serial)
    }
}

impl From<Digest> for Hash {
    fn from(Digest(bytes): Digest) -> Self {
        Self(bytes)
    }
}

impl ObjectId {
    pub fn is_letter(&self) -> bool {
        self.0.starts_with(LETTER)
    }

    /// A controller owns the slots that are equal to its number, modulo the count of controllers.
    pub fn slot(&self) -> u16 {
        self.slot_of_letter().unwrap_or_else(|| {
            let placed_by = self.0.split_once('@').map_or(self.0.as_str(), |(_, home)| home);
            (xxhash_rust::xxh3::xxh3_64(placed_by.as_bytes()) % u64::from(SLOTS)) as u16
        })
    }

    /// Its id is `letter:TARGET_KIND.SLOT.LINE.REQUEST.NUMBER`.
    fn slot_of_letter(&self) -> Option<u16> {
        let slot = self.0.strip_prefix(LETTER)?.split('.').nth(1)?;
        slot.parse().ok().filter(|&slot| slot < SLOTS)
    }
}

impl Item {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        decode(bytes)
    }

    /// The object whose controller keeps it.
    pub fn object(&self) -> &ObjectId {
        match self {
            Self::Entry(object, _) => object,
            Self::Record(_, record) => &record.call.object,
        }
    }
}

impl Entry {
    /// What its hash must be, given the hash of the entry before it.
    pub(crate) fn chained_hash(&self, object: &ObjectId, previous: Option<Digest>) -> Digest {
        let Self { seq, id, request, change, version, hash: _ } = self;
        Digest(blake3::hash(&encode(&(previous, object, seq, id, request, change, version))).into())
    }
}
