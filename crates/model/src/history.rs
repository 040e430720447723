//! An object's history: a gapless chain of immutable entries.

use serde::{Deserialize, Serialize};

use crate::{Claim, Digest, HistoryId, ObjectId, RequestKey, Version, Write, hashed};

/// An entry's place in its object's history, from 1. Zero is the place before the first entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seq(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Change {
    Created,
    /// Plain fields changed, and perhaps tallies too.
    Rewritten,
    /// Only tallies changed.
    Added,
    Destroyed,
}

impl Change {
    /// What `claim` does to an object whose last entry is `previous`.
    pub fn of(claim: &Claim, previous: Option<&Entry>) -> Self {
        match (&claim.write, previous) {
            (Some(Write::Put(..)), None) => Self::Created,
            (Some(Write::Put(..)), Some(_)) => Self::Rewritten,
            (Some(Write::Destroy(_)), _) => Self::Destroyed,
            (None, _) => Self::Added,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub seq: Seq,
    /// The transaction that appended it. Identifiers rise along a history.
    pub history_id: HistoryId,
    /// The idempotency key of that transaction's request.
    pub request: RequestKey,
    pub change: Change,
    /// The object after the change.
    pub version: Version,
    /// Covers everything above, the object's id, and the hash of the entry before.
    pub hash: Digest,
}

impl Entry {
    /// The entry that `claim` adds after `previous` when its transaction commits.
    pub fn after(
        previous: Option<&Entry>,
        claim: &Claim,
        history_id: HistoryId,
        request: RequestKey,
    ) -> Self {
        let unborn = Version::default();
        let mut entry = Self {
            seq: Seq(previous.map_or(0, |previous| previous.seq.0) + 1),
            history_id,
            request,
            change: Change::of(claim, previous),
            version: claim.applied_to(previous.map_or(&unborn, |e| &e.version)),
            hash: Digest::default(),
        };
        entry.hash = entry.chained_hash(&claim.object, previous.map(|previous| previous.hash));
        entry
    }

    /// What this entry's hash must be, given the hash of the entry before it.
    pub fn chained_hash(&self, object: &ObjectId, previous: Option<Digest>) -> Digest {
        hashed::entry(previous, object, self)
    }
}
