//! A Yes, as the log and the checkpoint keep it.
//!
//! A follower needs only what the attempt would append. What it merely read matters to whoever
//! leads, and stays encoded unless this replica comes to.

use std::sync::Arc;

use bytes::Bytes;
use compact_str::CompactString;
use hopwire_directory::CatalogVersion;
use hopwire_lane::LaneId;
use hopwire_model::encoding::{decode_prefix, encode_into};
use hopwire_model::{
    AttemptId, Charge, Claim, Moment, ObjectId, ReceiptKey, Record, RequestKey, Role, StoreError,
    StoreResult, Subject, Time,
};
use hopwire_protocol::{AttemptStatus, Origin, Part, Participants, Prepare, ReplyTo};
use hopwire_slots::Slot;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Room for most claims that append nothing.
const READ_BYTES: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub struct Vote {
    pub attempt: AttemptId,
    pub proposal: Time,
    pub coordinator: ReplyTo,
    pub participants: Participants,
    pub origin: Origin,
    pub deployment: CatalogVersion,
    /// A program called `now()`, so its commit may be ahead of the clock.
    pub is_dated: bool,
    /// In order. Only a lane's batch has more than one.
    pub parts: SmallVec<[Effects; 1]>,
    /// One after the other: each claim that appends nothing, after its transaction's place.
    reads: Bytes,
}

/// What one transaction does here.
#[derive(Debug, Serialize, Deserialize)]
pub struct Effects {
    /// Of the transaction in its attempt.
    pub place: u16,
    pub request: RequestKey,
    /// The member that pays for the room that it takes here.
    pub member: Option<CompactString>,
    pub appends: Vec<Claim>,
    /// Only at the owner of the addressed object.
    pub receipt: Option<Box<(ReceiptKey, Record, Option<Charge>)>>,
}

/// A Yes whose outcome is not known here.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pending {
    pub vote: Arc<Vote>,
    pub stance: Stance,
    /// When this replica learned of it.
    #[serde(skip)]
    pub since: Moment,
    /// When it learned of its stance.
    #[serde(skip)]
    pub stance_since: Moment,
    /// Of each append's object, among those that have proposals.
    #[serde(skip)]
    pub(super) objects: SmallVec<[Slot; 2]>,
}

/// Invariant: a Yes leaves `Open` at most once, and then never changes. So a participant refers only
/// one outcome to the directory, whichever of its replicas leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stance {
    Open,
    /// Every participant has voted Yes, and this is the highest proposal.
    Sealed(Time),
    /// It will never be sealed, so no coordinator has announced a commit, or ever will.
    Doubting,
}

impl Pending {
    pub fn open(vote: Arc<Vote>, now: Moment) -> Self {
        Self { vote, stance: Stance::Open, since: now, stance_since: now, objects: SmallVec::new() }
    }

    /// A stance is logged again for each asker that comes before it has been applied.
    pub fn take_stance(&mut self, stance: Stance, now: Moment) {
        if self.stance != stance {
            assert_eq!(self.stance, Stance::Open, "a Yes is sealed or doubted, and never both");
            (self.stance, self.stance_since) = (stance, now);
        }
    }

    pub fn status(&self) -> AttemptStatus {
        match self.stance {
            Stance::Open => AttemptStatus::Yes(self.vote.proposal),
            Stance::Sealed(_) => AttemptStatus::Sealed(self.vote.proposal),
            Stance::Doubting => AttemptStatus::Doubting,
        }
    }
}

impl Vote {
    pub fn new(prepare: Prepare, proposal: Time) -> Self {
        let deployment = prepare.deployment();
        let Prepare { attempt, coordinator, participants, origin, now_ms, parts, .. } = prepare;
        let claims = parts.iter().flat_map(|part| &part.claims);
        let mut reads = Vec::with_capacity(READ_BYTES * claims.filter(|it| !it.appends()).count());
        let effects = |Part { place, request, payer, mut claims, receipt, .. }| {
            for read in claims.extract_if(.., |claim| !claim.appends()) {
                encode_into(&(place, read), &mut reads);
            }
            let receipt = receipt.map(|it| Box::new((it.key, it.record, it.charge)));
            let member = (payer.caller.role == Role::Member).then_some(payer.caller.name);
            Effects { place, request, member, appends: claims, receipt }
        };
        let (parts, is_dated) = (parts.into_iter().map(effects).collect(), now_ms.is_some());
        Self {
            attempt,
            proposal,
            coordinator,
            participants,
            origin,
            deployment,
            is_dated,
            parts,
            reads: reads.into(),
        }
    }

    pub fn lane(&self) -> Option<LaneId> {
        self.origin.lane(self.coordinator.address)
    }

    pub fn appends(&self) -> impl Iterator<Item = &Claim> {
        self.parts.iter().flat_map(|part| &part.appends)
    }

    pub fn receipt_keys(&self) -> impl Iterator<Item = ReceiptKey> {
        self.parts.iter().filter_map(|part| Some(part.receipt.as_ref()?.0))
    }

    /// The objects that it would append to, or leave a receipt with.
    pub fn changed(&self) -> impl Iterator<Item = &ObjectId> {
        let receipts = self.parts.iter().filter_map(|part| part.receipt.as_deref());
        self.appends().map(|claim| &claim.object).chain(receipts.map(|(_, it, _)| &it.call.object))
    }

    /// What committing it would change.
    pub fn changes(&self) -> impl Iterator<Item = Subject> {
        let objects = self.appends().map(|claim| Subject::Object(claim.object.clone()));
        objects.chain(self.receipt_keys().map(Subject::Receipt))
    }

    /// All of them, in order of place. Those that append keep the order of [`Self::appends`].
    pub fn claims(&self) -> StoreResult<Vec<(u16, Claim)>> {
        let appends = self
            .parts
            .iter()
            .flat_map(|part| part.appends.iter().map(|claim| (part.place, claim.clone())));
        let (mut claims, mut rest) = (Vec::from_iter(appends), &self.reads[..]);
        while !rest.is_empty() {
            let unknown =
                |_| StoreError::OtherVersion("a vote is intact, but does not decode".into());
            let (read, after) = decode_prefix(rest).map_err(unknown)?;
            claims.push(read);
            rest = after;
        }
        claims.sort_by_key(|&(place, _)| place);
        Ok(claims)
    }
}
