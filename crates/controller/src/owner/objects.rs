//! This controller's objects, as one travelling program sees them.

use std::time::Duration;

use hopwire_model::{Archive, ControllerId, HistoryId, ObjectId, StoreError, Version};
use hopwire_vm::{Need, World};

use super::desk::Desk;
use super::heat::{Heat, Warmth};
use super::ledger::{Books, Subject};
use super::lobby::Obstacle;
use super::pin;
use super::queue::{Purpose, Turn};
use crate::context::Context;
use crate::message::{Age, Contest};

pub struct Objects<'a, A> {
    pub age: Age,
    pub cut: Option<HistoryId>,
    pub contested: &'a [Contest],
    pub borrower: Option<ControllerId>,
    pub waited_for: &'a mut Option<ObjectId>,
    pub heat: &'a Heat,
    pub hot: &'a mut Vec<(ObjectId, Warmth)>,
    /// On a leader.
    pub desk: Option<&'a mut Desk>,
    pub books: Books<'a, A>,
    pub cx: &'a Context,
    /// Why the program was last refused an object.
    pub halt: Halt,
}

pub enum Halt {
    /// Another node must supply it.
    Elsewhere,
    Wait(Obstacle),
    QueueFull,
    Failed(StoreError),
}

impl From<StoreError> for Halt {
    fn from(error: StoreError) -> Self {
        Self::Failed(error)
    }
}

impl<A: Archive> World for Objects<'_, A> {
    fn read(&mut self, Need { object, at }: &Need) -> Option<Version> {
        let found = match at.or(self.cut) {
            _ if !self.cx.owns(object) => Err(Halt::Elsewhere),
            Some(cut) => self.read_at(object, cut),
            None => self.read_latest(object),
        };
        found.map_err(|halt| self.halt = halt).ok()
    }
}

impl<A: Archive> Objects<'_, A> {
    fn read_at(&mut self, object: &ObjectId, cut: HistoryId) -> Result<Version, Halt> {
        match pin::obstacle(self.books.ledger, Subject::Object(object.clone()), cut) {
            Some(obstacle) => Err(Halt::Wait(obstacle)),
            None => {
                Ok(self.books.archive.entry_at(object, cut)?.map(|e| e.version).unwrap_or_default())
            }
        }
    }

    fn read_latest(&mut self, object: &ObjectId) -> Result<Version, Halt> {
        let must_wait = match self.contested.iter().find(|contest| contest.object == *object) {
            Some(contest) => !self.reserve(contest)?,
            None => !self.note_heat(object) && self.meets_write(object),
        };
        if must_wait {
            return Err(Halt::Wait(Obstacle::Subject(Subject::Object(object.clone()))));
        }
        Ok(match &self.desk {
            Some(desk) => desk.table.latest(object, &mut self.books)?,
            None => self.books.latest(object)?,
        })
    }

    /// Returns whether the holders have drained.
    fn reserve(&mut self, contest: &Contest) -> Result<bool, Halt> {
        let desk = self.desk.as_mut().ok_or(Halt::Elsewhere)?;
        if desk.table.has_ended(self.age) {
            return Ok(true);
        }
        let latest = desk.table.latest(&contest.object, &mut self.books)?;
        let contest = Contest { mode: contest.mode.moved_to(&latest), ..contest.clone() };
        let timing = &self.cx.timing;
        let purpose = self.borrower.map_or(Purpose::Vote, Purpose::Loan);
        desk.reserve_for(purpose, self.age, std::slice::from_ref(&contest), self.cx);
        let waited = self.cx.fresh_time().map_or(Duration::ZERO, |time| time.since(self.age.began));
        let turn = match self.borrower {
            Some(_) if waited >= timing.last_loan => Turn::In(Duration::MAX),
            _ => desk.table.take_turn(&contest, self.age, &latest, self.cx),
        };
        match turn {
            Turn::Now => Ok(true),
            Turn::In(wait)
                if wait.is_zero() || waited.saturating_add(wait) < timing.queue_patience =>
            {
                Ok(false)
            }
            Turn::In(_) => {
                desk.table.cancel_reservation(&contest.object, self.age);
                Err(Halt::QueueFull)
            }
        }
    }

    /// Returns whether the object is hot. If so, this value will be stale before it can be voted
    /// on, whether or not a write is pending. It only shows where the program goes next.
    fn note_heat(&mut self, object: &ObjectId) -> bool {
        self.heat.of(object).map(|heat| self.hot.push((object.clone(), heat))).is_some()
    }

    /// A value with a write pending is doomed, so it is better to wait for the next. But only
    /// once: behind a stream of writers, it is by losing a vote that a program earns its turn.
    fn meets_write(&mut self, object: &ObjectId) -> bool {
        let meets_write = self.waited_for.as_ref() != Some(object)
            && match &mut self.desk {
                Some(desk) => desk.table.await_writer(object),
                None => self.books.ledger.appends().has_writer(object),
            };
        if meets_write {
            *self.waited_for = Some(object.clone());
        }
        meets_write
    }
}
