//! What the group costs and how soon it serves, in simulated time over 30 ms links.

use hopwire_consensus::{Role, Tuning};
use hopwire_model::NodeId;
use rand::Rng;

use crate::world::{CALM, Disk, FOUNDERS, Link, Weather, World};

fn busy(seed: u64, tuning: Tuning) -> World {
    let mut world = World::settled(seed, tuning);
    world.weather.load = 0.2;
    world.run(500 + seed % 100);
    world
}

fn small_log() -> Tuning {
    Tuning { checkpoint_every_bytes: 2000, retain_bytes: 4000, ..Tuning::default() }
}

fn has_other_leader(world: &World) -> bool {
    world.leader().is_some_and(|node| node != 0)
}

#[test]
fn the_preferred_node_leads_soon_after_all_three_start() {
    for seed in 0..30 {
        let mut world = World::new(seed);
        world.preferred_leader = (seed % 3) as u8;
        for node in FOUNDERS {
            world.run(seed * 7);
            world.start(node);
        }
        world.run_until(500, |world| world.leader().is_some()).unwrap();
        assert_eq!(world.leader(), Some(world.preferred_leader));
    }
}

#[test]
fn a_killed_leader_is_replaced_within_a_second_and_sooner_if_its_links_close() {
    for (links_close, limit_ms) in [(false, 1000), (true, 500)] {
        let replacement_ms = |seed| {
            let mut world = busy(seed, Tuning::default());
            world.crash(0);
            world.run(31);
            if links_close {
                world.report_link_down(1, 0);
                world.report_link_down(2, 0);
            }
            31 + world.run_until(5000, has_other_leader).unwrap()
        };
        let mut times: Vec<_> = (0..100).map(replacement_ms).collect();
        times.sort();
        println!("links close: {links_close}, median {} ms, worst {} ms", times[50], times[99]);
        assert!(times[99] <= limit_ms);
    }
}

#[test]
fn two_survivors_do_not_split_the_vote_again_and_again() {
    for (delay_ms, restarted) in [30, 60, 100, 200].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let terms_and_ms = |seed| {
            let mut world = World::settled(seed, Tuning::default());
            world.weather.delay_ms = delay_ms;
            world.run(1000 + seed);
            let term = world.status(0).term;
            // Nodes 0 and 1 are left, or 1 and 2.
            world.crash(if restarted == 0 { 2 } else { 0 });
            world.crash(restarted);
            world.run(1000);
            world.machine(restarted).trust_disk = true;
            world.start(restarted);
            let took = world.await_leader(120_000);
            (world.status(1).term - term, took)
        };
        let worst = (0..100).map(terms_and_ms).max().unwrap();
        println!("{delay_ms} ms links, node {restarted}: at worst {worst:?} terms and ms");
        assert!(worst.0 <= if delay_ms > 100 { 10 } else { 5 });
    }
}

#[test]
fn a_leader_with_a_stalled_disk_is_replaced_and_later_gets_the_lead_back() {
    let mut world = busy(1, Tuning::default());
    world.machine(0).disk_stalled_until = world.now_ms + 5000;
    let replaced_ms = world.run_until(3000, has_other_leader).unwrap();
    assert!(replaced_ms > 1500, "heartbeats waited for the disk");
    world.run_until(10_000, |world| world.leader() == Some(0)).unwrap();
}

#[test]
fn a_leader_with_a_slow_disk_is_replaced_until_the_disk_recovers() {
    let mut world = busy(1, Tuning::default());
    world.machine(0).disk_delay_ms = 450;
    world.run_until(4000, has_other_leader).unwrap();
    assert_eq!(world.run_until(20_000, |world| world.leader() == Some(0)), None);
    world.machine(0).disk_delay_ms = 0;
    world.run_until(10_000, |world| world.leader() == Some(0)).unwrap();
}

#[test]
fn a_leader_with_a_slow_disk_stays_if_a_followers_is_no_better() {
    let mut world = busy(1, Tuning::default());
    world.machine(0).disk_delay_ms = 450;
    world.machine(2).disk_delay_ms = 450;
    assert_eq!(world.run_until(20_000, |world| world.leader() != Some(0)), None);
}

#[test]
fn a_follower_that_is_paused_or_cut_off_does_not_unseat_the_leader() {
    let mut world = World::settled(1, Tuning::default());
    let term = world.status(0).term;
    world.machine(1).paused_until = world.now_ms + 20_000;
    world.run(21_000);
    world.set_link(0, 1, Link::Cut);
    world.run(5000);
    world.open_links();
    world.run(1000);
    assert_eq!(FOUNDERS.map(|node| world.status(node).term), [term; 3]);
}

