//! Writing a backup. Nothing counts until it is committed.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::{self, File, Permissions, TryLockError};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::thread;

use bytes::Bytes;

use crate::error::At;
use crate::manifest::{End, Manifest};
use crate::reader::{read_catalog, read_module};
use crate::uploader::{Claim, Uploader};
use crate::{
    Catalog, Error, Expiry, Hash, Id, Identity, KeyRange, Page, Place, Range, Result, document,
    files, history,
};

/// A file that has reached this size is never written again.
const FILE_BYTES: u64 = 64 << 20;
/// A disk takes several syncs in the time of one.
const SYNCING_THREADS: usize = 8;
/// So many of a bucket's objects are in memory while they are checked.
const CHECKED_AT_ONCE: usize = 32;

/// After an [`Error::Io`], what was written cannot be trusted to reach the disk. Call
/// [`Self::roll_back`] before anything else.
pub struct Writer {
    place: Place,
    output: Output,
    committed: Manifest,
    draft: Manifest,
    catalog: Option<Catalog>,
    file_bytes: u64,
}

enum Output {
    Folder { _lock: File, unsynced: BTreeMap<PathBuf, File> },
    Bucket(Uploader),
}

impl Writer {
    /// Begins a backup in a new or empty folder, or goes on with the one that is there.
    pub fn open(folder: &Path, identity: Identity) -> Result<Self> {
        Self::open_at(&Place::folder(folder), identity)
    }

    /// As [`Self::open`]. In a bucket it takes over from any other writer, which then fails.
    pub fn open_at(place: &Place, identity: Identity) -> Result<Self> {
        let output = match &place.bucket {
            Some(bucket) => Output::Bucket(Uploader::new(place, bucket.clone())),
            None => Output::Folder { _lock: lock(place, identity)?, unsynced: BTreeMap::new() },
        };
        let mut writer = Self {
            place: place.clone(),
            output,
            committed: Manifest::empty(identity),
            draft: Manifest::empty(identity),
            catalog: None,
            file_bytes: FILE_BYTES,
        };
        writer.roll_back()?;
        Ok(writer)
    }

    /// For tests of what happens where files meet.
    #[doc(hidden)]
    pub fn with_files_of(self, file_bytes: u64) -> Self {
        Self { file_bytes, ..self }
    }

    /// Forgets all that was not committed, and checks that the rest is there to build on.
    pub fn roll_back(&mut self) -> Result<()> {
        let (place, offered) = (&self.place, self.draft.identity);
        let manifest = match &mut self.output {
            Output::Folder { unsynced, .. } => {
                let folder = place.path();
                let manifest = Manifest::read(place)?.ok_or(Error::NoBackup(folder.into()))?;
                check_identity(folder, manifest.identity, offered)?;
                manifest.ranges.iter().try_for_each(|range| check_files(folder, range))?;
                unsynced.clear();
                manifest
            }
            Output::Bucket(uploader) => {
                let manifest = uploader.claim(offered)?;
                check_last_objects(place, &manifest.ranges)?;
                manifest
            }
        };
        let catalog = manifest.catalog_version.map(|_| read_catalog(place, &manifest));
        self.catalog = catalog.transpose()?;
        (self.committed, self.draft) = (manifest.clone(), manifest);
        Ok(())
    }

    /// Fails unless this is a backup of that cluster.
    pub fn check_is_of(&self, offered: Identity) -> Result<()> {
        check_identity(self.place.path(), self.draft.identity, offered)
    }

    /// The latest cut that is complete for every key, as committed.
    pub fn cut(&self) -> Option<Id> {
        self.committed.cut()
    }

    /// As committed.
    pub fn ranges(&self) -> &[Range] {
        &self.committed.ranges
    }

    pub fn catalog(&self) -> Option<&Catalog> {
        self.catalog.as_ref()
    }

    /// Whether it is there and undamaged.
    pub fn has_module(&self, hash: Hash) -> bool {
        read_module(&self.place, hash).is_ok()
    }

    pub fn add_module(&mut self, module: &[u8]) -> Result<()> {
        if self.place.is_folder() {
            files::create_folder(&self.place.path().join(files::MODULES))?;
        }
        let path = files::module(self.place.path(), Hash::of(module));
        self.replace(path, Bytes::copy_from_slice(module))
    }

    fn replace(&self, path: PathBuf, contents: Bytes) -> Result<()> {
        match &self.output {
            Output::Folder { .. } => files::replace(&path, &contents),
            Output::Bucket(uploader) => uploader.store(vec![(path, contents)]),
        }
    }

