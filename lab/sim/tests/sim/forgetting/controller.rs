//! Disks of one controller forget.

use std::time::Duration;

use hopwire_model::{GroupId, Layout, NodeId};
use hopwire_sim::world::{Backup, Death, Notice, Sign, World};
use hopwire_sim::{Cluster, Plan, await_service};

use super::{GROUP, assert_stops_and_says_so, assert_waits_for_its_operator, stop_all};
use crate::stage::*;

/// Those of [`GROUP`].
const NODES: [NodeId; 3] = spread(GROUP.0);
const PAYMENTS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Forgets {
    Nothing,
    Everything,
    /// It is restored from before the payments.
    TheLatest,
    /// Only the note of the log's end, or a later vote, is left of the payments.
    TheEnd,
    /// The entries of the first payment, and not those after it.
    TheMiddle,
    /// The whole log but for its note.
    AllEntries,
}

/// Only the first two replicas have the payments, each of which also appends on another controller.
struct Scene {
    world: World,
    cells: [String; 2],
    old: [Backup; 3],
    real: [Backup; 3],
    /// The first index that the third replica lacks.
    unshared: u64,
}

impl Scene {
    fn new() -> Self {
        let mut world = stage();
        let [own, other, _] = open_cells(&mut world);
        let laggard = NODES[2];
        world.crash(laggard, Death::PowerCut, FOR_GOOD);
        let old = NODES.map(|node| world.backup(node));
        let unshared = last_index(&world, laggard) + 1;
        for key in 0..PAYMENTS {
            assert!(is_committed(&world.ask(GATEWAY, append(&[&other, &own], &key.to_string()))));
        }
        world.run_for(ms(1_500));
        stop(&mut world, NODES);
        let real = NODES.map(|node| world.backup(node));
        Self { world, cells: [own, other], old, real, unshared }
    }

    fn forget(&mut self, seat: usize, forgets: Forgets) {
        let (node, world, from) = (NODES[seat], &mut self.world, self.unshared);
        match forgets {
            Forgets::Nothing => {}
            Forgets::Everything => world.empty_disk(node),
            Forgets::TheLatest => world.restore(node, self.old[seat].clone()),
            Forgets::TheEnd => world.lose_entries(node, GROUP.into(), from..u64::MAX),
            Forgets::TheMiddle => world.lose_entries(node, GROUP.into(), from..from + 2),
            Forgets::AllEntries => world.lose_entries(node, GROUP.into(), 0..u64::MAX),
        }
    }

    fn old_beside_empty() -> Self {
        let mut scene = Self::new();
        scene.forget(0, Forgets::Everything);
        scene.forget(1, Forgets::TheLatest);
        scene
    }

    fn assert_heals_once_real_disk_is_back(&mut self, seat: usize) {
        let node = NODES[seat];
        stop(&mut self.world, [node]);
        self.world.restore(node, self.real[seat].clone());
        self.assert_heals();
    }

    fn assert_heals(&mut self) {
        self.world.heal();
        await_service(&mut self.world, |_, _| {});
        for cell in &self.cells {
            assert_eq!(history(&mut self.world, cell).len(), 1 + PAYMENTS);
        }
        assert_eq!(self.world.laggard(), None);
    }
}

fn last_index(world: &World, node: NodeId) -> u64 {
    world.log(node, GROUP.into()).entries.last().unwrap().position.index
}

const LOSSES: [Forgets; 5] = [
    Forgets::Everything,
    Forgets::TheLatest,
    Forgets::TheEnd,
    Forgets::TheMiddle,
    Forgets::AllEntries,
];

#[test]
fn whatever_both_holders_of_a_commit_forget_the_group_waits_for_a_real_disk() {
    for (number, one) in LOSSES.into_iter().enumerate() {
        for other in LOSSES {
            println!("{one:?} and {other:?}");
            let mut scene = Scene::new();
            scene.forget(0, one);
            scene.forget(1, other);
            scene.world.heal();
            assert_stops_and_says_so(&mut scene.world, GROUP);
            scene.assert_heals_once_real_disk_is_back(number % 2);
        }
    }
}

/// The other holder has every commit, and the directory's landmark proves it.
#[test]
fn one_holder_and_the_laggard_may_both_forget() {
    for holder in LOSSES {
        for laggard in [Forgets::Nothing, Forgets::AllEntries, Forgets::Everything] {
            println!("{holder:?} and {laggard:?}");
            let mut scene = Scene::new();
            scene.forget(0, holder);
            scene.forget(2, laggard);
            scene.assert_heals();
        }
    }
}

