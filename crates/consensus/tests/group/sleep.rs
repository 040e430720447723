//! An idle group costs nothing, and is no slower for it when something happens.

use std::time::Duration;

use hopwire_consensus::{LogBudget, Role, Tuning};
use hopwire_model::NodeId;

use crate::detector::PING_EVERY_MS;
use crate::world::{FOUNDERS, Link, World, founder};

pub fn asleep(seed: u64) -> World {
    asleep_with(seed, Tuning::default())
}

fn asleep_with(seed: u64, tuning: Tuning) -> World {
    let mut world = World::new(seed);
    (world.may_sleep, world.tuning) = (true, tuning);
    FOUNDERS.into_iter().for_each(|node| world.start(node));
    world.run_until(2000, World::is_asleep).unwrap();
    world.run(100 + seed % 100);
    world
}

/// So that no detector doubts anybody for the next 400 ms.
fn isolate_after_a_ping(world: &mut World, node: u8) {
    world.run_until(PING_EVERY_MS, |world| world.now_ms.is_multiple_of(PING_EVERY_MS));
    world.isolate(node);
}

fn has_other_leader(world: &World) -> bool {
    world.leader().is_some_and(|node| node != 0)
}

fn terms(world: &World) -> [u64; 3] {
    FOUNDERS.map(|node| world.status(node).term)
}

pub fn messages_in(world: &mut World, span_ms: u64) -> u64 {
    let before = world.messages_sent;
    world.run(span_ms);
    world.messages_sent - before
}

#[test]
fn an_idle_group_sends_nothing_and_after_a_last_checkpoint_keeps_no_log_and_no_timer() {
    let mut world = asleep(1);
    world.propose(0);
    world.run_until(100, |world| world.applied(0) == 1).unwrap();
    world.run_until(600, World::is_asleep).unwrap();
    assert_eq!(messages_in(&mut world, 30_000), 0);
    assert!(world.is_dormant());
    for node in FOUNDERS {
        let status = world.status(node);
        assert_eq!((status.leader, status.log_bytes), (Some(founder(0)), 0));
        assert!(world.process(node).unwrap().group.is_current());
    }
}

#[test]
fn a_sleeping_leader_is_replaced_as_soon_as_one_that_is_awake_and_by_one_election() {
    for (links_close, limit_ms) in [(false, 780), (true, 280)] {
        let replacement_ms = |seed| {
            let mut world = asleep(seed);
            let term = world.status(0).term;
            world.crash(0);
            world.run(31);
            if links_close {
                world.report_link_down(1, 0);
                world.report_link_down(2, 0);
            }
            let took_ms = 31 + world.run_until(5000, has_other_leader).unwrap();
            world.run_until(1500, World::is_asleep).unwrap();
            assert_eq!(world.status(1).term, term + 1);
            took_ms
        };
        let mut times: Vec<_> = (0..100).map(replacement_ms).collect();
        times.sort();
        println!(
            "asleep, links close: {links_close}, median {} ms, worst {} ms",
            times[50], times[99]
        );
        assert!(times[99] <= limit_ms);
    }
}

#[test]
fn a_leader_that_starts_again_unnoticed_by_the_detector_is_replaced_at_once() {
    let mut world = asleep(1);
    world.crash(0);
    world.preferred_leader = 1;
    world.start(0);
    world.run_until(400, has_other_leader).unwrap();
}

#[test]
fn a_follower_that_starts_again_unnoticed_by_the_detector_is_soon_ready() {
    let mut world = asleep(1);
    world.restart_with(2, Default::default());
    world.run_until(500, |world| world.status(2).ready).unwrap();
}

#[test]
fn the_death_of_a_follower_wakes_nobody_and_what_it_missed_is_kept_only_until_it_is_back() {
    for seed in 0..20 {
        let mut world =
            asleep_with(seed, Tuning { demote_after: Duration::MAX, ..Tuning::default() });
        isolate_after_a_ping(&mut world, 2);
        assert!(messages_in(&mut world, 400) == 0 && world.status(0).asleep);
        world.crash(2);
        assert_eq!(messages_in(&mut world, 10_000), 0);
        world.propose(0);
        world.run(600);
        assert_eq!(messages_in(&mut world, 60_000), 0);
        assert!(world.status(0).log_bytes > 0 && world.status(1).log_bytes > 0);
        world.weather.delay_ms = 5 + 3 * seed;
        world.open_links();
        world.start(2);
        world.run(1500);
        assert_eq!(
            (world.applied(2), world.status(0).log_bytes, world.status(1).log_bytes),
            (1, 0, 0)
        );
    }
}

