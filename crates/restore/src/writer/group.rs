//! The three disks of one new group.

use std::thread;
use std::time::Duration;

use bytes::Bytes;
use hopwire_consensus::restored_log;
use hopwire_model::{Checkpoint, Checkpoints, ControllerId, NodeId, REPLICAS};
use hopwire_node::DataDir;
use hopwire_store::{FileStore, Opened};

use super::Destination;
use crate::Result;

/// For all the stores together.
const CACHE_BYTES: usize = 2 << 30;
const CACHE_BYTES_MIN: usize = 16 << 20;
const POLL_EVERY: Duration = Duration::from_millis(1);

pub struct GroupWriter<'a> {
    destination: &'a Destination,
    first: NodeId,
    directory: DataDir,
    opened: Opened,
    /// Of the last checkpoint that was begun. Each has the next, and the log begins at the last.
    index: Option<u64>,
}

impl<'a> GroupWriter<'a> {
    /// `None` for the directory.
    pub fn open(destination: &'a Destination, controller: Option<ControllerId>) -> Result<Self> {
        let first = NodeId::new(controller, 0);
        let directory = lock(destination, first)?;
        Ok(Self { destination, first, opened: directory.open(None)?, directory, index: None })
    }

    pub fn store(&mut self) -> &mut FileStore {
        &mut self.opened.store
    }

    /// Lets the store index what it has been given so far, and so free its memory.
    pub fn begin_checkpoint(&mut self, memory: Bytes) -> Result<u64> {
        self.wait_for_checkpoint()?;
        let index = *self.index.insert(self.index.unwrap_or(1) + 1);
        self.store().begin_checkpoint(Checkpoint { memory, ..restored_log(index).1 })?;
        Ok(index)
    }

    /// `memory` is the state machine that goes with all that the store has been given.
    pub fn finish(mut self, memory: Bytes) -> Result<()> {
        let log = [restored_log(self.begin_checkpoint(memory)?).0];
        self.wait_for_checkpoint()?;
        self.opened.log.write(&log)?;
        drop(self.opened);
        for replica in 1..REPLICAS {
            let sibling = lock(self.destination, self.first.sibling(replica))?;
            sibling.open(None)?.log.write(&log)?;
            sibling.clone_checkpoint_of(&self.directory)?;
        }
        Ok(())
    }

    fn wait_for_checkpoint(&mut self) -> Result<()> {
        while self.store().checkpointed()?.index < self.index.unwrap_or(0) {
            thread::sleep(POLL_EVERY);
        }
        Ok(())
    }
}

fn lock(Destination { folder, config, .. }: &Destination, node: NodeId) -> Result<DataDir> {
    let cache_bytes = (CACHE_BYTES / usize::from(config.controllers)).max(CACHE_BYTES_MIN);
    Ok(DataDir::lock(&folder.data_dir(&node.to_string()), config, node)?.for_restoring(cache_bytes))
}
