//! What a node answers its clients.

use compact_str::CompactString;
use hopwire_directory::DirectoryError;
use hopwire_model::schema::ArgumentError;
use hopwire_model::{ControllerId, Digest, HistoryId, NodeId, ObjectId, Record, Verdict};
use serde::{Deserialize, Serialize};

use crate::{Found, Status};

/// Chosen by whoever makes a request, to recognise its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

#[derive(Clone, Debug)]
pub enum Answer {
    /// To `Send`: committed or refused, for good. `route` lists the replicas that the program
    /// ran at, and is empty if the answer comes from a receipt.
    Settled { receipt: Box<Receipt>, route: Vec<(NodeId, ControllerId)> },
    /// To `Read`.
    Found { at: HistoryId, found: Found },
    /// To `Query`: what this version of its program said.
    Queried { program: Digest, verdict: Verdict },
    /// To `Now` and `Confirm`.
    Now(HistoryId),
    /// To `Command` and `Refresh`.
    Directory(Result<(), DirectoryError>),
    /// To `Compare`, which fails as a `Command` does.
    Compared(hopwire_directory::Comparison),
    /// To `Survey`: the nodes that replied in time.
    Survey(Vec<Status>),
    /// To `Send`, `Read`, `Query` or `Now`.
    Failed(Failure),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub history_id: HistoryId,
    pub record: Record,
}

impl Receipt {
    /// For a client, who is shown neither the arguments nor what was appended.
    pub fn abridged(history_id: HistoryId, mut record: Record) -> Self {
        record.call.abridge();
        (record.appended, record.leased) = Default::default();
        Self { history_id, record }
    }

    /// About the memory that its verdict takes.
    pub fn bytes(&self) -> usize {
        self.record.verdict.bytes()
    }
}

/// Why a request was not settled. Only after `Unknown` can it have changed anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    #[error("too many transactions want {0} at once; send again later")]
    Contended(ObjectId),
    #[error("controller {0} is unreachable; send again later")]
    Unreachable(ControllerId),
    #[error("this node cannot tell the time without a majority of the directory; try another")]
    NoClock,
    #[error("this node had not yet heard of the latest tokens and programs; send again")]
    OutOfDate,
    /// With the controller that the request needed, if any.
    #[error("the cluster has more work than it can finish in time; send again later")]
    Overloaded(Option<ControllerId>),
    #[error("you are over your fuel quota; send less, or ask the operator for more")]
    OverFuelQuota { on: ControllerId, for_seconds: u64 },
    #[error(
        "you have stored {stored} bytes, and your storage quota is {quota}; history is never \
         deleted, so ask the operator to raise it with `hopwire quota set --storage`"
    )]
    OverStorageQuota { stored: u64, quota: u64 },
    #[error("too much of your work is waiting in the cluster; send less at once, or again later")]
    OverMemoryShare(Option<ControllerId>),
    #[error("you have stored more than is left free on the disks; ask the operator to make room")]
    OverDiskShare(Option<ControllerId>),
    #[error("a disk is nearly full, so no new work is taken until the operator has made room")]
    DiskFull(Option<ControllerId>),
    #[error("not decided in time; send again with the same key")]
    Unknown,
    #[error("this send was so long on its way that its key may have been forgotten; send again")]
    TooOld,
    #[error("this key was already used with another message or other arguments")]
    KeyReused,
    /// Nothing is settled under its key, and no earlier send can be unless a program is deployed.
    #[error(transparent)]
    Misfit(Box<Misfit>),
    #[error("that history identifier is in the future")]
    FutureCut,
    #[error(
        "this needs old history of controller {0}, whose archive cannot be read; ask again later"
    )]
    ArchiveUnavailable(ControllerId),
    #[error(
        "every replica of controller {0} has damage in what this reads; `hopwire status` says whether that can be repaired"
    )]
    Damaged(ControllerId),
    #[error("the cluster is closed until its operator runs `hopwire open`; send again later")]
    Closed,
    #[error(
        "this key was used before and its receipt has expired, and a send with no date may be a \
         late copy; look in the object's history, or choose a new key for a new request"
    )]
    KeyExpired,
    #[error("controller {0} is being split, and takes this work again in a moment; send again")]
    Splitting(ControllerId),
}

/// Why the program in force cannot take a call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Misfit {
    #[error("no deployed program has the kind \"{0}\"")]
    UnknownKind(CompactString),
    #[error("\"{kind}\" has no such message; it has: {known}")]
    UnknownMessage { kind: CompactString, known: String },
    #[error("only an operator may send this message")]
    Forbidden,
    #[error(transparent)]
    Arguments(#[from] ArgumentError),
    #[error("\"{kind}\" has no such query; it has: {known}")]
    UnknownQuery { kind: CompactString, known: String },
    #[error("only operators and auditors may ask this query")]
    ForbiddenQuery,
}
