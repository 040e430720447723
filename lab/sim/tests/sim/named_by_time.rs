//! Contended programs that name objects by `now()`, so that each run in the lane names another.

use std::collections::BTreeSet;

use hopwire_check::probe;
use hopwire_lane::ProgramId;
use hopwire_model::{ControllerId, ObjectId};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Counter};
use hopwire_sim::world::{Cut, Notice, World};

use crate::stage::*;

/// It rewrites `counter`, and then does `more`.
fn count(counter: &str, more: &str, key: usize) -> Request {
    let steps = format!("do load {counter} a x; let x x + 1; store {counter} a x; now w; {more}");
    send(counter, "run", &[steps], &key.to_string())
}

/// Two hot counters on the controller of the lane, and that controller.
fn stage_counters() -> (World, [String; 2], u16) {
    let mut world = stage();
    world.deploy(probe::INTERPRETER);
    let host = ProgramId::named("interpreter").hosts(&world.placement()).next().unwrap();
    let mut names = owned(&world, host.0, "gen_count");
    let counters = [(); 2].map(|()| names.next().unwrap());
    for counter in &counters {
        settled(world.ask(GATEWAY, send(counter, "open", &[], "open")));
        (0..4).for_each(|key| _ = world.request(GATEWAY, count(counter, "let y 0 + 0", key)));
    }
    world.run_for(ms(1_000));
    assert!(world.status(leader(&world, host.0)).unwrap().counters[&Counter::BatchCommitted] > 0);
    (world, counters, host.0)
}

/// Forty of each a second, for five seconds. Returns how many of the `judged` did not settle.
fn failures(
    world: &mut World,
    first_key: usize,
    judged: impl Fn(usize) -> Request,
    others: impl Fn(usize) -> Option<Request>,
) -> usize {
    let (mut open, mut notices) = (BTreeSet::new(), Vec::new());
    for key in first_key..first_key + 200 {
        open.extend(world.request(DIRECTORY[key % 3], judged(key)));
        others(key).map(|other| world.request(DIRECTORY[key % 3], other));
        notices.extend(world.run_for(ms(25)));
    }
    for notice in notices.into_iter().chain(world.run_for(ms(5_000))) {
        if let Notice::Answered(ticket, Answer::Settled { .. }) = notice {
            open.remove(&ticket);
        }
    }
    open.len()
}

#[test]
fn a_lost_controller_holds_up_the_lane_once_and_is_used_again_when_it_returns() {
    let (mut world, [book, other], host) = stage_counters();
    let maker = |key| count(&book, &format!("make gen_mark:{key}-$w"), key);
    let bystander = |key| count(&other, "let y 0 + 0", key);
    let lost = ControllerId((host + 1) % 3);
    let cut = Cut { until: world.now() + ms(9_000), holds_messages: false };
    world.isolate(&world.replicas(lost), cut);
    let before = world.coverage().times(Counter::BatchFell);
    assert_eq!(failures(&mut world, 100, bystander, |key| Some(maker(key))), 0);
    let falls = world.coverage().times(Counter::BatchFell) - before;
    assert!((1..=2).contains(&falls), "{falls} batches fell");
    world.run_for(ms(3_000));
    assert_eq!(failures(&mut world, 1_000, maker, |_| None), 0);
}

/// Each looks at a hot tally, and so goes to the lane. The name is another controller's, so that its
/// grant is not quick.
fn all_settle(more: impl Fn(&str) -> String) {
    let (mut world, _, host) = stage_counters();
    let meter = owned(&world, host, "gen_meter").next().unwrap();
    settled(world.ask(GATEWAY, send(&meter, "open", &[], "open")));
    let look = |more: &str, key: usize| {
        send(&meter, "run", &[format!("do load {meter} s x; {more}")], &key.to_string())
    };
    (0..4).for_each(|key| _ = world.request(GATEWAY, look(&format!("add {meter} s 1"), key)));
    world.run_for(ms(1_000));
    let map = world.placement();
    let is_far = |home: &String| {
        map.owner(&format!("gen_mark:x@{home}").parse::<ObjectId>().unwrap()).0 != host
    };
    let home = (0..).map(|number| format!("h{number}")).find(is_far).unwrap();
    // One at a time, so that no batch fixes the time for two runs.
    for key in 100..110 {
        let request = look(&more(&format!("gen_mark:{key}-$w@{home}")), key);
        let answer = world.ask(GATEWAY, request);
        assert!(matches!(answer, Answer::Settled { .. }), "{answer:?}");
    }
}

#[test]
fn a_refusal_after_creating_one_settles() {
    all_settle(|name| format!("now w; make {name}; refuse"));
}

#[test]
fn asking_whether_one_exists_settles() {
    all_settle(|name| format!("now w; has {name} y; make gen_mark:made-$w"));
}
