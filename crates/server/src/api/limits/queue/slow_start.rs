//! Keeps the number of open requests from jumping, as TCP's slow start does.
//!
//! A threshold appears only some tenths of a second after the work that calls for it. By then a
//! sudden flood would have let in more than can be finished before the timeouts. A caller with
//! next to no open requests is not the flood, and would lose every race with it for room.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// There is always room for this many for each thread, and for twice the usual number.
const ROOM_PER_THREAD: usize = 256;
/// Beside a long link most open requests are only travelling, so the same work takes more of them.
const FAR_ROOM_TIMES: usize = 4;
/// A caller with less than one such part of the room may use as much again.
const LIGHT_PARTS: usize = 32;
/// What is usual is taken over about this long.
const MEMORY: Duration = Duration::from_millis(400);

pub struct SlowStart {
    open: AtomicUsize,
    room: AtomicUsize,
    room_min: usize,
    is_far: Box<dyn Fn() -> bool + Send + Sync>,
    /// With when it was last brought up to date.
    usual: Mutex<(f32, Instant)>,
}

impl SlowStart {
    pub fn new(threads: usize, is_far: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        let (room_min, usual) = (ROOM_PER_THREAD * threads, Mutex::new((0.0, Instant::now())));
        Self { open: 0.into(), room: room_min.into(), room_min, is_far: Box::new(is_far), usual }
    }

    /// For a caller that has `own` open.
    pub fn has_room(&self, own: usize) -> bool {
        let open = self.open.load(Relaxed);
        // If another thread is at it, its figure will do.
        if let Some((usual, counted_at)) = self.usual.try_lock().as_deref_mut() {
            let now = Instant::now();
            *usual +=
                (open as f32 - *usual) * (now - *counted_at).div_duration_f32(MEMORY).min(1.0);
            *counted_at = now;
            let least = self.room_min * if (self.is_far)() { FAR_ROOM_TIMES } else { 1 };
            self.room.store(least.max((2.0 * *usual) as usize), Relaxed);
        }
        let room = self.room.load(Relaxed);
        open < if own < room / LIGHT_PARTS { 2 * room } else { room }
    }

    pub fn open(&self) {
        self.open.fetch_add(1, Relaxed);
    }

    pub fn close(&self) {
        self.open.fetch_sub(1, Relaxed);
    }
}
