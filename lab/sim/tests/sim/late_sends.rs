//! A send that was held up until its receipt may have expired never pays twice.

use std::time::Duration;

use hopwire_check::probe;
use hopwire_model::{ControllerId, Sent, Time};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Failure};
use hopwire_sim::Plan;
use hopwire_sim::interface::JUST_SENT;
use hopwire_sim::world::{Cut, Death, World};

use crate::retention::{RETENTION, SLACK, pass, pay, stage_with_short_retention};
use crate::stage::*;

/// The resend is dated within the retention, and the witnesses then stand still for most of the time.
#[test]
fn a_resend_that_is_held_up_while_the_witnesses_freeze_does_not_pay_twice() {
    let (mut world, cells) = stage_with_short_retention();
    assert_eq!(pay(&mut world, &cells), 1);
    pass(&mut world, RETENTION - ms(1_000));
    let Answer::Now(sent) = world.ask(GATEWAY, Request::Now { timeout: ms(1_000) }) else {
        panic!("it cannot tell the time")
    };
    for _ in 0..4 {
        DIRECTORY.into_iter().for_each(|node| world.freeze(node, ms(4_000)));
        world.run_for(ms(4_400));
    }
    world.request(GATEWAY, dated(append(&[&cells[0], &cells[1]], "pay"), sent.time));
    world.run_for(ms(10_000));
    assert_eq!(history(&mut world, &cells[0]), ["open", "pay"]);
}

fn dated(mut request: Request, time: Time) -> Request {
    if let Request::Send { call, .. } = &mut request {
        call.sent = Some(Sent::first(time));
    }
    request
}

fn undated(mut request: Request) -> Request {
    if let Request::Send { call, .. } = &mut request {
        call.sent = None;
    }
    request
}

#[test]
fn a_send_that_was_held_before_any_node_read_it_finds_its_receipt_or_is_too_old() {
    let (mut world, cells) = stage_with_short_retention();
    let held = dated(append(&[&cells[0], &cells[1]], "pay"), world.cluster_time());
    assert_eq!(pay(&mut world, &cells), 1);
    pass(&mut world, RETENTION);
    assert!(is_committed(&world.ask(GATEWAY, held.clone())));
    pass(&mut world, 2 * SLACK);
    let answer = world.ask(GATEWAY, held);
    assert!(matches!(answer, Answer::Failed(Failure::TooOld)), "{answer:?}");
    assert_eq!(history(&mut world, &cells[0]), ["open", "pay"]);
    // A date in the future shuts nobody out.
    for (key, date) in [("fresh", world.cluster_time() - ms(500)), ("ahead", Time::MAX)] {
        assert!(is_committed(&world.ask(GATEWAY, dated(append(&[&cells[0]], key), date))));
    }
}

/// It has run, and found no receipt. It only adds, so the resend that overtakes it causes no conflict.
#[test]
fn a_send_that_is_held_between_its_run_and_its_vote_does_not_pay_twice() {
    let (mut world, [payer, payee, _]) = stage_with_short_retention();
    let gateway = world.replicas(ControllerId(2))[0];
    let payment = send(&payer, probe::RUN, &[format!("force {payer} {payee} 1")], "pay");
    let payment = within(ms(60_000), dated(payment, world.cluster_time()));
    let ticket = world.request(gateway, payment.clone()).unwrap();
    run_until_dated_hop(&mut world, gateway, 1);
    world.pause(gateway, RETENTION + SLACK + ms(2_000));
    world.run_for(ms(200));
    assert!(is_committed(&world.ask(GATEWAY, payment)));
    pass(&mut world, RETENTION + SLACK);
    let answer = crate::deployments::answer_to(ticket, world.run_for(ms(20_000)));
    assert!(matches!(answer, Answer::Failed(Failure::TooOld)), "{answer:?}");
}

/// Such keys are remembered for good.
#[test]
fn so_does_one_without_a_date() {
    let (mut world, cells) = stage_with_short_retention();
    let held = undated(append(&[&cells[0], &cells[1]], "pay"));
    assert!(is_committed(&world.ask(GATEWAY, held.clone())));
    pass(&mut world, RETENTION + 2 * SLACK);
    world.ask(GATEWAY, held);
    assert_eq!(history(&mut world, &cells[0]), ["open", "pay"], "it paid twice");
}

