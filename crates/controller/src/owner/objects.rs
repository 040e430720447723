//! This controller's objects, as programs see them.

use foldhash::HashMap;
use hopwire_model::{Archive, HistoryId, ObjectId, StoreError, Subject, Version};
use hopwire_vm::{Need, World};

use super::desk::Desk;
use super::ledger::Books;
use super::lobby::Obstacle;
use super::marks::Marks;
use super::pin;
use crate::context::Context;
use crate::message::{Journey, ObjectCopy};

pub struct Objects<'a, A> {
    pub marks: &'a Marks,
    /// On a leader.
    pub desk: Option<&'a mut Desk>,
    pub books: Books<'a, A>,
    pub cx: &'a Context,
}

/// What one travelling program can read here.
pub struct View<'a, A> {
    pub objects: Objects<'a, A>,
    pub journey: &'a mut Journey,
    pub copies: &'a mut HashMap<Need, ObjectCopy>,
    pub waited_for: &'a mut Option<ObjectId>,
    /// Why the program was last refused an object.
    pub halt: Halt,
}

pub enum Halt {
    /// Another node must supply it.
    Elsewhere,
    Wait(Obstacle),
    Failed(StoreError),
}

impl From<StoreError> for Halt {
    fn from(error: StoreError) -> Self {
        Self::Failed(error)
    }
}

impl<A: Archive> World for View<'_, A> {
    fn read(&mut self, need: &Need) -> Option<Version> {
        let gathered = if self.copies.is_empty() { None } else { self.copies.remove(need) };
        let copy = gathered.map_or_else(|| self.read_here(need), Ok);
        let ObjectCopy { version, is_hot, is_doomed } =
            copy.map_err(|halt| self.halt = halt).ok()?;
        if is_hot {
            self.journey.hot.insert(need.object.clone());
        }
        if is_doomed {
            self.journey.doomed_by.get_or_insert_with(|| need.object.clone());
        }
        Some(version)
    }
}

impl<A: Archive> View<'_, A> {
    /// It waits for an object only once: a stream of writers is a conflict.
    fn read_here(&mut self, Need { object, at }: &Need) -> Result<ObjectCopy, Halt> {
        let cut = at.or(self.journey.cut);
        let may_wait = !self.journey.is_for_a_lane() && self.waited_for.as_ref() != Some(object);
        let copy = self.objects.copy(object, cut, may_wait);
        if let (Err(Halt::Wait(_)), None) = (&copy, cut) {
            *self.waited_for = Some(object.clone());
        }
        copy
    }
}

impl<A: Archive> Objects<'_, A> {
    /// A value with a write pending is doomed, so a program that is to be voted on as it is
    /// `may_wait` for the next. That is sooner than by way of a lane.
    pub fn copy(
        &mut self,
        object: &ObjectId,
        cut: Option<HistoryId>,
        may_wait: bool,
    ) -> Result<ObjectCopy, Halt> {
        if !self.cx.owns(object) {
            return Err(Halt::Elsewhere);
        }
        if let Some(cut) = cut {
            let version = self.read_at(object, cut)?;
            return Ok(ObjectCopy { version, is_hot: false, is_doomed: false });
        }
        let is_hot = self.marks.is_hot(object);
        if !is_hot && may_wait && self.await_writer(object) {
            return Err(Halt::Wait(Obstacle::Subject(Subject::Object(object.clone()))));
        }
        let is_doomed = is_hot && self.books.ledger.appends().has_writer(object);
        let version = match &self.desk {
            Some(desk) => desk.table.latest(object, &mut self.books)?,
            None => self.books.latest(object)?,
        };
        Ok(ObjectCopy { version, is_hot, is_doomed })
    }

    fn read_at(&mut self, object: &ObjectId, cut: HistoryId) -> Result<Version, Halt> {
        match pin::obstacle(self.books.ledger, Subject::Object(object.clone()), cut) {
            Some(obstacle) => Err(Halt::Wait(obstacle)),
            None => {
                Ok(self.books.archive.entry_at(object, cut)?.map(|e| e.version).unwrap_or_default())
            }
        }
    }

    /// Whether there is one. If so, the lobby will hear when it has gone.
    fn await_writer(&mut self, object: &ObjectId) -> bool {
        match &mut self.desk {
            Some(desk) => desk.table.await_writer(object),
            None => self.books.ledger.appends().has_writer(object),
        }
    }
}
