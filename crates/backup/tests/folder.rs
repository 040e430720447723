//! A backup folder, written and read with no cluster.

#[path = "folder/bucket.rs"]
mod bucket;
#[path = "folder/landmarks.rs"]
mod landmarks;
#[path = "folder/read_back.rs"]
mod read_back;
#[path = "folder/slow_disk.rs"]
mod slow_disk;
#[path = "folder/spelling.rs"]
mod spelling;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use hopwire_backup::{
    Backup, Catalog, ClusterId, Error, Expiry, Hash, Id, Identity, KeyRange, KeySpace, Page,
    Program, Result, Role, Settings, Token, Writer,
};
use tempfile::TempDir;

const IDENTITY: Identity = Identity {
    cluster: ClusterId([7; 16]),
    key_space: KeySpace::SlotsModulo(2),
    item_encoding: 12,
};
const LOW: KeyRange = KeyRange { first: 0, last: 0 };
const HIGH: KeyRange = KeyRange { first: 1, last: u64::MAX };
const MODULE: &[u8] = b"\0asm";

fn id(time: u64) -> Id {
    Id::new(time, 1)
}

fn catalog(version: u64, revoked: bool) -> Catalog {
    let (hash, name) = (Hash::of(b"token"), "acme".into());
    Catalog {
        version,
        settings: Settings {
            controllers: 2,
            placement: "spread".into(),
            receipt_retention: Duration::from_secs(60),
            founding_token: Hash::of(b"founder"),
            dated_id_window: None,
            tls: false,
        },
        programs: vec![Program { name: "bank".into(), hash: Hash::of(MODULE), in_force: true }],
        tokens: vec![Token {
            hash,
            role: Role::Member,
            name,
            issued: 1,
            expires: 9,
            revoked,
            attributes: None,
        }],
        tokens_with_attributes: Vec::new(),
        changes: Vec::new(),
        quotas: Vec::new(),
        eras: Vec::new(),
        format12_through: Id::default(),
    }
}

fn begin(folder: &Path) -> Writer {
    let mut writer = Writer::open(folder, IDENTITY).unwrap().with_files_of(100);
    writer.add_module(MODULE).unwrap();
    writer.set_catalog(catalog(1, false)).unwrap();
    writer
}

/// Copies from a cluster whose `keys` have one row at each of `times`.
fn copy(writer: &mut Writer, keys: KeyRange, times: &[u64], through: u64) -> Result<Id> {
    let span = (writer.resume_after(keys), id(through));
    let items = Vec::from_iter(times.iter().map(|&time| (id(time), format!("row {time}"))));
    let rows = items.iter().filter(|(id, _)| span.0 < *id && *id <= span.1);
    let page = Page::new(keys, span, rows.map(|(id, item)| (*id, item.as_bytes())));
    writer.append(&page, Expiry::default())
}

fn times_after(folder: &Path, after: Id) -> Result<Vec<u64>> {
    let backup = Backup::open(folder)?;
    backup.module(Hash::of(MODULE))?;
    let rows: Vec<_> = backup.rows(after).collect::<Result<_>>()?;
    assert!(rows.iter().all(|row| row.item == format!("row {}", row.id.time())));
    Ok(rows.iter().map(|row| row.id.time()).collect())
}

fn times(folder: &Path) -> Result<Vec<u64>> {
    times_after(folder, Id::default())
}

/// It has several frames and files in each range, and is complete through 12.
fn filled() -> TempDir {
    let folder = TempDir::new().unwrap();
    let mut writer = begin(folder.path());
    for through in [2, 4, 5, 8, 12] {
        copy(&mut writer, LOW, &[1, 3, 5, 7, 9], through).unwrap();
        copy(&mut writer, HIGH, &[2, 3, 8, 10], through).unwrap();
        writer.commit().unwrap();
    }
    folder
}
const FILLED: [u64; 9] = [1, 2, 3, 3, 5, 7, 8, 9, 10];

fn paths_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| [paths_under(&path), vec![path]].concat()).collect()
}

#[test]
fn rows_come_back_once_each_in_order_from_any_cut() {
    let folder = filled();
    assert_eq!(Backup::open(folder.path()).unwrap().cut(), Some(id(12)));
    for after in 0..12 {
        let expected = Vec::from_iter(FILLED.into_iter().filter(|&time| time > after));
        assert_eq!(times_after(folder.path(), id(after)).unwrap(), expected);
    }
}

