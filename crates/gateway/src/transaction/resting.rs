//! Between two tries. Nothing is held for the transaction, anywhere.

use std::time::Duration;

use hopwire_model::Moment;
use hopwire_protocol::trace::Event;
use hopwire_protocol::{Counter, Failure};
use hopwire_task::timing::TICK;
use rand::Rng;

use super::{Phase, Request, Turn};
use crate::leasing::Barrier;

pub struct Resting {
    pub until: Moment,
}

impl Resting {
    /// Until the next tick.
    pub fn briefly(turn: &Turn) -> Phase {
        Phase::Resting(Self { until: turn.view.now })
    }

    pub fn tick(self, request: &mut Request, turn: &mut Turn) -> Phase {
        if request.is_due(self.until, turn) {
            request.launch(None, turn)
        } else {
            Phase::Resting(self)
        }
    }
}

impl Request {
    /// Whether a try that is `due` then is to be launched. Shortly before, it asks for its date.
    pub(super) fn is_due(&mut self, due: Moment, turn: &mut Turn) -> bool {
        let now = turn.view.now;
        if (self.times.asks_at(due)..due).contains(&now) {
            self.times.ask_for_date(turn);
        }
        now >= due
    }

    /// Waits a little before the next launch, unless it is time to tell the client.
    pub(super) fn rest(&mut self, obstacle: Failure, turn: &mut Turn) -> Phase {
        let obstacle = match (obstacle, &self.patience.obstacle) {
            // The next try has the version in force, or else finds what stands in its way.
            (Failure::OutOfDate, earlier) => return self.back_off(earlier.clone(), turn),
            // It is not the moment of a leap that has used up its patience.
            (Failure::NoClock, earlier @ Failure::Contended(_)) if self.is_in_a_leap(turn.view) => {
                earlier.clone()
            }
            (obstacle, _) => obstacle,
        };
        // A dispatcher tries again by itself, and meanwhile has a use for the place.
        // Only a dispatcher knows whether a follower still has a letter ahead of it.
        let is_futile = matches!(obstacle, Failure::Unreachable(_)) && self.call.is_delivery()
            || self.call.in_line.is_some_and(|it| it.ahead.is_some());
        let resting = self.back_off(obstacle, turn);
        let is_over = is_futile || self.patience.is_used_up(&turn.memory.pauses, turn.view);
        if is_over { self.give_up() } else { resting }
    }

    /// Waits a little before the next launch, however long the transaction has taken.
    pub(super) fn back_off(&mut self, obstacle: Failure, turn: &mut Turn) -> Phase {
        self.trace(turn, || Event::Rested(obstacle.clone()));
        self.has_met_contention |=
            matches!(obstacle, Failure::Contended(_)) && turn.view.fresh_time().is_some();
        self.patience.obstacle = obstacle;
        let longest = TICK * (1 << self.launches.min(3));
        let pause = turn.memory.random.random_range(Duration::ZERO..longest);
        Phase::Resting(Resting { until: turn.view.now + pause })
    }

    /// For a program that no replica would run. Each launch may go round them all, and so adds to
    /// a group's load just when it is in trouble. The last is still made at the last moment.
    pub(super) fn rest_long(&mut self, obstacle: Failure, turn: &mut Turn) -> Phase {
        turn.out.count(Counter::FoundNoHost);
        let mut phase = self.rest(obstacle, turn);
        if let Phase::Resting(Resting { until }) = &mut phase {
            *until = self.patience.give_up_at().min(*until + turn.view.timing.relaunch_after);
        }
        phase
    }

    /// Has the leases recalled, and waits for the last to end. That does not use up its patience.
    pub(super) fn await_leases(&mut self, barriers: Vec<Barrier>, turn: &mut Turn) -> Phase {
        let (view, last) = (turn.view, barriers.iter().max_by_key(|barrier| barrier.end));
        let last = last.expect("some lease is in its way");
        if !self.leases.has_met_a_barrier() {
            turn.out.count(Counter::WriterAwaitedLease);
        }
        if self.leases.note_barrier(last.end) {
            self.patience.renew(view.now + last.left(view).max(view.timing.lease.term), view);
        }
        let mut phase = self.rest(Failure::Contended(last.object.clone()), turn);
        if let Phase::Resting(Resting { until }) = &mut phase {
            *until = view.now + last.wait(view);
            self.recalls.add(barriers);
            self.send_recalls(turn);
        }
        phase
    }

    /// An attempt has ended in a way that this node cannot learn. The next run finds its receipt, or
    /// else settles the request itself.
    pub(super) fn look_for_receipt(&mut self, turn: &Turn) -> Phase {
        self.may_have_committed = true;
        // Not at once: if our clock is behind, the next will fare the same.
        Resting::briefly(turn)
    }
}
