//! Refusing at the gateway most of what a full lane would refuse.
//!
//! Reading a hand-over costs a lane a good part of running it, and clients send again when they are
//! told `contended`. So for an object whose hand-overs are being shed, a gateway passes on only a
//! little more than was lately accepted (client-side adaptive throttling, as in Google's SRE book).
//! It refuses only while an earlier one is still with the lane. Else the flood may be long over.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use hopwire_model::{Moment, ObjectId};
use rand::Rng;

/// How many are passed on for each that is accepted, so that room is noticed when it comes.
const SURPLUS: f64 = 1.3;
/// The counts fade over this time, and are dropped when nothing has been shed for twice as long.
const MEMORY: Duration = Duration::from_secs(1);
/// One that comes this long after the last is no part of a flood, and the lane may be idle by now.
const LULL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Throttle(HashMap<ObjectId, Counts>);

#[derive(Default)]
struct Counts {
    asked: f64,
    accepted: f64,
    faded_at: Moment,
    shed_at: Moment,
    /// Shared with each transaction that awaits a lane's reply.
    company: Arc<()>,
}

impl Throttle {
    /// Whether a transaction that contends for `object` should be handed over.
    pub fn passes(&mut self, object: &ObjectId, now: Moment, random: &mut impl Rng) -> bool {
        let Some(counts) = self.0.get_mut(object) else { return true };
        let gap = now.since(counts.faded_at);
        let kept = (-gap.div_duration_f64(MEMORY)).exp();
        (counts.asked, counts.accepted, counts.faded_at) =
            (kept * counts.asked, kept * counts.accepted, now);
        let share = (SURPLUS * counts.accepted + 1.0) / (counts.asked + 1.0);
        let passes = gap >= LULL || random.random::<f64>() < share;
        counts.asked += 1.0;
        counts.accepted += f64::from(u8::from(passes));
        passes
    }

    /// Whether one that did not pass should be handed over after all, since no other is awaited.
    pub fn passes_alone(&mut self, object: &ObjectId) -> bool {
        let Some(counts) = self.0.get_mut(object) else { return true };
        let is_alone = Arc::strong_count(&counts.company) == 1;
        counts.accepted += f64::from(u8::from(is_alone));
        is_alone
    }

    /// To be kept for as long as the reply to a hand-over is awaited.
    pub fn company(&self, object: &ObjectId) -> Option<Arc<()>> {
        self.0.get(object).map(|counts| Arc::clone(&counts.company))
    }

    pub fn note_shed(&mut self, object: &ObjectId, now: Moment) {
        let counts = self.0.entry(object.clone()).or_default();
        (counts.accepted, counts.shed_at) = ((counts.accepted - 1.0).max(0.0), now);
    }

    /// Whether anything has been shed lately.
    pub fn is_active(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn forget(&mut self, now: Moment) {
        self.0.retain(|_, counts| now < counts.shed_at + 2 * MEMORY);
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn what_comes_alone_after_a_flood_is_passed_on() {
        let (mut throttle, mut random) = (Throttle::default(), ChaCha8Rng::seed_from_u64(1));
        let object = "book:1".parse().unwrap();
        for _ in 0..1_000 {
            throttle.passes(&object, Moment(0), &mut random);
            throttle.note_shed(&object, Moment(0));
        }
        assert!(throttle.passes(&object, Moment(0) + MEMORY, &mut random));
    }

    #[test]
    fn a_lane_is_kept_busy_but_sees_little_of_a_flood() {
        let (mut throttle, mut random) = (Throttle::default(), ChaCha8Rng::seed_from_u64(1));
        let object = "book:1".parse().unwrap();
        let (mut accepted, mut shed, mut room) = (0, 0, 0.0_f64);
        // Ten arrive in each millisecond, and one can be run.
        for step in 0..100_000 {
            let now = Moment(step * 100_000);
            room = (room + 0.1).min(50.0);
            match throttle.passes(&object, now, &mut random) {
                true if room >= 1.0 => (accepted, room) = (accepted + 1, room - 1.0),
                true => {
                    shed += 1;
                    throttle.note_shed(&object, now);
                }
                false => {}
            }
        }
        assert!(accepted > 9_500 && shed < 5_000, "{accepted} accepted, {shed} shed");
    }
}