#[test]
fn a_send_with_no_date_does_not_run_after_the_receipt_of_a_dated_one_has_expired() {
    for is_answered_in_time in [false, true] {
        let (mut world, cells) = stage_with_short_retention();
        let held = undated(append(&[&cells[0], &cells[1]], "pay"));
        assert_eq!(pay(&mut world, &cells), 1);
        if is_answered_in_time {
            settled(world.ask(GATEWAY, held.clone()));
        }
        pass(&mut world, RETENTION + 2 * SLACK);
        let answer = world.ask(GATEWAY, held);
        settled(world.ask(GATEWAY, undated(append(&[&cells[0]], "new"))));
        assert_eq!(history(&mut world, &cells[0]), ["open", "pay", "new"]);
        assert!(matches!(answer, Answer::Failed(Failure::KeyExpired)), "{answer:?}");
    }
}

/// It only adds, so nothing that it reads there is stale.
#[test]
fn nor_if_it_starts_at_a_replica_that_has_never_heard_of_the_dated_one() {
    let (mut world, [payer, payee, _]) = stage_with_short_retention();
    let payment = send(&payer, probe::RUN, &[format!("force {payer} {payee} 1")], "pay");
    let (replicas, wakes) = (world.replicas(ControllerId(0)), world.now() + 3 * RETENTION);
    let laggard = near(&world, 0);
    world.sever(&replicas, &[laggard], Cut { until: wakes + ms(300), holds_messages: false });
    world.freeze(laggard, 3 * RETENTION);
    pass(&mut world, ms(4_000));
    settled(world.ask(OTHER_GATEWAY, payment.clone()));
    pass(&mut world, RETENTION + 2 * SLACK);
    world.run_for(wakes - world.now());
    world.ask(laggard, undated(payment));
    assert_eq!(history(&mut world, &payer), ["open", "pay"]);
}

/// The sends lie in its sockets, and it reads some before it has learnt the time and some after.
#[test]
fn a_node_that_wakes_with_its_clock_behind_heeds_the_dates_of_the_sends_that_waited_for_it() {
    let (mut world, cells) = stage_with_short_retention();
    let (gateway, wakes) = (world.replicas(ControllerId(2))[1], world.now() + 3 * RETENTION);
    world.freeze(gateway, 3 * RETENTION);
    pass(&mut world, ms(8_000));
    let held = dated(append(&[&cells[0], &cells[1]], "pay"), world.cluster_time());
    assert_eq!(pay(&mut world, &cells), 1);
    pass(&mut world, RETENTION + 2 * SLACK);
    world.run_for(wakes - world.now());
    for _ in 0..40 {
        world.request(gateway, held.clone());
        world.run_for(ms(50));
    }
    world.run_for(ms(6_000));
    assert_eq!(history(&mut world, &cells[0]), ["open", "pay"]);
}

/// A client's own clock gave the date, so a copy that is held until then seems new.
#[test]
fn a_date_that_has_yet_to_come_does_not_hide_a_pause() {
    let (mut world, cells) = stage_with_short_retention();
    let ahead = RETENTION + 2 * SLACK;
    let held = dated(append(&[&cells[0], &cells[1]], "pay"), world.cluster_time() + ahead);
    let first = settled(world.ask(GATEWAY, held.clone()));
    pass(&mut world, ahead);
    assert_eq!(settled(world.ask(GATEWAY, held)), first);
}

#[test]
fn a_date_counts_as_none_once_it_is_over_five_seconds_ahead() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    for (ahead, is_undated) in [(4_500, false), (5_500, true)] {
        let send = dated(append(&[&cell], &ahead.to_string()), world.cluster_time() + ms(ahead));
        let Answer::Settled { receipt, .. } = world.ask(GATEWAY, send) else { panic!("{ahead}") };
        assert_eq!(receipt.record.send.is_undated, is_undated, "{ahead} ms ahead");
    }
}

