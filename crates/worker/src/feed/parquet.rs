//! Delivers a feed to S3, as one export for each period.
//!
//! Every byte of an export follows from its two ends, and those are fixed by the clock. So a worker
//! that repeats one writes the same objects again. The manifest goes last, and marks it as whole.

use std::fs;
use std::io::ErrorKind;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use chrono::DateTime;
use futures_util::{StreamExt, TryStreamExt, stream};
use hopwire_audit::{Cluster, Export, Exported, Exporter};
use hopwire_client::{Client, Cursor};
use hopwire_machine::config::ArchiveUrl;
use hopwire_machine::s3::{self, Prefix};
use hopwire_model::{GivenCut, HistoryId, PublicId, Time};
use object_store::aws::AmazonS3;
use object_store::path::Path as Key;
use object_store::{ObjectStoreExt, PutPayload};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use super::{Delivery, Restored, tag_of};

const MANIFEST: &str = "manifest.json";
const UPLOADS_AT_ONCE: usize = 8;
const PATIENCE: Duration = Duration::from_secs(30);
/// An upload is also given the time that its bytes take at this rate.
const BYTES_PER_SECOND_MIN: f64 = 64e3;

pub struct Parquet {
    store: AmazonS3,
    prefix: Key,
    every: Duration,
}

impl Parquet {
    pub fn new(url: &str, every: Duration) -> Result<Self> {
        let Ok(ArchiveUrl::S3 { bucket, prefix }) = url.parse() else {
            bail!("write the address as s3://BUCKET/PREFIX; {}", Prefix::UNUSABLE);
        };
        let prefix = Prefix::new(&prefix).literal.context(Prefix::UNUSABLE)?;
        Ok(Self { store: s3::open(&bucket)?, prefix, every })
    }

    pub(super) async fn deliver(&self, delivery: &Delivery<'_>) -> Result<()> {
        let (client, mut previous) = (&delivery.worker.client, None::<Arc<TempDir>>);
        loop {
            let after = match delivery.lease.progress().cursor.as_str() {
                "" => HistoryId::default(),
                cursor => delivery.eras.resolve(cursor.parse()?)?,
            };
            let end = self.end_after(first_time_after(client, after).await?);
            while let wait @ 1.. =
                (end.millisecond() + 1).saturating_sub(client.milliseconds().await?)
            {
                delivery.lease.note_recovery();
                sleep(Duration::from_millis(wait)).await;
            }
            let (dir, exported) = export(&delivery.worker.exporting, after, end, previous).await?;
            delivery.check_era(&exported.at)?;
            self.upload(dir.path(), &folder_name(delivery, end)).await?;
            delivery.advance(&exported.at, exported.transactions);
            previous = Some(dir);
        }
    }

    pub(super) async fn report(&self, notice: &Restored<'_>) -> Result<()> {
        let key = self.prefix.clone().join(format!("restored-{}.json", notice.era));
        self.put(&key, serde_json::to_vec(notice)?).await
    }

    /// The end of the period that `time` is in.
    fn end_after(&self, time: Time) -> Time {
        let every = self.every.as_millis() as u64;
        Time::from_millisecond((time.millisecond() / every + 1) * every)
    }

    /// The cut of the last export that has nothing from above `cut`.
    pub(super) fn last_end_up_to(&self, cut: HistoryId) -> HistoryId {
        let end = self.end_after(cut.time.next());
        just_before(Time(end.0 - self.every.as_nanos() as u64))
    }

    async fn upload(&self, dir: &Path, name: &str) -> Result<()> {
        let folder = self.prefix.clone().join(name);
        let (key, manifest) = (folder.clone().join(MANIFEST), fs::read(dir.join(MANIFEST))?);
        let fetch = async { self.store.get(&key).await?.bytes().await };
        match timeout(PATIENCE, fetch).await.context("S3 does not answer")?.map_err(s3::explain) {
            Ok(found) => {
                ensure!(found == manifest, "S3 has another export at {folder}; use a new prefix");
                return Ok(());
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error.into()),
        }
        let uploads = files_in(dir, &folder)?.into_iter().map(|(path, key)| async move {
            self.put(&key, tokio::task::spawn_blocking(|| fs::read(path)).await??).await
        });
        let uploads = Vec::from_iter(uploads);
        stream::iter(uploads).buffer_unordered(UPLOADS_AT_ONCE).try_collect::<()>().await?;
        self.put(&key, manifest).await
    }

    async fn put(&self, key: &Key, contents: Vec<u8>) -> Result<()> {
        let patience =
            PATIENCE + Duration::from_secs_f64(contents.len() as f64 / BYTES_PER_SECOND_MIN);
        let stored = timeout(patience, self.store.put(key, PutPayload::from(contents))).await;
        stored.context("S3 does not answer")?.map_err(s3::explain)?;
        Ok(())
    }
}

fn just_before(time: Time) -> HistoryId {
    HistoryId { time, serial: 0 }.previous()
}

/// A time in the period of the next export. The first export is that of the first transaction.
async fn first_time_after(client: &Client, after: HistoryId) -> Result<Time> {
    if after != HistoryId::default() {
        return Ok(after.time.next());
    }
    let page = client.feed(Cursor { limit: Some(1), ..Cursor::default() }).await?;
    let first = page.transactions.first().map_or(&page.next, |first| &first.history_id);
    Ok(first.parse::<PublicId>()?.unchecked().time)
}

/// The time at which the export ends, and the tag of that time's era if the cluster was restored.
fn folder_name(delivery: &Delivery<'_>, end: Time) -> String {
    let time = DateTime::from_timestamp_nanos(end.0 as i64).format("%Y-%m-%dT%H%M%SZ");
    match tag_of(delivery.eras.up_to(just_before(end)).iter().last()).as_str() {
        "" => time.to_string(),
        tag => format!("{time}-{tag}"),
    }
}

/// Writes the export in a temporary folder. It breaks off soon after its future is dropped.
async fn export(
    client: &Client,
    after: HistoryId,
    end: Time,
    previous: Option<Arc<TempDir>>,
) -> Result<(Arc<TempDir>, Exported)> {
    let (client, wanted) = (client.clone(), Arc::new(()));
    let is_wanted = Arc::downgrade(&wanted);
    let write = move || {
        // It is private, since it holds every firm's affairs.
        let mut builder = tempfile::Builder::new();
        let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
        let dir = builder.prefix("hopwire-export-").permissions(private).tempdir()?;
        let mut source = Cluster::open(&client, Some(GivenCut::Before(end)), None)?;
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
