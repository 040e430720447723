//! Rules that other stories pass without, since something else usually gets there first.

use hopwire_consensus::{
    Claimant, Configuration, GroupRecord, GroupRequest, Hosts, Incarnation, Landmark, Members,
    Refusal, Stage, TermRequest,
};
use hopwire_model::{LogPosition, ReplicaSet};

use crate::world::{Disk, FOUNDERS, Link, World, founder, founding_aim};

fn set(nodes: &[u8]) -> ReplicaSet {
    nodes.iter().copied().map(founder).collect()
}

fn claim(term: u64, node: u8) -> GroupRequest {
    let by = Claimant { replica: founder(node), incarnation: Incarnation(node.into()) };
    let last = LogPosition { term: 1, index: 1 };
    GroupRequest::Claim(TermRequest { term, by, last, votes: Vec::new() })
}

fn landmark(index: u64, nodes: &[u8]) -> GroupRequest {
    let (position, members) = (LogPosition { term: 2, index }, Members::short(1, set(nodes)));
    GroupRequest::Landmark { landmark: Landmark { position, members }, is_awaited: true }
}

#[test]
fn a_term_is_granted_once_and_to_no_replica_that_is_dropped_or_revoked() {
    let mut record = GroupRecord::founding(founding_aim());
    let hosts = Hosts { hosted: set(&FOUNDERS), revoked: set(&[2]) };
    assert_eq!(record.apply(&claim(2, 3), &hosts), Err(Refusal::Dropped));
    assert_eq!(record.apply(&claim(2, 2), &hosts), Err(Refusal::Revoked));
    assert_eq!(record.apply(&claim(2, 0), &hosts), Ok(()));
    assert_eq!(record.apply(&claim(2, 1), &hosts), Err(Refusal::WrongTerm));
}

#[test]
fn a_landmark_never_goes_back_nor_lists_a_dropped_replica() {
    let mut record = GroupRecord::founding(founding_aim());
    let hosts = Hosts { hosted: set(&FOUNDERS), revoked: set(&[]) };
    for request in [claim(2, 0), landmark(9, &FOUNDERS)] {
        record.apply(&request, &hosts).unwrap();
    }
    assert_eq!(record.apply(&landmark(8, &FOUNDERS), &hosts), Err(Refusal::BelowLandmark));
    assert_eq!(record.apply(&landmark(10, &[0, 1, 3]), &hosts), Err(Refusal::Dropped));
}

#[test]
fn a_leader_that_reaches_only_the_directory_commits_nothing() {
    let mut world = World::controller(1);
    world.crash(2);
    world.commit(1);
    world.isolate(0);
    world.propose(0);
    world.run(5000);
    assert_eq!(world.history.count(), 1);
}

/// Under the short landmark, any log that reaches it could still claim.
#[test]
fn a_group_that_goes_full_commits_nothing_until_a_landmark_says_so() {
    let mut world = World::controller(1);
    world.restart(2);
    world.run_until(2000, |world| world.status(2).ready).unwrap();
    world.run(500);
    world.stop_directory();
    let before = world.status(0).counters.promotions_begun;
    world.run_until(5000, |world| world.status(0).counters.promotions_begun > before).unwrap();
    world.propose(0);
    world.run(400);
    assert_eq!(FOUNDERS.map(|node| world.status(node).last), [world.status(0).last; 3]);
    assert_eq!(world.history.count(), 0);
}

/// The library sees each of these logs as ending at its checkpoint.
#[test]
fn logs_with_the_same_hole_elect_nobody() {
    let mut world = World::new(1).granted();
    world.tuning.checkpoint_every_bytes = 1;
    let mut world = world.settle();
    world.commit(1);
    world.run(2000);
    world.stop_directory();
    let first = world.status(0).last.index + 1;
    for _ in 0..3 {
        world.propose(0);
        world.run(3);
    }
    let checkpoints = FOUNDERS.map(|node| world.disk(node).checkpoint);
    world.run_until(200, |world| world.history.count() == 4).unwrap();
    for (node, checkpoint) in FOUNDERS.into_iter().zip(checkpoints) {
        let disk = Disk { checkpoint, ..world.disk(node) };
        world.restart_with(node, disk.with_hole(first..first + 1));
    }
    world.grantor().cut_off.clear();
    world.run(20_000);
    assert_eq!(world.record().term, 2);
}

#[test]
fn a_change_from_five_members_to_three_needs_three_of_the_old_voters() {
    let joint = Configuration {
        stage: Stage::Joint(set(&[0, 1, 4])),
        was_large: true,
        ..Configuration::settled(2, set(&FOUNDERS))
    };
    let is_quorum = |nodes: &[u8]| joint.is_quorum(|voter| set(nodes).contains(&voter));
    assert!(!is_quorum(&FOUNDERS) && is_quorum(&[0, 1, 4]));
}

#[test]
fn a_term_is_granted_by_votes_only_once_it_is_on_every_voters_disk() {
    let mut world = World::controller(1);
    FOUNDERS.into_iter().for_each(|node| world.restart(node));
    world.machine(2).disk_delay_ms = 150;
    world.run_until(5000, |world| world.record().term > 2).unwrap();
    for node in FOUNDERS {
        world.restart_with(node, world.disk(node));
        assert_eq!(world.status(node).term, world.record().term);
    }
}

