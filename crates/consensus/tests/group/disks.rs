//! One story for each way in which a lying disk could undo a promise.

use hopwire_consensus::{Role, Tuning};
use hopwire_model::{LogEntry, LogPosition};

use crate::world::{Disk, FOUNDERS, Link, World, founder};

fn settled() -> World {
    World::settled(1, Tuning::default())
}

fn has_rejoined(node: u8) -> impl Fn(&World) -> bool {
    move |world| world.status(node).role != Role::Rejoining
}

/// With every link open, all three come to hold whatever any has applied, and one entry more.
fn assert_heals(world: &mut World) {
    world.open_links();
    world.run(10_000);
    let applied_before = world.history.count();
    world.propose(0);
    world.run(500);
    assert!(world.history.count() > applied_before);
    assert_eq!(FOUNDERS.map(|node| world.applied(node)), [world.history.count(); 3]);
}

/// Nodes 0 and 1 commit an entry that node 2 never sees. Returns node 1's disk from before that.
fn commit_without_node_2(world: &mut World) -> Disk {
    let old = world.machine(1).disk.clone();
    world.set_link(0, 2, Link::Cut);
    world.propose(0);
    world.run_until(200, |world| world.applied(0) == 1).unwrap();
    old
}

#[test]
fn one_peers_answer_is_not_enough_to_rejoin() {
    let mut world = settled();
    let old = commit_without_node_2(&mut world);
    world.isolate(0);
    world.restart_with(1, old);
    world.run(5000);
    assert_eq!(world.status(1).waiting_for, [founder(0)]);
    assert_eq!(world.leader(), None);
    assert_heals(&mut world);
}

#[test]
fn a_replica_elects_nobody_who_lacks_what_it_forgot() {
    for preferred_leader in [1, 2] {
        let mut world = settled();
        let old = commit_without_node_2(&mut world);
        // The leader restarts too, so it no longer knows that the entry was committed.
        world.crash(0);
        world.open_links();
        world.start(0);
        world.preferred_leader = preferred_leader;
        world.restart_with(1, old);
        world.run_until(500, has_rejoined(1)).unwrap();
        world.crash(0);
        world.run(5000);
        assert_eq!(world.leader(), None);
        assert!(world.status(1).must_reach.is_some());
        world.start(0);
        world.run_until(5000, |world| world.applied(2) == 1).unwrap();
    }
}

#[test]
fn what_only_a_follower_knew_to_be_committed_outlives_its_leaders_disk() {
    let mut world = settled();
    let old = world.machine(0).disk.clone();
    world.set_link(0, 2, Link::Cut);
    world.set_link(1, 0, Link::Cut);
    world.propose(0);
    world.run_until(200, |world| world.applied(1) == 1).unwrap();
    assert_eq!(world.applied(0), 0);
    world.crash(0);
    world.open_links();
    world.restart_with(0, old);
    world.run_until(500, has_rejoined(0)).unwrap();
    world.isolate(1);
    world.run(5000);
    assert_eq!(world.leader(), None, "nodes 0 and 2 both lack the entry");
    assert_heals(&mut world);
}

#[test]
fn a_forgotten_vote_is_not_cast_again() {
    let mut world = settled();
    let old = world.machine(0).disk.clone();
    // Node 1 wins with the vote of node 0, and loses power before its term leaves any entry.
    world.preferred_leader = 1;
    world.cut_between(1, 2);
    world.restart_with(0, old.clone());
    world.run_until(500, has_rejoined(0)).unwrap();
    world.isolate(2);
    world.run_until(2000, |world| world.status(1).role == Role::Leader).unwrap();
    let (term, durable) = (world.status(1).term, world.machine(1).disk.clone());
    world.restart_with(1, durable);
    // Node 2, which has not heard of that term, asks for the same vote.
    world.restart_with(0, old);
    world.open_links();
    world.cut_between(1, 2);
    world.run_until(3000, |world| world.status(2).term >= term).unwrap();
    assert_eq!(world.status(0).term, term, "node 0 stood before it was asked");
    assert_eq!((world.status(2).term, world.status(2).role), (term, Role::Follower));
    world.run_until(3000, |world| world.leader().is_some()).unwrap();
    assert!(world.status(world.leader().unwrap()).term > term);
}

