//! Shares out a fixed number of permits among callers, such as those to scan.
//!
//! Nobody who is held to shares has more permits than it leaves free, so the last is always left for
//! an operator. A request waits for one within its timeout.

use std::sync::Arc;

use parking_lot::Mutex;

use hopwire_directory::Catalog;
use hopwire_model::{Caller, Shares};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::lines::Lines;

/// An operator leaves another caller one permit, and one to leave free.
const LEFT_BY_OPERATOR: usize = 2;

pub struct Permits {
    count: usize,
    lines: Lines,
    pool: Arc<Pool>,
}

#[derive(Default)]
struct Pool {
    holders: Mutex<Shares<Caller>>,
    given_back: Notify,
}

pub struct Permit {
    pool: Arc<Pool>,
    holder: Caller,
}

impl Permits {
    pub fn new(count: usize) -> Self {
        assert!(count > LEFT_BY_OPERATOR);
        Self { count, lines: Lines::default(), pool: Arc::default() }
    }

    /// `None` if the caller's turn has not come by the `deadline`.
    pub async fn wait(
        &self,
        caller: &Caller,
        catalog: &Catalog,
        deadline: Instant,
    ) -> Option<Permit> {
        let is_exempt = catalog.is_exempt_from_shares(caller);
        let permit = async {
            let _front = self.lines.reach_front(caller).await;
            loop {
                let given_back = self.pool.given_back.notified();
                match self.take(caller, is_exempt) {
                    Some(permit) => return permit,
                    None => given_back.await,
                }
            }
        };
        timeout_at(deadline, permit).await.ok()
    }

    fn take(&self, caller: &Caller, is_exempt: bool) -> Option<Permit> {
        let mut holders = self.pool.holders.lock();
        let has_room = match is_exempt {
            true => {
                holders.total() < self.count && holders.of(caller) < self.count - LEFT_BY_OPERATOR
            }
            false => holders.has_room_for(caller, 1, self.count),
        };
        has_room.then(|| {
            holders.add(caller, 1);
            Permit { pool: self.pool.clone(), holder: caller.clone() }
        })
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.pool.holders.lock().remove(&self.holder, 1);
        self.pool.given_back.notify_waiters();
    }
}
