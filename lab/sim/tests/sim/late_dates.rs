//! A first try is run and voted on before it has a date, and nothing comes of a wrong guess.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_check::probe;
use hopwire_directory::Command;
use hopwire_model::{Digest, HistoryId, NodeId, Verdict, value};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Counter, Failure, Receipt};
use hopwire_sim::world::{Cut, FOUNDER, Notice, Sign, World};
use hopwire_sim::{Plan, await_drained};
use serde_json::json;

use crate::auction::{call, open, stage_auction};
use crate::leases::{Play, eager, usual};
use crate::stage::*;

/// A gateway that keeps no witness. It follows in controller 2.
const FAR: NodeId = spread(2)[1];

#[track_caller]
fn receipt(answer: Answer) -> Receipt {
    assert!(is_committed(&answer), "{answer:?}");
    let Answer::Settled { receipt, .. } = answer else { unreachable!() };
    *receipt
}

fn times(world: &World, counter: Counter) -> u64 {
    world.coverage().times(counter)
}

/// Commits `meanwhile` while [`FAR`] is frozen, so that its next guess is below that commit.
fn freeze(world: &mut World, meanwhile: Request) -> HistoryId {
    let wakes = world.now() + ms(700);
    world.freeze(FAR, ms(700));
    world.isolate(&[FAR], Cut { until: wakes, holds_messages: false });
    world.run_for(ms(500));
    let id = settled(world.ask(OTHER_GATEWAY, meanwhile));
    assert!(world.now() < wakes);
    id
}

/// The questions of [`FAR`] take so much longer, so that its next date is as far above its guess.
fn delay_date(world: &mut World, by_ms: u64) {
    world.sever(&[FAR], &DIRECTORY, Cut { until: world.now() + ms(by_ms), holds_messages: true });
}

/// Nobody but the directory hears of a change to the catalog, until [`ask_unaware`].
fn withhold_news(world: &mut World) {
    world.others(&DIRECTORY).into_iter().for_each(|node| world.lose_polls_of(node));
}

/// The date and the news come when the votes have long been in.
fn ask_unaware(world: &mut World, mut request: Request) -> Answer {
    let Request::Send { call, .. } = &mut request else { unreachable!() };
    call.token = Some(Digest::of(&0_u32.to_le_bytes()));
    let version = |node| world.catalog(node).unwrap().version();
    assert!(version(FAR) < version(GATEWAY), "it has heard");
    delay_date(world, 150);
    let ticket = world.request(FAR, request);
    let mut notices = world.run_for(ms(150));
    world.network.muted.clear();
    notices.extend(world.run_for(ms(5_000)));
    let own = |notice| match notice {
        Notice::Answered(it, answer) if Some(it) == ticket => Some(answer),
        _ => None,
    };
    notices.into_iter().find_map(own).expect("it is answered")
}

fn revoke_unheard(world: &mut World) {
    withhold_news(world);
    world.record_token(GATEWAY, 0, true);
    world.run_for(ms(150));
}

#[track_caller]
fn assert_turned_away(world: &mut World, cells: &[&String]) {
    let answer = ask_unaware(world, append(cells, "revoked"));
    assert!(matches!(answer, Answer::Failed(Failure::OutOfDate)), "{answer:?}");
    assert!(!history(world, cells[0]).contains(&"revoked".into()));
}

#[test]
fn nothing_is_sealed_without_a_date() {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    world.sever(&[FAR], &DIRECTORY, for_good(&world));
    world.request(FAR, append(&[&one, &other], "undated"));
    world.run_for(ms(150));
    assert_eq!([0, 1].map(|it| pending(&world, it)), [1, 1]);
    world.run_for(ms(600));
    assert_eq!([0, 1].map(|it| pending(&world, it)), [0, 0]);
    let notices = world.run_for(ms(5_000));
    assert!(matches!(notices[..], [Notice::Answered(_, Answer::Failed(Failure::NoClock))]));
    assert_eq!(times(&world, Counter::Sealed), 0);
    assert_eq!(history(&mut world, &one), ["open"]);
}

