//! What can go wrong in founding or running a cluster.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;

use hopwire_machine::NodeError;
use hopwire_machine::config::{ArchiveUrl, ConfigError};
use hopwire_model::PlacementError;

use crate::Shape;

#[derive(Debug, thiserror::Error)]
pub enum LocalError {
    #[error("cannot use {path} ({cause})")]
    File { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Keys(#[from] hopwire_machine::tls::KeyError),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Placement(#[from] PlacementError),
    #[error(transparent)]
    Disk(#[from] NodeError),
    #[error("{0} already holds a cluster, or part of one; choose another folder")]
    AlreadyFounded(PathBuf),
    #[error("a cluster is already running in {0}; stop it, or choose another folder")]
    AlreadyRunning(PathBuf),
    #[error("no cluster is running in {0}; start `hopwire dev` there, and wait until it is ready")]
    NotRunning(PathBuf),
    #[error("cannot add a node: {0}")]
    NotAdded(String),
    #[error("{name} is running at {url}; stop it before replacing it")]
    StillRunning { name: String, url: String },
    #[error(
        "the directory is stopped, so it cannot admit a machine; mend it as `hopwire status` says, \
         which may be to start one of its nodes with `--gone {0}`, and then run this again"
    )]
    DirectoryStopped(String),
    #[error(transparent)]
    Token(#[from] hopwire_machine::joining::NotAToken),
    #[error("this cluster was founded with {0}; ask for the same, or choose another folder")]
    OtherShape(Shape),
    #[error("this cluster archives to {0}; to move that, copy it and then edit cluster.toml")]
    OtherArchive(ArchiveUrl),
    #[error("{0} was set up for other machines; start its nodes there with `hopwire node`")]
    NotLocal(PathBuf),
    #[error("this machine has too few free ports; stop other clusters, or use fewer nodes")]
    NoPorts,
    #[error("this cluster has no node named {0:?}")]
    UnknownNode(String),
    #[error("cannot control the process of {name} ({cause})")]
    Process { name: String, cause: io::Error },
    #[error("{name} stopped ({status}); its log, {log}, ends:\n{last_words}")]
    Exited { name: String, status: ExitStatus, log: PathBuf, last_words: String },
    #[error("{name} is not ready after {waited:?}; see {log}")]
    NotReady { name: String, waited: Duration, log: PathBuf },
    #[error(transparent)]
    Client(#[from] hopwire_client::Error),
}

impl LocalError {
    pub(crate) fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File { path: path.into(), cause }
    }

    pub(crate) fn process(name: &str) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Process { name: name.into(), cause }
    }
}
