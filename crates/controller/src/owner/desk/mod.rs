//! Where a leader judges: the ledger, plus every ruling it has made since, committed or not.
//!
//! A desk lives for one spell of leadership, and starts only when the ledger has applied all that
//! the leader inherited. Nothing on it is ever told to anyone. What it rules goes into the log,
//! and is reported from the ledger if it commits. So a deposed leader's desk does no harm.

mod dating;
mod deciding;
mod floor;
mod room;
mod waiting;

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use hopwire_directory::CatalogVersion;
use hopwire_model::{Archive, AttemptId, Claim, Moment, ReceiptKey, StoreResult, Time};
use hopwire_vm::Machine;
use smallvec::SmallVec;

use self::room::Room;
use super::holds::{Access, Claimant};
use super::ledger::{Books, Ledger, Pending, Ruling, Vote};
use super::loans::Borrowed;
use super::retention::{self, Aging};
use super::table::Table;
use crate::api::Counter;
use crate::context::Context;
use crate::limits::Footprint;
use crate::message::{Age, Asker, Commitment, Contest, Outcome, Prepare};
use crate::timing::FUTURE_SLACK;

#[derive(Default)]
pub struct Desk {
    pub table: Table,
    borrowed: Borrowed,
    machine: Machine,
    /// By the second runs of referrals.
    burnt_this_turn: u64,
    floor: Time,
    closed: Time,
    deployment: CatalogVersion,
    pending: HashMap<AttemptId, Pending>,
    /// Attempts decided in the log, but not yet in the ledger.
    deciding: HashSet<AttemptId>,
    /// Receipts that a Yes would create, and that the archive does not have yet.
    receipts: HashSet<ReceiptKey>,
    room: Room,
    /// Prepares waiting for younger holders, each with the end of its patience.
    waiting: BTreeMap<Age, (Prepare, Moment)>,
    /// Commits whose identifiers have yet to pass, with whoever wants to hear of each.
    early: BTreeMap<(Time, AttemptId), (Commitment, Option<Asker>)>,
    /// The lowest and highest times that readers want the floor to reach.
    floor_wanted: Option<(Time, Time)>,
    /// Raisings of the floor that are in the log, but not yet in the ledger.
    floors_in_flight: u32,
    /// Since this leader could last tell the time.
    votes_without_time: usize,
    /// Not yet proposed to the log.
    rulings: Vec<Ruling>,
}

impl Desk {
    pub fn new(ledger: &Ledger) -> Self {
        let (floor, closed) = (ledger.floor(), ledger.closed());
        let mut desk = Self { floor, closed, borrowed: Borrowed::new(floor), ..Self::default() };
        desk.deployment = ledger.deployment();
        ledger.pending().values().for_each(|pending| desk.hold(pending.clone()));
        desk
    }

    pub fn is_clear(&self) -> bool {
        self.table.is_empty()
            && self.pending.is_empty()
            && self.deciding.is_empty()
            && self.receipts.is_empty()
            && self.room.is_clear()
    }

    pub fn end_turn(&mut self) {
        self.burnt_this_turn = 0;
    }

    pub fn rulings(&self) -> &[Ruling] {
        &self.rulings
    }

    pub fn take_rulings(&mut self) -> Vec<Ruling> {
        std::mem::take(&mut self.rulings)
    }

    /// Whether the log already has, or rules out, a vote on an attempt that the ledger lacks.
    fn has_ruled(&self, attempt: AttemptId) -> bool {
        attempt.time < self.closed
            || self.pending.contains_key(&attempt)
            || self.deciding.contains(&attempt)
    }

    /// For an attempt that has no standing in the ledger.
    pub fn handle_prepare(
        &mut self,
        prepare: Prepare,
        books: &mut Books<impl Archive>,
        cx: &mut Context,
    ) -> StoreResult<()> {
        if let Some((waiter, _)) = self.waiting.get(&prepare.age)
            && waiter.attempt >= prepare.attempt
        {
            return Ok(());
        }
        // A transaction has one live attempt, so an earlier one that still waits was aborted.
        self.stop_waiting(prepare.age);
        let patience = if prepare.referral.is_some() {
            cx.timing.decider_patience
        } else {
            cx.timing.prepare_patience
        };
        self.judge(prepare, cx.now + patience, books, cx)
    }

