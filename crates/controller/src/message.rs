//! What nodes say to each other. Any message may be lost, delayed, repeated or overtaken.

use std::sync::Arc;
use std::time::Duration;

use hopwire_model::{
    AttemptId, Claim, ControllerId, HistoryId, NodeId, ObjectId, ReceiptKey, Record, RequestKey,
    TallyClaim, Time, Version,
};
use hopwire_vm::{Continuation, Finished, Invocation, Need};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::admission::Rank;
use crate::api::{Failure, Found, Query, Receipt, Status};
use crate::owner::Warmth;
use crate::trace::Mark;
use crate::traffic::Parcel;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// A program on its way to the owner of the next object it needs.
    Run(Box<Run>),
    /// A program back at its gateway.
    Home(Box<Homecoming>),
    /// For a controller's leader. A follower passes it on, once.
    ForLeader {
        sender: NodeId,
        errand: Errand,
    },
    /// The same, sent to a follower on purpose: see [`crate::context::Context::route`].
    Relay(Errand),
    /// Where an attempt stands at the sender's controller. Always drawn from the committed log.
    Report {
        attempt: AttemptId,
        standing: Standing,
    },

    Read(Box<Read>),
    Found {
        read: u64,
        found: Box<Found>,
    },

    /// Corrects a sender that took a follower for the leader.
    LeaderIs(NodeId),
    Ping,
    Pong,
    /// Measures lag. `life` names the sender's process, and `sent` is on its own clock.
    Probe {
        life: u64,
        sent: u64,
    },
    Echo {
        life: u64,
        sent: u64,
        /// How late the sender's own turns are.
        lateness: Duration,
    },
    /// The sender has room only for ranks below this.
    Bar(Rank),
    AskStatus {
        survey: u64,
    },
    Status {
        survey: u64,
        status: Box<Status>,
    },

    Consensus(hopwire_consensus::Message),
    Directory(hopwire_directory::Message),

    /// A read waits on an attempt in doubt, about which this controller does not answer.
    HeldUp {
        read: u64,
        by: ControllerId,
    },
    /// One of a transaction's messages, to or from a very busy replica, by way of its aide.
    Parcel(Parcel),
}

impl Message {
    /// The bulk of the traffic, all of which is sent again if it is lost.
    pub fn may_be_funnelled(&self) -> bool {
        use Message::*;
        matches!(self, Run(_) | Home(_) | ForLeader { .. } | Relay(_) | Report { .. })
    }
}

/// When a transaction began. It keeps this across attempts, and the older wins a conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Age {
    pub began: Time,
    /// Names the transaction at its gateway.
    pub serial: u64,
}

/// A program in flight.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub gateway: NodeId,
    pub invocation: Invocation,
    pub journey: Journey,
    pub rank: Rank,
    /// Objects that this transaction has lost before, and must queue for as it reads them.
    pub contested: Vec<Contest>,
    /// Its likely decider, if it queues for just one object and would have that one lent.
    pub borrower: Option<ControllerId>,
    /// It may finish at an owner even if it meets nothing hot, and so must bring its reads home.
    pub keeps_reads: bool,
    /// What the program is waiting to read, and the program itself. `None` before it starts.
    pub suspended: Option<(Need, Continuation)>,
    /// How often it was passed between replicas in search of one that could run it.
    pub detours: u8,
    /// A full leader gave it to a follower. It goes on beside its gateway, where votes are reported.
    pub was_passed_on: bool,
    /// The object whose pending write it is waiting for here.
    #[serde(skip)]
    pub waited_for: Option<ObjectId>,
}

impl Run {
    pub fn new(gateway: NodeId, invocation: Invocation, journey: Journey, rank: Rank) -> Self {
        Self {
            gateway,
            invocation,
            journey,
            rank,
            contested: Vec::new(),
            borrower: None,
            keeps_reads: false,
            suspended: None,
            detours: 0,
            was_passed_on: false,
            waited_for: None,
        }
    }

    /// The object whose owner it is bound for.
    pub fn next_object(&self) -> &ObjectId {
        self.suspended.as_ref().map_or(&self.invocation.call.object, |(need, _)| &need.object)
    }

    /// Whether only a leader's word on that object will do.
    pub fn needs_leader(&self) -> bool {
        self.contested.iter().any(|contest| contest.object == *self.next_object())
    }
}