#[test]
fn the_end_of_a_range_is_found_without_its_old_files() {
    let (folder, all) = (TempDir::new().unwrap(), Vec::from_iter((2..200).step_by(2)));
    let mut writer = begin(folder.path());
    (5..=200).step_by(5).for_each(|through| _ = copy(&mut writer, LOW, &all, through).unwrap());
    writer.commit().unwrap();
    let backup = Backup::open(folder.path()).unwrap();
    let check = |cut| {
        let (before, after) = all.split_at(all.partition_point(|&time| time <= cut));
        let last = backup.last_transaction(&backup.ranges()[0], id(cut)).unwrap();
        assert_eq!(last, before.last().copied().map(id));
        assert_eq!(times_after(folder.path(), id(cut)).unwrap(), after);
    };
    (0..=200).for_each(check);

    let file = |number: u32| folder.path().join(format!("history/{LOW}/{number:08}"));
    (0..10).for_each(|number| fs::remove_file(file(number)).unwrap());
    (150..=200).for_each(check);
    // An old file in a later one's place must not make it skip what lies between.
    fs::copy(file(10), file(20)).unwrap();
    assert!(times_after(folder.path(), id(70)).is_err());
}

#[test]
fn the_cut_is_the_least_that_every_key_has_reached_and_an_idle_range_costs_no_bytes() {
    let folder = TempDir::new().unwrap();
    let mut writer = begin(folder.path());
    copy(&mut writer, LOW, &[1], 9).unwrap();
    writer.commit().unwrap();
    assert_eq!(writer.cut(), None);
    let bytes = writer.ranges()[0].bytes;
    for (keys, through, cut) in [(HIGH, 4, 4), (HIGH, 20, 9), (LOW, 30, 20)] {
        copy(&mut writer, keys, &[1][..usize::from(keys == LOW)], through).unwrap();
        writer.commit().unwrap();
        assert_eq!(Backup::open(folder.path()).unwrap().cut(), Some(id(cut)));
    }
    assert_eq!(writer.ranges().iter().map(|range| range.bytes).sum::<u64>(), bytes);
}

#[test]
fn a_range_that_is_split_goes_on_in_its_parts() {
    let folder = TempDir::new().unwrap();
    let mut writer = begin(folder.path());
    copy(&mut writer, KeyRange::ALL, &[1, 2], 3).unwrap();
    copy(&mut writer, LOW, &[1, 4], 5).unwrap();
    writer.commit().unwrap();
    assert_eq!(writer.cut(), Some(id(3)));
    assert!(matches!(copy(&mut writer, KeyRange::ALL, &[4], 6), Err(Error::Misplaced { .. })));
    copy(&mut writer, HIGH, &[2, 6], 7).unwrap();
    writer.commit().unwrap();
    assert_eq!((writer.cut(), times(folder.path()).unwrap()), (Some(id(5)), vec![1, 2, 4, 6]));
}

#[test]
fn what_was_not_committed_is_neither_read_nor_repeated() {
    let folder = filled();
    let low = [1, 3, 5, 7, 9, 13, 14, 15, 16];
    let mut writer = begin(folder.path());
    for through in 13..=16 {
        copy(&mut writer, LOW, &low, through).unwrap();
    }
    drop(writer);
    assert_eq!(times(folder.path()).unwrap(), FILLED);
    let mut writer = begin(folder.path());
    copy(&mut writer, LOW, &low, 14).unwrap();
    writer.roll_back().unwrap();
    copy(&mut writer, LOW, &low, 15).unwrap();
    copy(&mut writer, LOW, &low, 16).unwrap();
    writer.commit().unwrap();
    assert_eq!(times(folder.path()).unwrap(), [&FILLED[..], &low[5..]].concat());
}

#[test]
fn any_changed_byte_and_any_short_or_missing_file_is_an_error_that_names_it() {
    let folder = filled();
    for path in paths_under(folder.path()) {
        let Some(whole) = fs::read(&path).ok().filter(|bytes| !bytes.is_empty()) else { continue };
        // The file after one that lost whole frames is named, and says so.
        let check = |harm: &str| {
            let error = times(folder.path()).expect_err(&format!("{path:?} {harm}")).to_string();
            assert!(error.contains(path.parent().unwrap().to_str().unwrap()), "{harm}: {error}");
        };
        for at in 0..whole.len() {
            let mut changed = whole.clone();
            changed[at] ^= 1;
            fs::write(&path, changed).unwrap();
            check(&format!("changed at {at}"));
            fs::write(&path, &whole[..at]).unwrap();
            check(&format!("cut at {at}"));
        }
        fs::remove_file(&path).unwrap();
        check("deleted");
        fs::write(&path, whole).unwrap();
    }
    assert_eq!(times(folder.path()).unwrap(), FILLED);
}

