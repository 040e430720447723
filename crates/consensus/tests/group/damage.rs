//! One replica alone has the last commits, and what it needs to pass them on is barely there.

use hopwire_consensus::{Tuning, founding_log};
use hopwire_model::{LogWrite, SavedLog};

use crate::world::{Disk, FOUNDERS, NODES, World, founding_aim};

/// The log of `node`, were the writes that are `lost` unreadable.
fn log_without(world: &mut World, node: u8, is_lost: impl Fn(&LogWrite) -> bool) -> SavedLog {
    let mut log = SavedLog::default();
    log.apply(&founding_log(founding_aim()));
    for write in &world.machine(node).synced {
        if is_lost(write) { log.note_lost_writes() } else { log.apply(write) }
    }
    assert!(!log.before_damage.is_empty());
    log
}

#[test]
fn a_gap_that_ends_where_a_term_begins_is_closed_by_a_peer_that_never_saw_that_term() {
    for is_emptied in [true, false] {
        let mut world = World::settled(1, Tuning::default());
        world.propose(0);
        world.run(500);
        let (old, last) = (world.machine(2).disk.clone(), world.status(0).last);
        world.isolate(0);
        world.run_until(3000, |world| world.leader() == Some(1)).unwrap();
        world.propose(1);
        world.run_until(500, |world| world.applied(1) == 2).unwrap();
        FOUNDERS.into_iter().for_each(|node| world.crash(node));

        let ends_the_old_term =
            |write: &LogWrite| write.entries.last().is_some_and(|it| it.position == last);
        world.machine(1).disk.log = log_without(&mut world, 1, ends_the_old_term);
        world.machine(2).disk = if is_emptied { Disk::default() } else { old };
        world.open_links();
        FOUNDERS.into_iter().for_each(|node| world.start(node));
        world.run(5000);
        assert_eq!(FOUNDERS.map(|node| world.applied(node)), [2; 3], "emptied: {is_emptied}");
    }
}

#[test]
fn a_log_whose_end_cannot_be_read_is_replaced_only_once_a_leader_has_what_it_lacks() {
    for mut world in [World::settled(1, Tuning::default()), World::controller(1)] {
        world.commit(1);
        let last = world.status(1).last.index;
        FOUNDERS.into_iter().for_each(|node| world.crash(node));
        world.restart_with(1, world.disk(1).with_hole(last..last + 1));
        world.machine(1).process.as_mut().unwrap().group.rewrite_log();
        world.run(5000);
        assert!(!world.disk(1).log.before_damage.is_empty(), "it was replaced");
        [0, 2].into_iter().for_each(|node| world.start(node));
        world.run(5000);
        assert!(world.disk(1).log.before_damage.is_empty());
        assert_eq!(FOUNDERS.map(|node| world.applied(node)), [1; 3]);
    }
}

#[test]
fn a_log_whose_end_cannot_be_read_is_not_replaced_because_a_gap_in_it_has_been_filled() {
    for mut world in [World::settled(1, Tuning::default()), World::controller(1)] {
        world.commit(4);
        let last = world.status(1).last.index;
        FOUNDERS.into_iter().for_each(|node| world.crash(node));
        world
            .restart_with(1, world.disk(1).with_hole(last - 2..last - 1).with_hole(last..last + 1));
        assert!(world.status(1).gap.is_some());
        world.start(0);
        world.run(5000);
        assert!(world.status(1).gap.is_none());
        assert!(!world.disk(1).log.before_damage.is_empty(), "it was replaced");
        world.start(2);
        world.run(5000);
        assert!(world.disk(1).log.before_damage.is_empty());
        assert_eq!(FOUNDERS.map(|node| world.applied(node)), [4; 3]);
    }
}

/// Offers, unlike appends, go one at a time.
#[test]
fn a_long_gap_is_filled_by_more_than_one_entry_at_a_time_however_small_appends_are() {
    let mut world = World::settled(1, Tuning { append_bytes: 1, ..Tuning::default() });
    let first = world.status(1).last.index + 1;
    world.commit(101);
    world.crash(1);
    world.propose(0);
    world.restart_with(1, world.disk(1).with_hole(first..first + 100));
    assert!(world.status(1).gap.is_some());
    world.run_until(20_000, |world| world.applied(1) == 102).unwrap();
    let offers = world.status(1).counters.gaps_narrowed;
    assert!((1..=25).contains(&offers), "it took {offers} offers");
}

