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
const SUMMARY_BYTES: u64 = 64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub start: u64,
    pub length: u32,
    pub checksum: u32,
    /// The least and greatest identifiers of the block's entries and records.
    pub lowest: HistoryId,
    pub highest: HistoryId,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Block {
    pub summary: Summary,
    pub data: Bytes,
}

impl Block {
    pub fn end(&self) -> u64 {
        self.summary.start + self.data.len() as u64
    }

    pub fn is_intact(&self) -> bool {
        self.data.len() == self.summary.length as usize
            && crc32fast::hash(&self.data) == self.summary.checksum
    }
}

/// How much of the two files counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub blocks: u64,
    pub bytes: u64,
    /// Of the blocks' checksums, in order.
    checksum: u32,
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
        cut(&files.history, &files.history_path, extent.bytes)?;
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
        assert_eq!(block.summary.start, extent.bytes, "blocks are written in order");
        let mut row = Vec::new();
        frame::put(&block.summary, extent.blocks, &mut row);
        assert!(row.len() <= SUMMARY_BYTES as usize);
        row.resize(SUMMARY_BYTES as usize, 0);
        let row_start = extent.blocks * SUMMARY_BYTES;
        self.history.write_all_at(&block.data, extent.bytes).at(&self.history_path)?;
        self.summaries.write_all_at(&row, row_start).at(&self.summaries_path)?;

        let mut checksum = crc32fast::Hasher::new_with_initial(extent.checksum);
        checksum.update(&block.summary.checksum.to_le_bytes());
        let checksum = checksum.finalize();
        *extent = Extent { blocks: extent.blocks + 1, bytes: block.end(), checksum };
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

    pub fn block(&self, summary: Summary) -> StoreResult<Block> {
        let mut data = vec![0; summary.length as usize];
        self.read_at(&mut data, summary.start)?;
        let block = Block { summary, data: data.into() };
        if !block.is_intact() {
            return Err(damaged(&self.history_path, format!("bad block at {}", summary.start)));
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
