//! Something wrong with the record, and where.

use std::fmt::{self, Display};

use hopwire_model::{Entry, HistoryId, Item, ObjectId};
use serde::{Deserialize, Serialize};

/// The check that failed. Scripts depend on these names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Check {
    /// Something cannot be decoded, is in the wrong place, or is shown as what it is not.
    Form,
    /// An entry is misnumbered, or is not possible at that point in an object's life.
    Sequence,
    /// An entry's hash does not follow from its contents and the hash before it.
    Chain,
    /// A transaction's record and its entries do not account for each other.
    Whole,
    /// Run again, the program does something else.
    Replay,
    /// A version that was read under a lease was not the latest at the transaction's identifier.
    Lease,
    /// A record's times do not fit its identifier.
    Time,
    /// A key was used again while its receipt should have answered.
    Key,
    /// A sum is not what was expected.
    Sum,
    /// The record is not the one that the kept digest was made from.
    Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub check: Check,
    pub transaction: Option<String>,
    pub object: Option<ObjectId>,
    /// The entry's place in that object's history.
    pub seq: Option<u64>,
    pub detail: String,
}

impl Check {
    pub(crate) fn failed(self, detail: impl Display) -> Finding {
        let detail = detail.to_string();
        Finding { check: self, transaction: None, object: None, seq: None, detail }
    }
}

impl Finding {
    pub(crate) fn in_transaction(self, id: HistoryId) -> Self {
        Self { transaction: Some(id.to_string()), ..self }
    }

    pub(crate) fn on(self, object: &ObjectId, id: HistoryId) -> Self {
        Self { object: Some(object.clone()), ..self.in_transaction(id) }
    }

    pub(crate) fn at_entry(self, object: &ObjectId, entry: &Entry) -> Self {
        Self { seq: Some(entry.seq.0), ..self.on(object, entry.history_id) }
    }

    pub(crate) fn at_item(self, item: &Item) -> Self {
        match item {
            Item::Entry(object, entry) => self.at_entry(object, entry),
            Item::Record(id, record) => self.on(&record.call.object, *id),
        }
    }
}

impl Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let place = [
            self.object.as_ref().map(ObjectId::to_string),
            self.seq.map(|seq| format!("entry {seq}")),
            self.transaction.as_ref().map(|id| format!("transaction {id}")),
        ];
        let place = place.into_iter().flatten().collect::<Vec<_>>().join(", ");
        write!(f, "{place}{}{}", if place.is_empty() { "" } else { ": " }, self.detail)
    }
}
