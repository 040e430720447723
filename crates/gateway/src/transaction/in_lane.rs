//! After a conflict: a query goes to a cut, and all else is handed to its program's lane.

use std::sync::Arc;

use hopwire_directory::CatalogVersion;
use hopwire_lane::{HandOverId, LaneId, ProgramId, Reply, Return};
use hopwire_model::{Claim, ControllerId, Moment, ObjectId, Placement};
use hopwire_protocol::trace::Event;
use hopwire_protocol::{Counter, Failure};
use hopwire_task::timing::{FUTURE_SLACK, TICK};

use super::{Phase, Request, Turn, Undated, Voting};
use crate::commit::{Commit, Plan};
use crate::hand_over::{Arrives, hand_over, may_be_a_guess};
use crate::leasing::Barrier;

/// One of very many that wait for the same object looks at its lane less often than at every tick.
const COMPANY_PER_TICK: usize = 32;
const TICKS_SKIPPED_MAX: usize = 8;

pub struct InLane {
    hand_over: HandOverId,
    lane: LaneId,
    /// A side lane goes by another id.
    program: ProgramId,
    deployment: CatalogVersion,
    until: Moment,
    /// Its place in the throttle's window.
    company: Arc<()>,
    /// When it next looks whether its lane is still there.
    pub due: Moment,
}

/// What a transaction's conflicts have taught it.
#[derive(Default)]
pub struct Contention {
    /// The object over which it has met one. From then on it gets no vote of its own.
    pub object: Option<ObjectId>,
    /// The hosts that had no lane for it. The gateway's own memory of them may be too short to get
    /// past several.
    passed_over: Vec<ControllerId>,
    /// The host that had no leader for its last hand-over. A run can outlast that memory too.
    just_passed_over: Option<ControllerId>,
    /// The lanes that have left a hand-over unanswered. Their nodes may not be suspect.
    silent: Vec<LaneId>,
    /// The last lane that could not have an object for it, and that object.
    blocked_by: Option<(ProgramId, ObjectId)>,
    /// A run at a cut has failed for a reason that another would meet too.
    needs_a_lane: bool,
    was_handed_over: bool,
    has_lapsed: bool,
}

impl Contention {
    /// `is_refused` if a voter had something against the request itself.
    pub fn note_abort(&mut self, commit: &Commit, is_refused: bool) {
        // Its key may be reserved for a lane that will never release it. A snapshot transaction must
        // wait for that to lapse, but a lane can take it over.
        self.needs_a_lane |= commit.was_no_query() || is_refused && self.was_handed_over;
    }

    /// The hosts for the next hand-over to try last. One alone that had no lane is most likely
    /// electing a leader, whose lane will oust any other, so it gets every other try. But one with
    /// two silent nodes has no majority.
    fn take_shunned(&mut self) -> Vec<ControllerId> {
        let has_no_majority =
            |host: &ControllerId| self.silent.iter().filter(|it| it.host == *host).count() > 1;
        let lost = self.silent.iter().map(|lane| lane.host).filter(has_no_majority);
        lost.chain(self.passed_over.iter().copied().filter(|_| self.passed_over.len() > 1))
            .chain(self.just_passed_over.take())
            .collect()
    }

    /// Whether this is its first snapshot transaction to run out of time.
    pub fn excuses_lapse(&mut self) -> bool {
        !std::mem::replace(&mut self.has_lapsed, true)
    }
}

impl InLane {
    pub fn awaits(&self, reply_to: HandOverId) -> bool {
        self.hand_over == reply_to
    }

    pub fn tick(mut self, request: &mut Request, turn: &mut Turn) -> Phase {
        let view = turn.view;
        // A leap of time passes the deadline early, and a lane ignores a hand-over that comes after
        // its deadline. A lane that had already taken it gets the time of one vote to answer.
        if view.passed_time() >= Some(self.hand_over.deadline) {
            self.until = self.until.min(view.now + view.vote_patience());
        }
        if view.peers.is_suspect(self.lane.node) {
            // Finding a lane's node lost is no try. Another lane has yet to be asked.
            request.patience.renew(view.now, view);
        } else if view.now < self.until {
            let ticks =
                (Arc::strong_count(&self.company) / COMPANY_PER_TICK).min(TICKS_SKIPPED_MAX);
            self.due = view.now + TICK * ticks as u32;
            return Phase::InLane(self);
        } else if view.leader(self.lane.host) == self.lane.node
            && let Some(next) = view.alive_after(self.lane.host, self.lane.node)
        {
            // It may be dead, though not yet suspect. If it still leads, the next will say so.
            view.peers.learn_leader(self.lane.host, next);
        }
        if !request.contention.silent.contains(&self.lane) {
            request.contention.silent.push(self.lane);
        }
        if self.lane.program != self.program {
            turn.memory.lanes.news.note_stuck(self.program);
        }
        turn.out.count(Counter::HandOverUnanswered);
        request.look_for_receipt(turn)
    }

