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
