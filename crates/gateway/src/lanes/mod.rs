//! Hosting lanes beside a leader: running their programs, carrying their messages, and putting their
//! batches to the vote. They are a task of their own, so no program of theirs delays that leader.

mod guesses;
mod pause;
mod vote;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hopwire_directory::since;
use hopwire_lane::{
    HandOver, HandOverId, Intake, Lane, LaneId, Note, Output, ProgramId, Reply, Return, Runner,
    Scout,
};
use hopwire_model::{ControllerId, Moment, NodeId, ObjectId, RequestKey};
use hopwire_protocol::{
    Address, Counter, Ending, Failure, Job, Journey, LeaderRequest, Message, Portion, Run,
    RunResult, Task, ToGateway, ToLane, TransactionId, hand_over_bytes,
};
use hopwire_slots::prefetch;
use hopwire_task::timing::TICK;
use hopwire_task::{Footprint, Local, Outputs, View, fuel};
use hopwire_vm::{Machine, Step, World};

use self::guesses::Guesses;
use self::pause::Pause;
use self::vote::Votes;
use crate::coordinator::Reminders;
use crate::hand_over::Arrives;

/// A turn is longer by one ration of fuel for each so many transactions that are ready to run.
const BACKLOG_PER_RATION: usize = 64;
const RATIONS_MAX: usize = 5;
/// So many of a transaction's objects are drawn into the processor's cache before they are needed.
const FETCHED_MAX: usize = 16;

pub struct Lanes {
    host: ControllerId,
    /// It outlives the lanes, and this node's spells as leader.
    intake: Intake,
    hosted: BTreeMap<ProgramId, Hosted>,
    guesses: Guesses,
    reminders: Reminders,
    pause: Pause,
}

struct Hosted {
    lane: Lane,
    votes: Votes,
    /// It is no side lane, as its first hand-over shows.
    is_main: Option<bool>,
    /// Of the large hand-overs, until their replies.
    portions: BTreeMap<HandOverId, Arc<Portion>>,
}

impl Lanes {
    pub fn new(host: ControllerId) -> Self {
        let (intake, hosted, guesses, reminders, pause) = Default::default();
        Self { host, intake, hosted, guesses, reminders, pause }
    }

    pub fn handle_message(&mut self, message: ToLane, view: &View, out: &mut Outputs) {
        match message {
            ToLane::HandOver(request) => self.handle_hand_over(*request, Arrives::Dated, view, out),
            ToLane::Guess(request, token) => {
                self.handle_hand_over(*request, Arrives::OnAGuess(token), view, out)
            }
            ToLane::Letter(request, in_line) => {
                self.handle_hand_over(*request, Arrives::InLine(in_line), view, out)
            }
            ToLane::Grants(from, grants) if view.placement().has_controller(from) => {
                if let Some(Hosted { lane, .. }) = self.open(grants.program, view) {
                    lane.handle_grants(from, grants, view.now);
                }
            }
            ToLane::Report(report) if view.placement().has_controller(report.from) => {
                self.reminders.note_report(report.from, report.attempt);
                self.hosted
                    .values_mut()
                    .for_each(|hosted| hosted.votes.handle_report(&report, view, out));
            }
            ToLane::RunResult(result) if result.is_well_formed(view.placement()) => {
                self.handle_scout(*result, view)
            }
            ToLane::Usage(usage) => {
                if let Some(Hosted { lane, .. }) = self.hosted.get_mut(&usage.program) {
                    lane.handle_usage(*usage, view.now);
                }
            }
            ToLane::Grants(..) | ToLane::Report(_) | ToLane::RunResult(_) => {}
        }
    }

    fn handle_hand_over(
        &mut self,
        request: HandOver,
        arrives: Arrives,
        view: &View,
        out: &mut Outputs,
    ) {
        // Another thread has decoded these.
        request.needs.iter().take(FETCHED_MAX).for_each(prefetch);
        request.copies.iter().take(FETCHED_MAX).for_each(prefetch);
        self.intake.tell_time(view.directory().started, view.passed_time(), view.now);
        if !self.intake.admits(&request, view.now) {
            return out.count(Counter::HandOverIgnored);
        }
        if !view.programs.has(request.invocation.program) {
            out.tell(Local::Compile(request.invocation.program));
        } else if self.open(request.program, view).is_some() {
            let Hosted { lane, portions, is_main, .. } =
                self.hosted.get_mut(&request.program).expect("it is open");
            let program = || view.catalog().program(request.invocation.program);
            *is_main = is_main
                .or_else(|| Some(ProgramId::named(&program()?.schema.name) == request.program));
            lane.allow_spreading(
                *is_main == Some(true) && view.catalog().may_use(since::LANE_NEWS),
            );
            let Ok(portion) =
                view.results().take_if_large(&request.payer, hand_over_bytes(&request))
            else {
                // To shed it would have its gateway throttle everybody who wants that object.
                return reply(request.id, Reply::Returned(Return::OverMemoryShare), out);
            };
            portions.extend(portion.map(|it| (request.id, it)));
            let token = match arrives {
                Arrives::Dated => return lane.handle_hand_over(request, view.now),
                Arrives::InLine(in_line) => return lane.handle_letter(request, in_line, view.now),
                Arrives::OnAGuess(token) => token,
            };
            let likely = view.attempt_time().unwrap_or_default() + view.crossing() / 2;
            let round = self.guesses.add(&request, token);
            return lane.handle_guess(request, round, likely, view.now);
        }
        reply(request.id, Reply::Returned(Return::NoLane(known_leader(self.host, view))), out);
    }

