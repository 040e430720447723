//! Whose a file is. Every group's log begins alike, so without this a node that was given another's
//! files would take them for its own.

use std::fmt;
use std::path::Path;

use hopwire_model::{StoreError, StoreResult};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Stands for one node of one cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner(pub(crate) u64);

impl Owner {
    pub fn named(name: &[u8]) -> Self {
        Self::default().part(name)
    }

    /// The owner of a store, which is one group's replica on this node.
    pub(crate) fn of_store(self, dir: &Path) -> Self {
        self.part(dir.file_stem().unwrap_or_default().as_encoded_bytes())
    }

    fn part(self, name: &[u8]) -> Self {
        Self(xxh3_64_with_seed(name, self.0))
    }

    /// For the owner that `path` names. A tool that opens anybody's files expects none.
    pub(crate) fn check(self, expected: Option<Self>, path: &Path) -> StoreResult<()> {
        match expected.is_none_or(|expected| expected == self) {
            true => Ok(()),
            false => Err(StoreError::OtherOwner(path.display().to_string())),
        }
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
