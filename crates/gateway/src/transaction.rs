//! One client request, from its arrival to its answer: launch the program, commit what it brings
//! home, and hand it to a lane if that meets a conflict.

use std::sync::Arc;
use std::time::Duration;

use hopwire_lane::{HandOverId, LaneId, Reply, Return};
use hopwire_model::{
    AttemptId, Call, Claim, ControllerId, Digest, HistoryId, Moment, NodeId, ObjectId, Record, Time,
};
use hopwire_protocol::trace::{Event, Vote};
use hopwire_protocol::{
    Ahead, Answer, AttemptStatus, Counter, Ending, Failure, Job, Journey, Message, Receipt, Run,
    RunResult, ToGateway, TransactionId, Undated,
};
use hopwire_task::timing::TICK;
use hopwire_task::{Local, Outputs, View};
use hopwire_vm::Invocation;
use rand::Rng;

use crate::commit::{Commit, Plan};
use crate::commit_wait::Final;
use crate::coordinator::Decision;
use crate::dating::{Dating, Timeliness};
use crate::hand_over::hand_over;
use crate::leasing::{Barrier, LeasePolicy, Recalls, forgo_if_outlasted};
use crate::memory::Memory;
use crate::second_clock::{self, Arrival};
use crate::{NamedCall, Requester};

pub struct Transaction {
    requester: Requester,
    call: NamedCall,
    /// It was checked when the request came, but this clock may have stood still.
    token_expires: Time,
    _place: Arc<()>,
    serial: u64,
    arrival: Arrival,
    /// No later than it came, however long this machine may stand still before the first launch.
    came: Time,
    began: Option<Time>,
    /// The lowest fresh time since it came. Any from here on is above all that was acknowledged before.
    earliest: Time,
    /// The request's own time, once a second machine's clock has had its say.
    time: Option<Time>,
    /// The time of its one provisional run, if it has had that.
    provisional: Option<Time>,
    /// When the window closes of a dated id that the last run tried to create.
    not_after: Option<Time>,
    dating: Dating,
    leases: LeasePolicy,
    recalls: Recalls,
    phase: Phase,
    launches: u16,
    attempts: u16,
    /// Of the last run that finished.
    route: Vec<(NodeId, ControllerId)>,
    /// From that run's launch to its result.
    trip: Duration,
    /// The object over which it has met a conflict. From then on it gets no vote of its own.
    conflict: Option<ObjectId>,
    /// It may be run at a cut, for as long as it has not tried to write there.
    may_be_query: bool,
    /// What the client is told if we give up.
    obstacle: Failure,
    /// Whether an attempt was left with its outcome unknown.
    may_have_committed: bool,
    /// Whether the catalog is known to have all that was deployed before the request came.
    is_catalog_fresh: bool,
    give_up_at: Moment,
    deadline: Moment,
}

enum Phase {
    Resting {
        until: Moment,
    },
    /// Any launch from `first_launch` on may come home. Running a program changes nothing, so
    /// one that seems lost is simply launched again.
    Running {
        first_launch: u16,
        since: Moment,
        relaunch_at: Moment,
    },
    /// The program is back, dated too far ahead to be voted on yet.
    Early {
        home: Box<RunResult>,
        until: Time,
    },
    /// The directory is being asked for programs that this node may not have heard of.
    Refreshing,
    Voting(Box<Commit>),
    InLane {
        hand_over: HandOverId,
        lane: LaneId,
        until: Moment,
    },
    /// With the identifier that the answer reveals.
    Answered(Answer, Option<HistoryId>),
}

impl Transaction {
    pub fn new(
        requester: Requester,
        call: NamedCall,
        place: Arc<()>,
        timeout: Duration,
        view: &View,
    ) -> Self {
        let serial = view.serial();
        let credential = call.token.and_then(|token| view.catalog().credential(&token));
        Self {
            requester,
            token_expires: credential.map_or(Time::MAX, |credential| credential.expires),
            call,
            _place: place,
            serial,
            arrival: Arrival::new(serial, view),
            came: view.fresh_time().unwrap_or(view.directory().outlook),
            began: None,
            earliest: Time::MAX,
            time: None,
            provisional: None,
            not_after: None,
            dating: Dating::new(view.now),
            leases: LeasePolicy::new(serial, view),
            recalls: Recalls::default(),
            phase: Phase::Resting { until: view.now },
            launches: 0,
            attempts: 0,
            route: Vec::new(),
            trip: Duration::ZERO,
            conflict: None,
            may_be_query: true,
            // Until something has stood in its way, it has merely run out of time.
            obstacle: Failure::Unknown,
            may_have_committed: false,
            is_catalog_fresh: false,
            give_up_at: view.now + view.timing.give_up_after,
            deadline: view.now + timeout,
        }
    }

