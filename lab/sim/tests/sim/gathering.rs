//! Programs that read many objects at once.

use hopwire_check::probe;
use hopwire_consensus::Tuning;
use hopwire_model::{ControllerId, Verdict, value};
use hopwire_node::{Priority, Request};
use hopwire_protocol::{Answer, Counter, Failure, Receipt, Ticket};
use hopwire_sim::world::{Cut, Death, Notice, Sign, World};
use hopwire_sim::{Plan, StoragePlan, await_drained};
use serde_json::{Value, json};

use crate::auction::call;
use crate::stage::*;

pub const BOURSE: &[u8] = include_bytes!("../../../../programs/bourse/bourse.wasm");
pub const INTERPRETER: &[u8] = include_bytes!("../../../../programs/interpreter/interpreter.wasm");
const BALANCE: i64 = 1_000_000;

pub fn stage_with(module: &'static [u8], controllers: u16) -> World {
    let mut world = stage_planned(Plan::ordinary(1, controllers));
    world.deploy(module);
    world.run_for(ms(1_000));
    world
}

/// Opens `count` traders, each on the controller after the last one's.
pub fn open_traders(world: &mut World, count: usize) -> Vec<String> {
    let placement = world.placement();
    let home_on = |ControllerId(controller)| {
        let is_there = |home: &String| {
            placement.owner(&format!("house:h@{home}").parse().unwrap()).0 == controller
        };
        (0..).map(|number| format!("firm{number}")).find(is_there).unwrap()
    };
    let homes = Vec::from_iter(placement.controllers().map(home_on));
    let bulk = json!({"first": 0, "count": count.div_ceil(homes.len()), "balance": BALANCE});
    for house in homes.iter().map(|home| format!("house:h@{home}")) {
        receipt(world.ask(GATEWAY, call(&house, "open", json!({}), "open")));
        receipt(world.ask(GATEWAY, call(&house, "openTraders", bulk.clone(), "traders")));
    }
    await_drained(world);
    (0..count).map(|n| format!("trader:{}@{}", n / homes.len(), homes[n % homes.len()])).collect()
}

/// Names of the interpreter's pages that `controller` owns.
fn pages(world: &World, controller: u16) -> impl Iterator<Item = String> + use<> {
    owned(world, controller, "gen_page")
}

fn payroll(traders: &[String]) -> Request {
    call(&traders[0], "payAll", json!({"staff": traders[1..], "wage": 1}), "payroll")
}

#[track_caller]
fn answer_to(request: Option<Ticket>, notices: &[Notice]) -> Answer {
    let answer = notices.iter().find_map(|notice| match notice {
        Notice::Answered(ticket, answer) if Some(*ticket) == request => Some(answer.clone()),
        _ => None,
    });
    answer.expect("it was starved")
}

#[track_caller]
fn receipt(answer: Answer) -> Receipt {
    let Answer::Settled { receipt, .. } = answer else { panic!("{answer:?}") };
    *receipt
}

#[track_caller]
pub fn result(answer: Answer) -> Value {
    match receipt(answer).record.verdict {
        Verdict::Returned(result) => value::render(&result),
        Verdict::Refused { code, .. } => code.as_str().into(),
    }
}

#[test]
fn ten_thousand_are_paid_with_one_gathering_and_one_vote() {
    let mut world = stage_with(BOURSE, 12);
    let traders = open_traders(&mut world, 10_001);
    let (began, resumed) = (world.now(), world.coverage().times(Counter::ProgramResumed));
    let record = receipt(world.ask(GATEWAY, payroll(&traders))).record;
    assert!(
        world.now() < began + DATING + SEALING + BACKING + ms(120),
        "it took {:?}",
        world.now() - began
    );
    assert_eq!((record.appended.len(), record.attempts, record.hops), (10_001, 1, 0));
    assert_eq!(world.coverage().times(Counter::Gathered), 1);
    assert_eq!(world.coverage().times(Counter::ProgramResumed), resumed + 1);

    let sum = call(&traders[0], "total", json!({"traders": traders[9_976..]}), "sum");
    assert_eq!(result(world.ask(GATEWAY, sum)), 25 * (BALANCE + 1));
}

