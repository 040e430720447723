//! Messages between nodes as such, whatever replicas they hold.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use compact_str::CompactString;
use hopwire_directory::SettledMark;
use hopwire_model::encoding::{decode, encode};
use hopwire_model::{Caller, ControllerId, GroupId, NodeId, Service, Split, StoredBytes};
use serde::{Deserialize, Serialize};

use crate::{Message, Overdraft, Pool, Portion, Status};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToNode {
    Ping(Ping),
    /// `via` and `sent` are those of the ping which it answers.
    Pong(Ping),
    /// Whether the node is there, for a read that cannot wait for the rounds of pings.
    Hail {
        gateway: u8,
        read: u64,
    },
    /// Work waits this long at this node: the sender, or one of another region that has told the sender.
    Lag(NodeId, Duration),
    /// The sender's is.
    DiskNearlyFull,
    /// The sender's disk has room, but not for these, who are in order of name.
    DiskHasRoom(Vec<Overdraft>),
    /// Corrects a node that took a follower for the leader.
    LeaderIs(ControllerId, NodeId),
    /// For a node whose map may not show it yet.
    HasSplit(Split),
    AskStatus {
        survey: u64,
    },
    Status {
        survey: u64,
        status: Box<Status>,
    },
    /// For the balancer.
    Load(Box<hopwire_balancer::Report>),
    /// From a leader to the directory's nodes: a page of what members have stored through it.
    Stored(ControllerId, StoredBytes),
    /// To one of the directory's nodes: for the page of totals that comes after this name.
    AskTotals(CompactString),
    Totals(StoredBytes),
    /// Every controller's, for a node that may be unable to ask the directory.
    SettledMarks(Vec<SettledMark>),
    /// The directory's reply to this node's subscriber.
    Directory(hopwire_directory::Message),
    /// From a replica of a controller whose replicas have all restarted.
    AskWitnessed(ControllerId),
    /// From a node whose machine has rebooted: whether the receiver's replica of `group` is known not
    /// to have gone back in time. Needs protocol 27.
    AskProof {
        group: GroupId,
        question: u64,
    },
    Proof {
        group: GroupId,
        question: u64,
        is_proven: bool,
    },
    /// The sender's. Needs protocol 27.
    Vitals(Vitals),
    /// Programs wait this long for a thread at the sender. Needs protocol 27.
    ProgramWait(Duration),
    /// From a controller's leader: how long the receiver is set to keep receipts. Needs protocol 28.
    AskRetention,
    Retention(Duration),
}

/// How a node is doing, for its peers to obey and to compare themselves with.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Vitals {
    pub service: Service,
    /// The percentage that it gets of the processor time that it asks for. `None` without a load.
    pub speed: Option<u8>,
    /// How long its syncs have lately taken.
    pub sync: Option<Duration>,
    /// It has stepped aside or may have to, and wants its peers' vitals. If not, this only answers that.
    pub is_troubled: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ping {
    /// The way that the ping took.
    pub detour: Option<Detour>,
    /// When, by the clock of the node that pings.
    pub sent: u64,
    /// The sender's own monotonic clock.
    pub clock: u64,
    /// How many rounds of pings the sender has made. They stop while it is paused.
    pub rounds: u32,
    /// Of the sender's process.
    pub incarnation: u64,
    pub is_disk_stalled: bool,
    /// The sender's service is [`hopwire_model::ServiceState::Out`].
    pub is_out: bool,
    /// The sender cannot tell the time, and so may be out of touch with the directory.
    pub lacks_time: bool,
}

/// A way round a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Detour {
    /// The bearer.
    pub via: NodeId,
    /// Whether the bearer may use a detour of its own.
    pub is_far: bool,
}

/// A message on its way through other nodes, which do not decode it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forwarded {
    pub from: NodeId,
    pub to: NodeId,
    /// Whether the next node may forward it through yet another.
    pub may_detour: bool,
    /// How many nodes have forwarded it.
    pub hops: u8,
    pub is_bulk: bool,
    pub(crate) payer: Option<Caller>,
    contents: Bytes,
    #[serde(skip)]
    pub(crate) portion: Option<Arc<Portion>>,
}

impl Forwarded {
    pub fn wrap(from: NodeId, to: NodeId, message: &Message, may_detour: bool) -> Self {
        let (is_bulk, contents) = (message.is_bulk(), encode(message).into());
        let (payer, portion) = (message.payer().cloned(), message.portion());
        Self { from, to, may_detour, hops: 0, is_bulk, payer, contents, portion }
    }

    /// For a copy that is only kept, which must not take the room that its own program needs next.
    pub fn count_instead_in(self, pool: &Pool) -> Option<Self> {
        let Some(payer) = &self.payer else { return Some(self) };
        Some(Self { portion: pool.take_if_large(payer, self.contents.len()).ok()?, ..self })
    }

    /// Nothing is ever wrapped twice.
    pub fn open(&self) -> Option<Message> {
        decode(&self.contents).ok().filter(|inner| !matches!(inner, Message::Forwarded(_)))
    }
}
