//! What a caller makes a replica hold or do counts against that caller, and ends at a deadline.

use std::time::Duration;

use hopwire_controller::{
    Answer, Counter, Failure, Found, Limits, Message, NamedCall, Rank, Request, Thrift,
};
use hopwire_directory::{Command, Credential, QuotaSettings};
use hopwire_model::encoding::decode;
use hopwire_model::{Caller, ControllerId, Digest, NodeId, Placement, Role, Time, Topology};
use hopwire_sim::world::{Death, FOUNDER, Notice, World};
use hopwire_sim::{Plan, await_drained};
use serde_json::{Value, json};

use crate::auction::{call, open, stage_auction};
use crate::stage::*;

const POST: &[u8] = include_bytes!("../../../../programs/post/post.wasm");

/// With one box open on each controller.
fn stage_post(plan: Plan) -> (World, [String; 3]) {
    let mut world = stage_planned(plan);
    world.deploy(POST);
    world.run_for(ms(1_000));
    let boxes = open(&mut world, "box", 3).try_into().unwrap();
    (world, boxes)
}

fn member(firm: &str) -> Caller {
    Caller { role: Role::Member, name: firm.into() }
}

/// A new request, which any limit may turn away.
fn by(firm: &str, object: &str, message: &str, arguments: Value, key: &str) -> Request {
    let (object, json) = (object.parse().unwrap(), arguments.to_string());
    let call = NamedCall::new(object, message, json, member(firm), key.into());
    Request::Send { call, rank: Rank::bar_at(1), timeout: ms(5_000) }
}

/// It would cross between regions about 200 times, and is launched again meanwhile.
#[test]
fn a_program_stops_hopping_when_its_request_has_timed_out() {
    let topology = Topology { controllers: 3, placement: Placement::Homed };
    let mut world = stage_auction(Plan { topology, ..Plan::ordinary(1, 3) });
    let (lots, purses) = (open(&mut world, "lot", 1), open(&mut world, "purse", 200));
    let Request::Send { call, rank, .. } = call(&lots[0], "touch", json!({"purses": purses}), "k")
    else {
        unreachable!()
    };
    let answer = world.ask(GATEWAY, Request::Send { call, rank, timeout: ms(1_000) });
    assert!(matches!(answer, Answer::Failed(_)), "{answer:?}");
    world.run_for(ms(300));
    let hops = world.coverage().times(Counter::Hopped);
    world.run_for(ms(3_000));
    assert_eq!(world.coverage().times(Counter::Hopped), hops);
}

const LARGE_BYTES: usize = 100_000;

/// Sends 30 programs of 100 KB to a replica that has 1 MB for those that wait, and then another
/// firm's small one. Returns how many were turned away.
fn crowd(world: &mut World, cell: &str) -> usize {
    let large = json!({"ballast": "x".repeat(LARGE_BYTES)});
    for key in 0..30 {
        world.request(GATEWAY, by("flood", cell, "look", large.clone(), &key.to_string()));
    }
    world.run_for(ms(10));
    let small = world.request(GATEWAY, by("other", cell, "look", json!({}), "small"));
    let mut turned_away = 0;
    for notice in world.run_for(ms(5_000)) {
        match notice {
            Notice::Answered(ticket, answer) if Some(ticket) == small => {
                assert!(is_committed(&answer), "{answer:?}");
            }
            Notice::Answered(_, Answer::Failed(Failure::OverMemoryShare(_))) => turned_away += 1,
            _ => {}
        }
    }
    await_drained(world);
    turned_away
}

fn small_room() -> Plan {
    let limits = Limits { waiting_bytes: 10 * LARGE_BYTES, ..Limits::default() };
    Plan { limits, ..Plan::ordinary(1, 3) }
}

#[test]
fn large_programs_that_wait_for_a_held_object_take_half_of_the_room_at_most() {
    let (mut world, [held, far, _]) = stage_post(small_room());
    ControllerId(1).replicas().into_iter().for_each(|node| world.stall_disk(node, ms(550)));
    world.request(
        GATEWAY,
        call(&held, "write", json!({"boxes": [held, far], "bytes": 1}), "holder"),
    );
    world.run_for(ms(200));
    assert!(crowd(&mut world, &held) >= 25);
}

#[test]
fn so_do_those_that_wait_for_their_turn() {
    let thrift = Thrift { fuel_per_turn: 1, ..Thrift::default() };
    let (mut world, [cell, ..]) = stage_post(Plan { thrift, ..small_room() });
    world.pause(NodeId::new(Some(ControllerId(0)), GATEWAY.replica()), DATING + ms(100));
    assert!(crowd(&mut world, &cell) >= 24);
}