#[test]
fn once_a_dead_follower_is_demoted_it_wakes_nobody_and_what_it_missed_is_kept_until_it_is_back() {
    for seed in 0..20 {
        let mut world = asleep(seed);
        isolate_after_a_ping(&mut world, 2);
        assert!(messages_in(&mut world, 400) == 0 && world.status(0).asleep);
        world.crash(2);
        world.run(10_000);
        assert_eq!(world.voters(0), [0, 1]);
        world.propose(0);
        world.run(600);
        assert_eq!(messages_in(&mut world, 60_000), 0);
        assert!(world.status(0).log_bytes > 0 && world.status(1).log_bytes > 0);
        world.weather.delay_ms = 5 + 3 * seed;
        world.open_links();
        world.start(2);
        world.run(1500);
        assert_eq!((world.applied(2), world.status(2).counters.snapshots_installed), (1, 0));
        // Its promotion is in the log until the next checkpoint.
        world.run_until(30_000, World::is_dormant).unwrap();
        assert_eq!(world.voters(0), FOUNDERS);
        assert_eq!(FOUNDERS.map(|node| world.status(node).log_bytes), [0; 3]);
    }
}

#[test]
fn a_late_heartbeat_of_a_leader_that_is_in_doubt_puts_nobody_to_sleep() {
    let mut world = asleep(1);
    world.propose(0);
    world.run(70);
    world.set_link(0, 1, Link::Holding);
    world.run(200);
    world.crash(0);
    world.cut_between(1, 2);
    world.run(600);
    world.release_held();
    world.run(10);
    assert_eq!((world.status(1).leader, world.status(1).asleep), (Some(founder(0)), false));
}

#[test]
fn a_follower_that_slept_through_an_entry_gets_it_when_its_node_is_heard_again() {
    let mut world = asleep(1);
    world.cut_between(0, 2);
    world.machine(2).paused_until = world.now_ms + 3000;
    world.propose(0);
    world.run(2000);
    assert!(world.is_asleep());
    world.open_links();
    world.run_until(1500, |world| world.applied(2) == 1).unwrap();
}

#[test]
fn a_leader_that_is_deposed_in_its_sleep_learns_of_it_and_gets_the_lead_back() {
    let mut world = asleep(1);
    world.isolate(0);
    world.machine(0).paused_until = world.now_ms + 10_000;
    world.run(9800);
    assert!(world.is_asleep() && world.leader() == Some(1));
    world.open_links();
    world.run_until(500, |world| world.status(0).leader == Some(founder(1))).unwrap();
    world.run_until(5000, |world| world.leader() == Some(0) && world.is_asleep()).unwrap();
}

#[test]
fn a_sleeping_leader_that_is_cut_off_stops_claiming_to_lead() {
    let mut world = asleep(1);
    world.isolate(0);
    world.run(600);
    assert_eq!(world.status(0).leader, None);
    world.run(600);
    assert_ne!(world.status(0).role, Role::Leader);
}

#[test]
fn a_short_pause_or_one_bad_link_does_not_unseat_a_sleeping_leader() {
    for seed in 0..20 {
        let mut world = asleep(seed);
        let before = terms(&world);
        world.run(100 - world.now_ms % 100);
        world.machine(0).paused_until = world.now_ms + 450;
        world.run(2000);
        world.report_link_down(1, 0);
        world.run(2000);
        world.cut_between(0, 1);
        world.run(20_000);
        world.open_links();
        world.run_until(1000, World::is_asleep).unwrap();
        assert_eq!(terms(&world), before);
    }
}

#[test]
fn followers_do_not_sleep_through_the_resignation_of_a_leader_with_a_stalled_disk() {
    let mut world = asleep(1);
    world.machine(0).disk_stalled_until = world.now_ms + 60_000;
    world.propose(0);
    for follower in [1, 2] {
        world.set_link(0, follower, Link::Dropping);
    }
    world.run_until(2500, has_other_leader).unwrap();
}

#[test]
fn one_followers_suspicion_is_enough_to_replace_a_leader_that_is_gone_from_a_live_node() {
    let mut world = asleep(1);
    for follower in [1, 2] {
        world.set_link(0, follower, Link::Dropping);
    }
    world.report_link_down(1, 0);
    world.run_until(1000, has_other_leader).unwrap();
}

