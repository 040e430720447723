//! The balancer against a model of Tallyhall on 36 machines of 8 cores, whose hosts withhold time.
//!
//! The costs are fitted to journal/where-the-time-goes-at-full-size.md. A round is a second. Run
//! `figures` with `--ignored --nocapture` for the table in journal/spreading-at-once.md.

use std::collections::{BTreeMap, BTreeSet};

use hopwire_balancer::{Action, Balancer, ReplicaLoad, Report, Rules};
use hopwire_model::{ControllerId, Key, Layout, NodeId, Placement, Split, Step};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const NODES: u16 = 36;
const CORES: f64 = 8.0;
/// Work is counted in ordinary controllers. One logs so many bytes a second,
const BYTES: f64 = 7.5e6;
/// takes so much of its leader's thread and half as much of a follower's,
const THREAD: f64 = 0.186;
/// and costs a follower's node so many cores, of which two thirds are the workers'.
const REPLICA_CORES: f64 = 0.41;
/// What a node spends on its clients and links at the full load.
const GATEWAY_CORES: f64 = 2.0;
/// A node lags once it needs this part of the cores that it is granted.
const LAGS_FROM: f64 = 0.85;
const SPLIT_ROUNDS: u32 = 3;
/// A new replica reads five million heads into memory, on one thread.
const WARMING_ROUNDS: u32 = 8;
/// A part has all the files of its whole, so every copy is of this size.
const COPY_BYTES: f64 = 0.8e9;
/// In bytes a second: what a node sends to relieve one that lags.
const PACE: f64 = 120e6;
const SEEDS: u64 = 20;

struct Host {
    usually_withheld: f64,
    withheld: f64,
    /// Of the spell in which much more is withheld.
    rounds_left: u32,
    rounds_past: u32,
}

#[derive(Default)]
struct Controller {
    work: f64,
    rounds_split: u32,
    rounds_warming: u32,
    bytes_copied: f64,
    rounds_copied: u32,
}

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    splits: u32,
    copies: u32,
    changes_of_lead: u32,
    /// The last round in which a full thread, or a node with its usual cores, held requests back.
    late_until: u32,
}

struct Cluster {
    map: Placement,
    balancer: Balancer,
    hosts: Vec<Host>,
    has_spells: bool,
    controllers: Vec<Controller>,
    /// By node, as the round began.
    served: Vec<Vec<ControllerId>>,
    /// The part of the full load's requests that clients send.
    requests: f64,
    pace: f64,
    round: u32,
    tally: Tally,
    random: ChaCha8Rng,
}

impl Cluster {
    fn new(seed: u64, pace: f64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let host = |_| {
            let withheld = random.random_range(0.2..1.3);
            Host { usually_withheld: withheld, withheld, rounds_left: 0, rounds_past: 0 }
        };
        Self {
            map: Placement::even(NODES, 3, NODES, Layout::Spread).unwrap(),
            balancer: Balancer::new(Rules { near_limit: 0.4, ..Rules::default() }),
            hosts: (0..NODES).map(host).collect(),
            has_spells: true,
            controllers: (0..NODES).map(|_| Controller::default()).collect(),
            served: Vec::new(),
            requests: 0.0,
            pace,
            round: 0,
            tally: Tally::default(),
            random,
        }
    }

    /// The controllers end one after another, over the last 70 rounds.
    fn load_objects(&mut self) -> Tally {
        let ends = Vec::from_iter((0..NODES).map(|_| self.random.random_range(300..370)));
        self.requests = 0.02;
        for round in 0..370 {
            for (controller, &end) in self.controllers.iter_mut().zip(&ends) {
                controller.work = if round < end { 0.45 } else { 0.0 };
            }
            self.step();
        }
        self.controllers.iter_mut().for_each(|it| it.work = 0.0);
        self.run(5)
    }

    /// The largest firm's controller has seven times the work of an ordinary one.
    fn begin_trading(&mut self) {
        for (rank, controller) in (1..=NODES).zip(&mut self.controllers) {
            controller.work = 0.8 + 6.2 * f64::from(rank).powf(-1.15);
        }
        (self.requests, self.round) = (1.0, 0);
    }

