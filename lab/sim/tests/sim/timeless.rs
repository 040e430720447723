//! Some nodes cannot tell the time, or have clocks that cannot be relied on.

use hopwire_model::{ControllerId, Layout, NodeId};
use hopwire_protocol::Answer;
use hopwire_sim::world::{Cut, World};
use hopwire_sim::{Cluster, Plan, await_drained};

use crate::stage::*;

fn is_found(world: &mut World, gateway: NodeId, cell: &str) -> bool {
    matches!(world.ask(gateway, get(cell)), Answer::Found { .. })
}

#[test]
fn a_leader_that_cannot_tell_the_time_hands_over_until_it_can() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let blind = leader(&world, 0);
    assert_ne!(blind, near(&world, 0));
    world.sever(&[blind], &DIRECTORY, Cut { until: world.now() + FOR_GOOD, holds_messages: false });
    world.run_for(ms(7_000));
    for _ in 0..10 {
        assert!(is_found(&mut world, GATEWAY, &cell));
        assert_ne!(leader(&world, 0), blind);
        world.run_for(ms(1_000));
    }
    world.heal();
    await_drained(&mut world);
}

#[test]
fn no_lead_moves_when_all_lose_the_time_together_and_find_it_again() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let terms =
        |world: &World| world.replica(leader(world, 0), ControllerId(0)).unwrap().consensus.term;
    let (before, gateway) = (terms(&world), near(&world, 1));
    DIRECTORY.into_iter().for_each(|node| world.pause(node, ms(9_000)));
    for key in 0..300 {
        world.request(gateway, append(&[&cell], &key.to_string()));
        world.run_for(ms(50));
    }
    assert!(is_found(&mut world, gateway, &cell));
    assert_eq!(terms(&world), before);
}

#[test]
fn every_region_keeps_the_time_and_the_catalog_when_the_link_between_two_is_broken() {
    for (one, other, is_both_ways) in [(0, 1, true), (0, 1, false), (0, 2, true), (2, 1, false)] {
        let cluster = Cluster { nodes: 9, ..Cluster::packed(3, Layout::Spread) };
        let mut world =
            stage_planned(Plan { cluster, has_small_directory: false, ..Plan::ordinary(1, 3) });
        let cells = open_cells(&mut world);
        let [one, other] = [one, other].map(|region| [0, 3, 6].map(|first| NodeId(first + region)));
        let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
        world.cut(&one, &other, cut);
        if is_both_ways {
            world.cut(&other, &one, cut);
        }
        world.run_for(ms(15_000));
        for gateway in world.others(&[]) {
            let asked_at = world.now();
            settled(world.ask(gateway, append(&cells.each_ref(), &format!("{gateway:?}"))));
            assert!(cells.iter().all(|cell| is_found(&mut world, gateway, cell)));
            assert!(world.now() - asked_at < ms(1_500), "it took {:?}", world.now() - asked_at);
        }
    }
}

#[test]
fn a_clock_that_drifts_too_far_is_reported_by_its_peers_until_it_is_mended() {
    let (mut world, fast) = (stage(), DIRECTORY[1]);
    let reports = |world: &World| {
        let drifts =
            |node| world.status(node).unwrap().drifts.into_iter().map(move |it| (node, it));
        Vec::from_iter(world.others(&[]).into_iter().flat_map(drifts))
    };
    world.others(&[]).into_iter().for_each(|node| world.set_drift(node, -200));
    world.set_drift(fast, 200);
    world.run_for(ms(20_000));
    assert_eq!(reports(&world), []);

    world.set_drift(fast, 1_800);
    world.run_for(ms(100_000));
    let reported = reports(&world);
    assert!(reported.iter().all(|&(by, (of, _))| by == fast || of == fast), "{reported:?}");
    let is_right = |&&(_, (of, ppm)): &&(_, (_, i32))| of == fast && (1_600..2_400).contains(&ppm);
    assert_eq!(
        reported.iter().filter(is_right).count(),
        world.others(&[fast]).len(),
        "{reported:?}"
    );

    world.set_drift(fast, 0);
    world.run_for(ms(100_000));
    assert_eq!(reports(&world), []);
}
