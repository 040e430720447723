//! History of which no replica has a sound copy.

use hopwire_model::*;
use hopwire_storage::Pool;

use crate::reference::{object, put, seal};
use crate::repair::{assert_sound, exchange_copies, group_of};
use crate::replica::*;

/// It restarts, so that no cache has what was there.
fn spoiled(replica: Replica, prefixes: &[&str], spoil: fn(&mut Vec<u8>)) -> Replica {
    let paths = Vec::from_iter(prefixes.iter().flat_map(|prefix| replica.files_named(prefix)));
    assert!(!paths.is_empty());
    replica.restarted_after(|disk| paths.iter().for_each(|path| disk.corrupt(path, spoil)))
}

/// Without the first block of each of these segments.
fn with_holes(replica: Replica, segments: &[u32]) -> Replica {
    let prefixes = Vec::from_iter(segments.iter().map(|number| format!("segment-{number}.")));
    spoiled(replica, &Vec::from_iter(prefixes.iter().map(String::as_str)), |it| it[5..25].fill(1))
}

/// Sends the first one's checkpoint to the last, for at most `limit` chunks. The last gives no copy, as if
/// its answers were late. Returns how many chunks had holes that its log might have filled.
fn transfer(group: &mut [Replica], limit: usize) -> usize {
    let [sender, .., receiver] = group else { panic!("it takes two") };
    sender.store.begin_export(PEER).unwrap();
    let (mut next, mut holes) = (0, 0);
    for _ in 0..limit {
        let chunk = (0..4).find_map(|_| {
            for piece in sender.store.health().repairs.into_iter().flat_map(|it| it.wanted) {
                (1..3).for_each(|peer| sender.store.take_copy(peer, piece, "".into()).unwrap());
            }
            sender.chunk(next)
        });
        let chunk = chunk.unwrap_or_else(|| panic!("chunk {next} never comes"));
        holes += usize::from(receiver.store.has_hole_ahead(next, &chunk));
        next = receiver.store.import(next, &chunk).unwrap();
        if chunk.is_last {
            receiver.store.finish_import().unwrap();
            receiver.reference = sender.reference.clone();
            break;
        }
    }
    holes
}

#[test]
fn an_empty_replica_is_filled_past_lost_entries_and_gives_no_answer_in_their_place() {
    for seed in 0..6 {
        let group = group_of(2, seed);
        let (contents, open) = (group[0].contents(), group[0].store.open_segment());
        let lost = [0, open / 2, open - 2, open - 1];
        let mut group = Vec::from_iter(group.into_iter().map(|it| {
            // One segment is gone whole, with its table of contents.
            spoiled(with_holes(it, &lost), &["segment-1."], Vec::clear)
        }));
        let errors = group[0].check_what_is_left();
        assert!(errors.contains(&true) && errors.contains(&false));
        group.push(Replica::new(seed, 9));
        assert!(transfer(&mut group, usize::MAX) > lost.len());
        assert_eq!(group[2].store.health().repairs.len(), lost.len() + 1);
        assert_eq!(group[2].check_what_is_left(), errors, "seed {seed}");
        group[2].check_votes().unwrap();

        // A backup comes back, on another replica.
        for path in group[1].files_named("segment") {
            group[1].disk.corrupt(&path, |it| it.clone_from(&contents[&path.with_extension("")]));
        }
        exchange_copies(&mut group);
        assert_sound(group, Some(&contents));
    }
}

#[test]
fn no_hole_is_sent_until_both_peers_have_said_that_they_cannot_fill_it() {
    let mut group = [with_holes(Replica::filled(0, 0, 700), &[3]), Replica::new(0, 1)];
    exchange_copies(&mut group);
    let [sender, empty] = &mut group;
    assert!(!empty.receive(sender, usize::MAX).unwrap().1);
}

#[test]
fn a_transfer_that_resumes_beyond_a_hole_still_knows_of_it() {
    let mut sound = Replica::filled(0, 0, 700);
    let all = Replica::new(0, 1).catch_up(&mut sound).unwrap();
    let mut group = [with_holes(sound, &[0]), Replica::new(0, 1)];
    transfer(&mut group, all - 1);
    group[1].settle().unwrap();
    let mut group = group.map(Replica::restarted);
    assert!(transfer(&mut group, usize::MAX) > 0);
    assert_eq!(group[1].store.health().repairs.len(), 1);
}

