//! Overlapping commits with so much history that each relies on those before it.

use std::collections::BTreeSet;

use super::*;

/// More than a commit repeats of those that are on their way.
const ROW_BYTES: usize = 130 << 10;

/// As [`add_rows`], but only the last row is large, so that a writer that is far behind stays quick.
fn add_large_rows(writer: &mut Writer, through: u64) -> Result<()> {
    let item = vec![through as u8; ROW_BYTES];
    for (keys, first) in [(LOW, 1), (HIGH, 2)] {
        let reach = writer.reach(keys);
        let times = (first..=through).step_by(2).filter(|&time| id(time) > reach);
        let rows = times.map(|it| (id(it), if it == through { &item[..] } else { b"small" }));
        writer.append(&Page::new(keys, (reach, id(through)), rows), Default::default())?;
    }
    Ok(())
}

/// A follower of a backup that is complete through 2, whose uploads wait until the test lets them arrive.
struct Held {
    bucket: Arc<Memory>,
    place: Place,
    writer: Writer,
    /// The ends of the names that may arrive. The empty one lets all through.
    released: Arc<Mutex<BTreeSet<&'static str>>>,
    bytes_sent: Arc<AtomicU64>,
}

impl Held {
    fn with_commits_of(times: impl IntoIterator<Item = u64>) -> Self {
        let (bucket, place, _) = begin();
        let (released, bytes_sent) =
            (Arc::new(Mutex::new(BTreeSet::from([""]))), Arc::<AtomicU64>::default());
        let (theirs, sent) = (released.clone(), bytes_sent.clone());
        let gated = delayed(&bucket, move |put| {
            sent.fetch_add(put.contents.len() as u64, SeqCst);
            until(|| theirs.lock().unwrap().iter().any(|end| put.name.ends_with(end)));
            false
        });
        let mut writer = Writer::open_at(&gated, IDENTITY).unwrap();
        writer.prepare_to_keep_up().unwrap();
        released.lock().unwrap().clear();
        for through in times {
            add_large_rows(&mut writer, through).and_then(|()| writer.keep_up()).unwrap();
        }
        Self { bucket, place, writer, released, bytes_sent }
    }

    fn let_arrive(&self, name: &'static str) {
        let stored = || self.bucket.0.lock().unwrap().objects.get(name).cloned();
        let before = stored();
        self.released.lock().unwrap().insert(name);
        until(|| stored() != before);
    }

    fn finish(&mut self) -> Result<()> {
        self.released.lock().unwrap().insert("");
        self.writer.commit()
    }
}

fn until(is_so: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(90);
    while !is_so() {
        assert!(Instant::now() < deadline, "it waited in vain");
        thread::sleep(Duration::from_millis(1));
    }
}

#[track_caller]
fn assert_has_all_through(place: &Place, through: u64) {
    let backup = Backup::open_at(place).unwrap();
    let times = Vec::from_iter(backup.rows(Id::default()).map(|row| row.unwrap().id.time()));
    assert_eq!((backup.cut().unwrap().time(), times), (through, Vec::from_iter(1..=through)));
    backup.check_inventory().unwrap();
}

#[test]
fn a_busy_followers_first_commits_all_overlap_and_send_each_byte_only_twice() {
    let mut held = Held::with_commits_of(3..=16);
    assert_eq!(held.writer.cut().unwrap().time(), 2);
    held.finish().unwrap();
    assert_has_all_through(&held.place, 16);
    let copies = held.bytes_sent.load(SeqCst) as f64 / (14 * ROW_BYTES) as f64;
    assert!(copies < 2.1, "it sent {copies} copies");
}

#[test]
fn a_commit_counts_once_those_that_it_relies_on_have_arrived_though_no_object_is_in_its_place() {
    let mut held = Held::with_commits_of(3..=5);
    for (slot, through) in [("manifest.3", 2), ("manifest.1", 3), ("manifest.2", 5)] {
        held.let_arrive(slot);
        assert_has_all_through(&held.place, through);
        assert_has_all_through(&Place::folder(copied(&held.bucket).path()), through);
    }
    held.finish().unwrap();
}

