//! When the first missing piece of a transfer goes again.
//!
//! A link that is slow, or shared with other transfers, looks at first like one that loses. So silence
//! brings one piece again, and must last longer each time. Only signs of a real loss make it quick.

use std::time::Duration;

use hopwire_model::Moment;

#[derive(Default)]
pub(crate) struct Resender {
    taken: u64,
    progressed_at: Moment,
    /// Of the piece that is missing now.
    resent_at: Option<Moment>,
    /// How long a silence is borne.
    wait: Duration,
    /// Pieces below this were in flight at the last silence.
    suspect_below: u64,
    is_lost: bool,
}

impl Resender {
    pub fn new(now: Moment) -> Self {
        Self { progressed_at: now, ..Self::default() }
    }

    /// The receiver has, or does not need, the pieces below this.
    pub fn taken(&self) -> u64 {
        self.taken
    }

    pub fn idle_for(&self, now: Moment) -> Duration {
        now.since(self.progressed_at)
    }

    /// A piece has reached the receiver, which then had `count`.
    pub fn note_arrival(&mut self, count: u64, now: Moment) {
        if count == self.taken {
            self.presume_loss();
        } else if count > self.taken {
            let was_overtaken = self.resent_at.take().is_some() && count > self.taken + 1;
            self.wait =
                if was_overtaken { Duration::ZERO } else { self.wait.max(2 * self.idle_for(now)) };
            (self.taken, self.progressed_at, self.is_lost) = (count, now, false);
        }
    }

    /// The missing piece goes again at once, if it was in flight at the last silence.
    pub fn presume_loss(&mut self) {
        if self.taken < self.suspect_below && self.resent_at.is_none() {
            (self.is_lost, self.wait) = (true, Duration::ZERO);
        }
    }

    /// Whether piece [`Self::taken`] is to go again now. Those below `sent` have gone once. No silence
    /// under `timeout` counts, and none over `longest` is borne.
    pub fn is_due(&mut self, sent: u64, now: Moment, timeout: Duration, longest: Duration) -> bool {
        self.wait = self.wait.min(longest).max(timeout);
        if !std::mem::take(&mut self.is_lost) {
            if now.since(self.resent_at.unwrap_or(self.progressed_at)) < self.wait {
                return false;
            }
            self.wait *= 2;
        }
        if self.taken >= self.suspect_below {
            self.suspect_below = sent;
        }
        self.resent_at = Some(now);
        true
    }
}
