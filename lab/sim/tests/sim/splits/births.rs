//! How a child's replicas come to be, through restarts, old disks and moves.

use hopwire_consensus::Tuning;
use hopwire_directory::{DirectoryError, Rejection};
use hopwire_model::{PlacementError, Reason};
use hopwire_sim::Plan;
use hopwire_sim::world::Death;

use super::*;

/// Its logs keep nothing for a replica that lags.
fn stage_forgetful() -> (World, Cells) {
    stage_forgetting_every(ms(100))
}

fn stage_forgetting_every(checkpoint_every: Duration) -> (World, Cells) {
    let tuning = Tuning { retain_bytes: 0, checkpoint_every, ..Tuning::default() };
    let mut world = stage_planned(Plan { tuning, ..Plan::ordinary(1, 3) });
    let cells = open_halves(&mut world);
    (world, cells)
}

fn append_often(world: &mut World, cell: &String, times: u32) {
    (0..times).for_each(|key| _ = settled(world.ask(GATEWAY, append(&[cell], &key.to_string()))));
}

/// To the nodes of controller 2.
fn move_away(world: &World, controller: ControllerId) -> Step {
    let (group, nodes) = (controller.into(), world.replicas(ControllerId(2)));
    let after = world.placement().replicas(controller).epoch;
    Step::Order { group, after, nodes: nodes.into(), leader: nodes[0], reason: Reason::Load }
}

#[test]
fn a_child_is_born_and_commits_with_one_node_dead() {
    for victim in [0, 1] {
        let (mut world, Cells { upper, .. }) = stage_with_halves();
        world.crash(leader_first(&world, 0)[victim], Death::PowerCut, FOR_GOOD);
        split(&mut world);
        settled(world.ask(GATEWAY, append(&[&upper], "child")));
    }
}

#[test]
fn a_split_that_is_replayed_spares_what_the_child_has_done() {
    let (mut world, Cells { upper, .. }) = stage_with_halves();
    split(&mut world);
    settled(world.ask(GATEWAY, append(&[&upper], "child")));
    leader_first(&world, 0)
        .into_iter()
        .for_each(|node| world.crash(node, Death::PowerCut, ms(100)));
    run_until(&mut world, |world| world.coverage().times(Counter::ChildSpared) == 3);
    assert_eq!(history(&mut world, &upper), ["open", "child"]);
}

/// If it did not ask, it and the replica that lags would elect a leader without the child's commit.
#[test]
fn the_child_of_an_old_disk_asks_before_it_votes() {
    let (mut world, Cells { upper, .. }) = stage_with_halves();
    let [leader, old, lagging] = leader_first(&world, 0);
    let backup = world.backup(old);
    split(&mut world);
    world.sever(&[leader], &[lagging], losing_for(&world, FOR_GOOD));
    settled(world.ask(GATEWAY, append(&[&upper], "child")));
    world.crash(old, Death::PowerCut, ms(10));
    world.restore(old, backup);
    run_until(&mut world, |world| world.replica(old, CHILD).is_some());
    world.isolate(&[leader], losing_for(&world, ms(3_000)));
    world.run_for(ms(2_900));
    assert_eq!(world.replica(old, CHILD).unwrap().leader, None);
    world.heal();
    assert_eq!(history(&mut world, &upper), ["open", "child"]);
}

/// A snapshot of the parent has nothing of the child.
#[test]
fn until_the_child_is_confirmed_a_parent_that_lags_is_sent_the_split_and_not_a_snapshot() {
    let (mut world, Cells { lower, .. }) = stage_forgetful();
    let nodes @ [.., lagging] = leader_first(&world, 0);
    // So that the followers have the order before the leader carries it out.
    keep_in_the_dark(&mut world, nodes[0], ms(500));
    order_split(&mut world);
    run_until(&mut world, |world| nodes.iter().all(|&it| map_of(world, it).is_being_born(CHILD)));
    assert!(!has_split(&world), "it was too quick to tell");
    world.sever(&nodes, &DIRECTORY, losing_for(&world, ms(900)));
    world.sever(&nodes[..2], &[lagging], losing_for(&world, ms(700)));
    for key in 0..7 {
        world.request(nodes[0], append(&[&lower], &key.to_string()));
        world.run_for(ms(100));
    }
    run_until(&mut world, |world| world.replica(lagging, CHILD).is_some());
    assert_eq!(world.coverage().times(Counter::SplitApplied), 3);
}

/// A checkpoint would let the logs be trimmed, and they are all that can make the child again.
#[test]
fn until_the_child_is_confirmed_its_parent_takes_no_checkpoint_past_the_split() {
    let (mut world, _) = stage_forgetful();
    let nodes = leader_first(&world, 0);
    order_split(&mut world);
    run_until(&mut world, |world| world.coverage().times(Counter::SplitApplied) > 0);
    world.sever(&nodes, &DIRECTORY, losing_for(&world, ms(2_000)));
    let status = |world: &World, node| world.replica(node, ControllerId(0)).unwrap().consensus;
    let split_by = nodes.map(|node| status(&world, node).applied).into_iter().max().unwrap();
    world.run_for(ms(1_500));
    assert!(!is_confirmed(&world));
    for status in nodes.map(|node| status(&world, node)) {
        assert!(status.applied >= split_by && status.checkpoint < split_by, "{status:?}");
    }
}

