//! An attempt keeps its one outcome through an accepted loss, if the disks that are left can show it.

use hopwire_controller::Counter;
use hopwire_model::{ControllerId, NodeId};
use hopwire_sim::world::{Cut, Death, Notice, Sign, World};
use hopwire_sim::{Disk, await_service};

use crate::stage::*;

fn replicas(controller: u16) -> [NodeId; 3] {
    ControllerId(controller).replicas()
}

fn stop(world: &mut World, nodes: [NodeId; 3]) {
    nodes.into_iter().for_each(|node| world.crash(node, Death::PowerCut, FOR_GOOD));
}

fn start(world: &mut World, nodes: [NodeId; 3]) {
    nodes.into_iter().for_each(|node| world.start_now(node));
}

fn back_up(world: &World, nodes: [NodeId; 3]) -> [Disk; 3] {
    nodes.map(|node| world.copy_disk(node))
}

/// They are left down.
fn restore(world: &mut World, nodes: [NodeId; 3], disks: [Disk; 3]) {
    stop(world, nodes);
    for (node, disk) in nodes.into_iter().zip(disks) {
        world.put_disk(node, disk);
        world.accept_loss(node);
    }
}

/// The Yes of controller 0 is sealed. Controller 1 has died before it could seal its own.
fn half_sealed() -> (World, [String; 2]) {
    let mut world = stage();
    let [sealed, unsealed, _] = open_cells(&mut world);
    world.request(GATEWAY, append(&[&sealed, &unsealed], "doubted"));
    run_until_shown(&mut world, Sign::Seal, 1);
    stop(&mut world, replicas(1));
    world.run_for(ms(200));
    (world, [sealed, unsealed])
}

#[track_caller]
fn assert_ends_with(world: &mut World, cells: &[String; 2], keys: &[&str]) {
    world.heal();
    world.run_for(ms(15_000));
    await_service(world, |_, _| {});
    assert_eq!([0, 1].map(|controller| pending(world, controller)), [0; 2]);
    assert_eq!(cells.each_ref().map(|cell| history(world, cell)), [keys; 2]);
}

#[test]
fn a_directory_that_has_lost_a_decision_does_not_make_another() {
    // Whether it can tell the time by then.
    for is_recalled in [false, true] {
        let old = back_up(&stage(), NodeId::DIRECTORY);
        let (mut world, cells) = half_sealed();
        let notices = world.run_for(ms(5_000));
        assert!(matches!(&notices[..], [Notice::Answered(_, a)] if is_committed(a)), "{notices:?}");
        restore(&mut world, NodeId::DIRECTORY, old);
        if is_recalled {
            let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
            world.cut(&replicas(0), &replicas(1), cut);
        } else {
            stop(&mut world, replicas(0));
        }
        start(&mut world, NodeId::DIRECTORY);
        start(&mut world, replicas(1));
        world.run_for(ms(20_000));
        assert_ends_with(&mut world, &cells, &["open", "doubted"]);
    }
}

#[test]
fn a_seal_beside_a_doubt_commits_once_the_directory_decides_neither() {
    let old = back_up(&stage(), NodeId::DIRECTORY);
    let (mut world, cells) = half_sealed();
    restore(&mut world, NodeId::DIRECTORY, old);
    world.run_for(ms(1_000));
    assert_ends_with(&mut world, &cells, &["open", "doubted"]);
    assert_eq!(world.coverage().times(Counter::ArbitratedCommit), 0);

    world.request(GATEWAY, append(&cells.each_ref(), "later"));
    run_until_shown(&mut world, Sign::Seal, 1);
    stop(&mut world, replicas(1));
    world.run_for(ms(5_000));
    assert_eq!(pending(&world, 0), 0, "the directory decides later attempts");
}

/// Stops the world as a client is told of a commit, of which the disks have only the seals.
fn just_acknowledged() -> (World, [String; 2]) {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    settled(world.ask(GATEWAY, append(&[&one, &other], "acknowledged")));
    (world, [one, other])
}

#[test]
fn a_restored_seal_commits_though_the_other_participant_has_forgotten_it() {
    let (mut world, cells) = just_acknowledged();
    let backup = back_up(&world, replicas(0));
    world.run_for(ms(30_000));
    restore(&mut world, replicas(0), backup);
    assert_ends_with(&mut world, &cells, &["open", "acknowledged"]);
}

#[test]
fn it_does_so_too_if_the_other_is_restored_from_a_little_later() {
    let (mut world, cells) = just_acknowledged();
    let earlier = back_up(&world, replicas(0));
    world.run_for(ms(500));
    let later = back_up(&world, replicas(1));
    world.run_for(ms(30_000));
    restore(&mut world, replicas(0), earlier);
    restore(&mut world, replicas(1), later);
    start(&mut world, replicas(1));
    world.run_for(ms(20_000));
    assert_ends_with(&mut world, &cells, &["open", "acknowledged"]);
}

#[test]
fn a_restored_seal_aborts_if_the_other_participant_has_lost_its_vote() {
    let earlier = {
        let mut world = stage();
        open_cells(&mut world);
        back_up(&world, replicas(1))
    };
    let (mut world, cells) = just_acknowledged();
    let later = back_up(&world, replicas(0));
    world.run_for(ms(30_000));
    restore(&mut world, replicas(0), later);
    restore(&mut world, replicas(1), earlier);
    start(&mut world, replicas(1));
    world.run_for(ms(20_000));
    assert_ends_with(&mut world, &cells, &["open"]);
}

/// The directory has forgotten that too, and would uphold the seal.
#[test]
fn a_restored_seal_aborts_if_a_doubt_had_aborted_it() {
    for is_other_away in [false, true] {
        let (mut world, cells) = half_sealed();
        stop(&mut world, replicas(0));
        world.crash(GATEWAY, Death::PowerCut, ms(1_000));
        let backup = back_up(&world, replicas(0));
        start(&mut world, replicas(1));
        world.run_for(ms(10_000));
        assert_ends_with(&mut world, &cells, &["open"]);
        world.run_for(ms(30_000));
        restore(&mut world, replicas(0), backup);
        if is_other_away {
            stop(&mut world, replicas(1));
        }
        start(&mut world, replicas(0));
        world.run_for(ms(10_000));
        assert_ends_with(&mut world, &cells, &["open"]);
    }
}
