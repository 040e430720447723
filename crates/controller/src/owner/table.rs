//! The leader's table of objects in play: their holds, and their versions ahead of the ledger.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use hopwire_model::{Archive, Claim, HistoryId, Moment, ObjectId, StoreResult, Time, Version};

use super::appends::after;
use super::holds::{Access, Claimant, Holds};
use super::ledger::Books;
use super::loans::Terms;
use super::queue::{Purpose, Turn};
use crate::context::Context;
use crate::limits::Footprint;
use crate::message::{Age, Contest, Mode, Prepare};

#[derive(Default)]
pub struct Table {
    rows: HashMap<ObjectId, Row>,
    /// Includes every object that has a reservation.
    reserved: BTreeSet<ObjectId>,
    /// Objects that someone is waiting for, and whose holders have changed.
    stirred: BTreeSet<ObjectId>,
    /// Transactions that have ended, each until its last program or prepare is surely gone.
    ended: BTreeMap<Age, Moment>,
}

#[derive(Default)]
struct Row {
    holds: Holds,
    /// The version after commits that are in the log but not yet in the ledger, and how many.
    ahead: Option<(Version, u32)>,
    /// The highest identifier that is known to have committed here.
    last_commit: Option<HistoryId>,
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

    pub fn judge(
        &self,
        claim: &Claim,
        claimant: Claimant,
        books: &mut Books<impl Archive>,
        cx: &Context,
    ) -> StoreResult<Access> {
        let latest = self.latest(&claim.object, books)?;
        Ok(if latest.revision != claim.revision || !claim.fits(&latest) {
            Access::Stale
        } else if claim.appends()
            && books.ledger.appends().backlog(&claim.object) >= cx.limits.backlogged_adds
        {
            Access::Denied
        } else {
            let nobody = Holds::default();
            let holds = self.rows.get(&claim.object).map_or(&nobody, |row| &row.holds);
            holds.access(claimant, &Mode::of(claim), &latest)
        })
    }

    pub fn take(&mut self, prepare: &Prepare) {
        for claim in &prepare.claims {
            let (mode, terms) = (Mode::of(claim), Terms::of(claim, prepare));
            self.change(&claim.object, |row| row.holds.take(prepare.age, &mode, terms));
        }
    }

    pub fn release(&mut self, prepare: &Prepare) {
        for claim in &prepare.claims {
            let (mode, terms) = (Mode::of(claim), Terms::of(claim, prepare));
            self.change(&claim.object, |row| row.holds.release(prepare.age, &mode, terms));
        }
    }

    /// Notes a commit that has entered the log.
    pub fn commit(
        &mut self,
        claim: &Claim,
        id: HistoryId,
        books: &mut Books<impl Archive>,
    ) -> StoreResult<()> {
        let latest = self.latest(&claim.object, books)?;
        let in_ledger = books.ledger.appends().last_backlogged(&claim.object);
        self.change(&claim.object, |row| {
            row.last_commit = row.last_commit.max(in_ledger).max(Some(id));
            let version = after(claim, id, latest, row.last_commit);
            row.ahead = Some((version, row.ahead.take().map_or(0, |(_, commits)| commits) + 1));
        });
        Ok(())
    }

    /// Notes that such a commit has reached the ledger.
    pub fn applied(&mut self, claim: &Claim) {
        self.change(&claim.object, |row| {
            let (version, commits) = row.ahead.take().expect("the commit was noted");
            row.ahead = (commits > 1).then_some((version, commits - 1));
        });
    }

    /// Whether the object has a writer. If so, the object is stirred when it has finished.
    pub fn await_writer(&mut self, object: &ObjectId) -> bool {
        let row = self.rows.get_mut(object).filter(|row| row.holds.has_writer());
        row.map(|row| row.is_awaited = true).is_some()
    }

    pub fn reserve(&mut self, contest: &Contest, age: Age, purpose: Purpose, expires: Moment) {
        let holds = &mut self.rows.entry(contest.object.clone()).or_default().holds;
        holds.queue.reserve(age, contest.mode.clone(), purpose, expires);
        self.reserved.insert(contest.object.clone());
    }

