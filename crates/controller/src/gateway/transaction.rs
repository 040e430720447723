//! One client request, from its arrival to its answer: launch the program, commit what it brings
//! home, and try again if that aborts.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hopwire_model::{
    AttemptId, Call, Claim, ControllerId, Digest, HistoryId, Moment, NodeId, Role, Time,
};
use hopwire_vm::{Finished, Invocation};
use rand::Rng;

use super::answers::Answers;
use super::commit::{Commit, Decision, Plan};
use super::dating::{Dating, Timeliness};
use super::named_call::NamedCall;
use super::tactic::Tactic;
use crate::admission::Rank;
use crate::api::{Answer, Counter, Failure, Receipt, Ticket};
use crate::context::{Context, OWN_TICKET};
use crate::message::{
    Age, Contest, Ending, Errand, Homecoming, Journey, Loan, Message, Run, Standing,
};
use crate::owner::LONG_RUN_FUEL;
use crate::second_clock::Arrival;
use crate::timing::TICK;
use crate::trace::{Event, Vote};

/// Failed attempts after which a transaction reserves what it could not have.
const ATTEMPTS_BEFORE_RESERVING: u16 = 2;
/// Objects that a transaction must have lost before it reserves all that it uses. One over many
/// objects loses different ones each time, and would never win them one by one.
const LOSSES_BEFORE_RESERVING_ALL: usize = 3;

pub struct Transaction {
    ticket: Ticket,
    call: NamedCall,
    rank: Rank,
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
    dating: Dating,
    phase: Phase,
    launches: u16,
    attempts: u16,
    /// The attempts that aborted, other than for their time.
    losses: u16,
    /// The last of them had no object in its way.
    lost_to_nobody: bool,
    /// Of the last run that finished.
    route: Vec<NodeId>,
    /// What stood in the way of the first attempt, until the second has failed too.
    first_loss: Vec<Contest>,
    contested: Vec<Contest>,
    /// The one it would ask for, if it has had to queue for a hot object.
    loan: Option<Loan>,
    /// Every controller where it may have left a reservation.
    insisted_at: BTreeSet<ControllerId>,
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
        relaunch_at: Moment,
    },
    /// The program is back, dated too far ahead to be voted on yet.
    Early {
        home: Box<Homecoming>,
        until: Time,
    },
    /// The directory is being asked for programs that this node may not have heard of.
    Refreshing,
    Voting(Box<Commit>),
    Answered,
}

impl Transaction {
    pub fn new(
        ticket: Ticket,
        call: NamedCall,
        rank: Rank,
        place: Arc<()>,
        timeout: Duration,
        cx: &mut Context,
    ) -> Self {
        let serial = cx.serial();
        Self {
            ticket,
            call,
            rank,
            _place: place,
            serial,
            arrival: Arrival::new(serial, cx),
            came: cx.fresh_time().unwrap_or(cx.directory.outlook()),
            began: None,
            earliest: Time::MAX,
            time: None,
            dating: Dating::new(cx.now),
            phase: Phase::Resting { until: cx.now },
            launches: 0,
            attempts: 0,
            losses: 0,
            lost_to_nobody: false,
            route: Vec::new(),
            first_loss: Vec::new(),
            contested: Vec::new(),
            loan: None,
            insisted_at: BTreeSet::new(),
            // Until something has stood in its way, it has merely run out of time.
            obstacle: Failure::Unknown,
            may_have_committed: false,
            is_catalog_fresh: false,
            give_up_at: cx.now + cx.timing.give_up_after,
            deadline: cx.now + timeout,
        }
    }

    pub fn serial(&self) -> u64 {
        self.serial
    }