    /// Its modules come first. It must be no older than any row that is then committed.
    pub fn set_catalog(&mut self, catalog: Catalog) -> Result<()> {
        if let Some(what) = self.catalog.as_ref().and_then(|kept| catalog.first_lost_of(kept)) {
            return Err(Error::WentBack { path: self.place.path().into(), what });
        }
        for program in &catalog.programs {
            // To look in a bucket is to fetch the module, so only a new one is looked for.
            let is_known = self.catalog.as_ref().is_some_and(|it| it.programs.contains(program));
            let path = files::module(self.place.path(), program.hash);
            if (self.place.is_folder() || !is_known) && !self.place.has(&path).at(&path)? {
                return Err(Error::ModuleMissing(program.hash));
            }
        }
        let contents = document::encode(&(self.draft.identity, &catalog));
        self.replace(self.place.path().join(files::CATALOG), contents)?;
        self.draft.catalog_version = Some(catalog.version);
        self.catalog = Some(catalog);
        Ok(())
    }

    /// Where the next page of `keys` should begin. That is just before their last transaction, so
    /// that the page shows whether the cluster still has the past that is kept here.
    pub fn resume_after(&self, keys: KeyRange) -> Id {
        let (reach, _) = self.draft.reach(keys);
        let range = self.draft.ranges.iter().find(|it| it.keys == keys);
        let end = range.filter(|it| it.complete_through == reach).and_then(|it| it.end);
        end.map_or(reach, |end| end.last.previous())
    }

    /// Takes a page that begins where its keys are complete, or anywhere from
    /// [`Self::resume_after`] to there. Returns where the next should begin.
    pub fn append(&mut self, page: &Page, expiry: Expiry) -> Result<Id> {
        let (keys, after) = (page.keys, page.after);
        let (reach, furthest) = self.draft.reach(keys);
        let place = self.draft.ranges.iter().position(|it| it.keys == keys);
        let has_ended = place.is_some_and(|it| self.draft.ranges[it].complete_through != reach);
        let continues = (self.resume_after(keys)..=reach).contains(&after);
        if reach != furthest || has_ended || !continues || !page.is_sound() {
            return Err(Error::Misplaced { keys, after });
        }
        let place = place.unwrap_or_else(|| {
            let (after, complete_through, expiries) = (reach, reach, Vec::new());
            let range = Range { keys, after, complete_through, bytes: 0, expiries, end: None };
            self.draft.ranges.push(range);
            self.draft.ranges.len() - 1
        });
        let (known, new) = page.split_at(reach);
        let kept = self.draft.ranges[place].end.map(|end| (end.last, end.fingerprint));
        let expected = kept.filter(|&(last, _)| after < last && last <= page.through);
        if known.last_transaction() != expected {
            let what = format!("the history of keys {keys} up to {reach}");
            return Err(Error::WentBack { path: self.place.path().into(), what });
        }
        if let Some((last, fingerprint)) = new.last_transaction() {
            self.write_frame(place, new, last, fingerprint)?;
        }
        let range = &mut self.draft.ranges[place];
        range.complete_through = reach.max(page.through);
        range.note_expiry(expiry);
        // A transaction that fills a page by itself would else be all that any page holds.
        let is_stuck = expected.is_some_and(|(last, _)| last == page.through);
        Ok(if is_stuck { page.through } else { self.resume_after(keys) })
    }

    fn write_frame(&mut self, place: usize, page: Page, last: Id, fingerprint: Hash) -> Result<()> {
        let range = &mut self.draft.ranges[place];
        let (folder, keys) = (self.place.path(), range.keys);
        let is_closed = |end: End| match &self.output {
            Output::Folder { .. } => false,
            Output::Bucket(uploader) => !uploader.is_open(&files::history(folder, keys, end.file)),
        };
        let (number, offset) = match range.end {
            None => (0, 0),
            Some(end) if end.length >= self.file_bytes || is_closed(end) => (end.file + 1, 0),
            Some(end) => (end.file, end.length),
        };
        let path = files::history(folder, keys, number);
        let after = range.end.map_or(range.after, |end| end.last);
        let frame = Page { after, through: last, ..page };
        let head = history::head(self.draft.identity.cluster, &frame);
        match &mut self.output {
            Output::Bucket(uploader) => uploader.append(path, [&head, &frame.rows]),
            Output::Folder { unsynced, .. } => {
                let file = match unsynced.entry(path.clone()) {
                    Entry::Occupied(open) => open.into_mut(),
                    Entry::Vacant(closed) => {
                        files::create_folder(&files::range(folder, keys))?;
                        let file = files::open_to_write(&path)?;
                        // An interrupted writer may have left more than its manifest names.
                        file.set_len(offset).at(&path)?;
                        if offset == 0 {
                            files::sync_name(&path)?;
                        }
                        closed.insert(file)
                    }
                };
                file.write_all_at(&head, offset).at(&path)?;
                file.write_all_at(&frame.rows, offset + head.len() as u64).at(&path)?;
            }
        }
        let bytes = (head.len() + frame.rows.len()) as u64;
        range.bytes += bytes;
        range.end = Some(End { file: number, length: offset + bytes, last, fingerprint });
        Ok(())
    }

