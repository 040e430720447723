//! All that any replica of one group has ever applied, in any of its lives.
//!
//! Clients see only some of it. Holding each replica against the chronicle catches a commit that
//! was undone or told two ways even if no client happened to look.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use hopwire_model::{Change, NodeId};

use super::MemoryStore;
use super::archive::{Addition, Contents};

#[derive(Default)]
pub struct Chronicle(Contents);

impl Chronicle {
    /// Adds what is new in `store`, and demands that the rest agrees. So must its order, for a
    /// snapshot leaves out the beginning of the archive.
    pub fn absorb(&mut self, node: NodeId, store: &MemoryStore) {
        for (place, addition) in store.contents().additions.iter().enumerate() {
            match self.0.additions.get(place) {
                Some(known) => assert_eq!(known, addition, "{node} differs"),
                None => self.0.add(addition.clone()),
            }
        }
    }

    /// Demands of all groups' chronicles together that each identifier names one transaction, with
    /// just the entries that its record lists, and that each write has a revision of its own.
    pub fn demand_whole_transactions<'a>(all: impl Iterator<Item = &'a Self>) {
        let (mut listed, mut found, mut revisions) =
            (BTreeSet::new(), BTreeSet::new(), HashSet::new());
        let mut attempts = BTreeMap::new();
        for addition in all.flat_map(|chronicle| &chronicle.0.additions) {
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

    /// For a store that has been absorbed.
    pub fn is_all_in(&self, store: &MemoryStore) -> bool {
        store.contents().additions.len() == self.0.additions.len()
    }
}
