//! A controller whose threads and links are idle, but whose commits are slow.

use hopwire_check::probe;
use hopwire_controller::{Rank, Request};
use hopwire_model::{ControllerId, NodeId};
use hopwire_sim::world::World;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::stage::*;

/// Sends a thousand a second through `gateway` for two seconds. Returns whether it met a bar.
fn is_barred(world: &mut World, gateway: NodeId, round: usize) -> bool {
    let (mut is_barred, random) = (false, &mut ChaCha8Rng::seed_from_u64(0));
    for cell in cells(world, 0).skip(round * 2000).take(2000) {
        let mut request = send(&cell, probe::OPEN, &[], "open");
        let Request::Send { rank, .. } = &mut request else { unreachable!() };
        *rank = Rank::behind(world.unanswered(gateway), random);
        world.request(gateway, request);
        world.run_for(ms(1));
        is_barred |= world.knows_of_a_bar(gateway);
    }
    is_barred
}

fn stage_with_slow_disks(extra_ms: u64) -> World {
    let mut world = stage();
    for replica in ControllerId(0).replicas() {
        world.slow_disk(replica, ms(extra_ms), ms(2_000));
    }
    world
}

#[test]
fn work_is_held_back_in_every_region_while_commits_are_overdue_and_no_longer() {
    for gateway in NodeId::DIRECTORY {
        let mut world = stage_with_slow_disks(150);
        assert!(is_barred(&mut world, gateway, 0), "{gateway} was not held back");
        is_barred(&mut world, gateway, 1);
        is_barred(&mut world, gateway, 2);
        assert!(!is_barred(&mut world, gateway, 3), "{gateway} is still held back");
    }
}

#[test]
fn disks_that_are_only_sluggish_hold_nothing_back() {
    assert!(!is_barred(&mut stage_with_slow_disks(40), GATEWAY, 0));
}