#[test]
fn a_writer_does_not_build_on_a_backup_that_lacks_a_file() {
    let folder = filled();
    fs::remove_file(folder.path().join(format!("history/{LOW}/00000000"))).unwrap();
    assert!(matches!(Writer::open(folder.path(), IDENTITY), Err(Error::Damaged { .. })));
}

#[test]
fn a_writer_does_not_build_on_a_file_of_zeros() {
    let folder = filled();
    let path = folder.path().join(format!("history/{LOW}/00000000"));
    fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap();
    assert!(matches!(Writer::open(folder.path(), IDENTITY), Err(Error::Damaged { .. })));
}

/// Harms a backup that is complete through 2, before and after its next page is written.
fn assert_stops_after(harm: impl Fn(&Path), is_expected: fn(&Error) -> bool) {
    for is_amid_a_commit in [false, true] {
        let scratch = TempDir::new().unwrap();
        let folder = scratch.path().join("backup");
        let mut writer = begin(&folder).with_files_of(1 << 20);
        copy(&mut writer, LOW, &[1], 2).unwrap();
        copy(&mut writer, HIGH, &[2], 9).unwrap();
        writer.commit().unwrap();
        if is_amid_a_commit {
            copy(&mut writer, LOW, &[1, 3], 3).unwrap();
        }
        harm(&folder);
        let left = paths_under(scratch.path());
        let went_on = copy(&mut writer, LOW, &[1, 3, 4], 4).and_then(|_| writer.commit());
        assert!(went_on.as_ref().is_err_and(is_expected), "{went_on:?}");
        assert_eq!((writer.cut(), paths_under(scratch.path())), (Some(id(2)), left));
    }
}

#[test]
fn a_writer_whose_folder_is_moved_or_unmounted_stops_and_makes_nothing() {
    for leaves_mount_point in [false, true] {
        let harm = |folder: &Path| {
            fs::rename(folder, folder.with_extension("monday")).unwrap();
            if leaves_mount_point {
                fs::create_dir(folder).unwrap();
            }
        };
        assert_stops_after(harm, |error| error.to_string().contains("was moved"));
    }
}

#[test]
fn a_writer_commits_nothing_once_a_file_is_deleted_or_emptied() {
    let [busy, idle] = [LOW, HIGH].map(|keys| format!("history/{keys}/00000000"));
    for name in [busy, idle, "catalog".into(), format!("modules/{}.wasm", Hash::of(MODULE))] {
        let is_damage = |error: &Error| matches!(error, Error::Damaged { .. });
        assert_stops_after(|folder| fs::remove_file(folder.join(&name)).unwrap(), is_damage);
        assert_stops_after(|folder| fs::write(folder.join(&name), []).unwrap(), is_damage);
    }
}

#[test]
fn a_deleted_lock_admits_no_second_writer() {
    let folder = filled();
    let (mut first, lock) = (begin(folder.path()), folder.path().join("lock"));
    fs::remove_file(&lock).unwrap();
    assert!(matches!(Writer::open(folder.path(), IDENTITY), Err(Error::InUse(_))));
    copy(&mut first, LOW, &[9, 13], 13).and_then(|_| first.commit()).unwrap();

    // A writer on another machine, or of an earlier release, sees only the file.
    fs::remove_file(&lock).unwrap();
    let other = fs::File::create(&lock).unwrap();
    other.lock().unwrap();
    assert!(matches!(copy(&mut first, LOW, &[13, 14], 14), Err(Error::InUse(_))));
}

#[test]
fn a_folder_in_use_of_another_cluster_or_with_other_files_is_refused() {
    let folder = filled();
    let writer = begin(folder.path());
    assert!(matches!(Writer::open(folder.path(), IDENTITY), Err(Error::InUse(_))));
    drop(writer);
    let other = Identity { cluster: ClusterId([8; 16]), ..IDENTITY };
    assert!(matches!(Writer::open(folder.path(), other), Err(Error::OtherCluster { .. })));
    let modules = folder.path().join("modules");
    assert!(matches!(Writer::open(&modules, IDENTITY), Err(Error::NotEmpty(_))));
    assert!(matches!(Backup::open(&modules), Err(Error::NoBackup(_))));
    assert_eq!(times(folder.path()).unwrap(), FILLED);
}