    fn judge(
        &mut self,
        prepare: Prepare,
        patience: Moment,
        books: &mut Books<impl Archive>,
        cx: &mut Context,
    ) -> StoreResult<()> {
        if self.has_ruled(prepare.attempt) {
            self.cancel_reservations(&prepare);
            return Ok(());
        }
        if prepare.referral.is_some() {
            return self.judge_referral(prepare, patience, books, cx);
        }
        let (access, contested) = self.judge_claims(&prepare, &prepare.claims, books, cx)?;
        if access <= Access::Wait
            && let Some(reached) = self.mistiming(&prepare, cx)
        {
            self.vote_mistimed(&prepare, reached, cx);
            return Ok(());
        }
        match (access, contested) {
            (Access::Granted, _) => self.vote_yes(prepare, cx),
            // Any add that it waited for would leave it stale, and it has better ways to try.
            (Access::Wait, contested)
                if prepare.insist || !contested.iter().any(|c| c.mode.needs_exact_value()) =>
            {
                self.wait(prepare, contested, patience, cx);
            }
            (_, contested) => self.vote_no(&prepare, contested, cx),
        }
        Ok(())
    }

    /// The worst that the request or any of `claims` meets, and the objects that are in the way.
    fn judge_claims(
        &mut self,
        prepare: &Prepare,
        claims: &[Claim],
        books: &mut Books<impl Archive>,
        cx: &mut Context,
    ) -> StoreResult<(Access, Vec<Contest>)> {
        let (mut access, mut contested) = (self.judge_request(prepare, books, cx)?, Vec::new());
        if !self.room.admits(claims, books.ledger.mailbag(), cx.letters_max) {
            cx.count(Counter::LettersTurnedAway);
            access = access.max(Access::Denied);
        }
        if names_an_object_twice(claims) {
            access = access.max(Access::Denied);
        }
        for claim in claims {
            let claim_access = self.table.judge(claim, Claimant::of(claim, prepare), books, cx)?;
            if claim_access != Access::Granted {
                let must_queue =
                    claim_access == Access::Stale || self.table.meets_exact_read(claim);
                contested.push(Contest::over(claim, must_queue));
            }
            access = access.max(claim_access);
        }
        Ok((access, contested))
    }

    /// Judges all but the claims: a request is settled once, and its time must be believable.
    fn judge_request(
        &mut self,
        prepare: &Prepare,
        books: &mut Books<impl Archive>,
        cx: &Context,
    ) -> StoreResult<Access> {
        let fresh = cx.fresh_time();
        self.votes_without_time = fresh.map_or(self.votes_without_time + 1, |_| 0);
        let is_unbelievable = match fresh {
            Some(fresh) => prepare.attempt.time > fresh + FUTURE_SLACK,
            None => self.votes_without_time > cx.limits.votes_without_time,
        };
        let may_be_repeat = match &prepare.receipt {
            Some((key, record)) => {
                self.receipts.contains(key)
                    || books.archive.receipt(*key)?.is_some()
                    // A delivery needs no receipt, since it destroys its letter.
 || (!record.call.object.is_letter() && self.may_have_outlived_its_receipt(prepare.age, books.ledger, cx))
            }
            None => false,
        };
        let is_superseded = prepare.receipt.is_some() && prepare.deployment < self.deployment;
        Ok(if is_unbelievable || may_be_repeat || is_superseded {
            Access::Denied
        } else {
            Access::Granted
        })
    }

    /// By its age, since its time may be from a first stop that it was long in reaching.
    fn may_have_outlived_its_receipt(&self, age: Age, ledger: &Ledger, cx: &Context) -> bool {
        ledger.expired_before() > Time(0) && age.began + retention::grace(cx) < self.floor
    }

