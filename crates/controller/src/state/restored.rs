//! What only a restore asks of the state machine.

use std::time::Duration;

use hopwire_model::letter::Letter;
use hopwire_model::{
    AttemptId, Charge, ControllerId, HistoryId, KeyRange, ObjectId, Record, Retentions, Time,
};

use super::fields::Text;
use super::retention::Retention;
use super::{Decided, StateMachine};

impl StateMachine {
    /// A restored controller's.
    pub fn restored(keys: KeyRange) -> Self {
        Self::new(Some(keys))
    }

    /// Its receipts from before `expired_before` went under that retention.
    pub fn restore_expiry(
        &mut self,
        expired_before: Time,
        expired_under: Duration,
        used: Retentions,
    ) {
        self.retention = Retention::resumed(expired_before, expired_under, used);
    }

    /// For a record that is here.
    pub fn restore_charge(&mut self, charge: &Charge, record: &Record) {
        let all = charge.with_record(record);
        self.stored.add(Text::new(&charge.member), all);
        self.written.add(Text::new(&charge.member), all - charge.entry_bytes);
    }

    /// For an entry that is here.
    pub fn restore_written(&mut self, member: &str, bytes: u64) {
        self.written.add(Text::new(member), bytes);
    }

    /// For the owner of its [`super::outbox::outbox_key`].
    pub fn restore_letter(&mut self, id: &ObjectId, letter: &Letter, sent: HistoryId) {
        self.outbox.add(id, letter, sent);
    }

    /// Every later transaction is above `time`.
    pub fn resume_at(&mut self, time: Time) {
        (self.closed_timestamp, self.vote_cutoff) = (time, time);
    }

    /// Those that it remembers, each with its participants.
    pub fn commits(&self) -> impl Iterator<Item = (AttemptId, &[ControllerId])> {
        self.decided.iter().filter_map(|(attempt, decided)| match decided {
            Decided::Committed(_, participants) => Some((*attempt, &participants[..])),
            Decided::Aborted { .. } => None,
        })
    }
}
