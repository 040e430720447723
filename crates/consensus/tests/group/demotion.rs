//! A voter that stays silent is demoted, so that another can restart without it.

use hopwire_consensus::{Role, Stage, Tuning};

use crate::sleep::{asleep, messages_in};
use crate::world::{Disk, FOUNDERS, NODES, World, founder, founding_aim};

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

/// Until then they cannot tell that their disks have not been outgrown.
#[test]
fn the_two_that_remain_survive_a_power_cut_once_the_third_is_heard_or_gone() {
    for is_gone in [false, true] {
        let mut world = settled();
        world.crash(2);
        world.run(7000);
        [0, 1].into_iter().for_each(|node| world.crash(node));
        [0, 1].into_iter().for_each(|node| world.start(node));
        world.run(10_000);
        assert_eq!(*world.status(0).waiting_for, [founder(2)]);
        if is_gone {
            world.machine(1).gone = vec![2];
            world.restart(1);
        } else {
            world.cut_between(0, 2);
            world.start(2);
        }
        assert_commits_within(&mut world, 1500);
    }
}

/// See journal/whom-a-node-hears.md.
#[test]
#[should_panic(expected = "they wait")]
fn the_two_that_remain_survive_a_power_cut_unaided() {
    let mut world = settled();
    world.crash(2);
    world.run(7000);
    [0, 1].into_iter().for_each(|node| world.restart(node));
    world.run_until(10_000, |world| world.leader().is_some()).expect("they wait");
}

#[test]
fn a_replica_that_is_twelve_thousand_entries_behind_catches_up_in_two_seconds() {
    let mut world = settled();
    world.crash(2);
    for _ in 0..120 {
        (0..100).for_each(|_| world.propose(0));
        world.run(100);
    }
    world.start(2);
    world.run_until(2000, |world| world.applied(2) == 12_000).unwrap();
}

/// They are from when they were the only voters, and are cut off from the three that have joined since.
fn two_outgrown_disks() -> World {
    let mut world = settled();
    world.crash(2);
    world.run(7000);
    let old = [0, 1].map(|node| world.disk(node));
    world.order(&[0, 1, 3, 4, 5]);
    world.run_until(12_000, World::is_reached).unwrap();
    world.confirm();
    world.commit(3);
    for (node, disk) in [0, 1].into_iter().zip(old) {
        [3, 4, 5].into_iter().for_each(|other| world.cut_between(node, other));
        world.machine(node).stale_map = Some(founding_aim());
        world.restart_with(node, disk);
    }
    world
}

/// Its disk is a third old one, so the three are just as they were before the group grew. Only the
/// two's reboots show that, and their nodes then close the cluster.
#[test]
fn two_outgrown_disks_beside_the_machine_that_was_dead_meanwhile_know_that_they_are_a_quorum() {
    let mut world = two_outgrown_disks();
    [3, 4, 5].into_iter().for_each(|other| world.cut_between(2, other));
    world.machine(2).stale_map = Some(founding_aim());
    world.start(2);
    for node in [0, 1] {
        world.run_until(5000, |world| world.status(node).role != Role::Rejoining).unwrap();
        let configurations = world.process(node).unwrap().group.configurations_at_start();
        assert!(configurations.iter().any(|it| it.may_have_committed(|voter| voter.node.0 < 2)));
    }
}

#[test]
fn two_outgrown_disks_wait_however_long_the_rest_are_cut_off() {
    let mut world = two_outgrown_disks();
    world.run(60_000);
    assert_eq!([0, 1].map(|node| world.status(node).role), [Role::Rejoining; 2]);
    world.open_links();
    [0, 1].into_iter().for_each(|node| world.machine(node).stale_map = None);
    world.run_until(10_000, |world| world.applied(0) == 3 && world.applied(1) == 3).unwrap();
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

/// The leader has heard the dead one within an election's timeout, and the silent one is back soon after.
#[test]
fn nobody_is_demoted_in_favour_of_a_voter_that_has_just_died() {
    for died_at_ms in [4600, 4700, 4800] {
        let mut world = settled();
        world.isolate(2);
        world.run(died_at_ms);
        world.isolate(1);
        world.run(5300 - died_at_ms);
        world.crash(1);
        world.open_links();
        world.run(3000);
        assert!(!world.needs(&[1], 0), "it needs the one that died at {died_at_ms} ms");
        assert_commits_within(&mut world, 1000);
    }
}
