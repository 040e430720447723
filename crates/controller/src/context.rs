//! What every part of a replica shares: who it is, what time it is, and the way out.

use std::collections::VecDeque;
use std::time::Duration;

use hopwire_directory::{Catalog, Subscriber};
use hopwire_model::{ControllerId, Moment, NodeId, ObjectId, Time, Topology, encoding};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use smallvec::SmallVec;

use crate::admission::{Bars, Gate, Notices, Rank};
use crate::api::{Answer, Counter, Counters, Failure, Ticket};
use crate::company::Company;
use crate::funnel::{Funnel, Heading, Parcel};
use crate::links::Links;
use crate::message::{Errand, Message, Run};
use crate::reminders::Reminders;
use crate::replica::{Output, Settings};
use crate::trace::Tracer;

const OWN_TICKET: u64 = 1 << 63;

pub fn knob(name: &str, default: u64) -> u64 {
    KNOBS.with_borrow(|k| k.1.iter().find(|(n, _)| n == name).map_or(default, |(_, v)| *v))
}
thread_local! { static KNOBS: std::cell::RefCell<(Moment, Vec<(String, u64)>)> = Default::default(); }
pub fn reload_knobs(now: Moment) -> bool {
    KNOBS.with_borrow_mut(|k| {
        if now < k.0 { return false; }
        let text = std::fs::read_to_string("/tmp/knobs").unwrap_or_default();
        let all = text.split_whitespace().filter_map(|w| w.split_once('=')).map(|(n, v)| (format!("K_{n}"), v.parse().unwrap()));
        *k = (now + Duration::from_millis(300), all.collect());
        true
    })
}

/// How a node saves packets. A controller's load is the number of its pending votes.
#[derive(Clone, Copy, Debug)]
pub struct Thrift {
    pub relay_load: u32,
    pub funnel_load: u32,
    pub aides: usize,
    pub funnel_beat: Duration,
    pub outcome_beat: Duration,
    pub entry_gap: Duration,
    pub lazy_entry_gap: Duration,
    pub lazy_outcomes: bool,
    pub relay_beat: Duration,
    pub behind: Duration,
}

impl Default for Thrift {
    fn default() -> Self {
        Self {
            relay_load: knob("K_RELAY", 300) as u32,
            funnel_load: knob("K_FUNNEL", 300) as u32,
            aides: knob("K_AIDES", 4) as usize,
            funnel_beat: Duration::from_micros(knob("K_FBEAT", 3000)),
            outcome_beat: Duration::from_micros(knob("K_OBEAT", 20000)),
            entry_gap: Duration::from_micros(knob("K_GAP", 3000)),
            lazy_entry_gap: Duration::from_micros(knob("K_LAZY", 10000)),
            relay_beat: Duration::from_micros(knob("K_RBEAT", 0)),
            behind: Duration::from_micros(knob("K_BEHIND", 8000)),
            lazy_outcomes: knob("K_LO", 1) == 1,
        }
    }
}

pub struct Context {
    pub me: NodeId,
    pub topology: Topology,
    pub letters_max: usize,
    pub thrift: Thrift,
    pub funnel: Funnel,
    pub now: Moment,
    pub directory: Subscriber,
    pub links: Links,
    pub reminders: Reminders,
    pub runs_per_turn: usize,
    /// The siblings that have time to spare while this replica has none.
    pub relief: SmallVec<[NodeId; 2]>,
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
    pub company: Company,
    serial: u64,
}

impl Context {
    pub fn new(settings: &Settings, catalog: Option<Catalog>, now: Moment) -> Self {
        let Settings { me, topology, seed, tolerance, thrift, letters_max, .. } = *settings;
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        Self {
            me,
            topology,
            now,
            directory: Subscriber::new(me, topology, random.random(), catalog, now),
            links: Links::new(me, topology),
            reminders: Reminders::new(topology.controllers),
            relief: SmallVec::new(),
            runs_per_turn: knob("K_RUNS", 128) as usize,
            gate: Gate::new(tolerance),
            bars: Bars::default(),
            notices: Notices::default(),
            counters: Counters::new(),
            tracer: Tracer::default(),
            outputs: VecDeque::new(),
            loopback: VecDeque::new(),

            letters_max,
            company: Company::default(),
            funnel: Funnel::new(topology.nodes().len()),
            thrift,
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
        let near_gateway = NodeId::new(Some(owner), run.gateway.replica());
        let best = if knob("K_LEAD", 0) == 1 || run.needs_leader() { self.links.leader(owner) } else { near_gateway };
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
            self.send_within(self.thrift.outcome_beat, gateway, Message::Bar(bar));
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
        self.send_within(Duration::ZERO, to, message);
    }

    /// Sends with the next message to the same node, or else within `patience`.
    pub fn send_within(&mut self, patience: Duration, to: NodeId, message: Message) {
        // Whom to answer is often a peer's word.
        if !self.links.knows(to) {
            return;
        }
        let may_funnel = message.may_be_funnelled() && self.is_neighbour(to);
        let way = may_funnel.then(|| self.funnel.way_to(to, self.now, &mut self.random));
        let Some((aide, heading)) = way.flatten() else {
            return self.send_directly(patience, to, message);
        };
        if self.links.is_suspect(aide) {
            self.funnel.dismiss(aide);
            return self.send_directly(patience, to, message);
        }
        self.count(Counter::Funnelled);
        let parcel =
            Parcel { from: self.me, to, heading, message: encoding::encode(&message).into() };
        let gather = match heading {
            Heading::FromBusy => self.thrift.funnel_beat,
            Heading::ToBusy => Duration::ZERO,
        };
        self.send_directly(patience.max(gather), aide, Message::Parcel(parcel));
    }

    /// Passes a parcel on as an aide, or returns what is in it if it is for this node.
    pub fn handle_parcel(&mut self, sender: NodeId, parcel: Parcel) -> Option<(NodeId, Message)> {
        if !self.links.knows(parcel.from) || !self.links.knows(parcel.to) {
            return None;
        }
        if parcel.to != self.me {
            let patience = match parcel.heading {
                Heading::FromBusy => Duration::ZERO,
                Heading::ToBusy => self.thrift.funnel_beat,
            };
            self.send_directly(patience, parcel.to, Message::Parcel(parcel));
            return None;
        }
        // An aide's own messages need no second node.
        let is_own = sender == parcel.from && parcel.heading == Heading::FromBusy;
        self.funnel.note_arrival(&parcel, if is_own { self.me } else { sender }, self.now);
        self.links.heard_from(parcel.from);
        let message = encoding::decode(&parcel.message).ok().filter(Message::may_be_funnelled)?;
        Some((parcel.from, message))
    }

    /// Another node of this region, and of another controller.
    pub fn is_neighbour(&self, node: NodeId) -> bool {
        self.topology.region(node) == self.topology.region(self.me)
            && node.controller() != self.me.controller()
    }

    fn send_directly(&mut self, patience: Duration, to: NodeId, message: Message) {
        if to == self.me {
            self.loopback.push_back(message);
        } else if patience.is_zero() {
            let messages = self.company.take_for(to).into_iter().chain([message]);
            self.outputs.extend(messages.map(|message| Output::Send { to, message }));
        } else {
            self.company.wait(to, message, patience, self.now);
        }
    }

    pub fn send_due(&mut self) {
        for (to, messages) in self.company.take_due(self.now) {
            self.outputs.extend(messages.into_iter().map(|message| Output::Send { to, message }));
        }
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
