//! Three nodes hold everything, so a fault of one strikes a replica of every group.

use hopwire_check::probe;
use hopwire_consensus::Tuning;
use hopwire_model::{ControllerId, GroupId, Layout, NodeId};
use hopwire_protocol::{Answer, Counter};
use hopwire_sim::world::{Death, Notice, Sign, World};
use hopwire_sim::{Cluster, Plan, StoragePlan, await_drained, await_service};

use crate::stage::*;

pub fn packed(controllers: u16) -> World {
    stage_planned(packed_plan(controllers))
}

pub fn packed_plan(controllers: u16) -> Plan {
    let cluster = Cluster::packed(controllers, Layout::Spread);
    let tuning = Tuning { checkpoint_every: ms(200), ..Tuning::default() };
    Plan { cluster, tuning, gateways: 2, ..Plan::ordinary(1, controllers) }
}

fn commits(notices: &[Notice]) -> usize {
    notices.iter().filter(|it| matches!(it, Notice::Answered(_, a) if is_committed(a))).count()
}

#[test]
fn a_program_never_leaves_a_node_that_has_all_it_reads() {
    let mut world = packed(3);
    let cells = open_cells(&mut world);
    let asked_at = world.now();
    let answer = world.ask(GATEWAY, append(&cells.each_ref(), "append"));
    // One round trip for the votes, and none for the program.
    let took = world.now() - asked_at;
    assert!(took < DATING + ms(70) + SEALING + 2 * BACKING, "it took {took:?}");
    let Answer::Settled { route, .. } = answer else { panic!("{answer:?}") };
    assert_eq!(route, [0, 1, 2].map(|controller| (GATEWAY, ControllerId(controller))));
    assert_eq!(world.coverage().times(Counter::Hopped), 0);
}

/// Their receipts are still aging, which must not keep a thousand groups writing.
#[test]
fn controllers_that_were_used_and_are_idle_sleep_and_log_nothing() {
    let mut world = packed(3);
    open_cells(&mut world);
    world.run_for(ms(30_000));
    let states = |world: &World| {
        let status = |controller| world.replica(GATEWAY, ControllerId(controller)).unwrap();
        [0, 1, 2].map(status).map(|it| (it.consensus.asleep, it.consensus.last))
    };
    let before = states(&world);
    world.run_for(ms(120_000));
    assert!(before.iter().all(|(is_asleep, _)| *is_asleep));
    assert_eq!(states(&world), before);
}

/// The groups are asleep, so only the node's own watch on its peers can wake them.
#[test]
fn all_the_leaders_of_a_dead_node_are_replaced_at_once() {
    for (death, within_ms) in [(Death::Killed, 700), (Death::PowerCut, 1_500)] {
        let mut world = packed(30);
        world.run_for(ms(5_000));
        world.crash(NodeId(0), death, FOR_GOOD);
        for controller in 0..30 {
            let cell = cells(&world, controller).next().unwrap();
            world.request(GATEWAY, send(&cell, probe::OPEN, &[], "open"));
        }
        assert_eq!(commits(&world.run_for(ms(within_ms))), 30, "{death:?}");
        let led = (0..30).filter(|&controller| leader(&world, controller) == GATEWAY);
        assert_eq!(led.count(), 15, "the survivors share them equally");
    }
}

/// It is the gateway, a participant's leader, and a follower of the other.
#[test]
fn a_node_that_dies_at_any_step_of_its_commits_leaves_each_whole_or_absent() {
    for sign in [Sign::Prepare, Sign::Write, Sign::Report, Sign::Outcome, Sign::Acknowledgement] {
        let mut world = packed(3);
        let pairs = Vec::from_iter(cells(&world, 0).zip(cells(&world, 1)).take(20));
        let create = |(one, other): &(String, String)| {
            send(one, probe::OPEN, &[format!("create {other}")], "pair")
        };
        pairs.iter().for_each(|pair| _ = world.request(GATEWAY, create(pair)));
        run_until_shown(&mut world, sign, if sign == Sign::Write { 2 } else { 15 });
        world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
        world.run_for(ms(3_000));
        for pair @ (one, other) in &pairs {
            assert_eq!(history(&mut world, one), history(&mut world, other), "{sign:?}");
            settled(world.ask(OTHER_GATEWAY, create(pair)));
            assert_eq!(history(&mut world, other), ["pair"], "{sign:?}");
        }
    }
}

#[test]
fn damage_starts_one_replica_again_and_the_rest_of_its_node_notices_nothing() {
    let mut world = stage_planned(Plan { storage: StoragePlan::forgetful(), ..packed_plan(3) });
    let [damaged, sound, _] = open_cells(&mut world);
    let (node, group) = (leader(&world, 1), GroupId::Controller(ControllerId(0)));
    let term = |world: &World| world.replica(node, ControllerId(1)).unwrap().consensus.term;
    let term_before = term(&world);
    (0..world.sealed(node, group)).for_each(|segment| world.rot_history(node, group, segment));
    let mut notices = Vec::new();
    world.request(OTHER_GATEWAY, append(&[&damaged], "meets it"));
    for key in 0..10 {
        world.request(node, append(&[&sound], &key.to_string()));
        notices.extend(world.run_for(ms(150)));
    }
    assert_eq!((commits(&notices), term(&world)), (11, term_before));
    assert_eq!(
        world.replica(leader(&world, 0), group).unwrap().consensus.counters.incarnations_fenced,
        1
    );
    await_drained(&mut world);
}

#[test]
fn each_node_in_turn_may_lose_its_whole_disk() {
    let mut world = packed(3);
    let cells = open_cells(&mut world);
    for node in DIRECTORY {
        settled(world.ask(node, append(&cells.each_ref(), &node.0.to_string())));
        world.crash(node, Death::PowerCut, ms(10));
        world.empty_disk(node);
        await_service(&mut world, |_, _| {});
    }
    await_drained(&mut world);
    assert_eq!(cells.map(|cell| history(&mut world, &cell)), [["open", "0", "1", "2"]; 3]);
}
