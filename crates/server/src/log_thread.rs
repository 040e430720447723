//! The thread that writes the log that all the node's replicas share, and waits for the disk.
//!
//! Whatever is queued while one sync runs goes into the next, and no two begin within one interval.
//! So syncs get larger under load instead of more frequent, even on a disk that is very fast.

use std::num::NonZeroU64;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use hopwire_model::{GroupId, LogWrite, SavedLog, StoreResult};
use hopwire_storage::{EndNote, Wal};
use parking_lot::{Condvar, Mutex};

use crate::host::Host;
use hopwire_machine::clock;

/// How long no write must have come before the log tidies itself.
const LULL: Duration = Duration::from_millis(10);
const SCRUBS_PER_SECOND: u32 = 10;
/// The scrubber reads the device on this thread, so it takes small steps while writes are coming.
const BUSY_SCRUB_BYTES: u64 = 256 << 10;
const SYNC_NOTE_EVERY: Duration = Duration::from_millis(100);

/// It needs no bound of its own: consensus limits what may be in flight before it is synced.
#[derive(Default)]
pub struct LogQueue {
    jobs: Mutex<Jobs>,
    has_jobs: Condvar,
}

#[derive(Default)]
struct Jobs {
    writes: Vec<(GroupId, LogWrite)>,
    reads: Vec<(GroupId, mpsc::Sender<SavedLog>)>,
    removals: Vec<(GroupId, mpsc::Sender<()>)>,
}

impl LogQueue {
    pub fn write(&self, group: GroupId, write: LogWrite) {
        self.jobs.lock().writes.push((group, write));
        self.has_jobs.notify_one();
    }

    /// Waits until the group's queued writes have been made and reported.
    pub fn read(&self, group: GroupId) -> Option<SavedLog> {
        let (reply, saved) = mpsc::channel();
        self.jobs.lock().reads.push((group, reply));
        self.has_jobs.notify_one();
        saved.recv().ok()
    }

    /// Waits until the group's log, queued writes included, is gone for good.
    pub fn remove(&self, group: GroupId) -> Option<()> {
        let (reply, done) = mpsc::channel();
        self.jobs.lock().removals.push((group, reply));
        self.has_jobs.notify_one();
        done.recv().ok()
    }

    /// Exchanges `taken`, which is empty, for what is queued by `deadline`.
    fn take(&self, taken: &mut Jobs, deadline: Instant) {
        let mut jobs = self.jobs.lock();
        let is_empty = |jobs: &mut Jobs| {
            jobs.writes.is_empty() && jobs.reads.is_empty() && jobs.removals.is_empty()
        };
        self.has_jobs.wait_while_until(&mut jobs, is_empty, deadline);
        std::mem::swap(&mut *jobs, taken);
    }
}

/// Runs until the pool stops, or the disk fails. After a failed sync nothing says what the disk
/// holds, so that ends the whole node.
pub fn run(mut wal: Wal, host: &Host, scrub_rate: Option<NonZeroU64>) -> StoreResult<()> {
    let (mut jobs, mut next_scrub) = (Jobs::default(), Instant::now());
    let (mut next_tidying, mut batches) = (Some(Instant::now()), 0);
    while !host.pool.is_stopping() {
        host.log.take(&mut jobs, next_tidying.map_or(next_scrub, |at| at.min(next_scrub)));
        let began = Instant::now();
        if !jobs.writes.is_empty() {
            write(&mut wal, &mut jobs.writes, host)?;
            next_tidying = Some(Instant::now() + LULL);
            thread::sleep(host.cadence.interval().span().saturating_sub(began.elapsed()));
        } else if next_tidying.is_some_and(|at| at <= began) && !wal.maintain()? {
            next_tidying = None;
        }
        for (group, reply) in jobs.reads.drain(..) {
            drop(reply.send(wal.read(group)?));
        }
        for (group, reply) in jobs.removals.drain(..) {
            wal.remove(group)?;
            let _ = reply.send(());
        }
        if next_scrub <= began {
            next_scrub = began + Duration::from_secs(1) / SCRUBS_PER_SECOND;
            wal.check_names()?;
            if let Some(rate) = scrub_rate {
                let was_busy = std::mem::replace(&mut batches, wal.stats().batches) < batches;
                let most = if was_busy { BUSY_SCRUB_BYTES } else { u64::MAX };
                wal.scrub(rate.get().div_ceil(SCRUBS_PER_SECOND.into()).min(most))?;
            }
            let health = wal.health();
            if !health.repairs.is_empty() {
                next_tidying.get_or_insert(began);
            }
            host.node.note_log_health(health);
        }
        for group in wal.take_damaged() {
            host.node.handle_log_damaged(group, clock::now());
            host.pool.announce(clock::now());
        }
    }
    Ok(())
}

/// On a thread of its own, so that no write waits for a second sync.
pub fn sync_end_note(note: &EndNote, host: &Host) -> StoreResult<()> {
    while !host.pool.is_stopping() {
        note.sync()?;
        thread::sleep(SYNC_NOTE_EVERY);
    }
    Ok(())
}

fn write(wal: &mut Wal, writes: &mut Vec<(GroupId, LogWrite)>, host: &Host) -> StoreResult<()> {
    // Timed on this thread, so that busy workers are not taken for a slow disk.
    let began = clock::now();
    wal.write(writes)?;
    let now = clock::now();
    let took = now.since(began);
    writes.sort_by_key(|&(group, _)| group);
    for of_group in writes.chunk_by(|(one, _), (other, _)| one == other) {
        let (group, last) = &of_group[of_group.len() - 1];
        host.node.handle_synced(*group, last.number, took, now);
    }
    host.pool.announce(now);
    host.metrics.log_sync_seconds.observe(took.as_secs_f64());
    writes.clear();
    Ok(())
}
