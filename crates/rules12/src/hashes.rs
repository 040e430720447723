//! Each is the BLAKE3 hash of the values' encoding on disk.

use hopwire_model::encoding::encode;
use hopwire_model::{Digest, Entry, Eras, HistoryId, ObjectId, Record, Transaction};
use serde::Serialize;

use crate::item::Stored;

pub(crate) fn of(value: &impl Serialize) -> Digest {
    Digest::of(&encode(value))
}

/// An entry's own hash, after the hash of the entry before it.
pub fn entry(previous: Option<Digest>, object: &ObjectId, entry: &Entry) -> Digest {
    let Entry { seq, history_id, request, change, version, hash: _ } = entry;
    of(&(previous, object, seq, history_id, request, change, version))
}

pub fn record(id: HistoryId, record: &Record) -> Digest {
    of(&(id, Stored::of(record)))
}

pub fn transaction(Transaction { id, records, entries }: &Transaction) -> Digest {
    of(&(id, Vec::from_iter(records.iter().map(Stored::of)), entries))
}

/// The chain through all transactions, after one more.
pub fn link(chain: Digest, transaction: Digest) -> Digest {
    Digest::of([chain.0, transaction.0].as_flattened())
}

/// The root of a cluster's digest.
pub fn cut(at: HistoryId, transactions: u64, chain: Digest, eras: &Eras) -> Digest {
    let record = ("hopwire cluster digest 1", at, transactions, chain);
    let eras = Vec::from_iter(eras.up_to(at).iter().map(|era| (era.after, era.tag)));
    if eras.is_empty() { of(&record) } else { of(&(record, eras)) }
}
