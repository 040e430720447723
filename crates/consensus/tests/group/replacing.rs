//! Seat 0 is given to another machine while the old one is only paused.

use std::mem;

use hopwire_consensus::{Occupant, Role, Tuning};

use crate::world::{Disk, Machine, SEATS, World};

const SUCCESSOR: u64 = 7;

fn moved(as_of: u64) -> [Occupant; 3] {
    [Occupant { machine: SUCCESSOR, as_of, claims: 0 }, Occupant::default(), Occupant::default()]
}

/// Starts a successor that has not yet heard of its own move. Returns the old machine.
fn replace(world: &mut World) -> Machine {
    let old = mem::take(world.machine(0));
    world.machine(0).occupants = moved(0);
    world.start(0);
    old
}

/// As the directory does. No configuration has it, so a restart forgets all that was not saved.
fn tell_of_the_move(world: &mut World, seat: u8) {
    world.machine(seat).process.as_mut().unwrap().group.handle_occupants(moved(1));
}

fn restart(world: &mut World, seat: u8) {
    world.crash(seat);
    world.start(seat);
}

#[test]
fn a_replaced_machine_does_not_vouch_for_a_peer_that_has_forgotten_the_move() {
    for story in 0..8 {
        let [is_emptied, third_restarts, old_restarts] = [1, 2, 4].map(|bit| story & bit != 0);
        let mut world = World::settled(story, Tuning::default());
        let old_disk = world.machine(1).disk.clone();
        let old = replace(&mut world);
        SEATS.into_iter().for_each(|seat| tell_of_the_move(&mut world, seat));
        world.run(8000);
        world.isolate(2);
        (0..3).for_each(|_| world.propose(0));
        world.run(500);
        assert_eq!([world.applied(1), world.applied(2)], [3, 0]);

        let successor = mem::replace(world.machine(0), old);
        world.restart_with(1, if is_emptied { Disk::default() } else { old_disk });
        for (seat, restarts) in [(2, third_restarts), (0, old_restarts)] {
            restarts.then(|| restart(&mut world, seat));
        }
        // It has the old machine's report before it hears of the move.
        world.open_links();
        world.cut_between(1, 2);
        world.run(1000);
        world.open_links();
        world.run(5000);
        assert_eq!(world.status(1).role, Role::Rejoining, "story {story}");

        *world.machine(0) = successor;
        world.run(8000);
        assert_eq!(SEATS.map(|seat| world.applied(seat)), [3; 3], "story {story}");
    }
}

#[test]
fn a_successor_waits_until_both_peers_have_saved_the_move() {
    let mut world = World::settled(1, Tuning::default());
    replace(&mut world);
    world.run(3000);
    assert_eq!(world.status(0).waiting_for, [1, 2], "it was taken for the old machine");

    world.machine(2).disk_stalled_until = u64::MAX;
    tell_of_the_move(&mut world, 0);
    world.run(3000);
    assert_eq!(world.status(0).waiting_for, [2]);

    world.machine(2).disk_stalled_until = 0;
    world.run_until(5000, |world| world.status(0).ready).unwrap();
}

#[test]
fn a_cold_start_needs_only_one_replica_that_has_saved_the_move() {
    for knows in SEATS {
        let mut world = World::settled(1, Tuning::default());
        world.propose(0);
        world.run(500);
        world.isolate(knows);
        replace(&mut world);
        tell_of_the_move(&mut world, knows);
        world.run(10);
        world.machine(0).occupants = moved((knows == 0).into());
        SEATS.into_iter().for_each(|seat| restart(&mut world, seat));
        world.open_links();
        world.run(5000);
        assert_eq!(SEATS.map(|seat| world.applied(seat)), [1; 3], "{knows} knew");
    }
}

/// It never stopped, so nothing else tells it that its successor made promises in its name.
#[test]
fn a_machine_that_is_given_its_seat_back_asks_both_peers_first() {
    for is_told in [false, true] {
        let mut world = World::settled(1, Tuning::default());
        let old = replace(&mut world);
        SEATS.into_iter().for_each(|seat| tell_of_the_move(&mut world, seat));
        world.run(8000);
        world.isolate(2);
        (0..3).for_each(|_| world.propose(0));
        world.run(500);
        assert_eq!([world.applied(1), world.applied(2)], [3, 0]);

        *world.machine(0) = old;
        let moved_back = moved(2).map(|it| Occupant { machine: 0, ..it });
        for seat in SEATS.into_iter().skip((!is_told).into()) {
            world.machine(seat).process.as_mut().unwrap().group.handle_occupants(moved_back);
        }
        world.open_links();
        world.isolate(1);
        world.run(5000);
        assert_eq!(world.leader(), None, "it was elected without three commits");
        assert_eq!(world.status(0).waiting_for, [1]);

        world.open_links();
        world.run(8000);
        assert_eq!(SEATS.map(|seat| world.applied(seat)), [3; 3]);
    }
}

#[test]
fn a_report_from_before_a_seat_was_moved_away_and_back_is_void() {
    let mut world = World::settled(1, Tuning::default());
    world.cut_between(1, 2);
    restart(&mut world, 1);
    world.run(1000);
    assert_eq!(world.status(1).waiting_for, [2]);

    let moved_back = moved(2).map(|it| Occupant { machine: 0, ..it });
    world.machine(2).process.as_mut().unwrap().group.handle_occupants(moved_back);
    world.open_links();
    world.isolate(0);
    world.run(3000);
    assert_eq!(world.status(1).waiting_for, [0]);

    world.open_links();
    world.run_until(5000, |world| SEATS.iter().all(|&seat| world.status(seat).ready)).unwrap();
}

