//! Hosting a travelling program: resume it, feed it our objects, and send it on.
//!
//! Any replica will do, so with a replica of each controller in every region a program never leaves
//! its client's region. What it reads is then one replication delay old, however far it travels.
//! It takes no holds, and may see a stale or torn state. The vote finds that out.

use hopwire_model::letter::Letter;
use hopwire_model::{Digest, NodeId, REPLICAS, Role, Store, StoreError, StoreResult, Time};
use hopwire_vm::{Machine, Step};
use rand::seq::IndexedRandom;

use super::backlog::LONG_RUN_FUEL;
use super::ledger::{Books, Subject};
use super::lobby::{Obstacle, Stay, Visit, Visitor};
use super::objects::{Halt, Objects};
use super::{Owner, fuel};
use crate::admission::Rank;
use crate::api::{Counter, Failure, Receipt};
use crate::context::Context;
use crate::gateway::send_ahead;
use crate::message::{Ending, Homecoming, Message, Run, Stop};
use crate::second_clock;

impl<S: Store> Owner<S> {
    pub fn handle_run(
        &mut self,
        mut run: Box<Run>,
        from: NodeId,
        cx: &mut Context,
    ) -> StoreResult<()> {
        if let Some(leader) = self.leader(cx).filter(|&l| l != cx.me && run.needs_leader()) {
            cx.send(from, Message::LeaderIs(leader));
        }
        // Its own gateway has admitted it already, and one that is catching up only passes it on.
        if from != cx.me && self.group.is_current() {
            cx.tell_bar(run.gateway);
            if let Err(failure) = cx.admit(run.rank) {
                go_home(*run, Ending::TurnedAway(failure), cx);
                return Ok(());
            }
        }
        // A leader alone judges every vote, so it is the first to be full.
        let is_plain = run.journey.launch == 1 && run.detours == 0 && run.contested.is_empty();
        if self.leading.is_some()
            && is_plain
            && let Some(&follower) = cx.relief.choose(&mut cx.random)
        {
            cx.count(Counter::RunPassedToFollower);
            run.was_passed_on = true;
            detour(run, Some(follower), cx);
            return Ok(());
        }
        self.host_in_turn(run, Stay { began: cx.now }, cx)
    }

    pub(super) fn host_in_turn(
        &mut self,
        mut run: Box<Run>,
        stay: Stay,
        cx: &mut Context,
    ) -> StoreResult<()> {
        let addressed = &run.invocation.call.object;
        if addressed.is_letter() && run.poster.is_none() && cx.owns(addressed) {
            // The program is about to read it too, and deals with any failure.
            let state = self.store.version(addressed).ok().and_then(|version| version.state);
            let letter = state.and_then(|state| Letter::decode(&state.plain));
            run.poster = letter.map(|letter| Box::new(letter.caller));
        }
        let caller = &run.payer().name;
        if self.backlog.has_room(caller, cx.now) {
            return self.host(run, stay, cx);
        }
        cx.count(Counter::RunBacklogged);
        self.backlog.push(caller.clone(), (run, stay), cx.now);
        Ok(())
    }

    pub(super) fn work_off_backlog(&mut self, cx: &mut Context) -> StoreResult<()> {
        while let Some((run, stay)) = self.backlog.pop(cx.now) {
            if is_relaunched(&run, stay, cx) {
                go_home(*run, Ending::Stopped(cx.overloaded()), cx);
            } else {
                self.host(run, stay, cx)?;
            }
        }
        Ok(())
    }

    fn host(&mut self, mut run: Box<Run>, stay: Stay, cx: &mut Context) -> StoreResult<()> {
        run.journey.mark(None, cx);
        match self.leader(cx).filter(|_| self.group.is_current()) {
            Some(leader) if !run.needs_leader() || self.leading.is_some() => {
                return self.start_or_resume(run, leader, stay, cx);
            }
            Some(leader) if leader != cx.me => detour(run, Some(leader), cx),
            _ if self.group.is_current()
                && cx.now < self.last_led + cx.timing.election_patience =>
            {
                self.delay(run, Obstacle::NotReady, stay, cx);
            }
            _ => detour(run, cx.links.alive_after(cx.me), cx),
        }
        Ok(())
    }