    fn proposal(&self, prepare: &Prepare) -> Time {
        let others = prepare.referral.as_ref().map(|referral| referral.highest_proposal);
        prepare.attempt.time.max(self.floor.next()).max(others.unwrap_or_default())
    }

    fn vote_yes(&mut self, prepare: Prepare, cx: &mut Context) {
        cx.count(Counter::VotedYes);
        let proposal = self.proposal(&prepare);
        let vote = Arc::new(Vote { prepare, proposal });
        self.rulings.push(Ruling::Yes(vote.clone()));
        self.hold(Pending { vote, sealed: false, since: cx.now });
    }

    fn commit(
        &mut self,
        vote: &Vote,
        commitment: &Commitment,
        books: &mut Books<impl Archive>,
    ) -> StoreResult<()> {
        self.floor = self.floor.max(commitment.id.time);
        self.deciding.insert(vote.prepare.attempt);
        let mut appends = vote.appends_under(commitment);
        appends.try_for_each(|claim| self.table.commit(claim, commitment.id, books))
    }

    fn hold(&mut self, pending: Pending) {
        let prepare = &pending.vote.prepare;
        self.table.take(prepare);
        self.receipts.extend(prepare.receipt.as_ref().map(|(key, _)| *key));
        self.room.promise(prepare.attempt, &prepare.claims);
        self.pending.insert(prepare.attempt, pending);
    }

    fn vote_no(&mut self, prepare: &Prepare, contested: Vec<Contest>, cx: &mut Context) {
        cx.count(Counter::VotedNo);
        self.stand_down(prepare);
        if prepare.insist {
            self.reserve(prepare.age, &contested, cx);
        }
        self.abort(prepare.attempt, Some(prepare.coordinator), contested);
    }

    fn abort(&mut self, attempt: AttemptId, asker: Option<Asker>, contested: Vec<Contest>) {
        if let Some(Pending { vote, .. }) = self.pending.remove(&attempt) {
            let prepare = &vote.prepare;
            self.table.release(prepare);
            if let Some((key, _)) = &prepare.receipt {
                self.receipts.remove(key);
            }
        }
        self.deciding.insert(attempt);
        self.rulings.push(Ruling::Abort { attempt, asker, contested });
    }

    /// Makes sure that an attempt with no vote here never gets a Yes.
    fn fence(&mut self, attempt: AttemptId, asker: Option<Asker>) {
        if !self.has_ruled(attempt) {
            let waiter = self.waiting.iter().find(|(_, (waiter, _))| waiter.attempt == attempt);
            if let Some((&age, _)) = waiter {
                self.stop_waiting(age);
            }
            self.abort(attempt, asker, Vec::new());
        }
    }

    /// For an attempt that the ledger has not decided.
    pub fn handle_outcome(
        &mut self,
        attempt: AttemptId,
        outcome: Outcome,
        asker: Option<Asker>,
        books: &mut Books<impl Archive>,
        cx: &mut Context,
    ) -> StoreResult<()> {
        match (outcome, self.pending.contains_key(&attempt)) {
            (Outcome::Aborted, true) => self.abort(attempt, None, Vec::new()),
            (Outcome::Aborted, false) => self.fence(attempt, None),
            (Outcome::Committed(_), false) => {}
            (Outcome::Committed(commitment), true) if self.is_early(attempt, &commitment, cx) => {
                cx.count(Counter::CommitAwaitedItsTime);
                self.early.insert((commitment.id.time, attempt), (commitment, asker));
            }
            (Outcome::Committed(commitment), true) => {
                let Pending { vote, .. } = self.pending.remove(&attempt).expect("just seen");
                self.commit(&vote, &commitment, books)?;
                self.table.release(&vote.prepare);
                self.rulings.push(Ruling::Commit { attempt, commitment, asker });
            }
        }
        Ok(())
    }