#[test]
fn nothing_is_guessed_once_the_witnesses_are_silent() {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    world.sever(&[FAR], &DIRECTORY, for_good(&world));
    world.run_for(ms(700));
    let before = times(&world, Counter::ProgramStarted);
    world.ask(FAR, append(&[&one, &other], "undated"));
    assert_eq!(times(&world, Counter::ProgramStarted), before);
}

/// Opens a cell every millisecond, looking at those of `others`. Returns the longest wait, and how
/// often each witness was asked meanwhile.
fn stream_of_sends(others: &[u16]) -> (Duration, u64) {
    let mut world = stage();
    open_cells(&mut world);
    let looked_at = others.iter().map(|&it| cells(&world, it).nth(1).unwrap());
    let steps = Vec::from_iter(looked_at.map(|cell| format!("exists {cell}")));
    let (before, mut sent, mut waits) =
        (times(&world, Counter::AskedTime), BTreeMap::new(), vec![]);
    let mut opened = cells(&world, 0).skip(1).take(300);
    while waits.len() < 300 {
        let request = opened.next().map(|cell| send(&cell, probe::OPEN, &steps, "open"));
        sent.extend(request.and_then(|it| world.request(FAR, it)).zip(Some(world.now())));
        for notice in world.run_for(ms(1)) {
            let Notice::Answered(ticket, answer) = notice else { panic!("{notice:?}") };
            assert_eq!(receipt(answer).record.attempts, 1);
            waits.push(world.now() - sent[&ticket]);
        }
    }
    let asked = (times(&world, Counter::AskedTime) - before) / DIRECTORY.len() as u64;
    (waits.into_iter().max().unwrap(), asked)
}

#[test]
fn sends_that_are_being_voted_on_share_few_questions_and_wait_no_longer_for_that() {
    let (wait, asked) = stream_of_sends(&[1]);
    assert!(wait < ms(195) && asked < 75, "{wait:?}, and {asked} questions");
}

#[test]
fn sends_that_wait_for_their_dates_hurry_the_questions() {
    let (wait, asked) = stream_of_sends(&[]);
    assert!(wait < ms(160), "{wait:?}, and {asked} questions");
}

#[test]
fn a_low_guess_is_raised_above_its_date_and_not_run_again() {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    let came = world.cluster_time();
    delay_date(&mut world, 300);
    let Receipt { history_id, record } = receipt(world.ask(FAR, append(&[&one, &other], "low")));
    assert!(record.time < came + ms(100) && history_id.time > came + ms(250), "{record:?}");
    assert_eq!(record.attempts, 1);
}

#[test]
fn recovery_commits_at_the_raised_identifier() {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    [Sign::Outcome, Sign::Referral].into_iter().for_each(|sign| world.lose_all(sign));
    delay_date(&mut world, 200);
    let told = settled(world.ask(FAR, append(&[&one, &other], "low")));
    world.run_for(ms(3_000));
    assert!(times(&world, Counter::RecoveredCommit) > 0);
    assert_eq!(settled(world.ask(GATEWAY, append(&[&one, &other], "low"))), told);
}

#[test]
fn a_refusal_that_is_owed_to_a_low_guess_is_run_again() {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    let third = cells(&world, 0).nth(1).unwrap();
    let id = freeze(&mut world, send(&third, probe::OPEN, &[], "meanwhile"));
    let steps = [format!("append {other}"), format!("recall {third} {id}")];
    settled(world.ask(FAR, send(&one, probe::RUN, &steps, "recall")));
}

