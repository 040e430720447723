//! Makes a damaged run again, from the part of the history that it covers.
//!
//! It reads whole blocks, and so a little more than the run covered. That changes no answer: an
//! offset that it adds is either the newest for its key, or hidden by a newer run.

use std::sync::Arc;

use hopwire_model::StoreResult;

use super::Extents;
use super::successors::SuccessorSearch;
use crate::block::{BlockFiles, Extent, Summary};
use crate::changes::Changes;
use crate::import::BLOCKS_PER_RUN;
use crate::index::{Indexes, Replacement, Run, RunNumbers};
use crate::lost_keys::{LostKeys, Question};

pub(crate) struct IndexRepair {
    replacement: Replacement,
    /// The first byte that is still to be indexed.
    next: u64,
    unindexed: Changes,
    blocks_read: usize,
    /// For a repair of the history, or for a peer's keys if there can be none.
    pub is_waiting: bool,
    pub question: Option<Question>,
    answer: Option<LostKeys>,
    /// For the same keys, in case no peer has them.
    search: Option<SuccessorSearch>,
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
            question: None,
            answer: None,
            search: None,
        }))
    }

    pub fn run(&self) -> &Arc<Run> {
        &self.replacement.of
    }

    pub fn take_answer(&mut self, question: &Question, keys: &LostKeys) {
        if self.question.as_ref() == Some(question) {
            (self.answer, self.is_waiting) = (Some(keys.clone()), false);
        }
    }

    pub fn is_searching(&self, extent: Extent) -> bool {
        self.search.as_ref().is_some_and(|search| search.has_more_to_read(extent))
    }

    /// Reads one block. Returns whether that was the last.
    pub fn step(
        &mut self,
        files: &BlockFiles,
        extents: Extents,
        numbers: &mut RunNumbers,
    ) -> StoreResult<bool> {
        let (search, Extents { saved, written }) = (self.search.take(), extents);
        let summary = files.summary_holding(self.next, extents.holding(self.next))?;
        let (block, asked) = (summary.start.bytes..summary.end().bytes, self.question.take());
        let asked = asked.filter(|asked| asked.block == block);
        match (files.block(summary), self.answer.take().filter(|_| asked.is_some())) {
            (Ok(block), _) => {
                self.unindexed.note_block(&block).map_err(|offset| files.bad_frame(offset))?;
            }
            (Err(_), Some(keys)) => self.unindexed.note_lost(&keys, summary.highest),
            (Err(error), None) => {
                // A crash would take it back to its checkpoint, which needs the heads as they were then.
                self.question = asked.or(Some(Question { block, known: saved.end }));
                let keys = self.search_a_little(search, summary, files, written)?.ok_or(error)?;
                self.unindexed.note_lost(&keys, summary.highest);
                (self.question, self.search) = (None, None);
            }
        }
        (self.next, self.blocks_read) = (summary.end().bytes, self.blocks_read + 1);
        let is_last = self.next > *self.run().description.covers.end();
        if is_last || self.blocks_read.is_multiple_of(BLOCKS_PER_RUN) {
            self.replacement.add(&self.unindexed.take(), numbers)?;
        }
        Ok(is_last)
    }

    fn search_a_little(
        &mut self,
        begun: Option<SuccessorSearch>,
        summary: Summary,
        files: &BlockFiles,
        written: Extent,
    ) -> StoreResult<Option<LostKeys>> {
        let block = files.unchecked_block(summary)?;
        let Some(mut search) = begun.filter(|search| search.is_of(&block)) else {
            // The damage is reported first, whatever this may come upon.
            self.search = Some(SuccessorSearch::of(block, files));
            return Ok(self.search.as_ref().and_then(SuccessorSearch::keys));
        };
        search.step(files, written)?;
        Ok(self.search.insert(search).keys())
    }

    pub fn finish(self, indexes: &mut Indexes) -> StoreResult<()> {
        indexes.replace(self.replacement)
    }
}
