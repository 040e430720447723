//! Paces the scrubbing of a node's stores: one after another, at one rate for all.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};

use hopwire_model::Moment;

use crate::maintenance::shared::Shared;
use crate::node::jobs::Pool;
use crate::node::lock;

/// What the scrubber pays for opening a file, so that it does not race through idle stores.
const SCRUB_FILE_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub struct Scrubber {
    is_running: AtomicBool,
    pace: Mutex<Pace>,
}

#[derive(Default)]
struct Pace {
    ticked_at: Option<Moment>,
    /// Bytes that it may read. A step may overdraw it.
    credit: i128,
    /// The stores that this round has still to finish, the current one last.
    round: Vec<Weak<Shared>>,
}

impl Scrubber {
    /// `seed` says with which store a round begins.
    pub fn resume(self: &Arc<Self>, stores: Vec<Arc<Shared>>, rate: u64, seed: u64, now: Moment) {
        let mut pace = lock(&self.pace);
        let elapsed = now.since(pace.ticked_at.replace(now).unwrap_or(now));
        let earned = i128::from(rate) * elapsed.as_millis() as i128 / 1000;
        pace.credit = (pace.credit + earned).min(rate.into());
        if !self.is_running.swap(true, Relaxed) {
            if pace.round.is_empty() {
                pace.round = stores.iter().rev().map(Arc::downgrade).collect();
                pace.round.rotate_right(
                    (seed >> 32).checked_rem(stores.len() as u64).unwrap_or(0) as usize
                );
            }
            self.add_job(&mut pace);
        }
    }

    fn add_job(self: &Arc<Self>, pace: &mut Pace) {
        let Some(shared) = pace.next_store() else { return self.is_running.store(false, Relaxed) };
        let (scrubber, node) = (self.clone(), shared.folder.node.clone());
        let step_bytes = node.options.step_bytes;
        node.jobs.add(Pool::Disk, move || scrubber.run_job(shared, step_bytes));
    }

    /// Takes many small stores in one job, since waking a thread costs more than checking one.
    fn run_job(self: &Arc<Self>, mut shared: Arc<Shared>, step_bytes: u64) {
        let mut spent = 0;
        loop {
            let (bytes, has_ended) =
                shared.with_keeper(|it| it.scrub(&shared)).unwrap_or((0, true));
            let mut pace = lock(&self.pace);
            pace.credit -= i128::from(bytes + SCRUB_FILE_BYTES);
            pace.round.pop_if(|_| has_ended);
            spent += bytes + SCRUB_FILE_BYTES;
            match pace.next_store().filter(|_| spent < step_bytes) {
                Some(next) => shared = next,
                None => return self.add_job(&mut pace),
            }
        }
    }
}

impl Pace {
    /// `None` at the end of a round, or of the credit.
    fn next_store(&mut self) -> Option<Arc<Shared>> {
        while self.round.pop_if(|store| store.strong_count() == 0).is_some() {}
        self.round.last().and_then(Weak::upgrade).filter(|_| self.credit > 0)
    }
}
