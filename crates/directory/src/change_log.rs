//! The log of changes: a chain of entries, each of which has the hash of the one before.
//!
//! It is part of the catalog, so whatever keeps a catalog safe keeps the log safe too. A node is sent
//! only the entries that it lacks, but saves its catalog whole. Therefore the log has a limit, beyond
//! which its oldest entries are dropped.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;

use hopwire_model::encoding::encode;
use hopwire_model::{Author, Digest, LoggedChange, NamedToken, Rfc3339, Time};
use serde::{Deserialize, Serialize};

use crate::CatalogVersion;

/// With a full table of tokens, the log still fits in one message to a node that has neither.
pub const CHANGE_LOG_BYTES_MAX: usize = 8 << 20;

/// What was done, for an entry that has yet to be given its place.
#[derive(Debug)]
pub(crate) struct Deed {
    pub action: &'static str,
    pub what: String,
    pub tokens: Vec<NamedToken>,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DatedChange {
    change: LoggedChange,
    made_in: CatalogVersion,
    /// The size of `change` when it was made. Replicas go by this, and so drop the same entries.
    bytes: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ChangeLog {
    /// Oldest first. Shared between versions of the catalog until one of them adds to it.
    entries: Arc<VecDeque<Arc<DatedChange>>>,
    bytes: usize,
}

impl ChangeLog {
    pub fn of(entries: impl IntoIterator<Item = Arc<DatedChange>>) -> Self {
        let mut log = Self::default();
        entries.into_iter().for_each(|entry| log.push(entry));
        log
    }

    /// Those that are kept, of the entries with a higher number.
    pub fn after(&self, number: u64) -> impl DoubleEndedIterator<Item = &LoggedChange> {
        let first = self.entries.partition_point(|entry| entry.change.number <= number);
        self.entries.range(first..).map(|entry| &entry.change)
    }

    pub fn dated(&self) -> Vec<Arc<DatedChange>> {
        self.entries.iter().cloned().collect()
    }

    pub fn made_after(&self, version: CatalogVersion) -> Vec<Arc<DatedChange>> {
        let first = self.entries.partition_point(|entry| entry.made_in <= version);
        self.entries.range(first..).cloned().collect()
    }

    /// The version in which a token last changed the catalog.
    pub fn last_commanded_in(&self) -> Option<CatalogVersion> {
        self.entries.iter().rfind(|entry| entry.change.by.is_some()).map(|entry| entry.made_in)
    }

    pub fn append(&mut self, deed: Deed, by: Option<Author>, time: Time, made_in: CatalogVersion) {
        let last = self.entries.back().map(|last| &last.change);
        let change = LoggedChange {
            number: last.map_or(1, |last| last.number.saturating_add(1)),
            time: Rfc3339(time).to_string().into(),
            by,
            action: deed.action.into(),
            what: deed.what,
            tokens: deed.tokens,
            previous: last.map_or(Digest::default(), LoggedChange::hash).to_string(),
        };
        self.keep(change, made_in);
    }

    /// Adds an entry as it is.
    pub fn keep(&mut self, change: LoggedChange, made_in: CatalogVersion) {
        let bytes = encode(&change).len();
        self.push(Arc::new(DatedChange { change, made_in, bytes }));
    }

    /// For a node's copy, which is at the version `held`.
    pub fn adopt(&mut self, sent: impl Iterator<Item = Arc<DatedChange>>, held: CatalogVersion) {
        let mut new = sent.filter(|entry| entry.made_in > held).peekable();
        // The sender has dropped the entries between, and so all that this copy has.
        if let (Some(first), Some(last)) = (new.peek(), self.entries.back())
            && !first.change.follows(&last.change)
        {
            *self = Self::default();
        }
        new.for_each(|entry| self.push(entry));
    }

    fn push(&mut self, entry: Arc<DatedChange>) {
        let entries = Arc::make_mut(&mut self.entries);
        self.bytes = self.bytes.saturating_add(entry.bytes);
        entries.push_back(entry);
        while self.bytes > CHANGE_LOG_BYTES_MAX && entries.len() > 1 {
            let dropped = entries.pop_front().map_or(0, |oldest| oldest.bytes);
            self.bytes = self.bytes.saturating_sub(dropped);
        }
    }
}
