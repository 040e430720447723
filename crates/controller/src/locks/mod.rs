//! Where a leader judges: the state machine, plus every command it has made since, committed or not.
//!
//! A lock manager lives for one spell of leadership, and starts only when the state machine has applied all that
//! the leader inherited. Nothing on it is ever told to anyone as a fact. What it rules goes into the log,
//! and is reported from the state machine if it commits. So a deposed leader's lock manager does no harm.

mod anticipation;
mod chains;
mod closed_timestamp;
mod dating;
mod demand;
mod deployments;
mod escrow;
mod holders;
mod holds;
mod leases;
mod ownership;
mod recent_reads;
mod reservations;
mod room;
mod stances;
mod table;
mod uses;

use std::collections::BTreeSet;

use foldhash::HashSet;
use hopwire_directory::CatalogVersion;
use hopwire_model::{
    AttemptId, ControllerId, HistoryId, HistoryStore, Moment, ObjectId, ReceiptKey, Record,
    StoreResult, Time, Upkeep,
};
use hopwire_protocol::{
    Counter, NewReceipt, Objection, Origin, Outcome, Part, Prepare, Reason, ReplyTo,
};
use hopwire_slots::Table as Slots;
use hopwire_task::timing::FUTURE_SLACK;
use hopwire_task::{Footprint, Outputs, View};
use smallvec::SmallVec;

use self::chains::{Chains, Overlay, Written};
use self::closed_timestamp::WantedClosings;
use self::holds::Mode;
use self::leases::Leases;
use self::ownership::Ownership;
use self::reservations::Reservations;
use self::room::Room;
use self::table::{RowId, Table};
use self::uses::{AppendRows, Use, Uses};
use crate::state::{
    Aging, Append, BodyWriter, Command, Committed, Pending, Promised, Stance, StateMachine, Vote,
};

pub struct LockManager {
    controller: ControllerId,
    ownership: Ownership,
    pub table: Table,
    reservations: Reservations,
    pub leases: Leases,
    closed_timestamp: Time,
    /// No commit of an earlier leader is later.
    inherited_through: Time,
    vote_cutoff: Time,
    deployment: CatalogVersion,
    pending: Slots<AttemptId, Held>,
    chains: Chains,
    /// Attempts decided in the log, but not yet in the state machine. A commit keeps the rows
    /// that it has changed.
    deciding: Slots<AttemptId, AppendRows>,
    /// Objects that a program was waiting for, and whose writers have finished.
    freed: Vec<ObjectId>,
    /// Receipts that a Yes would create, and that the archive does not have yet.
    receipts: Slots<ReceiptKey, ()>,
    room: Room,
    /// Commits whose identifiers have yet to pass.
    early: BTreeSet<(HistoryId, AttemptId)>,
    closings_wanted: WantedClosings,
    /// Commands that close a timestamp and are in the log, but not yet in the state machine.
    closings_in_flight: u32,
    /// Since this leader could last tell the time.
    votes_without_time: usize,
    /// Not yet proposed to the log.
    commands: Vec<Command>,
    writer: BodyWriter,
}

/// A Yes that has no outcome in the log.
struct Held {
    vote: Vote,
    stance: Stance,
    /// One for each object, in order of row.
    holds: SmallVec<[(RowId, Mode); 3]>,
    append_rows: AppendRows,
    /// Of what it has read above the closed timestamp, in order.
    recent_rows: Box<[RowId]>,
    /// A later deployment has been heard of since.
    is_superseded: bool,
}

impl LockManager {
    pub fn new(controller: ControllerId, state: &StateMachine, view: &View) -> StoreResult<Self> {
        let mut locks = Self {
            controller,
            ownership: Ownership::new(*state.lineage()),
            table: Table::default(),
            reservations: Reservations::default(),
            leases: Leases::inherit(state.leases(), view),
            closed_timestamp: state.closed_timestamp(),
            inherited_through: state.closed_timestamp(),
            vote_cutoff: state.vote_cutoff(),
            deployment: state.deployment(),
            pending: Slots::default(),
            chains: Chains::default(),
            deciding: Slots::default(),
            freed: Vec::new(),
            receipts: Slots::default(),
            room: Room::default(),
            early: BTreeSet::new(),
            closings_wanted: WantedClosings::default(),
            closings_in_flight: 0,
            votes_without_time: 0,
            commands: Vec::new(),
            writer: BodyWriter::default(),
        };
        for (_, Pending { vote, stance, .. }) in state.pending().in_order() {
            let claims = vote.claims()?;
            for part in vote.parts() {
                let appends: StoreResult<Vec<_>> = part.appends().map(Append::claim).collect();
                locks.room.promise(vote.attempt, &appends?);
            }
            let (uses, append_rows) =
                Uses::pin(claims.iter().map(|(place, claim)| (*place, claim)), &mut locks.table);
            let holds = locks.take_holds(uses, &append_rows, vote.origin);
            locks.note_if_batch(vote, None);
            let (vote, stance, recent_rows) = (vote.clone(), *stance, Box::default());
            locks.keep(Held {
                vote,
                stance,
                holds,
                append_rows,
                recent_rows,
                is_superseded: false,
            });
        }
        locks.mark_superseded();
        locks.close_inherited_cuts();
        Ok(locks)
    }

