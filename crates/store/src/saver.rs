//! The store's one thread. It does every write to the archive, in the order asked, and merges,
//! scrubs and repairs when it has nothing else to do. A job's error is its last act.

mod repairing;

use std::any::Any;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, TryRecvError};
use std::time::{Duration, Instant};

use hopwire_model::{Checkpoint, Damage, Part, StoreError, StoreResult, Time};
use tracing::error;

use self::repairing::UnderWay;
use crate::Options;
use crate::block::{Block, BlockFiles, Extent};
use crate::changes::Changes;
use crate::export::Piece;
use crate::import::Import;
use crate::index::{Indexes, RunNumbers, Shelf};
use crate::log::Segments;
use crate::lost_keys::{LostKeys, Question};
use crate::manifest::Manifest;
use crate::repair::{PeerCopy, Scrubber};
use crate::snapshot::Snapshot;

const LOOK_AT_ROOM_EVERY: Duration = Duration::from_secs(1);

pub(crate) enum Job {
    Write(Block),
    Checkpoint(Checkpoint, Arc<Changes>),
    StartImport,
    ContinueImport,
    Import(Piece),
    FinishImport,
    Repair(Part),
    Copy(PeerCopy),
    Search(Question),
    Keys(Question, LostKeys),
    /// Closing a deleted file, or freeing a large table, takes too long for the replica's thread.
    Drop(Box<dyn Any + Send>),
}

pub(crate) enum Report {
    /// The history file can be read up to here.
    Written(u64),
    Checkpointed(Arc<Snapshot>),
    Imported(Arc<Snapshot>),
    /// The same checkpoint, perhaps with other runs.
    SavedAgain(Arc<Snapshot>),
    Found(Damage),
    Waiting {
        part: Part,
        wanted: Option<Range<u64>>,
        is_stuck: bool,
    },
    Repaired(Part),
    /// All that its indexes need of a peer's.
    Asking(Vec<Question>),
    Searched(Question, Option<LostKeys>),
    Scrubbed,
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
    /// As last saved.
    manifest: Manifest,
    repairs: UnderWay,
    scrubber: Option<Scrubber>,
    reports: Sender<Report>,
}

