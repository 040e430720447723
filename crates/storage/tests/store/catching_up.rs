//! One replica's checkpoint, carried to another that lags.

use std::path::Path;

use hopwire_model::*;
use hopwire_storage::fs::FileSystem;
use rand::Rng;

use crate::reference::add_record;
use crate::replica::*;

fn pair(log: u64) -> [Replica; 2] {
    [0, 1].map(|luck| Replica::new(log, 2 * log + luck))
}

fn all_chunks(replica: &mut Replica) -> Vec<Chunk> {
    (0..).map_while(|number| replica.chunk(number)).collect()
}

#[test]
fn a_replica_is_sent_what_it_missed_and_not_the_whole_history() {
    let [mut leader, mut follower] = pair(0);
    leader.fill(5000);
    follower.fill(4990);
    leader.fill(30);
    let [few, all] =
        [&mut follower, &mut Replica::new(0, 9)].map(|it| it.catch_up(&mut leader).unwrap());
    assert!(few * 10 < all, "{few} chunks of {all}");
    follower.check();
}

#[test]
fn replicas_that_catch_up_from_each_other_by_turns_answer_as_the_reference_does() {
    for seed in 0..6 {
        let [mut leader, mut follower] = pair(seed);
        for index in (0..28).step_by(4) {
            let [saved, unsaved, missed] =
                [200, 50, 600].map(|most| leader.luck.random_range(0..most));
            follower.apply_and_save(saved, index + 1);
            follower.apply(unsaved);
            leader.apply_and_save(saved + unsaved + missed, index + 3);
            follower.catch_up(&mut leader).unwrap();
            if follower.luck.random() {
                follower = follower.restarted();
            }
            follower.check();
            (leader, follower) = (follower, leader);
        }
    }
}

#[test]
fn an_interrupted_transfer_resumes_after_a_power_cut_and_from_another_peer() {
    let [mut first, mut second] = pair(1);
    for sender in [&mut first, &mut second] {
        // One file of many chunks.
        (0..3000).for_each(|number| add_record(&mut sender.store, 1000 + number, number).unwrap());
        crate::reference::seal(&mut sender.store).unwrap();
        sender.fill(0);
    }
    let all = Replica::new(1, 8).catch_up(&mut first).unwrap();
    let mut follower = Replica::new(1, 9);
    follower.receive(&mut first, all / 2).unwrap();
    follower.settle().unwrap();
    let mut follower = follower.restarted();
    let rest = follower.catch_up(&mut second).unwrap();
    assert!(rest <= all / 2 + 6, "{rest} chunks of {all}");
    follower.settle().unwrap();
    assert!(follower.contents() == second.contents());
}

/// Each would cost a round trip.
#[test]
fn it_asks_for_no_part_of_the_files_that_had_arrived_whole() {
    let mut sender = Replica::filled(1, 0, 2000);
    let all = Replica::new(1, 8).catch_up(&mut sender).unwrap();
    let mut follower = Replica::new(1, 9);
    follower.receive(&mut sender, all - 1).unwrap();
    follower.settle().unwrap();
    follower.disk.sync_all();
    let files = follower.files_named("incoming").len();
    let rest = follower.restarted().catch_up(&mut sender).unwrap();
    assert!(files > 40 && rest < files / 2, "{rest} chunks, with {files} files here");
}

#[test]
fn files_that_are_deleted_amid_a_transfer_are_taken_again() {
    let mut sender = Replica::filled(1, 0, 100);
    let all = Replica::new(1, 8).catch_up(&mut sender).unwrap() as u64;
    let mut repeats = 0;
    for moment in 0..all {
        let (mut follower, mut next, mut deleted) = (Replica::new(1, 9), 0, Vec::new());
        sender.store.begin_export(PEER).unwrap();
        for number in 0..all {
            if number == moment {
                follower.settle().unwrap();
                // The file that is under way, or else a finished one.
                let files = follower.files_named("incoming").into_iter();
                deleted.extend(files.max_by_key(|it| it.to_string_lossy().ends_with("-part")));
                deleted.iter().for_each(|path| follower.disk.remove(path).unwrap());
            }
            next = follower.store.import(number, &sender.chunk(number).unwrap()).unwrap();
        }
        if next == 0 {
            repeats += 1;
            assert!(!deleted.is_empty() && follower.catch_up(&mut sender).unwrap() < all as usize);
        } else {
            follower.store.finish_import().unwrap();
        }
        follower.settle().unwrap();
        assert!(follower.contents() == sender.contents(), "{deleted:?}");
    }
    assert!(repeats > all / 2);
}

