//! Machines, the network between them, and real time, which none of them can see.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hopwire_clock::{DRIFT_LIMIT_PPM, LEASE};
use hopwire_directory::{DirectoryError, Message, Subscriber};
use hopwire_model::encoding::{decode, encode};
use hopwire_model::{Moment, NodeId, Time};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::disk::Disk;
use crate::machine::{EPOCH, Machine, Output, TOPOLOGY};

pub const HOUR_NANOS: i64 = 3_600_000_000_000;
/// One way, between two machines of a region.
const LOCAL_DELAY: Duration = Duration::from_micros(50);

#[derive(Clone, Copy, Debug, Default)]
pub struct Network {
    /// One way, between regions.
    pub delay: Duration,
    /// Each message takes up to this much longer.
    pub jitter: Duration,
    /// The chance of each of: being lost, being repeated, and being up to ten seconds late.
    pub mishap: f64,
}

struct Packet {
    from: NodeId,
    to: usize,
    bytes: Vec<u8>,
}

pub struct World {
    pub seed: u64,
    pub random: ChaCha8Rng,
    pub real: u64,
    /// By seat, and then the replacements.
    pub machines: Vec<Machine>,
    /// For each machine, which machine it takes to be in each seat.
    pub routes: Vec<Vec<usize>>,
    pub network: Network,
    /// From one machine to another.
    pub cuts: BTreeSet<(usize, usize)>,
    pub answers: BTreeMap<u64, Result<(), DirectoryError>>,
    pub highest_passed: Time,
    /// The promise is made, and checked, only while this is true.
    pub is_drift_limited: bool,
    /// For each machine, until when its own upper bound may be too low, since its clock stood still.
    pub excused_until: BTreeMap<usize, u64>,
    /// The widest `upper - passed` on any running node since this was reset; `MAX` if one had none.
    longest_wait: Duration,
    packets: BTreeMap<(u64, u64), Packet>,
    packets_sent: u64,
}

impl World {
    /// A cluster that has just been founded. Its clocks drift as far as they may, either way.
    pub fn new(seed: u64, network: Network) -> Self {
        let seats = TOPOLOGY.nodes().len();
        let mut world = Self {
            seed,
            random: ChaCha8Rng::seed_from_u64(seed),
            real: 0,
            machines: TOPOLOGY.nodes().map(|seat| Machine::new(seat, Disk::founding())).collect(),
            routes: vec![(0..seats).collect(); seats],
            network,
            cuts: BTreeSet::new(),
            answers: BTreeMap::new(),
            highest_passed: Time(0),
            is_drift_limited: true,
            excused_until: BTreeMap::new(),
            longest_wait: Duration::ZERO,
            packets: BTreeMap::new(),
            packets_sent: 0,
        };
        for machine in 0..seats {
            world.machines[machine].wall_error_nanos = world.random.random_range(0..60_000_000);
            world.change_drift(machine);
            world.restart(machine);
        }
        world
    }

    pub fn change_drift(&mut self, machine: usize) {
        let drift_ppm = self.random.random_range(-1..=1) * i64::from(DRIFT_LIMIT_PPM);
        self.machines[machine].set_drift(drift_ppm, self.real);
    }

    pub fn restart(&mut self, machine: usize) {
        self.machines[machine].start(self.random.random(), self.real);
    }

    /// Pauses a machine together with its monotonic clock. It must have mended itself a lease later.
    pub fn freeze(&mut self, machine: usize, span: Duration) {
        let until = self.real + span.as_nanos() as u64;
        self.machines[machine].freeze(self.real, until);
        self.excused_until.insert(machine, until + LEASE.as_nanos() as u64);
    }

    pub fn kill(&mut self, machine: usize) {
        self.machines[machine].process = None;
    }

    pub fn subscriber(&mut self, machine: usize) -> (&mut Subscriber, Moment) {
        let machine = &mut self.machines[machine];
        let now = machine.now(self.real);
        (&mut machine.process.as_mut().unwrap().subscriber, now)
    }

    pub fn is_witnessing(&self, machine: usize) -> bool {
        let machine = &self.machines[machine];
        let directory = machine.process.as_ref().and_then(|process| process.directory.as_ref());
        directory.is_some_and(|directory| directory.is_witnessing(machine.now(self.real)))
    }

    /// How far cluster time is from a correct wall clock.
    pub fn error(&self) -> Duration {
        Duration::from_nanos(self.highest_passed.0.abs_diff(EPOCH.0 + self.real))
    }

    /// Returns the longest wait that a commit would have had anywhere, at any step.
    pub fn run_for(&mut self, span: Duration) -> Duration {
        self.longest_wait = Duration::ZERO;
        let end = self.real + span.as_nanos() as u64;
        while self.real < end {
            self.step(end);
        }
        self.longest_wait
    }

