//! Whose files these are. Every group begins its log alike, so consensus would take another
//! replica's for its own.

use std::path::Path;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::OpenError;

/// Each segment of the log, its note and each manifest names one. The default is nobody, for a store
/// that is no replica's: it opens anybody's files, and anybody opens those that it writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner(pub(crate) Option<u64>);

impl Owner {
    pub fn named(name: &[u8]) -> Self {
        Self(Some(xxh3_64(name)))
    }

    /// Another's file is not damaged, and must not be repaired as if it were.
    pub(crate) fn check(self, found: Self, path: &Path) -> Result<(), OpenError> {
        match self.0.zip(found.0) {
            Some((mine, theirs)) if mine != theirs => Err(OpenError::OtherOwner(path.into())),
            _ => Ok(()),
        }
    }
}
