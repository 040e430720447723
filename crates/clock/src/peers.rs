//! What a witness makes of the others: where to start, where to steer, and when to give way.

use std::cmp::Ordering;
use std::time::Duration;

use hopwire_model::{Moment, Time};

use crate::bounds::Bounds;
use crate::{Clock, LEASE, MAJORITY, SEATS};

/// A peer unheard for this long is no guide, though its bounds still hold.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// One round trip may have been slow in one direction only. The best of this many seldom is.
const SAMPLES_TO_START: u32 = 8;
/// Steering would take longer to close a wider gap than being set afresh does.
const FAR_OFF: Duration = Duration::from_millis(2);
/// A witness that is outvoted falls silent for about as long as it was ahead.
const FAR_AHEAD: Duration = Duration::from_millis(250);

/// The other witnesses that are showing a time, at one moment.
pub(crate) struct Peers {
    speaking: Vec<Bounds>,
    now: Moment,
}

impl Peers {
    pub fn heard_by(clock: &Clock, now: Moment) -> Self {
        let bounds = (0..SEATS).filter_map(|witness| clock.bounds(witness, now));
        Self { speaking: bounds.filter(|b| now.since(b.heard) < FRESH_FOR).copied().collect(), now }
    }

    pub fn are_silent(&self) -> bool {
        self.speaking.is_empty()
    }

    /// Where a witness that may not go below `floor` starts; `None` if it had better wait.
    /// It follows the third earliest, or the latest of fewer: the earliest two may be of a machine
    /// that stood still, and must gain no majority.
    pub fn starting_time(&self, floor: Time) -> Option<Time> {
        if self.speaking.iter().any(|peer| peer.samples < SAMPLES_TO_START) {
            return None;
        }
        let mut times = Vec::from_iter(self.speaking.iter().map(|peer| peer.middle(self.now)));
        times.sort_unstable();
        let present = *times.iter().take(MAJORITY).next_back()?;
        // So few tell no time without us. Rather than wait long, have them come to us.
        let must_lead = times.len() < MAJORITY && floor.since(present) > LEASE;
        (present >= floor || must_lead).then_some(present.max(floor))
    }

    /// Halfway between the earliest and the latest, so that both ends give way. Toward the median
    /// only one would, and steering is too gentle to make up for two clocks' drift by itself.
    pub fn steering_target(&self, own: Time) -> Time {
        let near = self.speaking.iter().filter(|peer| self.compare(peer, own).is_eq());
        let times = near.map(|peer| peer.middle(self.now));
        let (earliest, latest) = times.fold((own, own), |(low, high), t| (low.min(t), high.max(t)));
        Time(earliest.0.midpoint(latest.0))
    }

    /// Whether a majority shows about `own`.
    pub fn second(&self, own: Time) -> bool {
        1 + self.count(own, Ordering::is_eq) >= MAJORITY
    }

    /// Whether `own` is the time that should give way. With no majority on either side that is the
    /// earlier, which can jump; the later would have to wait.
    pub fn outvote(&self, own: Time) -> bool {
        let is_outnumbered = 1 + self.count(own, Ordering::is_le) < MAJORITY;
        self.count(own, Ordering::is_lt) >= MAJORITY
            || (is_outnumbered && self.count(own, Ordering::is_gt) > 0)
    }

    /// Whether `own` will be outvoted, and must then wait long for the others to reach it.
    pub fn lag_far_behind(&self, own: Time) -> bool {
        let lags = |peer: &&Bounds| own.since(peer.upper(self.now)) > FAR_AHEAD;
        self.speaking.iter().filter(lags).count() >= MAJORITY
    }

    fn count(&self, own: Time, is_counted: fn(Ordering) -> bool) -> usize {
        self.speaking.iter().filter(|peer| is_counted(self.compare(peer, own))).count()
    }

    /// Equal unless the peer is far from `own`. This goes by the best guess and not by proof, which
    /// over a long link would let pass a gap of half a round trip. A wrong guess does no harm.
    fn compare(&self, peer: &Bounds, own: Time) -> Ordering {
        let doubt = peer.upper(self.now).since(peer.lower(self.now)) / 32;
        let time = peer.middle(self.now);
        let gap = time.since(own).max(own.since(time));
        if gap > FAR_OFF + doubt { time.cmp(&own) } else { Ordering::Equal }
    }
}
