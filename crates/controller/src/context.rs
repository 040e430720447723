//! What every part of a replica shares: who it is, what time it is, and the way out.

use std::collections::{BTreeMap, VecDeque};

use hopwire_directory::{Catalog, Subscriber};
use hopwire_model::{ControllerId, Moment, NodeId, ObjectId, Time, Topology};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::admission::{Bars, Gate, Notices, Rank, Tolerance};
use crate::api::{Answer, Counter, Counters, Failure, Ticket};
use crate::links::Links;
use crate::message::{Errand, Message, Run};
use crate::replica::{Output, Settings};
use crate::timing::TICK;
use crate::trace::Tracer;

const OWN_TICKET: u64 = 1 << 63;

pub struct Context {
    pub me: NodeId,
    pub topology: Topology,
    pub busy_votes: usize,
    pub letters_max: usize,
    pub now: Moment,
    pub directory: Subscriber,
    pub links: Links,
    pub gate: Gate,
    pub bars: Bars,
    notices: Notices,
    pub random: ChaCha8Rng,
    pub counters: Counters,
    pub tracer: Tracer,
    pub outputs: VecDeque<Output>,
    /// What this node has sent to itself.
    pub loopback: VecDeque<Message>,
    /// The answers to requests that it has made of itself.
    pub own_answers: VecDeque<(Ticket, Answer)>,
    /// Waiting for company, and until when.
    unhurried: BTreeMap<NodeId, (Moment, Vec<Message>)>,
    serial: u64,
}

