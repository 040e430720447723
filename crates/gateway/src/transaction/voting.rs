//! Putting what a program has brought home to the vote, and acting on the decision.

use hopwire_model::{AttemptId, ControllerId, Record, Time};
use hopwire_protocol::trace::{Event, Vote};
use hopwire_protocol::{Ahead, AttemptStatus, Counter, Failure, Objection, Reason};

use super::{Phase, Request, Resting, Turn, Undated};
use crate::commit::{Commit, Plan};
use crate::coordinator::Decision;
use crate::dating::Timeliness;
use crate::leasing::Barrier;

pub struct Voting {
    pub commit: Box<Commit>,
    /// Its run's time is below the request's date, so it serves for this attempt alone.
    pub is_raised: bool,
}

/// The program is back, dated too far ahead to be voted on yet. It holds nothing meanwhile.
pub struct Early {
    plan: Box<Plan>,
    until: Time,
}

impl Early {
    pub fn tick(self, request: &mut Request, turn: &mut Turn) -> Phase {
        match turn.view.fresh_time() {
            Some(fresh) if fresh < self.until => Phase::Early(self),
            _ => request.commit(*self.plan, None, turn),
        }
    }
}

impl Voting {
    pub fn begin(mut commit: Commit, request: &Request) -> Phase {
        if request.times.is_guessing() {
            commit.await_date();
        }
        Phase::Voting(Self { commit: Box::new(commit), is_raised: false })
    }

    pub fn tick(mut self, Turn { memory, view, out }: &mut Turn) -> Phase {
        self.commit.tick(&mut memory.reminders, view, out);
        Phase::Voting(self)
    }

    pub fn count(
        mut self,
        from: ControllerId,
        status: AttemptStatus,
        request: &mut Request,
        turn: &mut Turn,
    ) -> Phase {
        request.trace(turn, || Event::Heard(from, Vote::of(&status)));
        match self.commit.count(from, status, turn.view, turn.out) {
            Some(decision) if request.times.is_guessing() => {
                Phase::Undated(Undated::Lost(self, decision.into()))
            }
            Some(decision) => self.conclude(decision, request, turn),
            None => Phase::Voting(self),
        }
    }

    pub fn conclude(self, decision: Decision, request: &mut Request, turn: &mut Turn) -> Phase {
        match decision {
            Decision::Committed(id) => {
                request.dating.note_commit(&request.call, &mut turn.memory.leads, turn.view);
                // One that has contended commits here only at a cut, where it meets no lane.
                if request.contention.object.is_none() {
                    turn.memory.lanes.lost_votes.note_commit(&self.commit.journey().hot);
                }
                request.answer_committed(id, self.commit.into_record(), turn)
            }
            Decision::Aborted { .. } if self.is_raised => {
                turn.out.count(Counter::Retried);
                request.launch(None, turn)
            }
            Decision::Aborted { objections, silent } => {
                turn.out.count(Counter::Retried);
                self.try_again(&objections, silent.first().copied(), request, turn)
            }
            // There is no obstacle to tell the client of, however long it has taken.
            Decision::Overruled => {
                turn.out.count(Counter::Retried);
                request.patience.renew(turn.view.now, turn.view);
                Resting::briefly(turn)
            }
            Decision::Mistimed(_, reached)
                if self.commit.lease_end().is_some_and(|end| reached > end) =>
            {
                request.miss_lease(turn)
            }
            Decision::Mistimed(at, reached) => request.date_again(at, reached, turn),
            // That controller is healthy, and takes the work again once it has split.
            Decision::Misrouted(at, _) => request.rest(Failure::Splitting(at), turn),
            Decision::Forgotten => {
                turn.out.count(Counter::HeardForgotten);
                request.look_for_receipt(turn)
            }
        }
    }

    /// After an abort. `silent` had not answered in time.
    fn try_again(
        self,
        objections: &[Objection],
        silent: Option<ControllerId>,
        request: &mut Request,
        turn: &mut Turn,
    ) -> Phase {
        let Self { commit, .. } = self;
        if objections.iter().any(|no| no.reason == Reason::TooOld) {
            return request.give_up_for_age(turn.view);
        }
        let leases =
            Vec::from_iter(objections.iter().filter_map(Objection::lease).map(Barrier::recalled));
        if !leases.is_empty() {
            return request.await_leases(leases, turn);
        }
        let full = objections.iter().find_map(|no| match no.reason {
            Reason::DiskFull(controller) => Some(controller),
            _ => None,
        });
        if full.is_some() {
            return request.fail(Failure::DiskFull(full));
        }
        if silent.is_some() {
            request.patience.excuse_slow_vote(turn.view);
        }
        let is_refused = objections.iter().any(|no| no.object().is_none());
        request.contention.note_abort(&commit, is_refused);
        let met = objections.iter().find_map(Objection::object);
        if let Some(object) = met.filter(|&object| commit.journey().hot.contains(object)) {
            turn.memory.lanes.lost_votes.note_loss(object, turn.view.now);
        }
        let known = request.contention.object.as_ref().filter(|_| commit.was_no_query());
        let contended = Failure::Contended(met.unwrap_or(&request.call.object).clone());
        match met.or(known).cloned() {
            Some(object) if !is_refused => request.contend(commit.into_plan(), object, turn),
            _ if is_refused && request.patience.excuses_refusal(commit.deployment()) => {
                request.back_off(contended, turn)
            }
            // One slow rival is enough for that, and is probably gone by now.
            None if !is_refused
                && silent.is_none()
                && commit.has_lapsed()
                && request.contention.excuses_lapse()
                && !request.patience.is_too_late_to_try(turn.view.now) =>
            {
                request.back_off(contended, turn)
            }
            _ => request.rest(
                commit.obstacle().or(silent.map(Failure::Unreachable)).unwrap_or(contended),
                turn,
            ),
        }
    }
}

