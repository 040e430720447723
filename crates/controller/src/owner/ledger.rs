//! A controller's replicated state: a function of its committed log, the same on every replica.
//!
//! The ledger makes no judgements. The leader has made them all, and the log holds its rulings.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use hopwire_directory::{CatalogVersion, SettledMark};
use hopwire_model::encoding::encode;
use hopwire_model::{
    Archive, AttemptId, Claim, ControllerId, Moment, ObjectId, ReceiptKey, StoreResult, Time,
    Version, decode_stored,
};
use serde::{Deserialize, Serialize};

use super::appends::Appends;
use super::mailbag::{Mailbag, Waiting};
use super::retention::{Aging, Retention};
use crate::limits::Footprint;
use crate::message::{Asker, Commitment, Contest, Participants, Prepare, Standing};

/// What a leader writes in the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ruling {
    Yes(Arc<Vote>),
    Seal {
        attempt: AttemptId,
        asker: Asker,
    },
    /// A No, a withdrawn Yes, an abort, or a fence against a prepare that has not come yet.
    Abort {
        attempt: AttemptId,
        asker: Option<Asker>,
        contested: Vec<Contest>,
    },
    Commit {
        attempt: AttemptId,
        commitment: Commitment,
        asker: Option<Asker>,
    },
    /// The last vote of an attempt, which is a Yes and a commit at once.
    Decide {
        vote: Arc<Vote>,
        commitment: Commitment,
    },
    /// Every later proposal is above this time.
    Floor(Time),
    /// No attempt from before this time will get a vote.
    Close(Time),
    /// A No to an attempt for its time alone.
    Mistimed {
        attempt: AttemptId,
        asker: Asker,
        reached: Time,
    },
    /// No request that was launched before this deployment will get a Yes for its receipt.
    RequireDeployment(CatalogVersion),
    /// Time has passed, and receipts may expire.
    Age(Aging),
}

impl Ruling {
    pub fn commitment(&self) -> Option<&Commitment> {
        match self {
            Self::Commit { commitment, .. } | Self::Decide { commitment, .. } => Some(commitment),
            _ => None,
        }
    }

    /// Who is waiting to hear of this ruling, and about which attempt.
    pub fn asker(&self) -> Option<(Asker, AttemptId)> {
        match self {
            Self::Yes(vote) | Self::Decide { vote, .. } => {
                Some((vote.prepare.coordinator, vote.prepare.attempt))
            }
            Self::Seal { attempt, asker } | Self::Mistimed { attempt, asker, .. } => {
                Some((*asker, *attempt))
            }
            Self::Abort { attempt, asker, .. } | Self::Commit { attempt, asker, .. } => {
                asker.zip(Some(*attempt))
            }
            Self::Floor(_) | Self::Close(_) | Self::RequireDeployment(_) | Self::Age(_) => None,
        }
    }
}

/// A Yes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Vote {
    pub prepare: Prepare,
    pub proposal: Time,
}

/// Something that a transaction can change, and a reader can wait for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    Object(ObjectId),
    Receipt(ReceiptKey),
}

impl Vote {
    /// What committing it would change.
    pub fn changes(&self) -> impl Iterator<Item = Subject> {
        let objects = self.appends().map(|claim| Subject::Object(claim.object.clone()));
        objects.chain(self.receipt_key().map(Subject::Receipt))
    }

    pub fn appends(&self) -> impl Iterator<Item = &Claim> {
        self.prepare.claims.iter().filter(|claim| claim.appends())
    }

    /// What it appends in the end.
    pub fn appends_under<'a>(
        &'a self,
        commitment: &'a Commitment,
    ) -> impl Iterator<Item = &'a Claim> {
        self.appends().map(|voted| commitment.claim(voted)).filter(|claim| claim.appends())
    }

    pub fn receipt_key(&self) -> Option<ReceiptKey> {
        self.prepare.receipt.as_ref().map(|(key, _)| *key)
    }
}

/// A Yes whose outcome is not known here.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pending {
    pub vote: Arc<Vote>,
    pub sealed: bool,
    /// When this replica learned of it.
    #[serde(skip)]
    pub since: Moment,
}

