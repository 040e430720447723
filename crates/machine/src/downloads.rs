//! How the operator's commands read from an object store. No client waits for them, and a failure
//! wastes all their work, so a download takes as long as it needs while its bytes keep coming.

use std::error::Error;
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::client::{HttpError, HttpErrorKind};
use object_store::path::Path as Key;
use object_store::{GetOptions, GetResultPayload, ObjectStore, RetryError};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

/// For all threads together. Each download takes a socket, and a share of the link.
const AT_ONCE: usize = 128;
/// The silence that ends a try. It doubles with each.
const SILENCE: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(60);
pub const PATIENCE: Duration = Duration::from_secs(300);
const WARN_EVERY: Duration = Duration::from_secs(10);

pub struct Downloads {
    /// What errors call the store.
    name: &'static str,
    turns: Semaphore,
    repeats: bool,
    has_answered: AtomicBool,
    /// Why one was given up. Those in line behind it fail at once, and do not each wait as long.
    given_up: OnceLock<String>,
    warned_at: Mutex<Option<Instant>>,
}

/// With its ETag.
type Download = (Bytes, Option<String>);

impl Downloads {
    /// For a caller that tries again by itself.
    pub fn tried_once(name: &'static str) -> Self {
        Self {
            name,
            turns: Semaphore::new(AT_ONCE),
            repeats: false,
            has_answered: AtomicBool::new(false),
            given_up: OnceLock::new(),
            warned_at: Mutex::default(),
        }
    }

    /// For a command that ends at its first error.
    pub fn repeated(name: &'static str) -> Self {
        Self { repeats: true, ..Self::tried_once(name) }
    }

    pub async fn get(
        &self,
        store: &dyn ObjectStore,
        key: &Key,
        range: Option<Range<u64>>,
    ) -> io::Result<Download> {
        let _turn = self.turns.acquire().await.expect("it is never closed");
        let (mut silence, mut failing_since) = (SILENCE.start, None::<Instant>);
        loop {
            if let Some(why) = self.given_up.get() {
                return Err(io::Error::other(why.clone()));
            }
            let error = match self.attempt(store, key, range.clone(), silence).await {
                Err(error) if self.repeats && may_pass(&error) => error,
                other => return other.inspect(|_| self.has_answered.store(true, Relaxed)),
            };
            // A store that has never answered may be misnamed, so it gets only a second try.
            let patience = if self.has_answered.load(Relaxed) { PATIENCE } else { Duration::ZERO };
            if failing_since.is_some_and(|since| since.elapsed() >= patience) {
                self.given_up.get_or_init(|| error.to_string());
                return Err(error);
            }
            failing_since.get_or_insert_with(Instant::now);
            self.warn(key, &error);
            sleep(silence / 10).await;
            silence = SILENCE.end.min(2 * silence);
        }
    }

    fn warn(&self, key: &Key, error: &io::Error) {
        let mut warned_at = self.warned_at.lock();
        if warned_at.is_none_or(|at| at.elapsed() >= WARN_EVERY) {
            *warned_at = Some(Instant::now());
            drop(writeln!(io::stderr(), "warning: cannot read {key} ({error}); trying again"));
        }
    }

    async fn attempt(
        &self,
        store: &dyn ObjectStore,
        key: &Key,
        range: Option<Range<u64>>,
        silence: Duration,
    ) -> io::Result<Download> {
        let silent =
            |_| io::Error::new(ErrorKind::TimedOut, format!("{} does not answer", self.name));
        let request = store.get_opts(key, GetOptions::new().with_range(range));
        let found = timeout(silence, request).await.map_err(silent)??;
        let tag = found.meta.e_tag.clone();
        let GetResultPayload::Stream(mut chunks) = found.payload else {
            return Ok((timeout(PATIENCE, found.bytes()).await.map_err(silent)??, tag));
        };
        let mut parts = Vec::new();
        while let Some(chunk) = timeout(silence, chunks.try_next()).await.map_err(silent)?? {
            parts.push(chunk);
        }
        Ok((parts.concat().into(), tag))
    }
}

/// Silence, a broken connection, throttling or a fault of the server's. A refusal is final.
fn may_pass(error: &io::Error) -> bool {
    let first = error.get_ref().map(|it| it as &(dyn Error + 'static));
    let is_passing = |cause: &(dyn Error + 'static)| {
        let status = cause.downcast_ref().and_then(RetryError::status);
        let kind = cause.downcast_ref().map(HttpError::kind);
        status.is_some_and(|it| matches!(it.as_u16(), 408 | 429 | 500..))
            || kind.is_some_and(|it| it != HttpErrorKind::InvalidRequest)
    };
    error.kind() == ErrorKind::TimedOut
        || std::iter::successors(first, |&it| it.source()).any(is_passing)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures_util::future::join_all;
    use object_store::ObjectStoreExt;
    use object_store::chunked::ChunkedStore;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Its one object comes a byte at a time.
    async fn store() -> (ThrottledStore<ChunkedStore>, Key) {
        let (memory, key) = (Arc::new(InMemory::new()), Key::from("object"));
        memory.put(&key, vec![7; 100].into()).await.unwrap();
        (ThrottledStore::new(ChunkedStore::new(memory, 1), ThrottleConfig::default()), key)
    }

    #[tokio::test(start_paused = true)]
    async fn a_download_that_makes_progress_may_take_any_time() {
        let (store, key) = store().await;
        store.config_mut(|it| it.wait_get_per_byte = 9 * SECOND);
        assert_eq!(
            Downloads::tried_once("S3").get(&store, &key, None).await.unwrap().0,
            [7; 100][..]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn downloads_take_turns_and_the_wait_for_one_is_no_silence() {
        let ((store, key), downloads) = (store().await, Downloads::tried_once("S3"));
        store.config_mut(|it| it.wait_get_per_call = 9 * SECOND);
        let began = Instant::now();
        let all = join_all((0..3 * AT_ONCE).map(|_| downloads.get(&store, &key, None))).await;
        assert!(all.iter().all(Result::is_ok));
        assert_eq!(began.elapsed().as_secs(), 27);
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_falls_silent_is_waited_for_once_and_not_by_each_in_line() {
        let ((store, key), downloads) = (store().await, Downloads::repeated("S3"));
        downloads.get(&store, &key, None).await.unwrap();
        store.config_mut(|it| it.wait_get_per_call = 10 * PATIENCE);
        let began = Instant::now();
        let all = join_all((0..3 * AT_ONCE).map(|_| downloads.get(&store, &key, None))).await;
        assert!(all.iter().all(Result::is_err));
        assert!((PATIENCE..2 * PATIENCE).contains(&began.elapsed()));
    }
}