#[test]
fn two_replicas_go_on_without_the_third_only_if_one_has_every_commit() {
    for forgets in LOSSES.into_iter().chain([Forgets::Nothing]) {
        println!("{forgets:?}");
        let (mut scene, [_, holder, laggard]) = (Scene::new(), NODES);
        scene.forget(1, forgets);
        [holder, laggard].into_iter().for_each(|node| scene.world.start_now(node));
        scene.world.run_for(ms(8_000));
        assert_eq!(replica_on(&scene.world, laggard).leader.is_some(), forgets == Forgets::Nothing);
        scene.assert_heals();
    }
}

/// The third died with them, while the group was full, so only the operator can write it off.
#[test]
fn two_replicas_that_start_before_the_directory_go_on_if_the_third_is_declared_gone() {
    let (mut world, [a, b, gone]) = (stage(), NODES);
    let [own, ..] = open_cells(&mut world);
    stop_all(&mut world);
    world.run_for(ms(1_000));
    [a, b].into_iter().for_each(|node| world.start_without(node, &[gone]));
    world.others(&NODES).into_iter().for_each(|node| world.start_now(node));
    world.run_for(ms(15_000));
    assert!(replica_on(&world, a).leader.is_some(), "they still wait");
    assert_eq!(history(&mut world, &own), ["open"]);
}

#[test]
fn the_directory_remembers_how_far_a_controller_had_come_through_a_restart_of_everything() {
    let mut scene = Scene::old_beside_empty();
    stop_all(&mut scene.world);
    // However long the directory takes.
    NODES.into_iter().for_each(|node| scene.world.start_now(node));
    scene.world.run_for(ms(20_000));
    scene.world.heal();
    assert_stops_and_says_so(&mut scene.world, GROUP);
    scene.assert_heals_once_real_disk_is_back(0);
}

#[test]
fn old_disks_are_noticed_though_the_directory_has_lost_its_own() {
    let mut scene = Scene::new();
    scene.forget(0, Forgets::TheLatest);
    scene.forget(1, Forgets::TheLatest);
    stop_all(&mut scene.world);
    // No landmark is still on its way.
    scene.world.run_for(ms(10_000));
    DIRECTORY.into_iter().for_each(|node| scene.world.empty_disk(node));
    scene.world.heal();
    scene.world.run_for(ms(28_000));
    let has_leader = |node| scene.world.replica(node, GROUP).is_some_and(|it| it.leader.is_some());
    assert!(!NODES.into_iter().any(has_leader), "it went on");
}

/// The directory can still tell the time, for five seconds, but it saves nothing of what it hears.
#[test]
fn work_does_not_run_far_ahead_of_a_directory_whose_disks_hang() {
    let (mut world, [a, b, laggard]) = (stage(), NODES);
    let [own, other, _] = open_cells(&mut world);
    stop(&mut world, [laggard]);
    world.run_for(ms(3_000));
    DIRECTORY.into_iter().for_each(|node| world.stall_disk(node, ms(20_000)));
    for key in 0..16 {
        world.request(GATEWAY, append(&[&other, &own], &key.to_string()));
        world.run_for(ms(100));
    }
    world.run_for(ms(1_000));
    let old = [a, b].map(|node| (node, world.backup(node)));
    let ticket = world.request(GATEWAY, append(&[&other, &own], "late"));
    let is_acknowledged = world.run_for(ms(2_000)).iter().any(|notice| {
        matches!(notice, Notice::Answered(to, it) if Some(*to) == ticket && is_committed(it))
    });
    stop_all(&mut world);
    old.into_iter().for_each(|(node, disk)| world.restore(node, disk));
    world.heal();
    if is_acknowledged {
        world.run_for(ms(10_000));
        return assert_stops_and_says_so(&mut world, GROUP);
    }
    await_service(&mut world, |_, _| {});
    assert_eq!(history(&mut world, &own).len(), history(&mut world, &other).len());
}