#[test]
fn an_import_changes_nothing_until_it_is_finished() {
    let [mut leader, mut follower] = pair(2);
    leader.apply_and_save(2000, 7);
    follower.apply_and_save(300, 1);
    assert!(follower.receive(&mut leader, usize::MAX).unwrap().1);
    follower.check();
    let mut follower = follower.restarted();
    follower.check();

    // The log reaches it after all, while half of the import is on its disk.
    follower.receive(&mut leader, 20).unwrap();
    follower.apply_and_save(1700, 7);
    assert!(follower.files_named("incoming").is_empty());
    follower.restarted().check();
}

#[test]
fn a_replica_that_applies_and_saves_in_the_middle_of_an_import_still_finishes_it() {
    let [mut leader, mut follower] = pair(3);
    leader.apply_and_save(2000, 7);
    follower.fill(600);
    leader.store.begin_export(PEER).unwrap();
    let (mut next, mut count) = (0, 0);
    while let Some(chunk) = leader.chunk(next) {
        (next, count) = (follower.store.import(next, &chunk).unwrap(), count + 1);
        if count == 40 {
            follower.fill(1000);
            follower.apply(100);
            follower.store.begin_checkpoint(checkpoint(3)).unwrap();
        }
    }
    assert_eq!((count > 40, follower.store.finish_import().unwrap()), (true, checkpoint(7)));
    follower.reference = leader.reference.clone();
    follower.check();
    follower.apply_and_save(100, 8);
    follower.restarted().check();
}

#[test]
fn imports_that_were_given_up_leave_nothing_behind() {
    let [mut leader, mut follower] = pair(4);
    for _ in 0..3 {
        leader.fill(500);
        follower.receive(&mut leader, usize::MAX).unwrap();
    }
    leader.fill(500);
    follower.catch_up(&mut leader).unwrap();
    (0..2)
        .for_each(|_| [&mut leader, &mut follower].into_iter().for_each(|it| it.settle().unwrap()));
    assert!(follower.contents() == leader.contents());
}

#[test]
fn an_export_stays_the_same_while_its_store_moves_on_and_catches_up() {
    let [mut leader, mut follower] = pair(5);
    follower.apply_and_save(300, 1);
    assert_eq!(follower.chunk(0), None);
    assert_eq!(follower.store.begin_export(PEER).unwrap(), checkpoint(1).position);
    let first = all_chunks(&mut follower);
    assert_eq!(first.iter().position(|chunk| chunk.is_last), Some(first.len() - 1));

    follower.fill(1000);
    assert_eq!(all_chunks(&mut follower), first);
    leader.apply_and_save(3000, 9);
    follower.catch_up(&mut leader).unwrap();
    follower.settle().unwrap();
    assert_eq!(all_chunks(&mut follower), first);
    follower.store.end_export(PEER);
    assert_eq!(follower.chunk(0), None);
}

#[test]
fn a_history_that_is_not_the_beginning_of_the_peers_is_damage() {
    let mut leader = Replica::new(5, 0);
    leader.apply_and_save(400, 9);
    // Saved and unsaved changes: another's, then its own but more than the leader has.
    for (log, saved, unsaved) in [(6, 100, 0), (6, 0, 100), (6, 800, 0), (5, 800, 0), (5, 0, 800)] {
        let mut follower = Replica::new(log, 0);
        follower.apply_and_save(saved, 1);
        follower.apply(unsaved);
        assert!(is_damage(follower.catch_up(&mut leader)));
        assert_eq!(follower.restarted().checkpoint, Some(checkpoint(1)));
    }
}

#[test]
fn a_difference_long_before_the_files_that_are_sent_is_found() {
    let [mut leader, mut follower] = pair(7);
    for (replica, number) in [(&mut leader, 1000), (&mut follower, 1001)] {
        add_record(&mut replica.store, number, 0).unwrap();
        replica.apply_and_save(500, 1);
    }
    leader.apply_and_save(100, 2);
    assert!(is_damage(follower.catch_up(&mut leader)));
}

#[test]
fn a_checkpoint_of_an_empty_store_travels_too() {
    let [mut leader, mut follower] = pair(0);
    leader.apply_and_save(0, 6);
    follower.catch_up(&mut leader).unwrap();
    assert_eq!(follower.restarted().checkpoint, Some(checkpoint(6)));
}