/// The old disks pass for intact, and reach the landmark.
#[test]
fn a_replica_votes_for_no_log_that_lacks_a_commit_which_it_has_lost_itself() {
    let mut world = World::controller(1);
    let (old, first) = ([1, 2].map(|node| world.disk(node)), world.status(0).last.index + 1);
    world.stop_directory();
    world.commit(3);
    world.restart_with(0, world.disk(0).with_hole(first..first + 3));
    [1, 2].into_iter().zip(old).for_each(|(node, disk)| world.restart_with(node, disk));
    world.grantor().cut_off.clear();
    world.run(10_000);
    assert_eq!(world.record().term, 2);
}

/// A short landmark below that entry could still be logged, and a log that ends there then claim.
#[test]
fn a_group_that_has_gone_short_needs_a_landmark_even_for_what_all_three_have() {
    let mut world = World::controller(1);
    let before = world.status(0).counters.demotions_begun;
    world.stop_directory();
    [0, 1].into_iter().for_each(|node| world.set_link(2, node, Link::Cut));
    world.propose(0);
    world.run_until(1000, |world| world.status(0).counters.demotions_begun > before).unwrap();
    world.propose(0);
    world.run(100);
    world.open_links();
    world.propose(0);
    world.run(1000);
    assert_eq!(FOUNDERS.map(|node| world.status(node).last), [world.status(0).last; 3]);
    assert_eq!(world.history.count(), 1);
}

#[test]
fn a_follower_tells_the_other_of_an_entry_only_once_it_has_synced_it() {
    let mut world = World::controller(1);
    world.stop_directory();
    world.machine(2).disk_stalled_until = u64::MAX;
    world.propose(0);
    world.run(1000);
    assert_eq!(world.history.count(), 0);
}

/// Node 2 tells node 1 of many entries, which the next term replaces with few.
#[test]
fn what_a_follower_has_told_the_other_counts_in_no_later_term() {
    let mut world = World::controller(1);
    world.grantor().cut_off = vec![0, 2];
    world.set_link(0, 1, Link::Cut);
    (0..30).for_each(|_| world.propose(0));
    world.run(70);
    world.isolate(0);
    world.run_until(5000, |world| world.leader() == Some(1)).unwrap();
    world.open_links();
    world.grantor().cut_off.clear();
    let is_back = |world: &World| world.record().leader.is_some_and(|it| it.replica == founder(0));
    world.run_until(30_000, is_back).unwrap();
    world.set_link(2, 1, Link::Dropping);
    world.run(8000);
    assert!(world.leader() == Some(0) && world.status(1).full);
    world.stop_directory();
    world.isolate(2);
    world.propose(0);
    world.run(1000);
    assert_eq!(world.history.count(), 0);
}

/// A short group whose leader has just appended a full members entry, and sent it to nobody.
fn about_to_go_full(mut world: World) -> World {
    world.restart(2);
    world.run_until(2000, |world| world.status(2).ready).unwrap();
    let before = world.status(0).counters.promotions_begun;
    world.run_until(5000, |world| world.status(0).counters.promotions_begun > before).unwrap();
    world
}

/// It would name the short members for an entry that the full ones govern.
#[test]
fn a_follower_asks_for_no_landmark_beyond_its_own_log() {
    let mut world = about_to_go_full(World::controller(1));
    world.set_link(0, 1, Link::Cut);
    world.run(200);
    assert!(world.status(2).last > world.status(1).last);
    assert_eq!(world.record().landmark.position, world.status(1).last);
}

/// All three have an entry after a full members entry that has no landmark. A newcomer that has only
/// the members entry is granted a term, commits that, and tells node 2, which is still in the old term.
#[test]
fn a_later_leaders_commit_of_a_members_entry_commits_nothing_after_it() {
    let mut world = World::controller(1);
    world.order(&[0, 1, 3]);
    world.set_eligible(3, false);
    let mut world = about_to_go_full(world);
    world.grantor().cut_off = FOUNDERS.into();
    world.run(10);
    world.set_link(0, 3, Link::Cut);
    world.propose(0);
    world.run(100);
    world.crash(0);
    world.isolate(2);
    // They then meet anew, and the introduction comes before any heartbeat.
    world.restart(3);
    world.run_until(10_000, |world| world.leader() == Some(3)).unwrap();
    world.open_links();
    world.commit(1);
    world.run(2000);
    assert_eq!((world.history.count(), world.applied(2)), (1, 1));
}

/// The leader never hears node 1, so only node 2 can know of three copies.
#[test]
fn a_voter_commits_on_anothers_word_unless_that_one_has_started_again() {
    for restarts in [false, true] {
        let mut world = World::founded_on(&[0, 1, 2, 3, 4], 1).settle();
        let old = world.disk(1);
        [3, 4].into_iter().for_each(|node| world.isolate(node));
        world.set_link(1, 0, Link::Cut);
        world.set_link(0, 2, Link::Holding);
        world.propose(0);
        world.run(50);
        if restarts {
            let fenced = |world: &World| world.status(2).counters.incarnations_fenced;
            let before = fenced(&world);
            world.restart_with(1, old);
            world.run_until(200, |world| fenced(world) > before).expect("it is not admitted");
        }
        world.run(50);
        world.set_link(0, 2, Link::Open);
        world.release_held();
        world.run(100);
        assert_eq!(world.history.count(), u64::from(!restarts));
    }
}