#[test]
fn a_plain_loop_over_a_long_list_is_read_ahead_of() {
    let mut world = stage_with(BOURSE, 3);
    let traders = open_traders(&mut world, 10_000);
    let allot = call(&traders[0], "allot", json!({ "traders": traders }), "allot");
    let record = receipt(world.ask(GATEWAY, allot)).record;
    assert_eq!((record.appended.len(), record.hops), (10_000, 8));
}

/// The first run meets the payments, and the second is at a bookmark's cut.
#[test]
fn a_sum_of_ten_thousand_is_exact_beside_payments_among_them() {
    let mut world = stage_with(BOURSE, 3);
    let traders = open_traders(&mut world, 10_000);
    let (mut notices, mut sum) = (Vec::new(), None);
    for turn in 0..200 {
        let payment = json!({"to": traders[9_999 - 2 * turn], "amount": 1 + turn});
        world.request(OTHER_GATEWAY, call(&traders[turn], "pay", payment, "pay"));
        if turn == 50 {
            let all = call(&traders[0], "total", json!({ "traders": traders }), "sum");
            sum = world.request(GATEWAY, all);
        }
        notices.extend(world.run_for(ms(5)));
    }
    assert_eq!(result(answer_to(sum, &notices)), 10_000 * BALANCE);
    assert_eq!(world.coverage().times(Counter::RanAtSnapshot), 1);
}

#[test]
fn prefetching_from_a_controller_that_is_cut_off_does_not_stop_a_program_that_never_reads_there() {
    let mut world = stage_with(INTERPRETER, 3);
    let [home, read, unread] = [0, 1, 2].map(|c| pages(&world, c).next().unwrap());
    cut_off(&mut world, 2);
    let script = [format!("do fetch {unread}; fetch {read}; has {read} x")];
    assert!(is_committed(&world.ask(GATEWAY, send(&home, probe::OPEN, &script, "open"))));
}

#[test]
fn an_object_in_doubt_stops_only_a_program_that_reads_it_and_not_one_that_prefetches_it() {
    let mut world = stage_with(INTERPRETER, 3);
    let [home, lost] = [0, 2].map(|c| pages(&world, c).next().unwrap());
    let there = Vec::from_iter(pages(&world, 1).take(3));
    let [first, held, last] = &there[..] else { unreachable!() };
    for (page, value) in [(first, 7), (last, 9)] {
        let fill = [format!("do store {page} a {value}")];
        assert!(is_committed(&world.ask(GATEWAY, send(page, probe::OPEN, &fill, "open"))));
    }
    world.lose_all(Sign::Referral);
    world.request(GATEWAY, send(held, probe::OPEN, &[format!("do make {lost}")], "stuck"));
    run_until_shown(&mut world, Sign::Prepare, 2);
    world.run_for(ms(50));
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    cut_off(&mut world, 2);
    world.run_for(ms(2_000));
    assert_eq!(pending(&world, 1), 1);

    let cut = receipt(world.ask(OTHER_GATEWAY, send(&home, probe::OPEN, &[], "open"))).history_id;
    let hints = Vec::from_iter(there.iter().map(|page| format!("fetch {page} {cut}"))).join("; ");
    let mut read = |other: &str| {
        let script = [format!("do {hints}; past {first} a x {cut}; past {other} a x {cut}")];
        world.ask(OTHER_GATEWAY, send(&home, probe::RUN, &script, other))
    };
    assert_eq!(result(read(last)), json!(["1", "7,9,"]));
    let answer = read(held);
    assert!(matches!(answer, Answer::Failed(Failure::Contended(_))), "{answer:?}");
}

