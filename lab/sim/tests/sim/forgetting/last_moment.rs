//! Two disks of the directory forget its very last moment. Of five replicas, three have each commit, so the
//! group heals. Of three, only other nodes may remember it, and the group then waits for a real disk.

use std::collections::BTreeSet;
use std::time::Duration;

use hopwire_check::probe;
use hopwire_model::{ControllerId, GroupId, NodeId};
use hopwire_protocol::Counter;
use hopwire_sim::world::{Backup, Cut, Notice, Sign, World};
use hopwire_sim::{Plan, await_drained, await_service};

use super::{
    GROUP, assert_stops_and_says_so, is_acknowledged_within, is_in_force_within, stop_all, token,
};
use crate::stage::*;

/// The directory's members. The last two are the ones that are away when it is short.
const FIVE: [NodeId; 5] = [NodeId(0), NodeId(1), NodeId(2), NodeId(12), NodeId(13)];

const EITHER_SIZE: [&[NodeId]; 2] = [&FIVE, &DIRECTORY];

fn stage_with(members: &[NodeId]) -> World {
    let plan = Plan::ordinary(1, 3);
    let world = stage_planned(if members == FIVE { plan.with_a_directory_of_five() } else { plan });
    assert!(BTreeSet::from_iter(world.members(GroupId::Directory)).iter().eq(members));
    world
}

/// As many as the directory can do without.
fn spare(members: &[NodeId]) -> Vec<NodeId> {
    members[members.len() / 2 + 1..].to_vec()
}

/// Token 0 is issued, and the spare members have just gone away.
fn stage_short(members: &[NodeId]) -> World {
    let mut world = stage_with(members);
    world.record_token(members[0], 0, false);
    world.run_for(ms(1_000));
    stop(&mut world, spare(members));
    world.run_for(ms(1_500));
    world
}

/// The disk that a directory of three may ask for.
type RealDisk = Option<(NodeId, Backup)>;

/// One member's disk comes back empty, and another's as `old`.
fn forget(world: &mut World, [emptied, set_back]: [NodeId; 2], old: Backup) -> RealDisk {
    let is_small = world.members(GroupId::Directory).len() == DIRECTORY.len();
    let real = is_small.then(|| (emptied, world.backup(emptied)));
    world.empty_disk(emptied);
    world.restore(set_back, old);
    real
}

#[track_caller]
fn assert_heals(world: &mut World, real: RealDisk) {
    world.heal();
    world.run_for(ms(5_000));
    if let Some((node, disk)) = real {
        world.run_for(ms(5_000));
        if world.has_stopped_for_a_loss(GroupId::Directory) {
            stop(world, [node]);
            world.restore(node, disk);
            world.heal();
        }
    }
    await_service(world, |_, _| {});
    await_drained(world);
}

#[track_caller]
fn assert_heals_with_the_revocation(world: &mut World, real: RealDisk) {
    assert_heals(world, real);
    assert!(token(world, 0).iter().all(|&it| it == Some(true)), "a revocation was lost");
}

/// The other members and the other nodes lack only that moment.
#[test]
fn the_directory_does_not_forget_a_command_of_its_last_moment() {
    let (mut world, [a, b, c, ..]) = (stage_with(&FIVE), FIVE);
    world.record_token(a, 0, false);
    world.run_for(ms(1_000));
    let old = world.backup(b);
    world.isolate(&[a, b, c], for_good(&world));
    world.record_token(a, 0, true);
    assert!(is_in_force_within(&mut world, a, true, 900));
    stop(&mut world, [a, b, c]);
    let real = forget(&mut world, [a, b], old);
    assert_heals_with_the_revocation(&mut world, real);
}

#[test]
fn two_of_three_acknowledge_no_command_that_they_alone_have() {
    let (mut world, [a, b, _]) = (stage_with(&DIRECTORY), DIRECTORY);
    world.isolate(&[a, b], for_good(&world));
    world.record_token(a, 0, true);
    assert!(!is_acknowledged_within(&mut world, 5_000), "a revocation could be lost");
}

/// Damage takes the revocation from every disk that had it, and no other node has heard of it.
#[test]
fn a_directory_whose_logs_have_lost_its_last_command_stops_until_one_is_back() {
    let (mut world, [a, b, c, ..]) = (stage_with(&FIVE), FIVE);
    world.record_token(a, 0, false);
    world.run_for(ms(1_000));
    let last = world.log(a, GroupId::Directory).entries.pop().unwrap().position.index;
    world.isolate(&[a, b, c], for_good(&world));
    world.record_token(a, 0, true);
    assert!(is_in_force_within(&mut world, a, true, 900));
    stop_all(&mut world);
    let real = world.backup(b);
    for node in [a, b, c] {
        world.lose_entries(node, GroupId::Directory, last + 1..u64::MAX);
    }
    world.heal();
    assert_stops_and_says_so(&mut world, GroupId::Directory);
    stop(&mut world, [b]);
    world.restore(b, real);
    assert_heals_with_the_revocation(&mut world, None);
}

