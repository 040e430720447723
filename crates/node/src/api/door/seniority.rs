//! How much a request's rank improves while it waits.
//!
//! A bar holds back only those with most under way. So after a hiccup they alone would wait until
//! the whole backlog had gone, and be refused while nobody else waited at all. Seniority lets them
//! in, which lowers the bar until the next largest wait too.
//!
//! In a lasting overload that would only spread a flooder's waiting to others, and work against
//! the gates. So only waiting that is unusual at this door counts, and none while it refuses.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

use super::{PATIENCE, lock};

const DOUBLES_AFTER: Duration = Duration::from_millis(333);
/// What is usual is taken over about this long.
const MEMORY: Duration = Duration::from_secs(4);
/// A wait stands for the time since the last one, unless that was so long that the line had gone.
const GAP_MAX: Duration = Duration::from_millis(100);

/// The usual wait, with when it was last brought up to date.
pub struct Seniority(Mutex<(Duration, Instant)>);

impl Seniority {
    pub const NONE: f32 = 1.0;

    pub fn new() -> Self {
        Self(Mutex::new((Duration::ZERO, Instant::now())))
    }

    /// What to divide the request's rank by.
    pub fn after(&self, waited: Duration) -> f32 {
        let (usual, noted_at) = *lock(&self.0);
        let unusual = waited.saturating_sub(faded(usual, noted_at.elapsed()));
        unusual.div_duration_f32(DOUBLES_AFTER).exp2()
    }

    pub fn note_wait(&self, waited: Duration) {
        let (usual, noted_at) = &mut *lock(&self.0);
        let gap = std::mem::replace(noted_at, Instant::now()).elapsed();
        *usual = faded(*usual, gap) + waited.mul_f32(gap.min(GAP_MAX).div_duration_f32(MEMORY));
    }

    pub fn note_refusal(&self) {
        *lock(&self.0) = (PATIENCE, Instant::now());
    }
}

fn faded(usual: Duration, gap: Duration) -> Duration {
    usual.mul_f32((-gap.div_duration_f32(MEMORY)).exp())
}
