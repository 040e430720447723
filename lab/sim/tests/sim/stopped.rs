//! One replica has stopped for good, on a node that carries on. So the node's peers doubt nothing.

use hopwire_consensus::Tuning;
use hopwire_model::{ControllerId, GroupId, NodeId};
use hopwire_protocol::Answer;
use hopwire_sim::world::{Death, Sign, World};
use hopwire_sim::{Plan, StoragePlan};

use crate::stage::*;

const GROUP: GroupId = GroupId::Controller(ControllerId(0));

/// The leader of controller 0 will stop at its next vote. Its group is asleep.
fn doom_a_leader() -> (World, NodeId, [String; 3]) {
    let tuning = Tuning { checkpoint_every: ms(200), ..Tuning::default() };
    let storage = StoragePlan::forgetful();
    let mut world = stage_planned(Plan { tuning, storage, ..Plan::ordinary(1, 3) });
    let cells = open_cells(&mut world);
    world.run_for(ms(10_000));
    let doomed = leader(&world, 0);
    assert!(world.replicas(GROUP).iter().all(|&node| replica_on(&world, node).consensus.asleep));
    (0..world.sealed(doomed, GROUP)).for_each(|it| world.rot_history(doomed, GROUP, it));
    world.keep_stopped_replicas_down(doomed, FOR_GOOD);
    (world, doomed, cells)
}

/// Until the others have elected a leader, which only [`GATEWAY`] hears of.
fn stop_a_leader() -> (World, NodeId, [String; 3]) {
    let (mut world, doomed, cells) = doom_a_leader();
    let asked_at = world.now();
    settled(world.ask(GATEWAY, append(&[&cells[0]], "meets it")));
    assert!(world.now() - asked_at < ms(1_500), "it took {:?}", world.now() - asked_at);
    assert!(world.replica(doomed, GROUP).is_none());
    (world, doomed, cells)
}

#[test]
fn its_sleeping_followers_elect_another_leader() {
    let (mut world, _, [cell, ..]) = stop_a_leader();
    settled(world.ask(GATEWAY, append(&[&cell], "follows")));
}

#[test]
fn an_inquiry_that_is_sent_to_it_finds_the_new_leader() {
    let (mut world, _, [first, second, _]) = stop_a_leader();
    world.run_for(ms(1_000));
    world.request(GATEWAY, append(&[&first, &second], "in doubt"));
    run_until_shown(&mut world, Sign::Prepare, 2);
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    world.run_for(ms(500));
    assert_eq!(pending(&world, 1), 1);
    world.run_for(ms(1_500));
    assert_eq!(pending(&world, 1), 0);
}

#[test]
fn a_read_that_is_sent_to_it_does_not_wait_to_be_sent_again() {
    let (mut world, stopped, [cell, ..]) = stop_a_leader();
    world.run_for(ms(1_000));
    let asked_at = world.now();
    assert!(matches!(world.ask(stopped, get(&cell)), Answer::Found { .. }));
    assert!(world.now() - asked_at < ms(300), "it took {:?}", world.now() - asked_at);
}

/// A real replica reads its log some time before it runs, and the damage may be found in between.
#[test]
fn news_that_its_log_is_damaged_waits_for_it_to_start_again() {
    let logs_replaced = |is_told| {
        let (mut world, stopped, _) = stop_a_leader();
        if is_told {
            world.ask_to_rewrite_log(stopped, GROUP);
        }
        world.run_for(ms(100));
        world.keep_stopped_replicas_down(stopped, ms(0));
        world.run_for(ms(3_000));
        assert!(world.replica(stopped, GROUP).is_some());
        world.logs_replaced(stopped)
    };
    assert_eq!(logs_replaced(true), logs_replaced(false) + 1);
}
