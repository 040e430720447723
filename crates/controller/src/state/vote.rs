//! A Yes, as the log and the checkpoint keep it.
//!
//! Only its header is decoded. Its body stays where the log has it, and `effects` reads it in place. So
//! a vote takes no allocation, and all that its commit needs lies in a few adjacent cache lines.

use bytes::Bytes;
use hopwire_directory::CatalogVersion;
use hopwire_lane::LaneId;
use hopwire_model::{AttemptId, Claim, Moment, ObjectId, ReceiptKey, StoreResult, Subject, Time};
use hopwire_protocol::{AttemptStatus, Origin, Participants, Prepare, ReplyTo};
use hopwire_slots::{Slot, prefetch};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::effects::{self, Append, BodyWriter, Effects, take, undecodable};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vote<Body = Bytes> {
    pub attempt: AttemptId,
    pub proposal: Time,
    pub coordinator: ReplyTo,
    pub participants: Participants,
    pub origin: Origin,
    pub deployment: CatalogVersion,
    /// A program called `now()`, so its commit may be ahead of the clock.
    pub is_dated: bool,
    body: Body,
    /// How often [`Vote::age`] has been called.
    #[serde(skip)]
    age: u8,
}

/// A Yes whose outcome is not known here.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pending {
    pub vote: Vote,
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
    /// Every participant has voted Yes, and this is the identifier's time.
    Sealed(Time),
    /// It will never be sealed, so no coordinator has announced a commit, or ever will.
    Doubting,
}

impl Pending {
    pub fn open(vote: Vote, now: Moment) -> Self {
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
            Stance::Sealed(time) => AttemptStatus::Sealed(time),
            Stance::Doubting => AttemptStatus::Doubting,
        }
    }
}

impl Vote {
    pub(crate) fn new(prepare: &Prepare, proposal: Time, writer: &mut BodyWriter) -> Self {
        Self {
            attempt: prepare.attempt,
            proposal,
            coordinator: prepare.coordinator,
            participants: Participants::from_slice(&prepare.participants),
            origin: prepare.origin,
            deployment: prepare.deployment(),
            is_dated: prepare.now_ms.is_some(),
            body: writer.write(&prepare.parts),
            age: 0,
        }
    }

    /// Takes one off the front of `rest`, which lies within `entry`.
    pub(super) fn take(rest: &mut &[u8], entry: &Bytes) -> Option<Self> {
        let Vote {
            attempt,
            proposal,
            coordinator,
            participants,
            origin,
            deployment,
            is_dated,
            body,
            age,
        } = take::<Vote<&[u8]>>(rest)?;
        let body = effects::check(body).map(|_| entry.slice_ref(body))?;
        Some(Self {
            attempt,
            proposal,
            coordinator,
            participants,
            origin,
            deployment,
            is_dated,
            body,
            age,
        })
    }

    /// For one that was read from a checkpoint.
    pub(super) fn check(&self) -> StoreResult<()> {
        effects::check(&self.body).map(drop).ok_or_else(undecodable)
    }

    /// Call it at every `forget_every`. A body keeps its neighbours' memory alive, so one that outlasts
    /// a whole such period is copied out.
    pub(crate) fn age(&mut self) {
        self.age = self.age.saturating_add(1);
        if self.age == 2 {
            self.body = Bytes::copy_from_slice(&self.body);
        }
    }

    pub(crate) fn prefetch_body(&self) {
        prefetch(&self.body[..]);
    }

    pub fn lane(&self) -> Option<LaneId> {
        self.origin.lane(self.coordinator.address)
    }

    /// In order. Only a lane's batch has more than one.
    pub fn parts(&self) -> impl Iterator<Item = Effects<'_>> {
        effects::parts(&self.body)
    }

    pub fn appends(&self) -> impl Iterator<Item = Append<'_>> {
        self.parts().flat_map(|part| part.appends())
    }

    pub fn receipt_keys(&self) -> impl Iterator<Item = ReceiptKey> {
        self.parts().filter_map(|part| Some(part.receipt?.key))
    }

    /// The objects that it would append to, or leave a receipt with.
    pub fn changed(&self) -> impl Iterator<Item = ObjectId> {
        let addressed = self.parts().filter_map(|part| Some(part.receipt?.addressed()));
        self.appends().map(Append::object).chain(addressed)
    }

    /// What committing it would change.
    pub fn changes(&self) -> impl Iterator<Item = Subject> {
        let objects = self.appends().map(|append| Subject::Object(append.object()));
        objects.chain(self.receipt_keys().map(Subject::Receipt))
    }

    /// All of them, in order of place. Those that append keep the order of [`Self::appends`].
    pub fn claims(&self) -> StoreResult<Vec<(u16, Claim)>> {
        let mut claims = Vec::new();
        for part in self.parts() {
            for append in part.appends() {
                claims.push((part.place, append.claim()?));
            }
        }
        let mut reads = effects::check(&self.body).ok_or_else(undecodable)?;
        while !reads.is_empty() {
            claims.push(take(&mut reads).ok_or_else(undecodable)?);
        }
        claims.sort_by_key(|&(place, _)| place);
        Ok(claims)
    }
}
