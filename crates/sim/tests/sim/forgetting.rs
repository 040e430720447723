//! Several disks of one group forget at once. Every commit is kept, or the group stops and says so.

use std::time::Duration;

use hopwire_consensus::Loss;
use hopwire_controller::{Answer, Counter, Request};
use hopwire_model::{ControllerId, Digest, NodeId, Time};
use hopwire_sim::world::{Cut, Death, Notice, Sign, World};
use hopwire_sim::{Disk, await_drained, await_service};

use crate::stage::*;

const GROUP: ControllerId = ControllerId(0);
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
    old: [Disk; 3],
    real: [Disk; 3],
    /// The first index that the third replica lacks.
    unshared: u64,
}

impl Scene {
    fn new() -> Self {
        let mut world = stage();
        let [own, other, _] = open_cells(&mut world);
        let laggard = GROUP.replicas()[2];
        world.crash(laggard, Death::PowerCut, FOR_GOOD);
        let old = GROUP.replicas().map(|node| world.copy_disk(node));
        let unshared = last_index(&world, laggard) + 1;
        for key in 0..PAYMENTS {
            assert!(is_committed(&world.ask(GATEWAY, append(&[&other, &own], &key.to_string()))));
        }
        world.run_for(ms(1_500));
        stop(&mut world, GROUP.replicas());
        let real = GROUP.replicas().map(|node| world.copy_disk(node));
        Self { world, cells: [own, other], old, real, unshared }
    }

    fn forget(&mut self, seat: usize, forgets: Forgets) {
        let (node, world, from) = (GROUP.replicas()[seat], &mut self.world, self.unshared);
        match forgets {
            Forgets::Nothing => {}
            Forgets::Everything => world.empty_disk(node),
            Forgets::TheLatest => world.put_disk(node, self.old[seat].clone()),
            Forgets::TheEnd => world.lose_entries(node, from..u64::MAX),
            Forgets::TheMiddle => world.lose_entries(node, from..from + 2),
            Forgets::AllEntries => world.lose_entries(node, 0..u64::MAX),
        }
    }

    fn old_beside_empty() -> Self {
        let mut scene = Self::new();
        scene.forget(0, Forgets::Everything);
        scene.forget(1, Forgets::TheLatest);
        scene
    }

    fn assert_heals_once_real_disk_is_back(&mut self, seat: usize) {
        let node = GROUP.replicas()[seat];
        stop(&mut self.world, [node]);
        self.world.put_disk(node, self.real[seat].clone());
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
    world.log(node).entries.last().unwrap().position.index
}

fn stop(world: &mut World, nodes: impl IntoIterator<Item = NodeId>) {
    nodes.into_iter().for_each(|node| world.crash(node, Death::PowerCut, FOR_GOOD));
}

#[track_caller]
fn assert_stops_and_says_so(world: &mut World, group: [NodeId; 3]) {
    world.run_for(ms(8_000));
    let statuses = Vec::from_iter(group.iter().filter_map(|&node| world.status(node)));
    assert!(statuses.iter().all(|status| status.leader.is_none()), "it went on");
    let mut logs = statuses.iter().map(|status| &status.consensus);
    assert!(logs.any(|log| log.loss.is_some() || log.gap.is_some_and(|gap| gap.is_stuck)));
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
            assert_stops_and_says_so(&mut scene.world, GROUP.replicas());
            scene.assert_heals_once_real_disk_is_back(number % 2);
        }
    }
}

/// Neither an empty disk nor an old one knows what it had. The third may lack the last commits, of
/// which the directory has yet to hear.
#[test]
fn one_holder_and_the_laggard_may_both_forget_if_either_knows_how_much() {
    for holder in LOSSES {
        for laggard in [Forgets::Nothing, Forgets::AllEntries, Forgets::Everything] {
            println!("{holder:?} and {laggard:?}");
            let mut scene = Scene::new();
            scene.forget(0, holder);
            scene.forget(2, laggard);
            if laggard == Forgets::Everything && [laggard, Forgets::TheLatest].contains(&holder) {
                scene.world.heal();
                assert_stops_and_says_so(&mut scene.world, GROUP.replicas());
                scene.assert_heals_once_real_disk_is_back(2);
            }
            scene.assert_heals();
        }
    }
}

#[test]
fn the_override_loses_nothing_whatever_the_trusted_disk_has_forgotten() {
    for forgets in LOSSES.into_iter().chain([Forgets::Nothing]) {
        println!("{forgets:?}");
        let (mut scene, [_, trusted, laggard]) = (Scene::new(), GROUP.replicas());
        scene.forget(1, forgets);
        [trusted, laggard].into_iter().for_each(|node| scene.world.start_with_override(node));
        scene.world.run_for(ms(8_000));
        let status = scene.world.status(laggard).unwrap();
        assert_eq!(status.leader.is_some(), forgets == Forgets::Nothing);
        if forgets == Forgets::TheLatest {
            assert!(matches!(status.consensus.loss, Some(Loss::UpTo(_))));
        }
        scene.assert_heals();
    }
}

/// Each of the two first hears from the other that it still awaits the directory.
#[test]
fn the_override_works_for_two_replicas_that_start_before_the_directory() {
    let (mut world, [a, b, _]) = (stage(), GROUP.replicas());
    let [own, ..] = open_cells(&mut world);
    let nodes = world.topology().nodes();
    stop(&mut world, nodes);
    world.run_for(ms(1_000));
    [a, b].into_iter().for_each(|node| world.start_with_override(node));
    world.others(&GROUP.replicas()).into_iter().for_each(|node| world.start_now(node));
    world.run_for(ms(15_000));
    assert!(world.status(a).unwrap().leader.is_some(), "they still wait");
    assert_eq!(history(&mut world, &own), ["open"]);
}

#[test]
fn the_directory_remembers_how_far_a_controller_had_come_through_a_restart_of_everything() {
    let mut scene = Scene::old_beside_empty();
    let nodes = scene.world.topology().nodes();
    stop(&mut scene.world, nodes);
    // However long the directory takes.
    GROUP.replicas().into_iter().for_each(|node| scene.world.start_now(node));
    scene.world.run_for(ms(20_000));
    scene.world.heal();
    assert_stops_and_says_so(&mut scene.world, GROUP.replicas());
    scene.assert_heals_once_real_disk_is_back(0);
}

/// See journal/bug-old-controller-beside-a-lost-directory.md.
#[test]
#[should_panic(expected = "it went on")]
fn old_disks_are_noticed_though_the_directory_has_lost_its_own() {
    let mut scene = Scene::new();
    scene.forget(0, Forgets::TheLatest);
    scene.forget(1, Forgets::TheLatest);
    let nodes = scene.world.topology().nodes();
    stop(&mut scene.world, nodes);
    // No landmark is still on its way.
    scene.world.run_for(ms(10_000));
    for node in NodeId::DIRECTORY {
        scene.world.empty_disk(node);
        scene.world.accept_loss(node);
    }
    scene.world.heal();
    scene.world.run_for(ms(20_000));
    assert_stops_and_says_so(&mut scene.world, GROUP.replicas());
}

