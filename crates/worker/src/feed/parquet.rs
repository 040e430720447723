//! Delivers a feed to S3, as one export for each period.
//!
//! Every byte of an export follows from its two ends, and [`Periods`] fixes those. So a worker
//! that repeats one writes the same objects again. The manifest goes last, and marks it as whole.

use std::fs;
use std::io::{self, ErrorKind};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use chrono::DateTime;
use futures_util::{StreamExt, TryStreamExt, stream};
use hopwire_audit::{Cluster, Export, Exported, Exporter};
use hopwire_machine::config::ArchiveUrl;
use hopwire_machine::s3::{self, Prefix};
use hopwire_model::{GivenCut, HistoryId};
use object_store::aws::AmazonS3;
use object_store::path::Path as Key;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use super::periods::Periods;
use super::resuming::{Holding, Marker, Reach, Standing, era_of, parse_cursor};
use super::{Delivery, first_after};

const MANIFEST: &str = "manifest.json";
const MARKER: &str = "restored.json";
const PERIODS: &str = "periods.json";
const UPLOADS_AT_ONCE: usize = 8;
const PATIENCE: Duration = Duration::from_secs(30);
/// An upload is also given the time that its bytes take at this rate.
const BYTES_PER_SECOND_MIN: f64 = 64e3;

pub struct Parquet {
    store: AmazonS3,
    prefix: Key,
    every: Duration,
}

/// What S3 says of a key.
enum Found {
    Object(Bytes),
    Missing,
    /// Amazon says this of a missing key too, unless the caller may list the bucket.
    Denied,
}

/// The next export: the transactions above `after` and up to `end`.
struct Span {
    after: HistoryId,
    end: HistoryId,
    /// Its manifest, if an earlier worker has uploaded it.
    found: Found,
}

impl Parquet {
    pub fn new(url: &str, every: Duration) -> Result<Self> {
        let Ok(ArchiveUrl::S3 { bucket, prefix }) = url.parse() else {
            bail!("write the address as s3://BUCKET/PREFIX; {}", Prefix::UNUSABLE);
        };
        let prefix = Prefix::new(&prefix).literal.context(Prefix::UNUSABLE)?;
        Ok(Self { store: s3::open(&bucket)?, prefix, every })
    }

    pub(super) async fn read_periods(&self) -> Result<Option<Periods>> {
        self.get_json(PERIODS).await
    }

    pub(super) async fn deliver(
        &self,
        delivery: &Delivery<'_>,
        mut periods: Periods,
    ) -> Result<()> {
        let (client, mut previous) = (&delivery.worker.client, None::<Arc<TempDir>>);
        let first = first_after(client, &delivery.eras, HistoryId::default()).await?;
        loop {
            let cursor = delivery.eras.resolve(parse_cursor(&delivery.lease.progress().cursor)?)?;
            let place = cursor.max(first.previous());
            let (after, end) = periods.ends_around(place, self.every);
            while let wait @ 1.. =
                (end.time.next().millisecond() + 1).saturating_sub(client.milliseconds().await?)
            {
                delivery.lease.note_recovery();
                sleep(Duration::from_millis(wait)).await;
            }
            let span = self.fit(delivery, first, cursor, (after, end)).await?;
            let (dir, exported) = export(delivery, span.after, span.end, previous).await?;
            delivery.check_era(&exported.at)?;
            periods.note_cursor(cursor);
            // A folder that is there but not recorded may have had another period.
            if !matches!(span.found, Found::Object(_)) {
                periods.note_export(place, span.end, self.every);
            }
            self.put_json(PERIODS, &periods).await?;
            self.upload(dir.path(), &self.folder_of(delivery, span.end), span.found).await?;
            delivery.advance(&exported.at, exported.transactions);
            previous = Some(dir);
        }
    }

    /// Adjusts the ends of the export that follows `cursor` to any folders that `periods.json` lacks.
    /// A `seek` can put the cursor before the place where one of them begins, or inside it.
    /// `first` is the cluster's first transaction.
    async fn fit(
        &self,
        delivery: &Delivery<'_>,
        first: HistoryId,
        cursor: HistoryId,
        (after, mut end): (HistoryId, HistoryId),
    ) -> Result<Span> {
        #[derive(Deserialize)]
        struct Manifest {
            #[serde(default)]
            after: String,
        }
        let beginning_of = |manifest: &[u8]| {
            let Manifest { after } = serde_json::from_slice(manifest).ok()?;
            Some(parse_cursor(&after).ok()?.unchecked())
        };
        let own = if after < first { HistoryId::default() } else { after };
        loop {
            let found = self.get(&self.folder_of(delivery, end).join(MANIFEST)).await?;
            let theirs = match &found {
                Found::Object(manifest) => beginning_of(manifest).filter(|&after| after < end),
                Found::Missing | Found::Denied => None,
            };
            match theirs {
                // What that folder lacks goes in one that ends where it begins.
                Some(after) if after > cursor && after >= first => end = after,
                _ => return Ok(Span { after: theirs.unwrap_or(own), end, found }),
            }
        }
    }

