//! Damage on several replicas of one controller at once, where each piece is sound somewhere.

use hopwire_consensus::Tuning;
use hopwire_controller::{Answer, Counter, Query, Request, Scan};
use hopwire_model::{ControllerId, HistoryId, NodeId};
use hopwire_sim::await_drained;
use hopwire_sim::world::{Cut, Death, World};

use crate::stage::*;

const GROUP: ControllerId = ControllerId(0);

fn checkpointing_stage() -> (World, String) {
    let mut world = stage_tuned(Tuning { checkpoint_every: ms(200), ..Tuning::default() });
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
    world.cut(&[one], &[other], cut);
    world.cut(&[other], &[one], cut);
}

fn last_index(world: &World, node: NodeId) -> u64 {
    world.log(node).entries.last().unwrap().position.index
}

#[test]
fn a_read_gets_its_answer_though_every_replica_has_rotted_somewhere() {
    let (mut world, cell) = checkpointing_stage();
    pay(&mut world, &cell, 0..6);
    world.run_for(ms(1_000));
    for (number, node) in GROUP.replicas().into_iter().enumerate() {
        (0..2).for_each(|item| world.rot_history(node, 2 * number + item, false));
    }
    assert_eq!(history(&mut world, &cell).len(), 7);
    assert!(world.coverage().times(Counter::ReadMetDamage) > 0);
}

#[test]
fn a_leader_with_rotted_history_keeps_its_commits_while_it_fills_an_empty_peer() {
    let (mut world, cell) = checkpointing_stage();
    let [a, b, c] = GROUP.replicas();
    world.run_for(ms(1_000));
    cut_between(&mut world, a, c);
    pay(&mut world, &cell, 0..10);
    world.crash(b, Death::Killed, ms(1));
    world.empty_disk(b);
    world.rot_history(a, 0, false);
    world.run_for(ms(5_000));
    assert!(!world.status(b).unwrap().ready, "it was filled with damaged data");
    assert_heals_with(&mut world, &cell, 10);
}

#[test]
fn three_logs_with_different_gaps_fill_each_other_with_no_leader() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    pay(&mut world, &cell, 0..10);
    for (number, node) in (0..).zip(GROUP.replicas()) {
        world.crash(node, Death::PowerCut, ms(10));
        let start = last_index(&world, node) - 12 + 3 * number;
        world.lose_entries(node, start..start + 3);
    }
    assert_heals_with(&mut world, &cell, 10);
}

/// The first replica alone has the last five payments, the second is empty, and the third lags.
/// Returns where the third's log ends.
fn leave_one_copy(world: &mut World, cell: &String) -> u64 {
    let [a, b, c] = GROUP.replicas();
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
    world.lose_entries(GROUP.replicas()[0], shared - 3..shared - 1);
    assert_heals_with(&mut world, &cell, 10);
}

#[test]
fn a_group_that_has_lost_a_commit_stops_and_says_so() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let (shared, damaged) = (leave_one_copy(&mut world, &cell), GROUP.replicas()[0]);
    world.lose_entries(damaged, shared + 2..shared + 3);
    let kept = world.log(damaged).clone();
    world.heal();
    world.run_for(ms(10_000));
    assert!(world.status(damaged).unwrap().consensus.gap.unwrap().is_stuck);
    assert!(GROUP.replicas().iter().all(|&node| world.status(node).unwrap().leader.is_none()));
    assert_eq!(world.log(damaged).entries, kept.entries);
}

#[test]
fn a_replica_that_must_start_again_for_damage_does_not_wait_for_a_peer_that_is_down() {
    let (mut world, cell) = checkpointing_stage();
    let [a, _, c] = GROUP.replicas();
    world.run_for(ms(1_000));
    world.crash(c, Death::Killed, FOR_GOOD);
    (0..world.archived(a)).for_each(|place| world.rot_history(a, place, false));
    pay(&mut world, &cell, 0..3);
    assert_eq!(world.status(a).unwrap().consensus.counters.disks_trusted, 1);
}

#[test]
fn a_replica_that_cannot_repair_what_it_needs_applies_nothing_but_still_makes_a_majority() {
    let (mut world, cell) = checkpointing_stage();
    let [a, b, c] = GROUP.replicas();
    world.run_for(ms(1_000));
    world.pause(b, ms(1_000));
    let archived = world.archived(b);
    pay(&mut world, &cell, 0..1);
    world.run_for(ms(200));
    // The others have gone on from these, and only the one that lags still needs them.
    for node in [a, b, c] {
        (0..archived).for_each(|place| world.rot_history(node, place, false));
    }
    world.run_for(ms(3_000));
    world.crash(c, Death::Killed, FOR_GOOD);
    pay(&mut world, &cell, 1..4);
    assert!(!world.status(b).unwrap().ready);
    assert_eq!(world.status(a).unwrap().consensus.counters.lives_fenced, 1);
}

#[test]
fn a_read_of_what_every_replica_has_lost_is_told_so() {
    let (mut world, cell) = checkpointing_stage();
    pay(&mut world, &cell, 0..6);
    world.run_for(ms(1_000));
    for node in GROUP.replicas() {
        (0..world.archived(node)).for_each(|place| world.rot_history(node, place, false));
    }
    let stretch = Scan::Stretch { after: HistoryId::default(), bytes: Scan::BYTES };
    for wanted in [Query::Object(cell.parse().unwrap()), Query::Scan(GROUP, stretch)] {
        let mut request = get(&cell);
        let Request::Read { query, timeout, .. } = &mut request else { unreachable!() };
        (*query, *timeout) = (wanted, ms(5_000));
        let Answer::Failed(failure) = world.ask(GATEWAY, request) else { panic!("it was read") };
        assert!(failure.to_string().contains("has damage"), "{failure}");
    }
}
