//! Granting, renewing and recalling read leases, by the whole log.
//!
//! Three rules keep a lease true. None is granted while an append to its object is pending. No
//! append gets a Yes until the lease has been recalled, so no renewal can pass it. And none gets one
//! with a proposal at or below the lease's end. The rest is policy: what is worth leasing, and how
//! long an object is left free for its writers.

use std::time::Duration;

use hopwire_directory::Switch;
use hopwire_model::{
    ControllerId, HistoryStore, Moment, ObjectId, RequestKey, Seq, StoreResult, Time,
};
use hopwire_protocol::{Counter, LeaseTable, Objection, Prepare, Reason, Recall, Standing};
use hopwire_slots::Table;
use hopwire_task::{Footprint, Outputs, View};

use super::LockManager;
use super::demand::Demand;
use crate::state::{Command, Committed, LeaseCommand, Vote};

/// Of one transaction's reads, so that a wide one costs no more to count than to judge.
const READS_COUNTED_MAX: usize = 64;
/// An object that more want to write during one recall is no longer rarely written.
const WRITERS_MAX: usize = 4;
/// Two polls. That is the most by which the time that the witnesses have said should lag.
const SAID_LAGS_BY: Duration = Duration::from_millis(500);
/// A reader may wait in one at each of its hops.
const QUEUES_PER_RUN: u32 = 8;

pub struct Leases {
    /// Of those that are being renewed.
    end: Time,
    rows: Table<ObjectId, Row>,
    demand: Demand,
    /// Read often enough, each with its reads a second.
    candidates: Vec<(ObjectId, f64)>,
    renew_at: Moment,
    /// A recalled object has been appended to since they were last looked at.
    is_stirred: bool,
}

struct Row {
    standing: Standing,
    /// The time of the leased version's identifier.
    since: Time,
    bytes: usize,
    reads_per_second: f64,
    /// While it is renewed: unless it is read again. After that: unless its writers come sooner.
    kept_until: Moment,
    /// Each request that would append, and whether it has.
    writers: Vec<(RequestKey, bool)>,
    /// The time of the last of those appends.
    appended: Option<Time>,
}

impl Leases {
    pub fn inherit(table: &LeaseTable, view: &View) -> Self {
        let rows = table.leases.iter().map(|(object, lease)| {
            let bytes = lease.version.state.as_ref().map_or(0, |state| state.plain.len());
            let row = Row { standing: lease.standing, ..Row::new(lease.since, bytes, 0.0, view) };
            (object.clone(), row)
        });
        let (demand, candidates, renew_at, is_stirred) = Default::default();
        Self { end: table.end, rows: rows.collect(), demand, candidates, renew_at, is_stirred }
    }

    /// For a prepare that is about to get a Yes. A read of the addressed object does not count,
    /// since its owner would vote all the same.
    pub fn note_reads(&mut self, prepare: &Prepare, view: &View) {
        let Some(part) = prepare.parts.first().filter(|_| prepare.sample > 0) else { return };
        let addressed = part.receipt.as_ref().map(|receipt| &receipt.record.call.object);
        let reads = part.claims.iter().filter(|claim| !claim.appends()).map(|claim| &claim.object);
        for object in reads.filter(|&object| Some(object) != addressed).take(READS_COUNTED_MAX) {
            let rate = self.demand.note_reads(object, &part.payer.caller, prepare.sample, view);
            match self.rows.get_mut(object) {
                Some(row) if row.standing == Standing::Renewed => {
                    row.kept_until = view.now + view.timing.lease.unread_for;
                    row.reads_per_second = rate.unwrap_or(row.reads_per_second);
                }
                Some(_) => {}
                None => self.candidates.extend(rate.map(|rate| (object.clone(), rate))),
            }
        }
    }

    pub fn note_commit(&mut self, vote: &Vote, time: Time) {
        if self.rows.is_empty() {
            return;
        }
        for part in vote.parts() {
            for append in part.appends() {
                if let Some(slot) = append.object_text().find_in(&self.rows) {
                    let row = &mut self.rows[slot];
                    row.note_writer(&part.request.as_str().into(), true);
                    (row.appended, self.is_stirred) = (row.appended.max(Some(time)), true);
                }
            }
        }
    }

    pub fn retain(&mut self, keeps: impl Fn(&ObjectId) -> bool) {
        self.rows.remove_if(|object, _| !keeps(object));
    }

    pub fn forget(&mut self, view: &View) {
        self.demand.expire(view);
    }

    pub fn has_more_to_forget(&self) -> bool {
        self.demand.len() > 0
    }

