//! Reads all of a store's files in turn, so that damage is found while peers can still mend it.

use std::sync::Arc;

use hopwire_model::{FileId, Part, StoreError, StoreResult};

use super::Keeper;
use super::shared::Shared;
use crate::files::manifest::Manifest;
use crate::files::stored::{Reach, Stored};

#[derive(Default)]
pub struct Scrub {
    /// The last file that has been read to its end.
    after: Option<FileId>,
    /// The file that is being read, and its next block.
    within: Option<(FileId, usize)>,
}

impl Keeper {
    /// Reads at most one file, or one step of it. Returns how much, and whether a pass has ended.
    pub fn scrub(&mut self, shared: &Arc<Shared>) -> StoreResult<(u64, bool)> {
        let Some(stored) = self.catalog.next_local(self.scrub.after).cloned() else {
            self.scrub = Scrub::default();
            let checked =
                if self.durable.is_some() { Manifest::check(&self.folder) } else { Ok(0) };
            let bytes = unless_damaged(checked, shared)?.unwrap_or(0);
            shared.note_scrubbed();
            return Ok((bytes, true));
        };
        let id = stored.id();
        let from = self.scrub.within.take().filter(|it| it.0 == id).map_or(0, |it| it.1);
        let checked =
            if shared.is_damaged(Part::File(id)) { Ok((0, None)) } else { check(&stored, from) };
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
    // By its name, since that is how the next start will find it.
    let mut found = Vec::new();
    let named = stored.released().held(&mut found)?;
    found.pop().map_or(Ok(()), |damage| Err(StoreError::Damaged(damage)))?;
    let (contents, mut bytes) = match stored.contents_extent() {
        Some(extent) if from == 0 => (Arc::new(named.read_contents()?), extent.length.into()),
        _ => (stored.contents(Reach::Disk)?, 0),
    };
    for (number, block) in contents.blocks.iter().enumerate().skip(from) {
        if number > from && bytes >= stored.folder.node.options.step_bytes {
            return Ok((bytes, Some(number)));
        }
        named.read_block(&contents, number)?;
        bytes += u64::from(block.extent.length);
    }
    Ok((bytes, None))
}

fn unless_damaged<T>(result: StoreResult<T>, shared: &Arc<Shared>) -> StoreResult<Option<T>> {
    match shared.reporting(result) {
        Err(StoreError::Damaged(_)) => Ok(None),
        other => other.map(Some),
    }
}
