//! The archive, in S3 or a folder, as storage's jobs call it.

mod folder;

use std::io;
use std::io::ErrorKind::{NotFound, PermissionDenied};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use hopwire_storage::Bucket;
use hopwire_storage::fs::{FileSystem, OsFileSystem};
use object_store::aws::AmazonS3;
use object_store::local::LocalFileSystem;
use object_store::multipart::MultipartStore;
use object_store::path::Path as Key;
use object_store::{MultipartId, ObjectStore, ObjectStoreExt};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

use crate::config::ArchiveUrl;
use crate::downloads::Downloads;
use crate::retries;
use crate::s3::{self, Prefix, RETRIES, RETRY_PAUSE_MIN, explain};

/// Short enough that a client, who waits 5 s by default, is told that the archive is at fault.
const GET_PATIENCE: Duration = Duration::from_secs(2);
const PUT_PATIENCE: Duration = Duration::from_secs(10);
/// A request is also given the time that its bytes take at this rate.
const BYTES_PER_SECOND_MIN: f64 = 256e3;
const GETS_AT_ONCE: usize = 32;
/// So much of an object's end is read, to see whether its multipart upload was completed.
const TAIL_BYTES: usize = 4096;

pub struct ObjectArchive {
    store: Store,
    /// It ends with the cluster's id, so that clusters can share a bucket.
    prefix: Key,
    /// The same as earlier releases spelt it, if that differs. What is missing is looked for there.
    escaped: Option<Key>,
    /// While this holds, uploads go there too, since some node may look nowhere else.
    must_escape: Box<dyn Fn() -> bool + Send + Sync>,
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
    /// They are apart, since an archive that takes no uploads may still be read.
    reads: Breaker,
    uploads: Breaker,
    /// Takes the place of `reads` in an archive that is [`Self::patient`].
    downloads: Option<Downloads>,
}

enum Store {
    S3(AmazonS3),
    Folder(LocalFileSystem, PathBuf),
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
        answer.map_err(|_| silence())?.map_err(explain)
    }
}

impl ObjectArchive {
    /// It makes no request, so a node starts while its archive is down. A relative folder is within
    /// `base`. `name` is that of the part to use, which for a node is its cluster's id.
    pub fn open(url: &ArchiveUrl, base: &Path, name: impl ToString) -> io::Result<Self> {
        match url {
            ArchiveUrl::S3 { bucket, prefix } => {
                Self::in_s3(s3::open(bucket)?, Prefix::new(prefix), &name.to_string())
            }
            ArchiveUrl::Folder(folder) => {
                // A key cannot hold `..`. The folder itself may not be there just now.
                let base = Path::new(".").join(base).canonicalize()?;
                let folder = base.join(folder).join(name.to_string());
                let prefix = Key::from_absolute_path(&folder).map_err(io::Error::other)?;
                Self::over(Store::Folder(LocalFileSystem::new(), folder), prefix)
            }
        }
    }

    /// Makes the folder, if the archive is one. No node may: it cannot tell a new archive from
    /// one that is unmounted, and would drop history for copies that the mount then hides.
    pub fn create(&self) -> io::Result<()> {
        match &self.store {
            Store::Folder(_, folder) => OsFileSystem.create_dir(folder),
            Store::S3(_) => Ok(()),
        }
    }

    fn in_s3(store: AmazonS3, Prefix { literal, escaped }: Prefix, name: &str) -> io::Result<Self> {
        let escaped = escaped.join(name);
        let literal = literal.map_or_else(|| escaped.clone(), |it| it.join(name));
        let mut archive = Self::over(Store::S3(store), literal)?;
        archive.escaped = Some(escaped).filter(|it| *it != archive.prefix);
        Ok(archive)
    }

