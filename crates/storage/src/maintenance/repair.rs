//! Drives the repairs of a store's files, while the store stays in use.

use std::sync::Arc;

use bytes::Bytes;
use hopwire_model::{Damage, FileId, FileKind, Part, Piece, StoreError, StoreResult};

use super::mending::{FORMER, Mending};
use super::shared::Shared;
use super::{Maintainer, Task};
use crate::files::catalog::SEGMENTS_HELD;
use crate::files::leftovers;
use crate::files::stored::{Local, Reach, Resident, Stored};
use crate::format::filter::Filter;
use crate::node::jobs::Pool;

/// As the source of a copy, beside the peers' seats.
pub const ARCHIVE: u8 = u8::MAX;

impl Maintainer {
    pub(super) fn begin_mending(&mut self, part: Part, shared: &Shared) -> StoreResult<()> {
        match part {
            Part::File(id) if self.mendings.contains_key(&id) => return Ok(()),
            Part::File(id) => {
                if let Some(stored) = self.catalog.get(id)
                    && let Some(local) = &stored.local
                {
                    self.mendings.insert(id, Mending::new(stored, local)?);
                    return Ok(());
                }
            }
            Part::Checkpoint => {
                if let Some(durable) = &self.durable {
                    durable.manifest().save(&self.folder)?;
                }
            }
            Part::Log(_) | Part::Other => {}
        }
        shared.note_repaired(part);
        Ok(())
    }

    /// Begins to repair a peer's file that came with holes. The `former` file that it replaces, or one
    /// that an earlier life left, may have the last sound copy, so those are tried before they go.
    pub(super) fn fill_holes(
        &mut self,
        id: FileId,
        former: Option<&Arc<Stored>>,
        shared: &Arc<Shared>,
    ) -> StoreResult<()> {
        let damage =
            self.catalog.get(id).map(|it| it.bad("its sender had no sound copy of a part"));
        if let Some(StoreError::Damaged(damage)) = damage {
            shared.report(damage);
        }
        self.begin_mending(Part::File(id), shared)?;
        while self.advance_mending(id, shared)? {}
        // The first round may only bring the table of contents.
        for _ in 0..2 {
            let (Some(mending), Some(stored)) = (self.mendings.get(&id), self.catalog.get(id))
            else {
                break;
            };
            let copy = |piece| Some((piece, leftovers::copy(&self.folder, former, piece)?));
            let copies = mending.all_wanted(stored).filter_map(copy).collect();
            self.take_copies(FORMER, copies)?;
            while self.advance_mending(id, shared)? {}
        }
        Ok(())
    }

    /// True if some file has more to be checked.
    pub(super) fn advance_mendings(&mut self, shared: &Arc<Shared>) -> StoreResult<bool> {
        let mut has_more = false;
        for id in Vec::from_iter(self.mendings.keys().copied()) {
            has_more |= self.advance_mending(id, shared)?;
        }
        Ok(has_more)
    }

    fn advance_mending(&mut self, id: FileId, shared: &Arc<Shared>) -> StoreResult<bool> {
        let Some(mut mending) = self.mendings.remove(&id) else { return Ok(false) };
        // It may have been merged away, expired or dropped.
        let Some(stored) = self.catalog.get(id).filter(|it| it.local.is_some()).cloned() else {
            self.finish_repair(id, shared);
            return Ok(false);
        };
        if let Some(local) = &stored.local
            && stored.folder.has_replaced(mending.file(), &local.name.path)
        {
            mending = Mending::new(&stored, local)?;
        }
        let has_more = mending.step(&stored)?;
        if !has_more && let Some(sound) = mending.finish(&stored)? {
            let found = self.put_mended(sound)?;
            self.finish_repair(id, shared);
            found.into_iter().for_each(|damage| shared.report(damage));
            return Ok(false);
        }
        let wanted = mending.wanted(&stored);
        if stored.description.archived.is_some() && !wanted.is_empty() && !mending.has_fetched {
            mending.has_fetched = true;
            fetch_from_archive(&stored, wanted.clone(), shared.clone(), mending.fetching.clone());
        }
        shared.note_wanted(Part::File(id), wanted, mending.is_stuck());
        self.mendings.insert(id, mending);
        Ok(has_more)
    }

