//! The hot objects over which a gateway has lately lost a vote.
//!
//! A lane keeps a tally that is near a bound to itself, and then even a credit loses its vote. Only the
//! leader knows of that, so a gateway learns it from the votes, and stops calling most of them.

use std::collections::BTreeSet;
use std::time::Duration;

use foldhash::HashMap;
use hopwire_model::{Moment, ObjectId};

const REMEMBERED_FOR: Duration = Duration::from_secs(1);
/// So often one transaction has its vote all the same, to find out whether the lane has let go.
const PROBE_EVERY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct LostVotes(HashMap<ObjectId, Loss>);

struct Loss {
    at: Moment,
    probed_at: Moment,
}

impl LostVotes {
    pub fn note_loss(&mut self, object: &ObjectId, now: Moment) {
        self.0.entry(object.clone()).or_insert(Loss { at: now, probed_at: now }).at = now;
    }

    pub fn note_commit(&mut self, hot: &BTreeSet<ObjectId>) {
        hot.iter().for_each(|object| _ = self.0.remove(object));
    }

    /// The one of a transaction's `hot` objects for which it should go straight to the lane.
    pub fn doom(&mut self, hot: &BTreeSet<ObjectId>, now: Moment) -> Option<ObjectId> {
        let object = hot.iter().find(|&object| self.0.contains_key(object))?;
        let loss = self.0.get_mut(object)?;
        if now >= loss.probed_at + PROBE_EVERY {
            loss.probed_at = now;
            return None;
        }
        Some(object.clone())
    }

    pub fn forget(&mut self, now: Moment) {
        self.0.retain(|_, loss| now < loss.at + REMEMBERED_FOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn votes_are_skipped_after_a_loss_until_a_probe_commits() {
        let (mut lost, object) = (LostVotes::default(), "account:giant".parse().unwrap());
        lost.note_loss(&object, Moment(0));
        let (hot, later) = (BTreeSet::from([object]), Moment(0) + PROBE_EVERY);
        let dooms = [Moment(1), later, later].map(|now| lost.doom(&hot, now).is_some());
        assert_eq!(dooms, [true, false, true]);
        lost.note_commit(&hot);
        assert_eq!(lost.doom(&hot, later), None);
    }
}
