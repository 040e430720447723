//! The leader's table of objects in play: their holds, and their versions ahead of the ledger.

use foldhash::HashMap;
use hopwire_model::{Archive, AttemptId, ObjectId, StoreResult, Version};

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
}

#[derive(Default)]
struct Row {
    holds: Holds,
    /// The version after commits that are in the log but not yet in the ledger, and how many.
    ahead: Option<(Version, u32)>,
    /// A program is waiting for the writer to finish.
    is_awaited: bool,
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

    pub fn take(&mut self, attempt: AttemptId, object: &ObjectId, mode: &Mode) {
        self.change(object, |row| row.holds.take(attempt, mode));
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
    pub fn applied(&mut self, object: &ObjectId) {
        self.change(object, |row| {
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
        change(row);
        if !row.holds.has_writer() && std::mem::take(&mut row.is_awaited) {
            self.freed.push(object.clone());
        }
        if row.holds.is_empty() && row.ahead.is_none() {
            self.rows.remove(object);
        }
    }
}
