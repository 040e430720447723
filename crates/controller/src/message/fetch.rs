//! Bringing many objects to a program, instead of sending the program to each.

use std::sync::Arc;

use hopwire_directory::CatalogVersion;
use hopwire_model::{Caller, NodeId, Version};
use hopwire_vm::Need;
use serde::{Deserialize, Serialize};

use super::{Payer, Stop, TransactionId};
use crate::api::Failure;
use crate::owner::Berth;

/// Asks any replica of one controller for copies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetch {
    pub id: FetchId,
    /// Where the program waits.
    pub asker: NodeId,
    /// Whose turn it takes, and whose fuel it burns.
    pub payer: Caller,
    pub needs: Vec<Need>,
    /// For a run under a bookmark, which must not see what a newer version has written.
    pub deployment: Option<CatalogVersion>,
    /// The answer stops once it has this many bytes of plain fields.
    pub room: u32,
    /// Whether the program is waiting for the first of them. The rest are only hints.
    pub is_awaited: bool,
    /// Whether to wait for a write that is pending on the awaited object. It waits only once.
    pub may_wait: bool,
    /// Whether a full disk turns it away, as it would the program.
    pub is_new_work: bool,
    /// Whose share of the disk turns it away, likewise.
    pub share_of: Option<Payer>,
    /// How often it was passed between replicas in search of one that could answer.
    pub detours: u8,
    /// What it counts as where it waits.
    #[serde(skip)]
    pub berth: Option<Arc<Berth>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchId {
    /// An answer to an earlier life of the asker must not pass for copies of other objects.
    pub transaction: TransactionId,
    /// One of the asker's serials.
    pub gathering: u64,
    pub piece: u16,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetched {
    pub id: FetchId,
    /// Who answered, and copies of the first few needs, in order. One that was only hinted at, and
    /// cannot be read now, is `None`.
    pub answer: Result<(Stop, Vec<Option<ObjectCopy>>), Failure>,
}

/// An object, as a program that hopped to it would have found it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ObjectCopy {
    pub version: Version,
    /// A lane has marked it.
    pub is_hot: bool,
    /// It is hot, and has a write pending as well.
    pub is_doomed: bool,
}
