//! All that any replica of one group has ever applied, in any of its lives.
//!
//! Clients see only some of it. Holding each replica against the chronicle catches a commit that
//! was undone or told two ways even if no client happened to look.

use hopwire_model::{NodeId, ReceiptKey};

use super::MemoryStore;
use super::archive::Contents;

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

    pub fn has_receipt(&self, key: ReceiptKey) -> bool {
        self.0.records.contains_key(&key)
    }

    /// For a store that has been absorbed.
    pub fn is_all_in(&self, store: &MemoryStore) -> bool {
        store.contents().additions.len() == self.0.additions.len()
    }
}
