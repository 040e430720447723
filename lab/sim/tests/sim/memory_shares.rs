//! One caller takes at most half of the memory that a node has for what waits.

use hopwire_check::probe;
use hopwire_model::encoding::decode;
use hopwire_model::{ControllerId, HistoryId, Layout, NodeId};
use hopwire_node::{Limits, Request};
use hopwire_protocol::{Answer, Counter, Failure, Ticket};
use hopwire_sim::world::{Death, Notice, World, request_in};
use hopwire_sim::{Cluster, Plan, await_drained};
use serde_json::json;

use crate::auction::call;
use crate::gathering::INTERPRETER;
use crate::packed::packed_plan;
use crate::shares::{by, stage_post};
use crate::stage::*;

const LARGE_BYTES: usize = 100_000;

/// Sends 30 programs of 100 KB to a replica that has 1 MB for those that wait, and then another
/// firm's small one. At `least` so many must be turned away.
fn crowd(world: &mut World, cell: &str, least: usize) {
    let large = json!({"ballast": "x".repeat(LARGE_BYTES)});
    for key in 0..30 {
        world.request(GATEWAY, by("flood", cell, "look", large.clone(), &key.to_string()));
    }
    world.run_for(ms(10));
    let small = world.request(GATEWAY, by("other", cell, "look", json!({}), "small"));
    assert_only_the_flood_is_turned_away(world, small, least);
}

fn small_room() -> Plan {
    let limits = Limits { waiting_bytes: 10 * LARGE_BYTES, ..Limits::default() };
    Plan { limits, ..Plan::ordinary(1, 3) }
}

#[test]
fn large_programs_that_wait_for_a_held_object_take_half_of_the_room_at_most() {
    let (mut world, [held, far, _]) = stage_post(small_room());
    world.replicas(ControllerId(1)).into_iter().for_each(|node| world.stall_disk(node, ms(550)));
    world.request(
        GATEWAY,
        call(&held, "write", json!({"boxes": [held, far], "bytes": 1}), "holder"),
    );
    world.run_for(ms(200));
    crowd(&mut world, &held, 25);
}

#[test]
fn so_do_those_that_wait_for_their_turn() {
    let (mut world, [cell, ..]) = stage_post(Plan { threads: 1, ..small_room() });
    world.pause(near(&world, 0), DATING + ms(100));
    crowd(&mut world, &cell, 24);
}

/// They all leave the gateway in one turn, and the replica is in no state to turn any away.
#[test]
fn so_do_those_that_wait_for_a_link() {
    let (mut world, [cell, ..]) = stage_post(Plan { threads: 1, ..small_room() });
    world.pause(near(&world, 0), DATING + ms(200));
    let large = json!({"ballast": "x".repeat(LARGE_BYTES)});
    for key in 0..30 {
        world.request(GATEWAY, by("flood", &cell, "look", large.clone(), &key.to_string()));
    }
    let is_turned_away = |notice: &&Notice| {
        matches!(notice, Notice::Answered(_, Answer::Failed(Failure::OverMemoryShare(_))))
    };
    let turned_away = world.run_for(DATING + ms(100)).iter().filter(is_turned_away).count();
    assert!(turned_away >= 20, "{turned_away}");
    assert!(is_committed(&world.ask(GATEWAY, by("other", &cell, "look", large, "k"))));
    await_drained(&mut world);
}

/// Each request is small, and so is its program until it ends.
#[test]
fn so_do_results_that_wait_for_their_votes() {
    let (mut world, [cell, ..]) = stage_post(small_room());
    let boxes = Vec::from_iter(owned(&world, 0, "box").filter(|it| *it != cell).take(30));
    for own in &boxes {
        settled(world.ask(GATEWAY, call(own, "open", json!({}), "open")));
    }
    await_drained(&mut world);
    let write =
        |firm, own| by(firm, own, "write", json!({"boxes": [own], "bytes": LARGE_BYTES}), "k");
    boxes.iter().for_each(|own| _ = world.request(GATEWAY, write("flood", own)));
    let other = world.request(GATEWAY, write("other", &cell));
    assert_only_the_flood_is_turned_away(&mut world, other, 20);
}

