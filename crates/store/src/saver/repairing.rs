//! The saver's part in repairs: it scrubs and repairs a step at a time, between its jobs.

use std::sync::Arc;
use std::time::Instant;

use hopwire_model::{Part, StoreError, StoreResult};

use super::{Report, Saver};
use crate::repair::{Extents, HistoryRepair, IndexRepair, PeerCopy, Progress, Scrubbed};

#[derive(Default)]
pub(super) struct UnderWay {
    history: Vec<(Part, HistoryRepair)>,
    /// Their summaries are lost, and another repair is writing summaries.
    postponed: Vec<Part>,
    index: Vec<IndexRepair>,
}

impl Saver {
    pub(super) fn begin_repair(&mut self, part: Part) -> StoreResult<()> {
        // Its folder may be gone too, where a repair would write.
        self.files.put_back()?;
        let block_bytes = self.options.block_bytes as u64;
        if let Some(repair) = HistoryRepair::of(part, &self.files, self.extents(), block_bytes) {
            self.continue_history_repair(part, repair);
        } else if let Part::Index(number) = part
            && let Some(repair) = IndexRepair::of(number, &mut self.indexes)?
        {
            self.repairs.index.push(repair);
        } else {
            self.save_again(part)?;
        }
        Ok(())
    }

    pub(super) fn take_copy(&mut self, copy: &PeerCopy) {
        self.repairs.history.iter_mut().for_each(|(_, repair)| repair.take_copy(copy));
    }

    /// Returns whether there was anything to do.
    pub(super) fn repair_a_little(&mut self) -> StoreResult<bool> {
        Ok(self.repair_history_a_little()? || self.repair_index_a_little()?)
    }

    pub(super) fn scrub_if_due(&mut self) -> StoreResult<()> {
        if let Some(scrubber) = self.scrubber.as_mut().filter(|it| it.due <= Instant::now()) {
            let scrubbed = scrubber.step(&self.files, self.written, &self.indexes);
            if let Some(Scrubbed::Everything) = self.unless_damaged(scrubbed)? {
                self.report(Report::Scrubbed);
            }
        }
        Ok(())
    }

    /// For work that can wait until its damage has been repaired.
    pub(super) fn unless_damaged<T>(&self, result: StoreResult<T>) -> StoreResult<Option<T>> {
        match result {
            Err(StoreError::Damaged(damage)) => self.report(Report::Found(damage)),
            other => return other.map(Some),
        }
        Ok(None)
    }

    fn extents(&self) -> Extents {
        Extents { saved: self.synced, written: self.written }
    }

    fn continue_history_repair(&mut self, part: Part, repair: HistoryRepair) {
        let UnderWay { history, postponed, .. } = &mut self.repairs;
        if repair.rewrites_summaries() && history.iter().any(|(_, it)| it.rewrites_summaries()) {
            postponed.push(part);
        } else {
            history.push((part, repair));
        }
    }

    fn repair_history_a_little(&mut self) -> StoreResult<bool> {
        let Some(place) = self.repairs.history.iter().position(|(_, it)| !it.is_waiting) else {
            return Ok(false);
        };
        let (part, mut repair) = self.repairs.history.remove(place);
        match repair.step(&self.files, self.extents())? {
            Progress::Busy => self.continue_history_repair(part, repair),
            Progress::Waiting { wanted, is_stuck } => {
                self.report(Report::Waiting { part, wanted, is_stuck });
                self.repairs.history.push((part, repair));
            }
            Progress::Done => {
                self.report(Report::Repaired(part));
                self.repairs.index.iter_mut().for_each(|repair| repair.is_waiting = false);
                for part in std::mem::take(&mut self.repairs.postponed) {
                    self.begin_repair(part)?;
                }
            }
        }
        Ok(true)
    }

    fn repair_index_a_little(&mut self) -> StoreResult<bool> {
        let Some(place) = self.repairs.index.iter().position(|it| !it.is_waiting) else {
            return Ok(false);
        };
        let stepped = self.repairs.index[place].step(&self.files, self.written, &mut self.numbers);
        // The replacement itself is damaged. Nothing lists it yet, so a fresh start is rid of it.
        if matches!(&stepped, Err(StoreError::Damaged(it)) if matches!(it.part, Part::Index(_))) {
            return stepped;
        }
        match self.unless_damaged(stepped)? {
            None => self.repairs.index[place].is_waiting = true,
            Some(false) => {}
            Some(true) => {
                let repair = self.repairs.index.remove(place);
                let part = Part::Index(repair.run().label().number);
                repair.finish(&mut self.indexes)?;
                self.save_again(part)?;
            }
        }
        Ok(true)
    }

    /// Writes the last checkpoint's manifest afresh, with the runs as they are now.
    fn save_again(&mut self, repaired: Part) -> StoreResult<()> {
        let snapshot = self.save(self.manifest.clone())?;
        self.report(Report::SavedAgain(Arc::new(snapshot)));
        self.report(Report::Repaired(repaired));
        Ok(())
    }
}
