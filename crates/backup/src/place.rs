//! Where a backup is kept: in a folder, or in a bucket of objects.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;

use crate::inline::Inline;
use crate::{Error, files};

/// So many of a bucket's objects are in memory while they are checked.
const READ_AT_ONCE: usize = 32;

/// An object store, such as S3. Names are relative to the backup's prefix, and every call blocks.
pub trait Bucket: Send + Sync {
    /// Fetches them concurrently, and answers in order. A missing object is `NotFound`.
    fn get_all(&self, names: &[String]) -> Vec<io::Result<(Bytes, ETag)>>;

    /// Stores them concurrently, and answers in order. A condition that fails is `AlreadyExists`.
    fn put_all(&self, puts: &[Put]) -> Vec<io::Result<ETag>>;

    /// Gives `each` every object under `folder`, in any order: its name within that, and its size.
    fn list(&self, folder: &str, each: &mut dyn FnMut(&str, u64)) -> io::Result<()>;

    fn is_empty(&self) -> io::Result<bool>;
}

/// Differs between any two contents of an object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ETag(pub String);

/// An atomic write.
#[derive(Clone)]
pub struct Put {
    pub name: String,
    pub contents: Bytes,
    pub condition: Condition,
}

/// What must hold of the object that is there now.
#[derive(Clone, PartialEq, Eq)]
pub enum Condition {
    None,
    IsAbsent,
    Matches(ETag),
}

#[derive(Clone)]
pub struct Place {
    path: PathBuf,
    pub(crate) bucket: Option<Arc<dyn Bucket>>,
    /// A manifest's copies of objects, by name.
    inline: Arc<BTreeMap<String, Bytes>>,
    reads_from_disk: bool,
}

impl Place {
    pub fn folder(path: &Path) -> Self {
        Self { path: path.into(), bucket: None, inline: Arc::default(), reads_from_disk: false }
    }

    /// `url` is only for messages.
    pub fn bucket(url: &str, bucket: Arc<dyn Bucket>) -> Self {
        Self { bucket: Some(bucket), ..Self::folder(url.as_ref()) }
    }

    /// The same place, for a check. A folder's files are then read from its disk, and not from the page cache.
    pub fn uncached(&self) -> Self {
        Self { reads_from_disk: true, ..self.clone() }
    }

    pub(crate) fn open_file(&self, path: &Path) -> io::Result<File> {
        files::open_to_read(path, self.reads_from_disk)
    }

    fn read_file(&self, path: &Path) -> io::Result<Bytes> {
        let mut contents = Vec::new();
        self.open_file(path)?.read_to_end(&mut contents)?;
        Ok(contents.into())
    }

    /// The place as a reader of one manifest sees it.
    pub(crate) fn with(&self, inline: &Inline) -> Self {
        Self { inline: Arc::new(inline.objects().collect()), ..self.clone() }
    }

    /// The folder or the URL. The paths of the backup's files begin with it.
    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn is_folder(&self) -> bool {
        self.bucket.is_none()
    }

    pub(crate) fn name_of(&self, path: &Path) -> String {
        path.strip_prefix(&self.path).expect("it is in the backup").display().to_string()
    }

    /// A bucket has outages. A file that cannot be read is as good as damaged.
    pub fn is_outage(&self, error: &Error) -> bool {
        matches!(error, Error::Io { .. }) && !self.is_folder()
    }

    pub(crate) fn inline(&self, path: &Path) -> Option<Bytes> {
        self.inline.get(&self.name_of(path)).cloned()
    }

    /// Whether `path` is read from the file system.
    pub(crate) fn is_file(&self, path: &Path) -> bool {
        self.is_folder() && self.inline(path).is_none()
    }

    pub(crate) fn read(&self, path: &Path) -> io::Result<Bytes> {
        self.read_together(&[path.into()]).remove(0)
    }

    /// In order, and from a bucket in one round trip.
    pub(crate) fn read_together(&self, paths: &[PathBuf]) -> Vec<io::Result<Bytes>> {
        let stored = paths.iter().filter(|path| self.inline(path).is_none());
        let stored: Vec<_> = match &self.bucket {
            Some(bucket) => {
                let names = Vec::from_iter(stored.map(|path| self.name_of(path)));
                bucket.get_all(&names).into_iter().map(|got| Ok(got?.0)).collect()
            }
            None => stored.map(|path| self.read_file(path)).collect(),
        };
        let mut stored = stored.into_iter();
        paths
            .iter()
            .filter_map(|path| self.inline(path).map(Ok).or_else(|| stored.next()))
            .collect()
    }

    /// In order. A bucket is asked for many at once, since each request waits a round trip.
    pub(crate) fn read_all(
        &self,
        mut paths: impl Iterator<Item = PathBuf>,
    ) -> impl Iterator<Item = io::Result<Bytes>> {
        let at_once = if self.is_folder() { 1 } else { READ_AT_ONCE };
        let next_batch = move || {
            let batch = Vec::from_iter((&mut paths).take(at_once));
            (!batch.is_empty()).then(|| self.read_together(&batch))
        };
        std::iter::from_fn(next_batch).flatten()
    }

    pub(crate) fn has(&self, path: &Path) -> io::Result<bool> {
        match self.is_folder() {
            true => path.try_exists(),
            false => Ok(if_found(self.read(path))?.is_some()),
        }
    }
}

pub(crate) fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
