//! The maintainer makes every change to a store's files, one at a time and in the order asked.
//!
//! It is not a thread. Whenever it has tasks, one job for it is in the node's queue. What takes long
//! is a [`build`] with jobs of its own, so blocks and checkpoints never wait behind a merge.

mod adopt;
mod build;
mod dropping;
mod fork;
mod mending;
mod merge;
mod plan;
mod repair;
mod runs;
mod scrub;
mod segments;
pub mod shared;
mod splice;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use hopwire_model::{
    Archived, Checkpoint, Compress, FileId, FileKind, Part, Piece, Split, StoreResult, Time, Upkeep,
};

pub use self::adopt::Source;
use self::build::Built;
use self::dropping::Dropping;
use self::mending::Mending;
use self::plan::Builds;
use self::scrub::Scrub;
use self::shared::Shared;
use crate::files::catalog::Catalog;
use crate::files::folder::Folder;
use crate::files::manifest::{Manifest, Snapshot};
use crate::files::stored::Stored;
use crate::format::contents::{Description, Span};

pub enum Task {
    /// The next block of the open segment.
    Write(Bytes, Span),
    Upkeep(Upkeep),
    /// With the first checkpoint of the child, if it is to have a store here.
    Split(Split, Option<Checkpoint>),
    Checkpoint {
        checkpoint: Checkpoint,
        compress: Compress,
        tail: Bytes,
        expired_before: Time,
        is_importing: bool,
    },
    Built(Built),
    /// Whether the archive's copy of a file that is due to be dropped has read back whole.
    CopyChecked(Archived, StoreResult<()>),
    Mend(Part),
    /// Copies of pieces, from a peer's seat or from [`repair::ARCHIVE`].
    Copies(u8, Vec<(Piece, Bytes)>),
    /// Deletes the files of earlier transfers, except these.
    BeginStaging(Vec<PathBuf>),
    Stage {
        path: PathBuf,
        offset: u64,
        bytes: Bytes,
        /// With the last chunk: the name that the file then takes.
        finishes: Option<PathBuf>,
    },
    /// A sealed file has been staged whole. Another store of this node may have it too.
    Share(PathBuf, Box<Description>),
    /// Tries again what has failed, and deletes what is no longer read.
    Tick,
}

impl Task {
    fn bytes(&self) -> usize {
        match self {
            Self::Write(bytes, _) | Self::Stage { bytes, .. } => bytes.len(),
            _ => 0,
        }
    }
}

pub struct Maintainer {
    folder: Arc<Folder>,
    catalog: Catalog,
    /// `None` until there is a manifest. An idle replica never writes one.
    durable: Option<Arc<Snapshot>>,
    /// A checkpoint that waits for the runs of its sealed segments. Without them a start would need
    /// every block of those, and the log that could write a lost one again goes once this is saved.
    unsaved: Option<Snapshot>,
    /// Nothing has been applied since the checkpoint, so the catalog can be saved with it again.
    is_at_checkpoint: bool,
    /// A build or a repair has changed the catalog since it was saved.
    is_rearranged: bool,
    builds: Builds,
    dropping: Dropping,
    mendings: BTreeMap<FileId, Mending>,
    scrub: Scrub,
}

impl Maintainer {
    pub fn new(folder: Arc<Folder>, durable: Option<Arc<Snapshot>>) -> Self {
        let catalog: Catalog = durable.as_ref().map(|it| it.catalog.clone()).unwrap_or_default();
        durable.iter().for_each(|it| folder.offer_as_twins(it));
        Self {
            scrub: Scrub::new(&catalog, folder.node.options.seed),
            folder,
            catalog,
            durable,
            unsaved: None,
            is_at_checkpoint: true,
            is_rearranged: false,
            builds: Builds::default(),
            dropping: Dropping::default(),
            mendings: BTreeMap::new(),
        }
    }

    /// Does `task`, and a step of whatever is under way. True if there is more of that.
    fn step(&mut self, task: Option<Task>, shared: &Arc<Shared>) -> StoreResult<bool> {
        let is_news = !matches!(task, Some(Task::Write(..) | Task::Stage { .. } | Task::Share(..)));
        if let Some(task) = task {
            self.handle(task, shared)?;
        }
        let has_more = self.advance_mendings(shared)?;
        if is_news {
            self.start_builds(shared);
            self.start_drop_check(shared);
            shared.wants_tick.fetch_or(self.builds.lacks_room, Relaxed);
            if !(self.unsaved.as_ref().is_some_and(lacks_runs) && self.builds.are_indexing()) {
                self.save(shared)?;
            }
            if self.is_rearranged && self.is_at_checkpoint && self.builds.are_idle() {
                self.save_again(shared)?;
            }
        }
        shared.publish(&self.catalog, &self.durable);
        self.folder.delete_unwanted()?;
        if is_news {
            shared.wake();
        }
        Ok(has_more)
    }

