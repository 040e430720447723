//! What each handler took of a transaction's limits, and what it stored.

use std::collections::BTreeMap;

use hopwire_model::{ObjectId, Write};
use hopwire_vm::Finished;

/// A write above this size is worth a warning, since every change of an object stores it whole.
pub const LARGE_WRITE_BYTES: usize = 8 << 10;

/// By `KIND.HANDLER`.
pub type Costs = BTreeMap<String, Cost>;

/// The most that any one run of a handler has taken.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    pub runs: usize,
    pub fuel: u64,
    /// Those that it read or wrote.
    pub objects: usize,
    /// What it added to histories, as a storage quota counts that.
    pub stored_bytes: u64,
    /// The size of the largest object that it changed, and which that was.
    pub largest_write: Option<(usize, ObjectId)>,
}

impl Cost {
    pub(crate) fn add(&mut self, finished: &Finished, fuel: u64) {
        self.runs += 1;
        self.fuel = self.fuel.max(fuel);
        self.objects = self.objects.max(finished.reads.len());
        self.stored_bytes = self.stored_bytes.max(finished.entry_bytes);
        for (claim, read) in finished.claims_with_reads().filter(|(claim, _)| claim.appends()) {
            let bytes = match &claim.write {
                Some(Write::Put(_, plain)) => plain.len(),
                Some(Write::Destroy(_)) => 0,
                None => read.state.as_ref().map_or(0, |state| state.plain.len()),
            };
            if self.largest_write.as_ref().is_none_or(|(largest, _)| bytes > *largest) {
                self.largest_write = Some((bytes, claim.object.clone()));
            }
        }
    }
}
