//! A node's data directory: whose it is, and what to do when it is damaged.
//!
//! ```text
//! stamp      the cluster and seat that it belongs to
//! catalog    a cache of the directory's catalog; losing it is harmless
//! replica/   the log, the histories and their checkpoints
//! ```

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use hopwire_directory::Catalog;
use hopwire_model::{NodeId, StoreError, Topology};
use hopwire_store::{OpenError, Opened};
use serde::{Deserialize, Serialize};
use tracing::{error, warn};

use crate::config::{ClusterConfig, ClusterId};
use crate::{NodeError, frame};

const STAMP: &str = "stamp";
const CATALOG: &str = "catalog";
const REPLICA: &str = "replica";

#[derive(Debug, Serialize, Deserialize)]
struct Stamp {
    cluster: ClusterId,
    topology: Topology,
    node: NodeId,
}

/// Locked for as long as this exists.
pub struct DataDir {
    path: PathBuf,
    lock: File,
    stamp: Stamp,
    options: hopwire_store::Options,
}

/// Writes the disk of one founding member. Nothing else founds a cluster: a node that finds its
/// directory empty waits to be filled by its peers.
pub fn found(data_dir: &Path, config: &ClusterConfig, node: NodeId) -> Result<(), NodeError> {
    config.validate()?;
    config.node_named(&node.to_string())?;
    let directory = DataDir::lock(data_dir, config, node)?;
    if data_dir.join(STAMP).exists() || data_dir.join(REPLICA).exists() {
        return Err(NodeError::AlreadyFounded(data_dir.into()));
    }
    Ok(directory.open()?.log.write(&[hopwire_consensus::founding_log()])?)
}

impl DataDir {
    /// Creates the directory if it is missing, and changes nothing in it.
    pub fn lock(path: &Path, config: &ClusterConfig, node: NodeId) -> Result<Self, NodeError> {
        let unusable = |cause| NodeError::Directory { path: path.into(), cause };
        let made = DirBuilder::new().recursive(true).mode(0o700).create(path);
        let lock = made.and_then(|()| File::open(path)).map_err(unusable)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => NodeError::DirectoryInUse(path.into()),
            TryLockError::Error(cause) => unusable(cause),
        })?;
        let stamp = Stamp { cluster: config.cluster_id, topology: config.topology(), node };
        let options = hopwire_store::Options {
            receipt_retention: config.receipt_retention,
            ..Default::default()
        };
        let directory = Self { path: path.into(), lock, stamp, options };
        directory.is_stamped()?;
        Ok(directory)
    }

    /// Opens the log and the store. Damage is reported as [`StoreError::Damaged`].
    pub fn open(&self) -> Result<Opened, NodeError> {
        if !self.is_stamped()? {
            if self.path.join(REPLICA).exists() {
                error!("no readable stamp says whose data this is; setting it aside");
                self.quarantine()?;
            }
            self.write_stamp().map_err(|cause| self.unusable(cause))?;
        }
        let opened = hopwire_store::open(&self.path.join(REPLICA), self.options.clone());
        let opened = opened.map_err(|error| match error {
            OpenError::InUse(_) => NodeError::DirectoryInUse(self.path.clone()),
            OpenError::Damaged(reason) => StoreError::Damaged(reason).into(),
            OpenError::Failed(reason) => StoreError::Failed(reason).into(),
            OpenError::OtherVersion(reason) => StoreError::OtherVersion(reason).into(),
        })?;
        self.lock.sync_all().map_err(|cause| self.unusable(cause))?;
        Ok(opened)
    }

    /// Sets damaged data aside and leaves an empty disk. The store must be closed.
    pub fn quarantine(&self) -> Result<(), NodeError> {
        hopwire_store::quarantine(&self.path.join(REPLICA)).map_err(|cause| self.unusable(cause))
    }

    pub fn catalog_cache(&self) -> CatalogCache {
        CatalogCache(self.path.join(CATALOG))
    }

    /// False if the stamp is missing or damaged, and an error if it is another's.
    fn is_stamped(&self) -> Result<bool, NodeError> {
        let bytes = match fs::read(self.path.join(STAMP)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
            read => read.map_err(|cause| self.unusable(cause))?,
        };
        let Ok(found) = frame::decode::<Stamp>(&bytes) else { return Ok(false) };
        let path = self.path.clone();
        if found.cluster != self.stamp.cluster {
            Err(NodeError::OtherCluster { path, owner: found.cluster })
        } else if found.node != self.stamp.node {
            Err(NodeError::OtherSeat { path, owner: found.node })
        } else if found.topology != self.stamp.topology {
            Err(NodeError::OtherTopology(path))
        } else {
            Ok(true)
        }
    }

    fn write_stamp(&self) -> io::Result<()> {
        let mut file = File::create(self.path.join(STAMP))?;
        file.write_all(&frame::encode(&self.stamp)?)?;
        file.sync_all()?;
        // What is left of another cluster's catalog must not be taken for this one's.
        let _ = fs::remove_file(self.path.join(CATALOG));
        self.lock.sync_all()
    }

    fn unusable(&self, cause: io::Error) -> NodeError {
        NodeError::Directory { path: self.path.clone(), cause }
    }
}

