//! A controller's group in ordinary trouble: what it costs, and that it mends itself.

use hopwire_consensus::{Carried, Refusal};

use crate::sleep::messages_in;
use crate::world::{Disk, FOUNDERS, World};

fn asleep(seed: u64) -> World {
    let mut world = World::new(seed).granted();
    world.may_sleep = true;
    let mut world = world.settle();
    world.run_until(30_000, World::is_dormant).unwrap();
    world
}

/// How long until the leader, and until all that run, have applied a new entry.
fn commit_ms(world: &mut World) -> [u64; 2] {
    let (leader, count) = (world.leader().unwrap(), world.history.count() + 1);
    world.propose(leader);
    let own = world.run_until(2000, |world| world.applied(leader) == count).unwrap();
    let has_it =
        |world: &World, node| world.process(node).is_none() || world.applied(node) == count;
    let all = |world: &World| FOUNDERS.into_iter().all(|node| has_it(world, node));
    [own, own + world.run_until(2000, all).unwrap()]
}

fn terms(world: &World) -> [u64; 3] {
    FOUNDERS.map(|node| world.status(node).term)
}

fn is_full(world: &World) -> bool {
    world.leader().is_some_and(|leader| world.status(leader).full)
}

#[test]
fn in_a_full_group_all_three_apply_after_one_round_trip_and_none_needs_the_directory() {
    let mut world = World::controller(1);
    world.stop_directory();
    for _ in 0..20 {
        assert!(commit_ms(&mut world)[1] <= 66);
        world.run(500);
    }
}

#[test]
fn nothing_commits_on_two_disks_alone() {
    let mut world = World::controller(1);
    world.stop_directory();
    world.isolate(2);
    world.propose(0);
    world.run(10_000);
    assert_eq!((world.history.count(), world.leader()), (0, None));
    world.grantor().cut_off.clear();
    world.run_until(1500, |world| world.applied(1) == 1).unwrap();
}

#[test]
fn a_dead_follower_costs_one_short_pause_and_then_one_more_crossing() {
    let mut world = World::controller(1);
    world.crash(2);
    assert!(commit_ms(&mut world)[1] <= 260);
    world.run(100);
    assert!(commit_ms(&mut world)[1] <= 96 && !is_full(&world));
}

#[test]
fn a_busy_full_group_tells_the_directory_four_landmarks_a_second_and_an_idle_one_none() {
    let mut world = asleep(1);
    let before = world.grantor().requests;
    world.weather.load = 0.5;
    world.run(10_000);
    world.weather.load = 0.0;
    world.run(1000);
    let busy = world.grantor().requests;
    assert!((40..=44).contains(&(busy - before)), "{}", busy - before);
    assert_eq!(world.record().landmark.position, world.status(0).last);
    assert_eq!((messages_in(&mut world, 60_000), world.grantor().requests), (0, busy));
}

#[test]
fn a_killed_leader_is_replaced_in_one_term_and_little_over_a_second() {
    for seed in 0..30 {
        let mut world = if seed % 2 == 0 { World::controller(seed) } else { asleep(seed) };
        world.run(seed * 7);
        world.crash(0);
        world.await_leader(1100);
        assert_eq!(world.status(1).term, 3, "one term is enough");
    }
}

#[test]
fn one_replica_restarts_unaided_at_the_moment_that_another_dies_even_on_an_empty_disk() {
    for (dead, restarted) in [(2, 0), (2, 1), (0, 1), (0, 2)] {
        for is_emptied in [false, true] {
            let mut world = World::controller(1);
            world.commit(1);
            // The old leader's log is then the longer, which must not keep the other from claiming.
            world.isolate(0);
            world.propose(0);
            world.run(5);
            world.open_links();
            world.crash(dead);
            let disk = if is_emptied { Disk::default() } else { world.disk(restarted) };
            world.restart_with(restarted, disk);
            world.run_until(2500, |world| world.status(restarted).ready).unwrap();
            world.commit(1);
        }
    }
}

#[test]
fn a_sleeping_group_goes_short_for_a_dead_follower_and_so_survives_a_power_cut() {
    let mut world = asleep(1);
    world.crash(2);
    world.run(1500);
    assert!(!world.record().landmark.members.is_full());
    assert_eq!(messages_in(&mut world, 60_000), 0);
    [0, 1].into_iter().for_each(|node| world.restart(node));
    world.run_until(1500, |world| world.status(0).ready && world.status(1).ready).unwrap();
    world.start(2);
    world.run_until(5000, is_full).unwrap();
    world.run_until(30_000, World::is_dormant).unwrap();
}