    pub fn serial(&self) -> u64 {
        self.serial
    }

    /// Returns the attempt that this begins, if any.
    pub fn handle_run_result(
        &mut self,
        RunResult { mut journey, ending }: RunResult,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) -> Option<AttemptId> {
        match &mut self.phase {
            // An earlier process on this node may have used the same serial.
            _ if self.began != Some(journey.transaction.began) => return None,
            Phase::Running { first_launch, since, .. } if journey.launch >= *first_launch => {
                self.trip = view.now.since(*since);
            }
            Phase::Voting(commit) => {
                commit.commit_snapshot(RunResult { journey, ending }, view, out);
                return None;
            }
            _ => return None,
        }
        self.requester.trace(view.now, || journey.came_home());
        self.leases.note_run(&journey.leasing);
        if let Ending::Finished { ahead: None, .. } = ending {
            forgo_if_outlasted(&mut journey.leasing, self.trip, view);
        }
        match ending {
            Ending::Finished { invocation, finished, .. } if journey.launch == 0 => {
                let plan = Plan { invocation, finished, journey };
                return self.commit_provisional(plan, memory, view, out);
            }
            _ if journey.launch == 0 => self.drop_provisional(memory, view, out),
            Ending::Finished { invocation, finished, ahead } => {
                (self.time, self.route) = (Some(invocation.time), journey.route());
                self.not_after = finished.not_after;
                return self.commit(
                    Plan { invocation, finished, journey },
                    ahead,
                    memory,
                    view,
                    out,
                );
            }
            Ending::Receipt(receipt) => self.answer_from(receipt, memory, view, out),
            // A later launch may yet find a way.
            Ending::Stopped(_) if journey.launch < self.launches => {}
            Ending::Stopped(
                failure @ (Failure::Unreachable(_) | Failure::ArchiveUnavailable(_)),
            ) => self.rest_long(failure, memory, view, out),
            Ending::Stopped(failure) => self.rest(failure, memory, view),
            Ending::TurnedAway(failure) => self.fail(failure),
        }
        None
    }

    /// Counts a report on the current attempt, which may decide it.
    pub fn count(
        &mut self,
        from: ControllerId,
        status: AttemptStatus,
        view: &View,
        out: &mut Outputs,
    ) -> Option<Decision> {
        let Phase::Voting(commit) = &mut self.phase else { return None };
        self.requester.trace(view.now, || Event::Heard(from, Vote::of(&status)));
        commit.count(from, status, view, out)
    }

    /// Until then it is not overdue, and [`Self::tick`] does nothing.
    pub fn next_due(&self) -> Moment {
        self.deadline.min(self.recalls.next_due()).min(match &self.phase {
            Phase::Resting { until: due } | Phase::Running { relaunch_at: due, .. } => *due,
            Phase::Voting(commit) => commit.next_due(),
            _ => Moment::default(),
        })
    }

    pub fn is_overdue(&self, now: Moment) -> bool {
        now >= self.deadline
    }

    /// Answers the client now. An attempt that is being voted on goes on without it.
    pub fn abandon(&mut self) -> Option<Box<Commit>> {
        let commit = match std::mem::replace(&mut self.phase, Phase::Refreshing) {
            Phase::Voting(commit) => Some(commit),
            Phase::InLane { .. } => {
                self.may_have_committed = true;
                None
            }
            _ => None,
        };
        self.may_have_committed |= commit.is_some();
        self.give_up();
        commit
    }

