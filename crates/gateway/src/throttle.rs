//! Refusing at the gateway most of what a full lane would refuse.
//!
//! Reading a hand-over costs a lane a good part of running it, and clients send again when they are
//! told `contended`. So an object whose hand-overs are being shed gets a window: only so many of them
//! may be with the lane at once. It begins at what the lane has taken, shrinks with each that is shed,
//! and grows with each that commits. What is addressed to that very object is refused before its program runs.

use std::sync::Arc;
use std::time::Duration;

use compact_str::CompactString;
use foldhash::{HashMap, HashSet};
use hopwire_model::{Call, Moment, ObjectId};

/// How many more are passed on for each that commits, so that room is noticed when it comes.
const SURPLUS: f64 = 0.3;
/// A window is lifted when nothing has been shed for this long.
const MEMORY: Duration = Duration::from_secs(2);
/// So few are no flood, and the lane may have shed for another reason. They pass any window: one in each
/// such time, and a burst of so many.
const LULL: Duration = Duration::from_millis(20);
const BURST: u32 = 16;

#[derive(Default)]
pub struct Throttle {
    /// Each is shared with the transactions that await a lane's reply.
    companies: HashMap<ObjectId, Arc<()>>,
    windows: HashMap<ObjectId, Window>,
}

struct Window {
    size: f64,
    /// When those that it has let by would all have come, had they come slowly.
    spared_until: Moment,
    shed_at: Moment,
    /// The object's own messages that have been refused. Others may need no lane.
    refused: HashSet<CompactString>,
}

impl Window {
    fn refuses(&self, awaited: f64, now: Moment) -> bool {
        awaited >= self.size && self.spared_until >= now + BURST * LULL
    }
}

impl Throttle {
    /// `None` if a transaction that contends for `object` should not be handed over. Otherwise what
    /// this returns is to be kept for as long as the reply is awaited.
    pub fn pass(&mut self, object: &ObjectId, now: Moment) -> Option<Arc<()>> {
        let awaited = self.awaited(object);
        if let Some(window) = self.windows.get_mut(object).filter(|it| awaited >= it.size) {
            if window.refuses(awaited, now) {
                return None;
            }
            window.spared_until = window.spared_until.max(now) + LULL;
        }
        Some(self.companies.entry(object.clone()).or_default().clone())
    }

    /// Whether [`Self::pass`] is sure to let one by.
    pub fn has_room(&self, object: &ObjectId) -> bool {
        self.windows.get(object).is_none_or(|window| self.awaited(object) < window.size)
    }

    /// [`Self::pass`] has not let `call` by.
    pub fn note_refusal(&mut self, call: &Call, cause: &ObjectId) {
        if let Some(window) = self.windows.get_mut(cause).filter(|_| call.object == *cause) {
            window.refused.insert(call.message.as_str().into());
        }
    }

    /// Whether `call` would only be run to be refused.
    pub fn forestalls(&self, call: &Call, now: Moment) -> bool {
        self.windows.get(&call.object).is_some_and(|window| {
            !hopwire_lane::off(16) && window.refused.contains(call.message.as_str())
                && window.refuses(self.awaited(&call.object), now)
        })
    }

    pub fn note_commit(&mut self, object: &ObjectId) {
        if let Some(window) = self.windows.get_mut(object) {
            window.size += SURPLUS;
        }
    }

    pub fn note_shed(&mut self, object: &ObjectId, now: Moment) {
        let awaited = self.awaited(object);
        let new =
            Window { size: awaited, spared_until: now, shed_at: now, refused: HashSet::default() };
        let window = self.windows.entry(object.clone()).or_insert(new);
        // Half of a full window may have been answered a moment ago, by one batch.
        (window.size, window.shed_at) = ((window.size.min(2.0 * awaited) - 1.0).max(1.0), now);
    }

    fn awaited(&self, object: &ObjectId) -> f64 {
        self.companies.get(object).map_or(0, |company| Arc::strong_count(company) - 1) as f64
    }

    /// Whether anything has been shed lately.
    pub fn is_active(&self) -> bool {
        !self.windows.is_empty()
    }

    pub fn forget(&mut self, now: Moment) {
        self.companies.retain(|_, company| Arc::strong_count(company) > 1);
        self.windows.retain(|_, window| now < window.shed_at + MEMORY);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn what_comes_alone_after_a_flood_is_passed_on() {
        let (mut throttle, object) = (Throttle::default(), "book:1".parse().unwrap());
        let _awaited = throttle.pass(&object, Moment(0));
        for _ in 0..1_000 {
            throttle.pass(&object, Moment(0));
            throttle.note_shed(&object, Moment(0));
        }
        assert!(throttle.pass(&object, Moment(0) + MEMORY / 2).is_some());
    }

    #[test]
    fn a_lane_is_kept_busy_but_sees_little_of_a_flood() {
        flood(0.0, 50.0, Duration::from_millis(1));
    }

    #[test]
    fn a_lane_whose_replies_cross_regions_is_kept_busy_too() {
        flood(250.0, 250.0, Duration::from_millis(60));
    }

    /// Ten arrive in each millisecond, one can be run, and `room_max` can wait.
    fn flood(mut room: f64, room_max: f64, round_trip: Duration) {
        let (mut throttle, object) = (Throttle::default(), "book:1".parse().unwrap());
        let (mut accepted, mut shed) = (0, 0);
        let (mut commits, mut sheds) = (VecDeque::new(), VecDeque::new());
        for step in 0..100_000 {
            let now = Moment(step * 100_000);
            while commits.pop_front_if(|(due, _)| *due <= now).is_some() {
                throttle.note_commit(&object);
            }
            while let Some(_awaited) = sheds.pop_front_if(|(due, _)| *due <= now) {
                throttle.note_shed(&object, now);
            }
            room = (room + 0.1).min(room_max);
            match throttle.pass(&object, now) {
                Some(awaited) if room >= 1.0 => {
                    (accepted, room) = (accepted + 1, room - 1.0);
                    let queued = Duration::from_millis((room_max - room) as u64);
                    commits.push_back((now + queued + 7 * round_trip, awaited));
                }
                Some(awaited) => {
                    shed += 1;
                    sheds.push_back((now + round_trip, awaited));
                }
                None => {}
            }
        }
        assert!(accepted > 9_500 && shed < 5_000, "{accepted} accepted, {shed} shed");
    }
}
