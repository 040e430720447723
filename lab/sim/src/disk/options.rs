//! How a seed sets up storage. Tiny sizes make a few dozen transactions seal, merge and evict.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use hopwire_storage::{Bucket, Options};
use rand::Rng;

use crate::chance::{Chance, ms};
use crate::plan::Plan;

#[derive(Clone, Copy, Debug)]
pub struct StoragePlan {
    pub memory_bytes: usize,
    pub segment_bytes: u64,
    pub block_bytes: usize,
    pub page_bytes: usize,
    pub step_bytes: u64,
    pub seal_every: Duration,
    pub close_index_every: Duration,
    pub scrub_bytes_per_second: Option<NonZeroU64>,
    pub has_archive: bool,
    /// The share of jobs that take far longer than a sync.
    pub slow_jobs: f64,
}

impl Default for StoragePlan {
    fn default() -> Self {
        let usual = Options::default();
        Self {
            memory_bytes: 64 << 20,
            segment_bytes: usual.segment_bytes,
            block_bytes: usual.block_bytes,
            page_bytes: usual.page_bytes,
            step_bytes: usual.step_bytes,
            seal_every: usual.seal_every,
            close_index_every: usual.close_index_every,
            scrub_bytes_per_second: None,
            has_archive: false,
            slow_jobs: 0.0,
        }
    }
}

impl StoragePlan {
    pub(crate) fn draw(random: &mut impl Rng) -> Self {
        let segment_bytes = random.pick(&[4 << 10, 16 << 10, 16 << 10, 16 << 20]);
        Self {
            memory_bytes: random.pick(&[4 << 10, 64 << 10, 64 << 20]),
            segment_bytes,
            block_bytes: random.pick(&[1 << 10, 4 << 10]),
            page_bytes: random.pick(&[200, 4 << 10]),
            step_bytes: random.pick(&[4 << 10, 1 << 20]),
            seal_every: ms(random.pick(&[2_000, 60_000])),
            close_index_every: ms(random.pick(&[1_000, 5_000, 3_600_000])),
            scrub_bytes_per_second: NonZeroU64::new(random.pick(&[0, 0, 100 << 10])),
            has_archive: random.random(),
            slow_jobs: random.pick(&[0.0, 0.002, 0.02]),
        }
    }

    /// Whatever is added is soon sealed and then forgotten, so that every read goes to the disk.
    pub fn forgetful() -> Self {
        Self { memory_bytes: 0, segment_bytes: 1, ..Self::default() }
    }
}

/// `life` is a random number that differs at each start of a node.
pub fn options(plan: &Plan, archive: Arc<dyn Bucket>, life: u64) -> Options {
    let storage = plan.storage;
    Options {
        memory_bytes: storage.memory_bytes,
        bucket: storage.has_archive.then_some(archive),
        drops_archived: true,
        receipt_retention: plan.timing.receipt_retention,
        dated_id_window: Some(plan.timing.dated_id_window),
        segment_bytes: storage.segment_bytes,
        seal_every: storage.seal_every,
        close_index_every: storage.close_index_every,
        block_bytes: storage.block_bytes,
        page_bytes: storage.page_bytes,
        // As while nodes are upgraded, and go back.
        may_have_old_peers: Arc::new(move || life.is_multiple_of(3)),
        large_merge_bytes: storage.step_bytes / 8,
        chunk_bytes: plan.chunk_bytes as u64,
        step_bytes: storage.step_bytes,
        scrub_bytes_per_second: storage.scrub_bytes_per_second,
        ..Options::default()
    }
}
