//! One limit on the logs that all of a node's replicas keep in memory, and one on the checkpoints that
//! they send when the logs do not reach.
//!
//! A replica may keep as much as is still free (the *dynamic threshold* of shared-memory switches),
//! so a few busy ones get far more than an equal share, and settle at equal sizes. It may always
//! keep an equal share, so one that sleeps on a long log starves nobody. Nothing is ever asked of
//! another replica, and the sum stays below twice the limit, or three times while one is overdrawn.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use hopwire_model::Moment;

/// A replica reports its size only when that has changed by this fraction of the limit, so that
/// busy ones do not contend for the counter.
const GRAIN: u64 = 1 << 14;
/// What a node's busy leaders together send of their checkpoints. Unchecked, each takes twice the
/// network that all the node's other work does, and delays that. See journal/thirty-six-machines.md.
const TRANSFER_BYTES_PER_MICROSECOND: u64 = 48;
/// A leader that comes late for its part may make up this much.
const TRANSFER_SLACK: Duration = Duration::from_millis(20);

/// Clones count against the same limit.
#[derive(Clone, Debug)]
pub struct LogBudget(Arc<Pool>);

#[derive(Debug)]
struct Pool {
    limit: u64,
    used: AtomicU64,
    members: AtomicU64,
    /// The moment by which the checkpoints' pieces so far are paid for.
    sent_until: AtomicU64,
}

impl LogBudget {
    pub fn new(bytes: u64) -> Self {
        let (used, members, sent_until) = Default::default();
        Self(Arc::new(Pool { limit: bytes, used, members, sent_until }))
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

    pub fn may_send_piece(&self, now: Moment) -> bool {
        Moment(self.pool.sent_until.load(Relaxed)) <= now + TRANSFER_SLACK
    }

    pub fn note_piece(&self, bytes: usize, now: Moment) {
        self.pool.sent_until.fetch_max(now.0, Relaxed);
        self.pool
            .sent_until
            .fetch_add(1_000 * bytes as u64 / TRANSFER_BYTES_PER_MICROSECOND, Relaxed);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nodes_transfers_share_one_pace_and_an_idle_hour_earns_no_burst() {
        let budget = LogBudget::new(0);
        let (shares, mut sent) = ([budget.join(), budget.join()], 0);
        for turn in 0..125 {
            let now = Moment::default() + Duration::from_millis(3_600_000 + 8 * turn);
            for share in &shares {
                while share.may_send_piece(now) {
                    share.note_piece(1_000_000, now);
                    sent += 1;
                }
            }
        }
        assert!((48..=50).contains(&sent), "{sent}");
    }
}
