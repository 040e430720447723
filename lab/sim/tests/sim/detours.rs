//! Some links are cut, but every node can still reach every other through a third.

use hopwire_model::{ControllerId, Layout, NodeId};
use hopwire_protocol::Counter;
use hopwire_sim::world::{Cut, Death, Sign, World};
use hopwire_sim::{Cluster, Plan, await_drained};

use crate::stage::*;

fn cut_between(world: &mut World, some: &[NodeId], others: &[NodeId]) {
    let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
    world.cut(some, others, cut);
    world.cut(others, some, cut);
}

/// Each gateway dies before it has told anyone the outcome, so the leaders must ask each other. The
/// follower that each would ask instead has no link to its own leader.
#[test]
fn doubts_do_not_gather_between_two_leaders_that_have_no_link() {
    let mut world = stage();
    let [first, second, _] = open_cells(&mut world);
    let leaders = [0, 1].map(|controller| leader(&world, controller));
    cut_between(&mut world, &leaders[..1], &leaders[1..]);
    for (controller, leader) in (0..).map(ControllerId).zip(leaders) {
        let next = world.placement().replicas(controller).other_than(leader).next().unwrap();
        cut_between(&mut world, &[leader], &[next]);
    }
    world.run_for(ms(2_000));
    world.lose_all(Sign::Referral);
    let gateway = world.replicas(ControllerId(2))[0];
    let payment = [format!("force {first} {second} 1")];
    for key in 0..12 {
        world.request(gateway, send(&first, "run", &payment, &key.to_string()));
        run_until_shown(&mut world, Sign::Seal, 2);
        world.crash(gateway, Death::PowerCut, ms(100));
        world.run_for(ms(500));
        assert_eq!([0, 1].map(|controller| pending(&world, controller)), [1, 1]);
        world.run_for(ms(2_500));
        assert_eq!([0, 1].map(|controller| pending(&world, controller)), [0, 0]);
    }
    assert_eq!([0, 1].map(|controller| leader(&world, controller)), leaders);
    assert_eq!([first, second].map(|cell| history(&mut world, &cell).len()), [13, 13]);
}

#[test]
fn a_controller_with_no_link_to_the_directory_keeps_the_time_and_forgets() {
    let mut world = stage();
    let [first, second, _] = open_cells(&mut world);
    let (cut_off, gateway) = (world.replicas(ControllerId(1)), near(&world, 2));
    cut_between(&mut world, &cut_off, &DIRECTORY);
    world.run_for(ms(10_000));
    settled(world.ask(gateway, append(&[&first, &second], "append")));
    world.run_for(ms(8_000));
    for node in cut_off {
        assert!(world.status(node).unwrap().ready, "{node:?}");
        assert_eq!(replica_on(&world, node).remembered, 0);
    }
}

#[test]
fn any_two_of_three_nodes_may_lose_their_link() {
    for (one, other) in [(0, 1), (0, 2), (1, 2)] {
        let cluster = Cluster::packed(3, Layout::Spread);
        let mut world = stage_planned(Plan { cluster, ..Plan::ordinary(1, 3) });
        let cells = open_cells(&mut world);
        cut_between(&mut world, &[NodeId(one)], &[NodeId(other)]);
        world.run_for(ms(2_000));
        for gateway in DIRECTORY.repeat(3) {
            let asked_at = world.now();
            settled(world.ask(gateway, append(&cells.each_ref(), &format!("{asked_at:?}"))));
            assert!(world.now() - asked_at < ms(400), "it took {:?}", world.now() - asked_at);
            world.run_for(ms(500));
        }
        assert!(world.coverage().times(Counter::FoundDetour) > 0);
        world.heal();
        await_drained(&mut world);
    }
}

#[test]
fn a_gateway_with_one_link_left_serves_its_clients() {
    let mut world = stage();
    let cells = open_cells(&mut world);
    let lost = world.others(&[GATEWAY, OTHER_GATEWAY]);
    cut_between(&mut world, &[GATEWAY], &lost);
    world.request(GATEWAY, append(&cells.each_ref(), "finds the way"));
    world.run_for(ms(5_000));
    settled(world.ask(GATEWAY, append(&cells.each_ref(), "takes it")));
}

/// Prepares and outcomes go by way of that follower, whose only way on is back through the gateway.
#[test]
fn a_gateway_may_be_the_detour_of_the_follower_that_relays_for_it() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let follower = near(&world, 0);
    assert_ne!(follower, leader(&world, 0));
    let lost = world.others(&[follower, GATEWAY]);
    cut_between(&mut world, &[follower], &lost);
    world.run_for(ms(5_000));
    let asked_at = world.now();
    settled(world.ask(GATEWAY, append(&[&cell], "goes round")));
    assert!(world.now() - asked_at < ms(150) + BACKING, "it took {:?}", world.now() - asked_at);
    world.run_for(ms(200));
    assert_eq!(pending(&world, 0), 0);
}
