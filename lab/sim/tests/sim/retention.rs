//! A key is remembered for its retention, in time that the cluster saw pass after the outcome.

use std::time::Duration;

use hopwire_check::probe;
use hopwire_consensus::Tuning;
use hopwire_model::{ControllerId, NodeId};
use hopwire_node::{Request, Timing};
use hopwire_protocol::{Answer, Failure};
use hopwire_sim::Plan;
use hopwire_sim::world::{Cut, Death, Notice, Sign, World};

use crate::stage::*;

pub const RETENTION: Duration = Duration::from_secs(20);
/// Covers the grace for requests under way, the closing of the attempt, and an election.
pub const SLACK: Duration = Duration::from_secs(14);

pub fn stage_with_short_retention() -> (World, [String; 3]) {
    let tuning = Tuning { checkpoint_every: ms(1_000), ..Tuning::default() };
    let timing = Timing { receipt_retention: RETENTION, ..Timing::default() };
    let mut world = stage_planned(Plan { timing, tuning, ..Plan::ordinary(1, 3) });
    let cells = open_cells(&mut world);
    (world, cells)
}

/// Sends the payment to the first two cells, and says how often it has then been made.
pub fn pay(world: &mut World, [first, second, _]: &[String; 3]) -> usize {
    assert!(is_committed(&world.ask(OTHER_GATEWAY, append(&[first, second], "pay"))));
    history(world, first).iter().filter(|key| *key == "pay").count()
}

/// With other transactions all the while, since time is told by what commits.
pub fn pass(world: &mut World, span: Duration) {
    let (end, cell) = (world.now() + span, cells(world, 0).nth(1).unwrap());
    while world.now() + ms(1_000) <= end {
        let key = format!("{:?}", world.now());
        world.request(OTHER_GATEWAY, send(&cell, probe::OPEN, &[], &key));
        world.run_for(ms(1_000));
    }
}

fn cut_power(world: &mut World, span: Duration) {
    world.placement().nodes().for_each(|node| world.crash(node, Death::PowerCut, span));
    world.run_for(span + ms(9_000));
}

/// Starts `node` again with another setting.
fn edit_retention(world: &mut World, node: NodeId, retention: Duration) {
    world.set_retention(retention);
    world.crash(node, Death::Killed, ms(10));
    world.run_for(ms(6_000));
}

#[test]
fn a_retention_is_shortened_only_once_every_replica_has_the_shorter_one() {
    let timing = Timing { receipt_retention: 100 * RETENTION, ..Timing::default() };
    let mut world = stage_planned(Plan { timing, ..Plan::ordinary(1, 3) });
    let (cells, stale) = (open_cells(&mut world), leader(&world, 0));
    edit_retention(&mut world, stale, RETENTION);
    pass(&mut world, RETENTION);
    assert_eq!(leader(&world, 0), stale, "the preferred leader has taken over again");
    assert_eq!(pay(&mut world, &cells), 1);
    pass(&mut world, 2 * RETENTION + SLACK);
    assert_eq!(pay(&mut world, &cells), 1);

    let others = Vec::from_iter(world.placement().replicas(ControllerId(0)).other_than(stale));
    others.into_iter().for_each(|node| edit_retention(&mut world, node, RETENTION));
    pass(&mut world, RETENTION + SLACK);
    assert_eq!(pay(&mut world, &cells), 2);
}

#[test]
fn a_key_is_kept_for_its_retention_and_then_is_free_on_every_replica() {
    let (mut world, cells) = stage_with_short_retention();
    assert_eq!(pay(&mut world, &cells), 1);
    world.crash(leader(&world, 0), Death::Killed, ms(2_000));
    pass(&mut world, RETENTION);
    assert_eq!(pay(&mut world, &cells), 1);
    world.run_for(SLACK);
    cut_power(&mut world, ms(10));
    assert_eq!(pay(&mut world, &cells), 2);
}

#[test]
fn neither_a_leap_nor_an_outage_expires_a_key() {
    let (mut world, cells) = stage_with_short_retention();
    assert_eq!(pay(&mut world, &cells), 1);
    let time = |world: &mut World| match world.ask(GATEWAY, Request::Now { timeout: ms(1_000) }) {
        Answer::Now(cut) => cut.time,
        other => panic!("{other:?}"),
    };
    let (before, day) = (time(&mut world), Duration::from_secs(24 * 60 * 60));
    world.placement().nodes().for_each(|node| world.set_wall_error(node, day.as_nanos() as i64));
    cut_power(&mut world, 3 * RETENTION);
    assert!(time(&mut world) > before + day);
    pass(&mut world, RETENTION / 2);
    assert_eq!(pay(&mut world, &cells), 1);
}

