//! Files that have gone to the archive.

use std::sync::Arc;

use hopwire_model::*;
use hopwire_storage::{FileStore, Image, Options, Pool};

use crate::reference::*;
use crate::replica::*;

/// Has archived and closed so often, with a checkpoint after each.
fn aged(periods: u64, changes: u32, options: Options) -> Replica {
    let mut replica = Replica::with(options, 0, 0);
    age(&mut replica, periods, changes);
    replica
}

fn age(replica: &mut Replica, periods: u64, changes: u32) {
    for _ in 0..periods {
        replica.apply(changes);
        archive_all(&mut [&mut *replica]).unwrap();
        close_index(&mut replica.store).unwrap();
        replica.fill(0);
    }
}

/// With the files that it has archived, and that are not due to be dropped yet.
fn just_archived(bucket: &Arc<MemoryBucket>) -> (Replica, Vec<String>) {
    let mut replica = aged(2, 300, bucket.options());
    archive_all(&mut [&mut replica]).unwrap();
    replica.fill(0);
    let objects = bucket.objects.lock().unwrap();
    let files = objects.keys().map(|name| name.trim_end_matches(char::is_numeric).to_owned());
    let files = still_here(&replica, &Vec::from_iter(files));
    assert!(files[0].starts_with("index") && files.len() > 3, "{files:?}");
    (replica, files)
}

fn still_here(replica: &Replica, files: &[String]) -> Vec<String> {
    files.iter().filter(|it| !replica.files_named(it).is_empty()).cloned().collect()
}

/// `keeps` may change a copy, and says whether it stays.
fn spoil(bucket: &MemoryBucket, files: &[String], keeps: fn(&mut Vec<u8>) -> bool) {
    let is_spared = |name: &str| !files.iter().any(|file| name.starts_with(file));
    bucket.objects.lock().unwrap().retain(|name, bytes| is_spared(name) || keeps(bytes));
}

/// Outlasts the rests between the checks of a few dozen files.
fn rest(replica: &mut Replica) {
    (0..100).for_each(|_| replica.settle().unwrap());
    replica.fill(0);
}

#[test]
fn a_copy_that_the_archive_has_lost_or_changed_is_replaced_before_the_drop() {
    let faults: [fn(&mut Vec<u8>) -> bool; 3] = [
        |_| false,
        |bytes| bytes.pop().is_some(),
        |bytes| {
            bytes[9] ^= 1;
            true
        },
    ];
    for keeps in faults {
        let bucket = Arc::<MemoryBucket>::default();
        let (mut replica, files) = just_archived(&bucket);
        spoil(&bucket, &files, keeps);
        age(&mut replica, 2, 150);
        rest(&mut replica);
        assert!(still_here(&replica, &files).is_empty());
        replica.restarted().check();
    }
}

#[test]
fn nothing_is_dropped_until_its_copy_reads_back() {
    for is_down in [true, false] {
        let bucket = Arc::<MemoryBucket>::default();
        let fault = if is_down { &bucket.is_down } else { &bucket.loses_puts };
        let (mut replica, files) = just_archived(&bucket);
        spoil(&bucket, &files, |_| false);
        *fault.lock().unwrap() = true;
        replica.apply(150);
        close_index(&mut replica.store).unwrap();
        rest(&mut replica);
        let mut replica = replica.restarted();
        rest(&mut replica);
        assert_eq!(still_here(&replica, &files), files);
        assert!(replica.store.drop_failure().is_some());

        *fault.lock().unwrap() = false;
        rest(&mut replica);
        assert_eq!((still_here(&replica, &files), replica.store.drop_failure()), (vec![], None));
        replica.restarted().check();
    }
}

#[test]
fn what_piled_up_while_the_archive_was_away_is_dropped_with_no_new_history() {
    let bucket = Arc::<MemoryBucket>::default();
    let (mut replica, mut last_period_from) = (Replica::with(bucket.options(), 0, 0), 0);
    for _ in 0..6 {
        last_period_from = replica.store.open_segment();
        replica.apply(150);
        close_index(&mut replica.store).unwrap();
        replica.fill(0);
    }
    archive_all(&mut [&mut replica]).unwrap();
    rest(&mut replica);
    let old = Vec::from_iter((0..last_period_from).map(|number| format!("segment-{number}.")));
    assert!(old.len() > 10);
    assert_eq!(still_here(&replica, &old), [""; 0]);

    let (mut replica, mut follower) = (replica.restarted(), Replica::with(bucket.options(), 0, 1));
    follower.catch_up(&mut replica).unwrap();
    follower.check();
    age(&mut replica, 3, 150);
    replica.restarted().check();
}

