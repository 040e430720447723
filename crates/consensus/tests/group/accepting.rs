//! Accepting a loss gives up what no disk has, and nothing else.

use hopwire_consensus::{Landmark, Loss, Tuning, accept_loss};

use crate::forgetting::{
    accept_loss_on_all, commit, go_on_without_the_commits, with_a_laggard, with_a_reused_term,
};
use crate::ledger::Ledger;
use crate::world::{Disk, SEATS, World};

/// The group has gone on without three commits. Returns the real disks of seats 0 and 1.
fn forked(has_trimmed: bool) -> (World, [Disk; 2]) {
    let (mut world, [_, old, _]) = with_a_laggard();
    let real = [0, 1].map(|seat| world.machine(seat).disk.clone());
    go_on_without_the_commits(&mut world, old);
    for _ in 0..if has_trimmed { 3 } else { 0 } {
        commit(&mut world, 5);
        world.run(30_000);
    }
    commit(&mut world, 1);
    (world, real)
}

#[track_caller]
fn assert_is_kept(world: &mut World, seat: u8, real: &Disk) {
    let disk = &world.machine(seat).disk;
    assert!(disk.log.entries == real.log.entries, "a real disk was overwritten");
    assert_eq!(disk.checkpoint, real.checkpoint);
}

#[track_caller]
fn assert_waits_for_a_choice(world: &World) {
    assert_eq!(world.leader(), None, "it went on without what a disk has");
    let says_so = |seat| matches!(world.status(seat).loss, Some(Loss::Forked(_)));
    assert!(SEATS.into_iter().any(says_so));
}

#[test]
fn an_accepted_loss_does_not_let_a_laggard_overwrite_real_disks() {
    for (has_trimmed, returning) in [(false, 2), (false, 1), (true, 2), (true, 1)] {
        println!("trimmed: {has_trimmed}, real disks: {returning}");
        let (mut world, real) = forked(has_trimmed);
        let real = || SEATS.into_iter().zip(&real).take(returning);
        real().for_each(|(seat, disk)| world.restart_with(seat, disk.clone()));
        world.run(5000);
        for _ in 0..2 {
            accept_loss_on_all(&mut world);
            real().for_each(|(seat, disk)| assert_is_kept(&mut world, seat, disk));
            assert_waits_for_a_choice(&world);
        }
        (returning as u8..3).for_each(|seat| world.restart_with(seat, Disk::default()));
        world.ledger = Ledger::default();
        accept_loss_on_all(&mut world);
        assert_eq!(SEATS.map(|it| (world.applied(it), world.status(it).loss)), [(3, None); 3]);
    }
}

/// The last entry is committed, but no disk has saved that it is.
#[test]
fn an_accepted_loss_keeps_an_entry_that_is_not_known_to_be_committed() {
    let mut world = World::settled(1, Default::default());
    let old = world.machine(1).disk.clone();
    world.isolate(2);
    commit(&mut world, 1);
    let real = go_on_without_the_commits(&mut world, old);
    world.restart_with(0, real.clone());
    accept_loss_on_all(&mut world);
    assert_is_kept(&mut world, 0, &real);
    assert_waits_for_a_choice(&world);
}

#[test]
fn an_accepted_loss_does_not_take_a_real_disk_for_its_like_in_a_term_that_was_used_again() {
    let (mut world, real) = with_a_reused_term();
    world.restart_with(2, real.clone());
    accept_loss_on_all(&mut world);
    assert_is_kept(&mut world, 2, &real);
    assert_waits_for_a_choice(&world);
}

#[test]
fn a_real_disk_that_accepts_the_loss_after_the_others_have_gone_on_is_kept() {
    let (mut world, [mut real, _]) = forked(false);
    accept_loss_on_all(&mut world);
    accept_loss(&mut real.log);
    for _ in 0..2 {
        world.restart_with(0, real.clone());
        world.run(5000);
        assert_is_kept(&mut world, 0, &real);
        assert!(matches!(world.status(0).loss, Some(Loss::Contradicted(_))));
        real = world.machine(0).disk.clone();
    }
}

#[test]
fn what_a_seat_reported_before_its_real_disk_came_back_does_not_let_a_loss_be_accepted() {
    let (mut world, [mut real, _]) = forked(false);
    SEATS.into_iter().for_each(|seat| world.crash(seat));
    accept_loss(&mut world.machine(2).disk.log);
    [0, 1].into_iter().for_each(|seat| world.restart_with(seat, Disk::default()));
    world.start(2);
    world.run(2000);
    let mut empty = Disk::default();
    [&mut real, &mut empty].into_iter().for_each(|disk| accept_loss(&mut disk.log));
    world.restart_with(0, real);
    world.restart_with(1, empty);
    world.run(5000);
    assert_waits_for_a_choice(&world);
}

#[test]
fn a_real_disk_with_a_gap_takes_no_checkpoint_of_another_history_for_an_accepted_loss() {
    let (mut world, [mut real, _]) = forked(true);
    let end = real.log.entries.split_off(real.log.entries.len() - 1);
    real.log.entries.pop();
    real.log.note_lost_writes();
    real.log.entries = end;
    world.restart_with(0, real.clone());
    world.restart_with(1, Disk::default());
    accept_loss_on_all(&mut world);
    assert_is_kept(&mut world, 0, &real);
    assert_waits_for_a_choice(&world);
}

/// Empty disks always accept a loss in the same term.
#[test]
fn a_landmark_that_comes_late_stops_nothing_even_if_its_term_is_used_again() {
    let mut world = World::settled(1, Tuning::default());
    let [lost, same_term] = [9, 1].map(|commits| {
        SEATS.into_iter().for_each(|seat| world.restart_with(seat, Disk::default()));
        world.ledger = Ledger::default();
        accept_loss_on_all(&mut world);
        commit(&mut world, commits);
        landmark(&world)
    });
    assert!(lost > same_term);
    for seat in SEATS {
        let group = &mut world.machine(seat).process.as_mut().unwrap().group;
        group.handle_landmark_from_before_loss(lost);
    }
    world.run(5000);
    assert_eq!(SEATS.map(|seat| (world.applied(seat), world.status(seat).loss)), [(1, None); 3]);
    assert!(landmark(&world) > lost, "those who remember the lost one would never forget it");
}

fn landmark(world: &World) -> Landmark {
    world.process(world.leader().unwrap()).unwrap().group.landmark().unwrap()
}
