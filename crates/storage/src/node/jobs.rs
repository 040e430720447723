//! Background work. Storage owns no thread: its owner takes jobs from here and runs them.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex};

use super::lock;

/// Give each its own threads, so that an archive that hangs delays nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    Disk,
    Archive,
}

/// Some milliseconds of work. Any number may run at once, and in any order.
#[must_use = "a job that is dropped leaves its store waiting for ever"]
pub struct Job(Box<dyn FnOnce() + Send>);

impl Job {
    pub fn run(self) {
        (self.0)();
    }
}

/// A hash of the caller for whom a read is made, or zero.
pub type Asker = u64;

#[derive(Default)]
pub struct Jobs([Queue; 2]);

#[derive(Default)]
struct Queue {
    waiting: Mutex<Waiting>,
    has_changed: Condvar,
}

#[derive(Default)]
struct Waiting {
    /// The urgent ones first.
    jobs: VecDeque<Job>,
    /// The round and the asker of each of those. An asker has one job in each round.
    urgent: VecDeque<(u64, Asker)>,
    is_closed: bool,
}

impl Waiting {
    fn take(&mut self, place: usize) -> Option<Job> {
        self.urgent.remove(place);
        self.jobs.remove(place)
    }

    /// Returns where the asker's next job goes.
    fn book(&mut self, asker: Asker) -> usize {
        let next = self.urgent.iter().rfind(|it| it.1 == asker).map(|it| it.0 + 1);
        let round = next.or(self.urgent.front().map(|it| it.0 + 1)).unwrap_or(0);
        let place = self.urgent.partition_point(|it| it.0 <= round);
        self.urgent.insert(place, (round, asker));
        place
    }
}

impl Jobs {
    pub fn add(&self, pool: Pool, work: impl FnOnce() + Send + 'static) {
        self.insert(pool, Job(Box::new(work)), None);
    }

    /// For writing blocks and checkpoints, which memory and the log's length wait for. In the
    /// archive's pool, for reads, which must not wait behind a backlog of uploads.
    pub fn add_urgent(&self, pool: Pool, work: impl FnOnce() + Send + 'static) {
        self.add_for(0, pool, work);
    }

    /// An urgent job. Askers take turns.
    pub fn add_for(&self, asker: Asker, pool: Pool, work: impl FnOnce() + Send + 'static) {
        self.insert(pool, Job(Box::new(work)), Some(asker));
    }

    fn insert(&self, pool: Pool, job: Job, asker: Option<Asker>) {
        let queue = &self.0[pool as usize];
        let mut waiting = lock(&queue.waiting);
        if !waiting.is_closed {
            let place = asker.map(|it| waiting.book(it)).unwrap_or(waiting.jobs.len());
            waiting.jobs.insert(place, job);
            drop(waiting);
            queue.has_changed.notify_one();
        }
    }

    pub fn waiting(&self, pool: Pool) -> usize {
        lock(&self.0[pool as usize].waiting).jobs.len()
    }

    pub fn take(&self, pool: Pool, choose: impl FnOnce(usize) -> usize) -> Option<Job> {
        let mut waiting = lock(&self.0[pool as usize].waiting);
        let place = (!waiting.jobs.is_empty()).then(|| choose(waiting.jobs.len()))?;
        waiting.take(place)
    }

    pub fn wait_for(&self, pool: Pool) -> Option<Job> {
        let queue = &self.0[pool as usize];
        let is_idle = |waiting: &mut Waiting| waiting.jobs.is_empty() && !waiting.is_closed;
        queue.has_changed.wait_while(lock(&queue.waiting), is_idle).ok()?.take(0)
    }

    pub fn close(&self) {
        for queue in &self.0 {
            let closed = Waiting { is_closed: true, ..Waiting::default() };
            let unfinished = std::mem::replace(&mut *lock(&queue.waiting), closed);
            queue.has_changed.notify_all();
            drop(unfinished);
        }
    }
}
