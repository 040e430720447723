//! Everything that is hashed into something permanent: histories, receipts, letters' ids, digests.
//!
//! These layouts are frozen, and owe nothing to the [`encoding`](crate::encoding) of the wire and
//! the disk, which may change with any release. Each takes its structs apart field by field, so a
//! new field does not compile until someone has decided what it means here. `docs/hashes.md` gives
//! the layouts for those who write an auditor of their own.

mod preimage;
#[cfg(test)]
mod tests;

use self::preimage::{Form, Preimage};
use crate::{
    Caller, Digest, Entry, Eras, HistoryId, LeasedRead, ObjectId, ReceiptKey, Record, Time,
    Transaction,
};

/// An entry's own hash, after the hash of the entry before it.
pub fn entry(previous: Option<Digest>, object: &ObjectId, entry: &Entry) -> Digest {
    Preimage::new(Form::Entry).raw(&previous.unwrap_or_default().0).entry(object, entry).hash()
}

/// One caller's idempotency key on one object.
pub fn request(object: &ObjectId, caller: &Caller, key: &str) -> Digest {
    Preimage::new(Form::Request).object(object).caller(caller).bytes(key).hash()
}

/// What the letters from one object to another have in common.
pub fn line(sender: &ObjectId, target: &ObjectId) -> Digest {
    Preimage::new(Form::Line).object(sender).object(target).hash()
}

/// What the letters of one request have in common.
pub fn letters(ReceiptKey(request): ReceiptKey, Time(time): Time) -> Digest {
    Preimage::new(Form::Letters).raw(&request).word(time).hash()
}

pub fn record(id: HistoryId, record: &Record) -> Digest {
    let Record { call, program, time, verdict, appended, leased, attempt, attempts, hops, send: _ } =
        record;
    let mut preimage =
        Preimage::new(if leased.is_empty() { Form::Record } else { Form::RecordWithLeases });
    preimage.id(id).raw(&program.0).word(time.0).stamp(attempt.time, attempt.serial);
    preimage.raw(&attempts.to_le_bytes()).raw(&hops.to_le_bytes());
    preimage.call(call).verdict(verdict).count(appended.len());
    appended.iter().fold(&mut preimage, Preimage::object);
    if !leased.is_empty() {
        preimage.count(leased.len());
        for LeasedRead { object, seq } in leased {
            preimage.object(object).word(seq.0);
        }
    }
    preimage.hash()
}

/// All that was found under one identifier. An entry's hash may be false, so it does not stand for
/// the entry.
pub fn transaction(Transaction { id, records, entries }: &Transaction) -> Digest {
    let mut preimage = Preimage::new(Form::Transaction);
    preimage.id(*id).count(records.len());
    for found in records {
        preimage.raw(&record(*id, found).0);
    }
    preimage.count(entries.len());
    for (object, entry) in entries {
        preimage.entry(object, entry).raw(&entry.hash.0);
    }
    preimage.hash()
}

/// The chain through all transactions, after one more. It starts as zeros.
pub fn link(chain: Digest, transaction: Digest) -> Digest {
    Preimage::new(Form::Link).raw(&chain.0).raw(&transaction.0).hash()
}

/// The root of a cluster's digest. Eras show in an export, so it covers those below its cut. A later
/// restore leaves it as it is.
pub fn cut(at: HistoryId, transactions: u64, chain: Digest, eras: &Eras) -> Digest {
    let mut preimage = Preimage::new(Form::Cut);
    preimage.id(at).word(transactions).raw(&chain.0);
    for era in eras.up_to(at).iter() {
        // Two eras never share a tag, so a repeated one can only mark the end of what was kept.
        for id in [era.after].into_iter().chain(era.kept_above_cut()) {
            preimage.id(id).word(era.tag);
        }
    }
    preimage.hash()
}
