//! The round trip between regions grows for good, from 60 ms to 180.

use hopwire_check::probe;
use hopwire_model::ControllerId;
use hopwire_node::{Priority, Request};
use hopwire_sim::world::{Notice, World};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::stage::*;

/// Opens 1,000 cells a second by way of one controller's replicas. Returns how many were refused.
fn refused_in(seconds: usize, world: &mut World, cells: impl Iterator<Item = String>) -> usize {
    let (mut random, mut notices) = (ChaCha8Rng::seed_from_u64(0), Vec::new());
    let gateways = world.replicas(ControllerId(0)).into_iter().cycle();
    for (cell, gateway) in cells.take(1_000 * seconds).zip(gateways) {
        let mut request = send(&cell, probe::OPEN, &[], "open");
        let Request::Send { priority, .. } = &mut request else { unreachable!() };
        *priority = Priority::behind(world.unanswered(gateway), &mut random);
        world.request(gateway, request);
        notices.extend(world.run_for(ms(1)));
    }
    notices.iter().filter(|it| matches!(it, Notice::Answered(_, it) if !is_committed(it))).count()
}

#[test]
fn a_cluster_that_was_idle_meanwhile_refuses_nothing() {
    let mut world = stage();
    let cells = cells(&world, 0);
    world.set_link_delay(ms(90));
    world.run_for(ms(5_000));
    assert_eq!(refused_in(3, &mut world, cells), 0);
}

#[test]
fn a_busy_one_refuses_for_only_seconds() {
    let mut world = stage();
    let mut cells = cells(&world, 0);
    assert_eq!(refused_in(1, &mut world, &mut cells), 0);
    world.set_link_delay(ms(90));
    let refused = Vec::from_iter((0..6).map(|_| refused_in(1, &mut world, &mut cells)));
    assert_eq!(refused[3..], [0; 3], "in each second: {refused:?}");
}
