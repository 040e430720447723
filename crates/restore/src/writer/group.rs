//! The stores of one new group.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hopwire_consensus::restored_log;
use hopwire_machine::DataDir;
use hopwire_model::{Checkpoint, Checkpoints, GroupId, NodeId, Placement, Repairs, ReplicaId};
use hopwire_storage::fs::OsFileSystem;
use hopwire_storage::{Bucket, FileStore, Options, Storage};

use super::Destination;
use crate::{Error, Result};

/// For all the stores together.
const MEMORY_BYTES: usize = 2 << 30;
const MEMORY_BYTES_MIN: usize = 16 << 20;
const OPEN_FILES: usize = 32;

pub struct NewDisks {
    pub map: Arc<Placement>,
    /// By node.
    pub dirs: Vec<DataDir>,
    options: Options,
}

/// Whoever uses it runs its jobs.
pub struct NewStore {
    pub store: FileStore,
    pub storage: Storage,
}

/// For each of so many controllers.
pub fn store_options(
    controllers: u16,
    receipt_retention: Duration,
    dated_id_window: Duration,
) -> Options {
    Options {
        memory_bytes: (MEMORY_BYTES / usize::from(controllers)).max(MEMORY_BYTES_MIN),
        open_files: OPEN_FILES,
        receipt_retention,
        dated_id_window: Some(dated_id_window),
        reads_block: true,
        ..Options::default()
    }
}

impl NewDisks {
    /// `bucket` has the history that the stores begin with, if any.
    pub fn lock(
        Destination { folder, config, .. }: &Destination,
        bucket: Option<Arc<dyn Bucket>>,
    ) -> Result<Self> {
        let dirs =
            config.nodes.iter().map(|it| DataDir::lock(&folder.data_dir(&it.name), config, it.id));
        let options =
            store_options(config.controllers, config.receipt_retention, config.dated_id_window);
        let options = Options { bucket, ..options };
        let dirs = dirs.collect::<std::result::Result<_, _>>()?;
        Ok(Self { map: config.placement().into(), dirs, options })
    }

    pub fn open_first(&self, group: GroupId) -> Result<NewStore> {
        self.open(group, self.map.replicas(group).wanted[0].node)
    }

    fn open(&self, group: GroupId, node: NodeId) -> Result<NewStore> {
        let dir = &self.dirs[usize::from(node.0)];
        let options = Options { owner: Some(dir.owner()), ..self.options.clone() };
        NewStore::open(&dir.replica(group), options)
    }

    /// `memory` is the state machine that goes with all that the `first` store has been given.
    pub fn finish(&self, group: GroupId, mut first: NewStore, memory: Bytes) -> Result<()> {
        let replicas = self.map.replicas(group);
        first.store.begin_checkpoint(Checkpoint { memory, ..restored_log(replicas.into()).1 })?;
        first.keep_up()?;
        let mut peers = replicas.wanted[1..].iter();
        peers.try_for_each(|&peer| first.send_to(peer, self.open(group, peer.node)?, group))
    }
}

impl NewStore {
    pub fn open(dir: &Path, options: Options) -> Result<Self> {
        let storage = Storage::new(Arc::new(OsFileSystem), options);
        Ok(Self { store: storage.open(dir, || ())?.0, storage })
    }

    /// Lets the store seal and index what it has been given, and so free its memory.
    pub fn keep_up(&mut self) -> Result<()> {
        self.store.keep_itself_up()?;
        self.storage.run_jobs();
        Ok(self.store.poll_repairs()?)
    }

    fn send_to(&mut self, peer: ReplicaId, mut other: Self, group: GroupId) -> Result<()> {
        let mut number = 0;
        self.store.begin_export(peer)?;
        loop {
            let mut chunk = self.store.export(peer, number)?;
            if chunk.is_none() {
                self.storage.run_jobs();
                chunk = self.store.export(peer, number)?;
            }
            let lost = || Error::NewDisk(format!("the store of {group} cannot be read back"));
            let chunk = chunk.ok_or_else(lost)?;
            number = other.store.import(number, &chunk)?;
            other.storage.run_jobs();
            if chunk.is_last {
                return Ok(other.store.finish_import().map(drop)?);
            }
        }
    }
}