    /// A controller without leases wants no turn for them, and so may sleep.
    pub fn next_wakeup(&self) -> Option<Moment> {
        (!self.rows.is_empty()).then_some(self.renew_at)
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("leader's leases", self.rows.len());
        footprint.insert("objects whose reads are counted", self.demand.len());
    }
}

impl Row {
    fn new(since: Time, bytes: usize, reads_per_second: f64, view: &View) -> Self {
        Self {
            standing: Standing::Renewed,
            since,
            bytes,
            reads_per_second,
            kept_until: view.now + view.timing.lease.unread_for,
            writers: Vec::new(),
            appended: None,
        }
    }

    fn note_writer(&mut self, request: &RequestKey, has_appended: bool) {
        match self.writers.iter().position(|(known, _)| known == request) {
            Some(place) => self.writers[place].1 |= has_appended,
            None if self.writers.len() <= WRITERS_MAX => {
                self.writers.push((request.clone(), has_appended))
            }
            None => {}
        }
    }
}

impl LockManager {
    /// Recalls the leases of all that `prepare` appends to, and objects for each that has yet to end.
    pub(super) fn recall_for(
        &mut self,
        prepare: &Prepare,
        view: &View,
        out: &mut Outputs,
    ) -> Vec<Objection> {
        let mut objections = Vec::new();
        if self.leases.rows.is_empty() {
            return objections;
        }
        for part in &prepare.parts {
            for claim in part.claims.iter().filter(|claim| claim.appends()) {
                let end = self.recall(&claim.object, &part.request, Duration::ZERO, view, out);
                if let Some(end) = end.filter(|&end| self.proposal(prepare) <= end) {
                    out.count(Counter::AppendMetLease);
                    let reason = Reason::Leased(claim.object.clone(), end);
                    objections.push(Objection { place: part.place, reason });
                }
            }
        }
        objections
    }

    pub fn handle_recall(&mut self, recall: Recall, view: &View, out: &mut Outputs) {
        let patience = recall.patience.min(view.timing.vote_cutoff);
        self.recall(&recall.object, &recall.request, patience, view, out);
    }

    /// Returns the end of the object's lease, if it has one.
    fn recall(
        &mut self,
        object: &ObjectId,
        request: &RequestKey,
        patience: Duration,
        view: &View,
        out: &mut Outputs,
    ) -> Option<Time> {
        let row = self.leases.rows.get_mut(object)?;
        let end = row.standing.end(self.leases.end);
        if row.standing == Standing::Renewed {
            out.count(Counter::LeaseRecalled);
            (row.standing, row.kept_until) = (Standing::Recalled(end), view.now);
            self.commands.push(Command::Lease(LeaseCommand::Recall(object.clone())));
        }
        let left = view.passed_time().map_or(view.timing.lease.term, |passed| end.since(passed));
        let expected_by = view.now + left + view.timing.lease.writer_patience + patience;
        row.kept_until = row.kept_until.max(expected_by);
        row.note_writer(request, false);
        Some(end)
    }

    /// Does whatever is due. Ends go by a time that has `passed`, so that a blurred clock makes no
    /// writer wait longer.
    pub fn tend_leases(
        &mut self,
        committed: &mut Committed<impl HistoryStore>,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        let is_due = self.leases.next_wakeup().is_some_and(|at| at <= view.now);
        let is_stirred = std::mem::take(&mut self.leases.is_stirred);
        if !is_due && !is_stirred && self.leases.candidates.is_empty() {
            return Ok(());
        }
        let candidates = std::mem::take(&mut self.leases.candidates);
        self.leases.renew_at = view.now + view.timing.lease.renew_every;
        let Some(passed) = view.passed_time() else { return Ok(()) };
        for object in Vec::from_iter(self.leases.rows.in_order().into_iter().map(|it| it.0.clone()))
        {
            self.review(object, passed, committed, view, out)?;
        }
        for (object, reads_per_second) in candidates {
            self.consider(object, reads_per_second, passed, committed, view, out)?;
        }
        // A clock that has jumped must not keep writers waiting for as long.
        let end = passed.min(view.said_time() + SAID_LAGS_BY) + term(self.controller, view);
        let is_renewed = |row: &Row| row.standing == Standing::Renewed;
        // Renewals that take a whole term to commit arrive lapsed, and more would only fill the log.
        let keeps_up = self.leases.end <= committed.state.leases().end + view.timing.lease.term;
        if keeps_up && end > self.leases.end && self.leases.rows.values().any(is_renewed) {
            self.leases.end = end;
            self.commands.push(Command::Lease(LeaseCommand::Renew(end)));
        }
        Ok(())
    }

