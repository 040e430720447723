//! One store's directory. A file in it is deleted once nothing refers to its [`Name`]: no catalog,
//! no durable checkpoint, no export and no read under way.

use std::io::{self, ErrorKind};
use std::mem::take;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use hopwire_model::{Extent, FileId, GroupId, StoreError, StoreResult};

use crate::fs::File;
use crate::node::{Resources, lock};

/// The log shares the disk, and its syncs wait behind any other. So a file is synced as it grows, and
/// not all at once when it is complete.
const SYNC_EVERY_BYTES: u64 = 512 << 10;

pub struct Folder {
    pub node: Arc<Resources>,
    pub path: PathBuf,
    /// Tells this life of this store from all others in the cache.
    pub serial: u64,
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

    /// Makes the directory again too, if it has been deleted.
    pub fn create(&self, path: &Path) -> StoreResult<Arc<dyn File>> {
        let (fs, is_closed) = (&self.node.fs, lock(&self.is_closed));
        if *is_closed {
            return self.or_fail(Err(io::Error::other("its store has stopped")));
        }
        self.or_fail(fs.create_dir(&self.path).and_then(|()| fs.create(path)))
    }

    /// A job that outlives its store makes no more files. They would bring a deleted directory back.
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
        self.node.counters.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.or_fail(file.write_at(bytes, offset))?;
        let end = offset + bytes.len() as u64;
        if end / SYNC_EVERY_BYTES > offset / SYNC_EVERY_BYTES { self.sync(file) } else { Ok(()) }
    }

    pub fn sync(&self, file: &dyn File) -> StoreResult<()> {
        if self.node.options.is_scratch { Ok(()) } else { self.or_fail(file.sync()) }
    }

    pub fn sync_names(&self) -> StoreResult<()> {
        match self.node.options.is_scratch {
            true => Ok(()),
            false => self.or_fail(self.node.fs.sync_dir(&self.path)),
        }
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
        let bytes = match fs.read(path) {
            Err(error) if is_damage(&error) => Vec::new(),
            read => self.or_fail(read)?,
        };
        let draft = self.path.join("unshared");
        let file = self.create(&draft)?;
        self.write(&*file, &bytes, 0).and_then(|()| self.sync(&*file))?;
        self.or_fail(fs.rename(&draft, path)).and_then(|()| self.sync_names())
    }

    pub fn has_unwanted(&self) -> bool {
        !lock(&self.unwanted).is_empty()
    }

    pub fn delete_unwanted(&self) -> StoreResult<()> {
        let paths = take(&mut *lock(&self.unwanted));
        paths.iter().try_for_each(|path| self.delete(path))
    }

    /// A disk that cannot be written stops the replica.
    pub fn or_fail<T>(&self, result: io::Result<T>) -> StoreResult<T> {
        result.map_err(|error| StoreError::Failed(format!("{}: {error}", self.path.display())))
    }
}

/// A node's stores lie side by side under these names, so that a parent can make its child's.
pub fn folder_name(group: GroupId) -> String {
    group.controller().map_or("directory".into(), |controller| format!("controller-{controller}"))
}

pub fn read(file: &dyn File, extent: Extent) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; extent.length as usize];
    file.read_at(&mut bytes, extent.offset).map(|()| bytes)
}

/// Nothing is read unless something checksummed says that it is there. A sector that the disk
/// refuses is damage too: the scrubber would otherwise stop the node there at every start.
pub fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof | ErrorKind::InvalidData)
        || rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::IO)
}