/// One payment is acknowledged, and every node dies at that instant. Of the two disks that have it,
/// one comes back empty, and one has lost only that moment.
fn assert_last_moment_is_noticed(third_away_for: Duration, gateway: NodeId) {
    let (mut world, [a, b, c]) = (stage(), NODES);
    let [own, other, _] = open_cells(&mut world);
    stop(&mut world, [c]);
    world.run_for(third_away_for);
    let old = world.backup(b);
    assert!(is_committed(&world.ask(gateway, append(&[&other, &own], "last"))));
    stop_all(&mut world);
    world.run_for(ms(1_000));
    let real = world.backup(a);
    world.empty_disk(a);
    world.restore(b, old);
    world.heal();
    world.run_for(ms(5_000));
    assert_stops_and_says_so(&mut world, GROUP);
    stop(&mut world, [a]);
    world.restore(a, real);
    world.heal();
    await_service(&mut world, |_, _| {});
    assert_eq!([own, other].map(|cell| history(&mut world, &cell)), [["open", "last"]; 2]);
}

#[test]
fn a_group_that_is_short_of_a_replica_does_not_forget_even_its_last_moment() {
    // At every phase of the polls, one of which may tell the directory by chance.
    for (turn, gateway) in (0..6).zip(DIRECTORY.into_iter().cycle()) {
        assert_last_moment_is_noticed(ms(1_200 + 45 * turn), gateway);
    }
}

#[test]
fn nor_does_a_group_whose_third_replica_fails_in_that_very_moment() {
    (0..6).for_each(|turn| assert_last_moment_is_noticed(ms(45 * turn), GATEWAY));
}

#[test]
fn a_directory_with_very_slow_disks_still_lets_work_through() {
    let mut world = stage();
    let [own, other, _] = open_cells(&mut world);
    DIRECTORY.into_iter().for_each(|node| world.slow_disk(node, ms(500), FOR_GOOD));
    for key in 0..30 {
        world.run_for(ms(300));
        assert!(is_committed(&world.ask(GATEWAY, append(&[&other, &own], &key.to_string()))));
    }
}

/// A whole group acknowledges a payment, and every node dies at that instant. The `forgetful` seats
/// come back without it. If one is left, it stays away.
fn assert_whole_groups_last_moment_is_noticed(forgetful: &[usize]) {
    // At every phase of the polls, one of which may tell the directory by chance.
    for turn in 0..6 {
        let mut world = stage();
        let [own, ..] = open_cells(&mut world);
        world.run_for(ms(1_000 + 45 * turn));
        let forgetful = Vec::from_iter(forgetful.iter().map(|&seat| NODES[seat]));
        let old = Vec::from_iter(forgetful.iter().map(|&node| (node, world.backup(node))));
        assert!(is_committed(&world.ask(GATEWAY, append(&[&own], "last"))));
        stop_all(&mut world);
        world.run_for(ms(1_000));
        for (node, disk) in old {
            world.restore(node, disk);
            world.start_now(node);
        }
        world.others(&NODES).into_iter().for_each(|node| world.start_now(node));
        world.run_for(ms(15_000));
        let goes_on = replica_on(&world, forgetful[0]).leader.is_some();
        assert!(!goes_on || history(&mut world, &own) == ["open", "last"], "a payment was lost");
    }
}

/// Every node dies `after` a transaction on two controllers was sent, and the disks of [`GROUP`] go back to
/// before it. The directory has heard nothing of it from that group.
fn forget_one_half(after: Duration) -> Scene {
    let mut world = stage();
    let [own, other, _] = open_cells(&mut world);
    let old = NODES.map(|node| world.backup(node));
    DIRECTORY.into_iter().for_each(|node| world.stall_disk(node, after + ms(500)));
    world.request(GATEWAY, append(&[&other, &own], "last"));
    world.run_for(after);
    stop_all(&mut world);
    world.run_for(ms(1_000));
    let real = NODES.map(|node| world.backup(node));
    let mut scene = Scene { world, cells: [own, other], old, real, unshared: 0 };
    (0..3).for_each(|seat| scene.forget(seat, Forgets::TheLatest));
    scene
}

#[test]
fn three_disks_that_forget_their_half_of_a_transaction_are_noticed_by_the_other_participant() {
    let mut stops = 0;
    for after_ms in (40..=400).step_by(40) {
        let Scene { mut world, cells, real: [real, ..], .. } = forget_one_half(ms(after_ms));
        world.heal();
        world.run_for(ms(12_000));
        if world.has_stopped_for_a_loss(GROUP.into()) {
            stops += 1;
            stop(&mut world, [NODES[0]]);
            world.restore(NODES[0], real);
            world.heal();
        }
        await_service(&mut world, |_, _| {});
        let [own, other] = cells.map(|cell| history(&mut world, &cell));
        assert_eq!(own, other, "half of it, after {after_ms} ms");
    }
    assert!((1..10).contains(&stops), "the scene was missed: {stops}");
}

