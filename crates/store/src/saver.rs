//! The store's one thread. It does every write to the archive, in the order asked, and merges
//! runs when it has nothing else to do. Its first error is its last act.

use std::any::Any;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, TryRecvError};

use hopwire_model::{Checkpoint, StoreError, StoreResult, Time};

use crate::Options;
use crate::block::{Block, BlockFiles, Extent};
use crate::changes::Changes;
use crate::export::Piece;
use crate::import::Import;
use crate::index::{Indexes, RunNumbers, Shelf};
use crate::manifest::Manifest;
use crate::snapshot::Snapshot;

pub(crate) enum Job {
    Write(Block),
    Checkpoint(Checkpoint, Arc<Changes>),
    StartImport,
    Import(Piece),
    FinishImport,
    /// Closing a deleted file, or freeing a large table, takes too long for the replica's thread.
    Drop(Box<dyn Any + Send>),
}

pub(crate) enum Report {
    /// The history file can be read up to here.
    Written(u64),
    Checkpointed(Arc<Snapshot>),
    Imported(Arc<Snapshot>),
    Stopped(StoreError),
}

pub(crate) struct Saver {
    data: PathBuf,
    shelf: Shelf,
    options: Options,
    files: Arc<BlockFiles>,
    written: Extent,
    synced: Extent,
    indexes: Indexes,
    newest_record: Time,
    numbers: RunNumbers,
    import: Option<Import>,
}

impl Saver {
    pub fn new(data: PathBuf, shelf: Shelf, from: &Snapshot, options: Options) -> Self {
        let indexes = [from.heads.clone(), from.receipts.clone()];
        Self {
            data,
            indexes: Indexes::new(indexes, &shelf, options.receipt_retention),
            newest_record: from.manifest.newest_record,
            options,
            files: from.files.clone(),
            written: from.manifest.history,
            synced: from.manifest.history,
            numbers: RunNumbers(from.manifest.next_run),
            import: None,
            shelf,
        }
    }

    pub fn run(mut self, jobs: &Receiver<Job>, reports: &Sender<Report>) {
        // A store that is gone has no use for reports.
        let report = |report| drop(reports.send(report));
        if let Err(error) = self.serve(jobs, report) {
            report(Report::Stopped(error));
        }
    }

    fn serve(&mut self, jobs: &Receiver<Job>, report: impl Fn(Report)) -> StoreResult<()> {
        while let Some(job) = self.merge_until_next(jobs)? {
            match job {
                Job::Write(block) => {
                    self.files.append(&mut self.written, &block)?;
                    report(Report::Written(self.written.end.bytes));
                }
                Job::Checkpoint(checkpoint, changes) => {
                    report(Report::Checkpointed(Arc::new(self.checkpoint(checkpoint, &changes)?)));
                }
                Job::StartImport => self.start_import()?,
                Job::Import(piece) => {
                    self.import.as_mut().expect(IMPORTING).take(piece, &mut self.numbers)?;
                }
                Job::FinishImport => report(Report::Imported(Arc::new(self.finish_import()?))),
                Job::Drop(garbage) => drop(garbage),
            }
        }
        Ok(())
    }

    /// The next job, or `None` once the store is gone.
    fn merge_until_next(&mut self, jobs: &Receiver<Job>) -> StoreResult<Option<Job>> {
        loop {
            match jobs.try_recv() {
                Err(TryRecvError::Empty) => {}
                received => return Ok(received.ok()),
            }
            let mut has_merged = self.indexes.merge_a_little(&mut self.numbers)?;
            if let Some(import) = &mut self.import {
                has_merged |= import.indexes.merge_a_little(&mut self.numbers)?;
            }
            if !has_merged {
                return Ok(jobs.recv().ok());
            }
        }
    }

    fn checkpoint(&mut self, checkpoint: Checkpoint, changes: &Changes) -> StoreResult<Snapshot> {
        self.newest_record = self.newest_record.max(changes.newest_record);
        self.indexes.add(changes, &mut self.numbers)?;
        if self.synced != self.written && !self.options.is_scratch {
            self.files.sync()?;
        }
        self.synced = self.written;
        let (heads, receipts) =
            (self.indexes.heads.index.clone(), self.indexes.receipts.index.clone());
        let manifest = Manifest {
            checkpoint: Some(checkpoint),
            history: self.synced,
            newest_record: self.newest_record,
            heads: heads.describe(),
            receipts: receipts.describe(),
            next_run: self.numbers.0,
        };
        manifest.save(&self.data)?;
        self.indexes.delete_retired()?;
        Ok(Snapshot { manifest, files: self.files.clone(), heads, receipts })
    }

    fn start_import(&mut self) -> StoreResult<()> {
        let indexes = Indexes::new(Default::default(), &self.shelf, self.options.receipt_retention);
        let import = Import::start(self.files.clone(), self.synced.end, indexes);
        self.import.replace(import).map_or(Ok(()), |given_up| given_up.indexes.discard())
    }

    /// Whatever this replica appended after its last checkpoint, the import has indexed too.
    fn finish_import(&mut self) -> StoreResult<Snapshot> {
        let import = self.import.take().expect(IMPORTING);
        let (checkpoint, indexes, changes) = import.finish(&mut self.written)?;
        self.indexes.adopt(indexes)?;
        self.checkpoint(checkpoint, &changes)
    }
}

const IMPORTING: &str = "the store starts an import before it passes on any of it";
