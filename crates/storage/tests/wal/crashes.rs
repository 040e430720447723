use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use hopwire_disk::{Disk, Fault};
use hopwire_model::{LogWrite, SavedLog, StoreError};
use hopwire_storage::fs::{FileSystem, OsFileSystem};
use hopwire_storage::{Room, Wal, WalOptions};
use rand::Rng;

use crate::node::{
    DIR, Node, PAGE, appending, entry, group, options, seeds, taking_turns, try_open,
};

#[test]
fn it_reads_back_what_its_writes_mean_at_a_start_and_while_it_runs() {
    for seed in seeds(20) {
        let mut node = Node::new(seed);
        for round in 0..30 {
            node.run(round % 7 * 10);
            for id in (0..7).map(group) {
                let expected = node.logs.get(&id).cloned().unwrap_or_default();
                assert_eq!(node.wal.read(id).unwrap(), expected, "seed {seed}");
            }
            assert_eq!(node.wal.health().found, 0, "seed {seed}");
            assert_eq!(node.restart(), node.logs, "seed {seed}");
        }
    }
}

/// Whatever a start has shown must be there at the next, since a replica acts on it.
#[test]
fn a_failure_at_any_step_keeps_a_batch_whole_or_not_at_all_and_for_good() {
    for seed in seeds(100) {
        let mut node = Node::new(seed);
        for _ in 0..40 {
            let fault =
                [Fault::Stop, Fault::Error, Fault::FailedSync][node.random.random_range(0..3)];
            node.disk.fail_after(node.random.random_range(0..40), fault);
            assert!((0..1000).any(|_| node.step().is_err()), "the fault went unnoticed");
            for _ in 0..node.random.random_range(1..3) {
                // The start itself may be cut short.
                if node.random.random() {
                    node.disk.power_cut(node.random.random());
                }
                node.disk.kill();
                node.disk.fail_after(node.random.random_range(0..6), fault);
                drop(try_open(&node.disk, node.random.random()));
            }
            let found = node.restart();
            assert!(found == node.logs || found == node.intended, "seed {seed}");
            (node.logs, node.intended) = (found.clone(), found);
            if node.random.random() {
                node.disk.power_cut(node.random.random());
                assert_eq!(node.restart(), node.logs, "seed {seed}");
            }
        }
    }
}

#[test]
fn folders_that_a_dead_process_made_and_never_synced_do_not_take_the_log_with_them() {
    for (operations, seed) in (0..20).flat_map(|it| seeds(20).map(move |seed| (it, seed))) {
        let disk = Disk::new();
        disk.fail_after(operations, Fault::Stop);
        drop(try_open(&disk, seed));
        disk.kill();
        let mut node = Node::on(disk, seed);
        node.write(&[(group(0), appending(entry(1, "saved")))]).unwrap();
        node.disk.power_cut(seed);
        assert_eq!(node.restart(), node.logs, "at operation {operations}, seed {seed}");
    }
}

#[test]
fn after_a_failed_sync_or_a_full_disk_nothing_is_acknowledged_again() {
    let harms: [fn(&Node); 2] =
        [|it| it.disk.fail_after(0, Fault::FailedSync), |it| it.disk.set_capacity(Some(0))];
    for harm in harms {
        let mut node = Node::new(0);
        let large = [(group(0), appending(entry(1, vec![1; 100_000])))];
        harm(&node);
        let failure = node.wal.write(&large).unwrap_err();
        assert!(matches!(failure, StoreError::Failed(_) | StoreError::Full(_)));
        node.disk.set_capacity(None);
        assert_eq!(node.wal.write(&large).unwrap_err().to_string(), failure.to_string());
        assert!(node.wal.read(group(0)).is_err());
    }
}

#[test]
fn a_batch_of_many_groups_costs_one_write_and_one_sync() {
    let mut node = Node::new(0);
    let batch = |index| (0..20).map(move |it| (group(it), appending(entry(index, "x"))));
    node.write(&batch(1).collect::<Vec<_>>()).unwrap();
    let before = node.disk.operations();
    node.write(&batch(2).collect::<Vec<_>>()).unwrap();
    // The third is the note of the log's end, which is not synced here.
    assert_eq!(node.disk.operations() - before, 3);
}

#[test]
fn it_works_on_a_real_file_system() {
    let (folder, mut expected) = (tempfile::tempdir().unwrap(), SavedLog::default());
    let open = |dir: &Path, seed| {
        let options =
            WalOptions { segment_bytes: 8 << 10, slack_bytes: 0, ..WalOptions::new(seed) };
        Wal::open(Arc::new(OsFileSystem), &dir.join("a/log"), options).unwrap()
    };
    let (mut wal, _) = open(folder.path(), 1);
    for index in 1..50 {
        let write = appending(entry(index, "a payment"));
        expected.apply(&write);
        wal.write(&[(group(1), write)]).unwrap();
    }
    assert!(wal.stats().copied_bytes > 0);
    assert_eq!(open(folder.path(), 2).1, [(group(1), expected)].into());
}