    fn over(store: Store, prefix: Key) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("archive")
            .enable_all()
            .build();
        Ok(Self {
            store,
            prefix,
            escaped: None,
            must_escape: Box::new(|| false),
            runtime: Some(runtime?),
            reads: Breaker::new(GET_PATIENCE),
            uploads: Breaker::new(PUT_PATIENCE),
            downloads: None,
        })
    }

    /// For a command that no client waits for, and that ends at its first error.
    pub fn patient(mut self) -> Self {
        self.downloads = Some(Downloads::repeated("the archive"));
        self.uploads.patience = retries::PATIENCE;
        self
    }

    /// Uploads go under the escaped prefix while `condition` holds. See [`Prefix`].
    pub fn escaping_while(mut self, condition: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        self.must_escape = Box::new(condition);
        self
    }

    fn wait<T>(&self, work: impl Future<Output = T>) -> T {
        self.runtime.as_ref().expect("it is not dropped").block_on(work)
    }

    async fn fetch(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        // Without the right to list, S3 refuses a read of what is missing.
        let may_be_missing =
            |error: &io::Error| matches!(error.kind(), NotFound | PermissionDenied);
        match (self.read(&key(&self.prefix, name), range.clone()).await, &self.escaped) {
            (Err(first), Some(escaped)) if may_be_missing(&first) => {
                let second = self.read(&key(escaped, name), range).await;
                second.map_err(|error| if may_be_missing(&error) { first } else { error })
            }
            (read, _) => read,
        }
    }

    async fn read(&self, key: &Key, range: Range<u64>) -> io::Result<Bytes> {
        let store: &dyn ObjectStore = match &self.store {
            Store::S3(store) => store,
            Store::Folder(store, _) => store,
        };
        match &self.downloads {
            Some(downloads) => downloads.get(store, key, Some(range)).await.map(|it| it.0),
            None => self.reads.request(range.end - range.start, store.get_range(key, range)).await,
        }
    }

    /// One request of an upload. Only a patient archive repeats it.
    async fn write<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        key: &Key,
        bytes: u64,
        request: impl Fn() -> F,
    ) -> io::Result<T> {
        let once = || self.uploads.request(bytes, request());
        match &self.downloads {
            Some(downloads) => downloads.retries.repeat(format!("write {key}"), once).await,
            None => once().await,
        }
    }

    async fn put_parts(
        &self,
        store: &AmazonS3,
        (key, upload): (&Key, &MultipartId),
        parts: impl Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        let (mut total, mut stored, mut tail) = (0, Vec::new(), Bytes::new());
        for (index, part) in parts.enumerate() {
            let part = part?;
            let put = || store.put_part(key, upload, index, part.clone().into());
            stored.push(self.write(key, part.len() as u64, put).await?);
            total += part.len() as u64;
            tail = Bytes::copy_from_slice(&part[part.len().saturating_sub(TAIL_BYTES)..]);
        }
        // Some servers copy all the parts at this point, though faster than they take them.
        match self
            .write(key, total / 64, || store.complete_multipart(key, upload, stored.clone()))
            .await
        {
            // S3 forgets an upload once it is complete, and a try that got an error may have completed it.
            Err(error) if error.kind() == NotFound => {
                let found = self.read(key, total - tail.len() as u64..total).await;
                found.is_ok_and(|it| it == tail).then_some(()).ok_or(error)
            }
            completed => completed.map(drop),
        }
    }
}

/// A name that begins with a slash says itself in which part it is. That is how a restored cluster
/// reads the history that was prepared from the old one's backup.
fn key(prefix: &Key, name: &str) -> Key {
    let mut prefix = Vec::from_iter(prefix.parts());
    if name.starts_with('/') {
        prefix.pop();
    }
    prefix.into_iter().chain(Key::from(name).parts()).collect()
}

