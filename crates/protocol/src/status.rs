//! How a node is, for its operator.

use std::collections::BTreeSet;
use std::time::Duration;

use hopwire_balancer::{Findings, Report};
use hopwire_directory::{Catalog, CatalogVersion, Protocols, WallOffset};
use hopwire_model::{AttemptId, ControllerId, GroupId, Health, NodeId, ObjectId, RequestKey, Time};
use serde::{Deserialize, Serialize};

use crate::Counters;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub node: NodeId,
    /// All its replicas have caught up, it can tell the time, and it has a fresh catalog.
    pub ready: bool,
    /// On a node that holds a replica of the directory.
    pub wall_offset: Option<WallOffset>,
    /// The node whose monotonic clock has lately stood still, jumped or run fast, as seen from here.
    pub wrong_clock: Option<NodeId>,
    /// The peers whose clocks part from its own faster than is assumed, each with its gain in ppm.
    pub drifts: Vec<(NodeId, i32)>,
    /// Its groups take no new work meanwhile.
    pub is_disk_nearly_full: bool,
    /// Of the write-ahead log that its replicas share.
    pub log: Health,
    /// `None` without TLS.
    pub certificate: Option<CertificateStatus>,
    /// Those that are running, in order of group.
    pub replicas: Vec<ReplicaStatus>,
    /// The peers that it reaches only through another node, each with that node.
    pub detours: Vec<(NodeId, NodeId)>,
    /// It has no request, program, read or hold in hand.
    pub is_idle: bool,
    pub counters: Counters,
    /// Over the last second.
    pub load: Report,
    /// On the node that runs the balancer.
    pub findings: Option<Findings>,
    pub build: Build,
}

/// The binary that runs a node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Build {
    /// Its release and commit.
    pub version: String,
    pub speaks: Protocols,
    /// No build that is older than this protocol can start on the node's disk, or connect to it.
    pub requires: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CertificateStatus {
    /// Zero if it has none that a client would accept.
    pub expires: Time,
    /// It has asked for another, and no signer answers.
    pub is_overdue: bool,
    /// It has the authority's key, and renews the others' certificates.
    pub is_signer: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub group: GroupId,
    pub leader: Option<NodeId>,
    pub consensus: hopwire_consensus::Status,
    /// The directory's replica elects nobody until enough of these nodes have said how far
    /// the directory had come.
    pub awaited_nodes: Vec<NodeId>,
    /// From the directory's replica: the node that each of time's seats needs. Time needs most seats.
    pub seats_need: Vec<NodeId>,
    pub disk: Health,
    pub archive: ArchiveStatus,
    /// Yes votes whose outcome is not yet known here.
    pub pending: u32,
    /// The oldest of those that are overdue, on a leader.
    pub in_doubt: Vec<InDoubt>,
    pub letters: Letters,
    /// Outcomes kept in case another participant asks for them.
    pub remembered: u32,
    /// Objects that are leased, or whose leases have yet to be released.
    pub leases: u32,
    /// Its log shuts out every try from before this deployment or halt.
    pub deployment: CatalogVersion,
}

impl Status {
    /// For a `catalog` that is closed: the controllers on which a transaction may still commit.
    ///
    /// Any replica can vouch for its controller, since no Yes follows a halt in the log.
    pub fn unsettled(statuses: &[Self], catalog: &Catalog) -> Vec<ControllerId> {
        let (halt, replicas) =
            (catalog.last_deployment(), statuses.iter().flat_map(|it| &it.replicas));
        let settled = replicas.filter(|replica| replica.deployment >= halt && replica.pending == 0);
        let settled = BTreeSet::from_iter(settled.filter_map(|replica| replica.group.controller()));
        catalog.placement().controllers().filter(|it| !settled.contains(it)).collect()
    }

    pub fn replica(&self, group: impl Into<GroupId>) -> Option<&ReplicaStatus> {
        let group = group.into();
        self.replicas.iter().find(|replica| replica.group == group)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ArchiveStatus {
    /// Sealed files that are not yet verified in the archive, and so cannot leave this disk.
    pub files_waiting: u32,
    /// What went wrong in the last minute, unless a file has been archived since.
    pub failure: Option<String>,
}

/// An attempt whose holds must stay until other controllers answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InDoubt {
    pub attempt: AttemptId,
    pub waited: Duration,
    pub holds: Vec<ObjectId>,
    pub waiting_for: Vec<ControllerId>,
}

/// The letters that a controller's objects have sent, and that are still to be delivered.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Letters {
    /// Timers that are not due among them.
    pub waiting: u32,
    /// Its part of the cluster's count of those that were refused. After a split it can be negative.
    pub refused: i64,
    /// On a leader: those whose turn came seconds ago.
    pub blocked: u32,
    pub oldest_blocked: Vec<BlockedLetter>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockedLetter {
    pub letter: ObjectId,
    /// Since its turn came, or since this replica began to lead.
    pub waited: Duration,
    /// How many of its line must wait for it.
    pub behind: u32,
    pub reason: String,
}

/// An object that transactions are waiting for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdup {
    pub object: ObjectId,
    pub holders: Requests,
    pub waiters: Requests,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Requests {
    pub count: u32,
    /// The idempotency keys of a few.
    pub keys: Vec<RequestKey>,
}

impl Requests {
    const NAMED_MAX: usize = 4;

    pub fn add(&mut self, key: &RequestKey) {
        self.count += 1;
        if self.keys.len() < Self::NAMED_MAX {
            self.keys.push(key.clone());
        }
    }
}

impl ReplicaStatus {
    /// The nodes that it waits to hear from, before its group can have a leader.
    pub fn waiting_for(&self) -> impl Iterator<Item = NodeId> + Clone {
        let peers = self.consensus.waiting_for.iter().map(|peer| peer.node);
        peers.chain(self.awaited_nodes.iter().copied())
    }
}
