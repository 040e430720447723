//! All that a task can do to the world outside it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use hopwire_directory::since;
use hopwire_model::{ControllerId, GroupId, LogWrite, NodeId};
use hopwire_protocol::trace::Trace;
use hopwire_protocol::{
    Address, Answer, Counter, Counters, LeaderRequest, Message, Receipt, Report, Task, Ticket,
    ToReplica,
};

use crate::bundling::{OpenBundles, Way, add_report, add_request};
use crate::{Local, View};

/// Each thread has its own, which the node empties after every turn.
#[derive(Default)]
pub struct Outputs {
    effects: Vec<Effect>,
    bundles: OpenBundles,
    counts: Arc<Counts>,
    fuel_burnt: u64,
}

#[derive(Debug)]
pub enum Effect {
    /// `to` may be this node. `via` should pass it on, unless there is a better way.
    Send {
        to: NodeId,
        via: Option<NodeId>,
        message: Message,
    },
    Local(Local),
    Write(GroupId, LogWrite),
    Answer(Ticket, Box<Answer>, Option<Box<Trace>>),
    /// A delivery of this node's has settled, and its target may have refused the letter.
    MayHaveBounced(Box<Receipt>),
}

/// One thread's counters. Any thread may read them.
pub struct Counts([AtomicU64; Counter::ALL.len()]);

impl Outputs {
    /// A node that the cluster does not have is sent nothing: whom to answer is often a peer's word.
    pub fn send(&mut self, to: NodeId, message: Message) {
        self.effects.push(Effect::Send { to, via: None, message });
    }

    pub fn tell(&mut self, message: Local) {
        self.effects.push(Effect::Local(message));
    }

    /// Sends to `controller`'s leader, or to a replica that can find it.
    pub fn tell_leader(
        &mut self,
        controller: ControllerId,
        sender: Address,
        request: LeaderRequest,
        view: &View,
    ) {
        self.tell_leader_via(None, controller, sender, request, view);
    }

    /// The same, through `follower` if the leader is in another region. With copysets a node then
    /// writes to few far peers, and each of those writes carries much.
    pub fn tell_leader_via(
        &mut self,
        follower: Option<NodeId>,
        controller: ControllerId,
        sender: Address,
        request: LeaderRequest,
        view: &View,
    ) {
        let to = view.leader_or_alive(controller).unwrap_or(view.leader(controller));
        let via = follower.filter(|&via| via != view.me && via != to && !view.is_near(to));
        if let Task::Gateway(gateway) = sender.task
            && view.catalog().may_use(since::BUNDLES)
            && let way = (Way::Requests { gateway: (sender.node, gateway), controller, to, via })
            && let Some(open) = self.bundles.find(way, request.bundled_bytes(), &mut self.effects)
        {
            return add_request(open, request);
        }
        let message = Message::Replica(controller.into(), ToReplica::ForLeader { sender, request });
        self.effects.push(Effect::Send { to, via, message });
    }

    pub fn report(&mut self, asker: Address, report: Report, view: &View) {
        if let Task::Gateway(gateway) = asker.task
            && view.catalog().may_use(since::BUNDLES)
            && let way = (Way::Reports { gateway: (asker.node, gateway), from: report.from })
            && let Some(open) = self.bundles.find(way, report.bundled_bytes(), &mut self.effects)
        {
            return add_report(open, report);
        }
        self.send(asker.node, asker.task.report(report));
    }

    pub fn write(&mut self, group: GroupId, write: LogWrite) {
        self.effects.push(Effect::Write(group, write));
    }

    pub fn answer(&mut self, ticket: Ticket, answer: Answer, trace: Option<Box<Trace>>) {
        self.effects.push(Effect::Answer(ticket, Box::new(answer), trace));
    }

    pub fn note_possible_bounce(&mut self, receipt: Box<Receipt>) {
        self.effects.push(Effect::MayHaveBounced(receipt));
    }

    pub fn count(&mut self, counter: Counter) {
        let count = &self.counts.0[counter as usize];
        count.store(count.load(Relaxed) + 1, Relaxed);
    }

    pub fn note_burnt(&mut self, fuel: u64) {
        self.fuel_burnt += fuel;
    }

    /// By all the programs that this thread has ever run.
    pub fn fuel_burnt(&self) -> u64 {
        self.fuel_burnt
    }

    pub fn counts(&self) -> &Arc<Counts> {
        &self.counts
    }

    /// In the order in which they were made. A bundle has the place of its first member.
    pub fn effects(&mut self) -> &mut Vec<Effect> {
        self.bundles.close_all();
        &mut self.effects
    }
}

impl Counts {
    pub fn add_to(&self, totals: &mut Counters) {
        for (&counter, count) in Counter::ALL.iter().zip(&self.0) {
            if let count @ 1.. = count.load(Relaxed) {
                *totals.entry(counter).or_default() += count;
            }
        }
    }
}

impl Default for Counts {
    fn default() -> Self {
        Self(std::array::from_fn(|_| AtomicU64::new(0)))
    }
}