/// The directory can still tell the time, for five seconds, but it saves nothing of what it hears.
#[test]
fn work_does_not_run_far_ahead_of_a_directory_whose_disks_hang() {
    let (mut world, [a, b, laggard]) = (stage(), GROUP.replicas());
    let [own, other, _] = open_cells(&mut world);
    stop(&mut world, [laggard]);
    world.run_for(ms(3_000));
    NodeId::DIRECTORY.into_iter().for_each(|node| world.stall_disk(node, ms(20_000)));
    for key in 0..16 {
        world.request(GATEWAY, append(&[&other, &own], &key.to_string()));
        world.run_for(ms(100));
    }
    world.run_for(ms(1_000));
    let old = [a, b].map(|node| (node, world.copy_disk(node)));
    let ticket = world.request(GATEWAY, append(&[&other, &own], "late"));
    let is_acknowledged = world.run_for(ms(2_000)).iter().any(|notice| {
        matches!(notice, Notice::Answered(to, it) if Some(*to) == ticket && is_committed(it))
    });
    let nodes = world.topology().nodes();
    stop(&mut world, nodes);
    old.into_iter().for_each(|(node, disk)| world.put_disk(node, disk));
    world.heal();
    if is_acknowledged {
        world.run_for(ms(10_000));
        return assert_stops_and_says_so(&mut world, GROUP.replicas());
    }
    await_service(&mut world, |_, _| {});
    assert_eq!(history(&mut world, &own).len(), history(&mut world, &other).len());
}

/// One payment is acknowledged, and every node dies at that instant. Of the two disks that have it,
/// one comes back empty, and one has lost only that moment.
fn assert_last_moment_is_noticed(third_away_for: Duration, gateway: NodeId) {
    let (mut world, [a, b, c]) = (stage(), GROUP.replicas());
    let [own, other, _] = open_cells(&mut world);
    stop(&mut world, [c]);
    world.run_for(third_away_for);
    let old = world.copy_disk(b);
    assert!(is_committed(&world.ask(gateway, append(&[&other, &own], "last"))));
    let nodes = world.topology().nodes();
    stop(&mut world, nodes);
    world.run_for(ms(1_000));
    let real = world.copy_disk(a);
    world.empty_disk(a);
    world.put_disk(b, old);
    world.heal();
    world.run_for(ms(5_000));
    assert_stops_and_says_so(&mut world, GROUP.replicas());
    stop(&mut world, [a]);
    world.put_disk(a, real);
    world.heal();
    await_service(&mut world, |_, _| {});
    assert_eq!([own, other].map(|cell| history(&mut world, &cell)), [["open", "last"]; 2]);
}