    pub fn is_clear(&self) -> bool {
        self.table.len() == 0
            && self.pending.is_empty()
            && self.deciding.is_empty()
            && self.receipts.is_empty()
            && self.room.is_clear()
    }

    pub fn log_upkeep(&mut self, upkeep: Upkeep) {
        self.commands.push(Command::Upkeep(upkeep));
    }

    pub fn log_delivered(&mut self, letter: ObjectId) {
        self.commands.push(Command::Delivered(letter));
    }

    pub fn take_commands(&mut self) -> Vec<Command> {
        match self.commands.len() {
            0 => Vec::new(),
            count => {
                std::mem::replace(&mut self.commands, Vec::with_capacity(2 * count.min(1_024)))
            }
        }
    }

    /// Whether the log already has, or rules out, a vote on an attempt that the state machine lacks.
    fn has_ruled(&self, attempt: AttemptId) -> bool {
        attempt.time < self.vote_cutoff
            || self.pending.contains_key(&attempt)
            || self.deciding.contains_key(&attempt)
    }

    /// For an attempt that has no status in the state machine. The vote is cast at once.
    pub fn handle_prepare(
        &mut self,
        prepare: &Prepare,
        committed: &mut Committed<impl HistoryStore>,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        let attempt = prepare.attempt;
        if self.has_ruled(attempt) || self.vote_if_misrouted(prepare, out) {
            return Ok(());
        }
        if !self.may_follow(prepare, committed.state) {
            out.count(Counter::VotedNo);
            self.abort(attempt, Some(prepare.coordinator), Vec::new());
            return Ok(());
        }
        self.require_deployment(prepare.deployment().max(view.deployment_in_force()));
        let claims =
            prepare.parts.iter().flat_map(|part| part.claims.iter().map(|it| (part.place, it)));
        let (uses, append_rows) = Uses::pin(claims, &mut self.table);
        let objections = self.judge(prepare, &uses, committed, view, out)?;
        let fresh = view.fresh_time();
        self.votes_without_time = fresh.map_or(self.votes_without_time + 1, |_| 0);
        let is_unbelievable = match fresh {
            Some(fresh) => attempt.time > fresh + FUTURE_SLACK,
            None => self.votes_without_time > view.limits.votes_without_time,
        };
        let proposal = self.proposal(prepare);
        if is_unbelievable || !objections.is_empty() {
            out.count(Counter::VotedNo);
            self.room.settle(attempt);
            uses.unpin(&mut self.table);
            self.abort(attempt, Some(prepare.coordinator), objections);
        } else if let Some(reached) = dating::mistiming(prepare, proposal, view) {
            self.room.settle(attempt);
            uses.unpin(&mut self.table);
            self.vote_mistimed(prepare, reached, out);
        } else {
            out.count(Counter::VotedYes);
            self.leases.note_reads(prepare, view);
            let written = prepare.lane().map(|_| self.written_by(prepare, &uses, committed));
            let written = written.transpose()?;
            let holds = self.take_holds(uses, &append_rows, prepare.origin);
            let vote = Vote::new(prepare, proposal, &mut self.writer);
            self.note_if_batch(&vote, written);
            self.commands.push(Command::Yes(vote.clone()));
            let recent_rows = self.hold_recent_reads(prepare);
            self.keep(Held {
                vote,
                stance: Stance::Open,
                holds,
                append_rows,
                recent_rows,
                is_superseded: false,
            });
        }
        Ok(())
    }

