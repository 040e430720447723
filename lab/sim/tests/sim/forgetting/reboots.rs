//! Machines reboot with disks that have lost nothing. Only too many at once need the operator.

use hopwire_consensus::Tuning;
use hopwire_model::{GroupId, Layout, NodeId, Time};
use hopwire_sim::world::{Death, World};
use hopwire_sim::{Cluster, Plan};

use super::{GROUP, assert_waits_for_its_operator, stop_all};
use crate::stage::*;

fn stage_of(nodes: u16) -> (World, String) {
    stage_tuned_of(nodes, Tuning::default())
}

fn stage_tuned_of(nodes: u16, tuning: Tuning) -> (World, String) {
    let cluster = Cluster { nodes, regions: 3, controllers: 3, layout: Layout::Spread };
    let plan = Plan { cluster, tuning, has_small_directory: false, ..Plan::ordinary(1, 3) };
    let mut world = stage_planned(plan);
    let [cell, ..] = open_cells(&mut world);
    world.send_operator_away();
    (world, cell)
}

fn reboot(world: &mut World, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| world.crash(node, Death::PowerCut, ms(200)));
    world.run_for(ms(300));
}

#[track_caller]
fn assert_serves(world: &mut World, cell: &String, key: &str) {
    world.run_for(ms(20_000));
    assert!(is_committed(&world.ask(GATEWAY, append(&[cell], key))));
}

fn await_ready(world: &mut World, node: NodeId) {
    let is_ready = |_| {
        world.run_for(ms(10));
        world.status(node).is_some_and(|it| it.ready)
    };
    assert!((0..3_000).any(is_ready), "{node:?} is never ready");
}

#[test]
fn a_rolling_reboot_a_restart_of_every_process_and_a_lost_region_need_no_operator() {
    for nodes in [3, 4, 5, 9] {
        let (mut world, cell) = stage_of(nodes);
        let map = world.placement();
        for node in map.nodes() {
            reboot(&mut world, &[node]);
            await_ready(&mut world, node);
        }
        map.nodes().for_each(|node| world.crash(node, Death::Killed, ms(200)));
        map.nodes().for_each(|node| await_ready(&mut world, node));
        for region in map.regions() {
            reboot(&mut world, &Vec::from_iter(map.nodes_in(region)));
            map.nodes_in(region).for_each(|node| await_ready(&mut world, node));
        }
        assert_serves(&mut world, &cell, "after");
        assert!(!world.has_needed_an_operator(), "on {nodes} nodes");
    }
}

#[test]
fn one_of_the_last_two_voters_may_reboot_beside_a_third_that_is_long_dead() {
    let (mut world, cell) = stage_of(3);
    stop(&mut world, [DIRECTORY[2]]);
    world.run_for(ms(10_000));
    reboot(&mut world, &DIRECTORY[..1]);
    assert_serves(&mut world, &cell, "after");
}

#[test]
fn a_quorum_of_rebooted_voters_closes_the_cluster_until_the_operator_confirms_it() {
    for (nodes, rebooted) in [(3, 2), (3, 3), (4, 3), (5, 3), (9, 5)] {
        let (mut world, cell) = stage_of(nodes);
        let voters = world.members(GroupId::Directory);
        reboot(&mut world, &voters[..rebooted]);
        assert_waits_for_its_operator(&mut world, GroupId::Directory);
        world.confirm_history(voters[0]);
        assert_serves(&mut world, &cell, "after");
    }
}

#[test]
fn so_does_a_rebooted_voter_beside_one_that_is_declared_gone() {
    let (mut world, _) = stage_of(3);
    let [rebooted, restarted, gone] = DIRECTORY;
    stop(&mut world, [rebooted, gone]);
    world.crash(restarted, Death::Killed, ms(100));
    world.run_for(ms(500));
    world.start_without(rebooted, &[gone]);
    assert_waits_for_its_operator(&mut world, GroupId::Directory);
}

#[test]
fn no_restart_of_the_processes_at_any_moment_erases_the_doubt() {
    for after_ms in (0..2_500).step_by(100) {
        let (mut world, _) = stage_of(3);
        stop_all(&mut world);
        DIRECTORY.into_iter().for_each(|node| world.start_now(node));
        world.run_for(ms(after_ms));
        DIRECTORY.into_iter().for_each(|node| world.crash(node, Death::Killed, ms(10)));
        assert_waits_for_its_operator(&mut world, GroupId::Directory);
    }
}

#[test]
fn snapshots_that_end_before_the_cluster_last_served_are_refused() {
    assert_snapshots_are_refused(stage_of(3));
}

#[test]
fn so_are_snapshots_from_while_a_leap_was_due() {
    assert_snapshots_are_refused(stage_before_a_leap());
}

fn assert_snapshots_are_refused((mut world, cell): (World, String)) {
    let snapshots = DIRECTORY.map(|node| (node, world.backup(node)));
    world.run_for(ms(2_500));
    assert!(is_committed(&world.ask(GATEWAY, append(&[&cell], "lost"))));
    stop_all(&mut world);
    world.placement().groups().for_each(|group| world.let_diverge(group));
    for (node, snapshot) in snapshots {
        world.restore(node, snapshot);
        world.start_now(node);
    }
    assert_waits_for_its_operator(&mut world, GroupId::Directory);
    world.confirm_history(GATEWAY);
    assert_waits_for_its_operator(&mut world, GroupId::Directory);
    assert!(world.catalog(GATEWAY).unwrap().unconfirmed().unwrap().mismatch().is_some());
}

