//! The archive, in S3 or a folder, as storage's jobs call it.

mod folder;

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use hopwire_storage::Bucket;
use hopwire_storage::fs::{FileSystem, OsFileSystem};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::{
    BackoffConfig, ClientConfigKey, MultipartUpload, ObjectStore, ObjectStoreExt, RetryConfig,
};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

use crate::config::ArchiveUrl;
use crate::downloads::{self, Downloads};
use crate::tls;

/// Short enough that a client, who waits 5 s by default, is told that the archive is at fault.
const GET_PATIENCE: Duration = Duration::from_secs(2);
const PUT_PATIENCE: Duration = Duration::from_secs(10);
/// A request is also given the time that its bytes take at this rate.
const BYTES_PER_SECOND_MIN: f64 = 256e3;
const GETS_AT_ONCE: usize = 32;
/// S3 is asked again for 0.7 to 1.4 s, which outlasts a burst of throttling and fits [`GET_PATIENCE`].
const RETRIES: u32 = 7;
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(100);

pub struct ObjectArchive {
    store: Box<dyn ObjectStore>,
    /// It ends with the cluster's id, so that clusters can share a bucket.
    prefix: Key,
    /// Where that is, if the archive is a folder.
    folder: Option<PathBuf>,
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
    /// They are apart, since an archive that takes no uploads may still be read.
    reads: Breaker,
    uploads: Breaker,
    /// Takes the place of `reads` in an archive that is [`Self::patient`].
    downloads: Option<Downloads>,
}

/// A circuit breaker. While the last request to end has timed out or used up its retries, only the
/// one that holds the `probe` is made. The rest fail at once, and so do not queue for the archive's threads.
struct Breaker {
    patience: Duration,
    is_silent: AtomicBool,
    probe: Semaphore,
}

impl Breaker {
    fn new(patience: Duration) -> Self {
        Self { patience, is_silent: AtomicBool::new(false), probe: Semaphore::new(1) }
    }

    async fn request<T>(
        &self,
        bytes: u64,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> io::Result<T> {
        let silence = || io::Error::new(io::ErrorKind::TimedOut, "the archive does not answer");
        let probe = self.is_silent.load(Relaxed).then(|| self.probe.try_acquire());
        let _probe = probe.transpose().map_err(|_| silence())?;
        let patience = self.patience + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN);
        let began = Instant::now();
        let answer = tokio::time::timeout(patience, request).await;
        let has_failed = matches!(answer, Err(_) | Ok(Err(object_store::Error::Generic { .. })));
        self.is_silent.store(has_failed && began.elapsed() >= RETRY_PAUSE_MIN * RETRIES, Relaxed);
        Ok(answer.map_err(|_| silence())??)
    }
}

impl ObjectArchive {
    /// It makes no request, so a node starts while its archive is down. A relative folder is within
    /// `base`. `name` is that of the part to use, which for a node is its cluster's id.
    pub fn open(url: &ArchiveUrl, base: &Path, name: impl ToString) -> io::Result<Self> {
        match url {
            ArchiveUrl::S3 { bucket, prefix } => {
                Self::over(open_s3(bucket)?, Key::from(&**prefix).join(name.to_string()))
            }
            ArchiveUrl::Folder(folder) => {
                // A key cannot hold `..`. The folder itself may not be there just now.
                let base = Path::new(".").join(base).canonicalize()?;
                let folder = base.join(folder).join(name.to_string());
                let prefix = Key::from_absolute_path(&folder).map_err(io::Error::other)?;
                let mut archive = Self::over(Box::new(LocalFileSystem::new()), prefix)?;
                archive.folder = Some(folder);
                Ok(archive)
            }
        }
    }

    /// Makes the folder, if the archive is one. No node may: it cannot tell a new archive from
    /// one that is unmounted, and would drop history for copies that the mount then hides.
    pub fn create(&self) -> io::Result<()> {
        self.folder.iter().try_for_each(|folder| OsFileSystem.create_dir(folder))
    }

