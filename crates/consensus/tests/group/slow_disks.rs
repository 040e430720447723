//! When a slow disk costs its replica the lead, and when it must not.

use hopwire_consensus::Tuning;
use rand::Rng;

use crate::world::{FOUNDERS, World};

fn busy(seed: u64) -> World {
    let mut world = World::settled(seed, Tuning::default());
    world.weather.load = 0.2;
    world.run(2000 + seed * 17);
    world
}

fn term(world: &World) -> u64 {
    FOUNDERS.map(|node| world.status(node).term).into_iter().fold(0, u64::max)
}

/// The elections in a minute, if `change` is made to the world every `step_ms`.
fn elections(seed: u64, step_ms: u64, mut change: impl FnMut(&mut World)) -> u64 {
    let mut world = busy(seed);
    let before = term(&world);
    for _ in 0..60_000 / step_ms {
        change(&mut world);
        world.run(step_ms);
    }
    term(&world) - before
}

#[test]
fn a_leader_whose_disk_slows_hands_over_within_two_seconds_and_with_little_pause() {
    for sync_ms in [60, 100, 200, 450] {
        let timings = (0..10).map(|seed| {
            let mut world = busy(seed);
            world.machine(0).group_sync_ms = sync_ms;
            let kept_ms = world.run_until(20_000, |world| world.leader() != Some(0)).unwrap();
            let pause_ms = world.run_until(2000, |world| world.leader().is_some()).unwrap();
            assert_ne!(world.leader(), Some(0));
            (kept_ms + pause_ms, pause_ms)
        });
        let (total_ms, pause_ms) = timings.fold((0, 0), |a, b| (a.0.max(b.0), a.1.max(b.1)));
        println!("syncs of {sync_ms} ms: replaced in {total_ms} ms, with {pause_ms} unserved");
        assert!(total_ms <= 2000 && pause_ms <= 250);
    }
}

#[test]
fn the_lead_does_not_return_to_a_disk_that_is_still_slow() {
    for sync_ms in [100, 300] {
        assert_eq!(elections(1, 1000, |world| world.machine(0).group_sync_ms = sync_ms), 1);
    }
}

#[test]
fn the_lead_returns_to_a_disk_that_has_recovered_once_its_probation_is_over() {
    let mut world = busy(1);
    world.machine(0).group_sync_ms = 300;
    world.run_until(5000, |world| world.leader() != Some(0)).unwrap();
    world.machine(0).group_sync_ms = 0;
    let away_ms = world.run_until(20_000, |world| world.leader() == Some(0)).unwrap();
    assert!(u128::from(away_ms) >= Tuning::default().disk_probation.as_millis());
}

#[test]
fn a_second_slow_leader_hands_over_while_the_first_is_still_on_probation() {
    let mut world = busy(1);
    world.machine(0).group_sync_ms = 300;
    world.run_until(5000, |world| world.leader().is_some_and(|node| node != 0)).unwrap();
    let second = world.leader().unwrap();
    world.machine(0).group_sync_ms = 0;
    world.run(1000);
    world.machine(second).group_sync_ms = 300;
    world.run_until(2500, |world| world.leader() == Some(3 - second)).unwrap();
}

#[test]
fn a_disk_that_keeps_slowing_and_recovering_seldom_has_the_lead_back() {
    let flicker = |world: &mut World| {
        world.machine(0).group_sync_ms = if world.now_ms % 8000 < 3000 { 300 } else { 0 };
    };
    assert!((1..=8).contains(&elections(1, 1000, flicker)));
}

#[test]
fn the_lead_stays_if_every_disk_slows_at_once() {
    for sync_ms in [60, 200, 450, 700] {
        let slow =
            |world: &mut World| FOUNDERS.map(|node| world.machine(node).group_sync_ms = sync_ms);
        assert_eq!(elections(1, 1000, |world| _ = slow(world)), 0, "at {sync_ms} ms");
    }
}

#[test]
fn the_lead_stays_on_a_machine_where_every_sync_is_erratic() {
    let vary = |world: &mut World| {
        for node in FOUNDERS {
            world.machine(node).group_sync_ms = 1 << world.random.random_range(0..9);
        }
    };
    for seed in 0..5 {
        assert_eq!(elections(seed, 20, vary), 0);
    }
}

/// Two in a row, so a write can wait 1,400 ms. At 1,500 a disk counts as stalled.
#[test]
fn the_lead_stays_through_two_long_syncs_now_and_then() {
    let hiccup = |world: &mut World| {
        world.machine(0).group_sync_ms = if world.now_ms % 3000 < 100 { 700 } else { 2 };
    };
    assert_eq!(elections(1, 100, hiccup), 0);
}

#[test]
fn the_lead_stays_through_one_very_long_sync_now_and_then() {
    let hiccup = |world: &mut World| {
        world.machine(0).group_sync_ms = 1200;
        let writes = world.machine(0).writes;
        world.run_until(1000, |world| world.machines[0].writes > writes).unwrap();
        world.machine(0).group_sync_ms = 2;
    };
    assert_eq!(elections(1, 3000, hiccup), 0);
}

#[test]
fn the_lead_stays_with_a_leader_that_is_too_busy_to_notice_its_syncs() {
    let overload = |world: &mut World| {
        world.propose(0);
        world.run(1);
        world.machine(0).paused_until = world.now_ms + 300;
    };
    assert_eq!(elections(1, 300, overload), 0);
}
