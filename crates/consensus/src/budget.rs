//! One limit on the logs that all of a node's replicas keep in memory.
//!
//! A replica may keep as much as is still free (the *dynamic threshold* of shared-memory switches),
//! so a few busy ones get far more than an equal share, and settle at equal sizes. It may always
//! keep an equal share, so one that sleeps on a long log starves nobody. Nothing is ever asked of
//! another replica, and the sum stays below twice the limit, or three times while one is overdrawn.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A replica reports its size only when that has changed by this fraction of the limit, so that
/// busy ones do not contend for the counter.
const GRAIN: u64 = 1 << 14;

/// Clones count against the same limit.
#[derive(Clone, Debug)]
pub struct LogBudget(Arc<Pool>);

#[derive(Debug)]
struct Pool {
    limit: u64,
    used: AtomicU64,
    members: AtomicU64,
}

impl LogBudget {
    pub fn new(bytes: u64) -> Self {
        let (used, members) = Default::default();
        Self(Arc::new(Pool { limit: bytes, used, members }))
    }

    /// Roughly how much the logs take now.
    pub fn used(&self) -> u64 {
        self.0.used.load(Relaxed)
    }

    pub(crate) fn join(&self) -> Share {
        self.0.members.fetch_add(1, Relaxed);
        Share { pool: self.0.clone(), reported: 0 }
    }
}

/// One replica's part in a budget, which ends when this is dropped.
pub(crate) struct Share {
    pool: Arc<Pool>,
    reported: u64,
}

impl Share {
    pub fn report(&mut self, bytes: u64) {
        if bytes.abs_diff(self.reported) > self.pool.limit / GRAIN {
            self.pool.used.fetch_add(bytes.wrapping_sub(self.reported), Relaxed);
            self.reported = bytes;
        }
    }

    pub fn allowance(&self) -> u64 {
        let Pool { limit, used, members, .. } = &*self.pool;
        let free_or_own = (limit + self.reported).saturating_sub(used.load(Relaxed));
        (free_or_own / 2).max(limit / members.load(Relaxed))
    }

    /// The most that it may keep for a follower that would otherwise never catch up.
    pub fn overdraft(&self) -> u64 {
        let Pool { limit, used, .. } = &*self.pool;
        limit.saturating_mul(2).saturating_add(self.reported).saturating_sub(used.load(Relaxed))
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.pool.used.fetch_sub(self.reported, Relaxed);
        self.pool.members.fetch_sub(1, Relaxed);
    }
}
