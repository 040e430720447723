//! `now()` is the time of the transaction's identifier, and programs that call it still settle.

use std::collections::BTreeSet;
use std::time::Duration;

use hopwire_directory::Command;
use hopwire_model::{ControllerId, Layout, Step, Verdict, value};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Counter, Receipt};
use hopwire_sim::world::{Cut, Death, FOUNDER, Notice, Sign, World};
use hopwire_sim::{Cluster, Plan};
use serde_json::json;

use crate::auction::{call, open, stage_auction};
use crate::stage::*;

fn plan(layout: Layout, link_ms: u64) -> Plan {
    let cluster = Cluster::apart(6, layout);
    Plan { cluster, link_delay: ms(link_ms), ..Plan::ordinary(1, 6) }
}

/// The attempts that it took.
#[track_caller]
fn check(answer: &Answer) -> u16 {
    let Answer::Settled { receipt, .. } = answer else { panic!("{answer:?}") };
    let Receipt { history_id, record } = &**receipt;
    let Verdict::Returned(told) = &record.verdict else { panic!("{answer:?}") };
    assert_eq!(value::render(told), history_id.time.millisecond());
    assert!(record.time < record.attempt.time && record.attempt.time <= history_id.time);
    record.attempts
}

/// Makes `count` requests that call `now()`, `gap` apart, and one of the others beside each.
fn play(
    world: &mut World,
    (count, gap): (usize, Duration),
    timed: impl Fn(usize, &str) -> Request,
    others: impl Fn(usize, &str) -> Vec<Request>,
) -> Vec<Answer> {
    let (mut tickets, mut notices) = (BTreeSet::new(), Vec::new());
    for number in 0..count {
        let key = format!("{:?}", world.now());
        tickets.extend(world.request(DIRECTORY[number % 3], timed(number, &key)));
        for request in others(number, &key) {
            world.request(DIRECTORY[number / 7 % 3], request);
        }
        notices.extend(world.run_for(gap));
    }
    notices.extend(world.run_for(ms(3_000)));
    let answers = notices.into_iter().filter_map(|notice| match notice {
        Notice::Answered(ticket, answer) if tickets.remove(&ticket) => Some(answer),
        _ => None,
    });
    let answers: Vec<_> = answers.collect();
    assert_eq!(answers.len(), count);
    answers
}

#[test]
fn it_takes_about_one_attempt_with_any_placement_and_links_and_beside_readers() {
    for (layout, link_ms) in [(Layout::Spread, 30), (Layout::Spread, 0), (Layout::Homed, 30)] {
        for has_readers in [false, true] {
            let mut world = stage_auction(plan(layout, link_ms));
            let (lots, purses) = (open(&mut world, "lot", 401), open(&mut world, "purse", 97));
            let purse = |number: usize| &purses[number % purses.len()];
            let touch = |number: usize, key: &str| {
                let arguments = json!({"purses": [purse(number * 5), purse(number * 11 + 1)]});
                call(&lots[number % lots.len()], "touch", arguments, key)
            };
            let others = |number: usize, key: &str| {
                let give = call(purse(number), "give", json!({"to": purse(number * 3 + 2)}), key);
                [give].into_iter().chain(has_readers.then(|| get(purse(number * 7)))).collect()
            };
            let answers = play(&mut world, (1_500, ms(4)), touch, others);
            let attempts = answers.iter().map(|a| f64::from(check(a))).sum::<f64>() / 1_500.0;
            println!("{layout:?}, {link_ms} ms, readers: {has_readers}: {attempts:.3} attempts");
            assert!(attempts <= 1.1);
            assert_eq!(world.coverage().times(Counter::Retried), 0, "a miss is not contention");
        }
    }
}

