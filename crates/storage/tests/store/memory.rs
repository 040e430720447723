//! Many stores on one node.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hopwire_disk::Disk;
use hopwire_model::*;
use hopwire_storage::{FileStore, Options, Storage};

use crate::reference::{close_index, id_at, object, put, seal};
use crate::replica::{MemoryBucket, Replica, archive_all, tiny};

const BUDGET: usize = 4 << 20;

fn open(storage: &Storage, count: usize, wakes: &Arc<AtomicU64>) -> Vec<FileStore> {
    let open = |number| {
        let wakes = wakes.clone();
        storage.open(Path::new(&format!("/data/{number}")), move || _ = wakes.fetch_add(1, Relaxed))
    };
    (0..count).map(|number| open(number).unwrap().0).collect()
}

#[test]
fn stores_stay_within_one_budget_and_one_that_has_gone_quiet_gives_up_its_excess() {
    let options = Options { memory_bytes: BUDGET, segment_bytes: 128 << 10, ..Options::default() };
    let storage = Storage::new(Disk::new().file_system(), options);
    let mut stores = open(&storage, 4, &Arc::default());
    for busy in 0..stores.len() {
        for number in 0..40_000 {
            put(&mut stores[busy], &object(number), "x", number.into());
            if number % 100 == 0 {
                stores[busy].keep_itself_up().unwrap();
                storage.run_jobs();
                storage.tick(Moment::default());
                stores.iter_mut().for_each(|store| store.poll_repairs().unwrap());
                let it = storage.usage();
                let used = it.heads_bytes + it.filters_bytes + it.unsealed_bytes + it.cache_bytes;
                assert!(used < BUDGET as u64 * 21 / 20, "{it:?}");
            }
        }
    }
    drop(stores.remove(0));
    let kept = storage.usage().heads_bytes;
    drop(stores.pop());
    let share = kept - storage.usage().heads_bytes;
    assert!((kept / 4..kept / 2).contains(&share), "the last of three has {share} of {kept}");
    assert!(stores[0].version(&object(7)).unwrap().state.is_some());
}

#[test]
fn answers_to_cold_reads_count_against_the_budget_and_share_one_limit() {
    let options = Options { memory_bytes: BUDGET, ..Options::default() };
    let storage = Storage::new(Disk::new().file_system(), options);
    let (mut stores, large) = (open(&storage, 4, &Arc::default()), "x".repeat(16 << 10));
    for store in &mut stores {
        (0..1000).for_each(|tick| put(store, &object(0), &large, tick));
        seal(store).unwrap();
        storage.run_jobs();
        store.poll_repairs().unwrap();
        for cut in (0..999).map(id_at) {
            while matches!(store.entry_at(&object(0), cut), Err(StoreError::Pending)) {
                storage.run_jobs();
            }
        }
    }
    assert!((30..34).contains(&(storage.usage().cache_bytes >> 20)), "{:?}", storage.usage());
    for second in [0, 5] {
        storage.tick(Moment::default() + Duration::from_secs(second));
    }
    assert!(storage.usage().cache_bytes < BUDGET as u64 / 4);
}

#[test]
fn a_store_answers_alike_when_it_may_keep_few_files_open() {
    let most_open = |open_files| {
        let (mut replica, mut most) = (Replica::with(Options { open_files, ..tiny() }, 1, 1), 0);
        for index in 1..=12 {
            replica.apply_and_save(150, index);
            if index % 4 == 0 {
                replica = replica.restarted();
            }
            replica.check();
            most = most.max(replica.storage.usage().open_files);
        }
        most
    };
    assert!(most_open(usize::MAX) > 20);
    assert!(most_open(6) <= 8);
}

#[test]
fn a_thousand_idle_stores_write_nothing_and_are_never_woken() {
    let (disk, wakes) = (Disk::new(), Arc::default());
    let options =
        Options { scrub_bytes_per_second: (8 << 20).try_into().ok(), ..Options::default() };
    let storage = Storage::new(disk.file_system(), options);
    let stores = open(&storage, 1000, &wakes);
    for second in 0..10 {
        storage.tick(Moment::default() + Duration::from_secs(second));
        storage.run_jobs();
    }
    assert!(stores.iter().all(|store| store.health().scrubs > 0));
    assert_eq!((disk.operations(), wakes.load(Relaxed)), (0, 0));
}

#[test]
fn a_restarted_store_reads_its_heads_ahead_and_answers_rightly_meanwhile() {
    let restarted = |memory_bytes, seed| {
        let options = Options { memory_bytes, warm_from_rows: Some(0), step_bytes: 512, ..tiny() };
        let mut replica = Replica::with(options, seed, seed);
        replica.fill(1_000);
        replica.restarted()
    };
    let mut replica = restarted(BUDGET, 0);
    let cold = replica.storage.usage().heads_bytes;
    while replica.store.is_warming() {
        let wakes = replica.wakes();
        replica.store.poll_repairs().unwrap();
        assert!(replica.wakes() > wakes);
    }
    assert!(replica.storage.usage().heads_bytes > cold);
    replica.check();

    // Objects change and end, and runs are made and merged, between one step and the next.
    for seed in 0..12 {
        let mut replica = restarted([64 << 10, BUDGET][seed as usize % 2], seed);
        while replica.store.is_warming() {
            replica.apply(1 + seed as u32 * 3);
            replica.store.poll_repairs().unwrap();
        }
        replica.check();
    }
}

/// Reads of the archive are counted, so they show whether the table is read again.
#[test]
fn a_table_of_contents_that_is_larger_than_the_cache_is_read_once_and_dropped_when_idle() {
    let bucket = Arc::<MemoryBucket>::default();
    let mut replica = Replica::with(bucket.options(), 1, 1);
    for period in 0..4 {
        (0..2_000).for_each(|it| {
            put(&mut replica.store, &object(it), "x", 2_000 * period + u64::from(it))
        });
        seal(&mut replica.store).and_then(|()| close_index(&mut replica.store)).unwrap();
        replica.fill(0);
        archive_all(&mut [&mut replica]).unwrap();
        replica.fill(0);
    }
    (0..12).for_each(|_| replica.settle().unwrap());
    let before = replica.storage.usage();
    for number in (0..2_000).step_by(20) {
        let entry = replica.wait(|store| store.entry_at(&object(number), id_at(1_999))).unwrap();
        assert_eq!(entry.unwrap().seq, Seq(1));
    }
    let gets = replica.storage.usage().archive_gets - before.archive_gets;
    assert!((90..110).contains(&gets), "{gets} requests for 100 pages");
    assert!(replica.storage.usage().filters_bytes > before.filters_bytes + (8 << 10));
    (0..12).for_each(|_| replica.settle().unwrap());
    assert_eq!(replica.storage.usage().filters_bytes, before.filters_bytes);
}
