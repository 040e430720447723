//! The saver's part in repairs: it scrubs and repairs a step at a time, between its jobs.

use std::sync::Arc;
use std::time::Instant;

use hopwire_model::{Part, StoreError, StoreResult};

use super::{Report, Saver};
use crate::lost_keys::{KeySearch, LostKeys, Question};
use crate::repair::{Extents, IndexRepair, PeerCopy, Scrubbed, Sites};

pub(super) struct UnderWay {
    history: Sites,
    index: Vec<IndexRepair>,
    /// For a peer's index, or an export.
    searches: Vec<KeySearch>,
}

impl UnderWay {
    pub fn new(block_bytes: usize) -> Self {
        Self { history: Sites::new(block_bytes as u64), index: Vec::new(), searches: Vec::new() }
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
        if self.repairs.history.add(part, &self.files, extents)? {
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

    pub(super) fn begin_search(&mut self, question: Question) {
        match KeySearch::of(question.clone(), &self.indexes, &self.files, self.synced) {
            Some(search) => self.repairs.searches.push(search),
            None => self.report(Report::Searched(question, None)),
        }
    }

    pub(super) fn take_keys(&mut self, question: &Question, keys: &LostKeys) {
        self.repairs.index.iter_mut().for_each(|repair| repair.take_answer(question, keys));
    }

    /// Returns whether there was anything to do.
    pub(super) fn repair_a_little(&mut self) -> StoreResult<bool> {
        Ok(self.repair_history_a_little()?
            | self.repair_index_a_little()?
            | self.search_a_little()?)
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

    fn search_a_little(&mut self) -> StoreResult<bool> {
        let Some(mut search) = self.repairs.searches.pop() else { return Ok(false) };
        match self.unless_damaged(search.step(&self.files, self.synced))? {
            Some(false) => self.repairs.searches.push(search),
            is_done => {
                self.report(Report::Searched(search.question, is_done.and(Some(search.found))))
            }
        }
        Ok(true)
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
        let (extents, repair) = (self.extents(), &mut self.repairs.index[place]);
        let had_asked = repair.question.is_some();
        let stepped = repair.step(&self.files, extents, &mut self.numbers);
        if had_asked || repair.question.is_some() {
            let questions = self.repairs.index.iter().filter_map(|it| it.question.clone());
            self.report(Report::Asking(questions.collect()));
        }
        // The replacement itself is damaged. Nothing lists it yet, so a fresh start is rid of it.
        if matches!(&stepped, Err(StoreError::Damaged(it)) if matches!(it.part, Part::Index(_))) {
            return stepped;
        }
        match self.unless_damaged(stepped)? {
            None => {
                let repair = &mut self.repairs.index[place];
                repair.is_waiting = !repair.is_searching(extents.written);
            }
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
