//! One story for each rule that makes a change of members safe.

use std::time::Duration;

use hopwire_consensus::{Role, Stage, Tuning};
use hopwire_model::Checkpoint;

use crate::history::State;
use crate::world::{Disk, FOUNDERS, Link, NODES, World, founder, founding_aim};

/// Nobody is demoted, so that each story has only the changes that it orders.
fn settled_on(nodes: &[u8]) -> World {
    let mut world = World::founded_on(nodes, 1);
    world.tuning = Tuning { demote_after: Duration::MAX, ..Tuning::default() };
    nodes.iter().for_each(|&node| world.start(node));
    world.run(1000);
    assert_eq!(world.leader(), Some(0));
    world
}

/// The newcomers catch up, and stay learners until [`release`].
fn order_and_hold(world: &mut World, nodes: &[u8]) {
    world.order(nodes);
    NODES.into_iter().for_each(|node| world.set_eligible(node, false));
    world.run(1000);
}

fn release(world: &mut World) {
    NODES.into_iter().for_each(|node| world.set_eligible(node, true));
}

fn split(world: &mut World, side: &[u8]) {
    for other in NODES.into_iter().filter(|node| !side.contains(node)) {
        side.iter().for_each(|&node| world.cut_between(node, other));
    }
}

fn restart(world: &mut World, node: u8) {
    world.crash(node);
    world.start(node);
}

fn awaited_by(world: &World, node: u8) -> Vec<u16> {
    world.status(node).waiting_for.iter().map(|replica| replica.node.0).collect()
}

/// The order is carried out, and all that it wants hold whatever any has applied, and one more.
fn assert_heals(world: &mut World) {
    world.open_links();
    release(world);
    world.hosts().into_iter().for_each(|node| world.start(node));
    world.run(10_000);
    assert!(world.is_reached());
    world.confirm();
    let applied_before = world.history.count();
    world.propose(world.leader().unwrap());
    world.run(500);
    for node in world.hosts() {
        assert_eq!(world.applied(node), applied_before + 1);
    }
}

#[test]
fn a_learner_does_not_take_itself_and_the_leader_for_a_quorum() {
    let mut world = settled_on(&FOUNDERS);
    order_and_hold(&mut world, &[0, 1, 3]);
    split(&mut world, &[0, 3]);
    world.propose(0);
    world.run(3000);
    assert_eq!((world.applied(3), world.leader()), (0, Some(1)));
    assert_heals(&mut world);
}

#[test]
fn a_follower_that_catches_up_in_one_batch_does_not_count_by_voters_that_were_replaced() {
    let mut world = settled_on(&FOUNDERS);
    order_and_hold(&mut world, &[0, 1, 2, 3, 4]);
    world.set_link(0, 1, Link::Holding);
    release(&mut world);
    world.run_until(2000, World::is_reached).unwrap();
    split(&mut world, &[0, 1]);
    world.propose(0);
    world.run(5);
    world.release_held();
    world.run(3000);
    assert_eq!(world.status(1).last, world.status(0).last);
    assert_eq!(world.applied(1), 0, "two of five are no quorum");
    assert_heals(&mut world);
}

#[test]
fn a_restart_does_not_put_a_replica_back_in_its_checkpoints_configuration() {
    let mut world = settled_on(&FOUNDERS);
    order_and_hold(&mut world, &[0, 1, 3]);
    world.isolate(2);
    release(&mut world);
    world.run_until(2000, World::is_reached).unwrap();
    [0, 1, 3].into_iter().for_each(|node| restart(&mut world, node));
    world.run_until(500, |world| world.status(1).role != Role::Rejoining).unwrap();
    world.open_links();
    split(&mut world, &[1, 2]);
    // Node 2 has heard nothing of its removal, and would gladly vote.
    assert_eq!(world.run_until(5000, |world| world.status(1).role == Role::Leader), None);
    assert_heals(&mut world);
}

#[test]
fn a_power_cut_just_after_a_move_leaves_nobody_waiting_for_the_replica_that_was_deleted() {
    for is_leaders_disk_lost in [false, true] {
        let mut world = settled_on(&FOUNDERS);
        world.move_to(&[0, 1, 3]);
        NODES.into_iter().for_each(|node| world.crash(node));
        if is_leaders_disk_lost {
            world.machine(0).disk = Disk::default();
        }
        assert_heals(&mut world);
    }
}

#[test]
fn a_leader_hands_over_before_its_own_removal() {
    let mut world = settled_on(&FOUNDERS);
    world.weather.load = 0.2;
    let term = world.status(0).term;
    world.order(&[3, 1, 2]);
    let unserved_ms =
        (0..3000).filter(|_| world.run_until(1, |it| it.leader().is_none()).is_some());
    assert!(unserved_ms.count() <= 250);
    assert!(world.is_reached());
    assert_eq!((world.leader(), world.status(3).term), (Some(3), term + 1));
    assert_eq!(world.status(0).counters.handovers_begun, 1);
    // It is fed for as long as it is hosted, since reads are still sent there.
    assert!(world.applied(0) + 30 > world.applied(3));
}

