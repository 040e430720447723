//! Tells a disk that fails from data that is damaged. The first stops a replica; the second has
//! it repaired from its peers.

use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::path::Path;

use hopwire_model::{StoreError, StoreResult};

pub(crate) fn damaged(path: &Path, what: impl Display) -> StoreError {
    StoreError::Damaged(format!("{}: {what}", path.display()))
}

/// Names the file that an error came from, and sorts the error.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> StoreResult<T>;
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
}

impl<T> At<T> for lsm_tree::Result<T> {
    fn at(self, path: &Path) -> StoreResult<T> {
        self.or_else(|error| match error {
            lsm_tree::Error::Io(error) => Err(error).at(path),
            other => Err(damaged(path, other)),
        })
    }
}