#[test]
fn a_replica_that_has_moved_can_still_replace_a_lost_copy() {
    let bucket = Arc::<MemoryBucket>::default();
    let (mut former, files) = just_archived(&bucket);
    let mut moved = Replica::with(bucket.options(), 0, 1);
    moved.catch_up(&mut former).unwrap();
    spoil(&bucket, &files, |_| false);
    age(&mut moved, 2, 150);
    rest(&mut moved);
    assert!(still_here(&moved, &files).is_empty());
    moved.restarted().check();
}

#[test]
fn answers_are_the_same_wherever_a_segment_lies_and_the_disk_stays_small() {
    let bucket = Arc::<MemoryBucket>::default();
    let mut replica = aged(30, 150, bucket.options());
    let [segments, indexes] = ["segment", "index"].map(|kind| replica.files_named(kind).len());
    assert!(segments < 20 && indexes <= 2, "{:?}", replica.files());
    replica.check();
    assert!(replica.storage.usage().archive_gets > 0);
    replica.restarted().check();
}

#[test]
fn no_file_is_dropped_unless_a_checkpoint_says_where_it_is_archived() {
    let mut replica = Replica::with(Arc::<MemoryBucket>::default().options(), 0, 0);
    replica.fill(300);
    let segments = replica.files_named("segment");
    for _ in 0..3 {
        archive_all(&mut [&mut replica]).unwrap();
        close_index(&mut replica.store).unwrap();
        replica.apply(100);
    }
    replica.settle().unwrap();
    assert!(segments.iter().all(|path| replica.files().contains(path)));
    replica.fill(0);
    assert!(!replica.files().contains(&segments[0]));
}

#[test]
fn an_archive_that_is_down_or_wrong_fails_old_reads_and_nothing_else() {
    let bucket = Arc::<MemoryBucket>::default();
    let mut replica = aged(6, 150, bucket.options()).restarted();
    let sound = bucket.objects.lock().unwrap().clone();
    let faults: [fn(&MemoryBucket); 3] = [
        |bucket| *bucket.is_down.lock().unwrap() = true,
        |bucket| bucket.objects.lock().unwrap().values_mut().for_each(|it| it[9] ^= 0x5a),
        |bucket| bucket.objects.lock().unwrap().clear(),
    ];
    for fault in faults {
        fault(&bucket);
        replica.fill(100);
        replica.check_votes().unwrap();
        assert!(matches!(replica.try_check(), Err(StoreError::Unavailable(_))));
        assert!(replica.storage.usage().archive_failures > 0);
        (*bucket.is_down.lock().unwrap(), *bucket.objects.lock().unwrap()) = (false, sound.clone());
        replica.check();
        replica = replica.restarted();
    }
}

#[test]
fn only_jobs_of_its_own_pool_touch_the_archive() {
    let mut replica = aged(6, 150, Arc::<MemoryBucket>::default().options()).restarted();
    assert!(matches!(replica.store.entries(&object(0), Seq(0), 5), Err(StoreError::Pending)));
    replica.reference.change(&mut replica.store).unwrap();
    replica.store.begin_checkpoint(checkpoint(99)).unwrap();
    while let Some(job) = replica.storage.take_job(Pool::Disk, |_| 0) {
        job.run();
    }
    assert_eq!(
        (replica.store.checkpointed().unwrap().index, replica.storage.usage().archive_gets),
        (99, 0)
    );
}

#[test]
fn a_copy_that_differs_in_any_byte_is_not_verified() {
    let bucket = Arc::<MemoryBucket>::default();
    let mut replica = Replica::with(bucket.options(), 0, 0);
    replica.fill(100);
    let copy = replica.wait(|store| store.upload(FileId::segment(0), "sound")).unwrap();
    let sound = bucket.objects.lock().unwrap()["sound"].clone();
    for place in 0..=sound.len() {
        let (name, mut bytes) = (place.to_string(), sound.clone());
        bytes.get_mut(place).into_iter().for_each(|byte| *byte ^= 1);
        bucket.objects.lock().unwrap().insert(name.clone(), bytes);
        let copy = Archived { name, ..copy.clone() };
        assert_eq!(replica.wait(|store| store.verify(&copy)).unwrap(), place == sound.len());
    }
}

#[test]
fn damage_is_not_uploaded_and_is_repaired_from_the_archive() {
    let mut replica = Replica::with(Arc::<MemoryBucket>::default().options(), 0, 0);
    replica.fill(100);
    archive_all(&mut [&mut replica]).unwrap();
    replica.fill(0);
    let contents = replica.contents();
    let sealed = Vec::from_iter(
        (0..replica.store.open_segment())
            .flat_map(|it| replica.files_named(&format!("segment-{it}."))),
    );
    let mut replica =
        replica.restarted_after(|disk| sealed.iter().for_each(|it| disk.corrupt(it, Vec::clear)));
    assert!(is_damage(replica.wait(|store| store.upload(FileId::segment(0), "spoiled"))));
    (0..3).for_each(|_| replica.settle().unwrap());
    assert!(replica.contents() == contents);
}

