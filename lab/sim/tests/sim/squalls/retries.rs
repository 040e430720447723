//! Each letter appends to a *gate* of its own, a cell that is opened late. Until then it is refused.

use hopwire_check::{Call, probe};
use hopwire_model::{Verdict, letter, value};
use hopwire_node::{NamedCall, Priority, Request};
use hopwire_protocol::{Answer, Found};
use hopwire_sim::interface::{self, JUST_SENT, operator};
use hopwire_sim::world::World;
use rand::Rng;
use serde_json::{Value, json};

use super::{Squall, seeds};
use crate::stage::*;

const LETTERS: usize = 30;

fn declare(kind: &mut Value) {
    kind["messages"][2]["retry"] = json!({ "every_ms": 1_000, "times": 2 });
}

fn gate(number: usize) -> String {
    format!("cell:gate{number}")
}

fn result(answer: &Answer) -> Value {
    let Answer::Settled { receipt, .. } = answer else { panic!("{answer:?}") };
    let Verdict::Returned(result) = &receipt.record.verdict else { panic!("{answer:?}") };
    value::render(result)
}

fn retry(letter: &str, key: &str) -> Request {
    let mut call =
        NamedCall::new(letter.parse().unwrap(), letter::RETRY, "{}", operator(), key.into());
    call.sent = Some(JUST_SENT);
    Request::Send { call, priority: Priority::FIRST, timeout: ms(5_000), is_traced: false }
}

fn cancel(letter: &str, key: &str) -> Request {
    send("cell:0", probe::RUN, &[format!("cancel {letter}")], key)
}

/// How many letters wait, and how many are refused, by the leaders' counts.
fn counts(world: &World) -> (u32, i64) {
    let map = world.placement();
    let each = map.controllers().map(|it| world.replica(leader(world, it.0), it).unwrap().letters);
    each.fold((0, 0), |sum, it| (sum.0 + it.waiting, sum.1 + it.refused))
}

/// Returns their ids. Half are timers, and the others share a few lines.
fn post(world: &mut World) -> Vec<String> {
    let cell = |number: usize| format!("cell:{}", number % 3);
    (0..3).for_each(|it| _ = settled(world.ask(GATEWAY, send(&cell(it), probe::OPEN, &[], "o"))));
    let step = |number: usize| {
        let delay = if number % 2 == 1 { (150 * number).to_string() } else { "now".into() };
        format!("post {} {delay} append {}", cell(number), gate(number))
    };
    let (steps, mut letters) = (Vec::from_iter((0..LETTERS).map(step)), Vec::new());
    for (sender, steps) in steps.chunks(LETTERS / 3).enumerate() {
        let sent = result(&world.ask(GATEWAY, send(&cell(sender), probe::RUN, steps, "post")));
        let ids = &sent.as_array().unwrap()[1 + steps.len()..];
        letters.extend(ids.iter().map(|id| id.as_str().unwrap().to_owned()));
    }
    letters
}

#[test]
fn a_letter_that_is_tried_by_policy_and_by_hand_arrives_once_unless_it_is_cancelled() {
    let mut by_hand = 0;
    for seed in seeds() {
        let mut squall = Squall::new(seed, declare);
        let (letters, mut cancels) = (post(&mut squall.world), Vec::new());
        for _ in 0..600 {
            let (number, key) = (squall.random.random_range(0..LETTERS), squall.key());
            match squall.random.random_range(0..60) {
                0 => {
                    squall.begin(false, cancel(&letters[number], &key));
                    cancels.push((number, key));
                }
                1..4 => squall.begin(false, send(&gate(number), probe::OPEN, &[], &key)),
                4..30 => squall.begin(true, retry(&letters[number], &key)),
                _ => {}
            }
            by_hand += squall.blow().iter().filter(|(is, it)| *is && is_committed(it)).count();
        }
        let mut world = squall.end();
        let mut is_cancelled = [false; LETTERS];
        for (number, key) in cancels {
            let answer = world.ask(GATEWAY, cancel(&letters[number], &key));
            is_cancelled[number] |= result(&answer)[1] == "true";
        }
        let (counted, mut left) = (counts(&world), 0);
        for (number, letter) in letters.iter().enumerate() {
            world.ask(GATEWAY, send(&gate(number), probe::OPEN, &[], "last"));
            left += i64::from(is_committed(&world.ask(GATEWAY, retry(letter, "last"))));
        }
        world.run_for(ms(3_000));
        assert_eq!((counted, counts(&world)), ((0, left), (0, 0)));
        for (number, letter) in letters.iter().enumerate() {
            let (tries, gate) = (history(&mut world, letter), history(&mut world, &gate(number)));
            assert_eq!(gate.len(), 2 - usize::from(is_cancelled[number]), "{tries:?}");
        }
        world.demand_a_whole_record();
    }
    println!("{by_hand} letters were retried by hand amid faults");
    assert!(by_hand > 20);
}

#[test]
fn no_retry_comes_sooner_after_its_refusal_than_its_policy_says() {
    for seed in seeds() {
        let mut squall = Squall::<()>::new(seed, |kind| {
            kind["messages"][2]["retry"] = json!({ "every_ms": 1_000, "times": 8 });
        });
        let letters = post(&mut squall.world);
        (0..600).for_each(|_| drop(squall.blow()));
        let mut world = squall.end();
        for letter in letters {
            let call = Call::History { object: letter, after: 0, limit: 100, at: None };
            let answer = world.ask(GATEWAY, interface::request(&call, Priority::FIRST, ms(5_000)));
            let Answer::Found { found: Found::History(entries), .. } = answer else {
                panic!("{answer:?}")
            };
            let refusals = Vec::from_iter(entries[1..].iter().map(|it| it.history_id.time));
            assert!(refusals.len() > 5, "{refusals:?}");
            // The time at which a letter is due is rounded down to a millisecond.
            assert!(refusals.windows(2).all(|it| it[1].since(it[0]) > ms(999)), "{refusals:?}");
        }
    }
}
