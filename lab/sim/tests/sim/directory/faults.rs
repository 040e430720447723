//! Faults may stop the clock, but never make it wrong.

use std::time::Duration;

use hopwire_clock::LEASE;
use hopwire_sim::world::Backup;
use rand::seq::IndexedRandom;

use super::*;

pub fn rough_cluster(seed: u64) -> Cluster {
    rough_cluster_of(3, seed)
}

pub fn rough_cluster_of(replicas: usize, seed: u64) -> Cluster {
    let random = &mut ChaCha8Rng::seed_from_u64(!seed);
    let mut cluster =
        Cluster::with_replicas(replicas, seed, ms(*[0, 1, 30].choose(random).unwrap()));
    let jitter = ms(*[0, 2, 40].choose(random).unwrap());
    cluster.set_weather(jitter, *[0.0, 0.01, 0.1].choose(random).unwrap());
    cluster
}

/// Draws faults. Only one replica's disk ever lies: no log survives the loss of a majority.
pub struct Nemesis {
    liar: NodeId,
    old_disk: Backup,
}

impl Nemesis {
    pub fn new(cluster: &mut Cluster) -> Self {
        let liar = *cluster.witnesses().choose(&mut cluster.random).unwrap();
        Self { liar, old_disk: cluster.backup(liar) }
    }

    pub fn strike(&mut self, cluster: &mut Cluster) {
        let witnesses = cluster.witnesses();
        let among =
            if cluster.random.random_bool(0.7) { witnesses.clone() } else { everyone().collect() };
        let victim = among[usize::from(cluster.random.random_range(0..among.len() as u16))];
        match cluster.random.random_range(0..13) {
            0 => cluster.kill(victim),
            1 => cluster.restart([victim]),
            2 => cluster.restart(witnesses),
            3 => {
                let span = cluster.random.random_range(Duration::ZERO..seconds(10));
                cluster.pause(victim, span);
            }
            4 => {
                let is_empty = cluster.random.random();
                let disk = if is_empty { Backup::default() } else { self.old_disk.clone() };
                cluster.kill(self.liar);
                cluster.restore(self.liar, disk);
                cluster.restart([self.liar]);
            }
            5 => self.old_disk = cluster.backup(self.liar),
            6 => cluster.cut_for_good(&Vec::from_iter(everyone()), victim),
            7 => {
                let witness = *witnesses.choose(&mut cluster.random).unwrap();
                cluster.cut_for_good(&[victim], witness);
            }
            8 => {
                for witness in witnesses {
                    let error_ns = cluster.random.random_range(-5..=5) * HOUR_NANOS;
                    cluster.set_wall_error(witness, error_ns);
                }
            }
            9 => cluster.change_drift(victim),
            _ => mend(cluster),
        }
    }
}

/// Mends the links and starts what is down. The weather stays.
pub fn mend(cluster: &mut Cluster) {
    let weather = cluster.network.weather.clone();
    cluster.heal();
    cluster.network.weather = weather;
}

fn settled_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, ms(0));
    cluster.run_for(seconds(5));
    cluster
}

#[test]
fn no_fault_breaks_the_promise_and_time_comes_back_afterwards() {
    for_each_seed(|seed| {
        let mut cluster = rough_cluster(seed);
        let mut nemesis = Nemesis::new(&mut cluster);
        for _ in 0..40 {
            nemesis.strike(&mut cluster);
            let calm = cluster.random.random_range(Duration::ZERO..seconds(8));
            cluster.run_for(calm);
            let proofs = everyone().map(|node| cluster.contradictions(node));
            assert_eq!(proofs.sum::<u64>(), 0, "seed {seed}: a node's bounds were wrong");
        }
        cluster.heal();
        cluster.run_for(seconds(40));
        let wait = cluster.run_for(seconds(5));
        assert!(wait < 2 * cluster.delay + ms(1), "seed {seed}: the wait is {wait:?}");
        let silent = WITNESSES.into_iter().find(|&witness| !cluster.is_witnessing(witness));
        assert_eq!(silent, None, "seed {seed}: a witness stays silent");
    });
}

