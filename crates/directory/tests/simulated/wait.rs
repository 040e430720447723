//! The gap between `upper` and `passed` is the wait that every commit pays. These tests hold it to
//! one round trip, at every instant and on every node. With `--nocapture` they print the worst.

use std::time::Duration;

use hopwire_clock::LEASE;

use crate::world::{Network, World, millis, seconds};

const fn network(delay_millis: u64, jitter_micros: u64) -> Network {
    let (delay, jitter) =
        (Duration::from_millis(delay_millis), Duration::from_micros(jitter_micros));
    Network { delay, jitter, mishap: 0.0 }
}

/// `scenario` returns the longest wait it saw, which may exceed a far round trip by `allowance`.
fn hold_to(
    name: &str,
    allowance: Duration,
    networks: &[Network],
    scenario: fn(&mut World) -> Duration,
) {
    for &network in networks {
        let waits = (0..24).map(|seed| (scenario(&mut World::new(seed, network)), seed));
        let (wait, seed) = waits.max().unwrap();
        println!("{name}, {:?} + {:?}: {wait:?}", network.delay, network.jitter);
        assert!(wait < 2 * network.delay + allowance, "seed {seed}: {wait:?} on {network:?}");
    }
}

const QUIET: [Network; 2] = [network(0, 50), network(30, 50)];

fn victim(world: &World) -> usize {
    world.seed as usize % 3
}

#[test]
fn a_new_cluster_tells_time_within_a_second_of_its_first_election() {
    for (seed, network) in (0..48).zip(QUIET.into_iter().cycle()) {
        let mut world = World::new(seed, network);
        world.run_until(seconds(5), |world| {
            let dir_a = &world.machines[0];
            let directory = dir_a.process.as_ref().and_then(|process| process.directory.as_ref());
            directory.unwrap().group().leader(dir_a.now(world.real)).is_some()
        });
        world.run_until(seconds(1), World::tells_time);
    }
}

#[test]
fn the_wait_is_one_round_trip_from_the_first_reading_on() {
    hold_to("founded", millis(1), &QUIET, |world| {
        world.run_until(seconds(5), World::tells_time);
        world.run_for(seconds(30))
    });
}

#[test]
fn losing_a_witness_or_the_leader_neither_stalls_time_nor_lengthens_the_wait() {
    hold_to("one dead", millis(1), &QUIET, |world| {
        world.run_for(seconds(5));
        world.kill(victim(world));
        world.run_for(seconds(30))
    });
}

#[test]
fn a_restarted_witness_is_in_step_as_soon_as_it_speaks() {
    hold_to("one restarted, then another dead", millis(1), &QUIET, |world| {
        let victim = victim(world);
        world.run_for(seconds(5));
        world.restart(victim);
        world.run_until(LEASE + seconds(3), |world| world.is_witnessing(victim));
        world.kill((victim + 1) % 3);
        world.run_for(seconds(15))
    });
}

#[test]
fn a_restarted_cluster_is_in_step_as_soon_as_it_tells_time() {
    hold_to("all restarted", millis(1), &QUIET, |world| {
        world.run_for(seconds(5));
        (0..world.machines.len()).for_each(|machine| world.restart(machine));
        world.run_until(LEASE + seconds(4), World::tells_time);
        world.run_for(seconds(15))
    });
}

#[test]
fn jitter_is_filtered_out() {
    // Unfiltered, the worst would be 10 ms over.
    hold_to("jitter", millis(7), &[network(30, 5_000)], |world| {
        world.run_for(seconds(10));
        world.run_for(seconds(20))
    });
}

#[test]
fn a_witness_that_is_far_off_sets_itself_afresh() {
    hold_to("a second off, then another dead", millis(1), &QUIET, |world| {
        let victim = victim(world);
        world.run_for(seconds(5));
        // Only a clock that breaks the drift limit gets so far off, and the promise with it.
        let drift_ppm = if world.seed % 2 == 0 { 500_000 } else { -500_000 };
        world.machines[victim].set_drift(drift_ppm, world.real);
        world.is_drift_limited = false;
        world.run_for(seconds(2));
        world.change_drift(victim);
        world.run_for(2 * LEASE);
        world.is_drift_limited = true;
        world.kill((victim + 1) % 3);
        world.run_for(seconds(15))
    });
}
