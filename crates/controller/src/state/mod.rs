//! A controller's replicated state: a function of its committed log, the same on every replica.
//!
//! The state machine makes no judgements. The leader has made them all, and the log holds its commands.

mod anticipation;
mod appends;
mod command;
mod compression;
mod effects;
#[cfg(test)]
mod encodings;
pub mod entries;
mod fields;
mod leases;
mod lineage;
pub mod outbox;
mod outcomes;
mod peer_positions;
mod restored;
mod retention;
mod usage;
mod vote;

use bytes::Bytes;
use hopwire_directory::{CatalogVersion, SettledMark};
use hopwire_model::encoding::encode_into;
use hopwire_model::{
    AttemptId, Charge, ControllerId, HistoryId, HistoryStore, KeyRange, Moment, ObjectId,
    ReceiptKey, Record, StoreError, StoreResult, Subject, Time, Version, decode_stored,
};
use hopwire_protocol::{AttemptStatus, LeaseTable, Participants};
use hopwire_slots::Table;
use hopwire_task::Footprint;
use serde::{Deserialize, Serialize};

pub use self::anticipation::{ANTICIPATED_AT_ONCE, Batch, Ending};
use self::appends::Appends;
pub use self::appends::{Promised, SharedAppends, bytes_of_add};
pub use self::command::Command;
use self::compression::Frame;
pub use self::compression::compress_checkpoint;
pub use self::effects::{Append, BodyWriter};
use self::effects::{Bill, LoggedReceipt};
pub use self::entries::replay;
pub use self::leases::LeaseCommand;
pub use self::lineage::{Lineage, SplitCommand};
use self::outbox::{Outbox, Waiting};
use self::outcomes::{Decided, Outcomes};
pub use self::peer_positions::Witnessed;
use self::retention::Retention;
pub use self::retention::{Aging, Stopwatch};
pub use self::usage::BytesByMember;
pub use self::vote::{Pending, Stance, Vote};

#[derive(Default, Serialize, Deserialize)]
pub struct StateMachine {
    /// Every later proposal is above it, so all that is at or below it is decided or pending.
    closed_timestamp: Time,
    /// No attempt from before it will get a vote.
    vote_cutoff: Time,
    deployment: CatalogVersion,
    pending: Table<AttemptId, Pending>,
    decided: Outcomes,
    appends: Appends,
    outbox: Outbox,
    retention: Retention,
    /// By the transactions whose receipts were made here. The cluster's total is the sum over all
    /// controllers, so a split leaves all of this with the parent.
    stored: BytesByMember,
    /// By the entries and records that are here, wherever their receipts are. A split halves it.
    written: BytesByMember,
    leases: LeaseTable,
    lineage: Lineage,
    witnessed: Witnessed,
    /// What a split has just made, until the replica takes it.
    #[serde(skip)]
    child: Option<Box<Self>>,
    /// The proposal of the pending vote that would create each receipt.
    #[serde(skip)]
    receipts: Table<ReceiptKey, Time>,
}

/// All that a controller has committed.
pub struct Committed<'a, A> {
    pub state: &'a StateMachine,
    pub archive: &'a mut A,
}

impl<A: HistoryStore> Committed<'_, A> {
    pub fn latest(&mut self, object: &ObjectId) -> StoreResult<Version> {
        self.state.appends.latest(object, self.archive)
    }
}

impl StateMachine {
    /// Before the first entry. A child has no such state: it begins with a checkpoint.
    pub fn new(keys: Option<KeyRange>) -> Self {
        Self { lineage: Lineage::of(keys), ..Self::default() }
    }

    pub fn save(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(64 * self.decided.len() + 512 * self.pending.len());
        encode_into(self, &mut bytes);
        bytes.shrink_to_fit();
        bytes.into()
    }

    /// From what [`Self::save`] gave, whether or not that has been compressed.
    pub fn restore(memory: &[u8], now: Moment) -> StoreResult<Self> {
        let undecodable = || StoreError::OtherVersion("the checkpoint does not decompress".into());
        let plain = Frame::of_checkpoint(memory).map(|it| it.decompress().ok_or_else(undecodable));
        let plain = plain.transpose()?;
        let mut state: Self = decode_stored(plain.as_deref().unwrap_or(memory), "the checkpoint")?;
        for pending in std::mem::take(&mut state.pending).values().cloned() {
            pending.vote.check()?;
            state.add_pending(Pending { since: now, stance_since: now, ..pending })?;
        }
        state.outbox.count_shares();
        state.appends.weigh_backlogs();
        Ok(state)
    }

