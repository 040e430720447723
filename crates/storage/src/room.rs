//! What happens when the disk is full: a write that cannot be refused draws on the *cushion*, and waits once
//! that is gone. A merge gives way.
//!
//! A failed *sync* is never tried again, whatever its error, since a second one would succeed without
//! writing.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex};

use tracing::{info, warn};

use crate::fs::{File, FileSystem, PAGE_BYTES};
use crate::node::lock;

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
    /// A file that only takes room. It has no name, so the end of the process frees that for the next.
    cushion: Mutex<Option<Arc<dyn File>>>,
    is_cramped: AtomicBool,
}

/// Room that a merge under way may still take.
pub(crate) struct Promise {
    room: Room,
    bytes: u64,
}

pub fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn is_refused<T>(result: &io::Result<T>) -> bool {
    result.as_ref().is_err_and(is_lack_of_room)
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

    /// Call it now and then. Once the disk of `dir` has twice `bytes` free, the cushion grows to that size.
    /// The first takes half of what is free, if that is less: the last process left no more. Returns how much it holds.
    pub fn keep_cushion(&self, fs: &dyn FileSystem, dir: &Path, bytes: u64) -> u64 {
        let mut cushion = lock(&self.0.cushion);
        let size =
            |it: &Option<Arc<dyn File>>| it.as_ref().and_then(|it| it.size().ok()).unwrap_or(0);
        if size(&cushion) < bytes
            && let Ok(fitting) = fs.free_bytes(dir).map(|free| bytes.min(free / 2))
            && (fitting == bytes || (cushion.is_none() && fitting > 0))
        {
            let path = dir.join("cushion");
            let create = || fs.create(&path).and_then(|file| fs.remove(&path).map(|()| file)).ok();
            *cushion = cushion.take().or_else(create);
            // After a failure it is merely too small, until the next call.
            _ = cushion.as_ref().map(|file| file.preallocate(fitting));
        }
        let held = size(&cushion);
        self.0.is_cramped.store(held < bytes, Relaxed);
        held
    }

    /// Whether the disk is too full for a whole cushion. The log then makes do with the files that it has.
    pub(crate) fn is_cramped(&self) -> bool {
        self.0.is_cramped.load(Relaxed)
    }

    /// False if nothing is left of it.
    fn draw_on_cushion(&self, bytes: u64) -> bool {
        let Some(file) = &*lock(&self.0.cushion) else { return false };
        if !self.0.is_cramped.swap(true, Relaxed) {
            warn!("the disk is full; using the room that was kept for this");
        }
        file.size().is_ok_and(|size| size > 0 && file.truncate(size.saturating_sub(bytes)).is_ok())
    }

    /// Does `write` until it fits or the cushion is gone, and never waits. It must be harmless to repeat
    /// after any part of it.
    pub fn with_cushion<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let mut result = write();
        // A little at first, since whatever filled the disk may take what is left over.
        let mut drawn = PAGE_BYTES;
        while is_refused(&result) && self.draw_on_cushion(drawn) {
            (result, drawn) = (write(), drawn.saturating_mul(2));
        }
        result
    }

    /// Does `write` until there is room for it. It must be harmless to repeat after any part of it, and
    /// must not sync.
    pub fn wait_for<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let mut result = self.with_cushion(&mut write);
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
