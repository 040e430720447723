//! A node's data directory: whose it is, and what is in it.
//!
//! ```text
//! stamp, stamp-HEX   the cluster and node that it belongs to, and its format
//! protocol-N         an empty file: only a build that speaks the highest N may run here
//! catalog            a cache of the directory's catalog
//! programs/HASH      each version of a program in it, which is written only once
//! addresses          those in `cluster.toml`, by which an edit is noticed
//! landmark           how far the directory had come
//! certificate        the latest that it was given, and the file that this replaced; losing it is harmless
//! origin             by which a restore tells this directory from a copy
//! place              the path at which it last ran
//! settings           what a restore needs of the configuration that it last ran with
//! gone               what `--gone` said at its last start
//! retired            an empty file: it must never run again
//! outlived-RUN       the log was deleted during that run, so a copy of it is out of date
//! data/
//!   run              the random name of the last run
//!   log/             the write-ahead log of all its replicas
//!   log.end          how far that was durable
//!   directory/       one replica's history and checkpoint
//!   controller-N/    and so on
//! set-aside/         copies that it no longer runs, each laid out as `data` is
//! ```
//!
//! The log's files and the manifests name their owner too, so lost stamps cost nothing.

mod anchor;
mod catalog;
mod landmark;
mod left;
mod offline;
mod origin;
mod outlived;
mod protocol;
mod set_aside;
mod settings;
mod stamps;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hopwire_consensus::Found;
use hopwire_directory::Landmark;
use hopwire_model::{CONTROLLERS_MAX, ControllerId, GroupId, NodeId, SavedLog, StoreError};
use hopwire_storage::fs::FileSystem;
use hopwire_storage::{Options, Owner, Room, Storage, Wal, WalOptions};
use parking_lot::Mutex;
use serde::Serialize;
use tracing::warn;

use self::anchor::Anchor;
use self::catalog::Saved;
pub use self::offline::{Copies, StoppedDir, Unsound};
use self::outlived::Runs;
pub use self::protocol::check_not_outdated;
pub use self::set_aside::SetAside;
pub use self::settings::NotedSettings;
use self::stamps::Stamps;
use crate::config::{ClusterConfig, FileAddresses, write_privately};
use crate::tls::{Chain, Kept};
use crate::{NodeError, frame};

const CATALOG: &str = "catalog";
const ADDRESSES: &str = "addresses";
const CERTIFICATE: &str = "certificate";
const GONE: &str = "gone";
const RETIRED: &str = "retired";
const DATA: &str = "data";
const LOG: &str = "log";
const LINGER_FOR: Duration = Duration::from_secs(8);

/// Locked for as long as this exists.
pub struct DataDir {
    path: PathBuf,
    anchor: Arc<Anchor>,
    stamps: Stamps,
    cached: Mutex<Saved>,
    /// What `--gone` said at this start.
    gone: OnceLock<Vec<String>>,
    is_vouched_for: AtomicBool,
    /// Two threads write that file, and neither may undo the other's write.
    origin_writes: Mutex<()>,
}

/// Writes the disk of one founding member. Nothing else founds a cluster: a node that finds its
/// directory empty waits to be filled by its peers.
pub fn found(data_dir: &Path, config: &ClusterConfig, node: NodeId) -> Result<(), NodeError> {
    config.validate()?;
    let directory = DataDir::lock(data_dir, config, node)?;
    if directory.stamps.count()? > 0 || data_dir.join(DATA).exists() {
        return Err(NodeError::AlreadyFounded(data_dir.into()));
    }
    let placement = config.placement();
    let founding =
        |group| (group, hopwire_consensus::founding_log(placement.replicas(group).into()));
    let writes = placement.groups_on(node).map(founding);
    directory.open_log(Room::default())?.0.write(&Vec::from_iter(writes))?;
    directory.cache_catalog(&config.founding_catalog());
    Ok(())
}

