//! Makes new files out of files that never change, so it needs no lock. Each step is one job.

use std::sync::Arc;

use hopwire_model::{FileId, FileKind, StoreResult};

use super::merge::Merge;
use super::shared::Shared;
use super::{Task, runs};
use crate::files::catalog::Catalog;
use crate::files::stored::{Reach, Stored};
use crate::node::jobs::Pool;

/// So many runs of one size are merged into one.
pub const FAN_IN: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// The runs of a segment.
    Runs(u32),
    /// A longer run, or a closed index, from the runs that it covers.
    Merge(FileId),
    /// A damaged run, from its segments.
    Rebuild(FileId),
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
}

impl Build {
    pub fn start(goal: Goal, generation: u64, catalog: Catalog, shared: Arc<Shared>) {
        let mut to_make = Vec::new();
        if let Goal::Rebuild(id) = goal {
            list_parts(id, &mut to_make);
        }
        Self { goal, generation, catalog, merge: None, to_make, made: Vec::new() }.add_job(shared);
    }

    fn add_job(mut self, shared: Arc<Shared>) {
        let node = shared.folder.node.clone();
        let may_fetch = matches!(self.goal, Goal::Rebuild(_)) && node.options.bucket.is_some();
        node.jobs.add(if may_fetch { Pool::Archive } else { Pool::Disk }, move || {
            if shared.is_stopped() {
                return;
            }
            match self.step().transpose() {
                None => self.add_job(shared),
                Some(files) => {
                    let Self { goal, generation, .. } = self;
                    drop(self);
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
                Goal::Runs(segment) => self.index(segment, &FileKind::RUNS)?,
                Goal::Merge(id) => self.merge = Some(self.begin_merge(id)?),
                Goal::Rebuild(_) => self.make_next_part()?,
            }
        }
        let is_done = self.merge.is_none() && self.to_make.is_empty();
        Ok(is_done.then(|| std::mem::take(&mut self.made)))
    }

    fn index(&mut self, segment: u32, kinds: &[FileKind]) -> StoreResult<()> {
        let segment = self.catalog.segment(segment, Reach::Archive)?;
        self.made.extend(runs::of_segment(&segment, kinds)?);
        Ok(())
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