    /// Returns the attempt that this begins, if any.
    pub fn handle_homecoming(
        &mut self,
        Homecoming { journey, ending }: Homecoming,
        answers: &mut Answers,
        cx: &mut Context,
    ) -> Option<AttemptId> {
        match &mut self.phase {
            // An earlier life of this node may have used the same serial.
            _ if self.began != Some(journey.age.began) => return None,
            Phase::Running { first_launch, .. } if journey.launch >= *first_launch => {}
            Phase::Voting(commit) => {
                commit.close_bookmark(Homecoming { journey, ending }, cx);
                return None;
            }
            _ => return None,
        }
        cx.trace(self.ticket, || journey.came_home());
        if let Ending::Finished { invocation, .. } = &ending {
            self.time = Some(invocation.time);
        }
        match ending {
            Ending::Finished { invocation, finished, ahead: Some(attempt) } => {
                self.route = journey.route();
                self.dating.note_run(&invocation, &journey, finished.called_now);
                let plan = Plan::new(cx.me, attempt, invocation, finished, journey);
                return Some(self.put_to_vote(plan, Commit::take_up, cx));
            }
            Ending::Finished { invocation, finished, ahead: None } => {
                return self.prepare(journey, invocation, finished, cx);
            }
            Ending::Receipt(receipt) => self.answer_from(receipt, answers, cx),
            // A later launch may yet find a way.
            Ending::Stopped(_) if journey.launch < self.launches => {}
            Ending::Stopped(failure @ Failure::Unreachable(_)) => self.rest_long(failure, cx),
            Ending::Stopped(failure) => self.rest(failure, cx),
            Ending::TurnedAway(failure) => self.fail(failure, cx),
        }
        None
    }

    /// Counts a report on the current attempt, which may decide it.
    pub fn count(
        &mut self,
        from: ControllerId,
        standing: Standing,
        cx: &mut Context,
    ) -> Option<Decision> {
        let Phase::Voting(commit) = &mut self.phase else { return None };
        cx.trace(self.ticket, || Event::Heard(from, Vote::of(&standing)));
        commit.count(from, standing, cx)
    }

    pub fn is_overdue(&self, now: Moment) -> bool {
        now >= self.deadline
    }

    /// Answers the client now. An attempt that is being voted on goes on without it.
    pub fn abandon(&mut self, cx: &mut Context) -> Option<Box<Commit>> {
        let commit = match std::mem::replace(&mut self.phase, Phase::Answered) {
            Phase::Voting(commit) => Some(commit),
            _ => None,
        };
        self.may_have_committed |= commit.is_some();
        self.give_up(cx);
        commit
    }

    pub fn tick(&mut self, cx: &mut Context) {
        match &mut self.phase {
            Phase::Resting { until } if cx.now >= *until => self.launch(cx),
            Phase::Running { relaunch_at, .. } if cx.now >= *relaunch_at => {
                cx.count(Counter::RunRelaunched);
                self.launch(cx);
            }
            Phase::Early { home, until } if cx.fresh_time().is_none_or(|fresh| fresh >= *until) => {
                let (first_launch, home) = (home.journey.launch, home.clone());
                self.phase = Phase::Running { first_launch, relaunch_at: Moment::MAX };
                cx.send(cx.me, Message::Home(home));
            }
            Phase::Voting(commit) => commit.tick(cx),
            _ => {}
        }
    }

    pub fn wake(&mut self, cx: &mut Context) {
        if self.launches == 0 && matches!(self.phase, Phase::Resting { .. }) {
            self.launch(cx);
        }
    }

