//! Whether the node is ready, as its last status found. Anybody may ask, so asking takes no status.

use std::time::Duration;

use hopwire_model::Moment;
use parking_lot::Mutex;

/// A status that is so much overdue is held up by a replica that hangs.
const GRACE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Readiness {
    until: Mutex<Moment>,
}

impl Readiness {
    pub fn note(&self, is_ready: bool, next_status_at: Moment) {
        *self.until.lock() = if is_ready { next_status_at + GRACE } else { Moment(0) };
    }

    pub fn holds_at(&self, now: Moment) -> bool {
        now < *self.until.lock()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_that_has_stopped_turning_is_not_ready() {
        let (readiness, due) = (Readiness::default(), Moment(100));
        assert!(!readiness.holds_at(Moment(0)));
        readiness.note(true, due);
        assert!(readiness.holds_at(due));
        assert!(!readiness.holds_at(due + Duration::from_secs(2)));
        readiness.note(false, due);
        assert!(!readiness.holds_at(due));
    }
}