impl Context {
    pub fn new(
        me: NodeId,
        topology: Topology,
        seed: u64,
        tolerance: Tolerance,
        catalog: Option<Catalog>,
        now: Moment,
    ) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        Self {
            me,
            topology,
            now,
            directory: Subscriber::new(me, topology, random.random(), catalog, now),
            links: Links::new(me, topology),
            gate: Gate::new(tolerance),
            bars: Bars::default(),
            notices: Notices::default(),
            counters: Counters::new(),
            tracer: Tracer::default(),
            outputs: VecDeque::new(),
            loopback: VecDeque::new(),
            unhurried: BTreeMap::new(),
            busy_votes: Settings::BUSY_VOTES,
            letters_max: Settings::LETTERS_MAX,
            own_answers: VecDeque::new(),
            // No disk can be trusted to remember where the last life stopped counting.
            serial: u64::from(me.0) << 52 | random.random::<u64>() >> 13,
            random,
        }
    }

    /// A number that no node has used before.
    pub fn serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn own_ticket(&mut self) -> Ticket {
        Ticket(OWN_TICKET | self.serial())
    }

    /// A time above everything that any node has acknowledged.
    pub fn fresh_time(&self) -> Option<Time> {
        self.directory.clock().upper(self.now)
    }

    /// A time below every fresh time from now on, on any node.
    pub fn passed_time(&self) -> Option<Time> {
        self.directory.clock().passed(self.now)
    }

    pub fn passes_at(&self, time: Time) -> Option<Moment> {
        self.directory.clock().passes_at(time, self.now)
    }

    pub fn owns(&self, object: &ObjectId) -> bool {
        Some(self.topology.owner(object)) == self.me.controller()
    }

    /// The replica of `controller` in our region; or, if all three share a region, one of them.
    pub fn nearest(&self, controller: ControllerId) -> NodeId {
        NodeId::new(Some(controller), self.me.replica())
    }

    /// The living replica that a program should go to next.
    pub fn next_stop(&self, run: &Run) -> Option<NodeId> {
        let owner = self.topology.owner(run.next_object());
        let best = if run.needs_leader() { self.links.leader(owner) } else { self.nearest(owner) };
        self.links.alive_from(best)
    }

    /// The refusal that a program would meet where it is bound, as far as this node has heard.
    pub fn foresee_refusal(&mut self, run: &Run) -> Option<Failure> {
        if self.bars.is_empty() {
            return None;
        }
        let owner = Some(self.topology.owner(run.next_object()));
        (!run.rank.passes(self.bars.of(owner))).then(|| {
            self.count(Counter::ShedForAnother);
            Failure::Overloaded(owner)
        })
    }

    pub fn admit(&mut self, rank: Rank) -> Result<(), Failure> {
        if self.gate.admits(rank) {
            return Ok(());
        }
        self.count(Counter::Shed);
        Err(self.overloaded())
    }

    pub fn overloaded(&self) -> Failure {
        Failure::Overloaded(self.me.controller())
    }

    /// For a gateway that has just sent work here.
    pub fn tell_bar(&mut self, gateway: NodeId) {
        if let Some(bar) = self.gate.bar()
            && self.links.knows(gateway)
            && self.notices.is_due(gateway, self.now)
        {
            self.send_unhurried(gateway, Message::Bar(bar));
        }
    }

    pub fn count(&mut self, counter: Counter) {
        *self.counters.entry(counter).or_default() += 1;
    }

    pub fn answer(&mut self, ticket: Ticket, answer: Answer) {
        if let Some(trace) = self.tracer.end(ticket, &answer, self.now) {
            self.outputs.push_back(Output::Trace { ticket, trace });
        }
        if ticket.0 & OWN_TICKET == 0 {
            self.outputs.push_back(Output::Answer { ticket, answer });
        } else {
            self.own_answers.push_back((ticket, answer));
        }
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        if to == self.me {
            self.loopback.push_back(message);
        } else if self.links.knows(to) {
            // Whom to answer is often a peer's word.
            self.send_unhurried_to(to);
            self.outputs.push_back(Output::Send { to, message });
        }
    }

    /// Sends with the next message to the same node, or else within two ticks.
    pub fn send_unhurried(&mut self, to: NodeId, message: Message) {
        if to == self.me || !self.links.knows(to) {
            return self.send(to, message);
        }
        self.unhurried.entry(to).or_insert((self.now + TICK, Vec::new())).1.push(message);
    }

    pub fn send_overdue(&mut self) {
        let overdue = self.unhurried.iter().filter(|(_, (due, _))| self.now >= *due);
        let overdue: Vec<NodeId> = overdue.map(|(&to, _)| to).collect();
        overdue.into_iter().for_each(|to| self.send_unhurried_to(to));
    }

    pub fn has_unhurried(&self) -> bool {
        !self.unhurried.is_empty()
    }

    fn send_unhurried_to(&mut self, to: NodeId) {
        let messages = self.unhurried.remove(&to).into_iter().flat_map(|(_, messages)| messages);
        self.outputs.extend(messages.map(|message| Output::Send { to, message }));
    }

    /// Sends, and comes to suspect `to` if it stays silent.
    pub fn send_watched(&mut self, to: NodeId, message: Message) {
        if to != self.me {
            self.links.watch(to, self.now);
        }
        self.send(to, message);
    }

    /// Sends to `controller`'s leader, or to a replica that can find it. Returns whom it chose.
    pub fn tell_leader(&mut self, controller: ControllerId, errand: Errand) -> NodeId {
        let (to, message) = self.route(controller, None, errand);
        self.send(to, message);
        to
    }

    /// The first step of an errand to `controller`'s leader: through `neighbour`, if there is one
    /// and the leader is in another region. A busy leader then hears from its own region and its
    /// followers, in batches, and not from every node in the cluster, a packet at a time.
    pub fn route(
        &self,
        controller: ControllerId,
        neighbour: Option<NodeId>,
        errand: Errand,
    ) -> (NodeId, Message) {
        let leader = self.links.leader(controller);
        let is_distant = self.topology.region(leader) != self.topology.region(self.me);
        match neighbour.filter(|&node| is_distant && !self.links.is_suspect(node)) {
            Some(neighbour) => (neighbour, Message::Relay(errand)),
            None => (
                self.links.alive_from(leader).unwrap_or(leader),
                Message::ForLeader { sender: self.me, errand },
            ),
        }
    }

    /// As [`Self::tell_leader`], when something has already gone unanswered.
    pub fn press_leader(&mut self, controller: ControllerId, errand: Errand) {
        let to = self.tell_leader(controller, errand);
        if to != self.me {
            self.links.watch(to, self.now);
        }
    }
}
