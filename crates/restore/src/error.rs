use std::io;
use std::path::{Path, PathBuf};

use hopwire_backup::{ClusterId, Hash, Id};
use hopwire_model::{PublicId, StoreError};
use hopwire_node::NodeError;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Backup(#[from] hopwire_backup::Error),
    #[error(transparent)]
    Disks(#[from] hopwire_format12::Error),
    #[error(
        "{disk} is of cluster {found}, but the backup {backup} is of cluster {expected}; give only one's"
    )]
    OtherCluster { disk: PathBuf, found: ClusterId, backup: PathBuf, expected: ClusterId },
    #[error("{0} has entries in an encoding that this release cannot read; use a later one")]
    OtherEncoding(PathBuf),
    #[error(
        "the sources ({sources}) are incomplete: nothing of controller {controller} is in them, so \
         no cut is complete; add one of the folders c{controller}-a, -b and -c with --disks, or a \
         backup with --from"
    )]
    NoCut { controller: u16, sources: String },
    #[error(
        "the sources ({0}) are incomplete: none has the programs and tokens; add a folder of the \
         directory with --disks, or a backup with --from"
    )]
    NoCatalog(String),
    #[error(
        "the sources are complete only up to {latest}; give that or an earlier cut, or no --at"
    )]
    AboveLatest { latest: PublicId },
    #[error("--at: {0}")]
    OtherPast(#[from] hopwire_model::AbandonedHistory),
    #[error(
        "transaction {id} ran version {hash} of a program, which no source has; give that module \
         with --module, or an earlier cut with --at"
    )]
    ModuleMissing { id: Id, hash: Hash },
    #[error("the module {hash} cannot be loaded: {reason}")]
    InvalidModule { hash: Hash, reason: String },
    #[error("{path} is damaged: transaction {id} is intact, but makes no sense")]
    Malformed { path: PathBuf, id: Id },
    #[error(
        "the sources disagree on the history of {object}, at {id}, so they are of different pasts \
         of one cluster; restore from the backup alone, or from the disks alone"
    )]
    BrokenChain { object: String, id: Id },
    #[error("{dir} overlaps the source {given}, which a restore never changes; choose another")]
    OverlapsSource { dir: PathBuf, given: PathBuf },
    #[error("another restore is writing to {0}; stop it, or choose another folder")]
    AlreadyRestoring(PathBuf),
    #[error("interrupted; nothing was made")]
    Interrupted,
    #[error("cannot write {path} ({cause})")]
    Write { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Folder(#[from] hopwire_local::LocalError),
    #[error("cannot write the new cluster ({0}); free space, or choose another folder")]
    NewDisk(String),
}

/// Their own advice is for a node that is to be started again.
impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        Self::NewDisk(match error {
            StoreError::Failed(what) | StoreError::Full(what) => what,
            other => other.to_string(),
        })
    }
}

impl From<NodeError> for Error {
    fn from(error: NodeError) -> Self {
        match error {
            NodeError::Store(error) => error.into(),
            other => Self::NewDisk(other.to_string()),
        }
    }
}

impl Error {
    pub(crate) fn writing(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Write { path: path.into(), cause }
    }
}