#[derive(Serialize, Deserialize)]
enum Decided {
    Committed(Commitment, Participants),
    Aborted,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Ledger {
    floor: Time,
    closed: Time,
    deployment: CatalogVersion,
    pending: BTreeMap<AttemptId, Pending>,
    decided: BTreeMap<AttemptId, Decided>,
    appends: Appends,
    mailbag: Mailbag,
    retention: Retention,
    /// The proposal of the pending vote that would create each receipt.
    #[serde(skip)]
    receipts: HashMap<ReceiptKey, Time>,
}

/// All that a controller has committed.
pub struct Books<'a, A> {
    pub ledger: &'a Ledger,
    pub archive: &'a mut A,
}

impl<A: Archive> Books<'_, A> {
    pub fn latest(&mut self, object: &ObjectId) -> StoreResult<Version> {
        self.ledger.appends.latest(object, self.archive)
    }
}

impl Ledger {
    pub fn save(&self) -> Bytes {
        encode(self).into()
    }

    pub fn restore(memory: &[u8], now: Moment) -> StoreResult<Self> {
        let mut ledger: Self = decode_stored(memory, "the checkpoint")?;
        for pending in std::mem::take(&mut ledger.pending).into_values() {
            ledger.add_pending(Pending { since: now, ..pending });
        }
        ledger.mailbag.count_shares();
        Ok(ledger)
    }

    /// Returns the vote that the ruling resolved, if any.
    pub fn apply(
        &mut self,
        ruling: &Ruling,
        archive: &mut impl Archive,
        now: Moment,
    ) -> StoreResult<Option<Arc<Vote>>> {
        match ruling {
            Ruling::Yes(vote) => {
                self.add_pending(Pending { vote: vote.clone(), sealed: false, since: now });
            }
            Ruling::Seal { attempt, .. } => {
                self.pending.get_mut(attempt).expect("only a Yes is sealed").sealed = true;
            }
            Ruling::Abort { attempt, .. } | Ruling::Mistimed { attempt, .. } => {
                self.decided.insert(*attempt, Decided::Aborted);
                let vote = self.remove_pending(*attempt);
                for claim in vote.iter().flat_map(|vote| vote.appends()) {
                    self.appends.sequence(&claim.object, archive)?;
                }
                return Ok(vote);
            }
            Ruling::Commit { attempt, commitment, .. } => {
                let vote = self.remove_pending(*attempt).expect("only a Yes is committed");
                self.commit(&vote, commitment, archive)?;
                return Ok(Some(vote));
            }
            Ruling::Decide { vote, commitment } => {
                self.commit(vote, commitment, archive)?;
                return Ok(Some(vote.clone()));
            }
            Ruling::Floor(time) => self.floor = self.floor.max(*time),
            Ruling::Close(time) => self.closed = self.closed.max(*time),
            Ruling::RequireDeployment(deployment) => self.deployment = *deployment,
            Ruling::Age(aging) => {
                self.retention.age(*aging, self.receipts_complete_before());
                archive.expire_receipts(self.expired_before());
            }
        }
        Ok(None)
    }

    fn commit(
        &mut self,
        vote: &Vote,
        commitment: &Commitment,
        archive: &mut impl Archive,
    ) -> StoreResult<()> {
        let (prepare, id) = (&vote.prepare, commitment.id);
        self.floor = self.floor.max(id.time);
        let decided = Decided::Committed(commitment.clone(), prepare.participants.clone());
        self.decided.insert(prepare.attempt, decided);
        for claim in vote.appends().map(|voted| commitment.claim(voted)) {
            self.mailbag.commit(claim, id);
            match claim.appends() {
                true => self.appends.commit(claim, id, &prepare.request, archive)?,
                false => self.appends.sequence(&claim.object, archive)?,
            }
        }
        match &prepare.receipt {
            Some((key, record)) => archive.record(*key, id, commitment.record(record)),
            None => Ok(()),
        }
    }

