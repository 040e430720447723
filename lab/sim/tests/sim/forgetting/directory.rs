//! Disks of a directory of three forget, and the other nodes remember how far it had come.

use std::time::Duration;

use hopwire_directory::{Command, DirectoryError};
use hopwire_model::{ControllerId, GroupId, Layout, NodeId};
use hopwire_node::Request;
use hopwire_protocol::Answer;
use hopwire_sim::world::{Backup, Cut, Death, FOUNDER, Notice, World};
use hopwire_sim::{Cluster, Plan, await_drained, await_service};

use super::{
    GROUP, assert_serves, assert_stops_and_says_so, assert_waits_for_its_operator,
    is_acknowledged_within, is_in_force_within, restart_everything, stop_all, time, token,
};
use crate::stage::*;

/// The directory's first two replicas alone have tokens 1 to 5. The second's disk is from before.
fn directory_with_an_old_and_an_empty_disk() -> (World, Backup) {
    let (mut world, [a, b, c]) = (stage(), DIRECTORY);
    world.record_token(a, 0, false);
    world.run_for(ms(1_000));
    stop(&mut world, [c]);
    let old = world.backup(b);
    for number in 1..=5 {
        world.record_token(a, number, false);
        world.run_for(ms(500));
    }
    stop(&mut world, [a, b]);
    let real = world.backup(a);
    world.empty_disk(a);
    world.restore(b, old);
    (world, real)
}

#[test]
fn the_other_nodes_remember_how_far_the_directory_had_come() {
    let (mut world, real) = directory_with_an_old_and_an_empty_disk();
    world.heal();
    assert_stops_and_says_so(&mut world, GroupId::Directory);
    stop(&mut world, [DIRECTORY[0]]);
    world.restore(DIRECTORY[0], real);
    world.heal();
    await_service(&mut world, |_, _| {});
    await_drained(&mut world);
    assert_eq!(token(&world, 5), [Some(false); 12]);
}

#[test]
fn a_node_that_talks_and_does_not_hear_holds_no_command_for_good() {
    let (mut world, [a, _, c]) = (stage(), DIRECTORY);
    let deaf = world.replicas(ControllerId(1))[1];
    stop(&mut world, [c]);
    world.run_for(ms(1_500));
    let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
    world.sever(&world.others(&[deaf]), &[deaf], cut);
    world.record_token(a, 0, false);
    assert!(is_acknowledged_within(&mut world, 4_000));
}

/// The third replica is away too.
#[test]
fn the_directory_obeys_commands_while_no_controller_runs() {
    let (mut world, [a, b, _]) = (stage(), DIRECTORY);
    let others = world.others(&[a, b]);
    stop(&mut world, others);
    world.run_for(ms(3_000));
    world.record_token(a, 0, false);
    assert!(is_in_force_within(&mut world, a, false, 1_000));
    let answer = world.run_until(world.now() + ms(4_000));
    let Some(Notice::Answered(_, Answer::Directory(result))) = answer else { panic!("{answer:?}") };
    assert_eq!(result, Err(DirectoryError::Unsaved));

    world.request(a, Request::Command(Command::SetClosed(true), FOUNDER));
    let answer = world.run_until(world.now() + ms(1_000));
    assert!(matches!(answer, Some(Notice::Answered(_, Answer::Directory(Ok(()))))), "{answer:?}");
}

/// An operator's command must still be dated.
#[test]
fn a_node_knows_the_date_after_a_minute_without_any_controller() {
    let mut world = stage();
    let (before, controllers) = (time(&mut world), world.others(&DIRECTORY));
    stop(&mut world, controllers);
    world.run_for(ms(60_000));
    let answer = world.ask(GATEWAY, Request::Now { timeout: ms(1_000) });
    assert!(matches!(answer, Answer::Now(cut) if cut.time > before + ms(59_000)), "{answer:?}");
}

#[test]
fn one_controller_is_enough_for_the_time_to_be_told() {
    let mut world = stage();
    let others = world.others(&[DIRECTORY, world.replicas(GROUP)].concat());
    stop(&mut world, others);
    for _ in 0..120 {
        world.run_for(ms(500));
        time(&mut world);
    }
}

/// Everything stops after `meanwhile`, and the directory's disks are put back as they were before.
fn assert_three_old_directory_disks_are_noticed(meanwhile: impl Fn(&mut World, &str)) {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let old = DIRECTORY.map(|node| (node, world.backup(node)));
    meanwhile(&mut world, &cell);
    stop_all(&mut world);
    let real = DIRECTORY.map(|node| (node, world.backup(node)));
    old.into_iter().for_each(|(node, disk)| world.restore(node, disk));
    restart_everything(&mut world);
    assert_stops_and_says_so(&mut world, GroupId::Directory);

    stop(&mut world, DIRECTORY);
    real.into_iter().for_each(|(node, disk)| world.restore(node, disk));
    restart_everything(&mut world);
    assert_serves(&mut world, &cell, "real");
}

#[test]
fn three_old_directory_disks_are_noticed_after_a_restart_of_everything_if_they_lack_a_command() {
    assert_three_old_directory_disks_are_noticed(|world, _| {
        world.record_token(GATEWAY, 0, false);
        assert!(is_acknowledged_within(world, 4_000));
        world.run_for(ms(12_000));
    });
}