#[test]
fn a_leader_stops_at_the_commit_of_its_own_removal() {
    let mut world = settled_on(&FOUNDERS);
    world.order(&[1, 2, 3]);
    world.run_until(3000, |world| world.leader() == Some(1)).unwrap();
    // Only node 0 gets the entry that removes it, so only node 0 can be elected.
    split(&mut world, &[0, 1]);
    world.run(40);
    world.crash(1);
    world.open_links();
    let has_been_removed = |world: &World| matches!(world.stage(0), Stage::Left(_));
    world.run_until(3000, has_been_removed).unwrap();
    let status = world.status(0);
    assert_eq!((status.counters.elections_won, status.role), (2, Role::Follower));
    assert_heals(&mut world);
}

#[test]
fn the_new_voters_commit_nothing_alone_while_the_old_may_not_know_of_them() {
    let mut world = settled_on(&FOUNDERS);
    order_and_hold(&mut world, &[0, 3, 4]);
    release(&mut world);
    world.run_until(1000, |world| world.voters(0) == [0, 3, 4]).unwrap();
    split(&mut world, &[0, 3, 4]);
    world.propose(0);
    world.run(3000);
    assert_eq!(world.history.count(), 0);
    assert_heals(&mut world);
}

#[test]
fn an_old_disk_asks_the_voters_that_the_answers_name() {
    let mut world = settled_on(&FOUNDERS);
    let old = world.machine(1).disk.clone();
    world.order(&[0, 1, 3]);
    world.run_until(3000, World::is_reached).unwrap();
    world.cut_between(1, 3);
    world.machine(1).stale_map = Some(founding_aim());
    world.restart_with(1, old);
    world.run(3000);
    assert_eq!(awaited_by(&world, 1), [3]);
    assert_heals(&mut world);
}

#[test]
fn an_old_disk_asks_the_voters_of_a_change_that_is_only_pending() {
    let mut world = settled_on(&FOUNDERS);
    let old = world.machine(1).disk.clone();
    order_and_hold(&mut world, &[0, 1, 3]);
    let last = world.status(0).last;
    release(&mut world);
    world.run_until(1000, |world| world.status(0).last > last).unwrap();
    world.machine(0).disk_stalled_until = world.now_ms + 1000;
    world.cut_between(1, 3);
    world.restart_with(1, old);
    world.run(900);
    assert_eq!((world.stage(0), awaited_by(&world, 1)), (Stage::Settled, vec![3]));
    assert_heals(&mut world);
}

#[test]
fn a_start_asks_the_outgoing_voter_until_the_third_entry_has_committed() {
    let mut world = settled_on(&FOUNDERS);
    world.order(&[0, 1, 3]);
    world.run_until(3000, |world| matches!(world.stage(0), Stage::Left(_))).unwrap();
    world.machine(0).disk_stalled_until = world.now_ms + 1000;
    world.crash(2);
    restart(&mut world, 1);
    world.run(900);
    assert_eq!((awaited_by(&world, 1), world.is_reached()), (vec![2], false));
    world.run_until(1000, |world| world.status(1).ready).unwrap();
}

#[test]
fn answers_from_before_an_election_do_not_count_because_the_map_has_moved_on() {
    let mut world = settled_on(&FOUNDERS);
    order_and_hold(&mut world, &[2, 1, 3]);
    world.cut_between(0, 1);
    restart(&mut world, 1);
    world.run(500);
    assert_eq!(awaited_by(&world, 1), [0]);
    world.isolate(1);
    release(&mut world);
    world.run_until(5000, World::is_reached).unwrap();
    world.confirm();
    world.run(2000);
    assert_eq!(world.status(1).role, Role::Rejoining);
    world.open_links();
    world.run_until(500, |world| world.status(1).role != Role::Rejoining).unwrap();
    assert_eq!(world.status(1).term, world.status(2).term);
}

#[test]
fn a_start_hears_all_of_five() {
    let mut world = settled_on(&NODES[..5]);
    world.crash(4);
    restart(&mut world, 1);
    world.run(3000);
    assert_eq!(awaited_by(&world, 1), [4]);
    assert_heals(&mut world);
}

#[test]
fn a_start_hears_all_of_four() {
    let mut world = settled_on(&NODES[..4]);
    split(&mut world, &[0, 1]);
    restart(&mut world, 1);
    world.run(3000);
    assert_eq!(awaited_by(&world, 1), [2, 3]);
    world.crash(3);
    world.open_links();
    world.run(3000);
    assert_eq!(awaited_by(&world, 1), [3]);
    assert_heals(&mut world);
}

