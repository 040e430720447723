//! What each event does: the part that a real node's sockets and threads play.
//!
//! Each turn of a task is an event of its own. So a message, a sync or a fault can fall between
//! any two of them, as it can on a node with many threads.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use hopwire_model::encoding::encode;
use hopwire_model::{GroupId, NodeId, Placement};
use hopwire_node::Output;
use hopwire_protocol::Message;

use super::io::{Deed, SimulatedIo};
use super::process::Order;
use super::process::{Costs, Input, Process};
use super::{Event, Notice, Sign, World};
use crate::chance::{Chance, us};

/// Time passes even for a task that wants another turn at once.
const TURN_COST_MIN: Duration = us(1);

impl World {
    pub(super) fn happen(&mut self, node: NodeId, event: Event) {
        match event {
            Event::Start => self.start(node),
            Event::Turn => {
                // Before it, bounds are at their widest. After it, they may be newly wrong.
                self.demand_timekeeping();
                self.take_turn(node);
                self.demand_timekeeping();
            }
            Event::DiskDone => self.finish_disk_work(node),
            Event::DiskWatch(until) => self.watch_disk(node, until),
            Event::LinkDown(peer) => self.deliver(node, Input::LinkDown(peer)),
            Event::Arrival { from, bytes } if self.process(node).is_some() => {
                if self.is_paused(node) {
                    self.held.add_at_a_paused_node(self.machine(node).paused_until, self.now);
                }
                self.deliver(node, Input::Message { from, bytes });
            }
            Event::Arrival { from, .. } if self.machine(node).refuses => self.reset(node, from),
            Event::Arrival { .. } => {}
        }
    }

    pub(super) fn deliver(&mut self, node: NodeId, input: Input) {
        let Some(process) = self.process_mut(node) else { return };
        process.inbox.push_back(input);
        self.stir(node);
    }

    /// Fills the node's mailboxes, unless it is held up, and wakes a thread soon.
    pub(super) fn stir(&mut self, node: NodeId) {
        let is_paused = self.now < self.machine(node).paused_until;
        if !is_paused && self.process(node).is_some_and(|process| process.outbox.is_empty()) {
            self.take_in(node);
        }
        let delay = self.random.up_to(self.plan.wake_delay);
        self.plan_turn(node, self.now + delay);
    }

    /// At `soon` if there is work, and otherwise at the node's next timer.
    fn plan_turn(&mut self, node: NodeId, soon: Duration) {
        let Some(process) = self.process(node) else { return };
        let timer = || self.machine(node).clocks.reaches(process.node.next_wakeup());
        let due = if process.has_work() { soon } else { timer() };
        let is_interrupted = !process.outbox.is_empty();
        self.wake(
            node,
            if is_interrupted { self.now } else { due.max(process.busy_until()).max(self.now) },
        );
    }

    pub(super) fn wake(&mut self, node: NodeId, time: Duration) {
        let time = time.max(self.machine(node).paused_until);
        if let Some(process) = self.process_mut(node).filter(|process| time < process.next_turn) {
            process.next_turn = time;
            self.schedule(time, node, Event::Turn);
        }
    }

    fn take_turn(&mut self, node: NodeId) {
        let (now, machine) = (self.now, &mut self.machines[usize::from(node.0)]);
        let Some(process) = machine.process.as_mut().filter(|p| p.next_turn == now) else { return };
        process.next_turn = Duration::MAX;
        if now < machine.paused_until {
            return self.wake(node, now);
        }
        if self.obey(node) && self.take_in(node) {
            let turn = TURN_COST_MIN + self.random.up_to(self.plan.turn_cost);
            let (until, times) = self.machine(node).slowed;
            let slowness = if now < until { times } else { 1 };
            let costs = Costs { turn, output: self.plan.output_cost, slowness };
            self.call(node, |process, io| process.work(now, costs, io));
            self.note_settlements(node);
            self.demand_commits_of_a_leader(node);
            self.demand_revocations(node);
            self.demand_dates_within_the_log(node);
            self.obey(node);
        }
        self.begin_disk_work(node);
        self.plan_turn(node, now);
    }

    /// Returns false if the ambush sprang.
    fn take_in(&mut self, node: NodeId) -> bool {
        let (now, process) = (self.now, self.process_mut(node).expect("it runs"));
        if !process.inbox.is_empty() {
            let late = process.drop_late_requests(now);
            self.notices.extend(late.into_iter().map(Notice::Unanswered));
            self.call(node, Process::take_in);
        }
        self.restart_replicas(node);
        self.obey(node)
    }

    /// What the node asks for meanwhile goes to its outbox.
    fn call(&mut self, node: NodeId, act: impl FnOnce(&mut Process, &mut SimulatedIo)) {
        let machine = &mut self.machines[usize::from(node.0)];
        let process = machine.process.as_mut().expect("it runs");
        let mut io = SimulatedIo {
            me: self.network.identity(node),
            now: machine.clocks.monotonic(self.now),
            wall: machine.clocks.wall(self.now),
            random: &mut self.random,
            overtaking: self.plan.overtaking,
            is_traced: self.plan.is_traced,
            opens_bundles: self.ambush.is_some()
                || !(self.network.deaf_to.is_empty() && self.network.muted.is_empty()),
            assumptions: &mut self.assumptions,
            landmarks: &mut self.landmarks,
            deeds: std::mem::take(&mut process.outbox),
            reporters: BTreeSet::new(),
        };
        act(process, &mut io);
        process.outbox = io.deeds;
        io.reporters.into_iter().for_each(|reporter| self.demand_durability(node, reporter));
    }

