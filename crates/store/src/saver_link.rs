//! The replica's end of the line to the saver's thread.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{
    self, Receiver, RecvTimeoutError, Sender, SyncSender, TryRecvError, TrySendError,
};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use hopwire_model::{StoreError, StoreResult};

use crate::room::{Patience, Room};
use crate::saver::{Job, Report, Saver};

/// About 128 MB of blocks. A disk that falls further behind than this makes the replica wait.
const JOBS_MAX: usize = 256;
const LOOK_EVERY: Duration = Duration::from_millis(1);

pub(crate) struct SaverLink {
    // Fields drop in this order: closing the queue ends the thread, which is then waited for, and
    // only then is the directory unlocked.
    jobs: SyncSender<Job>,
    reports: Receiver<Report>,
    /// The saver says why it stops a moment before its channels close.
    has_stopped: AtomicBool,
    room: Room,
    _thread: JoinOnDrop,
    _lock: Arc<File>,
}

impl SaverLink {
    /// A saver cannot move between threads, so `saver` makes it on its own.
    pub fn start(
        saver: impl FnOnce(Sender<Report>) -> Saver + Send + 'static,
        room: Room,
        lock: Arc<File>,
    ) -> StoreResult<Self> {
        let (jobs, their_jobs) = mpsc::sync_channel(JOBS_MAX);
        let (their_reports, reports) = mpsc::channel();
        let patience = room.patience();
        let its_patience = patience.clone();
        let thread = thread::Builder::new()
            .name("saver".into())
            .spawn(move || {
                its_patience.give_to_this_thread();
                saver(their_reports).run(&their_jobs);
            })
            .map_err(|error| StoreError::Failed(format!("no thread to write with: {error}")))?;
        Ok(Self {
            jobs,
            reports,
            has_stopped: AtomicBool::new(false),
            room,
            _thread: JoinOnDrop(Some(thread), patience),
            _lock: lock,
        })
    }

    pub fn send(&self, mut job: Job) -> StoreResult<()> {
        loop {
            job = match self.jobs.try_send(job) {
                Err(TrySendError::Full(job)) => job,
                sent => return sent.map_err(|_| self.cause_of_stop()),
            };
            self.check_room()?;
            thread::sleep(LOOK_EVERY);
        }
    }

    /// Has `garbage` dropped on the other thread, or here if that has stopped.
    pub fn discard(&self, garbage: impl Send + 'static) {
        drop(self.jobs.try_send(Job::Drop(Box::new(garbage))));
    }

    pub fn poll(&self) -> StoreResult<Option<Report>> {
        match self.reports.try_recv() {
            Ok(report) => Ok(Some(self.noted(report))),
            Err(TryRecvError::Empty) if !self.has_stopped.load(Ordering::Relaxed) => Ok(None),
            Err(_) => Err(self.cause_of_stop()),
        }
    }

    pub fn wait(&self) -> StoreResult<Report> {
        loop {
            match self.reports.recv_timeout(LOOK_EVERY) {
                Err(RecvTimeoutError::Timeout) => self.check_room()?,
                report => return report.map(|it| self.noted(it)).map_err(|_| self.cause_of_stop()),
            }
        }
    }

    /// The replica's thread may wait for the disk, but not for its operator.
    fn check_room(&self) -> StoreResult<()> {
        if self.room.is_awaited() {
            return Err(StoreError::Full("the archive cannot be written".into()));
        }
        Ok(())
    }

    fn noted(&self, report: Report) -> Report {
        self.has_stopped.fetch_or(matches!(report, Report::Stopped(_)), Ordering::Relaxed);
        report
    }

    fn cause_of_stop(&self) -> StoreError {
        let cause = self.reports.try_iter().find_map(|report| match report {
            Report::Stopped(error) => Some(error),
            _ => None,
        });
        cause.unwrap_or_else(|| StoreError::Failed("the store has stopped writing".into()))
    }
}

struct JoinOnDrop(Option<JoinHandle<()>>, Patience);

impl Drop for JoinOnDrop {
    fn drop(&mut self) {
        self.1.end();
        // If it panicked, it has said so itself.
        drop(self.0.take().map(JoinHandle::join));
    }
}
