//! Appends on their way into a history.
//!
//! Adds share an object, so their outcomes can arrive in any order, while a history must follow
//! the order of identifiers. A committed add therefore gets its sequence number only when no
//! pending one could still come before it. Its client does not wait for that, and its amount
//! counts at once.

use std::collections::BTreeMap;

use foldhash::HashMap;
use hopwire_model::{Archive, Claim, HistoryId, ObjectId, RequestKey, StoreResult, Time, Version};
use hopwire_task::Footprint;
use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;

/// About what a backlogged add takes of memory, its copies in a checkpoint included.
const BYTES_PER_ADD: usize = 512;

#[derive(Default, Serialize, Deserialize)]
pub struct Appends {
    /// Rebuilt from the pending votes.
    #[serde(skip)]
    pending: HashMap<ObjectId, Proposals>,
    #[serde(serialize_with = "in_order")]
    backlogs: HashMap<ObjectId, Backlog>,
    /// The sum of their [`Backlog::bytes`].
    #[serde(skip)]
    backlog_bytes: usize,
    /// Of the objects that were copied into histories, since it was last taken.
    #[serde(skip)]
    bytes_stored: u64,
}

/// The pending votes that would append to one object.
#[derive(Default)]
struct Proposals {
    ascending: SmallVec<[Time; 2]>,
    /// A write is pending, and so no other attempt is.
    is_write: bool,
}

/// Committed adds that are waiting for their sequence numbers.
#[derive(Serialize, Deserialize)]
struct Backlog {
    adds: BTreeMap<HistoryId, (Claim, RequestKey)>,
    /// The object after all of them.
    latest: Version,
}

/// The bytes of adds that have a Yes, and may yet enter a backlog.
#[derive(Clone, Copy)]
pub struct Promised {
    pub to_object: usize,
    pub in_all: usize,
}

impl Backlog {
    fn bytes(&self) -> usize {
        self.adds.len() * bytes_of_add(&self.latest)
    }
}

/// What one add to this object takes of memory while it waits, and then of the disk.
pub fn bytes_of_add(object: &Version) -> usize {
    BYTES_PER_ADD + object.state.as_ref().map_or(0, |state| state.plain.len())
}

impl Appends {
    pub fn propose(&mut self, claim: &Claim, proposal: Time) {
        let proposals = self.pending.entry(claim.object.clone()).or_default();
        let place = proposals.ascending.partition_point(|&other| other <= proposal);
        proposals.ascending.insert(place, proposal);
        proposals.is_write |= claim.write.is_some();
    }

    /// Forgets a proposal, whatever its outcome. Follow with [`Self::sequence`].
    pub fn resolve(&mut self, object: &ObjectId, proposal: Time) {
        let proposals = self.pending.get_mut(object).expect("it was proposed");
        let place = proposals.ascending.binary_search(&proposal).expect("it was proposed");
        proposals.ascending.remove(place);
        if proposals.ascending.is_empty() {
            self.pending.remove(object);
        }
    }

    /// Follow with [`Self::sequence`], but only after the rest of its batch, which may have more
    /// to come before an add that is waiting here. Returns about how many bytes its entry takes.
    pub fn commit(
        &mut self,
        claim: &Claim,
        id: HistoryId,
        request: &RequestKey,
        archive: &mut impl Archive,
    ) -> StoreResult<u64> {
        let object = &claim.object;
        if !self.may_change(object, id.time) && !self.backlogs.contains_key(object) {
            let bytes = archive.append_claim(claim, id, request.clone())?;
            self.bytes_stored += bytes;
            return Ok(bytes);
        }
        let backlog = match self.backlogs.get_mut(object) {
            Some(backlog) => backlog,
            None => {
                let empty = Backlog { adds: BTreeMap::new(), latest: archive.version(object)? };
                self.backlogs.entry(object.clone()).or_insert(empty)
            }
        };
        self.backlog_bytes -= backlog.bytes();
        backlog.latest = claim.applied_to(&backlog.latest);
        backlog.adds.insert(id, (claim.clone(), request.clone()));
        self.backlog_bytes += backlog.bytes();
        Ok(bytes_of_add(&backlog.latest) as u64)
    }

    /// Appends the backlog's adds that nothing can come before any more. A vote yet to be cast
    /// cannot: their commits raised the closed timestamp.
    pub fn sequence(&mut self, object: &ObjectId, archive: &mut impl Archive) -> StoreResult<()> {
        let Some(backlog) = self.backlogs.get_mut(object) else { return Ok(()) };
        let lowest_pending = self.pending.get(object).map_or(Time::MAX, |p| p.ascending[0]);
        while let Some(first) = backlog.adds.first_entry()
            && first.key().time < lowest_pending
        {
            let (id, (claim, request)) = first.remove_entry();
            self.backlog_bytes -= bytes_of_add(&backlog.latest);
            self.bytes_stored += archive.append_claim(&claim, id, request)?;
        }
        if backlog.adds.is_empty() {
            self.backlogs.remove(object);
        }
        Ok(())
    }

    /// The object after everything that has committed.
    pub fn latest(&self, object: &ObjectId, archive: &mut impl Archive) -> StoreResult<Version> {
        match self.backlogs.get(object) {
            Some(backlog) => Ok(backlog.latest.clone()),
            None => archive.version(object),
        }
    }

    /// Whether a pending vote could append to `object` at or below `time`. If none could, its
    /// history is complete up to there.
    pub fn may_change(&self, object: &ObjectId, time: Time) -> bool {
        self.pending.get(object).is_some_and(|proposals| proposals.ascending[0] <= time)
    }

    pub fn take_bytes_stored(&mut self) -> u64 {
        std::mem::take(&mut self.bytes_stored)
    }

    pub fn has_writer(&self, object: &ObjectId) -> bool {
        self.pending.get(object).is_some_and(|proposals| proposals.is_write)
    }

    /// An object's backlog may take no more than it leaves free. So the objects behind a doubt are
    /// stopped while brief backlogs still fit.
    pub fn has_room(&self, object: &ObjectId, promised: Promised, bytes_max: usize) -> bool {
        let free = bytes_max.saturating_sub(self.backlog_bytes + promised.in_all);
        self.backlogs.get(object).map_or(0, Backlog::bytes) + promised.to_object <= free
    }

    /// After they were read from a checkpoint.
    pub fn weigh_backlogs(&mut self) {
        self.backlog_bytes = self.backlogs.values().map(Backlog::bytes).sum();
    }

    pub fn measure(&self, footprint: &mut Footprint) {
        footprint.insert("objects with proposals", self.pending.len());
        footprint.insert("backlogged adds", self.backlogs.values().map(|b| b.adds.len()).sum());
    }
}

/// So that replicas save the same bytes.
fn in_order<S: Serializer>(map: &HashMap<ObjectId, Backlog>, out: S) -> Result<S::Ok, S::Error> {
    BTreeMap::from_iter(map).serialize(out)
}