/// The operator's word trusts no disk. So the two must not go on, and then disown a vote that a seal rests on.
#[test]
fn so_are_two_beside_a_third_that_is_declared_gone() {
    let (mut stops, [a, b, gone]) = (0, NODES);
    for after_ms in (40..=400).step_by(40) {
        let Scene { mut world, cells, .. } = forget_one_half(ms(after_ms));
        [a, b].into_iter().for_each(|node| world.start_without(node, &[gone]));
        world.others(&NODES).into_iter().for_each(|node| world.start_now(node));
        world.run_for(ms(20_000));
        if world.leader(GROUP.into()).is_none() {
            assert!(replica_on(&world, a).consensus.lacks_commits(), "after {after_ms} ms");
            stops += 1;
        } else {
            let [own, other] = cells.map(|cell| history(&mut world, &cell));
            assert_eq!(own, other, "half of it, after {after_ms} ms");
        }
    }
    assert!((1..10).contains(&stops), "the scene was missed: {stops}");
}

fn forget_one_half_while_the_other_is_down() -> World {
    let (Scene { mut world, .. }, away) = (forget_one_half(ms(400)), spread(1));
    world.let_diverge(GROUP.into());
    world.others(&away).into_iter().for_each(|node| world.start_now(node));
    world.run_for(ms(20_000));
    world
}

#[test]
fn a_group_whose_only_witness_is_down_waits_for_the_operator() {
    let Scene { mut world, .. } = forget_one_half(ms(400));
    world.send_operator_away();
    world.let_diverge(GROUP.into());
    world.others(&spread(1)).into_iter().for_each(|node| world.start_now(node));
    assert_waits_for_its_operator(&mut world, GroupId::Directory);
}

#[test]
fn a_participant_that_returns_late_stops_the_group_that_has_gone_on_without_its_half() {
    let mut world = forget_one_half_while_the_other_is_down();
    assert!(world.leader(GROUP.into()).is_some(), "it waits for a controller that is down");
    world.heal();
    assert_stops_and_says_so(&mut world, GROUP);
    for node in NODES {
        world.crash(node, Death::Killed, ms(100));
        world.run_for(ms(2_000));
    }
    assert_stops_and_says_so(&mut world, GROUP);
}

#[test]
fn so_it_does_if_that_groups_replicas_have_since_restarted_in_turn() {
    let mut world = forget_one_half_while_the_other_is_down();
    for node in NODES {
        world.crash(node, Death::Killed, ms(100));
        world.run_for(ms(6_000));
    }
    world.heal();
    assert_stops_and_says_so(&mut world, GROUP);
}

#[test]
fn so_it_does_if_it_has_logged_a_position_of_the_new_history_before_it_is_asked() {
    let mut world = forget_one_half_while_the_other_is_down();
    world.heal();
    world.lose_all(Sign::RollCall);
    world.run_for(ms(15_000));
    let [own, other] = [0, 1].map(|it| cells(&world, it).nth(1).unwrap());
    for cell in [&own, &other] {
        settled(world.ask(GATEWAY, send(cell, hopwire_check::probe::OPEN, &[], "open")));
    }
    assert!(is_committed(&world.ask(GATEWAY, append(&[&other, &own], "new"))));
    world.run_for(ms(1_000));
    world.heal();
    assert_stops_and_says_so(&mut world, GROUP);
}

#[test]
fn a_gateway_that_keeps_running_notices_the_loss_of_what_it_has_acknowledged() {
    let mut world = stage();
    let [own, ..] = open_cells(&mut world);
    // Its landmark makes the next one wait.
    assert!(is_committed(&world.ask(GATEWAY, append(&[&own], "first"))));
    let old = NODES.map(|node| (node, world.backup(node)));
    let another = cells(&world, GROUP.0).nth(1).unwrap();
    assert!(is_committed(
        &world.ask(GATEWAY, send(&another, hopwire_check::probe::OPEN, &[], "last"))
    ));
    stop(&mut world, NODES);
    old.into_iter().for_each(|(node, disk)| world.restore(node, disk));
    world.heal();
    assert_stops_and_says_so(&mut world, GROUP);
}