#[test]
fn a_cluster_that_went_back_in_time_is_not_blended_into_its_backup() {
    let folder = filled();
    let mut writer = begin(folder.path());
    for other_past in [&[1, 3, 13][..], &[9, 11, 13]] {
        assert!(matches!(copy(&mut writer, LOW, other_past, 14), Err(Error::WentBack { .. })));
    }
    writer.set_catalog(catalog(2, true)).unwrap();
    assert!(matches!(writer.set_catalog(catalog(3, false)), Err(Error::WentBack { .. })));
    writer.commit().unwrap();
    assert_eq!(times(folder.path()).unwrap(), FILLED);
    assert_eq!(Backup::open(folder.path()).unwrap().catalog(), &catalog(2, true));
}

#[test]
fn a_transaction_that_fills_a_page_is_passed() {
    let folder = TempDir::new().unwrap();
    let mut writer = begin(folder.path());
    assert_eq!(copy(&mut writer, LOW, &[5], 5).unwrap(), id(5).previous());
    assert_eq!(copy(&mut writer, LOW, &[5], 5).unwrap(), id(5));
}

#[test]
fn a_page_that_leaves_a_gap_is_refused() {
    let folder = filled();
    let page = Page::new(LOW, (id(13), id(14)), []);
    let refusal = begin(folder.path()).append(&page, Expiry::default());
    assert!(matches!(refusal, Err(Error::Misplaced { .. })));
}

#[test]
fn no_receipt_counts_as_expired_at_a_cut_before_it_was() {
    let folder = TempDir::new().unwrap();
    let mut writer = begin(folder.path());
    for time in 100..110 {
        let page = Page::new(KeyRange::ALL, (writer.resume_after(KeyRange::ALL), id(time)), []);
        let expiry = Expiry { as_of: time + 1, expired_before: time - 60, ..Expiry::default() };
        writer.append(&page, expiry).unwrap();
        writer.commit().unwrap();
    }
    let expired = |cut| writer.ranges()[0].expiry_at(id(cut)).expired_before;
    assert!((46..=48).contains(&expired(109)), "{}", expired(109));
    assert!((100..110).all(|cut| expired(cut) < cut - 60));
}

#[test]
fn only_its_owner_can_read_a_backup() {
    let folder = filled();
    for path in [paths_under(folder.path()), vec![folder.path().into()]].concat() {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
}

#[test]
fn a_writer_commits_nothing_once_an_older_file_is_deleted() {
    let folder = filled();
    let (mut writer, files) = (begin(folder.path()), folder.path().join(format!("history/{LOW}")));
    copy(&mut writer, LOW, &[9, 13], 13).unwrap();
    copy(&mut writer, HIGH, &[10], 13).unwrap();
    assert!(files.join("00000001").exists() && writer.cut() == Some(id(12)));
    fs::remove_file(files.join("00000000")).unwrap();
    assert!(writer.commit().is_err() || writer.cut() == Some(id(12)), "it went on");
}

/// Damages an old file and keeps its size, or undoes that.
fn flip(folder: &TempDir) {
    let path = folder.path().join(format!("history/{LOW}/00000000"));
    let mut bytes = fs::read(&path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle..].iter_mut().for_each(|byte| *byte = !*byte);
    fs::write(&path, bytes).unwrap();
}

/// Open: see journal/bugs/backup-goes-on-into-zeros.md.
#[test]
#[should_panic(expected = "it passed the check")]
fn a_writer_does_not_build_on_a_damaged_file_that_no_scrub_has_reached() {
    let folder = filled();
    flip(&folder);
    assert!(Writer::open(folder.path(), IDENTITY).is_err(), "it passed the check");
}

#[test]
fn a_scrub_reaches_every_file_though_its_writer_restarts_after_each_page() {
    let folder = filled();
    flip(&folder);
    let verdict = (0..20).try_for_each(|_| {
        let mut writer = begin(folder.path());
        writer.note_scrubbed(Backup::open(folder.path())?.resume_scrub().next().unwrap()?);
        writer.commit()
    });
    assert!(matches!(verdict, Err(Error::Damaged { .. })));
}

#[test]
fn a_writer_does_not_build_on_a_damaged_file_of_the_right_size() {
    let folder = filled();
    let (mut writer, mut scrub) =
        (begin(folder.path()), Backup::open(folder.path()).unwrap().scrub());
    flip(&folder);
    assert!(matches!(scrub.by_ref().collect::<Result<Vec<_>>>(), Err(Error::Damaged { .. })));
    writer.mark_as_suspect().unwrap();
    drop(writer);
    assert!(matches!(Writer::open(folder.path(), IDENTITY), Err(Error::Damaged { .. })));
    flip(&folder);
    scrub.finish(Duration::ZERO).unwrap();
    Writer::open(folder.path(), IDENTITY).unwrap();
}
