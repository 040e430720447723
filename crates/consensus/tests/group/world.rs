//! Three machines and the links between them, a millisecond at a time.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::ops::Range;
use std::time::Duration;

use hopwire_consensus::{
    Event, Group, Landmark, Message, Occupant, Role, Settings, Status, Tuning, founding_log,
};
use hopwire_model::{Checkpoint, Checkpoints, LogWrite, Moment, SavedLog};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::ledger::{Ledger, State};
use crate::store::MemoryStore;

pub const SEATS: [u8; 3] = [0, 1, 2];

/// The default is an empty disk.
#[derive(Clone, Default)]
pub struct Disk {
    pub log: SavedLog,
    pub checkpoint: Checkpoint,
}

pub struct Process {
    pub group: Group,
    pub store: MemoryStore,
    pub state: State,
    pub is_leading: bool,
    life: u64,
    unsynced: VecDeque<(Range<u64>, LogWrite)>,
    /// Proposed since `Lead`, and not yet applied.
    proposed: VecDeque<u64>,
}

#[derive(Default)]
pub struct Machine {
    pub disk: Disk,
    pub process: Option<Process>,
    pub trust_disk: bool,
    /// What its configuration says.
    pub occupants: [Occupant; 3],
    pub paused_until: u64,
    pub disk_stalled_until: u64,
    /// Added to every sync.
    pub disk_delay_ms: u64,
    /// Unless it is zero, syncs go one at a time, and each takes this long for all that waited.
    pub group_sync_ms: u64,
    /// When the last of those begins, and when it ends.
    group_sync: (u64, u64),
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
    pub machines: [Machine; 3],
    pub links: [[Link; 3]; 3],
    pub weather: Weather,
    pub tuning: Tuning,
    pub preferred_leader: u8,
    pub snapshot_chunks: usize,
    pub ledger: Ledger,
    /// If set, they stand for the directory, which each seat polls now and then.
    pub landmarks: Option<[Landmark; 3]>,
    pub messages_sent: u64,
    pub held: Vec<Packet>,
    in_flight: BTreeMap<u64, Vec<Packet>>,
    serial: u64,
}

impl World {
    /// Founded disks, and nothing running.
    pub fn new(seed: u64) -> Self {
        let mut machines: [Machine; 3] = Default::default();
        machines.iter_mut().for_each(|machine| machine.disk.log.apply(&founding_log()));
        Self {
            now_ms: 0,
            random: ChaCha8Rng::seed_from_u64(seed),
            machines,
            links: Default::default(),
            weather: CALM,
            tuning: Tuning::default(),
            preferred_leader: 0,
            snapshot_chunks: 20,
            ledger: Ledger::default(),
            landmarks: None,
            messages_sent: 0,
            held: Vec::new(),
            in_flight: BTreeMap::new(),
            serial: 0,
        }
    }

    /// A quiet group that seat 0 leads.
    pub fn settled(seed: u64, tuning: Tuning) -> Self {
        let mut world = Self { tuning, ..Self::new(seed) };
        SEATS.into_iter().for_each(|seat| world.start(seat));
        world.run(1000);
        assert_eq!(world.leader(), Some(0));
        world
    }

    pub fn now(&self) -> Moment {
        Moment(self.now_ms * 1_000_000)
    }

    pub fn machine(&mut self, seat: u8) -> &mut Machine {
        &mut self.machines[usize::from(seat)]
    }

    pub fn process(&self, seat: u8) -> Option<&Process> {
        self.machines[usize::from(seat)].process.as_ref()
    }

    pub fn status(&self, seat: u8) -> Status {
        self.process(seat).expect("it is running").group.status(self.now())
    }

    pub fn applied(&self, seat: u8) -> u64 {
        self.process(seat).map_or(0, |process| process.state.count)
    }

    /// The seat that was told `Lead` in the highest term, and not yet `Follow`.
    pub fn leader(&self) -> Option<u8> {
        let is_leading = |seat: &u8| self.process(*seat).is_some_and(|process| process.is_leading);
        SEATS.into_iter().filter(is_leading).max_by_key(|seat| self.status(*seat).term)
    }

    pub fn start(&mut self, seat: u8) {
        let Machine { disk, trust_disk, process: None, .. } = &self.machines[usize::from(seat)]
        else {
            return;
        };
        let settings = Settings {
            replica: seat,
            preferred_leader: self.preferred_leader,
            seed: self.random.random(),
            trust_disk: *trust_disk,
            tuning: self.tuning.clone(),
        };
        self.serial += 1;
        let mut process = Process {
            group: Group::new(settings, disk.log.clone(), &disk.checkpoint, self.now()),
            store: MemoryStore::open(disk.checkpoint.clone(), self.snapshot_chunks),
            state: State::decode(&disk.checkpoint.memory),
            is_leading: false,
            life: self.serial,
            unsynced: VecDeque::new(),
            proposed: VecDeque::new(),
        };
        if self.landmarks.is_some() {
            process.group.await_landmark();
        }
        process.group.handle_occupants(self.machine(seat).occupants);
        self.machine(seat).process = Some(process);
    }