/// The sender has lost the first block of a segment, of which the laggard has so many `entries`.
fn caught_up_with(entries: u64, is_saved: bool) -> Replica {
    let [mut sender, mut laggard] = [0, 1].map(|luck| Replica::new(0, luck));
    (1..=60).for_each(|tick| put(&mut sender.store, &object(1), "x", tick));
    seal(&mut sender.store).unwrap();
    sender.fill(0);
    (1..=entries).for_each(|tick| put(&mut laggard.store, &object(1), "x", tick));
    if !is_saved {
        laggard.settle().unwrap();
        laggard.disk.sync_all();
        laggard = laggard.restarted();
    }
    let mut group = [with_holes(sender, &[0]), laggard];
    assert!(transfer(&mut group, usize::MAX) > 0);
    let [_, laggard] = group;
    laggard.restarted()
}

#[test]
fn history_with_a_hole_replaces_no_block_that_fills_it() {
    for is_saved in [true, false] {
        let history = caught_up_with(40, is_saved).wait(|it| it.entries(&object(1), Seq(0), 100));
        assert_eq!(history.unwrap().len(), 60);
    }
}

#[test]
fn the_first_rows_of_a_lost_block_are_kept_when_a_checkpoint_replaces_them() {
    assert_eq!(caught_up_with(2, true).disk.files(format!("{DIR}.kept")).len(), 1);
}

#[test]
fn log_entries_that_are_kept_outlast_a_restart() {
    let mut replica = Replica::filled(0, 0, 10);
    let entry = LogEntry::command(LogPosition { term: 2, index: 9 }, "a vote".into());
    replica.store.keep_entries(&[&entry]).unwrap();
    let disk = replica.restarted().disk.clone();
    let kept = disk.file_system().read(&disk.files(format!("{DIR}.kept"))[0]).unwrap();
    assert_eq!(encoding::decode::<Vec<LogEntry>>(&kept).unwrap(), [entry]);
}

const RUNS: [&str; 5] = ["heads", "receipts", "tombstones", "lasting", "used"];

fn has_its_runs(replica: &Replica) -> bool {
    let is_run = |part| matches!(part, Part::File(id) if id.kind != FileKind::Segment);
    !replica.store.health().repairs.iter().any(|repair| is_run(repair.damage.part))
}

/// A peer that is as far gives its runs. One that has merged them away gives its checkpoint.
#[test]
fn indexes_are_made_again_across_lost_entries_even_from_a_peer_that_has_replaced_their_keys() {
    for seed in 0..6 {
        let [mut peer, own] = [0, 1].map(|luck| Replica::filled(seed, luck, 700));
        let is_ahead = seed % 2 == 1;
        if is_ahead {
            peer.fill(1400);
        }
        let (contents, lost) = (peer.contents(), Vec::from_iter(0..own.store.open_segment()));
        let own = spoiled(with_holes(own, &lost), &RUNS, Vec::clear);
        let mut group = vec![with_holes(peer, &lost), own];
        let errors = group[0].check_what_is_left();
        assert!(errors.contains(&true));
        exchange_copies(&mut group);
        if is_ahead {
            assert_eq!(transfer(&mut group, usize::MAX), 0, "it would wait for its own log");
            exchange_copies(&mut group);
        }
        assert!(has_its_runs(&group[1]));
        let mut own = group.remove(1).restarted();
        assert_eq!(own.check_what_is_left(), errors, "seed {seed}");
        own.check_votes().unwrap();
        for path in own.files_named("segment") {
            own.disk.corrupt(&path, |it| it.clone_from(&contents[&path.with_extension("")]));
        }
        own.restarted().check();
    }
}

fn with_sixty_entries(luck: u64) -> Replica {
    let mut replica = Replica::new(0, luck);
    (1..=60).for_each(|tick| put(&mut replica.store, &object(1), "x", tick));
    replica
}

#[test]
fn a_checkpoint_that_overtakes_the_indexing_of_a_segment_can_do_without_its_blocks() {
    let mut own = with_sixty_entries(0);
    seal(&mut own.store).unwrap();
    // The keeper's jobs are the most urgent, so the one that makes the runs comes last.
    own.store.begin_checkpoint(checkpoint(1)).unwrap();
    while own.store.checkpointed().unwrap().index == 0 {
        own.storage.take_job(Pool::Disk, |_| 0).unwrap().run();
    }
    let mut group = [with_holes(own, &[0]), Replica::new(0, 1)];
    transfer(&mut group, usize::MAX);
    for replica in &mut group {
        assert_eq!(replica.wait(|store| store.head(&object(1))).unwrap().unwrap().seq, Seq(60));
        assert!(is_damage(replica.wait(|store| store.entries(&object(1), Seq(0), 100))));
    }
}

/// A peer that has indexed the first segment, and a replica that could not before its checkpoint,
/// since it had lost a block by then.
fn one_yet_to_index() -> [Replica; 2] {
    let [mut peer, mut own] = [0, 1].map(with_sixty_entries);
    seal(&mut peer.store).unwrap();
    (0..2).for_each(|_| peer.fill(0));
    own.settle().unwrap();
    own.disk.corrupt(&own.files_named("segment-0.")[0], |it| it[5..25].fill(1));
    let is_found = (0..100).any(|_| {
        own.settle().unwrap();
        !own.store.health().repairs.is_empty()
    });
    assert!(is_found, "the scrubber has missed the damage");
    seal(&mut own.store).unwrap();
    own.save(1).unwrap();
    [peer, own]
}