#[test]
fn a_key_does_not_age_while_the_cluster_is_closed() {
    let (mut world, cells) = stage_with_short_retention();
    assert_eq!(pay(&mut world, &cells), 1);
    set_closed(&mut world, true);
    world.run_for(3 * RETENTION);
    set_closed(&mut world, false);
    pass(&mut world, RETENTION - ms(2_000));
    assert_eq!(pay(&mut world, &cells), 1);
    pass(&mut world, SLACK);
    assert_eq!(pay(&mut world, &cells), 2, "it never expires");
}

/// Each loss is too short for the controller to lose the time, and long enough to fail every send.
#[test]
fn nor_while_the_directory_keeps_losing_its_majority() {
    let (mut world, cells) = stage_with_short_retention();
    assert_eq!(pay(&mut world, &cells), 1);
    for _ in 0..10 {
        let cut = Cut { until: world.now() + ms(3_500), holds_messages: false };
        DIRECTORY.into_iter().for_each(|node| world.isolate(&[node], cut));
        world.run_for(ms(5_000));
    }
    assert_eq!(pay(&mut world, &cells), 1);
}

#[test]
fn a_payment_that_was_long_in_doubt_is_remembered_from_when_it_was_resolved() {
    let (mut world, cells) = stage_with_short_retention();
    world.lose_all(Sign::Referral);
    world.request(GATEWAY, append(&[&cells[0], &cells[1]], "pay"));
    run_until_shown(&mut world, Sign::Seal, 2);
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    let cut = Cut { until: world.now() + 3 * RETENTION, holds_messages: false };
    world.isolate(&world.replicas(ControllerId(1)), cut);
    pass(&mut world, 3 * RETENTION);
    assert_eq!(pending(&world, 0), 1);
    world.heal();
    pass(&mut world, RETENTION);
    assert_eq!(history(&mut world, &cells[0]), ["open", "pay"]);
    assert_eq!(pay(&mut world, &cells), 1);
}

/// Its program finds no receipt, since the other send has yet to commit. Its vote finds none,
/// since that has expired. Adds leave no revision to go stale.
#[test]
fn a_resend_that_is_held_up_for_longer_than_the_retention_does_not_commit() {
    let (mut world, [cell, ..]) = stage_with_short_retention();
    let payee = cells(&world, 0).nth(2).unwrap();
    world.ask(GATEWAY, send(&payee, probe::OPEN, &[], "open"));
    let payment = || send(&cell, probe::RUN, &[format!("force {cell} {payee} 1")], "pay");
    let owner = world.replicas(ControllerId(0));
    // The program is late home, so that its attempt is too new to be closed with the other.
    world.run_for(ms(200));
    world.request(GATEWAY, payment());
    run_until_dated_hop(&mut world, GATEWAY, 1);
    world.pause(GATEWAY, ms(1_200));
    world.run_for(ms(10));
    assert!(is_committed(&world.ask(OTHER_GATEWAY, payment())));
    let until = world.now() + 2 * RETENTION;
    world.sever(&[GATEWAY], &owner, Cut { until, holds_messages: true });
    run_until_shown(&mut world, Sign::Prepare, 1);
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    world.run_for(3 * RETENTION);
    assert_eq!(history(&mut world, &cell), ["open", "pay"]);
}

/// The gateway is waiting to be told the time, or for a clock of its own, when its machine stops.
/// So it has not yet launched the first send, whose client gives up and pays through another node.
#[test]
fn a_send_that_sleeps_through_the_retention_in_a_frozen_gateway_does_not_commit() {
    for has_clock in [true, false] {
        let (mut world, cells) = stage_with_short_retention();
        let gateway = world.replicas(ControllerId(0))[1];
        if !has_clock {
            let cut = Cut { until: world.now() + ms(7_000), holds_messages: false };
            world.sever(&[gateway], &DIRECTORY, cut);
            world.run_for(ms(6_900));
        }
        world.request(gateway, append(&[&cells[0], &cells[1]], "pay"));
        world.run_for(Duration::from_micros(20));
        world.freeze(gateway, 3 * RETENTION);
        assert_eq!(pay(&mut world, &cells), 1);
        pass(&mut world, 3 * RETENTION + ms(5_000));
        assert_eq!(history(&mut world, &cells[0]), ["open", "pay"], "has_clock: {has_clock}");
    }
}

#[test]
fn a_replica_that_lags_does_not_answer_from_the_receipt_of_a_keys_earlier_use() {
    let (mut world, [cell, other, _]) = stage_with_short_retention();
    assert!(is_committed(&world.ask(OTHER_GATEWAY, append(&[&cell], "daily"))));
    world.run_for(ms(500));
    let (replicas, wakes) = (world.replicas(ControllerId(0)), world.now() + 3 * RETENTION);
    let laggard = near(&world, 0);
    world.sever(&replicas, &[laggard], Cut { until: wakes + ms(300), holds_messages: false });
    world.freeze(laggard, 3 * RETENTION);
    pass(&mut world, 3 * RETENTION - ms(2_000));
    let again = || append(&[&cell, &other], "daily");
    let first = settled(world.ask(OTHER_GATEWAY, again()));
    world.run_for(wakes - world.now());
    assert_eq!(settled(world.ask(GATEWAY, again())), first);
}

