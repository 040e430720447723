//! How the operator's commands read from an object store. A download takes as long as it needs while
//! its bytes keep coming.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::path::Path as Key;
use object_store::{GetOptions, GetResultPayload, ObjectStore};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::retries::{PATIENCE, Retries, doubled};
use crate::s3::explain;

/// For all threads together. Each download takes a socket, and a share of the link.
const AT_ONCE: usize = 128;
/// The silence that ends a try. It doubles with each.
const SILENCE: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(60);

pub struct Downloads {
    /// What errors call the store.
    name: &'static str,
    turns: Semaphore,
    /// The command's other requests to the store share them.
    pub retries: Retries,
}

/// With its ETag.
type Download = (Bytes, Option<String>);

impl Downloads {
    pub fn repeated(name: &'static str) -> Self {
        Self::repeated_for(name, PATIENCE)
    }

    pub fn repeated_for(name: &'static str, patience: Duration) -> Self {
        Self { name, turns: Semaphore::new(AT_ONCE), retries: Retries::lasting(patience) }
    }

    pub async fn get(
        &self,
        store: &dyn ObjectStore,
        key: &Key,
        range: Option<Range<u64>>,
    ) -> io::Result<Download> {
        let _turn = self.turns.acquire().await.expect("it is never closed");
        let mut tries = 0;
        let attempt = || {
            tries += 1;
            self.attempt(store, key, range.clone(), doubled(&SILENCE, tries - 1))
        };
        self.retries.repeat(format!("read {key}"), attempt).await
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
        let found = timeout(silence, request).await.map_err(silent)?.map_err(explain)?;
        let tag = found.meta.e_tag.clone();
        let GetResultPayload::Stream(mut chunks) = found.payload else {
            return Ok((
                timeout(PATIENCE, found.bytes()).await.map_err(silent)?.map_err(explain)?,
                tag,
            ));
        };
        let mut parts = Vec::new();
        while let Some(chunk) =
            timeout(silence, chunks.try_next()).await.map_err(silent)?.map_err(explain)?
        {
            parts.push(chunk);
        }
        Ok((parts.concat().into(), tag))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures_util::future::join_all;
    use object_store::ObjectStoreExt;
    use object_store::chunked::ChunkedStore;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tokio::time::Instant;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn tried_once() -> Downloads {
        let downloads = Downloads::repeated("S3");
        downloads.retries.stop();
        downloads
    }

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
        assert_eq!(tried_once().get(&store, &key, None).await.unwrap().0, [7; 100][..]);
    }

    #[tokio::test(start_paused = true)]
    async fn downloads_take_turns_and_the_wait_for_one_is_no_silence() {
        let ((store, key), downloads) = (store().await, tried_once());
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
