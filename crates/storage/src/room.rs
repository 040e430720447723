//! What happens when the disk is full: a write that cannot be refused waits, and a merge gives way.
//!
//! A failed *sync* is never tried again, whatever its error, since a second one would succeed without
//! writing.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use tracing::{info, warn};

/// A clone is the same room. By default nothing waits, and a write fails with
/// [`hopwire_model::StoreError::Full`].
#[derive(Clone, Default)]
pub struct Room(Arc<Inner>);

#[derive(Default)]
struct Inner {
    pause: Option<Box<dyn Fn() -> bool + Send + Sync>>,
    writes_waiting: AtomicUsize,
    reserve_bytes: AtomicU64,
    promised_bytes: AtomicU64,
}

/// Room that a merge under way may still take.
pub(crate) struct Promise {
    room: Room,
    bytes: u64,
}

pub fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

impl Room {
    /// A write that finds no room calls `pause`, and tries again unless that returns false.
    pub fn awaited_by(pause: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self(Arc::new(Inner { pause: Some(Box::new(pause)), ..Inner::default() }))
    }

    /// Whether some write is waiting now.
    pub fn is_awaited(&self) -> bool {
        self.0.writes_waiting.load(Relaxed) > 0
    }

    /// Whether a write that finds no room waits, and does not fail.
    pub(crate) fn is_patient(&self) -> bool {
        self.0.pause.is_some()
    }

    /// Merges leave this much free.
    pub fn set_reserve(&self, bytes: u64) {
        self.0.reserve_bytes.store(bytes, Relaxed);
    }

    pub(crate) fn reserve_bytes(&self) -> u64 {
        self.0.reserve_bytes.load(Relaxed)
    }

    /// Does `write` until there is room for it. It must be harmless to repeat after any part of it, and
    /// must not sync.
    pub fn wait_for<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let mut result = write();
        let is_refused = |result: &io::Result<T>| result.as_ref().is_err_and(is_lack_of_room);
        let Some(pause) = self.0.pause.as_ref().filter(|_| is_refused(&result)) else {
            return result;
        };
        if self.0.writes_waiting.fetch_add(1, Relaxed) == 0 {
            warn!("the disk is full; waiting for room");
        }
        while is_refused(&result) && pause() {
            result = write();
        }
        if self.0.writes_waiting.fetch_sub(1, Relaxed) == 1 && result.is_ok() {
            info!("the writes that waited for room are done");
        }
        result
    }

    /// `None` unless `bytes` fit in `spare_bytes`, beside all that is promised already.
    pub(crate) fn promise(&self, bytes: u64, spare_bytes: u64) -> Option<Promise> {
        let add = |promised: u64| Some(promised + bytes).filter(|&sum| sum <= spare_bytes);
        self.0.promised_bytes.fetch_update(Relaxed, Relaxed, add).ok()?;
        Some(Promise { room: self.clone(), bytes })
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        self.room.0.promised_bytes.fetch_sub(self.bytes, Relaxed);
    }
}
