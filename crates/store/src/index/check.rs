//! Compares a run's whole file with the hash that it had when it was written.

use std::fs::File;
use std::sync::Arc;

use hopwire_model::StoreResult;
use xxhash_rust::xxh3::Xxh3Default;

use super::Run;
use crate::fault::{At, Within, damaged};
use crate::sectors::read_device;

pub(crate) struct RunCheck {
    run: Arc<Run>,
    hasher: Xxh3Default,
    offset: u64,
}

impl RunCheck {
    pub const STEP_BYTES: u64 = 512 << 10;

    pub fn new(run: &Arc<Run>) -> Self {
        Self { run: run.clone(), hasher: Xxh3Default::new(), offset: 0 }
    }

    pub fn is_of(&self, run: &Arc<Run>) -> bool {
        Arc::ptr_eq(&self.run, run)
    }

    pub fn number(&self) -> u64 {
        self.run.label().number
    }

    /// Returns how much it read, which is nothing once the run is found sound.
    pub fn step(&mut self) -> StoreResult<u64> {
        let (path, range) = (&self.run.path, self.offset..self.offset + Self::STEP_BYTES);
        let bytes = File::open(path).and_then(|file| read_device(&file, range)?.whole());
        let bytes = bytes.read_from(path).within(self.run.part())?;
        let read = bytes.len();
        self.hasher.update(&bytes);
        self.offset += read as u64;
        if read == 0 && self.hasher.digest128() != self.run.description.hash {
            return Err(damaged(path, "it is not as it was written")).within(self.run.part());
        }
        Ok(read as u64)
    }
}