#[test]
fn a_leader_that_hears_nobody_wakes_its_followers_before_it_resigns() {
    let mut world = asleep(1);
    world.propose(0);
    world.run_until(100, |world| world.applied(0) == 1).unwrap();
    for follower in [1, 2] {
        world.set_link(follower, 0, Link::Dropping);
    }
    world.run_until(1200, |world| world.leader().is_none()).unwrap();
    assert!(!world.status(1).asleep && !world.status(2).asleep);
}

#[test]
fn a_follower_does_not_sleep_while_it_lacks_an_entry() {
    let mut world = asleep(1);
    world.cut_between(0, 2);
    world.machine(2).paused_until = world.now_ms + 1000;
    world.run(900);
    world.propose(0);
    world.run(10);
    world.set_link(0, 2, Link::Open);
    let is_asleep_behind = |world: &World| world.status(2).asleep && world.applied(2) == 0;
    world.run_until(300, |world| !world.status(2).asleep).unwrap();
    assert_eq!(world.run_until(2000, is_asleep_behind), None);
}

#[test]
fn a_suspended_leader_wakes_to_hand_over() {
    let mut world = asleep(1);
    world.machine(0).process.as_mut().unwrap().group.set_suspended(true);
    world.run_until(4000, has_other_leader).unwrap();
}

#[test]
fn a_group_that_must_wait_for_a_dead_peer_waits_cheaply_and_no_longer_than_it_must() {
    for seed in 0..20 {
        let mut world = asleep(seed);
        world.isolate(0);
        world.machine(0).paused_until = world.now_ms + 70_000 + seed * 250;
        world.crash(1);
        world.start(1);
        world.run(5000);
        assert!(messages_in(&mut world, 60_000) <= 40);
        assert_eq!(world.status(1).waiting_for, [founder(0)]);
        world.run(5000 + seed * 250);
        world.open_links();
        world.run_until(500, |world| world.status(1).role != Role::Rejoining).unwrap();
    }
}

#[test]
fn two_that_were_long_apart_elect_a_leader_as_soon_as_they_meet() {
    for seed in 0..20 {
        let mut world = asleep(seed);
        world.crash(0);
        world.cut_between(1, 2);
        world.run(10_000 + seed * 250);
        world.open_links();
        world.run_until(700, has_other_leader).unwrap();
    }
}

#[test]
fn groups_with_a_dead_follower_keep_their_logs_within_one_budget() {
    const LIMIT: u64 = 400_000;
    let budget = LogBudget::new(LIMIT);
    let join = |seed| {
        let tuning = Tuning { checkpoint_every: Duration::from_secs(3600), ..Tuning::default() };
        let mut world = World::settled(seed, tuning);
        world.machine(0).process.as_mut().unwrap().group.share_log_budget(&budget);
        world.crash(2);
        world
    };
    let mut worlds: Vec<World> = (0..40).map(join).collect();
    let mut most = 0;
    for _ in 0..600 {
        for world in &mut worlds[..3] {
            world.weather.load = 0.2;
            world.run(100);
        }
        let used: u64 = worlds.iter().map(|world| world.status(0).log_bytes).sum();
        assert!(used <= LIMIT);
        most = most.max(worlds[0].status(0).log_bytes);
    }
    assert!(most > 5 * LIMIT / 40, "a busy group got little more than an equal share");
    drop(worlds);
    assert_eq!(budget.used(), 0);
}

/// An order that is overtaken may leave one for the very same members.
#[test]
fn a_controller_that_has_long_slept_carries_out_an_order_that_adds_nobody() {
    let mut world = World::new(1).granted();
    world.may_sleep = true;
    FOUNDERS.into_iter().for_each(|node| world.start(node));
    world.run_until(10_000, World::is_asleep).unwrap();
    world.run(5000);
    world.order(&FOUNDERS);
    let is_done = |world: &World| world.status(0).configuration.epoch == world.map.epoch;
    world.run_until(2000, is_done).expect("it sleeps on");
}

/// A node tells a group nothing of a peer that has left it, not even that it is back.
#[test]
fn a_sleeping_leader_feeds_a_newcomer_despite_an_old_doubt_of_its_node() {
    let mut world = World::new(1).granted();
    world.may_sleep = true;
    FOUNDERS.into_iter().for_each(|node| world.start(node));
    world.run_until(60_000, World::is_dormant).unwrap();
    let now = world.now();
    let leader = &mut world.machine(0).process.as_mut().unwrap().group;
    leader.handle_peer_doubt(NodeId(3), Duration::from_secs(1), now);
    world.order(&[0, 1, 3]);
    world.run_until(10_000, World::is_reached).expect("it sleeps on");
}
