//! What a client is told of a controller that has not answered in time: that it is lost, or that it
//! has too much to do. This only chooses the word.
//!
//! Only a controller with a majority can vote, whereas any replica answers a ping. So votes that keep
//! coming, too late, show overload. They are late after an election too, hence all its nodes must be up.
//! A node that says that it lags shows overload too, as long as the controller has a leader and a majority.

use std::time::Duration;

use foldhash::HashMap;
use hopwire_model::{AttemptId, ControllerId, Moment, Time};
use hopwire_protocol::Failure;
use hopwire_task::View;

/// A controller that reports on no new attempt for this long may have been without a leader.
const SILENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Blame(HashMap<ControllerId, Voter>);

#[derive(Default)]
struct Voter {
    /// The time of the latest attempt that it has reported on.
    reported: Time,
    /// When it last reported on a new attempt too late.
    late_at: Option<Moment>,
}

impl Blame {
    pub fn note_report(&mut self, from: ControllerId, attempt: AttemptId, view: &View) {
        let voter = self.0.entry(from).or_default();
        if attempt.time > voter.reported {
            voter.reported = attempt.time;
            if view.fresh_time() >= Some(attempt.time + view.vote_patience()) {
                voter.late_at = Some(view.now);
            }
        }
    }

    pub fn of(&self, controller: ControllerId, view: &View) -> Failure {
        let late_at = self.0.get(&controller).and_then(|voter| voter.late_at);
        let nodes = || view.placement().replicas(controller).nodes();
        let lags = nodes().any(|it| view.peers.lags(it, view.now));
        let is_late = late_at.is_some_and(|at| view.now < at + SILENCE);
        let is_whole = view.suspects_of(controller) == 0;
        // A follower's node may lag for other groups, while this one lacks its third replica.
        let leader_lags = view.peers.lags(view.leader(controller), view.now);
        if is_whole && (is_late || lags) || leader_lags && !seems_lost(controller, view) {
            Failure::Overloaded(Some(controller))
        } else {
            Failure::Unreachable(controller)
        }
    }
}

/// Whether its leader or its majority is silent.
pub fn seems_lost(controller: ControllerId, view: &View) -> bool {
    view.peers.is_suspect(view.leader(controller)) || view.suspects_of(controller) > 1
}
