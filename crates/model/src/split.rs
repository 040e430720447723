//! Splitting a controller. The *parent* keeps its id and the lower keys, and a new *child* on the
//! same nodes gets the rest.

use serde::{Deserialize, Serialize};

use crate::{Checkpoint, ControllerId, Key, StoreResult};

/// A split that the parent's log has committed. It is true for ever, whoever tells of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    pub parent: ControllerId,
    pub child: ControllerId,
    /// The child's first key.
    pub at: Key,
}

/// Word that a child's store is on this disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Birth {
    pub child: ControllerId,
    /// If not, it was there already and has been left alone.
    pub is_new: bool,
}

/// A store's part in a split.
pub trait Splitting {
    /// For a leader that is about to split, until it returns true. A child starts by reading again all
    /// that is in no index yet, so the store asks for that to be sealed, and indexes it.
    fn prepare_split(&mut self) -> bool;

    /// Gives up the child's keys, which are never asked about again.
    ///
    /// With the child's `first` checkpoint, it also makes a store for the child that shares all of
    /// this one's files, unless the child has one. That is durable before any later checkpoint.
    fn split(&mut self, split: Split, first: Option<Checkpoint>) -> StoreResult<()>;

    /// The store wakes its replica when it has this news.
    fn take_birth(&mut self) -> Option<Birth>;
}