    pub fn tick(&mut self, memory: &mut Memory, view: &View, out: &mut Outputs) {
        if view.now >= self.recalls.next_due() {
            self.recalls.send((&self.call.key, self.trip), memory.address(view), view, out);
        }
        match &mut self.phase {
            Phase::Resting { until } if view.now >= *until => self.launch(memory, view, out),
            Phase::Running { relaunch_at, .. } if view.now >= *relaunch_at => {
                out.count(Counter::RunRelaunched);
                self.launch(memory, view, out);
            }
            Phase::Early { home, until }
                if view.fresh_time().is_none_or(|fresh| fresh >= *until) =>
            {
                let (first_launch, home) = (home.journey.launch, home.clone());
                self.phase =
                    Phase::Running { first_launch, since: view.now, relaunch_at: Moment::MAX };
                out.send(view.me, Message::Gateway(memory.index, ToGateway::RunResult(home)));
            }
            Phase::Voting(commit) => commit.tick(&mut memory.reminders, view, out),
            &mut Phase::InLane { lane, until, .. }
                if view.now >= until || view.peers.is_suspect(lane.node) =>
            {
                out.count(Counter::HandOverUnanswered);
                self.look_for_receipt(view);
            }
            _ => {}
        }
    }

    pub fn wake(&mut self, memory: &mut Memory, view: &View, out: &mut Outputs) {
        if self.launches == 0 && matches!(self.phase, Phase::Resting { .. }) {
            self.launch(memory, view, out);
        }
    }

    pub fn launch(&mut self, memory: &mut Memory, view: &View, out: &mut Outputs) {
        // The first stop is the second clock, unless it is this node or has sent the program back.
        let owner = view.placement().owner(&self.call.object);
        let must_ask = view.nearest(owner) == view.me || self.obstacle == Failure::NoClock;
        let is_provisional = must_ask && self.may_run_provisionally(view);
        let cleared = if self.time.is_some() {
            Ok(None)
        } else {
            self.arrival.clear(must_ask && !is_provisional, &mut memory.second_clock, view)
        };
        let Some((fresh, now)) = self.tell_time(view, out) else {
            return self.rest(Failure::NoClock, memory, view);
        };
        match cleared {
            Ok(Some(second)) if second >= self.token_expires => {
                return self.fail(Failure::OutOfDate);
            }
            Ok(second) => self.time = self.time.or(second.map(|second| second.max(now))),
            // The usual wait for a neighbour, which is no obstacle yet.
            Err(Failure::NoClock) if self.launches == 0 && view.now < self.give_up_at => {
                return self.phase = Phase::Resting { until: view.now + TICK };
            }
            Err(Failure::NoClock) => return self.rest(Failure::NoClock, memory, view),
            Err(failure) => return self.fail(failure),
        }
        if let Failure::Unreachable(needed) = self.obstacle
            && view.leader_or_alive(needed).is_none()
        {
            return self.rest(Failure::Unreachable(needed), memory, view);
        }
        let catalog = view.catalog();
        let deployment = catalog.last_deployment();
        let (program, misfit) = match self.call.encode(catalog) {
            Ok(program) => (program, None),
            // It may be meant for a version that was just deployed through another node.
            Err(_) if !self.is_catalog_fresh => return self.refresh(memory, out),
            // An earlier send may have fitted an earlier version, so its key must be looked up.
            Err(misfit) if catalog.was_redeployed(self.call.object.kind()) => {
                (Digest::default(), Some(Box::new(misfit)))
            }
            Err(misfit) => return self.fail(Failure::Misfit(Box::new(misfit))),
        };
        // At its first time it could never commit. At this one it is refused, or dates its ids anew.
        if self.not_after.take_if(|&mut last| last < now).is_some() {
            self.time = Some(now);
        }
        let time = self.time.unwrap_or(now);
        let (call, now) = (Call::clone(&self.call), now.max(time.next()));
        let dated_id_window = view.timing.dated_id_window;
        let invocation = Invocation { call, program, time, now, dated_id_window };
        if is_provisional {
            // So that it has lost no time, should it need the answer after all.
            memory.second_clock.want();
            self.provisional = Some(time);
        } else {
            self.launches += 1;
        }
        let (first_launch, since) = match self.phase {
            Phase::Running { first_launch, since, .. } => (first_launch, since),
            _ => (self.launches, view.now),
        };
        let patience = view.timing.relaunch_after * (1 << (self.launches - first_launch).min(4));
        self.phase = Phase::Running { first_launch, since, relaunch_at: view.now + patience };
        let transaction = TransactionId {
            began: *self.began.get_or_insert(self.came.min(fresh)),
            serial: self.serial,
        };
        self.requester.trace(view.now, || Event::Launched(self.launches));
        let marks = self.requester.is_traced().then(Vec::new);
        let lead = self.dating.lead(&self.call, &memory.leads);
        let journey = Journey {
            marks,
            lead,
            leasing: self.leases.for_a_run(),
            deployment,
            doomed_by: self.conflict.clone(),
            ..Journey::new(transaction, self.launches)
        };
        let run = Run {
            undated: (self.time.is_none() && !is_provisional).then(|| self.undated(view)),
            misfit,
            is_new_work: self.attempts == 0,
            ..Run::new(memory.address(view), invocation, journey)
        };
        match first_stop(owner, self.launches - first_launch, view, out) {
            Some(first_stop) => out.send(first_stop, Message::Job(Job::Run(Box::new(run)))),
            None => self.rest(Failure::Unreachable(owner), memory, view),
        }
    }

