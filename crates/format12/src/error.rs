use std::io;
use std::path::{Path, PathBuf};

use hopwire_backup::ClusterId;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read {path} ({cause})")]
    Io { path: PathBuf, cause: io::Error },
    #[error(
        "{0} holds no node's data; give a node's data directory, or a folder of `dev` or `init`"
    )]
    NoDisks(PathBuf),
    #[error("{0} is in use; stop the node that runs there")]
    InUse(PathBuf),
    #[error(
        "{path} is damaged or incomplete: {reason}; leave that node's folder out, or add --salvage \
         to use what is sound in it"
    )]
    Damaged { path: PathBuf, reason: String },
    #[error("{path} is in format {found}, and this release reads formats 12 and 16")]
    OtherFormat { path: PathBuf, found: u32 },
    #[error("{path} is of cluster {found}, but {first} is of cluster {expected}; give only one's")]
    OtherCluster { path: PathBuf, found: ClusterId, first: PathBuf, expected: ClusterId },
    #[error(
        "{one} and {other} hold different histories of one group, which once went on from old \
         disks; leave out the folders of the history that you do not want"
    )]
    Forked { one: PathBuf, other: PathBuf },
}

impl Error {
    pub(crate) fn damaged(path: &Path, reason: impl ToString) -> Self {
        Self::Damaged { path: path.into(), reason: reason.to_string() }
    }
}

pub(crate) trait At<T> {
    /// For a file that must be there, so that its absence is damage.
    fn at(self, path: &Path) -> Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T> {
        const EIO: i32 = 5;
        self.map_err(|cause| match cause.kind() {
            io::ErrorKind::NotFound => Error::damaged(path, "it is missing"),
            io::ErrorKind::UnexpectedEof => Error::damaged(path, "it is cut short"),
            _ if cause.raw_os_error() == Some(EIO) => Error::damaged(path, cause),
            _ => Error::Io { path: path.into(), cause },
        })
    }
}

/// Keeps damage in `found`, for a caller that can go on without the value.
pub(crate) fn unless_damaged<T>(result: Result<T>, found: &mut Vec<Error>) -> Result<Option<T>> {
    match result {
        Err(damage @ Error::Damaged { .. }) => {
            found.push(damage);
            Ok(None)
        }
        result => result.map(Some),
    }
}
