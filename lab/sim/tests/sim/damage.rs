//! Damage on several replicas of one controller at once, where each piece is sound somewhere.

use hopwire_check::probe;
use hopwire_consensus::Tuning;
use hopwire_model::{ControllerId, GroupId, HistoryId, NodeId};
use hopwire_node::{Limits, Request};
use hopwire_protocol::{Answer, Counter, Message, Query, Repair, Scan, ToReplica};
use hopwire_sim::world::{Cut, Death, World};
use hopwire_sim::{Plan, StoragePlan, await_drained};

use crate::stage::*;

const GROUP: GroupId = GroupId::Controller(ControllerId(0));

fn checkpointing_stage() -> (World, String) {
    let tuning = Tuning { checkpoint_every: ms(200), ..Tuning::default() };
    let storage = StoragePlan::forgetful();
    let mut world = stage_planned(Plan { tuning, storage, ..Plan::ordinary(1, 3) });
    let [cell, ..] = open_cells(&mut world);
    (world, cell)
}

fn pay(world: &mut World, cell: &String, keys: std::ops::Range<u32>) {
    for key in keys {
        assert!(is_committed(&world.ask(GATEWAY, append(&[cell], &key.to_string()))));
    }
}

fn assert_heals_with(world: &mut World, cell: &str, payments: usize) {
    world.heal();
    world.run_for(ms(5_000));
    await_drained(world);
    assert_eq!(history(world, cell).len(), 1 + payments);
}

fn cut_between(world: &mut World, one: NodeId, other: NodeId) {
    let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
    world.sever(&[one], &[other], cut);
    world.sever(&[other], &[one], cut);
}

fn last_index(world: &World, node: NodeId) -> u64 {
    world.log(node, GROUP).entries.last().unwrap().position.index
}

#[test]
fn a_read_gets_its_answer_though_every_replica_has_rotted_somewhere() {
    let (mut world, cell) = checkpointing_stage();
    pay(&mut world, &cell, 0..6);
    world.run_for(ms(1_000));
    for (segment, node) in (0..).zip(world.replicas(GROUP)) {
        world.rot_history(node, GROUP, segment);
    }
    assert_eq!(history(&mut world, &cell).len(), 7);
    assert!(world.coverage().times(Counter::ReadMetDamage) > 0);
}

#[test]
fn a_leader_with_rotted_history_keeps_its_commits_while_it_fills_an_empty_peer() {
    let (mut world, cell) = checkpointing_stage();
    let [a, b, c] = world.replicas(GROUP);
    world.run_for(ms(1_000));
    cut_between(&mut world, a, c);
    pay(&mut world, &cell, 0..10);
    world.crash(b, Death::Killed, ms(1));
    world.empty_disk(b);
    world.rot_history(a, GROUP, 0);
    world.run_for(ms(5_000));
    assert!(!world.status(b).unwrap().ready, "it was filled with damaged data");
    assert_heals_with(&mut world, &cell, 10);
}

#[test]
fn three_logs_with_different_gaps_fill_each_other_with_no_leader() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    pay(&mut world, &cell, 0..10);
    for (number, node) in (0..).zip(world.replicas(GROUP)) {
        world.crash(node, Death::PowerCut, ms(10));
        let start = last_index(&world, node) - 12 + 3 * number;
        world.lose_entries(node, GROUP, start..start + 3);
    }
    assert_heals_with(&mut world, &cell, 10);
}

/// The first replica alone has the last five payments, the second is empty, and the third lags.
/// Returns where the third's log ends.
fn leave_one_copy(world: &mut World, cell: &String) -> u64 {
    let [a, b, c] = world.replicas(GROUP);
    pay(world, cell, 0..5);
    world.run_for(ms(500));
    cut_between(world, a, c);
    pay(world, cell, 5..10);
    [a, b].into_iter().for_each(|node| world.crash(node, Death::Killed, ms(10)));
    world.empty_disk(b);
    last_index(world, c)
}

#[test]
fn the_only_copy_of_a_commit_survives_a_gap_before_it() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let shared = leave_one_copy(&mut world, &cell);
    world.lose_entries(world.replicas(GROUP)[0], GROUP, shared - 3..shared - 1);
    assert_heals_with(&mut world, &cell, 10);
}

#[test]
fn a_group_that_has_lost_a_commit_stops_and_says_so() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let (shared, damaged) = (leave_one_copy(&mut world, &cell), world.replicas(GROUP)[0]);
    world.lose_entries(damaged, GROUP, shared + 2..shared + 3);
    let kept = world.log(damaged, GROUP);
    world.heal();
    world.run_for(ms(10_000));
    assert!(replica_on(&world, damaged).consensus.gap.unwrap().is_stuck);
    assert!(world.replicas(GROUP).iter().all(|&node| replica_on(&world, node).leader.is_none()));
    assert_eq!(world.log(damaged, GROUP).entries, kept.entries);
}

