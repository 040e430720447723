//! Where a backup is kept: in a folder, or in a bucket of objects.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;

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

/// An atomic, conditional write.
#[derive(Clone)]
pub struct Put {
    pub name: String,
    pub contents: Bytes,
    /// What the object must be now. With `None` it must not exist.
    pub replaces: Option<ETag>,
}

#[derive(Clone)]
pub struct Place {
    path: PathBuf,
    pub(crate) bucket: Option<Arc<dyn Bucket>>,
}

impl Place {
    pub fn folder(path: &Path) -> Self {
        Self { path: path.into(), bucket: None }
    }

    /// `url` is only for messages.
    pub fn bucket(url: &str, bucket: Arc<dyn Bucket>) -> Self {
        Self { path: url.into(), bucket: Some(bucket) }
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

    pub(crate) fn read(&self, path: &Path) -> io::Result<Bytes> {
        match &self.bucket {
            Some(bucket) => Ok(bucket.get_all(&[self.name_of(path)]).remove(0)?.0),
            None => fs::read(path).map(Bytes::from),
        }
    }

    /// In order. A bucket is asked for many at once, since each request waits a round trip.
    pub(crate) fn read_all(
        &self,
        mut paths: impl Iterator<Item = PathBuf>,
    ) -> impl Iterator<Item = io::Result<Bytes>> {
        let next_batch = move || {
            let Some(bucket) = &self.bucket else { return Some(vec![self.read(&paths.next()?)]) };
            let names = Vec::from_iter((&mut paths).take(READ_AT_ONCE).map(|it| self.name_of(&it)));
            let fetch = || bucket.get_all(&names).into_iter().map(|got| Ok(got?.0)).collect();
            (!names.is_empty()).then(fetch)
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
