//! Positions in a Raft log, and what tells two histories apart that have used the same term.

use serde::Deserialize;

use crate::encoding::decode_prefix;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

/// The random mark of a term's leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
struct Mark(#[serde(with = "postcard::fixint::le")] u64);

/// An entry that is known to be committed, as other groups remember it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Landmark {
    pub position: Position,
    mark: Mark,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Lineage {
    /// The first entry of each of the last 1,024 terms that have any.
    beginnings: Vec<Landmark>,
    /// The last term that opened by accepting a loss.
    accepted_in: u64,
}

impl Position {
    pub fn is_followed_by(self, next: Self) -> bool {
        self.index.checked_add(1) == Some(next.index) && next.term >= self.term
    }
}

impl Lineage {
    /// Notes the first entry of a term, and says whether that accepts a loss.
    pub fn open(&mut self, position: Position, data: &[u8]) -> bool {
        // The founding entry is empty.
        let ((mark, accepts_loss), _) = decode_prefix::<(Mark, bool)>(data).unwrap_or_default();
        self.beginnings.push(Landmark { position, mark });
        if accepts_loss {
            self.accepted_in = position.term;
        }
        accepts_loss
    }

    /// Whether this history has something else there, or ends in an earlier term.
    pub fn lacks(&self, entry: Position) -> bool {
        let Some(oldest) = self.beginnings.first().map(|it| it.position) else { return false };
        let Some(place) = self.place_of(entry.term) else {
            return entry.term > oldest.term || entry.index >= oldest.index;
        };
        let next = self.beginnings.get(place + 1).map_or(u64::MAX, |it| it.position.index);
        !(self.beginnings[place].position.index..next).contains(&entry.index)
    }

    /// Whether the landmark's term had another leader here.
    pub fn contradicts(&self, Landmark { position, mark }: Landmark) -> bool {
        self.place_of(position.term).is_some_and(|place| self.beginnings[place].mark != mark)
    }

    /// `entry`, which this history has, as others would remember it.
    pub fn landmark(&self, entry: Position) -> Option<Landmark> {
        Some(Landmark { position: entry, ..self.beginnings[self.place_of(entry.term)?] })
    }

    /// Whether an operator has said that this entry may be gone.
    pub fn has_accepted_loss_of(&self, entry: Position) -> bool {
        entry.term < self.accepted_in
    }

    fn place_of(&self, term: u64) -> Option<usize> {
        self.beginnings.binary_search_by_key(&term, |it| it.position.term).ok()
    }
}