/// Whether some node has run in `data_dir`, or been founded there.
pub fn holds_data(data_dir: &Path) -> bool {
    [DATA, RETIRED].iter().any(|name| data_dir.join(name).exists())
}

impl DataDir {
    pub fn is_retired(path: &Path) -> bool {
        path.join(RETIRED).exists()
    }

    /// Creates the directory if it is missing, and changes nothing in it.
    pub fn lock(path: &Path, config: &ClusterConfig, node: NodeId) -> Result<Self, NodeError> {
        let anchor = Arc::new(Anchor::lock(path)?);
        let stamps = Stamps::new(anchor.clone(), path, config, node);
        stamps.count()?;
        protocol::saved(path)?.map_or(Ok(()), protocol::check_spoken)?;
        check_not_outdated(config.founding_protocol)?;
        Ok(Self {
            path: path.into(),
            anchor,
            stamps,
            cached: Mutex::default(),
            gone: OnceLock::new(),
            is_vouched_for: AtomicBool::new(false),
            origin_writes: Mutex::default(),
        })
    }

    /// What the log and the stores must reach this directory through.
    pub fn file_system(&self) -> Arc<dyn FileSystem> {
        self.anchor.clone()
    }

    /// Why that fails, if it is because the directory was moved.
    pub fn moved(&self) -> Option<NodeError> {
        self.anchor.moved()
    }

    /// For a node that stops. If its files were deleted just now, it is given time to write them again.
    /// A disk that hangs is not waited for.
    pub async fn linger_after_deletion(&self) {
        let anchor = self.anchor.clone();
        let look = tokio::task::spawn_blocking(move || {
            let runs = anchor.runs.get()?;
            drop(anchor.check().and_then(|()| runs.keep()));
            runs.deleted_at()
        });
        if let Ok(Ok(Some(at))) = tokio::time::timeout(Duration::from_secs(1), look).await {
            tokio::time::sleep(LINGER_FOR.saturating_sub(at.elapsed())).await;
        }
    }

    /// From then on, no build that is older than `version` can lock it.
    pub fn require_protocol(&self, version: u32) -> Result<(), NodeError> {
        protocol::save(&*self.anchor, &self.path, version).map_err(|cause| self.unusable(cause))
    }

    pub fn requires_protocol(&self, version: u32) -> bool {
        protocol::saved(&self.path).is_ok_and(|saved| saved >= Some(version))
    }

    /// What the log's files and the manifests name.
    pub fn owner(&self) -> Owner {
        self.stamps.owner()
    }

    /// Stamps the directory if it is new. A group that has written nothing is not among the logs.
    /// Nothing is changed if any part is another's.
    pub fn open_log(&self, room: Room) -> Result<(Wal, BTreeMap<GroupId, SavedLog>), NodeError> {
        let (fs, owner, stamps) = (self.file_system(), Some(self.owner()), self.stamps.count()?);
        let stores =
            Storage::new(fs.clone(), Options { owner, memory_bytes: 0, ..Options::default() });
        self.stores()?
            .into_iter()
            .try_for_each(|group| stores.check_origin(&self.replica(group)))?;
        let options = WalOptions { owner, room, ..WalOptions::new(rand::random()) };
        let opened = Wal::open(fs, &self.path.join(DATA).join(LOG), options)?;

        self.close_to_others().map_err(|cause| self.unusable(cause))?;
        if stamps == 0 {
            self.set_catalog_aside().map_err(|cause| self.unusable(cause))?;
            self.stamps.write()?;
        }
        self.mend_stamps().map(|()| opened)
    }

    pub fn check_not_outlived(&self, notes_folder: &Path) -> Result<(), NodeError> {
        outlived::check(&self.path, notes_folder)
    }

    /// For a node that has opened its log.
    pub fn begin_run(&self, notes_folder: &Path) {
        self.anchor.runs.get_or_init(|| Runs::begin(&self.path, notes_folder));
        if let Err(error) = left::mark(&self.path) {
            warn!(%error, "cannot note where this node runs; never restore from a directory that it has left");
        }
        self.keep_origin();
    }

