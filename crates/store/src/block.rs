//! The history file as a row of blocks, and the file of their summaries.
//!
//! A block is a stretch of whole frames. It is the unit of writing and of copying to a peer, and
//! its summary lets a scan for a range of identifiers pass over it unread.

use std::cmp::Ordering;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use hopwire_model::{HistoryId, StoreError, StoreResult};
use serde::{Deserialize, Serialize};

use crate::fault::{At, damaged};
use crate::frame;

/// Room for the longest encoding of a summary, so that the n-th is found by multiplying.
const SUMMARY_BYTES: u64 = 80;

/// The beginning of a history file. Replicas end their blocks in different places, so the checksum
/// is of the bytes alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Prefix {
    pub bytes: u64,
    checksum: u32,
}

impl Prefix {
    fn followed_by(self, data: &[u8]) -> Self {
        let mut checksum = crc32fast::Hasher::new_with_initial(self.checksum);
        checksum.update(data);
        Self { bytes: self.bytes.saturating_add(data.len() as u64), checksum: checksum.finalize() }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Summary {
    /// All that comes before the block.
    pub start: Prefix,
    length: u32,
    /// Of the file up to the block's end.
    checksum: u32,
    /// No entry or record of the block has an identifier outside these.
    pub lowest: HistoryId,
    pub highest: HistoryId,
}

impl Summary {
    pub fn end(&self) -> Prefix {
        let bytes = self.start.bytes.saturating_add(self.length.into());
        Prefix { bytes, checksum: self.checksum }
    }

    /// Of what is left of the block after `start`, which ends within it.
    pub fn part_after(self, start: Prefix) -> Self {
        Self { start, length: (self.end().bytes - start.bytes) as u32, ..self }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Block {
    pub summary: Summary,
    pub data: Bytes,
}

impl Block {
    pub fn new(start: Prefix, data: Bytes, (lowest, highest): (HistoryId, HistoryId)) -> Self {
        let (length, checksum) = (data.len() as u32, start.followed_by(&data).checksum);
        Self { summary: Summary { start, length, checksum, lowest, highest }, data }
    }

    pub fn start(&self) -> u64 {
        self.summary.start.bytes
    }

    pub fn end(&self) -> u64 {
        self.summary.end().bytes
    }

    pub fn is_intact(&self) -> bool {
        self.summary.start.followed_by(&self.data) == self.summary.end()
    }

    /// The first `bytes` of the file, if they end in this block or at its start.
    pub fn prefix_of(&self, bytes: u64) -> Option<Prefix> {
        let within = usize::try_from(bytes.checked_sub(self.start())?).ok()?;
        Some(self.summary.start.followed_by(self.data.get(..within)?))
    }
}

/// How much of the two files counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub blocks: u64,
    pub end: Prefix,
}

pub(crate) struct BlockFiles {
    history: File,
    pub history_path: PathBuf,
    summaries: File,
    summaries_path: PathBuf,
}

impl BlockFiles {
    pub fn create(dir: &Path) -> StoreResult<Self> {
        Self::with(dir, true)
    }

    /// Opens the files, and cuts off what was written after `extent`.
    pub fn open(dir: &Path, extent: Extent) -> StoreResult<Self> {
        let files = Self::with(dir, false)?;
        cut(&files.history, &files.history_path, extent.end.bytes)?;
        cut(&files.summaries, &files.summaries_path, extent.blocks.saturating_mul(SUMMARY_BYTES))?;
        Ok(files)
    }

    fn with(dir: &Path, create: bool) -> StoreResult<Self> {
        let open = |path| File::options().read(true).write(true).create_new(create).open(path);
        let (history_path, summaries_path) = (dir.join("history"), dir.join("blocks"));
        let history = open(&history_path).at(&history_path)?;
        let summaries = open(&summaries_path).at(&summaries_path)?;
        Ok(Self { history, history_path, summaries, summaries_path })
    }

    /// Writes the block that follows `extent`, and moves `extent` past it.
    pub fn append(&self, extent: &mut Extent, block: &Block) -> StoreResult<()> {
        self.write(block)?;
        self.summarise(extent, block.summary)
    }

    /// Each byte is written once. An import and the replica itself may both come to the same
    /// place, and the second must then agree with the first.
    pub fn write(&self, block: &Block) -> StoreResult<()> {
        let path = &self.history_path;
        let present = self.history.metadata().at(path)?.len().clamp(block.start(), block.end());
        let (repeated, fresh) = block.data.split_at((present - block.start()) as usize);
        let mut found = vec![0; repeated.len()];
        self.read_at(&mut found, block.start())?;
        if found != repeated {
            return Err(damaged(path, format!("it differs from a peer's after {}", block.start())));
        }
        self.history.write_all_at(fresh, present).at(path)
    }

    /// Lists the block that follows `extent`, which has been written, and moves `extent` past it.
    pub fn summarise(&self, extent: &mut Extent, summary: Summary) -> StoreResult<()> {
        assert_eq!(summary.start, extent.end, "blocks are listed in order");
        let mut row = Vec::new();
        frame::put(&summary, extent.blocks, &mut row);
        assert!(row.len() <= SUMMARY_BYTES as usize);
        row.resize(SUMMARY_BYTES as usize, 0);
        let row_start = extent.blocks * SUMMARY_BYTES;
        self.summaries.write_all_at(&row, row_start).at(&self.summaries_path)?;
        *extent = Extent { blocks: extent.blocks + 1, end: summary.end() };
        Ok(())
    }

    pub fn sync(&self) -> StoreResult<()> {
        self.history.sync_data().at(&self.history_path)?;
        self.summaries.sync_data().at(&self.summaries_path)
    }

    pub fn summary(&self, number: u64) -> StoreResult<Summary> {
        Ok(self.summaries(number..number + 1)?[0])
    }

    pub fn summaries(&self, numbers: Range<u64>) -> StoreResult<Vec<Summary>> {
        let path = &self.summaries_path;
        let mut rows = vec![0; ((numbers.end - numbers.start) * SUMMARY_BYTES) as usize];
        self.summaries.read_exact_at(&mut rows, numbers.start * SUMMARY_BYTES).at(path)?;
        let decode = |(number, row)| {
            frame::get(row, number).ok_or_else(|| damaged(path, format!("bad summary {number}")))
        };
        numbers.zip(rows.chunks(SUMMARY_BYTES as usize)).map(decode).collect()
    }

    /// The number of the block that holds byte `offset`, or of the last if none does.
    pub fn block_holding(&self, offset: u64, extent: Extent) -> StoreResult<u64> {
        let (mut low, mut high) = (0, extent.blocks);
        while high - low > 1 {
            let middle = low.midpoint(high);
            match self.summary(middle)?.start.bytes <= offset {
                true => low = middle,
                false => high = middle,
            }
        }
        Ok(low)
    }

    pub fn block(&self, summary: Summary) -> StoreResult<Block> {
        let mut data = vec![0; summary.length as usize];
        self.read_at(&mut data, summary.start.bytes)?;
        let block = Block { summary, data: data.into() };
        if !block.is_intact() {
            return Err(damaged(&self.history_path, format!("bad block at {}", block.start())));
        }
        Ok(block)
    }

    pub fn bad_frame(&self, offset: u64) -> StoreError {
        damaged(&self.history_path, format_args!("bad frame at byte {offset}"))
    }

    /// Unchecked bytes of the history file.
    pub fn read_at(&self, bytes: &mut [u8], offset: u64) -> StoreResult<()> {
        self.history.read_exact_at(bytes, offset).at(&self.history_path)
    }
}

fn cut(file: &File, path: &Path, length: u64) -> StoreResult<()> {
    match file.metadata().at(path)?.len().cmp(&length) {
        Ordering::Less => Err(damaged(path, "it is shorter than the last checkpoint left it")),
        // ext4 writes out the whole of a file that was once cut to nothing, when it is closed.
        Ordering::Equal => Ok(()),
        Ordering::Greater => file.set_len(length).at(path),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_impossible_number_of_blocks_is_damage() {
        let dir = tempfile::tempdir().unwrap();
        BlockFiles::create(dir.path()).unwrap();
        let opened = BlockFiles::open(dir.path(), Extent { blocks: 1 << 58, ..Extent::default() });
        assert!(matches!(opened, Err(StoreError::Damaged(_))));
    }
}