    /// Only at the very start, and only for a call that fits its program.
    fn may_run_provisionally(&mut self, view: &View) -> bool {
        self.began.is_none()
            && self.time.is_none()
            && second_clock::is_far(view)
            && self.call.encode(view.catalog()).is_ok()
    }

    fn undated(&self, view: &View) -> Undated {
        Undated { catalog: self.arrival.catalog(view), token_expires: self.token_expires }
    }

    /// Puts a provisional run to the vote, if a participant can be its second clock.
    fn commit_provisional(
        &mut self,
        plan: Plan,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) -> Option<AttemptId> {
        let voter = plan.second_clock(view).filter(|_| plan.journey.doomed_by.is_none());
        let Some((voter, attempt)) =
            voter.zip(Plan::name_attempt((&plan.invocation, &plan.journey), false, view))
        else {
            self.drop_provisional(memory, view, out);
            return None;
        };
        self.route = plan.journey.route();
        let (record, me) = (self.record(&plan, attempt, view), memory.address(view));
        let second_clock = Some((voter, self.undated(view)));
        self.put_to_vote(Commit::begin(plan, record, second_clock, me, view, out))
    }

    /// Runs the program again once another node has told the time, unless that is under way.
    fn drop_provisional(&mut self, memory: &mut Memory, view: &View, out: &mut Outputs) {
        if self.launches == 0 || !matches!(self.phase, Phase::Running { .. }) {
            self.phase = Phase::Resting { until: view.now };
            self.launch(memory, view, out);
        }
    }

    fn refresh(&mut self, memory: &Memory, out: &mut Outputs) {
        (self.phase, self.obstacle) = (Phase::Refreshing, Failure::NoClock);
        out.tell(Local::Refresh { gateway: memory.index, serial: self.serial });
    }

    pub fn handle_refreshed(
        &mut self,
        is_fresh: bool,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) {
        self.is_catalog_fresh = is_fresh;
        if is_fresh { self.launch(memory, view, out) } else { self.give_up() }
    }

    /// A fresh time, and the time to give the run. They are the same unless the clock is
    /// blurred, and then it may have to wait, though no longer than its answer would have had to.
    fn tell_time(&mut self, view: &View, out: &mut Outputs) -> Option<(Time, Time)> {
        let (fresh, horizon) = view.fresh_time().zip(view.horizon())?;
        self.earliest = self.earliest.min(fresh);
        if self.earliest > horizon {
            out.count(Counter::ClockBlurred);
            self.give_up_at = view.now + view.timing.give_up_after;
            return None;
        }
        Some((fresh, fresh.min(horizon)))
    }