/// A revocation is acknowledged, and the `dying` die at that instant.
fn assert_revocation_is_not_lost(is_short: bool, dying: impl Fn(&NodeId) -> bool) {
    for (members, turn) in EITHER_SIZE.into_iter().flat_map(|it| (0..6).map(move |turn| (it, turn)))
    {
        let (mut world, mut group) = (stage_with(members), members.to_vec());
        group.rotate_left(turn % members.len());
        let [a, b] = [group[0], group[1]];
        world.record_token(a, 0, false);
        world.run_for(ms(1_000));
        stop(&mut world, spare(&group).into_iter().filter(|_| is_short));
        world.run_for(ms(1_500 + 45 * turn as u64));
        let old = world.backup(b);
        world.record_token(a, 0, true);
        assert!(is_acknowledged_within(&mut world, 4_000));
        let nodes = world.others(&[]);
        stop(&mut world, nodes.into_iter().filter(&dying));
        world.run_for(ms(1_000));
        let real = forget(&mut world, [a, b], old);
        assert_heals_with_the_revocation(&mut world, real);
    }
}

#[test]
fn a_directory_that_is_short_of_a_replica_answers_what_the_others_remember() {
    assert_revocation_is_not_lost(true, |node| FIVE.contains(node));
}

#[test]
fn a_whole_directory_keeps_its_last_answer_through_a_power_cut_of_everything() {
    assert_revocation_is_not_lost(false, |_| true);
}

#[test]
fn so_does_a_directory_that_is_short_of_a_replica() {
    assert_revocation_is_not_lost(true, |_| true);
}

/// Those that are `away` miss a revocation. Then only they start, with the directory.
fn assert_revocation_outlasts_the_absence_of(
    members: &[NodeId],
    is_done: fn(&mut World) -> bool,
    away: impl Fn(&World) -> Vec<NodeId>,
) {
    let (mut world, [a, b, ..]) = (stage_short(members), FIVE);
    let away = away(&world);
    stop(&mut world, away.clone());
    world.run_for(ms(2_500));
    let old = world.backup(b);
    world.record_token(a, 0, true);
    assert!(is_done(&mut world));
    stop_all(&mut world);
    world.run_for(ms(1_000));
    let real = forget(&mut world, [a, b], old);
    away.into_iter().chain(members.to_vec()).for_each(|node| world.start_now(node));
    // The world itself demands that no node takes the token.
    world.run_for(ms(15_000));
    assert_heals_with_the_revocation(&mut world, real);
}

#[test]
fn so_does_one_that_starts_beside_only_a_controller_that_had_missed_the_answer() {
    for members in EITHER_SIZE {
        let is_done = |world: &mut World| is_acknowledged_within(world, 4_000);
        assert_revocation_outlasts_the_absence_of(members, is_done, |world| world.members(GROUP));
    }
}

#[test]
fn so_do_five_that_obeyed_while_no_controller_ran() {
    let is_done = |world: &mut World| is_in_force_within(world, FIVE[0], true, 4_000);
    assert_revocation_outlasts_the_absence_of(&FIVE, is_done, |world| world.others(&FIVE));
}

/// Makes a node of controller 1 deaf for so long, and returns it.
fn deafen_a_survivor(world: &mut World, span: Duration) -> NodeId {
    let survivor = world.replicas(ControllerId(1))[1];
    let deaf = Cut { until: world.now() + span, holds_messages: false };
    world.sever(&world.others(&[survivor]), &[survivor], deaf);
    survivor
}

#[test]
fn the_directorys_last_answer_is_kept_though_the_only_node_that_keeps_running_missed_it() {
    for members in EITHER_SIZE {
        let (mut world, [a, b, ..]) = (stage_short(members), FIVE);
        let old = world.backup(b);
        let survivor = deafen_a_survivor(&mut world, ms(1_000));
        world.record_token(a, 0, true);
        assert!(is_acknowledged_within(&mut world, 4_000));
        let others = world.others(&[survivor]);
        stop(&mut world, others);
        world.run_for(ms(1_000));
        let real = forget(&mut world, [a, b], old);
        assert_heals_with_the_revocation(&mut world, real);
    }
}

#[test]
fn two_members_acknowledge_nothing_even_after_a_pause_of_their_own() {
    let (mut world, [a, b, ..]) = (stage_short(&FIVE), FIVE);
    world.isolate(&[a, b], for_good(&world));
    world.record_token(a, 0, true);
    assert!(!is_acknowledged_within(&mut world, 400));
    [a, b].into_iter().for_each(|node| world.pause(node, ms(3_000)));
    assert!(!is_acknowledged_within(&mut world, 3_500), "only two disks have it");
}

/// Controller 0 has sealed, and controller 2 is cut off before it can. Returns their cells.
fn leave_to_the_directory(world: &mut World) -> [String; 2] {
    let [near, _, lost] = open_cells_without_draining(world);
    world.request(GATEWAY, append(&[&near, &lost], "decided"));
    run_until_shown(world, Sign::Seal, 1);
    cut_off(world, 2);
    [near, lost]
}

