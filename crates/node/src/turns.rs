//! What a thread does for a node: give a task its turn, or run some programs.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use hopwire_controller::{Replica, Window};
use hopwire_executor::{Busy, Replicas};
use hopwire_gateway::{Gateway, NamedCall, Requester};
use hopwire_model::{ControllerId, GroupId, HistoryId, Moment, Store};
use hopwire_protocol::trace::Trace;
use hopwire_protocol::{Answer, Counter, Message, Ticket};
use hopwire_task::timing::TICK;
use hopwire_task::{Local, Outputs, View, fuel};
use hopwire_vm::Machine;

use crate::replica::Hosted;
use crate::scheduler::TaskId;
use crate::slots::{Slot, Tenant};
use crate::tasks::{COMPILER, Input, Kind};
use crate::{Io, Node, Output, Request, stopped};

/// Programs that run in a row keep their code in the cache, and their results make one batch.
const JOBS_IN_A_ROW: usize = 16;

/// Another program's visit is over in a microsecond or two, unless its thread has lost its core.
const TRIES_PER_VISIT: u32 = 32;
const PAUSES_PER_TRY: u32 = 8;

/// What one thread needs to work for a node: its instances of programs, and its buffers.
pub struct Worker {
    pub(crate) machine: Machine,
    pub(crate) out: Outputs,
    pub(crate) inputs: Vec<Input>,
    /// Work under way goes before new work, but only what was ready when the last programs ended.
    turns_before_jobs: usize,
}

impl Worker {
    /// By all the programs that it has run.
    pub fn fuel_burnt(&self) -> u64 {
        self.out.fuel_burnt()
    }
}

impl<S: Store> Node<S> {
    pub fn worker(&self) -> Worker {
        Worker {
            machine: Machine::new(),
            out: self.new_outputs(),
            inputs: Vec::new(),
            turns_before_jobs: 0,
        }
    }

    /// Gives one task a turn, or runs a few programs. False if there was nothing to do.
    pub fn work(&self, worker: &mut Worker, io: &mut impl Io) -> bool {
        self.scheduler.fire_timers(io.now());
        if worker.turns_before_jobs == 0 && self.run_jobs(worker, io) {
            return true;
        }
        let Some(task) = self.scheduler.begin_turn(|ready| io.choose(ready)) else {
            return self.run_jobs(worker, io);
        };
        worker.turns_before_jobs = worker.turns_before_jobs.saturating_sub(1);
        let began = io.now();
        let wakeup = self.take_turn(task, worker, io);
        // Before the next turn can begin, so that its writes and messages do not overtake these.
        self.carry_out(&mut worker.out, io);
        self.scheduler.end_turn(task, wakeup);
        let took = io.now().since(began);
        let slot = match self.tasks.kind(task) {
            Kind::Replica(group) => self.slots.get(group),
            _ => None,
        };
        // A store that fills its caches takes a whole thread, however little work it has. The balancer
        // would split its controller for that, and each part would do the same.
        if !slot.is_some_and(|slot| slot.is_warming.load(Relaxed)) {
            self.meter.add_time(took);
            slot.inspect(|slot| slot.meter.add_time(took));
        }
        true
    }

    fn run_jobs(&self, worker: &mut Worker, io: &mut impl Io) -> bool {
        if self.threads_for_jobs.load(SeqCst) == 0 {
            return false;
        }
        let (catalog, now) = (self.catalog(), io.now());
        let mut next = self.change_jobs(|queue| queue.pop(&catalog, now));
        let (mut jobs, mut spent) = (0, 0);
        while let Some((turn, slot)) = next {
            let view = self.knowledge.view(|| io.now());
            if view.now >= turn.queued_at + TICK {
                worker.out.count(Counter::RunBacklogged);
            }
            let cost =
                hopwire_executor::execute(turn, self, &mut worker.machine, &view, &mut worker.out);
            self.carry_out(&mut worker.out, io);
            (jobs, spent) = (jobs + 1, spent + cost);
            next = self.change_jobs(|queue| {
                queue.finish(slot, cost);
                let goes_on = jobs < JOBS_IN_A_ROW && spent < fuel::HEAVY;
                goes_on.then(|| queue.pop(&catalog, view.now)).flatten()
            });
        }
        if jobs > 0 {
            worker.turns_before_jobs = self.scheduler.ready();
            self.meter.add_time(io.now().since(now));
        }
        jobs > 0
    }

