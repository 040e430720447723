//! Counts that stay with the host.

use std::ops::{Bound, RangeBounds};

use crate::host::{self, Handle};

/// A signed 64-bit count, such as a balance. The host notes only the answers that the program was
/// given, so adds need not conflict with each other. Like a `Cell`, it changes without `&mut`.
#[derive(Debug)]
pub struct Tally {
    pub(crate) handle: Handle,
    pub(crate) index: u32,
}

impl Tally {
    /// Refuses with `overflow` if the sum does not fit in 64 bits.
    pub fn add(&self, delta: i64) {
        host::tally_add(self.handle, self.index, delta);
    }

    /// Adds `delta` if the sum is within `bounds`, such as `0..`, and says whether it was.
    #[must_use = "nothing was added if this is false"]
    pub fn try_add(&self, delta: i64, bounds: impl RangeBounds<i64>) -> bool {
        let min = inclusive(bounds.start_bound(), 1, i64::MIN);
        let max = inclusive(bounds.end_bound(), -1, i64::MAX);
        min.zip(max).is_some_and(|(min, max)| {
            host::tally_try_add(self.handle, self.index, delta, min, max) != 0
        })
    }

    /// The exact value. Reading it conflicts with every add.
    pub fn value(&self) -> i64 {
        host::tally_value(self.handle, self.index)
    }
}

/// `None` if the bound excludes every number.
fn inclusive(bound: Bound<&i64>, inward: i64, furthest: i64) -> Option<i64> {
    match bound {
        Bound::Included(number) => Some(*number),
        Bound::Excluded(number) => number.checked_add(inward),
        Bound::Unbounded => Some(furthest),
    }
}