#[test]
fn a_commit_whose_forerunner_was_fenced_never_counts() {
    let mut held = Held::with_commits_of(3..=6);
    ["manifest.1", "manifest.3", "manifest.4"].into_iter().for_each(|it| held.let_arrive(it));
    let mut next = Writer::open_at(&held.place, IDENTITY).unwrap();
    assert_eq!(next.cut().unwrap().time(), 3);
    assert!(held.finish().is_err());
    assert_eq!(held.writer.cut().unwrap().time(), 3);
    for through in 4..=8 {
        add_large_rows(&mut next, through).and_then(|()| next.keep_up()).unwrap();
        next.commit().unwrap();
        assert_has_all_through(&held.place, through);
    }
}

#[test]
fn no_commit_needs_version_two_of_the_format_until_the_clusters_upgrade_is_finished() {
    let mut held = Held::with_commits_of([]);
    for (landmark, times, is_chained) in [(None, 3..=6, false), (Some("first"), 7..=10, true)] {
        held.released.lock().unwrap().clear();
        held.writer.accept(&crate::landmarks::offer(landmark)).unwrap();
        for through in times.clone() {
            add_large_rows(&mut held.writer, through).unwrap();
            held.writer.overlap(Duration::ZERO).unwrap();
        }
        held.finish().unwrap();
        assert_has_all_through(&held.place, *times.end());
        let objects = held.bucket.0.lock().unwrap().objects.clone();
        let has_version_two = objects.values().any(|it| it.0.starts_with(b"hopwire-backup 2 "));
        assert_eq!(has_version_two, is_chained);
    }
}

/// A tool copies one object after another. This one has copied every slot but that of the reported commit,
/// when a later commit takes that slot.
#[test]
fn a_slow_copy_of_a_live_bucket_has_the_cut_that_was_reported_before_it_began() {
    let mut held = Held::with_commits_of(3..=4);
    held.finish().unwrap();
    let (reported, early) = (held.writer.cut().unwrap().time(), copied(&held.bucket));
    // The commit of 4 has the second slot. That of 5 frees it, and that of 7 takes it and relies on 6.
    add_large_rows(&mut held.writer, 5).and_then(|()| held.writer.commit()).unwrap();
    held.released.lock().unwrap().clear();
    for through in 6..=7 {
        add_large_rows(&mut held.writer, through).unwrap();
        held.writer.overlap(Duration::ZERO).unwrap();
    }
    held.finish().unwrap();

    let copy = copied(&held.bucket);
    let others = (1..16).filter(|&slot| slot != 2).map(|slot| format!("manifest.{slot}"));
    for name in others.chain(["manifest".to_owned()]) {
        fs::copy(early.path().join(&name), copy.path().join(&name)).unwrap();
    }
    let place = Place::folder(copy.path());
    assert!(cut_of(&place) >= reported, "{} is before {reported}", cut_of(&place));
    assert_has_all_through(&place, 5);
}

/// The missing commit arrives between the claim's reading and its fences, and the old writer reports both.
#[test]
fn a_claim_destroys_no_commit_that_is_only_waiting_for_its_forerunner() {
    let held = Held::with_commits_of(3..=4);
    held.let_arrive("manifest.2");
    let (bucket, place) = (held.bucket.clone(), held.place.clone());
    let old = Mutex::new(Some(held));
    let rival = delayed(&bucket, move |put| {
        if let Some(mut held) = old.lock().unwrap().take_if(|_| put.name == "manifest.1") {
            held.finish().unwrap();
            assert_eq!(held.writer.cut().unwrap().time(), 4);
        }
        false
    });
    assert_eq!(Writer::open_at(&rival, IDENTITY).unwrap().cut().unwrap().time(), 4);
    assert_has_all_through(&place, 4);
}

#[test]
fn whichever_uploads_of_busy_rival_writers_are_lost_or_late_every_reported_cut_is_whole() {
    race_rival_writers(20, add_large_rows);
}
