//! All that any replica of one group has ever applied, in any of its lives.
//!
//! Clients see only some of it. Holding each replica against the chronicle catches a commit that
//! was undone or told two ways even if no client happened to look.

use std::rc::Rc;

use hopwire_model::{NodeId, ReceiptKey};

use super::MemoryStore;
use super::archive::{Addition, Contents};

#[derive(Default)]
pub struct Chronicle(Contents);

impl Chronicle {
    /// Adds what is new in `store`, and demands that the rest agrees.
    pub fn absorb(&mut self, node: NodeId, store: &MemoryStore) {
        for addition in &store.contents().additions {
            let is_known = match addition {
                Addition::Entry(object, entry) => {
                    let known = self.0.history(object).get(entry.seq.0 as usize - 1);
                    known.inspect(|known| assert_eq!(*known, entry, "{node} on {object}")).is_some()
                }
                Addition::Record(key, id, record) => {
                    let (known, own) = (self.0.records.get(key), (*id, Rc::clone(record)));
                    known.inspect(|known| assert_eq!(**known, own, "{node} differs")).is_some()
                }
            };
            if !is_known {
                self.0.add(addition.clone());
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