/// One prepare comes again and again to a replica that has no leader to take it.
#[test]
fn errands_that_find_no_leader_take_half_of_the_room_at_most() {
    let (mut world, [cell, ..]) = stage_post(small_room());
    let large = json!({"ballast": "x".repeat(LARGE_BYTES)});
    world.request(GATEWAY, by("flood", &cell, "look", large, "k"));
    let is_prepare = |bytes: &[u8]| {
        bytes.len() > LARGE_BYTES && matches!(decode(bytes), Ok(Message::ForLeader { .. }))
    };
    let prepare = (0..1_000).find_map(|_| {
        world.run_for(ms(1));
        world.in_flight().find(|(.., bytes)| is_prepare(bytes)).map(|(.., bytes)| bytes.to_vec())
    });
    let [survivor, others @ ..] = ControllerId(0).replicas();
    others.into_iter().for_each(|node| world.crash(node, Death::Killed, FOR_GOOD));
    world.crash(survivor, Death::Killed, ms(1_000));
    world.run_for(ms(10_000));
    (0..30).for_each(|_| world.forge(GATEWAY, survivor, prepare.as_ref().unwrap()));
    world.run_for(ms(50));
    assert_eq!(world.footprint(survivor).unwrap()["stranded errands"], 4);
}

/// A gateway with sixteen places, and a controller whose votes do not come.
fn stage_stalled_votes() -> (World, [String; 3]) {
    let limits = Limits { transactions: 16, ..Limits::default() };
    let (mut world, boxes) = stage_post(Plan { limits, ..Plan::ordinary(1, 3) });
    ControllerId(1).replicas().into_iter().for_each(|node| world.stall_disk(node, ms(900)));
    (world, boxes)
}

fn fill_places(world: &mut World, firm: &str, object: &str, round: u32, timeout_ms: u64) {
    for number in 0..16 {
        let key = format!("{round}-{number}");
        let Request::Send { call, rank, .. } = by(firm, object, "hear", json!({}), &key) else {
            unreachable!()
        };
        world.request(GATEWAY, Request::Send { call, rank, timeout: ms(timeout_ms) });
    }
}

#[test]
fn two_firms_do_not_take_all_of_a_gateways_places() {
    let (mut world, [healthy, stalled, _]) = stage_stalled_votes();
    fill_places(&mut world, "flood", &stalled, 0, 5_000);
    fill_places(&mut world, "accomplice", &stalled, 0, 5_000);
    let answer = world.ask(GATEWAY, by("other", &healthy, "hear", json!({}), "k"));
    assert!(is_committed(&answer), "{answer:?}");
}

#[test]
fn nor_does_one_whose_attempts_outlast_their_short_timeouts() {
    let (mut world, [healthy, stalled, _]) = stage_stalled_votes();
    for round in 0..2 {
        fill_places(&mut world, "flood", &stalled, round, 200);
        world.run_for(ms(230));
    }
    assert_eq!(world.footprint(GATEWAY).unwrap()["leftovers"], 8);
    let answer = world.ask(GATEWAY, by("other", &healthy, "hear", json!({}), "k"));
    assert!(is_committed(&answer), "{answer:?}");
}

/// How often `hear` or `repeat` has committed on a box that nothing else has changed.
fn heard(world: &mut World, object: &str) -> u64 {
    match world.ask(OTHER_GATEWAY, get(object)) {
        Answer::Found { found: Found::Object(Some(entry)), .. } => {
            entry.version.state.unwrap().tallies.first().map_or(0, |&got| got as u64)
        }
        other => panic!("{other:?}"),
    }
}

const MB: u64 = 1_000_000;

