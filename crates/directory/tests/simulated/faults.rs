//! Faults may stop the clock, but never make it wrong.

use std::time::Duration;

use hopwire_clock::LEASE;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::disk::Disk;
use crate::machine::Machine;
use crate::world::{HOUR_NANOS, Network, World, millis, seconds};

const WITNESSES: [usize; 3] = [0, 1, 2];

/// `HOPWIRE_SEEDS` asks for a longer search.
pub fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("HOPWIRE_SEEDS").map_or(100, |count| count.parse().unwrap())
}

pub fn rough_world(seed: u64) -> World {
    let mut world = World::new(seed, Network::default());
    world.network = Network {
        delay: millis(*[0, 1, 30].choose(&mut world.random).unwrap()),
        jitter: millis(*[0, 2, 40].choose(&mut world.random).unwrap()),
        mishap: *[0.0, 0.01, 0.1].choose(&mut world.random).unwrap(),
    };
    world
}

/// Draws faults. Only one replica's disk ever lies: no log survives the loss of a majority.
pub struct Nemesis {
    liar: usize,
    old_disk: Disk,
}

impl Nemesis {
    pub fn new(world: &mut World) -> Self {
        Self { liar: world.random.random_range(0..3), old_disk: Disk::founding() }
    }

    pub fn strike(&mut self, world: &mut World) {
        let machines = world.machines.len();
        let among = if world.random.random_bool(0.7) { WITNESSES.len() } else { machines };
        let victim = world.random.random_range(0..among);
        match world.random.random_range(0..13) {
            0 => world.kill(victim),
            1 => world.restart(victim),
            2 => WITNESSES.into_iter().for_each(|witness| world.restart(witness)),
            3 => {
                let pause = world.random.random_range(0..10_000_000_000);
                world.machines[victim].paused_until = world.real + pause;
            }
            4 => {
                let disk = [Disk::default(), self.old_disk.clone()];
                world.machines[self.liar].disk = disk.choose(&mut world.random).unwrap().clone();
                world.restart(self.liar);
            }
            5 => self.old_disk = world.machines[self.liar].disk.clone(),
            6 => world.cuts.extend((0..machines).map(|other| (other, victim))),
            7 => drop(world.cuts.insert((victim, world.random.random_range(0..3)))),
            8 => {
                for witness in WITNESSES {
                    let error = world.random.random_range(-5..=5) * HOUR_NANOS;
                    world.machines[witness].wall_error_nanos = error;
                }
            }
            9 => world.change_drift(victim),
            _ => heal(world),
        }
    }
}

pub fn heal(world: &mut World) {
    world.cuts.clear();
    for machine in 0..world.machines.len() {
        if world.machines[machine].process.is_none() {
            world.restart(machine);
        }
    }
}

fn all_witness(world: &World) -> bool {
    WITNESSES.into_iter().all(|witness| world.is_witnessing(witness))
}

fn settled_world(seed: u64) -> World {
    let mut world = World::new(seed, Network::default());
    world.run_for(seconds(5));
    world
}

#[test]
fn no_fault_breaks_the_promise_and_time_comes_back_afterwards() {
    for seed in seeds() {
        let mut world = rough_world(seed);
        let mut nemesis = Nemesis::new(&mut world);
        for _ in 0..40 {
            nemesis.strike(&mut world);
            let calm = world.random.random_range(Duration::ZERO..seconds(8));
            world.run_for(calm);
            let proofs = world.running().map(|(node, _)| node.clock().contradictions());
            assert_eq!(proofs.sum::<u64>(), 0, "seed {seed}: a node's bounds were wrong");
        }
        heal(&mut world);
        world.network = Network { delay: world.network.delay, ..Network::default() };
        world.run_for(seconds(40));
        let wait = world.run_for(seconds(5));
        assert!(wait < 2 * world.network.delay + millis(1), "seed {seed}: the wait is {wait:?}");
        assert!(all_witness(&world), "seed {seed}: a witness stays silent");
    }
}

