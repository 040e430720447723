use std::io;
use std::path::{Path, PathBuf};

use hopwire_backup::{ClusterId, Hash, Id};
use hopwire_machine::NodeError;
use hopwire_model::{PublicId, StoreError};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Backup(#[from] hopwire_backup::Error),
    #[error("cannot run a transaction above the cut again ({0}); give an earlier cut with --at")]
    Replay(#[from] hopwire_audit::Error),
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
         no cut is complete; add the folder of a node that had a replica of it with --disks, or a \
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
    #[error("{0} cannot be read without the old cluster.toml; put that beside the node's folder")]
    NoConfig(PathBuf),
    #[error(
        "{path} needs history from the archive ({cause}); put the old cluster.toml beside the \
         node's folder, and see that the archive that it names can be read from here"
    )]
    NoArchive { path: PathBuf, cause: String },
    #[error(
        "{path} needs history from the archive ({cause}) to show that it is of the backup's past; bring \
         the archive back, or restore from the backup alone, or give --salvage if the disks were never \
         put back to a snapshot"
    )]
    UnseenSeam { path: PathBuf, cause: String },
    #[error(
        "{path} is too damaged even for a salvage: {reason}; leave that node's folder out, and give \
         another replica's or a backup"
    )]
    BeyondSalvage { path: PathBuf, reason: String },
    #[error("cannot read {path}: {cause}")]
    Unreadable { path: PathBuf, cause: String },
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
    #[error(
        "the sources ({0}) are of different pasts of one cluster: each has a change to tokens, programs \
         or settings that another lacks; give only the sources of the past that you keep, or give \
         --salvage and repeat the other's changes"
    )]
    ForkedCatalogs(String),
    #[error("{dir} overlaps the source {given}, which a restore never changes; choose another")]
    OverlapsSource { dir: PathBuf, given: PathBuf },
    #[error("another restore is writing to {0}; stop it, or choose another folder")]
    AlreadyRestoring(PathBuf),
    #[error(
        "{0} has nothing that was prepared from this cluster's backup, at or below the cut; give \
         the archive that `hopwire prepare` was given, or restore without --prepared"
    )]
    NotPrepared(String),
    #[error(
        "what was prepared in {archive} cannot be used: {why}; restore without --prepared, or run \
         `hopwire prepare --afresh`"
    )]
    UnusableBase { archive: String, why: String },
    #[error(
        "another run began afresh in {0} meanwhile, so this one's work is not used; run it again"
    )]
    Overtaken(String),
    #[error(
        "the archive failed ({0}); try again, or if it has lost a file, restore without --prepared \
         or run `hopwire prepare --afresh`"
    )]
    Archive(String),
    #[error("cannot write a temporary file ({0}); free space, or set TMPDIR to a larger disk")]
    Scratch(String),
    #[error(
        "{0} was moved or deleted while the restore ran; restore again, and leave its folder alone"
    )]
    Disturbed(PathBuf),
    #[error("interrupted; nothing was made")]
    Interrupted,
    #[error("cannot write {path} ({cause})")]
    Write { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Folder(#[from] hopwire_local::LocalError),
    #[error(transparent)]
    Placement(#[from] hopwire_model::PlacementError),
    #[error("cannot write the new cluster ({0}); free space, or choose another folder")]
    NewDisk(String),
}

/// Their own advice is for a node that is to be started again.
impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        Self::NewDisk(match error {
            StoreError::Failed(what) | StoreError::Full(what) => what,
            StoreError::Unavailable(cause) => return Self::Archive(cause),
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
    /// The usual advice on damage is to salvage.
    pub fn in_a_salvage(self) -> Self {
        match self {
            Self::Disks(hopwire_format12::Error::Damaged { path, reason }) => {
                Self::BeyondSalvage { path, reason }
            }
            other => other,
        }
    }

    pub(crate) fn is_damage(&self) -> bool {
        matches!(self, Self::Disks(hopwire_format12::Error::Damaged { .. }))
    }

    /// For an error of the server's that a source has caused.
    pub(crate) fn reading<E: Into<NodeError>>(path: &Path) -> impl FnOnce(E) -> Self {
        move |error| match (path.to_owned(), error.into()) {
            (path, NodeError::DirectoryInUse(_)) => hopwire_format12::Error::InUse(path).into(),
            (path, NodeError::Store(StoreError::Damaged(damage))) => {
                hopwire_format12::Error::Damaged { path, reason: damage.what }.into()
            }
            (path, NodeError::Store(StoreError::Unavailable(cause))) => {
                Self::NoArchive { path, cause }
            }
            (
                path,
                NodeError::Store(StoreError::Failed(cause) | StoreError::OtherVersion(cause)),
            ) => Self::Unreadable { path, cause },
            (path, other) => Self::Unreadable { path, cause: other.to_string() },
        }
    }

    pub(crate) fn writing(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Write { path: path.into(), cause }
    }
}
