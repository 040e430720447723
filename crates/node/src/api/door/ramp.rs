//! Keeps the number of requests inside from jumping, as TCP's slow start does.
//!
//! A bar appears only some tenths of a second after the work that calls for it. By then a sudden
//! flood would have put more inside than can be finished before the timeouts.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::Instant;

use super::lock;

/// There is always room for this many, and for twice the usual number.
const ROOM_MIN: f32 = 256.0;
/// What is usual is taken over about this long.
const MEMORY: Duration = Duration::from_millis(400);

pub struct Ramp {
    /// Each request that is inside has a clone, so the count is theirs plus one.
    inside: Arc<()>,
    /// With when it was last brought up to date.
    usual: Mutex<(f32, Instant)>,
}

impl Ramp {
    pub fn new() -> Self {
        Self { inside: Arc::default(), usual: Mutex::new((0.0, Instant::now())) }
    }

    pub fn has_room(&self) -> bool {
        let (inside, now) = ((Arc::strong_count(&self.inside) - 1) as f32, Instant::now());
        let (usual, counted_at) = &mut *lock(&self.usual);
        *usual += (inside - *usual) * (now - *counted_at).div_duration_f32(MEMORY).min(1.0);
        *counted_at = now;
        inside < ROOM_MIN.max(2.0 * *usual)
    }

    /// The request is counted until this is dropped.
    pub fn let_in(&self) -> Arc<()> {
        self.inside.clone()
    }
}