    /// Finds the way to commit what the program brought home. Returns the attempt that this begins,
    /// if any. The last stop may have begun one `ahead`.
    fn commit(
        &mut self,
        plan: Plan,
        ahead: Option<Box<Ahead>>,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) -> Option<AttemptId> {
        let barriers = Barrier::all_before(&plan.finished.claims, view);
        if !barriers.is_empty() && ahead.is_none() {
            self.await_leases(barriers, memory, view, out);
            return None;
        }
        if let (Some(object), None) = (plan.journey.doomed_by.clone(), &ahead) {
            out.count(Counter::SkippedVote);
            return self.contend(plan, object, memory, view, out);
        }
        let Plan { invocation, finished, journey } = &plan;
        self.dating.note_run(invocation, journey, finished.called_now);
        if let Some(ahead) = ahead {
            let record = self.record(&plan, ahead.attempt, view);
            return self.put_to_vote(Commit::take_up(
                plan,
                record,
                &ahead.owners,
                memory.address(view),
                view,
                out,
            ));
        }
        match finished.called_now.then(|| Timeliness::of(invocation, view)) {
            Some(Timeliness::Early(until)) => {
                let Plan { invocation, finished, journey } = plan;
                let ending = Ending::Finished { invocation, finished, ahead: None };
                let home = Box::new(RunResult { journey, ending });
                self.phase = Phase::Early { home, until };
            }
            Some(Timeliness::Late(reached)) => {
                self.date_again(
                    view.placement().owner(&self.call.object),
                    reached,
                    memory,
                    view,
                    out,
                );
            }
            Some(Timeliness::Due) | None => {
                match Plan::name_attempt((invocation, journey), finished.called_now, view) {
                    Some(attempt)
                        if journey.leasing.end().is_some_and(|end| attempt.time > end) =>
                    {
                        self.miss_lease(memory, view, out)
                    }
                    Some(attempt) => {
                        let record = self.record(&plan, attempt, view);
                        return self.put_to_vote(Commit::begin(
                            plan,
                            record,
                            None,
                            memory.address(view),
                            view,
                            out,
                        ));
                    }
                    None => self.rest(Failure::NoClock, memory, view),
                }
            }
        }
        None
    }

    /// It has met a conflict over `object`. A query goes to a cut, and all else to the lane. Either
    /// runs the program again, at a time of its own.
    fn contend(
        &mut self,
        plan: Plan,
        object: ObjectId,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) -> Option<AttemptId> {
        self.dating.note_run(&plan.invocation, &plan.journey, false);
        self.conflict = Some(object.clone());
        // Both would keep the time of this run.
        if plan.journey.launch == 0 {
            self.drop_provisional(memory, view, out);
            return None;
        }
        // A snapshot transaction is kept for only so long. In a lane a program does not travel, however slow it is.
        let is_quick = 2 * self.trip <= view.timing.vote_cutoff;
        if self.may_be_query && is_quick && plan.is_query() {
            let Some(attempt) = Plan::name_attempt((&plan.invocation, &plan.journey), false, view)
            else {
                self.rest(Failure::NoClock, memory, view);
                return None;
            };
            let (record, me) = (self.record(&plan, attempt, view), memory.address(view));
            return self.put_to_vote(Commit::snapshot(plan, record, me, self.trip, view, out));
        }
        if !memory.lanes.throttle.passes(&object, view.now, &mut memory.random) {
            out.count(Counter::Throttled);
            self.fail(Failure::Contended(object));
            return None;
        }
        let changes = self.requester.is_traced().then(|| Claim::appended(&plan.finished.claims));
        match hand_over(plan, object.clone(), self.attempts, memory, view, out) {
            Ok((hand_over, lane)) => {
                let changes = changes.unwrap_or_default();
                self.requester.trace(view.now, || Event::HandedOver {
                    lane: lane.node,
                    cause: object,
                    changes,
                });
                self.phase =
                    Phase::InLane { hand_over, lane, until: view.now + view.timing.lane_timeout };
            }
            Err(failure) => self.rest(failure, memory, view),
        }
        None
    }

    /// Of the next attempt.
    fn record(&mut self, plan: &Plan, attempt: AttemptId, view: &View) -> Record {
        self.attempts += 1;
        let record = plan.record(attempt, self.attempts);
        self.requester.trace(view.now, || Event::Asked { changes: record.appended.clone() });
        record
    }

    fn put_to_vote(&mut self, commit: Commit) -> Option<AttemptId> {
        let attempt = commit.attempt();
        self.phase = Phase::Voting(Box::new(commit));
        Some(attempt)
    }

