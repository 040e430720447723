//! Damage on a replica's disk, and what a store offers for repairing it.
//!
//! Replicas' histories are the same byte for byte, so a damaged piece is fetched from a peer by its
//! offset. All else in an archive is made again from the history or from memory.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{StoreError, StoreResult};

/// Where damage lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Part {
    /// In the frame that holds this offset.
    History(u64),
    /// Of the block of history with this number.
    Summary(u64),
    /// The run with this number.
    Index(u64),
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
    /// The bytes of history that it needs from a peer.
    pub wanted: Option<Range<u64>>,
    /// Both peers have answered, and neither had a sound copy. They are asked again all the same.
    pub is_stuck: bool,
}

/// A store's condition. The counts are since it was opened.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// Oldest first. Of very many, not all: `found` less `repaired` is their number.
    pub repairs: Vec<Repair>,
    pub found: u64,
    pub repaired: u64,
    /// How often the scrubber has read everything.
    pub scrubs: u64,
}

impl Health {
    pub fn is_damaged(&self, part: Part) -> bool {
        self.repairs.iter().any(|repair| repair.damage.part == part)
    }
}

/// What a replica has of a range of the history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryCopy {
    /// Not checked: a copy that is damaged in one place can still repair a peer that is damaged in
    /// another.
    pub bytes: Bytes,
    /// Where the history ends that it has applied. Any bytes beyond are left from an earlier life.
    pub applied: u64,
    /// Its summaries of the range, in an encoding of the store's own.
    pub summaries: Bytes,
}

/// How much of a peer's history is known to be this replica's too. Once a loss has been accepted,
/// there may be two histories, both made of sound frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shared {
    Nothing,
    Applied,
    Everything,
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

    /// Brings [`Self::health`] up to date.
    fn poll_repairs(&mut self) -> StoreResult<()>;

    fn health(&self) -> Health;

    /// As much of this range of the history as is here.
    fn copy(&self, range: Range<u64>) -> HistoryCopy;

    /// A peer's [`Self::copy`] of a wanted range. Only what proves sound is used, and what is not
    /// `shared` only if this replica's own checksums confirm it.
    fn take_copy(
        &mut self,
        peer: u8,
        range: Range<u64>,
        copy: HistoryCopy,
        shared: Shared,
    ) -> StoreResult<()>;

    /// What it needs of a peer's indexes, to make its own again across history that is lost. Only
    /// stores know what is in these questions, and in the answers.
    fn questions(&self) -> Vec<Bytes> {
        Vec::new()
    }

    /// It takes a while to work out, so the first asking is never answered.
    fn answer(&mut self, _question: &[u8]) -> StoreResult<Option<Bytes>> {
        Ok(None)
    }

    /// From a peer that has applied the same history.
    fn take_answer(&mut self, _answer: &[u8]) -> StoreResult<()> {
        Ok(())
    }

    /// For the result of a read that can be tried again: `None` if it met damage, which is then
    /// being repaired.
    fn unless_damaged<T>(&mut self, result: StoreResult<T>) -> StoreResult<Option<T>> {
        match result {
            Err(StoreError::Damaged(damage)) => self.repair(damage).map(|()| None),
            other => other.map(Some),
        }
    }
}
