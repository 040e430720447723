//! Appends on their way into a history.
//!
//! Adds share an object, so their outcomes can arrive in any order, while a history must follow
//! the order of identifiers. A committed add therefore gets its sequence number only when no
//! pending one could still come before it. Its client does not wait for that, and its amount
//! counts at once.

use std::collections::BTreeMap;

use hopwire_model::{
    Claim, HistoryId, HistoryStore, ObjectId, RequestKey, SharedHeads, StoreResult, Time, Version,
};
use hopwire_slots::{Published, Slot, Table, Viewer};
use hopwire_task::Footprint;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Append;

/// About what a backlogged add takes of memory, its copies in a checkpoint included.
const BYTES_PER_ADD: usize = 512;

#[derive(Default, Serialize, Deserialize)]
pub struct Appends {
    /// Rebuilt from the pending votes.
    #[serde(skip)]
    pub(super) proposals: Published<Table<ObjectId, Proposals>>,
    backlogs: Published<Table<ObjectId, Backlog>>,
    /// The sum of their [`Backlog::bytes`].
    #[serde(skip)]
    backlog_bytes: usize,
    /// Of the objects that were copied into histories, since it was last taken.
    #[serde(skip)]
    bytes_stored: u64,
}

/// The same, for other threads.
pub struct SharedAppends {
    proposals: Viewer<Table<ObjectId, Proposals>>,
    backlogs: Viewer<Table<ObjectId, Backlog>>,
}

/// The pending votes that would append to one object.
#[derive(Default)]
pub(super) struct Proposals {
    ascending: SmallVec<[Time; 2]>,
    /// While a write is pending, no other attempt is, but for batches of the same lane.
    writes: u32,
    /// How many appends have its slot.
    users: u32,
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

impl Proposals {
    fn may_change(&self, time: Time) -> bool {
        self.ascending.first().is_some_and(|&lowest| lowest <= time)
    }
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

impl SharedAppends {
    /// As [`Appends::latest`], unless a write is pending. Only an object with proposals has a backlog, and
    /// the heads have all of that before it goes.
    pub fn unless_written(&self, object: &ObjectId, heads: &dyn SharedHeads) -> Option<Version> {
        let backlogged = match self.proposals.read(|all| all.get(object).map(|it| it.writes > 0))? {
            Some(true) => return None,
            Some(false) => self.backlogs.read(|all| all.get(object).map(|it| it.latest.clone()))?,
            None => None,
        };
        backlogged.or_else(|| heads.version(object))
    }

    pub fn is_of(&self, appends: &Appends) -> bool {
        self.proposals.is_of(&appends.proposals)
    }
}

impl Appends {
    pub fn shared(&self) -> SharedAppends {
        SharedAppends { proposals: self.proposals.viewer(), backlogs: self.backlogs.viewer() }
    }

    /// The slot stands for the object until it is given to [`Self::sequence`].
    pub fn propose(&mut self, append: Append, proposal: Time) -> Slot {
        let mut all = self.proposals.change();
        let slot = append
            .object_text()
            .find_or_insert_in(&mut all, || (append.object(), Proposals::default()));
        let proposals = &mut all[slot];
        let place = proposals.ascending.partition_point(|&other| other <= proposal);
        proposals.ascending.insert(place, proposal);
        proposals.writes += u32::from(append.is_write);
        proposals.users += 1;
        slot
    }

    /// Forgets a proposal, whatever its outcome. Follow with [`Self::sequence`].
    pub fn resolve(&mut self, slot: Slot, append: Append, proposal: Time) {
        let Proposals { ascending, writes, .. } = &mut self.proposals.change()[slot];
        *writes -= u32::from(append.is_write);
        ascending.remove(ascending.binary_search(&proposal).expect("it was proposed"));
    }