#[test]
fn chunks_that_are_spoiled_foreign_or_missing_are_refused_and_leave_the_store_as_it_was() {
    let [sound, foreign] = [10, 20].map(|log| {
        let mut sender = Replica::new(log, 0);
        sender.apply_and_save(120, 2);
        sender.store.begin_export(PEER).unwrap();
        all_chunks(&mut sender)
    });
    let import = |chunks: &[Chunk]| {
        let mut follower = Replica::new(10, 0);
        follower.save(1).unwrap();
        let taken =
            (0..).zip(chunks).try_for_each(|(n, chunk)| follower.store.import(n, chunk).map(drop));
        let is_refused = is_damage(taken.and_then(|()| follower.store.finish_import()));
        assert_eq!(follower.restarted().checkpoint, Some(checkpoint(2 - u64::from(is_refused))));
        is_refused
    };
    for number in 0..sound.len() {
        let mut flipped = sound[number].data.to_vec();
        flipped[number * 37 % sound[number].data.len()] ^= 4;
        let mut transfers = [sound.clone(), sound.clone(), sound.clone(), sound[..number].to_vec()];
        transfers[0][number].data = flipped.into();
        transfers[1][number] = foreign[number % foreign.len()].clone();
        transfers[2].remove(number);
        assert!(transfers.iter().all(|chunks| import(chunks)), "chunk {number}");
    }
    assert!(!import(&sound));
}

#[test]
fn a_transfer_does_not_resume_from_files_that_a_slow_keeper_is_about_to_delete() {
    let [mut leader, mut follower] = pair(8);
    (0..3000).for_each(|number| add_record(&mut leader.store, 1000 + number, number).unwrap());
    crate::reference::seal(&mut leader.store).unwrap();
    leader.apply_and_save(0, 7);
    follower.receive(&mut leader, 40).unwrap();
    follower.settle().unwrap();

    // No transfer is under way, so this checkpoint will sweep away what the last one left.
    let mut follower = follower.restarted();
    follower.store.begin_checkpoint(checkpoint(1)).unwrap();
    let mut next = 0;
    while let Some(chunk) = leader.chunk(next) {
        next = follower.store.import(next, &chunk).unwrap();
    }
    follower.store.finish_import().unwrap();
    (0..2)
        .for_each(|_| [&mut leader, &mut follower].into_iter().for_each(|it| it.settle().unwrap()));
    assert_eq!(follower.store.health().repairs, []);
    assert!(follower.contents() == leader.contents());
}

#[test]
fn the_reads_of_a_transfer_that_was_given_up_are_not_made() {
    let mut sender = Replica::filled(1, 0, 500);
    sender.store.begin_export(PEER).unwrap();
    sender.store.export(PEER, 20).unwrap();
    assert!(sender.storage.usage().disk_jobs_waiting > 0);
    sender.store.end_export(PEER);
    let wakes = sender.wakes();
    sender.storage.run_jobs();
    assert_eq!(sender.wakes(), wakes, "each read wakes the replica");
}

#[test]
fn a_replica_that_returns_takes_little_room_beside_its_old_copy_and_either_outlives_the_other() {
    let (mut leader, mut node) = (Replica::filled(1, 0, 2000), Replica::filled(1, 1, 2000));
    let (old, before) = (node.reference.clone(), node.disk.used_bytes());
    node.store = node.storage.open(Path::new("/data/controller-2"), || {}).unwrap().0;
    node.disk.create_dir(Path::new("/aside")).unwrap();
    node.storage.move_into(Path::new(DIR), Path::new("/aside")).unwrap();
    node.store = node.storage.open(Path::new(DIR), || {}).unwrap().0;
    leader.fill(20);
    node.catch_up(&mut leader).unwrap();
    let after = node.disk.used_bytes();
    assert!(4 * after < 5 * before, "two copies take {after} bytes, and one takes {before}");

    let mut node = node.restarted();
    node.fill(1000);
    Replica::open_in("/aside/controller-1", node.disk.snapshot(), tiny(), old, 0).unwrap().check();
    node.restarted_after(|disk| disk.remove(Path::new("/aside")).unwrap()).check();
}

#[test]
fn a_checkpoint_is_read_in_by_steps_and_at_once_if_anything_needs_it() {
    for steps in [0, 1, usize::MAX] {
        let mut sender = Replica::new(1, 1);
        for index in 1.. {
            sender.apply_and_save(20, index);
            let mut receiver = Replica::new(1, 2);
            receiver.catch_up(&mut sender).unwrap();
            if receiver.store.is_congested() {
                for _ in 0..steps.min(100) {
                    receiver.store.poll_repairs().unwrap();
                }
                assert!(steps < usize::MAX || !receiver.store.is_congested());
                receiver.check();
                break;
            }
            assert!(index < 100, "no import took more than one step");
        }
    }
}