#[test]
fn a_new_replica_is_not_sent_what_is_archived() {
    let bucket = Arc::<MemoryBucket>::default();
    let mut leader = aged(20, 150, bucket.options());
    let mut follower = Replica::with(bucket.options(), 0, 1);
    follower.catch_up(&mut leader).unwrap();
    // It gets the last period, whose copies are still to be checked, and none of the 19 before.
    let segments = follower.files_named("segment").len();
    assert_eq!(segments, leader.files_named("segment").len());
    assert!(segments <= leader.store.open_segment() as usize / 10);
    assert_eq!(follower.files_named("index").len(), 1);
    follower.check();
    // They go on to list the same segments in the same indexes.
    for _ in 0..3 {
        [&mut leader, &mut follower].into_iter().for_each(|replica| replica.apply(300));
        archive_all(&mut [&mut leader, &mut follower]).unwrap();
    }
    follower.check();
}

#[test]
fn a_read_at_any_cut_takes_at_most_five_requests_however_many_indexes_there_are() {
    let options = Options { memory_bytes: 0, ..Arc::<MemoryBucket>::default().options() };
    let mut replica = Replica::with(options, 0, 0);
    let tick_of = |period: u64, step: u64| 100 * (period * 30 + step);
    for period in 0..100 {
        for step in 0..30 {
            let number =
                if step % 2 == 0 { 0 } else { 1 + replica.now.0.wrapping_add(period * step) % 97 };
            put(&mut replica.store, &object(number as u32), "x", tick_of(period, step));
            if step % 10 == 9 {
                seal(&mut replica.store).unwrap();
            }
        }
        archive_all(&mut [&mut replica]).unwrap();
        close_index(&mut replica.store).unwrap();
        replica.fill(0);
    }
    for (number, period) in
        (0..20).flat_map(|number| (0..100).step_by(7).map(move |it| (number, it)))
    {
        let before = replica.storage.usage().archive_gets;
        replica
            .wait(|store| store.entry_at(&object(number), id_at(tick_of(period, 13) + 50)))
            .unwrap();
        let gets = replica.storage.usage().archive_gets - before;
        assert!(gets <= 5, "{gets} requests for object {number} in period {period}");
    }
}

#[test]
fn reads_that_wait_for_a_hanging_archive_leave_room_for_those_of_this_disk() {
    let mut replica = aged(6, 150, Arc::<MemoryBucket>::default().options()).restarted();
    let (hot, recent) = (object(0), object(999));
    (0..2).for_each(|tick| put(&mut replica.store, &recent, "x", 1_000_000 + tick));
    seal(&mut replica.store).unwrap();
    replica.settle().unwrap();
    let Replica { store, storage, .. } = &mut replica;
    let run_disk_jobs =
        || std::iter::from_fn(|| storage.take_job(Pool::Disk, |_| 0)).for_each(|it| it.run());
    let old = store.begin_stretch(Gathering::new(id_at(0), id_at(1000), 1000));
    for limit in 1..1000 {
        assert!(store.entries(&hot, Seq(0), limit).is_err());
        run_disk_jobs();
    }
    assert!(matches!(store.entries(&hot, Seq(0), 999), Err(StoreError::Unavailable(_))));

    let new = store.begin_stretch(Gathering::new(id_at(999_999), id_at(2_000_000), 1000));
    assert!(matches!(store.entries(&recent, Seq(0), 2), Err(StoreError::Pending)));
    run_disk_jobs();
    assert_eq!(store.entries(&recent, Seq(0), 2).unwrap().len(), 2);
    assert_eq!(store.take_stretch(new).unwrap().rows().unwrap().len(), 2);
    assert!(matches!(store.take_stretch(old), Err(StoreError::Pending)));
}

#[test]
fn by_default_the_archive_never_has_the_only_copy() {
    let bucket = Arc::<MemoryBucket>::default();
    let options = Options { bucket: Some(bucket.clone()), ..tiny() };
    let mut leader = aged(10, 150, options.clone());
    let mut follower = Replica::with(options, 0, 1);
    follower.catch_up(&mut leader).unwrap();
    assert!(std::mem::take(&mut *bucket.objects.lock().unwrap()).len() > 20);
    [leader, follower].into_iter().for_each(|replica| replica.restarted().check());
}

