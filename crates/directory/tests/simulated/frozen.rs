//! A machine is paused together with its clock. Its own upper bound is wrong for a while, which
//! the gateway must allow for. Nobody else's may be.

use std::time::Duration;

use hopwire_clock::LEASE;

use crate::world::{Network, World, millis, seconds};

/// Shorter than a poll can prove over a long link, and longer.
const PAUSES_MS: [u64; 5] = [20, 55, 200, 3_000, 20_000];

/// `scenario` is given one of the witnesses, and the length of a pause.
fn play(scenario: fn(&mut World, usize, Duration)) {
    for (seed, pause) in (0..12).flat_map(|seed| PAUSES_MS.map(|pause| (seed, millis(pause)))) {
        let delay = millis([1, 30][seed as usize % 2]);
        let mut world = World::new(seed, Network { delay, ..Network::default() });
        world.run_for(seconds(10) + millis(seed * 37));
        scenario(&mut world, seed as usize % 3, pause);
        world.run_for(pause + seconds(15));
        let wait = world.run_for(seconds(2));
        assert!(wait < 2 * delay + millis(1), "seed {seed}, {pause:?}: the wait is {wait:?}");
    }
}

#[test]
fn a_node_that_stood_still_is_right_again_within_a_lease() {
    play(|world, witness, pause| world.freeze(3 + witness, pause));
}

#[test]
fn witnesses_that_stand_still_fifteen_seconds_apart_mislead_nobody() {
    play(|world, witness, pause| {
        world.freeze(witness, pause);
        world.run_for(pause + seconds(15));
        world.freeze((witness + 1) % 3, pause);
    });
}

#[test]
fn a_restarting_witness_does_not_follow_one_that_stood_still() {
    play(|world, witness, pause| {
        let other = (witness + 1) % 3;
        world.kill(other);
        world.run_for(seconds(20));
        world.restart(other);
        world.run_for(LEASE.saturating_sub(pause).max(seconds(1)));
        world.freeze(witness, pause);
    });
}