    pub fn handle_reply(self, reply: Reply, request: &mut Request, turn: &mut Turn) -> Phase {
        match reply {
            Reply::Committed(id, record) => {
                request
                    .contention
                    .object
                    .iter()
                    .for_each(|it| turn.memory.lanes.throttle.note_commit(it));
                request.answer_committed(id, *record, turn)
            }
            Reply::Unknown => request.look_for_receipt(turn),
            Reply::Returned(reason) => {
                turn.out.count(Counter::HandOverReturned);
                match request.times.is_guessing() {
                    true => Phase::Undated(Undated::Returned(self, reason)),
                    false => self.handle_return(reason, request, turn),
                }
            }
        }
    }

    pub(super) fn handle_return(
        self,
        reason: Return,
        request: &mut Request,
        turn: &mut Turn,
    ) -> Phase {
        let view = turn.view;
        let addressed = Failure::Contended(request.call.object.clone());
        match reason {
            Return::Shed(object) => {
                turn.out.count(Counter::LaneShed);
                turn.memory.lanes.throttle.note_shed(&object, view.now);
                request.fail(Failure::Contended(object))
            }
            Return::Refused if request.patience.excuses_refusal(self.deployment) => {
                request.back_off(addressed, turn)
            }
            Return::Refused => request.rest(addressed, turn),
            Return::TooOld => request.give_up_for_age(view),
            Return::DiskFull(controller) => request.fail(Failure::DiskFull(Some(controller))),
            Return::OverMemoryShare => request.fail(Failure::OverMemoryShare(None)),
            Return::Splitting(controller) => request.rest(Failure::Splitting(controller), turn),
            Return::Blocked(object) => {
                // Another of the program's lanes may be keeping it for good. But the main lane says the
                // same of an object that it has just given to a side lane.
                let obstacle = (self.lane.program, object.clone());
                if request.contention.blocked_by.replace(obstacle.clone()) == Some(obstacle) {
                    let news = &mut turn.memory.lanes.news;
                    // A lone writer of what all the lanes read has no other to bear it out.
                    let is_lone = self.lane.program == self.program
                        && request.contention.object.as_ref() == Some(&object);
                    if is_lone || news.has_kept_another(&object, view.now) {
                        news.note_stuck(self.program);
                    }
                }
                request.rest(obstacle_at(object, view.placement()), turn)
            }
            Return::Leased(object, end) => {
                request.await_leases(vec![Barrier::recalled((object, end))], turn)
            }
            Return::Unreachable(controller) if view.placement().has_controller(controller) => {
                request.rest(Failure::Unreachable(controller), turn)
            }
            Return::Unreachable(_) => request.rest(request.patience.obstacle.clone(), turn),
            // It leads, so it may only have yet to hear of this version. A second lane would fight it.
            Return::NoLane(leader)
                if leader == Some(self.lane.node)
                    && request.patience.excuses_refusal(self.deployment) =>
            {
                request.back_off(addressed, turn)
            }
            Return::NoLane(leader) => {
                let is_leaderless = turn.memory.lanes.note_no_lane(self.lane, leader, view);
                let Contention { object, passed_over, just_passed_over, .. } =
                    &mut request.contention;
                *just_passed_over = is_leaderless.then_some(self.lane.host);
                if is_leaderless && !passed_over.contains(&self.lane.host) {
                    passed_over.push(self.lane.host);
                    // Nothing has contended with it there.
                    request.patience.renew(view.now, view);
                }
                let obstacle = object.clone().map_or(addressed, Failure::Contended);
                request.rest(obstacle, turn)
            }
        }
    }
}

/// Why a lane could not have `object`. A controller that is about to split grants nothing on the
/// keys that will leave it, and the lane cannot tell that from a rival.
fn obstacle_at(object: ObjectId, placement: &Placement) -> Failure {
    match placement.split_order(placement.owner(&object)) {
        // Unless the order names the first of those keys, only the controller knows it.
        Some(order) if order.at.is_none_or(|at| object.key() >= at) => {
            Failure::Splitting(order.parent)
        }
        _ => Failure::Contended(object),
    }
}

