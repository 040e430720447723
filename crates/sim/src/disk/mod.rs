//! A machine's disk, in memory, so that it can be crashed, copied, put back and wiped.

mod archive;
mod chronicle;
mod rot;
mod store;

use std::collections::BTreeSet;
use std::rc::Rc;

use hopwire_controller::Saved;
use hopwire_directory::Catalog;
use hopwire_model::SavedLog;

pub use self::chronicle::Chronicle;
pub use self::store::{MemoryStore, Snapshot};

/// What survives a power cut. The default is an empty disk.
#[derive(Clone, Default)]
pub struct Disk {
    pub log: SavedLog,
    pub snapshot: Option<Rc<Snapshot>>,
    pub catalog: Option<Catalog>,
    /// The places in the snapshot's archive that cannot be read.
    pub rot: BTreeSet<usize>,
}

impl Disk {
    pub fn founding() -> Self {
        let mut disk = Self::default();
        disk.log.apply(&hopwire_consensus::founding_log());
        disk
    }

    pub fn open(&self, chunk_bytes: usize) -> (Saved, MemoryStore) {
        let saved = Saved {
            log: self.log.clone(),
            checkpoint: self.snapshot.as_ref().map(|snapshot| snapshot.checkpoint.clone()),
            catalog: self.catalog.clone(),
        };
        (saved, MemoryStore::open(self.snapshot.clone(), &self.rot, chunk_bytes))
    }
}
