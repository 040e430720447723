//! A node's data directory: whose it is, and what is in it.
//!
//! ```text
//! stamp              the cluster and node that it belongs to, and its format
//! stamp-HEX          the same again, in the name of an empty file, where no bit can flip unseen
//! catalog            a cache of the directory's catalog
//! certificate        the latest that it was given; losing it is harmless
//! retired            an empty file: its replicas have been deleted, and it must never run again
//! data/
//!   log/             the write-ahead log of all its replicas
//!   directory/       one replica's history and checkpoint
//!   controller-N/    and so on
//! damaged-N/         a former `data`, set aside because nothing said whose it was
//! ```

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hopwire_directory::{Catalog, CatalogVersion};
use hopwire_model::encoding::FORMAT;
use hopwire_model::{CONTROLLERS_MAX, ControllerId, Digest, GroupId, NodeId, SavedLog, StoreError};
use hopwire_node::Found;
use hopwire_storage::fs::OsFileSystem;
use hopwire_storage::{Wal, WalOptions};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tracing::{error, warn};

use crate::config::{ClusterConfig, ClusterId, write_privately};
use crate::tls::Chain;
use crate::{NodeError, frame};

const STAMP: &str = "stamp";
const SPARE_STAMP: &str = "stamp-";
const CATALOG: &str = "catalog";
const CERTIFICATE: &str = "certificate";
const RETIRED: &str = "retired";
const DATA: &str = "data";
const DELETIONS_MAX: u32 = 10;

/// Its shape must never change, or another version would take it for damage.
#[derive(Debug, Serialize, Deserialize)]
struct Stamp {
    /// Of all that is in the directory. The log does not say, and an idle replica has no manifest.
    format: u32,
    cluster: ClusterId,
    /// Of the map that the cluster was founded with.
    placement: Digest,
    node: String,
}

/// Locked for as long as this exists.
pub struct DataDir {
    path: PathBuf,
    lock: File,
    stamp: Stamp,
    /// The last catalog that this process has saved.
    cached: Mutex<Option<CatalogVersion>>,
}

/// Writes the disk of one founding member. Nothing else founds a cluster: a node that finds its
/// directory empty waits to be filled by its peers.
pub fn found(data_dir: &Path, config: &ClusterConfig, node: NodeId) -> Result<(), NodeError> {
    config.validate()?;
    let directory = DataDir::lock(data_dir, config, node)?;
    if data_dir.join(STAMP).exists() || data_dir.join(DATA).exists() {
        return Err(NodeError::AlreadyFounded(data_dir.into()));
    }
    let placement = config.placement();
    let founding =
        |group| (group, hopwire_consensus::founding_log(placement.replicas(group).into()));
    let writes = placement.groups_on(node).map(founding);
    directory.open_log()?.0.write(&Vec::from_iter(writes))?;
    directory.cache_catalog(&Catalog::new(placement.into()));
    Ok(())
}

impl DataDir {
    pub fn is_retired(path: &Path) -> bool {
        path.join(RETIRED).exists()
    }

