//! A machine's disk: the real log and stores over a simulated file system, which can be crashed,
//! harmed, copied, put back and wiped.

mod bucket;
mod chronicle;
mod folders;
mod harm;
mod log;
mod options;
mod store;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use hopwire_directory::{Catalog, Landmark};
use hopwire_model::{GroupId, NodeId, Placement, SavedLog};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub use self::bucket::{Ailment, MemoryBucket};
pub use self::chronicle::{Addition, Chronicle};
pub use self::folders::{StoredFile, folder};
pub use self::harm::Harm;
pub use self::options::{StoragePlan, options};
pub use self::store::CheckedStore;

/// The default is an empty disk.
#[derive(Default)]
pub struct Disk {
    pub files: hopwire_disk::Disk,
    /// What the log in `files` should hold.
    logs: BTreeMap<GroupId, SavedLog>,
    /// The last term and vote that the running process has read at its start, or written.
    votes: BTreeMap<GroupId, Option<Bytes>>,
    pub catalog: Option<Arc<Catalog>>,
    pub landmark: Landmark,
    /// How often a group has written its whole log afresh.
    pub logs_replaced: usize,
}

/// A copy taken at this instant, even from under a running node.
impl Clone for Disk {
    fn clone(&self) -> Self {
        Self {
            files: self.files.snapshot(),
            logs: self.logs.clone(),
            votes: self.votes.clone(),
            catalog: self.catalog.clone(),
            landmark: self.landmark,
            logs_replaced: self.logs_replaced,
        }
    }
}

impl Disk {
    pub fn founding(placement: &Placement, node: NodeId) -> Self {
        let mut disk = Self::default();
        let log = |it| (it, hopwire_consensus::founding_log(placement.replicas(it).into()));
        let founding = Vec::from_iter(placement.groups_on(node).map(log));
        let mut wal = disk.open_log(&mut ChaCha8Rng::seed_from_u64(0));
        disk.write_log(&mut wal, &founding);
        disk
    }
}