    /// Returns when the task wants its next.
    fn take_turn(&self, task: TaskId, worker: &mut Worker, io: &mut impl Io) -> Moment {
        let kind = self.tasks.kind(task);
        if let Kind::Replica(group) = kind {
            let slot = self.slots.get(group).expect("it has been posted to");
            slot.is_in_turn.store(true, Relaxed);
            let wakeup = self.turn_of_replica(task, slot, worker, io);
            slot.is_in_turn.store(false, Relaxed);
            return wakeup;
        }
        self.scheduler.take_inputs(task, &mut worker.inputs, io.now());
        let Worker { machine, out, inputs, .. } = worker;
        let (inputs, view) = (inputs.drain(..), &self.knowledge.view(|| io.now()));
        match kind {
            Kind::Replica(_) => unreachable!("it has had its turn"),
            Kind::Housekeeping => self.housekeeping.lock().turn(inputs, self, view, out, io),
            Kind::Inspector => self.answer_surveys(inputs, view, out),
            Kind::Compiler => {
                inputs.for_each(|input| self.compile(input, view, out, io));
                Moment::MAX
            }
            Kind::Gateway(index) => {
                let gateway = &mut *self.gateways[index].lock();
                inputs.for_each(|input| feed_gateway(gateway, input, view, out));
                gateway.advance(view, out)
            }
            Kind::Gatherer => {
                let mut gatherer = self.gatherer.lock();
                inputs.for_each(|input| match input {
                    Input::Local(Local::Gather(run)) => gatherer.begin(run, view, out),
                    Input::Message(_, Message::Fetched(it)) => {
                        gatherer.handle_fetched(*it, view, out)
                    }
                    _ => unreachable!("the gatherer is sent nothing else"),
                });
                gatherer.advance(view, out)
            }
            Kind::LeaseKeeper => {
                let mut keeper = self.lease_keeper.lock();
                inputs.for_each(|input| match input {
                    Input::Local(Local::AwaitLease(run)) => keeper.keep(run, view, out),
                    Input::Message(from, Message::Leases(it)) => {
                        keeper.handle_news(from, it, view, out)
                    }
                    _ => unreachable!("the lease keeper is sent nothing else"),
                });
                keeper.advance(view, out)
            }
            Kind::Lanes(host) => {
                let lanes = self.slots.get(host).and_then(|slot| slot.lanes.as_ref());
                let mut lanes = lanes.expect("they have been posted to").lock();
                inputs.for_each(|input| match input {
                    Input::Message(_, Message::Lane(_, it)) => lanes.handle_message(it, view, out),
                    _ => unreachable!("lanes are sent nothing else"),
                });
                lanes.advance(machine, view, out)
            }
        }
    }

