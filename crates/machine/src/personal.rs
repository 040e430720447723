//! The store of personal data: a bucket or a folder that all nodes share, and that no backup has.
//!
//! Each person has `people/NAME@FIRM/values/LABEL`, and once erased only `people/NAME@FIRM/erased`.
//! An erasure writes that marker and then deletes. An upload writes and then looks for the marker. So
//! when the two race, at least one of them sees what the other wrote, and deletes the value.

#[cfg(test)]
mod flawed_buckets;
mod sweep;
mod trust;

use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use bytesize::ByteSize;
use futures_util::{StreamExt, TryStreamExt, stream};
use hopwire_model::personal::{Label, Person};
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::Instant;

pub use self::sweep::counted_bytes;
use crate::config::{ArchiveUrl, PersonalConfig};
use crate::s3::{self, Prefix, explain};

const DEFAULT_QUOTA: ByteSize = ByteSize::gib(16);
/// A connection that stays silent for this long is given up for a new one.
const REQUEST_WITHIN: Duration = Duration::from_secs(15);
const PEOPLE: &str = "people";
const MARKER: &str = "erased";
const VALUES: &str = "values";

pub struct PersonalStore {
    objects: Box<dyn ObjectStore>,
    people: Key,
    /// The same, unless it is in a bucket.
    folder: Option<PathBuf>,
    /// When it last passed the test of its behaviour.
    passed_at: Mutex<Option<Instant>>,
}

pub struct Erasure {
    /// Whether this one wrote the marker.
    pub is_first: bool,
    pub deleted: usize,
}

/// What the store lists of one person.
#[derive(Default)]
struct Holding {
    is_erased: bool,
    values: BTreeSet<Key>,
}

impl PersonalConfig {
    pub fn at(url: ArchiveUrl) -> Self {
        Self { url, quota: None }
    }

    pub fn quota_bytes(&self) -> u64 {
        self.quota.unwrap_or(DEFAULT_QUOTA).0
    }

    /// Where the people are, unless that is a bucket. No node makes this folder: it could not tell a new
    /// store from one that is unmounted, and would call a person erased whose values the mount still has.
    pub fn folder(&self, base: &Path) -> Option<PathBuf> {
        let ArchiveUrl::Folder(folder) = &self.url else { return None };
        Some(base.join(folder).join(PEOPLE))
    }
}

impl PersonalStore {
    /// It makes no request, so a node starts while the store is down. A relative folder is within `base`.
    pub fn open(config: &PersonalConfig, base: &Path) -> io::Result<Self> {
        if let ArchiveUrl::S3 { bucket, prefix } = &config.url {
            let prefix = Prefix::new(prefix).literal.ok_or(io::Error::other(Prefix::UNUSABLE))?;
            let objects = Box::new(s3::open_with_timeout(bucket, REQUEST_WITHIN)?);
            return Ok(Self::new(objects, prefix.join(PEOPLE), None));
        }
        let folder = config.folder(&Path::new(".").join(base).canonicalize()?);
        let people = Key::from_absolute_path(folder.as_ref().expect("it is no bucket"));
        let objects = Box::new(LocalFileSystem::new().with_fsync(true));
        Ok(Self::new(objects, people.map_err(io::Error::other)?, folder))
    }

    fn new(objects: Box<dyn ObjectStore>, people: Key, folder: Option<PathBuf>) -> Self {
        Self { objects, people, folder, passed_at: Mutex::default() }
    }

    /// Stores `contents` unless that label is taken. Returns what the label then holds, or `None` if the
    /// person has been erased. **It must be run to its end,** or it could leave a value behind an erasure.
    pub async fn put(
        &self,
        person: &Person,
        label: &Label,
        contents: Bytes,
    ) -> io::Result<Option<Bytes>> {
        self.check_is_there().await?;
        self.check_behaviour().await?;
        if self.is_erased(person).await? {
            return Ok(None);
        }
        let key = self.values_of(person).join(label.to_string());
        // One that fails may have been written all the same.
        let held = self.create(&key, contents).await;
        if self.is_erased(person).await? {
            return self.delete_values(person).await.map(|_| None);
        }
        held.map(Some)
    }

    /// `None` if there is no such value, or its person has been erased.
    pub async fn get(&self, person: &Person, label: &Label) -> io::Result<Option<Bytes>> {
        self.check_is_there().await?;
        let key = self.values_of(person).join(label.to_string());
        // Neither is dropped if the other fails, since its thread would then be counted by nobody.
        let (value, is_erased) = tokio::join!(self.read(&key), self.is_erased(person));
        let (value, is_erased) = (value?, is_erased?);
        Ok(value.filter(|_| !is_erased))
    }

    /// The first erasure's `note` stays as the marker.
    pub async fn erase(&self, person: &Person, note: Bytes) -> io::Result<Erasure> {
        self.check_is_there().await?;
        self.check_behaviour().await?;
        // Once the marker is there, a sweep may delete them first. No failure here may hold the marker back.
        let before = self.holding(person).await.unwrap_or_default();
        let is_first = self.create(&self.marker_of(person), note.clone()).await? == note;
        let deleted = self.delete_values(person).await?.max(before.values.len());
        Ok(Erasure { is_first: is_first && !before.is_erased, deleted })
    }

    /// Whether this person has a value, or has been erased.
    pub async fn knows(&self, person: &Person) -> io::Result<bool> {
        self.check_is_there().await?;
        let Holding { is_erased, values } = self.holding(person).await?;
        Ok(is_erased || !values.is_empty())
    }

