//! The rows of one part, and where it ends. The writer and the reader both go by this.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use hopwire_model::{HistoryId, Item, Transaction};
use parquet::errors::Result;
use rayon::prelude::*;

use super::manifest::FirstRuns;
use super::pages::too_large;
use super::rows::{ENTRIES, TRANSACTIONS, bounce_in, row};
use super::table::{Cell, Row};
use crate::Programs;

/// Of cells, before compression.
pub const PART_BYTES: usize = 64 << 20;

/// What several threads may take between them.
pub struct Budget {
    most: usize,
    spent: AtomicUsize,
}

impl Budget {
    pub fn new(most: usize) -> Self {
        Self { most, spent: AtomicUsize::new(0) }
    }

    /// Returns whether there was that much left.
    pub fn spend(&self, amount: usize) -> bool {
        self.spent.fetch_add(amount, Relaxed) + amount <= self.most
    }
}

/// The rows of some transactions that follow each other.
#[derive(Default)]
pub struct Rows {
    pub records: Vec<Row>,
    pub entries: Vec<Row>,
    /// The last of those transactions.
    last: HistoryId,
    bytes: usize,
}

impl Rows {
    /// Each transaction's own. They follow those that `versions` has been told of. A small item can
    /// make a long row, by its fields' defaults for one, so this stops once they have `bytes_max`.
    pub fn of_each(
        transactions: &[Transaction],
        programs: &Programs,
        versions: &mut FirstRuns,
        bytes_max: usize,
    ) -> Result<Vec<Self>> {
        transactions.iter().for_each(|transaction| versions.note(transaction));
        let budget = Budget::new(bytes_max);
        let rows_of = |transaction: &Transaction| {
            let Transaction { id, records, entries } = transaction.clone();
            let (mut bytes, bounced) = (0, bounce_in(transaction, programs));
            let mut row = |item| {
                let row = row(&item, bounced, programs, versions);
                let length = row.iter().filter_map(Cell::bytes).map(|bytes| bytes.len()).sum();
                bytes += length;
                budget.spend(length).then_some(row).ok_or_else(too_large)
            };
            let records = records.into_iter().map(|record| row(Item::Record(id, record)));
            let records = records.collect::<Result<_>>()?;
            let entries =
                entries.into_iter().map(|(object, entry)| row(Item::Entry(object, entry)));
            let entries = entries.collect::<Result<_>>()?;
            Ok(Self { records, entries, last: id, bytes })
        };
        transactions.par_iter().map(rows_of).collect()
    }

    pub fn append(&mut self, mut later: Self) {
        self.records.append(&mut later.records);
        self.entries.append(&mut later.entries);
        (self.last, self.bytes) = (later.last, self.bytes + later.bytes);
    }

    /// A part ends with the transaction that fills it, or else at the export's cut.
    pub fn filled_by(&self) -> Option<HistoryId> {
        (self.bytes >= PART_BYTES).then_some(self.last)
    }

    /// Its file in each table.
    pub fn encode(&self) -> Result<[Vec<u8>; 2]> {
        let (records, entries) =
            rayon::join(|| TRANSACTIONS.encode(&self.records), || ENTRIES.encode(&self.entries));
        Ok([records?, entries?])
    }

    /// Freeing a part's cells would hold up one thread for long.
    pub fn free(self) {
        self.records.into_par_iter().chain(self.entries).for_each(drop);
    }
}