#[test]
fn a_replica_with_no_state_asks_too() {
    let mut world = settled_on(&FOUNDERS);
    world.cut_between(2, 3);
    world.order(&[0, 1, 3]);
    world.run(3000);
    assert_eq!((awaited_by(&world, 3), world.voters(0)), (vec![2], FOUNDERS.to_vec()));
    assert_heals(&mut world);
}

#[test]
fn a_later_replica_on_the_same_node_does_not_answer_for_one_that_was_deleted() {
    let mut world = settled_on(&FOUNDERS);
    let old = world.machine(1).disk.clone();
    world.move_to(&[0, 1, 3]);
    split(&mut world, &[1, 2]);
    world.machine(1).stale_map = Some(founding_aim());
    world.restart_with(1, old);
    world.order(&[0, 2, 3]);
    world.set_link(2, 1, Link::Holding);
    world.machine(2).stale_map =
        Some(hopwire_consensus::Aim { hosted: world.map.wanted, ..world.map });
    restart(&mut world, 2);
    world.held.clear();
    world.run(1000);
    assert!(world.held.is_empty(), "it answered another's mail");
    assert_eq!(world.status(1).waiting_for, [founder(0), founder(2)]);
}

#[test]
fn a_leader_with_an_old_map_does_not_go_back() {
    let mut world = settled_on(&FOUNDERS);
    order_and_hold(&mut world, &[0, 1, 3]);
    world.machine(1).stale_map = Some(world.map);
    world.order(&[0, 1, 2]);
    world.run_until(1000, World::is_reached).unwrap();
    release(&mut world);
    world.machine(0).paused_until = world.now_ms + 1500;
    world.run_until(1500, |world| world.leader() == Some(1)).unwrap();
    world.run(2000);
    assert_eq!(world.voters(1), FOUNDERS);
}

#[test]
fn a_newcomer_that_missed_the_commit_of_its_promotion_still_comes_to_stand() {
    let mut world = settled_on(&FOUNDERS);
    order_and_hold(&mut world, &[0, 1, 3]);
    release(&mut world);
    world.run_until(1000, |world| world.status(3).last.index == 3).unwrap();
    // Node 3 gets the longest log, and does not hear what of it is committed.
    [1, 2].into_iter().for_each(|node| world.set_link(0, node, Link::Cut));
    world.propose(0);
    world.run(5);
    world.set_link(0, 3, Link::Cut);
    world.run_until(100, |world| world.stage(0) != Stage::Settled).unwrap();
    world.machine(0).disk_stalled_until = u64::MAX;
    world.set_link(0, 1, Link::Open);
    world.run_until(200, |world| world.stage(1) != Stage::Settled).unwrap();
    world.crash(0);
    world.run_until(5000, |world| world.leader() == Some(3)).unwrap();
}

#[test]
fn an_election_that_needs_every_vote_is_not_split_again_and_again_where_taking_turns_fails() {
    let replacement_ms = |seed| {
        let tuning = Tuning { election_stagger: Duration::from_millis(5), ..Tuning::default() };
        let mut world = World::settled(seed, tuning);
        world.order(&[0, 3, 4]);
        world.run_until(3000, |world| world.voters(3) == [0, 3, 4]).unwrap();
        world.crash(0);
        world.run_until(60_000, |world| world.leader().is_some()).unwrap_or(u64::MAX)
    };
    let mut times = Vec::from_iter((0..30).map(replacement_ms));
    times.sort();
    println!("median {} ms, worst {} ms", times[15], times[29]);
    assert!(times[29] <= 6000);
}

#[test]
fn a_group_grows_from_one_voter_and_shrinks_to_one() {
    let mut world = settled_on(&[0]);
    world.propose(0);
    for nodes in [&[0, 1, 2][..], &[3, 4, 5, 6, 1], &[2, 6], &[0]] {
        world.move_to(nodes);
        assert_heals(&mut world);
    }
    assert_eq!(world.applied(0), 5);
}

#[test]
fn a_splits_child_goes_on_from_any_two_replicas_and_never_from_an_empty_one() {
    let founding = settled_on(&FOUNDERS).process(0).unwrap().group.founding(1).unwrap();
    let checkpoint: Checkpoint = founding.checkpoint(State::default().encode());
    let mut world = World::new(2).granted();
    for node in [0, 1] {
        world.restart_with(node, Disk::default());
    }
    assert_eq!(world.run_until(10_000, |world| world.leader().is_some()), None);

    world.crash(1);
    world.restart_with(0, Disk { checkpoint: checkpoint.clone(), ..Disk::default() });
    world.restart_with(2, Disk { checkpoint, ..Disk::default() });
    world.run_until(500, |world| world.leader() == Some(0)).unwrap();
    assert_heals(&mut world);
}