    fn run(&mut self, rounds: u32) -> Tally {
        (0..rounds).for_each(|_| self.step());
        std::mem::take(&mut self.tally)
    }

    fn controller(&self, id: ControllerId) -> &Controller {
        &self.controllers[usize::from(id.0)]
    }

    fn served_by(&self, node: NodeId) -> impl Iterator<Item = ControllerId> {
        self.served[usize::from(node.0)].iter().copied()
    }

    fn leads(&self, node: NodeId, id: ControllerId) -> bool {
        self.leader(id) == node
    }

    fn leader(&self, id: ControllerId) -> NodeId {
        let replicas = self.map.replicas(id);
        replicas.serving.on(replicas.preferred_leader).unwrap_or(replicas.serving[0]).node
    }

    fn most_replicas(&self) -> usize {
        self.map.nodes().map(|node| self.served_by(node).count()).max().unwrap()
    }

    /// The cores that the node needs for all that is offered, and those that its warming stores take.
    fn demand(&self, node: NodeId) -> (f64, f64) {
        let cost = |id| self.controller(id).work * if self.leads(node, id) { 1.4 } else { 1.0 };
        let replicas = REPLICA_CORES * self.served_by(node).map(cost).sum::<f64>();
        let warming = self.served_by(node).filter(|&it| self.controller(it).rounds_warming > 0);
        (replicas + GATEWAY_CORES * self.requests, warming.count() as f64)
    }

    /// Two or three machines at a time lack about half of their cores, and a few do so for minutes.
    fn stir_hosts(&mut self) {
        for host in &mut self.hosts {
            (host.rounds_left, host.rounds_past) =
                (host.rounds_left.saturating_sub(1), host.rounds_past + 1);
            if self.has_spells && host.rounds_left == 0 && self.random.random_ratio(1, 330) {
                let longest = if self.random.random_ratio(1, 10) { 150 } else { 30 };
                (host.rounds_left, host.rounds_past) = (self.random.random_range(5..longest), 0);
            }
            host.withheld = match host.rounds_left {
                0 => host.usually_withheld * self.random.random_range(0.6..1.4),
                _ => self.random.random_range(3.5..5.0),
            };
        }
    }

    /// The part of the offered load that the node can bear, when it has its usual cores.
    fn bearable(&self, node: NodeId) -> f64 {
        let ((needed, warming), host) = (self.demand(node), &self.hosts[usize::from(node.0)]);
        let cores = LAGS_FROM * (CORES - host.usually_withheld) - warming;
        let led = self.served_by(node).filter(|&it| self.leads(node, it));
        led.map(|it| 0.9 / (THREAD * self.controller(it).work)).fold(cores / needed, f64::min)
    }

    fn step(&mut self) {
        self.round += 1;
        self.stir_hosts();
        self.served = vec![Vec::new(); NODES.into()];
        for id in self.map.controllers() {
            self.map.replicas(id).nodes().for_each(|it| self.served[usize::from(it.0)].push(id));
        }
        let bearable = Vec::from_iter(self.map.nodes().map(|node| self.bearable(node)));
        let admitted = bearable.iter().copied().fold(1.0, f64::min).max(0.4);
        if admitted < 1.0 {
            self.tally.late_until = self.round;
        }
        let mut is_held_back = admitted < 1.0;
        for (node, bearable) in self.map.nodes().zip(bearable) {
            // A machine lags as its spell begins, and now and then once it has stepped aside.
            let host = &self.hosts[usize::from(node.0)];
            let is_in_spell = host.rounds_left > 0;
            let stumbles = is_in_spell && (host.rounds_past < 3 || self.random.random_bool(0.1));
            // Admission holds the worst lag near its target, so that node lags only in some rounds.
            let is_full = admitted < 1.0 && bearable < 1.1 * admitted;
            if stumbles || is_full && self.random.random_bool(0.6) {
                is_held_back = true;
                self.balancer.note_lag(node);
            }
            if is_in_spell {
                self.balancer.note_aside(node);
            }
        }
        for node in Vec::from_iter(self.map.nodes()) {
            let report = self.report(node, admitted, is_held_back);
            self.balancer.hear(node, report);
        }
        self.carry_out_orders();
        self.balancer.observe(&self.map, true);
        self.balancer.plan(&self.map, true).into_iter().for_each(|action| self.obey(action));
    }