/// Starts a successor whose move nobody can log. Returns the machine that was there.
fn stand_in(world: &mut World, machine: u64) -> Machine {
    let old = mem::take(world.machine(0));
    world.machine(0).occupants[0].machine = machine;
    world.start(0);
    world.machine(0).process.as_mut().unwrap().group.stand_in();
    old
}

#[test]
fn a_successor_that_stands_in_lets_a_restarted_peer_rejoin_and_takes_no_part_itself() {
    let mut world = World::settled(1, Tuning::default());
    world.crash(0);
    restart(&mut world, 1);
    world.run(3000);
    assert_eq!(world.leader(), None);

    // The first is lost too, and the second's number does not favour it.
    for (count, machine) in [(1, SUCCESSOR), (2, SUCCESSOR - 1)] {
        stand_in(&mut world, machine);
        restart(&mut world, 1);
        world.run(5000);
        world.propose(world.leader().expect("the peers go on"));
        world.run(500);
        assert_eq!(SEATS.map(|seat| world.applied(seat)), [0, count, count]);
        assert_eq!(world.status(0).role, Role::Rejoining);
    }

    let logged = [Occupant { machine: SUCCESSOR - 1, ..moved(1)[0] }, moved(1)[1], moved(1)[2]];
    world.machine(2).process.as_mut().unwrap().group.handle_occupants(logged);
    world.machine(0).process.as_mut().unwrap().group.take_seat();
    world.run_until(5000, |world| world.applied(0) == 2).unwrap();
}

#[test]
fn a_machine_whose_seat_was_claimed_vouches_for_nobody_even_if_it_had_claimed_it_too() {
    for story in 0..8 {
        let [had_claimed, third_restarts, old_restarts] = [1, 2, 4].map(|bit| story & bit != 0);
        let mut world = World::settled(story, Tuning::default());
        if had_claimed {
            stand_in(&mut world, SUCCESSOR + 1);
            world.run(3000);
        }
        let old_disk = world.machine(1).disk.clone();
        let old = stand_in(&mut world, SUCCESSOR);
        world.run(3000);
        world.machine(0).process.as_mut().unwrap().group.take_seat();
        world.run(8000);
        world.isolate(2);
        world.run(3000);
        (0..3).for_each(|_| world.propose(world.leader().unwrap()));
        world.run(500);
        assert_eq!([world.applied(1), world.applied(2)], [3, 0]);

        let successor = mem::replace(world.machine(0), old);
        world.restart_with(1, old_disk);
        for (seat, restarts) in [(2, third_restarts), (0, old_restarts)] {
            restarts.then(|| restart(&mut world, seat));
        }
        world.open_links();
        world.cut_between(1, 2);
        world.run(1000);
        world.open_links();
        world.run(5000);
        assert_eq!(world.status(1).role, Role::Rejoining, "story {story}");

        *world.machine(0) = successor;
        world.run(8000);
        assert_eq!(SEATS.map(|seat| world.applied(seat)), [3; 3], "story {story}");
    }
}

/// Its successor's commits were on one other disk, which is now empty.
#[test]
fn a_machine_that_is_given_its_seat_back_vouches_for_nothing_until_it_has_heard_the_directory() {
    let mut world = World::new(1);
    world.landmarks = Some(Default::default());
    SEATS.into_iter().for_each(|seat| world.start(seat));
    world.run(8000);
    let old = replace(&mut world);
    SEATS.into_iter().for_each(|seat| tell_of_the_move(&mut world, seat));
    world.run(12_000);
    world.isolate(2);
    world.landmarks = None;
    (0..3).for_each(|_| world.propose(0));
    world.run(500);
    assert_eq!([world.applied(1), world.applied(2)], [3, 0]);

    *world.machine(0) = old;
    world.restart_with(1, Disk::default());
    let moved_back = moved(2).map(|it| Occupant { machine: 0, ..it });
    world.machine(2).process.as_mut().unwrap().group.handle_occupants(moved_back);
    world.open_links();
    world.run(5000);
    assert_eq!(world.leader(), None, "it went on without three commits");
}

/// Otherwise the successor and seat 2 would be one majority, and the old machine and seat 1 another.
#[test]
fn a_peers_report_is_void_if_it_could_forget_the_move_before_the_other_had_saved_it() {
    let mut world = World::settled(1, Tuning::default());
    let old_disk = world.machine(1).disk.clone();
    world.isolate(2);
    let old = replace(&mut world);
    [0, 1].into_iter().for_each(|seat| tell_of_the_move(&mut world, seat));
    world.run(1000);
    assert_eq!(world.status(0).waiting_for, [2]);

    let successor = mem::replace(world.machine(0), old);
    world.restart_with(1, old_disk);
    world.open_links();
    world.run_until(8000, |world| world.status(1).ready).unwrap();

    *world.machine(0) = successor;
    world.isolate(1);
    world.run(3000);
    assert_eq!((world.status(0).role, world.status(0).waiting_for), (Role::Rejoining, vec![1]));
}
