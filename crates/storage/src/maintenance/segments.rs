//! Writing the open segment, and obeying the logged commands that seal, close and archive.

use std::sync::Arc;

use bytes::Bytes;
use hopwire_model::{Archived, FileId, FileKind, StoreResult, Upkeep};

use super::Maintainer;
use super::shared::Shared;
use crate::files::catalog::{Catalog, Closing, SEGMENTS_HELD};
use crate::files::stored::{Local, Reach, Resident, Stored, cache_block};
use crate::format::contents::{Block, Contents, Description, Span, extent_of};
use crate::format::filter::Filter;
use crate::node::descriptors::Held;

impl Maintainer {
    pub(super) fn write_block(&mut self, rows: Bytes, span: Span) -> StoreResult<()> {
        self.is_at_checkpoint = false;
        let mut open = match &self.catalog.open {
            Some(open) => Stored::clone(open),
            None => self.create_segment(span)?,
        };
        let mut contents = Contents::clone(&*open.contents(Reach::Disk)?);
        let (block, stored) = Block::pack(&rows, open.id(), contents.end_of_blocks(), true);
        self.folder.write(&*self.writable(&mut open)?, &stored, block.extent.offset)?;
        open.description.span = open.description.span.join(span);
        open.description.plain_bytes += rows.len() as u64;
        // The feed and the indexing will soon want it.
        cache_block(&self.folder, open.id(), contents.blocks.len() as u32, rows);
        contents.blocks.push(block);
        contents.guide.spans.push(span);
        open.resident = Some(Resident::new(contents.into(), Filter::default(), &self.folder));
        self.catalog.put(open);
        Ok(())
    }

    fn create_segment(&mut self, span: Span) -> StoreResult<Stored> {
        self.ensure_manifest()?;
        let id = FileId::segment(self.catalog.progress.sealed);
        let mut contents = Contents::default();
        contents.guide.previous = self.catalog.progress.digest;
        Ok(Stored {
            description: Description::new(id, span),
            folder: self.folder.clone(),
            local: Some(Local { name: self.folder.fresh_name(id), contents: None, held: None }),
            resident: Some(Resident::new(contents.into(), Filter::default(), &self.folder)),
        })
    }

    fn writable(&self, open: &mut Stored) -> StoreResult<Held> {
        let local = open.local.as_mut().expect("the open segment is on this disk");
        let hold = |file| self.folder.node.descriptors.hold(file);
        let open = || self.folder.open_or_create(&local.name.path).map(hold);
        let file = local.held.take().map_or_else(open, Ok)?;
        Ok(local.held.insert(file).clone())
    }

    pub(super) fn upkeep(&mut self, command: Upkeep, shared: &Shared) -> StoreResult<()> {
        self.is_at_checkpoint = false;
        let progress = &self.catalog.progress;
        match command {
            Upkeep::Seal { segment, previous } => {
                if previous.is_some_and(|digest| digest != progress.digest) {
                    shared.note_divergence(segment.saturating_sub(1));
                }
                self.seal()?;
            }
            Upkeep::CloseIndex { .. } => self.close_index(),
            Upkeep::Archived(copy) => self.note_archived(*copy, shared),
        }
        Ok(())
    }

    fn seal(&mut self) -> StoreResult<()> {
        let open = self.catalog.open.take().expect("an empty segment is never sealed");
        let (contents, mut segment) = (open.contents(Reach::Disk)?, Stored::clone(&open));
        let (file, encoded) = (self.writable(&mut segment)?, contents.encode());
        let extent = extent_of(&encoded, contents.end_of_blocks());
        self.folder.write(&*file, &encoded, extent.offset)?;
        // An earlier life may have written further, with another version of zstd.
        if self.folder.or_fail(file.size())? > extent.end() {
            self.folder.change(|_| file.truncate(extent.end()))?;
        }
        self.folder.sync(&*file)?;
        segment.local.iter_mut().for_each(|local| local.contents = Some(extent));
        (segment.description.digest, segment.resident) = (contents.digest(), None);

        let progress = &mut self.catalog.progress;
        (progress.sealed, progress.digest) = (progress.sealed + 1, segment.description.digest);
        let old = progress.sealed.checked_sub(SEGMENTS_HELD + 1).map(FileId::segment);
        self.catalog.put(segment.held_if_room());
        if let Some(old) = old.and_then(|id| self.catalog.get(id)) {
            self.catalog.put(old.released());
        }
        Ok(())
    }

    /// Decides what the file will hold. A build writes it once its segments have their runs.
    fn close_index(&mut self) {
        let progress = &self.catalog.progress;
        let unlisted = self.catalog.within(FileKind::Segment, progress.listed..progress.sealed);
        let archived = unlisted.iter().take_while(|it| it.description.archived.is_some()).count();
        let id = FileId { kind: FileKind::Index, first: progress.closed, end: progress.sealed };
        let lists = progress.listed..progress.listed + archived as u32;
        let progress = &mut self.catalog.progress;
        (progress.closed, progress.listed) = (id.end, lists.end);
        progress.closings.push(Closing { id, lists, keys: progress.keys, archived: None });
    }

    pub(super) fn note_archived(&mut self, copy: Archived, shared: &Shared) {
        let Catalog { progress, .. } = &mut self.catalog;
        if let Some(closing) = progress.closings.iter_mut().find(|it| it.id == copy.file) {
            closing.archived.get_or_insert(copy);
            return;
        }
        let is_sealed =
            copy.file.end <= progress.sealed && !FileKind::RUNS.contains(&copy.file.kind);
        let file =
            self.catalog.get(copy.file).filter(|it| is_sealed && it.description.archived.is_none());
        match file.map(|file| Stored::clone(file)) {
            Some(mut file) if file.description.digest == copy.digest => {
                file.description.archived = Some(copy);
                self.catalog.put(file);
            }
            Some(_) => shared.note_divergence(copy.file.first),
            None => {}
        }
    }

    /// Puts a closed index in place of its runs.
    pub(super) fn finish_closing(&mut self, index: Stored, shared: &Shared) {
        let Closing { id, archived, .. } = self.catalog.progress.closings.remove(0);
        let retire = |older: &Arc<Stored>| {
            let is_held = older.local.as_ref()?.held.is_some();
            (is_held || older.resident.is_some()).then(|| older.released())
        };
        for retired in Vec::from_iter(self.catalog.of(FileKind::Index).iter().filter_map(retire)) {
            self.catalog.put(retired);
        }
        self.catalog.put(index);
        self.catalog.retain(FileKind::Heads, |run| run.id().first >= id.end);
        if let Some(copy) = archived {
            self.note_archived(copy, shared);
        }
    }
}