    pub fn launch(&mut self, cx: &mut Context) {
        // The first stop is the second clock, unless it is this node or has sent the program back.
        let must_ask = cx.owns(&self.call.object) || self.obstacle == Failure::NoClock;
        let cleared = if self.time.is_some() { Ok(None) } else { self.arrival.clear(must_ask, cx) };
        let Some((fresh, now)) = self.tell_time(cx) else {
            return self.rest(Failure::NoClock, cx);
        };
        match cleared {
            Ok(Some(second)) if second >= self.call.token_expires => {
                return self.fail(Failure::OutOfDate, cx);
            }
            Ok(second) => self.time = self.time.or(second.map(|second| second.max(now))),
            // The usual wait for a neighbour, which is no obstacle yet.
            Err(Failure::NoClock) if self.launches == 0 && cx.now < self.give_up_at => {
                return self.phase = Phase::Resting { until: cx.now + TICK };
            }
            Err(Failure::NoClock) => return self.rest(Failure::NoClock, cx),
            Err(failure) => return self.fail(failure, cx),
        }
        if let Failure::Unreachable(needed) = self.obstacle
            && cx.links.alive_from(cx.links.leader(needed)).is_none()
        {
            return self.rest(Failure::Unreachable(needed), cx);
        }
        let catalog = cx.directory.catalog();
        let deployment = catalog.last_deployment();
        let (program, misfit) = match self.call.encode(catalog) {
            Ok(program) => (program, None),
            // It may be meant for a version that was just deployed through another node.
            Err(_) if !self.is_catalog_fresh => return self.refresh(cx),
            // An earlier send may have fitted an earlier version, so its key must be looked up.
            Err(misfit) if catalog.was_redeployed(self.call.object.kind()) => {
                (Digest::default(), Some(Box::new(misfit)))
            }
            Err(misfit) => return self.fail(Failure::Misfit(Box::new(misfit)), cx),
        };
        let time = self.time.unwrap_or(now);
        let (call, now) = (Call::clone(&self.call), now.max(time.next()));
        let invocation = Invocation { call, program, time, now };
        self.launches += 1;
        let first_launch = match self.phase {
            Phase::Running { first_launch, .. } => first_launch,
            _ => self.launches,
        };
        let contested: Vec<_> = self.contested.iter().filter(|c| c.must_queue).cloned().collect();
        self.insisted_at.extend(contested.iter().map(|contest| cx.topology.owner(&contest.object)));
        let in_queues = if contested.is_empty() { Duration::ZERO } else { cx.timing.run_patience };
        let patience =
            in_queues + cx.timing.relaunch_after * (1 << (self.launches - first_launch).min(4));
        self.phase = Phase::Running { first_launch, relaunch_at: cx.now + patience };
        let age =
            Age { began: *self.began.get_or_insert(self.came.min(fresh)), serial: self.serial };
        cx.trace(self.ticket, || Event::Launched(self.launches));
        let marks = cx.tracer.follows(self.ticket).then(Vec::new);
        let lead = self.dating.lead(&self.call, cx);
        let journey = Journey { marks, lead, deployment, ..Journey::new(age, self.launches) };
        let rank = if self.attempts == 0 { self.rank } else { Rank::FIRST };
        let keeps_reads = !self.first_loss.is_empty();
        // Nobody can take a loan's turn away, so it must not be kept while waiting for another.
        let borrower = self.loan.as_ref().filter(|_| contested.len() == 1).map(|l| l.borrower);
        let run = Run {
            contested,
            borrower,
            keeps_reads,
            undated: self
                .time
                .is_none()
                .then(|| (self.arrival.catalog(cx), self.call.token_expires)),
            misfit,
            ..Run::new(cx.me, invocation, journey, rank)
        };
        if let Some(failure) = cx.foresee_refusal(&run) {
            return self.fail(failure, cx);
        }
        match first_stop(&run, self.launches - first_launch, cx) {
            Some(first_stop) => cx.send_watched(first_stop, Message::Run(Box::new(run))),
            None => self.rest(Failure::Unreachable(cx.topology.owner(&self.call.object)), cx),
        }
    }

    fn refresh(&mut self, cx: &mut Context) {
        (self.phase, self.obstacle) = (Phase::Refreshing, Failure::NoClock);
        cx.directory.refresh(OWN_TICKET | self.serial, cx.now);
    }

    pub fn handle_refreshed(&mut self, is_fresh: bool, cx: &mut Context) {
        self.is_catalog_fresh = is_fresh;
        if is_fresh { self.launch(cx) } else { self.give_up(cx) }
    }

    /// A fresh time, and the time to give the run. They are the same unless the clock is
    /// blurred, and then it may have to wait, though no longer than its answer would have had to.
    fn tell_time(&mut self, cx: &mut Context) -> Option<(Time, Time)> {
        let (fresh, horizon) = cx.fresh_time().zip(cx.horizon())?;
        self.earliest = self.earliest.min(fresh);
        if self.earliest > horizon {
            cx.count(Counter::ClockBlurred);
            self.give_up_at = cx.now + cx.timing.give_up_after;
            return None;
        }
        Some((fresh, fresh.min(horizon)))
    }

