//! What a caller makes a replica hold or do counts against that caller, and ends at a deadline.

use hopwire_directory::{Command, Credential, QuotaSettings};
use hopwire_model::{Caller, ControllerId, Digest, Layout, Role, Time};
use hopwire_node::{Limits, NamedCall, Priority, Request};
use hopwire_protocol::{Answer, Counter, Found};
use hopwire_sim::world::{FOUNDER, World};
use hopwire_sim::{Cluster, Plan};
use serde_json::{Value, json};

use crate::auction::{call, open, stage_auction};
use crate::stage::*;

const POST: &[u8] = include_bytes!("../../../../programs/post/post.wasm");

/// With one box open on each controller.
pub fn stage_post(plan: Plan) -> (World, [String; 3]) {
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
pub fn by(firm: &str, object: &str, message: &str, arguments: Value, key: &str) -> Request {
    let (object, json) = (object.parse().unwrap(), arguments.to_string());
    let call = NamedCall::new(object, message, json, member(firm), key.into());
    Request::Send {
        call,
        priority: Priority::threshold_at(1),
        timeout: ms(5_000),
        is_traced: false,
    }
}

/// It would cross between regions about 200 times, and is launched again meanwhile.
#[test]
fn a_program_stops_hopping_when_its_request_has_timed_out() {
    let cluster = Cluster::apart(3, Layout::Homed);
    let mut world = stage_auction(Plan { cluster, ..Plan::ordinary(1, 3) });
    let (lots, purses) = (open(&mut world, "lot", 1), open(&mut world, "purse", 200));
    let Request::Send { call, priority, .. } =
        call(&lots[0], "touch", json!({"purses": purses}), "k")
    else {
        unreachable!()
    };
    let answer =
        world.ask(GATEWAY, Request::Send { call, priority, timeout: ms(1_000), is_traced: false });
    assert!(matches!(answer, Answer::Failed(_)), "{answer:?}");
    world.run_for(ms(300));
    let hops = world.coverage().times(Counter::Hopped);
    world.run_for(ms(3_000));
    assert_eq!(world.coverage().times(Counter::Hopped), hops);
}

/// A gateway with sixteen places, and a controller whose votes do not come.
fn stage_stalled_votes() -> (World, [String; 3]) {
    let limits = Limits { transactions: 16, ..Limits::default() };
    let (mut world, boxes) = stage_post(Plan { limits, ..Plan::ordinary(1, 3) });
    world.replicas(ControllerId(1)).into_iter().for_each(|node| world.stall_disk(node, ms(900)));
    (world, boxes)
}

fn fill_places(world: &mut World, firm: &str, object: &str, round: u32, timeout_ms: u64) {
    for number in 0..16 {
        let key = format!("{round}-{number}");
        let Request::Send { call, priority, .. } = by(firm, object, "hear", json!({}), &key) else {
            unreachable!()
        };
        world.request(
            GATEWAY,
            Request::Send { call, priority, timeout: ms(timeout_ms), is_traced: false },
        );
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
pub fn heard(world: &mut World, object: &str) -> u64 {
    match world.ask(OTHER_GATEWAY, get(object)) {
        Answer::Found { found: Found::Object(Some(entry)), .. } => {
            entry.version.state.unwrap().tallies.first().map_or(0, |&got| got as u64)
        }
        other => panic!("{other:?}"),
    }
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
        Credential { hash, caller, issued: Time(0), expires: Time::MAX, revoked, attributes: None }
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
        Credential {
            hash,
            caller,
            issued: Time(0),
            expires: Time::MAX,
            revoked: true,
            attributes: None,
        }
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
        stage_post(with_room_for_letters(100, Plan::ordinary(1, 3)));
    let remind = |timers, key| by("flood", &target, "remind", json!({"timers": timers}), key);
    assert!(is_committed(&world.ask(GATEWAY, remind(80, "share"))));
    assert!(!is_committed(&world.ask(GATEWAY, remind(1, "more"))));
    let ask = by("flood", &sender, "ask", json!({"target": target, "timers": timers}), "ask");
    assert!(is_committed(&world.ask(GATEWAY, ask)));
    world.run_for(ms(5_000));
    assert_eq!(replica_on(&world, leader(&world, 1)).letters.waiting, 80);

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

/// Open: see journal/bugs/full-share-blocks-a-line.md.
#[test]
#[should_panic(expected = "the letter is held up")]
fn nor_does_a_handler_that_would_take_all_the_room_that_is_left() {
    post_behind_a_full_share(20);
}

/// A line is held up until it has so many light letters, and behind them 300 that each burn over a million.
/// In two seconds the quota allows 60 of those, and the 32 usual places may overshoot it.
fn deliver_heavy_letters_behind(light: u64) {
    let (mut world, [own, _, lost]) = stage_post(Plan::ordinary(1, 3));
    cut_off(&mut world, 2);
    let stuck = ("tell", json!({"target": own, "others": [lost]}));
    let letters = [(stuck, 1), (("tell", json!({"target": own})), light)];
    for (group, ((message, arguments), count)) in
        letters.into_iter().chain([(("repeat", json!({"work": 100_000})), 300)]).enumerate()
    {
        for number in 0..count {
            let key = format!("{group}-{number}");
            world.request(GATEWAY, by("flood", &own, message, arguments.clone(), &key));
            world.run_for(ms(5));
        }
        world.run_for(ms(1_000));
    }
    assert_eq!(heard(&mut world, &own), 300);
    set_fuel_quota(&mut world, "flood", 20_000_000);
    world.heal();
    let before = 300 + 1 + light;
    while heard(&mut world, &own) <= before {}
    world.run_for(ms(2_000));
    let heavy = heard(&mut world, &own) - before;
    assert!(heavy <= 120, "the quota was overshot: {heavy} heavy letters");
}

#[test]
fn a_backlog_of_heavy_letters_keeps_to_the_fuel_quota() {
    deliver_heavy_letters_behind(0);
}

/// Open: see journal/bugs/light-letters-earn-a-heavy-burst.md.
#[test]
#[should_panic(expected = "the quota was overshot")]
fn so_does_one_that_follows_light_letters() {
    deliver_heavy_letters_behind(400);
}

/// A lane pauses after each such run, and so would return most of them.
#[test]
fn only_a_few_letters_that_run_long_go_together() {
    let (mut world, [own, ..]) = stage_post(Plan::ordinary(1, 3));
    for number in 0..40 {
        let key = number.to_string();
        world.request(GATEWAY, by("flood", &own, "repeat", json!({"work": 500_000}), &key));
    }
    world.run_for(ms(3_000));
    let followed = world.coverage().times(Counter::LetterFollowed);
    let before = heard(&mut world, &own);
    world.run_for(ms(3_000));
    let followed = world.coverage().times(Counter::LetterFollowed) - followed;
    assert!(followed < 200, "{followed} followed");
    assert!(heard(&mut world, &own) >= before + 10);
}
