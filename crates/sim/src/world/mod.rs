//! Machines, links and one queue of events, in true time, which no node can see.
//!
//! The world does nothing of its own accord. Its driver makes requests, does harm, and lets it
//! run until there is something to [`Notice`].

mod assumptions;
mod clocks;
mod durability;
mod harm;
mod hints;
mod machine;
mod network;
mod receipts;
mod rot;
mod sign;
mod tokens;
mod turn;

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use hopwire_controller::{Answer, Footprint, Request, Status, Ticket};
use hopwire_directory::{Catalog, Command};
use hopwire_model::{ControllerId, Digest, NodeId, SavedLog, Time, Topology};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::Xxh3;

use self::assumptions::Assumptions;
use self::durability::Commits;
pub use self::harm::Death;
use self::machine::{Input, Machine, Process};
use self::network::Network;
pub use self::network::{Cut, Sent, Traffic, Weather};
use self::receipts::Settlements;
pub use self::sign::Sign;
use self::tokens::Revocations;
use crate::chance::ms;
use crate::coverage::Coverage;
use crate::disk::{Chronicle, Disk};
use crate::plan::{Plan, Stream};

/// The hash of a token that the directory has never been told has ended.
pub const FOUNDER: Digest = Digest([0; 32]);
const TRACE_LINE_MAX: usize = 3_000;

pub struct World {
    plan: Plan,
    now: Duration,
    random: ChaCha8Rng,
    /// Events at the same time happen in the order in which they were scheduled.
    events: BTreeMap<(Duration, u64), (NodeId, Event)>,
    events_scheduled: u64,
    machines: Vec<Machine>,
    pub network: Network,
    /// Counted while it is `Some`.
    pub traffic: Option<Traffic>,
    last_arrival: Duration,
    /// Stops a node in the middle of its turn, just after it shows this sign so many more times.
    pub ambush: Option<(Sign, u32)>,
    /// The share of requests for reservations that get a false answer.
    pub false_hints: f64,
    pub(crate) last_aide: Option<NodeId>,
    notices: VecDeque<Notice>,
    tickets_issued: u64,
    chronicles: BTreeMap<Option<ControllerId>, Chronicle>,
    assumptions: Assumptions,
    watched: Option<Commits>,
    settlements: Settlements,
    revocations: Revocations,
    /// Of the lives that have ended.
    coverage: Coverage,
    fingerprint: Xxh3,
}

enum Event {
    Start,
    Turn,
    DiskDone,
    /// A look at a disk that was to be nearly full until then.
    DiskWatch(Duration),
    Arrival {
        from: NodeId,
        bytes: Rc<[u8]>,
    },
    LinkDown(NodeId),
}

#[derive(Debug)]
pub enum Notice {
    Answered(Ticket, Answer),
    /// Its node died first.
    Unanswered(Ticket),
    /// The ambush has sprung on `node`, which was speaking to `peer`, or else is its own peer.
    Sprung {
        node: NodeId,
        peer: NodeId,
    },
}

impl World {
    /// A cluster that has just been founded and started.
    pub fn new(plan: Plan) -> Self {
        let founding = |_| Machine { disk: Disk::founding(), ..Machine::default() };
        let mut world = Self {
            now: Duration::ZERO,
            random: plan.random(Stream::World),
            events: BTreeMap::new(),
            events_scheduled: 0,
            machines: plan.topology.nodes().map(founding).collect(),
            network: Network::new(plan.topology, plan.link_delay),
            traffic: None,
            last_arrival: Duration::ZERO,
            ambush: None,
            false_hints: 0.0,
            last_aide: None,
            notices: VecDeque::new(),
            tickets_issued: 0,
            chronicles: BTreeMap::new(),
            assumptions: Assumptions::default(),
            watched: None,
            settlements: Settlements::default(),
            revocations: Revocations::default(),
            coverage: Coverage::default(),
            fingerprint: Xxh3::new(),
            plan,
        };
        world.topology().nodes().for_each(|node| world.schedule(world.now, node, Event::Start));
        world
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn topology(&self) -> Topology {
        self.plan.topology
    }

    /// Runs until there is something to notice, or else until `deadline`.
    pub fn run_until(&mut self, deadline: Duration) -> Option<Notice> {
        while self.notices.is_empty() {
            let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= deadline)
            else {
                self.now = self.now.max(deadline);
                break;
            };
            let ((time, _), (node, event)) = next.remove_entry();
            self.now = time;
            self.happen(node, event);
        }
        self.notices.pop_front()
    }

