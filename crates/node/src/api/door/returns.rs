//! Which controller sent each recent request back.
//!
//! Nobody can know where a program will go, but its resend will go the same way. Without this, each
//! would run up to the full controller again, and that work would fill the others.

use std::hash::{BuildHasher, Hash};
use std::sync::Mutex;

use foldhash::fast::RandomState;

use super::{Group, lock};

/// A few seconds of a gateway's refusals. A request that is forgotten only costs a wasted hop.
const SLOTS: usize = 1 << 15;

pub struct Returns {
    hasher: RandomState,
    /// With the upper half of the request's hash.
    slots: Mutex<Vec<Option<(u32, Group)>>>,
}

#[derive(Clone, Copy)]
pub struct Name(u64);

impl Returns {
    pub fn new() -> Self {
        Self { hasher: RandomState::default(), slots: Mutex::new(vec![None; SLOTS]) }
    }

    pub fn name(&self, request: impl Hash) -> Name {
        Name(self.hasher.hash_one(request))
    }

    pub fn note(&self, Name(hash): Name, by: Group) {
        lock(&self.slots)[hash as usize % SLOTS] = Some(((hash >> 32) as u32, by));
    }

    pub fn sent_back_by(&self, Name(hash): Name) -> Option<Group> {
        let (check, by) = lock(&self.slots)[hash as usize % SLOTS]?;
        (check == (hash >> 32) as u32).then_some(by)
    }
}
