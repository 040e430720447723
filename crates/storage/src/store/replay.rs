//! Brings memory back to the last checkpoint, by reading the segments that have no runs yet.

use hopwire_model::{FileId, StoreError, StoreResult};

use super::FileStore;
use super::heads::Heads;
use super::recent::Recent;
use super::sharing::share;
use super::upkeep::Schedule;
use crate::files::stored::Reach;
use crate::format::row::{self, Address};
use crate::node::budget::{Charge, Use};

impl FileStore {
    /// Damage is not an error here. It leaves the store unreadable until it has been repaired.
    pub(super) fn replay(&mut self) -> StoreResult<()> {
        self.reset();
        let replayed = self.replay_segments();
        self.unreadable = match self.shared.reporting(replayed) {
            Err(StoreError::Damaged(damage)) => {
                self.reset();
                Some(damage)
            }
            other => other.map(|()| None)?,
        };
        self.sharing = self.unreadable.is_none().then(|| share(&self.heads, &self.catalog));
        Ok(())
    }

    fn reset(&mut self) {
        let (budget, progress) = (&self.shared.folder.node.budget, &self.catalog.progress);
        self.heads = Heads::new(Charge::new(budget, Use::Heads, 0));
        self.recent = Recent::new(progress.indexed, Charge::new(budget, Use::Unsealed, 0));
        self.schedule = Schedule::new(progress.closed);
        self.warmed_through = None;
    }

    fn replay_segments(&mut self) -> StoreResult<()> {
        let progress = self.catalog.progress.clone();
        for number in progress.indexed..=progress.sealed {
            if let Some(segment) = self.catalog.get(FileId::segment(number)).cloned() {
                let contents = segment.contents(Reach::Disk)?;
                for block in 0..contents.blocks.len() {
                    self.replay_rows(&segment.read_block(&contents, block)?)?;
                    self.recent.end_block(0);
                    self.recent.forget(Address { segment: number + 1, block: 0 }, 0);
                }
            }
            if number < progress.sealed {
                self.recent.end_segment();
            }
        }
        self.replay_rows(&self.durable.tail.clone())?;
        self.forget_what_the_files_have();
        self.begin_warming();
        Ok(())
    }

    fn replay_rows(&mut self, block: &[u8]) -> StoreResult<()> {
        for row in row::rows(block) {
            let row = row?;
            if row.is_record() {
                let (key, time) = row.receipt()?;
                self.recent.add_record(row, row.id()?, key, time);
            } else {
                let object = row::object_id(row.object)?;
                let slot = self.heads.find(&object);
                self.add_entry(&object, slot, row::decode_entry(row.body)?, row.body);
            }
        }
        Ok(())
    }
}
