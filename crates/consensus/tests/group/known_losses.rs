//! Disks that can tell what they have lost, however many. A group that may have lost a commit so
//! elects nobody.

use std::time::Duration;

use hopwire_consensus::Stage;

use crate::world::{Disk, FOUNDERS, Link, NODES, World};

/// The leader writes `count` entries, and the nodes have so many of them each. No disk notes a commit
/// of any, since they were all written before the first had committed. Returns the first's index.
fn leave_a_pipeline(world: &mut World, count: u64, had: &[(u8, u64)]) -> u64 {
    let first = world.status(0).last.index + 1;
    for sent in 0..count {
        for &(node, _) in had.iter().filter(|(_, had)| *had == sent) {
            world.set_link(0, node, Link::Cut);
        }
        world.propose(0);
        world.run(3);
    }
    world.run(80);
    NODES.into_iter().for_each(|node| world.crash(node));
    world.open_links();
    first
}

fn controller_beyond_its_landmark(count: u64, had: &[(u8, u64)]) -> (World, u64) {
    let mut world = World::controller(1);
    world.stop_directory();
    let first = leave_a_pipeline(&mut world, count, had);
    world.grantor().cut_off.clear();
    (world, first)
}

#[track_caller]
fn assert_stops_and_says_so(world: &mut World) {
    for _ in 0..2 {
        assert_eq!(world.run_until(15_000, |world| world.leader().is_some()), None, "it went on");
        assert!(world.hosts().into_iter().any(|node| world.status(node).lacks_commits()));
        world.hosts().into_iter().for_each(|node| world.restart(node));
    }
}

#[track_caller]
fn assert_heals(world: &mut World) {
    let committed = world.history.count();
    world.await_leader(10_000);
    world.commit(1);
    world.run(2000);
    assert!(world.hosts().into_iter().all(|node| world.applied(node) > committed));
}

/// Each hole ends before an entry that the shorter logs never had. So the longest log drops its end,
/// which makes the next the longest.
#[test]
fn logs_that_drop_their_ends_in_turn_do_not_pass_for_whole() {
    let (mut world, first) = controller_beyond_its_landmark(6, &[(1, 4), (2, 2)]);
    assert_eq!(world.history.count(), 2);
    let real = world.disk(2);
    for node in FOUNDERS {
        let hole = first..first + 5 - 2 * u64::from(node);
        world.restart_with(node, world.disk(node).with_hole(hole));
    }
    assert_stops_and_says_so(&mut world);
    world.restart_with(2, real);
    assert_heals(&mut world);
}

/// The hole takes a commit too, which the peers then lose with their disks.
#[test]
fn a_log_that_has_dropped_its_end_does_not_vouch_for_its_hole() {
    let (mut world, first) = controller_beyond_its_landmark(3, &[(1, 1), (2, 1)]);
    assert_eq!(world.history.count(), 1);
    let real = world.disk(1);
    world.restart_with(0, world.disk(0).with_hole(first..first + 2));
    [1, 2].into_iter().for_each(|node| world.start(node));
    world.run_until(2000, |world| world.status(0).counters.gaps_given_up == 1).unwrap();
    world.run(5);
    [1, 2].into_iter().for_each(|node| world.restart_with(node, Disk::default()));
    assert_stops_and_says_so(&mut world);
    world.restart_with(1, real);
    assert_heals(&mut world);
}

/// No disk has noted that those entries committed.
#[test]
fn two_empty_disks_do_not_make_a_log_drop_what_follows_its_gap() {
    let (mut world, first) = controller_beyond_its_landmark(3, &[]);
    assert_eq!(world.history.count(), 3);
    let damaged = world.disk(0).with_hole(first..first + 1);
    let after_gap = damaged.log.entries.clone();
    world.restart_with(0, damaged);
    [1, 2].into_iter().for_each(|node| world.restart_with(node, Disk::default()));
    world.run(15_000);
    assert!(world.status(0).gap.is_some_and(|gap| gap.is_stuck), "it has dropped them");
    assert_eq!((world.leader(), world.disk(0).log.entries), (None, after_gap));
}