/// A checkpoint might not do: the history in it may be damaged where only the laggard can mend it.
#[test]
fn the_log_that_is_kept_for_a_laggard_still_serves_it_after_a_restart() {
    for is_rewritten in [false, true] {
        let mut world = World::settled(1, Tuning::default());
        world.propose(0);
        world.run(500);
        world.isolate(2);
        (0..3).for_each(|_| world.propose(0));
        world.run(30_000);
        for node in [0, 1] {
            assert_eq!(world.status(node).checkpoint, world.status(node).last.index);
            if is_rewritten {
                world.machine(node).process.as_mut().unwrap().group.rewrite_log();
            }
            world.run(10);
            world.crash(node);
            world.start(node);
        }
        world.open_links();
        world.run_until(5000, |world| world.applied(2) == 4).unwrap();
        assert_eq!(world.status(2).counters.snapshots_installed, 0, "rewritten: {is_rewritten}");
    }
}

#[test]
fn entries_that_are_known_to_be_committed_are_not_given_up_on_the_word_of_an_old_disk() {
    let mut world = World::settled(1, Tuning::default());
    let old = world.machine(1).disk.clone();
    world.isolate(2);
    for _ in 0..5 {
        world.propose(0);
        world.run(200);
    }
    FOUNDERS.into_iter().for_each(|node| world.crash(node));

    let is_the_second = |write: &LogWrite| write.entries.iter().any(|it| it.position.index == 4);
    world.machine(0).disk.log = log_without(&mut world, 0, is_the_second);
    world.machine(1).disk = old;
    world.open_links();
    FOUNDERS.into_iter().for_each(|node| world.start(node));
    world.run(5000);
    assert_eq!(world.leader(), None);
    assert!(world.status(0).gap.unwrap().is_stuck);
}

/// What it makes of them may be the only sound copy of a file that the snapshot needs.
#[test]
fn a_laggard_applies_the_entries_that_it_has_while_it_waits_for_a_snapshot() {
    let mut world = with_a_laggard();
    world.start(2);
    world.run(1000);
    assert!(world.status(2).receiving.is_some());
    assert_eq!(world.applied(2), 1);
}

#[test]
fn a_laggard_applies_them_too_when_the_others_have_restarted_and_trimmed_its_whole_term() {
    let mut world = with_a_laggard();
    world.run(5000);
    for _ in 0..3 {
        [0, 1].into_iter().for_each(|node| world.crash(node));
        [0, 1].into_iter().for_each(|node| world.start(node));
        world.run(3000);
    }
    world.start(2);
    world.run(1000);
    assert!(world.status(2).receiving.is_some());
    assert_eq!(world.applied(2), 1);
}

#[test]
fn a_laggard_that_led_applies_only_those_of_its_entries_that_were_committed() {
    let mut world = with_small_logs();
    world.isolate(0);
    world.propose(0);
    world.run(10);
    world.crash(0);
    world.weather.load = 0.2;
    world.run(5000);
    world.open_links();
    world.start(0);
    world.run(1000);
    assert!(world.status(0).receiving.is_some());
    assert_eq!((world.applied(0), world.status(0).last.index - world.status(0).applied), (1, 1));
}

/// Node 2 is down, and has one command in its log. It will need a snapshot.
fn with_a_laggard() -> World {
    let mut world = with_small_logs();
    world.crash(2);
    world.weather.load = 0.2;
    world.run(3000);
    world
}

/// One command has been committed.
fn with_small_logs() -> World {
    let mut world = World::new(1);
    world.tuning = Tuning { checkpoint_every_bytes: 1000, retain_bytes: 0, ..Tuning::default() };
    world.snapshot_chunks = 2000;
    FOUNDERS.into_iter().for_each(|node| world.start(node));
    world.run(1000);
    world.propose(0);
    world.run(200);
    world
}

/// Whether a replica that the log no longer reaches takes a checkpoint that lacks some history. Its
/// log has three entries that were committed, and then one that was not.
fn takes_a_hole(spoil: impl FnOnce(&mut World), applies: bool) -> bool {
    takes_a_hole_in(World::new(1), spoil, applies)
}

