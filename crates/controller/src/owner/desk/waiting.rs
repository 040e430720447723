//! Those who wait their turn: reservations, and prepares that wait for holders or barriers.

use std::collections::BTreeSet;

use hopwire_model::{Archive, Moment, ObjectId, RequestKey, StoreResult, Time};

use super::Desk;
use crate::api::Counter;
use crate::context::Context;
use crate::message::{Age, Contest, Prepare};
use crate::owner::ledger::{Books, Pending};
use crate::owner::queue::Purpose;

impl Desk {
    pub fn reserve(&mut self, age: Age, contested: &[Contest], cx: &Context) {
        self.reserve_for(Purpose::Vote, age, contested, cx);
    }

    pub fn reserve_for(&mut self, purpose: Purpose, age: Age, contested: &[Contest], cx: &Context) {
        if self.table.has_ended(age) {
            return;
        }
        // A waiting decider is found by its barrier, which must last as long as it does.
        let life = if matches!(purpose, Purpose::Barrier(_)) {
            cx.timing.decider_patience
        } else {
            cx.timing.reservation_life
        };
        for contest in contested {
            self.table.reserve(contest, age, purpose, cx.now + life);
        }
    }

    /// Reserves objects as they are now, for a program that has yet to read them again.
    pub fn reserve_ahead(
        &mut self,
        age: Age,
        mut wanted: Vec<Contest>,
        books: &mut Books<impl Archive>,
        cx: &Context,
    ) -> StoreResult<()> {
        for contest in &mut wanted {
            contest.mode = contest.mode.moved_to(&self.table.latest(&contest.object, books)?);
        }
        self.reserve(age, &wanted, cx);
        Ok(())
    }

    pub(super) fn cancel_reservations(&mut self, prepare: &Prepare) {
        for claim in &prepare.claims {
            self.table.cancel_reservation(&claim.object, prepare.age);
        }
    }

    /// Keeps a prepare until what is in its way has gone, or its patience has.
    pub(super) fn wait(
        &mut self,
        prepare: Prepare,
        contested: Vec<Contest>,
        patience: Moment,
        cx: &mut Context,
    ) {
        if cx.now >= patience {
            return self.vote_no(&prepare, contested, cx);
        }
        let purpose = if prepare.referral.is_some() {
            cx.count(Counter::DeciderWaited);
            Purpose::Barrier(cx.fresh_time().unwrap_or(prepare.attempt.time))
        } else {
            cx.count(Counter::PrepareWaited);
            Purpose::Vote
        };
        self.reserve_for(purpose, prepare.age, &contested, cx);
        self.waiting.insert(prepare.age, (prepare, patience));
    }

    pub(super) fn stop_waiting(&mut self, age: Age) {
        if let Some((waiter, _)) = self.waiting.remove(&age) {
            self.stand_down(&waiter);
        }
    }

    /// A prepare has failed. One that insists keeps its places, but a barrier always goes.
    pub(super) fn stand_down(&mut self, prepare: &Prepare) {
        if !prepare.insist || prepare.referral.is_some() {
            self.cancel_reservations(prepare);
        }
    }

    /// Judges again the prepares that wait for an object whose holders changed: the deciders while
    /// it is free, and then the voters that no barrier holds back, each kind oldest first.
    pub fn judge_waiters(
        &mut self,
        object: &ObjectId,
        books: &mut Books<impl Archive>,
        cx: &mut Context,
    ) -> StoreResult<()> {
        let waiters = self.table.reserved_by(object).filter(|age| self.waiting.contains_key(age));
        let mut ages: Vec<Age> = waiters.collect();
        ages.sort_unstable();
        let is_decider = |age: &Age| self.waiting[age].0.referral.is_some();
        let (deciders, voters): (Vec<_>, Vec<_>) = ages.into_iter().partition(is_decider);
        for age in deciders {
            let claim = self.waiting[&age].0.claims.iter().find(|claim| claim.object == *object);
            if claim.map_or(Ok(false), |claim| self.table.holds_up(claim, age, books))? {
                break;
            }
            self.judge_again(age, books, cx)?;
        }
        let barrier = self.table.barrier(object).unwrap_or(Time::MAX);
        let mut ahead = voters.into_iter().take_while(|age| age.began <= barrier);
        ahead.try_for_each(|age| self.judge_again(age, books, cx))
    }

    fn judge_again(
        &mut self,
        age: Age,
        books: &mut Books<impl Archive>,
        cx: &mut Context,
    ) -> StoreResult<()> {
        let (prepare, patience) = self.waiting.remove(&age).expect("it was waiting");
        self.judge(prepare, patience, books, cx)
    }

    pub fn tick(&mut self, books: &mut Books<impl Archive>, cx: &mut Context) -> StoreResult<()> {
        let now = cx.now;
        self.table.expire_reservations(now);
        let yielding = self.deciders_that_may_be_in_a_cycle(cx);
        let is_overdue = |age: &Age, until: Moment| now >= until || yielding.contains(age);
        let overdue = self.waiting.extract_if(.., |age, (_, until)| is_overdue(age, *until));
        let overdue: Vec<_> = overdue.collect();
        overdue.into_iter().try_for_each(|(_, (prepare, _))| self.judge(prepare, now, books, cx))
    }

    /// Two deciders can each wait for a hold of the other's attempt. Were they equally patient,
    /// both would fail, and meet again. So one gives up early if it waits for an older attempt
    /// whose own decider is slow to answer: wait-die, put off until a cycle is likely.
    fn deciders_that_may_be_in_a_cycle(&self, cx: &Context) -> BTreeSet<Age> {
        if self.waiting.values().all(|(waiter, _)| waiter.referral.is_none()) {
            return BTreeSet::new();
        }
        let is_slow = |hold: &&Pending| cx.now.since(hold.since) >= cx.timing.decider_patience / 2;
        let slow = self.pending.values().filter(is_slow).map(|hold| &hold.vote.prepare);
        let is_decider = |age: &Age| self.waiting.get(age).is_some_and(|w| w.0.referral.is_some());
        let younger_waiters = slow.filter(|holder| holder.has_decider).flat_map(|holder| {
            let waiters = holder.claims.iter().flat_map(|c| self.table.reserved_by(&c.object));
            waiters.filter(|&age| age > holder.age)
        });
        younger_waiters.filter(is_decider).collect()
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
