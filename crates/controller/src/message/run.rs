//! A program on its travels, and what it brings home.

use std::time::Duration;

use hopwire_directory::{CatalogVersion, Freshness};
use hopwire_model::{AttemptId, Caller, ControllerId, HistoryId, NodeId, ObjectId, Time, Topology};
use hopwire_vm::{Continuation, Finished, Invocation, Need};
use serde::{Deserialize, Serialize};

use super::{Age, Contest};
use crate::admission::Rank;
use crate::api::{Failure, Receipt};
use crate::gateway::Misfit;
use crate::owner::Warmth;
use crate::trace::Mark;

/// A program in flight.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub gateway: NodeId,
    pub invocation: Invocation,
    pub journey: Journey,
    pub rank: Rank,
    /// Its gateway's catalog and its token's expiry, until a second machine has checked those and
    /// the invocation's time.
    pub undated: Option<(Freshness, Time)>,
    /// Objects that this transaction has lost before, and must queue for as it reads them.
    pub contested: Vec<Contest>,
    /// Its likely decider, if it queues for just one object and would have that one lent.
    pub borrower: Option<ControllerId>,
    /// It may finish at an owner even if it meets nothing hot, and so must bring its reads home.
    pub keeps_reads: bool,
    /// If the call no longer fits its program, it only looks for a receipt, and this is its answer
    /// if there is none.
    pub misfit: Option<Box<Misfit>>,
    /// What the program is waiting to read, and the program itself. `None` before it starts.
    pub suspended: Option<(Need, Continuation)>,
    /// For a delivery: the caller whose transaction sent the letter, once that has been read.
    pub poster: Option<Box<Caller>>,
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
            undated: None,
            contested: Vec::new(),
            borrower: None,
            keeps_reads: false,
            misfit: None,
            suspended: None,
            poster: None,
            detours: 0,
            was_passed_on: false,
            waited_for: None,
        }
    }

    /// Whose turn it takes, and whose fuel it burns.
    pub fn payer(&self) -> &Caller {
        self.poster.as_deref().unwrap_or(&self.invocation.call.caller)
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
    /// The last that its gateway had heard of.
    pub deployment: CatalogVersion,
    pub stops: Vec<Stop>,
    /// The often rewritten objects that it read without a reservation, and how hot each was.
    pub hot: Vec<(ObjectId, Warmth)>,
    /// For a run under a bookmark: the cut that all its reads are pinned to.
    pub cut: Option<HistoryId>,
    /// How far ahead of its host's clock `now()` is.
    pub lead: Duration,
    /// By the program itself, at all its stops so far.
    pub fuel_burnt: u64,
    /// Only if the transaction is traced.
    pub marks: Option<Vec<Mark>>,
}

impl Journey {
    pub fn new(age: Age, launch: u16) -> Self {
        let (deployment, stops, hot, cut, lead, fuel_burnt, marks) = Default::default();
        Self { age, launch, deployment, stops, hot, cut, lead, fuel_burnt, marks }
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

impl Homecoming {
    /// Whether its gateway could act on it. One that is malformed is as good as lost.
    pub fn is_well_formed(&self, topology: Topology) -> bool {
        let exists = |controller: ControllerId| controller.0 < topology.controllers;
        let is_replica = |node: NodeId| node.controller().is_some_and(exists);
        let stops = &self.journey.stops;
        stops.iter().all(|stop| is_replica(stop.node) && is_replica(stop.leader))
            && match self.ending {
                Ending::Finished { .. } => !stops.is_empty(),
                Ending::Stopped(Failure::Unreachable(controller)) => exists(controller),
                _ => true,
            }
    }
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
    /// not drain in time. Or it would be of no use: the call does not fit its program.
    TurnedAway(Failure),
}
