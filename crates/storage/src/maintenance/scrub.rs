//! Reads all of a store's files in turn, so that damage is found while peers can still mend it.
//!
//! A pass goes round from a file that each life chooses at random. So a node that restarts more often
//! than a pass takes still reaches every file, and no place has to be saved.

use std::sync::Arc;

use hopwire_model::{FileId, StoreError, StoreResult};

use super::Maintainer;
use super::shared::Shared;
use crate::files::catalog::Catalog;
use crate::files::manifest::Manifest;
use crate::files::stored::{Reach, Stored};

pub struct Scrub {
    /// A pass begins after this file, and ends with it.
    origin: Option<FileId>,
    has_wrapped: bool,
    /// The last file that has been read to its end.
    after: Option<FileId>,
    /// The file that is being read, and its next block.
    within: Option<(FileId, usize)>,
}

impl Scrub {
    pub fn new(catalog: &Catalog, seed: u64) -> Self {
        let mut ids =
            Vec::from_iter(catalog.all().filter(|it| it.local.is_some()).map(|it| it.id()));
        ids.sort_unstable();
        let skipped = seed.checked_rem(ids.len() as u64).unwrap_or(0) as usize;
        Self::from(ids[..skipped].last().copied())
    }

    fn from(origin: Option<FileId>) -> Self {
        Self { origin, has_wrapped: false, after: origin, within: None }
    }

    fn next(&mut self, catalog: &Catalog) -> Option<Arc<Stored>> {
        if !self.has_wrapped && catalog.next_local(self.after).is_none() {
            (self.has_wrapped, self.after) = (true, None);
        }
        let is_due = |file: &&Arc<Stored>| !self.has_wrapped || Some(file.id()) <= self.origin;
        catalog.next_local(self.after).filter(is_due).cloned()
    }
}

impl Maintainer {
    /// Reads at most one file, or one step of it. Returns how much, and whether a pass has ended.
    pub fn scrub(&mut self, shared: &Arc<Shared>) -> StoreResult<(u64, bool)> {
        let Some(stored) = self.scrub.next(&self.catalog) else {
            self.scrub = Scrub::from(self.scrub.origin);
            let checked =
                if self.durable.is_some() { Manifest::check(&self.folder) } else { Ok(0) };
            let bytes = unless_damaged(checked, shared)?.unwrap_or(0);
            shared.note_scrubbed();
            return Ok((bytes, true));
        };
        let id = stored.id();
        let from = self.scrub.within.take().filter(|it| it.0 == id).map_or(0, |it| it.1);
        let checked = match self.mendings.get_mut(&id) {
            // A block that nobody has must not hide later damage in its file.
            Some(mending) => {
                mending.check_again();
                Ok((stored.size(), None))
            }
            None => check(&stored, from),
        };
        let (bytes, next) = unless_damaged(checked, shared)?.unwrap_or_default();
        match next {
            Some(next) => self.scrub.within = Some((id, next)),
            None => self.scrub.after = Some(id),
        }
        Ok((bytes, false))
    }
}

/// Returns how much it read, and the block to go on from.
fn check(stored: &Stored, from: usize) -> StoreResult<(u64, Option<usize>)> {
    let (contents, mut bytes) = (stored.contents(Reach::Disk)?, 0);
    let rest = contents.blocks.get(from..).unwrap_or_default();
    let fitting = rest.iter().take_while(|block| {
        let fits = bytes < stored.folder.node.options.step_bytes;
        bytes += if fits { u64::from(block.extent.length) } else { 0 };
        fits
    });
    let count = fitting.count();
    stored.check_on_device(&rest[..count], from)?;
    Ok((bytes, (count < rest.len()).then_some(from + count)))
}

fn unless_damaged<T>(result: StoreResult<T>, shared: &Arc<Shared>) -> StoreResult<Option<T>> {
    match shared.reporting(result) {
        Err(StoreError::Damaged(_)) => Ok(None),
        other => other.map(Some),
    }
}
