//! The power fails, or the disk does, at every operation in turn.

use std::path::Path;
use std::sync::Arc;

use hopwire_disk::{Disk, Fault};
use hopwire_model::*;

use crate::reference::{Reference, object, put};
use crate::replica::*;

/// What it had at each checkpoint that it began, and the last that it was told is durable.
struct Story {
    begun: Vec<Reference>,
    acknowledged: u64,
}

/// Appends, seals, merges, closes, archives and drops.
fn work(replica: &mut Replica, story: &mut Story) -> StoreResult<()> {
    for index in 1..=8 {
        replica.try_apply(80)?;
        archive_all(&mut [replica])?;
        crate::reference::close_index(&mut replica.store)?;
        story.begun.push(replica.reference.clone());
        replica.store.begin_checkpoint(checkpoint(index))?;
        replica.try_apply(20)?;
        replica.await_checkpoint(index)?;
        story.acknowledged = index;
    }
    replica.settle()
}

/// Stops at `stride` operations apart, from a different start for each seed.
fn interrupt(fault: Fault, stride: usize, ends: impl Fn(Replica) -> Replica) {
    for seed in 0..2 {
        for operations in (seed..).step_by(stride) {
            let mut replica =
                Replica::with(Arc::<MemoryBucket>::default().options(), seed, operations);
            let mut story = Story { begun: vec![replica.reference.clone()], acknowledged: 0 };
            replica.disk.fail_after(operations, fault);
            match work(&mut replica, &mut story) {
                Ok(()) => {
                    assert!(replica.files_named("segment-0.").is_empty(), "nothing was dropped");
                    assert!(
                        replica.disk.operations() <= operations + 40,
                        "a fault went unreported"
                    );
                    break;
                }
                Err(StoreError::Failed(_)) => {}
                Err(error) => panic!("{error}, at operation {operations}"),
            }
            let mut replica = ends(replica);
            let index = replica.checkpoint.as_ref().map_or(0, |it| it.position.index);
            assert!(index >= story.acknowledged, "at operation {operations}");
            replica.reference = story.begun[index as usize].clone();
            replica.check();
            replica.fill(60);
            replica.check_votes().unwrap();
            assert_eq!(replica.store.health().found, 0, "at operation {operations}");
        }
    }
}

#[test]
fn a_power_cut_at_any_step_leaves_a_checkpoint_that_is_no_older_than_was_acknowledged() {
    interrupt(Fault::Stop, 1, Replica::restarted);
}

/// The copy is replaced first, and counts only then. So the files that it names must be there already.
#[test]
fn so_does_a_power_cut_in_which_the_manifest_rots() {
    let rot = |disk: &Disk| {
        let paths = ["manifest", "manifest.copy"].map(|name| Path::new(DIR).join(name));
        if paths.iter().all(|path| disk.file_system().exists(path).unwrap()) {
            disk.corrupt(&paths[0], Vec::clear);
        }
    };
    interrupt(Fault::Stop, 3, |replica| replica.restarted_after(rot).restarted());
}

#[test]
fn so_does_a_process_that_dies_and_whose_next_life_then_loses_power() {
    interrupt(Fault::Stop, 5, |Replica { store, disk, options, reference, .. }| {
        drop(store);
        disk.kill();
        Replica::open(disk, options, reference, 0).unwrap().restarted()
    });
}

#[test]
fn one_failed_write_or_sync_stops_the_store_and_its_last_checkpoint_survives() {
    for fault in [Fault::Error, Fault::FailedSync] {
        interrupt(fault, 7, |mut replica| {
            replica.storage.run_jobs();
            assert!(matches!(replica.store.checkpointed(), Err(StoreError::Failed(_))));
            replica.restarted()
        });
    }
}

#[test]
fn a_full_disk_is_a_failure_and_the_last_checkpoint_survives_it() {
    let mut replica = Replica::filled(0, 0, 200);
    let saved = replica.reference.clone();
    replica.disk.set_capacity(Some(replica.disk.used_bytes() + 1000));
    let failure = replica.try_apply(200).and_then(|()| replica.save(2));
    assert!(matches!(failure, Err(StoreError::Full(_))));
    Replica { reference: saved, ..replica.restarted() }.check();
}

