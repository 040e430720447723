//! Keeps one filter and one table of contents in memory for all of a node's stores that have the same
//! sorted file. The parts of a split each have all of their parent's.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};

use hopwire_model::Digest;

use super::stored::Resident;
use crate::node::lock;

/// A file's digest covers its filter and its plain pages. The hash of its encoded table of contents also
/// covers where its blocks lie, in which copies can differ.
pub type Likeness = (Digest, u64);

#[derive(Default)]
pub struct Residents(Mutex<Known>);

#[derive(Default)]
struct Known {
    all: BTreeMap<Likeness, Weak<Resident>>,
    /// How many were left when those that had been dropped were last cleared away.
    left: usize,
}

impl Residents {
    pub fn get(&self, likeness: Likeness) -> Option<Arc<Resident>> {
        lock(&self.0).all.get(&likeness)?.upgrade()
    }

    /// `own` must be sound. Returns it, unless another store has been quicker.
    pub fn share(&self, likeness: Likeness, own: Arc<Resident>) -> Arc<Resident> {
        let Known { all, left } = &mut *lock(&self.0);
        if let Some(earlier) = all.get(&likeness).and_then(Weak::upgrade) {
            return earlier;
        }
        all.insert(likeness, Arc::downgrade(&own));
        if all.len() > 2 * *left {
            all.retain(|_, it| it.strong_count() > 0);
            *left = all.len();
        }
        own
    }
}
