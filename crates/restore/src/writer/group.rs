//! The stores of one new group.

use std::sync::Arc;

use bytes::Bytes;
use hopwire_consensus::restored_log;
use hopwire_model::{Checkpoint, Checkpoints, GroupId, NodeId, Placement, Repairs, ReplicaId};
use hopwire_server::DataDir;
use hopwire_storage::fs::OsFileSystem;
use hopwire_storage::{FileStore, Options, Storage};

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

pub struct GroupWriter<'a> {
    disks: &'a NewDisks,
    group: GroupId,
    first: Replica,
}

/// Whoever uses it runs its jobs.
struct Replica {
    store: FileStore,
    storage: Storage,
}

impl NewDisks {
    pub fn lock(Destination { folder, config, .. }: &Destination) -> Result<Self> {
        let dirs =
            config.nodes.iter().map(|it| DataDir::lock(&folder.data_dir(&it.name), config, it.id));
        let options = Options {
            memory_bytes: (MEMORY_BYTES / usize::from(config.controllers)).max(MEMORY_BYTES_MIN),
            open_files: OPEN_FILES,
            receipt_retention: config.receipt_retention,
            dated_id_window: Some(config.dated_id_window),
            reads_block: true,
            ..Options::default()
        };
        let dirs = dirs.collect::<std::result::Result<_, _>>()?;
        Ok(Self { map: config.placement().into(), dirs, options })
    }

    fn open(&self, group: GroupId, node: NodeId) -> Result<Replica> {
        let dir = &self.dirs[usize::from(node.0)];
        let options = Options { owner: Some(dir.owner()), ..self.options.clone() };
        let storage = Storage::new(Arc::new(OsFileSystem), options);
        Ok(Replica { store: storage.open(&dir.replica(group), || ())?.0, storage })
    }
}

impl<'a> GroupWriter<'a> {
    pub fn open(disks: &'a NewDisks, group: GroupId) -> Result<Self> {
        let first = disks.open(group, disks.map.replicas(group).wanted[0].node)?;
        Ok(Self { disks, group, first })
    }

    pub fn store(&mut self) -> &mut FileStore {
        &mut self.first.store
    }

    /// Lets the store seal and index what it has been given, and so free its memory.
    pub fn keep_up(&mut self) -> Result<()> {
        self.first.store.keep_itself_up()?;
        self.first.storage.run_jobs();
        Ok(self.first.store.poll_repairs()?)
    }

    /// `memory` is the state machine that goes with all that the store has been given.
    pub fn finish(mut self, memory: Bytes) -> Result<()> {
        let replicas = self.disks.map.replicas(self.group);
        self.store().begin_checkpoint(Checkpoint { memory, ..restored_log(replicas.into()).1 })?;
        self.keep_up()?;
        replicas.wanted[1..].iter().try_for_each(|&peer| self.send_to(peer))
    }

    fn send_to(&mut self, peer: ReplicaId) -> Result<()> {
        let (mut other, mut number) = (self.disks.open(self.group, peer.node)?, 0);
        self.store().begin_export(peer)?;
        loop {
            let mut chunk = self.store().export(peer, number)?;
            if chunk.is_none() {
                self.first.storage.run_jobs();
                chunk = self.store().export(peer, number)?;
            }
            let lost =
                || Error::NewDisk(format!("the store of {} cannot be read back", self.group));
            let chunk = chunk.ok_or_else(lost)?;
            number = other.store.import(number, &chunk)?;
            other.storage.run_jobs();
            if chunk.is_last {
                return Ok(other.store.finish_import().map(drop)?);
            }
        }
    }
}