    /// Puts what the program brought home to the vote.
    fn prepare(
        &mut self,
        journey: Journey,
        invocation: Invocation,
        finished: Finished,
        cx: &mut Context,
    ) -> Option<AttemptId> {
        let earlier_route = std::mem::replace(&mut self.route, journey.route());
        // A decider's run is told another time, and so may never agree with what was voted on.
        let hot = if finished.called_now && self.lost_to_nobody { &[] } else { &journey.hot[..] };
        let is_long = journey.fuel_burnt >= LONG_RUN_FUEL && self.call.caller.role == Role::Member;
        let tactic = match Tactic::choose(&finished.claims, hot, &self.first_loss, cx) {
            // A decider would run it again out of turn, on the thread that all votes wait for.
            Tactic::Refer(_) | Tactic::Queue(..) if is_long => Tactic::Vote,
            tactic => tactic,
        };
        let decider = match tactic {
            Tactic::Queue(objects, loan) => {
                self.loan = loan;
                self.queue_for(objects, cx);
                return None;
            }
            Tactic::Refer(decider) => Some(decider),
            Tactic::Vote | Tactic::Bookmark => None,
        };
        // The other tactics run the program again, once its identifier is known.
        let is_dated = finished.called_now && matches!(tactic, Tactic::Vote);
        self.dating.note_run(&invocation, &journey, is_dated);
        match is_dated.then(|| Timeliness::of(&invocation, cx)) {
            Some(Timeliness::Early(until)) => {
                let ending = Ending::Finished { invocation, finished, ahead: None };
                let home = Box::new(Homecoming { journey, ending });
                self.phase = Phase::Early { home, until };
                return None;
            }
            Some(Timeliness::Late(reached)) => {
                self.date_again(cx.topology.owner(&self.call.object), reached, cx);
                return None;
            }
            Some(Timeliness::Due) | None => {}
        }
        let Some(attempt) = Plan::name_attempt(&invocation, is_dated, cx) else {
            self.rest(Failure::NoClock, cx);
            return None;
        };
        let insist = self.losses + 1 >= ATTEMPTS_BEFORE_RESERVING;
        if insist {
            self.insisted_at.extend(self.route.iter().filter_map(|node| node.controller()));
        }
        let loan = self.loan.clone().filter(|loan| {
            let is_lent = |claim: &Claim| claim.object == loan.object && Loan::suits(claim);
            decider == Some(loan.borrower) && finished.claims.iter().any(is_lent)
        });
        let first = Plan::new(cx.me, attempt, invocation, finished, journey);
        let now_ms = first.now_ms.filter(|_| is_dated);
        let plan = Plan { now_ms, earlier_route, insist, decider, loan, ..first };
        let begin = if let Tactic::Bookmark = tactic { Commit::bookmark } else { Commit::begin };
        Some(self.put_to_vote(plan, begin, cx))
    }

    fn put_to_vote(
        &mut self,
        mut plan: Plan,
        begin: fn(Plan, &mut Context) -> Commit,
        cx: &mut Context,
    ) -> AttemptId {
        self.attempts += 1;
        plan.record.attempts = self.attempts;
        let Plan { decider, ref record, .. } = plan;
        cx.trace(self.ticket, || Event::Asked { decider, changes: record.appended.clone() });
        let attempt = record.attempt;
        self.phase = Phase::Voting(Box::new(begin(plan, cx)));
        attempt
    }

    pub fn conclude(&mut self, decision: Decision, answers: &mut Answers, cx: &mut Context) {
        let resting = Phase::Resting { until: cx.now };
        let Phase::Voting(commit) = std::mem::replace(&mut self.phase, resting) else {
            unreachable!("only a vote is decided");
        };
        match decision {
            Decision::Committed(receipt) => {
                cx.count(Counter::Committed);
                self.dating.note_commit(&self.call, cx);
                let route = std::mem::take(&mut self.route);
                let id = receipt.history_id;
                self.settle(Answer::Settled { receipt, route }, id, answers, cx);
            }
            Decision::Aborted { failure, contested } => {
                cx.count(Counter::Retried);
                self.losses += 1;
                self.lost_to_nobody = contested.is_empty();
                if self.losses < ATTEMPTS_BEFORE_RESERVING {
                    self.first_loss = contested;
                } else {
                    self.first_loss.clear();
                    contested.into_iter().for_each(|contest| self.note_contest(contest));
                    if self.contested.len() >= LOSSES_BEFORE_RESERVING_ALL {
                        commit.reserve_everything(cx);
                    }
                }
                self.rest(failure, cx);
            }
            Decision::Mistimed(at, reached) => self.date_again(at, reached, cx),
            Decision::Forgotten => {
                cx.count(Counter::HeardForgotten);
                self.may_have_committed = true;
                // Not before the next tick: if our clock is behind, the next will fare the same.
                self.phase = Phase::Resting { until: cx.now };
            }
        }
    }