/// A cluster with members away never counts as drained.
fn open_cells_without_draining(world: &mut World) -> [String; 3] {
    let opened = [0, 1, 2].map(|controller| cells(world, controller).next().unwrap());
    opened
        .iter()
        .for_each(|it| _ = settled(world.ask(GATEWAY, send(it, probe::OPEN, &[], "open"))));
    world.run_for(ms(300));
    opened
}

/// Stops the world as a decision leaves the directory.
fn run_until_decided(world: &mut World) {
    let deadline = world.now() + ms(4_000);
    loop {
        world.ambush = Some((Sign::Referral, 0));
        let notice = world.run_until(deadline).expect("a decision");
        if matches!(notice, Notice::Sprung { node, .. } if FIVE.contains(&node)) {
            return;
        }
    }
}

/// Controller 2 comes back first and refers its doubt, while the seal's controller is still down.
#[track_caller]
fn assert_the_commit_stands(world: &mut World, cells: &[String; 2], real: RealDisk) {
    world.heal();
    stop(world, spread(0));
    world.run_for(ms(15_000));
    assert_heals(world, real);
    assert_eq!(cells.each_ref().map(|cell| history(world, cell)), [["open", "decided"]; 2]);
}

/// The node that keeps running never hears of the decision.
#[test]
fn the_directorys_last_decision_is_remembered_though_all_that_heard_of_it_restart() {
    for members in EITHER_SIZE {
        let (mut world, [a, b, ..]) = (stage_short(members), FIVE);
        let old = world.backup(b);
        let cells = leave_to_the_directory(&mut world);
        let survivor = deafen_a_survivor(&mut world, FOR_GOOD);
        let answer = world.run_until(world.now() + ms(4_500));
        assert!(matches!(&answer, Some(Notice::Answered(_, it)) if is_committed(it)), "{answer:?}");
        let others = world.others(&[survivor]);
        stop(&mut world, others);
        world.run_for(ms(1_000));
        let real = forget(&mut world, [a, b], old);
        assert_the_commit_stands(&mut world, &cells, real);
    }
}

/// Only one node of each controller can write meanwhile, and then everything stops.
#[test]
fn a_decision_stands_that_no_controller_has_on_disk() {
    for members in EITHER_SIZE {
        let (mut world, [a, b, ..]) = (stage_short(members), FIVE);
        let old = world.backup(b);
        let cells = leave_to_the_directory(&mut world);
        run_until_shown(&mut world, Sign::Referral, 1);
        for [_, slow @ ..] in [0, 1].map(|it| world.replicas(ControllerId(it))) {
            slow.into_iter().for_each(|node| world.stall_disk(node, ms(1_500)));
        }
        run_until_decided(&mut world);
        stop_all(&mut world);
        world.run_for(ms(2_000));
        let real = forget(&mut world, [a, b], old);
        assert_the_commit_stands(&mut world, &cells, real);
    }
}

/// Controller 1 has sealed, and controller 0 never got its seal and has the attempt aborted. One
/// member died as its coordinator, and the others die as the decision leaves them. If the directory
/// then went on without it, controller 1 would have its half committed.
#[test]
fn the_directory_does_not_forget_a_decision_of_its_last_moment() {
    let others = [FIVE[0], FIVE[2]];
    for (members, turn) in EITHER_SIZE.into_iter().flat_map(|it| (0..6).map(move |turn| (it, turn)))
    {
        let (mut world, a, b) = (stage_with(members), others[turn % 2], others[1 - turn % 2]);
        let [first, second, _] = open_cells(&mut world);
        world.run_for(ms(45 * turn as u64));
        world.request(GATEWAY, append(&[&second, &first], "half sealed"));
        run_until_shown(&mut world, Sign::Seal, 1);
        stop(&mut world, [GATEWAY].into_iter().chain(members.get(4).copied()));
        world.lose_all(Sign::Referral);
        world.run_for(ms(300));
        assert_eq!(world.coverage().times(Counter::Sealed), 1);
        cut_off(&mut world, 1);
        world.run_for(ms(3_000));
        world.network.deaf_to.clear();
        run_until_shown(&mut world, Sign::Referral, 1);
        let old = world.backup(b);
        run_until_decided(&mut world);
        stop(&mut world, members.to_vec());
        world.run_for(ms(1_000));
        assert_eq!([0, 1].map(|controller| pending(&world, controller)), [0, 1]);

        let real = forget(&mut world, [a, b], old);
        world.heal();
        // Only the directory can tell controller 1 now.
        let [told, sealed] = [0, 1].map(|it| world.replicas(ControllerId(it)));
        world.sever(&told, &sealed, for_good(&world));
        world.run_for(ms(8_000));
        assert_heals(&mut world, real);
        assert_eq!([&first, &second].map(|cell| history(&mut world, cell)), [["open"]; 2]);
    }
}