/// Each message takes another way to its commit.
#[test]
fn it_holds_and_they_settle_on_objects_that_are_hot() {
    for layout in [Layout::Spread, Layout::Homed] {
        for (message, gap_ms, way) in [
            ("touch", 5, Counter::BatchCommitted),
            ("count", 20, Counter::RanAtSnapshot),
            ("accrue", 250, Counter::Committed),
            ("accrue", 20, Counter::BatchCommitted),
            ("bid", 250, Counter::Committed),
            ("touchBoth", 20, Counter::BatchCommitted),
            ("bid", 100, Counter::BatchCommitted),
            ("bid", 5, Counter::Speculated),
        ] {
            let mut world = stage_auction(plan(layout, 30));
            let (lots, purses) = (open(&mut world, "lot", 2), open(&mut world, "purse", 5));
            for (number, lot) in [0, 1, 0].repeat(6).into_iter().enumerate() {
                let warm = call(&lots[lot], "touch", json!({"purses": []}), &number.to_string());
                check(&world.ask(GATEWAY, warm));
            }
            let timed = |number: usize, key: &str| {
                let purse = &purses[2 + number % 3];
                let arguments = match message {
                    "touch" => json!({"purses": [purse]}),
                    "touchBoth" => json!({"other": lots[1]}),
                    _ => json!({"purse": purse}),
                };
                call(&lots[0], message, arguments, key)
            };
            let others = |number: usize, key: &str| {
                vec![call(&purses[number % 2], "give", json!({"to": purses[2 + number % 3]}), key)]
            };
            // Two runs differ only across the end of a millisecond, so the requests sweep one.
            let gap = ms(gap_ms) + ms(1) / 60;
            let answers = play(&mut world, (60, gap), timed, others);
            answers.iter().for_each(|answer| _ = check(answer));
            assert!(world.coverage().times(way) > 0, "{layout:?}: {message} never met {way:?}");
        }
    }
}

/// Its lead is far more than a voter would allow, so the gateway must learn it and then wait.
#[test]
fn a_program_that_runs_for_seconds_after_it_asked_settles_beside_readers() {
    let mut world = stage_auction(plan(Layout::Homed, 30));
    let (lots, purses) = (open(&mut world, "lot", 1), open(&mut world, "purse", 200));
    let asked = world.request(GATEWAY, call(&lots[0], "touch", json!({"purses": purses}), "slow"));
    let answer = (0..3_000).find_map(|number| {
        world.request(OTHER_GATEWAY, get(&purses[number % 6]));
        world.run_for(ms(10)).into_iter().find_map(|notice| match notice {
            Notice::Answered(ticket, answer) if Some(ticket) == asked => Some(answer),
            _ => None,
        })
    });
    assert!(check(&answer.unwrap()) <= 2);
}

/// A prepare that is held up teaches [`GATEWAY`] to date such requests far ahead.
fn teach_a_long_lead(world: &mut World, timed: Request, plain: Request) {
    world.request(GATEWAY, timed);
    run_until_shown(world, Sign::Hop, 2);
    let cut = Cut { until: world.now() + ms(190), holds_messages: true };
    world.sever(&[GATEWAY], &[leader(world, 0)], cut);
    world.run_for(ms(175));
    world.ask(OTHER_GATEWAY, plain);
    world.run_for(ms(1_000));
    assert_eq!(world.coverage().times(Counter::Mistimed), 1);
}

#[test]
fn a_commit_that_waits_for_its_date_goes_with_the_lead() {
    let moves_after = commit_after_moving_the_lead(Duration::ZERO);
    for before in (1_200..1_400).step_by(40) {
        commit_after_moving_the_lead(moves_after - ms(before));
    }
}

/// Returns how long the lead took to move.
fn commit_after_moving_the_lead(delay: Duration) -> Duration {
    let mut world = stage_auction(plan(Layout::Spread, 1));
    let (lots, purses) = (open(&mut world, "lot", 2), open(&mut world, "purse", 7));
    let touch = |key: &str| call(&lots[0], "touch", json!({"purses": []}), key);
    let give = call(&purses[0], "give", json!({"to": purses[6]}), "raises the floor");
    let heir = sibling(&world, leader(&world, 0), 1);
    let step = Step::Prefer { group: ControllerId(0).into(), leader: heir };
    world.request(OTHER_GATEWAY, Request::Command(Command::Place(step), FOUNDER));
    let ordered = world.now();
    world.run_for(delay);
    teach_a_long_lead(&mut world, touch("held up"), give);
    check(&world.ask(GATEWAY, touch("ahead")));
    while replica_on(&world, heir).leader != Some(heir) {
        assert!(world.now() - ordered < ms(30_000), "the lead stays");
        world.run_for(ms(5));
    }
    let took = world.now() - ordered;
    world.run_for(ms(2_000));
    assert!(world.coverage().times(Counter::CommitAwaitedItsTime) > 0);
    assert_eq!(world.coverage().times(Counter::RecoveredCommit), 0);
    took
}