    /// Returns the next attempt, if one begins at once.
    pub fn conclude(
        &mut self,
        decision: Decision,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) -> Option<AttemptId> {
        let resting = Phase::Resting { until: view.now };
        let Phase::Voting(commit) = std::mem::replace(&mut self.phase, resting) else {
            unreachable!("only a vote is decided");
        };
        match decision {
            Decision::Committed(history_id) => {
                self.dating.note_commit(&self.call, &mut memory.leads, view);
                self.answer_committed(history_id, commit.into_record(), view, out);
            }
            Decision::Aborted { objections, .. }
                if objections.iter().any(|no| no.leased_until.is_some()) =>
            {
                out.count(Counter::Retried);
                let leased = objections.into_iter().filter_map(|no| no.object.zip(no.leased_until));
                self.await_leases(leased.map(Barrier::recalled).collect(), memory, view, out);
            }
            Decision::Aborted { objections, silent } => {
                out.count(Counter::Retried);
                self.may_be_query &= !commit.was_no_query();
                let met = objections.iter().find_map(|objection| objection.object.as_ref());
                let is_refused = objections.iter().any(|no| no.object.is_none());
                match met.or(self.conflict.as_ref().filter(|_| commit.was_no_query())) {
                    Some(object) if !is_refused => {
                        return self.contend(commit.into_plan(), object.clone(), memory, view, out);
                    }
                    _ => {
                        let silent =
                            silent.first().map(|&controller| Failure::Unreachable(controller));
                        let contended =
                            || Failure::Contended(met.unwrap_or(&self.call.object).clone());
                        self.rest(
                            commit.obstacle().or(silent).unwrap_or_else(contended),
                            memory,
                            view,
                        );
                    }
                }
            }
            Decision::Mistimed(_, reached)
                if commit.lease_end().is_some_and(|end| reached > end) =>
            {
                self.miss_lease(memory, view, out)
            }
            Decision::Mistimed(at, reached) => self.date_again(at, reached, memory, view, out),
            Decision::Misrouted(at, _) => self.rest(Failure::Unreachable(at), memory, view),
            Decision::Forgotten => {
                out.count(Counter::HeardForgotten);
                self.look_for_receipt(view);
            }
        }
        None
    }

    pub fn handle_lane_reply(
        &mut self,
        id: HandOverId,
        reply: Reply,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) {
        let lane = match self.phase {
            Phase::InLane { hand_over, lane, .. } if hand_over == id => lane,
            _ => return,
        };
        let reason = match reply {
            Reply::Committed(history_id, record) => {
                return self.answer_committed(history_id, *record, view, out);
            }
            Reply::Unknown => return self.look_for_receipt(view),
            Reply::Returned(reason) => reason,
        };
        out.count(Counter::HandOverReturned);
        match reason {
            Return::Shed(object) => {
                out.count(Counter::LaneShed);
                memory.lanes.throttle.note_shed(&object, view.now);
                self.fail(Failure::Contended(object));
            }
            Return::Blocked(object) => self.rest(Failure::Contended(object), memory, view),
            Return::Leased(object, end) => {
                self.await_leases(vec![Barrier::recalled((object, end))], memory, view, out)
            }
            Return::Unreachable(controller) if view.placement().has_controller(controller) => {
                self.rest(Failure::Unreachable(controller), memory, view);
            }
            Return::Unreachable(_) => self.rest(self.obstacle.clone(), memory, view),
            Return::NoLane(leader) => {
                memory.lanes.note_no_lane(lane, leader, view);
                let object = self.conflict.as_ref().unwrap_or(&self.call.object);
                self.rest(Failure::Contended(object.clone()), memory, view);
            }
        }
    }

    /// An attempt has ended in a way that this node cannot learn. The next run finds its receipt, or
    /// else settles the request itself.
    fn look_for_receipt(&mut self, view: &View) {
        self.may_have_committed = true;
        // Not before the next tick: if our clock is behind, the next will fare the same.
        self.phase = Phase::Resting { until: view.now };
    }

    fn answer_committed(
        &mut self,
        history_id: HistoryId,
        record: Record,
        view: &View,
        out: &mut Outputs,
    ) {
        out.count(Counter::Committed);
        if !record.leased.is_empty() {
            out.count(Counter::CommittedUnderLease);
        }
        let (receipt, route) =
            (Box::new(Receipt { history_id, record }), std::mem::take(&mut self.route));
        self.settle(Answer::Settled { receipt, route }, history_id, view);
    }

    /// Runs the program again with a better lead. Nobody stood in its way, so it has lost nothing.
    fn date_again(
        &mut self,
        missed_at: ControllerId,
        reached: Time,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) {
        if self.dating.note_miss(&self.call, reached, &mut memory.leads, view) {
            self.phase = Phase::Resting { until: view.now };
            self.launch(memory, view, out);
        } else {
            self.rest(Failure::Overloaded(Some(missed_at)), memory, view);
        }
    }

