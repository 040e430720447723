//! What `backup --to` and `restore --from` name: a folder, or S3 with the archive's settings.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use hopwire_backup::{Bucket, Condition, ETag, Place, Put};
use hopwire_machine::Downloads;
use hopwire_machine::config::ArchiveUrl;
use object_store::path::Path as Key;
use object_store::{ObjectStore, PutMode, UpdateVersion};
use tokio::runtime::{Builder, Runtime};

const PATIENCE: Duration = Duration::from_secs(10);
/// An upload is also given the time that its bytes take at this rate.
const BYTES_PER_SECOND_MIN: f64 = 64e3;
const DOWNLOADS_AT_ONCE: usize = 32;
/// A commit has one for each busy range, and must not wait for a second round.
const UPLOADS_AT_ONCE: usize = 256;

#[derive(Clone)]
pub struct Location(ArchiveUrl);

impl Location {
    pub fn parse(text: &str) -> Result<Self, String> {
        let url = match text.split_once("://") {
            None => Some(ArchiveUrl::Folder(text.into())),
            Some(("file", path)) => Some(ArchiveUrl::Folder(path.into())),
            Some(_) => text.parse().ok(),
        };
        url.map(Self).ok_or_else(|| "give a folder, or s3://BUCKET/PREFIX".into())
    }

    /// Makes no request. The place owns a runtime, so drop its last clone outside async code.
    pub fn open(&self, downloads: Downloads) -> Result<Place> {
        let (url, bucket, prefix) = match &self.0 {
            ArchiveUrl::Folder(path) => return Ok(Place::folder(path)),
            url @ ArchiveUrl::S3 { bucket, prefix } => (url.to_string(), bucket, prefix),
        };
        let store =
            hopwire_machine::open_s3(bucket).with_context(|| format!("cannot use {url}"))?;
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let prefix = Key::from(&**prefix);
        Ok(Place::bucket(&url, Arc::new(S3 { store, prefix, downloads, runtime })))
    }
}

struct S3 {
    store: Box<dyn ObjectStore>,
    prefix: Key,
    downloads: Downloads,
    runtime: Runtime,
}

impl S3 {
    fn key(&self, name: &str) -> Key {
        self.prefix.parts().chain(Key::from(name).parts()).collect()
    }

    fn wait<T>(&self, work: impl Future<Output = T>) -> T {
        tokio::task::block_in_place(|| self.runtime.block_on(work))
    }

    async fn get(&self, name: &str) -> io::Result<(Bytes, ETag)> {
        let (contents, tag) = self.downloads.get(&*self.store, &self.key(name), None).await?;
        Ok((contents, e_tag(tag)?))
    }

    async fn put(&self, put: &Put) -> io::Result<ETag> {
        let mode = match put.condition.clone() {
            Condition::None => PutMode::Overwrite,
            Condition::IsAbsent => PutMode::Create,
            Condition::Matches(ETag(tag)) => {
                PutMode::Update(UpdateVersion { e_tag: Some(tag), version: None })
            }
        };
        let key = self.key(&put.name);
        let stored = self.store.put_opts(&key, put.contents.clone().into(), mode.into());
        e_tag(request(put.contents.len() as u64, stored).await?.e_tag)
    }
}

impl Bucket for S3 {
    fn get_all(&self, names: &[String]) -> Vec<io::Result<(Bytes, ETag)>> {
        let gets = stream::iter(names).map(|name| self.get(name));
        self.wait(gets.buffered(DOWNLOADS_AT_ONCE).collect())
    }

    fn put_all(&self, puts: &[Put]) -> Vec<io::Result<ETag>> {
        self.wait(stream::iter(puts).map(|put| self.put(put)).buffered(UPLOADS_AT_ONCE).collect())
    }

    fn list(&self, folder: &str, each: &mut dyn FnMut(&str, u64)) -> io::Result<()> {
        let folder = self.key(folder);
        let prefix = format!("{folder}/");
        self.wait(async {
            let mut objects = self.store.list(Some(&folder));
            while let Some(object) = request(0, objects.try_next()).await? {
                if let Some(name) = object.location.as_ref().strip_prefix(&prefix) {
                    each(name, object.size);
                }
            }
            Ok(())
        })
    }

    fn is_empty(&self) -> io::Result<bool> {
        self.wait(async {
            // A console marks a new "folder" with an object of no bytes.
            let objects = self.store.list(Some(&self.prefix));
            request(0, objects.try_all(|object| std::future::ready(object.size == 0))).await
        })
    }
}

async fn request<T>(
    bytes: u64,
    request: impl Future<Output = object_store::Result<T>>,
) -> io::Result<T> {
    use object_store::Error::{AlreadyExists, Precondition};
    let patience = PATIENCE + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN);
    match tokio::time::timeout(patience, request).await {
        Err(_) => Err(io::Error::new(io::ErrorKind::TimedOut, "S3 does not answer")),
        Ok(Err(error @ (AlreadyExists { .. } | Precondition { .. }))) => {
            Err(io::Error::new(io::ErrorKind::AlreadyExists, error))
        }
        Ok(answer) => Ok(answer?),
    }
}

fn e_tag(given: Option<String>) -> io::Result<ETag> {
    given.map(ETag).ok_or_else(|| io::Error::other("the server gave no ETag, which a backup needs"))
}