/// Lets a restarted node find replaced machines, and replay its log, before the directory answers.
pub struct CatalogCache(PathBuf);

impl CatalogCache {
    pub fn load(&self) -> Option<Catalog> {
        frame::decode(&fs::read(&self.0).ok()?).ok()
    }

    /// Not synced: a torn file fails its checksum and is ignored.
    pub fn save(&self, catalog: &Catalog) {
        let saved = frame::encode(catalog).map_err(io::Error::from);
        if let Err(error) = saved.and_then(|bytes| fs::write(&self.0, bytes)) {
            warn!(%error, "cannot cache the catalog; carrying on without");
        }
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::{Placement, SavedLog};

    use super::*;
    use crate::config::tests::example;

    const SEAT: NodeId = NodeId(4);

    fn founded() -> (tempfile::TempDir, ClusterConfig) {
        let (folder, config) = (tempfile::tempdir().unwrap(), example());
        found(folder.path(), &config, SEAT).unwrap();
        (folder, config)
    }

    #[test]
    fn only_founding_makes_a_founding_disk_and_only_once() {
        let (folder, config) = founded();
        let log = |path: &Path| DataDir::lock(path, &config, SEAT)?.open().map(|o| o.saved_log);
        assert_ne!(log(folder.path()).unwrap(), SavedLog::default());
        assert_eq!(log(&folder.path().join("missing")).unwrap(), SavedLog::default());
        assert!(matches!(found(folder.path(), &config, SEAT), Err(NodeError::AlreadyFounded(_))));
    }

    #[test]
    fn a_directory_serves_one_seat_of_one_cluster_in_one_process() {
        let (folder, config) = founded();
        let lock = |config: &ClusterConfig, node| DataDir::lock(folder.path(), config, node);
        let homed = ClusterConfig { placement: Placement::Homed, ..config.clone() };
        assert!(matches!(lock(&config, NodeId(5)), Err(NodeError::OtherSeat { owner: SEAT, .. })));
        assert!(matches!(lock(&example(), SEAT), Err(NodeError::OtherCluster { .. })));
        assert!(matches!(lock(&homed, SEAT), Err(NodeError::OtherTopology(_))));
        let _held = lock(&config, SEAT).unwrap();
        assert!(matches!(lock(&config, SEAT), Err(NodeError::DirectoryInUse(_))));
    }

    #[test]
    fn data_in_another_format_stops_the_node_and_is_left_alone() {
        let (folder, config) = founded();
        let manifest = folder.path().join("replica/data/manifest");
        let first_format = frame::encode(&(1_u32, "whatever it held")).unwrap();
        fs::write(&manifest, &first_format).unwrap();
        let opened = DataDir::lock(folder.path(), &config, SEAT).unwrap().open();
        assert!(matches!(opened, Err(NodeError::Store(StoreError::OtherVersion(_)))));
        assert_eq!(fs::read(manifest).unwrap(), first_format);
    }

    #[test]
    fn data_under_a_damaged_stamp_is_set_aside() {
        let (folder, config) = founded();
        fs::write(folder.path().join(STAMP), "garbage").unwrap();
        let directory = DataDir::lock(folder.path(), &config, SEAT).unwrap();
        assert_eq!(directory.open().unwrap().saved_log, SavedLog::default());
    }
}