    /// Writes a notice for each restore that the bucket lacks, and keeps the marker up to date.
    pub(super) async fn report_restores(
        &self,
        delivery: &Delivery<'_>,
        standing: &Standing<'_>,
        periods: Option<&Periods>,
    ) -> Result<()> {
        if delivery.eras.is_empty() {
            return Ok(());
        }
        let marker: Option<Marker> = self.get_json(MARKER).await?;
        if marker.is_some() && standing.unreported().is_empty() {
            return Ok(());
        }
        let mut holding = marker.and_then(|marker| marker.holding(standing));
        let mut origin = delivery.origin().await?;
        if let Some(periods) = periods {
            holding = Some(Holding::at_most(holding, periods.cursor()));
            origin = origin.min(periods.cursor());
        }
        let place = standing.resume(origin, Reach::Periods(self.every), holding.as_ref());
        for notice in Vec::from_iter(standing.notice_for_each(delivery.name)) {
            self.put_json(&format!("restored-{}.json", notice.era), &notice).await?;
        }
        self.put_json(MARKER, &Marker::new(&delivery.eras, place)).await?;
        delivery.enter_era(place);
        Ok(())
    }

    /// It is named for the first instant that it lacks, and for its era if the cluster was restored.
    fn folder_of(&self, delivery: &Delivery<'_>, end: HistoryId) -> Key {
        let time = DateTime::from_timestamp_nanos(end.time.next().0 as i64);
        let time = time.format("%Y-%m-%dT%H%M%S%.fZ");
        self.prefix.clone().join(match era_of(&delivery.eras.up_to(end)).as_str() {
            "" => time.to_string(),
            tag => format!("{time}-{tag}"),
        })
    }

    async fn upload(&self, dir: &Path, folder: &Key, found: Found) -> Result<()> {
        let manifest = Bytes::from(fs::read(dir.join(MANIFEST))?);
        if let Found::Object(found) = found {
            ensure!(found == manifest, "S3 has another export at {folder}; use a new prefix");
            return Ok(());
        }
        let may_exist = matches!(found, Found::Denied);
        let uploads = files_in(dir, folder)?.into_iter().map(|(path, key)| async move {
            let contents = tokio::task::spawn_blocking(|| fs::read(path)).await??;
            self.put_file(&key, contents.into(), may_exist).await
        });
        let uploads = Vec::from_iter(uploads);
        stream::iter(uploads).buffer_unordered(UPLOADS_AT_ONCE).try_collect::<()>().await?;
        self.put_file(&folder.clone().join(MANIFEST), manifest, may_exist).await
    }

    /// If S3 did not say whether the export is there, a file is replaced only once it has proved
    /// readable. A manifest would then have been readable too, so the file is an unfinished upload's.
    async fn put_file(&self, key: &Key, contents: Bytes, export_may_exist: bool) -> Result<()> {
        if export_may_exist {
            match self.put(key, contents.clone(), PutMode::Create).await {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => ensure!(
                    !matches!(self.get(key).await?, Found::Denied),
                    "S3 has {key} already, and does not let this worker get it; allow s3:GetObject"
                ),
                created => return Ok(created?),
            }
        }
        Ok(self.put(key, contents, PutMode::Overwrite).await?)
    }

    async fn get_json<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let key = self.prefix.clone().join(name);
        let Found::Object(contents) = self.get(&key).await? else { return Ok(None) };
        serde_json::from_slice(&contents)
            .with_context(|| format!("{key} in S3 is not a worker's; use a new prefix"))
    }

    async fn put_json(&self, name: &str, contents: &impl Serialize) -> Result<()> {
        let (key, contents) = (self.prefix.clone().join(name), serde_json::to_vec(contents)?);
        Ok(self.put(&key, contents.into(), PutMode::Overwrite).await?)
    }

    async fn get(&self, key: &Key) -> Result<Found> {
        let fetch = async { self.store.get(key).await?.bytes().await };
        match timeout(PATIENCE, fetch).await.context("S3 does not answer")?.map_err(s3::explain) {
            Ok(contents) => Ok(Found::Object(contents)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Found::Missing),
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(Found::Denied),
            Err(error) => Err(error.into()),
        }
    }

    async fn put(&self, key: &Key, contents: Bytes, mode: PutMode) -> io::Result<()> {
        let patience =
            PATIENCE + Duration::from_secs_f64(contents.len() as f64 / BYTES_PER_SECOND_MIN);
        let put = self.store.put_opts(key, PutPayload::from(contents), mode.into());
        let stored = timeout(patience, put).await;
        stored.map_err(|_| io::Error::other("S3 does not answer"))?.map_err(s3::explain)?;
        Ok(())
    }
}

