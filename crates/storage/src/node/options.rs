use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use super::bucket::Bucket;
use crate::{Owner, Room};

const SEGMENT_BYTES_MIN: u64 = 16 << 20;
const SEGMENT_BYTES_MAX: u64 = 64 << 20;
/// The usual budget of 2 GiB, less the logs' eighth, just allows the largest.
const MEMORY_PER_SEGMENT_BYTE: u64 = 28;

#[derive(Clone)]
pub struct Options {
    /// Another's store is refused. `None` is for tools, and takes the owner that a store names.
    pub owner: Option<Owner>,
    pub room: Room,
    /// Says where the scrubber begins. If it differs at every start, short lives between them read
    /// everything.
    pub seed: u64,
    /// For all the node's stores together: heads, filters, unsealed segments, and what was read lately.
    pub memory_bytes: usize,
    /// How many files they keep open together. Each also needs one for its open segment, and a few
    /// while it merges.
    pub open_files: usize,
    /// Without one, all history stays on the replicas.
    pub bucket: Option<Arc<dyn Bucket>>,
    /// Whether old history leaves this disk once its copy in the archive has read back a second time.
    ///
    /// It keeps a disk to two periods of history, however old the cluster is. It is off because the archive
    /// then holds the only copy, and nothing scrubs or repairs that. Turn it on for an archive that keeps
    /// redundant copies of its own. See journal/repair-and-room.md.
    pub drops_archived: bool,
    /// About how long receipts are kept, which shapes their runs. The replica says when they expire.
    pub receipt_retention: Duration,
    /// The cluster's. Without it, destroyed dated ids are remembered as others are.
    pub dated_id_window: Option<Duration>,
    /// A leader seals a segment at this size before compression. A restart reads that much again.
    pub segment_bytes: u64,
    /// If there is an archive, it also seals one that has been open for so long.
    pub seal_every: Duration,
    /// A leader closes the index after so long, unless too little has happened.
    pub close_index_every: Duration,
    /// A segment's blocks end at this size. Replicas of one controller must agree on it.
    pub block_bytes: usize,
    /// So do the pages of sorted files, and they must agree on this too.
    pub page_bytes: usize,
    /// Whether short-lived runs of heads and tombstones are compressed. Replicas may differ in this, and
    /// either sort reads both forms. An audit, whose limit is the processor, does without.
    pub compresses_runs: bool,
    /// Four runs of single segments that hold so much in all wait for twelve more, and the sixteen are merged
    /// at once. Replicas should agree on it, so that they have the same runs to repair each other from.
    pub large_merge_bytes: u64,
    /// Whether a peer may still run the release `c4310433`. Runs are then stored and merged as it does.
    pub may_have_old_peers: Arc<dyn Fn() -> bool + Send + Sync>,
    /// A checkpoint goes to a peer in pieces of this size.
    pub chunk_bytes: u64,
    /// A job yields after about so many bytes.
    pub step_bytes: u64,
    /// How fast to read everything in the background, looking for damage, if at all.
    pub scrub_bytes_per_second: Option<NonZeroU64>,
    /// A store whose index has so many rows reads its heads into memory before they are needed. Only
    /// a node sets it: a tool reads too few. See journal/thirty-six-machines.md.
    pub warm_from_rows: Option<u64>,
    /// For tools with nothing else to do: a cold read blocks, and is never pending.
    pub reads_block: bool,
    /// It will never be opened again, so nothing is synced.
    pub is_scratch: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            owner: None,
            room: Room::default(),
            seed: 0,
            memory_bytes: 1 << 30,
            open_files: usize::MAX,
            bucket: None,
            drops_archived: false,
            receipt_retention: Duration::from_secs(24 * 60 * 60),
            dated_id_window: None,
            segment_bytes: SEGMENT_BYTES_MIN,
            seal_every: Duration::from_secs(60),
            close_index_every: Duration::from_secs(60 * 60),
            block_bytes: 64 << 10,
            page_bytes: 4 << 10,
            compresses_runs: true,
            large_merge_bytes: 4 << 20,
            may_have_old_peers: Arc::new(|| false),
            chunk_bytes: 1 << 20,
            step_bytes: 1 << 20,
            scrub_bytes_per_second: None,
            warm_from_rows: None,
            reads_block: false,
            is_scratch: false,
        }
    }
}

impl Options {
    /// For a node's stores, with so much memory in all. Each segment writes the head of every object that
    /// it touches, so larger ones write less. But a job that indexes one holds all of it, beyond the budget.
    pub fn segment_bytes_within(memory_bytes: u64) -> u64 {
        (memory_bytes / MEMORY_PER_SEGMENT_BYTE).clamp(SEGMENT_BYTES_MIN, SEGMENT_BYTES_MAX)
    }

    /// Sizes so small that a few dozen transactions seal, merge and evict. For tests and simulations.
    pub fn tiny() -> Self {
        Self {
            memory_bytes: 64 << 10,
            segment_bytes: 4 << 10,
            block_bytes: 600,
            page_bytes: 200,
            chunk_bytes: 1 << 10,
            step_bytes: 2 << 10,
            ..Self::default()
        }
    }
}
