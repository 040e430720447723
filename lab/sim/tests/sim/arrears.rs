//! A controller whose threads and links are idle, but whose commits are slow.

use hopwire_check::probe;
use hopwire_consensus::Tuning;
use hopwire_model::{ControllerId, NodeId};
use hopwire_node::{Priority, Request};
use hopwire_protocol::{Answer, Counter, Failure};
use hopwire_sim::Plan;
use hopwire_sim::world::{Death, Notice, World};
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

/// How many sends to controller 0, and to the last, are refused while the first `slow` ones lag.
fn refused(slow: u16) -> [usize; 2] {
    let (mut world, random) = (stage(), &mut ChaCha8Rng::seed_from_u64(0));
    for replica in (0..slow).flat_map(|it| world.replicas(ControllerId(it))).collect::<Vec<_>>() {
        world.slow_disk(replica, ms(200), ms(3_000));
    }
    let [first, second, last] = [0, 1, 2].map(|it| Vec::from_iter(cells(&world, it).take(1_000)));
    let mut refused = [0; 2];
    for ((first, second), last) in first.iter().zip(&second).zip(&last) {
        for cell in [first, second, last] {
            let mut request = send(cell, probe::OPEN, &[], "open");
            let Request::Send { priority, .. } = &mut request else { unreachable!() };
            *priority = Priority::behind(world.unanswered(GATEWAY), random);
            world.request(GATEWAY, request);
        }
        for notice in world.run_for(ms(2)) {
            if let Notice::Answered(_, Answer::Failed(Failure::Overloaded(Some(at)))) = notice {
                refused[0] += usize::from(at == ControllerId(0));
                refused[1] += usize::from(at == ControllerId(2));
            }
        }
    }
    refused
}

#[test]
fn one_full_controller_does_not_bar_work_for_the_others_but_many_do() {
    let (one, two) = (refused(1), refused(2));
    assert!(one[0] > 0 && one[1] == 0 && two[1] > 0, "{one:?} {two:?}");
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

/// Whether anything settles in every two seconds, of a thousand sends a second, while one follower is
/// being filled and the other's syncs take about so long.
fn goes_on_beside_syncs_of(extra_ms: u64) -> bool {
    let tuning = Tuning { retain_bytes: 0, checkpoint_every: ms(200), ..Tuning::default() };
    let mut world = stage_planned(Plan { tuning, chunk_bytes: 100, ..Plan::ordinary(1, 3) });
    is_barred(&mut world, GATEWAY, 0);
    let leader = leader(&world, 0);
    let [empty, slow] = [1, 2].map(|step| sibling(&world, leader, step));
    world.crash(empty, Death::Killed, ms(1_000));
    world.empty_disk(empty);
    world.run_for(ms(2_000));
    world.slow_disk(slow, ms(extra_ms), FOR_GOOD);
    let (mut cells, random) = (cells(&world, 0).skip(2000), &mut ChaCha8Rng::seed_from_u64(0));
    let is_commit = |it: &Notice| matches!(it, Notice::Answered(_, it) if is_committed(it));
    let goes_on = (0..5).all(|_| {
        let mut has_settled = false;
        for cell in cells.by_ref().take(2000) {
            let mut request = send(&cell, probe::OPEN, &[], "open");
            let Request::Send { priority, .. } = &mut request else { unreachable!() };
            *priority = Priority::behind(world.unanswered(GATEWAY), random);
            world.request(GATEWAY, request);
            has_settled |= world.run_for(ms(1)).iter().any(is_commit);
        }
        has_settled
    });
    assert_eq!(world.coverage().times(Counter::Restored), 0, "it was filled too soon to tell");
    goes_on
}

#[test]
fn a_controller_goes_on_under_load_with_an_empty_follower_beside_a_slow_one() {
    for extra_ms in [40, 150, 300] {
        assert!(goes_on_beside_syncs_of(extra_ms), "it stalls beside syncs of {extra_ms} ms");
    }
}

#[test]
fn a_controller_goes_on_with_an_empty_follower_beside_one_whose_syncs_outlast_a_vote() {
    assert!(goes_on_beside_syncs_of(700), "nothing settles");
}

/// Open: see journal/bugs/only-follower-is-very-slow.md.
#[test]
#[should_panic(expected = "few that need two settle")]
fn so_do_its_transactions_with_another_controller() {
    let mut world = stage();
    let ([cell, other, _], leader) = (open_cells(&mut world), leader(&world, 0));
    let [dead, slow] = [1, 2].map(|step| sibling(&world, leader, step));
    world.crash(dead, Death::Killed, FOR_GOOD);
    world.slow_disk(slow, ms(1_000), FOR_GOOD);
    let settles =
        |key: &u32| is_committed(&world.ask(GATEWAY, append(&[&cell, &other], &key.to_string())));
    assert!((0..10).filter(settles).count() > 5, "few that need two settle");
}

/// Every commit then waits for the directory's log, which here takes 16 entries in a round trip.
#[test]
fn landmarks_do_not_pile_up_in_a_narrow_log_while_a_region_is_lost() {
    let tuning = Tuning { append_bytes: 1, ..Tuning::default() };
    let mut world = stage_planned(Plan { tuning, ..Plan::ordinary(1, 6) });
    for node in region(&world, 1) {
        world.crash(node, Death::Killed, FOR_GOOD);
    }
    world.run_for(ms(4_000));
    let mut fresh = Vec::from_iter((0..6).map(|controller| cells(&world, controller)));
    let mut notices = Vec::new();
    for number in 0..3_000 {
        let cell = fresh[number % 6].next().unwrap();
        world.request(OTHER_GATEWAY, send(&cell, probe::OPEN, &[], "open"));
        notices.extend(world.run_for(ms(4)));
    }
    notices.extend(world.run_for(ms(1_000)));
    let has_committed = |it: &&Notice| matches!(it, Notice::Answered(_, it) if is_committed(it));
    assert_eq!(notices.iter().filter(has_committed).count(), 3_000);
}
