//! The archive's two indexes, which are always written together.

use std::time::Duration;

use hopwire_model::StoreResult;

use super::{Index, IndexWriter, RunNumbers, Shelf};
use crate::changes::Changes;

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
        let Changes { appended, receipts, newest_record } = changes;
        self.heads.add(appended.heads().into_iter(), *newest_record, numbers)?;

        let mut receipts: Vec<_> = receipts.iter().map(|(key, offset)| (key.0, *offset)).collect();
        receipts.sort_unstable_by_key(|&(key, _)| u128::from_be_bytes(key));
        let receipts = receipts.iter().map(|(key, offset)| (key.as_slice(), *offset));
        self.receipts.add(receipts, *newest_record, numbers)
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

    pub fn runs(&self) -> usize {
        self.heads.index.0.len() + self.receipts.index.0.len()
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
