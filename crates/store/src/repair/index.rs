//! Makes a damaged run again, from the part of the history that it covers.
//!
//! It reads whole blocks, and so a little more than the run covered. That changes no answer: an
//! offset that it adds is either the newest for its key, or hidden by a newer run.

use std::sync::Arc;

use hopwire_model::StoreResult;

use crate::block::{BlockFiles, Extent};
use crate::changes::Changes;
use crate::import::BLOCKS_PER_RUN;
use crate::index::{Indexes, Replacement, Run, RunNumbers};

pub(crate) struct IndexRepair {
    replacement: Replacement,
    /// The first byte that is still to be indexed.
    next: u64,
    unindexed: Changes,
    blocks_read: usize,
    /// For a repair of the history.
    pub is_waiting: bool,
}

impl IndexRepair {
    /// `None` if the run has left the indexes.
    pub fn of(number: u64, indexes: &mut Indexes) -> StoreResult<Option<Self>> {
        Ok(indexes.condemn(number)?.map(|replacement| Self {
            next: *replacement.of.description.covers.start(),
            replacement,
            unindexed: Changes::default(),
            blocks_read: 0,
            is_waiting: false,
        }))
    }

    pub fn run(&self) -> &Arc<Run> {
        &self.replacement.of
    }

    /// Reads one block. Returns whether that was the last.
    pub fn step(
        &mut self,
        files: &BlockFiles,
        extent: Extent,
        numbers: &mut RunNumbers,
    ) -> StoreResult<bool> {
        let mut number = files.block_holding(self.next, extent.blocks);
        // The summary that is needed is then the next, and is damaged.
        number += u64::from(files.summary(number)?.end().bytes <= self.next);
        let block = files.block(files.summary(number)?)?;
        self.unindexed.note_block(&block).map_err(|offset| files.bad_frame(offset))?;
        (self.next, self.blocks_read) = (block.end(), self.blocks_read + 1);
        let is_last = self.next > *self.run().description.covers.end();
        if is_last || self.blocks_read.is_multiple_of(BLOCKS_PER_RUN) {
            self.replacement.add(&self.unindexed.take(), numbers)?;
        }
        Ok(is_last)
    }

    pub fn finish(self, indexes: &mut Indexes) -> StoreResult<()> {
        indexes.replace(self.replacement)
    }
}