/// The clock stops for a moment at a leap. What comes meanwhile has not been held up for a day.
#[test]
fn a_send_that_comes_during_a_leap_is_not_too_old() {
    let (mut world, [cell, ..]) = stage_with_short_retention();
    pass(&mut world, RETENTION + SLACK);
    let day = Duration::from_secs(24 * 60 * 60);
    world.allow_leap();
    world.placement().nodes().for_each(|node| world.set_wall_error(node, day.as_nanos() as i64));
    let has_stopped = (0..30_000).any(|_| {
        world.run_for(ms(1));
        !world.status(GATEWAY).unwrap().ready
    });
    assert!(has_stopped);
    settled(world.ask(GATEWAY, append(&[&cell], "meanwhile")));
}

#[test]
fn a_request_may_take_as_long_as_its_gateway_tries_however_short_the_retention() {
    let timing = Timing { receipt_retention: ms(3_000), vote_cutoff: ms(900), ..Timing::default() };
    let mut world = stage_planned(Plan { timing, ..Plan::ordinary(1, 3) });
    let [cell, ..] = open_cells(&mut world);
    pass(&mut world, ms(10_000));
    let until = world.now() + ms(1_100);
    world.isolate(&[GATEWAY], Cut { until, holds_messages: true });
    world.request(GATEWAY, append(&[&cell], "held up"));
    world.run_for(ms(1_000));
    // This raises the closed timestamp, by which the request's age is judged.
    history(&mut world, &cell);
    world.run_for(ms(2_000));
    assert_eq!(history(&mut world, &cell), ["open", "held up"]);
}

/// With a retention of seconds, a post that finds no room grows too old while it is tried again.
#[test]
fn a_post_that_grows_old_for_want_of_room_is_told_of_the_contention() {
    let mut plan = with_retention(ms(3_000), with_room_for_letters(4, Plan::ordinary(1, 3)));
    (plan.timing.vote_cutoff, plan.timing.give_up_after) = (ms(1_500), ms(20_000));
    let mut world = stage_planned(plan);
    let [cell, ..] = open_cells(&mut world);
    let steps = [format!("post {cell} 3600000 read {cell}")];
    let post = |key: u32| send(&cell, probe::RUN, &steps, &key.to_string());
    let full = (0..5).find(|&key| !is_committed(&world.ask(GATEWAY, post(key)))).unwrap();
    let Request::Send { call, priority, .. } = post(full + 1) else { unreachable!() };
    let ticket = world
        .request(GATEWAY, Request::Send { call, priority, timeout: ms(20_000), is_traced: false });
    let mut others = cells(&world, 0).skip(1).take(50);
    // Time is told by what commits.
    let answer = others.find_map(|other| {
        world.request(OTHER_GATEWAY, send(&other, probe::OPEN, &[], "open"));
        world.run_for(ms(300)).into_iter().find_map(|notice| match notice {
            Notice::Answered(to, answer) if Some(to) == ticket => Some(answer),
            _ => None,
        })
    });
    assert!(matches!(answer, Some(Answer::Failed(Failure::Contended(_)))), "{answer:?}");
}

/// Keys have expired, and the room for letters is full. Returns the answer to one more post.
fn post_without_room(timeout: Duration) -> Answer {
    let mut plan = with_retention(ms(3_000), with_room_for_letters(5, Plan::ordinary(1, 3)));
    (plan.timing.vote_cutoff, plan.timing.give_up_after) = (ms(1_500), ms(60_000));
    let mut world = stage_planned(plan);
    let [cell, other, _] = open_cells(&mut world);
    let steps = [format!("append {other}"), format!("post {cell} 3600000 read {cell}")];
    for key in 0..4 {
        assert!(is_committed(
            &world.ask(GATEWAY, send(&cell, probe::RUN, &steps, &key.to_string()))
        ));
    }
    pass(&mut world, SLACK);
    let Request::Send { call, priority, .. } = send(&cell, probe::RUN, &steps, "more") else {
        panic!()
    };
    world.request(GATEWAY, Request::Send { call, priority, timeout, is_traced: false });
    let answers = world.run_for(timeout.min(ms(10_000)) + ms(100));
    let mut failures = answers.into_iter().filter_map(|notice| match notice {
        Notice::Answered(_, answer @ Answer::Failed(_)) => Some(answer),
        _ => None,
    });
    failures.next().expect("it is turned away")
}

/// The last one grows too old first.
#[test]
fn a_send_that_keeps_losing_is_told_of_the_contention_and_not_left_in_doubt() {
    for timeout in (1_000..1_200).step_by(13).chain([30_000]).map(ms) {
        let answer = post_without_room(timeout);
        assert!(matches!(answer, Answer::Failed(Failure::Contended(_))), "{timeout:?}: {answer:?}");
    }
}
