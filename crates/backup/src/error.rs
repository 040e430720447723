use std::io;
use std::path::{Path, PathBuf};

use crate::{ClusterId, Id, KeyRange, VERSION};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use {path} ({cause})")]
    Io { path: PathBuf, cause: io::Error },
    #[error("{0} holds no backup; give the folder that `hopwire backup --to` wrote")]
    NoBackup(PathBuf),
    #[error("{0} holds other files and no backup; give a new or empty folder")]
    NotEmpty(PathBuf),
    #[error("{path} is damaged: {reason}; use another copy of the backup, or take a new one")]
    Damaged { path: PathBuf, reason: String },
    #[error(
        "{path} is of backup format {found}, and this release reads up to {VERSION}; use a later one"
    )]
    LaterVersion { path: PathBuf, found: u32 },
    #[error("another `hopwire backup` is writing to {0}; stop that one, or give another folder")]
    InUse(PathBuf),
    #[error(
        "{0} was moved, deleted or unmounted while it was being written; put it back or give another folder, and run this again"
    )]
    Moved(PathBuf),
    #[error("another `hopwire backup` has taken over {0}; run only one for each prefix")]
    TakenOver(PathBuf),
    #[error(
        "the server of {path} ignores `{header}` on an upload, so a second backup or a late upload could destroy the backup; use a server that honours it, or back up to a folder"
    )]
    IgnoresConditions { path: PathBuf, header: &'static str },
    #[error(
        "{0} was copied between a folder and a bucket, so it can be restored but not continued; back up to a new place"
    )]
    Copied(PathBuf),
    #[error(
        "{path} is a backup of cluster {kept}, and this is cluster {offered}; give a new folder, as every restored cluster needs"
    )]
    OtherCluster { path: PathBuf, kept: ClusterId, offered: ClusterId },
    #[error(
        "the cluster no longer has {what}, which the backup in {path} has, so it has gone back in time; restore from this backup, or keep it and back up to a new folder"
    )]
    WentBack { path: PathBuf, what: String },
    #[error("a page of keys {keys} after {after} does not continue the backup")]
    Misplaced { keys: KeyRange, after: Id },
    #[error("the catalog names the module {0}, which the backup was not given")]
    ModuleMissing(crate::Hash),
}

impl Error {
    pub(crate) fn damaged(path: &Path, reason: impl ToString) -> Self {
        Self::Damaged { path: path.into(), reason: reason.to_string() }
    }
}

pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;

    /// For a file that the manifest promises, so that its absence is damage.
    fn promised_at(self, path: &Path) -> Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|cause| Error::Io { path: path.into(), cause })
    }

    fn promised_at(self, path: &Path) -> Result<T> {
        match self.as_ref().err().map(io::Error::kind) {
            Some(io::ErrorKind::NotFound) => Err(Error::damaged(path, "it is missing")),
            Some(io::ErrorKind::UnexpectedEof) => Err(Error::damaged(path, "it is cut short")),
            _ => self.at(path),
        }
    }
}
