//! Writing a backup. Nothing counts until it is committed.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::{self, File, Permissions, TryLockError};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::thread;

use crate::error::At;
use crate::manifest::{End, Manifest};
use crate::reader::{read_catalog, read_module};
use crate::{
    Catalog, Error, Expiry, Hash, Id, Identity, KeyRange, Page, Range, Result, document, files,
    history,
};

/// A file that has reached this size is never written again.
const FILE_BYTES: u64 = 64 << 20;
/// A disk takes several syncs in the time of one.
const SYNCING_THREADS: usize = 8;

/// After an [`Error::Io`], what was written cannot be trusted to reach the disk. Call
/// [`Self::roll_back`] before anything else.
pub struct Writer {
    folder: PathBuf,
    _lock: File,
    committed: Manifest,
    draft: Manifest,
    catalog: Option<Catalog>,
    unsynced: BTreeMap<PathBuf, File>,
    file_bytes: u64,
}

impl Writer {
    /// Begins a backup in a new or empty folder, or goes on with the one that is there.
    pub fn open(folder: &Path, identity: Identity) -> Result<Self> {
        files::create_folder(folder)?;
        if Manifest::read(folder)?.is_none() {
            check_is_empty(folder)?;
            fs::set_permissions(folder, Permissions::from_mode(0o700)).at(folder)?;
        }
        let lock = files::open_to_write(&folder.join(files::LOCK))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => return Err(Error::InUse(folder.into())),
            locked => locked.map_err(Into::into).at(folder)?,
        }
        let empty = Manifest { identity, catalog_version: None, ranges: Vec::new() };
        if Manifest::read(folder)?.is_none() {
            document::write(&folder.join(files::MANIFEST), &empty)?;
        }
        let mut writer = Self {
            folder: folder.into(),
            _lock: lock,
            committed: empty.clone(),
            draft: empty,
            catalog: None,
            unsynced: BTreeMap::new(),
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
        let (folder, offered) = (&self.folder, self.draft.identity);
        let manifest = Manifest::read(folder)?.ok_or_else(|| Error::NoBackup(folder.clone()))?;
        check_identity(folder, manifest.identity, offered)?;
        for range in &manifest.ranges {
            check_files(folder, range)?;
        }
        let catalog = manifest.catalog_version.map(|_| read_catalog(folder, &manifest));
        self.catalog = catalog.transpose()?;
        self.unsynced.clear();
        (self.committed, self.draft) = (manifest.clone(), manifest);
        Ok(())
    }

    /// Fails unless this is a backup of that cluster.
    pub fn check_is_of(&self, offered: Identity) -> Result<()> {
        check_identity(&self.folder, self.draft.identity, offered)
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
        read_module(&self.folder, hash).is_ok()
    }

    pub fn add_module(&mut self, module: &[u8]) -> Result<()> {
        files::create_folder(&self.folder.join(files::MODULES))?;
        files::replace(&files::module(&self.folder, Hash::of(module)), module)
    }

    /// Its modules come first. It must be no older than any row that is then committed.
    pub fn set_catalog(&mut self, catalog: Catalog) -> Result<()> {
        if let Some(what) = self.catalog.as_ref().and_then(|kept| catalog.first_lost_of(kept)) {
            return Err(Error::WentBack { path: self.folder.clone(), what });
        }
        let mut hashes = catalog.programs.iter().map(|program| program.hash);
        if let Some(hash) = hashes.find(|&hash| !files::module(&self.folder, hash).exists()) {
            return Err(Error::ModuleMissing(hash));
        }
        document::write(&self.folder.join(files::CATALOG), &(self.draft.identity, &catalog))?;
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
            return Err(Error::WentBack { path: self.folder.clone(), what });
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
        let (number, offset) = match range.end {
            None => (0, 0),
            Some(end) if end.length >= self.file_bytes => (end.file + 1, 0),
            Some(end) => (end.file, end.length),
        };
        let path = files::history(&self.folder, range.keys, number);
        let file = match self.unsynced.entry(path.clone()) {
            Entry::Occupied(open) => open.into_mut(),
            Entry::Vacant(closed) => {
                files::create_folder(&files::range(&self.folder, range.keys))?;
                let file = files::open_to_write(&path)?;
                // An interrupted writer may have left more than its manifest names.
                file.set_len(offset).at(&path)?;
                if offset == 0 {
                    files::sync_name(&path)?;
                }
                closed.insert(file)
            }
        };
        let after = range.end.map_or(range.after, |end| end.last);
        let frame = Page { after, through: last, ..page };
        let head = history::head(self.draft.identity.cluster, &frame);
        file.write_all_at(&head, offset).at(&path)?;
        file.write_all_at(&frame.rows, offset + head.len() as u64).at(&path)?;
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
            sync_all(&Vec::from_iter(std::mem::take(&mut self.unsynced)))?;
            document::write(&self.folder.join(files::MANIFEST), &self.draft)?;
            self.committed = self.draft.clone();
        }
        Ok(())
    }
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

fn check_identity(folder: &Path, kept: Identity, offered: Identity) -> Result<()> {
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
