//! What a checkpoint keeps of the entries that it replaces, besides the owner's state.

use bytes::Bytes;
use hopwire_model::{Checkpoint, LogEntry, LogPosition, StoreResult, decode_stored};
use serde::{Deserialize, Serialize};

use crate::change::Change;

/// A replica that has missed more terms than this cannot be told which of its entries were committed.
pub(crate) const TERMS_MAX: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Summary {
    /// The last change of members.
    pub last_change: Option<Change>,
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
        if let Some(change) = Change::of(entry) {
            self.last_change = Some(change);
        }
        extend_ends(&mut self.term_ends, entry.position);
    }
}

/// `ends` are those of a log's latest terms, and `next` is its next entry.
pub(crate) fn extend_ends(ends: &mut Vec<LogPosition>, next: LogPosition) {
    ends.pop_if(|end| end.term == next.term);
    if ends.len() >= TERMS_MAX {
        ends.remove(0);
    }
    ends.push(next);
}

/// Whether a log whose latest terms have these `ends`, and which has gone on to a later term than
/// `entry`'s, is sure to lack that entry. A term has one leader, so its end tells.
pub(crate) fn contradicts(ends: &[LogPosition], entry: LogPosition) -> bool {
    let is_covered = ends.first().is_some_and(|first| first.term <= entry.term);
    is_covered && !ends.iter().any(|end| end.term == entry.term && end.index >= entry.index)
}

/// Whether such a log can never show that `entry` was committed: it lacks it, or no longer lists its term.
pub(crate) fn disowns(ends: &[LogPosition], entry: LogPosition) -> bool {
    contradicts(ends, entry) || ends.first().is_some_and(|first| entry.term < first.term)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(term: u64, index: u64) -> LogPosition {
        LogPosition { term, index }
    }

    #[test]
    fn a_log_lacks_an_entry_if_its_term_ends_before_it() {
        let ends = [at(1, 1), at(2, 5), at(4, 9)];
        let entries = [at(2, 5), at(2, 6), at(3, 6), at(4, 6)];
        assert_eq!(entries.map(|it| contradicts(&ends, it)), [false, true, true, false]);
    }

    #[test]
    fn terms_that_are_no_longer_listed_are_not_taken_for_lost() {
        let mut ends = Vec::new();
        (1..=100).for_each(|term| extend_ends(&mut ends, at(term, term)));
        assert_eq!(ends.len(), TERMS_MAX);
        assert!(!contradicts(&ends, at(3, 3)) && contradicts(&ends, at(90, 91)));
    }
}