fn takes_a_hole_in(mut world: World, spoil: impl FnOnce(&mut World), applies: bool) -> bool {
    world.tuning = Tuning { retain_bytes: 0, ..Tuning::default() };
    let mut world = world.settle();
    for _ in 0..3 {
        world.propose(0);
        world.run(500);
    }
    world.isolate(0);
    world.propose(0);
    world.run_until(3000, |world| world.leader() == Some(1)).unwrap();
    world.crash(0);
    world.open_links();
    for _ in 0..5 {
        world.propose(1);
        world.run(30_000);
    }
    spoil(&mut world);
    let unproven = world.disk(0).log.entries.last().map(|entry| entry.position);
    world.start(0);
    let process = world.machine(0).process.as_mut().unwrap();
    process.store.is_sent_holes = true;
    if !applies {
        process.group.pace_applying();
    }
    world.run(10_000);
    let is_taken = world.status(0).counters.snapshots_installed > 0;
    let store = &mut world.machine(0).process.as_mut().unwrap().store;
    assert!(!is_taken || unproven.is_none_or(|it| store.kept.contains(&it)), "its log is lost");
    store.is_sent_holes = false;
    let has_one = |world: &World| world.status(0).counters.snapshots_installed > 0;
    world.run_until(60_000, has_one).expect("it takes no sound checkpoint either");
    is_taken
}

#[test]
fn history_with_a_hole_replaces_no_log_that_may_fill_it() {
    assert!(takes_a_hole(|world| world.machine(0).disk = Disk::default(), true));
    assert!(!takes_a_hole(|_| {}, false));
}

#[test]
fn a_laggard_with_entries_that_it_has_not_applied_catches_up_past_a_lost_entry() {
    assert!(takes_a_hole(|_| {}, true), "it waits");
}

/// Loses the write that ends with the entry so far before the last.
fn gap_before_end(entries_back: usize) -> impl FnOnce(&mut World) {
    move |world| {
        let entries = &world.machine(0).disk.log.entries;
        let lost = entries[entries.len() - 1 - entries_back].position;
        let is_lost = |write: &LogWrite| write.entries.last().is_some_and(|it| it.position == lost);
        world.machine(0).disk.log = log_without(world, 0, is_lost);
    }
}

#[test]
fn a_laggard_with_a_gap_in_its_log_catches_up_past_a_lost_entry() {
    for entries_back in 1..=3 {
        assert!(takes_a_hole(gap_before_end(entries_back), true), "it waits");
        assert!(!takes_a_hole(gap_before_end(entries_back), false), "its log might fill the hole");
    }
}

#[test]
fn a_controller_too_takes_a_hole_only_once_it_has_applied_its_log() {
    for applies in [true, false] {
        let controller = || World::new(1).granted();
        assert_eq!(takes_a_hole_in(controller(), |_| {}, applies), applies);
        for entries_back in 1..=3 {
            assert_eq!(
                takes_a_hole_in(controller(), gap_before_end(entries_back), applies),
                applies
            );
        }
    }
}

/// The ledger fails this too, if an entry that was never committed is applied.
#[test]
fn of_the_entries_before_a_gap_just_those_that_were_committed_are_applied() {
    let mut world = World::new(1);
    (world.tuning.retain_bytes, world.snapshot_chunks) = (0, 2000);
    FOUNDERS.into_iter().for_each(|node| world.start(node));
    world.run(1000);
    for number in 0..7 {
        if number == 3 {
            world.isolate(0);
        }
        world.propose(0);
        world.run(100);
    }
    world.run_until(3000, |world| world.leader() == Some(1)).unwrap();
    world.crash(0);
    world.open_links();
    for _ in 0..8 {
        world.propose(1);
        world.run(30_000);
    }
    gap_before_end(1)(&mut world);
    let log = world.machine(0).disk.log.clone();
    world.start(0);
    world.machine(0).process.as_mut().unwrap().store.is_sent_holes = true;
    world.run(2000);
    assert!(world.status(0).gap.is_some());
    assert_eq!(world.applied(0), 3);
    let kept = &world.machine(0).disk.log;
    assert_eq!((&kept.before_damage, &kept.entries), (&log.before_damage, &log.entries));
    world.run_until(60_000, |world| world.applied(0) == 11).expect("it waits");
}

