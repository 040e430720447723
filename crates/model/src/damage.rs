//! Damage on a replica's disk, and what a store offers for repairing it.
//!
//! Replicas cut the same blocks, so a damaged one is fetched by its name from a peer or the
//! archive. A run of an index that no peer has is made again from the segments.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{FileId, Piece, StoreError, StoreResult};

/// Where damage lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Part {
    File(FileId),
    Checkpoint,
    /// The segment with this number.
    Log(u64),
    /// In nothing that is kept, such as a transfer from a peer.
    Other,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{what}")]
pub struct Damage {
    pub part: Part,
    /// For the operator.
    pub what: String,
}

/// Damage that has been found, and is not yet repaired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repair {
    pub damage: Damage,
    /// What it needs from a peer next.
    pub wanted: Vec<Piece>,
    /// Both peers have answered, and neither had a sound copy. They are asked again all the same.
    pub is_stuck: bool,
}

/// A store's condition. The counts are since it was opened.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    pub repairs: Vec<Repair>,
    pub found: u64,
    pub repaired: u64,
    /// How often the scrubber has read everything.
    pub scrubs: u64,
    /// The first segment that was found to differ from the leader's. One of the two replicas has
    /// applied its log wrongly, and nothing repairs that.
    pub diverged_at: Option<u32>,
}

impl Health {
    pub fn is_damaged(&self, part: Part) -> bool {
        self.repairs.iter().any(|repair| repair.damage.part == part)
    }
}

impl StoreError {
    pub fn damaged(part: Part, what: impl Into<String>) -> Self {
        Self::Damaged(Damage { part, what: what.into() })
    }
}

/// Repairs a store while it is in use.
pub trait Repairs {
    /// Begins to repair damage that a call has met, in this life or the last.
    fn repair(&mut self, damage: Damage) -> StoreResult<()>;

    /// Takes in what the store's jobs have done. Call it whenever the store wakes its replica.
    fn poll_repairs(&mut self) -> StoreResult<()>;

    /// Whether each poll still reads more of the heads into memory. All calls are slower meanwhile.
    fn is_warming(&self) -> bool {
        false
    }

    /// Whether it holds all that it may in memory for a full disk, or is still reading in a checkpoint
    /// that it has imported. Nothing should be applied meanwhile.
    fn is_congested(&self) -> bool {
        false
    }

    fn health(&self) -> Health;

    /// A piece as it is stored here, or nothing. It is not checked: a copy that is damaged in one
    /// place can still repair a peer that is damaged in another.
    fn copy(&self, piece: Piece) -> Bytes;

    /// The length of [`Self::copy`], and as much of `range` as lies within it.
    fn copy_part(&self, piece: Piece, range: std::ops::Range<u32>) -> (u32, Bytes);

    /// A peer's [`Self::copy`] of a wanted piece. Only what proves sound is used.
    fn take_copy(&mut self, peer: u8, piece: Piece, bytes: Bytes) -> StoreResult<()>;
}