    /// A lease that it read under has ended. That is no conflict, so it runs again at once.
    fn miss_lease(&mut self, memory: &mut Memory, view: &View, out: &mut Outputs) {
        out.count(Counter::LeaseMissed);
        self.leases.note_miss(self.trip, view);
        self.phase = Phase::Resting { until: view.now };
        self.launch(memory, view, out);
    }

    /// Has the leases recalled, and waits here for the last to end, holding nothing. That
    /// does not count against its patience.
    fn await_leases(
        &mut self,
        barriers: Vec<Barrier>,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) {
        let Some(last) = barriers.iter().max_by_key(|barrier| barrier.end) else { return };
        if !self.leases.has_met_a_barrier() {
            out.count(Counter::WriterAwaitedLease);
        }
        if self.leases.note_barrier(last.end) {
            self.give_up_at = self.give_up_at.max(
                view.now + last.left(view).max(view.timing.lease.term) + view.timing.give_up_after,
            );
        }
        self.rest(Failure::Contended(last.object.clone()), memory, view);
        let Phase::Resting { until } = &mut self.phase else { return };
        *until = view.now + last.wait(view);
        self.recalls.add(barriers);
        self.recalls.send((&self.call.key, self.trip), memory.address(view), view, out);
    }

    /// Waits a little before the next launch, unless it is time to tell the client.
    fn rest(&mut self, obstacle: Failure, memory: &mut Memory, view: &View) {
        self.requester.trace(view.now, || Event::Rested(obstacle.clone()));
        self.obstacle = obstacle;
        if view.now >= self.give_up_at {
            return self.give_up();
        }
        let longest = TICK * (1 << self.launches.min(3));
        let pause = memory.random.random_range(Duration::ZERO..longest);
        self.phase = Phase::Resting { until: view.now + pause };
    }

    /// For a program that no replica would run. Each launch may go round them all, and so adds to
    /// a group's load just when it is in trouble. The last is still made at the last moment.
    fn rest_long(
        &mut self,
        obstacle: Failure,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) {
        out.count(Counter::FoundNoHost);
        self.rest(obstacle, memory, view);
        if let Phase::Resting { until } = &mut self.phase {
            *until = self.give_up_at.min(*until + view.timing.relaunch_after);
        }
    }

    fn answer_from(
        &mut self,
        receipt: Receipt,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) {
        let id = receipt.history_id;
        // Every run of one send bears one of these times. So does another send, now and then.
        let may_be_own = self.may_have_committed
            && [self.time, self.provisional].contains(&Some(receipt.record.time));
        let answer = match self.call.is_resend_of(&receipt.record, view.catalog()) {
            Some(true) if may_be_own => {
                return self.answer_committed(id, receipt.record, view, out);
            }
            Some(true) => Answer::Settled { receipt: Box::new(receipt), route: Vec::new() },
            Some(false) => Answer::Failed(Failure::KeyReused),
            None => return self.refresh(memory, out),
        };
        out.count(Counter::AnsweredFromReceipt);
        self.settle(answer, id, view);
    }

    fn settle(&mut self, answer: Answer, id: HistoryId, view: &View) {
        self.requester.trace(view.now, || Event::Settled);
        self.phase = Phase::Answered(answer, Some(id));
    }

    fn give_up(&mut self) {
        self.fail(self.obstacle.clone());
    }

    fn fail(&mut self, failure: Failure) {
        let failure = if self.may_have_committed { Failure::Unknown } else { failure };
        self.phase = Phase::Answered(Answer::Failed(failure), None);
    }

    pub fn is_answered(&self) -> bool {
        matches!(self.phase, Phase::Answered(..))
    }

    /// For one that [`is_answered`](Self::is_answered).
    pub fn into_final(self) -> Final {
        let Phase::Answered(answer, after) = self.phase else { unreachable!("it has no answer") };
        Final { requester: self.requester, answer, after, deadline: self.deadline }
    }
}

/// A program that is lost twice may be lost on a link that this node cannot see, such as the way
/// home. It stays in the region where it starts, so from another it meets none of the same links.
fn first_stop(
    owner: ControllerId,
    times_lost: u16,
    view: &View,
    out: &mut Outputs,
) -> Option<NodeId> {
    let usual = view.nearest_alive(owner)?;
    if times_lost < 2 {
        return Some(usual);
    }
    out.count(Counter::RelaunchedElsewhere);
    (1..times_lost).try_fold(usual, |stop, _| view.alive_after(owner, stop))
}
