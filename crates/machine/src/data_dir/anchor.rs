//! Ties a node to the folders that it started in, by holding them open.
//!
//! A path that leads nowhere means deleted to the log and the stores, which then write their files again. If
//! the folder was only moved or unmounted, it would be left as a sound disk that lacks all later commits.
//! So they reach the disk through [`Anchor`], whose every call fails once that has happened.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use hopwire_storage::fs::{self as storage, FileSystem, Lock, OsFileSystem};
use parking_lot::RwLock;
use tracing::warn;

use super::outlived::Runs;
use super::{DATA, LOG};
use crate::NodeError;

pub struct Anchor {
    root: Held,
    /// Either may be a volume of its own.
    inner: [Held; 2],
    /// Stays set if the folder comes back, since a write may have missed it.
    moved: OnceLock<PathBuf>,
    /// Set once a node runs here.
    pub runs: OnceLock<Runs>,
}

struct Held {
    path: PathBuf,
    folder: RwLock<Option<File>>,
}

enum Whereabouts {
    InPlace,
    /// Deleted, or not yet opened.
    Nowhere,
    Elsewhere,
}

impl Held {
    fn new(path: PathBuf) -> Self {
        Self { path, folder: RwLock::default() }
    }

    fn locate(&self, folder: Option<&File>) -> io::Result<Whereabouts> {
        let Some(folder) = folder else { return Ok(Whereabouts::Nowhere) };
        // In this order, a deletion between the two is not taken for a move.
        let (found, held) = (if_found(fs::metadata(&self.path))?, folder.metadata()?);
        Ok(match found {
            _ if held.nlink() == 0 => Whereabouts::Nowhere,
            Some(it) if (it.dev(), it.ino()) == (held.dev(), held.ino()) => Whereabouts::InPlace,
            _ => Whereabouts::Elsewhere,
        })
    }

    /// `open` gives the successor of a folder that is nowhere, and is told whether that was deleted.
    fn has_moved(
        &self,
        open: impl Fn(&Path, bool) -> io::Result<Option<File>>,
    ) -> io::Result<bool> {
        let mut whereabouts = self.locate(self.folder.read().as_ref())?;
        if let Whereabouts::Nowhere = whereabouts {
            let mut folder = self.folder.write();
            whereabouts = self.locate(folder.as_ref())?;
            if let Whereabouts::Nowhere = whereabouts {
                *folder = open(&self.path, folder.is_some())?;
            }
        }
        Ok(matches!(whereabouts, Whereabouts::Elsewhere))
    }
}

impl Anchor {
    /// Creates the directory if it is missing. It is locked for as long as this exists.
    pub fn lock(path: &Path) -> Result<Self, NodeError> {
        let lock = make_and_lock(path).map_err(|cause| match cause.kind() {
            ErrorKind::WouldBlock => NodeError::DirectoryInUse(path.into()),
            _ => NodeError::Directory { path: path.into(), cause },
        })?;
        let root = Held { path: path.into(), folder: RwLock::new(Some(lock)) };
        let inner = [path.join(DATA), path.join(DATA).join(LOG)].map(Held::new);
        Ok(Self { root, inner, moved: OnceLock::new(), runs: OnceLock::new() })
    }

    /// Fails if a folder has moved. A data directory that was deleted is made and locked again.
    pub fn check(&self) -> io::Result<()> {
        let make_again = |path: &Path, _| {
            warn!("found damage: the data directory is gone; making it again");
            make_and_lock(path).map(Some)
        };
        if self.moved().is_none() && self.root.has_moved(make_again)? {
            self.moved.get_or_init(|| self.root.path.clone());
        }
        let reopen = |path: &Path, was_deleted| {
            if let Some(runs) = self.runs.get().filter(|_| was_deleted && path.ends_with(LOG)) {
                runs.note_deletion();
            }
            if_found(File::open(path))
        };
        for held in &self.inner {
            if self.moved().is_none() && held.has_moved(reopen)? {
                self.moved.get_or_init(|| held.path.clone());
            }
        }
        self.moved().map_or(Ok(()), |error| Err(io::Error::other(error.to_string())))
    }

    pub fn moved(&self) -> Option<NodeError> {
        self.moved.get().cloned().map(NodeError::DirectoryMoved)
    }

    /// The second check keeps a call that raced with a move from counting.
    fn guard<T>(&self, call: impl FnOnce(OsFileSystem) -> io::Result<T>) -> io::Result<T> {
        self.check()?;
        let result = call(OsFileSystem);
        self.check().and(result)
    }
}

impl FileSystem for Anchor {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn storage::File>> {
        self.guard(|fs| fs.open(path))
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn storage::File>> {
        self.guard(|fs| fs.create(path))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.guard(|fs| fs.rename(from, to))
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.guard(|fs| fs.link(from, to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.guard(|fs| fs.remove(path))
    }

    fn exists(&self, path: &Path) -> io::Result<bool> {
        self.guard(|fs| fs.exists(path))
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        self.guard(|fs| fs.list(dir))
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        self.guard(|fs| fs.create_dir(dir))
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.guard(|fs| fs.sync_dir(dir))
    }

    fn free_bytes(&self, dir: &Path) -> io::Result<u64> {
        self.guard(|fs| fs.free_bytes(dir))
    }

    fn lock(&self, path: &Path) -> io::Result<Option<Lock>> {
        self.guard(|fs| fs.lock(path))
    }
}

fn make_and_lock(path: &Path) -> io::Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let lock = File::open(path)?;
    lock.try_lock().map(|()| lock).map_err(|error| match error {
        TryLockError::WouldBlock => io::Error::new(ErrorKind::WouldBlock, "another process has it"),
        TryLockError::Error(cause) => cause,
    })
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
