//! The saver's part in repairs: it scrubs and repairs a step at a time, between its jobs.

use std::sync::Arc;
use std::time::Instant;

use hopwire_model::{Part, StoreError, StoreResult};

use super::{Report, Saver};
use crate::repair::{Extents, IndexRepair, PeerCopy, Scrubbed, Sites};

pub(super) struct UnderWay {
    history: Sites,
    index: Vec<IndexRepair>,
}

impl UnderWay {
    pub fn new(block_bytes: usize) -> Self {
        Self { history: Sites::new(block_bytes as u64), index: Vec::new() }
    }
}

impl Saver {
    pub(super) fn begin_repair(&mut self, part: Part) -> StoreResult<()> {
        // Its folder may be gone too, where a repair would write.
        self.files.put_back()?;
        if let Part::Summary(number) = part {
            self.files.write_back_summary(number)?;
        }
        let extents = self.extents();
        if self.repairs.history.add(part, &self.files, extents) {
            return Ok(());
        }
        if let Part::Index(number) = part
            && let Some(repair) = IndexRepair::of(number, &mut self.indexes)?
        {
            self.repairs.index.push(repair);
        } else {
            self.save_again(part)?;
        }
        Ok(())
    }

    pub(super) fn take_copy(&mut self, copy: &PeerCopy) {
        self.repairs.history.take_copy(copy);
    }

    /// Returns whether there was anything to do.
    pub(super) fn repair_a_little(&mut self) -> StoreResult<bool> {
        Ok(self.repair_history_a_little()? | self.repair_index_a_little()?)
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

    fn repair_history_a_little(&mut self) -> StoreResult<bool> {
        self.files.take_unreadable().into_iter().for_each(|it| self.report(Report::Found(it)));
        let extents = self.extents();
        let Some(reports) = self.repairs.history.step(&self.files, extents)? else {
            return Ok(false);
        };
        if reports.iter().any(|report| matches!(report, Report::Repaired(_))) {
            self.repairs.index.iter_mut().for_each(|repair| repair.is_waiting = false);
        }
        reports.into_iter().for_each(|report| self.report(report));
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
