//! Machines, links and one queue of events, in true time, which no node can see.
//!
//! The world does nothing of its own accord. Its driver makes requests, does harm, and lets it
//! run until there is something to [`Notice`].

mod assumptions;
mod bundles;
mod clocks;
mod commits;
mod durability;
mod harm;
mod held;
mod hints;
mod io;
mod machine;
mod network;
mod operator;
mod process;
mod receipts;
mod replacing;
mod rot;
mod sign;
mod starting;
mod syncing;
mod timekeeping;
mod tokens;
mod turn;

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hopwire_directory::{Catalog, Command};
use hopwire_model::encoding::decode;
use hopwire_model::{Digest, GroupId, Moment, NodeId, Placement, ReplicaSet, SavedLog, Time};
use hopwire_node::{Footprint, Request};
use hopwire_protocol::{Answer, Message, ReplicaStatus, Status, Ticket};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::Xxh3;

use self::assumptions::Assumptions;
use self::commits::Commits;
use self::durability::Landmarks;
pub use self::harm::Death;
use self::machine::Machine;
use self::network::Network;
pub use self::network::{Cut, Sent, Traffic, Weather};
use self::operator::Operator;
use self::process::{Input, Process};
use self::receipts::Settlements;
pub use self::replacing::Backup;
pub use self::sign::{Sign, request_in};
pub use self::starting::COMPILER;
pub use self::timekeeping::Timekeeping;
use self::tokens::Revocations;
use crate::chance::ms;
use crate::coverage::Coverage;
use crate::disk::{CheckedStore, Chronicle, Disk, MemoryBucket};
use crate::plan::{Plan, Stream};

/// The hash of a token that the directory has never been told has ended.
pub const FOUNDER: Digest = Digest([0; 32]);
const TRACE_LINE_MAX: usize = 3_000;
/// Messages that multiply would fill the memory before they had used up a plan's steps.
const EVENTS_WAITING_MAX: usize = 1_000_000;
/// Of those that are due to a cut or a pause which holds messages, and are counted apart.
const EVENTS_HELD_MAX: usize = 10_000_000;