#[test]
fn a_power_cut_at_any_step_of_an_import_leaves_one_checkpoint_or_the_other() {
    let mut leader = Replica::new(1, 0);
    leader.apply_and_save(500, 2);
    for operations in 0.. {
        let mut follower = Replica::filled(1, operations, 150);
        follower.disk.fail_after(operations, Fault::Stop);
        let was_done = follower.catch_up(&mut leader).is_ok();
        let mut follower = follower.restarted();
        if was_done || follower.checkpoint != Some(checkpoint(1)) {
            assert_eq!(follower.checkpoint, Some(checkpoint(2)));
            follower.reference = leader.reference.clone();
        } else {
            follower.check_votes().unwrap();
            follower.catch_up(&mut leader).unwrap();
        }
        follower.check();
        follower.settle().unwrap();
        assert_eq!(follower.store.health().found, 0);
        if was_done {
            break;
        }
    }
}

#[test]
fn a_start_deletes_what_no_checkpoint_names() {
    let mut replica = Replica::filled(0, 0, 200);
    let (saved, contents) = (replica.reference.clone(), replica.contents());
    replica.apply(200);
    replica.settle().unwrap();
    replica.disk.sync_all();
    let mut replica = Replica { reference: saved, ..replica.restarted() };
    // Only the open segment may have more, which is written over.
    let (found, open) = (replica.contents(), format!("segment-{}", replica.store.open_segment()));
    assert!(found.keys().eq(contents.keys()));
    for (name, bytes) in found {
        assert!(
            bytes == contents[&name]
                || name.ends_with(&open) && bytes.starts_with(&contents[&name])
        );
    }
    replica.check();
}

#[test]
fn a_folder_that_is_made_again_relies_on_no_other_thread_to_sync_those_above() {
    for luck in 0..20 {
        let mut replica = Replica::filled(0, luck, 100);
        let fs = replica.disk.file_system();
        fs.remove(Path::new("/data")).unwrap();
        // Another thread has made it again, and has yet to sync its name.
        replica.disk.fail_after(1, Fault::Error);
        fs.create_dir(Path::new("/data")).unwrap_err();
        replica.apply_and_save(100, 2);
        replica.restarted().check();
    }
}

#[test]
fn no_job_that_outlives_a_store_brings_its_deleted_directory_back() {
    for luck in 0..300 {
        let Replica { mut store, storage, disk, mut reference, .. } = Replica::new(luck, luck);
        (0..300).for_each(|_| reference.change(&mut store).unwrap());
        let take_job = || storage.take_job(hopwire_storage::Pool::Disk, |_| 0);
        (0..luck % 60).filter_map(|_| take_job()).for_each(|job| job.run());
        let (has_begun, await_it) = std::sync::mpsc::channel();
        std::thread::scope(|scope| {
            scope.spawn(move || {
                has_begun.send(()).unwrap();
                std::iter::from_fn(take_job).for_each(|job| job.run());
            });
            await_it.recv().unwrap();
            drop(store);
            storage.delete(Path::new(DIR)).unwrap();
        });
        assert!(!disk.file_system().exists(Path::new(DIR)).unwrap(), "luck {luck}");
    }
}

/// The node's log would wait behind all the rest, when the segment is sealed.
#[test]
fn little_of_a_growing_segment_is_ever_left_to_sync() {
    let mut replica = Replica::with(hopwire_storage::Options::default(), 1, 1);
    for number in 1..50_000 {
        put(&mut replica.store, &object(number), "x", number.into());
    }
    while replica.run_a_job() {}
    assert!(replica.disk.used_bytes() > 1 << 20);
    replica.disk.file_system().sync_path(Path::new(DIR)).unwrap();
    for seed in 0..16 {
        let disk = replica.disk.snapshot();
        disk.power_cut(seed);
        assert!(replica.disk.used_bytes().saturating_sub(disk.used_bytes()) <= 512 << 10);
    }
}
