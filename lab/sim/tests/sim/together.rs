//! Where dating, seals and detours meet.

use std::time::Duration;

use hopwire_model::{ControllerId, HistoryId, Layout, NodeId};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Counter};
use hopwire_sim::world::{Death, Sign, World};
use hopwire_sim::{Cluster, Plan};

use crate::stage::*;

fn timed(world: &mut World, gateway: NodeId, request: Request) -> (Answer, Duration) {
    let began = world.now();
    (world.ask(gateway, request), world.now() - began)
}

/// Controller 2 is lost with the gateway, just as `sign` has left for both participants.
fn leave_in_doubt(world: &mut World, cells: &[String; 3], sign: Sign) {
    let lost = world.replicas(ControllerId(2));
    world.request(lost[0], append(&[&cells[0], &cells[2]], "stuck"));
    run_until_shown(world, sign, 2);
    lost.into_iter().for_each(|node| world.crash(node, Death::PowerCut, FOR_GOOD));
    world.run_for(ms(200));
    assert_eq!(pending(world, 0), 1);
}

#[test]
fn a_gateway_with_no_link_to_any_witness_has_its_requests_dated_through_others() {
    let mut world = stage();
    let (cells, gateway) = (open_cells(&mut world), world.replicas(ControllerId(1))[0]);
    let cut = for_good(&world);
    world.cut(&[gateway], &DIRECTORY, cut);
    world.cut(&DIRECTORY, &[gateway], cut);
    world.run_for(ms(2_000));
    let mut last = HistoryId::default();
    // For longer than a reading of the time lasts.
    for turn in 0..60 {
        let node = if turn % 2 == 0 { gateway } else { OTHER_GATEWAY };
        let request = append(&[&cells[turn % 2], &cells[2]], &turn.to_string());
        let (answer, took) = timed(&mut world, node, request);
        let id = settled(answer);
        assert!(id > last && took < ms(600), "{id} after {last}, in {took:?}");
        last = id;
        world.run_for(ms(200));
    }
}

#[test]
fn a_referral_goes_round_broken_links_to_the_directory() {
    for (sign, expected) in [(Sign::Prepare, &["open"][..]), (Sign::Seal, &["open", "stuck"])] {
        let mut world = stage();
        let (cells, cut) = (open_cells(&mut world), for_good(&world));
        world.cut(&world.replicas(ControllerId(0)), &DIRECTORY, cut);
        leave_in_doubt(&mut world, &cells, sign);
        world.run_for(ms(2_500));
        assert_eq!(pending(&world, 0), 0);
        assert_eq!(history(&mut world, &cells[0]), expected);
        assert!(world.coverage().times(Counter::FoundDetour) > 0);
    }
}

#[test]
fn a_leader_that_can_refer_nothing_hands_its_doubts_to_one_that_can() {
    for (sign, expected) in [(Sign::Prepare, &["open"][..]), (Sign::Seal, &["open", "stuck"])] {
        let mut world = stage();
        let (cells, cut) = (open_cells(&mut world), for_good(&world));
        world.sever(&[leader(&world, 0)], &DIRECTORY, cut);
        leave_in_doubt(&mut world, &cells, sign);
        world.run_for(ms(8_000));
        assert_eq!(pending(&world, 0), 0);
        assert_eq!(history(&mut world, &cells[0]), expected);
    }
}

/// One round trip each for the date, the vote and the seal, and a crossing for each third disk.
#[test]
fn the_wait_for_the_witnesses_to_say_an_identifier_adds_nothing_to_the_seal() {
    for gateway in stage().others(&[]) {
        let mut world = stage();
        let cells = open_cells(&mut world);
        let (answer, took) = timed(&mut world, gateway, append(&cells.each_ref(), "timed"));
        assert!(
            is_committed(&answer) && took < DATING + ms(75) + SEALING + 2 * BACKING,
            "{took:?} at {gateway:?}"
        );
    }
}

/// With homed placement, all of a controller's replicas poll from one region.
#[test]
fn the_directory_forgets_its_decisions_while_a_link_between_regions_is_broken() {
    let cluster = Cluster::apart(3, Layout::Homed);
    let mut world = stage_planned(Plan { cluster, ..Plan::ordinary(1, 3) });
    let (cells, cut) = (open_cells(&mut world), for_good(&world));
    let [a, c] = [0, 2].map(|number| region(&world, number));
    world.cut(&a, &c, cut);
    world.cut(&c, &a, cut);
    world.run_for(ms(3_000));
    world.request(GATEWAY, append(&[&cells[0], &cells[2]], "stuck"));
    run_until_shown(&mut world, Sign::Prepare, 2);
    world.crash(GATEWAY, Death::Killed, ms(100));
    world.run_for(ms(3_000));
    let remembered = |world: &World| DIRECTORY.map(|it| replica_on(world, it).remembered);
    assert_eq!(remembered(&world), [1; 3]);
    world.run_for(ms(15_000));
    assert_eq!(remembered(&world), [0; 3]);
}
