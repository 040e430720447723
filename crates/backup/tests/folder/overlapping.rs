//! Commits that overlap, as they do on a slow server.

#[path = "chains.rs"]
mod chains;

use std::hash::{BuildHasher, RandomState};
use std::sync::RwLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;
use std::{slice, thread};

use super::*;

/// Calls `before` ahead of each put, which is lost for now if that says so.
struct Delayed<F> {
    bucket: Arc<Memory>,
    before: F,
}

impl<F: Fn(&Put) -> bool + Send + Sync> Bucket for Delayed<F> {
    fn get_all(&self, names: &[String]) -> Vec<io::Result<(Bytes, ETag)>> {
        names.iter().flat_map(|name| self.bucket.get_all(slice::from_ref(name))).collect()
    }

    fn put_all(&self, puts: &[Put]) -> Vec<io::Result<ETag>> {
        let put = |put: &Put| {
            let is_lost = (self.before)(put);
            let mut state = self.bucket.0.lock().unwrap();
            state.failures = is_lost.into();
            state.put(put)
        };
        thread::scope(|scope| {
            let threads = Vec::from_iter(puts.iter().map(|it| scope.spawn(move || put(it))));
            threads.into_iter().map(|it| it.join().unwrap()).collect()
        })
    }

    fn list(&self, folder: &str, each: &mut dyn FnMut(&str, u64)) -> io::Result<()> {
        self.bucket.list(folder, each)
    }

    fn is_empty(&self) -> io::Result<bool> {
        self.bucket.is_empty()
    }
}

fn delayed(bucket: &Arc<Memory>, before: impl Fn(&Put) -> bool + Send + Sync + 'static) -> Place {
    Place::bucket("s3://bucket/prefix", Arc::new(Delayed { bucket: bucket.clone(), before }))
}

fn below(limit: u64) -> u64 {
    RandomState::new().hash_one(()) % limit
}

fn cut_of(place: &Place) -> u64 {
    Backup::open_at(place).unwrap().cut().unwrap().time()
}

/// Its first slot has 2, and the later commits, of 3 and 4, are in the next two.
fn with_a_later_slot() -> (Arc<Memory>, Place, Writer) {
    let (bucket, place, _) = begin();
    let gate = Arc::new(RwLock::new(()));
    let theirs = gate.clone();
    let mut writer =
        Writer::open_at(&delayed(&bucket, move |_| theirs.read().is_err()), IDENTITY).unwrap();
    writer.set_catalog(catalog(3, false)).and_then(|()| writer.overlap(Duration::ZERO)).unwrap();
    let closed = gate.write().unwrap();
    for through in [3, 4] {
        writer.set_catalog(catalog(through, false)).unwrap();
        add_rows(&mut writer, through).and_then(|()| writer.overlap(Duration::ZERO)).unwrap();
    }
    assert_eq!(writer.cut().unwrap().time(), 2, "it reported a commit that is on its way");
    drop(closed);
    writer.commit().unwrap();
    (bucket, place, writer)
}

/// See journal/bugs/slow-bucket-leaves-a-backup-behind.md.
#[test]
fn if_each_upload_takes_three_seconds_a_followers_commit_waits_for_no_earlier_one() {
    let (bucket, place, _) = begin();
    let (stuck, deadline) = (Arc::new(Mutex::new(None)), Instant::now() + Duration::from_secs(120));
    let theirs = stuck.clone();
    let slow = delayed(&bucket, move |put| {
        thread::sleep(Duration::from_secs(3));
        while *theirs.lock().unwrap() == Some(put.name.clone()) && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(10));
        }
        false
    });
    let mut writer = Writer::open_at(&slow, IDENTITY).unwrap();
    (3..=4).for_each(|it| add_rows(&mut writer, it).and_then(|()| writer.keep_up()).unwrap());
    writer.commit().unwrap();
    // The commit of 4 is in the first slot that overlaps, so that of 5 takes the next.
    *stuck.lock().unwrap() = Some("manifest.2".to_owned());
    add_rows(&mut writer, 5).and_then(|()| writer.keep_up()).unwrap();
    add_rows(&mut writer, 6).unwrap();
    while cut_of(&place) < 6 {
        writer.keep_up().unwrap();
        thread::sleep(Duration::from_millis(50));
    }
    assert_eq!(writer.cut().unwrap().time(), 4, "it waited for the earlier commit");
    *stuck.lock().unwrap() = None;
    writer.commit().unwrap();
    assert_eq!(writer.cut().unwrap().time(), 6);
}

#[test]
fn the_latest_slot_counts_for_a_reader_a_copy_and_the_next_writer_and_a_lost_one_is_damage() {
    let (bucket, place, _) = with_a_later_slot();
    assert_whole_through(&place, 4);
    assert_whole_through(&Place::folder(copied(&bucket).path()), 4);
    let slot = bucket.0.lock().unwrap().objects.remove_entry("manifest.1").unwrap();
    assert!(matches!(Backup::open_at(&place), Err(Error::Damaged { .. })));
    assert!(matches!(Writer::open_at(&place, IDENTITY), Err(Error::Damaged { .. })));
    bucket.0.lock().unwrap().objects.extend([slot]);
    let mut next = Writer::open_at(&place, IDENTITY).unwrap();
    assert_eq!(next.cut().unwrap().time(), 4);
    advance(&mut next, 5).unwrap();
    assert_whole_through(&place, 5);
}

