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
    pub(super) fn replay(&mut self) -> StoreResult<()> {
        self.begin_replay();
        self.finish_replay()
    }

    /// Until it ends, the catalog stays as it is, and whatever needs the heads finishes it first.
    pub(super) fn begin_replay(&mut self) {
        self.reset();
        (self.unreadable, self.sharing) = (None, None);
        self.replays_from = Some(Address { segment: self.catalog.progress.indexed, block: 0 });
    }

    pub(super) fn finish_replay(&mut self) -> StoreResult<()> {
        self.replay_some(u64::MAX)
    }

    /// Damage is not an error here. It leaves the store unreadable until it has been repaired.
    pub(super) fn replay_some(&mut self, bytes: u64) -> StoreResult<()> {
        let Some(from) = self.replays_from.take() else { return Ok(()) };
        let replayed = self.replay_segments(from, bytes);
        match self.shared.reporting(replayed) {
            Ok(None) => self.sharing = Some(share(&self.heads, &self.catalog)),
            Ok(next) => self.replays_from = next,
            Err(StoreError::Damaged(damage)) => {
                self.reset();
                self.unreadable = Some(damage);
            }
            Err(other) => return Err(other),
        }
        Ok(())
    }

    fn reset(&mut self) {
        let (budget, progress) = (&self.shared.folder.node.budget, &self.catalog.progress);
        self.heads = Heads::new(Charge::new(budget, Use::Heads, 0));
        self.recent = Recent::new(progress.indexed, Charge::new(budget, Use::Unsealed, 0));
        self.schedule = Schedule::new(progress.closed);
        self.warmed_through = None;
    }

    /// Returns where to go on, if it has read so many bytes before the end.
    fn replay_segments(&mut self, from: Address, mut bytes: u64) -> StoreResult<Option<Address>> {
        let progress = self.catalog.progress.clone();
        for number in from.segment..=progress.sealed {
            if let Some(segment) = self.catalog.get(FileId::segment(number)).cloned() {
                let contents = segment.contents(Reach::Disk)?;
                let first = if number == from.segment { from.block } else { 0 };
                for block in first..contents.blocks.len() as u32 {
                    if bytes == 0 {
                        return Ok(Some(Address { segment: number, block }));
                    }
                    let rows = segment.read_block(&contents, block as usize)?;
                    bytes = bytes.saturating_sub(rows.len() as u64);
                    self.replay_rows(&rows)?;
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
        Ok(None)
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