    pub fn barrier(&self, object: &ObjectId) -> Option<Time> {
        self.rows.get(object)?.holds.queue.barrier()
    }

    /// Whether a decider would have to wait, if its next run used the object as `claim` does.
    pub fn holds_up(
        &self,
        claim: &Claim,
        age: Age,
        books: &mut Books<impl Archive>,
    ) -> StoreResult<bool> {
        let Some(row) = self.rows.get(&claim.object).filter(|row| !row.holds.is_empty()) else {
            return Ok(false);
        };
        let latest = self.latest(&claim.object, books)?;
        let mode = Mode::of(claim).moved_to(&latest);
        Ok(row.holds.access(Claimant::Decider(age), &mode, &latest) == Access::Wait)
    }

    /// Whether `claim` is on one side of a contest between exact readers and adds. Those last for
    /// several round trips, and no follower can see when they end.
    pub fn meets_exact_read(&self, claim: &Claim) -> bool {
        let row = self.rows.get(&claim.object).filter(|_| !claim.tallies.is_empty());
        Mode::of(claim).is_exact_read() || row.is_some_and(|row| row.holds.has_exact_reader())
    }

    /// Whether a transaction with a reservation may read the object now.
    pub fn take_turn(
        &mut self,
        contest: &Contest,
        age: Age,
        latest: &Version,
        cx: &Context,
    ) -> Turn {
        let holds = &mut self.rows.get_mut(&contest.object).expect("it is reserved").holds;
        if holds.access(Claimant::Voter(age, None), &contest.mode, latest) != Access::Granted {
            return Turn::In(holds.queue.expected_wait(age));
        }
        if holds.queue.give_turn(age, cx) {
            self.stirred.insert(contest.object.clone());
        }
        Turn::Now
    }

    pub fn cancel_reservation(&mut self, object: &ObjectId, age: Age) {
        if self.reserved_by(object).any(|other| other == age) {
            self.change(object, |row| row.holds.queue.cancel(age));
        }
    }

    /// A reservation that nobody will come back for would stall its object until it expired.
    pub fn end(&mut self, age: Age, forget_at: Moment) {
        self.ended.insert(age, forget_at);
        let is_its = |object: &&ObjectId| self.reserved_by(object).any(|other| other == age);
        for object in self.reserved.iter().filter(is_its).cloned().collect::<Vec<_>>() {
            self.cancel_reservation(&object, age);
            self.stirred.insert(object);
        }
    }

    pub fn has_ended(&self, age: Age) -> bool {
        self.ended.contains_key(&age)
    }

    pub fn expire_reservations(&mut self, now: Moment) {
        self.ended.retain(|_, forget_at| now < *forget_at);
        for object in std::mem::take(&mut self.reserved) {
            if self.rows.get_mut(&object).is_some_and(|row| row.holds.queue.expire(now)) {
                self.change(&object, |_| {});
                self.stirred.insert(object.clone());
            }
            if self.reserved_by(&object).next().is_some() {
                self.reserved.insert(object);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn has_reservations(&self) -> bool {
        !self.reserved.is_empty()
    }

    pub fn reserved_by(&self, object: &ObjectId) -> impl Iterator<Item = Age> {
        self.rows.get(object).into_iter().flat_map(|row| row.holds.queue.ages())
    }

    pub fn pop_stirred(&mut self) -> Option<ObjectId> {
        self.stirred.pop_first()
    }

    fn change(&mut self, object: &ObjectId, change: impl FnOnce(&mut Row)) {
        let row = match self.rows.get_mut(object) {
            Some(row) => row,
            None => self.rows.entry(object.clone()).or_default(),
        };
        change(row);
        let has_writer_left = row.is_awaited && !row.holds.has_writer();
        row.is_awaited &= !has_writer_left;
        if has_writer_left || !row.holds.queue.is_empty() {
            self.stirred.insert(object.clone());
        }
        if row.holds.is_empty() && row.ahead.is_none() {
            self.rows.remove(object);
        }
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.extend([
            ("held objects", self.rows.len()),
            ("reserved objects", self.reserved.len()),
            ("stirred objects", self.stirred.len()),
            ("ended transactions", self.ended.len()),
        ]);
    }
}
