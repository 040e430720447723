//! One caller's requests at this node: those that are open, and those that wait their turn.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use hopwire_model::Moment;
use hopwire_node::{CallerRecord, Priority};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::api::problem::RETRY_AFTER_SECONDS_MAX;

/// How often the first in line looks for room.
const LOOK_EVERY: Duration = Duration::from_millis(20);

pub struct Share {
    open: AtomicUsize,
    record: Mutex<CallerRecord>,
    /// Whoever holds this is first in line. Tokio's lock is fair.
    front: tokio::sync::Mutex<()>,
    /// The record's moments count from here, so that they follow Tokio's clock.
    epoch: Instant,
}

impl Default for Share {
    fn default() -> Self {
        let (open, record, front) = Default::default();
        Self { open, record, front, epoch: Instant::now() }
    }
}

impl Share {
    pub fn next_priority(&self) -> Priority {
        self.record.lock().priority(self.open_now(), &mut rand::rng())
    }

    pub fn open_now(&self) -> usize {
        self.open.load(Relaxed)
    }

    pub fn open(&self) {
        self.record.lock().note_admission();
        self.open.fetch_add(1, Relaxed);
    }

    pub fn close(&self) {
        self.open.fetch_sub(1, Relaxed);
    }

    /// Returns the seconds that its client should wait.
    pub fn note_refusal(&self, waited: Duration) -> u16 {
        let (mut record, now) = (self.record.lock(), self.now());
        record.note_refusal(waited, now);
        record.retry_after_seconds(now).min(RETRY_AFTER_SECONDS_MAX.into()) as u16
    }

    pub fn has_a_queue(&self) -> bool {
        self.front.try_lock().is_err()
    }

    pub fn is_closed(&self) -> bool {
        self.record.lock().is_closed(self.now())
    }

    /// Gets to the front, and there tries until it has a priority that passes, or time is up.
    pub async fn wait(
        &self,
        try_priority: impl Fn() -> Option<Priority>,
        until: Instant,
    ) -> Option<Priority> {
        let take_turn = async {
            let _front = self.front.lock().await;
            while !self.is_closed() && Instant::now() < until {
                if let Some(priority) = try_priority() {
                    return Some(priority);
                }
                sleep(LOOK_EVERY).await;
            }
            None
        };
        timeout_at(until, take_turn).await.ok()?
    }

    fn now(&self) -> Moment {
        Moment(0) + self.epoch.elapsed()
    }
}