    pub fn run_for(&mut self, span: Duration) -> Vec<Notice> {
        let deadline = self.now + span;
        std::iter::from_fn(|| self.run_until(deadline)).collect()
    }

    /// `None` if the node is down.
    pub fn request(&mut self, node: NodeId, request: Request) -> Option<Ticket> {
        self.request_by(Duration::MAX, node, request)
    }

    /// A node that is paused until after `latest` never sees it, as if its client had hung up.
    pub fn request_by(
        &mut self,
        latest: Duration,
        node: NodeId,
        request: Request,
    ) -> Option<Ticket> {
        self.tickets_issued += 1;
        let ticket = Ticket(self.tickets_issued);
        self.process_mut(node)?.unanswered.insert(ticket);
        self.trace(format_args!("{node} is asked {ticket:?} {request:?}"));
        self.deliver(node, Input::Request { ticket, request: Box::new(request), latest });
        Some(ticket)
    }

    /// Makes a request and waits for its answer, ignoring all other notices.
    pub fn ask(&mut self, node: NodeId, request: Request) -> Answer {
        let ticket = self.request(node, request).expect("the node is up");
        let deadline = self.now + ms(60_000);
        loop {
            match self.run_until(deadline) {
                Some(Notice::Answered(answered, answer)) if answered == ticket => return answer,
                Some(_) => {}
                None => panic!("{node} never answered {ticket:?}"),
            }
        }
    }

    pub fn deploy(&mut self, module: impl Into<Bytes>) {
        let command = Command::Deploy { module: module.into() };
        let answer = self.ask(NodeId::DIRECTORY[0], Request::Command(command, FOUNDER));
        assert!(matches!(answer, Answer::Directory(Ok(()))), "could not deploy: {answer:?}");
    }

    /// The operator's word that wall clocks may be followed for up to 30 days.
    pub fn word_to_leap(&self) -> Request {
        let limit = clocks::Clocks::default().wall(self.now) + Duration::from_secs(30 * 86_400);
        Request::Command(Command::AllowLeap(limit), FOUNDER)
    }

    pub fn allow_leap(&mut self) {
        let answer = self.ask(NodeId::DIRECTORY[0], self.word_to_leap());
        assert!(matches!(answer, Answer::Directory(Ok(()))), "could not allow a leap: {answer:?}");
    }

    /// Each message on its way, with its sender and its receiver.
    pub fn in_flight(&self) -> impl Iterator<Item = (NodeId, NodeId, &[u8])> {
        self.events.values().filter_map(|(to, event)| match event {
            Event::Arrival { from, bytes } => Some((*from, *to, &**bytes)),
            _ => None,
        })
    }

    /// For forgeries that no node could have sent.
    pub fn allow_lies(&mut self) {
        self.assumptions.note_forgery();
    }

    /// Hands `to` an encoded message that `from` never sent.
    pub fn forge(&mut self, from: NodeId, to: NodeId, bytes: &[u8]) {
        self.schedule(self.now, to, Event::Arrival { from, bytes: bytes.into() });
    }

    /// What a node's watch on its disk says several times a second.
    pub fn tell_disk_room(&mut self, node: NodeId, bytes: u64) {
        self.deliver(node, Input::DiskRoom(bytes));
    }

    pub fn tell_disk_nearly_full(&mut self, node: NodeId) {
        self.deliver(node, Input::DiskNearlyFull);
    }

    pub fn status(&self, node: NodeId) -> Option<Status> {
        let now = self.machine(node).clocks.monotonic(self.now);
        Some(self.process(node)?.replica.status(now))
    }

