//! A replica's Raft log: numbered batches of writes in segment files, and a note of where they end.
//!
//! A segment is named `NUMBER-SALT-OWNER`, and each of its batches begins with the salt. Files are
//! used again without being wiped, so anything may follow the last batch.

use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::Deserialize;

use crate::encoding::{HEADER_BYTES, SEAL_BYTES, decode, decode_prefix, sealed_frame};
use crate::error::{At, unless_damaged};
use crate::lineage::{Landmark, Position};
use crate::{Error, Result};

const SALT_BYTES: usize = 8;
const NOTE_PAGE_BYTES: usize = 4096;
/// The reach of a disk that has no record of itself.
const UNKNOWN: Position = Position { term: u64::MAX, index: u64::MAX };

#[derive(Deserialize)]
pub struct Entry {
    pub position: Position,
    pub data: Bytes,
}

pub struct Log {
    /// Those that continue the checkpoint.
    pub entries: Vec<Entry>,
    pub extent: Extent,
}

/// What the replica said of itself in its last write.
#[derive(Clone, Copy, Default, Deserialize)]
pub struct Extent {
    /// The highest commit that it has known of, which it may lack.
    pub committed: Position,
    /// No commit that rests on this replica is above it.
    pub reach: Position,
    _is_contradicted: bool,
    /// Its group has been shown to have gone on without this commit.
    pub went_on_without: Option<Position>,
    /// An operator has accepted a loss, and the group has committed nothing since.
    pub accepts_loss: bool,
    /// For a controller's replica: how far the directory had come.
    #[serde(skip)]
    pub kept: Landmark,
}

#[derive(Deserialize)]
struct Batch {
    number: u64,
    /// Segments with lower numbers hold nothing that is needed.
    oldest_segment: u64,
    writes: Vec<Write>,
}

#[derive(Deserialize)]
struct Write {
    clear: bool,
    trim_below: Option<u64>,
    entries: Vec<Entry>,
    term_and_vote: Option<Bytes>,
}

/// The last batch that was durable. A power cut may leave it behind, but never ahead.
#[derive(Deserialize)]
struct EndNote {
    batches: u64,
    term_and_vote: Option<Bytes>,
    _owner: Option<u64>,
}

struct Segment {
    number: u64,
    salt: u64,
    owner: Option<u64>,
    path: PathBuf,
}

/// What the batches add up to.
#[derive(Default)]
struct Replay {
    /// Runs of consecutive entries. A new one begins wherever writes are lost.
    runs: Vec<Vec<Entry>>,
    term_and_vote: Option<Bytes>,
    next_batch: Option<u64>,
}

impl Log {
    /// Damage costs the entries that it cuts off from the checkpoint, and is added to `found`.
    pub fn read(
        folder: &Path,
        owner: u64,
        checkpoint: Position,
        found: &mut Vec<Error>,
    ) -> Result<Self> {
        let mut replay = Replay::default();
        for (path, batches) in read_needed_segments(folder, owner, found)? {
            for batch in batches {
                if let Some(lost) = replay.next_batch.filter(|&next| next != batch.number) {
                    found.push(Error::damaged(&path, format!("batch {lost} is lost")));
                    replay.runs.push(Vec::new());
                }
                replay.next_batch = Some(batch.number.wrapping_add(1));
                batch.writes.into_iter().for_each(|write| replay.apply(write));
            }
        }
        let next_batch = replay.next_batch.unwrap_or_default();
        let note = unless_damaged(EndNote::read(&folder.with_extension("end")), found)?;
        if let Some(note) = note.filter(|note| note.batches > next_batch) {
            found.push(Error::damaged(folder, format!("its end is lost, from batch {next_batch}")));
            replay.term_and_vote = note.term_and_vote;
        }
        let extent = Extent::decode(replay.term_and_vote.as_deref().unwrap_or_default());
        let first = replay.runs.last().and_then(|run| run.first()).map(|entry| entry.position);
        // A log of an earlier term than the checkpoint has been overtaken, gap or no gap.
        if let Some(first) = first.filter(|it| it.term >= checkpoint.term)
            && first.index > checkpoint.index.saturating_add(1)
        {
            let (first, last) = (checkpoint.index + 1, first.index - 1);
            found.push(Error::damaged(folder, format!("it lacks entries {first} to {last}")));
        }
        let tails = replay.runs.into_iter().map(|run| after(checkpoint, run));
        let entries = tails.max_by_key(|tail| tail.last().map(|entry| entry.position));
        Ok(Self { entries: entries.unwrap_or_default(), extent })
    }
}

/// As much of `run` as continues `checkpoint`.
fn after(checkpoint: Position, mut run: Vec<Entry>) -> Vec<Entry> {
    let covered = run.partition_point(|entry| entry.position.index <= checkpoint.index);
    let tail = run.split_off(covered);
    let fits = run.last().is_none_or(|last| last.position == checkpoint)
        && tail.first().is_some_and(|first| checkpoint.is_followed_by(first.position));
    if fits { tail } else { Vec::new() }
}

