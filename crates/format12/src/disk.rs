//! One replica's data directory: its last checkpoint, and the log that continues it.
//!
//! ```text
//! catalog                        a cache of the directory's catalog
//! replica/data/manifest          the checkpoint, and how much of the history counts
//! replica/data/manifest.copy     the same again
//! replica/data/log/, log.end     the Raft log
//! replica/data/archive/history   every entry and record
//! ```
//!
//! The indexes and the summaries of blocks follow from the history, and are not read.

use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::Deserialize;

use crate::encoding::{decode, decode_prefix, frame, sealed_frame};
use crate::error::{At, unless_damaged};
use crate::folders::{Folder, Stamp};
use crate::history::Prefix;
use crate::item::{self, Time};
use crate::lineage::{Landmark, Lineage, Position};
use crate::log::{Extent, Log};
use crate::{Error, Result};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Format {
    Twelve,
    Sixteen,
}

pub struct Disk {
    pub path: PathBuf,
    pub stamp: Stamp,
    pub format: Format,
    /// The state machine at the checkpoint. `None` before the first.
    pub memory: Option<Bytes>,
    /// The history at the checkpoint.
    pub history: Prefix,
    /// What follows the checkpoint.
    pub steps: Vec<(Position, Step)>,
    pub checkpoint: Position,
    pub last: Position,
    /// Up to `last`.
    pub lineage: Lineage,
    pub extent: Extent,
    /// If so, it may have had more than can be read.
    pub has_damaged_log: bool,
}

/// An entry of the log that the state machine is told of.
pub enum Step {
    Apply(Bytes),
    AcceptLoss,
}

#[derive(Deserialize)]
struct Manifest {
    checkpoint: Option<Checkpoint>,
    _blocks: u64,
    history: Prefix,
    _outline: Vec<(Prefix, item::Stamp, item::Stamp)>,
    _newest_record: Time,
    _heads: Vec<IndexRun>,
    _receipts: Vec<IndexRun>,
    _next_run: u64,
    owner: Option<u64>,
}

/// Its label, count of keys, span of history, hash, residence and tail.
type IndexRun = ((u64, u64, u8, Time, Time), u64, (u64, u64), u128, bool, (u64, u32));

#[derive(Deserialize)]
struct Checkpoint {
    position: Position,
    memory: Bytes,
    lineage: Bytes,
}

impl Disk {
    /// Damage that leaves something to use is added to `found`.
    pub fn read(Folder { path, stamp, .. }: &Folder, found: &mut Vec<Error>) -> Result<Self> {
        let data = path.join("replica/data");
        let [first, second] =
            ["manifest", "manifest.copy"].map(|name| Manifest::read(&data.join(name), *stamp));
        let (format, manifest) = match unless_damaged(first, found)? {
            Some(first) => unless_damaged(second, found).map(|_| first)?,
            None => second?,
        };
        let saved = manifest.checkpoint;
        let checkpoint = saved.as_ref().map(|it| it.position).unwrap_or_default();
        let mut lineage: Lineage =
            saved.as_ref().and_then(|it| decode(&it.lineage)).unwrap_or_default();
        let found_before = found.len();
        let log = Log::read(&data.join("log"), stamp.owner(), checkpoint, found)?;
        let (mut steps, mut last) = (Vec::new(), checkpoint);
        for entry in log.entries {
            if entry.position.term != last.term {
                let accepts_loss = lineage.open(entry.position, &entry.data);
                steps.extend(accepts_loss.then_some((entry.position, Step::AcceptLoss)));
            } else if !entry.data.is_empty() {
                steps.push((entry.position, Step::Apply(entry.data)));
            }
            last = entry.position;
        }
        Ok(Self {
            path: path.clone(),
            stamp: *stamp,
            format,
            memory: saved.map(|it| it.memory),
            history: manifest.history,
            steps,
            checkpoint,
            last,
            lineage,
            extent: log.extent,
            has_damaged_log: found.len() > found_before,
        })
    }

    /// Whether it has that entry, or an operator has given it up.
    pub fn has(&self, entry: Position) -> bool {
        let is_in_log = entry <= self.last && entry.index <= self.last.index;
        entry == Position::default()
            || (is_in_log && !self.lineage.lacks(entry))
            || self.lineage.has_accepted_loss_of(entry)
    }

    pub fn has_landmark(&self, landmark: Landmark) -> bool {
        let Landmark { position, .. } = landmark;
        self.has(position)
            && (!self.lineage.contradicts(landmark) || self.lineage.has_accepted_loss_of(position))
    }

    /// The index up to which its log is committed, given that `commit` is.
    pub fn committed_by(&self, commit: Position) -> u64 {
        // A term has one leader, so a log that ends early in that term holds a prefix of the same.
        let index = commit.index.min(self.last.index);
        let is_known = commit.term <= self.last.term;
        if is_known && !self.lineage.lacks(Position { index, ..commit }) { index } else { 0 }
    }

    /// The node's copy of the catalog. It is never synced, so a torn one is no damage.
    pub fn cached_catalog(&self) -> Option<Vec<u8>> {
        frame(&fs::read(self.path.join("catalog")).ok()?, 0).map(Vec::from)
    }

    pub fn history_path(&self) -> PathBuf {
        self.path.join("replica/data/archive/history")
    }

    /// For bytes whose checksum was good.
    pub fn malformed(&self, what: &str) -> Error {
        Error::damaged(&self.path, format!("{what} is intact, but makes no sense"))
    }
}

impl Manifest {
    fn read(path: &Path, stamp: Stamp) -> Result<(Format, Self)> {
        let (bytes, bad) = (fs::read(path).at(path)?, || Error::damaged(path, "bad checksum"));
        let (format, rest) = sealed_frame(&bytes, 0).and_then(decode_prefix).ok_or_else(bad)?;
        let format = match format {
            12 => Format::Twelve,
            16 => Format::Sixteen,
            found => return Err(Error::OtherFormat { path: path.into(), found }),
        };
        let manifest: Self = decode(rest).ok_or_else(bad)?;
        match manifest.owner.is_none_or(|owner| owner == stamp.owner()) {
            true => Ok((format, manifest)),
            false => Err(Error::damaged(path, "it is another node's")),
        }
    }
}