    fn review(
        &mut self,
        object: ObjectId,
        passed: Time,
        committed: &mut Committed<impl HistoryStore>,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        let row = self.leases.rows.get_mut(&object).expect("it was just listed");
        let (end, is_kept) = (row.standing.end(self.leases.end), view.now < row.kept_until);
        let is_over = match (row.standing, row.appended) {
            (Standing::Renewed, _) => {
                if !is_kept || !view.catalog().is_on(Switch::Leases) {
                    out.count(Counter::LeaseRetired);
                    (row.standing, row.kept_until) = (Standing::Retired(end), view.now);
                    self.commands.push(Command::Lease(LeaseCommand::Retire(object)));
                }
                return Ok(());
            }
            (_, None) => !is_kept && end <= passed,
            (Standing::Recalled(_), Some(appended))
                if row.writers.len() <= WRITERS_MAX
                    && is_rare(appended.since(row.since), row.reads_per_second, view) =>
            {
                let (rate, awaits_more) =
                    (row.reads_per_second, row.writers.iter().any(|it| !it.1));
                if is_kept && (awaits_more || self.has_pending_append(&object)) {
                    false
                } else if self.grant_lease(&object, appended, rate, committed, view)? {
                    out.count(Counter::LeaseResumed);
                    false
                } else {
                    true
                }
            }
            (_, Some(_)) => true,
        };
        if is_over {
            self.leases.rows.remove(&object);
            self.closed_timestamp = self.closed_timestamp.max(end);
            self.commands.push(Command::Lease(LeaseCommand::Release(object)));
        }
        Ok(())
    }

    /// An object that has only been created has never been written, however new it is.
    fn consider(
        &mut self,
        object: ObjectId,
        reads_per_second: f64,
        passed: Time,
        committed: &mut Committed<impl HistoryStore>,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        if self.leases.rows.contains_key(&object) || self.reservations.is_for_appends(&object) {
            return Ok(());
        }
        let version = committed.latest(&object)?;
        // A destroyed object's head is cold, and one with an append on its way has not been quiet.
        if version.state.is_none() || version != self.table.latest(&object, committed)? {
            return Ok(());
        }
        let Some(head) = committed.archive.head(&object)? else { return Ok(()) };
        let since = head.history_id.time;
        if (head.seq == Seq(1) || is_rare(passed.since(since), reads_per_second, view))
            && self.grant_lease(&object, since, reads_per_second, committed, view)?
        {
            out.count(Counter::LeaseGranted);
        }
        Ok(())
    }

    /// Returns whether it could.
    fn grant_lease(
        &mut self,
        object: &ObjectId,
        since: Time,
        reads_per_second: f64,
        committed: &mut Committed<impl HistoryStore>,
        view: &View,
    ) -> StoreResult<bool> {
        let Some(state) = self.table.latest(object, committed)?.state else { return Ok(false) };
        let others = self.leases.rows.iter().filter(|(other, _)| *other != object);
        let (count, bytes) = others.fold((0, 0), |sums, (_, row)| (sums.0 + 1, sums.1 + row.bytes));
        let can_grant = view.catalog().is_on(Switch::Leases)
            && self.ownership.is_open(object.key())
            && !object.is_letter()
            && count < view.limits.lease.objects
            && bytes + state.plain.len() <= view.limits.lease.bytes
            && !self.has_pending_append(object);
        if can_grant {
            let row = Row::new(since, state.plain.len(), reads_per_second, view);
            self.leases.rows.insert(object.clone(), row);
            self.commands.push(Command::Lease(LeaseCommand::Grant(object.clone())));
        }
        Ok(can_grant)
    }

    /// Adds included. It may have committed elsewhere already, at any time from its proposal on.
    fn has_pending_append(&self, object: &ObjectId) -> bool {
        let has_append = |row| self.pending.values().any(|held| held.append_rows.contains(&row));
        self.table.find(object).is_some_and(has_append)
    }
}

/// How far ahead a renewal puts the end. A writer waits for that long, and a reader's vote must come
/// before then. So it is short unless links, disks or queues make readers slow.
fn term(controller: ControllerId, view: &View) -> Duration {
    let nodes = view.placement().replicas(controller).nodes();
    let queue = nodes.map(|node| view.peers.program_wait(node, view.now)).max().unwrap_or_default();
    let longest = view.timing.lease.term;
    (2 * view.short_vote()).max(longest * 3 / 5).saturating_add(QUEUES_PER_RUN * queue).min(longest)
}

/// Whether appends that come so far apart are few enough, beside the reads, to be worth delaying.
fn is_rare(apart: Duration, reads_per_second: f64, view: &View) -> bool {
    apart >= view.timing.lease.appends_apart
        && reads_per_second * apart.as_secs_f64() >= f64::from(view.limits.lease.reads_per_append)
}
