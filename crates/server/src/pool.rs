//! The threads that run a node.
//!
//! They are all alike. Whichever is woken reads what has arrived, runs the turns that follow from
//! it, and writes what is due, so a message changes threads nowhere on its way through. While one
//! works the others wait on the sockets, so a long turn delays nothing but its own task.
//!
//! On a busy node a socket wakes nobody while any worker is awake. That worker reads it after its
//! slice, so turns are fuller and their memory stays on one core. Another comes when work is left
//! over, and at every tick, so a long turn delays a message by a tick at most.

mod poller;
#[cfg(test)]
pub mod tests;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::thread;
use std::time::Duration;

use hopwire_model::Moment;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;

pub use self::poller::{Poller, SocketId};
use crate::batching::{Cadence, Throttle};
use hopwire_machine::clock;

/// How long a worker runs turns before it writes what is due, and calls for help if work is still
/// waiting. Waking a thread costs about a tenth of this.
const SLICE: Duration = Duration::from_micros(250);
/// Work that ends sooner only waits longer for the tick. So a slice is a quarter of the interval, up
/// to this, and fewer threads share the work and its memory.
const SLICE_MAX: Duration = Duration::from_millis(1);
/// Programs run on these stacks. Only the pages that are touched take memory.
const STACK_BYTES: usize = 16 << 20;

/// What the pool runs.
pub trait Job: Send + Sync + 'static {
    /// What each thread keeps for itself.
    type Worker;

    fn worker(&self) -> Self::Worker;
    fn read(&self, worker: &mut Self::Worker, socket: SocketId);
    /// Makes runnable the turns whose timers are due.
    fn fire_timers(&self, now: Moment);
    /// Runs one turn. False if there was none to run.
    fn work(&self, worker: &mut Self::Worker) -> bool;
    /// How many turns could begin now.
    fn runnable(&self) -> usize;
    /// Sends on the batches that are due.
    fn flush(&self, now: Moment);
    /// When a batch or a timer is next due.
    fn next_due(&self) -> Moment;
}

pub struct Pool {
    poller: Arc<Poller>,
    cadence: Arc<Cadence>,
    threads: usize,
    /// Those of them that are there only to share a core with a long run. They add nothing to its capacity.
    spares: usize,
    /// Those that are not waiting for an event.
    awake: AtomicUsize,
    /// When a worker last came back from a turn or from waiting.
    last_seen: AtomicU64,
    announcements: Mutex<Throttle>,
    is_stopping: AtomicBool,
    wakeups: Counter,
}

impl Pool {
    pub fn new(
        poller: Arc<Poller>,
        cadence: Arc<Cadence>,
        threads: usize,
        spares: usize,
        wakeups: Counter,
    ) -> Arc<Self> {
        let threads = threads + spares;
        Arc::new(Self {
            poller,
            cadence,
            threads,
            spares,
            awake: AtomicUsize::new(threads),
            last_seen: AtomicU64::new(clock::now().0),
            announcements: Mutex::default(),
            is_stopping: AtomicBool::new(false),
            wakeups,
        })
    }

    pub fn start(self: &Arc<Self>, job: &Arc<impl Job>) -> io::Result<()> {
        (0..self.threads).try_for_each(|_| {
            let (pool, job) = (self.clone(), job.clone());
            let thread = thread::Builder::new().name("worker".into()).stack_size(STACK_BYTES);
            thread.spawn(move || pool.run(&*job)).map(drop)
        })
    }

    /// Each thread ends after its turn. Nobody waits for that, since a turn may hang on a disk.
    pub fn stop(&self) {
        self.is_stopping.store(true, SeqCst);
        self.poller.wake();
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(SeqCst)
    }

    /// For a thread outside the pool that has made a turn runnable.
    pub fn announce(&self, now: Moment) {
        match self.awake.load(SeqCst) {
            0 => self.poller.wake(),
            // It will find the work before it sleeps. The alarm is in case its turn is long.
            _ => self.wake_by_tick(now),
        }
    }

    /// As [`Self::announce`], for what comes in a stream: it is taken in batches.
    pub fn announce_throttled(&self, now: Moment) {
        let departure = self.announcements.lock().departure(self.cadence.interval(), now);
        if departure <= now { self.announce(now) } else { self.poller.wake_by(departure) }
    }

    /// How long every worker has been in one turn. Zero while any is free.
    pub fn stuck_for(&self, now: Moment) -> Duration {
        let is_full = self.awake.load(SeqCst) == self.threads;
        if is_full { now.since(Moment(self.last_seen.load(SeqCst))) } else { Duration::ZERO }
    }

    fn run(&self, job: &impl Job) {
        let (mut worker, mut ready) = (job.worker(), Vec::new());
        while !self.is_stopping() {
            ready.drain(..).for_each(|socket| job.read(&mut worker, socket));
            let has_more = self.work_for_a_slice(job, &mut worker);
            if has_more && self.awake.load(SeqCst) == self.threads {
                // Nobody else is waiting for events.
                self.poller.wait(Some(Duration::ZERO), &mut ready);
                self.mind_sockets();
                continue;
            }
            if !self.poller.is_listening() {
                self.poller.take_ready(&mut ready);
            }
            if !has_more && ready.is_empty() {
                self.sleep(job, &mut ready);
            } else if job.runnable() > 1 {
                self.poller.wake();
            }
        }
        self.poller.wake();
    }

    /// Returns whether there may be more to do.
    fn work_for_a_slice<J: Job>(&self, job: &J, worker: &mut J::Worker) -> bool {
        let began = clock::now();
        self.last_seen.store(began.0, SeqCst);
        let (mut now, slice) =
            (began, (self.cadence.interval().span() / 4).clamp(SLICE, SLICE_MAX));
        let is_busy = loop {
            job.fire_timers(now);
            // No one knows how long the turn will be, so another must come for what it would delay.
            match job.runnable() {
                0 => {}
                1 => self.wake_by_tick(job.next_due().max(now)),
                _ => self.wake_by_tick(now),
            }
            let has_worked = job.work(worker);
            now = clock::now();
            if !has_worked || now.since(began) >= slice {
                break has_worked;
            }
        };
        job.flush(now);
        self.cadence.note_work(self.threads - self.spares, began, now);
        is_busy
    }

    fn wake_by_tick(&self, moment: Moment) {
        self.poller.wake_by(self.cadence.interval().tick(moment));
    }

    fn sleep(&self, job: &impl Job, ready: &mut Vec<SocketId>) {
        self.awake.fetch_sub(1, SeqCst);
        // What was announced while this thread still counted as awake has woken nobody.
        self.poller.wake_by(job.next_due());
        if job.runnable() == 0 {
            self.mind_sockets();
            self.poller.wait(None, ready);
            self.wakeups.inc();
        }
        self.awake.fetch_add(1, SeqCst);
        self.mind_sockets();
    }

    /// Invariant: while any worker waits, either the sockets or the next tick will wake one.
    fn mind_sockets(&self) {
        if !self.poller.listen_if(|| !self.cadence.is_busy() || self.awake.load(SeqCst) == 0) {
            self.wake_by_tick(clock::now());
        }
    }
}
