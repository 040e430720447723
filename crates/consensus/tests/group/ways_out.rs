//! Whatever is left, the group goes on once the operator has accepted the loss, and not before.

use std::mem;

use hopwire_consensus::{Loss, Occupant, Role, Tuning, accept_loss};

use crate::world::{Disk, SEATS, World};

const SUCCESSOR: u64 = 7;

fn commit(world: &mut World, count: usize) {
    let leader = world.leader().expect("the group goes on");
    (0..count).for_each(|_| world.propose(leader));
    world.run(500);
}

/// Five commits are in the checkpoints, and five more in the logs. Nothing runs.
fn with_checkpoints(seed: u64) -> World {
    let mut world = World::settled(seed, Tuning::default());
    commit(&mut world, 5);
    world.run(30_000);
    // The last write saves that the others are committed.
    [4, 1].into_iter().for_each(|count| commit(&mut world, count));
    SEATS.into_iter().for_each(|seat| world.crash(seat));
    world
}

fn punch_hole(disk: &mut Disk) {
    let end = disk.log.entries.split_off(disk.log.entries.len() - 2);
    disk.log.entries.pop();
    disk.log.note_lost_writes();
    disk.log.entries = end;
}

/// Every way in which each disk is empty, or lacks its checkpoint, or has a hole in its log.
#[test]
fn an_accepted_loss_goes_on_from_the_most_that_any_disk_can_apply() {
    for story in 0..27 {
        let fates = [1, 3, 9].map(|place| story / place % 3);
        let mut world = with_checkpoints(story);
        let mut real = world.machine(0).disk.clone();
        // The ledger passes over an empty state, until something is applied to it.
        real.checkpoint.memory.clear();
        for (seat, fate) in SEATS.into_iter().zip(fates) {
            let disk = &mut world.machine(seat).disk;
            match fate {
                0 => *disk = Disk::default(),
                1 => {
                    // Or another's hole could be filled from it.
                    disk.log.entries.drain(..disk.log.entries.len() - 2);
                    disk.checkpoint = Default::default();
                }
                _ => punch_hole(disk),
            }
            world.start(seat);
        }
        world.run(5000);
        assert_eq!(world.leader(), None, "{fates:?}");

        let kept = if fates.contains(&2) { 7 } else { 0 };
        SEATS.into_iter().for_each(|seat| world.crash(seat));
        world.ledger.forget_after(kept);
        for seat in SEATS {
            accept_loss(&mut world.machine(seat).disk.log);
            world.start(seat);
        }
        world.run(5000);
        assert!(world.leader().is_some(), "{fates:?}");
        commit(&mut world, 1);
        assert_eq!(SEATS.map(|seat| world.applied(seat)), [kept + 1; 3], "{fates:?}");

        let seat = (world.leader().unwrap() + 1) % 3;
        world.restart_with(seat, real);
        world.run(5000);
        assert!(matches!(world.status(seat).loss, Some(Loss::Contradicted(_))), "{fates:?}");
    }
}

#[test]
fn empty_disks_do_not_go_on_without_the_third_nor_over_its_log() {
    let mut world = with_checkpoints(1);
    for seat in [0, 1] {
        world.machine(seat).disk = Disk::default();
        accept_loss(&mut world.machine(seat).disk.log);
        world.start(seat);
    }
    world.run(5000);
    assert_eq!(world.leader(), None);
    world.start(2);
    world.run(5000);
    assert_eq!(SEATS.map(|seat| world.applied(seat)), [10; 3]);
}

fn stand_in_after_loss(world: &mut World) {
    drop(mem::take(world.machine(0)));
    world.machine(0).occupants[0].machine = SUCCESSOR;
    accept_loss(&mut world.machine(0).disk.log);
    world.start(0);
    world.machine(0).process.as_mut().unwrap().group.stand_in_after_loss();
}

fn log_move(world: &mut World, as_of: u64) {
    let mut occupants = [Occupant::default(); 3];
    occupants[0] = Occupant { machine: SUCCESSOR, as_of, claims: 0 };
    for seat in [2, 0] {
        world.machine(seat).process.as_mut().unwrap().group.handle_occupants(occupants);
    }
    world.machine(0).process.as_mut().unwrap().group.take_seat();
    world.run(5000);
}

#[test]
fn a_successor_goes_on_with_one_peer_once_that_has_accepted_the_loss_too() {
    for (has_hole, kept) in [(false, 10), (true, 7)] {
        let mut world = with_checkpoints(1);
        has_hole.then(|| punch_hole(&mut world.machine(2).disk));
        world.machine(2).trust_disk = true;
        world.start(2);
        stand_in_after_loss(&mut world);
        world.run(5000);
        assert_eq!([0, 2].map(|seat| world.status(seat).role), [Role::Rejoining; 2]);

        world.crash(2);
        world.ledger.forget_after(kept);
        world.machine(2).trust_disk = false;
        accept_loss(&mut world.machine(2).disk.log);
        world.start(2);
        world.run(5000);
        commit(&mut world, 1);
        log_move(&mut world, 1);
        commit(&mut world, 1);
        assert_eq!([0, 2].map(|seat| world.applied(seat)), [kept + 2; 2]);
        log_move(&mut world, 2);
        assert_eq!(world.status(0).role, Role::Rejoining, "the word was for one move only");
    }
}

/// The third machine was not gone after all, and the two that are left log the move by themselves.
#[test]
fn a_successor_whose_word_was_not_needed_waits_for_both_peers() {
    let mut world = World::settled(1, Tuning::default());
    commit(&mut world, 3);
    world.crash(0);
    world.cut_between(0, 1);
    stand_in_after_loss(&mut world);
    world.run(5000);
    log_move(&mut world, 1);
    assert_eq!(world.status(0).role, Role::Rejoining);
    world.open_links();
    world.run_until(5000, |world| world.applied(0) == 3).unwrap();
}
