//! How many objects a cursor puts in one step.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

pub const STEP_OBJECTS_MAX: usize = 400;
/// A starved cluster might finish no long step within its timeout.
const STEP_OBJECTS_SHORT: usize = 25;
/// A long step that takes more is halved, so that neither steps nor the lease's renewals time out.
pub const STEP_TIME_MAX: Duration = Duration::from_secs(1);
/// On long links every step takes over a second. A short one may grow until it takes this.
const SHORT_STEP_TIME_MAX: Duration = Duration::from_secs(2);

/// Where a job's cursors begin. It outlasts their failures, so that they do not try too long a step again.
pub struct FirstSize(AtomicUsize);

impl Default for FirstSize {
    fn default() -> Self {
        Self(STEP_OBJECTS_SHORT.into())
    }
}

impl FirstSize {
    pub fn get(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }

    /// The size after a step of `count` objects that was not settled in time.
    pub fn after_timeout(&self, count: usize) -> usize {
        self.keep(count.div_ceil(2))
    }

    /// The size after a step that met no other work, when `size` was allowed.
    pub fn after_step(&self, size: usize, took: Duration) -> usize {
        let longer = size + size.div_ceil(4);
        self.keep(if took <= STEP_TIME_MAX {
            longer.min(STEP_OBJECTS_MAX)
        } else {
            let short = if took <= SHORT_STEP_TIME_MAX { longer } else { size };
            (size / 2).max(short.min(STEP_OBJECTS_SHORT))
        })
    }

    fn keep(&self, size: usize) -> usize {
        self.0.store(size.min(STEP_OBJECTS_SHORT), Ordering::Relaxed);
        size
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_timeout_shortens_a_short_step_and_it_grows_back_on_long_links_too() {
        let (first, [slow, slower]) =
            (FirstSize::default(), [1500, 3000].map(Duration::from_millis));
        assert_eq!([400, 40, 25, 6].map(|it| first.after_step(it, slower)), [200, 25, 25, 6]);
        assert_eq!((first.after_timeout(3), first.get()), (2, 2));
        let grown = (0..30).fold(2, |size, _| first.after_step(size, slow));
        assert_eq!((grown, first.get()), (25, 25));
    }
}
