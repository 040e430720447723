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
    /// That identifier's time, in RFC 3339.
    #[serde(default)]
    pub time: String,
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
    /// That identifier's time, in RFC 3339.
    #[serde(default)]
    pub time: String,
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
