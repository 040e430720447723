//! Rules that other stories pass without, since something else usually gets there first.

use hopwire_consensus::{
    Claim, Claimant, Configuration, GroupRecord, GroupRequest, Hosts, Incarnation, Landmark,
    Members, Refusal, Stage,
};
use hopwire_model::{LogPosition, ReplicaSet};

use crate::world::{Disk, FOUNDERS, World, founder, founding_aim};

fn set(nodes: &[u8]) -> ReplicaSet {
    nodes.iter().copied().map(founder).collect()
}

fn claim(term: u64, node: u8) -> GroupRequest {
    let by = Claimant { replica: founder(node), incarnation: Incarnation(node.into()) };
    let last = LogPosition { term: 1, index: 1 };
    GroupRequest::Claim(Claim { term, by, last, votes: Vec::new() })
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
