//! The leader's table of objects in play: their holds, and their versions ahead of the ledger.

use foldhash::HashMap;
use hopwire_model::{Archive, AttemptId, ObjectId, StoreResult, Version};

use super::appends::{self, Promised};
use super::holds::{Holds, Mode};
use super::ledger::Books;
use super::uses::Use;
use crate::limits::Footprint;

#[derive(Default)]
pub struct Table {
    rows: HashMap<ObjectId, Row>,
    /// Objects that a program was waiting for, and whose writers have finished.
    freed: Vec<ObjectId>,
    nobody: Holds,
    /// The sum of [`Row::promised_bytes`].
    promised_bytes: usize,
}

#[derive(Default)]
struct Row {
    holds: Holds,
    /// The version after commits that are in the log but not yet in the ledger, and how many.
    ahead: Option<(Version, u32)>,
    /// A program is waiting for the writer to finish.
    is_awaited: bool,
    /// Those that have a Yes, and have neither been aborted nor reached the ledger.
    adds: usize,
    /// Of the object, as last seen while it had several adds.
    size: usize,
}

impl Row {
    /// The add that is decided last has nothing to wait for.
    fn promised_bytes(&self) -> usize {
        appends::bytes_of_adds(self.adds.saturating_sub(1), self.size)
    }
}

impl Table {
    /// The object as the whole log has it, committed or not.
    pub fn latest(
        &self,
        object: &ObjectId,
        books: &mut Books<impl Archive>,
    ) -> StoreResult<Version> {
        match self.rows.get(object).and_then(|row| row.ahead.as_ref()) {
            Some((version, _)) => Ok(version.clone()),
            None => books.latest(object),
        }
    }

    pub fn holds(&self, object: &ObjectId) -> &Holds {
        self.rows.get(object).map_or(&self.nobody, |row| &row.holds)
    }

    pub fn take(&mut self, attempt: AttemptId, used: Use, mode: &Mode) {
        self.change(used.object(), |row| {
            row.holds.take(attempt, mode);
            row.adds += used.adds();
        });
    }

    /// Notes the size of an object that has just been taken.
    pub fn weigh(&mut self, object: &ObjectId, books: &mut Books<impl Archive>) -> StoreResult<()> {
        if self.rows.get(object).is_some_and(|row| row.adds > 1) {
            let size = appends::size(&self.latest(object, books)?);
            self.change(object, |row| row.size = size);
        }
        Ok(())
    }

    /// An object that nobody holds has nothing for its adds to wait for.
    pub fn promised(&self, object: &ObjectId) -> Promised {
        let held = self.rows.get(object).filter(|row| !row.holds.is_empty());
        Promised { to_object: held.map_or(0, Row::promised_bytes), in_all: self.promised_bytes }
    }

    /// Call it before the release.
    pub fn abort(&mut self, used: Use) {
        self.change(used.object(), |row| row.adds -= used.adds());
    }

    pub fn release(&mut self, attempt: AttemptId, object: &ObjectId, mode: &Mode) {
        self.change(object, |row| row.holds.release(attempt, mode));
    }

    /// Notes a commit that has entered the log.
    pub fn commit(&mut self, used: Use, books: &mut Books<impl Archive>) -> StoreResult<()> {
        let version = used.applied_to(self.latest(used.object(), books)?);
        self.change(used.object(), |row| {
            row.ahead = Some((version, row.ahead.take().map_or(0, |(_, commits)| commits) + 1));
        });
        Ok(())
    }

    /// Notes that such a commit has reached the ledger.
    pub fn applied(&mut self, used: Use) {
        self.change(used.object(), |row| {
            row.adds -= used.adds();
            let (version, commits) = row.ahead.take().expect("the commit was noted");
            row.ahead = (commits > 1).then_some((version, commits - 1));
        });
    }

    /// Whether the object has a writer. If so, [`Self::pop_freed`] says when it has finished.
    pub fn await_writer(&mut self, object: &ObjectId) -> bool {
        let row = self.rows.get_mut(object).filter(|row| row.holds.has_writer());
        row.map(|row| row.is_awaited = true).is_some()
    }

    pub fn pop_freed(&mut self) -> Option<ObjectId> {
        self.freed.pop()
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("objects in play", self.rows.len());
    }

    fn change(&mut self, object: &ObjectId, change: impl FnOnce(&mut Row)) {
        let row = match self.rows.get_mut(object) {
            Some(row) => row,
            None => self.rows.entry(object.clone()).or_default(),
        };
        self.promised_bytes -= row.promised_bytes();
        change(row);
        self.promised_bytes += row.promised_bytes();
        if !row.holds.has_writer() && std::mem::take(&mut row.is_awaited) {
            self.freed.push(object.clone());
        }
        if row.holds.is_empty() && row.ahead.is_none() {
            debug_assert_eq!(row.adds, 0);
            self.rows.remove(object);
        }
    }
}
