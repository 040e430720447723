//! Cluster time keeps near the wall clocks when most agree, and is not carried off by a few.

use std::time::Duration;

use hopwire_clock::DRIFT_LIMIT_PPM;
use hopwire_directory::{Command, WallOffset};
use hopwire_model::Time;
use rand::Rng;

use crate::commands::ask;
use crate::faults::{Nemesis, heal, rough_world, seeds};
use crate::machine::EPOCH;
use crate::world::{HOUR_NANOS, Network, World, millis, seconds};

const DAY_NANOS: i64 = 24 * HOUR_NANOS;
const WITNESSES: std::ops::Range<usize> = 0..3;
const EVERYONE: std::ops::Range<usize> = 0..9;
/// A restart, and too little more for a leap while the cluster runs.
const COLD_START: Duration = Duration::from_secs(12);

fn settled_world(seed: u64) -> World {
    let mut world = World::new(seed, Network { delay: millis(30), ..Network::default() });
    world.run_for(seconds(5));
    world
}

fn step_walls(world: &mut World, machines: impl Iterator<Item = usize>, nanos: i64) {
    machines.for_each(|machine| world.machines[machine].wall_error_nanos = nanos);
}

fn restart_all(world: &mut World) {
    EVERYONE.for_each(|machine| world.restart(machine));
    world.run_for(COLD_START);
}

#[track_caller]
fn assert_ahead_by(world: &World, nanos: i64) {
    let expected = Time((EPOCH.0 + world.real).strict_add_signed(nanos));
    let error = Duration::from_nanos(world.highest_passed.0.abs_diff(expected.0));
    assert!(world.tells_time() && error < millis(300), "seed {}: off by {error:?}", world.seed);
}

fn offset(world: &World) -> WallOffset {
    let directory = world.machines[0].process.as_ref().unwrap().directory.as_ref();
    directory.unwrap().wall_offset().unwrap()
}

fn allow_leap(world: &mut World, nanos: i64) {
    let to = Time((EPOCH.0 + world.real).strict_add_signed(nanos));
    assert_eq!(ask(world, 4, Some(Command::AllowLeap(to))), Ok(()));
}

#[test]
fn a_cold_start_leaps_only_if_all_three_witnesses_agree() {
    for seed in 0..6 {
        let mut world = settled_world(seed);
        step_walls(&mut world, WITNESSES.filter(|&w| w != seed as usize % 3), DAY_NANOS);
        restart_all(&mut world);
        assert!(world.error() < seconds(2), "seed {seed}: off by {:?}", world.error());
        world.run_for(seconds(60));
        assert!(world.error() < seconds(2), "seed {seed}: off by {:?}", world.error());
        step_walls(&mut world, WITNESSES, 2 * DAY_NANOS);
        restart_all(&mut world);
        assert_ahead_by(&world, 2 * DAY_NANOS);
        allow_leap(&mut world, 30 * DAY_NANOS);
        step_walls(&mut world, WITNESSES, 29 * DAY_NANOS);
        restart_all(&mut world);
        assert_ahead_by(&world, 29 * DAY_NANOS);
    }
}

/// See journal/bug-wall-clocks-fire-timers.md.
#[test]
#[should_panic(expected = "it followed wrong clocks")]
fn a_cold_start_does_not_follow_wall_clocks_that_are_all_an_hour_ahead() {
    let mut world = settled_world(0);
    step_walls(&mut world, EVERYONE, HOUR_NANOS);
    restart_all(&mut world);
    assert!(world.tells_time());
    assert!(world.error() < seconds(60), "it followed wrong clocks");
}

#[test]
fn a_leap_of_over_three_days_waits_for_an_operator() {
    for days in [4, 31, 200 * 365] {
        let mut world = settled_world(0);
        step_walls(&mut world, EVERYONE, days * DAY_NANOS);
        restart_all(&mut world);
        for allowed_days in [days - 1, days + 1] {
            world.run_for(seconds(60));
            assert!(world.error() < seconds(2) && offset(&world).needs_operator);
            let to = Time(EPOCH.0.strict_add_signed(allowed_days * DAY_NANOS));
            assert_eq!(ask(&mut world, 4, Some(Command::AllowLeap(to))), Ok(()));
        }
        world.run_for(seconds(10));
        assert_ahead_by(&world, days * DAY_NANOS);
        assert!(!offset(&world).needs_operator);
    }
}

