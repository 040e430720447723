//! A transaction has failed. What its client is told depends on what else has happened.
//!
//! A leap of time ends hand-overs and attempts, which looks like contention, and leaves every node
//! without the time for a moment, which looks like a lost directory. Neither is to be blamed.

use std::time::Duration;

use hopwire_model::Moment;
use hopwire_protocol::{Answer, Failure};
use hopwire_task::View;

use super::{Answered, Phase, Request, Turn};
use crate::blame::seems_lost;

/// Cluster time that has gained this much on the monotonic clock has leapt.
const LEAP_SEEN_FROM: Duration = Duration::from_secs(1);
/// Twice as long as a leap leaves a node without the time. After that the directory is to blame.
const LEAP_TAKES: Duration = Duration::from_secs(2);

/// It is answered in the same step, unless it has lost to others while time leaps.
pub struct Failing {
    failure: Failure,
    /// It waits for the time after the leap until then.
    until: Option<Moment>,
}

impl Failing {
    /// Invariant: every failure is answered here, and is `Unknown` if an attempt may have committed.
    pub fn conclude(mut self, request: &mut Request, turn: &mut Turn) -> Phase {
        let view = turn.view;
        let has_lost = matches!(self.failure, Failure::Contended(_)) && !request.may_have_committed;
        let is_in_a_leap = has_lost
            && request.is_in_a_leap(view)
            && view.now < *self.until.get_or_insert(view.now + view.stretched(LEAP_TAKES));
        if is_in_a_leap && view.now < request.patience.deadline() {
            return Phase::Failing(self);
        }
        let meets_a_long_jump = has_lost && request.meets_a_jump_of(view.timing.grace() / 2, view);
        // It came after the jump. A try that begins once all have got over that will show the cause.
        if meets_a_long_jump
            && request.times.gain_since_first_reading(view) < LEAP_SEEN_FROM
            && !request.patience.is_too_late_to_try(view.now)
        {
            return request.back_off(self.failure, turn);
        }
        let failure = match self.failure {
            _ if request.may_have_committed => Failure::Unknown,
            // Its timeout has ended before this node has the new time, so nothing shows that it is old.
            lost @ Failure::Contended(_) if is_in_a_leap => {
                // Nor can this node tell whether the leap, which others may have made, is why it lost.
                if request.has_met_contention || !meets_a_long_jump {
                    lost
                } else {
                    Failure::Unknown
                }
            }
            // It may have missed a leap, and another try would wait for the directory in any case.
            Failure::Contended(_) if view.fresh_time().is_none() => Failure::NoClock,
            Failure::Contended(_) if meets_a_long_jump => Failure::TooOld,
            // A dispatcher waits for the controller in either case.
            Failure::Unreachable(controller) if !request.call.is_delivery() => {
                turn.memory.blame.of(controller, view)
            }
            // It was busy or splitting at an earlier try, and has been lost since.
            Failure::Overloaded(Some(controller)) | Failure::Splitting(controller)
                if self.failure == request.patience.obstacle
                    && view.placement().has_controller(controller)
                    && seems_lost(controller, view) =>
            {
                Failure::Unreachable(controller)
            }
            failure => failure,
        };
        Phase::Answered(Answered { answer: Answer::Failed(failure), after: None })
    }
}

impl Request {
    pub(super) fn fail(&self, failure: Failure) -> Phase {
        Phase::Failing(Failing { failure, until: None })
    }

    pub(super) fn give_up(&self) -> Phase {
        self.fail(self.patience.obstacle.clone())
    }

    /// One that grew old by losing to others is told of that, since that is what it can act on.
    pub(super) fn give_up_for_age(&self, view: &View) -> Phase {
        match self.patience.obstacle {
            Failure::Contended(_) if self.times.gain_since_it_came(view) < LEAP_SEEN_FROM => {
                self.give_up()
            }
            _ => self.fail(Failure::TooOld),
        }
    }

    /// Whether this node is without the time, and has been told of a leap that explains it.
    pub(super) fn is_in_a_leap(&self, view: &View) -> bool {
        view.fresh_time().is_none() && self.meets_a_jump_of(LEAP_SEEN_FROM, view)
    }

    fn meets_a_jump_of(&self, least: Duration, view: &View) -> bool {
        !self.call.is_delivery() && self.times.jump(view) > least
    }
}
