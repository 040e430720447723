//! Transactions on so many controllers that nothing may cost the square of their number.

use std::collections::BTreeSet;

use hopwire_check::probe;
use hopwire_model::Layout;
use hopwire_node::Request;
use hopwire_protocol::LeaderRequest;
use hopwire_sim::world::{Death, Notice, Sign, World, request_in};
use hopwire_sim::{Cluster, Plan, await_drained};

use crate::stage::*;

/// With a request that creates a cell on each controller, and those cells.
fn stage_wide(controllers: u16) -> (World, Request, Vec<String>) {
    let cluster = Cluster { nodes: 9, regions: 3, controllers, layout: Layout::Spread };
    let mut world = stage_planned(Plan { cluster, ..Plan::ordinary(1, controllers) });
    world.set_link_delay(ms(1));
    world.run_for(ms(3_000));
    let cells = Vec::from_iter((0..controllers).map(|it| cells(&world, it).next().unwrap()));
    let steps = Vec::from_iter(cells[1..].iter().map(|cell| format!("create {cell}")));
    (world, send(&cells[0], probe::OPEN, &steps, "wide"), cells)
}

fn assert_all_exist(world: &mut World, cells: &[String]) {
    cells.iter().for_each(|cell| assert_eq!(history(world, cell), ["wide"]));
}

#[test]
fn participants_in_doubt_do_not_all_ask_each_other() {
    let (mut world, request, cells) = stage_wide(100);
    world.lose_all(Sign::Outcome);
    settled(world.ask(GATEWAY, request));
    // One round in which all asked all would have 10,000.
    world.ambush = Some((Sign::Inquiry, 2_000));
    let notices = world.run_for(ms(3_000));
    assert!(!notices.iter().any(|it| matches!(it, Notice::Sprung { .. })), "too many inquiries");
    world.heal();
    assert_all_exist(&mut world, &cells);
}

#[test]
fn they_need_no_directory_if_all_have_sealed() {
    let (mut world, request, cells) = stage_wide(40);
    [Sign::Outcome, Sign::Referral].into_iter().for_each(|sign| world.lose_all(sign));
    settled(world.ask(GATEWAY, request));
    world.run_for(ms(4_000));
    assert!((0..40).all(|controller| pending(&world, controller) == 0));
    assert_all_exist(&mut world, &cells);
}

#[test]
fn a_coordinator_that_dies_amid_its_seals_leaves_all_or_nothing() {
    let (mut world, request, cells) = stage_wide(40);
    world.request(GATEWAY, request);
    run_until_shown(&mut world, Sign::Seal, 25);
    world.crash(GATEWAY, Death::PowerCut, ms(5_000));
    world.run_for(ms(6_000));
    await_drained(&mut world);
    let lengths = BTreeSet::from_iter(cells.iter().map(|cell| history(&mut world, cell).len()));
    assert_eq!(lengths.len(), 1);
}

/// Any of them may be the only one left to show that another's disks have lost their half.
#[test]
fn every_participant_is_told_the_positions_of_all_the_others() {
    let (mut world, request, _) = stage_wide(100);
    world.request(world.replicas(hopwire_model::ControllerId(0))[0], request);
    run_until_shown(&mut world, Sign::Seal, 100);
    let mut counts = Vec::new();
    for (.., message) in world.messages_in_flight() {
        if let Some((_, LeaderRequest::Seal(.., positions))) = request_in(&message) {
            counts.push(positions.len());
        }
    }
    assert!(counts.len() > 50 && counts.iter().all(|&it| it == 99), "{counts:?}");
}
