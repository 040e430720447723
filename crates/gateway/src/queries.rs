//! Queries: programs that run at a cut, and whose results are neither voted on nor kept.
//!
//! Every read of such a run is pinned, so its result needs no validation, and any of its launches
//! may bring it home. Whoever asks has been given the cut by a read, which has dated the request,
//! had the catalog vouched for, and waited until the cut may be revealed.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{Call, Caller, HistoryId, Moment, NodeId, Shares};
use hopwire_protocol::{
    Answer, Ending, Failure, Job, Journey, LeaderRequest, LeaseUse, Leasing, Message, Run,
    RunResult, TransactionId,
};
use hopwire_task::{Outputs, View};
use hopwire_vm::Invocation;

use crate::blame::seems_lost;
use crate::memory::Memory;
use crate::{NamedCall, Requester};

#[derive(Default)]
pub struct Queries {
    open: BTreeMap<u64, OpenQuery>,
    places: Shares<Caller>,
}

struct OpenQuery {
    requester: Requester,
    id: TransactionId,
    call: NamedCall,
    cut: HistoryId,
    launches: u16,
    first_stop: Option<NodeId>,
    /// What last stopped one of its runs.
    obstacle: Option<Failure>,
    launch_at: Moment,
    deadline: Moment,
}

impl Queries {
    pub fn begin(
        &mut self,
        requester: Requester,
        (call, cut): (NamedCall, HistoryId),
        timeout: Duration,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) {
        if !self.places.has_place_for(&call.caller, view.limits.reads) {
            let owner = view.placement().owner(&call.object);
            return requester.fail(Failure::Overloaded(Some(owner)), view.now, out);
        }
        self.places.add(&call.caller, 1);
        let serial = view.serial();
        let query = OpenQuery {
            requester,
            id: TransactionId { began: view.time_at(view.now), serial },
            call,
            cut,
            launches: 0,
            first_stop: None,
            obstacle: None,
            launch_at: view.now,
            deadline: view.now + timeout,
        };
        if let Err(failure) = self.open.entry(serial).or_insert(query).launch(memory, view, out) {
            self.answer(serial, Answer::Failed(failure), view, out);
        }
    }

    pub fn awaits(&self, journey: &Journey) -> bool {
        let query = self.open.get(&journey.transaction.serial);
        query.is_some_and(|query| query.id == journey.transaction && Some(query.cut) == journey.cut)
    }

    /// For a run that it [`awaits`](Self::awaits).
    pub fn handle_run_result(&mut self, result: RunResult, view: &View, out: &mut Outputs) {
        let serial = result.journey.transaction.serial;
        let query = self.open.get_mut(&serial).expect("it is awaited");
        match result.ending {
            Ending::Finished { invocation: Invocation { program, .. }, finished, .. } => {
                let verdict = finished.verdict;
                self.answer(serial, Answer::Queried { program, verdict }, view, out);
            }
            Ending::TurnedAway(failure) => self.answer(serial, Answer::Failed(failure), view, out),
            Ending::Stopped(failure) if result.journey.launch == query.launches => {
                query.launch_at = view.now + view.timing.resend_after;
                query.obstacle = Some(failure);
            }
            Ending::Stopped(_) | Ending::Scouted(_) | Ending::Receipt(_) => {}
        }
    }

    pub fn tick(&mut self, memory: &mut Memory, view: &View, out: &mut Outputs) {
        let due = self.open.values_mut().filter(|it| view.now >= it.launch_at.min(it.deadline));
        let failed = due.filter_map(|it| Some((it.id.serial, it.launch(memory, view, out).err()?)));
        for (serial, failure) in Vec::from_iter(failed) {
            self.answer(serial, Answer::Failed(failure), view, out);
        }
    }

    fn answer(&mut self, serial: u64, answer: Answer, view: &View, out: &mut Outputs) {
        let OpenQuery { requester, call, .. } = self.open.remove(&serial).expect("it is open");
        self.places.remove(&call.caller, 1);
        requester.answer(answer, view.now, out);
    }

    pub fn count(&self) -> usize {
        self.open.len()
    }
}

impl OpenQuery {
    /// If it cannot be launched yet, it is tried again at the next tick.
    fn launch(
        &mut self,
        memory: &mut Memory,
        view: &View,
        out: &mut Outputs,
    ) -> Result<(), Failure> {
        let (catalog, owner) = (view.catalog(), view.placement().owner(&self.call.object));
        if view.now >= self.deadline {
            return Err(match self.obstacle.take() {
                Some(Failure::Unreachable(controller)) => memory.blame.of(controller, view),
                Some(obstacle) => obstacle,
                None if seems_lost(owner, view) => Failure::Unreachable(owner),
                None => Failure::Overloaded(Some(owner)),
            });
        }
        // As for a send: once a version's work has been seen, no request may get the one before.
        let deployment = catalog.last_deployment();
        if !memory.witnesses.has_said_version(deployment) {
            return Ok(());
        }
        let program = self.call.encode(catalog).map_err(|it| Failure::Misfit(Box::new(it)))?;
        let next = self.first_stop.and_then(|last| view.alive_after(owner, last));
        let Some(first_stop) = next.or_else(|| view.nearest_alive(owner)) else { return Ok(()) };

        let (me, time) = (memory.address(view), self.cut.time);
        // The first run may be waiting for one closed timestamp after another.
        if self.launches == 1 {
            for controller in view.placement().controllers() {
                out.tell_leader(controller, me, LeaderRequest::CloseTimestamp(time), view);
            }
        }
        self.launch_at = view.now + view.timing.relaunch_after * (1 << self.launches.min(4));
        (self.launches, self.first_stop) = (self.launches + 1, Some(first_stop));
        let invocation = Invocation {
            call: Call::clone(&self.call),
            program,
            time,
            now: time,
            dated_id_window: view.timing.dated_id_window,
            eras: catalog.eras().clone(),
        };
        let journey = Journey {
            cut: Some(self.cut),
            leasing: Leasing::new(LeaseUse::Wherever),
            deployment,
            ..Journey::new(self.id, self.launches, view.time_at(self.deadline))
        };
        let run = Run {
            is_query: true,
            is_new_work: true,
            barred: self.call.barred.clone(),
            ..Run::new(me, invocation, journey)
        };
        out.send(first_stop, Message::Job(Job::Run(Box::new(run))));
        Ok(())
    }
}
