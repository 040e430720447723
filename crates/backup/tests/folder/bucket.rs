//! A backup in a bucket whose writes fail, and arrive later.

#[path = "conditions.rs"]
mod conditions;
#[path = "overlapping.rs"]
mod overlapping;

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use hopwire_backup::{
    Backup, Bucket, Condition, ETag, Error, Hash, Id, KeyRange, Page, Place, Put, Result, Writer,
};

use super::{HIGH, IDENTITY, LOW, MODULE, catalog, copy, id};

/// As in S3, an ETag is a hash of the contents.
#[derive(Default)]
struct Memory(Mutex<State>);

#[derive(Default)]
struct State {
    objects: BTreeMap<String, (Bytes, ETag)>,
    /// After so many more puts, the rest time out and are held back.
    puts_left: Option<usize>,
    /// So is each put for which this has a bit set, lowest first.
    failures: u32,
    held: Vec<Put>,
    latency: Duration,
    /// Whether the server takes an upload as if it did not have this condition.
    ignores: Option<fn(&Condition) -> bool>,
    rounds_of_gets: usize,
    rounds_of_puts: usize,
}

impl State {
    fn put(&mut self, put: &Put) -> io::Result<ETag> {
        // The tests count the puts of a backup's contents, so the probe of the server never fails.
        if put.name != "probe" {
            let fails = self.failures & 1 == 1;
            self.failures >>= 1;
            if fails || self.puts_left == Some(0) {
                self.held.push(put.clone());
                return Err(ErrorKind::TimedOut.into());
            }
            self.puts_left = self.puts_left.map(|left| left - 1);
        }
        let found = self.objects.get(&put.name).map(|(_, tag)| Condition::Matches(tag.clone()));
        let holds =
            [Condition::None, found.unwrap_or(Condition::IsAbsent)].contains(&put.condition);
        if !holds && !self.ignores.is_some_and(|ignores| ignores(&put.condition)) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        let tag = ETag(Hash::of(&put.contents).to_string());
        self.objects.insert(put.name.clone(), (put.contents.clone(), tag.clone()));
        Ok(tag)
    }
}

impl Memory {
    fn rounds(&self) -> usize {
        let state = self.0.lock().unwrap();
        state.rounds_of_gets + state.rounds_of_puts
    }
}

impl Bucket for Memory {
    fn get_all(&self, names: &[String]) -> Vec<io::Result<(Bytes, ETag)>> {
        self.0.lock().unwrap().rounds_of_gets += 1;
        let objects = &self.0.lock().unwrap().objects;
        names.iter().map(|it| objects.get(it).cloned().ok_or(ErrorKind::NotFound.into())).collect()
    }

    fn put_all(&self, puts: &[Put]) -> Vec<io::Result<ETag>> {
        self.0.lock().unwrap().rounds_of_puts += usize::from(!puts.is_empty());
        std::thread::sleep(self.0.lock().unwrap().latency);
        puts.iter().map(|put| self.0.lock().unwrap().put(put)).collect()
    }

    /// It leaves out the last, as a listing that lags would.
    fn list(&self, folder: &str, each: &mut dyn FnMut(&str, u64)) -> io::Result<()> {
        let (objects, prefix) = (&self.0.lock().unwrap().objects, format!("{folder}/"));
        let found = objects.iter().filter_map(|(name, it)| Some((name.strip_prefix(&prefix)?, it)));
        found.rev().skip(1).for_each(|(name, (bytes, _))| each(name, bytes.len() as u64));
        Ok(())
    }

    fn is_empty(&self) -> io::Result<bool> {
        Ok(self.0.lock().unwrap().objects.is_empty())
    }
}

/// It is complete through 2.
fn begin() -> (Arc<Memory>, Place, Writer) {
    let bucket = Arc::new(Memory::default());
    let place = Place::bucket("s3://bucket/prefix", bucket.clone());
    let mut writer = Writer::open_at(&place, IDENTITY).unwrap();
    writer.add_module(MODULE).unwrap();
    advance(&mut writer, 2).unwrap();
    (bucket, place, writer)
}

/// The cluster has one row at each time, and its catalog's version is its time.
fn advance(writer: &mut Writer, through: u64) -> Result<()> {
    writer.set_catalog(catalog(through, false))?;
    commit_rows(writer, through)
}

fn commit_rows(writer: &mut Writer, through: u64) -> Result<()> {
    add_rows(writer, through).and_then(|()| writer.commit())
}

fn add_rows(writer: &mut Writer, through: u64) -> Result<()> {
    for (keys, first) in [(LOW, 1), (HIGH, 2)] {
        copy(writer, keys, &Vec::from_iter((first..=through).step_by(2)), through)?;
    }
    Ok(())
}

