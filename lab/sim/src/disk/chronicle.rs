//! All that any replica of one group has ever applied, in any of its lives.
//!
//! Clients see only some of it. Holding each replica against the chronicle catches a commit that
//! was undone or told two ways even if no client happened to look. A replica that agrees with it is
//! a beginning of it, so the chronicle also says what that replica's store should answer.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::rc::Rc;

use hopwire_model::{
    Change, ControllerId, Entry, HistoryId, Item, Key, KeyRange, LeasedRead, LogPosition, ObjectId,
    ReceiptKey, Record, Split, Time,
};

#[derive(Clone, Debug, PartialEq)]
pub enum Addition {
    Entry(ObjectId, Rc<Entry>),
    Record(ReceiptKey, HistoryId, Rc<Record>),
}

impl Addition {
    pub fn history_id(&self) -> HistoryId {
        match self {
            Self::Entry(_, entry) => entry.history_id,
            Self::Record(_, id, _) => *id,
        }
    }

    pub fn item(&self) -> Item {
        match self {
            Self::Entry(object, entry) => Item::Entry(object.clone(), Entry::clone(entry)),
            Self::Record(_, id, record) => Item::Record(*id, Record::clone(record)),
        }
    }
}

/// A *length* counts additions, and stands for a replica that has made so many.
#[derive(Default)]
pub struct Chronicle {
    pub additions: Vec<Addition>,
    /// The names that were logged as verified in the archive.
    pub archived: BTreeSet<String>,
    /// Each with its place among the additions.
    histories: BTreeMap<ObjectId, Vec<(usize, Rc<Entry>)>>,
    records: BTreeMap<ReceiptKey, Vec<usize>>,
    /// The length at each position of the log where a checkpoint was begun.
    pub checkpoints: BTreeMap<LogPosition, usize>,
    /// Forged messages can set replicas apart. Then nothing is demanded of them.
    pub is_void: bool,
    /// A child's begins with so many of its parent's additions, and may add only within `keys`.
    pub inherited: usize,
    /// The parent's newest commit before the split, in either half.
    inherited_commit: Time,
    keys: KeyRange,
    /// Each with the length at which it was split off.
    children: BTreeMap<ControllerId, (usize, Rc<RefCell<Self>>)>,
}

impl Chronicle {
    /// Demands that a replica of this length adds what any other did.
    pub fn add(&mut self, length: usize, addition: Addition) {
        if let Some(known) = self.additions.get(length) {
            return assert_eq!(*known, addition, "replicas differ");
        }
        let key = addition.item().object().key();
        assert!(self.keys.contains(key), "{addition:?} is outside {:?}", self.keys);
        match addition.clone() {
            Addition::Entry(object, entry) => {
                let mut history = self.history(&object, length);
                assert_eq!(entry.seq.0, history.len() as u64 + 1, "a gap in {object}");
                let head = history.next_back();
                assert!(
                    !head.is_some_and(|it| it.version.is_destroyed()),
                    "{object} was destroyed"
                );
                let rises = head.is_none_or(|head| head.history_id < entry.history_id);
                drop(history);
                assert!(rises, "the identifiers of {object} do not rise");
                self.histories.entry(object).or_default().push((length, entry));
            }
            Addition::Record(key, ..) => self.records.entry(key).or_default().push(length),
        }
        self.additions.push(addition);
    }

    /// Demands that every replica splits at the same length. `first` is the child's checkpoint.
    pub fn split(&mut self, length: usize, split: Split, first: Option<LogPosition>) {
        if !self.children.contains_key(&split.child) {
            let keys = KeyRange { first: split.at, ..self.keys };
            let mut child = Self { keys, is_void: self.is_void, ..Self::default() };
            for addition in self.additions.iter().filter(|_| !self.is_void) {
                if keys.contains(addition.item().object().key()) {
                    child.add(child.additions.len(), addition.clone());
                }
            }
            child.inherited = child.additions.len();
            child.inherited_commit = self.newest_commit(self.additions.len());
            self.keys.last = Key(split.at.0 - 1);
            self.children.insert(split.child, (self.additions.len(), Rc::new(child.into())));
        }
        let (at, child) = &self.children[&split.child];
        assert!(self.is_void || *at == length, "replicas differ at {split:?}");
        let child = &mut *child.borrow_mut();
        child.checkpoints.extend(first.map(|position| (position, child.inherited)));
    }