#[test]
fn a_store_goes_on_from_an_image_and_fetches_none_of_its_segments() {
    let bucket = Arc::<MemoryBucket>::default();
    let options = Options { bucket: Some(bucket.clone()), ..tiny() };
    let (mut replica, mut image) = (Replica::with(options.clone(), 0, 0), Image::default());
    // The last is a node's, which drops files.
    for (round, changes) in [0, 300, 0, 1, 300, 300, 300].into_iter().enumerate().rev() {
        replica.apply(changes);
        let Replica { store, storage, reference, .. } = replica;
        let objects = bucket.objects.lock().unwrap().len();
        image = store.into_image(&storage, &image, |id| format!("{round}/{id}")).unwrap();
        assert_eq!(bucket.objects.lock().unwrap().len() > objects, changes > 0);

        replica = Replica::with(if round > 0 { options.clone() } else { bucket.options() }, 0, 1);
        replica.store.load_image(&image).unwrap();
        replica.reference = reference;
        assert!(replica.files_named("segment").is_empty());
        replica.check();
    }
    age(&mut replica, 3, 150);
    let mut follower = Replica::with(bucket.options(), 0, 2);
    follower.catch_up(&mut replica).unwrap();
    [replica, follower].into_iter().for_each(|replica| replica.restarted().check());

    for name in ["6/segment-0", "1/index"] {
        let whole = bucket.objects.lock().unwrap().clone();
        spoil(&bucket, &[name.into()], |_| false);
        let loaded = Replica::with(options.clone(), 0, 3).store.load_image(&image);
        assert!(matches!(loaded, Err(StoreError::Unavailable(_))), "{name} was not missed");
        *bucket.objects.lock().unwrap() = whole;
    }
    bucket.objects.lock().unwrap().values_mut().for_each(|bytes| bytes[0] ^= 1);
    let loaded = Replica::with(options, 0, 3).store.load_image(&image);
    assert!(matches!(loaded, Err(StoreError::Unavailable(_))));
}

#[test]
fn the_probe_of_receipts_fails_while_a_resend_lacks_one_old_file() {
    let bucket = Arc::<MemoryBucket>::default();
    let mut replica = Replica::with(bucket.options(), 0, 0);
    for number in 0..6 {
        add_record(&mut replica.store, number, 16 * number).unwrap();
        seal(&mut replica.store).unwrap();
        age(&mut replica, 1, 0);
    }
    let (mut replica, whole) = (replica.restarted(), bucket.objects.lock().unwrap().clone());
    spoil(&bucket, &["segment-0.".into()], |_| false);
    let resend = |store: &mut FileStore| store.receipt(key(0));
    assert!(matches!(replica.wait(resend), Err(StoreError::Unavailable(_))));
    for round in 0..2 {
        assert!(replica.wait(|store| store.probe_receipts(round)).is_err());
    }
    *bucket.objects.lock().unwrap() = whole;
    replica.wait(|store| store.probe_receipts(2)).unwrap();
    assert!(replica.wait(resend).unwrap().is_some());
}

#[test]
fn no_read_of_the_living_needs_the_archive_at_a_cut_where_the_probe_does_not() {
    let bucket = Arc::<MemoryBucket>::default();
    let mut replica = aged(6, 300, bucket.options()).restarted();
    *bucket.is_down.lock().unwrap() = true;
    let (histories, mut failures) = (replica.reference.histories.clone(), 0);
    for tick in (0..=20_000).step_by(500) {
        let cut = id_at(tick);
        let is_needed = replica.wait(|store| store.probe_past(cut, tick)).is_err();
        assert!(!is_needed || tick < 20_000, "the present needs the archive");
        for (object, history) in &histories {
            let last = history.iter().rfind(|entry| entry.history_id <= cut);
            match replica.wait(|store| store.living_at(object, cut)) {
                Ok(found) => {
                    assert_eq!(found.as_ref(), last.filter(|it| !it.version.is_destroyed()))
                }
                Err(_) if is_needed => failures += 1,
                Err(error) => panic!("{object} at {tick}: {error}"),
            }
        }
    }
    assert!(failures > 0);
}

#[test]
fn a_caller_that_takes_every_place_at_the_archive_neither_fails_nor_delays_anothers_read() {
    let mut replica = aged(6, 150, Arc::<MemoryBucket>::default().options()).restarted();
    replica.settle().unwrap();
    let Replica { store, storage, .. } = &mut replica;
    let jobs =
        |pool| std::iter::repeat_n(pool, usize::MAX).map_while(|it| storage.take_job(it, |_| 0));
    let mut read = |name: &str, limit| {
        store.read_for(Some(&Caller { role: Role::Member, name: name.into() }));
        let answer = store.entries(&object(0), Seq(0), limit);
        jobs(Pool::Disk).for_each(|job| job.run());
        answer
    };
    (2..500).for_each(|limit| assert!(read("heavy", limit).is_err()));
    assert!(read("light", 1).is_err());
    jobs(Pool::Archive).take(3).for_each(|job| job.run());
    assert_eq!(read("light", 1).unwrap().len(), 1);
}