#[track_caller]
fn assert_whole_through(place: &Place, through: u64) {
    let backup = Backup::open_at(place).unwrap();
    let times = Vec::from_iter(backup.rows(Id::default()).map(|row| row.unwrap().id.time()));
    assert_eq!(times, Vec::from_iter(1..=through));
    assert_eq!((backup.cut().unwrap().time(), backup.catalog().version), (through, through));
}

#[test]
fn a_writer_that_resumes_checks_all_its_ranges_in_a_few_round_trips() {
    let (bucket, place, mut writer) = begin();
    for key in 1..=60 {
        copy(&mut writer, KeyRange { first: key, last: key }, &[3], 3).unwrap();
    }
    writer.commit().unwrap();
    // After another commit, the manifest has no copy of their objects.
    copy(&mut writer, LOW, &[1], 3).and_then(|_| writer.commit()).unwrap();
    bucket.0.lock().unwrap().rounds_of_gets = 0;
    Writer::open_at(&place, IDENTITY).unwrap();
    let mut state = bucket.0.lock().unwrap();
    // The manifest, the catalog, and two for the 62 ranges.
    assert_eq!(state.rounds_of_gets, 4);

    let (_, (last, _)) = state.objects.iter_mut().rfind(|it| it.0.starts_with("history")).unwrap();
    last.truncate(20);
    drop(state);
    assert!(matches!(Writer::open_at(&place, IDENTITY), Err(Error::Damaged { .. })));
}

#[test]
fn more_objects_than_are_read_ahead_come_back_in_order() {
    let (_, place, mut writer) = begin();
    (3..=200).for_each(|through| advance(&mut writer, through).unwrap());
    assert_whole_through(&place, 200);
}

#[test]
fn a_writer_that_was_taken_over_changes_nothing_and_cannot_return() {
    let (_, place, mut old) = begin();
    copy(&mut old, LOW, &[1, 3], 4).unwrap();
    advance(&mut Writer::open_at(&place, IDENTITY).unwrap(), 8).unwrap();
    assert!(old.commit().is_err());
    assert!(old.set_catalog(catalog(4, false)).and_then(|()| old.commit()).is_err());
    assert!(matches!(old.roll_back(), Err(Error::TakenOver(_))));
    assert_whole_through(&place, 8);
}

#[test]
fn a_write_that_timed_out_and_arrives_later_changes_nothing_committed() {
    // An advance puts a manifest, which times out, and two objects, each of which may.
    for (first, second) in [0b001, 0b011, 0b101, 0b111]
        .into_iter()
        .flat_map(|first| (0..5).map(move |second| (first, second)))
    {
        let (bucket, place, mut writer) = begin();
        let allow = |puts| bucket.0.lock().unwrap().puts_left = puts;
        // The first failure leaves the very rows that are committed in the end. The second has a
        // write on its way that would replace them with fewer.
        bucket.0.lock().unwrap().failures = first;
        assert!(matches!(advance(&mut writer, 8), Err(Error::Io { .. })));
        writer.roll_back().unwrap();
        allow(Some(second));
        copy(&mut writer, LOW, &[1, 3], 4).unwrap();
        assert!(matches!(writer.commit(), Ok(()) | Err(Error::Io { .. })));
        allow(None);
        writer.roll_back().unwrap();
        advance(&mut writer, 8).unwrap();
        let held = std::mem::take(&mut bucket.0.lock().unwrap().held);
        bucket.put_all(&held);
        assert_whole_through(&place, 8);
    }
}

#[test]
fn an_old_object_that_is_lost_or_short_is_found_and_stops_later_writers_until_it_is_back() {
    for is_lost in [true, false] {
        let (bucket, place, mut writer) = begin();
        (3..=40).for_each(|through| advance(&mut writer, through).unwrap());
        let inspect = || Backup::open_at(&place).unwrap().check_inventory();
        inspect().unwrap();
        let name = format!("history/{LOW}/00000009");
        let (whole, tag) = bucket.0.lock().unwrap().objects.remove(&name).unwrap();
        let put = |it| bucket.0.lock().unwrap().objects.insert(name.clone(), (it, tag.clone()));
        if !is_lost {
            put(whole.slice(1..));
        }
        assert!(matches!(inspect(), Err(Error::Damaged { .. })));
        writer.mark_as_suspect().unwrap();
        for _ in 0..2 {
            assert!(matches!(Writer::open_at(&place, IDENTITY), Err(Error::Damaged { .. })));
        }
        put(whole);
        advance(&mut Writer::open_at(&place, IDENTITY).unwrap(), 41).unwrap();
        assert_whole_through(&place, 41);
    }
}

