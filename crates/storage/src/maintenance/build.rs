//! Makes new files out of files that never change, so it needs no lock. Each step is one job.

use std::sync::Arc;

use hopwire_model::{FileId, FileKind, StoreError, StoreResult};

use super::merge::Merge;
use super::shared::Shared;
use super::splice::splice;
use super::{Task, runs};
use crate::files::catalog::Catalog;
use crate::files::folder::Folder;
use crate::files::stored::{Reach, Stored};
use crate::node::jobs::Pool;
use crate::room::Promise;

/// So many runs of one size are merged into one.
pub const FAN_IN: u32 = 4;
/// So much of the last segment that was indexed stays in the cache.
const CACHED_END_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// The runs of a segment.
    Runs(u32),
    /// A longer run, or a closed index, from the runs that it covers.
    Merge(FileId),
    /// A damaged run, from its segments.
    Rebuild(FileId),
    /// The same, if no replica has some part of those.
    Splice(FileId),
}

impl Goal {
    /// How much it must leave free. Only a merge can be put off for long, and closing an index may be
    /// what lets old history leave the disk.
    fn reserve_bytes(self, folder: &Folder) -> Option<u64> {
        let Self::Merge(id) = self else { return None };
        let reserve = folder.node.options.room.reserve_bytes();
        Some(if id.kind == FileKind::Index { reserve / 2 } else { reserve })
    }
}

pub struct Built {
    pub goal: Goal,
    pub generation: u64,
    pub files: StoreResult<Vec<Stored>>,
}

pub struct Build {
    goal: Goal,
    generation: u64,
    catalog: Catalog,
    merge: Option<Merge>,
    /// Of a rebuild: the runs still to be made, the next one last, and those not yet merged.
    to_make: Vec<FileId>,
    made: Vec<Stored>,
    _room: Option<Promise>,
}

impl Build {
    /// `None` for a merge that does not fit above the reserve, beside all the node's others.
    pub fn new(goal: Goal, generation: u64, catalog: Catalog, folder: &Folder) -> Option<Self> {
        let (mut to_make, mut _room) = (Vec::new(), None);
        match goal {
            Goal::Runs(_) => {}
            Goal::Rebuild(id) | Goal::Splice(id) => list_parts(id, &mut to_make),
            Goal::Merge(id) => {
                let (before, runs) = inputs(id, &catalog);
                let bytes = before.into_iter().chain(runs).map(|input| input.size()).sum();
                let spare_bytes = folder.spare_bytes(goal.reserve_bytes(folder)?);
                _room = Some(folder.node.options.room.promise(bytes, spare_bytes)?);
            }
        }
        Some(Self { goal, generation, catalog, merge: None, to_make, made: Vec::new(), _room })
    }

    pub fn add_job(mut self, shared: Arc<Shared>) {
        let node = shared.folder.node.clone();
        let may_fetch = matches!(self.goal, Goal::Rebuild(_) | Goal::Splice(_))
            && node.options.bucket.is_some();
        node.jobs.add(if may_fetch { Pool::Archive } else { Pool::Disk }, move || {
            if shared.is_stopped() {
                return;
            }
            let (folder, reserve) = (&shared.folder, self.goal.reserve_bytes(&shared.folder));
            let step = match reserve.is_some_and(|reserve| folder.spare_bytes(reserve) == 0) {
                true => Err(StoreError::Full("only the reserve is left".into())),
                false => self.step(),
            };
            match step.transpose() {
                None => self.add_job(shared),
                Some(files) => {
                    let Self { goal, generation, .. } = self;
                    drop(self);
                    // The maintainer would delete what was written, but it may be waiting for that room.
                    let files = match files {
                        Err(full @ StoreError::Full(_)) => folder.delete_unwanted().and(Err(full)),
                        other => other,
                    };
                    shared.post(Task::Built(Built { goal, generation, files }));
                }
            }
        });
    }

    fn step(&mut self) -> StoreResult<Option<Vec<Stored>>> {
        if let Some(mut merge) = self.merge.take() {
            match merge.step()? {
                true => self.made.push(merge.finish()?),
                false => self.merge = Some(merge),
            }
        } else {
            match self.goal {
                Goal::Runs(segment) => {
                    self.index(segment, &FileKind::RUNS)?;
                    self.uncache_up_to_end_of(segment);
                }
                Goal::Merge(id) => self.merge = Some(self.begin_merge(id)?),
                Goal::Rebuild(_) | Goal::Splice(_) => self.make_next_part()?,
            }
        }
        let is_done = self.merge.is_none() && self.to_make.is_empty();
        if let Goal::Splice(id) = self.goal
            && let Some(partial) = self.made.pop_if(|_| is_done)
        {
            let damaged = self.catalog.get(id);
            self.made.extend(damaged.map(|it| splice(it, partial)).transpose()?);
        }
        Ok(is_done.then(|| std::mem::take(&mut self.made)))
    }

    fn index(&mut self, segment: u32, kinds: &[FileKind]) -> StoreResult<()> {
        let segment = self.catalog.segment(segment, Reach::Archive)?;
        self.made.extend(match self.goal {
            Goal::Splice(_) => runs::of_what_is_left(&segment, kinds)?,
            _ => runs::of_segment(&segment, kinds)?,
        });
        Ok(())
    }

    /// A full cache drops what is new and unread first, which would be the open segment before it is
    /// indexed. So all but the end of this segment makes room: the feed has most likely read it by now.
    fn uncache_up_to_end_of(&self, segment: u32) {
        let get = |number| self.catalog.get(FileId::segment(number));
        segment.checked_sub(1).and_then(get).inspect(|before| before.uncache_blocks_but(0));
        get(segment).inspect(|it| it.uncache_blocks_but(CACHED_END_BYTES));
    }

    fn begin_merge(&self, id: FileId) -> StoreResult<Merge> {
        let Catalog { progress, .. } = &self.catalog;
        let (before, runs) = inputs(id, &self.catalog);
        let closing = progress.closings.iter().find(|it| it.id == id);
        let (lists, keys) = closing.map(|it| (it.lists.clone(), it.keys)).unwrap_or_default();
        let listed = self.catalog.within(FileKind::Segment, lists).iter();
        Merge::new(
            id,
            before.cloned(),
            runs.to_vec(),
            listed.map(|it| it.description.clone()).collect(),
        )
        .map(|merge| merge.within(keys))
    }

    fn make_next_part(&mut self) -> StoreResult<()> {
        let id = self.to_make.pop().expect("a rebuild ends with its last part");
        if id.segments().len() == 1 {
            return self.index(id.first, &[id.kind]);
        }
        let parts = self.made.drain(self.made.len() - FAN_IN as usize..).map(Arc::new).collect();
        self.merge = Some(Merge::new(id, None, parts, Vec::new())?);
        Ok(())
    }
}

/// What `id` is merged from: the closed index before it, if it is one too, and runs.
pub fn inputs(id: FileId, catalog: &Catalog) -> (Option<&Arc<Stored>>, &[Arc<Stored>]) {
    match id.kind {
        FileKind::Index => {
            (catalog.of(id.kind).last(), catalog.within(FileKind::Heads, id.segments()))
        }
        kind => (None, catalog.within(kind, id.segments())),
    }
}

/// A run and all that it was ever merged from, each before its own parts, the newest first.
fn list_parts(id: FileId, parts: &mut Vec<FileId>) {
    parts.push(id);
    let length = (id.end - id.first) / FAN_IN;
    for first in (0..FAN_IN).rev().filter(|_| length > 0).map(|part| id.first + part * length) {
        list_parts(FileId { first, end: first + length, ..id }, parts);
    }
}