impl Request {
    /// It has met a conflict over `object`. The program is run again, at a cut or in the lane.
    pub(super) fn contend(&mut self, plan: Plan, object: ObjectId, turn: &mut Turn) -> Phase {
        self.dating.note_run(&plan.invocation, &plan.journey, false, turn.view);
        self.contention.object = Some(object.clone());
        // A snapshot transaction is kept for only so long. In a lane a program does not travel, however
        // slow it is.
        let is_quick = 2 * self.trip <= turn.view.timing.vote_cutoff;
        if !self.contention.needs_a_lane && is_quick && plan.is_query() {
            self.run_at_a_cut(plan, turn)
        } else {
            self.hand_over(plan, object, turn)
        }
    }

    /// For a delivery that goes together with others of its line. They all contend for their target,
    /// which is claimed after the letter.
    pub(super) fn join_its_line(&mut self, plan: Plan, turn: &mut Turn) -> Phase {
        let target = plan.finished.claims.get(1).map_or(&self.call.object, |it| &it.object).clone();
        self.contention.object = Some(target.clone());
        self.hand_over(plan, target, turn)
    }

    /// A query would go to a cut, and what the throttle refuses would be answered. Both need the date.
    /// And a token that is about to expire could fell a batch.
    pub(super) fn may_hand_over_a_guess(&self, plan: &Plan, cause: &ObjectId, turn: &Turn) -> bool {
        let (view, soon) = (turn.view, plan.invocation.time + FUTURE_SLACK);
        !plan.is_query()
            && turn.memory.lanes.throttle.has_room(cause)
            && !self.call.token.is_some_and(|token| view.catalog().has_ended(&token, soon))
            && may_be_a_guess(plan, &turn.memory.lanes, view)
    }

    /// Launches a request that has just come, unless its object's lane is known to have no room for it.
    pub(super) fn begin(&mut self, turn: &mut Turn) -> Phase {
        self.contention.object = self.call.in_line.map(|_| self.call.object.clone());
        match turn.memory.lanes.throttle.forestalls(&self.call, turn.view.now) {
            true => self.throttle(self.call.object.clone(), turn),
            false => self.launch(None, turn),
        }
    }

    fn throttle(&self, cause: ObjectId, turn: &mut Turn) -> Phase {
        turn.out.count(Counter::Throttled);
        self.fail(Failure::Contended(cause))
    }

    fn run_at_a_cut(&mut self, plan: Plan, turn: &mut Turn) -> Phase {
        debug_assert!(!self.times.is_guessing(), "a cut does not wait for a date");
        let (view, me) = (turn.view, turn.memory.address(turn.view));
        let Some(attempt) = Plan::name_attempt((&plan.invocation, &plan.journey), false, view)
        else {
            return self.rest(Failure::NoClock, turn);
        };
        let record = self.record(&plan, attempt, turn);
        Voting::begin(Commit::snapshot(plan, record, me, self.trip, view, turn.out), self)
    }

    fn hand_over(&mut self, plan: Plan, cause: ObjectId, turn: &mut Turn) -> Phase {
        let view = turn.view;
        let Some(company) = turn.memory.lanes.throttle.pass(&cause, view.now) else {
            turn.memory.lanes.throttle.note_refusal(&self.call, &cause);
            return self.throttle(cause, turn);
        };
        let changes = self.requester.is_traced().then(|| Claim::appended(&plan.finished.claims));
        let (deployment, passed_over) = (plan.journey.deployment, &self.contention.take_shunned());
        let arrives = match self.call.in_line {
            Some(in_line) => Arrives::InLine(in_line),
            None if self.times.is_guessing() => Arrives::OnAGuess(self.call.token),
            None => Arrives::Dated,
        };
        match hand_over(plan, cause.clone(), (self.attempts, arrives), passed_over, turn) {
            Ok((hand_over, lane, program)) => {
                self.contention.was_handed_over = true;
                let changes = changes.unwrap_or_default();
                self.trace(turn, || Event::HandedOver { lane: lane.node, cause, changes });
                let until = view.now + view.stretched(view.timing.lane_timeout);
                Phase::InLane(InLane {
                    hand_over,
                    lane,
                    program,
                    deployment,
                    until,
                    company,
                    due: view.now,
                })
            }
            Err(failure) => self.rest(failure, turn),
        }
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::Split;

    use super::*;

    #[test]
    fn it_is_the_parent_that_is_being_split_even_once_the_child_has_the_object() {
        let mut placement = Placement::even(3, 3, 1, Default::default()).unwrap();
        let (parent, child) = (ControllerId(0), ControllerId(1));
        let object: ObjectId = "cell:hot".parse().unwrap();
        placement.take(placement.split_step(parent, None)).unwrap();
        assert_eq!(obstacle_at(object.clone(), &placement), Failure::Splitting(parent));
        placement.learn(Split { parent, child, at: object.key() });
        assert_eq!(placement.owner(&object), child);
        assert_eq!(obstacle_at(object, &placement), Failure::Splitting(parent));
    }
}