    fn over(store: Box<dyn ObjectStore>, prefix: Key) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("archive")
            .enable_all()
            .build();
        Ok(Self {
            store,
            prefix,
            folder: None,
            runtime: Some(runtime?),
            reads: Breaker::new(GET_PATIENCE),
            uploads: Breaker::new(PUT_PATIENCE),
            downloads: None,
        })
    }

    /// For a command that no client waits for, and that ends at its first error.
    pub fn patient(mut self) -> Self {
        self.downloads = Some(Downloads::repeated("the archive"));
        self.uploads.patience = downloads::PATIENCE;
        self
    }

    /// A name that begins with a slash says itself in which part it is. That is how a restored cluster
    /// reads the history that was prepared from the old one's backup.
    fn key(&self, name: &str) -> Key {
        let mut prefix = Vec::from_iter(self.prefix.parts());
        if name.starts_with('/') {
            prefix.pop();
        }
        prefix.into_iter().chain(Key::from(name).parts()).collect()
    }

    fn wait<T>(&self, work: impl Future<Output = T>) -> T {
        self.runtime.as_ref().expect("it is not dropped").block_on(work)
    }

    async fn fetch(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let (key, bytes) = (self.key(name), range.end - range.start);
        match &self.downloads {
            Some(downloads) => downloads.get(&*self.store, &key, Some(range)).await.map(|it| it.0),
            None => self.reads.request(bytes, self.store.get_range(&key, range)).await,
        }
    }

    async fn put_parts(
        &self,
        upload: &mut dyn MultipartUpload,
        parts: impl Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        let mut total = 0;
        for part in parts {
            let part = part?;
            let bytes = part.len() as u64;
            self.uploads.request(bytes, upload.put_part(part.into())).await?;
            total += bytes;
        }
        // Some servers copy all the parts at this point, though faster than they take them.
        self.uploads.request(total / 64, upload.complete()).await.map(drop)
    }
}

/// The client of both the archive and backups. It makes no request.
pub fn open_s3(bucket: &str) -> io::Result<Box<dyn ObjectStore>> {
    Ok(Box::new(s3(AmazonS3Builder::from_env(), bucket).build().map_err(explain)?))
}

/// The usual `AWS_` variables give the credentials, the region and the endpoint.
fn s3(given: AmazonS3Builder, bucket: &str) -> AmazonS3Builder {
    // The client takes the process's default. If there is one already, it is this one.
    let _ = Arc::unwrap_or_clone(tls::provider()).install_default();
    let backoff = BackoffConfig {
        init_backoff: RETRY_PAUSE_MIN,
        max_backoff: 2 * RETRY_PAUSE_MIN,
        base: 2.0,
    };
    let retry = RetryConfig { max_retries: RETRIES as usize, backoff, ..RetryConfig::default() };
    let mut builder = given.with_bucket_name(bucket).with_retry(retry);
    // A bucket with Object Lock takes no upload that lacks one.
    if builder.get_config_value(&AmazonS3ConfigKey::Checksum).is_none() {
        builder = builder.with_checksum_algorithm(Checksum::SHA256);
    }
    // The client would load the system's authorities all the same, and fail on a machine with none.
    let endpoint = builder.get_config_value(&AmazonS3ConfigKey::Endpoint);
    let has_keys = builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_some();
    if has_keys && endpoint.is_some_and(|url| url.starts_with("http://")) {
        let key = AmazonS3ConfigKey::Client(ClientConfigKey::NoSystemCertificates);
        builder = builder.with_config(key, "true");
    }
    // Each request has a limit of its own.
    builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1h")
}

/// With its causes. The library's own text for a machine with no CA certificates is "builder error".
fn explain(error: object_store::Error) -> io::Error {
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
    let cause = causes.last().expect("it is among them");
    io::Error::other(format!("{error}: {cause}"))
}

impl Bucket for ObjectArchive {
    fn put(
        &self,
        name: &str,
        parts: &mut dyn Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        if let Some(folder) = &self.folder {
            return folder::put(folder, name, parts);
        }
        let (key, first) = (self.key(name), parts.next().transpose()?.unwrap_or_default());
        self.wait(async {
            let Some(second) = parts.next() else {
                let size = first.len() as u64;
                return self
                    .uploads
                    .request(size, self.store.put(&key, first.into()))
                    .await
                    .map(drop);
            };
            let mut upload = self.uploads.request(0, self.store.put_multipart(&key)).await?;
            let put =
                self.put_parts(&mut *upload, [Ok(first), second].into_iter().chain(parts)).await;
            if put.is_err() {
                // If this fails too, the parts take up room, and no more.
                let _ = self.uploads.request(0, upload.abort()).await;
            }
            put
        })
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.wait(self.fetch(name, range))
    }

