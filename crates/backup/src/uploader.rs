//! Writing to a bucket, which has neither appends nor locks.
//!
//! Each commit adds one object to each range that has new rows. A writer fences all earlier ones by
//! putting its [`Claim`] in the manifest, which is only ever replaced by compare-and-swap. To replace
//! any other object, a writer reads the object's ETag, then checks that the manifest is still its
//! own, and then swaps. History objects begin with the claim, so no later claim's object has that
//! ETag. A write that arrives late thus cannot change history that another claim has committed.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::manifest::Manifest;
use crate::place::if_found;
use crate::writer::check_identity;
use crate::{Bucket, ETag, Error, Identity, Place, Put, Result, document, files};

/// A fencing token. A writer makes a new attempt after each failure, whose writes may yet arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    writer: u64,
    attempt: u64,
}

impl Claim {
    pub const BYTES: u64 = 16;

    fn to_bytes(self) -> Vec<u8> {
        [self.writer.to_le_bytes(), self.attempt.to_le_bytes()].concat()
    }
}

pub(crate) struct Uploader {
    place: Place,
    bucket: Arc<dyn Bucket>,
    claim: Claim,
    /// Of the last manifest that this writer knows that it stored.
    manifest: Option<ETag>,
    unsent: BTreeMap<PathBuf, Vec<u8>>,
}

impl Uploader {
    pub fn new(place: &Place, bucket: Arc<dyn Bucket>) -> Self {
        let claim = Claim { writer: RandomState::new().hash_one(std::process::id()), attempt: 0 };
        Self { place: place.clone(), bucket, claim, manifest: None, unsent: BTreeMap::new() }
    }

    /// Takes the backup over, or begins it. A writer that has been fenced cannot take it back.
    pub fn claim(&mut self, identity: Identity) -> Result<Manifest> {
        let (root, path) = (self.place.path(), self.manifest_path());
        let (mut manifest, replaces) = match if_found(self.get(&path)).at(&path)? {
            Some((bytes, tag)) => (document::decode::<Manifest>(&path, &bytes)?, Some(tag)),
            None if self.manifest.is_some() => return Err(Error::damaged(&path, "it is missing")),
            None if self.bucket.is_empty().at(root)? => (Manifest::empty(identity), None),
            None => return Err(Error::NotEmpty(root.into())),
        };
        check_identity(root, manifest.identity, identity)?;
        match manifest.claim {
            None if replaces.is_some() => return Err(Error::Copied(root.into())),
            Some(held) if self.manifest.is_some() && held.writer != self.claim.writer => {
                return Err(Error::TakenOver(root.into()));
            }
            _ => {}
        }
        self.unsent.clear();
        self.claim.attempt += 1;
        manifest.claim = Some(self.claim);
        self.manifest = Some(self.swap(&path, document::encode(&manifest), replaces)?);
        Ok(manifest)
    }

    /// Whether the object is still being gathered, and so can take more.
    pub fn is_open(&self, path: &Path) -> bool {
        self.unsent.contains_key(path)
    }

    pub fn append(&mut self, path: PathBuf, parts: [&[u8]; 2]) {
        let object = self.unsent.entry(path).or_insert_with(|| self.claim.to_bytes());
        parts.into_iter().for_each(|part| object.extend_from_slice(part));
    }

    pub fn commit(&mut self, manifest: &Manifest) -> Result<()> {
        let unsent = std::mem::take(&mut self.unsent).into_iter();
        self.store(unsent.map(|(path, object)| (path, object.into())).collect())?;
        let (path, replaces) = (self.manifest_path(), self.manifest.clone());
        self.manifest = Some(self.swap(&path, document::encode(manifest), replaces)?);
        Ok(())
    }

    /// Creates or replaces objects other than the manifest.
    pub fn store(&self, objects: Vec<(PathBuf, Bytes)>) -> Result<()> {
        let puts = Vec::from_iter(objects.iter().map(|(path, contents)| Put {
            name: self.place.name_of(path),
            contents: contents.clone(),
            replaces: None,
        }));
        // A writer that was killed leaves one in every busy range, so those are replaced together.
        let mut leftovers = Vec::new();
        for (put, created) in puts.iter().zip(self.bucket.put_all(&puts)) {
            match created {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                    leftovers.push(put.clone())
                }
                other => drop(other.at(&self.path_of(put))?),
            }
        }
        if leftovers.is_empty() {
            return Ok(());
        }
        let names = Vec::from_iter(leftovers.iter().map(|put| put.name.clone()));
        for (put, old) in leftovers.iter_mut().zip(self.bucket.get_all(&names)) {
            put.replaces = Some(old.at(&self.path_of(put))?.1);
        }
        self.check_claim()?;
        self.swap_all(&leftovers).map(drop)
    }

    fn check_claim(&self) -> Result<()> {
        let held = Manifest::read(&self.place)?.and_then(|manifest| manifest.claim);
        (held == Some(self.claim)).then_some(()).ok_or(Error::TakenOver(self.place.path().into()))
    }

    fn swap(&self, path: &Path, contents: Bytes, replaces: Option<ETag>) -> Result<ETag> {
        let put = Put { name: self.place.name_of(path), contents, replaces };
        Ok(self.swap_all(&[put])?.remove(0))
    }

    fn swap_all(&self, puts: &[Put]) -> Result<Vec<ETag>> {
        let explain = |error: io::Error| match error.kind() {
            // The other write may be this writer's own, sent twice. The next claim tells which.
            io::ErrorKind::AlreadyExists => {
                io::Error::other("it has changed, perhaps by another `hopwire backup`")
            }
            _ => error,
        };
        let swapped = puts.iter().zip(self.bucket.put_all(puts));
        swapped.map(|(put, tag)| tag.map_err(explain).at(&self.path_of(put))).collect()
    }

    fn path_of(&self, put: &Put) -> PathBuf {
        self.place.path().join(&put.name)
    }

    fn get(&self, path: &Path) -> io::Result<(Bytes, ETag)> {
        self.bucket.get_all(&[self.place.name_of(path)]).remove(0)
    }

    fn manifest_path(&self) -> PathBuf {
        self.place.path().join(files::MANIFEST)
    }
}
