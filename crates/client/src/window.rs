//! How many sends of a file to keep open at once.

use std::time::Duration;

const OPEN_AT_FIRST: usize = 64;
/// They take little more than half of a member's usual quota of memory.
pub(crate) const OPEN_MAX: usize = 8_192;
/// A send that takes this much longer than the quickest has queued. A node lets it queue for 1 s.
const QUEUEING_MAX: Duration = Duration::from_millis(400);

/// Paces a sender that has more to send than the cluster can take at once. The window doubles with
/// each round trip until sends begin to queue.
pub struct Window {
    size: usize,
    quickest: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self { size: OPEN_AT_FIRST, quickest: Duration::MAX }
    }
}

impl Window {
    /// How many sends may be open.
    pub fn size(&self) -> usize {
        self.size
    }

    /// Call it for each answer. `committed` is false for an answer from a receipt, since those and
    /// rejections are quicker than any commit can be.
    pub fn follow(&mut self, committed: bool, took: Duration) {
        if committed {
            self.quickest = self.quickest.min(took);
        }
        let size = if has_queued(took, self.quickest) { self.size - 1 } else { self.size + 1 };
        self.size = size.clamp(OPEN_AT_FIRST, OPEN_MAX);
    }
}

pub(crate) fn has_queued(took: Duration, quickest: Duration) -> bool {
    took > quickest.saturating_add(QUEUEING_MAX.max(quickest))
}
