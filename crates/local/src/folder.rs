//! The folder in which a cluster is founded.
//!
//! ```text
//! cluster.toml     the configuration, with the key that nodes share
//! operator.token   the operator's token
//! tls/             the authority, and each node's certificate and key
//! nodes/NAME/      each node's disk
//! logs/NAME.log    each node's log, when the cluster runs on this machine
//! catalog          what the nodes that were added later start from
//! barred.json      the URLs of revoked and retired machines, once a command has learnt of any
//! dev.json         where those nodes are
//! dev.sock         where to ask for another
//! ```

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use hopwire_machine::config::{ArchiveUrl, ClusterConfig};
use hopwire_machine::tls::{self, KeyFolder};
use hopwire_storage::fs::{FileSystem, OsFileSystem};

use crate::LocalError;

#[derive(Clone, Debug)]
pub struct ClusterFolder(PathBuf);

impl ClusterFolder {
    pub fn new(path: &Path) -> Result<Self, LocalError> {
        std::path::absolute(path).map(Self).map_err(LocalError::file(path))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn config_path(&self) -> PathBuf {
        self.0.join("cluster.toml")
    }

    pub fn keys(&self) -> KeyFolder {
        KeyFolder::beside(&self.config_path())
    }

    pub fn token_path(&self) -> PathBuf {
        self.0.join("operator.token")
    }

    pub fn manifest_path(&self) -> PathBuf {
        self.0.join("dev.json")
    }

    pub(crate) fn barred_path(&self) -> PathBuf {
        self.0.join("barred.json")
    }

    pub fn disks_path(&self) -> PathBuf {
        self.0.join("nodes")
    }

    pub fn data_dir(&self, name: &str) -> PathBuf {
        self.disks_path().join(name)
    }

    pub fn log_path(&self, name: &str) -> PathBuf {
        self.0.join("logs").join(format!("{name}.log"))
    }

    /// The configuration, if a cluster has been founded here.
    pub fn config(&self) -> Result<Option<ClusterConfig>, LocalError> {
        let path = self.config_path();
        Ok(path.exists().then(|| ClusterConfig::load(&path)).transpose()?)
    }

    pub fn token(&self) -> Result<String, LocalError> {
        let path = self.token_path();
        let text = fs::read_to_string(&path).map_err(LocalError::file(&path))?;
        Ok(hopwire_model::text::trimmed(&text).to_owned())
    }

    /// Writes the keys and every node's founding disk. It never overwrites another cluster's.
    pub fn found(&self, config: &mut ClusterConfig, token: &str) -> Result<(), LocalError> {
        self.begin_founding(config)?;
        for node in &config.nodes {
            hopwire_machine::found(&self.data_dir(&node.name), config, node.id)?;
        }
        self.finish_founding(config, token)
    }

    /// Writes the keys, and makes the folder for the disks.
    pub fn begin_founding(&self, config: &mut ClusterConfig) -> Result<(), LocalError> {
        config.validate()?;
        self.check_is_free()?;
        self.certify_nodes(config)?;
        create_private_dir(&self.disks_path())
    }

    pub fn check_is_free(&self) -> Result<(), LocalError> {
        let parts = [self.disks_path(), self.config_path(), self.token_path()];
        let is_free = !parts.iter().any(|path| path.exists());
        is_free.then_some(()).ok_or_else(|| LocalError::AlreadyFounded(self.0.clone()))
    }

    /// Once every disk is written.
    pub fn finish_founding(&self, config: &ClusterConfig, token: &str) -> Result<(), LocalError> {
        write_privately(&self.token_path(), format!("{token}\n").as_bytes())?;
        self.create_archive(config);
        if let Some(folder) = self.personal_folder(config).filter(|_| crate::is_local(config)) {
            drop(create_private_dir(&folder));
        }
        // Last, because it is what marks the folder as founded.
        Ok(config.save(&self.config_path())?)
    }

    /// Only for nodes on this machine, since the path may lead elsewhere on others. A cluster runs
    /// without the folder, and its status says what is missing.
    pub(crate) fn create_archive(&self, config: &ClusterConfig) {
        if let Some(folder) = self.archive_folder(config).filter(|_| crate::is_local(config)) {
            drop(create_private_dir(&folder));
        }
    }

    /// Where the nodes put their history, if the archive is a folder. They never make it.
    pub fn archive_folder(&self, config: &ClusterConfig) -> Option<PathBuf> {
        let ArchiveUrl::Folder(folder) = &config.archive.as_ref()?.url else { return None };
        Some(self.0.join(folder).join(config.cluster_id.to_string()))
    }

    /// Where the nodes keep personal data, if that is a folder. They never make it.
    pub fn personal_folder(&self, config: &ClusterConfig) -> Option<PathBuf> {
        config.personal.as_ref()?.folder(&self.0)
    }

    /// Gives every node a key and a fresh certificate, if the cluster uses TLS.
    pub(crate) fn certify_nodes(&self, config: &mut ClusterConfig) -> Result<(), LocalError> {
        if config.uses_tls() {
            tls::certify_all(&self.keys(), config)?;
        }
        Ok(())
    }

    /// Claims the folder for as long as the returned file is open.
    pub(crate) fn lock(&self) -> Result<File, LocalError> {
        create_private_dir(&self.0.join("logs"))?;
        let path = self.0.join("dev.lock");
        let file = File::create(&path).map_err(LocalError::file(&path))?;
        match file.try_lock() {
            Ok(()) => Ok(file),
            Err(TryLockError::WouldBlock) => Err(LocalError::AlreadyRunning(self.0.clone())),
            Err(TryLockError::Error(cause)) => Err(LocalError::File { path, cause }),
        }
    }
}

/// It syncs each folder that gains another.
fn create_private_dir(path: &Path) -> Result<(), LocalError> {
    OsFileSystem.create_dir(path).map_err(LocalError::file(path))
}

/// Replaces a file atomically with one that only its owner can read.
pub(crate) fn write_privately(path: &Path, bytes: &[u8]) -> Result<(), LocalError> {
    let write = || -> io::Result<()> {
        let mut draft = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
        draft.write_all(bytes)?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
    };
    write().map_err(LocalError::file(path))
}