#[test]
fn damage_to_an_object_that_is_only_prefetched_stops_nobody_and_shifts_no_copy() {
    let tuning = Tuning { checkpoint_every: ms(200), ..Tuning::default() };
    let (storage, group) = (StoragePlan::forgetful(), ControllerId(1).into());
    let mut world = stage_planned(Plan { tuning, storage, ..Plan::ordinary(1, 3) });
    world.deploy(INTERPRETER);
    world.run_for(ms(1_000));
    let home = pages(&world, 0).next().unwrap();
    let there = Vec::from_iter(pages(&world, 1).take(3));
    let [first, rotten, last] = &there[..] else { unreachable!() };
    let [before, after, _] = [(&home, 0), (rotten, 8), (first, 7)].map(|(page, value)| {
        let fill = [format!("do store {page} a {value}")];
        settled(world.ask(GATEWAY, send(page, probe::OPEN, &fill, "open")));
        world.run_for(ms(1_000));
        world.sealed(leader(&world, 1), group)
    });
    let fill = [format!("do store {last} a 9")];
    let cut = settled(world.ask(GATEWAY, send(last, probe::OPEN, &fill, "open")));
    await_drained(&mut world);
    for replica in world.replicas(ControllerId(1)) {
        (before..after).for_each(|segment| world.rot_history(replica, group, segment));
    }
    let hints = Vec::from_iter(there.iter().map(|page| format!("fetch {page} {cut}"))).join("; ");
    let script = [format!("do {hints}; past {first} a x {cut}; past {last} a x {cut}")];
    let answer = world.ask(GATEWAY, send(&home, probe::RUN, &script, "read"));
    assert_eq!(result(answer), json!(["1", "7,9,"]));
    assert_eq!(world.coverage().times(Counter::ReadMetDamage), 1);
}

#[test]
fn a_bar_stops_only_a_program_that_reads_from_its_controller_and_not_one_that_prefetches() {
    let mut world = stage_with(INTERPRETER, 3);
    let [home, open, barred] = [0, 1, 2].map(|c| pages(&world, c).next().unwrap());
    settled(world.ask(GATEWAY, send(&home, probe::OPEN, &[], "open")));
    let mut read = |page: &str| {
        let script = [format!("do fetch {open}; fetch {barred}; has {page} x")];
        let mut request = send(&home, probe::RUN, &script, page);
        let Request::Send { call, .. } = &mut request else { unreachable!() };
        call.barred.push(ControllerId(2));
        world.ask(GATEWAY, request)
    };
    assert_eq!(result(read(&open)), json!(["1", "0,"]));
    let answer = read(&barred);
    let is_shed = matches!(answer, Answer::Failed(Failure::Overloaded(Some(ControllerId(2)))));
    assert!(is_shed, "{answer:?}");
}

/// No claim names it. The transaction's identifier must still be above that controller's floor.
#[test]
fn a_controller_that_gave_copies_only_at_a_cut_takes_part_in_the_vote() {
    let mut world = stage_with(INTERPRETER, 3);
    let [home, one, other] = [0, 1, 2].map(|c| pages(&world, c).next().unwrap());
    let cut = receipt(world.ask(GATEWAY, send(&home, probe::OPEN, &[], "open"))).history_id;
    await_drained(&mut world);
    let reads = format!("past {one} a x {cut}; past {other} a x {cut}");
    let script = [format!("do fetch {one} {cut}; fetch {other} {cut}; {reads}")];
    world.request(GATEWAY, send(&home, probe::RUN, &script, "recall"));
    let mut has_voted = [false; 3];
    for _ in 0..100 {
        world.run_for(ms(5));
        (0..).zip(&mut has_voted).for_each(|(c, voted)| *voted |= pending(&world, c) > 0);
    }
    assert_eq!(world.coverage().times(Counter::Gathered), 1);
    assert_eq!(has_voted, [true; 3]);
}

#[test]
fn a_replica_that_does_not_answer_costs_only_a_resend() {
    let mut world = stage_with(BOURSE, 3);
    let traders = open_traders(&mut world, 30);
    let [asker, asked] = [0, 2].map(|c| near(&world, c));
    world.sever(&[asked], &[asker], Cut { until: world.now() + FOR_GOOD, holds_messages: false });
    assert_eq!(receipt(world.ask(GATEWAY, payroll(&traders))).record.appended.len(), 30);
    assert_eq!(world.coverage().times(Counter::FetchResent), 1);
    assert_eq!(world.coverage().times(Counter::RunRelaunched), 0);
}