#[test]
fn a_replaced_witness_that_lives_on_misleads_nobody() {
    for seed in 0..20 {
        let mut world = settled_world(seed);
        // One node goes on hearing the old machine, and no other witness but the second.
        let (replacement, stray) = (world.machines.len(), 3);
        world.machines.push(Machine::new(world.machines[0].seat, Disk::default()));
        world.routes.push(world.routes[1].clone());
        world.restart(replacement);
        for machine in (1..=replacement).filter(|&machine| machine != stray) {
            world.routes[machine][0] = replacement;
        }
        world.cuts.insert((2, stray));
        world.run_until(2 * LEASE, |world| world.is_witnessing(replacement));
        assert!(!world.is_witnessing(0), "seed {seed}: two machines speak from one seat");
        world.run_for(LEASE);
    }
}

#[test]
fn time_outlives_the_majority_by_five_seconds_and_then_stops() {
    let mut world = settled_world(0);
    world.kill(0);
    world.kill(1);
    assert!(world.run_for(seconds(5)) < millis(10));
    world.run_for(LEASE - seconds(5));
    assert!(world.running().all(|(node, now)| node.clock().upper(now).is_none()));
    assert!(world.running().all(|(node, now)| node.clock().passed(now).is_none()));
}

#[test]
fn one_wall_clock_hours_off_does_not_set_the_time() {
    for seed in 0..24 {
        let mut world = World::new(seed, Network::default());
        let error = if seed % 2 == 0 { 3 * HOUR_NANOS } else { -3 * HOUR_NANOS };
        world.machines[seed as usize % 3].wall_error_nanos = error;
        for _ in ["founded", "restarted"] {
            world.run_for(seconds(15));
            assert!(world.error() < millis(200), "seed {seed}: off by {:?}", world.error());
            WITNESSES.into_iter().for_each(|witness| world.restart(witness));
        }
    }
}

#[test]
fn stepping_every_wall_clock_changes_nothing_even_across_an_outage() {
    let mut world = settled_world(0);
    world.machines.iter_mut().for_each(|machine| machine.wall_error_nanos = 7 * HOUR_NANOS);
    world.restart(1);
    world.run_for(2 * LEASE);
    for witness in WITNESSES {
        world.machines[witness].paused_until = world.real + 20_000_000_000;
    }
    world.run_for(seconds(25));
    assert!(world.tells_time() && world.error() < millis(200), "off by {:?}", world.error());
}

#[test]
fn time_does_not_go_back_with_the_wall_clocks_when_everything_restarts() {
    let mut world = settled_world(0);
    for machine in 0..world.machines.len() {
        world.machines[machine].wall_error_nanos = -5 * HOUR_NANOS;
        world.restart(machine);
    }
    world.run_until(2 * LEASE, World::tells_time);
}

/// A node that hears it and one other takes its time for an upper bound, and gives that time to a
/// transaction. Unless the cluster's time follows, that transaction's controller waits for hours.
#[test]
fn time_follows_a_witness_that_started_hours_ahead_and_died_at_once() {
    let mut world = settled_world(0);
    // It takes all three wall clocks, so this goes on reporting the third's while that is paused.
    let reporter = world.machines.len();
    world.machines.push(Machine::new(world.machines[2].seat, Disk::default()));
    world.routes.push(world.routes[2].clone());
    world.restart(reporter);
    world.machines[reporter].process.as_mut().unwrap().directory = None;
    world.machines[reporter].wall_error_nanos = 7 * HOUR_NANOS;
    for witness in [0, 1] {
        world.machines[witness].wall_error_nanos = 7 * HOUR_NANOS;
        world.restart(witness);
    }
    world.run_for(seconds(1));
    world.machines[2].paused_until = world.real + 6_500_000_000;
    world.run_until(LEASE, |world| world.is_witnessing(0) || world.is_witnessing(1));
    let ahead = if world.is_witnessing(0) { 0 } else { 1 };
    [0, 1].into_iter().for_each(|witness| world.restart(witness));
    world.run_for(seconds(2));
    world.kill(ahead);
    world.kill(reporter);
    world.machines.iter_mut().for_each(|machine| machine.wall_error_nanos = 0);
    world.run_for(3 * LEASE);
    assert!(world.tells_time() && world.error() > seconds(6 * 3_600), "{:?}", world.error());
}
