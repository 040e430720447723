//! As in [`crate::frozen`], but the gateway is alone in its region and has a replica of everything.

use hopwire_check::probe;
use hopwire_directory::{Command, Credential};
use hopwire_model::{Caller, Digest, HistoryId, Role, Time, Verdict, value};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Failure};
use hopwire_sim::world::{Cut, FOUNDER, World};
use serde_json::json;

use crate::auction::{call, open, stage_auction};
use crate::packed::packed_plan;
use crate::stage::*;

/// Too short for the gateway to be missed, so it still leads what it led.
const PAUSE_MS: u64 = 390;

/// A cell whose owner is led on the gateway's node, and one for each of the other two nodes.
fn stage_cells() -> (World, String, [String; 2]) {
    // A group commits without the frozen node only once it has gone short.
    let mut plan = packed_plan(3);
    plan.tuning.late_after = ms(10);
    let mut world = stage_planned(plan);
    let opened = open_cells(&mut world);
    let (here, away): (Vec<u16>, _) = (0..3).partition(|&it| leader(&world, it) == GATEWAY);
    let cell = |controller: u16| opened[usize::from(controller)].clone();
    (world, cell(here[0]), [cell(away[0]), cell(away[1])])
}

/// Commits `meanwhile` while the gateway is frozen. Nothing that is sent to it then reaches it.
fn freeze(world: &mut World, pause_ms: u64, meanwhile: Request) -> HistoryId {
    let wakes = world.now() + ms(pause_ms);
    world.freeze(GATEWAY, ms(pause_ms));
    world.isolate(&[GATEWAY], Cut { until: wakes, holds_messages: false });
    world.run_for(ms(pause_ms - 290));
    let id = settled(world.ask(OTHER_GATEWAY, meanwhile));
    assert!(world.now() < wakes);
    id
}

fn run(cell: &str, steps: &[&str], key: &str) -> Request {
    let steps = Vec::from_iter(steps.iter().map(|step| format!("{step} {cell}")));
    send(cell, probe::RUN, &steps, key)
}

/// Sends `request` after a freeze in which its token expired, and `changed` was appended to.
#[track_caller]
fn assert_expiry_is_noticed(world: &mut World, changed: &String, mut request: Request) {
    let now = settled(world.ask(GATEWAY, append(&[changed], "now"))).time;
    let (hash, caller) = (Digest::of(b"token"), Caller { role: Role::Operator, name: "it".into() });
    let expires = now + ms(2_000 + PAUSE_MS / 2);
    let credential =
        Credential { hash, caller, issued: Time(0), expires, revoked: false, attributes: None };
    world.request(GATEWAY, Request::Command(Command::Record(vec![credential]), FOUNDER));
    world.run_for(ms(2_000));
    freeze(world, PAUSE_MS, append(&[changed], "meanwhile"));
    let Request::Send { call, .. } = &mut request else { unreachable!() };
    call.token = Some(hash);
    let answer = world.ask(GATEWAY, request);
    assert!(matches!(answer, Answer::Failed(Failure::OutOfDate)), "{answer:?}");
}

#[test]
fn the_voter_orders_it_after_what_was_acknowledged_meanwhile() {
    let (mut world, _, [away, other]) = stage_cells();
    let id = freeze(&mut world, PAUSE_MS, append(&[&other], "meanwhile"));
    assert!(settled(world.ask(GATEWAY, append(&[&away], "later"))) > id);
}

#[test]
fn so_does_the_gateway_if_it_leads_every_participant() {
    let (mut world, here, [_, other]) = stage_cells();
    let id = freeze(&mut world, PAUSE_MS, append(&[&other], "meanwhile"));
    assert!(settled(world.ask(GATEWAY, append(&[&here], "later"))) > id);
}

#[test]
fn a_program_may_read_at_what_was_acknowledged_meanwhile() {
    let (mut world, _, [away, other]) = stage_cells();
    let id = freeze(&mut world, PAUSE_MS, append(&[&other], "meanwhile"));
    let steps = [format!("recall {other} {id}")];
    settled(world.ask(GATEWAY, send(&away, probe::RUN, &steps, "recall")));
}

#[test]
fn now_is_still_the_time_of_its_identifier() {
    let mut world = stage_auction(packed_plan(3));
    let lots = open(&mut world, "lot", 20);
    let is_led_on = |world: &World, lot: &str, node| {
        leader(world, world.placement().owner(&lot.parse().unwrap()).0) == node
    };
    let lot = lots.iter().find(|lot| is_led_on(&world, lot, OTHER_GATEWAY)).unwrap();
    world.run_for(ms(1_000));
    world.freeze(GATEWAY, ms(PAUSE_MS));
    world.isolate(&[GATEWAY], Cut { until: world.now() + ms(PAUSE_MS), holds_messages: false });
    let answer = world.ask(GATEWAY, call(lot, "touch", json!({"purses": []}), "touch"));
    let Answer::Settled { receipt, .. } = &answer else { panic!("{answer:?}") };
    let Verdict::Returned(told) = &receipt.record.verdict else { panic!("{answer:?}") };
    assert_eq!(value::render(told), receipt.history_id.time.millisecond());
}

#[test]
fn the_version_that_was_deployed_meanwhile_is_the_one_that_runs() {
    let (mut world, _, [away, _]) = stage_cells();
    let cut = Cut { until: world.now() + ms(6_000), holds_messages: false };
    world.freeze(GATEWAY, ms(6_000));
    world.isolate(&[GATEWAY], cut);
    world.run_for(ms(2_000));
    let deploy = hopwire_sim::deployment_of(probe::NEXT_MODULE);
    world.ask(OTHER_GATEWAY, Request::Command(deploy, FOUNDER));
    let answer = world.ask(GATEWAY, append(&[&away], "append"));
    let Answer::Settled { receipt, .. } = &answer else { panic!("{answer:?}") };
    assert_eq!(receipt.record.program, Digest::of(probe::NEXT_MODULE));
}

#[test]
fn the_voter_refuses_a_token_that_has_expired() {
    let (mut world, _, [away, other]) = stage_cells();
    assert_expiry_is_noticed(&mut world, &other, append(&[&away], "append"));
}

#[test]
fn no_receipt_is_shown_to_such_a_token() {
    let (mut world, _, [away, other]) = stage_cells();
    assert_expiry_is_noticed(&mut world, &other, send(&away, probe::OPEN, &[], "open"));
}

#[test]
fn nor_does_a_conflict_take_it_to_a_lane() {
    let (mut world, _, [away, _]) = stage_cells();
    assert_expiry_is_noticed(&mut world, &away, run(&away, &["read", "append"], "write"));
}

#[test]
fn nor_to_a_snapshot() {
    let (mut world, _, [away, _]) = stage_cells();
    assert_expiry_is_noticed(&mut world, &away, run(&away, &["read"], "query"));
}