    /// Returns the vote that the command resolved, if any.
    pub fn apply(
        &mut self,
        command: &Command,
        archive: &mut impl HistoryStore,
        now: Moment,
    ) -> StoreResult<Option<Vote>> {
        match command {
            Command::Yes(vote) => self.add_pending(Pending::open(vote.clone(), now))?,
            Command::Seal { attempt, time, .. } => {
                self.take_stance(*attempt, Stance::Sealed(*time), now)
            }
            Command::Doubt { attempt, .. } => self.take_stance(*attempt, Stance::Doubting, now),
            Command::Abort { attempt, .. }
            | Command::Mistimed { attempt, .. }
            | Command::Misrouted { attempt, .. } => {
                let reason = match command {
                    Command::Abort { objections, .. } => objections.first().cloned().map(Box::new),
                    _ => None,
                };
                self.decided.insert(*attempt, Decided::Aborted { reason });
                let Some(pending) = self.remove_pending(*attempt)? else { return Ok(None) };
                return self.sequence(pending, archive);
            }
            Command::Commit { attempt, id, closing } => {
                let pending = self.remove_pending(*attempt)?.expect("only a Yes is committed");
                let closing = closing.as_ref().map(|(record, _)| &**record);
                self.commit(&pending, *id, closing, archive)?;
                return self.sequence(pending, archive);
            }
            Command::Split(command) => {
                self.child = self.lineage.apply(command).map(|keys| self.split_off(keys).into());
            }
            Command::Delivered(letter) => self.outbox.remove_adopted(letter),
            Command::Hot(_) => {}
            Command::Witness(positions) => self.witnessed.raise(positions.iter().copied()),
            Command::Lease(command) => self.apply_to_leases(command, archive)?,
            Command::Upkeep(upkeep) => archive.upkeep(upkeep)?,
            Command::CloseTimestamp(time) => {
                self.closed_timestamp = self.closed_timestamp.max(*time)
            }
            Command::CutOffVotes(time) => self.vote_cutoff = self.vote_cutoff.max(*time),
            Command::RequireDeployment(deployment) => self.deployment = *deployment,
            Command::Age(aging) => {
                self.retention.age(*aging, self.receipts_complete_before());
                archive.expire_receipts(self.expired_before());
            }
        }
        Ok(None)
    }

    fn commit(
        &mut self,
        Pending { vote, objects, .. }: &Pending,
        first: HistoryId,
        closing: Option<&Record>,
        archive: &mut impl HistoryStore,
    ) -> StoreResult<()> {
        self.closed_timestamp = self.closed_timestamp.max(first.time);
        self.decided.insert(
            vote.attempt,
            Decided::Committed(first, Participants::from_slice(&vote.participants)),
        );
        let mut objects = objects.iter().copied();
        for part in vote.parts() {
            let (id, mut bytes) = (first.of_place(part.place), 0_u64);
            for (append, slot) in part.appends().zip(&mut objects) {
                let claim = &append.claim_on(self.appends.proposals.key(slot))?;
                self.outbox.commit(claim, id);
                bytes += self.appends.commit((slot, claim), id, part.request.as_str(), archive)?;
            }
            if let Some(receipt) = part.receipt {
                bytes = bytes.saturating_add(self.record(receipt, id, closing, archive)?);
            }
            if let Some(member) = part.member.filter(|_| bytes > 0) {
                self.written.add(member, bytes);
            }
        }
        Ok(())
    }

    /// Returns the bytes that its member is charged for the record alone.
    fn record(
        &mut self,
        receipt: LoggedReceipt,
        id: HistoryId,
        closing: Option<&Record>,
        archive: &mut impl HistoryStore,
    ) -> StoreResult<u64> {
        match closing {
            Some(record) => archive.record(receipt.key, id, record)?,
            None => archive.record_encoded(receipt.key, id, receipt.record())?,
        }
        let Some(Bill { member, entry_bytes, record_bytes }) = receipt.bill else { return Ok(0) };
        let reckon =
            |record| Charge { member: member.as_str().into(), entry_bytes: 0 }.with_record(record);
        let record_bytes = closing.map_or(record_bytes, reckon);
        self.stored.add(member, entry_bytes.saturating_add(record_bytes));
        Ok(record_bytes)
    }