/// Every disk that had the last commit has lost it, and knows that it has lost its end.
#[test]
fn a_directory_whose_last_quorum_has_lost_its_ends_elects_nobody() {
    for (members, holders) in [(3, 3), (3, 2), (5, 5), (5, 3)] {
        let mut world = World::founded_on(&NODES[..members], 1).settle();
        let laggards = Vec::from_iter(NODES[holders..members].iter().map(|&node| (node, 0)));
        let first = leave_a_pipeline(&mut world, 1, &laggards);
        assert_eq!(world.history.count(), 1);
        let real = world.disk(1);
        for &node in &NODES[..holders] {
            world.machine(node).disk = world.disk(node).with_hole(first..first + 1);
        }
        NODES.into_iter().for_each(|node| world.start(node));
        assert_stops_and_says_so(&mut world);
        world.restart_with(1, real);
        assert_heals(&mut world);
    }
}

/// The reach stops only a directory that may have lost a commit.
#[test]
fn a_directory_goes_on_if_a_peer_has_the_lost_ends_or_no_quorum_had_them() {
    for (members, holders, damaged) in [(3, 3, 2), (3, 1, 1), (5, 5, 4), (5, 3, 2), (5, 2, 2)] {
        let mut world = World::founded_on(&NODES[..members], 1).settle();
        let laggards = Vec::from_iter(NODES[holders..members].iter().map(|&node| (node, 0)));
        let first = leave_a_pipeline(&mut world, 1, &laggards);
        for &node in &NODES[..damaged] {
            world.machine(node).disk = world.disk(node).with_hole(first..first + 1);
        }
        NODES.into_iter().for_each(|node| world.start(node));
        assert_heals(&mut world);
    }
}

/// The empty disk may have been the second of the quorum.
#[test]
fn a_directorys_lost_end_beside_an_empty_disk_elects_no_laggard() {
    let mut world = World::new(1).settle();
    let first = leave_a_pipeline(&mut world, 1, &[(2, 0)]);
    let real = world.disk(1);
    world.restart_with(0, world.disk(0).with_hole(first..first + 1));
    world.restart_with(1, Disk::default());
    world.start(2);
    assert_stops_and_says_so(&mut world);
    world.restart_with(1, real);
    assert_heals(&mut world);
}

/// No note says how far they had got, so nothing shows that the others are not laggards.
#[test]
fn a_directory_whose_last_quorum_is_emptied_elects_no_laggard() {
    for (members, holders) in [(3, 2), (5, 3)] {
        let mut world = World::founded_on(&NODES[..members], 1).settle();
        let laggards = Vec::from_iter(NODES[holders..members].iter().map(|&node| (node, 0)));
        leave_a_pipeline(&mut world, 1, &laggards);
        assert_eq!(world.history.count(), 1);
        let real = world.disk(1);
        NODES[..holders].iter().for_each(|&node| world.machine(node).disk = Disk::default());
        NODES.into_iter().for_each(|node| world.start(node));
        assert_stops_and_says_so(&mut world);
        world.restart_with(1, real);
        assert_heals(&mut world);
    }
}

#[test]
fn a_directorys_leader_that_runs_on_fills_a_quorum_of_empty_disks() {
    let mut world = World::new(1).settle();
    world.commit(1);
    [1, 2].into_iter().for_each(|node| world.restart_with(node, Disk::default()));
    world.run(2000);
    world.crash(0);
    world.await_leader(5000);
    world.commit(1);
}

/// The old disk seems to show that no quorum had the lost end. Only the damaged one knows better.
#[test]
fn a_commit_that_a_directorys_lost_end_is_known_to_have_held_outweighs_an_old_disk() {
    [true, false].into_iter().for_each(assert_a_known_commit_outweighs_an_old_disk);
}

fn assert_a_known_commit_outweighs_an_old_disk(has_its_note: bool) {
    let mut world = World::new(1).settle();
    let (old, first) = (world.disk(1), world.status(0).last.index + 1);
    world.isolate(2);
    world.commit(3);
    let real = world.disk(1);
    let mut damaged = world.disk(0).with_hole(first..first + 3);
    damaged.log.reach.take_if(|_| !has_its_note);
    world.restart_with(0, damaged);
    world.restart_with(1, old);
    world.open_links();
    assert_stops_and_says_so(&mut world);
    world.restart_with(1, real);
    assert_heals(&mut world);
}

