//! A controller whose threads and links are idle, but whose commits are slow.

use hopwire_check::probe;
use hopwire_model::{ControllerId, NodeId};
use hopwire_node::{Priority, Request};
use hopwire_sim::world::{Death, World};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::stage::*;

/// Sends a thousand a second through `gateway` for two seconds. Returns whether it met a bar.
fn is_barred(world: &mut World, gateway: NodeId, round: usize) -> bool {
    let (mut is_barred, random) = (false, &mut ChaCha8Rng::seed_from_u64(0));
    for cell in cells(world, 0).skip(round * 2000).take(2000) {
        let mut request = send(&cell, probe::OPEN, &[], "open");
        let Request::Send { priority, .. } = &mut request else { unreachable!() };
        *priority = Priority::behind(world.unanswered(gateway), random);
        world.request(gateway, request);
        world.run_for(ms(1));
        is_barred |= world.has_threshold(gateway);
    }
    is_barred
}

fn stage_with_slow_disks(extra_ms: u64) -> World {
    let mut world = stage();
    for replica in world.replicas(ControllerId(0)) {
        world.slow_disk(replica, ms(extra_ms), ms(2_000));
    }
    world
}

#[test]
fn work_is_held_back_in_every_region_while_commits_are_overdue_and_no_longer() {
    for gateway in DIRECTORY {
        let mut world = stage_with_slow_disks(150);
        assert!(is_barred(&mut world, gateway, 0), "{gateway:?} was not held back");
        is_barred(&mut world, gateway, 1);
        is_barred(&mut world, gateway, 2);
        assert!(!is_barred(&mut world, gateway, 3), "{gateway:?} is still held back");
    }
}

#[test]
fn disks_that_are_only_sluggish_hold_nothing_back() {
    assert!(!is_barred(&mut stage_with_slow_disks(40), GATEWAY, 0));
}

#[test]
fn nobody_is_held_back_for_a_controller_that_has_lost_its_majority() {
    let mut world = stage();
    let (lost, cell) = (world.replicas(ControllerId(1)), cells(&world, 1).next().unwrap());
    let leader = leader(&world, 1);
    assert!(!is_barred(&mut world, GATEWAY, 0));
    world.request(leader, send(&cell, probe::OPEN, &[], "never commits"));
    for follower in lost.into_iter().filter(|&node| node != leader) {
        world.crash(follower, Death::PowerCut, FOR_GOOD);
    }
    assert!(!is_barred(&mut world, GATEWAY, 1));
}