    /// The last that is done for a vote, whatever its outcome.
    fn sequence(
        &mut self,
        ended: Pending,
        archive: &mut impl HistoryStore,
    ) -> StoreResult<Option<Vote>> {
        ended.objects.iter().try_for_each(|&slot| self.appends.sequence(slot, archive))?;
        Ok(Some(ended.vote))
    }

    /// The child's state. It names every field, so that none can be added without a thought for this.
    fn split_off(&mut self, keys: KeyRange) -> Self {
        let is_given = |object: ObjectId| keys.contains(object.key());
        assert!(
            self.pending.values().all(|it| !it.vote.changed().any(is_given)),
            "a split waits for its half to drain"
        );
        Self {
            closed_timestamp: self.closed_timestamp,
            vote_cutoff: self.vote_cutoff,
            deployment: self.deployment,
            // Attempts named the parent, so that is where their outcomes will be asked for.
            decided: Outcomes::default(),
            // These three have only what waits for a pending vote.
            pending: Table::default(),
            appends: Appends::default(),
            receipts: Table::default(),
            outbox: self.outbox.split_off(keys),
            retention: self.retention.clone(),
            stored: BytesByMember::default(),
            written: self.written.split_off_half(),
            leases: self.split_leases(keys),
            lineage: Lineage::of(Some(keys)),
            witnessed: Witnessed::default(),
            child: None,
        }
    }

    /// After a split.
    pub fn take_child(&mut self) -> Option<Box<Self>> {
        self.child.take()
    }

    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    pub fn witnessed(&self) -> &Witnessed {
        &self.witnessed
    }

    pub fn owns(&self, object: &ObjectId) -> bool {
        self.lineage.keys.is_some_and(|keys| keys.contains(object.key()))
    }

    fn take_stance(&mut self, attempt: AttemptId, stance: Stance, now: Moment) {
        let pending = self.pending.get_mut(&attempt).expect("only a Yes is sealed or doubted");
        pending.take_stance(stance, now);
    }

    fn add_pending(&mut self, mut pending: Pending) -> StoreResult<()> {
        let Vote { attempt, proposal, .. } = pending.vote;
        for part in pending.vote.parts() {
            for append in part.appends() {
                let slot = self.appends.propose(append, proposal);
                pending.objects.push(slot);
                if self.appends.proposals.key(slot).is_letter() {
                    self.outbox.propose(&append.claim()?, proposal);
                }
            }
            if let Some(receipt) = part.receipt {
                self.receipts.insert(receipt.key, proposal);
            }
        }
        let is_new = self.pending.insert(attempt, pending);
        assert!(is_new, "an attempt gets one vote");
        Ok(())
    }

    fn remove_pending(&mut self, attempt: AttemptId) -> StoreResult<Option<Pending>> {
        let Some(pending) = self.pending.remove(&attempt) else { return Ok(None) };
        let (proposal, mut objects) = (pending.vote.proposal, pending.objects.iter());
        for part in pending.vote.parts() {
            for (append, &slot) in part.appends().zip(&mut objects) {
                self.appends.resolve(slot, append, proposal);
                if self.appends.proposals.key(slot).is_letter() {
                    self.outbox.resolve(&append.claim()?, proposal);
                }
            }
            if let Some(receipt) = part.receipt {
                self.receipts.remove(&receipt.key);
            }
        }
        Ok(Some(pending))
    }

    /// `None` if the attempt may still get a vote.
    pub fn status(&self, attempt: AttemptId) -> Option<AttemptStatus> {
        if let Some(pending) = self.pending.get(&attempt) {
            return Some(pending.status());
        }
        match self.decided.get(attempt) {
            Some(Decided::Committed(id, _)) => Some(AttemptStatus::Committed(*id)),
            Some(Decided::Aborted { reason }) => {
                Some(AttemptStatus::Aborted(Vec::from_iter(reason.as_deref().cloned())))
            }
            None => (attempt.time < self.vote_cutoff).then_some(AttemptStatus::Forgotten),
        }
    }

    pub fn closed_timestamp(&self) -> Time {
        self.closed_timestamp
    }

    pub fn remembered(&self) -> usize {
        self.decided.len()
    }

    pub fn vote_cutoff(&self) -> Time {
        self.vote_cutoff
    }

