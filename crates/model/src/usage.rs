//! How many bytes each member has added to the history, for its storage quota.
//!
//! They are reckoned once, before compression, and not for each copy. History is never deleted, so a
//! count only rises. That is why counts can be passed on in any order, and in any pieces.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::{Caller, ObjectId, Record, Role, Verdict};

/// About what the identifiers, times and hashes take.
const BYTES_PER_RECORD: usize = 128;
const BYTES_PER_ENTRY: usize = 64;
/// It bounds a message, and the time that a node spends on one.
const PAGE_MEMBERS: usize = 4_096;

/// Which member pays for a transaction. It goes with the receipt, so one controller counts it all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charge {
    pub member: CompactString,
    /// Of its entries, on every controller.
    pub entry_bytes: u64,
}

/// By member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredBytes(BTreeMap<CompactString, u64>);

impl Charge {
    /// `None` for an operator, who has no quotas.
    pub fn to(payer: &Caller, entry_bytes: u64) -> Option<Self> {
        (payer.role == Role::Member).then(|| Self { member: payer.name.clone(), entry_bytes })
    }

    /// Every entry holds its whole object, however little of that has changed.
    pub fn for_entry(object: &ObjectId, field_bytes: usize) -> u64 {
        (BYTES_PER_ENTRY + object.as_str().len() + field_bytes) as u64
    }

    pub fn with_record(&self, Record { call, verdict, appended, .. }: &Record) -> u64 {
        let answer = match verdict {
            Verdict::Returned(result) => result.len(),
            Verdict::Refused { message, .. } => message.len(),
        };
        let ids: usize = appended.iter().chain([&call.object]).map(|id| id.as_str().len()).sum();
        // Each entry repeats the key.
        let keys = call.key.len() * (1 + appended.len());
        let record = BYTES_PER_RECORD + ids + keys + call.arguments.len() + answer;
        self.entry_bytes.saturating_add(record as u64)
    }
}

impl StoredBytes {
    pub fn of(&self, member: &str) -> u64 {
        self.0.get(member).copied().unwrap_or(0)
    }

    /// In order of name.
    pub fn iter(&self) -> impl Iterator<Item = (&str, u64)> {
        self.0.iter().map(|(member, &bytes)| (member.as_str(), bytes))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the new count.
    pub fn add(&mut self, member: &str, bytes: u64) -> u64 {
        let count = self.0.entry(member.into()).or_default();
        *count = count.saturating_add(bytes);
        *count
    }

    /// Keeps the higher count, and returns by how much this one has risen.
    pub fn raise(&mut self, member: &str, bytes: u64) -> u64 {
        let count = self.0.entry(member.into()).or_default();
        let gain = bytes.saturating_sub(*count);
        *count += gain;
        gain
    }

    /// The first members whose names come after this one. None has the empty name.
    pub fn page_after(&self, member: &str) -> Self {
        let rest = self.0.range::<str, _>((Excluded(member), Unbounded));
        Self(rest.take(PAGE_MEMBERS).map(|(member, &bytes)| (member.clone(), bytes)).collect())
    }

    /// What the page that follows this one comes after. The first follows the last.
    pub fn end_of_page(&self) -> CompactString {
        self.0.keys().nth(PAGE_MEMBERS - 1).cloned().unwrap_or_default()
    }
}
