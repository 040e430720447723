//! Data directories in which no node runs, as a restore reads and writes them.

use std::fmt::Display;
use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use hopwire_directory::{Catalog, Landmark, Program};
use hopwire_model::{Digest, GroupId};
use hopwire_storage::Owner;
use serde::de::DeserializeOwned;

use super::set_aside::SET_ASIDE;
use super::stamps::Stamp;
use super::{CATALOG, DATA, DataDir, LOG, catalog, group_of, landmark, origin, protocol};
use crate::config::{ClusterConfig, ClusterId};
use crate::{NodeError, frame};

/// No node can start in it for as long as this exists, and nothing here writes to it.
pub struct StoppedDir {
    path: PathBuf,
    stamp: Stamp,
    _lock: File,
}

/// One log, and the stores that go with it.
pub struct Copies {
    pub log: PathBuf,
    /// Where each store is, or would be under its [`hopwire_storage::folder_name`].
    pub folder: PathBuf,
    pub stores: Vec<GroupId>,
}

/// Says which small file of a data directory cannot be read. A node does without such a file, since its peers
/// make up for it. To a restore it may be the only record of something.
#[derive(Debug)]
pub struct Unsound(pub String);

/// `None` if there is no such file.
pub(super) fn read_file<T: DeserializeOwned>(dir: &Path, name: &str) -> Result<Option<T>, Unsound> {
    let unsound = |cause: &dyn Display| Unsound(format!("cannot read the file {name}: {cause}"));
    match fs::read(dir.join(name)) {
        Ok(bytes) => frame::decode(&bytes).map(Some).map_err(|cause| unsound(&cause)),
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
        Err(cause) => Err(unsound(&cause)),
    }
}

impl StoppedDir {
    /// `None` if it has no stamp of today's shape.
    pub fn lock(path: &Path) -> Result<Option<Self>, NodeError> {
        let unusable = |cause| NodeError::Directory { path: path.into(), cause };
        let lock = File::open(path).map_err(unusable)?;
        lock.try_lock_shared().map_err(|error| match error {
            TryLockError::WouldBlock => NodeError::DirectoryInUse(path.into()),
            TryLockError::Error(cause) => unusable(cause),
        })?;
        protocol::saved(path)?.map_or(Ok(()), protocol::check_not_outdated)?;
        Ok(Stamp::find(path)?.map(|stamp| Self { path: path.into(), stamp, _lock: lock }))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether its node has retired, or was vouched for in this very directory since this machine last started.
    pub fn is_its_nodes_last(&self) -> bool {
        DataDir::is_retired(&self.path) || origin::is_original(&self.path)
    }

    pub fn cluster(&self) -> ClusterId {
        self.stamp.cluster
    }

    pub fn node_name(&self) -> &str {
        &self.stamp.node
    }

    pub fn owner(&self) -> Owner {
        self.stamp.owner()
    }

    /// The cluster's configuration and its folder, if that is where `init` and `dev` put it, or right beside.
    pub fn config(&self) -> Option<(ClusterConfig, PathBuf)> {
        let read = |above: &Path| {
            let config = ClusterConfig::load(&above.join("cluster.toml")).ok()?;
            (config.cluster_id == self.stamp.cluster).then(|| (config, above.into()))
        };
        std::path::absolute(&self.path).ok()?.ancestors().skip(1).take(2).find_map(read)
    }

    /// It lacks the programs that lie beside it, which [`Self::program`] reads.
    pub fn catalog(&self) -> Result<Option<Catalog>, Unsound> {
        read_file(&self.path, CATALOG)
    }

    pub fn program(&self, hash: Digest) -> Result<Program, Unsound> {
        catalog::read_program(&self.path, hash)
    }

    pub fn landmark(&self) -> Result<Option<Landmark>, Unsound> {
        landmark::examine(&self.path)
    }

    /// Those that it ran, and then those that it has set aside.
    pub fn copies(&self) -> Vec<Copies> {
        let list =
            |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
        let describe = |folder: PathBuf| {
            let stores = list(&folder).filter(|it| it.extension().is_none());
            let stores = stores.filter_map(|it| group_of(&it)).collect();
            Copies { log: folder.join(LOG), stores, folder }
        };
        let aside = list(&self.path.join(SET_ASIDE)).filter(|it| it.is_dir());
        [self.path.join(DATA)].into_iter().chain(aside).map(describe).collect()
    }
}