/// The gateway takes the resend in time, and then stands still until the receipt has expired.
#[test]
fn a_held_resend_that_no_longer_fits_is_not_rejected_once_its_receipt_may_have_expired() {
    let (mut world, cells) = stage_with_short_retention();
    assert_eq!(pay(&mut world, &cells), 1);
    world.deploy(crate::deployments::renamed());
    pass(&mut world, RETENTION - ms(5_000));
    let gateway = sibling(&world, GATEWAY, 1);
    let mut resend = dated(append(&[&cells[0], &cells[1]], "pay"), world.cluster_time());
    if let Request::Send { timeout, .. } = &mut resend {
        *timeout = ms(60_000);
    }
    let lossy = Cut { until: world.now() + ms(100), holds_messages: false };
    world.sever(&[gateway], &world.replicas(ControllerId(0)), lossy);
    let ticket = world.request(gateway, resend).unwrap();
    world.run_for(ms(50));
    world.pause(gateway, ms(30_000));
    pass(&mut world, ms(29_000));
    let answer = crate::deployments::answer_to(ticket, world.run_for(ms(20_000)));
    assert!(matches!(answer, Answer::Failed(Failure::TooOld)), "{answer:?}");
}

/// Pays, lets the receipt expire, and starts every node again with a retention of a day.
/// Returns a time before the payment, and one at which a resend would still have been in time.
fn raise_the_retention_after_an_expiry(world: &mut World, cells: &[String; 3]) -> [Time; 2] {
    let before = world.cluster_time() - ms(100);
    assert_eq!(pay(world, cells), 1);
    pass(world, RETENTION - ms(1_000));
    let in_time = world.cluster_time();
    pass(world, SLACK + ms(6_000));
    world.set_retention(Duration::from_secs(86_400));
    for node in world.placement().nodes().filter(|node| !DIRECTORY.contains(node)) {
        world.crash(node, Death::Killed, ms(10));
    }
    world.run_for(ms(5_000));
    [before, in_time]
}

#[test]
fn a_longer_retention_does_not_let_a_resend_in_doubt_pass_for_new() {
    let (mut world, cells) = stage_with_short_retention();
    let [before, _] = raise_the_retention_after_an_expiry(&mut world, &cells);
    let resend = |key, doubt_after| {
        let mut request = append(&[&cells[0], &cells[1]], key);
        if let Request::Send { call, .. } = &mut request {
            call.sent = Some(Sent { doubt_after: Some(doubt_after), ..JUST_SENT });
        }
        request
    };
    let answer = world.ask(GATEWAY, resend("pay", before));
    assert!(matches!(answer, Answer::Failed(Failure::TooOld)), "{answer:?}");
    let lately = world.cluster_time() - ms(10_000);
    assert!(is_committed(&world.ask(GATEWAY, resend("lost", lately))));
    assert_eq!(history(&mut world, &cells[0]), ["open", "pay", "lost"]);
}

#[test]
fn nor_does_it_lengthen_the_grace_for_receipts_that_have_expired() {
    let (mut world, cells) = stage_with_short_retention();
    let [_, in_time] = raise_the_retention_after_an_expiry(&mut world, &cells);
    let answer = world.ask(GATEWAY, dated(append(&[&cells[0], &cells[1]], "pay"), in_time));
    assert!(matches!(answer, Answer::Failed(Failure::TooOld)), "{answer:?}");
    assert_eq!(history(&mut world, &cells[0]), ["open", "pay"]);
}

#[test]
fn a_new_send_is_not_too_old_after_the_witnesses_have_stood_still() {
    let mut plan = with_retention(ms(3_000), Plan::ordinary(1, 3));
    plan.timing.vote_cutoff = ms(1_500);
    let mut world = stage_planned(plan);
    let [cell, ..] = open_cells(&mut world);
    for key in 0..8 {
        assert!(is_committed(&world.ask(GATEWAY, append(&[&cell], &key.to_string()))));
        world.run_for(ms(1_000));
    }
    DIRECTORY.into_iter().for_each(|witness| world.freeze(witness, ms(4_000)));
    world.run_for(ms(4_500));
    let answer = world.ask(GATEWAY, append(&[&cell], "new"));
    assert!(!matches!(answer, Answer::Failed(Failure::TooOld)), "a new send was called too old");
}

/// The last time that its gateway had heard of when it came is long past.
#[test]
fn a_new_send_is_not_too_old_at_a_node_that_has_just_returned() {
    for has_date in [true, false] {
        let (mut world, [cell, ..]) = stage_with_short_retention();
        let gateway = world.replicas(ControllerId(2))[1];
        let cut = Cut { until: world.now() + RETENTION + SLACK, holds_messages: false };
        world.isolate(&[gateway], cut);
        pass(&mut world, RETENTION + SLACK);
        let (new, lately) = (append(&[&cell], "new"), world.cluster_time() - ms(300));
        let new = if has_date { dated(new, lately) } else { undated(new) };
        settled(world.ask(gateway, new));
    }
}