#[test]
fn now_covers_a_date_that_is_a_little_late_and_is_never_left_behind() {
    for (delay_ms, attempts) in [(0, 1..=1), (10, 1..=1), (300, 2..=3)] {
        let mut world = stage_auction(Plan::ordinary(1, 3));
        let (lots, purses) = (open(&mut world, "lot", 1), open(&mut world, "purse", 2));
        await_drained(&mut world);
        delay_date(&mut world, delay_ms);
        let touch = call(&lots[0], "touch", json!({"purses": [purses[1]]}), "touch");
        let Receipt { history_id, record } = receipt(world.ask(FAR, touch));
        let Verdict::Returned(told) = &record.verdict else { unreachable!() };
        assert_eq!(value::render(told), history_id.time.millisecond());
        assert!(attempts.contains(&record.attempts), "{delay_ms} ms: {record:?}");
    }
}

#[test]
fn no_identifier_is_raised_past_the_end_of_a_lease() {
    let mut play = Play::leased(eager(usual()));
    cut_off(&mut play.world, 0);
    play.wait(ms(300));
    play.begin(FAR, 1, &["read $0", "read $2"]);
    run_until_sent(&mut play.world, Sign::Prepare);
    let end = prepare_in_flight(&play.world, Sign::Prepare).1.not_after.expect("it is leased");
    play.wait((end - ms(250)).since(play.world.cluster_time()));
    delay_date(&mut play.world, 350);
    let (before, late) = (play.times(Counter::Withdrawn), play.request(1, &["read $0", "read $2"]));
    let answer = play.world.ask(FAR, late);
    assert!(matches!(answer, Answer::Failed(_)), "the lease ended at {end:?}: {answer:?}");
    assert!(play.times(Counter::Withdrawn) > before, "it had no vote");
}

#[test]
fn a_run_of_a_version_that_its_date_shows_replaced_is_withdrawn() {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    withhold_news(&mut world);
    world.ask(FAR, get(&one));
    world.deploy_through(GATEWAY, probe::NEXT_MODULE);
    let Receipt { record, .. } = receipt(ask_unaware(&mut world, append(&[&one, &other], "late")));
    assert_eq!(record.program, Digest::of(probe::NEXT_MODULE));
    assert!(record.attempts > 1, "the older version had no vote");
}

#[test]
fn a_token_that_its_date_shows_revoked_commits_nothing_on_several_controllers() {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    revoke_unheard(&mut world);
    assert_turned_away(&mut world, &[&one, &other]);
    assert_eq!(times(&world, Counter::Withdrawn), 1);
}

#[test]
fn nor_on_a_sole_participant() {
    let mut world = stage();
    let [one, ..] = open_cells(&mut world);
    revoke_unheard(&mut world);
    assert_turned_away(&mut world, &[&one]);
}

#[test]
fn nor_in_a_lane_after_a_lost_vote() {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    revoke_unheard(&mut world);
    world.request(DIRECTORY[0], append(&[&one, &other], "rival"));
    world.run_for(ms(10));
    assert_turned_away(&mut world, &[&one, &other]);
}

#[test]
fn nor_in_the_lane_of_a_hot_object() {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    for key in 0..50 {
        world.request(GATEWAY, append(&[&one, &other], &key.to_string()));
        world.run_for(ms(20));
    }
    revoke_unheard(&mut world);
    assert_turned_away(&mut world, &[&one, &other]);
}

#[test]
fn nor_does_it_have_a_lease_recalled() {
    let Play { mut world, cells: [leased, other, _], .. } = Play::leased(eager(usual()));
    revoke_unheard(&mut world);
    assert_turned_away(&mut world, &[&leased, &other]);
    assert_eq!(times(&world, Counter::WriterAwaitedLease), 0);
}

#[test]
fn nor_is_it_shown_a_receipt() {
    let mut world = stage();
    let [one, ..] = open_cells(&mut world);
    revoke_unheard(&mut world);
    let answer = ask_unaware(&mut world, send(&one, probe::OPEN, &[], "open"));
    assert!(matches!(answer, Answer::Failed(Failure::OutOfDate)), "{answer:?}");
}

