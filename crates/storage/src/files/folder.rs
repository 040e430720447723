//! One store's directory. A file in it is deleted once nothing refers to its [`Name`]: no catalog,
//! no durable checkpoint, no export and no read under way.

use std::io::{self, ErrorKind};
use std::mem::{replace, take};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};

use hopwire_model::{Extent, FileId, GroupId, StoreResult};

use super::leftovers::Leftovers;
use super::manifest::STAGED;
use crate::Owner;
use crate::fault::{At, unwritable};
use crate::fs::{File, FileSystem};
use crate::node::{Resources, lock};
use crate::sectors::{is_refusal, read_around};

/// The log shares the disk, and its syncs wait behind any other. So a file is synced as it grows, and
/// not all at once when it is complete.
const SYNC_EVERY_BYTES: u64 = 512 << 10;

pub struct Folder {
    pub node: Arc<Resources>,
    pub path: PathBuf,
    /// Tells this life of this store from all others in the cache.
    pub serial: u64,
    pub leftovers: Leftovers,
    /// As its manifest says.
    owner: OnceLock<Owner>,
    unwanted: Mutex<Vec<PathBuf>>,
    is_closed: Mutex<bool>,
}

pub struct Name {
    folder: Arc<Folder>,
    /// So a file that is made again never takes the name of one that is still in use.
    pub serial: u64,
    pub path: PathBuf,
}

impl Drop for Name {
    fn drop(&mut self) {
        lock(&self.folder.unwanted).push(take(&mut self.path));
    }
}

impl Folder {
    pub fn new(node: Arc<Resources>, path: PathBuf) -> Arc<Self> {
        let serial = node.next_serial.fetch_add(1, Relaxed);
        Arc::new(Self {
            node,
            path,
            serial,
            leftovers: Leftovers::default(),
            owner: OnceLock::new(),
            unwanted: Mutex::default(),
            is_closed: Mutex::default(),
        })
    }

    pub fn name(self: &Arc<Self>, id: FileId, serial: u64) -> Arc<Name> {
        self.node.next_serial.fetch_max(serial + 1, Relaxed);
        let path = self.path.join(format!("{id}.{serial}"));
        Arc::new(Name { folder: self.clone(), serial, path })
    }

    pub fn fresh_name(self: &Arc<Self>, id: FileId) -> Arc<Name> {
        self.name(id, self.node.next_serial.fetch_add(1, Relaxed))
    }

    pub fn owner(&self) -> Owner {
        *self.owner.get_or_init(|| self.expected_owner().unwrap_or_default())
    }

    /// For the owner that its manifest names.
    pub fn check_owner(&self, found: Owner) -> StoreResult<()> {
        found.check(self.expected_owner(), &self.path).map(|()| _ = self.owner.set(found))
    }

    fn expected_owner(&self) -> Option<Owner> {
        self.node.options.owner.map(|node| node.of_store(&self.path))
    }

    /// For a change that is not a sync, and that is harmless to repeat. It waits for room.
    pub fn change<T>(
        &self,
        mut change: impl FnMut(&dyn FileSystem) -> io::Result<T>,
    ) -> StoreResult<T> {
        let mut is_repeated = false;
        self.or_fail(self.node.options.room.wait_for(|| {
            if replace(&mut is_repeated, true) && *lock(&self.is_closed) {
                return Err(stopped());
            }
            change(&*self.node.fs)
        }))
    }

    /// Makes the directory again too, if it has been deleted.
    pub fn create(&self, path: &Path) -> StoreResult<Arc<dyn File>> {
        self.change(|_| self.create_now(path))
    }

    /// As [`Self::create`], for a file that can be made later. It does not wait for room.
    pub fn try_create(&self, path: &Path) -> StoreResult<Arc<dyn File>> {
        self.or_fail(self.create_now(path))
    }

    fn create_now(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let (fs, is_closed) = (&self.node.fs, lock(&self.is_closed));
        if *is_closed {
            return Err(stopped());
        }
        if !fs.exists(&self.path)? {
            fs.create_dir(&self.path)?;
            // Another thread may have made a folder above it, and have yet to sync that.
            if !self.node.options.is_scratch {
                fs.sync_path(&self.path).map_err(io::Error::other)?;
            }
        }
        fs.create(path)
    }

    /// A job that outlives its store makes no more files, which would bring a deleted directory back. Nor
    /// does it wait for room, or delete the files that the store lets go as it ends.
    pub fn close(&self) {
        *lock(&self.is_closed) = true;
    }

