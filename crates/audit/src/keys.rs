//! Idempotency keys that were used twice, by one caller on one object.
//!
//! That is how a payment is made twice, and each of the two replays perfectly. It is legal once
//! the first receipt has expired, which the record does not show. Retention counts from when an
//! outcome became known, and only time that the cluster saw pass, so it never ends sooner than the
//! identifiers say. Two uses that are closer than the retention are therefore a finding. Two that
//! are further apart may still be a fault, across a leap of time or a long doubt, so all are shown.
//!
//! Some records do not show which retention was in force. A reuse that any retention allows is then
//! neither a finding nor fair, and the audit gives no verdict until it is told the retention.

use std::time::Duration;

use hopwire_model::{
    Caller, Change, Digest, Entry, HistoryId, ObjectId, RequestKey, Seq, Transaction, Version,
    hashed, letter,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::past::{Before, Past};
use crate::{Check, Finding, Result};

const LISTED_MAX: usize = 100;
/// No release has accepted a shorter retention.
const RETENTION_MIN: Duration = Duration::from_secs(60);

/// How long the receipt of one transaction was kept.
pub(crate) struct Retention {
    pub span: Duration,
    /// Otherwise it may have been shorter, and the record would not show that.
    pub is_known: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reuses {
    pub count: u64,
    /// The earliest of them.
    pub listed: Vec<Reuse>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reuse {
    pub object: ObjectId,
    pub caller: Caller,
    pub key: RequestKey,
    /// The transaction that last used it before this one.
    pub earlier: String,
    pub transaction: String,
    pub seconds_apart: u64,
    pub within_retention: bool,
}

impl Reuses {
    /// `transactions` follow those that `past` has been given. Reuses that cannot be judged also go to `unjudged`.
    pub(crate) fn take(
        &mut self,
        transactions: &[Transaction],
        past: &Past,
        retention_of: impl Fn(HistoryId) -> Retention,
        unjudged: &mut Self,
    ) -> Result<Vec<(HistoryId, Finding)>> {
        let uses: Vec<_> = transactions.par_iter().map(use_of_key).collect();
        let mut findings = Vec::new();
        // This also frees them on every core.
        let last_use = |(before, _): (Vec<Before>, _)| Some(before.first()?.get()?.history_id);
        // Uses have no state, so there is room for all that came before them.
        let last_uses: Vec<_> =
            past.add(&uses)?.entries.into_par_iter().zip(uses).map(last_use).collect();
        for (Transaction { id, records, .. }, earlier) in transactions.iter().zip(last_uses) {
            let Some(earlier) = earlier else { continue };
            let call = &records[0].call;
            let Retention { span: retention, is_known } = retention_of(earlier);
            let apart = id.time.since(earlier.time);
            let reuse = Reuse {
                object: call.object.clone(),
                caller: call.caller.clone(),
                key: call.key.clone(),
                earlier: earlier.to_string(),
                transaction: id.to_string(),
                seconds_apart: apart.as_secs(),
                within_retention: apart < retention,
            };
            if !is_known && (RETENTION_MIN..retention).contains(&apart) {
                unjudged.add(reuse.clone());
            } else if apart < retention {
                let detail = format!(
                    "{} used the key {:?} again {} s after {earlier}, though receipts are kept \
                     for {} s; if this cluster kept them for less, give --retention",
                    call.caller.name,
                    call.key,
                    apart.as_secs(),
                    retention.as_secs(),
                );
                findings.push((*id, Check::Key.failed(detail).on(&call.object, *id)));
            }
            self.add(reuse);
        }
        Ok(findings)
    }

    fn add(&mut self, reuse: Reuse) {
        self.count += 1;
        if self.listed.len() < LISTED_MAX {
            self.listed.push(reuse);
        }
    }
}

/// The past keeps a key's uses as it would an object's history, and so on disk and in bounded
/// memory. The id is of the one kind that no program can create, and is no letter's.
fn use_of_key(Transaction { id, records, .. }: &Transaction) -> Transaction {
    let entries = records.first().map(|record| {
        let call = &record.call;
        let hash = hashed::request(&call.object, &call.caller, &call.key).to_string();
        let object = format!("{}:{hash:.40}", letter::KIND);
        (object.parse().expect("hex digits make a name"), blank(*id))
    });
    Transaction { id: *id, records: Vec::new(), entries: entries.into_iter().collect() }
}

fn blank(history_id: HistoryId) -> Entry {
    let (request, version, hash) = (RequestKey::default(), Version::default(), Digest::default());
    Entry { seq: Seq(0), history_id, request, change: Change::Added, version, hash }
}