/// Programs are told the request's time, and date their ids by it.
#[test]
fn a_guess_that_is_seconds_too_low_is_not_raised() {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    world.freeze(FAR, ms(1_500));
    world.isolate(&[FAR], Cut { until: world.now() + ms(1_500), holds_messages: false });
    world.run_for(ms(1_499));
    let came = world.cluster_time();
    let Receipt { record, .. } = receipt(world.ask(FAR, append(&[&one, &other], "low")));
    assert!(record.attempts > 1 && record.time >= came, "{record:?}");
}

/// A lane orders a transaction above its run's time, and knows of no date.
#[test]
fn a_raised_run_that_loses_its_vote_is_not_handed_over() {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    world.freeze(FAR, ms(700));
    world.isolate(&[FAR], Cut { until: world.now() + ms(700), holds_messages: false });
    world.run_for(ms(690));
    world.request(DIRECTORY[0], append(&[&one, &other], "rival"));
    let came = world.cluster_time();
    let Receipt { record, .. } = receipt(world.ask(FAR, append(&[&one, &other], "low")));
    assert!(record.attempts > 1 && record.time >= came, "{record:?}");
}

#[test]
fn a_run_whose_date_shows_the_cluster_closed_is_withdrawn() {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    withhold_news(&mut world);
    world.ask(GATEWAY, Request::Command(Command::SetClosed(true), FOUNDER));
    let answer = ask_unaware(&mut world, append(&[&one, &other], "closed"));
    assert!(matches!(answer, Answer::Failed(Failure::Closed)), "{answer:?}");
    assert_eq!([Counter::Withdrawn, Counter::Sealed].map(|it| times(&world, it)), [1, 0]);
}

#[test]
fn recovery_aborts_what_has_every_yes_and_no_date() {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    delay_date(&mut world, 300);
    world.request(FAR, append(&[&one, &other], "undated"));
    world.run_for(ms(200));
    assert_eq!([0, 1].map(|it| pending(&world, it)), [1, 1]);
    stop(&mut world, [FAR]);
    assert_eq!([&one, &other].map(|cell| history(&mut world, cell)), [["open"]; 2]);
}

/// Returns two cells that are marked as hot, and on which nothing is pending.
fn heat_cells(world: &mut World) -> [String; 2] {
    let [one, other, _] = open_cells(world);
    for key in 0..50 {
        world.request(GATEWAY, append(&[&one, &other], &key.to_string()));
        world.run_for(ms(20));
    }
    world.run_for(ms(600));
    [one, other]
}

#[test]
fn a_lane_seals_no_guess_without_a_date_of_its_own() {
    let mut world = stage();
    let [one, other] = heat_cells(&mut world);
    let has_lane =
        |it: &NodeId| world.status(*it).unwrap().counters.contains_key(&Counter::BatchCommitted);
    let lane = world.placement().nodes().find(has_lane).unwrap();
    let (votes, seals) = (times(&world, Counter::VotedYes), times(&world, Counter::Sealed));
    world.sever(&[lane], &DIRECTORY, Cut { until: world.now() + ms(300), holds_messages: true });
    let (came, ticket) =
        (world.cluster_time(), world.request(FAR, append(&[&one, &other], "late")));
    world.run_for(ms(300));
    assert!(times(&world, Counter::VotedYes) > votes && times(&world, Counter::Sealed) == seals);
    let answer = world.run_for(ms(1_000)).into_iter().find_map(|notice| match notice {
        Notice::Answered(it, answer) if Some(it) == ticket => Some(answer),
        _ => None,
    });
    assert!(settled(answer.unwrap()).time > came + ms(250), "it is not above its date");
}

#[test]
fn a_lane_commits_no_guess_of_a_version_that_its_date_shows_replaced() {
    let mut world = stage();
    let [one, other] = heat_cells(&mut world);
    withhold_news(&mut world);
    world.ask(FAR, get(&one));
    world.deploy_through(GATEWAY, probe::NEXT_MODULE);
    let Receipt { record, .. } = receipt(ask_unaware(&mut world, append(&[&one, &other], "late")));
    assert_eq!(record.program, Digest::of(probe::NEXT_MODULE));
}