#[test]
fn slots_that_a_killed_writer_made_count_for_nothing_and_stop_no_other() {
    let (bucket, place, mut killed) = begin();
    // Only its first slot is lost.
    bucket.0.lock().unwrap().failures = 1;
    add_rows(&mut killed, 4).and_then(|()| killed.overlap(Duration::ZERO)).unwrap_err();
    assert_whole_through(&place, 2);
    let mut next = Writer::open_at(&place, IDENTITY).unwrap();
    add_rows(&mut next, 3).and_then(|()| next.overlap(Duration::ZERO)).unwrap_err();
    assert_eq!(cut_of(&place), 3);
    next.roll_back().unwrap();
    add_rows(&mut next, 6).and_then(|()| next.overlap(Duration::ZERO)).unwrap();
    advance(&mut next, 7).unwrap();
    assert_whole_through(&place, 7);
}

#[test]
fn a_mark_of_suspicion_comes_after_every_commit_on_its_way_and_names_nothing_uncommitted() {
    let (bucket, place, mut writer) = with_a_later_slot();
    add_rows(&mut writer, 6).and_then(|()| writer.overlap(Duration::ZERO)).unwrap();
    add_rows(&mut writer, 8).and_then(|()| writer.mark_as_suspect()).unwrap();
    assert_eq!(cut_of(&place), 6);
    let mut state = bucket.0.lock().unwrap();
    assert_eq!(state.objects.keys().filter(|it| it.starts_with("history")).count(), 6);
    state.objects.remove(&format!("history/{LOW}/00000000")).unwrap();
    drop(state);
    assert!(matches!(Writer::open_at(&place, IDENTITY), Err(Error::Damaged { .. })));
}

type AddRows = fn(&mut Writer, u64) -> Result<()>;

/// Follows a cluster for a while, unless it is taken over, and notes the latest that it reports.
fn follow(place: &Place, add_rows: AddRows, clock: &AtomicU64, reported: &AtomicU64) -> Result<()> {
    let mut writer = Writer::open_at(place, IDENTITY)?;
    let mut step = |has_failed| {
        if has_failed {
            writer.roll_back()?;
        }
        let through = clock.fetch_add(1, SeqCst);
        if below(3) == 0 {
            writer.set_catalog(catalog(through, false))?;
        }
        add_rows(&mut writer, through)?;
        if below(10) == 0 { writer.commit() } else { writer.overlap(Duration::ZERO) }?;
        reported.fetch_max(writer.cut().unwrap().time(), SeqCst);
        thread::sleep(Duration::from_micros(below(500)));
        Ok(())
    };
    let outcome = (0..below(30)).try_fold(false, |has_failed, _| match step(has_failed) {
        Err(Error::Io { .. }) => Ok(true),
        other => other.map(|()| false),
    });
    outcome.map(drop)
}

#[test]
fn whichever_overlapping_uploads_of_rival_writers_are_lost_or_late_every_reported_cut_is_whole() {
    race_rival_writers(40, add_rows);
}

fn race_rival_writers(rounds: usize, add_rows: AddRows) {
    for _ in 0..rounds {
        let (bucket, place, _) = begin();
        let faulty = delayed(&bucket, |_| {
            thread::sleep(Duration::from_micros(below(3_000)));
            below(60) == 0
        });
        let (clock, reported) = (AtomicU64::new(3), AtomicU64::new(2));
        let check = || {
            let (least, backup) = (reported.load(SeqCst), Backup::open_at(&place).unwrap());
            let cut = backup.cut().unwrap().time();
            let times = backup.rows(Id::default()).map(|row| row.unwrap().id.time());
            assert!(cut >= least && times.eq(1..=cut), "{cut} after {least} was reported");
            backup.check_inventory().unwrap();
        };
        let restart_again_and_again = || {
            for _ in 0..6 {
                let outcome = follow(&faulty, add_rows, &clock, &reported);
                assert!(
                    matches!(outcome, Ok(()) | Err(Error::Io { .. } | Error::TakenOver(_))),
                    "{outcome:?}"
                );
                thread::sleep(Duration::from_millis(below(20)));
            }
        };
        thread::scope(|scope| {
            let writers = [(); 2].map(|()| scope.spawn(restart_again_and_again));
            while !writers.iter().all(|it| it.is_finished()) {
                let mut state = bucket.0.lock().unwrap();
                if let Some(late) = state.held.pop_if(|_| below(8) == 0) {
                    drop(state.put(&late));
                }
                drop(state);
                check();
                thread::sleep(Duration::from_micros(500));
            }
        });
        let held = std::mem::take(&mut bucket.0.lock().unwrap().held);
        bucket.put_all(&held);
        check();
    }
}