#[test]
fn so_they_are_if_they_lack_only_the_time_of_a_payment() {
    assert_three_old_directory_disks_are_noticed(|world, cell| {
        world.run_for(ms(2_000));
        settled(world.ask(GATEWAY, append(&[&cell.to_owned()], "paid")));
    });
}

#[test]
fn so_they_are_if_the_cluster_was_idle() {
    assert_three_old_directory_disks_are_noticed(|world, _| {
        world.run_for(ms(12_000));
    });
}

#[test]
fn so_they_are_if_everything_stops_at_the_instant_of_the_answer() {
    for pause_ms in [0, 1_000, 3_000] {
        assert_three_old_directory_disks_are_noticed(|world, _| {
            world.others(&DIRECTORY).into_iter().for_each(|node| world.pause(node, ms(pause_ms)));
            world.record_token(GATEWAY, 0, false);
            assert!(is_acknowledged_within(world, pause_ms + 900));
        });
    }
}

/// If it resumed behind, expired tokens would work, and the leap would cut short every span that was set meanwhile.
#[test]
fn a_cluster_with_right_clocks_comes_back_from_an_outage_on_time() {
    let mut world = stage();
    let (before, outage) = (time(&mut world), ms(600_000));
    world.placement().nodes().for_each(|node| world.crash(node, Death::PowerCut, outage));
    world.run_for(outage + ms(15_000));
    assert!(time(&mut world) > before + outage, "it is behind");
}

#[test]
fn two_old_directory_disks_wait_to_be_told_by_the_controllers_however_long_those_are_paused() {
    let (mut world, [a, b, c]) = (stage(), DIRECTORY);
    stop(&mut world, [c]);
    let old = [a, b].map(|node| (node, world.backup(node)));
    for number in 1..=5 {
        world.record_token(a, number, false);
        world.run_for(ms(500));
    }
    world.others(&[a, b, c]).into_iter().for_each(|node| world.pause(node, ms(15_000)));
    stop(&mut world, [a, b]);
    // No poll is still on its way.
    world.run_for(ms(1_000));
    let real = [a, b].map(|node| (node, world.backup(node)));
    old.into_iter().for_each(|(node, disk)| world.restore(node, disk));
    [a, b, c].into_iter().for_each(|node| world.start_now(node));
    world.run_for(ms(10_000));
    assert_eq!(replica_on(&world, a).leader, None, "it went on");
    assert_stops_and_says_so(&mut world, GroupId::Directory);

    stop(&mut world, [a, b]);
    real.into_iter().for_each(|(node, disk)| world.restore(node, disk));
    world.heal();
    await_service(&mut world, |_, _| {});
    await_drained(&mut world);
    assert_eq!(token(&world, 5), [Some(false); 12]);
}

/// The laggard has not restarted, so it waits for nobody itself.
#[test]
fn so_do_two_directory_disks_that_are_as_they_were_before_the_first_start() {
    let (mut world, [a, b, c]) = (stage(), DIRECTORY);
    world.isolate(&[c], Cut { until: world.now() + ms(4_000), holds_messages: false });
    for number in 1..=5 {
        world.record_token(a, number, false);
        world.run_for(ms(500));
    }
    world.others(&[a, b, c]).into_iter().for_each(|node| world.pause(node, ms(15_000)));
    stop(&mut world, [a, b]);
    world.run_for(ms(1_000));
    let real = [a, b].map(|node| (node, world.backup(node)));
    for node in [a, b] {
        world.restore(node, world.founding_disk(node));
        world.start_now(node);
    }
    world.run_for(ms(10_000));
    assert_eq!(replica_on(&world, c).leader, None, "it went on");
    assert_stops_and_says_so(&mut world, GroupId::Directory);

    stop(&mut world, [a, b]);
    real.into_iter().for_each(|(node, disk)| world.restore(node, disk));
    world.heal();
    await_service(&mut world, |_, _| {});
    await_drained(&mut world);
    assert_eq!(token(&world, 5), [Some(false); 12]);
}

/// Puts back all three disks as they were before the first start, while the other nodes stand still.
fn found_the_directory_again(silence: Duration) -> World {
    let mut world = stage();
    world.record_token(GATEWAY, 0, false);
    world.run_for(ms(500));
    world.others(&DIRECTORY).into_iter().for_each(|node| world.pause(node, silence));
    stop(&mut world, DIRECTORY);
    // No poll is still on its way.
    world.run_for(ms(300));
    for node in DIRECTORY {
        world.restore(node, world.founding_disk(node));
        world.start_now(node);
    }
    world
}

#[test]
fn three_such_disks_found_no_directory_while_the_controllers_are_silent_for_a_moment() {
    let mut world = found_the_directory_again(ms(3_000));
    for _ in 0..100 {
        world.run_for(ms(50));
        assert!(DIRECTORY.iter().all(|&it| replica_on(&world, it).leader.is_none()));
    }
    assert_stops_and_says_so(&mut world, GroupId::Directory);
}

