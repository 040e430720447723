//! A program on its travels, and what it brings home.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use hopwire_directory::CatalogVersion;
use hopwire_lane::ProgramId;
use hopwire_model::{
    AttemptId, Call, Caller, ControllerId, HistoryId, Moment, NodeId, ObjectId, Placement, SendId,
    Sent, Time, Version,
};
use hopwire_vm::{Continuation, Finished, Interruption, Invocation, Need};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::trace::Mark;
use crate::{Address, Failure, Leasing, Misfit, ObjectCopy, Pass, Payer, Portion, Receipt};

/// A program in flight.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    /// Who launched it, and gets its result.
    pub home: Address,
    pub invocation: Invocation,
    pub journey: Journey,
    /// Whether a full disk or its caller's quota may turn it away. Not once it has cost a vote.
    pub is_new_work: bool,
    /// It runs at `journey.cut`, and nothing of it is voted on or stored.
    pub is_query: bool,
    /// As [`Pass::barred`].
    pub barred: Vec<ControllerId>,
    /// When its gateway launched it, having just been told by the witnesses which version is in force.
    pub launched: Option<Time>,
    /// If the call no longer fits its program, it only looks for a receipt, and this is its answer
    /// if there is none.
    pub misfit: Option<Box<Misfit>>,
    /// What the program is waiting to read, and the program itself. `None` before it starts.
    pub suspended: Option<(Need, Continuation)>,
    /// How often it was passed between replicas in search of one that could run it.
    pub detours: u8,
    /// How many nodes have said that its next object is elsewhere. Only one, unless their maps differ.
    pub redirections: u8,
    #[serde(skip)]
    pub stay: Stay,
}

/// A job's time with one replica, in however many queues it spends it. None of it travels.
#[derive(Clone, Debug, Default)]
pub struct Stay {
    pub began: Option<Moment>,
    /// If its caller's quota should turn it away.
    pub seconds_over_quota: Option<u64>,
    /// The object whose pending write it is waiting for.
    pub waited_for: Option<ObjectId>,
    /// What has been gathered for it, and it has not yet read.
    pub copies: HashMap<Need, ObjectCopy>,
    /// If it has proved long, and waits to start again. It waits for nothing else meanwhile.
    pub interrupted: Option<Box<Interruption>>,
    /// Of its node's memory, while it waits.
    pub portion: Option<Arc<Portion>>,
}

impl Run {
    pub fn new(home: Address, invocation: Invocation, journey: Journey) -> Self {
        Self {
            home,
            invocation,
            journey,
            is_new_work: false,
            is_query: false,
            barred: Vec::new(),
            launched: None,
            misfit: None,
            suspended: None,
            detours: 0,
            redirections: 0,
            stay: Stay::default(),
        }
    }

    /// Whose turn it takes, and whose fuel it burns.
    pub fn payer(&self) -> &Caller {
        self.journey.poster.as_deref().unwrap_or(&self.invocation.call.caller)
    }

    pub fn pass(&self) -> Pass {
        let payer = self.journey.payer(&self.invocation.call);
        let Self { is_new_work, is_query, .. } = *self;
        Pass { payer, is_new_work, is_query, barred: self.barred.clone() }
    }

    /// Whether all the nodes and controllers that it names exist.
    pub fn is_well_formed(&self, placement: &Placement) -> bool {
        placement.has_node(self.home.node) && self.journey.is_well_formed(placement)
    }

    /// The object whose owner it is bound for.
    pub fn next_object(&self) -> &ObjectId {
        self.suspended.as_ref().map_or(&self.invocation.call.object, |(need, _)| &need.object)
    }
}

/// Names a transaction at its gateway, or in its lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionId {
    /// An earlier process on that node may have used the same serial.
    pub began: Time,
    pub serial: u64,
}

/// Which run this is, and where it has been.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Journey {
    pub transaction: TransactionId,
    /// Counts the transaction's launches.
    pub launch: u16,
    /// The last that its gateway had heard of.
    pub deployment: CatalogVersion,
    /// No later than its client sent it, or else than it came to its gateway.
    pub sent: Sent,
    /// Its client gave no date.
    pub is_undated: bool,
    pub stops: SmallVec<[Stop; 8]>,
    /// For each controller that it has had copies from: the replica that last sent any.
    pub fetched_from: Vec<Stop>,
    /// What those copies cost, in fuel.
    pub gathered: u64,
    /// For a delivery: on whose behalf its letter was sent.
    pub poster: Option<Box<Caller>>,
    /// For a delivery: another poster's letters wait behind its own.
    pub holds_up_others: bool,
    /// Nobody waits for it after this, so it is dropped wherever it is.
    pub deadline: Time,
    /// In fuel, of all its steps so far: the program's own, and what its data costs.
    pub cost: u64,
    /// By the program itself, at all its stops so far.
    pub fuel: u64,
    /// The hot objects that it has read.
    pub hot: BTreeSet<ObjectId>,
    /// An object over which a vote of its own would surely be lost.
    pub doomed_by: Option<ObjectId>,
    /// It only fetches copies for this program's lane.
    pub scout_for: Option<ProgramId>,
    /// For a scout: what its lane has already.
    pub at_hand: BTreeSet<Need>,
    /// For a scout: the time of the cut that it was sent to read at, if any.
    pub sought_cut: Time,
    /// For a run under a snapshot transaction: the cut that all its reads are pinned to.
    pub cut: Option<HistoryId>,
    /// How far ahead of its host's clock `now()` is.
    pub lead: Duration,
    pub leasing: Leasing,
    /// Only if the transaction is traced.
    pub marks: Option<Vec<Mark>>,
    /// Of its gateway's memory, once it has brought a large result home.
    #[serde(skip)]
    pub portion: Option<Arc<Portion>>,
}

