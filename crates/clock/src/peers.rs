//! What a witness makes of the other two: where to start, where to steer, and when to give way.

use std::time::Duration;

use hopwire_model::{Moment, Time};

use crate::bounds::Bounds;
use crate::{Clock, LEASE, WITNESSES, median};

/// A peer unheard for this long is no guide, though its bounds still hold.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// One round trip may have been slow in one direction only. The best of this many seldom is.
const SAMPLES_TO_START: u32 = 8;
/// Steering would take longer to close a wider gap than being set afresh does.
const FAR_OFF: Duration = Duration::from_millis(2);

/// The other witnesses that are showing a time, at one moment.
pub(crate) struct Peers {
    speaking: Vec<Bounds>,
    now: Moment,
}

impl Peers {
    pub fn heard_by(clock: &Clock, now: Moment) -> Self {
        let bounds = (0..WITNESSES).filter_map(|witness| clock.bounds(witness, now));
        Self { speaking: bounds.filter(|b| now.since(b.heard) < FRESH_FOR).copied().collect(), now }
    }

    pub fn are_silent(&self) -> bool {
        self.speaking.is_empty()
    }

    /// Where a witness that may not go below `floor` starts; `None` if it had better wait.
    /// It follows the earlier of two, so that one which has run ahead gains no majority.
    pub fn starting_time(&self, floor: Time) -> Option<Time> {
        let well_known = self.speaking.iter().filter(|peer| peer.samples >= SAMPLES_TO_START);
        let present = well_known.map(|peer| peer.middle(self.now)).min()?;
        // A lone peer tells no time without us. Rather than wait long, have it come to us.
        let must_lead = self.speaking.len() == 1 && floor.since(present) > LEASE;
        (present >= floor || must_lead).then_some(present.max(floor))
    }

    pub fn steering_target(&self, own: Time) -> Time {
        match self.speaking[..] {
            [a, b] => median([own, a.middle(self.now), b.middle(self.now)]),
            [peer] => Time(own.0.midpoint(peer.middle(self.now).0)),
            _ => own,
        }
    }

    /// Whether `own` is provably the time that should give way. Between just two witnesses that
    /// is the earlier, which can jump; the later would have to wait.
    pub fn outvote(&self, own: Time) -> bool {
        let is_later = |peer: &Bounds| peer.lower(self.now).since(own) > FAR_OFF;
        let is_earlier = |peer: &Bounds| own.since(peer.upper(self.now)) > FAR_OFF;
        match &self.speaking[..] {
            [a, b] => (is_later(a) && is_later(b)) || (is_earlier(a) && is_earlier(b)),
            [peer] => is_later(peer),
            _ => false,
        }
    }
}