    /// For a node that its cluster has vouched for. Until then this directory may be an old copy, however
    /// often a node starts in it. Only the first call of a run does anything.
    pub fn mark_as_original(&self) {
        // A restart in the same directory finds it marked, and need not wait for the disk.
        if self.is_vouched_for.swap(true, Relaxed) || origin::is_original(&self.path) {
            return;
        }
        let _writing = self.origin_writes.lock();
        if let Err(error) = origin::note(&self.path) {
            warn!(%error, "cannot mark the data directory; a restore will take it for a copy");
        }
    }

    fn keep_origin(&self) {
        let _writing = self.origin_writes.lock();
        if let Err(error) = origin::keep(&self.path, self.is_vouched_for.load(Relaxed)) {
            warn!(%error, "cannot bring the file `origin` up to date");
        }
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
        let stores = self.stores()?.into_iter().map(|group| (group, Found::FilesAlone));
        Ok(stores.chain(logs.iter().map(|(&group, log)| (group, Found::of(log)))).collect())
    }

    fn stores(&self) -> Result<Vec<GroupId>, NodeError> {
        let entries = match fs::read_dir(self.path.join(DATA)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries.map_err(|cause| self.unusable(cause))?,
        };
        Ok(entries.flatten().filter_map(|entry| group_of(&entry.path())).collect())
    }

    pub fn cached_addresses(&self) -> Option<FileAddresses> {
        frame::decode(&fs::read(self.path.join(ADDRESSES)).ok()?).ok()
    }

    pub fn cache_addresses(&self, addresses: &FileAddresses) {
        self.cache(ADDRESSES, addresses);
    }

    pub fn cached_landmark(&self) -> Option<Landmark> {
        landmark::read(&self.path)
    }

    /// Returns whether it is durable.
    pub fn cache_landmark(&self, landmark: Landmark, room: &Room) -> bool {
        let saved = self.anchored(|| landmark::save(&self.path, landmark, room));
        saved.inspect_err(|error| warn!(%error, "cannot save the directory's landmark")).is_ok()
    }

