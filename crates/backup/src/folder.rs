//! Writing to a folder, which may be moved, unmounted or robbed of a file meanwhile.
//!
//! Neither the folder nor a file that has history is ever made again: what was in it would be missing.

mod commits;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::{self, File, Metadata, Permissions, TryLockError};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use self::commits::{Commits, Unsynced};
use crate::error::At;
use crate::manifest::Manifest;
use crate::place::if_found;
use crate::{Catalog, Error, Identity, KeyRange, Place, Result, files};

/// Two changes within this may give a folder the same time.
const TIME_STEP_MAX: Duration = Duration::from_secs(2);

pub(crate) struct Folder {
    /// It comes first, so that it is dropped while the locks are held.
    commits: Commits,
    path: PathBuf,
    /// The folder itself. Its lock cannot be deleted, but NFS shows it to no other machine.
    held: File,
    lock: File,
    unsynced: BTreeMap<PathBuf, File>,
    /// Those of them whose names may be new.
    created: BTreeSet<PathBuf>,
    listings: BTreeMap<KeyRange, Listing>,
}

/// The last time that a range's folder was seen to have all its files.
struct Listing {
    modified: SystemTime,
    first_seen: Instant,
    /// Any later deletion changes `modified`.
    is_final: bool,
}

impl Folder {
    /// Locks a folder, and gives it a manifest if it is new.
    pub fn lock(place: &Place, identity: Identity) -> Result<Self> {
        let path = place.path();
        files::create_folder_within(Path::new(""), path)?;
        let held = File::open(path).at(path)?;
        if Manifest::read(place)?.is_none() {
            check_is_empty(path)?;
            fs::set_permissions(path, Permissions::from_mode(0o700)).at(path)?;
        }
        if let Err(TryLockError::WouldBlock) = held.try_lock() {
            return Err(Error::InUse(path.into()));
        }
        if Manifest::read(place)?.is_some_and(|manifest| manifest.claim.is_some()) {
            return Err(Error::Copied(path.into()));
        }
        let mut folder = Self {
            path: path.into(),
            held,
            lock: take_lock(path)?,
            commits: Commits::default(),
            unsynced: BTreeMap::new(),
            created: BTreeSet::new(),
            listings: BTreeMap::new(),
        };
        if Manifest::read(place)?.is_none() {
            folder.commit(&Manifest::empty(identity), None)?;
        }
        Ok(folder)
    }

    /// Fails unless the path still leads to the folder that was locked, and no other writer has it.
    fn check_is_held(&mut self) -> Result<()> {
        if !is_at(&self.held, &self.path)? {
            return Err(Error::Moved(self.path.clone()));
        }
        if !is_at(&self.lock, &self.path.join(files::LOCK))? {
            self.lock = take_lock(&self.path)?;
        }
        Ok(())
    }

    pub fn roll_back(&mut self) -> Result<()> {
        (self.commits, self.unsynced, self.created) = Default::default();
        self.check_is_held()?;
        // A commit that failed or was killed may have renamed its manifest, which the writer then reports.
        files::sync_name(&self.path.join(files::MANIFEST))
    }

    pub fn replace(&mut self, path: &Path, contents: &[u8]) -> Result<()> {
        self.check_is_held()?;
        files::create_folder_within(&self.path, files::parent(path))?;
        files::replace(path, contents)?;
        self.check_is_held()
    }

    /// `offset` is where the file's history ends.
    pub fn append(&mut self, path: PathBuf, offset: u64, [head, rows]: [&[u8]; 2]) -> Result<()> {
        self.check_is_held()?;
        let file = match self.unsynced.entry(path.clone()) {
            Entry::Occupied(open) => open.into_mut(),
            Entry::Vacant(closed) if offset == 0 => {
                files::create_folder_within(&self.path, files::parent(&path))?;
                let file = files::open_to_write(&path)?;
                self.created.insert(path.clone());
                closed.insert(file)
            }
            Entry::Vacant(closed) => {
                closed.insert(File::options().write(true).open(&path).promised_at(&path)?)
            }
        };
        // An interrupted writer may have left more than its manifest names.
        if check_reaches(&path, offset)? > offset {
            file.set_len(offset).at(&path)?;
        }
        file.write_all_at(head, offset).at(&path)?;
        file.write_all_at(rows, offset + head.len() as u64).at(&path)
    }

