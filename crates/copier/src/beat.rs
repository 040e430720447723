//! All ranges ask for their fresh cuts at the same moments. A commit can then begin as soon as the
//! last has answered, and holds no cut that has waited for another range's turn.

use std::time::Duration;

use tokio::time::Instant;

/// A cut stands for this long beyond the time that its fetching and its commit take. Each beat costs an
/// idle controller one write to its log, and a bucket one commit.
pub const BEAT: Duration = Duration::from_millis(333);

#[derive(Clone, Copy)]
pub struct Beats {
    first: Instant,
}

impl Beats {
    pub fn from_now() -> Self {
        Self { first: Instant::now() }
    }

    /// The latest beat that is not in the future.
    pub fn last(self) -> Instant {
        let now = Instant::now();
        now - Duration::from_nanos(((now - self.first).as_nanos() % BEAT.as_nanos()) as u64)
    }
}