#[test]
fn a_controller_that_is_cut_off_is_named_and_nothing_is_left_waiting() {
    let mut world = stage_with(BOURSE, 3);
    let traders = open_traders(&mut world, 30);
    cut_off(&mut world, 2);
    let answer = world.ask(GATEWAY, payroll(&traders));
    assert!(matches!(answer, Answer::Failed(Failure::Unreachable(ControllerId(2)))), "{answer:?}");
    world.heal();
    await_drained(&mut world);
}

#[test]
fn ten_thousand_rewrites_settle_through_the_lane_beside_a_stream_that_rewrites_the_same() {
    let mut world = stage_with(BOURSE, 3);
    let traders = open_traders(&mut world, 10_000);
    let (mut notices, mut wide) = (Vec::new(), None);
    for turn in 0..200 {
        let few = json!({"traders": [traders[turn % 3], traders[3 + turn]]});
        world.request(OTHER_GATEWAY, call(&traders[0], "allot", few, &turn.to_string()));
        if turn == 50 {
            let all = call(&traders[0], "allotAll", json!({ "traders": traders }), "all");
            wide = world.request(GATEWAY, all);
        }
        notices.extend(world.run_for(ms(5)));
    }
    let attempts = receipt(answer_to(wide, &notices)).record.attempts;
    assert_eq!(attempts, 1, "it saw the marks on its copies, and so wasted no vote of its own");
    notices.extend(world.run_for(ms(500)));
    let is_done = |notice: &&Notice| matches!(notice, Notice::Answered(_, a) if is_committed(a));
    assert_eq!(notices.iter().filter(is_done).count(), 201);

    let again = call(&traders[0], "allotAll", json!({ "traders": traders }), "again");
    assert_eq!(result(world.ask(GATEWAY, again)), 2 * 10_000 + 2 * 200);
}

/// The answers have room for what a program may read, if the objects are about of a size.
#[test]
fn what_does_not_fit_in_the_answers_is_gathered_later_until_the_limit_is_met() {
    let mut world = stage_with(INTERPRETER, 3);
    let (home, absent) = (pages(&world, 0).next().unwrap(), pages(&world, 2).take(200));
    let (absent, pages) = (Vec::from_iter(absent), Vec::from_iter(pages(&world, 1).take(24)));
    for page in pages.iter().chain([&home]) {
        let fill = [format!("do store {page} text 200000")];
        assert!(is_committed(&world.ask(GATEWAY, send(page, probe::OPEN, &fill, "open"))));
    }
    await_drained(&mut world);
    let mut read = |count: usize| {
        let named = pages.iter().chain(&absent).map(|id| format!("fetch {id}"));
        let reads = pages[..count].iter().map(|id| format!("has {id} x"));
        let script = [format!("do {}", Vec::from_iter(named.chain(reads)).join("; "))];
        result(world.ask(GATEWAY, send(&home, probe::RUN, &script, &count.to_string())))
    };
    assert_eq!(read(12), json!(["1", "1,".repeat(12)]));
    assert_eq!(read(24), "too_large");
    assert_eq!(world.coverage().times(Counter::Gathered), 2 + 2, "at first only six pages fit");
}

/// The program never goes there, so only the answer to its fetch can turn it away.
#[test]
fn a_controller_with_two_disks_nearly_full_takes_no_new_work_that_has_prefetched() {
    let mut world = stage_with(BOURSE, 3);
    let traders = open_traders(&mut world, 30);
    let replicas = world.replicas(ControllerId(2));
    let mut pay = |staff: &[String], key: &str| {
        replicas[..2].iter().for_each(|&full| world.nearly_fill_disk(full));
        world.run_for(ms(35));
        let pay = call(&traders[0], "payAll", json!({"staff": staff, "wage": 1}), key);
        let Request::Send { call, timeout, .. } = pay else { unreachable!() };
        world.ask(
            GATEWAY,
            Request::Send { call, priority: Priority::threshold_at(1), timeout, is_traced: false },
        )
    };
    for (staff, key) in [(&traders[2..3], "hopping"), (&traders[1..], "gathering")] {
        let answer = pay(staff, key);
        let is_refused = matches!(answer, Answer::Failed(Failure::DiskFull(Some(ControllerId(2)))));
        assert!(is_refused, "{key}: {answer:?}");
    }
    assert!(is_committed(&pay(&[traders[1].clone(), traders[4].clone()], "elsewhere")));
}
