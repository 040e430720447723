//! Whether the node is ready, as its last status found. Anybody may ask, so asking takes no status.

use std::time::Duration;

use hopwire_directory::LEASE;
use hopwire_model::Moment;
use parking_lot::Mutex;

/// A status that is so much overdue is held up by a replica that hangs.
const GRACE: Duration = Duration::from_secs(1);

/// The directory demotes a voter that has been silent for 5 s, and a node that wakes cannot know that yet.
const LONG_PAUSE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Readiness(Mutex<State>);

#[derive(Default)]
struct State {
    until: Moment,
    noted_at: Option<Moment>,
    /// No status counts before then.
    doubted_until: Moment,
}

impl Readiness {
    /// The next status is due after `pause`.
    pub fn note(&self, is_ready: bool, now: Moment, pause: Duration) {
        let mut state = self.0.lock();
        if let Some(last) = state.noted_at.replace(now).filter(|&it| now >= it + LONG_PAUSE) {
            // By then its witness has fallen silent or has a new lease, which follows any demotion in
            // the log. Its replicas have also had a turn.
            state.doubted_until = now.max(last + LEASE) + GRACE;
        }
        let is_ready = is_ready && now >= state.doubted_until;
        state.until = if is_ready { now + pause + GRACE } else { Moment(0) };
    }

    pub fn holds_at(&self, now: Moment) -> bool {
        now < self.0.lock().until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAUSE: Duration = Duration::from_millis(100);

    #[test]
    fn a_replica_that_has_stopped_turning_is_not_ready() {
        let (readiness, due) = (Readiness::default(), Moment(0) + PAUSE);
        assert!(!readiness.holds_at(Moment(0)));
        readiness.note(true, Moment(0), PAUSE);
        assert!(readiness.holds_at(due));
        assert!(!readiness.holds_at(due + Duration::from_secs(2)));
        readiness.note(false, due, PAUSE);
        assert!(!readiness.holds_at(due));
    }

    #[test]
    fn a_node_that_stood_still_for_long_enough_to_be_demoted_is_not_ready_within_its_old_lease() {
        let ready_after = |stood_still_ms| {
            let (readiness, woke) = (Readiness::default(), Duration::from_millis(stood_still_ms));
            readiness.note(true, Moment(0), PAUSE);
            let mut statuses = (0..).map(|count| woke + PAUSE * count);
            statuses.find(|&at| {
                readiness.note(true, Moment(0) + at, PAUSE);
                readiness.holds_at(Moment(0) + at)
            })
        };
        let milliseconds = [3_000, 5_500, 15_000].map(|it| ready_after(it).unwrap().as_millis());
        assert_eq!(milliseconds, [3_000, 7_000, 16_000]);
    }
}