    fn handle_scout(&mut self, RunResult { journey, ending }: RunResult, view: &View) {
        let Some(hosted) = journey.scout_for.and_then(|it| self.hosted.get_mut(&it)) else {
            return;
        };
        let copies = match ending {
            Ending::Finished { finished, .. } => Ok(finished.reads),
            Ending::Scouted(reads) => Ok(reads),
            Ending::Stopped(Failure::Unreachable(controller)) => Err(Some(controller)),
            _ => Err(None),
        };
        hosted.lane.handle_copies(journey.transaction.serial, copies, view.now);
    }

    fn open(&mut self, program: ProgramId, view: &View) -> Option<&mut Hosted> {
        let time = view.attempt_time().filter(|_| view.peers.leads_here(self.host))?;
        let id = LaneId { program, host: self.host, node: view.me };
        Some(self.hosted.entry(program).or_insert_with(|| Hosted {
            lane: Lane::new(id, view.placement().clone(), view.timing.lane, view.limits.lane, time),
            votes: Votes::new(id),
            is_main: None,
            portions: BTreeMap::new(),
        }))
    }

    /// Ends a turn, and says when it wants the next.
    pub fn advance(&mut self, machine: &mut Machine, view: &View, out: &mut Outputs) -> Moment {
        self.intake.tell_time(view.directory().started, view.passed_time(), view.now);
        self.pause.begin_turn(view.timing.lane.patience, view.now);
        let is_leading = view.peers.leads_here(self.host);
        let time = view.attempt_time().filter(|_| is_leading);
        let me = Address { node: view.me, task: Task::Lanes(self.host) };
        let wrong = self.guesses.take_wrong(view);
        for (&program, Hosted { lane, votes, portions, .. }) in &mut self.hosted {
            let wrong =
                BTreeSet::from_iter(wrong.iter().filter(|it| it.0 == program).map(|it| it.1));
            if !wrong.is_empty() {
                votes.give_up(&lane.handle_wrong_guesses(&wrong));
            }
            lane.follow(view.placement());
            lane.suit_links(
                view.round_trip(),
                view.stretched(view.timing.lane.patience),
                view.least_lead(),
            );
            votes.advance(lane, self.guesses.dated(), &mut self.reminders, view, out);
            lane.allow_followers(votes.take_followers(view));
            if let Some(time) = time {
                // Between turns it waits behind the node's other tasks, which a busy lane cannot afford.
                let rations = (1 + lane.backlog() / BACKLOG_PER_RATION).min(RATIONS_MAX) as u64;
                let left = view.limits.lane_fuel_per_turn.saturating_mul(rations);
                lane.run(
                    &mut Ration { machine, left, pause: &mut self.pause, view, out },
                    time,
                    view.now,
                );
                if let Some((batch, date)) = lane.next_batch(time, view.now) {
                    votes.begin(batch, date, self.guesses.dated(), view, out);
                }
            }
            if view.now >= lane.next_wakeup() {
                lane.advance(view.now);
            }
            while let Some(output) = lane.poll_output() {
                if let Output::Reply(id, _) = &output {
                    portions.remove(id);
                }
                obey(output, (program, me), view, out);
            }
        }
        // A lane whose node no longer leads still sees its last batch through, if that is quick.
        let is_over = |_: &ProgramId, Hosted { lane, votes, .. }: &mut Hosted| match is_leading {
            true => lane.is_empty(),
            false => votes.began().is_none_or(|at| view.now >= at + view.timing.inquire_after),
        };
        for (program, Hosted { lane, .. }) in self.hosted.extract_if(.., is_over) {
            let last_words = lane.end(known_leader(self.host, view));
            last_words.for_each(|output| obey(output, (program, me), view, out));
        }
        let wakeups = self.hosted.values().map(|Hosted { lane, votes, .. }| match time {
            Some(_) if lane.backlog() > 0 => view.now,
            _ => {
                let batch_at = lane.next_batch_at(view.now).filter(|&due| view.now < due);
                let due = lane.next_wakeup().min(votes.next_wakeup(view)).min(view.now + TICK);
                batch_at.map_or(due, |batch_at| due.min(batch_at))
            }
        });
        let forget_at = (self.intake.remembered() > 0).then(|| view.now + view.timing.forget_every);
        wakeups.chain(forget_at).fold(self.guesses.end_turn(view, out), Moment::min)
    }

