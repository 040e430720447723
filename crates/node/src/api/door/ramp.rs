//! Keeps the number of requests inside from jumping, as TCP's slow start does.
//!
//! A bar appears only some tenths of a second after the work that calls for it. By then a sudden
//! flood would have put more inside than can be finished before the timeouts. Whoever has
//! next to none of those inside is not the flood, and would lose every race with it for room.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::Instant;

use super::lock;

/// There is always room for this many, and for twice the usual number.
const ROOM_MIN: f32 = 256.0;
/// A caller with less than this part of the room may use as much again.
const LIGHT_PART: f32 = 1.0 / 32.0;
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

    /// For a caller that has `own` inside.
    pub fn has_room(&self, own: usize) -> bool {
        let (inside, now) = ((Arc::strong_count(&self.inside) - 1) as f32, Instant::now());
        let (usual, counted_at) = &mut *lock(&self.usual);
        *usual += (inside - *usual) * (now - *counted_at).div_duration_f32(MEMORY).min(1.0);
        *counted_at = now;
        let room = ROOM_MIN.max(2.0 * *usual);
        inside < if (own as f32) < LIGHT_PART * room { 2.0 * room } else { room }
    }

    /// The request is counted until this is dropped.
    pub fn let_in(&self) -> Arc<()> {
        self.inside.clone()
    }
}
