//! One caller's requests that wait for admission, first come first served.

use std::ops::Range;
use std::time::Duration;

use hopwire_node::Priority;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::api::problem::RETRY_AFTER_SECONDS_MAX;

/// How often the first in line looks for room.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A caller is within its share when none of its requests has been refused for this long.
const REOPENS_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Backlog {
    /// Whoever holds this is first in line. Tokio's lock is fair.
    front: tokio::sync::Mutex<()>,
    closed: Mutex<Option<Range<Instant>>>,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.front.try_lock().is_ok()
    }

    /// Refuses all who wait, and those who come after.
    pub fn close(&self) {
        let now = Instant::now();
        let since = self.closed_since().unwrap_or(now);
        *self.closed.lock() = Some(since..now + REOPENS_AFTER);
    }

    /// It stays closed for as long as requests keep coming to it.
    pub fn refuses(&self) -> bool {
        self.closed_since().inspect(|_| self.close()).is_some()
    }

    /// The longer an overload has lasted, the longer it is likely to.
    pub fn retry_after_seconds(&self) -> u16 {
        let lasted = self.closed_since().map_or(0, |since| since.elapsed().as_secs());
        (1 + lasted / 4).min(RETRY_AFTER_SECONDS_MAX.into()) as u16
    }

    /// Gets to the front, and there tries until it has a priority that passes, or time is up.
    pub async fn wait(
        &self,
        try_priority: impl Fn() -> Option<Priority>,
        until: Instant,
    ) -> Option<Priority> {
        let take_turn = async {
            let _front = self.front.lock().await;
            while self.closed_since().is_none() && Instant::now() < until {
                if let Some(priority) = try_priority() {
                    return Some(priority);
                }
                sleep(LOOK_EVERY).await;
            }
            None
        };
        timeout_at(until, take_turn).await.ok()?
    }

    fn closed_since(&self) -> Option<Instant> {
        let closed = self.closed.lock();
        closed.as_ref().filter(|closed| Instant::now() < closed.end).map(|closed| closed.start)
    }
}
