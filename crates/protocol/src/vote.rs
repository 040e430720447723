//! What a leader is asked about an attempt, and where the attempt then stands.

use std::sync::Arc;
use std::time::Duration;

use hopwire_directory::CatalogVersion;
use hopwire_lane::{LaneId, ProgramId, Reserve};
use hopwire_model::{
    AttemptId, Charge, Claim, ControllerId, HistoryId, LogPosition, NodeId, ObjectId, ReceiptKey,
    RecentRead, Record, RequestKey, Sent, Time,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Address, Payer, Recall, Task};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LeaderRequest {
    /// Vote on this. Its coordinator keeps it too, in case it must be sent again.
    Prepare(Arc<Prepare>),
    /// From the coordinator, or from a participant that worked it out.
    Outcome(AttemptId, Outcome, Positions),
    /// From a coordinator that has every Yes: log that, with the identifier's time, and tell the asker.
    Seal(AttemptId, Time, ReplyTo, Positions),
    /// From a coordinator that will never ask for a seal: make your vote No unless it is sealed.
    Withdraw(AttemptId),
    /// From a participant in doubt: take no seal from now on, or if you have not voted, vote No.
    Inquire(AttemptId),
    /// Commit this snapshot transaction with this record, and tell the asker.
    CommitSnapshot(AttemptId, Box<Record>, ReplyTo),
    /// A reader is waiting for the closed timestamp to reach this time.
    CloseTimestamp(Time),
    /// Settle no more requests that were launched before their gateways heard of this deployment.
    RequireDeployment(CatalogVersion),
    Reserve(Reserve),
    Recall(Recall),
}

pub type Participants = SmallVec<[ControllerId; 8]>;

/// How far other participants' logs were committed when they reported. Whoever acts on their reports
/// logs this first, and so can tell a participant whose disks have all forgotten its half.
pub type Positions = Vec<(ControllerId, LogPosition)>;

/// Who wants to hear of a command, and from whom.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReplyTo {
    pub address: Address,
    /// The node whose replica is to report, or `None` for the leader. A follower beside the asker can
    /// report one round trip after the question, wherever the leader is.
    pub reporter: Option<NodeId>,
}

impl ReplyTo {
    pub fn via_leader(address: Address) -> Self {
        Self { address, reporter: None }
    }
}

/// One participant's share of an attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepare {
    pub attempt: AttemptId,
    pub coordinator: ReplyTo,
    pub participants: Participants,
    pub origin: Origin,
    /// The millisecond that `now()` gave, if a program asked. The identifier must lie in it.
    pub now_ms: Option<u64>,
    /// The first end of a lease that it read under, or of the window of a dated id that it tried to
    /// create. The identifier must not pass it.
    pub not_after: Option<Time>,
    /// How many transactions' reads it stands for. Zero unless it is in the sample.
    pub sample: u16,
    /// In order. Only a lane's batch has more than one.
    pub parts: SmallVec<[Part; 1]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    Gateway,
    /// It only keeps a place for a receipt, whose record will come with the commit. That may take
    /// this much longer than an outcome does.
    Snapshot(Duration),
    Lane(ProgramId),
    /// A lane's batch that follows this undecided one, and commits only after it. Each participant is
    /// told the last such batch in which it takes part. Since protocol 27.
    LaneBehind(ProgramId, AttemptId),
}

/// What one transaction asks of one participant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    /// Of the transaction in its attempt.
    pub place: u16,
    pub request: RequestKey,
    /// The last that the gateway had heard of when it launched the program.
    pub deployment: CatalogVersion,
    pub payer: Payer,
    /// It delivers a letter, so no client has chosen `request`.
    pub is_delivery: bool,
    pub claims: Vec<Claim>,
    pub recent_reads: Vec<RecentRead>,
    /// Only for the owner of the addressed object.
    pub receipt: Option<Box<NewReceipt>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewReceipt {
    pub key: ReceiptKey,
    pub record: Record,
    pub charge: Option<Charge>,
    pub sent: Sent,
}