#[test]
fn a_replaced_witness_that_lives_on_misleads_nobody() {
    for seed in 0..20 {
        let mut cluster = settled_cluster(seed);
        // One node goes on hearing the old machine, and no other witness but the second.
        let (old, stray) = (WITNESSES[0], NodeId(3));
        let replacement = cluster.start_twin(old, true);
        for node in everyone().filter(|node| ![old, stray].contains(node)) {
            cluster.network.reroute(node, replacement);
        }
        cluster.cut_for_good(&[WITNESSES[2]], stray);
        cluster.run_until(2 * LEASE, |cluster| cluster.is_witnessing(replacement));
        assert!(!cluster.is_witnessing(old), "seed {seed}: two machines speak as one witness");
        cluster.run_for(LEASE);
    }
}

#[test]
fn time_outlives_the_majority_by_five_seconds_and_then_stops() {
    let mut cluster = settled_cluster(0);
    cluster.kill(WITNESSES[0]);
    cluster.kill(WITNESSES[1]);
    assert!(cluster.run_for(seconds(5)) < ms(10));
    cluster.run_for(LEASE - seconds(5));
    assert!(cluster.running().all(|node| cluster.time_bounds(node).is_none()));
}

#[test]
fn one_wall_clock_hours_off_does_not_set_the_time() {
    for seed in 0..24 {
        let mut cluster = Cluster::new(seed, ms(0));
        let error_ns = if seed % 2 == 0 { 3 * HOUR_NANOS } else { -3 * HOUR_NANOS };
        cluster.step_walls([cluster.victim()], error_ns);
        for _ in ["founded", "restarted"] {
            cluster.run_for(seconds(15));
            assert!(cluster.error() < ms(200), "seed {seed}: off by {:?}", cluster.error());
            cluster.restart(WITNESSES);
        }
    }
}

#[test]
fn stepping_every_wall_clock_changes_nothing_even_across_an_outage() {
    let mut cluster = settled_cluster(0);
    cluster.step_walls(everyone(), 7 * HOUR_NANOS);
    cluster.restart([WITNESSES[1]]);
    cluster.run_for(2 * LEASE);
    WITNESSES.into_iter().for_each(|witness| cluster.pause(witness, seconds(20)));
    cluster.run_for(seconds(25));
    assert!(cluster.tells_time() && cluster.error() < ms(200), "off by {:?}", cluster.error());
}

#[test]
fn time_does_not_go_back_with_the_wall_clocks_when_everything_restarts() {
    let mut cluster = settled_cluster(0);
    cluster.step_walls(everyone(), -5 * HOUR_NANOS);
    cluster.restart(everyone());
    cluster.run_until(2 * LEASE, Cluster::tells_time);
}

/// A node that hears it and one other takes its time for an upper bound, and gives that time to a
/// transaction. Unless the cluster's time follows, that transaction's controller waits for hours.
#[test]
fn time_follows_a_witness_that_started_hours_ahead_and_died_at_once() {
    let mut cluster = settled_cluster(0);
    let [first, second, third] = WITNESSES;
    // It takes all three wall clocks, so this goes on reporting the third's while that is paused.
    let reporter = cluster.start_twin(third, false);
    cluster.step_walls([first, second, reporter], 7 * HOUR_NANOS);
    cluster.restart([first, second]);
    cluster.run_for(seconds(1));
    cluster.pause(third, ms(6_500));
    cluster.run_until(LEASE, |it| it.is_witnessing(first) || it.is_witnessing(second));
    let ahead = if cluster.is_witnessing(first) { first } else { second };
    cluster.restart([first, second]);
    cluster.run_for(seconds(2));
    cluster.kill(ahead);
    cluster.kill(reporter);
    cluster.step_walls(everyone(), 0);
    cluster.run_for(3 * LEASE);
    assert!(cluster.tells_time() && cluster.error() > seconds(6 * 3_600), "{:?}", cluster.error());
}
