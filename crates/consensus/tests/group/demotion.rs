//! A voter that stays silent is demoted, so that another can restart without it.

use hopwire_consensus::{Role, Stage, Tuning};

use crate::sleep::{asleep, messages_in};
use crate::world::{Disk, FOUNDERS, NODES, World};

fn settled() -> World {
    World::settled(1, Tuning::default())
}

fn assert_commits_within(world: &mut World, limit_ms: u64) {
    let before = world.history.count();
    world.weather.load = 0.05;
    world.run_until(limit_ms, |world| world.history.count() > before + 3).unwrap();
    world.weather.load = 0.0;
}

#[test]
fn ten_seconds_after_one_replica_died_another_restarts_unaided_even_on_an_empty_disk() {
    for (dead, restarted) in [(2, 0), (2, 1), (0, 1), (0, 2)] {
        for (may_sleep, is_emptied) in [(false, false), (false, true), (true, false)] {
            let mut world = if may_sleep { asleep(1) } else { settled() };
            assert_commits_within(&mut world, 1000);
            world.run(1000);
            world.crash(dead);
            world.run(10_000);
            let disk = world.machine(restarted).disk.clone();
            world.restart_with(restarted, if is_emptied { Disk::default() } else { disk });
            world.run_until(2000, |world| world.status(restarted).ready).unwrap();
            assert_commits_within(&mut world, 2000);
        }
    }
}

#[test]
fn the_two_that_remain_survive_a_power_cut() {
    let mut world = settled();
    world.crash(2);
    world.run(7000);
    [0, 1].into_iter().for_each(|node| world.crash(node));
    [0, 1].into_iter().for_each(|node| world.start(node));
    assert_commits_within(&mut world, 1500);
}

#[test]
fn five_voters_become_three_and_no_fewer_and_then_any_can_restart_with_two_dead() {
    let mut world = World::founded_on(&NODES[..5], 1);
    NODES.into_iter().for_each(|node| world.start(node));
    world.run(1000);
    [3, 4].into_iter().for_each(|node| world.crash(node));
    world.run(30_000);
    assert_eq!(world.voters(0), FOUNDERS);
    for node in FOUNDERS {
        world.crash(node);
        world.start(node);
        world.run_until(3000, |world| world.status(node).ready).unwrap();
        assert_commits_within(&mut world, 1000);
    }
    world.run(5000);
    world.start(4);
    world.run_until(3000, |world| world.voters(0) == [0, 1, 2, 4]).unwrap();
}

#[test]
fn an_order_that_cannot_be_carried_out_does_not_put_off_a_demotion() {
    let mut world = World::founded_on(&NODES[..5], 1);
    NODES.into_iter().for_each(|node| world.start(node));
    world.run(1000);
    [3, 4].into_iter().for_each(|node| world.crash(node));
    world.run(1000);
    world.order(&[0, 3, 4]);
    world.run(9000);
    world.crash(1);
    world.start(1);
    world.run_until(3000, |world| world.status(1).ready).unwrap();
    [3, 4].into_iter().for_each(|node| world.start(node));
    world.run_until(5000, World::is_reached).unwrap();
}

#[test]
fn a_silence_of_four_seconds_demotes_nobody() {
    for mut world in [settled(), asleep(1)] {
        world.machine(2).paused_until = world.now_ms + 4000;
        world.run(10_000);
        assert_eq!(world.status(0).counters.demotions_begun, 0);
    }
}

#[test]
fn a_replica_that_returns_awaits_its_promotion_for_as_long_as_another_cannot_be_spared() {
    for mut world in [settled(), asleep(1)] {
        world.crash(2);
        world.run(8000);
        world.start(2);
        let counts = |world: &World| world.status(2).ready && !world.status(2).awaits_promotion;
        world.run_until(1500, counts).unwrap();
        world.crash(1);
        assert_commits_within(&mut world, 1000);
    }
}

#[test]
fn a_replica_is_not_promoted_while_its_owner_objects() {
    let mut world = settled();
    world.isolate(2);
    world.run(7000);
    world.set_eligible(2, false);
    world.open_links();
    world.run(5000);
    assert!(world.status(2).awaits_promotion && world.status(2).role == Role::Follower);
    world.set_eligible(2, true);
    world.run_until(1000, |world| world.voters(0) == FOUNDERS).unwrap();
}

#[test]
fn a_sleeping_group_wakes_once_to_demote() {
    let mut world = asleep(1);
    world.crash(2);
    assert_eq!(messages_in(&mut world, 4500), 0);
    assert!(messages_in(&mut world, 2500) <= 40);
    assert_eq!((world.voters(1), world.stage(1)), (vec![0, 1], Stage::Settled));
    assert_eq!(messages_in(&mut world, 60_000), 0);
}

#[test]
fn a_dead_voter_is_replaced_whether_or_not_it_has_been_demoted_yet() {
    for dead_for_ms in [0, 10_000] {
        for mut world in [settled(), asleep(1)] {
            world.crash(0);
            world.run(dead_for_ms);
            world.order(&[1, 2, 3]);
            world.run_until(12_000 - dead_for_ms, World::is_reached).unwrap();
            world.confirm();
            world.crash(2);
            assert_commits_within(&mut world, 1000);
        }
    }
}
