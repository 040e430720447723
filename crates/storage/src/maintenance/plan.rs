//! Decides what to build next.
//!
//! Four runs of one length are merged only if they begin at a multiple of their joint length. So
//! replicas make the same runs at whatever pace each goes, and can repair and fill each other.
//!
//! Large runs skip the first of those merges. Sixteen of them make the same run in one merge as in five,
//! and each row is written once less. See journal/fewer-merges.md.
//!
//! The parts of a split share their parent's runs, on the disk and in memory. Each part that merged those
//! would make a copy of its own, so they stay as they are until only one part on this node has them.

use std::collections::BTreeMap;
use std::sync::Arc;

use hopwire_model::{FileId, FileKind, KeyRange, Part, StoreError, StoreResult};
use tracing::warn;

use super::build::{self, Build, Built, FAN_IN, Goal};
use super::mending::Mending;
use super::shared::Shared;
use super::{Maintainer, lacks_runs};
use crate::files::stored::Stored;

/// Bounds a merge's memory.
const RUN_KEYS_MAX: u64 = 12 << 20;
/// Those have no filter, and 24 times as many keys to a page. A look reads a page of every run.
const USED_KEYS_MAX: u64 = 16 * RUN_KEYS_MAX;
/// Receipts and dated ids leave a run at a time, so a run spans no more than this part of their stay.
const RETENTION_PARTS: u32 = 8;

const WIDE_FAN_IN: u32 = FAN_IN * FAN_IN;

/// At most one of each sort is under way.
#[derive(Default)]
pub struct Builds {
    running: Vec<Goal>,
    /// Counts the checkpoints taken from peers. A build from before one is of no use.
    generation: u64,
    /// The archive failed a rebuild, so none begins until the next tick.
    pub is_resting: bool,
    /// Some build did not fit on the disk. It is tried again at the next tick.
    pub lacks_room: bool,
    /// The runs that could not be spliced, each with how many pieces were bad at that try.
    spliced_in_vain: BTreeMap<FileId, usize>,
}

impl Builds {
    pub fn are_idle(&self) -> bool {
        self.running.is_empty()
    }

    pub fn are_indexing(&self) -> bool {
        self.has_like(Goal::Runs(0))
    }

    pub fn abandon(&mut self) {
        *self = Self { generation: self.generation + 1, ..Self::default() };
    }

    fn has_like(&self, goal: Goal) -> bool {
        self.running.iter().any(|it| std::mem::discriminant(it) == std::mem::discriminant(&goal))
    }
}

impl Maintainer {
    pub(super) fn start_builds(&mut self, shared: &Arc<Shared>) {
        if self.builds.lacks_room {
            return;
        }
        let is_sound = |id| !shared.is_damaged(Part::File(id));
        let progress = &self.catalog.progress;
        let unindexed = (progress.indexed < progress.sealed).then_some(progress.indexed);
        let runs = unindexed.filter(|&number| is_sound(FileId::segment(number))).map(Goal::Runs);

        let closing =
            progress.closings.first().map(|it| it.id).filter(|id| id.end <= progress.indexed);
        let has_sound_inputs = |&id: &FileId| {
            let (before, runs) = build::inputs(id, &self.catalog);
            before.into_iter().chain(runs).all(|input| is_sound(input.id()))
        };
        let merge =
            closing.into_iter().chain(self.merges()).find(has_sound_inputs).map(Goal::Merge);

        let lost = self
            .mendings
            .iter()
            .filter(|(_, it)| !self.builds.is_resting && it.calls_for_a_rebuild());
        let has_sound_segments = |id: &FileId| id.segments().map(FileId::segment).all(is_sound);
        let mut lost = lost.map(|(&id, _)| id);
        let bad_pieces = self.mendings.values().map(Mending::bad_pieces).sum();
        let is_settled = |id| is_sound(id) || shared.is_stuck(Part::File(id));
        let may_be_spliced = |id: &FileId| {
            id.segments().map(FileId::segment).all(is_settled)
                && self.builds.spliced_in_vain.get(id) != Some(&bad_pieces)
        };
        let rebuild = (lost.clone().find(has_sound_segments).map(Goal::Rebuild))
            .or_else(|| lost.find(may_be_spliced).map(Goal::Splice));

        for goal in [runs, merge, rebuild].into_iter().flatten() {
            if self.builds.has_like(goal) {
                continue;
            }
            match Build::new(goal, self.builds.generation, self.catalog.clone(), &self.folder) {
                Some(build) => {
                    if let Goal::Splice(id) = goal {
                        self.builds.spliced_in_vain.insert(id, bad_pieces);
                    }
                    self.builds.running.push(goal);
                    build.add_job(shared.clone());
                }
                None => self.builds.lacks_room = true,
            }
        }
    }

    /// The shortest first.
    fn merges(&self) -> Vec<FileId> {
        let mut merges = Vec::new();
        for kind in FileKind::RUNS {
            let origin = if kind == FileKind::Heads { self.catalog.progress.closed } else { 0 };
            let runs = self.catalog.within(kind, origin..u32::MAX).windows(FAN_IN as usize);
            let due = runs.filter_map(|runs| self.merge_of(runs, origin));
            let due = due.filter_map(|id| self.widened(id, origin));
            merges.extend(due.filter(|&id| !self.copies_what_is_shared(id)));
        }
        merges.sort_by_key(|id| id.end - id.first);
        merges
    }