#[test]
fn a_leader_that_hears_nobody_stops_claiming_to_lead() {
    let mut world = busy(1, Tuning::default());
    world.isolate(0);
    world.run(600);
    assert_eq!(world.status(0).leader, None);
    world.run(600);
    assert_ne!(world.status(0).role, Role::Leader);
}

#[test]
fn a_leader_syncs_before_it_replicates() {
    let mut world = World::settled(1, Tuning::default());
    let last = world.status(1).last;
    world.machine(0).disk_stalled_until = world.now_ms + 1000;
    world.propose(0);
    world.run(900);
    assert_eq!(world.status(1).last, last);
}

#[test]
fn a_batch_costs_one_write_each_and_three_messages_a_follower() {
    let mut world = World::settled(1, Tuning::default());
    let messages_before = world.messages_sent;
    world.run(1000);
    let idle = world.messages_sent - messages_before;
    assert_eq!(idle, 40);

    let writes_before = FOUNDERS.map(|node| world.machine(node).writes);
    (0..50).for_each(|_| world.propose(0));
    let applied_ms = world.run_until(1000, |world| world.applied(2) == 50).unwrap();
    assert!(applied_ms < 100, "followers heard of the commit after {applied_ms} ms");
    world.run(1000 - applied_ms);
    assert_eq!(FOUNDERS.map(|node| world.machine(node).writes - 1), writes_before);
    assert!(world.messages_sent - messages_before - 2 * idle <= 6);
}

#[test]
fn the_log_stays_small_though_a_follower_is_dead() {
    let mut world = busy(1, small_log());
    world.crash(2);
    world.run(20_000);
    assert!(world.applied(0) > 3000);
    for node in [0, 1] {
        assert!(world.status(node).log_bytes < 12_000);
        assert!(world.machine(node).disk.log.entries.len() < 200);
    }
}

#[test]
fn a_short_absence_needs_no_snapshot() {
    let mut world = busy(1, Tuning { retain_bytes: 1 << 20, ..small_log() });
    world.crash(2);
    world.run(5000);
    world.start(2);
    world.run_until(1000, |world| world.status(2).ready).unwrap();
    assert_eq!(world.status(0).counters.snapshots_begun, 0);
}

#[test]
fn a_snapshot_leaves_out_all_that_the_follower_has_saved() {
    let mut world = busy(1, small_log());
    world.crash(2);
    let saved = world.machine(2).disk.checkpoint.position.index;
    assert!(saved > 0);
    world.run(5000);
    world.start(2);
    // It may apply and save the rest of its own log meanwhile.
    let latest = std::cell::Cell::new(saved);
    let is_installed = |world: &World| {
        let is_installed = world.status(2).counters.snapshots_installed == 1;
        if !is_installed {
            latest.set(world.machines[2].disk.checkpoint.position.index);
        }
        is_installed
    };
    world.run_until(2000, is_installed).unwrap();
    assert!(latest.get() >= saved);
    assert_eq!(world.process(2).unwrap().store.left_out, latest.get());
}

#[test]
fn one_snapshot_is_enough_however_long_it_takes_over_a_bad_link() {
    let mut world = World::new(1);
    (world.tuning, world.snapshot_chunks) = (small_log(), 500);
    FOUNDERS.into_iter().for_each(|node| world.start(node));
    world.weather.load = 0.2;
    world.run(3000);
    world.weather = Weather { loss: 0.02, duplication: 0.1, jitter_ms: 3, load: 0.2, ..CALM };
    world.restart_with(2, Disk::default());
    world.run_until(60_000, |world| world.applied(2) + 50 > world.applied(0)).unwrap();
    assert_eq!(world.status(2).counters.snapshots_installed, 1);
    world.weather = Weather { load: 0.2, ..CALM };
    world.run(2000);
    assert!(world.status(0).log_bytes < 12_000, "the log is still pinned");
}

#[test]
fn an_idle_group_sends_its_checkpoint_at_its_nodes_pace_too() {
    let mut world = World::new(1);
    (world.tuning, world.snapshot_chunks) = (small_log(), 50);
    FOUNDERS.into_iter().for_each(|node| world.start(node));
    world.weather.load = 0.2;
    world.run(3000);
    world.weather.load = 0.0;
    let pace = hopwire_consensus::Pace::default();
    world.machine(0).process.as_mut().unwrap().group.keep_pace(&pace);
    // Another group has sent five seconds' worth.
    pace.note_piece(5 * 48_000_000, world.now());
    world.restart_with(2, Disk::default());
    world.run(4500);
    assert_eq!(world.status(2).counters.snapshots_installed, 0);
    world.run_until(3000, |world| world.status(2).counters.snapshots_installed == 1).unwrap();
}