#[test]
fn the_mark_that_a_torn_batch_failed_to_overwrite_does_not_pass_for_its_first_record() {
    let mut node = Node::new(0);
    node.write(&[(group(0), appending(entry(1, "kept")))]).unwrap();
    node.idle();
    let file = node.files().remove(0);
    let marked = node.disk.read(&file).unwrap();
    let batch = [0, 1].map(|it| (group(it), appending(entry(2, [1; 600]))));
    node.write_unnoted(&batch);
    node.disk.corrupt(&file, |bytes| bytes[..PAGE + 512].copy_from_slice(&marked[..PAGE + 512]));
    assert_eq!(node.restart(), node.logs);
}

#[test]
fn a_refused_write_is_made_again_and_a_failed_sync_never() {
    let (disk, pauses) = (Disk::new(), Arc::new(AtomicU32::new(0)));
    let (freed, counted) = (disk.clone(), pauses.clone());
    // Each wait brings a little room, so that every step of a write is refused in turn.
    let room = Room::awaited_by(move || {
        freed.set_capacity(Some(freed.used_bytes() + 3000));
        counted.fetch_add(1, Relaxed) < 10_000
    });
    disk.set_capacity(Some(0));
    let options = WalOptions { room: room.clone(), ..options(0) };
    let wal = Wal::open(disk.file_system(), Path::new(DIR), options).unwrap().0;
    let mut node = Node { wal, disk, ..Node::new(0) };
    node.run(200);
    assert!(pauses.load(Relaxed) > 10 && !room.is_awaited());
    node.disk.set_capacity(None);
    assert_eq!(Node::on(node.disk.snapshot(), 1).logs, node.logs);

    node.disk.fail_after(0, Fault::FailedSync);
    let failure = node.wal.write(&[(group(0), LogWrite::default())]);
    assert!(matches!(failure, Err(StoreError::Failed(_))));
}

#[test]
fn an_idle_log_has_room_in_hand_for_when_the_disk_fills() {
    let disk = Disk::new();
    let mut wal = Wal::open(disk.file_system(), Path::new(DIR), WalOptions::new(0)).unwrap().0;
    wal.write(&[(group(0), appending(entry(1, "x")))]).unwrap();
    while wal.maintain().unwrap() {}
    disk.set_capacity(Some(disk.used_bytes()));
    for index in 2..900 {
        wal.write(&[(group(0), appending(entry(index, "x")))]).unwrap();
        // It outlasts restarts too.
        if index % 100 == 0 {
            drop(wal);
            wal = Wal::open(disk.file_system(), Path::new(DIR), WalOptions::new(index)).unwrap().0;
        }
    }
}

#[test]
fn a_start_writes_the_last_batch_again_and_does_not_only_sync_it() {
    for seed in seeds(20) {
        let mut node = taking_turns(1);
        node.write(&[(group(0), appending(entry(2, "begins a file")))]).unwrap();
        node.disk.fail_after(0, Fault::FailedSync);
        node.write(&[(group(0), appending(entry(3, "only in the cache")))]).unwrap_err();
        assert_eq!(node.restart(), node.intended);
        node.disk.power_cut(seed);
        assert_eq!(node.restart(), node.intended);
    }
}

#[test]
fn a_write_that_is_torn_just_after_its_salt_brings_no_old_batch_back() {
    let mut node = Node::new(0);
    let trimming = |index| LogWrite { trim_below: Some(index), ..appending(entry(index, "x")) };
    for index in 1..40 {
        let (before, logs) = (node.disk.snapshot(), node.logs.clone());
        let old = Vec::from_iter(node.files().iter().map(|file| before.read(file).unwrap()));
        node.write_unnoted(&[(group(0), trimming(index))]);
        // Whichever old use of a file the batch was written over, all but its salt is as it was.
        let (newest, start) = (node.files().pop().unwrap(), (index as usize - 1) % 4 * PAGE + 8);
        for old in old.iter().filter(|old| old.len() > start) {
            let disk = node.disk.snapshot();
            disk.corrupt(&newest, |bytes| drop(bytes.splice(start.., old[start..].to_vec())));
            assert_eq!(Node::on(disk, 1).logs, logs, "at {index}");
        }
        node.logs.entry(group(0)).or_default().apply(&trimming(index));
    }
}
