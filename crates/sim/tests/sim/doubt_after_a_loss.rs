//! An attempt keeps its one outcome through an accepted loss, if the disks that are left can show it.

use std::slice;

use hopwire_check::probe;
use hopwire_controller::{Counter, Request};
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
fn assert_ends_with<const N: usize>(world: &mut World, cells: &[String; N], keys: &[&str]) {
    world.heal();
    world.run_for(ms(15_000));
    await_service(world, |_, _| {});
    assert_eq!([0, 1, 2].map(|controller| pending(world, controller)), [0; 3]);
    assert_eq!(cells.each_ref().map(|cell| history(world, cell)), [keys; N]);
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

#[test]
fn a_loss_casts_no_doubt_on_votes_of_seconds_later_though_nobody_reads() {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    for nodes in [NodeId::DIRECTORY, replicas(0), replicas(1)] {
        let disks = back_up(&world, nodes);
        restore(&mut world, nodes, disks);
    }
    world.heal();
    world.run_for(ms(1_000));
    // Commits raise the floors too, but end no loss's span.
    for round in 0..8 {
        for cell in [&one, &other] {
            while !is_committed(&world.ask(GATEWAY, append(&[cell], &format!("alone-{round}")))) {
                world.run_for(ms(100));
            }
        }
        world.run_for(ms(250));
    }
    let began = world.now();
    settled(world.ask(GATEWAY, append(&[&one, &other], "together")));
    assert!(world.now() - began < ms(500), "it took {:?}", world.now() - began);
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

/// From before the stage had any attempt but the opening of its cells.
fn early_backups() -> [[Disk; 3]; 2] {
    let mut world = stage();
    open_cells(&mut world);
    [NodeId::DIRECTORY, replicas(1)].map(|nodes| back_up(&world, nodes))
}

#[test]
fn a_seal_commits_though_the_directory_and_a_participant_that_was_read_have_lost_it() {
    // The directory or controller 1 comes late, or neither. Controller 2 is written to, or takes no part.
    for (late, written) in [(None, 1), (Some(0), 1), (Some(1), 1), (Some(1), 2)] {
        let mut world = stage();
        let [one, read, other] = open_cells(&mut world);
        let written = &[&one, &other][..written];
        let appends = written.iter().map(|cell| format!("append {cell}"));
        let steps = Vec::from_iter(appends.chain([format!("read {read}")]));
        settled(world.ask(GATEWAY, send(&one, probe::RUN, &steps, "acknowledged")));
        let (intact, lost) = ([replicas(0), replicas(2)], [NodeId::DIRECTORY, replicas(1)]);
        intact.into_iter().for_each(|nodes| stop(&mut world, nodes));
        for (nodes, disks) in lost.into_iter().zip(early_backups()) {
            restore(&mut world, nodes, disks);
        }
        let prompt = (0..2).filter(|&group| Some(group) != late).map(|group| lost[group]);
        prompt.chain(intact).for_each(|nodes| start(&mut world, nodes));
        world.run_for(ms(20_000));
        let cells = [one.clone(), written[written.len() - 1].clone()];
        assert_ends_with(&mut world, &cells, &["open", "acknowledged"]);
    }
}

#[test]
fn a_second_loss_disowns_nothing_from_between_the_two() {
    let lose_nothing = |world: &mut World| {
        stop(world, replicas(1));
        restore(world, replicas(1), back_up(world, replicas(1)));
        start(world, replicas(1));
        world.run_for(ms(10_000));
    };
    let mut world = stage();
    lose_nothing(&mut world);
    let [one, other, _] = open_cells(&mut world);
    history(&mut world, &other);
    world.run_for(ms(10_000));
    settled(world.ask(GATEWAY, append(&[&one, &other], "acknowledged")));
    let backup = back_up(&world, replicas(0));
    world.run_for(ms(30_000));
    lose_nothing(&mut world);
    restore(&mut world, replicas(0), backup);
    assert_ends_with(&mut world, &[one, other], &["open", "acknowledged"]);
}

fn restore_a_vote_without_its_seal(old_directory: Option<[Disk; 3]>) {
    let (mut world, cells) = half_sealed();
    let notices = world.run_for(ms(5_000));
    assert!(matches!(&notices[..], [Notice::Answered(_, a)] if is_committed(a)), "{notices:?}");
    let backup = back_up(&world, replicas(1));
    assert_ends_with(&mut world, &cells, &["open", "doubted"]);
    world.run_for(ms(30_000));
    restore(&mut world, replicas(1), backup);
    if let Some(disks) = old_directory {
        restore(&mut world, NodeId::DIRECTORY, disks);
    }
    world.heal();
    world.run_for(ms(15_000));
    assert_eq!(history(&mut world, &cells[1]), ["open", "doubted"]);
}

#[test]
fn a_restored_vote_commits_if_it_was_acknowledged_without_its_seal() {
    restore_a_vote_without_its_seal(None);
}

/// See journal/bug-restore-aborts-a-sealed-vote.md.
#[test]
#[should_panic(expected = "an attempt has one outcome")]
fn it_does_so_too_if_the_directory_has_lost_that_decision() {
    restore_a_vote_without_its_seal(Some(back_up(&stage(), NodeId::DIRECTORY)));
}

/// Controller 0 goes down with a seal, and controller 1 aborts. Then that and the directory lose it all.
fn abort_and_lose_it(step_on_controller_1: &str) {
    let mut world = stage();
    let [sealed, unsealed, _] = open_cells(&mut world);
    let steps = [format!("append {sealed}"), format!("{step_on_controller_1} {unsealed}")];
    world.request(GATEWAY, send(&sealed, probe::RUN, &steps, "aborted"));
    run_until_shown(&mut world, Sign::Seal, 1);
    stop(&mut world, replicas(1));
    world.run_for(ms(200));
    stop(&mut world, replicas(0));
    world.crash(GATEWAY, Death::PowerCut, ms(1_000));
    start(&mut world, replicas(1));
    world.run_for(ms(10_000));
    assert_eq!(pending(&world, 1), 0);
    for (nodes, disks) in [NodeId::DIRECTORY, replicas(1)].into_iter().zip(early_backups()) {
        restore(&mut world, nodes, disks);
    }
    assert_ends_with(&mut world, &[sealed, unsealed], &["open"]);
}

#[test]
fn a_seal_aborts_if_the_other_participant_has_lost_its_half() {
    abort_and_lose_it("append");
}

/// The disks that are left are as if it had been acknowledged. See journal/bug-lost-vote-counts-as-no.md.
#[test]
#[should_panic(expected = "an attempt has one outcome")]
fn an_abort_stands_though_every_disk_that_had_it_is_lost() {
    abort_and_lose_it("read");
}

#[test]
fn a_restored_seal_commits_though_a_restored_participant_was_only_read() {
    let mut world = stage();
    let [written, read, _] = open_cells(&mut world);
    let steps = [format!("append {written}"), format!("read {read}")];
    settled(world.ask(GATEWAY, send(&written, probe::RUN, &steps, "acknowledged")));
    let ([_, earlier], later) = (early_backups(), back_up(&world, replicas(0)));
    world.run_for(ms(30_000));
    restore(&mut world, replicas(0), later);
    restore(&mut world, replicas(1), earlier);
    world.heal();
    world.run_for(ms(15_000));
    let keys = history(&mut world, &written);
    assert_eq!(keys, ["open", "acknowledged"], "an acknowledged transaction is gone");
}

/// Appends to `written`, the first of which has the receipt, and only reads `read`.
fn append_and_read(written: &[String], read: &str, key: &str) -> Request {
    let appends = written.iter().map(|cell| format!("append {cell}"));
    send(&written[0], probe::RUN, &Vec::from_iter(appends.chain([format!("read {read}")])), key)
}

/// One that writes on controllers 0 and 2, and reads on controller 1. They all go down with only its seals.
fn acknowledged_by_three() -> (World, [String; 2]) {
    let mut world = stage();
    let [one, read, other] = open_cells(&mut world);
    let written = [one, other];
    settled(world.ask(GATEWAY, append_and_read(&written, &read, "acknowledged")));
    (0..3).for_each(|controller| stop(&mut world, replicas(controller)));
    world.run_for(ms(1_000));
    (world, written)
}

#[test]
fn an_intact_seal_waits_for_the_directory_though_it_hears_first_of_a_lost_vote() {
    let (mut world, written) = acknowledged_by_three();
    let [_, earlier] = early_backups();
    restore(&mut world, replicas(1), earlier);
    world.lose_all(Sign::Referral);
    (0..3).for_each(|controller| start(&mut world, replicas(controller)));
    world.run_for(ms(20_000));
    assert_ends_with(&mut world, &written, &["open", "acknowledged"]);
}

#[test]
fn one_of_three_that_is_late_to_hear_of_the_directorys_loss_does_not_abort() {
    for late in [0, 2] {
        let (mut world, written) = acknowledged_by_three();
        world.lose_all(Sign::Referral);
        [0, 2].into_iter().for_each(|controller| start(&mut world, replicas(controller)));
        world.run_for(ms(10_000));
        let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
        world.cut(&NodeId::DIRECTORY, &[leader(&world, late)], cut);
        for (nodes, disks) in [NodeId::DIRECTORY, replicas(1)].into_iter().zip(early_backups()) {
            restore(&mut world, nodes, disks);
            start(&mut world, nodes);
        }
        world.run_for(ms(20_000));
        assert_ends_with(&mut world, &written, &["open", "acknowledged"]);
    }
}

/// Each of the two that were written to is intact, or restored with its seal, or with its vote alone.
#[test]
fn any_seal_that_is_left_commits_beside_a_lost_vote() {
    let (unsealed, sealed, intact) = (Some(0), Some(1), None);
    let pairs = [
        [sealed, sealed],
        [sealed, unsealed],
        [unsealed, sealed],
        [sealed, intact],
        [intact, sealed],
    ];
    for (kept, is_directory_lost) in pairs.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        println!("{kept:?}, and the directory is lost: {is_directory_lost}");
        let mut world = stage();
        let [one, read, other] = open_cells(&mut world);
        let (written, groups) = ([one, other], [replicas(0), replicas(2)]);
        world.request(GATEWAY, append_and_read(&written, &read, "acknowledged"));
        run_until_shown(&mut world, Sign::Seal, 1);
        let with_votes = groups.map(|nodes| back_up(&world, nodes));
        run_until_shown(&mut world, Sign::Acknowledgement, 1);
        let backups = [with_votes, groups.map(|nodes| back_up(&world, nodes))];
        world.run_for(ms(30_000));
        let [directory, earlier] = early_backups();
        restore(&mut world, replicas(1), earlier);
        if is_directory_lost {
            restore(&mut world, NodeId::DIRECTORY, directory);
        }
        for (place, backup) in kept.into_iter().enumerate() {
            if let Some(backup) = backup {
                restore(&mut world, groups[place], backups[backup][place].clone());
            }
        }
        assert_ends_with(&mut world, &written, &["open", "acknowledged"]);
    }
}

#[test]
fn a_coordinator_that_is_sealing_takes_no_lost_vote_for_an_abort() {
    let mut world = stage();
    let [one, read, other] = open_cells(&mut world);
    let (written, earlier) = ([one, other], back_up(&world, replicas(1)));
    world.request(GATEWAY, append_and_read(&written, &read, "sealed"));
    run_until_shown(&mut world, Sign::Seal, 1);
    restore(&mut world, replicas(1), earlier);
    world.run_for(ms(200));
    stop(&mut world, replicas(2));
    world.lose_all(Sign::Referral);
    start(&mut world, replicas(1));
    world.run_for(ms(4_000));
    assert_eq!(pending(&world, 0), 1, "the directory may have upheld a seal");
    assert_ends_with(&mut world, &written, &["open", "sealed"]);
}

#[test]
fn a_doubt_that_was_heard_and_then_lost_does_not_hold_a_seal_for_ever() {
    let mut world = stage();
    let [written, read, _] = open_cells(&mut world);
    world.request(GATEWAY, append_and_read(slice::from_ref(&written), &read, "doubted"));
    run_until_shown(&mut world, Sign::Seal, 1);
    world.lose_all(Sign::Referral);
    stop(&mut world, replicas(1));
    world.run_for(ms(200));
    world.crash(GATEWAY, Death::PowerCut, ms(1_000));
    start(&mut world, replicas(1));
    world.run_for(ms(10_000));
    assert_eq!([0, 1].map(|controller| pending(&world, controller)), [1; 2]);
    for (nodes, disks) in [NodeId::DIRECTORY, replicas(1)].into_iter().zip(early_backups()) {
        restore(&mut world, nodes, disks);
    }
    assert_ends_with(&mut world, &[written.clone(), written], &["open", "doubted"]);
}

/// Controller 0 is backed up with a seal, and controller 1, which was only read, doubts and aborts.
/// Then both are restored, the second from before its vote.
fn abort_and_restore_both(is_settled_between: bool) {
    let mut world = stage();
    let [written, read, _] = open_cells(&mut world);
    world.request(GATEWAY, append_and_read(slice::from_ref(&written), &read, "aborted"));
    run_until_shown(&mut world, Sign::Seal, 1);
    stop(&mut world, replicas(1));
    world.run_for(ms(200));
    stop(&mut world, replicas(0));
    world.crash(GATEWAY, Death::PowerCut, ms(1_000));
    let ([_, earlier], later) = (early_backups(), back_up(&world, replicas(0)));
    start(&mut world, replicas(1));
    world.run_for(ms(10_000));
    assert_eq!(pending(&world, 1), 0);
    if is_settled_between {
        start(&mut world, replicas(0));
    }
    world.run_for(ms(30_000));
    restore(&mut world, replicas(0), later);
    restore(&mut world, replicas(1), earlier);
    assert_ends_with(&mut world, &[written.clone(), written], &["open"]);
}

#[test]
fn a_restored_seal_beside_a_lost_vote_aborts_if_the_directory_still_has_the_abort() {
    abort_and_restore_both(false);
}

#[test]
fn an_abort_stands_though_both_participants_have_lost_it_and_the_directory_has_dropped_it() {
    abort_and_restore_both(true);
}

/// One controller is backed up with its vote as the other two go down. It seals, and the directory upholds that.
/// Once it is restored all three doubt, and they hear each other long before they hear the directory.
#[test]
fn doubts_are_not_unanimous_if_one_is_restored_from_before_its_seal() {
    for restored in 0..3 {
        let mut world = stage();
        let mut cells = open_cells(&mut world);
        cells.swap(0, restored.into());
        world.request(GATEWAY, append(&cells.each_ref(), "acknowledged"));
        run_until_shown(&mut world, Sign::Seal, 1);
        let backup = back_up(&world, replicas(restored));
        (0..3).filter(|&it| it != restored).for_each(|it| stop(&mut world, replicas(it)));
        let notices = world.run_for(ms(5_000));
        assert!(matches!(&notices[..], [Notice::Answered(_, a)] if is_committed(a)), "{notices:?}");
        restore(&mut world, replicas(restored), backup);
        world.lose_all(Sign::Referral);
        (0..3).for_each(|controller| start(&mut world, replicas(controller)));
        world.run_for(ms(20_000));
        assert_ends_with(&mut world, &cells, &["open", "acknowledged"]);
    }
}

#[test]
fn a_restored_seal_beside_a_restored_doubt_aborts_if_the_directory_still_has_the_abort() {
    let (mut world, cells) = half_sealed();
    stop(&mut world, replicas(0));
    world.crash(GATEWAY, Death::PowerCut, ms(1_000));
    let backups = [0, 1].map(|controller| back_up(&world, replicas(controller)));
    start(&mut world, replicas(1));
    world.run_for(ms(10_000));
    assert_ends_with(&mut world, &cells, &["open"]);
    world.run_for(ms(30_000));
    for (controller, disks) in (0..).zip(backups) {
        restore(&mut world, replicas(controller), disks);
    }
    assert_ends_with(&mut world, &cells, &["open"]);
}

/// They used to abort by themselves, and now wait for the directory, or for the lowest of them.
#[test]
fn doubts_alone_hold_nothing_for_ever_whichever_groups_accept_a_loss() {
    let groups = [replicas(0), replicas(1), NodeId::DIRECTORY];
    for losses in 1..1 << groups.len() {
        println!("losses: {losses:03b}");
        let mut world = stage();
        let [one, other, _] = open_cells(&mut world);
        world.request(GATEWAY, append(&[&one, &other], "doubted"));
        run_until_shown(&mut world, Sign::Seal, 1);
        world.crash(GATEWAY, Death::PowerCut, ms(1_000));
        groups.into_iter().for_each(|nodes| stop(&mut world, nodes));
        world.run_for(ms(1_000));
        for place in (0..groups.len()).filter(|place| losses >> place & 1 == 1) {
            let disks = back_up(&world, groups[place]);
            restore(&mut world, groups[place], disks);
        }
        assert_ends_with(&mut world, &[one, other], &["open"]);
        assert!(world.coverage().times(Counter::Doubted) >= 2);
    }
}

/// The coordinator stands still from its first seals until the restore, and then sends them again.
#[test]
fn a_restored_vote_takes_no_seal_since_it_may_have_been_doubted() {
    for thawed_after in (0..=2_000).step_by(250) {
        println!("thawed after {thawed_after} ms");
        let (mut world, cells) = half_sealed();
        world.freeze(GATEWAY, ms(10_000 + thawed_after));
        world.isolate(&[GATEWAY], Cut { until: world.now() + ms(9_000), holds_messages: false });
        stop(&mut world, replicas(0));
        let backup = back_up(&world, replicas(1));
        start(&mut world, replicas(1));
        world.run_for(ms(7_000));
        assert_eq!(pending(&world, 1), 0);
        restore(&mut world, replicas(1), backup);
        world.run_for(ms(3_000));
        start(&mut world, replicas(1));
        world.run_for(ms(5_000));
        // It would send the transaction again, as a new attempt.
        world.crash(GATEWAY, Death::PowerCut, ms(1_000));
        assert_ends_with(&mut world, &cells, &["open"]);
    }
}