    /// For an attempt that the ledger has neither decided nor sealed.
    pub fn handle_withdraw(&mut self, attempt: AttemptId, asker: Asker) {
        match self.pending.get(&attempt) {
            Some(Pending { sealed: true, .. }) => {}
            Some(_) => self.abort(attempt, Some(asker), Vec::new()),
            None => self.fence(attempt, Some(asker)),
        }
    }

    /// For an attempt that the ledger has neither decided nor sealed.
    pub fn handle_inquiry(&mut self, attempt: AttemptId, asker: Asker, cx: &mut Context) {
        match self.pending.get_mut(&attempt) {
            Some(pending) if pending.vote.prepare.is_bookmark => {
                cx.count(Counter::BookmarkInquired);
                self.abort(attempt, Some(asker), Vec::new());
            }
            Some(pending) => {
                cx.count(Counter::Sealed);
                pending.sealed = true;
                self.rulings.push(Ruling::Seal { attempt, asker });
            }
            None => self.fence(attempt, Some(asker)),
        }
    }

    /// The ledger has caught up with one of our rulings, which resolved `vote`.
    pub fn handle_applied(&mut self, ruling: &Ruling, vote: Option<&Vote>) {
        if let Some(vote) = vote {
            self.room.settle(vote.prepare.attempt);
        }
        if let Ruling::Floor(_) = ruling {
            self.floors_in_flight = self.floors_in_flight.saturating_sub(1);
        }
        if let Ruling::Abort { attempt, .. } | Ruling::Mistimed { attempt, .. } = ruling {
            self.deciding.remove(attempt);
        }
        if let (Some(commitment), Some(vote)) = (ruling.commitment(), vote) {
            self.deciding.remove(&vote.prepare.attempt);
            vote.appends_under(commitment).for_each(|claim| self.table.applied(claim));
            if let Some(key) = vote.receipt_key() {
                self.receipts.remove(&key);
            }
        }
    }

    pub fn vote(&self, attempt: AttemptId) -> Option<&Vote> {
        self.pending.get(&attempt).map(|pending| &*pending.vote)
    }

    /// In no particular order.
    pub fn holders(&self) -> impl Iterator<Item = &Prepare> {
        self.pending.values().map(|pending| &pending.vote.prepare)
    }

    /// A resend that no longer fits its program is about to be rejected. Its first send may still
    /// be on its way with the older version, and must not commit afterwards.
    pub fn require_deployment(&mut self, deployment: CatalogVersion) {
        if deployment > self.deployment {
            self.deployment = deployment;
            self.rulings.push(Ruling::RequireDeployment(deployment));
        }
    }

    pub fn is_creating_receipt(&self, key: ReceiptKey) -> bool {
        self.receipts.contains(&key)
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && !self.table.has_reservations()
    }

    /// The floor goes first, since the age of a request is judged by it.
    pub fn age_receipts(&mut self, aging: Aging, passed: Time) {
        self.log_floor(passed);
        self.rulings.push(Ruling::Age(aging));
    }

    pub fn close_old_attempts(&mut self, before: Time) {
        if before > self.closed {
            self.closed = before;
            self.borrowed.forget(before);
            self.rulings.push(Ruling::Close(before));
        }
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.extend([
            ("leader's votes", self.pending.len()),
            ("leader's outcomes", self.deciding.len()),
            ("leader's receipts", self.receipts.len()),
            ("waiting prepares", self.waiting.len()),
            ("rulings", self.rulings.len()),
        ]);
        self.table.measure(footprint);
        self.borrowed.measure(footprint);
        footprint.insert("early commits", self.early.len());
        self.room.measure(footprint);
    }
}

/// No program does. Each claim is judged alone, so two could fit that cannot both be applied.
fn names_an_object_twice(claims: &[Claim]) -> bool {
    let mut objects: SmallVec<[_; 8]> = claims.iter().map(|claim| &claim.object).collect();
    objects.sort_unstable();
    objects.windows(2).any(|pair| pair[0] == pair[1])
}
