//! Hosting a travelling program: resume it, feed it our objects, and send it on.
//!
//! It takes no holds here, and what it reads may be stale or torn by the time it ends. The vote
//! finds that out.

use hopwire_model::{Archive, Moment, NodeId, REPLICAS, Store, StoreError, StoreResult, Version};
use hopwire_vm::{Need, Step, World};

use super::desk::Desk;
use super::holds::Access;
use super::ledger::{Ledger, Subject};
use super::lobby::{Obstacle, Visit, Visitor};
use super::{Owner, pin};
use crate::api::{Counter, Failure, Receipt};
use crate::context::Context;
use crate::message::{Age, Contest, Ending, Homecoming, Message, Run, Stop};
use crate::timing::{ELECTION_PATIENCE, RUN_PATIENCE};

impl<S: Store> Owner<S> {
    pub fn handle_run(&mut self, run: Box<Run>, from: NodeId, cx: &mut Context) -> StoreResult<()> {
        if let Some(leader) = self.leader(cx).filter(|&leader| leader != cx.me) {
            cx.send(from, Message::LeaderIs(leader));
        }
        self.host(run, cx.now + RUN_PATIENCE, cx)
    }

    pub(super) fn host(
        &mut self,
        run: Box<Run>,
        until: Moment,
        cx: &mut Context,
    ) -> StoreResult<()> {
        match self.leader(cx) {
            Some(leader) if leader != cx.me => detour(run, Some(leader), cx),
            Some(_) if self.leading.is_some() => return self.admit(run, until, cx),
            _ if self.group.is_ready() && cx.now < self.last_led + ELECTION_PATIENCE => {
                self.delay(run, Obstacle::NotReady, until, cx);
            }
            _ => detour(run, cx.links.alive_after(cx.me), cx),
        }
        Ok(())
    }

    /// Runs the program, unless it need not or cannot run yet.
    fn admit(&mut self, run: Box<Run>, until: Moment, cx: &mut Context) -> StoreResult<()> {
        if run.suspended.is_none() {
            let key = run.invocation.call.receipt_key();
            if let Some((history_id, record)) = self.store.receipt(key)? {
                go_home(*run, Ending::Receipt(Receipt { history_id, record }), cx);
                return Ok(());
            }
            if self.leading.as_ref().is_some_and(|leading| leading.desk.is_creating_receipt(key)) {
                self.delay(run, Obstacle::Subject(Subject::Receipt(key)), until, cx);
                return Ok(());
            }
        }
        let program = run.invocation.program;
        let is_loaded = self.machine.has(program)
            || (cx.directory.catalog().program(program))
                .is_some_and(|known| self.machine.load(program, &known.module).is_ok());
        if is_loaded {
            self.execute(run, until, cx)
        } else {
            self.delay(run, Obstacle::NotReady, until, cx);
            Ok(())
        }
    }

    fn execute(&mut self, mut run: Box<Run>, until: Moment, cx: &mut Context) -> StoreResult<()> {
        if run.journey.stops.last().is_none_or(|stop| stop.node != cx.me) {
            run.journey.stops.push(Stop { node: cx.me, leader: cx.me });
        }
        let suspended = run.suspended.take();
        cx.count(if suspended.is_some() {
            Counter::ProgramResumed
        } else {
            Counter::ProgramStarted
        });
        let mut objects = Objects {
            age: run.journey.age,
            contested: &run.contested,
            desk: &mut self.leading.as_mut().expect("programs run at leaders").desk,
            ledger: &self.ledger,
            archive: &mut self.store,
            cx,
            halt: None,
        };
        let step = match suspended {
            None => Ok(self.machine.start(&run.invocation, &mut objects)),
            Some((_, program)) => self.machine.resume(&run.invocation, program, &mut objects),
        };
        let obstacle = objects.halt.transpose()?;
        match step {
            Ok(Step::Suspended { need, continuation }) => {
                run.suspended = Some((need, continuation));
                match obstacle {
                    Some(obstacle) => self.delay(run, obstacle, until, cx),
                    None => hop(run, cx),
                }
            }
            Ok(Step::Finished(mut finished)) => {
                finished.reads.clear();
                let Run { gateway, invocation, journey, .. } = *run;
                let ending = Ending::Finished { invocation, finished };
                cx.send(gateway, Message::Home(Box::new(Homecoming { journey, ending })));
            }
            // As if it had been lost on the way: its gateway launches it again.
            Err(_) => {}
        }
        Ok(())
    }

    fn delay(&mut self, run: Box<Run>, obstacle: Obstacle, until: Moment, cx: &mut Context) {
        if cx.now < until {
            cx.count(Counter::RunWaited);
            return self.wait(obstacle, Visitor { visit: Visit::Run(run), until }, cx);
        }
        let object = run.next_object();
        let failure = match obstacle {
            Obstacle::Subject(_) => Failure::Contended(object.clone()),
            _ => Failure::Unreachable(cx.topology.owner(object)),
        };
        go_home(*run, Ending::Stopped(failure), cx);
    }
}

/// Sends a program to the owner of the next object it needs.
fn hop(mut run: Box<Run>, cx: &mut Context) {
    cx.count(Counter::Hopped);
    run.detours = 0;
    let owner = cx.topology.owner(run.next_object());
    send_on(run, cx.links.alive_from(cx.links.leader(owner)), cx);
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

/// This controller's objects, as one program sees them.
struct Objects<'a, A> {
    age: Age,
    contested: &'a [Contest],
    desk: &'a mut Desk,
    ledger: &'a Ledger,
    archive: &'a mut A,
    cx: &'a Context,
    /// Why one of our own objects was withheld.
    halt: Option<Result<Obstacle, StoreError>>,
}

impl<A: Archive> World for Objects<'_, A> {
    fn read(&mut self, need: &Need) -> Option<Version> {
        if !self.cx.owns(&need.object) {
            return None;
        }
        let found = match self.obstacle(need) {
            Some(obstacle) => Err(Ok(obstacle)),
            None => self.version(need).map_err(Err),
        };
        found.map_err(|halt| self.halt = Some(halt)).ok()
    }
}

impl<A: Archive> Objects<'_, A> {
    fn obstacle(&mut self, Need { object, at }: &Need) -> Option<Obstacle> {
        if let Some(cut) = at {
            return pin::obstacle(self.ledger, Subject::Object(object.clone()), *cut);
        }
        let contest = self.contested.iter().find(|contest| contest.object == *object);
        let contest = contest.filter(|_| !self.desk.table.has_ended(self.age))?;
        self.desk.reserve(self.age, std::slice::from_ref(contest), self.cx.now);
        let is_free = self.desk.table.access(object, self.age, contest.mode) == Access::Granted;
        (!is_free).then(|| Obstacle::Subject(Subject::Object(object.clone())))
    }

    fn version(&mut self, Need { object, at }: &Need) -> StoreResult<Version> {
        match at {
            Some(cut) => {
                Ok(self.archive.entry_at(object, *cut)?.map(|e| e.version).unwrap_or_default())
            }
            None => self.desk.table.latest(object, self.archive),
        }
    }
}