    fn values_of(&self, person: &Person) -> Key {
        self.people.clone().join(person.to_string()).join(VALUES)
    }

    fn marker_of(&self, person: &Person) -> Key {
        self.people.clone().join(person.to_string()).join(MARKER)
    }

    async fn is_erased(&self, person: &Person) -> io::Result<bool> {
        Ok(self.read(&self.marker_of(person)).await?.is_some())
    }

    async fn read(&self, key: &Key) -> io::Result<Option<Bytes>> {
        match async { self.objects.get(key).await?.bytes().await }.await.map_err(explain) {
            // S3 says the same of a bucket that does not exist.
            Err(error)
                if error.kind() == ErrorKind::NotFound
                    && !error.to_string().contains("NoSuchBucket") =>
            {
                Ok(None)
            }
            read => read.map(Some),
        }
    }

    /// Returns what was there already, or else `contents`.
    async fn create(&self, key: &Key, contents: Bytes) -> io::Result<Bytes> {
        let put = self.objects.put_opts(key, contents.clone().into(), PutMode::Create.into());
        match put.await.map_err(explain) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                self.read(key).await?.ok_or(error)
            }
            put => put.map(|_| contents),
        }
    }

    async fn holding(&self, person: &Person) -> io::Result<Holding> {
        let listed = self.objects.list(Some(&self.people.clone().join(person.to_string())));
        let mut values: BTreeSet<_> =
            listed.map_ok(|it| it.location).try_collect().await.map_err(explain)?;
        let (is_erased, prefix) =
            (values.contains(&self.marker_of(person)), self.values_of(person));
        values.retain(|key| key.prefix_matches(&prefix));
        Ok(Holding { is_erased, values })
    }

    /// For a person whose marker has been written. A bucket's listing that lacks the marker may lack values
    /// too, and only a listing afterwards shows that the bucket has really deleted them.
    async fn delete_values(&self, person: &Person) -> io::Result<usize> {
        if let Some(people) = &self.folder {
            let folder = people.join(person.to_string());
            return spawn_blocking(move || delete_files(&folder.join(VALUES))).await?;
        }
        let list = async || match self.holding(person).await? {
            Holding { is_erased: true, values } => Ok(values),
            _ => Err(io::Error::other("its listing lacks the marker of an erasure")),
        };
        let found = list().await?;
        let deletions = self.objects.delete_stream(stream::iter(found.clone()).map(Ok).boxed());
        deletions.try_for_each(async |_| Ok(())).await.map_err(explain)?;
        match found.is_empty() || list().await?.is_disjoint(&found) {
            true => Ok(found.len()),
            false => Err(io::Error::other("it still lists a value that it has just deleted")),
        }
    }

    async fn check_is_there(&self) -> io::Result<()> {
        let Some(folder) = self.folder.clone() else { return Ok(()) };
        let check = move || match folder.metadata() {
            Ok(found) if found.permissions().mode() & 0o077 == 0 => Ok(()),
            Ok(_) => fs::set_permissions(&folder, Permissions::from_mode(0o700)),
            Err(error) => Err(io::Error::other(format!(
                "{} is missing ({error}); mount it, and only if it is new, make it as an empty folder",
                folder.display()
            ))),
        };
        spawn_blocking(check).await?
    }
}

/// A listing by the library would leave out the drafts of uploads that were cut short.
fn delete_files(folder: &Path) -> io::Result<usize> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
        entries => entries?,
    };
    let mut count = 0;
    for entry in entries {
        match fs::remove_file(entry?.path()) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            removed => count += removed.map(|()| 1)?,
        }
    }
    File::open(folder)?.sync_all().map(|()| count)
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    pub fn store_in(base: &Path) -> PersonalStore {
        PersonalStore::open(&PersonalConfig::at("personal".parse().unwrap()), base).unwrap()
    }

    #[tokio::test]
    async fn uploads_that_race_with_an_erasure_leave_nothing_and_nor_does_a_draft() {
        let base = tempfile::tempdir().unwrap();
        let (store, people) = (store_in(base.path()), base.path().join("personal/people"));
        for round in 0..20 {
            let person: Person = format!("k{round}@acme").parse().unwrap();
            let values = people.join(person.to_string()).join("values");
            fs::create_dir_all(&values).unwrap();
            fs::write(values.join("crashed#1"), "Jo").unwrap();
            let upload = async |number: usize| {
                store.put(&person, &number.to_string().parse().unwrap(), "Jo".into()).await.unwrap()
            };
            let erase = async {
                // Each read lets the uploads get one step further.
                for _ in 0..round % 5 {
                    store.is_erased(&person).await.unwrap();
                }
                store.erase(&person, Bytes::new()).await.unwrap()
            };
            tokio::join!(join_all((0..8).map(upload)), erase);
            assert_eq!(upload(9).await, None);
            assert_eq!(fs::read_dir(values).unwrap().count(), 0);
        }
    }

    #[tokio::test]
    async fn a_folder_that_is_not_mounted_is_never_taken_for_an_empty_store() {
        let base = tempfile::tempdir().unwrap();
        fs::create_dir(base.path().join("personal")).unwrap();
        let (store, person, label) =
            (store_in(base.path()), "k@a".parse().unwrap(), "x".parse().unwrap());
        assert!(store.put(&person, &label, "Jo".into()).await.is_err());
        assert!(store.get(&person, &label).await.is_err());
        assert!(store.erase(&person, Bytes::new()).await.is_err());
        assert_eq!(fs::read_dir(base.path().join("personal")).unwrap().count(), 0);
    }
}
