//! Prefetches all that judging some requests will touch, a link of each chain of loads at a time, as
//! the state machine does for commands.

use hopwire_model::HistoryStore;
use hopwire_protocol::LeaderRequest;
use hopwire_slots::{Hash, prefetch};

use super::LockManager;
use crate::state::{Batch, Ending, StateMachine};

impl LockManager {
    pub fn anticipate<'a>(
        &self,
        requests: impl Iterator<Item = &'a LeaderRequest>,
        state: &StateMachine,
        archive: &impl HistoryStore,
    ) {
        let (rows, votes) = (&self.table.rows, state.pending());
        let (mut prepares, mut seals, mut outcomes) = (Batch::new(), Batch::new(), Batch::new());
        for request in requests {
            match request {
                LeaderRequest::Prepare(prepare) => prepares.push(&**prepare),
                LeaderRequest::Seal(attempt, ..) => seals.push(Hash::of(attempt)),
                LeaderRequest::Outcome(attempt, ..) => outcomes.push(Hash::of(attempt)),
                _ => {}
            }
        }
        let prefetch_cells = |attempt| {
            self.pending.prefetch_cell(attempt);
            votes.prefetch_cell(attempt);
        };
        prepares.iter().copied().for_each(prefetch);
        outcomes.iter().chain(&seals).copied().for_each(prefetch_cells);

        let parts = || prepares.iter().flat_map(|prepare| &prepare.parts);
        for part in parts() {
            prefetch(&part.claims[..]);
            part.receipt.as_deref().into_iter().for_each(prefetch);
        }
        let ending =
            Batch::from_iter(outcomes.iter().filter_map(|&it| self.pending.prefetch_row(it)));
        seals.iter().for_each(|&it| _ = self.pending.prefetch_row(it));
        outcomes.iter().chain(&seals).for_each(|&it| _ = votes.prefetch_row(it));

        let objects = Batch::from_iter(parts().flat_map(|part| &part.claims).map(|it| &it.object));
        let hashes = Batch::from_iter(objects.iter().map(Hash::of));
        let receipts = Batch::from_iter(parts().filter_map(|it| Some(it.receipt.as_ref()?.key)));
        hashes.iter().for_each(|&it| rows.prefetch_cell(it));
        receipts.iter().for_each(|key| self.receipts.prefetch_cell(Hash::of(key)));
        for attempt in prepares.iter().map(|prepare| Hash::of(&prepare.attempt)) {
            prefetch_cells(attempt);
            self.deciding.prefetch_cell(attempt);
        }
        archive.anticipate_receipts(&receipts);
        ending.iter().for_each(|&slot| prefetch(&self.pending[slot].holds[..]));

        // An object that is in play has its version in its row.
        let lacks_row = |(&object, &hash)| rows.prefetch_row(hash).is_none().then_some(object);
        let objects = Batch::from_iter(objects.iter().zip(&hashes).filter_map(lacks_row));
        archive.anticipate(&objects);
        outcomes.iter().for_each(|&it| self.deciding.prefetch_cell(it));
        for held in ending.iter().map(|&slot| &self.pending[slot]) {
            held.vote.prefetch_body();
            held.holds.iter().for_each(|&(row, _)| rows.prefetch_slot(row));
        }
        rows.prefetch_vacant(objects.len());
        self.pending.prefetch_vacant(prepares.len());
        self.deciding.prefetch_vacant(outcomes.len());
    }

    /// For a program's read.
    pub fn anticipate_object(&self, object: Hash) {
        self.table.rows.prefetch_cell(object);
    }

    pub fn anticipate_receipt(&self, key: Hash) {
        self.receipts.prefetch_cell(key);
    }

    /// For [`Self::handle_applied`].
    pub fn anticipate_applied(&self, Ending { commits, receipts }: &Ending) {
        receipts.iter().for_each(|&it| self.receipts.prefetch_cell(it));
        commits.iter().for_each(|&it| self.deciding.prefetch_cell(it));
        let slots =
            Batch::from_iter(commits.iter().filter_map(|&it| self.deciding.prefetch_row(it)));
        receipts.iter().for_each(|&it| _ = self.receipts.prefetch_row(it));
        let rows = slots.iter().flat_map(|&slot| &self.deciding[slot]);
        rows.for_each(|&row| self.table.rows.prefetch_slot(row));
    }
}