impl Part {
    /// Whether its commit would take room on this participant's disks.
    pub fn stores(&self) -> bool {
        self.receipt.is_some() || self.claims.iter().any(Claim::appends)
    }
}

impl Origin {
    /// Of an attempt whose coordinator has this address.
    pub fn lane(self, Address { node, task }: Address) -> Option<LaneId> {
        let (Self::Lane(program) | Self::LaneBehind(program, _)) = self else { return None };
        let Task::Lanes(host) = task else { return None };
        Some(LaneId { program, host, node })
    }

    /// The batch that it follows.
    pub fn ahead(self) -> Option<AttemptId> {
        let Self::LaneBehind(_, ahead) = self else { return None };
        Some(ahead)
    }
}

impl Prepare {
    pub fn lane(&self) -> Option<LaneId> {
        self.origin.lane(self.coordinator.address)
    }

    pub fn claims(&self) -> impl Iterator<Item = &Claim> {
        self.parts.iter().flat_map(|part| &part.claims)
    }

    /// The latest of its parts'. Those of a Yes all have the same.
    pub fn deployment(&self) -> CatalogVersion {
        self.parts.iter().map(|part| part.deployment).max().unwrap_or_default()
    }

    pub fn receipt_keys(&self) -> impl Iterator<Item = ReceiptKey> {
        self.parts.iter().filter_map(|part| Some(part.receipt.as_ref()?.key))
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Outcome {
    /// With the identifier of its first transaction.
    Committed(HistoryId),
    Aborted,
}

/// A reason for a No.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Objection {
    /// Of the transaction in its attempt.
    pub place: u16,
    pub reason: Reason,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// What it read of this object is stale, or another attempt holds or has reserved the object. In
    /// a lane's batch, a key that is taken counts as a conflict over the addressed object.
    Conflict(ObjectId),
    /// It would append to a leased object. The lease has been recalled, and ends then.
    Leased(ObjectId, Time),
    /// The request itself: its key is taken, its program has been replaced, or its payer has no room
    /// for its letters or on the disk.
    Refused,
    /// The receipt of an earlier send of its key may have expired while it was on its way.
    TooOld,
    /// This controller's disks are nearly full.
    DiskFull(ControllerId),
}

impl Objection {
    /// The object that was in the way, if any was.
    pub fn object(&self) -> Option<&ObjectId> {
        match &self.reason {
            Reason::Conflict(object) | Reason::Leased(object, _) => Some(object),
            Reason::Refused | Reason::TooOld | Reason::DiskFull(_) => None,
        }
    }

    /// The leased object that was in the way, and the end of its lease.
    pub fn lease(&self) -> Option<(ObjectId, Time)> {
        let Reason::Leased(object, end) = &self.reason else { return None };
        Some((object.clone(), *end))
    }
}

/// Always drawn from the controller's committed log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub from: ControllerId,
    pub attempt: AttemptId,
    pub status: AttemptStatus,
    /// The last entry that the reporter had applied.
    pub applied: LogPosition,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AttemptStatus {
    /// Yes, at this time or later. Only the coordinator may count it, since only the coordinator
    /// knows that it has not withdrawn.
    Yes(Time),
    /// A Yes from a participant that knows of every other. It can no longer be withdrawn. This is the
    /// identifier's time, which a late date may have raised above every proposal.
    Sealed(Time),
    /// A Yes that will never be sealed. It is not a No: the directory may yet uphold another's seal.
    Doubting,
    Committed(HistoryId),
    /// One No aborts the attempt, so a No and an abort are the same thing.
    Aborted(Vec<Objection>),
    /// Too old to get a vote. Either it never had one here, or every participant has its outcome.
    Forgotten,
    /// A No for the time alone: it does not suit a controller that has got to this one, or
    /// this one is past the end of its leases.
    Mistimed(Time),
    /// A No for the transactions at these places, which claim what a split has taken or is taking.
    /// That is not contention.
    Misrouted(Vec<u16>),
}
