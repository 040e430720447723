//! The thread that waits for the disk, so that the event loop does not.
//!
//! Whatever is queued while one sync runs goes into the next, so syncs get larger under load
//! instead of more frequent.

use std::io;
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use hopwire_directory::Catalog;
use hopwire_model::{LogWrite, StoreError, StoreResult, WriteNumber};
use hopwire_store::{Log, Patience};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::data_dir::CatalogCache;
use crate::metrics::Metrics;

enum Job {
    Write(Vec<LogWrite>),
    Cache(Arc<Catalog>),
    Stop,
}

/// Every write up to `number` is durable.
pub struct Synced {
    pub number: WriteNumber,
    /// Timed on this thread, so that a busy event loop is not taken for a slow disk.
    pub took: Duration,
}

/// Dropping it finishes the queued writes and closes the log. The queue needs no bound of its
/// own: consensus limits what may be in flight before it is synced.
pub struct LogThread {
    jobs: mpsc::Sender<Job>,
    synced: UnboundedReceiver<StoreResult<Synced>>,
    thread: Option<JoinHandle<u64>>,
    patience: Patience,
}

impl LogThread {
    pub fn start(
        log: Log,
        cache: CatalogCache,
        patience: Patience,
        metrics: Arc<Metrics>,
    ) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel();
        let (report, synced) = unbounded_channel();
        let its_patience = patience.clone();
        let work = move || {
            its_patience.give_to_this_thread();
            work(log, &cache, &queue, &report, &metrics)
        };
        let thread = thread::Builder::new().name("log".into()).spawn(work)?;
        Ok(Self { jobs, synced, thread: Some(thread), patience })
    }

    pub fn write(&self, writes: Vec<LogWrite>) {
        self.queue(Job::Write(writes));
    }

    pub fn cache(&self, catalog: Arc<Catalog>) {
        self.queue(Job::Cache(catalog));
    }

    /// After an error nothing more is written.
    pub fn poll_synced(&mut self, context: &mut Context<'_>) -> Poll<StoreResult<Synced>> {
        let stopped = || Err(StoreError::Failed("the log's thread has stopped".into()));
        self.synced.poll_recv(context).map(|report| report.unwrap_or_else(stopped))
    }

    /// Finishes the queued writes that there is room for, and returns [`Log::batches_written`].
    pub fn close(&mut self) -> Option<u64> {
        self.patience.end();
        self.queue(Job::Stop);
        self.thread.take()?.join().ok()
    }

    fn queue(&self, job: Job) {
        // If the thread has stopped, `poll_synced` says why.
        let _ = self.jobs.send(job);
    }
}

impl Drop for LogThread {
    fn drop(&mut self) {
        self.close();
    }
}

fn work(
    mut log: Log,
    cache: &CatalogCache,
    queue: &mpsc::Receiver<Job>,
    report: &UnboundedSender<StoreResult<Synced>>,
    metrics: &Metrics,
) -> u64 {
    let mut stopping = false;
    while !stopping && let Ok(first) = queue.recv() {
        let mut group = Vec::new();
        for job in std::iter::once(first).chain(queue.try_iter()) {
            match job {
                Job::Write(writes) => group.extend(writes),
                Job::Cache(catalog) => cache.save(&*catalog),
                Job::Stop => stopping = true,
            }
        }
        let Some(last) = group.last() else { continue };
        let began = Instant::now();
        let result =
            log.write(&group).map(|()| Synced { number: last.number, took: began.elapsed() });
        metrics.log_sync_seconds.observe(began.elapsed().as_secs_f64());
        stopping |= result.is_err();
        let _ = report.send(result);
    }
    log.batches_written()
}
