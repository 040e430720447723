//! The directory and cluster time, with no transactions. Whatever else a test here is about, the
//! world checks the clock's promise around every turn.

mod commands;
mod faults;
mod five;
mod frozen;
mod moves;
mod wait;
mod walls;

use std::ops::{Deref, DerefMut, Range};
use std::time::Duration;

use hopwire_clock::DRIFT_LIMIT_PPM;
use hopwire_consensus::Tuning;
use hopwire_model::{GroupId, NodeId, Time};
use hopwire_sim::Plan;
use hopwire_sim::world::{Cut, Death, Timekeeping, Weather, World};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::stage::{DIRECTORY as WITNESSES, FOR_GOOD, ms};

const HOUR_NANOS: i64 = 3_600_000_000_000;
const NODES: u16 = 9;

/// Two controllers, with each replica on a node of its own.
struct Cluster {
    world: World,
    seed: u64,
    random: ChaCha8Rng,
    /// One way, between regions.
    delay: Duration,
}

impl Cluster {
    /// The directory is on [`WITNESSES`].
    fn new(seed: u64, delay: Duration) -> Self {
        Self::with_replicas(3, seed, delay)
    }

    /// Just founded. Its clocks drift as far as they may, either way.
    fn with_replicas(count: usize, seed: u64, delay: Duration) -> Self {
        Self::planned(count, delay, Plan::ordinary(seed, 2))
    }

    fn planned(count: usize, delay: Duration, plan: Plan) -> Self {
        let seed = plan.seed;
        // A short log, so that a replica that was away is caught up from a checkpoint.
        let tuning = Tuning { checkpoint_every_bytes: 2_000, retain_bytes: 500, ..plan.tuning };
        let plan = Plan {
            tuning,
            has_small_directory: count == 3,
            // The limits here allow 50 µs for a hop itself, and the world takes 100.
            link_delay: delay.saturating_sub(Duration::from_micros(50)),
            wake_delay: Duration::ZERO,
            sync_delay: Duration::from_micros(1),
            is_traced: std::env::var_os("SIM_TRACE").is_some(),
            ..plan
        };
        let (world, random) = (World::new(plan), ChaCha8Rng::seed_from_u64(seed));
        let mut cluster = Self { world, seed, random, delay };
        cluster.timekeeping = Some(Timekeeping::default());
        for node in everyone() {
            let error_ns = cluster.random.random_range(0..60_000_000);
            cluster.set_wall_error(node, error_ns);
            cluster.change_drift(node);
        }
        cluster.run_for(Duration::ZERO);
        cluster
    }

    /// `mishap` is the chance of each of: being lost, being repeated, and being seconds late.
    fn set_weather(&mut self, jitter: Duration, mishap: f64) {
        let (loss, duplication, straggling) = (mishap, mishap, mishap);
        self.network.weather = Weather { jitter, loss, duplication, straggling, grudges: vec![] };
    }

    fn change_drift(&mut self, node: NodeId) {
        let drift_ppm = self.random.random_range(-1..=1) * DRIFT_LIMIT_PPM as i32;
        self.set_drift(node, drift_ppm);
    }

    fn step_walls(&mut self, nodes: impl IntoIterator<Item = NodeId>, error_ns: i64) {
        nodes.into_iter().for_each(|node| self.set_wall_error(node, error_ns));
    }

    fn kill(&mut self, node: NodeId) {
        self.crash(node, Death::PowerCut, 24 * FOR_GOOD);
    }

    fn restart(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        nodes.into_iter().for_each(|node| self.crash(node, Death::PowerCut, Duration::ZERO));
        self.run_for(Duration::ZERO);
    }

    /// With no detour either.
    fn cut_for_good(&mut self, senders: &[NodeId], receiver: NodeId) {
        let cut = Cut { until: self.now() + FOR_GOOD, holds_messages: false };
        self.sever(senders, &[receiver], cut);
    }

    /// The nodes that now hold the directory.
    fn witnesses(&self) -> Vec<NodeId> {
        self.placement().replicas(GroupId::Directory).hosted.nodes().collect()
    }

    /// The witness that this seed picks on.
    fn victim(&self) -> NodeId {
        let witnesses = self.witnesses();
        witnesses[self.seed as usize % witnesses.len()]
    }

    fn next_witness(&self, after: NodeId) -> NodeId {
        let witnesses = self.witnesses();
        witnesses.iter().copied().find(|&it| it > after).unwrap_or(witnesses[0])
    }

    fn is_ready(&self, node: NodeId) -> bool {
        self.status(node).is_some_and(|status| status.ready)
    }

    fn kept(&mut self) -> &mut Timekeeping {
        self.timekeeping.as_mut().unwrap()
    }

    fn highest_passed(&self) -> Time {
        self.timekeeping.as_ref().unwrap().highest_passed
    }

    /// How far cluster time is from a wall clock that is `ahead_ns` ahead of a correct one.
    fn error_from(&self, ahead_ns: i64) -> Duration {
        let expected = self.true_time().0.strict_add_signed(ahead_ns);
        Duration::from_nanos(self.highest_passed().0.abs_diff(expected))
    }

    fn error(&self) -> Duration {
        self.error_from(0)
    }

    fn tells_time(&self) -> bool {
        self.running().all(|node| self.time_bounds(node).is_some())
    }

    /// Returns the longest wait that a commit would have had anywhere, at any instant.
    fn run_for(&mut self, span: Duration) -> Duration {
        self.kept().longest_wait = Duration::ZERO;
        self.world.run_for(span);
        self.kept().longest_wait
    }

    #[track_caller]
    fn run_until(&mut self, limit: Duration, is_done: impl Fn(&Self) -> bool) {
        let end = self.now() + limit;
        while !is_done(self) {
            assert!(self.now() < end, "seed {}: still waiting after {limit:?}", self.seed);
            let next = self.next_event().min(end);
            self.world.run_until(next);
        }
    }
}

impl Deref for Cluster {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.world
    }
}

fn everyone() -> impl Iterator<Item = NodeId> {
    (0..NODES).map(NodeId)
}

fn seconds(count: u64) -> Duration {
    ms(1_000 * count)
}

/// Plays each of [`seeds`], a few at a time.
fn for_each_seed(play: impl Fn(u64) + Sync) {
    const THREADS: usize = 4;
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            let seeds = seeds().skip(first).step_by(THREADS);
            scope.spawn(|| seeds.for_each(&play));
        }
    });
}

/// `HOPWIRE_SEEDS` asks for a longer search.
fn seeds() -> Range<u64> {
    0..std::env::var("HOPWIRE_SEEDS").map_or(100, |count| count.parse().unwrap())
}
