//! What a client believes about one node. These are hints: a wrong one costs time and no more.

use std::time::Duration;

use tokio::time::Instant;

/// How long other nodes are preferred after this one has failed.
const AVOIDED_FOR: Duration = Duration::from_secs(2);
/// A node that was cut off answers its clients before it has dialled all its peers again.
const PROBATION: Duration = Duration::from_secs(2);
const PROBE_EVERY: Duration = Duration::from_millis(500);
const MEASURE_EVERY: Duration = Duration::from_secs(30);
/// The percentage of its requests that a node gets, whatever it asks, so that its answers stay fresh.
const SHARE_MIN: u32 = 2;
const SHARE_BELIEVED_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Health {
    failed: Option<Instant>,
    /// Set from the node's falling silent until it is ready again. Time alone does not clear it:
    /// finding out that a node is still silent is slow, so a probe pays for it and no request does.
    probe_at: Option<Instant>,
    /// When a silent node began to answer again.
    back_since: Option<Instant>,
    round_trip: Option<Duration>,
    measured: Option<Instant>,
    /// The percentage of its usual requests that it last asked for, and when.
    share: Option<(u32, Instant)>,
}

impl Health {
    pub fn handle_success(&mut self) {
        if self.is_silent()
            && self.back_since.get_or_insert_with(Instant::now).elapsed() >= PROBATION
        {
            self.probe_at = None;
        }
    }

    pub fn handle_failure(&mut self) {
        self.failed = Some(Instant::now());
        self.back_since = None;
    }

    pub fn handle_silence(&mut self) {
        self.handle_failure();
        self.probe_at.get_or_insert(Instant::now() + PROBE_EVERY);
    }

    /// `None` for an answer that asks for no less than usual.
    pub fn handle_share(&mut self, percent: Option<u32>) {
        self.share = percent.map(|it| (it.clamp(SHARE_MIN, 100), Instant::now()));
    }

    /// For a node that has stepped aside, this is true at random, as often as it has asked.
    pub fn wants_another(&self) -> bool {
        let share = self.share.filter(|(_, at)| at.elapsed() < SHARE_BELIEVED_FOR);
        share.is_none_or(|(percent, _)| rand::random_ratio(percent, 100))
    }

    pub fn handle_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = Some(round_trip);
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    pub fn is_silent(&self) -> bool {
        self.probe_at.is_some()
    }

    /// When it failed, if another node is to be preferred.
    pub fn standing_failure(&self) -> Option<Instant> {
        self.failed.filter(|failed| self.is_silent() || failed.elapsed() < AVOIDED_FOR)
    }

    /// Whether the caller should measure the round trip now.
    pub fn take_measurement(&mut self) -> bool {
        let lasts = if self.round_trip.is_some() { MEASURE_EVERY } else { AVOIDED_FOR };
        let is_due = !self.is_silent() && self.measured.is_none_or(|at| at.elapsed() >= lasts);
        if is_due {
            self.measured = Some(Instant::now());
        }
        is_due
    }

    /// Whether the caller should send a probe now.
    pub fn take_probe(&mut self) -> bool {
        let is_due = self.probe_at.is_some_and(|due| due <= Instant::now());
        if is_due {
            self.probe_at = Some(Instant::now() + PROBE_EVERY);
        }
        is_due
    }
}