/// Writes the export in a temporary folder. It breaks off soon after its future is dropped.
async fn export(
    delivery: &Delivery<'_>,
    after: HistoryId,
    end: HistoryId,
    previous: Option<Arc<TempDir>>,
) -> Result<(Arc<TempDir>, Exported)> {
    let (client, wanted) = (delivery.worker.exporting.clone(), Arc::new(()));
    let end = GivenCut::Id(delivery.eras.publish(end));
    let is_wanted = Arc::downgrade(&wanted);
    let write = move || {
        // It is private, since it holds every firm's affairs.
        let mut builder = tempfile::Builder::new();
        let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
        let dir = builder.prefix("hopwire-export-").permissions(private).tempdir()?;
        let mut source = Cluster::open(&client, Some(end), None)?;
        let previous = previous.as_ref().and_then(|dir| Export::open(dir.path(), None).ok());
        let mut watcher = |_| match is_wanted.strong_count() {
            0 => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        };
        let exported =
            Exporter::copy(&mut source, after, previous.as_ref(), dir.path(), &mut watcher)?;
        Ok((Arc::new(dir), exported))
    };
    tokio::task::spawn_blocking(write).await?
}

/// Each file of an export but its manifest, with its key under `folder`.
fn files_in(dir: &Path, folder: &Key) -> Result<Vec<(PathBuf, Key)>> {
    let mut files = Vec::new();
    for inner in fs::read_dir(dir)? {
        let inner = inner?;
        if inner.file_name() == MANIFEST {
            continue;
        }
        for file in fs::read_dir(inner.path())? {
            let file = file?;
            let key = folder.clone().join(&*inner.file_name().to_string_lossy());
            files.push((file.path(), key.join(&*file.file_name().to_string_lossy())));
        }
    }
    Ok(files)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use axum::extract::Path as Route;
    use axum::http::{HeaderMap, Method, StatusCode};
    use object_store::ClientConfigKey::NoSystemCertificates;
    use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
    use parking_lot::Mutex;

    use super::*;

    type Objects = Arc<Mutex<BTreeMap<String, Bytes>>>;

    /// As Amazon's S3 treats a caller that may not list.
    async fn bucket(objects: Objects, may_get: bool) -> Parquet {
        let answer = async move |method: Method, Route(key), headers: HeaderMap, body: Bytes| {
            let mut objects = objects.lock();
            let (status, body) = match (method, objects.get::<String>(&key)) {
                (Method::GET, Some(found)) if may_get => (StatusCode::OK, found.clone()),
                (Method::GET, _) => (StatusCode::FORBIDDEN, Bytes::new()),
                (_, Some(_)) if headers.contains_key("if-none-match") => {
                    (StatusCode::PRECONDITION_FAILED, Bytes::new())
                }
                _ => {
                    objects.insert(key, body);
                    (StatusCode::OK, Bytes::new())
                }
            };
            (status, [("etag", "1")], body)
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let router = axum::Router::new().route("/lake/{*key}", axum::routing::any(answer));
        tokio::spawn(axum::serve(listener, router).into_future());
        s3::install_default_tls();
        let store = (AmazonS3Builder::new().with_endpoint(url).with_allow_http(true))
            .with_config(AmazonS3ConfigKey::Client(NoSystemCertificates), "true")
            .with_bucket_name("lake")
            .with_skip_signature(true);
        Parquet { store: store.build().unwrap(), prefix: "days".into(), every: Duration::MAX }
    }

    async fn upload(parquet: &Parquet, contents: &str) -> Result<()> {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("entries")).unwrap();
        for file in [MANIFEST, "entries/part"] {
            fs::write(dir.path().join(file), contents).unwrap();
        }
        let found = parquet.get(&Key::from("days/1").join(MANIFEST)).await?;
        parquet.upload(dir.path(), &"days/1".into(), found).await
    }

    #[tokio::test]
    async fn an_export_needs_no_right_to_list_and_never_replaces_another() {
        let objects = Objects::default();
        objects.lock().insert("days/1/entries/part".into(), "unfinished".into());
        let (reader, blind) =
            (bucket(objects.clone(), true).await, bucket(objects.clone(), false).await);
        upload(&reader, "ours").await.unwrap();
        upload(&reader, "ours").await.unwrap();
        for (parquet, reason) in [(reader, "another export"), (blind, "s3:GetObject")] {
            let error = upload(&parquet, "theirs").await.unwrap_err().to_string();
            assert!(error.contains(reason), "{error}");
        }
        assert_eq!(Vec::from_iter(objects.lock().values().cloned()), ["ours", "ours"]);
    }
}
