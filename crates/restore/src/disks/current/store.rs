//! One replica's store, and its repair from the others of its group.

use std::path::PathBuf;

use hopwire_backup::Id;
use hopwire_model::{Checkpoint, Gathering, Health, Repairs, StoreError, StoreResult};
use hopwire_storage::{FileStore, Storage};
use parking_lot::Mutex;

use crate::terms::history_id;

pub struct Store {
    pub path: PathBuf,
    pub files: Mutex<FileStore>,
    pub checkpoint: Checkpoint,
    /// Its own, so that running its jobs repairs no other store.
    storage: Storage,
}

impl Store {
    /// It reads every file, so [`Self::health`] has all the damage.
    pub fn open(storage: Storage, path: PathBuf) -> StoreResult<Self> {
        let (files, checkpoint) = storage.open(&path, || ())?;
        files.scrub();
        Ok(Self { path, files: files.into(), checkpoint: checkpoint.unwrap_or_default(), storage })
    }

    pub fn health(&self) -> Health {
        self.files.lock().health()
    }

    pub fn is_sound(&self) -> bool {
        self.health().repairs.is_empty()
    }

    /// It learns them from its latest segments, which one damaged block prevents.
    pub fn has_its_heads(&self) -> bool {
        let nothing = Gathering::new(history_id(Id::MAX), history_id(Id::MAX), 1);
        !matches!(self.files.lock().stretch(nothing), Err(StoreError::Damaged(_)))
    }

    /// Takes each bad block from whichever sibling has it, as a running replica would. It ends when
    /// every piece that it wants has been offered in vain.
    pub fn repair_from(&self, siblings: &[&Self]) -> StoreResult<()> {
        let (mut files, mut asked) = (self.files.lock(), foldhash::HashSet::default());
        loop {
            let found = files.health().found;
            self.storage.run_jobs();
            files.poll_repairs()?;
            let health = files.health();
            let mut goes_on = health.found > found;
            for piece in health.repairs.into_iter().flat_map(|repair| repair.wanted) {
                goes_on |= asked.insert((piece.file, piece.block));
                for (seat, sibling) in (0..u8::MAX).zip(siblings) {
                    files.take_copy(seat, piece, sibling.files.lock().copy(piece))?;
                }
            }
            if !goes_on {
                return Ok(());
            }
        }
    }
}
