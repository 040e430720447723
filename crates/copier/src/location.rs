//! What `backup --to` and `restore --from` name: a folder, or S3 with the archive's settings.

use std::io::{self, ErrorKind};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use hopwire_backup::{Bucket, Condition, ETag, MANIFEST, Place, Put};
use hopwire_machine::Downloads;
use hopwire_machine::config::ArchiveUrl;
use hopwire_machine::retries::Streak;
use hopwire_machine::s3::{self, Prefix, Tries};
use object_store::aws::AmazonS3;
use object_store::path::Path as Key;
use object_store::{ObjectMeta, ObjectStore, PutMode, PutOptions, UpdateVersion};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::OnceCell;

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
            _ if ArchiveUrl::is_mistyped_bucket(text) => None,
            None => Some(ArchiveUrl::Folder(text.into())),
            Some(("file", path)) => Some(ArchiveUrl::Folder(path.into())),
            Some(_) => text.parse().ok(),
        };
        url.map(Self).ok_or_else(|| "give a folder, or s3://BUCKET/PREFIX".into())
    }

    /// Makes no request. The place owns a runtime, so drop its last clone outside async code.
    pub fn open(&self, downloads: impl Into<Arc<Downloads>>) -> Result<Place> {
        let (url, bucket, prefix) = match &self.0 {
            ArchiveUrl::Folder(path) => return Ok(Place::folder(path)),
            url @ ArchiveUrl::S3 { bucket, prefix } => (url.to_string(), bucket, prefix),
        };
        let store = s3::open(bucket).with_context(|| format!("cannot use {url}"))?;
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let (prefix, downloads) = (Prefix::new(prefix), downloads.into());
        Ok(Place::bucket(
            &url,
            Arc::new(S3 { store, prefix, root: OnceCell::new(), downloads, runtime }),
        ))
    }
}

struct S3 {
    store: AmazonS3,
    prefix: Prefix,
    /// The spelling of the prefix that this backup has.
    root: OnceCell<Key>,
    downloads: Arc<Downloads>,
    runtime: Runtime,
}

impl S3 {
    async fn key(&self, name: &str) -> io::Result<Key> {
        let root = self.root.get_or_try_init(|| self.find_root()).await?;
        Ok(root.parts().chain(Key::from(name).parts()).collect())
    }

    /// A backup that an earlier release began under the escaped prefix stays there.
    async fn find_root(&self) -> io::Result<Key> {
        let Prefix { literal, escaped } = self.prefix.clone();
        if self.prefix.is_plain() {
            return Ok(escaped);
        }
        let has_backup = async |root: &Key| match self
            .downloads
            .get(&self.store, &root.clone().join(MANIFEST), None)
            .await
        {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            found => found.map(|_| true),
        };
        let is_old = has_backup(&escaped).await;
        let Some(literal) = literal else {
            return is_old?.then_some(escaped).ok_or_else(|| io::Error::other(Prefix::UNUSABLE));
        };
        // A bucket's policy may allow only one of the two.
        let is_denied = |error: &io::Error| error.kind() == ErrorKind::PermissionDenied;
        match (is_old, has_backup(&literal).await) {
            (Ok(true), Ok(true)) => Err(io::Error::other(format!(
                "there is a backup under {literal}, and one under {escaped}, where earlier releases put that prefix; move one of them away"
            ))),
            (Ok(true), Ok(false)) => Ok(escaped),
            (Ok(true), Err(error)) if is_denied(&error) => Ok(escaped),
            (Ok(false), Ok(_)) => Ok(literal),
            (Err(error), Ok(_)) if is_denied(&error) => Ok(literal),
            (Err(error), _) | (_, Err(error)) => Err(error),
        }
    }

    fn wait<T>(&self, work: impl Future<Output = T>) -> T {
        tokio::task::block_in_place(|| self.runtime.block_on(work))
    }

    async fn get(&self, name: &str) -> io::Result<(Bytes, ETag)> {
        let (contents, tag) = self.downloads.get(&self.store, &self.key(name).await?, None).await?;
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
        let (key, tries) = (self.key(&put.name).await?, Tries::default());
        let mut options = PutOptions::from(mode);
        options.extensions.insert(tries.clone());
        let send = || {
            let stored = self.store.put_opts(&key, put.contents.clone().into(), options.clone());
            request(put.contents.len() as u64, stored)
        };
        match self.downloads.retries.repeat(format!("write {key}"), send).await {
            // An earlier try may have been stored, though it got an error, and so have failed the condition.
            // No bytes show no author, so an empty upload, which only tests the conditions, keeps its answer.
            Err(error)
                if error.kind() == ErrorKind::AlreadyExists
                    && tries.count() > 1
                    && !put.contents.is_empty() =>
            {
                match self.get(&put.name).await {
                    Ok((contents, tag)) if contents == put.contents => Ok(tag),
                    Err(unread) if unread.kind() != ErrorKind::NotFound => Err(unread),
                    _ => Err(error),
                }
            }
            stored => e_tag(stored?.e_tag),
        }
    }

    /// A listing that fails goes on after the last object that it gave.
    async fn for_each_in(
        &self,
        folder: &Key,
        mut each: impl FnMut(&ObjectMeta) -> ControlFlow<()>,
    ) -> io::Result<()> {
        let (mut objects, mut streak) = (self.store.list(Some(folder)), Streak::default());
        let (mut last, mut resumed_after) = (None, None);
        loop {
            match request(0, objects.try_next()).await {
                Ok(None) => return Ok(()),
                // Not every server heeds the offset.
                Ok(Some(object)) if Some(&object.location) <= resumed_after.as_ref() => {}
                Ok(Some(object)) if each(&object).is_break() => return Ok(()),
                Ok(Some(object)) => (last, streak) = (Some(object.location), Streak::default()),
                Err(error) => {
                    self.downloads
                        .retries
                        .pause_after(error, format!("list {folder}"), &mut streak)
                        .await?;
                    resumed_after.clone_from(&last);
                    objects = match &last {
                        Some(last) => self.store.list_with_offset(Some(folder), last),
                        None => self.store.list(Some(folder)),
                    };
                }
            }
        }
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
        self.wait(async {
            let folder = self.key(folder).await?;
            let prefix = format!("{folder}/");
            let give = |object: &ObjectMeta| {
                if let Some(name) = object.location.as_ref().strip_prefix(&prefix) {
                    each(name, object.size);
                }
                ControlFlow::Continue(())
            };
            self.for_each_in(&folder, give).await
        })
    }

    fn is_empty(&self) -> io::Result<bool> {
        let mut is_empty = true;
        let look = |object: &ObjectMeta| {
            // A console marks a new "folder" with an object of no bytes.
            is_empty = object.size == 0;
            if is_empty { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        self.wait(async { self.for_each_in(&self.key("").await?, look).await })?;
        Ok(is_empty)
    }
}

async fn request<T>(
    bytes: u64,
    request: impl Future<Output = object_store::Result<T>>,
) -> io::Result<T> {
    let patience = PATIENCE + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN);
    match tokio::time::timeout(patience, request).await {
        Err(_) => Err(io::Error::new(ErrorKind::TimedOut, "S3 does not answer")),
        Ok(answer) => answer.map_err(s3::explain),
    }
}

fn e_tag(given: Option<String>) -> io::Result<ETag> {
    given.map(ETag).ok_or_else(|| io::Error::other("the server gave no ETag, which a backup needs"))
}
