//! What the models of replicated logs share: sets of replicas, and a tree of all entries ever made.

use std::ops::{Index, IndexMut};

pub type Replica = u8;
pub type Term = u8;
/// Entries are numbered as they are made. A log is named by its last entry.
pub type EntryId = u8;

pub const EMPTY: EntryId = 0;
pub const FOUNDING: EntryId = 1;
const ENTRIES_MAX: usize = 12;

/// A bit for each replica.
pub type Set = u8;

pub fn bit(replica: Replica) -> Set {
    1 << replica
}

pub fn has(set: Set, replica: Replica) -> bool {
    set & bit(replica) != 0
}

pub fn each(set: Set) -> impl Iterator<Item = Replica> + Clone {
    (0..Set::BITS as Replica).filter(move |&replica| has(set, replica))
}

/// For steps, which return `None` if they cannot be taken.
pub fn need(is_so: bool) -> Option<()> {
    is_so.then_some(())
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Place {
    parent: EntryId,
    term: Term,
    index: u8,
}

/// Every log is a path from the root. `T` is what a model keeps of each entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tree<T> {
    entries: [(Place, T); ENTRIES_MAX],
    count: u8,
    /// The latest entry that anybody could know to be committed,
    pub answered: EntryId,
    /// and whether one has been answered that is in no log together with it.
    pub is_forked: bool,
}

impl<T: Copy + Default> Tree<T> {
    pub fn founded(term: Term, founding: T) -> Self {
        let entries = Default::default();
        let mut tree = Self { entries, count: 1, answered: FOUNDING, is_forked: false };
        tree.append(EMPTY, term, founding);
        tree
    }

    pub fn next_id(&self) -> EntryId {
        self.count
    }

    pub fn append(&mut self, parent: EntryId, term: Term, entry: T) -> EntryId {
        let place = Place { parent, term, index: self.place(parent).index + 1 };
        self.entries[usize::from(self.count)] = (place, entry);
        self.count += 1;
        self.count - 1
    }

    pub fn ids(&self) -> std::ops::Range<EntryId> {
        FOUNDING..self.count
    }

    pub fn parent(&self, entry: EntryId) -> EntryId {
        self.place(entry).parent
    }

    pub fn term(&self, entry: EntryId) -> Term {
        self.place(entry).term
    }

    /// Ordered as Raft orders logs.
    pub fn position(&self, entry: EntryId) -> (Term, u8) {
        (self.term(entry), self.place(entry).index)
    }

    pub fn later(&self, one: EntryId, other: EntryId) -> EntryId {
        if self.position(other) > self.position(one) { other } else { one }
    }

    pub fn contains(&self, mut log: EntryId, entry: EntryId) -> bool {
        while log > entry {
            log = self.parent(log);
        }
        log == entry
    }

    pub fn answer(&mut self, entry: EntryId) {
        if self.contains(entry, self.answered) {
            self.answered = entry;
        } else {
            self.is_forked |= !self.contains(self.answered, entry);
        }
    }

    /// Whether all that was answered is in one log, and with every later leader.
    pub fn keeps_what_was_answered(&self) -> bool {
        let is_later = |&opening: &EntryId| self.term(opening) > self.term(self.answered);
        !self.is_forked
            && self.openings().filter(is_later).all(|it| self.contains(it, self.answered))
    }

    pub fn has_one_leader_a_term(&self) -> bool {
        let is_first = |one| self.openings().all(|it| it <= one || self.term(it) != self.term(one));
        self.openings().all(is_first)
    }

    /// The first entry of each leadership.
    fn openings(&self) -> impl Iterator<Item = EntryId> {
        self.ids().filter(|&it| self.term(self.parent(it)) < self.term(it))
    }

    fn place(&self, entry: EntryId) -> Place {
        self.entries[usize::from(entry)].0
    }
}

impl<T> Index<EntryId> for Tree<T> {
    type Output = T;

    fn index(&self, entry: EntryId) -> &T {
        &self.entries[usize::from(entry)].1
    }
}

impl<T> IndexMut<EntryId> for Tree<T> {
    fn index_mut(&mut self, entry: EntryId) -> &mut T {
        &mut self.entries[usize::from(entry)].1
    }
}