    /// Promises its letters their room, since each transaction must reckon with those before it.
    fn judge(
        &mut self,
        prepare: &Prepare,
        uses: &Uses,
        committed: &mut Committed<impl HistoryStore>,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<Vec<Objection>> {
        // This comes first, since a conflict would send the writer to a lane, where it cannot wait.
        let mut objections = self.recall_for(prepare, view, out);
        if !objections.is_empty() {
            return Ok(objections);
        }
        for used in uses.iter() {
            if !self.admits_use(used, prepare, committed, view)? {
                let reason = Reason::Conflict(self.table.object(used.row()).clone());
                objections.push(Objection { place: used.place(), reason });
            }
        }
        let mut keys = HashSet::default();
        for part in &prepare.parts {
            for read in &part.recent_reads {
                if !self.admits_recent_read(read, prepare, committed)? {
                    let reason = Reason::Conflict(read.object.clone());
                    objections.push(Objection { place: part.place, reason });
                }
            }
            let key = part.receipt.as_ref().map(|receipt| receipt.key);
            let is_twin = prepare.parts.len() > 1 && key.is_some_and(|key| !keys.insert(key));
            match self.refusal(part, is_twin, prepare, committed, view, out)? {
                Some(reason) => objections.push(Objection { place: part.place, reason }),
                None => self.room.promise(prepare.attempt, &part.claims),
            }
        }
        Ok(objections)
    }

    /// Whether what was read is still true, and nobody holds or has reserved anything in its way.
    fn admits_use(
        &mut self,
        used: Use,
        prepare: &Prepare,
        committed: &mut Committed<impl HistoryStore>,
        view: &View,
    ) -> StoreResult<bool> {
        let promised = self.table.promised(used.row());
        let (object, row) = (self.table.object(used.row()), &self.table[used.row()]);
        let reserved = self.reservations.barring(object, prepare.lane());
        let has_room_with = |promised| {
            !used.appends()
                || committed.state.appends().has_room(object, promised, view.limits.backlog_bytes)
        };
        let has_room = has_room_with(promised);
        let ahead = prepare.origin.ahead().filter(|_| !row.holds.is_empty());
        // The batches ahead commit first, so their appends wait for none of its own.
        let has_room_alone =
            ahead.is_some() && has_room_with(Promised { to_object: 0, ..promised });
        let is_too_early = used.appends()
            && row.recent_readers.bar_append_at(self.proposal(prepare), used.writes());
        let is_open = row.superseded == 0 && !is_too_early;
        let (holds, latest) = self.table.load(used.row(), committed)?;
        // What another lane has reserved is shared only with a batch that needs nothing of those ahead.
        if ahead.is_none() || reserved.is_some() {
            let is_valid = is_open && has_room && used.is_valid(latest);
            return Ok(is_valid && holds.admit(&used.mode(), reserved.as_ref(), latest));
        }
        let Overlay { modes, version, .. } =
            self.chains.overlay(ahead, &self.pending, (used.row(), latest));
        Ok(is_open
            && (has_room || has_room_alone && modes.len() == holds.count())
            && used.is_valid(&version)
            && holds.admit_without(&modes, &used.mode(), &version))
    }

    /// What speaks against the request itself. It is settled once, and not by a version of its
    /// program that has been shut out. It `is_twin` if an earlier part of its batch has its key.
    fn refusal(
        &self,
        part: &Part,
        is_twin: bool,
        prepare: &Prepare,
        committed: &mut Committed<impl HistoryStore>,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<Option<Reason>> {
        if part.deployment < self.deployment {
            return Ok(Some(Reason::Refused));
        }
        if let Some(receipt @ NewReceipt { key, record, .. }) = part.receipt.as_deref() {
            let is_taken = is_twin
                || self.receipts.contains_key(key)
                || self.reservations.bars_key(*key, prepare.lane())
                || committed.archive.has_receipt(*key)?;
            // A lane takes a No that names no object for a lack of room.
            if is_taken && prepare.lane().is_some() {
                return Ok(Some(Reason::Conflict(record.call.object.clone())));
            } else if is_taken {
                return Ok(Some(Reason::Refused));
            } else if self.may_have_outlived_its_receipt(receipt, committed.state, view) {
                return Ok(Some(Reason::TooOld));
            }
        }
        // Only a first run is turned away sooner, and a lane's may store elsewhere than that did.
        if part.stores() && view.has_full_disk(self.controller) {
            return Ok(Some(Reason::DiskFull(self.controller)));
        }
        // Its next run is turned away, and told why.
        if view.is_over_disk_share(self.controller, &part.payer) && part.stores() {
            return Ok(Some(Reason::Refused));
        }
        if !self.room.admits(part, committed.state.outbox(), view.limits.letters) {
            out.count(Counter::LettersTurnedAway);
            return Ok(Some(Reason::Refused));
        }
        Ok(None)
    }

    /// A delivery needs no receipt, since it destroys its letter.
    fn may_have_outlived_its_receipt(
        &self,
        request: &NewReceipt,
        state: &StateMachine,
        view: &View,
    ) -> bool {
        let age = self.closed_timestamp.since(request.sent.after);
        state.retention().may_have_forgotten(request.sent, age, view)
            && !request.record.call.is_delivery()
    }

    fn proposal(&self, prepare: &Prepare) -> Time {
        prepare.attempt.time.max(self.closed_timestamp.next())
    }

    /// Each hold pins its row, and so does each append.
    fn take_holds(
        &mut self,
        uses: Uses,
        append_rows: &AppendRows,
        origin: Origin,
    ) -> SmallVec<[(RowId, Mode); 3]> {
        let mut holds = SmallVec::with_capacity(uses.iter().count());
        for used in uses.iter() {
            let (id, mode) = (used.row(), used.mode());
            self.table.pin_again(id);
            self.table[id].holds.take(&mode, origin.ahead().is_some());
            if let Origin::Lane(lane) | Origin::LaneBehind(lane, _) = origin {
                self.reservations.spend(self.table.object(id), lane, &mode);
            }
            holds.push((id, mode));
        }
        append_rows.iter().for_each(|&id| self.table.pin_append(id));
        uses.unpin(&mut self.table);
        holds
    }

    fn note_if_batch(&mut self, vote: &Vote, written: Option<Written>) {
        if let Origin::Lane(_) | Origin::LaneBehind(..) = vote.origin {
            vote.lane().inspect(|&lane| self.reservations.note_batch(lane, vote.attempt));
            self.chains.add(vote, written);
        }
    }

    fn keep(&mut self, held: Held) {
        let vote = &held.vote;
        vote.receipt_keys().for_each(|key| _ = self.receipts.insert(key, ()));
        self.pending.insert(vote.attempt, held);
    }

    fn release(&mut self, held: &Held) {
        self.release_recent_reads(&held.recent_rows);
        for (id, mode) in &held.holds {
            let row = &mut self.table[*id];
            row.superseded -= u32::from(held.is_superseded);
            row.holds.release(mode);
            if std::mem::take(&mut row.is_awaited) {
                self.freed.push(self.table.object(*id).clone());
            }
            self.reservations.stir_object(self.table.object(*id));
            self.table.unpin(*id);
        }
    }

    fn release_keys(&mut self, vote: &Vote) {
        for key in vote.receipt_keys() {
            self.receipts.remove(&key);
            self.reservations.stir_key(key);
        }
    }

    /// For an object that has a writer. [`Self::pop_freed`] will say when that has finished.
    pub fn await_writer(&mut self, object: &ObjectId) {
        if let Some(id) = self.table.find(object) {
            self.table[id].is_awaited = true;
        }
    }

    pub fn pop_freed(&mut self) -> Option<ObjectId> {
        self.freed.pop()
    }

    /// Does nothing unless the attempt is pending. Its keys are held until the archive has them.
    fn commit(
        &mut self,
        attempt: AttemptId,
        id: HistoryId,
        closing: Option<(Box<Record>, ReplyTo)>,
        committed: &mut Committed<impl HistoryStore>,
    ) -> StoreResult<()> {
        let Some(held) = self.pending.remove(&attempt) else { return Ok(()) };
        self.closed_timestamp = self.closed_timestamp.max(id.time);
        for (append, &row) in held.vote.appends().zip(&held.append_rows) {
            let claim = append.claim_on(self.table.object(row))?;
            let (_, latest) = self.table.load(row, committed)?;
            *latest = claim.applied_to(latest);
            self.table[row].commits.note(id.time);
        }
        self.leases.note_commit(&held.vote, id.time);
        self.release(&held);
        self.deciding.insert(attempt, held.append_rows);
        self.commands.push(Command::Commit { attempt, id, closing });
        Ok(())
    }

    fn abort(&mut self, attempt: AttemptId, asker: Option<ReplyTo>, objections: Vec<Objection>) {
        self.abort_followers(attempt);
        if let Some(held) = self.pending.remove(&attempt) {
            self.release(&held);
            held.append_rows.iter().for_each(|&row| self.table.unpin_append(row));
            self.release_keys(&held.vote);
        }
        self.deciding.insert(attempt, AppendRows::new());
        self.commands.push(Command::Abort { attempt, asker, objections });
    }

    /// Makes sure that an attempt with no vote here never gets a Yes.
    fn fence(&mut self, attempt: AttemptId, asker: Option<ReplyTo>) {
        if !self.has_ruled(attempt) {
            self.abort(attempt, asker, Vec::new());
        }
    }

    /// For an attempt that the state machine has not decided.
    pub fn handle_outcome(
        &mut self,
        attempt: AttemptId,
        outcome: Outcome,
        committed: &mut Committed<impl HistoryStore>,
        view: &View,
        out: &mut Outputs,
    ) -> StoreResult<()> {
        match outcome {
            Outcome::Aborted if self.pending.contains_key(&attempt) => {
                self.abort(attempt, None, Vec::new())
            }
            Outcome::Aborted => self.fence(attempt, None),
            Outcome::Committed(id) if self.is_early(attempt, id, view) => {
                out.count(Counter::CommitAwaitedItsTime);
                self.early.insert((id, attempt));
            }
            Outcome::Committed(id) => self.commit_in_order(attempt, id, committed)?,
        }
        Ok(())
    }

    /// A snapshot transaction has no other participant, so its proposal is its identifier.
    pub fn commit_snapshot(
        &mut self,
        attempt: AttemptId,
        record: Box<Record>,
        asker: ReplyTo,
        committed: &mut Committed<impl HistoryStore>,
    ) -> StoreResult<()> {
        let Some(vote) = self.vote(attempt) else { return Ok(()) };
        self.commit(attempt, attempt.committed_at(vote.proposal), Some((record, asker)), committed)
    }

    /// The state machine has caught up with one of our commands, which resolved `vote`.
    pub fn handle_applied(&mut self, command: &Command, vote: Option<&Vote>) {
        if let Some(vote) = vote {
            self.room.settle(vote.attempt);
        }
        if let Command::CloseTimestamp(_) = command {
            self.closings_in_flight = self.closings_in_flight.saturating_sub(1);
        }
        if let Command::Abort { attempt, .. }
        | Command::Mistimed { attempt, .. }
        | Command::Misrouted { attempt, .. } = command
        {
            self.deciding.remove(attempt);
        }
        if let (Command::Commit { attempt, .. }, Some(vote)) = (command, vote) {
            for row in self.deciding.remove(attempt).into_iter().flatten() {
                self.table[row].commits.unapplied -= 1;
                self.table.unpin_append(row);
            }
            self.release_keys(vote);
        }
    }

    pub fn vote(&self, attempt: AttemptId) -> Option<&Vote> {
        self.pending.get(&attempt).map(|held| &held.vote)
    }

    pub fn is_creating_receipt(&self, key: ReceiptKey) -> bool {
        self.receipts.contains_key(&key)
    }

    pub fn tick(&mut self, now: Moment) {
        self.reservations.expire(now);
    }

    /// At every `forget_every`.
    pub fn forget(&mut self, view: &View) {
        self.leases.forget(view);
        self.pending.values_mut().for_each(|held| held.vote.age());
        self.pending.shrink();
        self.deciding.shrink();
        self.receipts.shrink();
        self.table.rows.shrink();
    }

    pub fn is_idle(&self) -> bool {
        self.reservations.is_empty()
    }

    /// The closed timestamp goes first, since the age of a request is judged by it.
    pub fn age_receipts(&mut self, aging: Aging, passed: Time) {
        self.log_closing(passed);
        self.commands.push(Command::Age(aging));
    }

    pub fn cut_off_votes(&mut self, before: Time) {
        if before > self.vote_cutoff {
            self.vote_cutoff = before;
            self.commands.push(Command::CutOffVotes(before));
        }
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.extend([
            ("leader's votes", self.pending.len()),
            ("leader's batches", self.chains.len()),
            ("leader's outcomes", self.deciding.len()),
            ("leader's receipts", self.receipts.len()),
            ("objects in play", self.table.len()),
            ("commands", self.commands.len()),
        ]);
        self.reservations.measure(footprint);
        self.leases.measure(footprint);
        footprint.insert("early commits", self.early.len());
        self.room.measure(footprint);
    }
}