/// They come through three gateways, one after another, so that only the lane has many at once.
#[test]
fn so_do_transactions_in_a_lane() {
    let (mut world, [cell, ..]) = stage_post(small_room());
    let write = |firm, key: usize| {
        by(
            firm,
            &cell,
            "write",
            json!({"boxes": [cell], "bytes": LARGE_BYTES / 3 + key}),
            &key.to_string(),
        )
    };
    let mut most = 0;
    for key in 0..400 {
        world.request(DIRECTORY[key % 3], write("flood", key));
        world.run_for(ms(5));
        let in_lane = |node| world.footprint(node).unwrap().get("lane transactions").copied();
        // The first have read an empty box, or bring no copy.
        most = world
            .placement()
            .nodes()
            .filter_map(in_lane)
            .filter(|_| key > 300)
            .fold(most, usize::max);
    }
    assert!((5..=15).contains(&most), "{most} were in the lane");
    let other = world.request(GATEWAY, write("other", 0));
    assert_only_the_flood_is_turned_away(&mut world, other, 1);
}

#[track_caller]
fn assert_only_the_flood_is_turned_away(world: &mut World, other: Option<Ticket>, least: usize) {
    let (mut turned_away, mut is_served) = (0, false);
    for notice in world.run_for(ms(5_000)) {
        match notice {
            Notice::Answered(ticket, answer) if Some(ticket) == other => {
                is_served = is_committed(&answer)
            }
            Notice::Answered(_, Answer::Failed(Failure::OverMemoryShare(_))) => turned_away += 1,
            _ => {}
        }
    }
    assert!(is_served && turned_away >= least, "{is_served}, and {turned_away} were turned away");
    await_drained(world);
}

/// One prepare comes again and again to a replica that has no leader to take it.
#[test]
fn errands_that_find_no_leader_take_half_of_the_room_at_most() {
    let (mut world, [cell, ..]) = stage_post(small_room());
    let large = json!({"ballast": "x".repeat(LARGE_BYTES)});
    // From another region it would go by way of a follower, wrapped.
    let gateway = DIRECTORY[usize::from(region_of(&world, leader(&world, 0)))];
    world.request(gateway, by("flood", &cell, "look", large, "k"));
    let is_prepare = |bytes: &[u8]| {
        bytes.len() > LARGE_BYTES && decode(bytes).is_ok_and(|it| request_in(&it).is_some())
    };
    let prepare = (0..20_000).find_map(|_| {
        world.run_for(ms(1) / 20);
        world.in_flight().find(|(.., bytes)| is_prepare(bytes)).map(|(.., bytes)| bytes.to_vec())
    });
    let [survivor, others @ ..] = world.replicas(ControllerId(0));
    others.into_iter().for_each(|node| world.crash(node, Death::Killed, FOR_GOOD));
    world.crash(survivor, Death::Killed, ms(1_000));
    world.run_for(ms(10_000));
    (0..30).for_each(|_| world.forge(gateway, survivor, prepare.as_ref().unwrap()));
    world.run_for(ms(50));
    assert_eq!(world.footprint(survivor).unwrap()["stranded requests"], 4);
}

/// A page on each controller of a node whose room is no larger than the second page. The cut is
/// that of the second page's commit, so a read of the third at that cut must wait.
fn stage_a_large_page() -> (World, [String; 3], HistoryId) {
    let limits = Limits { waiting_bytes: 2 * LARGE_BYTES, ..Limits::default() };
    let mut world = stage_planned(Plan { limits, ..packed_plan(3) });
    world.deploy(INTERPRETER);
    world.run_for(ms(1_000));
    let pages = [0, 1, 2].map(|controller| owned(&world, controller, "gen_page").next().unwrap());
    let [_, cut] = [(&pages[0], 1), (&pages[1], 2 * LARGE_BYTES)].map(|(page, bytes)| {
        let fill = [format!("do store {page} text {bytes}")];
        settled(world.ask(GATEWAY, send(page, probe::OPEN, &fill, "open")))
    });
    (world, pages, cut)
}

#[track_caller]
fn assert_gathers(world: &mut World, home: &str, [first, second]: [&str; 2], cut: HistoryId) {
    let hints = format!("fetch {first} {cut}; fetch {second} {cut}");
    let script = [format!("do {hints}; past {first} a x {cut}; past {second} a x {cut}")];
    let answer = world.ask(GATEWAY, send(home, probe::RUN, &script, "gather"));
    assert!(is_committed(&answer), "{answer:?}");
    assert!(world.coverage().times(Counter::Gathered) > 0);
}

#[test]
fn a_lone_large_program_leaves_room_for_its_own_fetch() {
    let (mut world, [small, large, absent], cut) = stage_a_large_page();
    assert_gathers(&mut world, &large, [&absent, &small], cut);
}