    /// Runs the program again with a better lead. Nobody stood in its way, so it has lost nothing.
    fn date_again(&mut self, missed_at: ControllerId, reached: Time, cx: &mut Context) {
        if self.dating.note_miss(&self.call, reached, cx) {
            self.phase = Phase::Resting { until: cx.now };
            self.launch(cx);
        } else {
            self.rest(Failure::Overloaded(Some(missed_at)), cx);
        }
    }

    /// Runs the program again, this time waiting its turn at each of these objects.
    fn queue_for(&mut self, objects: Vec<Contest>, cx: &mut Context) {
        cx.count(Counter::Queued);
        objects.into_iter().for_each(|contest| self.note_contest(contest));
        self.phase = Phase::Resting { until: cx.now };
        self.launch(cx);
    }

    fn note_contest(&mut self, contest: Contest) {
        match self.contested.iter_mut().find(|known| known.object == contest.object) {
            Some(known) => {
                *known = Contest { must_queue: known.must_queue | contest.must_queue, ..contest }
            }
            None => self.contested.push(contest),
        }
    }

    /// Waits a little before the next launch, unless it is time to tell the client.
    fn rest(&mut self, obstacle: Failure, cx: &mut Context) {
        cx.trace(self.ticket, || Event::Rested(obstacle.clone()));
        self.obstacle = obstacle;
        if cx.now >= self.give_up_at {
            return self.give_up(cx);
        }
        let longest = TICK * (1 << self.launches.min(3));
        let pause = cx.random.random_range(Duration::ZERO..longest);
        self.phase = Phase::Resting { until: cx.now + pause };
    }

    /// For a program that no replica would run. Each launch may go round them all, and so adds to
    /// a group's load just when it is in trouble. The last is still made at the last moment.
    fn rest_long(&mut self, obstacle: Failure, cx: &mut Context) {
        cx.count(Counter::FoundNoHost);
        self.rest(obstacle, cx);
        if let Phase::Resting { until } = &mut self.phase {
            *until = self.give_up_at.min(*until + cx.timing.relaunch_after);
        }
    }

    fn answer_from(&mut self, receipt: Receipt, answers: &mut Answers, cx: &mut Context) {
        let id = receipt.history_id;
        let answer = match self.call.is_resend_of(&receipt.record, cx.directory.catalog()) {
            Some(true) => Answer::Settled { receipt: Box::new(receipt), route: Vec::new() },
            Some(false) => Answer::Failed(Failure::KeyReused),
            None => return self.refresh(cx),
        };
        cx.count(Counter::AnsweredFromReceipt);
        self.settle(answer, id, answers, cx);
    }

    fn settle(&mut self, answer: Answer, id: HistoryId, answers: &mut Answers, cx: &mut Context) {
        cx.trace(self.ticket, || Event::Settled);
        answers.hold(self.ticket, answer, id, self.deadline);
        self.finish(cx);
    }

    fn give_up(&mut self, cx: &mut Context) {
        self.fail(self.obstacle.clone(), cx);
    }

    fn fail(&mut self, failure: Failure, cx: &mut Context) {
        let failure = if self.may_have_committed { Failure::Unknown } else { failure };
        cx.answer(self.ticket, Answer::Failed(failure));
        self.finish(cx);
    }

    fn finish(&mut self, cx: &mut Context) {
        self.phase = Phase::Answered;
        let Some(began) = self.began else { return };
        for &controller in &self.insisted_at {
            cx.tell_leader(controller, Errand::Release(Age { began, serial: self.serial }));
        }
    }

    pub fn is_answered(&self) -> bool {
        matches!(self.phase, Phase::Answered)
    }
}

/// A program that is lost twice may be lost on a link that this node cannot see, such as the way
/// home. It stays in the region where it starts, so from another it meets none of the same links.
fn first_stop(run: &Run, times_lost: u16, cx: &mut Context) -> Option<NodeId> {
    let usual = cx.next_stop(run)?;
    if times_lost < 2 {
        return Some(usual);
    }
    cx.count(Counter::RelaunchedElsewhere);
    (1..times_lost).try_fold(usual, |stop, _| cx.links.alive_after(stop))
}