    pub fn open_or_create(&self, path: &Path) -> StoreResult<Arc<dyn File>> {
        match self.node.fs.open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => self.create(path),
            opened => self.or_fail(opened),
        }
    }

    pub fn write(&self, file: &dyn File, bytes: &[u8], offset: u64) -> StoreResult<()> {
        self.change(|_| file.write_at(bytes, offset))?;
        self.note_written(file, bytes, offset)
    }

    /// As [`Self::write`], but it does not wait for room.
    pub fn try_write(&self, file: &dyn File, bytes: &[u8], offset: u64) -> StoreResult<()> {
        self.or_fail(file.write_at(bytes, offset))?;
        self.note_written(file, bytes, offset)
    }

    fn note_written(&self, file: &dyn File, bytes: &[u8], offset: u64) -> StoreResult<()> {
        self.node.counters.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
        let end = offset + bytes.len() as u64;
        if end / SYNC_EVERY_BYTES > offset / SYNC_EVERY_BYTES { self.sync(file) } else { Ok(()) }
    }

    pub fn sync(&self, file: &dyn File) -> StoreResult<()> {
        if self.node.options.is_scratch { Ok(()) } else { file.sync().synced(&self.path) }
    }

    pub fn sync_names(&self) -> StoreResult<()> {
        match self.node.options.is_scratch {
            true => Ok(()),
            false => self.node.fs.sync_dir(&self.path).synced(&self.path),
        }
    }

    /// How much is free beyond the reserve. A disk that cannot say will fail a write too.
    pub fn spare_bytes(&self, reserve_bytes: u64) -> u64 {
        self.node.fs.free_bytes(&self.path).unwrap_or(u64::MAX).saturating_sub(reserve_bytes)
    }

    pub fn list(&self) -> StoreResult<Vec<String>> {
        match self.node.fs.list(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            listed => self.or_fail(listed),
        }
    }

    /// Damage may have deleted it already.
    pub fn delete(&self, path: &Path) -> StoreResult<()> {
        match self.node.fs.remove(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => self.or_fail(removed),
        }
    }

    /// A segment that was open at the last checkpoint may since have been sealed, and shared with a
    /// child. It is about to be cut back and written again, which the child's must not be.
    pub fn unshare(&self, path: &Path) -> StoreResult<()> {
        let fs = &self.node.fs;
        if !fs.open(path).and_then(|file| file.names()).is_ok_and(|names| names > 1) {
            return Ok(());
        }
        let bytes =
            self.or_fail(fs.open(path).and_then(|it| read_around(&*it, 0..u64::MAX)))?.bytes;
        let draft = self.path.join("unshared");
        let file = self.create(&draft)?;
        self.write(&*file, &bytes, 0).and_then(|()| self.sync(&*file))?;
        self.change(|fs| fs.rename(&draft, path)).and_then(|()| self.sync_names())
    }

    /// Whether another file has taken the name of one that is still `open`.
    pub fn has_replaced(&self, open: &dyn File, path: &Path) -> bool {
        open.names().is_ok_and(|names| names == 0) && self.node.fs.exists(path).unwrap_or(false)
    }

    pub fn has_unwanted(&self) -> bool {
        !lock(&self.unwanted).is_empty()
    }

    pub fn delete_unwanted(&self) -> StoreResult<()> {
        let (is_closed, paths) = (lock(&self.is_closed), take(&mut *lock(&self.unwanted)));
        paths.iter().filter(|_| !*is_closed).try_for_each(|path| self.delete(path))
    }

    /// A disk that cannot be written stops the replica.
    pub fn or_fail<T>(&self, result: io::Result<T>) -> StoreResult<T> {
        result.map_err(|error| unwritable(&self.path, &error))
    }

    /// The files of peers' checkpoints that are on their way, or were.
    pub fn staged(&self) -> StoreResult<Vec<PathBuf>> {
        let names = self.list()?.into_iter().filter(|name| name.starts_with(STAGED));
        Ok(names.map(|name| self.path.join(name)).collect())
    }

    pub fn delete_staged_except(&self, kept: &[PathBuf]) -> StoreResult<()> {
        self.staged()?.iter().filter(|it| !kept.contains(it)).try_for_each(|it| self.delete(it))
    }
}

fn stopped() -> io::Error {
    io::Error::other("its store has stopped")
}

/// A node's stores lie side by side under these names, so that a parent can make its child's.
pub fn folder_name(group: GroupId) -> String {
    group.controller().map_or("directory".into(), |controller| format!("controller-{controller}"))
}

/// With zeros for any sector that the disk refuses, so that a copy which is damaged elsewhere can
/// complete it.
pub fn read(file: &dyn File, extent: Extent) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; extent.length as usize];
    match file.read_at(&mut bytes, extent.offset) {
        Err(error) if is_refusal(&error) => {
            Ok(read_around(file, extent.offset..extent.end())?.bytes)
        }
        read => read.map(|()| bytes),
    }
}

/// What the device holds, whatever the cache does.
pub fn read_from_device(file: &dyn File, extent: Extent) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; extent.length as usize];
    file.read_from_device(&mut bytes, extent.offset).map(|()| bytes)
}

/// Nothing is read unless something checksummed says that it is there. A sector that the disk
/// refuses is damage too: the scrubber would otherwise stop the node there at every start.
pub fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof | ErrorKind::InvalidData)
        || is_refusal(error)
}
