//! What a seed decides before it starts.
//!
//! Each seed enables only some kinds of fault (swarm testing, after Groce and others). With all of
//! them always on, the drastic ones would keep the cluster from the states that subtle ones need.

use std::time::Duration;

use hopwire_balancer::Rules;
use hopwire_check::{DatedIds, Programs, Shape};
use hopwire_consensus::Tuning;
use hopwire_model::{Layout, NodeId, Placement};
use hopwire_node::{Limits, Timing, Tolerance};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::chance::{Chance, ms, us};
use crate::cluster::Cluster;
use crate::disk::StoragePlan;
use crate::faults::Fault;
use crate::knobs::SMALL_LANE;
use crate::trials::Trial;

/// A balancer that sees no load, and gives nobody up.
const IMPASSIVE: Rules = Rules {
    round: Duration::from_secs(1),
    replace_after: Duration::MAX,
    idle_work: 1 << 40,
    ..EAGER
};
/// One that gives a node up within an ordinary outage, and minds a trickle of load.
const EAGER: Rules = Rules {
    round: Duration::from_millis(150),
    replace_after: Duration::from_millis(900),
    idle_work: 2_000,
    // A simulated turn takes no time by its node's clock.
    near_limit: 0.0,
};
/// A simulated processor is seldom full. These nodes take any wait for overload, so that they
/// refuse work in the middle of the faults.
const TOUCHY: Tolerance = Tolerance { lag: Duration::from_millis(8), trickle: 0.2 };
/// Several times what the longest seeds take. A batch says how many that was.
const STEPS_MAX: u64 = 100_000_000;

#[derive(Clone, Debug)]
pub struct Plan {
    pub seed: u64,
    pub cluster: Cluster,
    /// Three replicas, where there is room for five.
    pub has_small_directory: bool,
    pub founding_protocol: u32,
    /// On each node.
    pub gateways: u8,
    pub threads: usize,
    pub tuning: Tuning,
    pub timing: Timing,
    pub has_drawn_timing: bool,
    /// Set unless a test clears it, since most runs have no operator to open a cluster.
    pub trusts_wall_clocks: bool,
    /// Every other node has the usual timing, as in the middle of a change to it.
    pub has_mixed_timing: bool,
    pub limits: Limits,
    pub log_memory_bytes: u64,
    /// One way, between regions.
    pub link_delay: Duration,
    pub sync_delay: Duration,
    /// The longest that an idle node takes to wake. The longer, the larger the batches.
    pub wake_delay: Duration,
    /// The longest that a turn keeps its thread, besides what its programs burn.
    pub turn_cost: Duration,
    /// What each step of a transaction adds to its turn. Without it, batching absorbs any load.
    pub output_cost: Duration,
    /// The share of turns that go to any waiting task, and not to the first.
    pub overtaking: f64,
    pub chunk_bytes: usize,
    pub storage: StoragePlan,
    pub tolerance: Tolerance,
    pub balancing: Rules,
    pub cells: Shape,
    /// The most calls that clients make at about the same time.
    pub burst: u32,
    /// Whether the storm begins with a flood of calls to one node.
    pub has_stampede: bool,
    /// Roughly how many calls the storm lasts.
    pub calls: u32,
    pub timeouts_ms: &'static [u64],
    pub faults: Vec<Fault>,
    /// The scales of the lull between two faults.
    pub lulls_ms: &'static [u64],
    /// After how many calls the probe's second version is deployed, if the storm lasts so long.
    pub upgrade_after_calls: usize,
    /// Whether the clients are a member, and versions are deployed that take other requests.
    pub has_editions: bool,
    /// Whether tokens are issued and revoked.
    pub has_tokens: bool,
    /// Whether replicas are ordered from node to node.
    pub has_moves: bool,
    /// Whether an operator switches leases off and on.
    pub switches_leases: bool,
    /// That a split is ordered before a burst.
    pub split_chance: f64,
    /// After the storm, one fault goes on for this long under load.
    pub lasting_fault: Option<Duration>,
    pub trials: Vec<Trial>,
    /// A run that takes more fails. A limit in real time would fail by the load of the machine.
    pub steps_max: u64,
    pub is_traced: bool,
}