/// Which run this is, and where it has been.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Journey {
    pub age: Age,
    /// Counts the transaction's launches.
    pub launch: u16,
    pub stops: Vec<Stop>,
    /// The often rewritten objects that it read without a reservation, and how hot each was.
    pub hot: Vec<(ObjectId, Warmth)>,
    /// For a run under a bookmark: the cut that all its reads are pinned to.
    pub cut: Option<HistoryId>,
    /// Only if the transaction is traced.
    pub marks: Option<Vec<Mark>>,
}

impl Journey {
    pub fn new(age: Age, launch: u16) -> Self {
        Self { age, launch, stops: Vec::new(), hot: Vec::new(), cut: None, marks: None }
    }

    pub fn hops(&self) -> u16 {
        self.stops.len().saturating_sub(1) as u16
    }

    pub fn route(&self) -> Vec<NodeId> {
        self.stops.iter().map(|stop| stop.node).collect()
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stop {
    /// Where the program ran.
    pub node: NodeId,
    /// The leader that this replica had just heard from. So no prepare is ever sent to a
    /// controller without a recently confirmed leader.
    pub leader: NodeId,
    /// Its controller's pending votes, which tell whether packets are worth saving.
    pub load: u32,
    /// Whether the node was short of time, and so would make a poor aide.
    pub is_behind: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Homecoming {
    pub journey: Journey,
    pub ending: Ending,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ending {
    /// Nothing in it can be believed until every participant has voted.
    Finished {
        invocation: Invocation,
        finished: Finished,
        /// The attempt that the last stop has begun, if it has.
        ahead: Option<AttemptId>,
    },
    /// The request was settled before.
    Receipt(Receipt),
    Stopped(Failure),
    /// Trying again would only make matters worse: a node is overloaded, or an object's queue will
    /// not drain in time.
    TurnedAway(Failure),
}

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
    /// If the vote is No, reserve the objects that were in the way.
    pub insist: bool,
    /// Only for the decider, and only once every other participant has voted Yes.
    pub referral: Option<Box<Referral>>,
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
}

/// How a transaction uses an object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mode {
    /// It creates, rewrites or destroys it. Otherwise it shares the object, as far as the ranges
    /// of its tallies allow.
    pub exclusive: bool,
    pub tallies: SmallVec<[TallyClaim; 1]>,
}

impl Mode {
    pub fn of(claim: &Claim) -> Self {
        Self { exclusive: claim.write.is_some(), tallies: claim.tallies.clone() }
    }

    /// Whether it would share the object, but with nobody who adds to one of its tallies.
    pub fn is_exact_read(&self) -> bool {
        !self.exclusive && self.needs_exact_value()
    }

    pub fn needs_exact_value(&self) -> bool {
        self.tallies.iter().any(|tally| tally.min == tally.max)
    }

    /// Whether the two could conflict at some value of the object.
    pub fn may_disturb(&self, other: &Self) -> bool {
        let meet =
            |a: &TallyClaim, b: &TallyClaim| a.index == b.index && (a.delta, b.delta) != (0, 0);
        self.exclusive
            || other.exclusive
            || self.tallies.iter().any(|own| other.tallies.iter().any(|theirs| meet(own, theirs)))
    }

    /// A guess at the same program's use of the object, were it to find it as `latest`.
    pub fn moved_to(&self, latest: &Version) -> Self {
        let moved = |tally: &TallyClaim| {
            let value = latest.tally(tally.index);
            match tally.min == tally.max {
                true => TallyClaim { min: value, max: value, ..*tally },
                false => {
                    TallyClaim { min: tally.min.min(value), max: tally.max.max(value), ..*tally }
                }
            }
        };
        Self { exclusive: self.exclusive, tallies: self.tallies.iter().map(moved).collect() }
    }
}

/// An object that a transaction could not have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contest {
    pub object: ObjectId,
    pub mode: Mode,
    /// It changed after it was read, or trying again blindly would fail for some other reason. So
    /// next time it is read at the leader, under reservation.
    pub must_queue: bool,
}

impl Contest {
    pub fn over(claim: &Claim, must_queue: bool) -> Self {
        Self { object: claim.object.clone(), mode: Mode::of(claim), must_queue }
    }
}

/// A read at a cut. It takes no holds, and any replica may answer it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub gateway: NodeId,
    pub serial: u64,
    pub query: Query,
    pub rank: Rank,
    pub at: HistoryId,
}
