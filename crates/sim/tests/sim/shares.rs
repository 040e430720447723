//! What a caller makes a replica hold or do counts against that caller, and ends at a deadline.

use hopwire_controller::{Answer, Counter, Failure, Limits, NamedCall, Rank, Request, Thrift};
use hopwire_model::{Caller, ControllerId, NodeId, Placement, Role, Topology};
use hopwire_sim::world::{Notice, World};
use hopwire_sim::{Plan, await_drained};
use serde_json::{Value, json};

use crate::auction::{call, open, stage_auction};
use crate::stage::*;

const POST: &[u8] = include_bytes!("../../../../programs/post/post.wasm");

/// With one box open on each controller.
fn stage_post(plan: Plan) -> (World, [String; 3]) {
    let mut world = stage_planned(plan);
    world.deploy(POST);
    world.run_for(ms(1_000));
    let boxes = open(&mut world, "box", 3).try_into().unwrap();
    (world, boxes)
}

fn member(firm: &str) -> Caller {
    Caller { role: Role::Member, name: firm.into() }
}

/// A new request, which any limit may turn away.
fn by(firm: &str, object: &str, message: &str, arguments: Value, key: &str) -> Request {
    let (object, json) = (object.parse().unwrap(), arguments.to_string());
    let call = NamedCall::new(object, message, json, member(firm), key.into());
    Request::Send { call, rank: Rank::bar_at(1), timeout: ms(5_000) }
}

/// It would cross between regions about 200 times, and is launched again meanwhile.
#[test]
fn a_program_stops_hopping_when_its_request_has_timed_out() {
    let topology = Topology { controllers: 3, placement: Placement::Homed };
    let mut world = stage_auction(Plan { topology, ..Plan::ordinary(1, 3) });
    let (lots, purses) = (open(&mut world, "lot", 1), open(&mut world, "purse", 200));
    let Request::Send { call, rank, .. } = call(&lots[0], "touch", json!({"purses": purses}), "k")
    else {
        unreachable!()
    };
    let answer = world.ask(GATEWAY, Request::Send { call, rank, timeout: ms(1_000) });
    assert!(matches!(answer, Answer::Failed(_)), "{answer:?}");
    world.run_for(ms(300));
    let hops = world.coverage().times(Counter::Hopped);
    world.run_for(ms(3_000));
    assert_eq!(world.coverage().times(Counter::Hopped), hops);
}

const LARGE_BYTES: usize = 100_000;

/// Sends 30 programs of 100 KB to a replica that has 1 MB for those that wait, and then another
/// firm's small one. Returns how many were turned away.
fn crowd(world: &mut World, cell: &str) -> usize {
    let large = json!({"ballast": "x".repeat(LARGE_BYTES)});
    for key in 0..30 {
        world.request(GATEWAY, by("flood", cell, "look", large.clone(), &key.to_string()));
    }
    world.run_for(ms(10));
    let small = world.request(GATEWAY, by("other", cell, "look", json!({}), "small"));
    let mut turned_away = 0;
    for notice in world.run_for(ms(5_000)) {
        match notice {
            Notice::Answered(ticket, answer) if Some(ticket) == small => {
                assert!(is_committed(&answer), "{answer:?}");
            }
            Notice::Answered(_, Answer::Failed(Failure::OverMemoryShare(_))) => turned_away += 1,
            _ => {}
        }
    }
    await_drained(world);
    turned_away
}

fn small_room() -> Plan {
    let limits = Limits { waiting_bytes: 10 * LARGE_BYTES, ..Limits::default() };
    Plan { limits, ..Plan::ordinary(1, 3) }
}

#[test]
fn large_programs_that_wait_for_a_held_object_take_half_of_the_room_at_most() {
    let (mut world, [held, far, _]) = stage_post(small_room());
    ControllerId(1).replicas().into_iter().for_each(|node| world.stall_disk(node, ms(550)));
    world.request(
        GATEWAY,
        call(&held, "write", json!({"boxes": [held, far], "bytes": 1}), "holder"),
    );
    world.run_for(ms(200));
    assert!(crowd(&mut world, &held) >= 25);
}

#[test]
fn so_do_those_that_wait_for_their_turn() {
    let thrift = Thrift { fuel_per_turn: 1, ..Thrift::default() };
    let (mut world, [cell, ..]) = stage_post(Plan { thrift, ..small_room() });
    world.pause(NodeId::new(Some(ControllerId(0)), GATEWAY.replica()), DATING + ms(100));
    assert!(crowd(&mut world, &cell) >= 24);
}