    /// A power cut: some of the unsynced writes survive, oldest first.
    pub fn crash(&mut self, seat: u8) {
        let machine = &mut self.machines[usize::from(seat)];
        let Some(process) = machine.process.take() else { return };
        let surviving = self.random.random_range(0..=process.unsynced.len());
        process
            .unsynced
            .iter()
            .take(surviving)
            .for_each(|(_, write)| machine.disk.log.apply(write));
        (machine.paused_until, machine.disk_stalled_until) = (0, 0);
    }

    pub fn restart_with(&mut self, seat: u8, disk: Disk) {
        self.crash(seat);
        self.machine(seat).disk = disk;
        self.start(seat);
    }

    pub fn report_link_down(&mut self, at: u8, peer: u8) {
        let now = self.now();
        if let Some(process) = &mut self.machine(at).process {
            process.group.handle_link_down(peer, now);
        }
    }

    pub fn set_link(&mut self, from: u8, to: u8, link: Link) {
        self.links[usize::from(from)][usize::from(to)] = link;
    }

    pub fn cut_between(&mut self, one: u8, other: u8) {
        self.set_link(one, other, Link::Cut);
        self.set_link(other, one, Link::Cut);
    }

    pub fn isolate(&mut self, seat: u8) {
        SEATS.into_iter().for_each(|other| self.cut_between(seat, other));
    }

    pub fn open_links(&mut self) {
        self.links = Default::default();
    }

    pub fn release_held(&mut self) {
        self.in_flight.entry(self.now_ms + 1).or_default().append(&mut self.held);
    }

    pub fn propose(&mut self, seat: u8) {
        self.serial += 1;
        let value = self.serial;
        if let Some(process) = self.machine(seat).process.as_mut().filter(|p| p.is_leading) {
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
        for seat in SEATS {
            if self.machine(seat).paused_until <= self.now_ms {
                self.sync(seat);
                if self.random.random_bool(self.weather.load) {
                    self.propose(seat);
                }
                self.exchange_landmarks(seat);
                self.advance(seat);
            }
        }
    }

    fn exchange_landmarks(&mut self, seat: u8) {
        let process = &mut self.machines[usize::from(seat)].process;
        if let (Some(known), Some(Process { group, .. })) = (&mut self.landmarks, process)
            && self.random.random_ratio(1, 250)
        {
            let own = &mut known[usize::from(seat)];
            *own = group.landmark().unwrap_or_default().max(*own);
            group.handle_own_landmark(*own);
            known.iter().for_each(|landmark| group.handle_landmark(*landmark));
        }
    }

    pub fn deliver(&mut self, packet: Packet) {
        let (now, seat) = (self.now(), packet.to);
        let machine = &mut self.machines[usize::from(seat)];
        if machine.paused_until > self.now_ms {
            self.in_flight.entry(machine.paused_until).or_default().push(packet);
        } else if let Some(Process { group, store, .. }) = &mut machine.process {
            group.handle_message(packet.from, packet.message, now, store).unwrap();
            self.obey(seat);
        }
    }

    fn sync(&mut self, seat: u8) {
        let machine = &mut self.machines[usize::from(seat)];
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

    /// Only when the group asks, so that a wakeup it forgets shows as a stall.
    fn advance(&mut self, seat: u8) {
        let now = self.now();
        if let Some(Process { group, .. }) = &mut self.machine(seat).process
            && let Some(latest) = group.move_to_claim_after()
        {
            group.claim_seat_after(latest);
        }
        if let Some(Process { group, store, .. }) = &mut self.machine(seat).process
            && group.next_wakeup() <= now
        {
            group.advance(now, store).unwrap();
            self.obey(seat);
        }
    }

    fn obey(&mut self, seat: u8) {
        let (now, mut packets) = (self.now(), Vec::new());
        let machine = &mut self.machines[usize::from(seat)];
        let process = machine.process.as_mut().expect("it is running");
        while let Some(event) = process.group.poll_event() {
            match event {
                Event::Send { to, message } => packets.push(Packet { from: seat, to, message }),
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
                Event::LossAccepted { .. } => {}
                Event::Checkpoint(checkpoint) => {
                    let memory = process.state.encode();
                    process.store.begin_checkpoint(Checkpoint { memory, ..checkpoint }).unwrap();
                }
            }
            self.ledger.check_state(process.state);
        }
        if let Status { role: Role::Leader, term, .. } = process.group.status(now) {
            self.ledger.check_leader(term, seat, process.life);
        }
        packets.into_iter().for_each(|packet| self.send(packet));
    }

    fn send(&mut self, packet: Packet) {
        self.messages_sent += 1;
        match self.links[usize::from(packet.from)][usize::from(packet.to)] {
            Link::Cut => return,
            Link::Holding => return self.held.push(packet),
            Link::Open if self.random.random_bool(self.weather.loss) => return,
            Link::Open => {}
        }
        if self.random.random_bool(self.weather.duplication) {
            self.launch(packet.clone());
        }
        self.launch(packet);
    }

    fn launch(&mut self, packet: Packet) {
        let is_straggler = self.random.random_bool(self.weather.straggling);
        let extra = if is_straggler { 3000 } else { self.weather.jitter_ms };
        let at = self.now_ms + self.weather.delay_ms + self.random.random_range(0..=extra);
        self.in_flight.entry(at).or_default().push(packet);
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
