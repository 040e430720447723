//! How one caller has lately fared at this node's admission, and what that earns its next request.
//!
//! A threshold holds at each node, so a firm that floods them all could take many times the share
//! of a large one that uses three. Therefore a caller's open requests count for more once nearly
//! all its others are refused. At forty times its share it gets a tenth of it: pushing never pays.
//!
//! A request that misses the threshold waits in its caller's queue. A failover makes a few wait in
//! vain, and the rest get in afterwards. But once that has gone on for a while, the caller is asking
//! for more than it can have, and a queue would only hide that. Its queue is then closed, so that its
//! excess is refused at once, until it is within its share.

use std::ops::Range;
use std::time::Duration;

use hopwire_model::Moment;
use rand::Rng;

use super::Priority;

/// The fraction that is refused is taken over about this many requests.
const REQUESTS_REMEMBERED: f32 = 512.0;
/// A large firm is often somewhat over its share through no fault of its own.
const ADMITTED_FRACTION_FAIR: f32 = 0.25;
const WEIGHT_MAX: f32 = 16.0;
/// From the first wait in vain. The backlog that a lost region leaves takes about this long to get in.
const CLOSES_AFTER: Duration = Duration::from_secs(2);
/// A caller is within its share when none of its requests has been refused for this long.
const REOPENS_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct CallerRecord {
    refused_fraction: f32,
    /// From the first wait in vain, until the caller counts as within its share again.
    excess: Range<Moment>,
}

impl CallerRecord {
    /// How long a request may wait. It leaves one that is admitted at last the time to settle within 2 s.
    pub const PATIENCE: Duration = Duration::from_millis(1_500);

    /// For its next request, when it has so many `open`.
    pub fn priority(&self, open: usize, random: &mut impl Rng) -> Priority {
        let admitted_fraction = 1.0 - self.refused_fraction;
        let weight = (ADMITTED_FRACTION_FAIR / admitted_fraction).sqrt().clamp(1.0, WEIGHT_MAX);
        Priority::behind((open as f32 * weight) as usize, random)
    }

    pub fn note_admission(&mut self) {
        self.refused_fraction -= self.refused_fraction / REQUESTS_REMEMBERED;
    }

    /// A request with a short timeout gives up early, which says nothing of the load.
    pub fn note_refusal(&mut self, waited: Duration, now: Moment) {
        self.refused_fraction += (1.0 - self.refused_fraction) / REQUESTS_REMEMBERED;
        if waited >= Self::PATIENCE || self.is_closed(now) {
            let since = if self.excess.contains(&now) { self.excess.start } else { now };
            self.excess = since..now + REOPENS_AFTER;
        }
    }

    /// Whether a request that misses the threshold is refused without waiting.
    pub fn is_closed(&self, now: Moment) -> bool {
        self.excess_lasted(now) >= CLOSES_AFTER
    }

    /// The longer an overload has lasted, the longer it is likely to.
    pub fn retry_after_seconds(&self, now: Moment) -> u64 {
        1 + self.excess_lasted(now).as_secs() / 4
    }

    fn excess_lasted(&self, now: Moment) -> Duration {
        if now < self.excess.end { now.since(self.excess.start) } else { Duration::ZERO }
    }
}
