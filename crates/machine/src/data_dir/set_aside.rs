//! Copies that a node has been told it no longer holds.
//!
//! The word may be wrong: it may come from a directory that was put back to an earlier time, and the
//! copy may be the last. So a copy is only moved to `set-aside`. It is deleted once three other nodes
//! each report a replica that is at least as far. A retired node's are left to the operator.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use hopwire_model::{GroupId, LogWrite, REPLICAS, SavedLog, StoreError, StoreResult};
use hopwire_protocol::Status;
use hopwire_storage::fs::FileSystem;
use hopwire_storage::{Storage, Wal, WalOptions, folder_name};

use super::{DATA, DataDir, LOG, RETIRED, group_of, unused_name};
use crate::NodeError;

pub(super) const SET_ASIDE: &str = "set-aside";

/// The folder `set-aside/NAME.at-INDEX.N`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SetAside {
    pub path: PathBuf,
    pub group: GroupId,
    /// The last index of its log or its checkpoint.
    pub index: u64,
}

impl SetAside {
    pub fn store(&self) -> PathBuf {
        self.path.join(folder_name(self.group))
    }

    /// Whether `statuses` show enough replicas to do without it. A transfer that never ended holds no
    /// commit, and may have filled the very disk that a third replica needs.
    pub fn is_superseded(&self, statuses: &[Status]) -> bool {
        let replicas = statuses.iter().filter_map(|status| status.replica(self.group));
        let sound = replicas.filter(|it| {
            it.consensus.ready && it.consensus.applied >= self.index && it.disk.repairs.is_empty()
        });
        sound.count() >= usize::from(if self.index == 0 { REPLICAS - 1 } else { REPLICAS })
    }
}

impl DataDir {
    /// Moves a replica's store, which must have been dropped, and writes its `log` beside it.
    pub fn set_aside(
        &self,
        group: GroupId,
        log: SavedLog,
        storage: &Storage,
    ) -> StoreResult<PathBuf> {
        let store = self.replica(group);
        let fragments = Vec::from_iter(log.before_damage.into_iter().chain([log.entries]));
        let logged = fragments.iter().flatten().map(|entry| entry.position.index);
        let index = logged.chain(storage.checkpoint_index(&store)?).max().unwrap_or(0);
        let prefix = format!("{}.at-{index}.", folder_name(group));
        let folder = unused_name(&self.path.join(SET_ASIDE), &prefix);

        let (owner, room) = (Some(self.owner()), storage.options().room.clone());
        let options =
            WalOptions { owner, room, segment_bytes: 0, ..WalOptions::new(rand::random()) };
        let write = |entries| {
            (
                group,
                LogWrite {
                    entries,
                    term_and_vote: log.term_and_vote.clone(),
                    ..LogWrite::default()
                },
            )
        };
        let mut wal = Wal::open(self.file_system(), &folder.join(LOG), options)?.0;
        wal.write(&Vec::from_iter(fragments.into_iter().map(write)))?;
        storage.move_into(&store, &folder).map(|()| folder)
    }

    pub fn copies_set_aside(&self) -> Vec<SetAside> {
        let describe = |path: PathBuf| {
            let (_, rest) = path.file_name()?.to_str()?.split_once(".at-")?;
            let index = rest.split_once('.')?.0.parse().ok()?;
            Some(SetAside { group: group_of(&path)?, index, path })
        };
        let entries = fs::read_dir(self.path.join(SET_ASIDE)).into_iter().flatten().flatten();
        entries.filter_map(|entry| describe(entry.path())).collect()
    }

    /// For a retired node, which may not have heard that its last replicas had moved. Returns where
    /// its copies are.
    pub fn retire(&self) -> Result<PathBuf, NodeError> {
        let (aside, unusable) = (self.path.join(SET_ASIDE), |cause| self.unusable(cause));
        // The anchor takes the move below like any other.
        if Self::is_retired(&self.path) && !self.path.join(DATA).exists() {
            return Ok(aside);
        }
        // By the catalog that it has, it might otherwise make the directory's again, from nothing.
        self.anchor.create(&self.path.join(RETIRED)).map_err(unusable)?;
        let failed = |cause| StoreError::Failed(format!("{}: {cause}", self.path.display()));
        self.anchor.sync_dir(&self.path).map_err(failed)?;
        self.anchor.create_dir(&aside).map_err(unusable)?;
        match fs::rename(self.path.join(DATA), unused_name(&aside, "retired.")) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(aside),
            renamed => renamed.map(|()| aside).map_err(unusable),
        }
    }
}