#[test]
fn a_power_cut_that_kills_a_member_of_a_full_group_waits_until_that_one_is_revoked() {
    let mut world = World::controller(1);
    world.commit(1);
    world.crash(2);
    [0, 1].into_iter().for_each(|node| world.restart(node));
    assert_eq!(world.run_until(20_000, |world| world.leader().is_some()), None);
    assert_eq!([0, 1].map(|node| world.status(node).term), [2; 2]);
    world.grantor().revoked = vec![2];
    world.await_leader(1000);
    world.commit(1);
}

#[test]
fn a_lone_survivor_feeds_two_newcomers_and_lists_them() {
    for (survivor, has_restarted) in [(0, false), (1, false), (1, true)] {
        let mut world = World::controller(1);
        world.commit(3);
        let dead = Vec::from_iter(FOUNDERS.into_iter().filter(|&node| node != survivor));
        dead.iter().for_each(|&node| world.crash(node));
        if has_restarted {
            world.restart(survivor);
        }
        world.run(10_000);
        world.order(&[survivor, 3, 4]);
        if has_restarted {
            world.run(10_000);
            assert_eq!(world.status(survivor).refusal, Some(Refusal::LacksVotes));
            world.grantor().revoked = dead;
        }
        world.run_until(6000, World::is_reached).unwrap();
        world.commit(1);
        assert_eq!([3, 4].map(|node| world.applied(node)), [4; 2]);
    }
}

#[test]
fn a_replica_that_is_cut_off_raises_no_term_and_deposes_nobody_on_its_return() {
    for reaches_the_directory in [false, true] {
        let mut world = World::controller(1);
        world.isolate(2);
        world.grantor().cut_off.extend((!reaches_the_directory).then_some(2));
        world.run(20_000);
        world.open_links();
        world.grantor().cut_off.clear();
        world.run_until(5000, is_full).unwrap();
        assert_eq!((terms(&world), world.leader()), ([2; 3], Some(0)));
    }
}

#[test]
fn rivals_do_not_outbid_each_other_while_the_directory_is_slow() {
    for seed in 0..20 {
        let mut world = World::controller(seed);
        world.grantor().commit_ms = 900;
        FOUNDERS.into_iter().for_each(|node| world.restart(node));
        world.await_leader(3500);
        assert_eq!(terms(&world), [3; 3]);
    }
}

#[test]
fn a_leader_that_cannot_reach_the_directory_gives_way_to_one_that_can() {
    let mut world = World::controller(1);
    world.grantor().cut_off = vec![0];
    world.crash(2);
    world.propose(0);
    world.run_until(5000, |world| world.leader() == Some(1)).unwrap();
    world.commit(1);
}

#[test]
fn a_member_that_hiccups_again_and_again_is_named_less_and_less_often() {
    let mut world = World::controller(1);
    world.weather.load = 0.2;
    for _ in 0..15 {
        world.machine(2).paused_until = world.now_ms + 300;
        world.run(4000);
    }
    let times = world.status(0).counters.demotions_begun;
    assert!((1..=3).contains(&times), "it went short {times} times");
    world.run_until(25_000, is_full).unwrap();
}

#[test]
fn a_handover_leaves_the_group_full_and_pauses_it_for_under_half_a_second() {
    let mut world = World::controller(1);
    world.weather.load = 0.2;
    world.prefer(1);
    world.run_until(5000, |world| world.leader().is_none()).unwrap();
    world.await_leader(400);
    assert!(world.leader() == Some(1) && is_full(&world));
}

#[test]
fn a_move_of_a_follower_is_one_full_entry() {
    let mut world = World::controller(1);
    world.weather.load = 0.2;
    world.move_to(&[0, 1, 3]);
    let counters = world.status(0).counters;
    assert_eq!((counters.moves_begun, counters.demotions_begun), (1, 0));
}

#[test]
fn all_three_move_at_once_and_the_leader_hands_over_before_it_is_dropped() {
    let mut world = World::controller(1);
    world.commit(3);
    world.move_to(&[3, 4, 5]);
    assert_eq!(world.status(3).counters.elections_won, 1);
    world.await_leader(100);
    world.commit(1);
    assert_eq!([3, 4, 5].map(|node| world.applied(node)), [4; 3]);
}

#[test]
fn a_move_beside_a_dead_member_is_listed_but_drops_nobody() {
    let mut world = World::controller(1);
    world.crash(2);
    world.order(&[0, 3, 2]);
    world.run(20_000);
    assert_eq!(world.record().carried(world.map), Carried::Listed);
    world.start(2);
    world.run_until(5000, World::is_reached).unwrap();
}

#[test]
fn a_member_that_is_always_late_stops_no_move() {
    let mut world = World::controller(1);
    (world.machine(1).disk_delay_ms, world.weather.load) = (130, 0.2);
    world.run(2000);
    assert!(!is_full(&world));
    world.order(&[0, 1, 3]);
    world.run_until(10_000, World::is_reached).unwrap();
}
