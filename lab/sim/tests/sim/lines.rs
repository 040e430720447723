//! Backlogs of letters: a long line goes through its lane, and a poster earns places.

use hopwire_check::probe;
use hopwire_model::{Caller, ControllerId, HistoryId, ObjectId, Role, Verdict, letter};
use hopwire_node::Limits;
use hopwire_protocol::{Answer, Counter, Found, Query, Scan};
use hopwire_sim::world::{Death, Sign, World};
use hopwire_sim::{Plan, await_drained};

use crate::stage::*;

/// Returns the letters, in the order in which they were sent.
fn post(world: &mut World, sender: &str, steps: &[String], key: &str) -> Vec<ObjectId> {
    let answer = world.ask(GATEWAY, send(sender, probe::RUN, steps, key));
    let Answer::Settled { receipt, .. } = answer else { panic!("{answer:?}") };
    let letters = Vec::from_iter(receipt.record.appended.into_iter().filter(ObjectId::is_letter));
    assert_eq!(letters.len(), steps.len());
    letters
}

fn arrival(world: &World, letter: &ObjectId) -> Option<HistoryId> {
    let receipt = &world.settlement(letter::delivery(letter, 0).receipt_key())?.first;
    matches!(receipt.record.verdict, Verdict::Returned(_)).then_some(receipt.history_id)
}

#[track_caller]
fn assert_all_arrived_in_order(world: &World, letters: &[ObjectId]) {
    let arrivals = Vec::from_iter(letters.iter().filter_map(|letter| arrival(world, letter)));
    assert_eq!(arrivals.len(), letters.len(), "some have not arrived");
    assert!(arrivals.is_sorted(), "they arrived out of order");
}

/// Every fifth needs a third controller. The rest only add, so nothing but their line orders them.
fn post_a_line(world: &mut World, [sender, target, third]: &[String; 3]) -> Vec<ObjectId> {
    let step = |number: usize| match number % 5 {
        4 => format!("post {target} now append {third}"),
        _ => format!("post {target} now force {sender} {target} 1"),
    };
    post(world, sender, &Vec::from_iter((0..200).map(step)), "line")
}

#[test]
fn a_long_line_arrives_in_a_few_round_trips() {
    let mut world = stage();
    let cells = open_cells(&mut world);
    let letters = post_a_line(&mut world, &cells);
    world.run_for(ms(2_500));
    assert_all_arrived_in_order(&world, &letters);
    assert_eq!(world.coverage().times(Counter::DeliveryFailed), 0);
}

#[test]
fn a_long_line_keeps_its_order_whatever_befalls_its_batches() {
    let harms: [fn(&mut World, &[String; 3]); 8] = [
        |world, _| world.crash(leader(world, 0), Death::PowerCut, ms(2_000)),
        |world, _| world.crash(leader(world, 1), Death::Killed, ms(2_000)),
        |world, _| world.crash(leader(world, 2), Death::PowerCut, ms(2_000)),
        |world, _| world.pause(leader(world, 0), ms(1_500)),
        |world, _| world.drop_in_flight(),
        |world, _| world.deploy(probe::NEXT_MODULE),
        |world, _| {
            let third = world.replicas(ControllerId(2));
            third.into_iter().for_each(|node| world.stall_disk(node, ms(2_000)));
        },
        |world, [sender, ..]| {
            let at = sender.parse::<ObjectId>().unwrap().key();
            let step = world.placement().split_step(ControllerId(0), Some(at));
            world.request(OTHER_GATEWAY, crate::splits::place(step));
        },
    ];
    for (harm, delay) in harms.into_iter().flat_map(|harm| [(harm, 0), (harm, 150), (harm, 550)]) {
        let mut world = stage();
        let cells = open_cells(&mut world);
        let letters = post_a_line(&mut world, &cells);
        run_until_shown(&mut world, Sign::HandOver, 10);
        world.run_for(ms(delay));
        harm(&mut world, &cells);
        world.run_for(ms(20_000));
        assert_all_arrived_in_order(&world, &letters);
        await_drained(&mut world);
    }
}