    /// The latest cluster time that any node would tell now.
    pub fn cluster_time(&self) -> Time {
        let told = |node| {
            let now = self.machine(node).clocks.monotonic(self.now);
            self.process(node)?.replica.time_if_current(now)
        };
        self.topology().nodes().filter_map(told).max().unwrap_or_default()
    }

    /// The time that this node shows as a witness.
    pub(crate) fn shown_time(&self, node: NodeId) -> Option<Time> {
        self.process(node)?.replica.shown_time(self.machine(node).clocks.monotonic(self.now))
    }

    /// When this node's time last leapt far enough to make sends too old.
    pub(crate) fn leap_seen_at(&self, node: NodeId) -> Option<Duration> {
        self.process(node)?.saw_leap_at
    }

    pub fn footprint(&self, node: NodeId) -> Option<Footprint> {
        Some(self.process(node)?.replica.footprint())
    }

    pub fn catalog(&self, node: NodeId) -> Option<&Catalog> {
        Some(self.process(node)?.replica.catalog())
    }

    /// What `node` has synced.
    pub fn log(&self, node: NodeId) -> &SavedLog {
        &self.machine(node).disk.log
    }

    pub fn knows_of_a_bar(&self, node: NodeId) -> bool {
        self.process(node).is_some_and(|process| !process.replica.bars().is_empty())
    }

    pub fn unanswered(&self, node: NodeId) -> usize {
        self.process(node).map_or(0, |process| process.unanswered.len())
    }

    pub fn is_exporting(&self, node: NodeId) -> bool {
        self.process(node).is_some_and(|process| process.store.is_exporting())
    }

    /// When every message sent so far will have arrived.
    pub fn last_arrival(&self) -> Duration {
        self.last_arrival
    }

    /// A running replica that lacks something which any replica of its group has ever applied.
    /// Panics if two of them contradict each other.
    pub fn laggard(&mut self) -> Option<NodeId> {
        let running = || {
            let machines = self.plan.topology.nodes().zip(&self.machines);
            machines.filter_map(|(node, machine)| Some((node, &machine.process.as_ref()?.store)))
        };
        for (node, store) in running() {
            self.chronicles.entry(node.controller()).or_default().absorb(node, store);
        }
        let mut laggards =
            running().filter(|(n, s)| !self.chronicles[&n.controller()].is_all_in(s));
        laggards.next().map(|(node, _)| node)
    }

    /// For a cluster that has drained.
    pub fn demand_a_whole_record(&self) {
        self.assumptions.demand_identifiers_above_proposals();
        Chronicle::demand_whole_transactions(self.chronicles.values());
    }

    pub fn coverage(&self) -> Coverage {
        let mut coverage = self.coverage.clone();
        let statuses = self.topology().nodes().filter_map(|node| self.status(node));
        statuses.for_each(|status| coverage.count(&status));
        coverage
    }

    pub(crate) fn note(&mut self, path: &str) {
        self.coverage.note(path);
    }

    /// A hash of every message and its time. Two runs that agree on it did the same.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint.digest()
    }

    pub fn trace(&self, what: fmt::Arguments) {
        if self.plan.is_traced {
            let line = what.to_string();
            let line = &line[..line.floor_char_boundary(TRACE_LINE_MAX)];
            println!("{:10.6} {line}", self.now.as_secs_f64());
        }
    }

    fn schedule(&mut self, time: Duration, node: NodeId, event: Event) {
        self.events_scheduled += 1;
        self.events.insert((time, self.events_scheduled), (node, event));
    }

    pub(crate) fn machine(&self, node: NodeId) -> &Machine {
        &self.machines[usize::from(node.0)]
    }

    pub(crate) fn machine_mut(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[usize::from(node.0)]
    }

    fn process(&self, node: NodeId) -> Option<&Process> {
        self.machine(node).process.as_ref()
    }

    fn process_mut(&mut self, node: NodeId) -> Option<&mut Process> {
        self.machine_mut(node).process.as_mut()
    }
}