#[test]
fn nor_do_they_if_the_controllers_are_silent_for_longer() {
    let mut world = found_the_directory_again(ms(60_000));
    world.let_diverge(GroupId::Directory);
    for _ in 0..59 {
        world.run_for(ms(1_000));
        assert_eq!(world.leader(GroupId::Directory), None, "it went on");
    }
    assert_eq!(replica_on(&world, GATEWAY).awaited_nodes, world.others(&DIRECTORY));
    assert_stops_and_says_so(&mut world, GroupId::Directory);
}

/// Only one node has seen what the directory forgets, and that stands still.
fn assert_a_late_landmark_stops_another_history(meanwhile: impl Fn(&mut World)) {
    let mut world = stage();
    let witness = world.replicas(GROUP)[2];
    let silent = world.others(&[&DIRECTORY[..], &[witness]].concat());
    stop(&mut world, silent.clone());
    let old = DIRECTORY.map(|node| (node, world.backup(node)));
    world.run_for(ms(2_000));
    world.pause(witness, ms(60_000));
    stop(&mut world, DIRECTORY);
    world.mislead_operator();
    world.run_for(ms(300));
    world.let_diverge(GroupId::Directory);
    old.into_iter().for_each(|(node, disk)| world.restore(node, disk));
    silent.into_iter().chain(DIRECTORY).for_each(|node| world.start_now(node));
    world.run_for(ms(10_000));
    for _ in 0..3 {
        world.crash(replica_on(&world, GATEWAY).leader.unwrap(), Death::Killed, ms(3_000));
        world.run_for(ms(12_000));
    }
    assert!(replica_on(&world, GATEWAY).leader.is_some());
    meanwhile(&mut world);
    world.run_for(ms(14_000));
    assert_stops_and_says_so(&mut world, GroupId::Directory);
}

#[test]
fn a_late_landmark_stops_a_directory_that_has_since_got_further_in_another_history() {
    assert_a_late_landmark_stops_another_history(|_| {});
}

/// The node wakes to find a request to save a higher landmark, which is of the other history.
#[test]
fn so_it_does_if_that_history_has_acknowledged_a_command() {
    assert_a_late_landmark_stops_another_history(|world| {
        world.record_token(GATEWAY, 0, false);
        assert!(is_acknowledged_within(world, 2_000));
    });
}

#[test]
fn the_directory_restarts_without_a_controller_that_is_gone() {
    let mut world = stage();
    let [_, other, _] = open_cells(&mut world);
    stop_all(&mut world);
    world.run_for(ms(1_000));
    world.others(&world.replicas(GROUP)).into_iter().for_each(|node| world.start_now(node));
    world.run_for(ms(12_000));
    assert!(is_committed(&world.ask(GATEWAY, append(&[&other], "after"))));
}

/// There is no other node to remember.
fn put_back_two_of_three_nodes_after_a_command(ail_third: impl Fn(&mut World, NodeId)) -> World {
    let plan = Plan { cluster: Cluster::packed(1, Layout::Spread), ..Plan::ordinary(1, 1) };
    let (mut world, [a, b, c]) = (stage_planned(plan), DIRECTORY);
    world.run_for(ms(5_000));
    let old = [a, b].map(|node| (node, world.backup(node)));
    ail_third(&mut world, c);
    world.record_token(a, 0, false);
    assert!(is_acknowledged_within(&mut world, 2_000));
    stop_all(&mut world);
    world.let_diverge(GroupId::Directory);
    old.into_iter().for_each(|(node, disk)| world.restore(node, disk));
    restart_everything(&mut world);
    world
}

#[test]
fn two_old_disks_of_three_nodes_lose_no_command_that_a_slow_third_could_save() {
    let mut world =
        put_back_two_of_three_nodes_after_a_command(|world, it| world.stall_disk(it, ms(700)));
    world.run_for(ms(15_000));
    if token(&world, 0) != [Some(false); 3] {
        assert_stops_and_says_so(&mut world, GroupId::Directory);
    }
}

/// No disk is left with a trace of the command.
#[test]
fn two_old_disks_of_three_nodes_lose_no_command_in_silence() {
    let mut world = put_back_two_of_three_nodes_after_a_command(|world, it| stop(world, [it]));
    world.send_operator_away();
    assert_waits_for_its_operator(&mut world, GroupId::Directory);
}

#[test]
fn a_cluster_whose_clocks_stood_still_through_an_outage_closes_once_they_are_put_right() {
    let mut world = stage_planned(Plan { trusts_wall_clocks: false, ..Plan::ordinary(1, 3) });
    let (before, outage, all) = (time(&mut world), ms(3_600_000), world.others(&[]));
    for &node in &all {
        world.crash(node, Death::PowerCut, outage);
        world.set_wall_error(node, -(outage.as_nanos() as i64));
    }
    world.run_for(outage + ms(15_000));
    all.iter().for_each(|&node| world.set_wall_error(node, 0));
    world.run_for(ms(60_000));
    let is_closed = world.catalog(GATEWAY).unwrap().is_closed();
    assert!(is_closed || time(&mut world) > before + outage, "it is open, and an hour behind");
}