#[test]
fn a_group_that_is_short_of_a_replica_does_not_forget_even_its_last_moment() {
    // At every phase of the polls, one of which may tell the directory by chance.
    for (turn, gateway) in (0..6).zip(NodeId::DIRECTORY.into_iter().cycle()) {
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
    NodeId::DIRECTORY.into_iter().for_each(|node| world.slow_disk(node, ms(500), FOR_GOOD));
    for key in 0..30 {
        world.run_for(ms(300));
        assert!(is_committed(&world.ask(GATEWAY, append(&[&other, &own], &key.to_string()))));
    }
}

#[test]
fn a_controller_goes_on_once_its_loss_is_accepted_and_is_not_stopped_for_it_again() {
    let Scene { mut world, cells: [own, _], .. } = Scene::old_beside_empty();
    world.heal();
    assert_stops_and_says_so(&mut world, GROUP.replicas());
    stop(&mut world, GROUP.replicas());
    GROUP.replicas().into_iter().for_each(|node| world.accept_loss(node));
    for key in ["accepted", "restarted"] {
        world.heal();
        await_service(&mut world, |_, _| {});
        assert!(is_committed(&world.ask(GATEWAY, append(&[&own], key))));
        let nodes = world.topology().nodes();
        stop(&mut world, nodes);
    }
}

/// The directory's first two replicas alone have tokens 1 to 5. The second's disk is from before.
fn directory_with_an_old_and_an_empty_disk() -> (World, Disk) {
    let (mut world, [a, b, c]) = (stage(), NodeId::DIRECTORY);
    world.record_token(a, 0, false);
    world.run_for(ms(1_000));
    stop(&mut world, [c]);
    let old = world.copy_disk(b);
    for number in 1..=5 {
        world.record_token(a, number, false);
        world.run_for(ms(500));
    }
    stop(&mut world, [a, b]);
    let real = world.copy_disk(a);
    world.empty_disk(a);
    world.put_disk(b, old);
    (world, real)
}

/// On each node, whether it is revoked, if it is known.
fn token(world: &World, number: u32) -> Vec<Option<bool>> {
    let hash = Digest::of(&number.to_le_bytes());
    let known = |node| Some(world.catalog(node)?.credential(&hash)?.revoked);
    world.topology().nodes().map(known).collect()
}

#[test]
fn the_other_nodes_remember_how_far_the_directory_had_come() {
    let (mut world, real) = directory_with_an_old_and_an_empty_disk();
    world.heal();
    assert_stops_and_says_so(&mut world, NodeId::DIRECTORY);
    stop(&mut world, [NodeId::DIRECTORY[0]]);
    world.put_disk(NodeId::DIRECTORY[0], real);
    world.heal();
    await_service(&mut world, |_, _| {});
    await_drained(&mut world);
    assert_eq!(token(&world, 5), [Some(false); 12]);
}

/// Seed 1230803455709 drew the like: the third replica and the other nodes lack only that moment.
#[test]
fn the_directory_does_not_forget_a_command_of_its_last_moment() {
    let (mut world, [a, b, c]) = (stage(), NodeId::DIRECTORY);
    world.record_token(a, 0, false);
    world.run_for(ms(1_000));
    let old = world.copy_disk(b);
    world.isolate(&[a, b], Cut { until: world.now() + FOR_GOOD, holds_messages: false });
    world.record_token(a, 0, true);
    let is_done = |it: &Notice| matches!(it, Notice::Answered(_, Answer::Directory(Ok(()))));
    let is_acknowledged = world.run_for(ms(900)).iter().any(is_done);
    stop(&mut world, [a, b]);
    world.empty_disk(a);
    world.put_disk(b, old);
    world.heal();
    world.run_for(ms(5_000));
    let goes_on = world.status(c).unwrap().leader.is_some();
    let is_lost = goes_on && token(&world, 0).contains(&Some(false));
    assert!(!(is_acknowledged && is_lost), "a revocation was lost");
}

/// A revocation is acknowledged, and the `dying` die at that instant. One of the directory's disks
/// comes back empty, and one has lost only that moment.
fn assert_revocation_is_not_lost(is_third_away: bool, dying: impl Fn(&NodeId) -> bool) {
    for turn in 0..6 {
        let (mut world, mut group) = (stage(), NodeId::DIRECTORY);
        group.rotate_left(turn % 3);
        let [a, b, c] = group;
        world.record_token(a, 0, false);
        world.run_for(ms(1_000));
        stop(&mut world, is_third_away.then_some(c));
        world.run_for(ms(1_500 + 45 * turn as u64));
        let old = world.copy_disk(b);
        world.record_token(a, 0, true);
        let answer = world.run_until(world.now() + ms(4_000));
        assert!(matches!(answer, Some(Notice::Answered(_, Answer::Directory(Ok(()))))));
        let nodes = world.topology().nodes();
        stop(&mut world, nodes.filter(&dying));
        world.run_for(ms(1_000));
        world.empty_disk(a);
        world.put_disk(b, old);
        world.heal();
        world.run_for(ms(5_000));
        let goes_on = world.status(c).unwrap().leader.is_some();
        assert!(!(goes_on && token(&world, 0).contains(&Some(false))), "a revocation was lost");
    }
}

#[test]
fn a_directory_that_is_short_of_a_replica_answers_what_the_others_remember() {
    assert_revocation_is_not_lost(true, |node| node.controller().is_none());
}

/// The last node to be told is the one that keeps running.
#[test]
fn any_node_that_keeps_running_remembers_the_directorys_last_answer() {
    let (mut world, [a, b, c]) = (stage(), NodeId::DIRECTORY);
    let survivor = ControllerId(1).replicas()[1];
    world.record_token(a, 0, false);
    world.run_for(ms(1_000));
    stop(&mut world, [c]);
    world.run_for(ms(1_500));
    let old = world.copy_disk(b);
    let deaf = Cut { until: world.now() + ms(1_000), holds_messages: false };
    world.cut(&world.others(&[survivor]), &[survivor], deaf);
    world.record_token(a, 0, true);
    assert!(is_acknowledged_within(&mut world, 4_000));
    let others = world.others(&[survivor]);
    stop(&mut world, others);
    world.run_for(ms(1_000));
    world.empty_disk(a);
    world.put_disk(b, old);
    world.heal();
    assert_stops_and_says_so(&mut world, NodeId::DIRECTORY);
}

/// It never hears of the decision itself. Those that did all restart.
#[test]
fn the_directorys_last_decision_is_remembered_though_all_that_heard_of_it_restart() {
    let (mut world, [a, b, c]) = (stage(), NodeId::DIRECTORY);
    let survivor = ControllerId(1).replicas()[1];
    let [near, _, lost] = open_cells(&mut world);
    stop(&mut world, [c]);
    world.run_for(ms(1_500));
    let deaf = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
    world.cut(&world.others(&[survivor]), &[survivor], deaf);
    world.run_for(ms(300));
    let old = world.copy_disk(b);
    world.request(GATEWAY, append(&[&near, &lost], "decided"));
    run_until_shown(&mut world, Sign::Seal, 1);
    cut_off(&mut world, 2);
    let answer = world.run_until(world.now() + ms(4_500));
    assert!(matches!(&answer, Some(Notice::Answered(_, it)) if is_committed(it)), "{answer:?}");
    assert!(world.coverage().times(Counter::ArbitratedCommit) > 0);
    let others = world.others(&[survivor]);
    stop(&mut world, others);
    world.run_for(ms(1_000));
    world.empty_disk(a);
    world.put_disk(b, old);
    world.heal();
    assert_stops_and_says_so(&mut world, NodeId::DIRECTORY);
}

/// The last node to be told is the only one that is there when the directory starts again.
#[test]
fn any_node_that_keeps_running_remembers_the_directorys_last_decision() {
    let (mut world, [a, b, c]) = (stage(), NodeId::DIRECTORY);
    let survivor = ControllerId(1).replicas()[1];
    let [near, _, lost] = open_cells(&mut world);
    stop(&mut world, [c]);
    world.run_for(ms(1_500));
    world.request(GATEWAY, append(&[&near, &lost], "decided"));
    run_until_shown(&mut world, Sign::Seal, 1);
    cut_off(&mut world, 2);
    run_until_shown(&mut world, Sign::Referral, 1);
    let old = world.copy_disk(b);
    let deaf = Cut { until: world.now() + ms(400), holds_messages: false };
    world.cut(&world.others(&[survivor]), &[survivor], deaf);
    run_until_decided(&mut world);
    let others = world.others(&[survivor]);
    stop(&mut world, others);
    world.empty_disk(a);
    world.put_disk(b, old);
    // Nothing that is still on its way reaches it.
    world.isolate(&[survivor], Cut { until: world.now() + ms(1_000), holds_messages: false });
    world.run_for(ms(1_000));
    NodeId::DIRECTORY.into_iter().for_each(|node| world.start_now(node));
    assert_stops_and_says_so(&mut world, NodeId::DIRECTORY);
}

/// Stops the world as a decision leaves the directory.
fn run_until_decided(world: &mut World) {
    let deadline = world.now() + ms(4_000);
    loop {
        world.ambush = Some((Sign::Referral, 0));
        let notice = world.run_until(deadline).expect("a decision");
        if matches!(notice, Notice::Sprung { node, .. } if node.controller().is_none()) {
            return;
        }
    }
}

/// For a while, only one node of each controller can write.
#[test]
fn a_decision_waits_until_a_majority_of_one_controller_has_it_on_disk() {
    let (mut world, [a, b, c]) = (stage(), NodeId::DIRECTORY);
    let [near, _, lost] = open_cells(&mut world);
    stop(&mut world, [c]);
    world.run_for(ms(1_500));
    let old = world.copy_disk(b);
    world.request(GATEWAY, append(&[&near, &lost], "decided"));
    run_until_shown(&mut world, Sign::Seal, 1);
    cut_off(&mut world, 2);
    run_until_shown(&mut world, Sign::Referral, 1);
    let [[quick, slow @ ..], [other_quick, other_slow @ ..]] =
        [0, 1].map(|it| ControllerId(it).replicas());
    slow.into_iter().chain(other_slow).for_each(|node| world.stall_disk(node, ms(1_500)));
    run_until_decided(&mut world);
    let nodes = world.topology().nodes();
    stop(&mut world, nodes);
    world.run_for(ms(2_000));
    world.empty_disk(a);
    world.put_disk(b, old);
    world.others(&[quick, other_quick]).into_iter().for_each(|node| world.start_now(node));
    assert_stops_and_says_so(&mut world, NodeId::DIRECTORY);
}

fn is_acknowledged_within(world: &mut World, span_ms: u64) -> bool {
    let answer = world.run_until(world.now() + ms(span_ms));
    matches!(answer, Some(Notice::Answered(_, Answer::Directory(Ok(())))))
}

#[test]
fn a_node_that_talks_and_does_not_hear_holds_no_command_for_good() {
    let (mut world, [a, _, c]) = (stage(), NodeId::DIRECTORY);
    let deaf = ControllerId(1).replicas()[1];
    stop(&mut world, [c]);
    world.run_for(ms(1_500));
    let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
    world.cut(&world.others(&[deaf]), &[deaf], cut);
    world.record_token(a, 0, false);
    assert!(is_acknowledged_within(&mut world, 4_000));
}

#[test]
fn a_replica_does_not_take_its_own_pause_for_the_silence_of_the_controllers() {
    let (mut world, [a, b, c]) = (stage(), NodeId::DIRECTORY);
    stop(&mut world, [c]);
    world.run_for(ms(1_500));
    world.isolate(&[a, b], Cut { until: world.now() + FOR_GOOD, holds_messages: false });
    world.record_token(a, 0, false);
    assert!(!is_acknowledged_within(&mut world, 400));
    [a, b].into_iter().for_each(|node| world.pause(node, ms(3_000)));
    assert!(!is_acknowledged_within(&mut world, 3_500), "nobody else remembers it");
}

#[test]
fn a_whole_directory_keeps_its_last_answer_through_a_power_cut_of_everything() {
    assert_revocation_is_not_lost(false, |_| true);
}

#[test]
fn so_does_a_directory_that_is_short_of_a_replica() {
    assert_revocation_is_not_lost(true, |_| true);
}

/// The directory's third replica misses a revocation, and so do those that are `away`. Then only they
/// start, with the directory, one of whose disks is empty and one old.
fn assert_revocation_outlasts_the_absence_of(away: impl Fn(&NodeId) -> bool) {
    let (mut world, [a, b, c]) = (stage(), NodeId::DIRECTORY);
    let away = Vec::from_iter(world.others(&[a, b, c]).into_iter().filter(away));
    world.record_token(a, 0, false);
    world.run_for(ms(1_000));
    stop(&mut world, away.iter().copied().chain([c]));
    world.run_for(ms(4_000));
    let old = world.copy_disk(b);
    world.record_token(a, 0, true);
    assert!(is_acknowledged_within(&mut world, 4_000));
    let nodes = world.topology().nodes();
    stop(&mut world, nodes);
    world.run_for(ms(1_000));
    world.empty_disk(a);
    world.put_disk(b, old);
    away.into_iter().chain([a, b, c]).for_each(|node| world.start_now(node));
    // The world itself demands that no node takes the token.
    world.run_for(ms(15_000));
}

/// See journal/bug-old-disk-beside-an-empty-one.md.
#[test]
#[should_panic(expected = "lacks the revocation")]
fn so_does_one_that_starts_beside_only_a_controller_that_had_missed_the_answer() {
    assert_revocation_outlasts_the_absence_of(|node| node.controller() == Some(GROUP));
}

/// See journal/bug-old-disk-beside-an-empty-one.md.
#[test]
#[should_panic(expected = "lacks the revocation")]
fn so_does_one_that_answered_while_no_controller_ran() {
    assert_revocation_outlasts_the_absence_of(|_| true);
}

/// A whole group acknowledges a payment, and every node dies at that instant. The `forgetful` seats
/// come back without it. If one is left, it stays away, and the others are given the override.
fn assert_whole_groups_last_moment_is_noticed(forgetful: &[usize]) {
    // At every phase of the polls, one of which may tell the directory by chance.
    for turn in 0..6 {
        let mut world = stage();
        let [own, ..] = open_cells(&mut world);
        world.run_for(ms(1_000 + 45 * turn));
        let forgetful = Vec::from_iter(forgetful.iter().map(|&seat| GROUP.replicas()[seat]));
        let old = Vec::from_iter(forgetful.iter().map(|&node| (node, world.copy_disk(node))));
        assert!(is_committed(&world.ask(GATEWAY, append(&[&own], "last"))));
        let nodes = world.topology().nodes();
        stop(&mut world, nodes);
        world.run_for(ms(1_000));
        for (node, disk) in old {
            world.put_disk(node, disk);
            if forgetful.len() < 3 {
                world.start_with_override(node)
            } else {
                world.start_now(node)
            }
        }
        world.others(&GROUP.replicas()).into_iter().for_each(|node| world.start_now(node));
        world.run_for(ms(15_000));
        let goes_on = world.status(forgetful[0]).unwrap().leader.is_some();
        assert!(!goes_on || history(&mut world, &own) == ["open", "last"], "a payment was lost");
    }
}

/// See journal/bug-old-disk-beside-an-empty-one.md.
#[test]
#[should_panic(expected = "a payment was lost")]
fn three_disks_that_all_forget_their_last_moment_are_noticed() {
    assert_whole_groups_last_moment_is_noticed(&[0, 1, 2]);
}

/// See journal/bug-old-disk-beside-an-empty-one.md.
#[test]
#[should_panic(expected = "a payment was lost")]
fn so_are_two_that_are_given_the_override_without_the_third() {
    assert_whole_groups_last_moment_is_noticed(&[0, 1]);
}

/// Controller 1 has sealed, and controller 0 never got its seal and has the attempt aborted. The third
/// replica died as its coordinator, and the other two die as the decision leaves them. If the directory
/// then went on without it, controller 1 would have its half committed.
#[test]
fn the_directory_does_not_forget_a_decision_of_its_last_moment() {
    let others = Vec::from_iter(NodeId::DIRECTORY.into_iter().filter(|&it| it != GATEWAY));
    for turn in 0..6 {
        let (mut world, a, b) = (stage(), others[turn % 2], others[1 - turn % 2]);
        let [first, second, _] = open_cells(&mut world);
        world.run_for(ms(45 * turn as u64));
        world.request(GATEWAY, append(&[&second, &first], "half sealed"));
        run_until_shown(&mut world, Sign::Seal, 1);
        stop(&mut world, [GATEWAY]);
        world.lose_all(Sign::Referral);
        world.run_for(ms(300));
        assert_eq!(world.coverage().times(Counter::Sealed), 1);
        cut_off(&mut world, 1);
        world.run_for(ms(3_000));
        world.network.lost = None;
        run_until_shown(&mut world, Sign::Referral, 1);
        let (old, deadline) = (world.copy_disk(b), world.now() + ms(4_000));
        loop {
            world.ambush = Some((Sign::Referral, 0));
            let notice = world.run_until(deadline).expect("a decision");
            if matches!(notice, Notice::Sprung { node, .. } if node.controller().is_none()) {
                break;
            }
        }
        stop(&mut world, [a, b]);
        world.run_for(ms(1_000));
        assert_eq!([0, 1].map(|controller| pending(&world, controller)), [0, 1]);

        let real = world.copy_disk(a);
        world.empty_disk(a);
        world.put_disk(b, old);
        world.heal();
        // Only the directory can tell controller 1 now.
        let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
        let [told, sealed] = [0, 1].map(|it| ControllerId(it).replicas());
        world.cut(&told, &sealed, cut);
        world.run_for(ms(8_000));
        if world.status(GATEWAY).unwrap().leader.is_none() {
            stop(&mut world, [a]);
            world.put_disk(a, real);
        }
        world.heal();
        await_service(&mut world, |_, _| {});
        await_drained(&mut world);
        assert_eq!([&first, &second].map(|cell| history(&mut world, cell)), [["open"]; 2]);
    }
}

/// The third replica is away too.
#[test]
fn the_directory_answers_commands_while_no_controller_runs() {
    let (mut world, [a, b, _]) = (stage(), NodeId::DIRECTORY);
    let others = world.others(&[a, b]);
    stop(&mut world, others);
    world.run_for(ms(3_000));
    world.record_token(a, 0, false);
    let answer = world.run_until(world.now() + ms(1_000));
    assert!(matches!(answer, Some(Notice::Answered(_, Answer::Directory(Ok(()))))), "{answer:?}");
}

#[test]
fn every_node_heeds_the_directory_after_it_has_accepted_a_loss() {
    let (mut world, _) = directory_with_an_old_and_an_empty_disk();
    let away = GROUP.replicas()[2];
    stop(&mut world, [away]);
    for node in NodeId::DIRECTORY {
        world.accept_loss(node);
        world.start_now(node);
    }
    world.run_for(ms(15_000));
    world.record_token(GATEWAY, 0, true);
    world.run_for(ms(1_000));
    // The directory has then made as many changes as it lost.
    for number in 6..12 {
        world.record_token(GATEWAY, number, false);
        world.run_for(ms(500));
    }
    world.heal();
    await_service(&mut world, |_, _| {});
    world.run_for(ms(2_000));
    assert_eq!((token(&world, 0), token(&world, 5)), (vec![Some(true); 12], vec![Some(false); 12]));
    let cell = cells(&world, 0).next().unwrap();
    let answer = world.ask(away, send(&cell, hopwire_check::probe::OPEN, &[], "open"));
    assert!(matches!(answer, Answer::Settled { .. }), "{answer:?}");
}

/// The controllers have logged that nothing from before that deployment may commit.
#[test]
fn transactions_go_on_after_the_directory_has_lost_a_deployment() {
    let (mut world, [a, b, c]) = (stage(), NodeId::DIRECTORY);
    let cells = open_cells(&mut world);
    stop(&mut world, [c]);
    let old = world.copy_disk(b);
    world.deploy(hopwire_check::probe::NEXT_MODULE);
    settled(world.ask(a, append(&cells.each_ref(), "by the lost version")));
    stop(&mut world, [a, b]);
    world.empty_disk(a);
    world.put_disk(b, old);
    for node in NodeId::DIRECTORY {
        world.accept_loss(node);
        world.start_now(node);
    }
    world.run_for(ms(15_000));
    let answer = world.ask(GATEWAY, append(&cells.each_ref(), "after"));
    let Answer::Settled { receipt, .. } = answer else { panic!("{answer:?}") };
    assert_eq!(receipt.record.program, Digest::of(hopwire_check::probe::NEXT_MODULE));
}

#[derive(Clone, Copy, PartialEq)]
enum Controllers {
    KeepRunning,
    Restart,
    StartLate,
}

/// The directory's disks are from a minute before a commit, and its wall clocks are this far off.
fn assert_time_outlasts_an_accepted_loss(wall_errors_s: [i64; 3], controllers: Controllers) {
    let mut world = stage();
    let [cell, other, _] = open_cells(&mut world);
    let old = NodeId::DIRECTORY.map(|node| world.copy_disk(node));
    world.run_for(ms(60_000));
    let before = settled(world.ask(GATEWAY, append(&[&cell], "before")));
    let nodes = world.topology().nodes();
    let stops_all = controllers != Controllers::KeepRunning;
    stop(&mut world, nodes.filter(|node| stops_all || node.controller().is_none()));
    // No poll is still on its way.
    world.run_for(ms(1_000));
    for ((node, disk), error) in NodeId::DIRECTORY.into_iter().zip(old).zip(wall_errors_s) {
        world.put_disk(node, disk);
        world.accept_loss(node);
        world.set_wall_error(node, error * 1_000_000_000);
        world.start_now(node);
    }
    if controllers == Controllers::StartLate {
        world.run_for(ms(10_000));
    }
    world.topology().nodes().for_each(|node| world.start_now(node));
    world.run_for(ms(10_000));
    assert_eq!(history(&mut world, &cell), ["open", "before"], "a commit is missing");
    assert!(settled(world.ask(GATEWAY, append(&[&other], "after"))) > before);
}

#[test]
fn time_does_not_go_back_with_the_directory_while_another_node_remembers_it() {
    assert_time_outlasts_an_accepted_loss([-300; 3], Controllers::KeepRunning);
}

#[test]
fn time_does_not_go_back_with_the_directory_while_two_wall_clocks_are_right() {
    assert_time_outlasts_an_accepted_loss([-300, 0, 0], Controllers::StartLate);
}

#[test]
fn time_does_not_go_back_with_the_directory_below_what_a_controller_has_logged() {
    assert_time_outlasts_an_accepted_loss([-300; 3], Controllers::Restart);
}

#[test]
fn time_does_not_go_back_with_a_directory_that_starts_alone_on_wrong_clocks() {
    assert_time_outlasts_an_accepted_loss([-300; 3], Controllers::StartLate);
}

#[test]
fn every_node_heeds_a_directory_that_was_restored_twice_from_one_backup() {
    let mut world = stage();
    world.record_token(GATEWAY, 0, false);
    world.run_for(ms(1_000));
    let backups = [0, 1].map(|_| NodeId::DIRECTORY.map(|node| world.copy_disk(node)));
    for (round, backup) in backups.into_iter().enumerate() {
        let nodes = world.topology().nodes();
        stop(&mut world, nodes);
        world.run_for(ms(1_000));
        for (node, disk) in NodeId::DIRECTORY.into_iter().zip(backup) {
            world.put_disk(node, disk);
            // Twice at first, since the simulator stops where a term is used again.
            (round..2).for_each(|_| world.accept_loss(node));
        }
        world.topology().nodes().for_each(|node| world.start_now(node));
        world.run_for(ms(15_000));
        for number in if round == 0 { 1..6 } else { 0..1 } {
            world.record_token(NodeId::DIRECTORY[0], number, number == 0);
            world.run_for(ms(1_000));
        }
    }
    world.run_for(ms(10_000));
    assert_eq!(token(&world, 0), [Some(true); 12], "a revocation is not heeded");
}

fn time(world: &mut World) -> Time {
    match world.ask(GATEWAY, Request::Now { timeout: ms(1_000) }) {
        Answer::Now(cut) => cut.time,
        other => panic!("{other:?}"),
    }
}

/// Returns a time that was told, and that no controller has logged, just before everything stopped.
fn accept_a_loss_after_an_idle_while() -> (World, Time) {
    let mut world = stage();
    let old = NodeId::DIRECTORY.map(|node| world.copy_disk(node));
    world.run_for(ms(100_000));
    let (before, nodes) = (time(&mut world), world.topology().nodes());
    stop(&mut world, nodes);
    world.run_for(ms(1_000));
    for (node, disk) in NodeId::DIRECTORY.into_iter().zip(old) {
        world.put_disk(node, disk);
        world.accept_loss(node);
    }
    (world, before)
}

#[test]
fn wall_clocks_that_are_over_three_days_ahead_fire_nothing_early_after_an_accepted_loss() {
    let (mut world, before) = accept_a_loss_after_an_idle_while();
    for node in world.topology().nodes() {
        world.set_wall_error(node, 4 * 86_400_000_000_000);
        world.start_now(node);
    }
    world.run_for(ms(15_000));
    assert!(time(&mut world) < before + ms(75_000));
}

#[test]
fn after_an_accepted_loss_the_directory_waits_for_a_lost_controller_until_it_is_told_not_to() {
    let (mut world, before) = accept_a_loss_after_an_idle_while();
    let lost = ControllerId(if GATEWAY.controller() == Some(GROUP) { 1 } else { 0 });
    let others = world.topology().nodes().filter(|node| node.controller() != Some(lost));
    others.for_each(|node| world.start_now(node));
    world.run_for(ms(15_000));
    let [a, ..] = NodeId::DIRECTORY;
    let status = world.status(a).unwrap();
    assert_eq!((status.ready, status.awaited_controllers), (false, vec![lost]));
    stop(&mut world, [a]);
    world.start_with_override(a);
    world.run_for(ms(15_000));
    assert!(time(&mut world) > before);
}

fn assert_told_time_outlasts_an_accepted_loss(wall_error_s: i64) {
    let (mut world, before) = accept_a_loss_after_an_idle_while();
    for node in world.topology().nodes() {
        world.set_wall_error(node, wall_error_s * 1_000_000_000);
        world.start_now(node);
    }
    world.run_for(ms(15_000));
    assert!(time(&mut world) > before, "time went back");
}

#[test]
fn a_time_that_was_only_told_outlasts_an_accepted_loss_and_a_restart_of_everything() {
    assert_told_time_outlasts_an_accepted_loss(0);
}

#[test]
fn a_time_that_was_only_told_outlasts_an_accepted_loss_on_wall_clocks_that_are_behind() {
    assert_told_time_outlasts_an_accepted_loss(-300);
}

/// The time is told, and nodes stop. They start on clocks that are behind, with an old directory.
fn assert_told_time_outlasts(tell_and_stop: impl Fn(&mut World) -> Time) {
    let mut world = stage();
    let old = NodeId::DIRECTORY.map(|node| (node, world.copy_disk(node)));
    let before = tell_and_stop(&mut world);
    world.run_for(ms(1_000));
    for (node, disk) in old {
        world.put_disk(node, disk);
        world.accept_loss(node);
    }
    for node in world.topology().nodes() {
        world.set_wall_error(node, -300_000_000_000);
        world.start_now(node);
    }
    let first = (0..300).find_map(|_| {
        world.run_for(ms(50));
        match world.ask(GATEWAY, Request::Now { timeout: ms(100) }) {
            Answer::Now(cut) => Some(cut.time),
            _ => None,
        }
    });
    assert!(first.expect("it tells the time") > before, "time went back");
}

#[test]
fn not_even_the_first_time_that_is_told_then_is_earlier() {
    // At every phase of the controllers' logging.
    for idle_s in (40..50).step_by(2) {
        assert_told_time_outlasts(|world| {
            world.run_for(ms(1_000 * idle_s));
            let (told, nodes) = (time(world), world.topology().nodes());
            stop(world, nodes);
            told
        });
    }
}

/// The last that is told to a client who keeps asking for a minute.
fn last_time_told(world: &mut World) -> Time {
    let told = (0..120).filter_map(|_| {
        world.run_for(ms(500));
        match world.ask(GATEWAY, Request::Now { timeout: ms(100) }) {
            Answer::Now(cut) => Some(cut.time),
            _ => None,
        }
    });
    told.max().expect("it tells the time for a while")
}

#[test]
fn nor_is_it_if_every_controller_was_down_while_the_time_was_told() {
    assert_told_time_outlasts(|world| {
        let controllers = world.others(&NodeId::DIRECTORY);
        stop(world, controllers);
        let told = last_time_told(world);
        stop(world, NodeId::DIRECTORY);
        told
    });
}

/// They remember a ceiling, but not the last.
#[test]
fn nor_is_it_if_every_controller_was_only_paused() {
    assert_told_time_outlasts(|world| {
        world.others(&NodeId::DIRECTORY).into_iter().for_each(|node| world.pause(node, ms(75_000)));
        let told = last_time_told(world);
        stop(world, NodeId::DIRECTORY);
        told
    });
}

/// No client is told the time by then, but an operator's command must still be dated.
#[test]
fn a_node_knows_the_date_after_a_minute_without_any_controller() {
    let mut world = stage();
    let (before, controllers) = (time(&mut world), world.others(&NodeId::DIRECTORY));
    stop(&mut world, controllers);
    world.run_for(ms(60_000));
    let answer = world.ask(GATEWAY, Request::Date { timeout: ms(1_000) });
    assert!(matches!(answer, Answer::Now(cut) if cut.time > before + ms(59_000)), "{answer:?}");
}

/// See journal/bug-time-goes-back-with-an-accepted-loss.md.
#[test]
#[should_panic(expected = "time went back")]
fn nor_is_it_if_the_override_excuses_the_only_controller_that_logged_it() {
    let mut world = stage();
    let old = NodeId::DIRECTORY.map(|node| (node, world.copy_disk(node)));
    let rest = world.others(&[NodeId::DIRECTORY, GROUP.replicas()].concat());
    stop(&mut world, rest.clone());
    world.run_for(ms(120_000));
    let (before, nodes) = (time(&mut world), world.topology().nodes());
    stop(&mut world, nodes);
    world.run_for(ms(1_000));
    world.topology().nodes().for_each(|node| world.set_wall_error(node, -300_000_000_000));
    for (node, disk) in old {
        world.put_disk(node, disk);
        world.accept_loss(node);
        world.start_with_override(node);
    }
    rest.into_iter().for_each(|node| world.start_now(node));
    world.run_for(ms(30_000));
    assert!(time(&mut world) > before, "time went back");
}

#[test]
fn one_controller_is_enough_for_the_time_to_be_told() {
    let mut world = stage();
    let others = world.others(&NodeId::DIRECTORY).into_iter();
    stop(&mut world, others.filter(|node| node.controller() != Some(GROUP)));
    for _ in 0..120 {
        world.run_for(ms(500));
        time(&mut world);
    }
}

/// The directory's last term was above that in which empty disks accept a loss.
fn assert_later_loss_is_accepted(paused: impl Fn(NodeId) -> bool) {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let accept_on_empty_disks = |world: &mut World, times| {
        stop(world, NodeId::DIRECTORY);
        // No poll is still on its way.
        world.run_for(ms(1_000));
        for node in NodeId::DIRECTORY {
            world.put_disk(node, Disk::default());
            (0..times).for_each(|_| world.accept_loss(node));
            world.start_now(node);
        }
    };
    accept_on_empty_disks(&mut world, 2);
    world.run_for(ms(15_000));
    settled(world.ask(GATEWAY, append(&[&cell], "before")));
    for node in world.others(&NodeId::DIRECTORY) {
        if paused(node) {
            world.pause(node, ms(15_000));
        } else {
            world.crash(node, Death::PowerCut, ms(2_000));
        }
    }
    accept_on_empty_disks(&mut world, 1);
    world.run_for(ms(45_000));
    assert!(world.status(GATEWAY).unwrap().leader.is_some(), "the directory has no leader");
    settled(world.ask(GATEWAY, append(&[&cell], "after")));
    assert_eq!(history(&mut world, &cell), ["open", "before", "after"]);
}

#[test]
fn a_later_loss_is_accepted_although_the_other_nodes_are_heard_late() {
    assert_later_loss_is_accepted(|_| true);
}

#[test]
fn so_it_is_if_the_only_node_that_remembers_is_heard_once_the_cluster_serves() {
    assert_later_loss_is_accepted(|node| node == GROUP.replicas()[2]);
}

fn restart_everything(world: &mut World) {
    let nodes = world.topology().nodes();
    stop(world, nodes);
    world.run_for(ms(1_000));
    world.topology().nodes().for_each(|node| world.start_now(node));
}

/// The other nodes are down, and keep a landmark of a later term than the directory has accepted in.
fn accept_a_later_loss_alone() -> (World, String) {
    let (mut world, [a, _, c]) = (stage(), NodeId::DIRECTORY);
    let [cell, ..] = open_cells(&mut world);
    for times in [2, 1] {
        world.run_for(ms(1_000));
        stop(&mut world, NodeId::DIRECTORY);
        world.run_for(ms(1_000));
        for node in NodeId::DIRECTORY {
            world.put_disk(node, Disk::default());
            (0..times).for_each(|_| world.accept_loss(node));
            world.start_now(node);
        }
        world.run_for(ms(15_000));
        if times == 2 {
            stop(&mut world, [c]);
            world.record_token(a, 0, false);
            assert!(is_acknowledged_within(&mut world, 8_000));
            let others = world.others(&NodeId::DIRECTORY);
            stop(&mut world, others);
        }
    }
    (world, cell)
}

#[track_caller]
fn assert_serves(world: &mut World, cell: &str, key: &str) {
    world.run_for(ms(30_000));
    assert!(world.status(GATEWAY).unwrap().leader.is_some(), "the directory has no leader");
    settled(world.ask(GATEWAY, append(&[&cell.to_owned()], key)));
}

#[test]
fn a_landmark_that_was_given_up_late_stops_no_later_restart_even_if_a_backup_brings_it_back() {
    let (mut world, cell) = accept_a_later_loss_alone();
    let [restored, ..] = GROUP.replicas();
    let backup = world.copy_disk(restored);
    world.others(&NodeId::DIRECTORY).into_iter().for_each(|node| world.start_now(node));
    assert_serves(&mut world, &cell, "accepted");
    restart_everything(&mut world);
    assert_serves(&mut world, &cell, "restarted");
    stop(&mut world, [restored]);
    world.put_disk(restored, backup);
    restart_everything(&mut world);
    assert_serves(&mut world, &cell, "restored");
}

#[test]
fn nor_does_one_on_a_node_that_is_away_until_the_directory_has_restarted() {
    let (mut world, cell) = accept_a_later_loss_alone();
    let present = world.others(&NodeId::DIRECTORY).into_iter();
    present.filter(|&node| node != GROUP.replicas()[2]).for_each(|node| world.start_now(node));
    world.run_for(ms(30_000));
    restart_everything(&mut world);
    assert_serves(&mut world, &cell, "restarted");
}

/// See journal/bug-accepted-loss-stops-again.md.
#[test]
#[should_panic(expected = "the directory has no leader")]
fn nor_does_one_that_no_node_has_told_before_the_directory_restarts() {
    let (mut world, cell) = accept_a_later_loss_alone();
    restart_everything(&mut world);
    assert_serves(&mut world, &cell, "restarted");
}

/// After one accepted loss, only the nodes that `know` hear of the directory's later terms, and stop.
/// Then it accepts another loss on empty disks, and serves with the rest.
fn accept_a_later_loss_without(know: &[NodeId], has_override: bool) -> (World, String) {
    let (mut world, [a, _, c]) = (stage(), NodeId::DIRECTORY);
    let [_, cell, _] = open_cells(&mut world);
    let rest = world.others(&[&NodeId::DIRECTORY, know].concat());
    let accept_on_empty_disks = |world: &mut World| {
        stop(world, NodeId::DIRECTORY);
        world.run_for(ms(1_000));
        for node in NodeId::DIRECTORY {
            world.put_disk(node, Disk::default());
            world.accept_loss(node);
            if has_override { world.start_with_override(node) } else { world.start_now(node) }
        }
    };
    accept_on_empty_disks(&mut world);
    world.run_for(ms(30_000));
    settled(world.ask(GATEWAY, append(&[&cell], "first")));
    let healed_at = world.now() + ms(115_000);
    world.isolate(&rest, Cut { until: healed_at, holds_messages: false });
    for _ in 0..8 {
        world.crash(world.status(a).unwrap().leader.unwrap(), Death::Killed, ms(3_000));
        world.run_for(ms(12_000));
    }
    // Short of a replica, it has its landmark put on their disks.
    stop(&mut world, [c]);
    world.run_for(ms(5_000));
    world.record_token(a, 0, false);
    assert!(is_acknowledged_within(&mut world, 8_000));
    stop(&mut world, know.iter().copied().chain(NodeId::DIRECTORY));
    world.run_for(healed_at - world.now());
    // Empty disks use the same terms again.
    world.let_the_directory_diverge();
    accept_on_empty_disks(&mut world);
    world.run_for(ms(30_000));
    settled(world.ask(GATEWAY, append(&[&cell], "second")));
    (world, cell)
}

/// Returns a backup of the only node that knew, from before it was heard.
fn hear_a_later_term_once_the_time_is_told() -> (World, String, Disk) {
    let (mut world, cell) = accept_a_later_loss_without(&[GROUP.replicas()[2]], false);
    let backup = world.copy_disk(GROUP.replicas()[2]);
    world.start_now(GROUP.replicas()[2]);
    assert_serves(&mut world, &cell, "heard");
    (world, cell, backup)
}

#[test]
fn a_term_that_only_one_node_knew_stops_no_restart_once_that_node_has_been_heard() {
    let (mut world, cell, _) = hear_a_later_term_once_the_time_is_told();
    restart_everything(&mut world);
    assert_serves(&mut world, &cell, "restarted");
}

/// See journal/bug-accepted-loss-stops-again.md.
#[test]
#[should_panic(expected = "the directory has no leader")]
fn nor_does_that_term_if_a_backup_brings_it_back() {
    let (mut world, cell, backup) = hear_a_later_term_once_the_time_is_told();
    stop(&mut world, [GROUP.replicas()[2]]);
    world.put_disk(GROUP.replicas()[2], backup);
    restart_everything(&mut world);
    assert_serves(&mut world, &cell, "restored");
}

/// See journal/bug-accepted-loss-stops-again.md.
#[test]
#[should_panic(expected = "the directory has no leader")]
fn nor_does_that_term_if_its_node_is_away_until_the_directory_has_restarted() {
    let (mut world, cell) = accept_a_later_loss_without(&[GROUP.replicas()[2]], false);
    restart_everything(&mut world);
    assert_serves(&mut world, &cell, "restarted");
}

/// See journal/bug-accepted-loss-stops-again.md.
#[test]
#[should_panic(expected = "the directory has no leader")]
fn nor_does_a_term_that_only_a_controller_knew_which_the_override_excused() {
    let (mut world, cell) = accept_a_later_loss_without(&GROUP.replicas(), true);
    restart_everything(&mut world);
    assert_serves(&mut world, &cell, "restarted");
}

/// Everything stops after `meanwhile`, and the directory's disks are put back as they were before.
fn assert_three_old_directory_disks_are_noticed(meanwhile: impl Fn(&mut World, &str)) {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let old = NodeId::DIRECTORY.map(|node| (node, world.copy_disk(node)));
    meanwhile(&mut world, &cell);
    let nodes = world.topology().nodes();
    stop(&mut world, nodes);
    let real = NodeId::DIRECTORY.map(|node| (node, world.copy_disk(node)));
    old.into_iter().for_each(|(node, disk)| world.put_disk(node, disk));
    restart_everything(&mut world);
    assert_stops_and_says_so(&mut world, NodeId::DIRECTORY);

    stop(&mut world, NodeId::DIRECTORY);
    real.into_iter().for_each(|(node, disk)| world.put_disk(node, disk));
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

/// See journal/bug-old-directory-goes-unnoticed.md.
#[test]
#[should_panic(expected = "it went on")]
fn so_they_are_if_no_controller_has_written_since_the_answer() {
    assert_three_old_directory_disks_are_noticed(|world, _| {
        world.others(&NodeId::DIRECTORY).into_iter().for_each(|node| world.pause(node, ms(1_000)));
        world.record_token(GATEWAY, 0, false);
        assert!(is_acknowledged_within(world, 900));
    });
}

/// If it resumed behind, expired tokens would work, and the leap would cut short every span that was set meanwhile.
#[test]
fn a_cluster_with_right_clocks_comes_back_from_an_outage_on_time() {
    let mut world = stage();
    let (before, outage) = (time(&mut world), ms(600_000));
    world.topology().nodes().for_each(|node| world.crash(node, Death::PowerCut, outage));
    world.run_for(outage + ms(15_000));
    assert!(time(&mut world) > before + outage, "it is behind");
}

#[test]
fn two_old_directory_disks_wait_to_be_told_by_the_controllers_however_long_those_are_paused() {
    let (mut world, [a, b, c]) = (stage(), NodeId::DIRECTORY);
    stop(&mut world, [c]);
    let old = [a, b].map(|node| (node, world.copy_disk(node)));
    for number in 1..=5 {
        world.record_token(a, number, false);
        world.run_for(ms(500));
    }
    world.others(&[a, b, c]).into_iter().for_each(|node| world.pause(node, ms(15_000)));
    stop(&mut world, [a, b]);
    // No poll is still on its way.
    world.run_for(ms(1_000));
    let real = [a, b].map(|node| (node, world.copy_disk(node)));
    old.into_iter().for_each(|(node, disk)| world.put_disk(node, disk));
    [a, b, c].into_iter().for_each(|node| world.start_now(node));
    world.run_for(ms(10_000));
    let status = world.status(a).unwrap();
    assert_eq!((status.leader, status.awaited_controllers.len()), (None, 3));
    assert_stops_and_says_so(&mut world, [a, b, c]);

    stop(&mut world, [a, b]);
    real.into_iter().for_each(|(node, disk)| world.put_disk(node, disk));
    world.heal();
    await_service(&mut world, |_, _| {});
    await_drained(&mut world);
    assert_eq!(token(&world, 5), [Some(false); 12]);
}

/// The laggard has not restarted, so it waits for nobody itself.
#[test]
fn so_do_two_directory_disks_that_are_as_they_were_before_the_first_start() {
    let (mut world, [a, b, c]) = (stage(), NodeId::DIRECTORY);
    world.isolate(&[c], Cut { until: world.now() + ms(4_000), holds_messages: false });
    for number in 1..=5 {
        world.record_token(a, number, false);
        world.run_for(ms(500));
    }
    world.others(&[a, b, c]).into_iter().for_each(|node| world.pause(node, ms(15_000)));
    stop(&mut world, [a, b]);
    world.run_for(ms(1_000));
    let real = [a, b].map(|node| (node, world.copy_disk(node)));
    for node in [a, b] {
        world.put_disk(node, Disk::founding());
        world.start_now(node);
    }
    world.run_for(ms(10_000));
    assert_eq!(world.status(c).unwrap().leader, None, "it went on");
    assert_stops_and_says_so(&mut world, [a, b, c]);

    stop(&mut world, [a, b]);
    real.into_iter().for_each(|(node, disk)| world.put_disk(node, disk));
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
    world.others(&NodeId::DIRECTORY).into_iter().for_each(|node| world.pause(node, silence));
    stop(&mut world, NodeId::DIRECTORY);
    // No poll is still on its way.
    world.run_for(ms(300));
    for node in NodeId::DIRECTORY {
        world.put_disk(node, Disk::founding());
        world.start_now(node);
    }
    world
}

#[test]
fn three_such_disks_found_no_directory_while_the_controllers_are_silent_for_a_moment() {
    let mut world = found_the_directory_again(ms(3_000));
    for _ in 0..100 {
        world.run_for(ms(50));
        assert!(NodeId::DIRECTORY.iter().all(|&it| world.status(it).unwrap().leader.is_none()));
    }
    assert_stops_and_says_so(&mut world, NodeId::DIRECTORY);
}

/// See journal/bug-founding-disks-found-it-again.md.
#[test]
#[should_panic(expected = "it went on")]
fn nor_do_they_if_the_controllers_are_silent_for_longer() {
    let mut world = found_the_directory_again(ms(60_000));
    world.let_the_directory_diverge();
    assert_stops_and_says_so(&mut world, NodeId::DIRECTORY);
}

#[test]
fn a_late_landmark_stops_a_directory_that_has_since_got_further_in_another_history() {
    let mut world = found_the_directory_again(ms(60_000));
    world.let_the_directory_diverge();
    world.run_for(ms(10_000));
    for _ in 0..3 {
        world.crash(world.status(GATEWAY).unwrap().leader.unwrap(), Death::Killed, ms(3_000));
        world.run_for(ms(12_000));
    }
    assert!(world.status(GATEWAY).unwrap().leader.is_some());
    world.run_for(ms(14_000));
    assert_stops_and_says_so(&mut world, NodeId::DIRECTORY);
}

#[test]
fn the_directory_restarts_without_a_controller_that_is_gone() {
    let mut world = stage();
    let [_, other, _] = open_cells(&mut world);
    let nodes = world.topology().nodes();
    stop(&mut world, nodes);
    world.run_for(ms(1_000));
    world.others(&GROUP.replicas()).into_iter().for_each(|node| world.start_now(node));
    world.run_for(ms(12_000));
    assert!(is_committed(&world.ask(GATEWAY, append(&[&other], "after"))));
}

/// The third replica is well, but dies with the others, at the instant of the answer.
#[test]
fn a_power_cut_of_everything_loses_no_answer_in_silence_whichever_two_disks_forget() {
    for (gateway, seat) in NodeId::DIRECTORY.into_iter().flat_map(|it| [0, 1, 2].map(|s| (it, s))) {
        let mut world = stage();
        let [own, ..] = open_cells(&mut world);
        let [emptied, set_back] = [seat, (seat + 1) % 3].map(|seat| GROUP.replicas()[seat]);
        world.run_for(ms(1_000));
        let old = world.copy_disk(set_back);
        assert!(is_committed(&world.ask(gateway, append(&[&own], "last"))));
        let nodes = world.topology().nodes();
        nodes.for_each(|node| world.crash(node, Death::PowerCut, FOR_GOOD));
        world.run_for(ms(1_000));
        world.empty_disk(emptied);
        world.put_disk(set_back, old);
        world.heal();
        world.run_for(ms(15_000));
        if world.status(emptied).unwrap().consensus.loss.is_none() {
            await_service(&mut world, |_, _| {});
            assert_eq!(history(&mut world, &own), ["open", "last"], "at {gateway}");
        }
    }
}