impl Plan {
    pub fn draw(seed: u64) -> Self {
        let mut plan = Self::draw_any(seed)
            .with_knobs_turned()
            .with_rare_events()
            .with_moves()
            .with_leases_drawn()
            .with_splits();
        if matches!(seed % 7, 3 | 6) {
            plan.faults.extend([Fault::Rot, Fault::LogGap]);
            if seed % 21 != 6 {
                // Rot goes unnoticed beneath a cache, and in what is not yet sealed.
                (plan.storage.memory_bytes, plan.storage.segment_bytes) = (0, 2 << 10);
            }
        }
        if matches!(seed % 19, 6..10) {
            plan.faults.extend([Fault::LoneEnd; 2]);
        }
        if seed % 24 == 11 {
            plan.faults.extend([Fault::SlowHops; 3]);
        }
        if matches!(seed % 11, 1 | 3 | 8) {
            plan.faults.extend([Fault::BrokenLinks; 2]);
        }
        // Most of these have nodes that are touchy enough to step aside under the storm's light load.
        if matches!(seed % 30, 4 | 13 | 14 | 24) {
            plan.faults.extend([Fault::SlowMachines, Fault::SlowMachines, Fault::Overload]);
            plan.output_cost = us(10);
        }
        if seed % 40 == 9 {
            // Witnesses agree to within a far trip only if that takes some time.
            plan.redraw_cluster(plan.cluster.controllers, 3);
            plan.link_delay = plan.link_delay.max(ms(1));
            plan.faults = vec![Fault::FreezeWitness, Fault::Drift, Fault::Relocation];
            plan.lasting_fault = None;
        } else if seed % 4 == 1 {
            plan.faults.push(Fault::Freeze);
        }
        let plan = plan.with_trials_drawn();
        match seed % 10 {
            7 if matches!(seed % 60, 7 | 17 | 47) => plan.tangled().flooded(),
            7 => plan.tangled(),
            0 | 2 | 4 | 6 | 8 => plan.with_programs(Programs::draw(seed)).perhaps_with_dated_ids(),
            _ => plan,
        }
    }

    fn perhaps_with_dated_ids(self) -> Self {
        let random = &mut self.random(Stream::DatedIds);
        let (window, share) = (ms(random.pick(&[1_000, 2_000, 4_000])), random.pick(&[0.2, 0.6]));
        if random.random_bool(0.4) { self.with_dated_ids(window, share) } else { self }
    }

    /// The window is for letters too.
    pub fn with_dated_ids(mut self, window: Duration, share: f64) -> Self {
        self.timing.dated_id_window = window;
        self.cells.dated_ids = Some(DatedIds { window_ms: window.as_millis() as i64, share });
        self
    }

    /// Most of these keep the cluster from other work for long, so few seeds have them.
    fn with_rare_events(mut self) -> Self {
        let random = &mut self.random(Stream::Events);
        self.has_editions = random.random_bool(0.25);
        if self.has_editions {
            // The directory's checkpoint holds every version, and must travel faster than its log.
            self.chunk_bytes *= 16;
        }
        self.has_tokens = random.random_bool(0.4);
        self.lasting_fault = random.random_bool(0.05).then(|| random.span(&[120_000, 240_000]));
        if self.lasting_fault.is_some() {
            // Tables may grow up to this limit, and its load is too light to reach the usual one.
            self.limits.votes_without_time = 4;
        }
        self.faults.extend(random.random_bool(0.15).then_some(Fault::ColdStart));
        self.faults.extend(random.random_bool(0.3).then_some(Fault::FalseHints));
        self
    }

    /// Few outages last for the usual 5 s, so half the seeds demote sooner.
    fn with_moves(mut self) -> Self {
        let random = &mut self.random(Stream::Membership);
        self.has_moves = random.random_bool(0.4);
        self.tuning.demote_after = random.pick(&[ms(800), self.tuning.demote_after]);
        self.balancing = random.pick(&[IMPASSIVE, IMPASSIVE, EAGER]);
        self.has_small_directory = random.random_bool(0.15);
        self
    }

    fn with_splits(mut self) -> Self {
        let random = &mut self.random(Stream::Splits);
        self.split_chance = random.pick(&[0.0, 0.0, 0.1, 0.3, 1.0]);
        self.timing.split_bar = ms(random.pick(&[1, 20, 300, 300]));
        self.timing.split_rest = ms(random.pick(&[10, 1_000]));
        self.timing.await_parent_for = ms(random.pick(&[0, 3_000]));
        self
    }

    pub fn with_programs(self, programs: Programs) -> Self {
        Self { cells: Shape { programs: Some(programs), ..self.cells }, ..self }
    }

    /// Batches grow long, and fall with much behind them, only in a rush of tangles.
    fn tangled(mut self) -> Self {
        self.redraw_cluster(self.cluster.controllers.max(3), self.cluster.regions);
        let cells = Shape { hot: 3, cold: 30, list_length: 100, tangled: true, ..self.cells };
        Self { cells, burst: 40, ..self }
    }

    /// A lane then sheds so much that gateways hold back.
    fn flooded(mut self) -> Self {
        self.limits.lane.capacity = SMALL_LANE;
        Self { burst: 150, has_stampede: true, ..self }
    }

    fn redraw_cluster(&mut self, controllers: u16, regions: u8) {
        self.cluster = Cluster::draw(controllers, regions, &mut self.random(Stream::Cluster));
    }