    fn turn_of_replica(
        &self,
        task: TaskId,
        slot: &Slot<S>,
        worker: &mut Worker,
        io: &mut impl Io,
    ) -> Moment {
        let group = slot.group;
        // The lock comes first, or a replica that starts now could be given the last one's inputs.
        let mut tenant = slot.tenant.lock();
        self.scheduler.take_inputs(task, &mut worker.inputs, io.now());
        let is_vouched = self.is_map_vouched.load(SeqCst);
        let view = self.knowledge.view(|| io.now());
        let map = view.placement();
        if tenant.dismiss(group, map) {
            Self::note_end(slot, &view);
        }
        let Some(hosted) = tenant.running_mut() else {
            let is_found = !matches!(*tenant, Tenant::Closed(None));
            let waits_until = slot.birth.lock().waits_until(group, is_found, &view);
            let is_vouched = is_vouched && waits_until.is_none();
            let is_presumed = group == GroupId::Directory && self.is_directory_silent.load(SeqCst);
            let settle = || tenant.settle((group, view.me), map, is_vouched, is_presumed);
            let orders = Vec::from_iter(std::iter::from_fn(settle));
            drop(tenant);
            orders.into_iter().for_each(|order| io.obey(order));
            let Worker { inputs, out, .. } = worker;
            inputs.drain(..).for_each(|input| stopped::pass_on(group, input, &view, out));
            return waits_until.unwrap_or(Moment::MAX);
        };
        if slot.is_log_damaged.swap(false, SeqCst) {
            hosted.group_mut().rewrite_log();
        }
        hosted.directory_mut().into_iter().for_each(|it| self.boot.before_turn_of(it));
        let error = match hosted.turn(&mut worker.inputs, &view, &mut worker.out) {
            Ok(wakeup) => {
                hosted.directory().inspect(|it| self.boot.after_turn_of(it));
                let consensus = hosted.group();
                slot.commit_wait_nanos
                    .store(consensus.commit_wait(view.now).as_nanos() as u64, Relaxed);
                let request_wait = hosted.request_wait(io.now());
                slot.request_wait_nanos.store(request_wait.as_nanos() as u64, Relaxed);
                let is_stalled = consensus.is_disk_stalled(view.now);
                slot.is_disk_stalled.store(is_stalled, Relaxed);
                let has_a_leader = consensus.leader(view.now).is_some();
                slot.is_catching_up.store(has_a_leader && consensus.is_far_behind(), Relaxed);
                slot.is_warming.store(consensus.is_warming(), Relaxed);
                slot.leads.store(hosted.leads(view.now), Relaxed);
                slot.takes_part.store(consensus.is_taking_part(view.now), Relaxed);
                slot.is_ready.store(hosted.counts(view.now), Relaxed);
                if let Some(replica) = hosted.controller_mut()
                    && replica.renew_window(&view)
                {
                    slot.window.store(replica.window());
                }
                return wakeup;
            }
            Err(error) => error,
        };
        let has_forgotten_nothing = hosted.group().status(view.now).has_forgotten_nothing();
        *tenant = Tenant::Awaited;
        slot.has_stopped.store(true, SeqCst);
        drop(tenant);
        worker.inputs.clear();
        worker.out.effects().clear();
        Self::note_end(slot, &view);
        io.obey(Output::Stopped { group, error, has_forgotten_nothing });
        Moment::MAX
    }

    fn note_end(slot: &Slot<S>, view: &View) {
        slot.commit_wait_nanos.store(0, Relaxed);
        slot.request_wait_nanos.store(0, Relaxed);
        slot.window.store(None);
        for flag in [&slot.is_disk_stalled, &slot.leads, &slot.is_ready, &slot.takes_part] {
            flag.store(false, Relaxed);
        }
        slot.is_catching_up.store(false, Relaxed);
        slot.group.controller().inspect(|&controller| view.peers.set_leads_here(controller, false));
    }

    fn compile(&self, input: Input, view: &View, out: &mut Outputs, io: &impl Io) {
        let hash = match input {
            Input::Local(Local::Compile(hash)) => hash,
            Input::Deployed(ticket) => return out.answer(ticket, Answer::Directory(Ok(())), None),
            _ => unreachable!("the compiler is sent nothing else"),
        };
        let deployed = view.catalog().program(hash).filter(|_| !view.programs.has(hash));
        let compiled = deployed.map(|it| self.settings.compiler.compile(hash, &it.module));
        let failed_at = matches!(compiled, Some(Err(_))).then(|| io.now());
        if let Some(Ok(program)) = compiled {
            view.programs.add(hash, program);
            let is_in_force = |hash| view.catalog().programs().any(|it| it.hash == hash);
            for dropped in view.programs.drop_replaced(is_in_force) {
                self.settings.compiler.forget(dropped);
            }
        }
        self.compilations.lock().finish(hash, failed_at);
    }