    /// Saves `manifest`, if the catalog, its modules and each range's files are still there. No other
    /// commit may be on its way.
    pub fn commit(&mut self, manifest: &Manifest, catalog: Option<&Catalog>) -> Result<()> {
        self.begin(manifest, catalog)?;
        self.collect(true).map(drop)
    }

    /// Begins such a commit beside those on their way, if there is room and anything is new. What is left
    /// out goes with the next.
    pub fn overlap(
        &mut self,
        [manifest, ended]: [&Manifest; 2],
        catalog: Option<&Catalog>,
    ) -> Result<()> {
        let is_new = manifest != self.commits.last_begun().unwrap_or(ended);
        if is_new && self.commits.has_room_for(self.unsynced.len()) {
            self.begin(manifest, catalog)?;
        }
        Ok(())
    }

    /// The manifest of the last commit that has ended since the last call, as have all before it.
    pub fn collect(&mut self, waits: bool) -> Result<Option<Manifest>> {
        let mut last = None;
        while let Some(ended) = self.commits.collect(waits) {
            // A folder that has been moved explains any other failure.
            self.check_is_held()?;
            last = Some(ended?);
        }
        Ok(last)
    }

    fn begin(&mut self, manifest: &Manifest, catalog: Option<&Catalog>) -> Result<()> {
        self.check_is_held()?;
        for range in &manifest.ranges {
            if let Some(end) = range.end {
                check_reaches(&files::history(&self.path, range.keys, end.file), end.length)?;
                self.check_names(range.keys, end.file)?;
            }
        }
        if let Some(catalog) = catalog {
            let modules = catalog.programs.iter().map(|it| files::module(&self.path, it.hash));
            for path in modules.chain([self.path.join(files::CATALOG)]) {
                check_reaches(&path, 1)?;
            }
        }
        let files = Vec::from_iter(std::mem::take(&mut self.unsynced));
        let unsynced = Unsynced { files, created: std::mem::take(&mut self.created) };
        self.commits.begin(&self.path, unsynced, manifest.clone());
        Ok(())
    }

    /// Fails unless the range has every file before `last`. It lists them only if their folder has changed.
    fn check_names(&mut self, keys: KeyRange, last: u32) -> Result<()> {
        let folder = files::range(&self.path, keys);
        let modified = fs::metadata(&folder).and_then(|it| it.modified()).promised_at(&folder)?;
        let first_seen = match self.listings.get(&keys).filter(|it| it.modified == modified) {
            Some(Listing { is_final: true, .. }) => return Ok(()),
            known => known.map_or_else(Instant::now, |it| it.first_seen),
        };
        let is_final = first_seen.elapsed() > TIME_STEP_MAX;
        let paths = fs::read_dir(&folder).at(&folder)?.map(|entry| Ok(entry.at(&folder)?.path()));
        let found: HashSet<_> = paths.collect::<Result<_>>()?;
        let mut wanted = (0..last).map(|number| files::history(&self.path, keys, number));
        if let Some(path) = wanted.find(|path| !found.contains(path)) {
            return Err(Error::damaged(&path, "it is missing"));
        }
        self.listings.insert(keys, Listing { modified, first_seen, is_final });
        Ok(())
    }
}

fn is_at(file: &File, path: &Path) -> Result<bool> {
    let id = |it: Metadata| (it.dev(), it.ino());
    Ok(if_found(fs::metadata(path)).at(path)?.map(id) == Some(id(file.metadata().at(path)?)))
}

/// Returns the file's size, which must be at least `length`.
fn check_reaches(path: &Path, length: u64) -> Result<u64> {
    let size = fs::metadata(path).promised_at(path)?.len();
    (size >= length).then_some(size).ok_or_else(|| Error::damaged(path, "it is cut short"))
}

fn take_lock(folder: &Path) -> Result<File> {
    let lock = files::open_to_write(&folder.join(files::LOCK))?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => Err(Error::InUse(folder.into())),
        locked => locked.map(|()| lock).map_err(Into::into).at(folder),
    }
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