    fn get_all(&self, requests: &[(&str, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        let fetches = stream::iter(requests).map(|(name, range)| self.fetch(name, range.clone()));
        self.wait(fetches.buffered(GETS_AT_ONCE).collect())
    }
}

/// A folder on a mount that hangs must not hold up the exit.
impl Drop for ObjectArchive {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;
    use std::os::unix::fs::PermissionsExt;

    use super::*;
    use crate::config::ClusterId;

    fn in_folder(base: &Path) -> ObjectArchive {
        let roundabout = base.join("..").join(base.file_name().unwrap());
        ObjectArchive::open(&"a folder".parse().unwrap(), &roundabout, ClusterId([7; 16])).unwrap()
    }

    fn created(base: &Path) -> ObjectArchive {
        in_folder(base).create().unwrap();
        in_folder(base)
    }

    fn parts(parts: &[&'static str]) -> impl Iterator<Item = io::Result<Bytes>> {
        parts.iter().map(|&part| Ok(part.into()))
    }

    #[test]
    fn parts_are_stored_end_to_end_and_ranges_come_back_in_order() {
        let base = tempfile::tempdir().unwrap();
        let archive = created(base.path());
        archive.put("c/one", &mut parts(&["whole"])).unwrap();
        archive.put("c/three", &mut parts(&["ab", "cd", "e"])).unwrap();
        let found = archive.get_all(&[("c/three", 1..5), ("c/none", 0..1), ("c/one", 1..5)]);
        let found = Vec::from_iter(found.into_iter().map(Result::ok));
        assert_eq!(found, [Some("bcde".into()), None, Some("hole".into())]);
        assert!(base.path().join("a folder").join("07".repeat(16)).join("c/one").exists());
    }

    #[test]
    fn a_folder_of_history_is_closed_to_other_users() {
        let base = tempfile::tempdir().unwrap();
        let (archive, own) =
            (created(base.path()), base.path().join("a folder").join("07".repeat(16)));
        for name in ["new", "opened since"] {
            archive.put(name, &mut parts(&["whole"])).unwrap();
            assert_eq!(own.metadata().unwrap().permissions().mode() & 0o777, 0o700);
            fs::set_permissions(&own, Permissions::from_mode(0o755)).unwrap();
        }
    }

    #[test]
    fn a_folder_that_is_moved_away_takes_no_upload_until_it_is_back() {
        let base = tempfile::tempdir().unwrap();
        let (uploader, idle) = (created(base.path()), in_folder(base.path()));
        uploader.put("first", &mut parts(&["whole"])).unwrap();
        let [folder, away] = ["a folder", "away"].map(|name| base.path().join(name));
        fs::rename(&folder, &away).unwrap();
        for archive in [&uploader, &idle] {
            assert!(archive.put("second", &mut parts(&["whole"])).is_err() && !folder.exists());
        }
        fs::rename(&away, &folder).unwrap();
        idle.put("second", &mut parts(&["whole"])).unwrap();
    }

    #[test]
    fn a_folder_that_goes_during_an_upload_is_not_made_again() {
        let base = tempfile::tempdir().unwrap();
        let [folder, away] = ["a folder", "away"].map(|name| base.path().join(name));
        let mut parts = parts(&["whole"]).inspect(|_| fs::rename(&folder, &away).unwrap());
        assert!(created(base.path()).put("c/one", &mut parts).is_err() && !folder.exists());
    }

    #[test]
    fn a_restored_cluster_reads_the_old_ones_folder_and_writes_its_own() {
        let base = tempfile::tempdir().unwrap();
        let old =
            ObjectArchive::open(&"a folder".parse().unwrap(), base.path(), ClusterId([6; 16]));
        let (old, prepared) = (old.unwrap(), format!("/{}/prepared", "06".repeat(16)));
        old.create().and_then(|()| old.put(&prepared, &mut parts(&["whole"]))).unwrap();
        let archive = created(base.path());
        archive.get(&prepared, 0..1).unwrap();
        archive.put(&format!("{prepared}-in-a/lost-folder"), &mut parts(&["whole"])).unwrap();
        archive.put("first", &mut parts(&["whole"])).unwrap();
    }

    #[test]
    fn uploads_bear_a_checksum_and_plain_http_needs_no_authorities() {
        let given = |url| AmazonS3Builder::new().with_endpoint(url).with_access_key_id("key");
        let no_roots = AmazonS3ConfigKey::Client(ClientConfigKey::NoSystemCertificates);
        for (url, lacks_roots) in [("http://127.0.0.1:1", "true"), ("https://127.0.0.1:1", "false")]
        {
            let builder = s3(given(url), "b");
            assert_eq!(builder.get_config_value(&AmazonS3ConfigKey::Checksum).unwrap(), "sha256");
            assert_eq!(builder.get_config_value(&no_roots).unwrap(), lacks_roots);
        }
    }

    #[test]
    fn nothing_appears_if_a_part_cannot_be_read() {
        let base = tempfile::tempdir().unwrap();
        let archive = created(base.path());
        for sound in [&["ab"][..], &["ab", "cd"]] {
            let mut parts = parts(sound).chain([Err(io::Error::other("damaged"))]);
            assert!(archive.put("name", &mut parts).is_err());
            assert!(archive.get("name", 0..1).is_err());
        }
    }

    fn served_by(server: &TcpListener) -> ObjectArchive {
        let store = s3(AmazonS3Builder::new(), "b")
            .with_endpoint(format!("http://{}", server.local_addr().unwrap()))
            .with_allow_http(true)
            .with_skip_signature(true);
        ObjectArchive::over(Box::new(store.build().unwrap()), Key::default()).unwrap()
    }

    /// From its first request, it is throttled for so long. Then every object is `x`, but uploads stay throttled.
    fn throttled_for(span: Duration) -> ObjectArchive {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let (archive, mut began) = (served_by(&server), None);
        std::thread::spawn(move || {
            for mut stream in server.incoming().flatten() {
                let mut head = BufReader::new(&stream).lines().map_while(Result::ok);
                let is_upload = head.next().is_some_and(|line| line.starts_with("PUT"));
                head.take_while(|line| !line.is_empty()).for_each(drop);
                let is_early = began.get_or_insert_with(Instant::now).elapsed() < span;
                let status = match is_early || is_upload {
                    true => "503 Slow Down",
                    false => "206 Partial Content\r\ncontent-range: bytes 0-0/1",
                };
                let rest = "connection: close\r\ncontent-length: 1\r\n\r\nx";
                drop(write!(stream, "HTTP/1.1 {status}\r\n{rest}"));
            }
        });
        archive
    }

    #[test]
    fn a_read_outlasts_half_a_second_of_throttling() {
        let archive = throttled_for(Duration::from_millis(500));
        // With more patience than a read has, since this machine may stall.
        let (key, patient) = (archive.key("name"), Breaker::new(10 * PUT_PATIENCE));
        let read = patient.request(1, archive.store.get_range(&key, 0..1));
        assert_eq!(archive.wait(read).unwrap(), "x");
    }

    #[test]
    fn uploads_that_fail_slowly_fail_no_read() {
        let mut archive = throttled_for(Duration::ZERO);
        archive.reads.patience = 10 * PUT_PATIENCE;
        assert!(archive.put("name", &mut parts(&[""])).is_err());
        for read in archive.get_all(&[("one", 0..1), ("other", 0..1)]) {
            assert_eq!(read.unwrap(), "x");
        }
    }

    #[test]
    fn requests_to_an_archive_that_stays_throttled_do_not_each_use_their_retries() {
        let archive = throttled_for(Duration::MAX);
        assert!(archive.get("name", 0..1).is_err());
        let other = archive.get_all(&[("probe", 0..1), ("other", 0..1)]).remove(1);
        assert_eq!(other.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }

    #[test]
    fn requests_to_an_archive_that_hangs_do_not_each_wait_their_turn() {
        let deaf = TcpListener::bind("127.0.0.1:0").unwrap();
        let archive = served_by(&deaf);
        assert_eq!(archive.get("name", 0..1).unwrap_err().kind(), io::ErrorKind::TimedOut);
        let began = Instant::now();
        let get = async || archive.fetch("name", 0..1).await.map_err(|_| began.elapsed());
        let (probe, other) = archive.wait(async { tokio::join!(biased; get(), get()) });
        assert!(probe.unwrap_err() >= GET_PATIENCE && other.unwrap_err() < GET_PATIENCE);
    }
}