#[test]
fn a_lone_program_may_grow_large_while_its_own_fetch_waits() {
    let (mut world, [small, large, absent], cut) = stage_a_large_page();
    assert_gathers(&mut world, &small, [&large, &absent], cut);
}

#[test]
fn a_lone_program_is_not_crowded_out_by_the_copies_that_are_kept_of_its_hops() {
    let mut plan = Plan { cluster: Cluster::apart(3, Layout::Spread), ..Plan::ordinary(1, 3) };
    plan.limits.waiting_bytes = 2 * LARGE_BYTES;
    let mut world = stage_planned(plan);
    world.deploy(INTERPRETER);
    world.run_for(ms(10_000));
    let page = |number: usize| owned(&world, number as u16 % 2, "gen_page").nth(number).unwrap();
    let (home, others) = (page(0), Vec::from_iter((1..8).map(|it| format!("make {}", page(it)))));
    let script = [format!("do store {home} text {}; {}", LARGE_BYTES / 2, others.join("; "))];
    let answer = world.ask(GATEWAY, send(&home, probe::OPEN, &script, "open"));
    assert!(is_committed(&answer), "{answer:?}");
}

#[test]
fn a_lone_large_program_is_not_crowded_out_by_its_own_second_launch() {
    let mut plan = Plan::ordinary(1, 3);
    (plan.limits.waiting_bytes, plan.timing.relaunch_after) = (2 * LARGE_BYTES, ms(310));
    let (mut world, [held, far, _]) = stage_post(plan);
    world.replicas(ControllerId(1)).into_iter().for_each(|node| world.stall_disk(node, ms(550)));
    let write = json!({"boxes": [held, far], "bytes": 1});
    world.request(GATEWAY, call(&held, "write", write, "holder"));
    world.run_for(ms(200));
    let large = json!({"ballast": "x".repeat(LARGE_BYTES)});
    let answer = world.ask(GATEWAY, by("firm", &held, "look", large, "large"));
    assert!(is_committed(&answer), "{answer:?}");
    assert_eq!(world.coverage().times(Counter::RunRelaunched), 1);
}

/// Nodes that have two places for a caller's jobs, and two for gatherings. Returns one of them, and
/// a program that begins there and then gathers a page of each controller that it lacks.
fn stage_few_places(mut plan: Plan) -> (World, NodeId, Request) {
    plan.limits.waiters = 2;
    let mut world = stage_planned(plan);
    world.deploy(INTERPRETER);
    world.run_for(ms(1_000));
    let (map, node) = (world.placement(), leader(&world, 0));
    let page = |controller: ControllerId| owned(&world, controller.0, "gen_page").next().unwrap();
    let far =
        Vec::from_iter(map.controllers().filter(|&it| !map.replicas(it).hosts(node)).map(page));
    let home = page(ControllerId(0));
    let cut = settled(world.ask(node, send(&home, probe::OPEN, &[], "open")));
    for page in &far {
        world.ask(node, get(page));
    }
    let hints = far.iter().map(|page| format!("fetch {page} {cut}"));
    let steps =
        Vec::from_iter(hints.chain(far.iter().map(|page| format!("past {page} a x {cut}"))));
    (world, node, send(&home, probe::RUN, &[format!("do {}", steps.join("; "))], "gather"))
}

#[test]
fn no_program_waits_for_a_hint_that_a_full_queue_has_dropped() {
    let cluster = Cluster { nodes: 6, regions: 3, controllers: 8, layout: Layout::Spread };
    let (mut world, node, gather) = stage_few_places(Plan { cluster, ..Plan::ordinary(1, 8) });
    assert!(is_committed(&world.ask(node, gather)));
    assert!(world.coverage().times(Counter::Gathered) > 0);
    assert_eq!(world.coverage().times(Counter::FetchResent), 0);
}

#[test]
fn a_lone_program_is_not_turned_away_for_the_places_of_its_own_earlier_launches() {
    let cluster = Cluster::apart(3, Layout::Homed);
    let mut plan = Plan { cluster, ..Plan::ordinary(1, 3) };
    (plan.timing.relaunch_after, plan.timing.give_up_after) = (ms(25), ms(176));
    let (mut world, node, gather) = stage_few_places(plan);
    world.throttle(&[node], &world.replicas(ControllerId(1)), ms(400));
    let answer = world.ask(node, gather);
    assert!(is_committed(&answer), "{answer:?}");
    assert!(world.coverage().times(Counter::RunRelaunched) >= 2);
}
