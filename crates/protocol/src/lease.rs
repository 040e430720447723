//! Read leases: a controller's promise that some versions stay the latest for a while.
//!
//! A lease is a fact about history, once its command is committed: this version is the object's
//! latest for every identifier above the version's own, and through the lease's *end*. Nothing can
//! make it untrue, so any node may keep it, and no recall need reach anyone.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_directory::CatalogVersion;
use hopwire_model::{Claim, ControllerId, LeasedRead, ObjectId, RequestKey, Seq, Time, Version};
use serde::{Deserialize, Serialize};

/// All of one controller's leases.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LeaseTable {
    /// Counts the changes to `leases`. A renewal extends only the epoch that it names.
    pub epoch: u64,
    /// Of the leases that are being renewed. It only rises.
    pub end: Time,
    pub leases: BTreeMap<ObjectId, Lease>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lease {
    pub seq: Seq,
    /// The time of the version's identifier.
    pub since: Time,
    pub version: Version,
    pub standing: Standing,
    /// Its controller's when it was granted, and so no earlier than that of the version's writer.
    pub deployment: CatalogVersion,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It ends with its table.
    Renewed,
    /// It ends at this time, for a writer. Another lease is likely to follow.
    Recalled(Time),
    /// It ends at this time, since it is no longer wanted.
    Retired(Time),
}

/// From a controller's replicas, and always drawn from their committed log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LeaseNews {
    Table(ControllerId, Box<LeaseTable>),
    Renewal { of: ControllerId, epoch: u64, end: Time },
}

/// Asks a leader to let a lease end, and to leave the object free for a request that will append to it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recall {
    pub object: ObjectId,
    pub request: RequestKey,
    /// How much longer than usual that request may take to come back.
    pub patience: Duration,
}

/// Whether a run may read under leases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseUse {
    #[default]
    Never,
    Wherever,
    /// It goes to the owners, which count each of its reads as so many. That is how they know what is
    /// worth leasing, and still is. It keeps out of the way of a writer, as any reader does.
    Sample(u16),
}

/// What a run has had to do with leases.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Leasing {
    pub lease_use: LeaseUse,
    /// A transaction waits for a new lease only once.
    pub has_waited: bool,
    /// In order of object, once the run has finished.
    pub reads: Vec<LeasedRead>,
    /// All those are true for identifiers whose time is above the first, and at most the second.
    pub span: Option<(Time, Time)>,
}

impl Standing {
    /// `renewed_to` is the end of its table.
    pub fn end(self, renewed_to: Time) -> Time {
        match self {
            Self::Renewed => renewed_to,
            Self::Recalled(end) | Self::Retired(end) => end,
        }
    }
}

impl Leasing {
    pub fn new(lease_use: LeaseUse) -> Self {
        Self { lease_use, ..Self::default() }
    }

    pub fn note_read(&mut self, object: &ObjectId, lease: &Lease, end: Time) {
        self.reads.push(LeasedRead { object: object.clone(), seq: lease.seq });
        let (since, least_end) = self.span.unwrap_or((lease.since, end));
        self.span = Some((since.max(lease.since), least_end.min(end)));
    }

    /// The run has ended in these claims. What it appends to is for the owner to vote on after all.
    pub fn finish(&mut self, claims: &[Claim]) {
        self.reads.sort_unstable_by(|one, other| one.object.cmp(&other.object));
        for claim in claims.iter().filter(|claim| claim.appends()) {
            if let Ok(place) = self.reads.binary_search_by(|read| read.object.cmp(&claim.object)) {
                self.reads.remove(place);
            }
        }
    }

    /// The latest time that the run's identifier may have.
    pub fn end(&self) -> Option<Time> {
        self.span.map(|(_, end)| end)
    }
}