#[test]
fn a_stranded_replica_keeps_a_block_that_only_it_has_when_it_takes_a_checkpoint() {
    let [peer, own] = one_yet_to_index();
    let mut group = [spoiled(peer, &["segment-0."], |it| it.fill(0)), with_holes(own, &[0])];
    assert!(is_damage(group[1].store.version(&object(2))));
    assert!(is_damage(group[0].wait(|store| store.entries(&object(1), Seq(50), 100))));
    transfer(&mut group, usize::MAX);
    let [_, own] = group;
    let latest = own.restarted().wait(|store| store.entries(&object(1), Seq(50), 100));
    assert_eq!(latest.unwrap().last().unwrap().seq, Seq(60));
}

#[test]
fn a_checkpoint_from_before_a_lost_block_was_indexed_is_unreadable_until_a_peers_replaces_it() {
    let mut group = one_yet_to_index().map(|replica| with_holes(replica, &[0]));
    exchange_copies(&mut group);
    assert!(is_damage(group[1].store.version(&object(2))));

    assert_eq!(transfer(&mut group, usize::MAX), 0, "it would wait for its own log");
    assert_eq!(group[1].wait(|store| store.head(&object(1))).unwrap().unwrap().seq, Seq(60));
    assert!(is_damage(group[1].wait(|store| store.entries(&object(1), Seq(0), 100))));
}

/// Whether the runs are made again, if all three lose them and the block with the first entry of an
/// object. No answer is wrong in either case.
fn makes_runs_again(has_successor: bool) -> bool {
    let mut group = [0, 1, 2].map(|luck| {
        let mut replica = Replica::new(0, luck);
        for (tick, number) in [(1, 1), (2, if has_successor { 1 } else { 2 })] {
            put(&mut replica.store, &object(number), "x", tick);
            seal(&mut replica.store).unwrap();
        }
        replica.fill(0);
        spoiled(with_holes(replica, &[0]), &RUNS, Vec::clear)
    });
    exchange_copies(&mut group);
    let head = group[0].wait(|store| store.head(&object(1)));
    is_damage(head.map(|it| assert_eq!(it.unwrap().seq, Seq(1 + u64::from(has_successor)))));
    has_its_runs(&group[0])
}

/// Open: see journal/bugs/index-across-a-lost-entry.md.
#[test]
#[should_panic(expected = "no index is made")]
fn an_index_that_all_have_lost_is_made_again_across_a_lost_entry_that_has_a_successor() {
    assert!(makes_runs_again(true), "no index is made");
}

/// Open: see journal/bugs/index-across-a-lost-entry.md.
#[test]
#[should_panic(expected = "no index is made")]
fn an_index_is_made_again_across_an_entry_that_all_have_lost_with_their_index() {
    assert!(makes_runs_again(false), "no index is made");
}

/// All three lose the first block, which has only entries of the first object, and a place in the run of heads.
fn with_a_hole_and_a_lost_page(spoil: fn(&mut Vec<u8>)) -> [Replica; 3] {
    let mut group = [0, 1, 2].map(|luck| {
        let mut replica = Replica::new(0, luck);
        (1..=60).for_each(|tick| put(&mut replica.store, &object(1), "x", tick));
        for number in 200..400 {
            put(&mut replica.store, &object(number), "x", number.into());
            if number % 50 == 49 {
                seal(&mut replica.store).unwrap();
            }
        }
        replica.fill(0);
        spoiled(with_holes(replica, &[0]), &["heads-0"], spoil)
    });
    exchange_copies(&mut group);
    group
}

#[test]
fn a_page_that_all_have_lost_is_made_again_beside_a_lost_block_that_had_none_of_its_keys() {
    for mut replica in with_a_hole_and_a_lost_page(|it| it[3000..3020].fill(1)) {
        assert!(has_its_runs(&replica), "no index is made");
        assert!((200..400).all(|it| replica.store.version(&object(it)).unwrap().state.is_some()));
        assert_eq!(replica.wait(|store| store.head(&object(1))).unwrap().unwrap().seq, Seq(60));
    }
}

#[test]
fn one_that_had_a_key_of_that_block_is_not_made_without_it() {
    for mut replica in with_a_hole_and_a_lost_page(|it| it[5..25].fill(1)) {
        assert!(!has_its_runs(&replica));
        assert!(is_damage(replica.wait(|store| store.entries(&object(1), Seq(0), 100))));
    }
}
