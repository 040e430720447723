//! The leader's table of objects in play: their holds, and their versions ahead of the state machine.
//!
//! An id is looked up once, when its claim is judged. The vote keeps the row's number, and a row
//! stays where it is for as long as anybody has its number.

use std::ops::{Index, IndexMut};

use hopwire_model::{HistoryStore, ObjectId, StoreResult, Time, Version};

use super::holds::Holds;
use super::recent_reads::RecentReaders;
use crate::state::{Committed, Promised, bytes_of_add};

pub type RowId = hopwire_slots::Slot;

#[derive(Default)]
pub struct Table {
    pub(super) rows: hopwire_slots::Table<ObjectId, Row>,
    /// The sum of [`Row::promised_bytes`].
    promised_bytes: usize,
}

#[derive(Default)]
pub struct Row {
    pub holds: Holds,
    pub recent_readers: RecentReaders,
    /// A program is waiting for the writer to finish.
    pub is_awaited: bool,
    /// The object as the whole log has it, committed or not, once that has been asked for.
    latest: Option<Version>,
    /// How many superseded votes hold it.
    pub superseded: u32,
    /// Those that have a Yes, and have neither been aborted nor reached the state machine.
    appends: u32,
    /// Of each of them, by the object's size at the last Yes.
    append_bytes: u32,
    pub commits: Commits,
    pins: u32,
}

/// The appends whose commits this leader has logged since it made their row.
#[derive(Clone, Copy, Default)]
pub struct Commits {
    /// How many have yet to reach the state machine.
    pub unapplied: u32,
    /// None of those is earlier.
    pub unapplied_from: Time,
    /// The time of the latest, applied or not.
    pub through: Time,
}

impl Commits {
    pub fn note(&mut self, time: Time) {
        self.unapplied_from =
            if self.unapplied == 0 { time } else { time.min(self.unapplied_from) };
        (self.unapplied, self.through) = (self.unapplied + 1, time.max(self.through));
    }
}

impl Table {
    /// The row stays until it has been [unpinned](Self::unpin) as often.
    pub fn pin(&mut self, object: &ObjectId) -> RowId {
        let id = self.rows.find_or_insert(object, Row::default);
        self.pin_again(id);
        id
    }

    pub fn pin_again(&mut self, id: RowId) {
        self[id].pins += 1;
    }

    pub fn unpin(&mut self, id: RowId) {
        let row = &mut self[id];
        row.pins -= 1;
        if row.pins == 0 {
            self.rows.vacate(id);
        }
    }

    /// Pins it for an append that has a Yes, which counts against the room for backlogs from now on.
    pub fn pin_append(&mut self, id: RowId) {
        self.promised_bytes -= self[id].promised_bytes();
        let row = &mut self[id];
        (row.pins, row.appends) = (row.pins + 1, row.appends + 1);
        row.append_bytes = row.latest.as_ref().map_or(0, bytes_of_add) as u32;
        self.promised_bytes += self[id].promised_bytes();
    }

    pub fn unpin_append(&mut self, id: RowId) {
        self.promised_bytes -= self[id].promised_bytes();
        self[id].appends -= 1;
        self.promised_bytes += self[id].promised_bytes();
        self.unpin(id);
    }

    /// An object that nobody holds has nothing for its adds to wait for.
    pub fn promised(&self, id: RowId) -> Promised {
        let to_object = if self[id].holds.is_empty() { 0 } else { self[id].promised_bytes() };
        Promised { to_object, in_all: self.promised_bytes }
    }

    pub fn find(&self, object: &ObjectId) -> Option<RowId> {
        self.rows.find(object)
    }

    pub fn object(&self, id: RowId) -> &ObjectId {
        self.rows.key(id)
    }

    /// The object as the whole log has it, committed or not.
    pub fn latest(
        &self,
        object: &ObjectId,
        committed: &mut Committed<impl HistoryStore>,
    ) -> StoreResult<Version> {
        match self.find(object).and_then(|id| self[id].latest.as_ref()) {
            Some(version) => Ok(version.clone()),
            None => committed.latest(object),
        }
    }

    /// A row's holds, and the object as the whole log has it. Whoever changes that must keep the row
    /// pinned until the state machine has caught up.
    pub fn load(
        &mut self,
        id: RowId,
        committed: &mut Committed<impl HistoryStore>,
    ) -> StoreResult<(&mut Holds, &mut Version)> {
        let (object, row) = self.rows.key_and_value(id);
        let latest = match &mut row.latest {
            Some(latest) => latest,
            unknown => unknown.insert(committed.latest(object)?),
        };
        Ok((&mut row.holds, latest))
    }

    pub fn has_writer(&self, object: &ObjectId) -> bool {
        self.find(object).is_some_and(|id| self[id].holds.has_writer())
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }
}

impl Row {
    pub fn has_undecided_append(&self) -> bool {
        self.appends > self.commits.unapplied
    }

    /// The add that is decided last has nothing to wait for.
    fn promised_bytes(&self) -> usize {
        self.appends.saturating_sub(1) as usize * self.append_bytes as usize
    }
}

impl Index<RowId> for Table {
    type Output = Row;

    fn index(&self, id: RowId) -> &Row {
        &self.rows[id]
    }
}

impl IndexMut<RowId> for Table {
    fn index_mut(&mut self, id: RowId) -> &mut Row {
        &mut self.rows[id]
    }
}