pub struct World {
    plan: Plan,
    placement: Arc<Placement>,
    /// The replicas that each child of a split began with.
    pub(crate) founders: BTreeMap<GroupId, ReplicaSet>,
    now: Duration,
    random: ChaCha8Rng,
    /// Events at the same time happen in the order in which they were scheduled.
    events: BTreeMap<(Duration, u64), (NodeId, Event)>,
    events_scheduled: u64,
    held: held::Held,
    machines: Vec<Machine>,
    pub network: Network,
    /// Counted while it is `Some`.
    pub traffic: Option<Traffic>,
    /// Checked while it is `Some`.
    pub timekeeping: Option<Timekeeping>,
    last_arrival: Duration,
    /// Stops a node in the middle of its turn, just after it shows this sign so many more times.
    pub ambush: Option<(Sign, u32)>,
    /// The share of requests for reservations that get a false answer.
    pub false_hints: f64,
    /// Of the jobs that were drawn to be slow since this was last cleared.
    pub longest_slow_job: Duration,
    notices: VecDeque<Notice>,
    tickets_issued: u64,
    chronicles: BTreeMap<GroupId, Rc<RefCell<Chronicle>>>,
    archive: Arc<MemoryBucket>,
    archive_ails_until: Duration,
    assumptions: Assumptions,
    landmarks: Landmarks,
    watched: Option<Commits>,
    settlements: Settlements,
    revocations: Revocations,
    operator: Operator,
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
        let placement = Arc::new(plan.placement());
        let founding =
            |node| Machine { disk: Disk::founding(&placement, node), ..Machine::default() };
        let mut world = Self {
            now: Duration::ZERO,
            random: plan.random(Stream::World),
            events: BTreeMap::new(),
            events_scheduled: 0,
            held: held::Held::default(),
            machines: placement.nodes().map(founding).collect(),
            network: Network::new(placement.clone(), plan.link_delay),
            traffic: None,
            timekeeping: None,
            last_arrival: Duration::ZERO,
            ambush: None,
            false_hints: 0.0,
            longest_slow_job: Duration::ZERO,
            notices: VecDeque::new(),
            tickets_issued: 0,
            chronicles: BTreeMap::new(),
            founders: BTreeMap::new(),
            archive: Arc::default(),
            archive_ails_until: Duration::ZERO,
            assumptions: Assumptions::default(),
            landmarks: Landmarks::default(),
            watched: None,
            settlements: Settlements::default(),
            revocations: Revocations::default(),
            operator: Operator::default(),
            coverage: Coverage::default(),
            fingerprint: Xxh3::new(),
            placement,
            plan,
        };
        world.placement().nodes().for_each(|node| world.schedule(world.now, node, Event::Start));
        world
    }

    /// For the nodes that start from now on.
    pub fn set_retention(&mut self, retention: Duration) {
        self.plan.timing.receipt_retention = retention;
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    /// How many events have been scheduled: turns, arrivals and the like.
    pub fn steps(&self) -> u64 {
        self.events_scheduled
    }

    /// The newest map that any node has had.
    pub fn placement(&self) -> Arc<Placement> {
        self.placement.clone()
    }

    /// The nodes that serve `group`.
    pub fn members(&self, group: impl Into<GroupId>) -> Vec<NodeId> {
        self.placement.replicas(group).nodes().collect()
    }

    /// The same, for a group of three.
    pub fn replicas(&self, group: impl Into<GroupId>) -> [NodeId; 3] {
        self.members(group).try_into().expect("it has three replicas")
    }

    /// Runs until there is something to notice, or else until `deadline`.
    pub fn run_until(&mut self, deadline: Duration) -> Option<Notice> {
        while self.notices.is_empty() {
            let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= deadline)
            else {
                self.now = self.now.max(deadline);
                self.demand_timekeeping();
                break;
            };
            let ((time, _), (node, event)) = next.remove_entry();
            self.now = time;
            self.happen(node, event);
        }
        self.notices.pop_front()
    }

    pub fn next_event(&self) -> Duration {
        self.events.first_key_value().map_or(Duration::MAX, |(&(time, _), _)| time)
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
        self.trace(format_args!("{node:?} is asked {ticket:?} {request:?}"));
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
                None => panic!("{node:?} never answered {ticket:?}"),
            }
        }
    }

    pub fn deploy(&mut self, module: impl Into<Bytes>) {
        self.deploy_through(NodeId(0), module);
    }

    /// Only `node` is then sure to have heard of it.
    pub fn deploy_through(&mut self, node: NodeId, module: impl Into<Bytes>) {
        let command = crate::deployment_of(module);
        let answer = self.ask(node, Request::Command(command, FOUNDER));
        assert!(matches!(answer, Answer::Directory(Ok(()))), "could not deploy: {answer:?}");
    }

    /// The operator's word that wall clocks may be followed for up to 30 days.
    pub fn word_to_leap(&self) -> Request {
        let limit = self.true_time() + Duration::from_hours(30 * 24);
        Request::Command(Command::AllowLeap(limit), FOUNDER)
    }

    pub fn allow_leap(&mut self) {
        let answer = self.ask(NodeId(0), self.word_to_leap());
        assert!(matches!(answer, Answer::Directory(Ok(()))), "could not allow a leap: {answer:?}");
    }

    /// Each message on its way, with its sender and its receiver.
    pub fn in_flight(&self) -> impl Iterator<Item = (NodeId, NodeId, &[u8])> {
        self.events.values().filter_map(|(to, event)| match event {
            Event::Arrival { from, bytes } => Some((*from, *to, &**bytes)),
            _ => None,
        })
    }

    /// The same, decoded and out of their bundles. One that is being forwarded has its first sender and
    /// its last receiver.
    pub fn messages_in_flight(&self) -> impl Iterator<Item = (NodeId, NodeId, Message)> {
        let opened = self.in_flight().filter_map(|(from, to, bytes)| match decode(bytes).ok()? {
            Message::Forwarded(it) => Some((it.from, it.to, it.open()?)),
            message => Some((from, to, message)),
        });
        opened.flat_map(|(from, to, message)| {
            let members = bundles::members(&message).unwrap_or_else(|| vec![message]);
            members.into_iter().map(move |member| (from, to, member))
        })
    }

    /// For forgeries that no node could have sent.
    pub fn allow_lies(&mut self) {
        self.assumptions.note_forgery();
        self.chronicles.values().for_each(|chronicle| chronicle.borrow_mut().is_void = true);
    }

    /// Hands `to` an encoded message that `from` never sent.
    pub fn forge(&mut self, from: NodeId, to: NodeId, bytes: &[u8]) {
        self.schedule(self.now, to, Event::Arrival { from, bytes: bytes.into() });
    }

    pub fn status(&self, node: NodeId) -> Option<Status> {
        Some(self.process(node)?.node.status(|| self.moment(node)))
    }

    /// `None` unless it is running.
    pub fn replica(&self, node: NodeId, group: impl Into<GroupId>) -> Option<ReplicaStatus> {
        let group = group.into();
        self.status(node)?.replicas.into_iter().find(|replica| replica.group == group)
    }

    /// The latest cluster time that any node would tell now.
    pub fn cluster_time(&self) -> Time {
        let told = |node| self.process(node)?.node.time_if_current(|| self.moment(node));
        self.placement.nodes().filter_map(told).max().unwrap_or_default()
    }

    pub fn footprint(&self, node: NodeId) -> Option<Footprint> {
        Some(self.process(node)?.node.footprint())
    }

    pub fn catalog(&self, node: NodeId) -> Option<Arc<Catalog>> {
        Some(self.process(node)?.node.catalog())
    }

    /// What `node` has heard that `member` has stored, in the whole cluster.
    pub fn stored(&self, node: NodeId, member: &str) -> Option<u64> {
        let now = self.machine(node).clocks.monotonic(self.now);
        Some(self.process(node)?.node.view(|| now).directory().stored.of(member))
    }

    /// What `node` has synced.
    pub fn log(&self, node: NodeId, group: GroupId) -> SavedLog {
        self.machine(node).disk.log(group)
    }

    pub fn has_threshold(&self, node: NodeId) -> bool {
        self.process(node).is_some_and(|process| process.node.has_threshold())
    }

    pub fn threshold(&self, node: NodeId) -> Option<hopwire_node::Threshold> {
        self.process(node)?.threshold
    }

    /// By its own word. `None` if it is down.
    pub fn service(&self, node: NodeId) -> Option<hopwire_model::Service> {
        Some(self.process(node)?.node.service_of(self.network.identity(node)))
    }

    pub fn unanswered(&self, node: NodeId) -> usize {
        self.process(node).map_or(0, |process| process.unanswered.len())
    }

    /// How often the running replicas of `group` have been told to ask their stores again.
    pub fn reads_deferred(&self, group: GroupId) -> u64 {
        let stores = self.members(group).into_iter().filter_map(|node| self.store(node, group));
        stores.map(CheckedStore::reads_deferred).sum()
    }

    pub fn is_exporting(&self, node: NodeId, group: GroupId) -> bool {
        self.store(node, group).is_some_and(CheckedStore::is_exporting)
    }

    /// When every message sent so far will have arrived.
    pub fn last_arrival(&self) -> Duration {
        self.last_arrival
    }

    /// A running replica that lacks something which any replica of its group has ever applied.
    pub fn laggard(&self) -> Option<(NodeId, GroupId)> {
        self.placement.nodes().find_map(|node| {
            let (group, _) = self.process(node)?.stores.iter().find(|(_, store)| store.lags())?;
            Some((node, *group))
        })
    }

    /// For a cluster that has drained.
    pub fn demand_a_whole_record(&self) {
        self.assumptions.demand_identifiers_above_proposals();
        let chronicles = Vec::from_iter(self.chronicles.values().map(|it| it.borrow()));
        Chronicle::demand_whole_transactions(chronicles.iter().map(|it| &**it));
        Chronicle::demand_true_leases(&Vec::from_iter(chronicles.iter().map(|it| &**it)));
        for name in chronicles.iter().flat_map(|it| &it.archived) {
            assert!(self.archive.has_sound_copy(name), "{name} was logged, but is not sound");
        }
    }

    pub fn coverage(&self) -> Coverage {
        let mut coverage = self.coverage.clone();
        let statuses = self.placement.nodes().filter_map(|node| self.status(node));
        statuses.for_each(|status| coverage.count(&status));
        for process in self.machines.iter().filter_map(|machine| machine.process.as_ref()) {
            coverage.count_disk(&process.wal, &process.storage, process.stores.values());
        }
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
        let (now, steps, waiting) = (self.now, self.events_scheduled, self.events.len());
        let held = self.held.events(now).min(EVENTS_HELD_MAX);
        assert!(
            steps <= self.plan.steps_max && waiting <= EVENTS_WAITING_MAX + held,
            "it does not end: {steps} steps by {now:?}, of which {waiting} are waiting, {held} for a cut or a pause"
        );
    }

    pub(crate) fn machine(&self, node: NodeId) -> &Machine {
        &self.machines[usize::from(node.0)]
    }

    pub(crate) fn machine_mut(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[usize::from(node.0)]
    }

    /// What the monotonic clock of `node` shows.
    fn moment(&self, node: NodeId) -> Moment {
        self.machine(node).clocks.monotonic(self.now)
    }

    fn store(&self, node: NodeId, group: GroupId) -> Option<&CheckedStore> {
        self.process(node)?.store(group)
    }

    fn process(&self, node: NodeId) -> Option<&Process> {
        self.machine(node).process.as_ref()
    }

    fn process_mut(&mut self, node: NodeId) -> Option<&mut Process> {
        self.machine_mut(node).process.as_mut()
    }
}