/// The second letter's handler needs a controller that is lost.
#[test]
fn a_letter_does_not_overtake_a_stuck_one_when_that_between_them_is_cancelled() {
    let mut world = stage();
    let [sender, target, lost] = open_cells(&mut world);
    cut_off(&mut world, 2);
    let steps = [&target, &lost, &target, &target].map(|it| format!("post {target} now read {it}"));
    let mut letters = post(&mut world, &sender, &steps, "line");
    while world.coverage().times(Counter::LetterFollowed) == 0 {
        world.run_for(ms(5));
    }
    let cancel = [format!("cancel {}", letters.remove(2))];
    world.request(GATEWAY, send(&sender, probe::RUN, &cancel, "cancel"));
    world.run_for(ms(8_000));
    assert_eq!(arrival(&world, &letters[2]), None);

    world.heal();
    world.run_for(ms(20_000));
    assert_all_arrived_in_order(&world, &letters);
}

/// The second needs a controller that is lost. The rest were sent earlier than its next try is due, and so
/// could keep it from every place.
#[test]
fn no_more_letters_follow_once_the_first_of_their_line_has_failed() {
    let mut world = stage();
    let [sender, target, lost] = open_cells(&mut world);
    cut_off(&mut world, 2);
    let mut steps = vec![format!("post {target} now read {target}"); 30];
    steps[1] = format!("post {target} now read {lost}");
    post(&mut world, &sender, &steps, "first");
    steps[1] = steps[0].clone();
    let mut followed = 0;
    for round in 0..40 {
        world.request(GATEWAY, send(&sender, probe::RUN, &steps[..2], &round.to_string()));
        world.run_for(ms(200));
        if round == 20 {
            followed = world.coverage().times(Counter::LetterFollowed);
        }
    }
    assert!(followed > 0);
    assert_eq!(world.coverage().times(Counter::LetterFollowed), followed);
}

/// With its 32 usual places, that would take 8 s.
#[test]
fn a_poster_whose_timers_are_quick_earns_more_places() {
    let mut world = stage();
    let [sender, target, _] = open_cells(&mut world);
    let steps = vec![format!("post {target} 1500 force {sender} {target} 1"); 200];
    let timers = (0..5).flat_map(|key| post(&mut world, &sender, &steps, &key.to_string()));
    let timers = Vec::from_iter(timers);
    world.run_for(ms(3_000));
    assert!(timers.iter().all(|timer| arrival(&world, timer).is_some()));
}

#[test]
fn a_backlog_that_fills_a_gateway_leaves_room_there_for_anothers_timer() {
    let limits = Limits { transactions: 400, ..Limits::default() };
    let mut world = stage_planned(Plan { limits, ..Plan::ordinary(1, 3) });
    let [sender, target, quiet] = open_cells(&mut world);
    let steps = vec![format!("post {target} 2500 force {sender} {target} 1"); 200];
    (0..12).for_each(|key| drop(post(&mut world, &sender, &steps, &key.to_string())));
    world.run_for(ms(1_500));
    for round in 1..=3 {
        let other = Caller { role: Role::Operator, name: "other".into() };
        let steps = [format!("post {quiet} 0 append {quiet}")];
        settled(
            world.ask(GATEWAY, send_as(other, &sender, probe::RUN, &steps, &round.to_string())),
        );
        world.run_for(ms(300));
        assert_eq!(history(&mut world, &quiet).len(), 1 + round);
    }
    assert!(replica_on(&world, leader(&world, 0)).letters.waiting > 0, "the backlog is over");
}

#[test]
fn one_page_of_refused_letters_passes_over_many_timers() {
    let mut world = stage();
    let [sender, target, _] = open_cells(&mut world);
    let timers = vec![format!("post {target} 3600000 read {target}"); 100];
    let mut refused = Vec::new();
    for key in 0..3 {
        post(&mut world, &sender, &timers, &format!("timers{key}"));
        let steps = [format!("post {target} now refuse")];
        refused.extend(post(&mut world, &sender, &steps, &format!("refused{key}")));
    }
    world.run_for(ms(2_000));
    let mut page = |after: Option<ObjectId>| {
        let query = Query::Scan(
            world.placement().range(ControllerId(0)),
            Scan::RefusedLetters { after, limit: 2 },
        );
        match world.ask(GATEWAY, crate::splits::reads::read(query, None)) {
            Answer::Found { found: Found::Kind { living, stopped_at, .. }, .. } => {
                (Vec::from_iter(living.into_iter().map(|(id, _)| id)), stopped_at)
            }
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(page(None), (refused[..2].to_vec(), Some(refused[1].clone())));
    assert_eq!(page(Some(refused[1].clone())), (refused[2..].to_vec(), None));
}