impl Saver {
    pub fn new(
        data: PathBuf,
        shelf: Shelf,
        from: &Snapshot,
        options: Options,
        log: Segments,
        reports: Sender<Report>,
    ) -> Self {
        let indexes = [from.heads.clone(), from.receipts.clone()];
        Self {
            scrubber: options.scrub_bytes_per_second.map(|rate| Scrubber::new(rate, &data, log)),
            manifest: from.manifest.clone(),
            repairs: UnderWay::new(options.block_bytes),
            reports,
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

    pub fn run(mut self, jobs: &Receiver<Job>) {
        if let Err(error) = self.serve(jobs) {
            self.report(Report::Stopped(error));
        }
        if let Err(error) = self.leave_files_in_place() {
            error!(%error, "cannot write the deleted archive again");
        }
    }

    /// A history that was deleted would go with its last descriptor. It may, if the store's whole
    /// directory has just gone too.
    fn leave_files_in_place(&self) -> StoreResult<()> {
        let is_kept = !self.options.is_scratch && self.data.parent().is_some_and(Path::exists);
        if is_kept && self.files.check_in_place().is_err() {
            self.files.put_back()?;
            self.manifest.save(&self.data)?;
        }
        if is_kept { self.files.read_again() } else { Ok(()) }
    }

    fn report(&self, report: Report) {
        // A store that is gone has no use for reports.
        drop(self.reports.send(report));
    }

    fn serve(&mut self, jobs: &Receiver<Job>) -> StoreResult<()> {
        while let Some(job) = self.work_until_next(jobs)? {
            match job {
                Job::Write(block) => {
                    self.files.append(&mut self.written, &block)?;
                    self.report(Report::Written(self.written.end.bytes));
                }
                Job::Checkpoint(checkpoint, changes) => {
                    let snapshot = self.checkpoint(checkpoint, &changes)?;
                    self.report(Report::Checkpointed(Arc::new(snapshot)));
                }
                Job::StartImport => self.start_import()?,
                Job::ContinueImport => {
                    self.import.as_mut().expect(IMPORTING).begin_another_transfer()
                }
                Job::Import(piece) => {
                    self.import.as_mut().expect(IMPORTING).take(piece, &mut self.numbers)?;
                }
                Job::FinishImport => {
                    let snapshot = self.finish_import()?;
                    self.report(Report::Imported(Arc::new(snapshot)));
                }
                Job::Repair(part) => self.begin_repair(part)?,
                Job::Copy(copy) => self.take_copy(&copy),
                Job::Search(question) => self.begin_search(question),
                Job::Keys(question, keys) => self.take_keys(&question, &keys),
                Job::Drop(garbage) => drop(garbage),
            }
        }
        Ok(())
    }

    /// The next job, or `None` once the store is gone.
    fn work_until_next(&mut self, jobs: &Receiver<Job>) -> StoreResult<Option<Job>> {
        loop {
            match jobs.try_recv() {
                Err(TryRecvError::Empty) => {}
                received => return Ok(received.ok()),
            }
            self.scrub_if_due()?;
            if self.repair_a_little()? | self.merge_a_little()? {
                continue;
            }
            self.make_room()?;
            let scrub_in =
                self.scrubber.as_ref().map(|it| it.due.saturating_duration_since(Instant::now()));
            match jobs.recv_timeout(scrub_in.unwrap_or(Duration::MAX).min(LOOK_AT_ROOM_EVERY)) {
                Err(RecvTimeoutError::Timeout) => {}
                received => return Ok(received.ok()),
            }
        }
    }

    /// The inputs of a merge wait for the next checkpoint, which a replica without room may never take.
    fn make_room(&mut self) -> StoreResult<()> {
        if self.indexes.retired_bytes() > self.options.room.spare() {
            let snapshot = self.save(self.manifest.clone())?;
            self.report(Report::SavedAgain(Arc::new(snapshot)));
        }
        Ok(())
    }

    fn merge_a_little(&mut self) -> StoreResult<bool> {
        let merged = self.indexes.merge_a_little(&mut self.numbers);
        let mut has_merged = self.unless_damaged(merged)?.unwrap_or(true);
        if let Some(import) = &mut self.import {
            has_merged |= import.indexes.merge_a_little(&mut self.numbers)?;
        }
        Ok(has_merged)
    }

    fn checkpoint(&mut self, checkpoint: Checkpoint, changes: &Changes) -> StoreResult<Snapshot> {
        self.files.put_back()?;
        self.newest_record = self.newest_record.max(changes.newest_record);
        self.indexes.add(changes, &mut self.numbers)?;
        if self.synced != self.written && !self.options.is_scratch {
            self.files.sync()?;
        }
        self.synced = self.written;
        let outline = self.files.outline().clone();
        self.save(Manifest {
            checkpoint: Some(checkpoint),
            history: self.synced,
            outline,
            newest_record: self.newest_record,
            ..Manifest::default()
        })
    }

    /// Completes `manifest` with the runs as they are now, and makes it durable.
    fn save(&mut self, mut manifest: Manifest) -> StoreResult<Snapshot> {
        let (heads, receipts) =
            (self.indexes.heads.index.clone(), self.indexes.receipts.index.clone());
        (manifest.heads, manifest.receipts) = (heads.describe(), receipts.describe());
        (manifest.next_run, manifest.owner) = (self.numbers.0, self.options.owner);
        manifest.save(&self.data)?;
        self.indexes.delete_retired()?;
        self.manifest = manifest.clone();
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
        let holes = import.holes.iter().map(|&hole| self.files.damage(Part::History(hole)));
        holes.for_each(|damage| self.report(Report::Found(damage)));
        let (checkpoint, indexes, changes) = import.finish(&mut self.written)?;
        self.indexes.adopt(indexes)?;
        self.checkpoint(checkpoint, &changes)
    }
}

const IMPORTING: &str = "the store starts an import before it passes on any of it";
