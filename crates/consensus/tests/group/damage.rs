//! One replica alone has the last commits, and what it needs to pass them on is barely there.

use hopwire_consensus::{Tuning, founding_log};
use hopwire_model::{LogWrite, SavedLog};

use crate::world::{Disk, SEATS, World};

/// The log of `seat`, were the writes that are `lost` unreadable.
fn log_without(world: &mut World, seat: u8, is_lost: impl Fn(&LogWrite) -> bool) -> SavedLog {
    let mut log = SavedLog::default();
    log.apply(&founding_log());
    for write in &world.machine(seat).synced {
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
        SEATS.into_iter().for_each(|seat| world.crash(seat));

        let ends_the_old_term =
            |write: &LogWrite| write.entries.last().is_some_and(|it| it.position == last);
        world.machine(1).disk.log = log_without(&mut world, 1, ends_the_old_term);
        world.machine(2).disk = if is_emptied { Disk::default() } else { old };
        world.open_links();
        SEATS.into_iter().for_each(|seat| world.start(seat));
        world.run(5000);
        assert_eq!(SEATS.map(|seat| world.applied(seat)), [2; 3], "emptied: {is_emptied}");
    }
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
        for seat in [0, 1] {
            assert_eq!(world.status(seat).checkpoint, world.status(seat).last.index);
            if is_rewritten {
                world.machine(seat).process.as_mut().unwrap().group.rewrite_log();
            }
            world.run(10);
            world.crash(seat);
            world.start(seat);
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
    SEATS.into_iter().for_each(|seat| world.crash(seat));

    let is_the_second = |write: &LogWrite| write.entries.iter().any(|it| it.position.index == 4);
    world.machine(0).disk.log = log_without(&mut world, 0, is_the_second);
    world.machine(1).disk = old;
    world.open_links();
    SEATS.into_iter().for_each(|seat| world.start(seat));
    world.run(5000);
    assert_eq!(world.leader(), None);
    assert!(world.status(0).gap.unwrap().is_stuck);
}

#[test]
fn a_log_whose_end_cannot_be_read_is_replaced_only_once_a_leader_has_what_it_lacks() {
    let mut world = World::settled(1, Tuning::default());
    world.propose(0);
    world.run(500);
    let last = world.status(1).last;
    SEATS.into_iter().for_each(|seat| world.crash(seat));
    let is_the_end = |write: &LogWrite| write.entries.last().is_some_and(|it| it.position == last);
    // The note of the end keeps the term and vote.
    let term_and_vote = world.machine(1).disk.log.term_and_vote.clone();
    world.machine(1).disk.log =
        SavedLog { term_and_vote, ..log_without(&mut world, 1, is_the_end) };

    world.start(1);
    world.machine(1).process.as_mut().unwrap().group.rewrite_log();
    world.run(5000);
    assert!(!world.machine(1).disk.log.before_damage.is_empty(), "it was replaced");
    [0, 2].into_iter().for_each(|seat| world.start(seat));
    world.run(5000);
    assert!(world.machine(1).disk.log.before_damage.is_empty());
    assert_eq!(SEATS.map(|seat| world.applied(seat)), [1; 3]);
}

#[test]
fn a_log_whose_end_cannot_be_read_is_not_replaced_because_a_gap_in_it_has_been_filled() {
    let mut world = World::settled(1, Tuning::default());
    let ends = [(); 4].map(|()| {
        world.propose(0);
        world.run(500);
        world.status(1).last
    });
    SEATS.into_iter().for_each(|seat| world.crash(seat));
    let is_lost = |write: &LogWrite| {
        write.entries.last().is_some_and(|it| [ends[1], ends[3]].contains(&it.position))
    };
    let term_and_vote = world.machine(1).disk.log.term_and_vote.clone();
    world.machine(1).disk.log = SavedLog { term_and_vote, ..log_without(&mut world, 1, is_lost) };

    world.start(1);
    assert!(world.status(1).gap.is_some());
    world.start(0);
    world.run(5000);
    assert!(world.status(1).gap.is_none());
    assert!(!world.machine(1).disk.log.before_damage.is_empty(), "it was replaced");
    world.start(2);
    world.run(5000);
    assert!(world.machine(1).disk.log.before_damage.is_empty());
    assert_eq!(SEATS.map(|seat| world.applied(seat)), [4; 3]);
}

/// Whether a replica that the log no longer reaches takes a checkpoint that lacks some history. Its
/// log has three entries that were committed, and then one that was not.
fn takes_a_hole(spoil: impl FnOnce(&mut World), applies: bool) -> bool {
    let mut world = World::settled(1, Tuning { retain_bytes: 0, ..Tuning::default() });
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
    world.start(0);
    let process = world.machine(0).process.as_mut().unwrap();
    process.store.is_sent_holes = true;
    if !applies {
        process.group.pace_applying();
    }
    world.run(10_000);
    let is_taken = world.status(0).counters.snapshots_installed > 0;
    world.machine(0).process.as_mut().unwrap().store.is_sent_holes = false;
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

/// The ledger fails this too, if an entry that was never committed is applied.
#[test]
fn of_the_entries_before_a_gap_just_those_that_were_committed_are_applied() {
    let mut world = World::new(1);
    (world.tuning.retain_bytes, world.snapshot_chunks) = (0, 2000);
    SEATS.into_iter().for_each(|seat| world.start(seat));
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

/// Open: see journal/bug-lost-entry-keeps-disks-empty.md.
#[test]
#[should_panic(expected = "it waits")]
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
}

/// Seed 1205 drew the like, and was not done in 25 s. Offers, unlike appends, go one at a time.
#[test]
fn a_long_gap_is_filled_by_more_than_one_entry_at_a_time_however_small_appends_are() {
    let mut world = World::settled(1, Tuning { append_bytes: 1, ..Tuning::default() });
    let first = world.status(1).last.index + 1;
    for _ in 0..101 {
        world.propose(0);
        world.run(20);
    }
    world.run(500);
    world.crash(1);
    let lost = first..first + 100;
    let is_lost = |it: &LogWrite| it.entries.iter().any(|it| lost.contains(&it.position.index));
    world.propose(0);
    world.machine(1).disk.log = log_without(&mut world, 1, is_lost);
    world.start(1);
    assert!(world.status(1).gap.is_some());
    world.run_until(20_000, |world| world.applied(1) == 102).unwrap();
    let offers = world.status(1).counters.gaps_narrowed;
    assert!((1..=25).contains(&offers), "it took {offers} offers");
}
