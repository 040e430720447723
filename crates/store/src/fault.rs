//! Tells a disk that fails from data that is damaged. The first stops a replica; the second is
//! repaired.

use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::path::Path;

use hopwire_model::{Part, StoreError, StoreResult};
use rustix::io::Errno;

pub(crate) fn damaged(path: &Path, what: impl Display) -> StoreError {
    StoreError::damaged(Part::Other, format!("{}: {what}", path.display()))
}

/// Says which part to repair, if the error is damage.
pub(crate) trait Within {
    fn within(self, part: Part) -> Self;
}

impl<T> Within for StoreResult<T> {
    fn within(mut self, part: Part) -> Self {
        if let Err(StoreError::Damaged(damage)) = &mut self {
            damage.part = part;
        }
        self
    }
}

/// Deletes a file, which damage may have deleted already.
pub(crate) fn delete(path: &Path) -> StoreResult<()> {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.at(path),
    }
}

/// Sorts the result of a sync. Room would not help one that has failed: Linux takes the pages that
/// it could not write for clean.
pub(crate) fn synced(result: io::Result<()>, path: &Path) -> StoreResult<()> {
    result.at(path).map_err(|error| match error {
        StoreError::Full(what) => StoreError::Failed(what),
        other => other,
    })
}

/// Names the file that an error came from, and sorts the error.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> StoreResult<T>;

    /// For a read of what can be repaired without risk. A sector that the disk refuses is damage
    /// too: the scrubber would otherwise stop the node there at every start.
    fn read_from(self, path: &Path) -> StoreResult<T>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> StoreResult<T> {
        self.map_err(|error| match error.kind() {
            // Nothing is looked for unless something checksummed says that it is there.
            ErrorKind::NotFound | ErrorKind::UnexpectedEof | ErrorKind::InvalidData => {
                damaged(path, error)
            }
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => {
                StoreError::Full(format!("{}: {error}", path.display()))
            }
            _ => StoreError::Failed(format!("{}: {error}", path.display())),
        })
    }

    fn read_from(self, path: &Path) -> StoreResult<T> {
        match self {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
                Err(damaged(path, error))
            }
            other => other.at(path),
        }
    }
}

impl<T> At<T> for lsm_tree::Result<T> {
    fn at(self, path: &Path) -> StoreResult<T> {
        self.or_else(|error| match error {
            lsm_tree::Error::Io(error) => Err(error).at(path),
            other => Err(damaged(path, other)),
        })
    }

    fn read_from(self, path: &Path) -> StoreResult<T> {
        match self {
            Err(lsm_tree::Error::Io(error)) => Err(error).read_from(path),
            other => other.at(path),
        }
    }
}
