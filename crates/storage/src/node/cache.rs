//! Decompressed blocks, and the contents of files that are not kept open, for all of a node's stores.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::FixedState;
use hopwire_model::{Digest, FileId};
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};

use crate::format::contents::Contents;
use crate::format::keyed::KeyedBlock;

const SHARD_BYTES_MIN: usize = 8 << 20;
const SHARDS_MAX: usize = 16;
const USUAL_ITEM_BYTES: usize = 16 << 10;
const ITEM_OVERHEAD_BYTES: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Key {
    Block {
        folder: u64,
        file: FileId,
        block: u32,
    },
    /// Of a sealed segment, by that segment's digest, so that all the stores that have it share this.
    Keyed {
        segment: Digest,
        block: u32,
    },
    /// Copies of a file may lie differently, and a repair may move the blocks of one.
    Contents {
        folder: u64,
        file: FileId,
        /// Of its name on this disk. The copy in the archive has none.
        serial: Option<u64>,
        /// Of its table of contents. The CRC of every sound table is the same.
        offset: u64,
    },
}

#[derive(Clone)]
pub enum Cached {
    Block(Bytes),
    Keyed(Arc<KeyedBlock>),
    Contents(Arc<Contents>),
}

#[derive(Clone)]
pub struct ByBytes;

impl Weighter<Key, Cached> for ByBytes {
    fn weight(&self, _: &Key, value: &Cached) -> u64 {
        let bytes = match value {
            Cached::Block(block) => block.len(),
            Cached::Keyed(block) => block.memory_bytes(),
            Cached::Contents(contents) => contents.memory_bytes(),
        };
        (bytes + ITEM_OVERHEAD_BYTES) as u64
    }
}

/// Its hasher and its shards are fixed, so that a simulation repeats on any machine.
pub type Cache = quick_cache::sync::Cache<Key, Cached, ByBytes, FixedState>;

fn shards(bytes: usize) -> usize {
    (bytes / SHARD_BYTES_MIN).clamp(1, SHARDS_MAX)
}

/// What a cache of so many bytes is sure to take. It keeps nothing that is larger than a shard, rounds the
/// number of shards up to a power of two, and a table of contents grows when it is decoded.
pub fn item_bytes_max(bytes: usize) -> usize {
    bytes / shards(bytes) / 8
}

pub fn new(bytes: usize) -> Cache {
    let options = OptionsBuilder::new()
        .shards(shards(bytes))
        .estimated_items_capacity((bytes / USUAL_ITEM_BYTES).max(64))
        .weight_capacity(bytes as u64)
        .build()
        .expect("every option is set");
    Cache::with_options(options, ByBytes, FixedState::default(), DefaultLifecycle::default())
}