    fn handle(&mut self, task: Task, shared: &Arc<Shared>) -> StoreResult<()> {
        match task {
            Task::Write(rows, span) => self.write_block(rows, span)?,
            Task::Upkeep(command) => self.upkeep(command, shared)?,
            Task::Split(split, first) => self.split(split, first, shared)?,
            Task::Checkpoint { mut checkpoint, compress, tail, expired_before, is_importing } => {
                if let Some(compressed) = compress(&checkpoint.memory) {
                    checkpoint.memory = compressed.into();
                }
                let is_kept = |run: &Stored| run.description.span.highest.time >= expired_before;
                self.catalog.retain(FileKind::Receipts, is_kept);
                if let Some(window) = self.folder.node.options.dated_id_window {
                    self.catalog.forget_dated_ids(window);
                }
                self.prepare(Some(checkpoint), tail, shared)?;
                if !is_importing {
                    self.folder.delete_staged_except(&[])?;
                }
            }
            Task::Built(built) => self.take_built(built, shared)?,
            Task::CopyChecked(copy, verdict) => self.finish_drop_check(&copy, verdict, shared),
            Task::Mend(part) => self.begin_mending(part, shared)?,
            Task::Copies(source, copies) => self.take_copies(source, copies)?,
            Task::BeginStaging(kept) => self.folder.delete_staged_except(&kept)?,
            Task::Stage { path, offset, bytes, finishes } => {
                self.stage(&path, offset, &bytes, finishes.as_deref())?
            }
            Task::Share(staged, file) => self.folder.share_with_twin(&staged, &file)?,
            Task::Tick => self.retry(),
        }
        Ok(())
    }

    /// A manifest comes before any other file, so files without one mean that it was lost.
    fn ensure_manifest(&mut self) -> StoreResult<()> {
        if self.durable.is_none() {
            Manifest::default().save(&self.folder)?;
            self.note_durable(Snapshot::default());
        }
        Ok(())
    }

    fn note_durable(&mut self, snapshot: Snapshot) {
        self.folder.offer_as_twins(self.durable.insert(Arc::new(snapshot)));
    }

    fn save_again(&mut self, shared: &Arc<Shared>) -> StoreResult<()> {
        let Snapshot { checkpoint, tail, .. } =
            self.durable.as_deref().cloned().unwrap_or_default();
        self.commit(checkpoint, tail, shared)
    }

    fn commit(
        &mut self,
        checkpoint: Option<Checkpoint>,
        tail: Bytes,
        shared: &Arc<Shared>,
    ) -> StoreResult<()> {
        self.prepare(checkpoint, tail, shared)?;
        self.save(shared)
    }

    /// Takes the files as they are now for [`Self::save`], and makes their bytes durable.
    fn prepare(
        &mut self,
        checkpoint: Option<Checkpoint>,
        tail: Bytes,
        shared: &Arc<Shared>,
    ) -> StoreResult<()> {
        self.ensure_manifest()?;
        self.restore_deleted_files(shared)?;
        if let Some(file) =
            self.catalog.open.as_ref().and_then(|it| it.local.as_ref()?.held.as_ref())
        {
            self.folder.sync(&**file)?;
        }
        self.unsaved = Some(Snapshot { checkpoint, catalog: self.catalog.clone(), tail });
        (self.is_at_checkpoint, self.is_rearranged) = (true, false);
        Ok(())
    }

    /// Only afterwards are the files that it no longer names let go.
    fn save(&mut self, shared: &Shared) -> StoreResult<()> {
        let Some(snapshot) = self.unsaved.take() else { return Ok(()) };
        self.folder.change(|fs| fs.create_dir(&self.folder.path))?;
        self.folder.sync_names()?;
        snapshot.manifest().save(&self.folder)?;
        let sealed = snapshot.catalog.progress.sealed;
        self.note_durable(snapshot);
        if shared.has_repairs() {
            return Ok(());
        }
        self.folder.delete_leftovers_below(sealed)
    }
}

fn lacks_runs(snapshot: &Snapshot) -> bool {
    snapshot.catalog.progress.indexed < snapshot.catalog.progress.sealed
}