    fn report(&mut self, node: NodeId, admitted: f64, has_held_back: bool) -> Report {
        let (mut replicas, noise) = (Vec::new(), self.random.random_range(0.9..1.1));
        for id in self.served_by(node) {
            let (controller, leads) = (self.controller(id), self.leads(node, id));
            let work = controller.work * admitted * noise;
            let busy = (THREAD * work * if leads { 1.0 } else { 0.5 }).min(1.0);
            replicas.push(ReplicaLoad {
                controller: id,
                log_bytes_per_second: (work * BYTES) as u64,
                busy: if controller.rounds_warming > 0 { 0.0 } else { busy as f32 },
            });
        }
        // The workers' wait for a core counts, and grows steeply with what is withheld.
        let waiting = (CORES / (CORES - self.hosts[usize::from(node.0)].withheld)).powi(3);
        let workers = (self.demand(node).0 - 0.4 * GATEWAY_CORES * self.requests) * admitted / 1.5;
        Report {
            is_ready: true,
            has_held_back,
            cores: CORES as u16,
            busy: (workers / CORES * waiting * noise).min(1.0) as f32,
            requests_per_second: (4_200.0 * self.requests * admitted) as u32,
            replicas,
            ..Report::default()
        }
    }

    fn carry_out_orders(&mut self) {
        self.controllers.iter_mut().for_each(|it| it.rounds_warming -= it.rounds_warming.min(1));
        for order in self.map.split_orders().to_vec() {
            let parent = &mut self.controllers[usize::from(order.parent.0)];
            parent.rounds_split += 1;
            if parent.rounds_split == SPLIT_ROUNDS {
                let (keys, work) = (self.map.range(order.parent), parent.work);
                let at = Key(keys.first.0.midpoint(keys.last.0));
                let split = Split { parent: order.parent, child: order.child, at };
                self.map.take(Step::ConfirmSplit(split)).unwrap();
                (parent.work, parent.rounds_split) =
                    (work * self.random.random_range(0.45..0.55), 0);
                let (work, rounds_warming) = (work - parent.work, WARMING_ROUNDS);
                self.controllers[usize::from(order.child.0)] =
                    Controller { work, rounds_warming, ..Controller::default() };
            }
        }
        let moving = self.map.controllers().filter(|&it| self.map.replicas(it).is_moving());
        let moving = Vec::from_iter(moving.map(|it| (it, self.leader(it))));
        let mut sending = BTreeMap::<NodeId, f64>::new();
        for &(id, sender) in &moving {
            let is_sent = self.controller(id).bytes_copied < COPY_BYTES;
            *sending.entry(sender).or_default() += f64::from(is_sent);
        }
        for (id, sender) in moving {
            let (replicas, controller) =
                (*self.map.replicas(id), &mut self.controllers[usize::from(id.0)]);
            if controller.bytes_copied < COPY_BYTES {
                controller.bytes_copied += self.pace / sending[&sender];
            } else {
                controller.rounds_copied += 1;
            }
            if controller.rounds_copied == WARMING_ROUNDS || replicas.wanted == replicas.serving {
                (controller.bytes_copied, controller.rounds_copied) = (0.0, 0);
                self.map.take(Step::Confirm { group: id.into(), epoch: replicas.epoch }).unwrap();
                self.tally.changes_of_lead += u32::from(self.leader(id) != sender);
            }
        }
    }