    pub fn is_idle(&self) -> bool {
        self.hosted.is_empty()
    }

    /// Each transaction: what it contends for, its key, and whether it is being voted on.
    pub fn transactions(&self) -> impl Iterator<Item = (&ObjectId, &RequestKey, bool)> {
        self.hosted.values().flat_map(|hosted| hosted.lane.transactions())
    }

    pub fn footprint(&self) -> Footprint {
        let mut footprint = Footprint::from([
            ("hand-overs", self.intake.remembered()),
            ("guesses", self.guesses.count()),
        ]);
        for (table, entries) in self.hosted.values().flat_map(|hosted| hosted.lane.footprint()) {
            *footprint.entry(table).or_default() += entries;
        }
        footprint
    }
}

/// A node that has ceased to lead may have heard of no successor.
fn known_leader(host: ControllerId, view: &View) -> Option<NodeId> {
    Some(view.leader(host)).filter(|&leader| leader != view.me || view.peers.leads_here(host))
}

fn reply(id: HandOverId, reply: Reply, out: &mut Outputs) {
    out.send(id.gateway, Message::Gateway(id.gateway_index, ToGateway::LaneReply(id, reply)));
}

fn obey(output: Output, (program, me): (ProgramId, Address), view: &View, out: &mut Outputs) {
    match output {
        // To the lane, a grant that no leader is there to give looks like one that is kept from it.
        Output::Reply(id, Reply::Returned(Return::Blocked(object)))
            if view.peers.is_suspect(view.leader(view.placement().owner(&object))) =>
        {
            reply(id, Reply::Returned(Return::Unreachable(view.placement().owner(&object))), out)
        }
        Output::Reply(id, answer) => reply(id, answer, out),
        Output::Reserve(owner, reserve) => {
            out.tell_leader(owner, me, LeaderRequest::Reserve(reserve), view)
        }
        Output::News((node, index), news) if view.catalog().may_use(since::LANE_NEWS) => {
            out.send(node, Message::Gateway(index, ToGateway::LaneNews(news.into())))
        }
        Output::News(..) => {}
        Output::Scout(scout) => {
            out.count(Counter::Scouted);
            let Scout { ticket, invocation, need, continuation, at_hand } = *scout;
            let transaction = TransactionId { began: invocation.time, serial: ticket };
            // By then no batch would take the transaction that it scouts for.
            let deadline = view.time_at(view.now + view.stretched(view.timing.lane_timeout));
            let journey = Journey {
                scout_for: Some(program),
                at_hand,
                sought_cut: need.at.unwrap_or_default().time,
                ..Journey::new(transaction, 0, deadline)
            };
            let run =
                Run { suspended: Some((need, continuation)), ..Run::new(me, invocation, journey) };
            // The executor knows the way from here, and what to say if there is none.
            out.send(view.me, Message::Job(Job::Run(Box::new(run))));
        }
        Output::Note(note) => out.count(match note {
            Note::Speculated => Counter::Speculated,
            Note::Misspeculated => Counter::Misspeculated,
            Note::AbandonedSpeculation => Counter::SpeculationAbandoned,
            Note::KeptPlace => Counter::KeptPlace,
            Note::Deferred => Counter::DeferredToNextBatch,
        }),
    }
}

/// What one lane may burn in a turn, so that it hears of its votes and grants meanwhile.
struct Ration<'a> {
    machine: &'a mut Machine,
    left: u64,
    pause: &'a mut Pause,
    view: &'a View<'a>,
    out: &'a mut Outputs,
}

impl Runner for Ration<'_> {
    fn has_time(&self) -> bool {
        self.left > 0
    }

    fn has_time_for(&self, request: &HandOver) -> bool {
        self.pause.may_run(&request.payer, request.fuel, self.view.now)
    }

    fn run(
        &mut self,
        HandOver { invocation, payer, fuel, .. }: &HandOver,
        world: &mut impl World,
    ) -> Step {
        if !self.view.programs.install(invocation.program, self.machine) {
            return Step::Failed(hopwire_vm::EngineFailure(
                "its version has been replaced, and dropped".into(),
            ));
        }
        let step = self.machine.start(invocation, self.view.draw_revision(invocation.time), world);
        let burnt = self.machine.take_fuel_burnt();
        let cost = burnt + fuel::for_data(&invocation.call, &step);
        self.left = self.left.saturating_sub(cost);
        self.out.note_burnt(burnt);
        if !self.view.catalog().is_exempt_from_shares(payer) {
            self.pause.note_run(payer, burnt, self.view.now);
            // A letter's first run has counted against its poster's letters. Were this one to count
            // against its requests, a backlog would use up the quota for those too.
            let unpaid =
                if invocation.call.is_delivery() { burnt.saturating_sub(*fuel) } else { cost };
            self.out.tell(Local::Charge(payer.clone(), unpaid));
        }
        step
    }
}
