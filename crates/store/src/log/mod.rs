//! The Raft log: a journal of [`LogWrite`]s, replayed at the start and never read again.
//!
//! A write costs one `pwrite` and one `fdatasync`, on blocks that the file already has.

mod segment;

use std::collections::VecDeque;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use hopwire_model::{LogWrite, SavedLog, StoreResult};

use self::segment::{Batch, OpenSegment, Segment, StoredWrite};
use crate::directory::{list, sync_directory};
use crate::fault::{At, damaged};

const SPARES_MAX: usize = 16;

pub struct Log {
    dir: PathBuf,
    segment_bytes: u64,
    /// Oldest first. The last is `open`.
    needed: VecDeque<Needed>,
    open: OpenSegment,
    spares: Vec<Segment>,
    next_batch: u64,
    term_and_vote: Option<Bytes>,
    _lock: Arc<File>,
}

struct Needed {
    segment: Segment,
    /// No entry of this segment above this index is still in the log. `None` if none at all is.
    highest: Option<u64>,
}

impl Log {
    pub(crate) fn create(dir: &Path) -> StoreResult<()> {
        fs::create_dir(dir).at(dir)?;
        Segment::create(dir, 0, None).map(drop)
    }

    pub(crate) fn open(
        dir: PathBuf,
        segment_bytes: u64,
        lock: Arc<File>,
    ) -> StoreResult<(Self, SavedLog)> {
        let mut spares: Vec<_> =
            list(&dir, "")?.into_iter().filter_map(Segment::from_path).collect();
        spares.sort_by_key(|segment| segment.number);
        let (open, contents) = take_needed(&dir, &mut spares)?;
        // What a dead process wrote and never synced is about to be treated as durable.
        open.sync()?;
        sync_directory(&dir)?;
        let needed = VecDeque::new();
        let mut log = Self {
            dir,
            segment_bytes,
            needed,
            open,
            spares,
            next_batch: 0,
            term_and_vote: None,
            _lock: lock,
        };
        let saved = log.replay(contents)?;
        Ok((log, saved))
    }

    /// Blocks until all of `writes` are durable. A crash meanwhile keeps all of them or none.
    pub fn write(&mut self, writes: &[LogWrite]) -> StoreResult<()> {
        if writes.is_empty() {
            return Ok(());
        }
        if self.open.end >= self.segment_bytes {
            self.start_segment()?;
        }
        // Each segment repeats the term and vote, so that no old one is kept for their sake.
        let repeated = (self.open.end == 0).then(|| StoredWrite {
            term_and_vote: self.term_and_vote.clone(),
            ..StoredWrite::default()
        });
        writes.iter().for_each(|write| self.note(write));
        while self.needed.len() > 1 && self.needed[0].highest.is_none() {
            self.spares.extend(self.needed.pop_front().map(|needed| needed.segment));
        }
        self.open.append(&Batch {
            number: self.next_batch,
            oldest_segment: self.needed[0].segment.number,
            writes: repeated.into_iter().chain(writes.iter().map(StoredWrite::from)).collect(),
        })?;
        self.next_batch += 1;
        self.delete_a_surplus_spare()
    }

    fn replay(&mut self, contents: Contents) -> StoreResult<SavedLog> {
        let mut saved = SavedLog::default();
        let first = contents.iter().find_map(|(_, batches)| batches.first());
        self.next_batch = first.map_or(0, |batch| batch.number);
        for (segment, batches) in contents {
            self.needed.push_back(Needed { segment, highest: None });
            for batch in batches {
                if batch.number != self.next_batch {
                    return Err(damaged(&self.dir, format!("batch {} is lost", self.next_batch)));
                }
                self.next_batch += 1;
                for write in batch.writes.into_iter().map(LogWrite::from) {
                    self.note(&write);
                    saved.apply(&write);
                }
            }
        }
        Ok(saved)
    }

    /// Keeps track of which segments still matter, given a write to the last of them.
    fn note(&mut self, write: &LogWrite) {
        if write.clear || write.trim_below.is_some() {
            for needed in &mut self.needed {
                needed.highest.take_if(|index| write.clear || Some(*index) < write.trim_below);
            }
        }
        let newest = self.needed.back_mut().expect("the open segment is always needed");
        newest.highest = newest.highest.max(write.entries.last().map(|last| last.position.index));
        if write.term_and_vote.is_some() {
            self.term_and_vote.clone_from(&write.term_and_vote);
        }
    }

    fn start_segment(&mut self) -> StoreResult<()> {
        let segment = Segment::create(&self.dir, self.open.segment.number + 1, self.spares.pop())?;
        self.open = OpenSegment::new(segment.clone(), 0)?;
        self.needed.push_back(Needed { segment, highest: None });
        Ok(())
    }

    /// One at a time, so that a large trim does not stall one write.
    fn delete_a_surplus_spare(&mut self) -> StoreResult<()> {
        if self.spares.len() > SPARES_MAX {
            let spare = self.spares.remove(0);
            fs::remove_file(&spare.path).at(&spare.path)?;
        }
        Ok(())
    }
}

/// Segments with their batches, oldest first.
type Contents = VecDeque<(Segment, Vec<Batch<'static>>)>;

/// Reads back from the newest of `segments`, as far as the last batch says is needed.
fn take_needed(dir: &Path, segments: &mut Vec<Segment>) -> StoreResult<(OpenSegment, Contents)> {
    let newest = segments.pop().ok_or_else(|| damaged(dir, "every segment is lost"))?;
    let (batches, end) = newest.read()?;
    let mut oldest = batches.last().map(|batch| batch.oldest_segment);
    let mut contents = VecDeque::from([(newest.clone(), batches)]);
    while contents[0].0.number > oldest.unwrap_or(0) {
        let number = contents[0].0.number - 1;
        let segment = segments.pop_if(|segment| segment.number == number);
        let segment = segment.ok_or_else(|| damaged(dir, format!("segment {number} is lost")))?;
        let (batches, _) = segment.read()?;
        let last = batches.last().ok_or_else(|| damaged(&segment.path, "its batches are lost"))?;
        oldest.get_or_insert(last.oldest_segment);
        contents.push_front((segment, batches));
    }
    Ok((OpenSegment::new(newest, end)?, contents))
}