    /// The deployment that a request's gateway must have heard of.
    pub fn deployment(&self) -> CatalogVersion {
        self.deployment
    }

    pub fn pending(&self) -> &Table<AttemptId, Pending> {
        &self.pending
    }

    /// Whether a pending vote could change `subject` at or below `time`.
    pub fn may_change(&self, subject: &Subject, time: Time) -> bool {
        match subject {
            Subject::Object(object) => self.appends.may_change(object, time),
            Subject::Receipt(key) => self.receipts.get(key).is_some_and(|&at| at <= time),
        }
    }

    pub fn appends(&self) -> &Appends {
        &self.appends
    }

    pub fn take_bytes_stored(&mut self) -> u64 {
        self.appends.take_bytes_stored()
    }

    pub fn leases(&self) -> &LeaseTable {
        &self.leases
    }

    pub fn stored(&self) -> &BytesByMember {
        &self.stored
    }

    pub fn written(&self) -> &BytesByMember {
        &self.written
    }

    pub fn outbox(&self) -> &Outbox {
        &self.outbox
    }

    /// The letters that were sent, or done with, since the last call.
    pub fn take_letter_news(&mut self) -> Vec<(ObjectId, Waiting)> {
        self.outbox.take_news()
    }

    /// The time of the latest attempt that a later cutoff would let it, or others, forget.
    pub fn newest_open_attempt(&self) -> Option<Time> {
        let newest = self.pending.iter().map(|(attempt, _)| attempt.time).max();
        newest.max(self.decided.newest()).filter(|&time| time >= self.vote_cutoff)
    }

    /// No identifier is below its attempt's time, so every receipt from before this is here.
    fn receipts_complete_before(&self) -> Time {
        let with_receipts = self.overdue().filter(|vote| vote.receipt_keys().next().is_some());
        with_receipts.map(|vote| vote.attempt.time).min().unwrap_or(self.vote_cutoff)
    }

    /// The pending votes from before the cutoff.
    fn overdue(&self) -> impl Iterator<Item = &Vote> {
        let overdue = self.pending.iter().filter(|(attempt, _)| attempt.time < self.vote_cutoff);
        overdue.map(|(_, pending)| &pending.vote)
    }

    pub fn has_receipts_to_expire(&self) -> bool {
        self.retention.has_more_to_expire(self.receipts_complete_before())
    }

    pub fn retention(&self) -> &Retention {
        &self.retention
    }

    pub fn expired_before(&self) -> Time {
        self.retention.expired_before()
    }

    pub fn settled(&self) -> SettledMark {
        let mut times = Vec::from_iter(self.overdue().map(|vote| vote.attempt.time));
        times.sort_unstable();
        SettledMark::new(self.vote_cutoff, times)
    }

    /// Drops the outcomes that nobody can need. This follows from facts that are durable
    /// elsewhere, so each replica does it in its own time, outside the log.
    ///
    /// An abort from before the cutoff can go at once: to a participant in doubt, `Forgotten` means No. A commit
    /// stays until no participant can be in doubt about it, which is what keeps that true.
    pub fn forget(&mut self, is_settled: impl Fn(ControllerId, Time) -> bool) {
        self.decided.forget(self.vote_cutoff, |attempt, decided| match decided {
            Decided::Aborted { .. } => true,
            Decided::Committed(_, participants) => {
                participants.iter().all(|&participant| is_settled(participant, attempt.time))
            }
        });
        self.pending.values_mut().for_each(|pending| pending.vote.age());
        self.pending.shrink();
        self.receipts.shrink();
        self.appends.proposals.change().shrink();
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.extend([
            ("votes", self.pending.len()),
            ("outcomes", self.decided.len()),
            ("pending receipts", self.receipts.len()),
            ("leases", self.leases.leases.len()),
        ]);
        self.appends.measure(footprint);
        self.outbox.measure(footprint);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Otherwise it would vote for a replaced version, and run a late resend as a new request.
    #[test]
    fn a_child_inherits_the_deployment_in_force_and_what_has_expired() {
        let mut parent = StateMachine {
            deployment: CatalogVersion(7),
            retention: Retention::resumed(Time(9), Duration::from_secs(60), Default::default()),
            ..StateMachine::new(Some(KeyRange::ALL))
        };
        let child = parent.split_off(KeyRange::part(1, 2));
        assert_eq!((child.deployment(), child.expired_before()), (CatalogVersion(7), Time(9)));
    }
}
