//! What a leader is asked about an attempt, and where the attempt then stands.

use std::sync::Arc;

use hopwire_directory::CatalogVersion;
use hopwire_model::{
    AttemptId, Claim, ControllerId, HistoryId, NodeId, ObjectId, ReceiptKey, Record, RequestKey,
    Time, Version,
};
use hopwire_vm::Need;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Age, Contest};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Errand {
    /// Vote on this.
    Prepare(Box<Prepare>),
    /// From the coordinator, or from a participant that worked it out.
    Outcome { attempt: AttemptId, outcome: Outcome, asker: Option<Asker> },
    /// From a coordinator that will never announce a commit: make your vote No unless it is sealed.
    Withdraw(AttemptId),
    /// From a participant in doubt: seal your Yes, or if you have not voted, vote No.
    Inquire(AttemptId),
    /// A transaction has ended. Drop its reservations, and let no straggler of its make another.
    Release(Age),
    /// A reader is waiting for the floor to reach this time.
    RaiseFloor(Time),
    /// Settle no more requests that were launched before their gateways heard of this deployment.
    RequireDeployment(CatalogVersion),
    /// Keep these for a transaction that is about to try again.
    Reserve(Age, Vec<Contest>),
}

pub type Participants = SmallVec<[ControllerId; 8]>;

/// Who wants to hear of a ruling, and from whom.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Asker {
    pub node: NodeId,
    /// The replica that is to report, or `None` for the leader. A follower beside the asker can
    /// report one round trip after the question, wherever the leader is.
    pub reporter: Option<NodeId>,
}

impl Asker {
    pub fn via_leader(node: NodeId) -> Self {
        Self { node, reporter: None }
    }
}

/// One participant's share of an attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepare {
    pub attempt: AttemptId,
    pub age: Age,
    pub coordinator: Asker,
    pub participants: Participants,
    pub request: RequestKey,
    pub claims: Vec<Claim>,
    /// Only for the owner of the addressed object.
    pub receipt: Option<(ReceiptKey, Box<Record>)>,
    /// The last that the gateway had heard of when it launched the program.
    pub deployment: CatalogVersion,
    /// If the vote is No, reserve the objects that were in the way.
    pub insist: bool,
    /// Only for the decider, and only once every other participant has voted Yes.
    pub referral: Option<Box<Referral>>,
    /// The millisecond that `now()` gave, if the program asked. The identifier must lie in it.
    pub now_ms: Option<u64>,
    /// The attempt has a decider, here or elsewhere.
    pub has_decider: bool,
    /// It only keeps a place for the receipt, whose record will come with the commit.
    pub is_bookmark: bool,
    /// For the object's owner, and for the decider.
    pub loan: Option<Box<Loan>>,
}

/// Lets attempts with the same decider hold a rewritten object together: see `owner/loans.rs`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loan {
    pub object: ObjectId,
    /// The decider.
    pub borrower: ControllerId,
}

impl Loan {
    /// A loan passes on plain fields, and no tallies.
    pub fn suits(claim: &Claim) -> bool {
        claim.rewrites() && claim.tallies.is_empty()
    }
}

/// What the owner of a hot object needs to run a program again, and to decide its attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Referral {
    pub record: Record,
    pub reads: Vec<(Need, Version)>,
    /// The claims that the other participants hold.
    pub voted: Vec<Claim>,
    pub highest_proposal: Time,
}

/// How the second run differed from the one that was voted on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Amendment {
    /// These take the place of the voted claims on the same objects.
    pub claims: Vec<Claim>,
    pub record: Record,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commitment {
    pub id: HistoryId,
    pub amendment: Option<Arc<Amendment>>,
}

impl Commitment {
    pub fn as_voted(id: HistoryId) -> Self {
        Self { id, amendment: None }
    }

    /// What commits in place of a voted claim.
    pub fn claim<'a>(&'a self, voted: &'a Claim) -> &'a Claim {
        let mut amended = self.amendment.iter().flat_map(|amendment| &amendment.claims);
        amended.find(|claim| claim.object == voted.object).unwrap_or(voted)
    }

    pub fn record<'a>(&'a self, voted: &'a Record) -> &'a Record {
        self.amendment.as_ref().map_or(voted, |amendment| &amendment.record)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    Committed(Commitment),
    Aborted,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Standing {
    /// Yes, at this time or later. Only the coordinator may count it, since only the coordinator
    /// knows that it has not withdrawn.
    Yes(Time),
    /// A Yes that can no longer be withdrawn.
    Sealed(Time),
    Committed(Commitment),
    /// One No aborts the attempt, so a No and an abort are the same thing. With the objects that
    /// were in the way, if any.
    Aborted(Vec<Contest>),
    /// Too old to get a vote. Either it never had one here, or every participant has its outcome.
    Forgotten,
    /// A No for the time alone: it does not suit a controller that has got to this one.
    Mistimed(Time),
}
