//! What reads return. Where the API says more than is named here, `rest` keeps it.

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

/// A living object, as of a cut.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Object {
    /// `kind:name`.
    pub id: String,
    /// The number of entries in its history.
    pub seq: u64,
    /// The transaction that last changed it.
    pub history_id: String,
    /// Its fields, by name.
    pub fields: Value,
    /// The cut that was read. Read other objects at it to see them at the same instant.
    pub at: String,
}

/// One entry in an object's history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// Starts at 1, and has no gaps.
    pub seq: u64,
    /// The transaction that appended it.
    pub history_id: String,
    /// That transaction's idempotency key.
    pub request: String,
    /// The state after the entry; null after a destroy.
    pub fields: Value,
    /// What the entry did to the object.
    #[serde(default)]
    pub change: Value,
    /// Chained to the entry before it.
    #[serde(default)]
    pub hash: String,
    /// Everything else.
    #[serde(flatten)]
    pub rest: Map<String, Value>,
}

/// A program that the cluster has accepted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deployed {
    /// The program's name.
    pub name: String,
    /// The hash of its module.
    pub hash: String,
}

/// The whole cluster, as one node finds it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cluster {
    /// How many controllers there are.
    pub controllers: u16,
    /// `spread` or `homed`.
    pub placement: String,
    /// The delay injected between regions, one way.
    #[serde(default)]
    pub link_delay_ms: f64,
    /// Of the answering node's copy, which may be behind.
    #[serde(default)]
    pub catalog_version: u64,
    /// By that copy: it was halted or restored, and has not been opened since.
    #[serde(default)]
    pub closed: bool,
    /// Every node, up or not.
    pub nodes: Vec<Node>,
    /// Everything else.
    #[serde(flatten)]
    pub rest: Map<String, Value>,
}

/// One replica of a controller or of the directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    /// Such as `c7-b` or `dir-a`.
    pub name: String,
    /// `None` for the directory.
    pub controller: Option<u16>,
    /// From zero.
    pub region: u8,
    /// Where other nodes reach it.
    pub peer: String,
    /// Where it serves clients.
    pub url: String,
    /// It replied in time.
    pub up: bool,
    /// It has caught up, and can tell the time.
    #[serde(default)]
    pub ready: bool,
    /// It leads its group.
    #[serde(default)]
    pub leader: bool,
    /// Its group takes no new work until it has more free space.
    #[serde(default)]
    pub disk_nearly_full: bool,
    /// Attempts whose holds must stay until other controllers answer.
    #[serde(default)]
    pub in_doubt: Vec<InDoubt>,
    /// The oldest letters whose turn came seconds ago.
    #[serde(default)]
    pub blocked_letters: Vec<BlockedLetter>,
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
