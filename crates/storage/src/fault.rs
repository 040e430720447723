//! Tells a disk that fails from data that is damaged. The first stops a replica; the second is
//! repaired.

use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::path::Path;

use hopwire_model::encoding::{FORMAT, decode};
use hopwire_model::{Part, StoreError, StoreResult};

use crate::room::is_lack_of_room;
use crate::sectors::is_refusal;

pub(crate) fn damaged(path: &Path, what: impl Display) -> StoreError {
    StoreError::damaged(Part::Other, format!("{}: {what}", path.display()))
}

pub(crate) fn unwritable(path: &Path, error: &io::Error) -> StoreError {
    let what = format!("{}: {error}", path.display());
    if is_lack_of_room(error) { StoreError::Full(what) } else { StoreError::Failed(what) }
}

/// For an intact `body` that begins with its format. Another version's data is not damaged, and must not
/// be repaired as if it were.
pub(crate) fn check_format(body: &[u8], path: &Path) -> StoreResult<()> {
    let Some(format) = decode::<u32>(body).ok().filter(|&format| format != FORMAT) else {
        return Ok(());
    };
    let path = path.display();
    Err(StoreError::OtherVersion(format!(
        "{path} is in format {format}, and this version reads {FORMAT}"
    )))
}

/// Names the file that an error came from, and sorts the error.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> StoreResult<T>;

    /// For a sync. Even one that failed for lack of room has lost what it was to write.
    fn synced(self, path: &Path) -> StoreResult<T>;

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
            _ => unwritable(path, &error),
        })
    }

    fn synced(self, path: &Path) -> StoreResult<T> {
        self.map_err(|error| StoreError::Failed(format!("{}: {error}", path.display())))
    }

    fn read_from(self, path: &Path) -> StoreResult<T> {
        match self {
            Err(error) if is_refusal(&error) => Err(damaged(path, error)),
            other => other.at(path),
        }
    }
}