    /// Follow with [`Self::sequence`], but only after the rest of its batch, which may have more
    /// to come before an add that is waiting here. Returns about how many bytes its entry takes.
    pub fn commit(
        &mut self,
        (slot, claim): (Slot, &Claim),
        id: HistoryId,
        request: &str,
        archive: &mut impl HistoryStore,
    ) -> StoreResult<u64> {
        let object = &claim.object;
        if !self.proposals[slot].may_change(id.time) && !self.backlogs.contains_key(object) {
            let bytes = archive.append_claim(claim, id, request.into())?;
            self.bytes_stored += bytes;
            return Ok(bytes);
        }
        if !self.backlogs.contains_key(object) {
            let empty = Backlog { adds: BTreeMap::new(), latest: archive.version(object)? };
            self.backlogs.change().insert(object.clone(), empty);
        }
        let mut backlogs = self.backlogs.change();
        let backlog = backlogs.get_mut(object).expect("it has one by now");
        self.backlog_bytes -= backlog.bytes();
        backlog.latest = claim.applied_to(&backlog.latest);
        backlog.adds.insert(id, (claim.clone(), request.into()));
        self.backlog_bytes += backlog.bytes();
        Ok(bytes_of_add(&backlog.latest) as u64)
    }

    /// Appends the backlog's adds that nothing can come before any more. A vote yet to be cast
    /// cannot: their commits raised the closed timestamp.
    pub fn sequence(&mut self, slot: Slot, archive: &mut impl HistoryStore) -> StoreResult<()> {
        self.drain_backlog(slot, archive)?;
        let mut all = self.proposals.change();
        all[slot].users -= 1;
        if all[slot].users == 0 {
            all.vacate(slot);
        }
        Ok(())
    }

    fn drain_backlog(&mut self, slot: Slot, archive: &mut impl HistoryStore) -> StoreResult<()> {
        let object = self.proposals.key(slot);
        let Some(found) = self.backlogs.find(object) else { return Ok(()) };
        let mut backlogs = self.backlogs.change();
        let backlog = &mut backlogs[found];
        let lowest_pending = self.proposals[slot].ascending.first().copied().unwrap_or(Time::MAX);
        while let Some(first) = backlog.adds.first_entry()
            && first.key().time < lowest_pending
        {
            let (id, (claim, request)) = first.remove_entry();
            self.backlog_bytes -= bytes_of_add(&backlog.latest);
            self.bytes_stored += archive.append_claim(&claim, id, request)?;
        }
        if backlog.adds.is_empty() {
            backlogs.vacate(found);
        }
        Ok(())
    }

    /// The object after everything that has committed.
    pub fn latest(
        &self,
        object: &ObjectId,
        archive: &mut impl HistoryStore,
    ) -> StoreResult<Version> {
        match self.backlogs.get(object) {
            Some(backlog) => Ok(backlog.latest.clone()),
            None => archive.version(object),
        }
    }

    /// Whether a pending vote could append to `object` at or below `time`. If none could, its
    /// history is complete up to there.
    pub fn may_change(&self, object: &ObjectId, time: Time) -> bool {
        self.proposals.get(object).is_some_and(|proposals| proposals.may_change(time))
    }

    pub fn has_backlog(&self, object: &ObjectId) -> bool {
        self.backlogs.contains_key(object)
    }

    pub fn take_bytes_stored(&mut self) -> u64 {
        std::mem::take(&mut self.bytes_stored)
    }

    pub fn has_writer(&self, object: &ObjectId) -> bool {
        self.proposals.get(object).is_some_and(|proposals| proposals.writes > 0)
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
        footprint.insert("objects with proposals", self.proposals.len());
        footprint.insert("backlogged adds", self.backlogs.values().map(|b| b.adds.len()).sum());
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::Revision;

    use super::*;

    struct Unborn;

    impl SharedHeads for Unborn {
        fn version(&self, _: &ObjectId) -> Option<Version> {
            Some(Version::default())
        }
    }

    #[test]
    fn other_threads_see_backlogged_adds_and_nothing_that_is_about_to_be_written() {
        let (mut appends, object) = (Appends::default(), "account:a".parse::<ObjectId>().unwrap());
        let shared = appends.shared();
        let seen = || shared.unless_written(&object, &Unborn);
        let slot = appends.proposals.change().find_or_insert(&object, Proposals::default);
        assert_eq!(seen(), Some(Version::default()));
        let latest = Version { revision: Revision::new(Time(1), 1), state: None };
        let backlog = Backlog { adds: BTreeMap::new(), latest: latest.clone() };
        appends.backlogs.change().insert(object.clone(), backlog);
        assert_eq!(seen(), Some(latest));
        appends.proposals.change()[slot].writes = 1;
        assert_eq!(seen(), None);
    }
}
