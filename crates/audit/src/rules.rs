//! Which rules a transaction is held to: today's, or those that it ran under before a migration.

use std::time::Duration;

use hopwire_model::{
    DATED_ID_WINDOW_DEFAULT, Digest, Entry, Eras, HistoryId, Item, ObjectId, Record, SendId,
    Transaction, encoding, hashed,
};
use hopwire_rules12::{hashes, item};
use serde::{Deserialize, Serialize};

/// Where a cluster's migration from `FORMAT` 12 was made. One cut says that, and no record, since
/// the half of a transaction may have none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migration {
    /// Zero if there was none.
    pub cut: HistoryId,
}

impl Migration {
    /// Whether this transaction or cut has the rules of `FORMAT` 12.
    pub fn covers(self, id: HistoryId) -> bool {
        self != Self::default() && id <= self.cut
    }

    pub(crate) fn entry_hash(
        self,
        previous: Option<Digest>,
        object: &ObjectId,
        entry: &Entry,
    ) -> Digest {
        let hash = if self.covers(entry.history_id) { hashes::entry } else { hashed::entry };
        hash(previous, object, entry)
    }

    pub(crate) fn record_hash(self, id: HistoryId, record: &Record) -> Digest {
        if self.covers(id) { hashes::record(id, record) } else { hashed::record(id, record) }
    }

    pub(crate) fn transaction_hash(self, transaction: &Transaction) -> Digest {
        let hash =
            if self.covers(transaction.id) { hashes::transaction } else { hashed::transaction };
        hash(transaction)
    }

    pub(crate) fn link(self, chain: Digest, id: HistoryId, transaction: Digest) -> Digest {
        let link = if self.covers(id) { hashes::link } else { hashed::link };
        link(chain, transaction)
    }

    /// The seconds of the window of dated ids, if an export and a digest at `cut` name it. They leave
    /// out the default, and there were no dated ids before a migration.
    pub(crate) fn named_window(self, cut: HistoryId, window: Duration) -> Option<u32> {
        let is_named = window != DATED_ID_WINDOW_DEFAULT && !self.covers(cut);
        is_named.then(|| window.as_secs().try_into().unwrap_or(u32::MAX))
    }

    /// A later export shows where the migration was, and the window, so a later root covers those.
    pub(crate) fn root(
        self,
        at: HistoryId,
        transactions: u64,
        chain: Digest,
        eras: &Eras,
        dated_id_window: Duration,
    ) -> Digest {
        if self.covers(at) {
            return hashes::cut(at, transactions, chain, eras);
        }
        let root = hashed::cut(at, transactions, chain, eras);
        let mark = hashed::cut(self.cut, 0, Digest::default(), &Eras::default());
        let root = if self == Self::default() { root } else { hashed::link(root, mark) };
        match self.named_window(at, dated_id_window) {
            Some(seconds) => hashed::link(root, Digest::of(&u64::from(seconds).to_le_bytes())),
            None => root,
        }
    }

    /// An export has each item in the encoding of its own day.
    pub(crate) fn encode_exported(self, exported: &Item) -> Vec<u8> {
        match exported {
            _ if self.covers(exported.history_id()) => item::encode(exported),
            // No hash covers which send it was, so no digest could vouch for that.
            Item::Record(id, record) => encoding::encode(&Item::Record(
                *id,
                Record { send: SendId::default(), ..record.clone() },
            )),
            Item::Entry(..) => encoding::encode(exported),
        }
    }

    pub(crate) fn decode_exported(self, bytes: &[u8]) -> Option<Item> {
        match item::id_of_record(bytes).is_some_and(|id| self.covers(id)) {
            true => item::decode(bytes),
            false => encoding::decode(bytes).ok(),
        }
    }
}