/// Lets time pass while one follower of controller 0 says that it has so much room.
fn run_with_room(world: &mut World, bytes: u64, milliseconds: u64) {
    let follower = leader(world, 0).sibling((leader(world, 0).replica() + 2) % 3);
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

    ControllerId(0).replicas().into_iter().for_each(|it| world.crash(it, Death::Killed, ms(100)));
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
            let told = ControllerId(0).replicas().into_iter().zip(rooms);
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

/// Open: see journal/bug-member-fills-the-disks.md.
#[test]
#[should_panic(expected = "it filled the smallest disk")]
fn a_member_cannot_fill_the_smallest_disk_either() {
    let (mut world, [own, ..]) = stage_post(Plan::ordinary(1, 3));
    for writes in 0..20 {
        let rooms = [100 * MB, 100 * MB, 2 * MB].map(|room| room - 100_000 * writes);
        let told = ControllerId(0).replicas().into_iter().zip(rooms);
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

fn command(world: &mut World, command: Command) {
    let answer = world.ask(GATEWAY, Request::Command(command, FOUNDER));
    assert!(matches!(answer, Answer::Directory(Ok(()))), "{answer:?}");
}

fn set_fuel_quota(world: &mut World, firm: &str, fuel: u64) {
    let settings = QuotaSettings { fuel_per_second: Some(fuel), ..QuotaSettings::default() };
    command(world, Command::SetQuotas { member: Some(firm.into()), settings });
}

/// Each round burns somewhat more than a million.
fn start_chain(world: &mut World, firm: &str, object: &str) {
    assert!(is_committed(
        &world.ask(GATEWAY, by(firm, object, "repeat", json!({"work": 100_000}), "k"))
    ));
}

fn rounds_in_ten_seconds(world: &mut World, object: &str) -> u64 {
    world.run_for(ms(3_000));
    let before = heard(world, object);
    world.run_for(ms(10_000));
    heard(world, object) - before
}

#[test]
fn letters_that_send_letters_keep_to_the_fuel_quota_and_go_on() {
    let (mut world, [own, ..]) = stage_post(Plan::ordinary(1, 3));
    start_chain(&mut world, "flood", &own);
    assert!(rounds_in_ten_seconds(&mut world, &own) > 30);
    set_fuel_quota(&mut world, "flood", 1_000_000);
    let rounds = rounds_in_ten_seconds(&mut world, &own);
    assert!((1..=10).contains(&rounds), "{rounds} rounds");
    set_fuel_quota(&mut world, "flood", 1_000_000_000);
    assert!(rounds_in_ten_seconds(&mut world, &own) > 30);
}

#[test]
fn they_slow_to_a_trickle_once_the_firms_last_token_has_ended() {
    let (mut world, [own, ..]) = stage_post(Plan::ordinary(1, 3));
    let token = |number: u8, revoked| {
        let (hash, caller) = (Digest::of(&[number]), member("flood"));
        Credential { hash, caller, issued: Time(0), expires: Time::MAX, revoked }
    };
    command(&mut world, Command::Record(vec![token(1, true), token(2, false)]));
    start_chain(&mut world, "flood", &own);
    assert!(rounds_in_ten_seconds(&mut world, &own) > 30);
    command(&mut world, Command::Record(vec![token(2, true)]));
    let rounds = rounds_in_ten_seconds(&mut world, &own);
    assert!((1..=10).contains(&rounds), "{rounds} rounds");
}

/// The accomplice's letters are so light that it is never held back itself.
#[test]
fn nor_can_two_firms_without_tokens_keep_each_other_going() {
    let (mut world, [shared, ..]) = stage_post(Plan::ordinary(1, 3));
    let token = |firm: &str| {
        let (hash, caller) = (Digest::of(firm.as_bytes()), member(firm));
        Credential { hash, caller, issued: Time(0), expires: Time::MAX, revoked: true }
    };
    start_chain(&mut world, "flood", &shared);
    let light = by("accomplice", &shared, "repeat", json!({"work": 0}), "k");
    assert!(is_committed(&world.ask(GATEWAY, light)));
    command(&mut world, Command::Record(vec![token("flood"), token("accomplice")]));
    let rounds = rounds_in_ten_seconds(&mut world, &shared);
    assert!((2..=20).contains(&rounds), "{rounds} rounds of both");
}

#[test]
fn a_letter_that_is_held_back_goes_for_another_firms_behind_it_but_not_for_one_that_is_held_too() {
    let (mut world, [shared, ..]) = stage_post(Plan::ordinary(1, 3));
    for firm in ["flood", "accomplice"] {
        set_fuel_quota(&mut world, firm, 1_000);
        world.run_for(ms(1_000));
        start_chain(&mut world, firm, &shared);
    }
    assert_eq!(rounds_in_ten_seconds(&mut world, &shared), 0);
    let before = heard(&mut world, &shared);
    let tell = by("other", &shared, "tell", json!({"target": shared}), "k");
    assert!(is_committed(&world.ask(GATEWAY, tell)));
    world.run_for(ms(2_000));
    assert_eq!(heard(&mut world, &shared), before + 3);
    assert_eq!(rounds_in_ten_seconds(&mut world, &shared), 0);
}

/// The flood has all the timers that it may on the target's controller. Its letter, which is first
/// on the line, would set so many more.
fn post_behind_a_full_share(timers: usize) {
    let (mut world, [sender, target, _]) =
        stage_post(Plan { letters_max: 100, ..Plan::ordinary(1, 3) });
    let remind = |timers, key| by("flood", &target, "remind", json!({"timers": timers}), key);
    assert!(is_committed(&world.ask(GATEWAY, remind(80, "share"))));
    assert!(!is_committed(&world.ask(GATEWAY, remind(1, "more"))));
    let ask = by("flood", &sender, "ask", json!({"target": target, "timers": timers}), "ask");
    assert!(is_committed(&world.ask(GATEWAY, ask)));
    world.run_for(ms(5_000));
    assert_eq!(world.status(leader(&world, 1)).unwrap().letters.waiting, 80);

    let tell = by("other", &sender, "tell", json!({"target": target}), "tell");
    assert!(is_committed(&world.ask(GATEWAY, tell)));
    world.run_for(ms(3_000));
    let remind = by("other", &target, "remind", json!({"timers": 1}), "own");
    assert!(is_committed(&world.ask(GATEWAY, remind)), "no room is left");
    assert_eq!(heard(&mut world, &target), 1, "the letter is held up");
}

#[test]
fn a_firms_full_share_of_letters_does_not_block_anothers_on_its_line() {
    post_behind_a_full_share(10);
}

/// Open: see journal/bug-full-share-blocks-a-line.md.
#[test]
#[should_panic(expected = "the letter is held up")]
fn nor_does_a_handler_that_would_take_all_the_room_that_is_left() {
    post_behind_a_full_share(20);
}
