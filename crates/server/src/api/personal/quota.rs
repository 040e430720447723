//! How much each firm has in the store of personal data, as far as this node knows.
//!
//! No replica hears of uploads, so each node sweeps the store now and then, and adds what it has
//! itself taken since. See journal/personal-data.md.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use hopwire_machine::personal::counted_bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

/// A firm that adds this part of its quota here brings the next sweep forward.
const HASTENING_PART: u64 = 16;
const PAUSE_MIN: Duration = Duration::from_secs(1);
const QUIET_PAUSE_MIN: Duration = Duration::from_secs(60);
/// A pause is also this many times as long as the last sweep, so that a large store is seldom read.
const PAUSE_IN_SWEEPS: u32 = 10;
const QUIET_PAUSE_IN_SWEEPS: u32 = 100;

pub struct Quota {
    pub bytes: u64,
    firms: Mutex<HashMap<String, Usage>>,
    hasten: Notify,
}

#[derive(Default)]
struct Usage {
    /// What the last sweep found, and what was added here until the present one began.
    counted: u64,
    /// Since the last sweep began, which may have missed it.
    added: u64,
    /// How many sweeps have begun.
    round: u64,
}

/// What a file has been counted for before it is written.
pub struct Charge {
    firm: String,
    bytes: u64,
    round: u64,
}

impl Quota {
    pub fn new(bytes: u64) -> Self {
        Self { bytes, firms: Mutex::default(), hasten: Notify::new() }
    }

    /// Counts a file that is about to be written, if it fits in what the firm has left.
    pub fn take(&self, firm: &str, length: usize) -> Option<Charge> {
        let (mut firms, bytes) = (self.firms.lock(), counted_bytes(length as u64));
        let usage = firms.entry(firm.into()).or_default();
        let fits = usage.counted + usage.added + bytes <= self.bytes;
        usage.added += if fits { bytes } else { 0 };
        // A firm that is refused may have made room since the last sweep.
        if !fits || usage.added >= self.bytes / HASTENING_PART {
            self.hasten.notify_one();
        }
        fits.then(|| Charge { firm: firm.into(), bytes, round: usage.round })
    }

    /// For a file that was not written after all. A sweep that has begun since puts the count right itself.
    pub fn give_back(&self, Charge { firm, bytes, round }: Charge) {
        if let Some(usage) = self.firms.lock().get_mut(&firm).filter(|it| it.round == round) {
            usage.added -= bytes;
        }
    }

    /// Sweeps once, and returns when the next sweep is due.
    pub async fn sweep_and_pause(
        &self,
        sweep: impl Future<Output = io::Result<HashMap<String, u64>>>,
        report: impl FnOnce(io::Error),
    ) {
        let began = Instant::now();
        let swept = self.recount(sweep).await.map_err(report);
        // A wait for a silent store says nothing of its size.
        let took = swept.map_or(Duration::ZERO, |()| began.elapsed());
        sleep(PAUSE_MIN.max(PAUSE_IN_SWEEPS * took)).await;
        let quiet_pause = QUIET_PAUSE_MIN.max(QUIET_PAUSE_IN_SWEEPS * took);
        let _ = timeout(quiet_pause, self.hasten.notified()).await;
    }

    async fn recount(
        &self,
        sweep: impl Future<Output = io::Result<HashMap<String, u64>>>,
    ) -> io::Result<()> {
        for usage in self.firms.lock().values_mut() {
            usage.counted += std::mem::take(&mut usage.added);
            usage.round += 1;
        }
        let found = sweep.await?;
        let mut firms = self.firms.lock();
        firms.values_mut().for_each(|usage| usage.counted = 0);
        for (firm, bytes) in found {
            firms.entry(firm).or_default().counted = bytes;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_firm_has_what_the_last_sweep_found_and_what_came_during_and_after_it() {
        let quota = Quota::new(4 * 4096);
        let room_of = |firm| (0..9).take_while(|_| quota.take(firm, 1).is_some()).count();
        assert_eq!((room_of("acme"), room_of("bolt")), (4, 4));

        assert!(quota.recount(async { Err(io::Error::other("it is down")) }).await.is_err());
        assert_eq!(room_of("acme"), 0);

        let sweep = async {
            assert!(quota.take("cork", 1).is_some());
            Ok([("acme".into(), 4096), ("cork".into(), 4096)].into())
        };
        quota.recount(sweep).await.unwrap();
        assert_eq!(["acme", "bolt", "cork"].map(room_of), [3, 4, 2]);
    }
}