    fn draw_any(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let share_of_faults = random.pick(&[0.15, 0.3, 0.6]);
        let controllers = random.pick(&[1, 2, 2, 3, 3, 3, 4, 5]);
        let regions = random.pick(&[1, 2, 3, 3, 3, 4]);
        Self {
            seed,
            cluster: Cluster::draw(controllers, regions, &mut random),
            has_small_directory: false,
            founding_protocol: hopwire_protocol::VERSION,
            gateways: random.pick(&[1, 2, 4]),
            threads: random.pick(&[1, 2, 4]),
            tuning: draw_tuning(&mut random),
            timing: Timing::default(),
            has_drawn_timing: false,
            trusts_wall_clocks: true,
            has_mixed_timing: false,
            limits: Limits::default(),
            link_delay: ms(random.pick(&[0, 1, 5, 15, 30, 30])),
            sync_delay: us(random.pick(&[50, 1_000, 5_000, 20_000])),
            wake_delay: us(random.pick(&[0, 100, 2_000])),
            turn_cost: us(random.pick(&[0, 20, 300])),
            output_cost: Duration::ZERO,
            overtaking: random.pick(&[0.0, 0.1, 1.0]),
            chunk_bytes: random.pick(&[1 << 9, 1 << 12, 1 << 20]),
            log_memory_bytes: 256 << 20,
            tolerance: if seed % 5 == 4 { TOUCHY } else { Tolerance::default() },
            balancing: IMPASSIVE,
            cells: Shape {
                hot: random.pick(&[1, 2, 4, 10]),
                escrows: random.pick(&[1, 2, 4]),
                cold: random.pick(&[4, 12, 30]),
                list_length: random.pick(&[4, 16]),
                letters: !seed.is_multiple_of(3),
                ..Shape::default()
            },
            burst: random.pick(&[3, 10, 10, 30]),
            has_stampede: false,
            calls: random.pick(&[300, 500]),
            timeouts_ms: random.pick(&[&[5_000][..], &[20_000], &[50, 150, 1_000, 5_000, 20_000]]),
            faults: Fault::ALL
                .into_iter()
                .filter(|_| random.random_bool(share_of_faults))
                .collect(),
            lulls_ms: random.pick(&[&[30, 200, 1_000][..], &[200, 1_000, 2_000], &[5, 50, 2_500]]),
            upgrade_after_calls: random.random_range(0..600),
            storage: StoragePlan::draw(&mut random),
            has_editions: false,
            has_tokens: false,
            has_moves: false,
            switches_leases: false,
            split_chance: 0.0,
            lasting_fault: None,
            trials: Vec::new(),
            steps_max: STEPS_MAX,
            is_traced: false,
        }
    }

    /// For a scripted scenario: the defaults, and a node for each replica so that faults can be aimed.
    pub fn ordinary(seed: u64, controllers: u16) -> Self {
        Self {
            cluster: Cluster::apart(controllers, Layout::Spread),
            has_small_directory: true,
            gateways: 1,
            threads: 4,
            tuning: Tuning::default(),
            link_delay: ms(30),
            sync_delay: ms(1),
            wake_delay: us(100),
            turn_cost: Duration::ZERO,
            overtaking: 0.0,
            chunk_bytes: 1 << 20,
            storage: StoragePlan::default(),
            tolerance: Tolerance::default(),
            balancing: IMPASSIVE,
            faults: Vec::new(),
            ..Self::draw_any(seed)
        }
    }

    /// For a scenario with a node for each replica. The directory's other two get the last nodes.
    pub fn with_a_directory_of_five(mut self) -> Self {
        self.cluster.nodes += 2;
        Self { has_small_directory: false, ..self }
    }

    /// The map that the cluster is founded with.
    pub(crate) fn placement(&self) -> Placement {
        self.cluster.placement().with_small_directory(self.has_small_directory)
    }

    pub(crate) fn timing_of(&self, node: NodeId) -> Timing {
        let Timing { vote_cutoff, receipt_retention, dated_id_window, .. } = self.timing;
        let timing = match self.has_mixed_timing && node.0 % 2 == 1 {
            true => Timing { vote_cutoff, receipt_retention, dated_id_window, ..Timing::default() },
            false => self.timing,
        };
        Timing { trusts_wall_clocks: self.trusts_wall_clocks, ..timing }
    }

    /// Each user of chance has its own stream, so that a change to one disturbs the others less.
    pub(crate) fn random(&self, stream: Stream) -> ChaCha8Rng {
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        random.set_stream(stream as u64);
        random
    }
}

pub(crate) enum Stream {
    World = 1,
    Clients,
    Faults,
    Pace,
    Priorities,
    Knobs,
    Events,
    Deployments,
    Cluster,
    Archive,
    Moves,
    Membership,
    Leases,
    Switches,
    Splits,
    DatedIds = 25,
    Progress,
}

/// Tiny limits force the paths that a real cluster takes once an hour.
fn draw_tuning(random: &mut impl Rng) -> Tuning {
    let checkpoint_every_bytes = random.pick(&[500, 5_000, 1 << 24]);
    let (retain_bytes, retain_more_bytes) =
        random.pick(&[(0, 1 << 26), (5_000, 0), (1 << 26, 1 << 26)]);
    Tuning {
        checkpoint_every_bytes,
        retain_bytes,
        retain_more_bytes,
        append_bytes: random.pick(&[1, 2_000, 1 << 18, 1 << 18]),
        handover_after: ms(random.pick(&[300, 3_000])),
        snapshot_patience: ms(random.pick(&[150, 700, 2_000])),
        // The default would outlast the time that healing allows the preferred leader.
        disk_probation: ms(2_000),
        ..Tuning::default()
    }
}
