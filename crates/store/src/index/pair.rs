//! The archive's two indexes, which are always written together.

use std::sync::Arc;
use std::time::Duration;

use hopwire_model::{Part, StoreResult};

use super::{Index, IndexWriter, Run, RunNumbers, Shelf};
use crate::changes::Changes;
use crate::import::RUNS_MAX;

/// The runs that will take a damaged one's place.
pub(crate) struct Replacement {
    pub of: Arc<Run>,
    is_of_heads: bool,
    runs: IndexWriter,
}

impl Replacement {
    pub fn add(&mut self, changes: &Changes, numbers: &mut RunNumbers) -> StoreResult<()> {
        // They must not expire before the damaged run would have.
        let saved = self.of.label().last_saved;
        if self.is_of_heads {
            self.runs.add(changes.appended.heads().into_iter(), saved, numbers)?;
        } else {
            let receipts = changes.sorted_receipts();
            self.runs.add(receipts.iter().map(|(key, at)| (&key[..], *at)), saved, numbers)?;
        }
        while self.runs.index.runs() > RUNS_MAX / 2 && self.runs.merge_a_little(numbers)? {}
        self.runs.delete_retired()
    }
}

pub(crate) struct Indexes {
    pub heads: IndexWriter,
    pub receipts: IndexWriter,
}

impl Indexes {
    pub fn new([heads, receipts]: [Index; 2], shelf: &Shelf, receipt_retention: Duration) -> Self {
        Self {
            heads: IndexWriter::new(heads, shelf.clone(), None),
            receipts: IndexWriter::new(receipts, shelf.clone(), Some(receipt_retention)),
        }
    }

    pub fn add(&mut self, changes: &Changes, numbers: &mut RunNumbers) -> StoreResult<()> {
        let Changes { appended, newest_record, expired_before, .. } = changes;
        self.heads.add(appended.heads().into_iter(), *newest_record, numbers)?;

        let receipts = changes.sorted_receipts();
        let receipts = receipts.iter().map(|(key, offset)| (key.as_slice(), *offset));
        self.receipts.add(receipts, *newest_record, numbers)?;
        self.receipts.expire(*expired_before);
        Ok(())
    }

    /// Puts the runs of `newer` on top of these.
    pub fn adopt(&mut self, newer: Self) -> StoreResult<()> {
        self.heads.adopt(newer.heads)?;
        self.receipts.adopt(newer.receipts)
    }

    /// Deletes the files of runs that no manifest has listed.
    pub fn discard(self) -> StoreResult<()> {
        self.heads.discard()?;
        self.receipts.discard()
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.heads.index.0.iter().chain(&self.receipts.index.0)
    }

    /// Begins to replace a damaged run, if either index still has it.
    pub fn condemn(&mut self, number: u64) -> StoreResult<Option<Replacement>> {
        let part = Part::Index(number);
        let (of_heads, of_receipts) = (self.heads.condemn(part)?, self.receipts.condemn(part)?);
        let runs = IndexWriter::new(Index::default(), self.heads.shelf.clone(), None);
        let is_of_heads = of_heads.is_some();
        Ok(of_heads.or(of_receipts).map(|of| Replacement { of, is_of_heads, runs }))
    }

    pub fn replace(
        &mut self,
        Replacement { of, is_of_heads, runs }: Replacement,
    ) -> StoreResult<()> {
        if is_of_heads { &mut self.heads } else { &mut self.receipts }.replace(&of, runs)
    }

    pub fn runs(&self) -> usize {
        self.heads.index.runs() + self.receipts.index.runs()
    }

    /// What [`Self::delete_retired`] would free.
    pub fn retired_bytes(&self) -> u64 {
        self.heads.retired.iter().chain(&self.receipts.retired).map(|run| run.bytes()).sum()
    }

    pub fn delete_retired(&mut self) -> StoreResult<()> {
        self.heads.delete_retired()?;
        self.receipts.delete_retired()
    }

    /// Returns whether there was any merging to do.
    pub fn merge_a_little(&mut self, numbers: &mut RunNumbers) -> StoreResult<bool> {
        Ok(self.heads.merge_a_little(numbers)? | self.receipts.merge_a_little(numbers)?)
    }
}