#[test]
fn a_replica_that_must_start_again_for_damage_does_not_wait_for_a_peer_that_is_down() {
    let (mut world, cell) = checkpointing_stage();
    let [a, b, c] = world.replicas(GROUP);
    world.run_for(ms(1_000));
    world.crash(c, Death::Killed, FOR_GOOD);
    (0..world.sealed(a, GROUP)).for_each(|segment| world.rot_history(a, GROUP, segment));
    pay(&mut world, &cell, 0..3);
    assert_eq!(replica_on(&world, b).consensus.counters.incarnations_fenced, 1);
    assert!(replica_on(&world, a).consensus.ready);
}

#[test]
fn a_replica_that_cannot_repair_what_it_needs_applies_nothing_but_still_makes_a_majority() {
    let (mut world, cell) = checkpointing_stage();
    let [a, b, c] = world.replicas(GROUP);
    world.run_for(ms(1_000));
    world.pause(b, ms(2_000));
    let sealed = world.sealed(b, GROUP);
    pay(&mut world, &cell, 0..1);
    world.run_for(ms(200));
    // The others have gone on from these, and only the one that lags still needs them.
    for node in [a, b, c] {
        (0..sealed).for_each(|segment| world.rot_history(node, GROUP, segment));
    }
    world.run_for(ms(3_000));
    world.crash(c, Death::Killed, FOR_GOOD);
    pay(&mut world, &cell, 1..4);
    assert!(!world.status(b).unwrap().ready);
    assert_eq!(replica_on(&world, a).consensus.counters.incarnations_fenced, 1);
}

#[test]
fn a_read_of_what_every_replica_has_lost_is_told_so() {
    let (mut world, cell) = checkpointing_stage();
    pay(&mut world, &cell, 0..6);
    world.run_for(ms(1_000));
    for node in world.replicas(GROUP) {
        (0..world.sealed(node, GROUP)).for_each(|segment| world.rot_history(node, GROUP, segment));
    }
    let stretch = Scan::Stretch { after: HistoryId::default(), bytes: u32::MAX };
    for wanted in [
        Query::Object(cell.parse().unwrap()),
        Query::Scan(world.placement().range(ControllerId(0)), stretch),
    ] {
        let mut request = get(&cell);
        let Request::Read { query, timeout, .. } = &mut request else { unreachable!() };
        (*query, *timeout) = (wanted, ms(5_000));
        let Answer::Failed(failure) = world.ask(GATEWAY, request) else { panic!("it was read") };
        assert!(failure.to_string().contains("has damage"), "{failure}");
    }
}

#[test]
fn a_table_of_contents_that_is_larger_than_a_message_is_repaired_in_parts() {
    const COPY_BYTES: u32 = 300;
    let tuning = Tuning { checkpoint_every: ms(200), ..Tuning::default() };
    let limits = Limits { copy_bytes: COPY_BYTES, ..Limits::default() };
    let storage =
        StoragePlan { page_bytes: 200, close_index_every: ms(500), ..StoragePlan::forgetful() };
    let mut world = stage_planned(Plan { tuning, limits, storage, ..Plan::ordinary(1, 3) });
    let many = Vec::from_iter(cells(&world, 0).take(200));
    let steps = Vec::from_iter(many[1..].iter().map(|cell| format!("create {cell}")));
    settled(world.ask(GATEWAY, send(&many[0], probe::OPEN, &steps, "open")));
    pay(&mut world, &many[0], 0..10);
    world.run_for(ms(2_000));
    let victim = sibling(&world, leader(&world, 0), 1);
    world.crash(victim, Death::Killed, ms(10));
    assert!(world.rot_indexes(victim, GROUP) > 0);

    let mut parts = 0;
    for _ in 0..500 {
        world.run_for(ms(20));
        for (.., message) in world.messages_in_flight() {
            if let Message::Replica(_, ToReplica::Repair(repair)) = message
                && let Repair::Copy { bytes, .. } | Repair::Part { bytes, .. } = repair
            {
                assert!(bytes.len() <= COPY_BYTES as usize, "{} bytes went at once", bytes.len());
                parts += 1;
            }
        }
        // Some questions and answers are lost.
        if parts == 4 {
            world.drop_in_flight();
            parts += 1;
        }
    }
    assert!(parts > 6 && world.status(victim).unwrap().ready, "after {parts} parts");
    assert_heals_with(&mut world, &many[0], 10);
}
