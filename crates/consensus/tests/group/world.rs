//! A few machines and the links between them, a millisecond at a time.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::ops::Range;
use std::time::Duration;

use hopwire_consensus::{
    Aim, Event, Group, Message, Role, Scheme, Settings, Status, Tuning, founding_log,
};
use hopwire_model::{
    Checkpoint, Checkpoints, LogWrite, Moment, NodeId, ReplicaId, ReplicaSet, SavedLog,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::detector::{PING_EVERY_MS, Watch};
use crate::granting::Grantor;
use crate::history::{History, State};
use crate::store::MemoryStore;

pub const FOUNDERS: [u8; 3] = [0, 1, 2];
pub const NODES: [u8; 7] = [0, 1, 2, 3, 4, 5, 6];

pub fn founder(node: u8) -> ReplicaId {
    ReplicaId::founding(NodeId(node.into()))
}

pub fn founding_aim() -> Aim {
    aim_of_founders(&FOUNDERS)
}

fn aim_of_founders(nodes: &[u8]) -> Aim {
    let all = ReplicaSet::from_iter(nodes.iter().copied().map(founder));
    Aim { epoch: 1, wanted: all, hosted: all, preferred_leader: NodeId(0) }
}

/// The default is an empty disk.
#[derive(Clone, Default)]
pub struct Disk {
    pub log: SavedLog,
    pub checkpoint: Checkpoint,
}

pub struct Process {
    pub id: ReplicaId,
    pub group: Group,
    pub store: MemoryStore,
    pub state: State,
    pub is_leading: bool,
    incarnation: u64,
    preferred_leader: NodeId,
    unsynced: VecDeque<(Range<u64>, LogWrite)>,
    /// Proposed since `Lead`, and not yet applied.
    proposed: VecDeque<u64>,
}

#[derive(Default)]
pub struct Machine {
    pub disk: Disk,
    pub process: Option<Process>,
    /// Its copy of the map, if that has stopped following [`World::map`].
    pub stale_map: Option<Aim>,
    pub trust_disk: bool,
    /// The nodes that the operator has told it are gone.
    pub gone: Vec<u8>,
    pub paused_until: u64,
    pub disk_stalled_until: u64,
    /// Added to every sync.
    pub disk_delay_ms: u64,
    /// Unless it is zero, syncs go one at a time, and each takes this long for all that waited.
    pub group_sync_ms: u64,
    /// When the last of those begins, and when it ends.
    group_sync: (u64, u64),
    pub watches: [Watch; NODES.len()],
    pub writes: u64,
    /// Each write that was synced, for a test that then loses some.
    pub synced: Vec<LogWrite>,
}

#[derive(Clone, Copy, Default)]
pub struct Weather {
    pub delay_ms: u64,
    pub jitter_ms: u64,
    pub sync_ms: u64,
    pub loss: f64,
    pub duplication: f64,
    /// The chance that a message takes seconds.
    pub straggling: f64,
    /// The chance, each millisecond, that a leader proposes.
    pub load: f64,
}

pub const CALM: Weather = Weather {
    delay_ms: 30,
    jitter_ms: 0,
    sync_ms: 1,
    loss: 0.0,
    duplication: 0.0,
    straggling: 0.0,
    load: 0.0,
};

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Link {
    #[default]
    Open,
    Cut,
    /// Loses the group's messages and passes pings, so that the detector knows of nothing.
    Dropping,
    /// Keeps what is sent until [`World::release_held`].
    Holding,
}

#[derive(Clone)]
pub struct Packet {
    pub from: u8,
    pub to: u8,
    pub message: Message,
}

pub struct World {
    pub now_ms: u64,
    pub random: ChaCha8Rng,
    pub machines: [Machine; NODES.len()],
    pub links: [[Link; NODES.len()]; NODES.len()],
    pub weather: Weather,
    pub tuning: Tuning,
    /// What the directory says. A machine gets the preferred leader only when it starts.
    pub map: Aim,
    pub preferred_leader: u8,
    pub counts_down: bool,
    /// The directory, if the group is a controller.
    pub grantor: Option<Grantor>,
    /// Whether the machines watch each other, and let the group sleep.
    pub may_sleep: bool,
    pub snapshot_chunks: usize,
    /// Unless it is zero, pieces of checkpoints cross one link in turn, and each takes this long.
    pub piece_ms: u64,
    link_free_at: u64,
    pub history: History,
    pub messages_sent: u64,
    pub held: Vec<Packet>,
    in_flight: BTreeMap<u64, Vec<Packet>>,
    serial: u64,
}

impl World {
    /// Founded disks, and nothing running.
    pub fn new(seed: u64) -> Self {
        Self::founded_on(&FOUNDERS, seed)
    }

    pub fn founded_on(nodes: &[u8], seed: u64) -> Self {
        let (mut machines, map) = (<[Machine; NODES.len()]>::default(), aim_of_founders(nodes));
        nodes.iter().for_each(|&it| machines[usize::from(it)].disk.log.apply(&founding_log(map)));
        Self {
            now_ms: 0,
            random: ChaCha8Rng::seed_from_u64(seed),
            machines,
            links: Default::default(),
            weather: CALM,
            tuning: Tuning::default(),
            map,
            preferred_leader: 0,
            counts_down: false,
            grantor: None,
            may_sleep: false,
            snapshot_chunks: 20,
            piece_ms: 0,
            link_free_at: 0,
            history: History::default(),
            messages_sent: 0,
            held: Vec::new(),
            in_flight: BTreeMap::new(),
            serial: 0,
        }
    }

    /// Makes a world that has yet to start a controller's.
    pub fn granted(self) -> Self {
        Self { grantor: Some(Grantor::new(self.map)), ..self }
    }

    /// A quiet group that node 0 leads.
    pub fn settled(seed: u64, tuning: Tuning) -> Self {
        Self { tuning, ..Self::new(seed) }.settle()
    }

    /// The same of a controller, which is then full.
    pub fn controller(seed: u64) -> Self {
        let world = Self::new(seed).granted().settle();
        assert!(world.status(0).full);
        world
    }

    pub fn settle(mut self) -> Self {
        NODES.into_iter().for_each(|node| self.start(node));
        self.run(1000);
        assert_eq!(self.leader(), Some(0));
        self
    }

    pub fn restart(&mut self, node: u8) {
        self.crash(node);
        self.start(node);
    }

    /// The leader proposes so many entries, each in a write of its own, and they are applied.
    #[track_caller]
    pub fn commit(&mut self, count: u64) {
        for _ in 0..count {
            let (leader, before) = (self.leader().expect("nobody leads"), self.history.count());
            self.propose(leader);
            self.run_until(2000, |world| world.history.count() > before)
                .expect("it does not commit");
        }
        self.run(200);
    }

    #[track_caller]
    pub fn await_leader(&mut self, limit_ms: u64) -> u64 {
        self.run_until(limit_ms, |world| world.leader().is_some()).expect("nobody leads")
    }

    pub fn now(&self) -> Moment {
        Moment(self.now_ms * 1_000_000)
    }

    pub fn machine(&mut self, node: u8) -> &mut Machine {
        &mut self.machines[usize::from(node)]
    }

    pub fn process(&self, node: u8) -> Option<&Process> {
        self.machines[usize::from(node)].process.as_ref()
    }

    pub fn status(&self, node: u8) -> Status {
        self.process(node).expect("it is running").group.status(self.now())
    }

    /// Whether it runs, and its group need no longer doubt its disk.
    pub fn is_sound(&self, node: u8) -> bool {
        let is_sound = |it: Status| match self.grantor {
            Some(_) => it.ready,
            None => it.has_forgotten_nothing(),
        };
        self.process(node).is_some() && is_sound(self.status(node))
    }

    pub fn disk(&self, node: u8) -> Disk {
        self.machines[usize::from(node)].disk.clone()
    }

    pub fn applied(&self, node: u8) -> u64 {
        self.process(node).map_or(0, |process| process.state.count)
    }

    /// The node that was told `Lead` in the highest term, and not yet `Follow`.
    pub fn leader(&self) -> Option<u8> {
        let is_leading = |node: &u8| self.process(*node).is_some_and(|process| process.is_leading);
        NODES.into_iter().filter(is_leading).max_by_key(|node| self.status(*node).term)
    }

    pub fn prefer(&mut self, leader: u8) {
        self.preferred_leader = leader;
        let processes = self.machines.iter_mut().filter_map(|it| it.process.as_mut());
        processes.for_each(|process| process.preferred_leader = NodeId(leader.into()));
    }

    pub fn map_at(&self, node: u8) -> Aim {
        self.machines[usize::from(node)].stale_map.unwrap_or(self.map)
    }

    /// Does nothing unless the node's map has a replica there.
    pub fn start(&mut self, node: u8) {
        let preferred_leader = NodeId(self.preferred_leader.into());
        let aim = Aim { preferred_leader, ..self.map_at(node) };
        let Some(id) = aim.hosted.on(NodeId(node.into())) else { return };
        let Machine { disk, trust_disk, gone, process: None, .. } =
            &self.machines[usize::from(node)]
        else {
            return;
        };
        let settings = Settings {
            scheme: if self.grantor.is_some() { Scheme::Granted } else { Scheme::Quorum },
            me: id,
            aim,
            counts_down: self.counts_down,
            seed: self.random.random(),
            trust_disk: *trust_disk,
            tuning: self.tuning.clone(),
        };
        self.serial += 1;
        let mut process = Process {
            id,
            preferred_leader,
            group: Group::new(settings, disk.log.clone(), &disk.checkpoint, self.now()).unwrap(),
            store: MemoryStore::open(disk.checkpoint.clone(), self.snapshot_chunks),
            state: State::decode(&disk.checkpoint.memory),
            is_leading: false,
            incarnation: self.serial,
            unsynced: VecDeque::new(),
            proposed: VecDeque::new(),
        };
        gone.iter().for_each(|&node| process.group.note_gone(NodeId(node.into())));
        if self.may_sleep {
            process.group.allow_sleep();
        }
        self.machine(node).watches = NODES.map(|_| Watch::new(self.now_ms));
        self.machine(node).process = Some(process);
    }

    /// A power cut: some of the unsynced writes survive, oldest first.
    pub fn crash(&mut self, node: u8) {
        let machine = &mut self.machines[usize::from(node)];
        let Some(process) = machine.process.take() else { return };
        let surviving = self.random.random_range(0..=process.unsynced.len());
        process
            .unsynced
            .iter()
            .take(surviving)
            .for_each(|(_, write)| machine.disk.log.apply(write));
        (machine.paused_until, machine.disk_stalled_until) = (0, 0);
    }

    pub fn restart_with(&mut self, node: u8, disk: Disk) {
        self.crash(node);
        self.machine(node).disk = disk;
        self.start(node);
    }

    pub fn report_link_down(&mut self, at: u8, peer: u8) {
        let now = self.now();
        if let Some(process) = &mut self.machine(at).process {
            process.group.handle_link_down(NodeId(peer.into()), now);
        }
    }

    pub fn set_link(&mut self, from: u8, to: u8, link: Link) {
        self.links[usize::from(from)][usize::from(to)] = link;
    }

    pub fn cut_between(&mut self, one: u8, other: u8) {
        self.set_link(one, other, Link::Cut);
        self.set_link(other, one, Link::Cut);
    }

    pub fn isolate(&mut self, node: u8) {
        NODES.into_iter().for_each(|other| self.cut_between(node, other));
    }

    pub fn open_links(&mut self) {
        self.links = Default::default();
    }

    pub fn release_held(&mut self) {
        self.in_flight.entry(self.now_ms + 1).or_default().append(&mut self.held);
    }

    pub fn propose(&mut self, node: u8) {
        self.serial += 1;
        let value = self.serial;
        if let Some(process) = self.machine(node).process.as_mut().filter(|p| p.is_leading) {
            process.group.propose(value.to_le_bytes().to_vec().into());
            process.proposed.push_back(value);
        }
    }

    pub fn run(&mut self, span_ms: u64) {
        (0..span_ms).for_each(|_| self.tick());
    }

    /// How long it took, or `None` if it did not happen within `limit_ms`.
    pub fn run_until(&mut self, limit_ms: u64, is_done: impl Fn(&Self) -> bool) -> Option<u64> {
        (1..=limit_ms).find(|_| {
            self.tick();
            is_done(self)
        })
    }

    fn tick(&mut self) {
        self.now_ms += 1;
        for packet in self.in_flight.remove(&self.now_ms).unwrap_or_default() {
            self.deliver(packet);
        }
        self.advance_grantor();
        for node in NODES {
            if self.process(node).is_some() && self.machine(node).paused_until <= self.now_ms {
                self.sync(node);
                if self.may_sleep {
                    self.watch_peers(node);
                }
                if self.random.random_bool(self.weather.load) {
                    self.propose(node);
                }
                self.advance(node);
            }
        }
    }

    pub fn deliver(&mut self, packet: Packet) {
        let (now, node) = (self.now(), packet.to);
        let machine = &mut self.machines[usize::from(node)];
        if machine.paused_until > self.now_ms {
            self.in_flight.entry(machine.paused_until).or_default().push(packet);
        } else if let Some(Process { group, store, .. }) = &mut machine.process {
            group.handle_message(NodeId(packet.from.into()), packet.message, now, store).unwrap();
            self.obey(node);
        }
    }

    fn sync(&mut self, node: u8) {
        let machine = &mut self.machines[usize::from(node)];
        let is_working = machine.disk_stalled_until <= self.now_ms;
        let Some(process) = machine.process.as_mut().filter(|_| is_working) else { return };
        while let Some((sync, write)) = process.unsynced.pop_front_if(|(s, _)| s.end <= self.now_ms)
        {
            machine.disk.log.apply(&write);
            machine.synced.push(write.clone());
            if process.unsynced.front().is_none_or(|(next, _)| *next != sync) {
                process
                    .group
                    .handle_synced(write.number, Duration::from_millis(sync.end - sync.start));
            }
        }
        if process.store.saving.is_some() && self.random.random_ratio(1, 50) {
            process.store.finish_saving();
            machine.disk.checkpoint = process.store.durable.clone();
        }
    }

    fn watch_peers(&mut self, node: u8) {
        let (now, now_ms) = (self.now(), self.now_ms);
        let hosted = self.map_at(node).hosted;
        for peer in NODES.into_iter().filter(|peer| *peer != node) {
            let Machine { process: Some(process), watches, .. } = self.machine(node) else {
                return;
            };
            let id = NodeId(peer.into());
            if hosted.on(id).is_none() {
                watches[usize::from(peer)] = Watch::new(now_ms);
                continue;
            }
            watches[usize::from(peer)].advance(id, &mut process.group, now_ms);
            let is_stalled = process.group.is_disk_stalled(now);
            let link = self.links[usize::from(node)][usize::from(peer)];
            if now_ms.is_multiple_of(PING_EVERY_MS)
                && matches!(link, Link::Open | Link::Dropping)
                && !self.random.random_bool(self.weather.loss)
            {
                let ping = (now_ms + self.weather.delay_ms, is_stalled);
                self.machine(peer).watches[usize::from(node)].pings.push_back(ping);
            }
        }
    }

    pub fn is_asleep(&self) -> bool {
        NODES.into_iter().filter_map(|node| self.process(node)).all(|it| it.group.is_asleep())
    }

    /// Whether all that are running are asleep, with no timer left.
    pub fn is_dormant(&self) -> bool {
        let mut groups = NODES.into_iter().filter_map(|node| Some(&self.process(node)?.group));
        groups.all(|group| group.is_asleep() && group.next_wakeup() == Moment::MAX)
    }

    /// Only when the group asks, so that a wakeup it forgets shows as a stall.
    fn advance(&mut self, node: u8) {
        let (now, map) = (self.now(), self.map_at(node));
        let Some(process) = &mut self.machine(node).process else { return };
        let Process { group, store, preferred_leader, .. } = process;
        group.aim_at(Aim { preferred_leader: *preferred_leader, ..map });
        if group.next_wakeup() <= now {
            group.advance(now, store).unwrap();
            self.obey(node);
        }
    }

    pub fn obey(&mut self, node: u8) {
        let (now, mut packets) = (self.now(), Vec::new());
        let machine = &mut self.machines[usize::from(node)];
        let process = machine.process.as_mut().expect("it is running");
        while let Some(event) = process.group.poll_event() {
            match event {
                Event::Send { to, message } => {
                    packets.push(Packet { from: node, to: to.0 as u8, message })
                }
                Event::Write(write) => {
                    let at = self.now_ms + self.random.random_range(1..=self.weather.sync_ms);
                    let (mut began, mut ends) = (self.now_ms, at + machine.disk_delay_ms);
                    if machine.group_sync_ms > 0 {
                        if machine.group_sync.0 <= self.now_ms {
                            let free_at = machine.group_sync.1.max(self.now_ms);
                            machine.group_sync = (free_at, free_at + machine.group_sync_ms);
                        }
                        (began, ends) = machine.group_sync;
                    }
                    process.unsynced.push_back((began..ends, write));
                    machine.writes += 1;
                }
                Event::Apply(data) => process.apply(&data),
                Event::Lead => assert!(!mem::replace(&mut process.is_leading, true)),
                Event::Follow => {
                    assert!(mem::replace(&mut process.is_leading, false));
                    process.proposed.clear();
                }
                Event::Restore(checkpoint) => {
                    assert!(!process.is_leading);
                    process.state = State::decode(&checkpoint.memory);
                    machine.disk.checkpoint = checkpoint;
                }
                Event::Checkpoint(checkpoint) => {
                    let memory = process.state.encode();
                    process.store.begin_checkpoint(Checkpoint { memory, ..checkpoint }).unwrap();
                }
            }
            self.history.check_state(process.state);
        }
        if let Status { role: Role::Leader, term, .. } = process.group.status(now) {
            self.history.check_leader(term, node, process.incarnation);
        }
        if let Some(request) = process.group.poll_request() {
            self.ask_grantor(node, request);
        }
        packets.into_iter().for_each(|packet| self.send(packet));
    }

    fn send(&mut self, packet: Packet) {
        self.messages_sent += 1;
        match self.links[usize::from(packet.from)][usize::from(packet.to)] {
            Link::Cut | Link::Dropping => return,
            Link::Holding => return self.held.push(packet),
            Link::Open if self.random.random_bool(self.weather.loss) => return,
            Link::Open => {}
        }
        if self.random.random_bool(self.weather.duplication) {
            self.launch(packet.clone());
        }
        self.launch(packet);
    }

    /// When a message that is sent now will arrive.
    pub fn arrival(&mut self) -> u64 {
        let is_straggler = self.random.random_bool(self.weather.straggling);
        let extra = if is_straggler { 3000 } else { self.weather.jitter_ms };
        self.now_ms + self.weather.delay_ms + self.random.random_range(0..=extra)
    }

    fn launch(&mut self, packet: Packet) {
        let mut at = self.arrival();
        if self.piece_ms > 0 && format!("{:?}", packet.message).contains("Piece(") {
            at = at.max(self.link_free_at) + self.piece_ms;
            self.link_free_at = at;
        }
        self.in_flight.entry(at).or_default().push(packet);
    }
}

impl Disk {
    /// As if the writes of the entries with these indexes could not be read.
    pub fn with_hole(mut self, lost: Range<u64>) -> Self {
        let place = self.log.entries.partition_point(|it| it.position.index < lost.start);
        let reach = self.log.entries.last().map(|it| it.position).or(self.log.reach);
        let later = self.log.entries.split_off(place);
        self.log.note_lost_writes();
        self.log.entries.extend(later.into_iter().filter(|it| it.position.index >= lost.end));
        self.log.reach = reach.filter(|_| !self.log.has_its_end());
        self
    }
}

impl Process {
    fn apply(&mut self, data: &[u8]) {
        let mut value = [0; 8];
        value.iter_mut().zip(data).for_each(|(byte, given)| *byte = *given);
        let value = u64::from_le_bytes(value);
        if self.is_leading {
            assert_eq!(self.proposed.pop_front(), Some(value), "a leader applied another's entry");
        }
        self.state.apply(value);
    }
}