/// The survivor has the entry that ends the promotion, and does not know that it has committed. So it
/// still thinks that nothing commits without it.
#[test]
fn empty_disks_that_were_a_quorum_of_the_next_voters_elect_no_laggard() {
    let mut world = World::new(1).settle();
    world.isolate(2);
    world.run(7000);
    assert_eq!(world.voters(0), [0, 1]);
    world.open_links();
    world.run_until(5000, |world| matches!(world.stage(0), Stage::Joint(_))).unwrap();
    world.run(10);
    [0, 2].into_iter().for_each(|node| world.set_link(node, 1, Link::Cut));
    world.commit(1);
    assert!(matches!(world.stage(1), Stage::Joint(_)));
    let real = world.disk(2);
    [0, 2].into_iter().for_each(|node| world.restart_with(node, Disk::default()));
    world.open_links();
    assert_stops_and_says_so(&mut world);
    world.restart_with(2, real);
    assert_heals(&mut world);
}

/// Node 2 is back just as its demotion begins, and commits that and the next entry with the leader.
#[test]
fn empty_disks_that_were_a_quorum_of_the_last_voters_elect_no_laggard() {
    let mut world = World::new(1).settle();
    world.isolate(2);
    world.run_until(7000, |world| world.status(0).counters.demotions_begun == 1).unwrap();
    world.run(10);
    world.open_links();
    world.cut_between(0, 1);
    world.commit(1);
    // Node 2 tells it that the change has committed.
    world.restart(1);
    world.run_until(1000, |world| matches!(world.stage(1), Stage::Joint(_))).unwrap();
    let real = world.disk(0);
    [0, 2].into_iter().for_each(|node| world.restart_with(node, Disk::default()));
    world.open_links();
    assert_stops_and_says_so(&mut world);
    world.restart_with(0, real);
    assert_heals(&mut world);
}

/// The lost writes had the term too. The leader stood still with its clock, and so has not resigned.
#[test]
fn logs_that_have_lost_a_whole_term_do_not_follow_the_leader_that_they_had_deposed() {
    let mut world = World::new(1);
    let usual = std::mem::replace(&mut world.tuning.election_timeout, Duration::from_secs(30));
    world.start(0);
    world.tuning.election_timeout = usual;
    let mut world = world.settle();
    let (old, first) = (FOUNDERS.map(|node| world.disk(node)), world.status(0).last.index + 1);
    world.isolate(0);
    world.run_until(3000, |world| world.leader() != Some(0)).unwrap();
    world.commit(1);
    let real = world.disk(1);
    for (node, old) in FOUNDERS.into_iter().zip(old).skip(1) {
        let mut damaged = world.disk(node).with_hole(first..u64::MAX);
        damaged.log.term_and_vote = old.log.term_and_vote;
        world.restart_with(node, damaged);
    }
    world.open_links();
    world.propose(0);
    world.run(2000);
    assert_stops_and_says_so(&mut world);
    world.restart_with(1, real);
    assert_heals(&mut world);
}

/// The note says only how far the filling had got, and not what the disk had before it was emptied.
#[test]
fn an_empty_disk_that_is_damaged_while_it_is_filled_still_cannot_tell_its_reach() {
    let mut world = World::new(1).settle();
    let mut part = world.disk(1);
    world.isolate(2);
    world.commit(1);
    let real = world.disk(0);
    world.crash(0);
    world.restart_with(1, Disk::default());
    world.restart_with(0, Disk::default());
    world.open_links();
    world.run_until(3000, |world| world.disk(1).log.term_and_vote.is_some()).unwrap();
    // As if node 0 had sent it all but the commit first.
    part.log.term_and_vote = world.disk(1).log.term_and_vote;
    world.restart_with(1, part.with_hole(2..3));
    assert_stops_and_says_so(&mut world);
    world.restart_with(0, real);
    assert_heals(&mut world);
}
