//! Tells one history from another, even where the log has been trimmed.
//!
//! Raft takes two entries for the same if their terms and indexes are, and trusts a leader to have
//! every commit. Neither holds once a group has gone on from disks that had forgotten too much: it
//! may even use a term again. So the first entry of each term bears its leader's random mark, and a
//! checkpoint lists where each term began. A replica follows no leader before it has seen that list.

use bytes::Bytes;
use hopwire_model::{LogEntry, LogPosition, Shared};
use serde::{Deserialize, Serialize};

use crate::fence::Life;

/// A disk that has been away for more elections than this is taken for merely old.
const TERMS_KEPT: usize = 1024;

/// The data of a term's first entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Opening {
    pub mark: Life,
    /// The operator has said that what earlier terms committed, and this log lacks, is gone.
    pub accepts_loss: bool,
}

/// An entry that is known to be committed, as a group tells it to others who are to remember it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Landmark {
    pub(crate) position: LogPosition,
    pub(crate) mark: Life,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// The first entry of each term that has any, in order.
    beginnings: Vec<Landmark>,
    /// The last term that opened by accepting a loss.
    accepted_in: u64,
}

/// Which history a replica has applied, and how far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Descent {
    pub(crate) applied: LogPosition,
    pub(crate) lineage: Lineage,
}

impl Descent {
    pub fn shared_with(&self, peer: &Self) -> Shared {
        let (shorter, longer) =
            if self.applied.index <= peer.applied.index { (self, peer) } else { (peer, self) };
        let (end, lineage) = (shorter.applied, &longer.lineage);
        if lineage.lacks(end) || lineage.reuses_a_term_of(&shorter.lineage) {
            Shared::Nothing
        } else if self.lineage.accepted_in == 0 && peer.lineage.accepted_in == 0 {
            Shared::Everything
        } else if lineage.mark_of(end.term).is_some() {
            Shared::Applied
        } else {
            // It is too long ago to say.
            Shared::Nothing
        }
    }
}

impl Opening {
    pub fn encode(self) -> Bytes {
        postcard::to_stdvec(&self).expect("numbers can be encoded").into()
    }

    /// The founding entry is empty.
    pub fn decode(data: &[u8]) -> Self {
        postcard::from_bytes(data).unwrap_or_default()
    }
}

impl Lineage {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("numbers can be encoded").into()
    }

    pub fn decode(saved: &[u8]) -> Self {
        postcard::from_bytes(saved).unwrap_or_default()
    }

    pub fn open(&mut self, position: LogPosition, opening: Opening) {
        if self.beginnings.len() >= TERMS_KEPT {
            self.beginnings.remove(0);
        }
        self.beginnings.push(Landmark { position, mark: opening.mark });
        if opening.accepts_loss {
            self.accepted_in = position.term;
        }
    }

    pub fn mark_of(&self, term: u64) -> Option<Life> {
        Some(self.beginnings[self.place_of(term)?].mark)
    }

    /// Whether this history has something else there, or ends in an earlier term.
    pub fn lacks(&self, entry: LogPosition) -> bool {
        let Some(oldest) = self.beginnings.first().map(|it| it.position) else { return false };
        let Some(place) = self.place_of(entry.term) else {
            return entry.term > oldest.term || entry.index >= oldest.index;
        };
        let next = self.beginnings.get(place + 1).map_or(u64::MAX, |it| it.position.index);
        !(self.beginnings[place].position.index..next).contains(&entry.index)
    }

    pub fn lacks_landmark(&self, Landmark { position, mark }: Landmark) -> bool {
        self.lacks(position) || self.mark_of(position.term).is_some_and(|own| own != mark)
    }

    /// Whether some term had one leader there and another here.
    pub fn reuses_a_term_of(&self, other: &Self) -> bool {
        other.beginnings.iter().any(|theirs| {
            self.place_of(theirs.position.term).is_some_and(|own| self.beginnings[own] != *theirs)
        })
    }

    pub fn accepted_in(&self) -> u64 {
        self.accepted_in
    }

    /// Whether this history is known to have it, if it goes that far.
    pub fn has(&self, entry: LogPosition) -> bool {
        self.place_of(entry.term).is_some() && !self.lacks(entry)
    }

    /// Whether `entry`, which would follow `previous` of this history, is this history's own.
    pub fn continues_with(&self, previous: LogPosition, entry: &LogEntry) -> bool {
        let mark = || Some(Opening::decode(&entry.data).mark);
        let term = entry.position.term;
        self.has(entry.position) && (term == previous.term || mark() == self.mark_of(term))
    }

    pub fn has_accepted_loss_of(&self, entry: LogPosition) -> bool {
        entry.term < self.accepted_in
    }

    fn place_of(&self, term: u64) -> Option<usize> {
        self.beginnings.binary_search_by_key(&term, |it| it.position.term).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(beginnings: impl IntoIterator<Item = (u64, u64)>) -> Lineage {
        let mut lineage = Lineage::default();
        for (term, index) in beginnings {
            lineage.open(LogPosition { term, index }, Opening::default());
        }
        lineage
    }

    #[test]
    fn a_term_has_the_entries_up_to_where_the_next_begins() {
        let lineage = of([(1, 1), (2, 2), (4, 6)]);
        let lacks = |(term, index)| lineage.lacks(LogPosition { term, index });
        assert_eq!([(0, 0), (1, 1), (2, 5), (4, 6), (4, 99)].map(lacks), [false; 5]);
        assert_eq!([(1, 2), (2, 6), (3, 5), (4, 5), (5, 7)].map(lacks), [true; 5]);
    }

    #[test]
    fn after_an_accepted_loss_only_what_both_have_applied_of_one_history_is_shared() {
        let at = |term, index, lineage: &Lineage| Descent {
            applied: LogPosition { term, index },
            lineage: lineage.clone(),
        };
        let (old, mut new) = (of([(1, 1), (2, 2)]), of([(1, 1), (2, 2)]));
        new.open(
            LogPosition { term: 9, index: 6 },
            Opening { accepts_loss: true, ..Opening::default() },
        );
        let reused = of([(1, 1), (2, 4)]);
        for (one, other, shared) in [
            (at(2, 5, &old), at(2, 9, &old), Shared::Everything),
            (at(2, 5, &old), at(0, 0, &Lineage::default()), Shared::Everything),
            (at(2, 5, &old), at(2, 9, &reused), Shared::Nothing),
            (at(9, 8, &new), at(2, 5, &old), Shared::Applied),
            (at(9, 8, &new), at(9, 20, &new), Shared::Applied),
            (at(9, 8, &new), at(2, 6, &old), Shared::Nothing),
            (at(9, 8, &new), at(2, 8, &old), Shared::Nothing),
            (at(9, 8, &new), at(2, 20, &old), Shared::Nothing),
            (at(9, 8, &new), at(0, 0, &Lineage::default()), Shared::Nothing),
        ] {
            assert_eq!([one.shared_with(&other), other.shared_with(&one)], [shared; 2]);
        }
    }

    #[test]
    fn terms_that_it_no_longer_lists_are_not_taken_for_lost() {
        let lineage = of((1..2_000).map(|term| (term, 10 * term)));
        assert_eq!(lineage.beginnings.len(), TERMS_KEPT);
        assert!(!lineage.lacks(LogPosition { term: 5, index: 55 }));
        assert!(lineage.lacks(LogPosition { term: 5, index: 15_000 }));
    }
}