    fn obey(&mut self, action: Action) {
        let step = match action {
            Action::Split { parent, leader } => {
                let group = ControllerId(self.controllers.len() as u16).into();
                self.tally.splits += 1;
                self.controllers.push(Controller::default());
                self.map.take(self.map.split_step(parent, None)).unwrap();
                Step::Prefer { group, leader }
            }
            Action::Place(step @ Step::Prefer { .. }) => {
                self.tally.changes_of_lead += 1;
                step
            }
            Action::Place(step) => {
                self.tally.copies += 1;
                step
            }
            Action::Retire(node) => panic!("{node:?} is retired"),
        };
        self.map.take(step).unwrap();
    }
}

/// What the balancer did during the loading, the first two minutes of trades, and the next ten. Then the
/// most replicas that a node had.
type Life = ([Tally; 3], usize);

fn life(seed: u64, pace: f64) -> Life {
    let mut cluster = Cluster::new(seed, pace);
    let loading = cluster.load_objects();
    cluster.begin_trading();
    let (first, most) = (cluster.run(120), cluster.most_replicas());
    ([loading, first, cluster.run(600)], most.max(cluster.most_replicas()))
}

fn lives(pace: f64) -> Vec<Life> {
    std::thread::scope(|scope| {
        let some = |first| (first..SEEDS).step_by(4).map(move |seed| life(seed, pace));
        let threads = [0, 1, 2, 3].map(|first| scope.spawn(move || Vec::from_iter(some(first))));
        threads.into_iter().flat_map(|it| it.join().unwrap()).collect()
    })
}

#[test]
fn a_light_loading_moves_nothing_whichever_machines_are_short_of_cores() {
    for seed in 0..4 {
        let Tally { splits, copies, changes_of_lead, .. } = Cluster::new(seed, PACE).load_objects();
        assert_eq!([splits, copies, changes_of_lead], [0; 3], "seed {seed}");
    }
}

#[test]
fn the_largest_firm_is_soon_spread_and_then_the_balancer_all_but_rests() {
    for seed in 0..4 {
        let ([_, first, later], most_replicas) = life(seed, PACE);
        assert!(first.late_until <= 45 && later.late_until == 0, "{first:?}, and then {later:?}");
        assert!(later.splits + later.copies + later.changes_of_lead <= 12, "{later:?}");
        assert!(most_replicas <= 6, "a node has {most_replicas} replicas");
    }
}

#[test]
fn the_largest_firm_is_in_four_parts_with_three_leaders_within_twelve_rounds() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed, PACE);
        cluster.run(10);
        let whole = cluster.map.range(ControllerId(0));
        cluster.hosts.iter_mut().for_each(|it| it.rounds_left = 0);
        cluster.has_spells = false;
        cluster.begin_trading();
        let changes_of_lead = cluster.run(12).changes_of_lead;
        let parts = cluster.map.controllers().filter(|&it| whole.includes(cluster.map.range(it)));
        let leaders = Vec::from_iter(parts.map(|it| cluster.leader(it)));
        assert_eq!((leaders.len(), BTreeSet::from_iter(&leaders).len()), (4, 3), "seed {seed}");
        assert_eq!(changes_of_lead, 0);
    }
}

#[test]
#[ignore = "it only prints"]
fn figures() {
    for pace in [24e6, PACE] {
        let lives = lives(pace);
        let spread = |figure: &dyn Fn(&Life) -> u32| {
            let mut all = Vec::from_iter(lives.iter().map(figure));
            all.sort_unstable();
            format!("{} ({})", all[all.len() / 2], all[all.len() - 1])
        };
        println!("At {} MB a second, the median (and the most) of {SEEDS} seeds:", pace / 1e6);
        println!("  late until {}", spread(&|(it, _)| it[1].late_until.max(it[2].late_until)));
        println!("  most replicas on a node {}", spread(&|&(_, most)| most as u32));
        for (phase, name) in ["loading", "two minutes", "ten more"].into_iter().enumerate() {
            let splits = spread(&|(it, _)| it[phase].splits);
            let copies = spread(&|(it, _)| it[phase].copies);
            let leads = spread(&|(it, _)| it[phase].changes_of_lead);
            println!("  {name}: splits {splits}, copies {copies}, changes of lead {leads}");
        }
    }
}