#[test]
fn evidence_that_is_left_over_confirms_no_snapshots_from_before_its_closure_or_from_within_it() {
    for (nodes, is_taken_within) in [(3, false), (3, true), (5, true)] {
        let (mut world, cell) = stage_of(nodes);
        let all = Vec::from_iter(world.placement().nodes());
        let take = |world: &mut World| Vec::from_iter(all.iter().map(|&it| (it, world.backup(it))));
        let before = take(&mut world);
        reboot(&mut world, &all);
        assert_waits_for_its_operator(&mut world, GroupId::Directory);
        let name = world.catalog(GATEWAY).unwrap().unconfirmed().unwrap().name;
        let snapshots = if is_taken_within { take(&mut world) } else { before };
        world.give_flags(GATEWAY, name, Time(0));
        assert_serves(&mut world, &cell, "lost");

        stop_all(&mut world);
        // A message that is still under way would show a later landmark, and stop the directory.
        world.run_for(ms(1_000));
        // The stores' checker knows one history, and these snapshots have checkpoints of another.
        world.allow_lies();
        for (node, snapshot) in snapshots {
            world.restore(node, snapshot);
            world.start_now(node);
        }
        world.run_for(ms(1));
        for &node in &all {
            assert!(world.status(node).is_some(), "{node:?} would miss its flags");
            world.give_flags(node, name, Time(0));
        }
        assert_waits_for_its_operator(&mut world, GroupId::Directory);
    }
}

/// A container that is made again, to give it the flags, is such a reboot.
#[test]
fn a_closure_keeps_its_name_through_a_rolling_reboot() {
    let (mut world, _) = stage_of(3);
    reboot(&mut world, &DIRECTORY);
    assert_waits_for_its_operator(&mut world, GroupId::Directory);
    let name = |world: &World| world.catalog(GATEWAY).unwrap().unconfirmed().unwrap().name;
    let first = name(&world);
    for node in DIRECTORY {
        reboot(&mut world, &[node]);
        await_ready(&mut world, node);
    }
    assert_eq!(name(&world), first);
}

/// With the third machine dead, the two seats that are behind give way and let their leases run out.
#[test]
fn sound_disks_are_confirmed_though_witnesses_were_giving_way_when_the_power_failed() {
    let (mut world, cell) = stage_of(3);
    let [slow, _, dead] = DIRECTORY;
    stop(&mut world, [dead]);
    world.run_for(ms(5_000));
    world.set_drift(slow, -50_000);
    world.run_for(ms(200));
    world.set_drift(slow, 0);
    world.run_for(ms(3_500));
    assert!(is_committed(&world.ask(GATEWAY, append(&[&cell], "last"))));
    assert_is_confirmed_after_a_power_cut(&mut world, &cell);
}

/// Each witness is 3 s past its last reservation at once, and the next one reaches no disk.
#[test]
fn so_they_are_though_every_clock_had_just_jumped() {
    let (mut world, cell) = stage_of(3);
    for node in DIRECTORY {
        world.stall_disk(node, ms(700));
        world.advance_clock(node, ms(3_000));
    }
    world.request(GATEWAY, get(&cell));
    world.run_for(ms(600));
    assert_is_confirmed_after_a_power_cut(&mut world, &cell);
}

/// Dates go on in spells or not at all, and the power fails at every phase of those.
#[test]
fn so_they_are_though_the_directorys_log_was_slow() {
    for after_ms in (3_000..6_000).step_by(300) {
        let (mut world, cell) = stage_of(3);
        DIRECTORY.into_iter().for_each(|node| world.slow_disk(node, ms(600), ms(after_ms)));
        world.run_for(ms(after_ms));
        assert_is_confirmed_after_a_power_cut(&mut world, &cell);
    }
}

/// The leap is decided after 15 s, and made when the witnesses' leases have run out.
fn stage_before_a_leap() -> (World, String) {
    // Once a history may diverge, the world cannot check a checkpoint from before.
    let tuning = Tuning { checkpoint_every: FOR_GOOD, ..Tuning::default() };
    let (mut world, cell) = stage_tuned_of(3, tuning);
    DIRECTORY.into_iter().for_each(|node| world.set_wall_error(node, 20_000_000_000));
    world.run_for(ms(16_500));
    (world, cell)
}

#[test]
fn so_they_are_at_any_moment_of_a_leap() {
    for after_ms in (0..7_000).step_by(500) {
        let (mut world, cell) = stage_before_a_leap();
        world.run_for(ms(after_ms));
        assert!(is_committed(&world.ask(GATEWAY, append(&[&cell], "last"))));
        assert_is_confirmed_after_a_power_cut(&mut world, &cell);
    }
}

#[track_caller]
fn assert_is_confirmed_after_a_power_cut(world: &mut World, cell: &String) {
    stop_all(world);
    DIRECTORY.into_iter().for_each(|node| world.start_now(node));
    assert_waits_for_its_operator(world, GroupId::Directory);
    world.confirm_history(GATEWAY);
    assert_serves(world, cell, "after");
}

#[test]
fn all_three_machines_of_a_controller_close_it_too_and_two_do_not() {
    let mut world = stage();
    let ([cell, ..], replicas) = (open_cells(&mut world), world.replicas(GROUP));
    world.send_operator_away();
    reboot(&mut world, &replicas[..2]);
    assert_serves(&mut world, &cell, "two");
    reboot(&mut world, &replicas);
    assert_waits_for_its_operator(&mut world, GROUP);
    world.confirm_history(GATEWAY);
    assert_serves(&mut world, &cell, "three");
}