#[test]
fn a_node_that_slept_through_two_splits_is_sent_both_children_whole() {
    let (mut world, Cells { lower, upper, .. }) = stage_forgetful();
    let [leader, _, sleeper] = leader_first(&world, 0);
    world.crash(sleeper, Death::PowerCut, FOR_GOOD);
    split(&mut world);
    let again = world.placement().split_step(CHILD, Some(key(&upper)));
    take_step(&mut world, again);
    [&lower, &upper].into_iter().for_each(|cell| append_often(&mut world, cell, 10));
    world.heal();
    world.run_for(ms(5_000));
    await_drained(&mut world);
    assert_eq!(world.coverage().times(Counter::SplitApplied), 4);
    world.crash(leader, Death::PowerCut, FOR_GOOD);
    settled(world.ask(GATEWAY, append(&[&lower, &upper], "last")));
    assert_eq!(history(&mut world, &upper).len(), 12);
}

/// The sleeper starts the child empty, so only the third replica has what the second has lost.
#[test]
fn a_child_recovers_from_one_sound_log_beside_a_gap_and_a_node_that_slept_through_the_split() {
    for damaged in [0, 1] {
        // Often enough for the parent to forget the split, and too seldom to cover the gap.
        let (mut world, Cells { lower, upper, .. }) = stage_forgetting_every(ms(1_500));
        let nodes @ [.., sleeper] = leader_first(&world, 0);
        let (damaged, sound) = (nodes[damaged], nodes[1 - damaged]);
        world.crash(sleeper, Death::PowerCut, FOR_GOOD);
        split(&mut world);
        append_often(&mut world, &lower, 10);
        world.run_for(ms(1_500));
        append_often(&mut world, &upper, 3);
        let voters = world.replica(sound, CHILD).unwrap().consensus.configuration.voters;
        assert_eq!(voters.len(), 3, "the sleeper has been demoted");
        [damaged, sound].into_iter().for_each(|node| world.crash(node, Death::PowerCut, ms(10)));
        let log = world.log(damaged, CHILD.into());
        let last = log.entries.last().unwrap().position.index;
        world.lose_entries(damaged, CHILD.into(), last - 3..last - 1);
        world.heal();
        world.run_for(ms(5_000));
        await_drained(&mut world);
        assert_eq!(world.coverage().times(Counter::SplitApplied), 2, "the sleeper has split");
        let repairs = world.replica(damaged, CHILD).unwrap().consensus.counters;
        assert!(repairs.gaps_narrowed + repairs.gaps_bridged > 0, "the gap was of no account");
        world.crash(sound, Death::PowerCut, FOR_GOOD);
        settled(world.ask(GATEWAY, append(&[&upper], "last")));
        assert_eq!(history(&mut world, &upper).len(), 5);
    }
}

#[test]
fn a_child_that_is_born_short_goes_full_when_the_third_returns() {
    let (mut world, Cells { upper, .. }) = stage_with_halves();
    let [leader, _, absent] = leader_first(&world, 0);
    world.crash(absent, Death::PowerCut, FOR_GOOD);
    let is_full =
        |world: &World, group: ControllerId| world.replica(leader, group).unwrap().consensus.full;
    run_until(&mut world, |world| !is_full(world, PARENT));
    split(&mut world);
    assert!(!is_full(&world, CHILD));
    world.heal();
    await_drained(&mut world);
    run_until(&mut world, |world| is_full(world, CHILD));
    world.crash(leader, Death::PowerCut, FOR_GOOD);
    settled(world.ask(GATEWAY, append(&[&upper], "child")));
}

#[test]
fn a_controller_is_not_moved_while_it_splits_nor_split_while_it_moves() {
    let is_busy = |answer| {
        let Answer::Directory(Err(DirectoryError::Rejected(why))) = answer else { return false };
        matches!(why, Rejection::Placement(PlacementError::Busy(_)))
    };
    for moves_first in [false, true] {
        let mut world = stage();
        cut_off(&mut world, 0);
        let mut steps = [world.placement().split_step(PARENT, None), move_away(&world, PARENT)];
        steps.rotate_left(moves_first.into());
        let [first, second] = steps;
        take_step(&mut world, first);
        assert!(is_busy(world.ask(GATEWAY, place(second))));
        world.heal();
        await_drained(&mut world);
    }
}

#[test]
fn either_half_keeps_the_files_that_they_shared_when_the_other_moves_away() {
    for leaving in [PARENT, CHILD] {
        let (mut world, Cells { lower, upper, .. }) = stage_forgetful();
        settled(world.ask(GATEWAY, append(&[&lower, &upper], "shared")));
        split(&mut world);
        let (nodes, step) = (leader_first(&world, 0), move_away(&world, leaving));
        take_step(&mut world, step);
        await_drained(&mut world);
        nodes.into_iter().for_each(|node| world.crash(node, Death::PowerCut, ms(100)));
        world.run_for(ms(2_000));
        for cell in [&lower, &upper] {
            assert_eq!(history(&mut world, cell), ["open", "shared"]);
        }
        assert_eq!(world.coverage().times(Counter::ReadMetDamage), 0);
    }
}

#[test]
fn a_child_that_moves_to_its_parents_new_nodes_does_not_wait_to_be_born_there() {
    let mut plan = Plan::ordinary(1, 3);
    plan.timing.await_parent_for = FOR_GOOD;
    let mut world = stage_planned(plan);
    let Cells { upper, .. } = open_halves(&mut world);
    split(&mut world);
    for controller in [PARENT, CHILD] {
        let step = move_away(&world, controller);
        take_step(&mut world, step);
        await_drained(&mut world);
    }
    let map = world.placement();
    assert_eq!(map.replicas(CHILD).serving, map.replicas(PARENT).serving);
    assert_eq!(history(&mut world, &upper), ["open"]);
}