impl Replay {
    fn apply(&mut self, write: Write) {
        if write.clear {
            self.runs.clear();
        }
        if let Some(index) = write.trim_below {
            self.runs.iter_mut().for_each(|run| run.retain(|it| it.position.index >= index));
        }
        if let Some(first) = write.entries.first().map(|entry| entry.position) {
            let mut run = self.runs.pop().unwrap_or_default();
            run.truncate(run.partition_point(|entry| entry.position.index < first.index));
            if run.last().is_some_and(|last| !last.position.is_followed_by(first)) {
                self.runs.push(std::mem::take(&mut run));
            }
            run.extend(write.entries);
            self.runs.push(run);
        }
        self.term_and_vote = write.term_and_vote.or(self.term_and_vote.take());
    }
}

impl Extent {
    fn decode(saved: &[u8]) -> Self {
        /// The moves of seats, their claims, a term of acceptance, an unchecked reach, and the landmark.
        type Rest = ([(u64, u64); 3], [u64; 3], u64, Position, Landmark);
        let Some(((_term, _vote, extent), rest)) = decode_prefix::<(u64, u64, Self)>(saved) else {
            return Self { reach: UNKNOWN, ..Self::default() };
        };
        Self { kept: decode::<Rest>(rest).map(|rest| rest.4).unwrap_or_default(), ..extent }
    }
}

impl EndNote {
    /// It has three pages, since a power cut may spoil any that is being written.
    fn read(path: &Path) -> Result<Self> {
        let bytes = fs::read(path).at(path)?;
        let pages = bytes.chunks(NOTE_PAGE_BYTES).take(3);
        let notes = pages.filter_map(|page| decode::<Self>(sealed_frame(page, 0)?));
        notes
            .max_by_key(|note| note.batches)
            .ok_or_else(|| Error::damaged(path, "no page is sound"))
    }
}

/// Oldest first. It reads back from the newest, as far as the last batch says is needed.
fn read_needed_segments(
    folder: &Path,
    owner: u64,
    found: &mut Vec<Error>,
) -> Result<Vec<(PathBuf, Vec<Batch>)>> {
    let mut segments = unless_damaged(Segment::list(folder, owner), found)?.unwrap_or_default();
    let (mut needed, mut oldest, mut reached) = (Vec::new(), None, None);
    while let Some(segment) = segments.pop_if(|segment| Some(segment.number) >= oldest) {
        let batches = segment.read(found)?;
        oldest = oldest.or(batches.last().map(|batch| batch.oldest_segment));
        reached = Some(segment.number);
        needed.push((segment.path, batches));
    }
    if let Some(oldest) = oldest.filter(|&oldest| Some(oldest) < reached) {
        found.push(Error::damaged(folder, format!("segment {oldest} is lost")));
    }
    needed.reverse();
    Ok(needed)
}

impl Segment {
    fn list(folder: &Path, owner: u64) -> Result<Vec<Self>> {
        let paths = fs::read_dir(folder).at(folder)?.map(|entry| Ok(entry.at(folder)?.path()));
        let paths = paths.collect::<Result<Vec<_>>>()?;
        let mut segments = Vec::from_iter(paths.into_iter().filter_map(Self::named));
        segments.sort_by_key(|segment| segment.number);
        match segments.iter().find(|it| it.owner.is_some_and(|found| found != owner)) {
            Some(other) => Err(Error::damaged(&other.path, "it is another node's")),
            None if segments.is_empty() => Err(Error::damaged(folder, "every segment is lost")),
            None => Ok(segments),
        }
    }

    fn named(path: PathBuf) -> Option<Self> {
        let mut parts = path.file_name()?.to_str()?.splitn(3, '-');
        let number = parts.next()?.parse().ok()?;
        let mut numbers = parts.map(|part| u64::from_str_radix(part, 16));
        let (salt, owner) = (numbers.next()?.ok()?, numbers.next().transpose().ok()?);
        Some(Self { number, salt, owner, path })
    }

    /// A bad last batch is taken for one that a crash tore. A bad one before a good one is damage.
    fn read(&self, found: &mut Vec<Error>) -> Result<Vec<Batch>> {
        let bytes = unless_damaged(fs::read(&self.path).at(&self.path), found)?.unwrap_or_default();
        let body_at = |offset: usize| {
            let framed = bytes[offset..].strip_prefix(&self.salt.to_le_bytes())?;
            Some((offset, sealed_frame(framed, offset as u64 ^ self.salt)?))
        };
        let (mut batches, mut end) = (Vec::new(), 0);
        while let Some((offset, body)) = (end..bytes.len()).find_map(body_at) {
            let batch = decode(body);
            if offset > end || batch.is_none() {
                found.push(Error::damaged(&self.path, format!("bad batch at byte {end}")));
            }
            batches.extend(batch);
            end = offset + SALT_BYTES + HEADER_BYTES + body.len() + SEAL_BYTES;
        }
        Ok(batches)
    }
}