    /// Runs the program, unless it need not or cannot run yet.
    fn start_or_resume(
        &mut self,
        mut run: Box<Run>,
        leader: NodeId,
        stay: Stay,
        cx: &mut Context,
    ) -> StoreResult<()> {
        if run.needs_leader() && has_missed_its_turn(&run, cx) {
            let failure = Failure::Contended(run.next_object().clone());
            go_home(*run, Ending::Stopped(failure), cx);
            return Ok(());
        }
        if !second_clock::date(&mut run, cx) {
            go_home(*run, Ending::Stopped(Failure::NoClock), cx);
            return Ok(());
        }
        // A bookmark is itself the receipt under way.
        if run.suspended.is_none() && run.journey.cut.is_none() {
            let key = run.invocation.call.receipt_key();
            let receipt = match self.store.receipt(key) {
                Ok(receipt) => receipt,
                Err(error) => return self.await_repair(run, error, stay, cx),
            };
            if let Some((history_id, record)) = receipt {
                // In log that has yet to come, it may have expired and its key been used again.
                let time = run.invocation.time;
                if history_id.time + cx.receipt_retention < time && self.ledger.floor() < time {
                    self.delay(run, Obstacle::Floor(time), stay, cx);
                    return Ok(());
                }
                self.backlog.charge(&record.call.caller.name, fuel::for_receipt(&record), cx.now);
                go_home(*run, Ending::Receipt(Receipt { history_id, record }), cx);
                return Ok(());
            }
            let is_under_way = match &self.leading {
                Some(leading) => leading.desk.is_creating_receipt(key),
                None => self.ledger.may_change(&Subject::Receipt(key), Time::MAX),
            };
            if is_under_way {
                self.delay(run, Obstacle::Subject(Subject::Receipt(key)), stay, cx);
                return Ok(());
            }
        }
        if let Some(failure) = self.lack_of_room(&run, cx) {
            go_home(*run, Ending::TurnedAway(failure), cx);
            return Ok(());
        }
        if let Some(misfit) = run.misfit.clone() {
            self.reject(run, Failure::Misfit(misfit), stay, cx);
            return Ok(());
        }
        if load_program(&mut self.machine, run.invocation.program, cx) {
            self.note_stop(&mut run, leader, cx);
            self.execute(run, stay, cx)
        } else {
            self.delay(run, Obstacle::NotReady, stay, cx);
            Ok(())
        }
    }

    /// Work that this node has begun, or that has cost a vote, is let finish. Otherwise a program
    /// that costs more than its caller's quota would never end.
    fn lack_of_room(&self, run: &Run, cx: &Context) -> Option<Failure> {
        if run.rank == Rank::FIRST || run.journey.stops.iter().any(|stop| stop.node == cx.me) {
            return None;
        }
        let (here, caller) = (cx.me.controller(), &run.invocation.call.caller);
        if cx.full_disks.has_any_of(here, cx.now) {
            return Some(Failure::DiskFull(here));
        }
        // So a letter is never turned away for its poster's quota: it would only be tried again.
        let for_seconds = self.spending.excess(caller, cx.directory.catalog(), cx.now)?;
        Some(Failure::OverFuelQuota { on: here?, for_seconds })
    }

    /// For a call that no longer fits its program, and has no receipt, settled or pending. That is
    /// final once the log shuts out the older versions, since every Yes that they got is before it.
    fn reject(&mut self, run: Box<Run>, failure: Failure, stay: Stay, cx: &mut Context) {
        let deployment = run.journey.deployment;
        if self.ledger.deployment() < deployment {
            return self.delay(run, Obstacle::Deployment(deployment), stay, cx);
        }
        go_home(*run, Ending::TurnedAway(failure), cx);
    }

    fn note_stop(&self, run: &mut Run, leader: NodeId, cx: &mut Context) {
        match run.journey.stops.last() {
            Some(last) if last.node == cx.me => return,
            Some(&last) if cx.is_neighbour(last.node) => cx.funnel.note_stop(last, cx.now),
            _ => {}
        }
        run.journey.stops.push(Stop {
            node: cx.me,
            leader,
            load: self.pending(),
            is_behind: cx.is_behind,
        });
    }

    fn execute(&mut self, mut run: Box<Run>, stay: Stay, cx: &mut Context) -> StoreResult<()> {
        set_now(&mut run, cx);
        let suspended = run.suspended.take();
        cx.count(if suspended.is_some() {
            Counter::ProgramResumed
        } else {
            Counter::ProgramStarted
        });
        let revision = cx.draw_revision(run.invocation.time);
        let mut objects = Objects {
            age: run.journey.age,
            cut: run.journey.cut,
            contested: &run.contested,
            borrower: run.borrower,
            waited_for: &mut run.waited_for,
            heat: &self.heat,
            hot: &mut run.journey.hot,
            desk: self.leading.as_mut().map(|leading| &mut leading.desk),
            books: Books { ledger: &self.ledger, archive: &mut self.store },
            cx,
            halt: Halt::Elsewhere,
        };
        let step = match suspended {
            None => Ok(self.machine.start(&run.invocation, revision, &mut objects)),
            Some((_, program)) => {
                self.machine.resume(&run.invocation, program, revision, &mut objects)
            }
        };
        let (halt, call) = (objects.halt, &run.invocation.call);
        let for_data = step.as_ref().map_or(0, |step| fuel::for_data(call, step));
        let burnt = self.machine.take_fuel_burnt();
        run.journey.fuel_burnt = run.journey.fuel_burnt.saturating_add(burnt);
        if burnt >= LONG_RUN_FUEL && run.payer().role == Role::Member {
            self.backlog.note_long_run(cx.now);
        }
        let cost = burnt + for_data;
        self.backlog.charge(&run.payer().name, cost, cx.now);
        self.spending.charge(run.payer(), cost, cx.directory.catalog(), cx.now);
        match step {
            Ok(Step::Suspended { need, continuation }) => {
                run.suspended = Some((need, continuation));
                match halt {
                    Halt::Elsewhere => hop(run, cx),
                    Halt::Wait(obstacle) => self.delay(run, obstacle, stay, cx),
                    Halt::QueueFull => {
                        cx.count(Counter::TurnedAway);
                        let object = run.next_object().clone();
                        go_home(*run, Ending::TurnedAway(Failure::Contended(object)), cx);
                    }
                    Halt::Failed(error) => self.await_repair(run, error, stay, cx)?,
                }
            }
            Ok(Step::Finished(mut finished)) => {
                if run.journey.hot.is_empty() && !run.keeps_reads {
                    // It will not be run again.
                    finished.reads = Vec::new();
                }
                let ahead = send_ahead(&run, &finished, cx);
                let Run { gateway, invocation, journey, .. } = *run;
                let ending = Ending::Finished { invocation, finished, ahead };
                cx.send(gateway, Message::Home(Box::new(Homecoming { journey, ending })));
            }
            // As if it had been lost on the way: its gateway launches it again.
            Err(_) => {}
        }
        Ok(())
    }

