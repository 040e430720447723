//! Reads at a cut. They take no holds, and any replica may answer one.

use hopwire_model::{
    ControllerId, Entry, HistoryId, KeyRange, NodeId, ObjectId, Placement, ReceiptKey, Seq, Stretch,
};
use serde::{Deserialize, Serialize};

use crate::Receipt;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub node: NodeId,
    /// Which of that node's gateways asks.
    pub gateway: u8,
    pub serial: u64,
    pub query: Query,
    pub at: HistoryId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    Object(ObjectId),
    History {
        object: ObjectId,
        after: Seq,
        limit: u32,
    },
    Receipt {
        object: ObjectId,
        key: ReceiptKey,
    },
    /// A replica answers only if it owns all of the range. A gateway takes any, and asks each owner.
    Scan(KeyRange, Scan),
}

/// The most that a page of a scan holds, unless a single transaction or object is larger.
pub const SCAN_PAGE_BYTES: u32 = 512 << 10;

/// A page of all that is in a range of keys. It may be shorter than was asked for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Scan {
    /// Entries and records, in identifier order.
    Stretch { after: HistoryId, bytes: u32 },
    /// Looks at `limit` objects of a kind, in order of id.
    Kind { kind: String, after: Option<ObjectId>, limit: u32 },
}

impl Query {
    /// Those that it reads.
    pub fn keys(&self) -> KeyRange {
        match self {
            Self::Object(object) | Self::History { object, .. } | Self::Receipt { object, .. } => {
                let key = object.key();
                KeyRange { first: key, last: key }
            }
            Self::Scan(keys, _) => *keys,
        }
    }

    /// Of its first key.
    pub fn owner(&self, placement: &Placement) -> ControllerId {
        placement.owner_of_key(self.keys().first)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Found {
    /// The last entry at the cut. After a destroy, its state is `None`.
    Object(Option<Entry>),
    History(Vec<Entry>),
    Receipt(Option<Box<Receipt>>),
    /// `from` is the node whose disk all of it came from, if any.
    Stretch {
        keys: KeyRange,
        from: Option<NodeId>,
        stretch: Stretch,
    },
    /// `stopped_at` is the last id looked at, if there may be more.
    Kind {
        keys: KeyRange,
        living: Vec<(ObjectId, Entry)>,
        stopped_at: Option<ObjectId>,
    },
}
