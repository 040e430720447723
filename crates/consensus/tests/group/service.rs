//! What the group costs and how soon it serves, in simulated time over 30 ms links.

use hopwire_consensus::{Role, Tuning};
use rand::Rng;

use crate::world::{CALM, Disk, Link, SEATS, Weather, World};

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
    world.leader().is_some_and(|seat| seat != 0)
}

#[test]
fn the_preferred_seat_leads_soon_after_all_three_start() {
    for seed in 0..30 {
        let mut world = World::new(seed);
        world.preferred_leader = (seed % 3) as u8;
        for seat in SEATS {
            world.run(seed * 7);
            world.start(seat);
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
    assert_eq!(SEATS.map(|seat| world.status(seat).term), [term; 3]);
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

    let writes_before = SEATS.map(|seat| world.machine(seat).writes);
    (0..50).for_each(|_| world.propose(0));
    let applied_ms = world.run_until(1000, |world| world.applied(2) == 50).unwrap();
    assert!(applied_ms < 100, "followers heard of the commit after {applied_ms} ms");
    world.run(1000 - applied_ms);
    assert_eq!(SEATS.map(|seat| world.machine(seat).writes - 1), writes_before);
    assert!(world.messages_sent - messages_before - 2 * idle <= 6);
}

#[test]
fn the_log_stays_small_though_a_follower_is_dead() {
    let mut world = busy(1, small_log());
    world.crash(2);
    world.run(20_000);
    assert!(world.applied(0) > 3000);
    for seat in [0, 1] {
        assert!(world.status(seat).log_bytes < 12_000);
        assert!(world.machine(seat).disk.log.entries.len() < 200);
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
    world.run_until(2000, |world| world.status(2).counters.snapshots_installed == 1).unwrap();
    assert_eq!(world.process(2).unwrap().store.left_out, saved);
}

#[test]
fn a_new_leader_leaves_out_what_the_last_one_sent_and_waits_for_a_checkpoint_that_covers_it() {
    let checkpoint_every = std::time::Duration::from_secs(3600);
    let mut world = busy(1, Tuning { checkpoint_every, ..small_log() });
    world.crash(2);
    world.run(5000);
    world.weather.load = 0.0;
    world.run(500);
    let brought = world.status(0).last.index;
    assert!([0, 1].iter().all(|&seat| world.status(seat).checkpoint < brought));
    world.crash(0);
    [0, 2].into_iter().for_each(|seat| world.start(seat));
    world.machine(2).process.as_mut().unwrap().store.brought = brought;
    world.run_until(10_000, |world| world.status(2).counters.snapshots_installed == 1).unwrap();
    assert_eq!(world.process(2).unwrap().store.left_out, brought);
}

/// It can commit nothing, and so save no checkpoint of its own term, until that follower has one.
#[test]
fn a_new_leader_does_not_wait_for_a_checkpoint_if_its_only_follower_needs_the_snapshot() {
    let checkpoint_every = std::time::Duration::from_secs(3600);
    let mut world = busy(1, Tuning { checkpoint_every, ..small_log() });
    world.isolate(2);
    world.run(5000);
    world.weather.load = 0.0;
    world.run(500);
    let brought = world.status(0).last.index;
    assert!(world.status(1).checkpoint < brought);
    world.crash(0);
    world.machine(2).process.as_mut().unwrap().store.brought = brought;
    world.open_links();
    let has_committed = |world: &World| world.status(1).committed > brought;
    world.run_until(10_000, has_committed).expect("the group has stopped, with two replicas up");
    assert_eq!(world.status(2).counters.snapshots_installed, 1);
}

#[test]
fn one_snapshot_is_enough_however_long_it_takes_over_a_bad_link() {
    let mut world = World::new(1);
    (world.tuning, world.snapshot_chunks) = (small_log(), 500);
    SEATS.into_iter().for_each(|seat| world.start(seat));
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
fn a_transfer_that_outlasts_the_log_does_not_pin_it_and_is_followed_by_a_shorter_one() {
    let mut world = World::new(1);
    world.tuning = Tuning { retain_more_bytes: 10_000, ..small_log() };
    world.snapshot_chunks = 2000;
    SEATS.into_iter().for_each(|seat| world.start(seat));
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
        world.links = [[Link::Holding; 3]; 3];
        world.run(150);
        let (now, packets) = (world.now(), std::mem::take(&mut world.held));
        for packet in packets.iter().cycle().take(1000) {
            let mut bytes = postcard::to_stdvec(&packet.message).unwrap();
            // The first 17 bytes name the lives, and damage there is simply fenced off.
            for _ in 0..world.random.random_range(0..3) {
                let place = world.random.random_range(17.min(bytes.len() - 1)..bytes.len());
                bytes[place] = world.random.random::<u8>() >> world.random.random_range(0..8);
            }
            bytes.extend([1; 16]);
            let Ok(message) = postcard::from_bytes(&bytes) else { continue };
            let process = world.machine(packet.to).process.as_mut().unwrap();
            process.group.handle_message(packet.from, message, now, &mut process.store).unwrap();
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

/// One that has started again does not know who led, so it and its peer may count the same turn as
/// theirs. The longer links are those of a detour.
#[test]
fn two_survivors_do_not_split_the_vote_again_and_again() {
    for (delay_ms, restarted) in [30, 60, 100, 200].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let terms_and_ms = |seed| {
            let mut world = World::settled(seed, Tuning::default());
            world.weather.delay_ms = delay_ms;
            world.run(1000 + seed);
            let term = world.status(0).term;
            // Seats 0 and 1 are left, or 1 and 2.
            world.crash(if restarted == 0 { 2 } else { 0 });
            world.crash(restarted);
            world.run(1000);
            world.machine(restarted).trust_disk = true;
            world.start(restarted);
            let took = world.run_until(120_000, |world| world.leader().is_some()).unwrap();
            (world.status(1).term - term, took)
        };
        let worst = (0..100).map(terms_and_ms).max().unwrap();
        println!("{delay_ms} ms links, seat {restarted}: at worst {worst:?} terms and ms");
        assert!(worst.0 <= if delay_ms > 100 { 10 } else { 5 });
    }
}

/// How many of the entries that it had applied before it stopped.
fn unapplied_while_waiting_for_a_snapshot(has_new_term: bool) -> u64 {
    let tuning = Tuning { checkpoint_every_bytes: 20_000, ..small_log() };
    let mut world = World::new(1);
    (world.tuning, world.snapshot_chunks) = (tuning, 2000);
    SEATS.into_iter().for_each(|seat| world.start(seat));
    world.weather.load = 0.2;
    world.run(1000);
    let applied = world.applied(2);
    world.crash(2);
    assert!(applied > 50 && world.machine(2).disk.checkpoint.position.index == 0);
    if has_new_term {
        world.set_link(1, 0, Link::Cut);
        world.run(2000);
        world.open_links();
    }
    world.run(10_000);
    let own_term = world.machine(2).disk.log.entries.last().unwrap().position.term;
    assert_eq!(world.status(0).term > own_term, has_new_term);
    world.start(2);
    world.run_until(2000, |world| world.status(2).receiving.is_some()).unwrap();
    world.run(500);
    assert_eq!(world.status(2).counters.snapshots_installed, 0);
    applied.saturating_sub(world.applied(2))
}

/// What it makes of its log may be the only sound copy of history that the snapshot needs.
#[test]
fn a_follower_that_waits_for_a_snapshot_applies_its_own_log_meanwhile() {
    for has_new_term in [false, true] {
        let lacking = unapplied_while_waiting_for_a_snapshot(has_new_term);
        assert!(lacking <= if has_new_term { 2 } else { 0 }, "{lacking} entries");
    }
}

#[test]
fn a_follower_that_waits_for_a_snapshot_applies_all_its_log_after_a_change_of_term() {
    let lacking = unapplied_while_waiting_for_a_snapshot(true);
    assert_eq!(lacking, 0, "its last entries wait for the snapshot");
}
