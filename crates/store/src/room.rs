//! What is done about a disk that has little room, or none.
//!
//! A write that is refused has promised nothing, so the thread that makes it waits and makes it
//! again. A sync that fails is never tried again: it would succeed without writing.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::Duration;

use hopwire_model::{StoreError, StoreResult};
use tracing::{info, warn};

const RETRY_EVERY: Duration = Duration::from_millis(100);

thread_local! {
    static PATIENCE: RefCell<Option<Patience>> = const { RefCell::new(None) };
}

/// What the store and whoever watches its disk tell each other. Until told, it has no limit.
#[derive(Clone, Debug, Default)]
pub struct Room(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    spare_bytes: AtomicU64,
    promised_bytes: AtomicU64,
    threads_waiting: AtomicU64,
    is_never_awaited: bool,
}

impl Default for Shared {
    fn default() -> Self {
        Self {
            spare_bytes: u64::MAX.into(),
            promised_bytes: 0.into(),
            threads_waiting: 0.into(),
            is_never_awaited: false,
        }
    }
}

impl Room {
    /// Every write that finds none fails with [`StoreError::Full`], on whatever thread.
    pub fn never_awaited() -> Self {
        Self(Arc::new(Shared { is_never_awaited: true, ..Shared::default() }))
    }

    /// The disk has so many bytes free above its reserve.
    pub fn set_spare(&self, bytes: u64) {
        self.0.spare_bytes.store(bytes, SeqCst);
    }

    /// Whether a write is waiting for room. A quota can refuse one, whatever is free.
    pub fn is_awaited(&self) -> bool {
        self.0.threads_waiting.load(SeqCst) > 0
    }

    pub fn patience(&self) -> Patience {
        Patience { room: self.clone(), has_ended: Arc::new(self.0.is_never_awaited.into()) }
    }

    pub(crate) fn spare(&self) -> u64 {
        self.0.spare_bytes.load(SeqCst)
    }

    /// Whether so much more fits above the reserve, beside all that is promised.
    pub(crate) fn fits(&self, bytes: u64) -> bool {
        self.0.promised_bytes.load(SeqCst).saturating_add(bytes) <= self.spare()
    }

    pub(crate) fn promise(&self, bytes: u64) -> Promise {
        self.0.promised_bytes.fetch_add(bytes, SeqCst);
        Promise { room: self.clone(), bytes }
    }
}

/// Room for a file that is being written.
pub(crate) struct Promise {
    room: Room,
    bytes: u64,
}

impl Drop for Promise {
    fn drop(&mut self) {
        self.room.0.promised_bytes.fetch_sub(self.bytes, SeqCst);
    }
}

/// Lets one thread wait for room. On any other, such as the replica's, a write that finds none
/// fails with [`StoreError::Full`].
#[derive(Clone)]
pub struct Patience {
    room: Room,
    has_ended: Arc<AtomicBool>,
}

impl Patience {
    pub fn give_to_this_thread(self) {
        PATIENCE.set(Some(self));
    }

    /// For whoever is about to wait for that thread to end.
    pub fn end(&self) {
        self.has_ended.store(true, SeqCst);
    }
}

/// Does `write` until there is room for it. It must be harmless to do again after any part of it, and
/// may sync only what it has itself written.
pub(crate) fn with_room<T>(mut write: impl FnMut() -> StoreResult<T>) -> StoreResult<T> {
    let mut result = write();
    let Err(StoreError::Full(what)) = &result else { return result };
    let Some(Patience { room, has_ended }) = PATIENCE.with_borrow(Clone::clone) else {
        return result;
    };
    warn!(what, "the disk is full; waiting for room");
    room.0.threads_waiting.fetch_add(1, SeqCst);
    while matches!(result, Err(StoreError::Full(_))) && !has_ended.load(SeqCst) {
        thread::sleep(RETRY_EVERY);
        result = write();
    }
    room.0.threads_waiting.fetch_sub(1, SeqCst);
    result.inspect(|_| info!("the write that waited for room is done"))
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::path::Path;

    use rustix::io::Errno;

    use super::*;
    use crate::fault::{self, At};

    #[test]
    fn a_refused_write_is_made_again_and_a_failed_sync_never() {
        let (room, path) = (Room::default(), Path::new("file"));
        let (patience, mut tries) = (room.patience(), 0);
        patience.clone().give_to_this_thread();
        let full = || io::Result::<()>::Err(Errno::NOSPC.into());
        let written = with_room(|| {
            tries += 1;
            assert_eq!(room.is_awaited(), tries > 1);
            if tries < 3 { full().at(path) } else { Ok(()) }
        });
        assert!(written.is_ok() && !room.is_awaited());

        let synced = with_room(|| fault::synced(full(), path));
        assert!(matches!(synced, Err(StoreError::Failed(_))));
        patience.end();
        assert!(matches!(with_room(|| full().at(path)), Err(StoreError::Full(_))));
    }
}