#[test]
fn an_acknowledgement_from_an_earlier_incarnation_commits_nothing() {
    let mut world = settled();
    world.set_link(0, 2, Link::Cut);
    world.set_link(1, 0, Link::Holding);
    world.propose(0);
    world.run(50);
    world.set_link(1, 0, Link::Open);
    world.restart_with(1, Disk::default());
    world.run_until(500, |world| world.status(0).counters.incarnations_fenced == 1).unwrap();
    world.set_link(0, 1, Link::Cut);
    world.release_held();
    world.run(100);
    assert_eq!(world.applied(0), 0, "only the leader has the entry");
    assert_heals(&mut world);
}

#[test]
fn an_append_from_an_earlier_incarnation_is_not_taken() {
    let mut world = settled();
    let old = world.machine(0).disk.clone();
    world.set_link(0, 1, Link::Holding);
    world.set_link(0, 2, Link::Cut);
    world.propose(0);
    world.run(10);
    world.open_links();
    world.restart_with(0, old);
    world.run_until(500, has_rejoined(0)).unwrap();
    let reported = world.status(1).last;
    world.release_held();
    world.run(2);
    assert_eq!(world.status(1).last, reported);
    assert_heals(&mut world);
}

#[test]
fn replaying_the_greetings_of_earlier_incarnations_locks_nobody_out() {
    let mut world = settled();
    let mut recorded = Vec::new();
    world.set_link(1, 0, Link::Holding);
    for _ in 0..3 {
        world.restart_with(1, Disk::default());
        for _ in 0..50 {
            world.run(10);
            recorded.extend(world.held.clone());
            world.release_held();
        }
    }
    world.open_links();
    world.crash(2);
    world.held = recorded.into_iter().rev().collect();
    world.release_held();
    world.propose(0);
    world.run(200);
    assert_eq!((world.applied(0), world.status(0).counters.incarnations_fenced), (1, 3));
}

#[test]
fn a_bar_that_nobody_can_reach_any_more_is_lowered() {
    let mut world = settled();
    commit_without_node_2(&mut world);
    // The leader writes an entry that nobody else gets, and node 1 learns only that it exists.
    world.isolate(0);
    world.propose(0);
    world.run(10);
    world.crash(0);
    world.crash(1);
    world.open_links();
    world.start(0);
    world.start(1);
    world.run_until(500, has_rejoined(1)).unwrap();
    world.restart_with(0, Disk::default());
    assert!(world.status(1).must_reach > Some(world.status(1).last));
    assert_heals(&mut world);
}

#[test]
fn a_hole_below_the_checkpoint_does_not_cost_later_entries_at_the_next_start() {
    let mut world = settled();
    (0..3).for_each(|_| world.propose(0));
    world.run_until(30_000, |world| world.status(1).checkpoint == 5).unwrap();
    let mut disk = world.machine(1).disk.clone();
    let entry = |index| LogEntry::command(LogPosition { term: 2, index }, "x".into());
    disk.log.entries = vec![entry(3), entry(5)];
    world.restart_with(1, disk);
    world.propose(0);
    world.run_until(1000, |world| world.applied(1) == 4).unwrap();
    world.crash(1);
    world.start(1);
    assert_eq!(world.status(1).last.index, 6);
}

#[test]
fn a_rejection_that_comes_after_a_snapshot_does_not_have_it_sent_for_ever() {
    let mut world = settled();
    for _ in 0..2 {
        world.propose(0);
        world.run(30_000);
    }
    world.set_link(2, 0, Link::Holding);
    world.restart_with(2, Disk::default());
    // Each time that the follower speaks, all that it has said before arrives again behind it.
    let mut said = Vec::new();
    for _ in 0..3000 {
        world.run(1);
        if !world.held.is_empty() {
            said.append(&mut world.held);
            said.iter().rev().for_each(|packet| world.deliver(packet.clone()));
        }
    }
    assert_eq!(world.status(2).counters.snapshots_installed, 1);
    assert_heals(&mut world);
}

#[test]
fn empty_disks_never_found_a_group() {
    let mut world = World::new(1);
    for node in FOUNDERS {
        world.machine(node).trust_disk = true;
        world.restart_with(node, Disk::default());
    }
    world.run(10_000);
    for node in FOUNDERS {
        assert_eq!((world.status(node).term, world.status(node).ready), (0, false));
    }
}

#[test]
fn a_trusted_disk_does_not_wait_for_a_dead_peer() {
    let mut world = settled();
    commit_without_node_2(&mut world);
    world.crash(0);
    world.crash(1);
    world.machine(1).trust_disk = true;
    world.start(1);
    world.run_until(3000, |world| world.applied(2) == 1).unwrap();
    assert_eq!(world.status(1).counters.disks_trusted, 1);
    world.start(0);
    assert_heals(&mut world);
}