    fn add_pending(&mut self, pending: Pending) {
        let vote = pending.vote.clone();
        vote.appends().for_each(|claim| self.appends.propose(claim, vote.proposal));
        self.receipts.extend(vote.receipt_key().map(|key| (key, vote.proposal)));
        let earlier = self.pending.insert(vote.prepare.attempt, pending);
        assert!(earlier.is_none(), "an attempt gets one vote");
    }

    fn remove_pending(&mut self, attempt: AttemptId) -> Option<Arc<Vote>> {
        let Pending { vote, .. } = self.pending.remove(&attempt)?;
        vote.appends().for_each(|claim| self.appends.resolve(&claim.object, vote.proposal));
        if let Some(key) = vote.receipt_key() {
            self.receipts.remove(&key);
        }
        Some(vote)
    }

    /// `None` if the attempt may still get a vote.
    pub fn standing(&self, attempt: AttemptId) -> Option<Standing> {
        if let Some(Pending { vote, sealed, .. }) = self.pending.get(&attempt) {
            return Some(if *sealed { Standing::Sealed } else { Standing::Yes }(vote.proposal));
        }
        match self.decided.get(&attempt) {
            Some(Decided::Committed(commitment, _)) => {
                Some(Standing::Committed(commitment.clone()))
            }
            Some(Decided::Aborted) => Some(Standing::Aborted(Vec::new())),
            None => (attempt.time < self.closed).then_some(Standing::Forgotten),
        }
    }

    pub fn floor(&self) -> Time {
        self.floor
    }

    pub fn remembered(&self) -> usize {
        self.decided.len()
    }

    pub fn closed(&self) -> Time {
        self.closed
    }

    /// The deployment that a request's gateway must have heard of.
    pub fn deployment(&self) -> CatalogVersion {
        self.deployment
    }

    pub fn pending(&self) -> &BTreeMap<AttemptId, Pending> {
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

    pub fn mailbag(&self) -> &Mailbag {
        &self.mailbag
    }

    /// The letters that were sent, or done with, since the last call.
    pub fn take_letter_news(&mut self) -> Vec<(ObjectId, Waiting)> {
        self.mailbag.take_news()
    }

    /// The time of the latest attempt that closing would let it, or others, forget.
    pub fn newest_open_attempt(&self) -> Option<Time> {
        let newest = self.decided.keys().next_back().max(self.pending.keys().next_back());
        newest.map(|attempt| attempt.time).filter(|&time| time >= self.closed)
    }

    /// No identifier is below its attempt's time, so every receipt from before this is here.
    fn receipts_complete_before(&self) -> Time {
        let oldest = self.pending.iter().find(|(_, pending)| pending.vote.receipt_key().is_some());
        oldest.map_or(self.closed, |(attempt, _)| attempt.time.min(self.closed))
    }

    pub fn has_receipts_to_expire(&self) -> bool {
        self.retention.has_more_to_expire(self.receipts_complete_before())
    }

    pub fn expired_before(&self) -> Time {
        self.retention.expired_before()
    }

    pub fn settled(&self) -> SettledMark {
        SettledMark::new(self.closed, self.pending.keys().map(|attempt| attempt.time))
    }

    /// Drops the outcomes that nobody can need. This follows from facts that are durable
    /// elsewhere, so each replica does it in its own time, outside the log.
    ///
    /// A closed abort can go at once: to a participant in doubt, `Forgotten` means No. A commit
    /// stays until no participant can be in doubt about it, which is what keeps that true.
    pub fn forget(&mut self, is_settled: impl Fn(ControllerId, Time) -> bool) {
        let closed = ..AttemptId { time: self.closed, serial: 0 };
        let is_unneeded = |attempt: &AttemptId, decided: &mut Decided| match decided {
            Decided::Aborted => true,
            Decided::Committed(_, participants) => {
                participants.iter().all(|&participant| is_settled(participant, attempt.time))
            }
        };
        self.decided.extract_if(closed, is_unneeded).for_each(drop);
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.extend([
            ("votes", self.pending.len()),
            ("outcomes", self.decided.len()),
            ("pending receipts", self.receipts.len()),
        ]);
        self.appends.measure(footprint);
        self.mailbag.measure(footprint);
    }
}
