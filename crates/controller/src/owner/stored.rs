//! How much each payer has stored on this controller. It is part of the ledger.
//!
//! Histories are never pruned, so what a firm has stored cannot be taken back. As with memory and
//! letters, a member may have no more than is still free, and so takes half of a disk at most.

use std::collections::BTreeMap;

use hopwire_model::{Claim, Record};
use serde::{Deserialize, Serialize};

use super::fuel::record_bytes;
use super::mailbag::Poster;
use crate::context::Context;
use crate::message::Payer;

/// About what identifiers, hashes and indexes add.
const BYTES_PER_ENTRY: u64 = 160;
const BYTES_PER_RECORD: u64 = 256;

/// Entries stay: there are no more than tokens.
#[derive(Default, Serialize, Deserialize)]
pub struct Stored(BTreeMap<Poster, u64>);

impl Stored {
    /// An entry holds its whole object, of this size.
    pub fn count_entry(&mut self, payer: Payer, claim: &Claim, size: u64) {
        self.add(payer, BYTES_PER_ENTRY + claim.object.as_str().len() as u64 + size);
    }

    pub fn count_record(&mut self, payer: Payer, record: &Record) {
        let names = record.appended.iter().map(|object| object.as_str().len()).sum::<usize>();
        self.add(
            payer,
            BYTES_PER_RECORD + (names + record_bytes(&record.call, &record.verdict)) as u64,
        );
    }

    fn add(&mut self, payer: Payer, bytes: u64) {
        if payer.is_member {
            let stored = self.0.entry(payer.poster).or_default();
            *stored = stored.saturating_add(bytes);
        }
    }

    /// By the fullest disk that the group needs, since that must write all that is committed.
    pub fn is_over_share(&self, payer: Payer, cx: &Context) -> bool {
        cx.disk_rooms.least_needed(cx.now).is_some_and(|room| {
            let share = room.saturating_mul(payer.leeway() as u64);
            self.0.get(&payer.poster).is_some_and(|&stored| stored > share)
        })
    }
}