#[test]
fn entries_after_a_gap_are_kept_when_a_checkpoint_with_a_hole_replaces_them() {
    for has_hole in [true, false] {
        let mut world = World::new(1);
        world.tuning.retain_bytes = 0;
        let mut world = world.settle();
        for _ in 0..5 {
            world.propose(0);
            world.run(100);
        }
        world.crash(0);
        world.run_until(3000, |world| world.leader().is_some()).unwrap();
        for _ in 0..5 {
            world.propose(world.leader().unwrap());
            world.run(30_000);
        }
        gap_before_end(2)(&mut world);
        let after_gap = world.machine(0).disk.log.entries.iter().map(|entry| entry.position);
        let due = Vec::from_iter(after_gap.filter(|_| has_hole));
        assert_eq!(due.len(), if has_hole { 2 } else { 0 });
        world.start(0);
        world.machine(0).process.as_mut().unwrap().store.is_sent_holes = has_hole;
        world.run_until(60_000, |world| world.applied(0) == 10).expect("it waits");
        assert_eq!(world.machine(0).process.as_ref().unwrap().store.kept, due);
    }
}

#[test]
fn a_laggard_that_has_missed_a_thousand_elections_catches_up_past_a_lost_entry() {
    let elect_again_and_again = |world: &mut World| {
        for _ in 0..1100 {
            world.cut_between(1, 2);
            world.run_until(3000, |world| world.leader().is_none()).unwrap();
            world.open_links();
            world.run_until(10_000, |world| world.leader().is_some()).unwrap();
        }
    };
    assert!(takes_a_hole(elect_again_and_again, true), "it waits");
    let with_a_gap = |world: &mut World| {
        elect_again_and_again(world);
        gap_before_end(1)(world);
    };
    assert!(takes_a_hole(with_a_gap, true), "it waits");
}

/// Its leader logs three entries that reach nobody, and loses the first. Then all restart.
fn heals_with_a_hole(mut world: World, is_emptied: bool) -> bool {
    world.commit(2);
    let first = world.status(0).last.index + 1;
    world.isolate(0);
    for _ in 0..3 {
        world.propose(0);
        world.run(20);
    }
    world.hosts().into_iter().for_each(|node| world.crash(node));
    world.machine(0).disk = world.disk(0).with_hole(first..first + 1);
    if is_emptied {
        world.machine(1).disk = Disk::default();
    }
    world.open_links();
    world.hosts().into_iter().for_each(|node| world.start(node));
    assert!(world.status(0).gap.is_some());
    world.run_until(30_000, |world| world.applied(1) == 2).is_some()
}

#[test]
fn a_short_controller_restarts_with_an_empty_disk_beside_a_hole_beyond_its_landmark() {
    let mut world = World::controller(1);
    world.crash(2);
    assert!(heals_with_a_hole(world, true), "it has stopped");
}

/// Open: see journal/bugs/empty-disk-beside-a-hole.md. Two disks still have every commit.
#[test]
#[should_panic(expected = "it has stopped")]
fn a_controller_restarts_with_an_empty_disk_beside_a_hole_in_entries_that_never_committed() {
    assert!(heals_with_a_hole(World::controller(1), false), "the hole alone is too much");
    assert!(heals_with_a_hole(World::controller(1), true), "it has stopped");
}

/// Open likewise.
#[test]
#[should_panic(expected = "it has stopped")]
fn so_does_a_directory_of_five_that_has_three_voters() {
    let mut world = World::founded_on(&NODES[..5], 1);
    NODES.into_iter().for_each(|node| world.start(node));
    world.run(1000);
    [3, 4].into_iter().for_each(|node| world.crash(node));
    world.run(30_000);
    assert!(heals_with_a_hole(world, true), "it has stopped");
}

/// The twin of the full controller's run above. Nothing shows that the third disk is old.
#[test]
fn a_hole_before_commits_is_kept_beside_an_empty_disk_and_an_old_one() {
    let mut world = World::controller(1);
    world.commit(1);
    world.run(1000);
    let old = world.disk(2);
    let first = world.status(0).last.index + 1;
    world.isolate(0);
    for _ in 0..3 {
        world.propose(0);
        world.run(20);
    }
    let holed = world.disk(0).with_hole(first..first + 1);
    world.stop_directory();
    world.open_links();
    world.run_until(1000, |world| world.applied(0) == 4).unwrap();
    FOUNDERS.into_iter().for_each(|node| world.crash(node));
    world.run(1000);
    world.grantor().cut_off.clear();
    for (node, disk) in FOUNDERS.into_iter().zip([holed, Disk::default(), old]) {
        world.restart_with(node, disk);
    }
    world.run(30_000);
    assert!(world.status(0).gap.is_some_and(|gap| gap.is_stuck) && world.leader().is_none());
}
