//! A file that stays open for as long as the store does.
//!
//! One that is deleted or replaced meanwhile can still be read, written and synced, so no checksum
//! fails. Yet all of it would be gone at the next start.

use std::fs::{self, File};
use std::io::{self, Seek};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{RwLock, RwLockReadGuard};

use hopwire_model::StoreResult;
use tracing::warn;

use crate::directory::{restore_directory, sync_directory};
use crate::fault::At;

const UNPOISONED: &str = "nothing panics while it swaps the file";

pub(crate) struct HeldFile {
    pub path: PathBuf,
    file: RwLock<File>,
}

impl HeldFile {
    /// Makes it if it is missing.
    pub fn open(path: PathBuf) -> StoreResult<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        Ok(Self { file: file.at(&path)?.into(), path })
    }

    pub fn get(&self) -> RwLockReadGuard<'_, File> {
        self.file.read().expect(UNPOISONED)
    }

    /// Whether its path still leads to it.
    pub fn is_in_place(&self) -> StoreResult<bool> {
        let held = self.get().metadata().at(&self.path)?;
        let is_it = |named: fs::Metadata| (named.dev(), named.ino()) == (held.dev(), held.ino());
        Ok(fs::metadata(&self.path).is_ok_and(is_it))
    }

    /// Copies it back to its path, unless it is there. Nobody may write to it meanwhile.
    pub fn put_back(&self) -> StoreResult<()> {
        if self.is_in_place()? {
            return Ok(());
        }
        warn!(path = %self.path.display(), "found damage: a file is gone; writing it again");
        let dir = self.path.parent().expect("a file lies in a directory");
        restore_directory(dir)?;
        let draft = Self::open(self.path.with_extension("new"))?;
        let mut copy = draft.file.into_inner().expect(UNPOISONED);
        let mut fill = |mut held: &File| {
            held.rewind()?;
            let length = io::copy(&mut held, &mut copy)?;
            copy.set_len(length)?;
            copy.sync_data()?;
            fs::rename(&draft.path, &self.path)
        };
        fill(&self.get()).at(&draft.path)?;
        *self.file.write().expect(UNPOISONED) = copy;
        sync_directory(dir)
    }
}
