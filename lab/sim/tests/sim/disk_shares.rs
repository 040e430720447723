//! A member may store no more than it leaves free.

use std::time::Duration;

use hopwire_model::ControllerId;
use hopwire_protocol::{Answer, Counter, Failure};
use hopwire_sim::Plan;
use hopwire_sim::world::{Death, Notice, World};
use serde_json::json;

use crate::shares::{by, heard, stage_post};
use crate::stage::*;

const MB: u64 = 1_000_000;

/// Lets time pass while one follower of controller 0 says that it has so much room.
fn run_with_room(world: &mut World, bytes: u64, milliseconds: u64) {
    let follower = sibling(world, leader(world, 0), 2);
    for _ in 0..milliseconds / 100 {
        world.tell_disk_room(follower, bytes);
        world.run_for(ms(100));
    }
}

fn is_over_disk_share(answer: &Answer) -> bool {
    matches!(answer, Answer::Failed(Failure::OverDiskShare(Some(ControllerId(0)))))
}

/// Its requests are addressed to another controller, so the first has no record of whose they are.
#[test]
fn a_member_that_has_stored_more_than_is_left_is_stopped_alone_and_after_a_restart_too() {
    let (mut world, [near, far, _]) = stage_post(Plan::ordinary(1, 3));
    let write = |firm, key: u64| {
        by(firm, &far, "write", json!({"boxes": [near], "bytes": 100_000 + key}), &key.to_string())
    };
    let mut writes = 0;
    while writes < 20 {
        run_with_room(&mut world, 2 * MB - 100_000 * writes, 200);
        match world.ask(GATEWAY, write("flood", writes)) {
            answer if is_over_disk_share(&answer) => break,
            answer => assert!(is_committed(&answer), "{answer:?}"),
        }
        writes += 1;
    }
    assert_eq!(writes, 10);
    assert!(is_committed(&world.ask(GATEWAY, write("other", 0))));
    assert!(is_committed(&world.ask(GATEWAY, write("flood", 0))), "a resend");

    world
        .replicas(ControllerId(0))
        .into_iter()
        .for_each(|it| world.crash(it, Death::Killed, ms(100)));
    world.run_for(ms(10_000));
    run_with_room(&mut world, MB, 200);
    assert!(is_over_disk_share(&world.ask(GATEWAY, write("flood", 10))));
    run_with_room(&mut world, 100 * MB, 2_500);
    assert!(is_committed(&world.ask(GATEWAY, write("flood", 10))));
}

/// The news of the disk reaches the leader after the program has run, and before its prepare.
#[test]
fn the_vote_stops_what_was_not_turned_away_sooner_and_the_next_try_says_why() {
    let (mut world, [near, far, _]) = stage_post(Plan::ordinary(1, 3));
    let write = |firm, bytes: u64| {
        by(firm, &near, "write", json!({"boxes": [near, far], "bytes": bytes}), &bytes.to_string())
    };
    assert!(is_committed(&world.ask(OTHER_GATEWAY, write("flood", 100_000))));
    world.run_for(ms(1_000));
    let (hops, noes) =
        [Counter::Hopped, Counter::VotedNo].map(|it| world.coverage().times(it)).into();
    let ticket = world.request(OTHER_GATEWAY, write("flood", 100_001));
    while world.coverage().times(Counter::Hopped) == hops {
        world.run_for(Duration::from_micros(100));
    }
    world.tell_disk_room(leader(&world, 0), 50_000);
    let answer = world.run_for(ms(1_500)).into_iter().find_map(|notice| match notice {
        Notice::Answered(of, answer) if Some(of) == ticket => Some(answer),
        _ => None,
    });
    assert!(answer.as_ref().is_some_and(is_over_disk_share), "{answer:?}");
    assert_eq!(world.coverage().times(Counter::VotedNo), noes + 1);
    world.tell_disk_room(leader(&world, 0), 50_000);
    assert!(is_committed(&world.ask(OTHER_GATEWAY, write("other", 1))));
}

#[test]
fn one_disk_just_above_its_reserve_stops_no_member_unless_the_group_needs_it() {
    let (mut world, [own, ..]) = stage_post(Plan::ordinary(1, 3));
    let mut keys = 0..;
    let mut write = |rooms: &[u64]| {
        for _ in 0..25 {
            let told = world.replicas(ControllerId(0)).into_iter().zip(rooms);
            told.for_each(|(replica, &bytes)| world.tell_disk_room(replica, bytes));
            world.run_for(ms(100));
        }
        let key = keys.next().unwrap();
        let arguments = json!({"boxes": [own], "bytes": 10_000 + key});
        world.ask(GATEWAY, by("firm", &own, "write", arguments, &key.to_string()))
    };
    for rooms in [[MB, MB, MB], [1, MB, MB], [MB, 1, MB], [MB, MB, 1]] {
        assert!(is_committed(&write(&rooms)), "{rooms:?}");
    }
    assert!(is_over_disk_share(&write(&[MB, 1, 1])));
    assert!(is_over_disk_share(&write(&[MB, 1])), "the third is dead, or nearly full");
}

#[test]
fn a_member_cannot_fill_the_smallest_disk_either() {
    let (mut world, [own, ..]) = stage_post(Plan::ordinary(1, 3));
    for writes in 0..20 {
        let rooms = [100 * MB, 100 * MB, 2 * MB].map(|room| room - 100_000 * writes);
        let told = world.replicas(ControllerId(0)).into_iter().zip(rooms);
        told.for_each(|(replica, bytes)| world.tell_disk_room(replica, bytes));
        world.run_for(ms(200));
        let arguments = json!({"boxes": [own], "bytes": 100_000 + writes});
        match world.ask(GATEWAY, by("flood", &own, "write", arguments, &writes.to_string())) {
            answer if is_over_disk_share(&answer) => return,
            answer => assert!(is_committed(&answer), "{answer:?}"),
        }
    }
    panic!("it filled the smallest disk");
}

#[test]
fn its_letters_wait_for_room_too_and_hold_up_nobody_elses() {
    let (mut world, [own, ..]) = stage_post(Plan::ordinary(1, 3));
    let repeat = by("flood", &own, "repeat", json!({"work": 0, "bytes": 100_000}), "k");
    assert!(is_committed(&world.ask(GATEWAY, repeat)));
    run_with_room(&mut world, MB, 5_000);
    let rounds = heard(&mut world, &own);
    assert!((10..=12).contains(&rounds), "{rounds} rounds");

    assert!(is_committed(
        &world.ask(GATEWAY, by("other", &own, "tell", json!({"target": own}), "k"))
    ));
    run_with_room(&mut world, MB, 2_000);
    assert_eq!(heard(&mut world, &own), rounds + 2, "the one in its way, and its own");
    world.run_for(ms(4_000));
    assert!(heard(&mut world, &own) > rounds + 5);
}