#[test]
fn wall_clocks_alone_move_a_running_cluster_by_a_minute_at_most() {
    const SECOND_NANOS: i64 = 1_000_000_000;
    for steps in [&[0, 29 * 86_400][..], &[0, 61], &[25, 50, 75]] {
        let mut world = settled_world(0);
        for step in steps {
            step_walls(&mut world, EVERYONE, step * SECOND_NANOS);
            world.run_for(seconds(60));
        }
        let &[.., followed, last] = steps else { unreachable!() };
        assert_ahead_by(&world, followed * SECOND_NANOS);
        assert!(offset(&world).needs_operator);
        allow_leap(&mut world, last * SECOND_NANOS + HOUR_NANOS);
        world.run_for(seconds(10));
        assert_ahead_by(&world, last * SECOND_NANOS);
    }
}

#[test]
fn a_cluster_that_started_behind_catches_up_once_and_hardly_stops_for_it() {
    for seed in 0..24 {
        let mut world = settled_world(seed);
        let behind = [5_000_000_000, HOUR_NANOS][seed as usize % 2];
        if behind == HOUR_NANOS {
            allow_leap(&mut world, 2 * HOUR_NANOS);
        }
        // As after an outage of that length, from which one witness came back with a wrong date.
        step_walls(&mut world, EVERYONE, behind);
        world.machines[seed as usize % 3].wall_error_nanos = -DAY_NANOS;
        if behind == HOUR_NANOS {
            restart_all(&mut world);
        }
        assert!(world.error() < seconds(2));
        let stopped = (0..6_000).filter(|_| world.run_for(millis(10)) > millis(100)).count();
        println!("seed {seed}: no time was told somewhere for {stopped}0 ms");
        assert!(stopped < 100, "seed {seed}: no time was told for {stopped}0 ms");
        assert_ahead_by(&world, behind);
        assert!(world.run_for(seconds(5)) < millis(61));
    }
}

#[test]
fn wall_clocks_that_are_few_or_soon_put_right_move_nothing() {
    let mut world = settled_world(0);
    allow_leap(&mut world, 2 * DAY_NANOS);
    step_walls(&mut world, 0..4, DAY_NANOS);
    world.run_for(seconds(60));
    step_walls(&mut world, EVERYONE, DAY_NANOS);
    world.run_for(seconds(10));
    step_walls(&mut world, EVERYONE, 0);
    world.run_for(seconds(30));
    assert_ahead_by(&world, 0);
}

#[test]
fn no_fault_makes_a_leap_break_the_promise_or_go_too_far() {
    for seed in seeds() {
        let mut world = rough_world(seed);
        let network = std::mem::take(&mut world.network);
        world.run_for(seconds(5));
        allow_leap(&mut world, DAY_NANOS);
        world.network = network;
        let (mut nemesis, mut ahead) = (Nemesis::new(&mut world), 0);
        for _ in 0..4 {
            ahead += world.random.random_range(3..100) * 1_000_000_000;
            step_walls(&mut world, EVERYONE, ahead);
            heal(&mut world);
            // The faults come as the leap is being decided and made.
            world.run_for(seconds(14));
            for _ in 0..6 {
                nemesis.strike(&mut world);
                step_walls(&mut world, EVERYONE, ahead);
                let calm = world.random.random_range(Duration::ZERO..seconds(4));
                world.run_for(calm);
            }
        }
        heal(&mut world);
        world.network = Network { delay: world.network.delay, ..Network::default() };
        world.run_for(seconds(60));
        let error =
            (EPOCH.0 + world.real).strict_add_signed(ahead).abs_diff(world.highest_passed.0);
        assert!(world.tells_time() && error < 2_100_000_000, "seed {seed}: off by {error} ns");
    }
}

/// Left to themselves, these crystals would be 0.9 s off.
#[test]
fn steering_makes_up_for_crystals_that_are_all_fast_or_all_slow() {
    for sign in [-1, 1] {
        let mut world = World::new(0, Network::default());
        for machine in EVERYONE {
            world.machines[machine].set_drift(sign * i64::from(DRIFT_LIMIT_PPM) * 3 / 4, 0);
        }
        world.run_for(seconds(5));
        assert!(world.run_for(seconds(6_000)) < millis(1));
        assert_ahead_by(&world, 0);
    }
}