/// Commits a row at time 3 in each of 16 ranges. Returns how many round trips that waited for.
fn commit_busy_ranges(bucket: &Memory, writer: &mut Writer) -> Result<usize> {
    let before = bucket.rounds();
    for key in 1..=16 {
        copy(writer, KeyRange { first: key, last: key }, &[3], 3)?;
    }
    writer.commit().map(|()| bucket.rounds() - before)
}

#[test]
fn what_a_killed_writer_left_in_many_ranges_is_replaced_in_a_few_round_trips() {
    let (bucket, place, mut killed) = begin();
    // Its manifest is lost, and all of its history arrives.
    bucket.0.lock().unwrap().failures = 1;
    assert!(commit_busy_ranges(&bucket, &mut killed).is_err());
    let mut next = Writer::open_at(&place, IDENTITY).unwrap();
    assert_eq!(commit_busy_ranges(&bucket, &mut next).unwrap(), 1);
    assert_eq!(
        Backup::open_at(&place).unwrap().rows(Id::default()).map(Result::unwrap).count(),
        18
    );
}

/// A cut is fetched before its commit, and stands until the next commit has ended.
#[test]
fn a_backup_stays_within_five_seconds_if_each_request_takes_two() {
    let (bucket, _, mut writer) = begin();
    let age = 2 * 2 * commit_busy_ranges(&bucket, &mut writer).unwrap();
    assert!(age <= 5, "the cut gets {age} s old");
}

#[test]
fn a_slow_server_takes_large_commits_and_new_catalogs_in_one_round_trip_too() {
    let (bucket, place, mut writer) = begin();
    bucket.0.lock().unwrap().latency = Duration::from_millis(100);
    let row = vec![0; 1 << 20];
    // The first such commit measures the server, and so does any that follows a stall.
    let in_one_round = (3..50).find(|&time| {
        let rounds = bucket.rounds();
        writer.set_catalog(catalog(time, false)).unwrap();
        let page = Page::new(LOW, (id(time - 1), id(time)), [(id(time), &row[..])]);
        writer.append(&page, Default::default()).and_then(|_| writer.commit()).unwrap();
        time > 3 && bucket.rounds() == rounds + 1
    });
    assert_eq!(in_one_round, Some(Backup::open_at(&place).unwrap().catalog().version));
}

#[test]
fn whichever_uploads_are_lost_or_late_the_bucket_is_a_whole_backup_with_every_reported_cut() {
    for (failures, arrives_at) in (0..1 << 11).flat_map(|it| [(it, 6), (it, 12)]) {
        let (bucket, place, writer) = begin();
        let (mut writer, mut reported) = (Some(writer), 2);
        bucket.0.lock().unwrap().failures = failures;
        for through in 3..=16 {
            let go_on = |mut writer: Writer| {
                if through % 2 == 0 {
                    writer.set_catalog(catalog(through, false))?;
                }
                commit_rows(&mut writer, through).map(|()| writer)
            };
            writer =
                writer.map_or_else(|| Writer::open_at(&place, IDENTITY), Ok).and_then(go_on).ok();
            reported = if writer.is_some() { through } else { reported };
            if through == arrives_at {
                let held = std::mem::take(&mut bucket.0.lock().unwrap().held);
                bucket.put_all(&held);
            }
            let backup = Backup::open_at(&place).unwrap();
            let cut = backup.cut().unwrap().time();
            let times = backup.rows(Id::default()).map(|row| row.unwrap().id.time());
            assert!(cut >= reported && times.eq(1..=cut), "{failures:b} at {through}");
            backup.check_inventory().unwrap();
        }
        assert_whole_through(&place, 16);
    }
}

fn copied(bucket: &Memory) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    for (name, (contents, _)) in &bucket.0.lock().unwrap().objects {
        let path = folder.path().join(name);
        fs::create_dir_all(path.parent().unwrap())
            .and_then(|()| fs::write(path, contents))
            .unwrap();
    }
    folder
}

#[test]
fn a_copy_in_a_folder_has_what_only_the_manifest_held() {
    let (bucket, _, mut writer) = begin();
    bucket.0.lock().unwrap().puts_left = Some(1);
    advance(&mut writer, 8).unwrap_err();
    let folder = copied(&bucket);
    assert_whole_through(&Place::folder(folder.path()), 8);
    Backup::open(folder.path()).unwrap().check_inventory().unwrap();
    let manifest = folder.path().join("manifest");
    let whole = fs::read(&manifest).unwrap();
    for length in 0..whole.len() {
        fs::write(&manifest, &whole[..length]).unwrap();
        assert!(matches!(Backup::open(folder.path()), Err(Error::Damaged { .. })));
    }
}