    fn put_mended(&mut self, mut sound: Stored) -> StoreResult<Vec<Damage>> {
        let (id, mut found) = (sound.id(), Vec::new());
        if self.catalog.is_hot(id) {
            sound = sound.loaded(&mut found)?;
        } else if id.kind != FileKind::Segment
            || id.end + SEGMENTS_HELD <= self.catalog.progress.sealed
        {
            sound = sound.released();
        }
        self.catalog.put(sound);
        self.is_rearranged = true;
        Ok(found)
    }

    /// The store must have the sound file by the time that it hears of the repair.
    pub(super) fn finish_repair(&mut self, id: FileId, shared: &Shared) {
        shared.publish(&self.catalog, &self.durable);
        shared.note_repaired(Part::File(id));
        shared.wake();
    }

    pub(super) fn take_copies(
        &mut self,
        source: u8,
        copies: Vec<(Piece, Bytes)>,
    ) -> StoreResult<()> {
        for (Piece { file, block, .. }, bytes) in copies {
            let stored = self.catalog.get(file).filter(|it| it.local.is_some());
            let (Some(mending), Some(stored)) = (self.mendings.get_mut(&file), stored) else {
                continue;
            };
            let before = mending.bad_pieces();
            let moved = mending.take_copy(source, block, bytes, stored)?;
            // An archive that has helped is asked for the next pieces at once.
            mending.has_fetched &= source != ARCHIVE || mending.bad_pieces() == before;
            if let Some(contents) = moved {
                let resident =
                    Some(Resident::new(contents.into(), Filter::default(), &self.folder));
                self.catalog.put(Stored { resident, ..Stored::clone(stored) });
            }
        }
        Ok(())
    }

    pub(super) fn retry(&mut self) {
        (self.builds.is_resting, self.builds.lacks_room) = (false, false);
        self.dropping.tick();
        self.mendings
            .values_mut()
            .filter(|it| !it.is_fetching())
            .for_each(|it| it.has_fetched = false);
    }

    /// No checkpoint may count on a file that has lost its name. It is still open, so it is
    /// written again from there.
    pub(super) fn restore_deleted_files(&mut self, shared: &Arc<Shared>) -> StoreResult<()> {
        for stored in Vec::from_iter(self.catalog.all().filter(|it| is_removed(it)).cloned()) {
            if let StoreError::Damaged(damage) = stored.bad("it has been deleted") {
                shared.report(damage);
            }
            self.begin_mending(Part::File(stored.id()), shared)?;
            while self.advance_mending(stored.id(), shared)? {}
        }
        // What was written to a file that is still being mended went to either of the two.
        self.mendings.values().try_for_each(|mending| self.folder.sync(mending.file()))
    }
}

/// One that is shared since a split may have lost this name, and still have another.
fn is_removed(stored: &Stored) -> bool {
    let Some(Local { name, held: Some(file), .. }) = &stored.local else { return false };
    file.names().is_ok_and(|names| names == 0)
        || !stored.folder.node.fs.exists(&name.path).unwrap_or(true)
}

fn fetch_from_archive(stored: &Stored, wanted: Vec<Piece>, shared: Arc<Shared>, fetching: Arc<()>) {
    let copy = Stored::archived(stored.description.clone(), &stored.folder);
    stored.folder.node.jobs.add(Pool::Archive, move || {
        let fetch = |piece: Piece| {
            Some((piece, copy.read(copy.extent_of(piece.block, Reach::Archive)?).ok()?))
        };
        let copies = wanted.into_iter().map_while(fetch).collect();
        drop(fetching);
        shared.post(Task::Copies(ARCHIVE, copies));
    });
}
