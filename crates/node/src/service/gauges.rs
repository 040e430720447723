//! What a node measures of its own machine: its processor time, its disk and its load.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};
use std::time::Duration;

use hopwire_model::Moment;

/// A disk is judged by the quickest sync of each of so many rounds, since one slow sync shows nothing.
const SYNC_ROUNDS: usize = 3;
/// An idle disk is not judged.
const SYNC_REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// About what a node logs for a small request.
const LOG_BYTES_PER_REQUEST: f32 = 500.0;
/// A load is not over just because an election has interrupted it.
const LOAD_LASTS: Duration = Duration::from_secs(2);
/// A node that has been relieved measures better than it is.
const SPEED_REMEMBERED_FOR: Duration = Duration::from_secs(3);
/// A smoothed figure is of about this long.
const SMOOTHED_OVER: Duration = Duration::from_millis(250);

/// Any thread writes here, and housekeeping reads it once in a round.
#[repr(align(128))]
pub struct Gauges {
    /// In percent. Zero if it has not been measured since the node was last idle.
    speed: AtomicU8,
    quickest_sync_micros: AtomicU64,
    logged_bytes: AtomicU64,
    is_loaded: AtomicBool,
}

/// The gauges over the last few rounds.
#[derive(Default)]
pub struct Readings {
    /// The latest and the smoothed.
    speed: Option<(f32, f32)>,
    /// The least that the smoothed speed has lately been, and when.
    least_speed: Option<(f32, Moment)>,
    syncs: VecDeque<(Moment, Duration)>,
    /// In multiples of a trickle.
    load: f32,
    loaded_until: Moment,
}

impl Default for Gauges {
    fn default() -> Self {
        let (speed, logged_bytes, is_loaded) = Default::default();
        Self { speed, quickest_sync_micros: u64::MAX.into(), logged_bytes, is_loaded }
    }
}

impl Gauges {
    pub fn note_speed(&self, percent: u8) {
        self.speed.store(percent.clamp(1, 100), Relaxed);
    }

    /// The part of the processor time that the node lately got, of what it asked for.
    pub fn granted(&self) -> f32 {
        match self.speed.load(Relaxed) {
            0 => 1.0,
            percent => f32::from(percent) / 100.0,
        }
    }

    pub fn note_sync(&self, took: Duration) {
        self.quickest_sync_micros.fetch_min(took.as_micros() as u64, Relaxed);
    }

    pub fn note_logged(&self, bytes: usize) {
        self.logged_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub fn is_loaded(&self) -> bool {
        self.is_loaded.load(Relaxed)
    }
}

impl Readings {
    /// It is `span` since the last, and a `trickle` is so many requests a second. A node that `is_away`
    /// cannot tell that the load has ended, and takes it to go on.
    pub fn take(
        &mut self,
        gauges: &Gauges,
        (span, trickle): (Duration, f32),
        is_away: bool,
        now: Moment,
    ) {
        let smoothed =
            |old: f32, new: f32| new + (old - new) * (-span.div_duration_f32(SMOOTHED_OVER)).exp();
        let requests = gauges.logged_bytes.swap(0, Relaxed) as f32 / LOG_BYTES_PER_REQUEST;
        let load = requests / (trickle * span.as_secs_f32());
        // One large write is no load. But a load that has begun may come in bursts.
        self.load = smoothed(self.load, load.min(1.5));
        if self.load >= 1.0 || gauges.is_loaded() && (is_away || load >= 1.0) {
            self.loaded_until = now + LOAD_LASTS;
        }
        let is_loaded = now < self.loaded_until;
        gauges.is_loaded.store(is_loaded, Relaxed);
        if !is_loaded {
            gauges.speed.store(0, Relaxed);
        }

        let latest = Some(f32::from(gauges.speed.load(Relaxed))).filter(|&it| it > 0.0);
        self.speed = latest.map(|new| (new, self.speed.map_or(new, |(_, old)| smoothed(old, new))));
        self.least_speed = self.speed.map(|(_, speed)| {
            let stands = |&(least, at): &_| least < speed && now < at + SPEED_REMEMBERED_FOR;
            self.least_speed.filter(stands).unwrap_or((speed, now))
        });

        let sync = Some(gauges.quickest_sync_micros.swap(u64::MAX, Relaxed));
        let sync = sync.filter(|&it| it < u64::MAX).map(Duration::from_micros);
        self.syncs.extend(sync.map(|took| (now, took)));
        self.syncs.drain(..self.syncs.len().saturating_sub(SYNC_ROUNDS));
        self.syncs.retain(|&(at, _)| now < at + SYNC_REMEMBERED_FOR);
    }

    /// The percentage that it gets of the processor time that it asks for.
    pub fn speed(&self) -> Option<u8> {
        self.least_speed.map(|(least, _)| least.round() as u8)
    }

    /// Peers are told this, so that a machine that is only the first to slow does not look alone.
    pub fn worst_speed(&self) -> Option<u8> {
        self.speed.map(|(latest, _)| latest as u8).min(self.speed())
    }

    /// What every recent sync has taken at least.
    pub fn best_sync(&self) -> Option<Duration> {
        self.syncs.iter().map(|&(_, took)| took).min().filter(|_| self.syncs.len() == SYNC_ROUNDS)
    }

    /// Peers are told this, for the same reason.
    pub fn worst_sync(&self) -> Option<Duration> {
        self.syncs.iter().map(|&(_, took)| took).max()
    }
}