    /// Creates the directory if it is missing, and changes nothing in it.
    pub fn lock(path: &Path, config: &ClusterConfig, node: NodeId) -> Result<Self, NodeError> {
        let unusable = |cause| NodeError::Directory { path: path.into(), cause };
        let made = DirBuilder::new().recursive(true).mode(0o700).create(path);
        let lock = made.and_then(|()| File::open(path)).map_err(unusable)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => NodeError::DirectoryInUse(path.into()),
            TryLockError::Error(cause) => unusable(cause),
        })?;
        // A retired node's name may be given to another.
        let node = match (config.name(node), usize::from(node.0) < config.nodes.len()) {
            (name, true) => name.into(),
            (name, false) => format!("{name} (id {})", node.0),
        };
        let placement = config.placement_digest();
        let stamp = Stamp { format: FORMAT, cluster: config.cluster_id, placement, node };
        let directory = Self { path: path.into(), lock, stamp, cached: Mutex::default() };
        directory.count_stamps()?;
        Ok(directory)
    }

    /// Stamps the directory if it is new. A group that has written nothing is not among the logs.
    pub fn open_log(&self) -> Result<(Wal, BTreeMap<GroupId, SavedLog>), NodeError> {
        let unusable = |cause| self.unusable(cause);
        if self.mend_stamps()? == 0 {
            self.set_data_aside().map_err(unusable)?;
            // What is left of another cluster's catalog must not be taken for this one's.
            let _ = fs::remove_file(self.path.join(CATALOG));
            self.write_stamps().map_err(unusable)?;
        }
        let folder = self.path.join(DATA).join("log");
        Ok(Wal::open(Arc::new(OsFileSystem), &folder, WalOptions::new(rand::random()))?)
    }

    /// Where the store of this group's replica is.
    pub fn replica(&self, group: GroupId) -> PathBuf {
        self.path.join(DATA).join(hopwire_storage::folder_name(group))
    }

    /// Every group of which anything is here.
    pub fn find_replicas(
        &self,
        logs: &BTreeMap<GroupId, SavedLog>,
    ) -> Result<BTreeMap<GroupId, Found>, NodeError> {
        let entries = fs::read_dir(self.path.join(DATA)).map_err(|cause| self.unusable(cause))?;
        let group = |entry: fs::DirEntry| match entry.path().file_stem()?.to_str()? {
            "directory" => Some(GroupId::Directory),
            name => {
                let id = name.strip_prefix("controller-")?.parse().ok();
                id.filter(|&id| id < CONTROLLERS_MAX).map(|id| ControllerId(id).into())
            }
        };
        let stores = entries.flatten().filter_map(group).map(|group| (group, Found::FilesAlone));
        Ok(stores.chain(logs.iter().map(|(&group, log)| (group, Found::of(log)))).collect())
    }

    /// Lets a restarted node find replaced machines, and replay its log, before the directory answers.
    pub fn cached_catalog(&self) -> Option<Catalog> {
        frame::decode(&fs::read(self.path.join(CATALOG)).ok()?).ok()
    }

    /// Returns whether this or a later one is now safe on the disk.
    pub fn cache_catalog(&self, catalog: &Catalog) -> bool {
        let (mut cached, version) = (self.cached.lock(), Some(catalog.version()));
        if *cached < version && self.cache(CATALOG, catalog) {
            *cached = version;
        }
        *cached >= version
    }

    pub fn cached_certificate(&self) -> Option<Chain> {
        let chain: Vec<Vec<u8>> =
            frame::decode(&fs::read(self.path.join(CERTIFICATE)).ok()?).ok()?;
        Some(chain.into_iter().map(Into::into).collect())
    }

    pub fn cache_certificate(&self, chain: &Chain) {
        self.cache(CERTIFICATE, &Vec::from_iter(chain.iter().map(|der| der.to_vec())));
    }

    /// Returns whether it is safe on the disk. A power cut leaves the old one or the new.
    fn cache(&self, name: &str, value: &impl Serialize) -> bool {
        let save = || {
            write_privately(&self.path.join(name), &frame::encode(value)?)?;
            self.lock.sync_all()
        };
        save()
            .inspect_err(|error| warn!(%error, "cannot cache the {name}; carrying on without"))
            .is_ok()
    }

    /// For a retired node, which may not have heard that its last replicas had moved. Its threads
    /// may still be writing, so it tries more than once.
    pub fn delete_replicas(&self) -> Result<(), NodeError> {
        // By the catalog that it has, it might otherwise make the directory's again, from nothing.
        let marked = File::create(self.path.join(RETIRED)).and_then(|_| self.lock.sync_all());
        marked.map_err(|cause| self.unusable(cause))?;
        let delete = || match fs::remove_dir_all(self.path.join(DATA)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            deleted => deleted,
        };
        let again = |deleted: io::Result<()>, _| deleted.or_else(|_| delete());
        (0..DELETIONS_MAX).fold(delete(), again).map_err(|cause| self.unusable(cause))
    }

    /// Three copies are kept at most: the latest, and the first two, since on a failing disk the
    /// later ones hold only what peers had just sent.
    fn set_data_aside(&self) -> io::Result<()> {
        if !self.path.join(DATA).try_exists()? {
            return Ok(());
        }
        let [first, second, latest] = [1, 2, 3].map(|n| self.path.join(format!("damaged-{n}")));
        let place = [first, second].into_iter().find(|place| !place.exists()).unwrap_or(latest);
        error!(kept_in = %place.display(), "no readable stamp says whose data this is; setting it aside");
        if place.try_exists()? {
            fs::remove_dir_all(&place)?;
        }
        fs::rename(self.path.join(DATA), place)?;
        self.lock.sync_all()
    }

    /// Writes one stamp again if the other vouches for it. Returns how many could be read before.
    pub fn mend_stamps(&self) -> Result<usize, NodeError> {
        let stamps = self.count_stamps()?;
        if stamps == 1 {
            warn!("found damage: one of the two stamps is unreadable; writing it again");
            self.write_stamps().map_err(|cause| self.unusable(cause))?;
        }
        Ok(stamps)
    }

    /// How many of the two stamps can be read. It is an error if one is another's.
    fn count_stamps(&self) -> Result<usize, NodeError> {
        let mut stamps = match fs::read(self.path.join(STAMP)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => vec![read.map_err(|cause| self.unusable(cause))?],
        };
        for entry in fs::read_dir(&self.path).map_err(|cause| self.unusable(cause))?.flatten() {
            let name = entry.file_name();
            let spare = name.to_str().and_then(|name| name.strip_prefix(SPARE_STAMP));
            stamps.extend(spare.and_then(|spare| hex::decode(spare).ok()));
        }
        let readable = stamps.iter().filter_map(|bytes| frame::decode(bytes).ok());
        readable.map(|found| self.check_stamp(&found).map(|()| 1)).sum()
    }

    fn check_stamp(&self, found: &Stamp) -> Result<(), NodeError> {
        let path = self.path.clone();
        if found.cluster != self.stamp.cluster {
            Err(NodeError::OtherCluster { path, owner: found.cluster })
        } else if found.node != self.stamp.node {
            Err(NodeError::OtherNode { path, owner: found.node.clone() })
        } else if found.format != FORMAT {
            let (dir, format) = (path.display(), found.format);
            let what = format!("{dir} is in format {format}, and this version reads {FORMAT}");
            Err(StoreError::OtherVersion(what).into())
        } else if found.placement != self.stamp.placement {
            Err(NodeError::OtherPlacement(path))
        } else {
            Ok(())
        }
    }

    fn write_stamps(&self) -> io::Result<()> {
        let stamp = frame::encode(&self.stamp)?;
        File::create(self.path.join(format!("{SPARE_STAMP}{}", hex::encode(&stamp))))?;
        self.lock.sync_all()?;
        let mut file = File::create(self.path.join(STAMP))?;
        file.write_all(&stamp)?;
        file.sync_all()?;
        self.lock.sync_all()
    }

    fn unusable(&self, cause: io::Error) -> NodeError {
        NodeError::Directory { path: self.path.clone(), cause }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::tests::example;

    const NODE: NodeId = NodeId(1);
    const OTHER: NodeId = NodeId(2);

    fn founded() -> (tempfile::TempDir, ClusterConfig) {
        let (folder, config) = (tempfile::tempdir().unwrap(), example());
        found(folder.path(), &config, NODE).unwrap();
        (folder, config)
    }

    fn groups_with_logs(path: &Path, config: &ClusterConfig) -> Vec<GroupId> {
        DataDir::lock(path, config, NODE).unwrap().open_log().unwrap().1.into_keys().collect()
    }

    #[test]
    fn only_founding_makes_a_founding_disk_and_only_once() {
        let (folder, config) = founded();
        let placed = Vec::from_iter(config.placement().groups_on(NODE));
        assert_eq!(groups_with_logs(folder.path(), &config), placed);
        assert_eq!(groups_with_logs(&folder.path().join("missing"), &config), []);
        assert!(matches!(found(folder.path(), &config, NODE), Err(NodeError::AlreadyFounded(_))));
    }

    #[test]
    fn a_directory_serves_one_node_of_one_cluster_in_one_process() {
        let (folder, config) = founded();
        let lock = |config: &ClusterConfig, node| DataDir::lock(folder.path(), config, node);
        let larger = ClusterConfig { controllers: config.controllers + 1, ..config.clone() };
        let owner = config.name(NODE);
        assert!(
            matches!(lock(&config, OTHER), Err(NodeError::OtherNode { owner: o, .. }) if o == owner)
        );
        assert!(matches!(lock(&example(), NODE), Err(NodeError::OtherCluster { .. })));
        assert!(matches!(lock(&larger, NODE), Err(NodeError::OtherPlacement(_))));
        let _held = lock(&config, NODE).unwrap();
        assert!(matches!(lock(&config, NODE), Err(NodeError::DirectoryInUse(_))));
    }

    #[test]
    fn data_in_another_format_stops_the_node_before_its_log_is_opened() {
        let (folder, config) = (tempfile::tempdir().unwrap(), example());
        let mut directory = DataDir::lock(folder.path(), &config, NODE).unwrap();
        directory.stamp.format += 1;
        directory.open_log().unwrap();
        drop(directory);
        let locked = DataDir::lock(folder.path(), &config, NODE);
        assert!(matches!(locked, Err(NodeError::Store(StoreError::OtherVersion(_)))));
    }

    #[test]
    fn a_stamp_that_is_deleted_is_written_again() {
        let (folder, config) = founded();
        let stamp = folder.path().join(STAMP);
        let written = fs::read(&stamp).unwrap();
        let directory = DataDir::lock(folder.path(), &config, NODE).unwrap();
        fs::remove_file(&stamp).unwrap();
        directory.mend_stamps().unwrap();
        assert_eq!(fs::read(&stamp).unwrap(), written);
    }

    #[test]
    fn a_damaged_stamp_costs_nothing_but_data_with_no_stamp_at_all_is_set_aside() {
        let (folder, config) = founded();
        fs::write(folder.path().join(STAMP), "garbage").unwrap();
        let taken = DataDir::lock(folder.path(), &config, OTHER);
        assert!(matches!(taken, Err(NodeError::OtherNode { .. })));
        assert_ne!(groups_with_logs(folder.path(), &config), []);

        let paths = fs::read_dir(folder.path()).unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.is_file()).for_each(|path| fs::remove_file(path).unwrap());
        assert_eq!(groups_with_logs(folder.path(), &config), []);
        assert!(folder.path().join("damaged-1/log").exists());
    }

    #[test]
    fn only_the_first_two_and_the_latest_of_what_is_set_aside_are_kept() {
        let (folder, config) = founded();
        let paths = || fs::read_dir(folder.path()).unwrap().map(|entry| entry.unwrap().path());
        for round in 1..=5 {
            fs::write(folder.path().join(DATA).join("round"), [round]).unwrap();
            paths().filter(|path| path.is_file()).for_each(|path| fs::remove_file(path).unwrap());
            groups_with_logs(folder.path(), &config);
        }
        let mut kept = Vec::from_iter(paths().flat_map(|path| fs::read(path.join("round"))));
        kept.sort();
        assert_eq!(kept, [[1], [2], [5]]);
    }
}