    /// Returns how long it took.
    pub fn run_until(&mut self, limit: Duration, done: impl Fn(&Self) -> bool) -> Duration {
        let (start, end) = (self.real, self.real + limit.as_nanos() as u64);
        while !done(self) {
            assert!(self.real < end, "seed {}: still waiting after {limit:?}", self.seed);
            self.step(end);
        }
        Duration::from_nanos(self.real - start)
    }

    pub fn tells_time(&self) -> bool {
        self.running().all(|(subscriber, now)| subscriber.clock().tells_time(now))
    }

    pub fn running(&self) -> impl Iterator<Item = (&Subscriber, Moment)> {
        self.machines
            .iter()
            .filter_map(|m| Some((&m.process.as_ref()?.subscriber, m.now(self.real))))
    }

    pub fn run_machine(&mut self, machine: usize, input: Option<(NodeId, Message)>) {
        for output in self.machines[machine].run(input, self.real) {
            match output {
                Output::Send { to, message } => self.send(machine, to, &message),
                Output::Done { ticket, result } => {
                    assert!(self.answers.insert(ticket, result).is_none(), "answered twice");
                }
            }
        }
    }

    fn step(&mut self, end: u64) {
        let wakeups = self.machines.iter().enumerate();
        let wakeup = wakeups.filter_map(|(i, m)| Some((m.next_wakeup(self.real)?, i))).min();
        let arrival = self.packets.first_key_value().map_or(u64::MAX, |(&(at, _), _)| at);
        self.real = wakeup.map_or(end, |(at, _)| at).min(arrival).min(end);
        // Before the step, bounds are at their widest; after it, they may be newly wrong.
        self.check_promise();
        if self.real == arrival {
            let (_, packet) = self.packets.pop_first().unwrap();
            self.deliver(packet);
        } else if let Some((_, machine)) = wakeup.filter(|&(at, _)| at == self.real) {
            self.run_machine(machine, None);
        }
        self.check_promise();
    }

    fn check_promise(&mut self) {
        if !self.is_drift_limited {
            return;
        }
        let passed = self.running().filter_map(|(s, now)| s.clock().passed(now)).max();
        self.highest_passed = self.highest_passed.max(passed.unwrap_or_default());
        let mut longest_wait = self.longest_wait;
        for (index, machine) in self.machines.iter().enumerate() {
            let is_excused = self.excused_until.get(&index).is_some_and(|&end| self.real < end);
            let Some(process) = machine.process.as_ref().filter(|_| !is_excused) else { continue };
            let (subscriber, now) = (&process.subscriber, machine.now(self.real));
            let upper = subscriber.clock().upper(now);
            assert!(
                upper.is_none_or(|upper| upper > self.highest_passed),
                "seed {}: at {} ns a node's upper bound is {:?} below a time that has passed",
                self.seed,
                self.real,
                self.highest_passed.since(upper.unwrap()),
            );
            let wait = upper.zip(subscriber.clock().passed(now)).map(|(u, p)| u.since(p));
            longest_wait = longest_wait.max(wait.unwrap_or(Duration::MAX));
        }
        self.longest_wait = longest_wait;
    }

    fn send(&mut self, sender: usize, seat: NodeId, message: &Message) {
        let (from, to) = (self.machines[sender].seat, self.routes[sender][usize::from(seat.0)]);
        if self.cuts.contains(&(sender, to)) || self.has_mishap() {
            return;
        }
        let is_far = TOPOLOGY.region(from) != TOPOLOGY.region(seat);
        for _ in 0..=u8::from(self.has_mishap()) {
            let most =
                if self.has_mishap() { Duration::from_secs(10) } else { self.network.jitter };
            let extra = self.random.random_range(Duration::ZERO..=most);
            let delay = LOCAL_DELAY + self.network.delay * u32::from(is_far) + extra;
            let packet = Packet { from, to, bytes: encode(message) };
            self.enqueue(self.real + delay.as_nanos() as u64, packet);
        }
    }

    fn deliver(&mut self, packet: Packet) {
        let paused_until = self.machines[packet.to].paused_until;
        if self.real < paused_until {
            self.enqueue(paused_until, packet);
        } else {
            self.run_machine(packet.to, Some((packet.from, decode(&packet.bytes).unwrap())));
        }
    }

    fn enqueue(&mut self, arrival: u64, packet: Packet) {
        self.packets_sent += 1;
        self.packets.insert((arrival, self.packets_sent), packet);
    }

    fn has_mishap(&mut self) -> bool {
        self.random.random_bool(self.network.mishap)
    }
}

pub fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}
