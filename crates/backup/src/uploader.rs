//! Writing to a bucket, which has neither appends nor locks.
//!
//! A commit is one compare-and-swap of the manifest. Its new objects are uploaded at the same time, so
//! the manifest holds an inline copy of each object that is not yet known to be in its place.
//!
//! A writer fences all earlier ones by putting its [`Claim`] in the manifest. An object may replace
//! another only once a manifest has committed it, and the catalog only by compare-and-swap. So a write
//! that arrives late can change nothing that is committed.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::manifest::Manifest;
use crate::place::if_found;
use crate::writer::check_identity;
use crate::{Bucket, Condition, ETag, Error, Identity, Place, Put, Result, files};

/// The time of an upload of up to this size is taken for the server's latency.
const SMALL_BYTES: usize = 128 << 10;

/// A fencing token. A writer makes a new attempt after each failure, whose writes may yet arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    writer: u64,
    attempt: u64,
}

pub(crate) struct Uploader {
    place: Place,
    bucket: Arc<dyn Bucket>,
    claim: Claim,
    /// Of the last manifest that this writer knows that it stored.
    manifest: Option<ETag>,
    /// Of a stored catalog that is no later than the last that this writer has committed.
    catalog: Option<ETag>,
    /// These two are the objects that may not be in their places, by name.
    uncommitted: BTreeMap<String, Vec<u8>>,
    committed: BTreeMap<String, Bytes>,
    /// How long the last small round of uploads took.
    latency: Duration,
    /// Whether the last commit's objects took over twice that. Inline copies would then cost more than a round.
    is_link_full: bool,
}

impl Uploader {
    pub fn new(place: &Place, bucket: Arc<dyn Bucket>) -> Self {
        Self {
            place: place.clone(),
            bucket,
            claim: Claim { writer: RandomState::new().hash_one(std::process::id()), attempt: 0 },
            manifest: None,
            catalog: None,
            uncommitted: BTreeMap::new(),
            committed: BTreeMap::new(),
            latency: Duration::ZERO,
            is_link_full: true,
        }
    }

    /// Takes the backup over, or begins it. A writer that has been fenced cannot take it back.
    pub fn claim(&mut self, identity: Identity) -> Result<Manifest> {
        let (root, path) = (self.place.path(), self.place.path().join(files::MANIFEST));
        let mut found = self.bucket.get_all(&[files::CATALOG, files::MANIFEST].map(Into::into));
        let (mut manifest, replaces) = match if_found(found.remove(1)).at(&path)? {
            Some((bytes, tag)) => (Manifest::decode(&path, bytes)?, Some(tag)),
            None if self.manifest.is_some() => return Err(Error::damaged(&path, "it is missing")),
            None if self.bucket.is_empty().at(root)? => (Manifest::empty(identity), None),
            None => return Err(Error::NotEmpty(root.into())),
        };
        let catalog = if_found(found.remove(0)).at(&root.join(files::CATALOG))?;
        check_identity(root, manifest.identity, identity)?;
        match manifest.claim {
            None if replaces.is_some() => return Err(Error::Copied(root.into())),
            Some(held) if self.manifest.is_some() && held.writer != self.claim.writer => {
                return Err(Error::TakenOver(root.into()));
            }
            _ => {}
        }
        self.claim.attempt += 1;
        manifest.claim = Some(self.claim);
        (self.uncommitted, self.catalog) = Default::default();
        self.committed = manifest.inline.objects().collect();
        self.upload(&mut BTreeMap::new(), Some((&manifest, replaces)))?;
        // Only the claim's success shows that this catalog was no later than that manifest.
        self.catalog = self.catalog.take().or(catalog.map(|(_, tag)| tag));
        Ok(manifest)
    }

    /// Whether the object is still being gathered, and so can take more.
    pub fn is_open(&self, path: &Path) -> bool {
        self.uncommitted.contains_key(&self.place.name_of(path))
    }

    pub fn append(&mut self, path: &Path, parts: [&[u8]; 2]) {
        let object = self.uncommitted.entry(self.place.name_of(path)).or_default();
        parts.into_iter().for_each(|part| object.extend_from_slice(part));
    }

    pub fn replace(&mut self, path: &Path, contents: &[u8]) {
        self.uncommitted.insert(self.place.name_of(path), contents.into());
    }

    pub fn commit(&mut self, manifest: &Manifest) -> Result<()> {
        let new = std::mem::take(&mut self.uncommitted).into_iter();
        let mut new = BTreeMap::from_iter(new.map(|(name, object)| (name, Bytes::from(object))));
        self.committed.retain(|name, _| !new.contains_key(name));
        let goes_first = self.is_link_full && !is_small(new.values());
        let first = goes_first.then(|| self.upload(&mut new, None)).transpose()?;
        let last = self.upload(&mut new, Some((manifest, self.manifest.clone())))?;
        self.is_link_full = first.unwrap_or(last) > 2 * self.latency;
        self.committed.append(&mut new);
        Ok(())
    }

    /// One round of concurrent uploads: `new`, the committed objects, and perhaps a manifest with the
    /// ETag that it replaces. It forgets each object that is then in its place, and returns its time.
    fn upload(
        &mut self,
        new: &mut BTreeMap<String, Bytes>,
        manifest: Option<(&Manifest, Option<ETag>)>,
    ) -> Result<Duration> {
        let put = |name: &str, contents, condition| Put { name: name.into(), contents, condition };
        let swap = |tag: Option<ETag>| tag.map_or(Condition::IsAbsent, Condition::Matches);
        let objects = self.committed.iter().chain(&*new);
        let mut puts = Vec::from_iter(manifest.map(|(manifest, replaces)| {
            let manifest = Manifest { inline: objects.clone().collect(), ..manifest.clone() };
            put(files::MANIFEST, manifest.encode(), swap(replaces))
        }));
        puts.extend(objects.clone().filter_map(|(name, contents)| {
            let condition = match &**name {
                files::CATALOG if new.contains_key(name) => return None,
                _ if new.contains_key(name) => Condition::IsAbsent,
                files::CATALOG => swap(self.catalog.clone()),
                _ => Condition::None,
            };
            Some(put(name, contents.clone(), condition))
        }));
        let began = Instant::now();
        let (answers, took) = (self.bucket.put_all(&puts), began.elapsed());
        if is_small(objects.map(|(_, contents)| contents)) {
            self.latency = took;
        }
        for (Put { name, condition, .. }, answer) in puts.into_iter().zip(answers) {
            let tag = match answer {
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
                // What is there, as from a writer that was killed, is replaced by the next round.
                Err(_) if condition == Condition::IsAbsent && name != files::MANIFEST => continue,
                // The other write may be this writer's own, sent twice. The next claim tells which.
                Err(_) => {
                    Err(io::Error::other("it has changed, perhaps by another `hopwire backup`"))
                }
                stored => stored,
            };
            let tag = Some(tag.at(&self.place.path().join(&name))?);
            match &*name {
                files::MANIFEST => self.manifest = tag,
                files::CATALOG => self.catalog = tag,
                _ => {}
            }
            new.remove(&name);
            self.committed.remove(&name);
        }
        Ok(took)
    }
}

fn is_small<'a>(objects: impl Iterator<Item = &'a Bytes>) -> bool {
    objects.map(Bytes::len).sum::<usize>() <= SMALL_BYTES
}
