//! Bringing many objects to a program, instead of sending the program to each.

use hopwire_directory::CatalogVersion;
use hopwire_model::{Caller, ControllerId, NodeId, Version};
use hopwire_vm::Need;
use serde::{Deserialize, Serialize};

use crate::{Failure, Pass, Stay, Stop, TransactionId};

/// Asks any replica of one controller for copies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetch {
    pub id: FetchId,
    /// Where the program waits.
    pub asker: NodeId,
    /// The program's. It takes its payer's turn, and burns its fuel.
    pub pass: Pass,
    pub controller: ControllerId,
    pub needs: Vec<Need>,
    /// For a run at a cut, whose reads no vote covers: its deployment.
    pub unvoted_under: Option<CatalogVersion>,
    /// The answer stops once it has this many bytes of plain fields.
    pub room: u32,
    /// Whether to wait for a write that is pending on one of the objects. It waits only once.
    pub may_wait: bool,
    /// The program is waiting for the first need. All others are only hints, which must not stop it.
    pub is_awaited: bool,
    /// How often it was passed between replicas in search of one that could answer.
    pub detours: u8,
    #[serde(skip)]
    pub stay: Stay,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FetchId {
    /// An answer to an earlier process on the asker's node must not pass for copies of other objects.
    pub transaction: TransactionId,
    /// One of the asker's serials.
    pub gathering: u64,
    pub piece: u16,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetched {
    pub id: FetchId,
    /// Who answered, and copies of the first few needs, in order. There is at least one. A hint that
    /// is in doubt or cannot be read has `None`.
    pub answer: Result<(Stop, Vec<Option<ObjectCopy>>), Failure>,
    /// Only for [`Message::payer`](crate::Message::payer).
    #[serde(skip)]
    pub payer: Option<Caller>,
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