    /// Those of the names given with `--gone` that the last start was not given too. A flag that is left
    /// in a supervisor's command would otherwise revoke a healthy machine after the next power cut.
    pub fn newly_gone<'a>(&self, names: &'a [String], has_logs: bool) -> Vec<&'a String> {
        let last: Option<Vec<String>> = match fs::read(self.path.join(GONE)) {
            Ok(bytes) => frame::decode(&bytes).ok(),
            // Neither an empty disk nor a bad sector can tell how its node was last started.
            Err(error) => (has_logs && error.kind() == ErrorKind::NotFound).then(Vec::new),
        };
        let is_new = |name: &&String| last.as_ref().is_some_and(|last| !last.contains(name));
        let (new, stale): (Vec<_>, Vec<_>) = names.iter().partition(is_new);
        for name in stale {
            warn!(
                "ignoring --gone {name}, which may be left over from an earlier start; \
                 if you mean it, start this node once without it, and then with it"
            );
        }
        new
    }

    /// A flag that `is_obeyed` must be noted first, or the next start would obey it again.
    pub fn note_gone(&self, names: &[String], is_obeyed: bool) -> Result<(), NodeError> {
        self.gone.get_or_init(|| names.to_vec());
        if is_obeyed {
            return self.save(GONE, &names).map_err(|cause| self.unusable(cause));
        }
        self.cache(GONE, &names);
        Ok(())
    }

    /// For a running node: keeps up the files that its start wrote.
    pub fn mend_notes(&self) {
        let keep = |runs: &Runs| runs.keep().and(left::note_place(&self.path));
        if let Some(Err(error)) = self.anchor.runs.get().map(keep) {
            warn!(%error, "cannot note where this node runs; stop it before you move its directory");
        }
        if let Some(names) = self.gone.get().filter(|_| !self.path.join(GONE).exists()) {
            self.cache(GONE, names);
        }
        self.keep_origin();
    }

    pub fn cached_certificate(&self) -> Option<Kept> {
        let chains: Option<[Vec<Vec<u8>>; 2]> =
            frame::decode(&fs::read(self.path.join(CERTIFICATE)).ok()?).ok()?;
        let [shown, file] = chains?.map(|chain| chain.into_iter().map(Into::into).collect());
        Some(Kept { shown, file })
    }

    pub fn cache_certificate(&self, kept: Option<&Kept>) {
        let plain = |chain: &Chain| Vec::from_iter(chain.iter().map(|der| der.to_vec()));
        self.cache(CERTIFICATE, &kept.map(|kept| [&kept.shown, &kept.file].map(plain)));
    }

    /// Returns whether it is safe on the disk. A power cut leaves the old one or the new.
    fn cache(&self, name: &str, value: &impl Serialize) -> bool {
        self.save(name, value)
            .inspect_err(|error| warn!(%error, "cannot cache the {name}; carrying on without"))
            .is_ok()
    }

    fn save(&self, name: &str, value: &impl Serialize) -> io::Result<()> {
        self.anchored(|| write_privately(&self.path.join(name), &frame::encode_file(value)?))
    }

    /// Fails if the directory has been moved.
    fn anchored(&self, write: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.anchor.check()?;
        write()?;
        self.anchor.check()
    }

    /// For a directory whose log has been opened, and which is therefore known to be this node's. It is
    /// made and locked again if it has gone. An error of the store's means that the disk has failed.
    pub fn mend_stamps(&self) -> Result<(), NodeError> {
        self.anchor.check().map_err(|cause| match self.moved() {
            Some(_) => StoreError::Failed(cause.to_string()).into(),
            None => self.unusable(cause),
        })?;
        self.cached.lock().forget_deleted(&self.path);
        if self.stamps.count()? < 2 {
            warn!("found damage: a stamp is unreadable; writing it again");
            self.stamps.write()?;
        }
        Ok(())
    }

    /// Beside no stamp it may be another cluster's, whose tokens must not work here. Or it may be the
    /// only copy of this one's.
    fn set_catalog_aside(&self) -> io::Result<()> {
        let aside = unused_name(&self.path, &format!("{CATALOG}.found-"));
        match fs::rename(self.path.join(CATALOG), &aside) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            renamed => renamed?,
        }
        warn!(
            kept_as = %aside.display(),
            "not using a catalog that lay beside no stamp; if it is this cluster's and is needed, \
             stop the node and rename it to `catalog`"
        );
        Ok(())
    }

    /// A new disk's mount point is open to all, and may be another user's to change.
    fn close_to_others(&self) -> io::Result<()> {
        if let Err(error) = fs::set_permissions(&self.path, Permissions::from_mode(0o700)) {
            warn!(%error, "cannot close the data directory to other users; closing what is in it");
        }
        fs::set_permissions(self.path.join(DATA), Permissions::from_mode(0o700))
    }

    fn unusable(&self, cause: io::Error) -> NodeError {
        NodeError::Directory { path: self.path.clone(), cause }
    }
}

/// The group whose store's name `path` begins with.
fn group_of(path: &Path) -> Option<GroupId> {
    match path.file_name()?.to_str()?.split('.').next()? {
        "directory" => Some(GroupId::Directory),
        name => {
            let id = name.strip_prefix("controller-")?.parse().ok();
            id.filter(|&id| id < CONTROLLERS_MAX).map(|id| ControllerId(id).into())
        }
    }
}

/// `prefix` and the first number that makes a new name in `dir`.
fn unused_name(dir: &Path, prefix: &str) -> PathBuf {
    let mut names = (1_u64..).map(|number| dir.join(format!("{prefix}{number}")));
    names.find(|name| !name.exists()).expect("the numbers do not end")
}