    /// A program only reads, so one that met damage can try again. Any other error is returned.
    fn await_repair(
        &mut self,
        run: Box<Run>,
        error: StoreError,
        stay: Stay,
        cx: &mut Context,
    ) -> StoreResult<()> {
        let StoreError::Damaged(damage) = error else { return Err(error) };
        cx.count(Counter::ReadMetDamage);
        self.delay(run, Obstacle::NotReady, stay, cx);
        self.store.repair(damage)
    }

    fn delay(&mut self, mut run: Box<Run>, obstacle: Obstacle, stay: Stay, cx: &mut Context) {
        if !stay.is_over(cx) {
            cx.count(Counter::RunWaited);
            let object = run.next_object().clone();
            run.journey.mark(Some(&object), cx);
            return self.wait(obstacle, Visitor { visit: Visit::Run(run), stay }, cx);
        }
        let object = run.next_object();
        let failure = match obstacle {
            Obstacle::Subject(_) => Failure::Contended(object.clone()),
            _ => Failure::Unreachable(cx.topology.owner(object)),
        };
        go_home(*run, Ending::Stopped(failure), cx);
    }
}

/// Moves `now()` on until the program has asked, so that the lead need cover only what follows.
fn set_now(run: &mut Run, cx: &Context) {
    let has_asked = run.suspended.as_ref().is_some_and(|(_, program)| program.called_now());
    if let (false, None, Some(time)) = (has_asked, run.journey.cut, cx.attempt_time()) {
        run.invocation.now = (time + run.journey.lead).max(run.invocation.time.next());
    }
}

/// Whether it has waited here until its gateway launched another, as it does unless it expects the
/// program to queue. Its age is no guide: in a slow cluster all are old, and none would be run.
fn is_relaunched(run: &Run, stay: Stay, cx: &Context) -> bool {
    run.contested.is_empty() && cx.now >= stay.began + cx.timing.relaunch_after
}

/// One that a cut held back would keep a hot object's turn with nobody left to use it. It has only
/// just arrived, so nothing but its age can tell.
fn has_missed_its_turn(run: &Run, cx: &Context) -> bool {
    cx.passed_time().is_some_and(|now| now > run.invocation.now + cx.timing.last_turn)
}

/// Returns whether the machine now has it. This node's catalog may be a moment behind.
pub fn load_program(machine: &mut Machine, program: Digest, cx: &Context) -> bool {
    let known = cx.directory.catalog().program(program);
    machine.has(program) || known.is_some_and(|known| machine.load(program, &known.module).is_ok())
}

/// Sends a program to the owner of the next object it needs.
fn hop(mut run: Box<Run>, cx: &mut Context) {
    if let Some(failure) = cx.foresee_refusal(&run) {
        return go_home(*run, Ending::TurnedAway(failure), cx);
    }
    cx.count(Counter::Hopped);
    run.detours = 0;
    let to = cx.next_stop(&run);
    send_on(run, to, cx);
}

/// Passes a program that cannot run here to another replica of this controller.
fn detour(mut run: Box<Run>, to: Option<NodeId>, cx: &mut Context) {
    run.detours = run.detours.saturating_add(1);
    let to = to.filter(|&to| to != cx.me && run.detours <= REPLICAS);
    send_on(run, to, cx);
}

fn send_on(run: Box<Run>, to: Option<NodeId>, cx: &mut Context) {
    match to {
        Some(to) => cx.send_watched(to, Message::Run(run)),
        None => {
            let failure = Failure::Unreachable(cx.topology.owner(run.next_object()));
            go_home(*run, Ending::Stopped(failure), cx);
        }
    }
}

fn go_home(run: Run, ending: Ending, cx: &mut Context) {
    cx.send(run.gateway, Message::Home(Box::new(Homecoming { journey: run.journey, ending })));
}
