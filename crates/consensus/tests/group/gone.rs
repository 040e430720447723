//! The directory's quorum of three, and the operator's word that a machine is gone.

use hopwire_consensus::{Role, Tuning};

use crate::world::{Disk, Link, NODES, World};

fn settled_on(count: usize) -> World {
    World::founded_on(&NODES[..count], 1).settle()
}

/// Five members, of whom the last two have been dead for long enough to be demoted.
fn three_of_five() -> World {
    let mut world = settled_on(5);
    [3, 4].into_iter().for_each(|node| world.crash(node));
    world.run(8000);
    assert_eq!(world.voters(0), [0, 1, 2]);
    world
}

fn restart_without(world: &mut World, node: u8, gone: &[u8]) {
    world.machine(node).gone = gone.into();
    world.restart(node);
}

#[test]
fn three_voters_of_five_members_neither_commit_nor_elect_without_all_three() {
    let mut world = three_of_five();
    world.isolate(2);
    world.propose(0);
    world.run(20_000);
    assert_eq!((world.history.count(), world.leader()), (0, None));
    world.open_links();
    world.run_until(3000, |world| world.history.count() == 1).unwrap();
}

/// The leader counts what node 1 acknowledged before it forgot, and node 2 gets the entry only after
/// it has told node 1 how far it is.
#[test]
fn a_report_from_before_the_leader_admitted_the_asker_does_not_count() {
    let mut world = settled_on(5);
    let old = world.disk(1);
    [2, 3, 4].into_iter().for_each(|node| world.set_link(0, node, Link::Holding));
    world.propose(0);
    world.run(100);
    world.cut_between(0, 1);
    world.restart_with(1, old);
    world.run(250);
    world.held.retain(|packet| packet.to == 2);
    world.release_held();
    world.run_until(100, |world| world.history.count() == 1).unwrap();
    world.restart_with(0, Disk::default());
    world.open_links();
    // Node 2 answers nobody until the others have had their chance.
    [1, 3, 4].into_iter().for_each(|node| world.cut_between(2, node));
    world.run(5000);
    world.open_links();
    world.await_leader(5000);
    world.commit(1);
    assert_eq!(world.applied(1), 2);
}

#[test]
fn two_old_disks_of_four_wait_for_the_only_voter_that_has_the_commits() {
    let mut world = settled_on(4);
    let old = [1, 2].map(|node| world.disk(node));
    world.isolate(3);
    world.commit(3);
    world.open_links();
    world.isolate(0);
    [1, 2].into_iter().zip(old).for_each(|(node, disk)| world.restart_with(node, disk));
    world.run(10_000);
    assert_eq!([1, 2].map(|node| world.status(node).role), [Role::Rejoining; 2]);
    world.open_links();
    world.run_until(5000, |world| world.applied(1) == 3).unwrap();
}

#[test]
fn after_a_power_cut_one_nodes_word_that_a_voter_is_gone_starts_them_all() {
    for count in [3, 4, 5] {
        let mut world = settled_on(count);
        world.commit(1);
        world.crash(0);
        NODES[1..count].iter().for_each(|&node| world.restart(node));
        assert_eq!(world.run_until(10_000, |world| world.leader().is_some()), None);
        restart_without(&mut world, 1, &[0]);
        world.await_leader(2000);
        world.commit(1);
        world.run_until(1000, |world| !world.voters(1).contains(&0)).unwrap();
    }
}

#[test]
fn a_voter_that_is_gone_counts_towards_three_and_never_towards_a_majority() {
    for (gone, goes_on) in [(&[2][..], true), (&[1, 2], false)] {
        let mut world = three_of_five();
        gone.iter().for_each(|&node| world.crash(node));
        assert_eq!(world.run_until(10_000, |world| world.status(0).term > 2), None);
        restart_without(&mut world, 0, gone);
        assert_eq!(world.run_until(5000, |world| world.leader().is_some()).is_some(), goes_on);
    }
}

#[test]
fn a_demoted_member_stands_in_for_one_of_two_voters_that_is_gone() {
    let mut world = World::settled(1, Tuning::default());
    world.isolate(2);
    world.run(7000);
    world.commit(1);
    world.crash(1);
    restart_without(&mut world, 0, &[1]);
    assert_eq!(world.run_until(10_000, |world| world.leader().is_some()), None, "on one disk");
    world.open_links();
    world.run_until(3000, |world| world.voters(0) == [0, 2]).unwrap();
    world.commit(1);
    assert_eq!(world.applied(2), 2);
}

#[test]
fn a_machine_that_was_said_to_be_gone_is_not_heard_if_it_runs_after_all() {
    let mut world = settled_on(5);
    world.isolate(0);
    world.machine(0).paused_until = world.now_ms + 3000;
    restart_without(&mut world, 1, &[0]);
    world.run_until(2500, |world| world.leader() != Some(0)).unwrap();
    world.open_links();
    world.commit(1);
    world.run(10_000);
    assert_eq!((world.applied(0), world.applied(4)), (0, 1));
}
