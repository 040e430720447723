//! What nodes say to each other, and to their clients.
//!
//! Any [`Message`] may be lost, delayed, repeated or overtaken. A transaction first travels as a
//! [`Run`], and is then put to the vote with a [`Prepare`] for each controller. If it meets a
//! conflict it is handed to a lane, whose messages are in `hopwire_lane`.

mod api;
mod bundle;
mod counter;
mod fetch;
mod lease;
mod message;
mod peer;
mod read;
mod run;
mod shares;
mod status;
pub mod trace;
mod vote;
mod weight;

pub use api::{Answer, Failure, Misfit, Receipt, Ticket};
pub use bundle::{ReportBundle, RequestBundle};
pub use counter::{Counter, Counters};
pub use fetch::{Fetch, FetchId, Fetched, ObjectCopy};
pub use lease::{Lease, LeaseNews, LeaseTable, LeaseUse, Leasing, Recall, Standing};
pub use message::{
    Address, ArchiveCheck, Job, Message, Repair, Task, ToGateway, ToLane, ToReplica,
};
pub use peer::{Detour, Forwarded, Ping, ToNode, Vitals};
pub use read::{Found, Query, Read, Reader, SCAN_PAGE_BYTES, Scan, entry_bytes};
pub use run::{Ahead, Ending, Journey, Run, RunResult, Stay, Stop, TransactionId};
pub use shares::{OverShare, Overdraft, Pass, Payer, Pool, Portion};
pub use status::{
    ArchiveStatus, BlockedLetter, Build, CertificateStatus, Holdup, InDoubt, Letters,
    ReplicaStatus, Requests, Status,
};
pub use vote::{
    AttemptStatus, LeaderRequest, NewReceipt, Objection, Origin, Outcome, Part, Participants,
    Positions, Prepare, Reason, ReplyTo, Report,
};
pub use weight::{BYTES_PER_WAITER, UNCOUNTED_BYTES_MAX, hand_over_bytes, result_bytes};

/// The newest version that this build speaks. The encoding does not describe itself, so a released
/// message must never change: see `docs/upgrading.md` for how to add one.
pub const VERSION: u32 = hopwire_directory::SPOKEN.newest;