    pub(crate) fn compile_current_programs(&self, now: Moment) {
        for program in self.catalog().programs() {
            self.scheduler.post(COMPILER, Some(Input::Local(Local::Compile(program.hash))), now);
        }
    }
}

impl<S: Store> Replicas for Node<S> {
    type Store = S;

    fn visit<T>(
        &self,
        controller: ControllerId,
        visit: impl FnOnce(&mut Replica<S>) -> T,
    ) -> Option<T> {
        let mut tenant = self.slots.get(controller)?.tenant.lock();
        tenant.running_mut().and_then(Hosted::controller_mut).map(visit)
    }

    fn try_visit<T>(
        &self,
        controller: ControllerId,
        visit: impl FnOnce(&mut Replica<S>) -> T,
    ) -> Result<Option<T>, Busy> {
        let Some(slot) = self.slots.get(controller) else { return Ok(None) };
        let try_lock = |_| {
            let replica = slot.tenant.try_lock();
            replica.is_none().then(|| (0..PAUSES_PER_TRY).for_each(|_| std::hint::spin_loop()));
            replica
        };
        let mut tries = (0..TRIES_PER_VISIT).take_while(|_| !slot.is_in_turn.load(Relaxed));
        let mut replica = tries.find_map(try_lock).ok_or(Busy)?;
        Ok(replica.running_mut().and_then(Hosted::controller_mut).map(visit))
    }

    fn look<T>(
        &self,
        controller: ControllerId,
        look: impl FnOnce(&Window) -> Option<T>,
    ) -> Option<T> {
        self.slots.get(controller)?.window.load().as_deref().and_then(look)
    }
}

fn feed_gateway(gateway: &mut Gateway, input: Input, view: &View, out: &mut Outputs) {
    match input {
        Input::Message(_, Message::Gateway(_, message)) => {
            gateway.handle_message(message, view, out)
        }
        Input::Request(ticket, request, came) => {
            begin_request(gateway, (ticket, *request), came, view, out)
        }
        Input::Local(Local::Deliver { from, serial, delivery }) => {
            let requester = Requester::Dispatcher(from, serial);
            gateway.send(requester, NamedCall::delivery(&delivery), delivery.timeout, view, out);
        }
        Input::Local(Local::Refreshed { serial, is_fresh, .. }) => {
            gateway.handle_refreshed(serial, is_fresh, view, out)
        }
        _ => unreachable!("a gateway is sent nothing else"),
    }
}

fn begin_request(
    gateway: &mut Gateway,
    (ticket, request): (Ticket, Request),
    came: Moment,
    view: &View,
    out: &mut Outputs,
) {
    let left = |timeout| (came + timeout).since(view.now);
    let (read, timeout) = match request {
        Request::Send { call, timeout, is_traced, .. } => {
            let trace = is_traced.then(|| Box::new(Trace::begin(came)));
            return gateway.send(Requester::Client(ticket, trace), call, left(timeout), view, out);
        }
        Request::Query { call, at, timeout, .. } => {
            let requester = Requester::Client(ticket, None);
            return gateway.query(requester, (call, at), left(timeout), view, out);
        }
        Request::Read { query, at, timeout, reader, .. } => ((Some((query, reader)), at), timeout),
        Request::ReadUndated { query, at, timeout, reader } => {
            let requester = Requester::Client(ticket, None);
            return gateway.read_undated(requester, (query, reader, at), left(timeout), view, out);
        }
        Request::Now { timeout } => ((None, None), timeout),
        // A cut that is long past, for which there is nothing to wait but a date.
        Request::Confirm { timeout } => ((None, Some(HistoryId::default())), timeout),
        Request::Command(..)
        | Request::Replace { .. }
        | Request::Refresh
        | Request::Compare(_)
        | Request::Survey => {
            unreachable!("for housekeeping")
        }
    };
    gateway.read(Requester::Client(ticket, None), read, left(timeout), view, out);
}