#[test]
fn a_transfer_that_outlasts_the_log_does_not_pin_it_and_is_followed_by_a_shorter_one() {
    let mut world = World::new(1);
    world.tuning = Tuning { retain_more_bytes: 10_000, ..small_log() };
    world.snapshot_chunks = 2000;
    FOUNDERS.into_iter().for_each(|node| world.start(node));
    world.weather.load = 0.2;
    world.run(3000);
    world.restart_with(2, Disk::default());
    let has_installed = |world: &World| {
        assert!(world.status(0).log_bytes < 22_000, "the log is pinned");
        world.status(2).counters.snapshots_installed == 1
    };
    world.run_until(60_000, has_installed).unwrap();
    let first = world.process(2).unwrap().store.durable.position.index;

    world.run_until(1000, |world| world.status(2).receiving.is_some()).unwrap();
    world.weather.load = 0.0;
    world.run_until(60_000, |world| world.status(2).counters.snapshots_installed == 2).unwrap();
    assert_eq!(world.process(2).unwrap().store.left_out, first);
    world.run_until(60_000, |world| world.applied(2) == world.applied(0)).unwrap();
}

#[test]
fn a_follower_does_not_go_from_snapshot_to_snapshot_when_even_a_short_one_outlasts_the_log() {
    let mut world = World::new(1);
    world.tuning = Tuning { retain_more_bytes: 10_000, ..small_log() };
    world.snapshot_chunks = 4000;
    FOUNDERS.into_iter().for_each(|node| world.start(node));
    world.weather.load = 0.2;
    world.run(3000);
    world.restart_with(2, Disk::default());
    world.run_until(300_000, |world| world.applied(2) + 50 > world.applied(0)).unwrap();
    assert!(world.status(2).counters.snapshots_installed > 2, "the second was short enough");

    world.run(2000);
    world.isolate(2);
    world.run(35_000);
    assert!(world.status(0).log_bytes < 12_000, "the larger allowance has outlived the need");
}

#[test]
fn a_snapshot_for_a_follower_that_died_frees_the_log() {
    let mut world = busy(1, small_log());
    world.restart_with(2, Disk::default());
    world.run_until(1000, |world| world.status(2).receiving.is_some()).unwrap();
    world.crash(2);
    world.run(32_000);
    assert!(!world.process(0).unwrap().store.is_exporting());
    assert!(world.status(0).log_bytes < 12_000);
}

/// Raft does not promise right answers among liars, so the damaged message goes no further than
/// the replica that gets it.
#[test]
fn a_damaged_message_never_panics() {
    for seed in 0..300 {
        let mut world = busy(seed, Tuning::default());
        if seed % 2 == 0 {
            world.machine(0).paused_until = world.now_ms + 600;
            world.run(500 + seed);
        }
        world.links = world.links.map(|links| links.map(|_| Link::Holding));
        world.run(150);
        let (now, packets) = (world.now(), std::mem::take(&mut world.held));
        for packet in packets.iter().cycle().take(1000) {
            let mut bytes = postcard::to_stdvec(&packet.message).unwrap();
            // The first 17 bytes name the incarnations, and damage there is simply fenced off.
            for _ in 0..world.random.random_range(0..3) {
                let place = world.random.random_range(17.min(bytes.len() - 1)..bytes.len());
                bytes[place] = world.random.random::<u8>() >> world.random.random_range(0..8);
            }
            bytes.extend([1; 16]);
            let Ok(message) = postcard::from_bytes(&bytes) else { continue };
            let process = world.machine(packet.to).process.as_mut().unwrap();
            process
                .group
                .handle_message(NodeId(packet.from.into()), message, now, &mut process.store)
                .unwrap();
            process.group.advance(now, &mut process.store).unwrap();
        }
    }
}

#[test]
fn a_follower_that_lost_a_long_run_of_appends_catches_up_at_once() {
    let mut world = busy(0, Tuning { append_bytes: 1000, ..Tuning::default() });
    world.isolate(2);
    world.run(10_000);
    world.open_links();
    world.weather = CALM;
    world.run_until(3_000, |world| world.applied(2) == world.applied(0)).unwrap();
}
