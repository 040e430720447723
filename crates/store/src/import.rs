//! Continues this replica's history with a peer's blocks, and indexes them.
//!
//! Replicas append the same frames in the same order, so the history file of one that lags is the
//! beginning of its peers'. That is checked and not assumed. The blocks go straight to their place
//! in the file, beyond what any checkpoint counts. A transfer that is cut short leaves them there, and
//! the next goes on from them, from whichever peer.

use std::sync::Arc;

use hopwire_model::{Checkpoint, StoreError, StoreResult};

use crate::block::{BlockFiles, Extent, Prefix, Summary};
use crate::changes::Changes;
use crate::export::{Carried, Ending, Piece};
use crate::fault::damaged;
use crate::frame;
use crate::index::{Indexes, RunNumbers};

/// Bounds the memory for what is not yet indexed, and the last sync, which the replica waits for.
pub(crate) const BLOCKS_PER_RUN: usize = 32;
/// Runs are merged while the saver is idle, and on a fast link it never is. Each is an open file,
/// and a filter to be asked at every miss.
pub(crate) const RUNS_MAX: usize = 64;

pub(crate) struct Import {
    files: Arc<BlockFiles>,
    /// What this replica's last checkpoint had when the import began.
    own: Prefix,
    /// Kept aside, as the replica may yet write blocks of its own, which end in other places.
    summaries: Vec<Summary>,
    /// Of the peer's blocks alone.
    pub indexes: Indexes,
    unindexed: Changes,
    ending: Vec<u8>,
    /// Where each block that came damaged is first so.
    pub holes: Vec<u64>,
}

impl Import {
    /// `indexes` are empty.
    pub fn start(files: Arc<BlockFiles>, own: Prefix, indexes: Indexes) -> Self {
        let unindexed = Changes::default();
        Self {
            files,
            own,
            summaries: Vec::new(),
            indexes,
            unindexed,
            ending: Vec::new(),
            holes: Vec::new(),
        }
    }

    pub fn begin_another_transfer(&mut self) {
        self.ending.clear();
    }

    pub fn take(&mut self, piece: Piece, numbers: &mut RunNumbers) -> StoreResult<()> {
        match piece {
            Piece::Block(carried) => self.take_block(carried, numbers)?,
            Piece::Ending(data) => self.ending.extend_from_slice(&data),
        }
        Ok(())
    }

    /// Checks that all has arrived, and moves `written` to its end. What is returned is to be saved.
    pub fn finish(self, written: &mut Extent) -> StoreResult<(Checkpoint, Indexes, Changes)> {
        let reached = self.summaries.last().map(Summary::end).unwrap_or_default();
        let Ending { checkpoint, .. } = frame::get(&self.ending, 0)
            .filter(|ending: &Ending| ending.history == reached)
            .ok_or_else(|| self.refusal("a peer's blocks do not match its checkpoint"))?;
        if reached.bytes < written.end.bytes {
            return Err(self.refusal("it is longer than a peer's, which is further in the log"));
        }
        for summary in &self.summaries {
            if summary.end().bytes > written.end.bytes {
                self.files.summarise(written, summary.part_after(written.end))?;
            }
        }
        Ok((checkpoint, self.indexes, self.unindexed))
    }

    fn take_block(&mut self, carried: Carried, numbers: &mut RunNumbers) -> StoreResult<()> {
        let (Carried { block, lost, .. }, last) =
            (carried, self.summaries.last().map(Summary::end));
        let reached = last.unwrap_or(self.own);
        if block.start() > reached.bytes || !(block.is_intact() || lost.is_some()) {
            return Err(self.refusal("a peer sent a block that does not fit"));
        }
        // Nothing can be compared beyond a hole.
        let sound_until = lost.as_ref().map_or(block.end(), |_| block.first_bad_frame());
        let differs = |own: Prefix| {
            own.bytes <= sound_until && block.prefix_of(own.bytes).is_some_and(|it| it != own)
        };
        if differs(self.own) || differs(reached) {
            return Err(self.refusal("it is not the beginning of a peer's"));
        }
        if last.is_some_and(|last| block.end() <= last.bytes) {
            return Ok(());
        }
        if let Some(keys) = lost {
            self.unindexed.note_lost(&keys, block.summary.highest);
            self.files.write_damaged(&block)?;
            self.holes.push(sound_until);
        } else {
            let noted = self.unindexed.note_block(&block);
            noted.map_err(|_| self.refusal("a peer sent a block that cannot be read"))?;
            // What the checkpoint has was compared by its checksum, and may have been damaged since.
            let from = self.own.bytes.clamp(block.start(), block.end());
            self.files.write(from, &block.data[(from - block.start()) as usize..])?;
        }
        // Each peer ends its blocks in its own places.
        self.summaries.push(last.map_or(block.summary, |last| block.summary.part_after(last)));
        if self.summaries.len().is_multiple_of(BLOCKS_PER_RUN) {
            self.files.sync()?;
            self.indexes.add(&self.unindexed.take(), numbers)?;
            while self.indexes.runs() > RUNS_MAX && self.indexes.merge_a_little(numbers)? {}
            self.indexes.delete_retired()?;
        }
        Ok(())
    }

    fn refusal(&self, reason: &str) -> StoreError {
        damaged(self.files.history_path(), reason)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use hopwire_model::HistoryId;

    use super::*;
    use crate::block::Block;
    use crate::history::Kind;
    use crate::index::Shelf;

    /// Gives an empty replica its first block, and indexes it.
    fn take(block: Block) -> StoreResult<()> {
        let dir = tempfile::tempdir().unwrap();
        let files = Arc::new(BlockFiles::open(dir.path(), Extent::default(), &mut vec![]).unwrap());
        let (shelf, numbers) = (Shelf::new(dir.path(), 0), &mut RunNumbers(0));
        std::fs::create_dir(&shelf.dir).unwrap();
        let indexes = Indexes::new(Default::default(), &shelf, Duration::MAX);
        let mut import = Import::start(files, Prefix::default(), indexes);
        import.take(
            Piece::Block(Carried { block, lost: None, history: Prefix::default() }),
            numbers,
        )?;
        import.indexes.add(&import.unindexed, numbers)
    }

    fn block(data: &[u8]) -> Block {
        Block::new(Prefix::default(), data.to_vec().into(), Default::default())
    }

    fn framed(value: &impl serde::Serialize) -> Vec<u8> {
        let mut bytes = Vec::new();
        frame::put(value, 0, &mut bytes);
        bytes
    }

    #[test]
    fn a_block_is_taken_only_if_it_is_intact_and_made_of_whole_entries_and_records() {
        let sound = framed(&(Kind::Entry, "cell:a"));
        take(block(&sound)).unwrap();

        let altered = Block { data: framed(&(Kind::Entry, "cell:b")).into(), ..block(&sound) };
        let cut_short = (1..sound.len()).map(|length| block(&sound[..length]));
        let unreadable = [
            framed(&()),
            framed(&(2u8, "cell:a")),
            framed(&(Kind::Entry, "")),
            framed(&(Kind::Entry, "a".repeat(1 << 16))),
            framed(&(Kind::Record, HistoryId::default())),
        ];
        for block in cut_short.chain(unreadable.map(|data| block(&data))).chain([altered]) {
            assert!(matches!(take(block), Err(StoreError::Damaged(_))));
        }
    }
}
