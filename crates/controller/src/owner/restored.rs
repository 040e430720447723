//! The ledger of a restored controller. All but its time and its retention follows from its history.

use std::time::Duration;

use bytes::Bytes;
use hopwire_model::{Caller, Claim, Entry, ObjectId, Record, Revision, Seq, Time, Write};

use super::appends::size;
use super::ledger::Ledger;
use super::mailbag::Mailbag;
use super::retention::Retention;
use super::stored::Stored;
use crate::message::Payer;

/// Give it every entry and record in identifier order. A `payer` is the transaction's caller, or for
/// a delivery its letter's poster.
#[derive(Default)]
pub struct RestoredLedger {
    mailbag: Mailbag,
    stored: Stored,
}

impl RestoredLedger {
    pub fn note_entry(&mut self, object: &ObjectId, entry: &Entry, payer: Option<&Caller>) {
        let revision = entry.version.revision;
        let write = match &entry.version.state {
            Some(state) => Write::Put(revision, state.plain.clone()),
            None => Write::Destroy(revision),
        };
        let claim = Claim {
            object: object.clone(),
            revision: if entry.seq == Seq(1) { Revision::UNBORN } else { revision },
            tallies: Default::default(),
            write: Some(write),
        };
        self.mailbag.commit(&claim, entry.history_id);
        self.mailbag.take_news();
        if let Some(payer) = payer {
            self.stored.count_entry(Payer::new(payer, false), &claim, size(&entry.version) as u64);
        }
    }

    pub fn note_record(&mut self, record: &Record, payer: Option<&Caller>) {
        if let Some(payer) = payer {
            self.stored.count_record(Payer::new(payer, false), record);
        }
    }

    /// How many letters are still to be delivered.
    pub fn letters(&self) -> usize {
        self.mailbag.letters().count()
    }

    /// The memory of a checkpoint. Every later transaction is above `time`.
    pub fn finish(self, time: Time, expired_before: Time, expired_under: Duration) -> Bytes {
        let retention = Retention::resumed(expired_before, expired_under);
        Ledger::resumed(time, self.mailbag, self.stored, retention).save()
    }
}
