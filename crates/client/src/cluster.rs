//! What a cluster says of itself. Where the API says more than is named here, `rest` keeps it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::{Balancer, Load};

/// The whole cluster, as one node finds it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cluster {
    /// How many controllers there are.
    pub controllers: u16,
    /// `spread` or `homed`.
    pub placement: String,
    /// The delay injected between regions, one way.
    pub link_delay_ms: f64,
    /// Of the answering node's copy, which may be behind.
    #[serde(default)]
    pub catalog_version: u64,
    /// By that copy: it was halted or restored and has not been opened since, or it is `unconfirmed`.
    pub closed: bool,
    /// Machines have rebooted, and no operator has yet confirmed where the history ends.
    #[serde(default)]
    pub unconfirmed: Option<Unconfirmed>,
    /// The version of the protocol between nodes that is in force.
    #[serde(default)]
    pub protocol: u32,
    /// The version that every node's build must speak. It is higher while an upgrade is half finished.
    #[serde(default)]
    pub protocol_required: u32,
    /// Every node, up or not, in order of id.
    pub nodes: Vec<Node>,
    /// What is moving, and why.
    pub balancer: Balancer,
    /// The groups that are stopped until a node returns or is replaced.
    pub outages: Vec<Outage>,
    /// The members that have used 90% of their storage quotas.
    pub short_of_storage: Vec<crate::ShortOfStorage>,
    /// Everything else.
    #[serde(flatten)]
    pub rest: Map<String, Value>,
}

/// Why a cluster serves nothing after reboots.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unconfirmed {
    /// Whose machines rebooted. `None` for the directory.
    pub controller: Option<u16>,
    /// Why the last evidence that an operator gave was refused.
    pub refusal: Option<String>,
}

/// A process, which holds replicas of many groups.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    /// Such as `east-1`.
    pub name: String,
    /// Such as `east`.
    pub region: String,
    /// Where other nodes reach it.
    pub peer: String,
    /// Where it serves clients.
    pub url: String,
    /// Its replicas are being moved away, and it will then be retired.
    pub draining: bool,
    /// Over the last second, if it is up.
    pub load: Option<Load>,
    /// It replied in time.
    pub up: bool,
    /// All its replicas have caught up, and it can tell the time.
    pub ready: bool,
    /// `None` if it is down, or takes all its usual work.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub service: Option<Service>,
    /// Its machine has been shut out.
    #[serde(default)]
    pub revoked: bool,
    /// `None` if it is down.
    pub build: Option<Build>,
    /// `None` without TLS, or if it is down.
    pub certificate: Option<Certificate>,
    /// A group that needs it takes no new work until it has more free space.
    pub disk_nearly_full: bool,
    /// The peers that it reaches only through a third node.
    pub broken_links: Vec<Detour>,
    /// One for each group that is placed on it, running or not.
    pub replicas: Vec<ReplicaStatus>,
    /// Everything else.
    #[serde(flatten)]
    pub rest: Map<String, Value>,
}

/// How much work a node takes while it has stepped aside.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Service {
    /// `serving`, `follower_only` or `out`.
    pub state: String,
    /// The percentage of its usual programs and clients that it takes.
    pub share: u8,
    /// `cores`, `disk`, `returning`, `catching_up` or `cut_off`, if the node has said.
    pub cause: Option<String>,
}

/// The binary that runs a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    /// Its release and commit.
    pub version: String,
    /// The oldest version of the protocol between nodes that it speaks.
    pub oldest_protocol: u32,
    /// The newest.
    pub newest_protocol: u32,
}

/// What a node shows to clients.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// RFC 3339.
    pub expires: String,
    /// It has asked for another, and no signer answers.
    pub overdue: bool,
    /// It has the authority's key, and renews the others' certificates.
    pub signer: bool,
}

/// A group that is stopped for want of nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    /// `None` for the directory.
    pub controller: Option<u16>,
    /// The nodes that are down, and that it waits for.
    pub needs: Vec<String>,
    /// They are a quorum, so empty disks in the place of all could lose what was acknowledged.
    pub at_risk: bool,
    /// Nodes that have restarted, and wait. It goes on if one of them is started with `--gone` for
    /// each node that it needs.
    pub waiting: Vec<String>,
    /// No replica that is up has all that was committed.
    pub lacks_commits: bool,
    /// A controller's replica that is up has every commit, and can fill new ones.
    #[serde(default)]
    pub has_survivor: bool,
    /// The balancer will give that replica a node to fill, so no operator is needed.
    #[serde(default)]
    pub mends_itself: bool,
}