/// Were it entered at once, every identifier after it would have to wait too.
#[test]
fn a_commit_that_is_dated_ahead_delays_nobody_else_and_is_recovered_at_its_date() {
    let mut world = stage_auction(plan(Layout::Spread, 1));
    let (lots, purses) = (open(&mut world, "lot", 2), open(&mut world, "purse", 7));
    let touch = |key| call(&lots[0], "touch", json!({"purses": []}), key);
    let give = |key| call(&purses[0], "give", json!({"to": purses[6]}), key);
    teach_a_long_lead(&mut world, touch("held up"), give("raises the floor"));

    world.request(GATEWAY, touch("ahead"));
    world.run_for(ms(30));
    let asked_at = world.now();
    assert!(is_committed(&world.ask(OTHER_GATEWAY, give("plain"))));
    assert!(world.now() - asked_at < ms(20), "it took {:?}", world.now() - asked_at);
    world.run_for(ms(500));

    world.request(GATEWAY, touch("orphan"));
    run_until_shown(&mut world, Sign::Prepare, 1);
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    world.run_for(ms(2_000));
    assert_eq!(world.coverage().times(Counter::RecoveredCommit), 1);
    check(&world.ask(OTHER_GATEWAY, touch("orphan")));
}

/// Those that are under way miss their time by a month, which is no reason to date them so far ahead.
#[test]
fn they_settle_across_a_leap() {
    let mut world = stage_auction(plan(Layout::Homed, 30));
    let (lots, purses) = (open(&mut world, "lot", 101), open(&mut world, "purse", 808));
    let leap = Duration::from_secs(29 * 86_400);
    world.allow_leap();
    world.placement().nodes().for_each(|node| world.set_wall_error(node, leap.as_nanos() as i64));
    world.run_for(ms(15_000));
    let touch = |number: usize, key: &str| {
        let purses = &purses[number % lots.len() * 8..][..8];
        call(&lots[number % lots.len()], "touch", json!({"purses": purses}), key)
    };
    let answers = play(&mut world, (250, ms(40)), touch, |_, _| Vec::new());
    answers.iter().for_each(|answer| _ = check(answer));
    let [first, last] = [0, 249].map(|number| settled(answers[number].clone()).time);
    assert!(last.since(first) > leap, "it never leapt");
}

/// To a gateway that has yet to find out, the program seems to be dated seconds ahead.
#[test]
fn one_waits_for_no_more_than_the_next_poll_at_a_gateway_whose_clock_stood_still() {
    let mut world = stage_auction(plan(Layout::Spread, 30));
    let (lots, gateway) = (open(&mut world, "lot", 1), world.replicas(ControllerId(2))[1]);
    world.freeze(gateway, ms(5_000));
    world.run_for(ms(4_999));
    let asked_at = world.now();
    check(&world.ask(gateway, call(&lots[0], "touch", json!({"purses": []}), "woken")));
    assert!(world.now() - asked_at < ms(1_000), "it took {:?}", world.now() - asked_at);
}

/// Its leader cannot tell when the date has passed, and no sibling could do better.
#[test]
fn a_controller_without_the_time_lets_go_of_what_a_dated_commit_holds() {
    let mut world = stage_auction(plan(Layout::Homed, 30));
    let (lots, purses) = (open(&mut world, "lot", 1), open(&mut world, "purse", 2));
    let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
    world.sever(&world.replicas(ControllerId(1)), &DIRECTORY, cut);
    world.run_for(ms(8_000));
    assert!(!world.status(leader(&world, 1)).unwrap().ready);
    for key in ["first", "second"] {
        let bid = call(&lots[0], "bid", json!({"purse": purses[1]}), key);
        check(&world.ask(leader(&world, 0), bid));
        world.run_for(ms(1_000));
        assert_eq!(pending(&world, 1), 0);
    }
}

/// After one slow vote the lane expects more, and dates its batches further ahead than voters allow.
#[test]
fn a_batch_that_is_dated_too_far_ahead_waits_instead_of_falling() {
    let mut world = stage_auction(plan(Layout::Spread, 1));
    let (lots, purses) = (open(&mut world, "lot", 1), open(&mut world, "purse", 1));
    let bid = |_, key: &str| call(&lots[0], "bid", json!({"purse": purses[0]}), key);
    let stream = |world: &mut World, count| {
        for number in 0..count {
            world.request(GATEWAY, bid(number, &format!("{:?}", world.now())));
            world.run_for(ms(2));
        }
        world.coverage().times(Counter::Mistimed)
    };
    let before = stream(&mut world, 500);
    world.stall_disk(leader(&world, 0), ms(450));
    let after = stream(&mut world, 2_000);
    assert!(after - before <= 2, "{before} misses before the stall, and {after} after it");
}
