//! The last entries of the objects in use.
//!
//! This is a cache, and also the only index of what was appended since the last checkpoint: a head
//! stays until the index on disk knows of it. Heads are kept encoded, which is compact and shares
//! no memory with the network buffers they came in.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hopwire_model::ObjectId;

use crate::chain::Stored;

/// Growing or sweeping one shard takes microseconds, where one large table would stall the replica.
const SHARDS: usize = 256;
/// A table slot, the slack around it, and an allocator's rounding.
const OVERHEAD_BYTES: usize = 112;

pub(crate) struct Heads {
    shards: Vec<Shard>,
    hasher: RandomState,
    shard_budget_bytes: usize,
    /// The index on disk covers the history file up to here.
    indexed: u64,
}

#[derive(Default)]
struct Shard {
    heads: HashMap<ObjectId, Head>,
    bytes: usize,
    bytes_after_sweep: usize,
}

struct Head {
    offset: u64,
    body: Box<[u8]>,
    is_destroyed: bool,
    used_since_sweep: bool,
}

impl Head {
    fn bytes(&self) -> usize {
        self.body.len() + OVERHEAD_BYTES
    }
}

impl Heads {
    pub fn new(budget_bytes: usize, indexed: u64) -> Self {
        let shards = (0..SHARDS).map(|_| Shard::default()).collect();
        let shard_budget_bytes = budget_bytes / SHARDS;
        Self { shards, hasher: RandomState::default(), shard_budget_bytes, indexed }
    }

    pub fn note_indexed(&mut self, end: u64) {
        self.indexed = end;
    }

    pub fn get(&mut self, object: &ObjectId) -> Option<Stored<'_>> {
        let head = self.shard(object).heads.get_mut(object)?;
        head.used_since_sweep = true;
        Some(Stored { offset: head.offset, body: &head.body })
    }

    pub fn insert(&mut self, object: &ObjectId, stored: Stored, is_destroyed: bool) {
        let (budget, indexed) = (self.shard_budget_bytes, self.indexed);
        let shard = self.shard(object);
        // A shard full of heads that cannot go yet is not swept again until it has grown.
        if shard.bytes > budget.max(shard.bytes_after_sweep + shard.bytes_after_sweep / 8) {
            shard.sweep(budget - budget / 8, indexed);
        }
        let Stored { offset, body } = stored;
        let head = Head { offset, body: body.into(), is_destroyed, used_since_sweep: true };
        shard.bytes += head.bytes();
        shard.bytes -= shard.heads.insert(object.clone(), head).map_or(0, |old| old.bytes());
    }

    fn shard(&mut self, object: &ObjectId) -> &mut Shard {
        &mut self.shards[self.hasher.hash_one(object) as usize % SHARDS]
    }
}

impl Shard {
    /// Drops every destroyed object, then idle ones, then any, until it is down to `goal` bytes.
    fn sweep(&mut self, goal: usize, indexed: u64) {
        self.evict(0, indexed, |head| head.is_destroyed);
        if self.bytes > goal {
            self.evict(goal, indexed, |head| !head.used_since_sweep);
            self.evict(goal, indexed, |_| true);
            self.heads.values_mut().for_each(|head| head.used_since_sweep = false);
        }
        self.bytes_after_sweep = self.bytes;
    }

    fn evict(&mut self, goal: usize, indexed: u64, is_victim: impl Fn(&Head) -> bool) {
        self.heads.retain(|_, head| {
            let goes = self.bytes > goal && head.offset < indexed && is_victim(head);
            if goes {
                self.bytes -= head.bytes();
            }
            !goes
        });
    }
}