impl Journey {
    pub fn new(transaction: TransactionId, launch: u16, deadline: Time) -> Self {
        let (deployment, stops, poster, fuel, hot, doomed_by, scout_for, cut, lead, marks) =
            Default::default();
        Self {
            transaction,
            launch,
            deployment,
            sent: Sent::first(transaction.began),
            is_undated: false,
            stops,
            fetched_from: Vec::new(),
            gathered: 0,
            poster,
            holds_up_others: false,
            deadline,
            cost: 0,
            at_hand: BTreeSet::new(),
            sought_cut: Time(0),
            fuel,
            hot,
            doomed_by,
            scout_for,
            cut,
            lead,
            leasing: Leasing::default(),
            marks,
            portion: None,
        }
    }

    fn is_well_formed(&self, placement: &Placement) -> bool {
        self.sources().all(|stop| {
            placement.has_controller(stop.controller)
                && placement.has_node(stop.node)
                && placement.has_node(stop.leader)
        })
    }

    pub fn payer(&self, call: &Call) -> Payer {
        let caller = self.poster.as_deref().unwrap_or(&call.caller).clone();
        Payer { caller, holds_up_others: self.holds_up_others }
    }

    /// Every replica that it has read from.
    pub fn sources(&self) -> impl Iterator<Item = &Stop> {
        self.stops.iter().chain(&self.fetched_from)
    }

    pub fn note_fetch(&mut self, from: Stop, cost: u64) {
        self.fetched_from.retain(|known| known.controller != from.controller);
        self.fetched_from.push(from);
        self.gathered = self.gathered.saturating_add(cost);
    }

    /// Whether a lane will run it again, so that it need not be careful what it reads.
    pub fn is_for_a_lane(&self) -> bool {
        self.doomed_by.is_some() || self.scout_for.is_some()
    }

    /// The cut at which a replica is to read `need`, for a request of time `requested`. The latest version
    /// stands in for that at a [recent cut](Need::recent_cut), unless no vote is to check it. A scout waits
    /// for the cut that it was sent for. If it waited for a later one, it would miss its `now()` too.
    pub fn cut_for(&self, need: &Need, requested: Time) -> Option<HistoryId> {
        let is_recent = need.recent_cut(requested.max(self.sought_cut)).is_some();
        need.at.or(self.cut).filter(|_| self.cut.is_some() || !is_recent)
    }

    pub fn send(&self) -> SendId {
        SendId { is_undated: self.is_undated, serial: self.transaction.serial }
    }

    pub fn hops(&self) -> u16 {
        self.stops.len().saturating_sub(1) as u16
    }

    pub fn route(&self) -> Vec<(NodeId, ControllerId)> {
        self.stops.iter().map(|stop| (stop.node, stop.controller)).collect()
    }
}

/// A replica that a program has read from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stop {
    pub node: NodeId,
    pub controller: ControllerId,
    /// The leader that this replica had just heard from. So no prepare is ever sent to a
    /// controller without a recently confirmed leader.
    pub leader: NodeId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunResult {
    pub journey: Journey,
    pub ending: Ending,
}

impl RunResult {
    /// Whether its gateway could act on it. One that is malformed is as good as lost.
    pub fn is_well_formed(&self, placement: &Placement) -> bool {
        self.journey.is_well_formed(placement)
            && match self.ending {
                Ending::Finished { ref finished, ref ahead, .. } => {
                    let fits = |Ahead { owners, .. }: &Ahead| {
                        owners.len() == 1 + finished.claims.len()
                            && owners.iter().all(|&owner| placement.has_controller(owner))
                    };
                    self.journey.sources().next().is_some() && ahead.as_deref().is_none_or(fits)
                }
                Ending::Stopped(Failure::Unreachable(controller)) => {
                    placement.has_controller(controller)
                }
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
        ahead: Option<Box<Ahead>>,
    },
    /// A scout has read this, and what it needs next its lane has.
    Scouted(Vec<(Need, Version)>),
    /// The request was settled before.
    Receipt(Receipt),
    Stopped(Failure),
    /// Trying again would only make matters worse: a node is overloaded. Or it would be of no use:
    /// the call does not fit its program.
    TurnedAway(Failure),
}

/// An attempt that a program's last stop has begun, and that its gateway is to complete.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ahead {
    pub attempt: AttemptId,
    /// Of the receipt, and then of each claim. The gateway's map may be from the other side of a
    /// split, and a claim that each left to the other would get no vote.
    pub owners: Vec<ControllerId>,
}
