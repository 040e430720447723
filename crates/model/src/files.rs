//! The files of a controller's history, as its replicas name them to each other.
//!
//! Logged commands decide where each begins and ends, so a name means the same blocks on every
//! replica. Only their compression may differ.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Digest, StoreResult};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileKind {
    /// Entries and records, in log order. All the other kinds are made from these.
    Segment,
    /// A closed index: every object that lived in its period, and where its entries lie.
    Index,
    /// A sorted run of the open index.
    Heads,
    /// A sorted run of receipts' keys.
    Receipts,
    /// The same, of sends that bore no date. It is never dropped.
    LastingReceipts,
    /// A sorted run of destroyed objects.
    Tombstones,
    /// The same, of those with dated ids. It is dropped once none of them could be created.
    DatedTombstones,
    /// A sorted run of short hashes of the keys in `Receipts`. It is never dropped, and no vote reads it.
    UsedKeys,
}

impl FileKind {
    pub const ALL: [Self; 8] = [
        Self::Segment,
        Self::Index,
        Self::Heads,
        Self::Receipts,
        Self::LastingReceipts,
        Self::Tombstones,
        Self::DatedTombstones,
        Self::UsedKeys,
    ];
    /// Each sealed segment adds one run of each of these, and runs are merged.
    pub const RUNS: [Self; 6] = [
        Self::Heads,
        Self::Receipts,
        Self::LastingReceipts,
        Self::Tombstones,
        Self::DatedTombstones,
        Self::UsedKeys,
    ];
}

/// A file is named by the segments that it covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    pub kind: FileKind,
    pub first: u32,
    pub end: u32,
}

impl FileId {
    pub fn segment(number: u32) -> Self {
        Self { kind: FileKind::Segment, first: number, end: number.saturating_add(1) }
    }

    pub fn segments(self) -> Range<u32> {
        self.first..self.end
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kind, first, end } = self;
        match kind {
            FileKind::Segment => write!(f, "segment-{first}"),
            FileKind::Index => write!(f, "index-{first}-{end}"),
            FileKind::Heads => write!(f, "heads-{first}-{end}"),
            FileKind::Receipts => write!(f, "receipts-{first}-{end}"),
            FileKind::LastingReceipts => write!(f, "lasting-{first}-{end}"),
            FileKind::Tombstones => write!(f, "tombstones-{first}-{end}"),
            FileKind::DatedTombstones => write!(f, "dated-{first}-{end}"),
            FileKind::UsedKeys => write!(f, "used-{first}-{end}"),
        }
    }
}

/// What is checked, and repaired, as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Piece {
    pub file: FileId,
    /// `None` is the file's table of contents.
    pub block: Option<u32>,
    /// Where it lies in the copy that is being repaired. A peer looks there if it has the file's bytes,
    /// but no table of contents for them.
    pub extent: Extent,
}

/// Where a piece lies in one copy of a file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub length: u32,
    pub crc: u32,
}

impl Extent {
    pub fn end(self) -> u64 {
        self.offset.saturating_add(self.length.into())
    }
}

/// A copy of a segment or a closed index in the archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archived {
    pub file: FileId,
    pub name: String,
    /// Of the uncompressed blocks.
    pub digest: Digest,
    pub contents: Extent,
}

/// A log command for the store. Replicas apply it at the same place, so they cut the same files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Upkeep {
    /// Seals the open segment, if this is its number. The leader adds its digest of the segment
    /// before, which covers all history up to there, for the others to compare with their own.
    Seal { segment: u32, previous: Option<Digest> },
    /// Closes the open index, if this many segments are sealed.
    CloseIndex { segments: u32 },
    /// One replica has uploaded this copy, and another has verified it. The first for a file
    /// counts. A store drops its own copy once it is old, and a checkpoint covers this command.
    Archived(Box<Archived>),
}

/// Puts files in the archive. The slow calls answer [`crate::StoreError::Pending`] until they are
/// done, and [`crate::StoreError::Unavailable`] if the archive failed.
pub trait Archiving {
    /// The oldest segments and closed indexes that are here, and not yet logged as archived.
    /// There are none if there is no archive.
    fn unarchived(&self, limit: usize) -> Vec<FileId>;

    /// Copies a file to the archive. No name may be used twice.
    fn upload(&mut self, file: FileId, name: &str) -> StoreResult<Archived>;

    /// Reads a copy back. True if every block of it is the same as this replica's.
    fn verify(&mut self, copy: &Archived) -> StoreResult<bool>;

    /// Fails if a receipt that has yet to expire needs the archive, and that cannot be read now.
    /// Each `round` asks the archive anew. May be pending.
    fn probe_receipts(&mut self, round: u64) -> StoreResult<()>;

    /// The same, if reading some object at `cut` might need the archive. No object changes the answer.
    fn probe_past(&mut self, cut: crate::HistoryId, round: u64) -> StoreResult<()>;

    /// Why a file that is due to leave this disk stays: its copy does not read back.
    fn drop_failure(&self) -> Option<String>;
}
