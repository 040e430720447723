//! What gateways, lanes and leaders say to each other. Any of it may be lost, late or repeated.

use std::collections::BTreeMap;

use hopwire_directory::CatalogVersion;
use hopwire_model::{
    AttemptId, Caller, ControllerId, HistoryId, NodeId, ObjectId, Placement, ReceiptKey, Record,
    SendId, Sent, Subject, Time, Version,
};
use hopwire_vm::{Invocation, Need};
use serde::{Deserialize, Serialize};

use crate::Reservation;

/// Stands for all versions of a program. Two that collide merely share a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProgramId(u32);

impl ProgramId {
    pub fn named(name: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as u32)
    }

    /// Stands for the program's side lane beside the leader of `host`.
    pub fn beside(self, host: ControllerId) -> Self {
        Self(self.0 ^ (u32::from(host.0) + 1).wrapping_mul(0x9e37_79b9))
    }

    /// The controllers whose leaders may run its lane. Gateways use the first that they can reach.
    /// The founders come first, so that no split moves a lane.
    pub fn hosts(self, placement: &Placement) -> impl Iterator<Item = ControllerId> {
        let count = u32::from(placement.founders());
        let founder = move |step| ControllerId(((self.0 % count + step) % count) as u16);
        let children = placement.controller_ids().skip(count as usize);
        (0..count).map(founder).chain(children.filter(|&child| placement.has_keys(child)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LaneId {
    pub program: ProgramId,
    /// The controller beside whose leader it runs.
    pub host: ControllerId,
    pub node: NodeId,
}

impl LaneId {
    /// Whether its controller comes earlier among the program's hosts. Two lanes serve one program
    /// only around a fault, and leaders then grant to the earlier.
    pub fn precedes(self, other: Self, placement: &Placement) -> bool {
        let hosts = || self.program.hosts(placement);
        let place = |lane: Self| hosts().take_while(|&host| host != lane.host).count();
        place(self) < place(other)
    }
}

/// One hand-over of one transaction. A gateway may make several, to the same lane or to others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HandOverId {
    /// No batch that has it is dated later. It also tells the lives of a gateway apart.
    pub deadline: Time,
    pub gateway: NodeId,
    /// Which of that node's gateways it is.
    pub gateway_index: u8,
    /// Names the transaction at its gateway.
    pub transaction: u64,
    /// Counts that transaction's launches.
    pub launch: u16,
}

/// A transaction, with what its gateway learned from running it once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HandOver {
    pub id: HandOverId,
    /// A time that had passed when it was sent.
    pub sent: Time,
    /// Its request times out then, so it is not begun later.
    pub wanted_until: Time,
    pub program: ProgramId,
    pub invocation: Invocation,
    /// Whose work it is: its caller, or the sender of the letter that it delivers.
    pub payer: Caller,
    /// The object that it contends for.
    pub cause: ObjectId,
    /// Its key, and every object that it claimed.
    pub needs: Vec<(Subject, Reservation)>,
    /// What it read, if the gateway has that.
    pub copies: Vec<(Need, Version)>,
    pub fuel: u64,
    /// When its client sent it.
    pub dates: Sent,
    pub send: SendId,
    pub deployment: CatalogVersion,
    /// It delivers a letter behind which another payer's wait.
    pub holds_up_others: bool,
    pub attempts: u16,
    pub hops: u16,
}

/// A delivery that goes together with others of its line. Only a lane may commit it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InLine {
    /// The delivery of the letter before it, unless it is the first that waits.
    pub ahead: Option<ReceiptKey>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Committed(HistoryId, Box<Record>),
    /// This hand-over changed nothing, and never will.
    Returned(Return),
    /// It was in a batch whose outcome the lane cannot learn.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Return {
    /// Too much is waiting, so that trying again would only make it worse.
    Shed(ObjectId),
    /// It could not have this object, or its key. That is rare, and worth another try.
    Blocked(ObjectId),
    /// It would append to an object whose lease has been recalled, and ends at this time. A lane
    /// is no place to wait that long.
    Leased(ObjectId, Time),
    Unreachable(ControllerId),
    /// It needs keys that this controller is giving to its child.
    Splitting(ControllerId),
    /// This node has no lane, or not yet. With the leader of its controller, if it knows one.
    NoLane(Option<NodeId>),
    /// Its key's receipt may have expired while it was on its way.
    TooOld,
    /// Its version of the program has been replaced, or a vote refused it and named no object.
    Refused,
    /// It would store something on this controller, whose disks are nearly full.
    DiskFull(ControllerId),
    /// Its payer has all of the node's memory that it may.
    OverMemoryShare,
}

/// A node, and the index of one of its gateways.
pub type GatewayId = (NodeId, u8);

/// From a busy lane to the gateways that use it. Since protocol 27.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct News {
    pub lane: LaneId,
    /// It reserves little, so nothing should be reserved on its behalf.
    pub is_crowded: bool,
    /// Each busy object, with the host of its side lane if it has one. Empty if none has.
    pub busy: BTreeMap<ObjectId, Option<ControllerId>>,
}

/// A gateway's answer to [`News`] of side lanes. Since protocol 27.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub program: ProgramId,
    pub gateway: GatewayId,
    /// How many transactions it has sent to side lanes since the last news, for each object.
    pub hand_overs: BTreeMap<ObjectId, u32>,
    /// One of its transactions may get nowhere until all are in one lane again.
    pub is_stuck: bool,
}

/// To a leader: all that has changed in what a lane wants there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reserve {
    pub lane: LaneId,
    /// Rises from one message to the next. `None` from a gateway, which asks on the lane's behalf
    /// as it hands over, to save half a round trip.
    pub number: Option<u64>,
    pub asks: Vec<Ask>,
    /// Objects that several transactions each need for themselves, once for each time that two met.
    pub hot: Vec<ObjectId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ask {
    pub subject: Subject,
    /// `None` releases it.
    pub wanted: Option<Reservation>,
    /// The lane has a grant for this, and needs no answer if the leader agrees.
    pub is_renewal: bool,
}

/// From a leader to a lane.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grants {
    pub program: ProgramId,
    /// The number of the last [`Reserve`] that the leader had heard.
    pub heard: u64,
    pub grants: Vec<Grant>,
    /// Keys that cannot be granted, because they have their receipts.
    pub settled: Vec<ReceiptKey>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grant {
    pub subject: Subject,
    pub reservation: Reservation,
    pub version: Version,
    /// The last of the lane's own pending batches that changes the object, and the version should it commit.
    pub after: Option<Box<(AttemptId, Version)>>,
}
