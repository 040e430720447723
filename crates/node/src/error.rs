use std::io;
use std::path::PathBuf;

use hopwire_model::{NodeId, StoreError};

use crate::config::{ClusterId, ConfigError};
use crate::tls::KeyError;

/// Why a node did not start, or stopped.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Keys(#[from] KeyError),
    #[error("{0} is already in use; stop what listens there, or give this node another port")]
    PortInUse(String),
    #[error("cannot listen on {address} ({cause}); it must be an address of this machine")]
    Listen { address: String, cause: io::Error },
    #[error("{0} is in use by another node; give each node a data directory of its own")]
    DirectoryInUse(PathBuf),
    #[error("{path} belongs to node {owner}; start that node on it, or choose another directory")]
    OtherSeat { path: PathBuf, owner: NodeId },
    #[error(
        "{0} belongs to another node or cluster, and has been left as it is; put this node's own \
         files back, or start it with an empty directory"
    )]
    OtherOwner(PathBuf),
    #[error("{path} belongs to another cluster ({owner}); choose another directory")]
    OtherCluster { path: PathBuf, owner: ClusterId },
    #[error(
        "{0} was written with other `controllers` or `placement`; they are fixed when a cluster \
         is founded, so change the configuration back"
    )]
    OtherTopology(PathBuf),
    #[error("{0} already holds a replica; found a new cluster in an empty directory")]
    AlreadyFounded(PathBuf),
    #[error("cannot use {path} ({cause}); check its permissions and the disk's free space")]
    Directory { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(
        "the same damage comes back after each repair ({0}); keep this disk, and start the node \
         with an empty one while both its peers are ready"
    )]
    KeepsDamaging(String),
    #[error("the operating system refused a thread, timer or signal ({0}); check its limits")]
    System(io::Error),
}
