//! Shares the threads that serve clients among parties, and not among connections.
//!
//! The runtime goes round its tasks, so thousands of busy connections would have thousands of
//! turns to a rival's one. All work here begins with reading. So a party is read only so much in
//! each round, over all its connections, and the rest waits in the kernel.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::sync::Semaphore;
use tokio::task::{JoinHandle, yield_now};

const BYTES_PER_ROUND: usize = 32 << 10;
/// The system call, and the task's turn.
const BYTES_PER_READ: usize = 256;
/// Charged before it is known what a connection will read, or the whole line would go at once.
const BYTES_PER_TURN_IN_LINE: usize = 1 << 10;
/// The rest of the line sleeps, or looking would itself fill each round.
const AWAKE_MAX: usize = 32;

/// One party's.
pub struct ReadBudget {
    spent: AtomicUsize,
    round: AtomicUsize,
    line: Semaphore,
}

impl ReadBudget {
    pub fn spend(&self, bytes: usize) {
        self.spent.fetch_add(BYTES_PER_READ + bytes, Relaxed);
    }

    /// `None` if a connection may read now. Otherwise it may once this has ended. That is a task,
    /// since a connection may stop asking, and would then hold up the line.
    pub fn wait(self: &Arc<Self>) -> Option<JoinHandle<()>> {
        self.is_spent().then(|| tokio::spawn(self.clone().await_turn()))
    }

    async fn await_turn(self: Arc<Self>) {
        let _awake = self.line.acquire().await;
        while self.is_spent() {
            let round = self.round.load(Relaxed);
            yield_now().await;
            // The first to see a whole round go by renews the budget.
            if self.round.compare_exchange(round, round + 1, Relaxed, Relaxed).is_ok() {
                let renew = |spent: usize| Some(spent.saturating_sub(BYTES_PER_ROUND));
                let _ = self.spent.fetch_update(Relaxed, Relaxed, renew);
            }
        }
        self.spent.fetch_add(BYTES_PER_TURN_IN_LINE, Relaxed);
    }

    fn is_spent(&self) -> bool {
        self.spent.load(Relaxed) >= BYTES_PER_ROUND
    }
}

impl Default for ReadBudget {
    fn default() -> Self {
        let (spent, round) = Default::default();
        Self { spent, round, line: Semaphore::new(AWAKE_MAX) }
    }
}
