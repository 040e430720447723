//! Every disk of one group is put back from a backup. A group cannot go back in time alone, so it
//! stops, changes nothing elsewhere, and goes on once its real disks return.

use hopwire_check::probe;
use hopwire_model::{ControllerId, Digest, GroupId, NodeId, ObjectId};
use hopwire_node::Request;
use hopwire_protocol::Answer;
use hopwire_sim::world::{Backup, Death, Notice, Sign, World};
use hopwire_sim::{await_drained, await_service};

use super::{GROUP, assert_stops_and_says_so, stop_all, time, token};
use crate::stage::*;

type Disks = Vec<(NodeId, Backup)>;

fn back_up(world: &World, group: impl Into<GroupId>) -> Disks {
    world.members(group).into_iter().map(|node| (node, world.backup(node))).collect()
}

/// Returns the disks that were taken out. Their nodes are left down.
fn swap(world: &mut World, disks: Disks) -> Disks {
    stop(world, disks.iter().map(|(node, _)| *node));
    // Nothing is still on its way to them.
    world.run_for(ms(1_000));
    let swap = |(node, disk)| {
        let real = world.backup(node);
        world.restore(node, disk);
        (node, real)
    };
    disks.into_iter().map(swap).collect()
}

fn start(world: &mut World, group: impl Into<GroupId>) {
    world.members(group).into_iter().for_each(|node| world.start_now(node));
}

fn heal_with(world: &mut World, real: Disks) {
    swap(world, real);
    world.heal();
    world.run_for(ms(15_000));
    await_service(world, |_, _| {});
    await_drained(world);
}

/// The backup is from before the vote, or has the vote alone, or its seal as well. The other
/// participant has long forgotten the attempt, and was written to or only read.
#[test]
fn a_controller_that_is_restored_from_amid_a_commit_stops_and_leaves_no_half() {
    for sign in [Sign::Prepare, Sign::Seal, Sign::Acknowledgement] {
        for (restored, step) in [(0, "append"), (1, "append"), (0, "read"), (1, "read")] {
            println!("controller {restored}, from the first {sign:?}; controller 1 has to {step}");
            let (mut world, group) = (stage(), ControllerId(restored));
            let [one, other, _] = open_cells(&mut world);
            let steps = [format!("append {one}"), format!("{step} {other}")];
            world.request(GATEWAY, send(&one, probe::RUN, &steps, "paid"));
            run_until_shown(&mut world, sign, 1);
            let old = back_up(&world, group);
            world.run_for(ms(30_000));
            let real = swap(&mut world, old);
            world.heal();
            world.run_for(ms(7_000));
            assert_stops_and_says_so(&mut world, group);
            heal_with(&mut world, real);
            assert_eq!(history(&mut world, &one), ["open", "paid"]);
            assert_eq!(history(&mut world, &other).len(), if step == "append" { 2 } else { 1 });
        }
    }
}

/// Controller 0 goes down with a seal, and controller 1 doubts and aborts.
#[test]
fn a_seal_that_a_doubt_had_aborted_does_not_commit_when_a_backup_brings_it_back() {
    let mut world = stage();
    let cells = open_cells(&mut world);
    world.request(GATEWAY, append(&[&cells[0], &cells[1]], "aborted"));
    run_until_shown(&mut world, Sign::Seal, 1);
    let [sealed, unsealed] = [0, 1].map(|it| world.replicas(ControllerId(it)));
    stop(&mut world, unsealed);
    world.run_for(ms(200));
    stop(&mut world, sealed);
    world.crash(GATEWAY, Death::PowerCut, ms(1_000));
    let old = back_up(&world, GROUP);
    start(&mut world, ControllerId(1));
    world.run_for(ms(10_000));
    world.heal();
    world.run_for(ms(45_000));
    let real = swap(&mut world, old);
    world.heal();
    assert_stops_and_says_so(&mut world, GROUP);
    heal_with(&mut world, real);
    assert_eq!(cells.each_ref().map(|cell| history(&mut world, cell)), [["open"]; 3]);
}

/// One timer has fired since the backup, one has sent another letter, and one was cancelled.
#[test]
fn a_controller_that_is_restored_with_waiting_letters_delivers_none_again() {
    let mut world = stage();
    let [own, far, third] = open_cells(&mut world);
    let mut post = |step: String| {
        let answer = world.ask(GATEWAY, send(&own, probe::RUN, &[format!("post {step}")], &step));
        let Answer::Settled { receipt, .. } = answer else { panic!("{answer:?}") };
        receipt.record.appended.into_iter().find(ObjectId::is_letter).unwrap()
    };
    post(format!("{far} 5000 append {far}"));
    post(format!("{own} 5000 post {far} now append {far}"));
    let cancelled = post(format!("{third} 5000 append {third}"));
    world.run_for(ms(1_000));
    let old = back_up(&world, GROUP);
    settled(world.ask(GATEWAY, send(&own, probe::RUN, &[format!("cancel {cancelled}")], "cancel")));
    world.run_for(ms(10_000));
    let lengths = |world: &mut World| [&far, &third].map(|cell| history(world, cell).len());
    assert_eq!(lengths(&mut world), [3, 1]);
    let real = swap(&mut world, old);
    world.heal();
    world.run_for(ms(7_000));
    assert_stops_and_says_so(&mut world, GROUP);
    assert_eq!(lengths(&mut world), [3, 1], "a letter was delivered again");
    heal_with(&mut world, real);
    assert_eq!(lengths(&mut world), [3, 1]);
}