    /// Whether a merge would copy more of the runs that other stores have too than it has of its own.
    fn copies_what_is_shared(&self, id: FileId) -> bool {
        if self.catalog.progress.keys == KeyRange::ALL {
            return false;
        }
        let (mut shared, mut own) = (0, self.folder.node.options.block_bytes as u64);
        for run in self.catalog.within(id.kind, id.segments()) {
            *(if run.is_linked() { &mut shared } else { &mut own }) += run.description.plain_bytes;
        }
        shared > own
    }

    /// The merge to make in place of `id`, which is usually itself. `None` if it waits for more runs.
    fn widened(&self, id: FileId, origin: u32) -> Option<FileId> {
        let (options, indexed) = (&self.folder.node.options, self.catalog.progress.indexed);
        let first = id.first - (id.first - origin) % WIDE_FAN_IN;
        let wide = first..indexed.min(first + WIDE_FAN_IN);
        let runs = self.catalog.within(id.kind, wide.clone());
        let inputs = self.catalog.within(id.kind, id.segments());
        let bytes: u64 = inputs.iter().map(|run| run.description.plain_bytes).sum();
        let are_all_unmerged = id.end - id.first == FAN_IN && runs.len() == wide.len();
        if !are_all_unmerged || bytes < options.large_merge_bytes || (options.may_have_old_peers)()
        {
            return Some(id);
        }
        (runs.len() == WIDE_FAN_IN as usize).then(|| self.merge_of(runs, origin).unwrap_or(id))
    }

    fn merge_of(&self, runs: &[Arc<Stored>], origin: u32) -> Option<FileId> {
        let id = FileId { end: runs.last()?.id().end, ..runs[0].id() };
        let length = id.end - id.first;
        let are_siblings = (id.first - origin).is_multiple_of(length)
            && runs.iter().all(|run| run.id().segments().len() * runs.len() == length as usize);
        let span = runs.iter().map(|run| run.description.span).reduce(|a, b| a.join(b))?;
        let options = &self.folder.node.options;
        let stay = match id.kind {
            FileKind::Receipts => Some(options.receipt_retention),
            FileKind::DatedTombstones => options.dated_id_window.map(|window| 2 * window),
            _ => None,
        };
        let keys_max = if id.kind == FileKind::UsedKeys { USED_KEYS_MAX } else { RUN_KEYS_MAX };
        let is_small = runs.iter().map(|run| run.description.keys).sum::<u64>() <= keys_max
            && stay
                .is_none_or(|it| span.highest.time.since(span.lowest.time) <= it / RETENTION_PARTS);
        (are_siblings && is_small).then_some(id)
    }

    pub(super) fn take_built(&mut self, built: Built, shared: &Arc<Shared>) -> StoreResult<()> {
        let Built { goal, generation, files } = built;
        if generation != self.builds.generation {
            return Ok(());
        }
        self.builds.running.retain(|&running| running != goal);
        if let Goal::Runs(segment) = goal
            && let Some(unsaved) = self.unsaved.as_mut().filter(|it| lacks_runs(it))
        {
            match &files {
                Ok(runs) => {
                    runs.iter().for_each(|run| unsaved.catalog.put(run.clone()));
                    unsaved.catalog.progress.indexed = segment + 1;
                }
                // Damage or a full disk may last, and the log must not grow meanwhile.
                Err(StoreError::Damaged(_) | StoreError::Full(_)) => self.save(shared)?,
                Err(_) => {}
            }
        }
        if let Goal::Splice(id) = goal
            && !matches!(files, Err(StoreError::Damaged(_)))
        {
            self.builds.spliced_in_vain.remove(&id);
        }
        let files = match shared.reporting(files) {
            Ok(files) => files,
            Err(StoreError::Damaged(_)) => return Ok(()),
            Err(StoreError::Full(_)) => {
                self.builds.lacks_room = true;
                return Ok(());
            }
            Err(error @ StoreError::Unavailable(_)) => {
                warn!(%error, "a damaged run cannot be made again yet");
                self.builds.is_resting = true;
                return Ok(());
            }
            Err(error) => return Err(error),
        };
        self.is_rearranged = true;
        for file in files {
            match goal {
                Goal::Merge(id) if id.kind == FileKind::Index => self.finish_closing(file, shared),
                Goal::Runs(_) | Goal::Merge(_) => self.catalog.put(file),
                Goal::Rebuild(id) | Goal::Splice(id) => {
                    // A peer may have mended it meanwhile, and then a merge may have taken it.
                    if self.catalog.get(id).is_some() && self.mendings.remove(&id).is_some() {
                        self.catalog.put(file);
                        self.finish_repair(id, shared);
                    }
                }
            }
        }
        if let Goal::Runs(segment) = goal {
            self.catalog.progress.indexed = segment + 1;
        }
        Ok(())
    }
}
