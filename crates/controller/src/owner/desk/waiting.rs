//! Those who wait their turn: reservations, and prepares that wait for younger holders.

use hopwire_model::{Archive, Moment, ObjectId, RequestKey, StoreResult};

use super::Desk;
use crate::context::Context;
use crate::message::{Age, Contest, Prepare};
use crate::owner::ledger::Books;
use crate::timing::RESERVATION_LIFE;

impl Desk {
    pub fn reserve(&mut self, age: Age, contested: &[Contest], now: Moment) {
        if self.table.has_ended(age) {
            return;
        }
        for contest in contested {
            self.table.reserve(contest, age, now + RESERVATION_LIFE);
        }
    }

    /// Reserves objects as they are now, for a program that has yet to read them again.
    pub fn reserve_ahead(
        &mut self,
        age: Age,
        mut wanted: Vec<Contest>,
        books: &mut Books<impl Archive>,
        now: Moment,
    ) -> StoreResult<()> {
        for contest in &mut wanted {
            contest.mode = contest.mode.moved_to(&self.table.latest(&contest.object, books)?);
        }
        self.reserve(age, &wanted, now);
        Ok(())
    }

    pub(super) fn cancel_reservations(&mut self, prepare: &Prepare) {
        for claim in &prepare.claims {
            self.table.cancel_reservation(&claim.object, prepare.age);
        }
    }

    pub(super) fn stop_waiting(&mut self, age: Age) {
        if let Some((waiter, _)) = self.waiting.remove(&age)
            && !waiter.insist
        {
            self.cancel_reservations(&waiter);
        }
    }

    /// Judges again, oldest first, the prepares that wait for an object whose holders changed.
    pub fn judge_waiters(
        &mut self,
        object: &ObjectId,
        books: &mut Books<impl Archive>,
        cx: &mut Context,
    ) -> StoreResult<()> {
        let mut ages: Vec<Age> = self.table.reserved_by(object).collect();
        ages.sort_unstable();
        for age in ages {
            if let Some((prepare, patience)) = self.waiting.remove(&age) {
                self.judge(prepare, patience, books, cx)?;
            }
        }
        Ok(())
    }

    pub fn tick(&mut self, books: &mut Books<impl Archive>, cx: &mut Context) -> StoreResult<()> {
        let now = cx.now;
        self.table.expire_reservations(now);
        let overdue: Vec<_> = self.waiting.extract_if(.., |_, (_, until)| now >= *until).collect();
        overdue.into_iter().try_for_each(|(_, (prepare, _))| self.judge(prepare, now, books, cx))
    }

    /// The waiting prepares, once for each object that they wait for.
    pub fn waiters(&self) -> impl Iterator<Item = (&ObjectId, &RequestKey)> {
        self.waiting.iter().flat_map(move |(&age, (prepare, _))| {
            let objects = prepare.claims.iter().map(|claim| &claim.object);
            let reserved = objects.filter(move |&o| self.table.reserved_by(o).any(|by| by == age));
            reserved.map(|object| (object, &prepare.request))
        })
    }
}