/// Controller 0 has sealed, and controller 1 died before it could. The directory upheld the seal.
#[test]
fn a_directory_that_has_lost_a_decision_does_not_make_another() {
    // Whether the controller that heard the decision runs by then.
    for is_recalled in [false, true] {
        let mut world = stage();
        let old = back_up(&world, GroupId::Directory);
        let cells = open_cells(&mut world);
        world.request(GATEWAY, append(&[&cells[0], &cells[1]], "doubted"));
        run_until_shown(&mut world, Sign::Seal, 1);
        let [sealed, unsealed] = [0, 1].map(|it| world.replicas(ControllerId(it)));
        stop(&mut world, unsealed);
        let notices = world.run_for(ms(5_200));
        assert!(matches!(&notices[..], [Notice::Answered(_, a)] if is_committed(a)), "{notices:?}");
        let real = swap(&mut world, old);
        if is_recalled {
            world.sever(&sealed, &unsealed, for_good(&world));
        } else {
            stop(&mut world, sealed);
        }
        start(&mut world, GroupId::Directory);
        start(&mut world, ControllerId(1));
        world.run_for(ms(12_000));
        assert_stops_and_says_so(&mut world, GroupId::Directory);
        heal_with(&mut world, real);
        assert_eq!([0, 1].map(|it| history(&mut world, &cells[it])), [["open", "doubted"]; 2]);
    }
}

/// Since the backup there has been a deployment, a commit under it, and a revocation.
#[test]
fn a_directory_that_has_lost_a_deployment_runs_no_replaced_version_and_revives_no_token() {
    for restarts_all in [false, true] {
        let mut world = stage();
        let cells = open_cells(&mut world);
        world.record_token(GATEWAY, 0, false);
        world.run_for(ms(1_000));
        let old = back_up(&world, GroupId::Directory);
        world.deploy(probe::NEXT_MODULE);
        world.record_token(GATEWAY, 0, true);
        settled(world.ask(GATEWAY, append(&cells.each_ref(), "before")));
        world.run_for(ms(1_000));
        if restarts_all {
            stop_all(&mut world);
        }
        let real = swap(&mut world, old);
        world.heal();
        world.run_for(ms(7_000));
        assert_stops_and_says_so(&mut world, GroupId::Directory);
        let answer = world.ask(GATEWAY, append(&cells.each_ref(), "meanwhile"));
        assert!(matches!(answer, Answer::Failed(_)), "{answer:?}");
        heal_with(&mut world, real);
        let answer = world.ask(GATEWAY, append(&cells.each_ref(), "after"));
        let Answer::Settled { receipt, .. } = answer else { panic!("{answer:?}") };
        assert_eq!(receipt.record.program, Digest::of(probe::NEXT_MODULE));
        assert_eq!(token(&world, 0), [Some(true); 12]);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Controllers {
    KeepRunning,
    Restart,
    StartLate,
}

/// The directory's disks are from a minute before a time was told, and every wall clock is behind.
#[test]
fn an_old_directory_on_slow_wall_clocks_tells_no_earlier_time() {
    use Controllers::{KeepRunning, Restart, StartLate};
    let cases = [KeepRunning, Restart, StartLate].map(|it| [(it, false), (it, true)]);
    for (controllers, is_idle) in cases.into_iter().flatten() {
        println!("{controllers:?}, and idle: {is_idle}");
        let mut world = stage();
        let [cell, ..] = open_cells(&mut world);
        let old = back_up(&world, GroupId::Directory);
        world.run_for(ms(60_000));
        if !is_idle {
            settled(world.ask(GATEWAY, append(&[&cell], "before")));
        }
        let before = time(&mut world);
        if controllers != KeepRunning {
            stop_all(&mut world);
        }
        let real = swap(&mut world, old);
        world.placement().nodes().for_each(|node| world.set_wall_error(node, -300_000_000_000));
        start(&mut world, GroupId::Directory);
        for turn in 0..150 {
            if turn == if controllers == StartLate { 70 } else { 0 } {
                world.heal();
            }
            world.run_for(ms(50));
            let answer = world.ask(GATEWAY, Request::Now { timeout: ms(100) });
            assert!(!matches!(answer, Answer::Now(cut) if cut.time <= before), "time went back");
        }
        assert_stops_and_says_so(&mut world, GroupId::Directory);
        heal_with(&mut world, real);
        assert!(time(&mut world) > before);
    }
}