    /// Returns false if the ambush sprang, which leaves the other outputs for a next turn, if any.
    fn obey(&mut self, node: NodeId) -> bool {
        while let Some(deed) = self.process_mut(node).and_then(|it| it.outbox.pop_front()) {
            let Deed { sign, output } = deed;
            let peer = match &output {
                Some(Output::Send { message: Message::Forwarded(forwarded), .. }) => forwarded.to,
                Some(Output::Send { to, .. }) => *to,
                _ => node,
            };
            output.into_iter().for_each(|output| self.carry_out(node, output, sign));
            match &mut self.ambush {
                Some((awaited, 0)) if Some(*awaited) == sign => {
                    self.ambush = None;
                    self.notices.push_back(Notice::Sprung { node, peer });
                    return false;
                }
                Some((awaited, more)) if Some(*awaited) == sign => *more -= 1,
                _ => {}
            }
        }
        true
    }

    fn carry_out(&mut self, node: NodeId, output: Output, sign: Option<Sign>) {
        self.trace_output(node, &output);
        let machine = &mut self.machines[usize::from(node.0)];
        let process = machine.process.as_mut().expect("it has just spoken");
        match output {
            Output::Send { to, message } => {
                assert_ne!(to, node, "a node sends nothing to itself");
                self.send(node, to, &message, sign);
            }
            Output::Write { group, write } => process.unsynced.push((group, write)),
            Output::Answer { ticket, answer, trace } => {
                assert!(process.unanswered.remove(&ticket), "{node:?} answered {ticket:?} twice");
                if let Some(trace) = trace {
                    let moments = trace.events.iter().map(|(at, _)| *at);
                    let moments = [trace.began].into_iter().chain(moments).chain([trace.ended]);
                    assert!(moments.is_sorted(), "{node:?} traced events out of order");
                }
                self.revocations.note_answer(ticket, &answer, self.now);
                self.notices.push_back(Notice::Answered(ticket, answer));
            }
            Output::Remember(landmark) => {
                let at = process.remembering.map_or(self.now + self.plan.sync_delay, |(at, _)| at);
                if process.remembering.replace((at, landmark)).is_none() {
                    self.schedule(at, node, Event::DiskDone);
                }
            }
            Output::CatalogChanged(catalog) => {
                if catalog.placement().version() > self.placement.version() {
                    let serving = |map: &Placement| map.replicas(GroupId::Directory).serving;
                    if serving(catalog.placement()) != serving(&self.placement) {
                        self.coverage.note(crate::coverage::DIRECTORY_MOVED);
                    }
                    self.placement = catalog.placement().clone();
                    for order in self.placement.split_orders() {
                        let founders = self.placement.replicas(order.child).serving;
                        self.founders.insert(order.child.into(), founders);
                    }
                }
                machine.disk.catalog = Some(catalog);
                self.attend_to(node);
            }
            Output::Open(group) | Output::Delete(group) => {
                process.stores.remove(&group);
                let is_open = matches!(output, Output::Open(_));
                process.orders.push((group, if is_open { Order::Open } else { Order::Delete }));
                self.restart_replicas(node);
            }
            Output::Threshold(threshold) => process.threshold = threshold,
            Output::ForIndexer { .. } => {}
            Output::Stopped { group, error, has_forgotten_nothing } => {
                self.note_stop(node, group, error, has_forgotten_nothing);
                self.restart_replicas(node);
            }
        }
    }

    fn trace_output(&self, node: NodeId, output: &Output) {
        match output {
            _ if !self.plan.is_traced => {}
            Output::Send { to: via, message: Message::Forwarded(it) } => {
                let (from, to, message) = (it.from, it.to, it.open());
                self.trace(format_args!(
                    "{node:?} gives {via:?} {from:?}'s for {to:?} {message:?}"
                ));
            }
            _ => self.trace(format_args!("{node:?} {output:?}")),
        }
    }

    fn send(&mut self, from: NodeId, to: NodeId, message: &Message, sign: Option<Sign>) {
        if sign == Some(Sign::Reserve)
            && let Some((leader, lane, grants)) = self.false_grants(to, message)
        {
            self.trace(format_args!("FAULT {leader:?} never hears that, and says {grants:?}"));
            return self.send(leader, lane, &grants, Some(Sign::Grant));
        }
        let bytes: Rc<[u8]> = encode(message).into();
        self.fingerprint.update(&self.now.as_nanos().to_le_bytes());
        self.fingerprint.update(&bytes);
        if let Some(traffic) = &mut self.traffic {
            let sent = traffic.entry((from, to)).or_default();
            sent.messages += 1;
            sent.bytes += bytes.len() as u64;
        }
        let departure = match message {
            Message::Forwarded(it) => self.network.detour_opens(it.from, it.to, self.now),
            _ => Some(self.now),
        };
        let Some(departure) = departure else { return };
        let to = self.network.route(from, to);
        let arrivals = self.network.arrivals((from, to), sign, departure, &mut self.random);
        let held_until = self.network.link_opens(from, to, departure).filter(|&it| it > self.now);
        let from = self.network.identity(from);
        for arrival in arrivals.into_iter().flatten() {
            if let Some(until) = held_until {
                self.held.add_on_a_cut_link(until, self.now);
            }
            self.last_arrival = self.last_arrival.max(arrival);
            self.schedule(arrival, to, Event::Arrival { from, bytes: bytes.clone() });
        }
    }

    /// Tells `peer` that its connection to `node` is gone, if the news can get there.
    pub fn reset(&mut self, node: NodeId, peer: NodeId) {
        let [arrival, _] = self.network.arrivals((node, peer), None, self.now, &mut self.random);
        if let Some(arrival) = arrival {
            self.last_arrival = self.last_arrival.max(arrival);
            self.schedule(arrival, peer, Event::LinkDown(node));
        }
    }
}