/// No disk is left with a trace of the payment, and its gateway has forgotten it too.
#[test]
fn three_disks_that_all_forget_their_last_moment_do_not_serve_unasked() {
    for turn in 0..6 {
        let mut world = stage();
        let [own, ..] = open_cells(&mut world);
        world.send_operator_away();
        world.run_for(ms(1_000 + 45 * turn));
        let old = NODES.map(|node| (node, world.backup(node)));
        assert!(is_committed(&world.ask(GATEWAY, append(&[&own], "last"))));
        stop(&mut world, NODES);
        world.crash(GATEWAY, Death::Killed, ms(100));
        old.into_iter().for_each(|(node, disk)| world.restore(node, disk));
        NODES.into_iter().for_each(|node| world.start_now(node));
        world.run_for(ms(15_000));
        if !world.has_stopped_for_a_loss(GROUP.into()) {
            assert_waits_for_its_operator(&mut world, GROUP);
        }
    }
}

#[test]
fn so_are_two_that_start_without_the_third() {
    assert_whole_groups_last_moment_is_noticed(&[0, 1]);
}

/// The third replica is well, but dies with the others, at the instant of the answer.
#[test]
fn a_power_cut_of_everything_loses_no_answer_in_silence_whichever_two_disks_forget() {
    for (gateway, seat) in DIRECTORY.into_iter().flat_map(|it| [0, 1, 2].map(|s| (it, s))) {
        let mut world = stage();
        let [own, ..] = open_cells(&mut world);
        let [emptied, set_back] = [seat, (seat + 1) % 3].map(|seat| NODES[seat]);
        world.run_for(ms(1_000));
        let old = world.backup(set_back);
        assert!(is_committed(&world.ask(gateway, append(&[&own], "last"))));
        stop_all(&mut world);
        world.run_for(ms(1_000));
        world.empty_disk(emptied);
        world.restore(set_back, old);
        world.heal();
        world.run_for(ms(15_000));
        if !world.has_stopped_for_a_loss(GROUP.into()) {
            await_service(&mut world, |_, _| {});
            assert_eq!(history(&mut world, &own), ["open", "last"], "at {gateway:?}");
        }
    }
}

/// On three nodes the directory stops too, until the empty one has made its replica again.
#[test]
fn one_empty_disk_beside_a_restarted_laggard_is_not_called_a_loss_and_heals() {
    let cluster = Cluster::packed(3, Layout::Spread);
    let mut world = stage_planned(Plan { cluster, ..Plan::ordinary(1, 3) });
    let ([cell, ..], [emptied, laggard, whole]) = (open_cells(&mut world), DIRECTORY);
    world.cut(&[emptied, whole], &[laggard], for_good(&world));
    settled(world.ask(whole, append(&[&cell], "paid")));
    world.crash(laggard, Death::Killed, FOR_GOOD);
    world.crash(emptied, Death::Killed, FOR_GOOD);
    world.empty_disk(emptied);
    world.heal();
    world.run_for(ms(2_000));
    assert!(!world.has_stopped_for_a_loss(GROUP.into()));
    await_service(&mut world, |_, _| {});
    assert_eq!(history(&mut world, &cell), ["open", "paid"]);
}

/// A seal lets its holder refer a commit. So no vote may be reported while two disks can still forget it
/// unnoticed, or the other participant commits while this one serves on without the transaction.
#[test]
fn two_disks_forget_a_vote_that_a_seal_rests_on() {
    let (mut stopped, mut forgotten) = (0, 0);
    for after_ms in (20..400).step_by(20) {
        let mut world = stage();
        let [own, other, _] = open_cells(&mut world);
        let [first, reporter, laggard] = NODES;
        assert_eq!([leader(&world, GROUP.0), near(&world, GROUP.0)], [first, reporter]);
        stop(&mut world, [laggard]);
        let (old, before) = (world.backup(reporter), last_index(&world, reporter));
        world.request(GATEWAY, append(&[&other, &own], "last"));
        let was_answered = !world.run_for(ms(after_ms)).is_empty();
        let was_on_two_disks = last_index(&world, reporter) > before;
        stop(&mut world, [first, reporter, GATEWAY]);
        world.run_for(ms(2_000));
        world.empty_disk(first);
        world.restore(reporter, old);
        world.heal();
        world.run_for(ms(12_000));
        let theirs = history(&mut world, &other);
        assert!(!was_answered || theirs == ["open", "last"], "after {after_ms} ms: {theirs:?}");
        if world.has_stopped_for_a_loss(GROUP.into()) {
            stopped += 1;
        } else {
            assert_eq!(history(&mut world, &own), theirs, "half of it, after {after_ms} ms");
            forgotten += u32::from(was_on_two_disks);
        }
    }
    assert!(stopped > 0 && forgotten > 0, "the scene was missed: {stopped} and {forgotten}");
}
