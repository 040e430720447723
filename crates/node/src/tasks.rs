//! Which tasks a node has, and what can be in their mailboxes.

use std::time::Duration;

use hopwire_model::{CONTROLLERS_MAX, ControllerId, GroupId, Moment, NodeId, WriteNumber};
use hopwire_protocol::{LeaderRequest, Message, Ticket};
use hopwire_task::Local;

use crate::Request;
use crate::liveness::PeerNews;
use crate::scheduler::TaskId;

pub const HOUSEKEEPING: TaskId = TaskId::URGENT;
pub const GATHERER: TaskId = TaskId(1);
pub const COMPILER: TaskId = TaskId(2);
pub const LEASE_KEEPER: TaskId = TaskId(3);
pub const INSPECTOR: TaskId = TaskId(4);
const FIRST_GATEWAY: usize = 5;

pub enum Input {
    Message(NodeId, Message),
    Local(Local),
    /// With when it came.
    Request(Ticket, Box<Request>, Moment),

    Synced(WriteNumber, Duration),
    StoreNews,
    Peer(NodeId, PeerNews),

    LinkDown(NodeId),
    Remembered(hopwire_directory::Landmark),
    Evidence(hopwire_directory::ClosureName, hopwire_directory::Evidence),
    DiskNearlyFull,
    DiskHasRoom(Vec<hopwire_protocol::Overdraft>),
    ReplicaStarted,
    /// A deployment is to be acknowledged, once all that came before this is compiled.
    Deployed(Ticket),
}

impl Input {
    /// Those that it brings for a leader.
    pub fn requests(&self) -> &[LeaderRequest] {
        let Self::Message(_, Message::Replica(_, message)) = self else { return &[] };
        message.requests()
    }
}

pub enum Kind {
    Housekeeping,
    Gatherer,
    Compiler,
    LeaseKeeper,
    Inspector,
    Gateway(usize),
    Replica(GroupId),
    Lanes(GroupId),
}

/// Every group that there can be has two numbers, whether or not it is here.
pub struct Tasks {
    gateways: usize,
}

impl Tasks {
    pub fn new(gateways: u8) -> Self {
        Self { gateways: gateways.into() }
    }

    pub fn count(&self) -> usize {
        FIRST_GATEWAY + self.gateways + 2 * (usize::from(CONTROLLERS_MAX) + 1)
    }

    pub fn gateway(&self, index: u8) -> Option<TaskId> {
        (usize::from(index) < self.gateways).then(|| TaskId(FIRST_GATEWAY + usize::from(index)))
    }

    /// Deals numbers out to the gateways.
    pub fn gateway_for(&self, number: u64) -> TaskId {
        TaskId(FIRST_GATEWAY + (number % self.gateways as u64) as usize)
    }

    /// The numbers of batches may all be multiples of one size, so they are mixed first.
    pub fn gateway_for_many(&self, first: u64) -> TaskId {
        self.gateway_for(first.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32)
    }

    pub fn gateways(&self) -> impl Iterator<Item = TaskId> {
        (FIRST_GATEWAY..FIRST_GATEWAY + self.gateways).map(TaskId)
    }

    pub fn replica(&self, group: GroupId) -> TaskId {
        TaskId(FIRST_GATEWAY + self.gateways + 2 * index(group))
    }

    pub fn lanes(&self, host: GroupId) -> TaskId {
        TaskId(self.replica(host).0 + 1)
    }

    pub fn kind(&self, task: TaskId) -> Kind {
        match (task, task.0.checked_sub(FIRST_GATEWAY + self.gateways)) {
            (HOUSEKEEPING, _) => Kind::Housekeeping,
            (GATHERER, _) => Kind::Gatherer,
            (COMPILER, _) => Kind::Compiler,
            (LEASE_KEEPER, _) => Kind::LeaseKeeper,
            (INSPECTOR, _) => Kind::Inspector,
            (TaskId(id), None) => Kind::Gateway(id - FIRST_GATEWAY),
            (_, Some(number)) if number % 2 == 0 => Kind::Replica(group_at(number / 2)),
            (_, Some(number)) => Kind::Lanes(group_at(number / 2)),
        }
    }
}

fn group_at(index: usize) -> GroupId {
    index.checked_sub(1).map_or(GroupId::Directory, |it| ControllerId(it as u16).into())
}

pub fn index(group: GroupId) -> usize {
    group.controller().map_or(0, |controller| usize::from(controller.0) + 1)
}
