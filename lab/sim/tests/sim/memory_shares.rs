//! One caller takes at most half of the memory that a node has for what waits.

use hopwire_model::ControllerId;
use hopwire_model::encoding::decode;
use hopwire_node::Limits;
use hopwire_protocol::{Answer, Failure};
use hopwire_sim::world::{Death, Notice, World, request_in};
use hopwire_sim::{Plan, await_drained};
use serde_json::json;

use crate::auction::call;
use crate::shares::{by, stage_post};
use crate::stage::*;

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
    world.replicas(ControllerId(1)).into_iter().for_each(|node| world.stall_disk(node, ms(550)));
    world.request(
        GATEWAY,
        call(&held, "write", json!({"boxes": [held, far], "bytes": 1}), "holder"),
    );
    world.run_for(ms(200));
    assert!(crowd(&mut world, &held) >= 25);
}

#[test]
fn so_do_those_that_wait_for_their_turn() {
    let (mut world, [cell, ..]) = stage_post(Plan { threads: 1, ..small_room() });
    world.pause(near(&world, 0), DATING + ms(100));
    assert!(crowd(&mut world, &cell) >= 24);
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