/// A peer that cannot be reached directly.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Detour {
    /// The peer's name.
    pub to: String,
    /// The node that forwards to it.
    pub through: String,
}

/// One node's replica of a controller or of the directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// `None` for the directory.
    pub controller: Option<u16>,
    /// It is being made here, and does not serve yet.
    pub arriving: bool,
    /// Its node is up, and it has not stopped for a fault of its own.
    pub running: bool,
    /// It has caught up.
    pub ready: bool,
    /// It was silent for long, and has no vote until it has caught up.
    pub demoted: bool,
    /// It leads its group.
    pub leader: bool,
    /// The node whose replica it follows, which is its own if it leads.
    pub led_by: Option<String>,
    /// The nodes that must answer before it may rejoin its group.
    pub waiting_for: Vec<String>,
    /// Yes votes whose outcome it does not know yet.
    pub pending: u32,
    /// Attempts whose holds must stay until other controllers answer.
    pub in_doubt: Vec<InDoubt>,
    /// The oldest letters whose turn came seconds ago.
    pub blocked_letters: Vec<BlockedLetter>,
    /// Summed over all controllers: the letters that were refused. After a split one can be negative.
    pub letters_refused: i64,
    /// Everything else.
    #[serde(flatten)]
    pub rest: Map<String, Value>,
}

/// A letter that is being tried again and again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockedLetter {
    /// Its id.
    pub letter: String,
    /// How long ago its turn came.
    pub waited_ms: u64,
    /// How many letters from its sender to its target wait for it.
    pub behind: u32,
    /// What last stood in its way.
    pub reason: String,
}

/// An attempt whose holds must stay until other controllers answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InDoubt {
    /// Names the attempt, the same on each of its participants.
    pub attempt: String,
    /// How long it has been undecided.
    pub waited_ms: u64,
    /// The objects that it holds on this controller.
    pub holds: Vec<String>,
    /// The controllers that have not answered.
    pub waiting_for: Vec<u16>,
}

/// Where every group's replicas are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Rises whenever a replica or a range moves. An election does not change it.
    pub version: u64,
    /// The group that keeps this map, the programs and the tokens.
    pub directory: Group,
    /// In order of id.
    pub controllers: Vec<Group>,
    /// Those that have been ordered, and have not ended.
    pub splits: Vec<Split>,
}

/// A controller, and the new one that is to have the upper part of its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    /// It keeps its id.
    pub parent: u16,
    /// It starts on the same nodes.
    pub child: u16,
}

/// A controller, or the directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// `None` for the directory.
    pub id: Option<u16>,
    /// The node that leads it. `None` if no node that replied does.
    pub leader: Option<String>,
    /// The node that leads it when all is well.
    pub preferred_leader: String,
    /// The nodes that hold its replicas.
    pub replicas: Vec<String>,
    /// The keys that it owns. `None` for the directory.
    pub range: Option<KeyRange>,
    /// The controller that it was split from. `None` for those that the cluster began with.
    pub parent: Option<u16>,
}

/// Keys are 16 hexadecimal digits, so comparing two as strings gives their order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    /// The lowest key in the range.
    pub first: String,
    /// The highest.
    pub last: String,
}

impl Cluster {
    /// The node of that name.
    pub fn node(&self, name: &str) -> Option<&Node> {
        self.nodes.iter().find(|node| node.name == name)
    }

    /// The directory, as `None`, and then the id of each controller. Ids may have gaps.
    pub fn groups(&self) -> BTreeSet<Option<u16>> {
        self.nodes.iter().flat_map(|node| &node.replicas).map(|it| it.controller).collect()
    }

    /// The replicas of a controller, or with `None` of the directory, each with its node.
    pub fn replicas_of(
        &self,
        controller: Option<u16>,
    ) -> impl Iterator<Item = (&Node, &ReplicaStatus)> {
        self.nodes.iter().filter_map(move |node| Some((node, node.replica(controller)?)))
    }
}

impl Node {
    /// Its replica of a controller, or with `None` of the directory.
    pub fn replica(&self, controller: Option<u16>) -> Option<&ReplicaStatus> {
        self.replicas.iter().find(|replica| replica.controller == controller)
    }
}
