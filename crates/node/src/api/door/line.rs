//! One caller's requests that wait for one bar, first come first served.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout_at};

/// The bar may move at any time, so the first in line looks at it this often.
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// The turns that a line may have saved up, since a busy node looks late.
const SAVED_FOR: Duration = Duration::from_millis(50);
/// A caller is within its share when none of its requests has been turned away for this long.
const REOPENS_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Line {
    /// When the last turn was. Whoever holds this is first in line, and Tokio's lock is fair.
    front: tokio::sync::Mutex<Option<Instant>>,
    closed_until: Mutex<Option<Instant>>,
}

impl Line {
    pub fn is_empty(&self) -> bool {
        self.front.try_lock().is_ok()
    }

    pub fn is_closed(&self) -> bool {
        self.closed_until().is_some_and(|until| Instant::now() < until)
    }

    /// Sends away all who wait, and those who come after.
    pub fn close(&self) {
        *self.closed_until() = Some(Instant::now() + REOPENS_AFTER);
    }

    /// A line stays closed for as long as requests keep coming to it.
    pub fn turns_away(&self) -> bool {
        let is_closed = self.is_closed();
        if is_closed {
            self.close();
        }
        is_closed
    }

    /// Whether this request's turn came in time. `pace` gives the turns a second.
    pub async fn wait(&self, pace: impl Fn() -> f32, until: Instant) -> bool {
        Instant::now() < until && timeout_at(until, self.take_turn(pace)).await.unwrap_or(false)
    }

    async fn take_turn(&self, pace: impl Fn() -> f32) -> bool {
        let joined = Instant::now();
        let mut last_turn = self.front.lock().await;
        let since = last_turn.unwrap_or(joined).max(joined);
        while !self.is_closed() {
            let (turn, now) = (since + Duration::from_secs_f32(pace().recip()), Instant::now());
            if turn <= now {
                *last_turn = Some(turn.max(now - SAVED_FOR));
                return true;
            }
            sleep(LOOK_EVERY.min(turn - now)).await;
        }
        false
    }

    fn closed_until(&self) -> MutexGuard<'_, Option<Instant>> {
        self.closed_until.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