    /// A child begins with its parent's closed timestamp, so the parent's commits count too.
    pub fn newest_commit(&self, length: usize) -> Time {
        let times = self.additions[..length].iter().map(|it| it.history_id().time);
        times.fold(self.inherited_commit, Time::max)
    }

    pub fn child(&self, child: ControllerId) -> Option<Rc<RefCell<Self>>> {
        self.children.get(&child).map(|(_, chronicle)| chronicle.clone())
    }

    pub fn history(
        &self,
        object: &ObjectId,
        length: usize,
    ) -> impl DoubleEndedIterator<Item = &Entry> + ExactSizeIterator + use<'_> {
        let all = self.histories.get(object).map_or(&[][..], Vec::as_slice);
        all[..all.partition_point(|(place, _)| *place < length)].iter().map(|(_, entry)| &**entry)
    }

    /// The newest with this key.
    pub fn record(&self, key: ReceiptKey, length: usize) -> Option<(HistoryId, &Record)> {
        let place = self.records.get(&key)?.iter().rfind(|&&place| place < length)?;
        match &self.additions[*place] {
            Addition::Record(_, id, record) => Some((*id, record)),
            Addition::Entry(..) => None,
        }
    }

    pub fn objects(&self, length: usize) -> impl Iterator<Item = &ObjectId> {
        let born = self.histories.iter().filter(move |(_, history)| history[0].0 < length);
        born.map(|(object, _)| object)
    }

    /// Demands that each version which was read under a lease was the latest at its reader's identifier.
    pub fn demand_true_leases(all: &[&Self]) {
        for addition in all.iter().flat_map(|chronicle| &chronicle.additions) {
            let Addition::Record(_, id, record) = addition else { continue };
            for LeasedRead { object, seq } in &record.leased {
                let entries = all.iter().flat_map(|it| it.history(object, usize::MAX));
                let latest = entries.filter(|entry| entry.history_id <= *id).map(|it| it.seq).max();
                assert_eq!(latest, Some(*seq), "{id} read a stale {object} under a lease");
            }
        }
    }

    /// Demands of all groups' chronicles together that each identifier names one transaction, with
    /// just the entries that its record lists, and that each write has a revision of its own.
    pub fn demand_whole_transactions<'a>(all: impl Iterator<Item = &'a Self>) {
        let (mut listed, mut found, mut revisions) =
            (BTreeSet::new(), BTreeSet::new(), HashSet::new());
        let mut attempts = BTreeMap::new();
        for addition in all.flat_map(|chronicle| &chronicle.additions[chronicle.inherited..]) {
            match addition {
                Addition::Record(_, id, record) => {
                    let other = attempts.insert(*id, record.attempt);
                    assert_eq!(other, None, "ASSUMED: no two transactions share {id}");
                    listed.extend(record.appended.iter().map(|object| (*id, object)));
                }
                Addition::Entry(object, entry) => {
                    found.insert((entry.history_id, object));
                    let is_new = revisions.insert((object, entry.version.revision));
                    let is_write = entry.change != Change::Added;
                    assert_eq!(
                        is_new, is_write,
                        "ASSUMED: two writes never share a revision, and an add keeps it, but {object} has {entry:?}"
                    );
                }
            }
        }
        let stray = listed.symmetric_difference(&found).next();
        assert_eq!(stray, None, "this is in a record or in a history, and not in both");
        let distinct: BTreeSet<_> = attempts.values().collect();
        assert_eq!(distinct.len(), attempts.len(), "ASSUMED: an attempt commits once");
    }
}
