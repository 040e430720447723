//! The last entries of the objects in use.
//!
//! This is a cache, and also the only index of what was appended since the last checkpoint: a head
//! stays until the index on disk knows of it.
//!
//! Most objects are touched too seldom to stay in the processor's cache, so what a head costs is
//! the pointers followed to reach it. A head therefore lies in the table itself, still encoded,
//! and is its own key: an entry's frame begins with its object's id. The next entry overwrites it.

use std::hash::BuildHasher;
use std::hint::black_box;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hopwire_model::ObjectId;
use smallvec::SmallVec;

use crate::chain::Stored;

/// Growing or sweeping one shard takes microseconds, where one large table would stall the replica.
const SHARDS: usize = 256;
/// Makes a head three cache lines. An entry takes about 110 bytes besides its plain fields.
const INLINE_BYTES: usize = 168;
/// A table is about half empty.
const SLOT_BYTES: usize = 2 * size_of::<Head>();
const ANTICIPATED_AT_ONCE: usize = 64;

type Batch<T> = SmallVec<[T; ANTICIPATED_AT_ONCE]>;

pub(crate) struct Heads {
    shards: Vec<Shard>,
    hasher: RandomState,
    shard_budget_bytes: usize,
    /// The index on disk covers the history file up to here.
    indexed: u64,
}

#[derive(Default)]
struct Shard {
    heads: HashTable<Head>,
    bytes: usize,
    bytes_after_sweep: usize,
}

struct Head {
    offset: u64,
    body: SmallVec<[u8; INLINE_BYTES]>,
    is_destroyed: bool,
    used_since_sweep: bool,
}

impl Head {
    fn stored(&self) -> Stored<'_> {
        Stored { offset: self.offset, body: &self.body }
    }

    fn is_of(&self, object: &ObjectId) -> bool {
        self.stored().object() == object.as_str().as_bytes()
    }

    fn bytes(&self) -> usize {
        SLOT_BYTES + if self.body.spilled() { self.body.len() } else { 0 }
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
        let hash = self.hash(object);
        let head = self.shards[shard_of(hash)].heads.find_mut(hash, |head| head.is_of(object))?;
        head.used_since_sweep = true;
        Some(head.stored())
    }

    /// Draws these heads into the processor's cache. Each loop is short and takes the same branches
    /// every time, so that the processor runs ahead and has many loads under way at once.
    pub fn anticipate(&self, objects: &[&ObjectId]) {
        for objects in objects.chunks(ANTICIPATED_AT_ONCE) {
            let hashes: Batch<u64> = objects.iter().map(|object| self.hash(object)).collect();
            let likeliest = |&hash: &u64| self.shards[shard_of(hash)].heads.iter_hash(hash).next();
            let heads: Batch<&Head> = hashes.iter().filter_map(likeliest).collect();
            for Head { offset, body, .. } in heads {
                black_box((*offset, [0, 56, 112].map(|place| body.get(place).copied())));
            }
        }
    }

    fn hash(&self, object: &ObjectId) -> u64 {
        self.hasher.hash_one(object.as_str().as_bytes())
    }

    pub fn insert(&mut self, object: &ObjectId, stored: Stored, is_destroyed: bool) {
        let hash = self.hash(object);
        let rehash = |head: &Head| self.hasher.hash_one(head.stored().object());
        let (shard, budget) = (&mut self.shards[shard_of(hash)], self.shard_budget_bytes);
        // A shard full of heads that cannot go yet is not swept again until it has grown.
        if shard.bytes > budget.max(shard.bytes_after_sweep + shard.bytes_after_sweep / 8) {
            shard.sweep(budget - budget / 8, self.indexed);
            shard.heads.shrink_to(budget / SLOT_BYTES, rehash);
        }
        let (offset, body) = (stored.offset, SmallVec::from_slice(stored.body));
        let head = Head { offset, body, is_destroyed, used_since_sweep: true };
        shard.bytes += head.bytes();
        match shard.heads.find_mut(hash, |old| old.is_of(object)) {
            Some(old) => shard.bytes -= std::mem::replace(old, head).bytes(),
            None => drop(shard.heads.insert_unique(hash, head, rehash)),
        }
    }
}

/// A table uses the highest bits and the lowest.
fn shard_of(hash: u64) -> usize {
    (hash >> 32) as usize % SHARDS
}

impl Shard {
    /// Drops every destroyed object, then idle ones, then any, until it is down to `goal` bytes.
    fn sweep(&mut self, goal: usize, indexed: u64) {
        self.evict(0, indexed, |head| head.is_destroyed);
        if self.bytes > goal {
            self.evict(goal, indexed, |head| !head.used_since_sweep);
            self.evict(goal, indexed, |_| true);
            self.heads.iter_mut().for_each(|head| head.used_since_sweep = false);
        }
        self.bytes_after_sweep = self.bytes;
    }

    fn evict(&mut self, goal: usize, indexed: u64, is_victim: impl Fn(&Head) -> bool) {
        self.heads.retain(|head| {
            let goes = self.bytes > goal && head.offset < indexed && is_victim(head);
            if goes {
                self.bytes -= head.bytes();
            }
            !goes
        });
    }
}
