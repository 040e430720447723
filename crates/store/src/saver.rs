//! The store's one thread. It does every write to the archive, in the order asked, and merges
//! runs when it has nothing else to do. Its first error is its last act.

use std::any::Any;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, TryRecvError};

use foldhash::HashMap;
use hopwire_model::{Checkpoint, ReceiptKey, StoreError, StoreResult, Time};

use crate::Options;
use crate::appended::Appended;
use crate::block::{Block, BlockFiles, Extent};
use crate::export::Piece;
use crate::import::Import;
use crate::index::{IndexWriter, RunNumbers, Shelf};
use crate::manifest::Manifest;
use crate::snapshot::Snapshot;

type Receipts = HashMap<ReceiptKey, u64>;

/// What the indexes must learn at a checkpoint.
#[derive(Default)]
pub(crate) struct Changes {
    pub appended: Appended,
    pub receipts: Receipts,
    pub newest_record: Time,
}

impl Changes {
    /// Starts the next interval. It will be much like this one, and growing a table is a stall.
    pub fn take(&mut self) -> Self {
        let next = Self {
            appended: self.appended.with_room_for_as_many(),
            receipts: Receipts::with_capacity_and_hasher(self.receipts.len(), Default::default()),
            newest_record: self.newest_record,
        };
        std::mem::replace(self, next)
    }
}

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
    heads: IndexWriter,
    receipts: IndexWriter,
    numbers: RunNumbers,
    import: Option<Import>,
}

impl Saver {
    pub fn new(data: PathBuf, shelf: Shelf, from: &Snapshot, options: Options) -> Self {
        let retention = options.receipt_retention;
        Self {
            data,
            options,
            files: from.files.clone(),
            written: from.manifest.history,
            synced: from.manifest.history,
            heads: IndexWriter::new(from.heads.clone(), shelf.clone(), None),
            receipts: IndexWriter::new(from.receipts.clone(), shelf.clone(), Some(retention)),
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
                    report(Report::Written(self.written.bytes));
                }
                Job::Checkpoint(checkpoint, changes) => {
                    report(Report::Checkpointed(Arc::new(self.checkpoint(checkpoint, &changes)?)));
                }
                Job::StartImport => self.start_import()?,
                Job::Import(piece) => self.import.as_mut().expect(IMPORTING).take(piece)?,
                Job::FinishImport => {
                    let snapshot = Arc::new(self.finish_import()?);
                    report(Report::Imported(snapshot.clone()));
                    snapshot.delete_the_rest(&self.data, &self.shelf)?;
                }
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
            let merged_heads = self.heads.merge_a_little(&mut self.numbers)?;
            let merged_receipts = self.receipts.merge_a_little(&mut self.numbers)?;
            if !merged_heads && !merged_receipts {
                return Ok(jobs.recv().ok());
            }
        }
    }

    fn checkpoint(&mut self, checkpoint: Checkpoint, changes: &Changes) -> StoreResult<Snapshot> {
        let newest_record = changes.newest_record;
        self.index(changes)?;
        if self.synced != self.written && !self.options.is_scratch {
            self.files.sync()?;
        }
        self.synced = self.written;
        let (heads, receipts) = (self.heads.index.clone(), self.receipts.index.clone());
        let manifest = Manifest {
            generation: self.shelf.generation,
            checkpoint: Some(checkpoint),
            history: self.synced,
            newest_record,
            heads: heads.describe(),
            receipts: receipts.describe(),
            next_run: self.numbers.0,
        };
        manifest.save(&self.data)?;
        self.heads.delete_retired()?;
        self.receipts.delete_retired()?;
        Ok(Snapshot { manifest, files: self.files.clone(), heads, receipts })
    }

    fn index(&mut self, changes: &Changes) -> StoreResult<()> {
        let Changes { appended, receipts, newest_record } = changes;
        self.heads.add(appended.heads().into_iter(), *newest_record, &mut self.numbers)?;

        let mut receipts: Vec<_> = receipts.iter().map(|(key, offset)| (key.0, *offset)).collect();
        receipts.sort_unstable_by_key(|&(key, _)| u128::from_be_bytes(key));
        let receipts = receipts.iter().map(|(key, offset)| (key.as_slice(), *offset));
        self.receipts.add(receipts, *newest_record, &mut self.numbers)
    }

    fn start_import(&mut self) -> StoreResult<()> {
        let shelf = Shelf::new(&self.data, self.shelf.generation + 1, self.shelf.cache.clone());
        self.import = Some(Import::start(shelf)?);
        Ok(())
    }

    fn finish_import(&mut self) -> StoreResult<Snapshot> {
        let (snapshot, shelf) = self.import.take().expect(IMPORTING).finish(&self.data)?;
        *self = Self::new(self.data.clone(), shelf, &snapshot, self.options.clone());
        Ok(snapshot)
    }
}

const IMPORTING: &str = "the store starts an import before it passes on any of it";
