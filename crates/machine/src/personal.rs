//! The store of personal data: a bucket or a folder that all nodes share, and that no backup has.
//!
//! Each person has `people/NAME@FIRM/values/LABEL`, and once erased only `people/NAME@FIRM/erased`.
//! An erasure writes that marker and then deletes. An upload writes and then looks for the marker. So
//! when the two race, at least one of them sees what the other wrote, and deletes the value.

mod sweep;

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use bytesize::ByteSize;
use futures_util::{StreamExt, TryStreamExt, stream};
use hopwire_model::personal::{Label, Person};
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use tokio::task::spawn_blocking;

pub use self::sweep::counted_bytes;
use crate::config::{ArchiveUrl, PersonalConfig};
use crate::s3::{self, Prefix, explain};

const DEFAULT_QUOTA: ByteSize = ByteSize::gib(16);
const PEOPLE: &str = "people";
const MARKER: &str = "erased";
const VALUES: &str = "values";

pub struct PersonalStore {
    objects: Box<dyn ObjectStore>,
    people: Key,
    /// The same, unless it is in a bucket.
    folder: Option<PathBuf>,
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
            let objects = Box::new(s3::open(bucket)?);
            return Ok(Self { objects, people: prefix.join(PEOPLE), folder: None });
        }
        let folder = config.folder(&Path::new(".").join(base).canonicalize()?);
        let people = Key::from_absolute_path(folder.as_ref().expect("it is no bucket"));
        let objects = Box::new(LocalFileSystem::new().with_fsync(true));
        Ok(Self { objects, people: people.map_err(io::Error::other)?, folder })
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
        let (value, is_erased) = tokio::try_join!(self.read(&key), self.is_erased(person))?;
        Ok(value.filter(|_| !is_erased))
    }

    /// The first erasure's `note` stays as the marker. Returns how many values this one deleted.
    pub async fn erase(&self, person: &Person, note: Bytes) -> io::Result<usize> {
        self.check_is_there().await?;
        self.create(&self.marker_of(person), note).await?;
        self.delete_values(person).await
    }

    /// Whether this person has a value, or has been erased.
    pub async fn knows(&self, person: &Person) -> io::Result<bool> {
        self.check_is_there().await?;
        let mut listed = self.objects.list(Some(&self.people.clone().join(person.to_string())));
        Ok(listed.try_next().await.map_err(explain)?.is_some())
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

    async fn delete_values(&self, person: &Person) -> io::Result<usize> {
        if let Some(people) = &self.folder {
            let folder = people.join(person.to_string());
            return spawn_blocking(move || delete_files(&folder.join(VALUES))).await?;
        }
        let listed = self.objects.list(Some(&self.values_of(person))).map_ok(|it| it.location);
        let keys: Vec<_> = listed.try_collect().await.map_err(explain)?;
        let count = keys.len();
        let deletions = self.objects.delete_stream(stream::iter(keys).map(Ok).boxed());
        deletions.try_for_each(async |_| Ok(())).await.map_err(explain).map(|()| count)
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
