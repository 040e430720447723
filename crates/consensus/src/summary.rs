//! What a checkpoint keeps of the entries that it replaces, besides the owner's state.

use bytes::Bytes;
use hopwire_model::{Checkpoint, LogEntry, LogPosition, StoreResult, decode_stored};
use serde::{Deserialize, Serialize};

use crate::configuration::Logged;

/// A replica that has missed more terms than this cannot be told which of its entries were committed.
pub(crate) const TERMS_MAX: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Summary {
    /// The last change of members.
    pub configuration: Logged,
    /// The last entry of each of the latest terms, the oldest first.
    pub term_ends: Vec<LogPosition>,
}

impl Summary {
    pub fn of(checkpoint: &Checkpoint) -> StoreResult<Self> {
        match &checkpoint.configuration[..] {
            [] => Ok(Self::default()),
            bytes => decode_stored(bytes, "a checkpoint's configuration"),
        }
    }

    pub fn encode(&self) -> Bytes {
        hopwire_model::encoding::encode(self).into()
    }

    pub fn note_applied(&mut self, entry: &LogEntry) {
        self.configuration = Logged::of(entry).unwrap_or(self.configuration);
        self.term_ends.pop_if(|end| end.term == entry.position.term);
        if self.term_ends.len() >= TERMS_MAX {
            self.term_ends.remove(0);
        }
        self.term_ends.push(entry.position);
    }
}