impl Request {
    /// Finds the way to commit what the program brought home. Its last stop may have begun an attempt
    /// `ahead`.
    pub(super) fn commit(
        &mut self,
        plan: Plan,
        ahead: Option<Box<Ahead>>,
        turn: &mut Turn,
    ) -> Phase {
        let (view, me) = (turn.view, turn.memory.address(turn.view));
        let Plan { invocation, finished, journey } = &plan;
        let barriers =
            if ahead.is_none() { Barrier::all_before(&finished.claims, view) } else { Vec::new() };
        let lately_lost = || turn.memory.lanes.lost_votes.doom(&journey.hot, view.now);
        let doomed_by = journey.doomed_by.clone().or_else(lately_lost);
        let needs_no_date = || match &doomed_by {
            Some(object) => ahead.is_none() && self.may_hand_over_a_guess(&plan, object, turn),
            None => plan.has_several_voters(),
        };
        if self.times.is_guessing() && !(barriers.is_empty() && needs_no_date()) {
            return Phase::Undated(Undated::Planned(plan.into(), ahead));
        }
        self.dating.note_run(invocation, journey, finished.called_now, view);
        if let Some(ahead) = ahead {
            let record = self.record(&plan, ahead.attempt, turn);
            let commit = Commit::take_up(plan, record, &ahead.owners, me, view, turn.out);
            return Voting::begin(commit, self);
        }
        if !barriers.is_empty() {
            return self.await_leases(barriers, turn);
        }
        if self.call.in_line.is_some() {
            return self.join_its_line(plan, turn);
        }
        if let Some(object) = doomed_by {
            turn.out.count(Counter::SkippedVote);
            return self.contend(plan, object, turn);
        }
        match finished.called_now.then(|| Timeliness::of(invocation, view)) {
            Some(Timeliness::Early(until)) => {
                return Phase::Early(Early { plan: plan.into(), until });
            }
            Some(Timeliness::Late(reached)) => {
                return self.date_again(view.placement().owner(&self.call.object), reached, turn);
            }
            Some(Timeliness::Due) | None => {}
        }
        match Plan::name_attempt((invocation, journey), finished.called_now, view) {
            Some(attempt) if journey.leasing.end().is_some_and(|end| attempt.time > end) => {
                self.miss_lease(turn)
            }
            Some(attempt) => {
                let record = self.record(&plan, attempt, turn);
                Voting::begin(Commit::begin(plan, record, me, view, turn.out), self)
            }
            None => self.rest(Failure::NoClock, turn),
        }
    }

    /// Of the next attempt.
    pub(super) fn record(&mut self, plan: &Plan, attempt: AttemptId, turn: &mut Turn) -> Record {
        assert!(self.call.in_line.is_none(), "only a lane keeps a letter in its line");
        self.attempts += 1;
        turn.memory.witnesses.foresee_said(attempt.time);
        if self.times.is_guessing() {
            turn.memory.witnesses.note_vote_on_a_guess(turn.view.now);
        }
        let record = plan.record(attempt, self.attempts);
        self.trace(turn, || Event::Asked { changes: record.appended.clone() });
        record
    }

    /// Runs the program again with a better lead. Nobody stood in its way, so it has lost nothing.
    fn date_again(&mut self, missed_at: ControllerId, reached: Time, turn: &mut Turn) -> Phase {
        match self.dating.note_miss(&self.call, reached, &mut turn.memory.leads, turn.view) {
            true => self.launch(None, turn),
            false => self.rest(Failure::Overloaded(Some(missed_at)), turn),
        }
    }

    /// A lease that it read under has ended. That is no conflict, so it runs again at once.
    fn miss_lease(&mut self, turn: &mut Turn) -> Phase {
        turn.out.count(Counter::LeaseMissed);
        self.leases.note_miss(self.trip, turn.view);
        self.launch(None, turn)
    }
}