impl Bucket for ObjectArchive {
    fn put(
        &self,
        name: &str,
        parts: &mut dyn Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        let store = match &self.store {
            Store::Folder(_, folder) => return folder::put(folder, name, parts),
            Store::S3(store) => store,
        };
        let prefix = self.escaped.as_ref().filter(|_| (self.must_escape)()).unwrap_or(&self.prefix);
        let (key, first) = (&key(prefix, name), parts.next().transpose()?.unwrap_or_default());
        self.wait(async {
            let Some(second) = parts.next() else {
                let put = || store.put(key, first.clone().into());
                return self.write(key, first.len() as u64, put).await.map(drop);
            };
            let upload = &self.write(key, 0, || store.create_multipart(key)).await?;
            let parts = [Ok(first), second].into_iter().chain(parts);
            let put = self.put_parts(store, (key, upload), parts).await;
            if put.is_err() {
                // If this fails too, the parts take up room, and no more.
                let _ = self.uploads.request(0, store.abort_multipart(key, upload)).await;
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

    use object_store::ClientConfigKey;
    use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};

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
            let builder = s3::configure(given(url), "b");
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
        served_under("", server)
    }

    fn served_under(prefix: &str, server: &TcpListener) -> ObjectArchive {
        let given = AmazonS3Builder::new().with_access_key_id("only-for-tests");
        let store = s3::configure(given.with_secret_access_key("on-loopback"), "b")
            .with_endpoint(format!("http://{}", server.local_addr().unwrap()))
            .with_allow_http(true);
        ObjectArchive::in_s3(store.build().unwrap(), Prefix::new(prefix), "id").unwrap()
    }

    /// Each request must begin as its line of the script does, and gets that line's status and body.
    fn scripted(
        prefix: &str,
        script: &'static [(&str, u16, &str)],
    ) -> (ObjectArchive, std::thread::JoinHandle<()>) {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let archive = served_under(prefix, &server);
        let serve = move || {
            for (expected, status, body) in script {
                let mut stream = BufReader::new(server.accept().unwrap().0);
                let lines = (&mut stream).lines().map_while(Result::ok);
                let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                assert!(head[0].starts_with(expected), "{head:?}");
                let header = |name| head.iter().find_map(|line| line.strip_prefix(name));
                let length = header("content-length: ").map_or(0, |it| it.parse().unwrap());
                io::Read::read_exact(&mut stream, &mut vec![0; length]).unwrap();
                let range =
                    header("range: bytes=").map(|it| format!("content-range: bytes {it}/9\r\n"));
                let (range, length) = (range.unwrap_or_default(), body.len());
                let rest = format!(
                    "etag: e\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{body}"
                );
                write!(stream.get_mut(), "HTTP/1.1 {status} X\r\n{range}{rest}").unwrap();
            }
        };
        let (mut archive, server) = (archive, std::thread::spawn(serve));
        // This machine may stall.
        (archive.reads.patience, archive.uploads.patience) = (retries::PATIENCE, retries::PATIENCE);
        (archive, server)
    }

    #[test]
    fn a_patient_upload_repeats_each_request_and_finds_that_a_failed_completion_was_stored() {
        const TIMEOUT: &str = "<Error><Code>RequestTimeout</Code></Error>";
        let (archive, server) = scripted(
            "p",
            &[
                ("POST /b/p/id/name?uploads", 400, TIMEOUT),
                ("POST /b/p/id/name?uploads", 200, "<Begun><UploadId>u</UploadId></Begun>"),
                ("PUT /b/p/id/name?partNumber=1", 200, ""),
                ("PUT /b/p/id/name?partNumber=2", 400, TIMEOUT),
                ("PUT /b/p/id/name?partNumber=2", 200, ""),
                ("POST /b/p/id/name?uploadId=u", 400, TIMEOUT),
                ("POST /b/p/id/name?uploadId=u", 404, "<Error><Code>NoSuchUpload</Code></Error>"),
                ("GET /b/p/id/name", 206, "cd"),
            ],
        );
        archive.patient().put("name", &mut parts(&["ab", "cd"])).unwrap();
        server.join().unwrap();
    }

    #[test]
    fn a_refusal_under_the_status_200_shows_no_credential() {
        let (archive, server) = scripted(
            "p",
            &[
                ("POST", 200, "<Begun><UploadId>u</UploadId></Begun>"),
                ("PUT", 200, ""),
                ("PUT", 200, ""),
                (
                    "POST",
                    200,
                    "<Error><Code>No</Code><Message>not on-loopback</Message><X>x</X></Error>",
                ),
                ("DELETE", 204, ""),
            ],
        );
        let error = archive.put("name", &mut parts(&["ab", "cd"])).unwrap_err();
        assert_eq!(error.to_string(), "127.0.0.1 answered 200 OK: No: not [hidden]");
        server.join().unwrap();
    }

    #[test]
    fn a_prefix_is_literal_once_every_node_can_read_it_and_escaped_keys_are_still_found() {
        let (archive, server) = scripted(
            "a~b",
            &[
                ("PUT /b/a~b/id/new", 200, ""),
                ("GET /b/a~b/id/old", 404, ""),
                ("GET /b/a%257Eb/id/old", 206, "x"),
                ("PUT /b/a%257Eb/id/during-an-upgrade", 200, ""),
            ],
        );
        archive.put("new", &mut parts(&["x"])).unwrap();
        assert_eq!(archive.get("old", 0..1).unwrap(), "x");
        archive.escaping_while(|| true).put("during-an-upgrade", &mut parts(&["x"])).unwrap();
        server.join().unwrap();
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
        let mut archive = throttled_for(Duration::from_millis(500));
        // With more patience than a read has, since this machine may stall.
        archive.reads.patience = 10 * PUT_PATIENCE;
        assert_eq!(archive.get("name", 0..1).unwrap(), "x");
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
