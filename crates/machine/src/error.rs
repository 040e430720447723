use std::io;
use std::path::PathBuf;

use hopwire_directory::SPOKEN;
use hopwire_model::StoreError;

use crate::config::{ClusterId, ConfigError};
use crate::tls::KeyError;

/// Why a node did not start, or stopped.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Keys(#[from] KeyError),
    #[error("--gone {0} names no other node of this cluster; `hopwire status` lists them")]
    NotAnotherNode(String),
    #[error("{0} is already in use; stop what listens there, or give this node another port")]
    PortInUse(String),
    #[error("cannot listen on {address} ({cause}); it must be an address of this machine")]
    Listen { address: String, cause: io::Error },
    #[error("{0} is in use by another node; give each node a data directory of its own")]
    DirectoryInUse(PathBuf),
    #[error("{path} belongs to node {owner}; start that node on it, or choose another directory")]
    OtherNode { path: PathBuf, owner: String },
    #[error("{path} belongs to another cluster ({owner}); choose another directory")]
    OtherCluster { path: PathBuf, owner: ClusterId },
    #[error(
        "{0} was written with other nodes, regions, `controllers`, `placement`, `dated_id_window` \
         or `founding_protocol`; they are fixed when a cluster is founded, so change the \
         configuration back"
    )]
    OtherPlacement(PathBuf),
    #[error(
        "{path} was written by an earlier version of Hopwire{format}, and has been left as it is; \
         stop that cluster, and make a new one from all its folders with `hopwire restore --disks`"
    )]
    EarlierFormat { path: PathBuf, format: String },
    #[error(
        "this cluster requires protocol {0}, and this build speaks only {SPOKEN}; a finished upgrade \
         cannot be taken back, so start this node with the newer build; its data is unharmed"
    )]
    BuildTooOld(u32),
    #[error(
        "this node's data is at protocol {0}, and this build speaks only {SPOKEN}; upgrade by one \
         protocol at a time, with `hopwire upgrade finish` after each; its data is unharmed"
    )]
    BuildTooNew(u32),
    #[error("{0} already holds a node's data; found a new cluster in an empty directory")]
    AlreadyFounded(PathBuf),
    #[error("the file `catalog` beside cluster.toml is lost or damaged; run `hopwire join` again")]
    NoCatalog,
    #[error(
        "cannot write to {path} ({cause}); give --notes a folder that is not on this node's disk"
    )]
    Notes { path: PathBuf, cause: io::Error },
    #[error(
        "cannot use {path} ({cause}), so this node could not tell a restart from a reboot; give --boot-notes a folder that only its user can write to"
    )]
    BootNotes { path: PathBuf, cause: io::Error },
    #[error("cannot use {path} ({cause}); check its permissions and the disk's free space")]
    Directory { path: PathBuf, cause: io::Error },
    #[error(
        "{0} was moved, unmounted or mounted over while this node ran, and has all that the node saved; put it back, or start the node where it is now"
    )]
    DirectoryMoved(PathBuf),
    #[error(
        "{path} was copied or moved while this node ran, and lacks what the node then saved in {original}, which a mount may now hide; start it there, and keep this copy until `hopwire status` shows no damage. Or delete data/run here, and start it as an old disk: that loses nothing if no other node's directory was moved, or if nothing was acknowledged since the copying began"
    )]
    OutlivedCopy { path: PathBuf, original: String },
    #[error("cannot set up the archive ({0}); check its `url`, and the AWS_ variables")]
    Archive(io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the operating system refused a thread, timer or signal ({0}); check its limits")]
    System(#[from] io::Error),
}

impl NodeError {
    /// Whether it would pass if the disk had more room.
    pub fn is_lack_of_room(&self) -> bool {
        match self {
            Self::Store(error) => matches!(error, StoreError::Full(_)),
            Self::Directory { cause, .. } => hopwire_storage::is_lack_of_room(cause),
            _ => false,
        }
    }
}