    /// Makes all that was given so far durable, and visible to readers.
    pub fn commit(&mut self) -> Result<()> {
        if let Some(cut) = self.draft.cut() {
            self.draft.ranges.iter_mut().for_each(|it| it.forget_expiries_superseded_at(cut));
        }
        if self.draft != self.committed {
            match &mut self.output {
                Output::Bucket(uploader) => uploader.commit(&self.draft)?,
                Output::Folder { unsynced, .. } => {
                    sync_all(&Vec::from_iter(std::mem::take(unsynced)))?;
                    let path = self.place.path().join(files::MANIFEST);
                    files::replace(&path, &document::encode(&self.draft))?;
                }
            }
            self.committed = self.draft.clone();
        }
        Ok(())
    }
}

/// Locks a folder, and gives it a manifest if it is new.
fn lock(place: &Place, identity: Identity) -> Result<File> {
    let folder = place.path();
    files::create_folder(folder)?;
    match Manifest::read(place)? {
        None => {
            check_is_empty(folder)?;
            fs::set_permissions(folder, Permissions::from_mode(0o700)).at(folder)?;
        }
        Some(Manifest { claim: Some(_), .. }) => return Err(Error::Copied(folder.into())),
        Some(_) => {}
    }
    let lock = files::open_to_write(&folder.join(files::LOCK))?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => return Err(Error::InUse(folder.into())),
        locked => locked.map_err(Into::into).at(folder)?,
    }
    if Manifest::read(place)?.is_none() {
        let empty = document::encode(&Manifest::empty(identity));
        files::replace(&folder.join(files::MANIFEST), &empty)?;
    }
    Ok(lock)
}

fn sync_all(files: &[(PathBuf, File)]) -> Result<()> {
    let sync = |share: &[(PathBuf, File)]| {
        share.iter().try_for_each(|(path, file)| file.sync_data().at(path))
    };
    thread::scope(|scope| {
        let shares = files.chunks(files.len().div_ceil(SYNCING_THREADS).max(1));
        let threads = Vec::from_iter(shares.map(|share| scope.spawn(move || sync(share))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("a sync does not panic"))
    })
}

pub(crate) fn check_identity(folder: &Path, kept: Identity, offered: Identity) -> Result<()> {
    let (path, is_same) = (folder.into(), kept == offered);
    let (kept, offered) = (kept.cluster, offered.cluster);
    is_same.then_some(()).ok_or(Error::OtherCluster { path, kept, offered })
}

/// It may have what a writer leaves that dies before its first manifest, and what a new disk has.
fn check_is_empty(folder: &Path) -> Result<()> {
    let draft = Path::new(files::MANIFEST).with_extension(files::DRAFT);
    for entry in fs::read_dir(folder).at(folder)? {
        let name = entry.at(folder)?.file_name();
        if name != files::LOCK && name != draft && name != "lost+found" {
            return Err(Error::NotEmpty(folder.into()));
        }
    }
    Ok(())
}

/// A range has too many objects to ask after each. Nothing is saved meanwhile, so they go together.
fn check_last_objects(place: &Place, ranges: &[Range]) -> Result<()> {
    let bucket = place.bucket.as_ref().expect("only a bucket has objects");
    let last_of = |range: &Range| {
        range.end.map(|end| (files::history(place.path(), range.keys, end.file), end.length))
    };
    for lasts in Vec::from_iter(ranges.iter().filter_map(last_of)).chunks(CHECKED_AT_ONCE) {
        let names = Vec::from_iter(lasts.iter().map(|(path, _)| place.name_of(path)));
        for ((path, length), found) in lasts.iter().zip(bucket.get_all(&names)) {
            if found.promised_at(path)?.0.len() as u64 != Claim::BYTES + length {
                return Err(Error::damaged(path, "it has changed in size"));
            }
        }
    }
    Ok(())
}

/// Only that the range's files add up. To read them all would make each backup a full one.
fn check_files(folder: &Path, range: &Range) -> Result<()> {
    let Some(end) = range.end else { return Ok(()) };
    let mut bytes = 0;
    for number in 0..=end.file {
        let path = files::history(folder, range.keys, number);
        let length = fs::metadata(&path).promised_at(&path)?.len();
        bytes += if number == end.file { length.min(end.length) } else { length };
    }
    let path = files::range(folder, range.keys);
    (bytes == range.bytes).then_some(()).ok_or(Error::damaged(&path, "a file has changed in size"))
}
