//! A disk that is full, or nearly so.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use hopwire_disk::Disk;
use hopwire_model::*;
use hopwire_storage::{Options, Room};

use crate::reference::*;
use crate::replica::*;

const RESERVE: u64 = 100_000;

#[test]
fn a_checkpoint_waits_for_room_and_the_last_survives_meanwhile() {
    let Replica { disk, reference, .. } = Replica::filled(0, 0, 200);
    let (freed, saved, pauses) = (disk.clone(), reference.clone(), Arc::new(AtomicU32::new(0)));
    let counted = pauses.clone();
    let room = Room::awaited_by(move || {
        let cut = freed.snapshot();
        cut.set_capacity(None);
        cut.power_cut(0);
        let mut meanwhile = Replica::open(cut, tiny(), saved.clone(), 0).unwrap();
        if meanwhile.checkpoint == Some(checkpoint(1)) {
            meanwhile.check_votes().unwrap();
        }
        freed.set_capacity(Some(freed.used_bytes() + 3000));
        counted.fetch_add(1, Relaxed) < 1000
    });
    let mut replica = Replica::open(disk, Options { room, ..tiny() }, reference, 0).unwrap();
    replica.disk.set_capacity(Some(0));
    replica.apply_and_save(300, 2);
    assert!(pauses.load(Relaxed) > 3);
    replica.check();
    replica.disk.set_capacity(None);
    replica.restarted().check();
}

/// With three runs of heads, and a fourth that calls for a merge, on a disk with so much `free`.
fn due_for_a_merge(free: u64) -> Replica {
    let options = tiny();
    options.room.set_reserve(RESERVE);
    let mut replica = Replica::open(Disk::new(), options, Reference::new(0), 0).unwrap();
    for segment in 0..4 {
        for tick in 100 * segment..100 * (segment + 1) {
            put(&mut replica.store, &object(tick as u32), "x", tick);
        }
        seal(&mut replica.store).unwrap();
        if segment < 3 {
            replica.storage.run_jobs();
        }
    }
    while replica.files_named("dated-3-4").is_empty() {
        assert!(replica.run_a_job());
    }
    replica.disk.set_capacity(Some(replica.disk.used_bytes() + free));
    replica
}

fn assert_merged_once_there_is_room(mut replica: Replica) {
    (0..3).for_each(|_| replica.settle().unwrap());
    assert!(replica.files_named("heads-0-4").is_empty());
    assert!((0..400).all(|it| replica.store.version(&object(it)).unwrap().state.is_some()));
    replica.disk.set_capacity(None);
    replica.fill(0);
    assert_eq!(replica.files_named("heads").len(), 1);
    assert!((0..400).all(|it| replica.store.version(&object(it)).unwrap().state.is_some()));
}

#[test]
fn a_merge_begins_only_if_it_fits_above_the_reserve_and_ends_if_that_is_reached() {
    assert_merged_once_there_is_room(due_for_a_merge(RESERVE + 5000));

    let mut replica = due_for_a_merge(10 * RESERVE);
    while replica.files_named("heads-0-4").is_empty() {
        assert!(replica.run_a_job());
    }
    replica.disk.set_capacity(Some(replica.disk.used_bytes() + RESERVE));
    assert_merged_once_there_is_room(replica);
}

#[test]
fn a_merge_that_cannot_write_loses_no_key() {
    let mut replica = due_for_a_merge(10 * RESERVE);
    while replica.files_named("heads-0-4").is_empty() {
        assert!(replica.run_a_job());
    }
    replica.options.room.set_reserve(0);
    replica.disk.set_capacity(Some(replica.disk.used_bytes() + 100));
    assert_merged_once_there_is_room(replica);
}

/// Its jobs run only when the test says, so whoever waits for room is the replica's own thread.
fn replica_that_must_not_wait() -> Replica {
    let room = Room::awaited_by(|| panic!("the replica's thread waits for room"));
    let mut replica = Replica::with(Options { room, ..tiny() }, 1, 1);
    replica.fill(10);
    replica
}

#[test]
fn a_transfer_pauses_at_whichever_chunk_finds_the_disk_full_and_its_replica_does_not_wait() {
    let (mut sender, mut replica) = (Replica::filled(1, 0, 300), replica_that_must_not_wait());
    sender.store.begin_export(PEER).unwrap();
    let mut next = 0;
    while let Some(chunk) = sender.chunk(next) {
        replica.disk.set_capacity(Some(replica.disk.used_bytes()));
        assert_eq!(replica.store.import(next, &chunk).unwrap(), next);
        replica.disk.set_capacity(None);
        next = replica.store.import(next, &chunk).unwrap();
    }
    replica.store.finish_import().unwrap();
    replica.reference = sender.reference.clone();
    replica.check();
}

#[test]
fn a_disk_that_is_full_of_an_abandoned_transfer_makes_room_for_the_next() {
    let (mut first, mut replica) = (Replica::filled(2, 0, 1500), replica_that_must_not_wait());
    let all = Replica::new(2, 1).catch_up(&mut first).unwrap();
    replica.receive(&mut first, all - 1).unwrap();
    replica.settle().unwrap();
    replica.disk.set_capacity(Some(replica.disk.used_bytes()));

    let mut sender = Replica::filled(1, 0, 100);
    sender.store.begin_export(PEER).unwrap();
    let mut next = 0;
    while let Some(chunk) = sender.chunk(next) {
        let mut tries = (0..2).map(|_| replica.store.import(next, &chunk).unwrap());
        next = tries.find(|&it| it != next).expect("it never has room");
    }
    replica.store.finish_import().unwrap();
    replica.reference = sender.reference.clone();
    replica.check();
}

#[test]
fn a_replica_with_a_backlog_for_a_full_disk_is_told_to_stop_applying_and_does_not_wait() {
    let (mut replica, state) = (replica_that_must_not_wait(), "x".repeat(1 << 20));
    replica.disk.set_capacity(Some(replica.disk.used_bytes()));
    let numbers = 100_000..100_070;
    for number in numbers.clone() {
        put(&mut replica.store, &object(number), &state, number.into());
    }
    assert!(replica.store.is_congested());

    replica.disk.set_capacity(None);
    let wakes = replica.wakes();
    replica.settle().unwrap();
    assert!(replica.wakes() > wakes && !replica.store.is_congested());
    assert!(numbers.map(object).all(|it| replica.store.version(&it).unwrap().state.is_some()));
}

/// Open: see journal/bugs/reads-stop-on-full-disks.md. Without checkpoints no log is trimmed, and reads then stop.
#[test]
#[should_panic(expected = "the cushion is gone")]
fn checkpoints_go_on_for_ever_on_a_disk_that_something_else_keeps_full() {
    let room = Room::default();
    let mut replica = Replica::with(Options { room: room.clone(), ..tiny() }, 1, 1);
    replica.fill(10);
    room.keep_cushion(&*replica.disk.file_system(), DIR.as_ref(), 1 << 20);
    for index in 2..2000 {
        replica.disk.set_capacity(Some(replica.disk.used_bytes()));
        let saved = replica.save(index);
        assert!(saved.is_ok() || index > 10, "the cushion was of no use");
        saved.expect("the cushion is gone");
    }
}
