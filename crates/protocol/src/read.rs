//! Reads at a cut. They take no holds, and any replica may answer one.

use compact_str::CompactString;
use hopwire_model::{
    Caller, ControllerId, Entry, Expired, HistoryId, KeyRange, NodeId, ObjectId, Placement,
    ReceiptKey, Role, Seq, Stretch,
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
    pub reader: Reader,
    /// Its gateway will give up before any inquiry could say what holds it up.
    pub has_little_time: bool,
}

/// Whom a read counts against.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reader {
    pub caller: Caller,
    /// The bytes that its gateway holds for the answer. A larger one is not sent, unless to a scan.
    pub room: u32,
}

impl Reader {
    /// An operator, with room for any answer.
    pub fn unlimited() -> Self {
        Self { caller: Caller { role: Role::Operator, name: "operator".into() }, room: u32::MAX }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
    /// As `Object`, but one that was destroyed is not found.
    Living(ObjectId),
    /// Finds nothing, but fails if the archive does and some object of this one's controller might need it:
    /// at the read's cut, or with `is_of_history` at any.
    Archive {
        object: ObjectId,
        is_of_history: bool,
    },
}

/// What a page of a scan usually holds, unless a single transaction or object is larger.
pub const SCAN_PAGE_BYTES: u32 = 512 << 10;

/// A page of all that is in a range of keys. It may be shorter than was asked for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Scan {
    /// Entries and records, in identifier order.
    Stretch { after: HistoryId, bytes: u32 },
    /// Looks at `limit` objects of a kind, in order of id.
    Kind { kind: String, after: Option<ObjectId>, limit: u32 },
    /// A stretch with only the entries of these kinds.
    Entries { after: HistoryId, bytes: u32, kinds: Vec<CompactString> },
    /// As `Kind` for letters, but it passes over many that cannot have been refused. Since protocol 27.
    RefusedLetters { after: Option<ObjectId>, limit: u32 },
}

impl Scan {
    /// What a stretch may be asked to hold. Only a backup asks for more than [`SCAN_PAGE_BYTES`].
    pub const BYTES_MAX: u32 = 4 << 20;
}

impl Query {
    /// Those that it reads.
    pub fn keys(&self) -> KeyRange {
        match self {
            Self::Object(object)
            | Self::Living(object)
            | Self::Archive { object, .. }
            | Self::History { object, .. }
            | Self::Receipt { object, .. } => {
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
        expired: Expired,
    },
    /// `stopped_at` is the last id looked at, if there may be more.
    Kind {
        keys: KeyRange,
        living: Vec<(ObjectId, Entry)>,
        stopped_at: Option<ObjectId>,
    },
    /// Ask again with this much room.
    TooLarge {
        bytes: u32,
        /// The first entry, with null for each field but those that name the reader. It shows whose
        /// the object is, so that nobody learns of another's by having to make room for it.
        outline: Option<Entry>,
    },
}

impl Found {
    /// About the memory that it takes, but for a stretch.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Object(entry) => entry.iter().map(entry_bytes).sum(),
            Self::History(entries) => entries.iter().map(entry_bytes).sum(),
            Self::Receipt(receipt) => receipt.as_ref().map_or(0, |receipt| receipt.bytes()),
            Self::Kind { living, .. } => living.iter().map(|(_, entry)| entry_bytes(entry)).sum(),
            Self::Stretch { .. } | Self::TooLarge { .. } => 0,
        }
    }
}

/// About the memory that it takes.
pub fn entry_bytes(Entry { request, version, .. }: &Entry) -> usize {
    let state = version.state.as_ref().map_or(0, |it| it.plain.len() + 8 * it.tallies.len());
    size_of::<Entry>() + request.len() + state
}
