//! A disk that is kinder than a real one would let every test above it pass.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;

use hopwire_disk::{Disk, Fault};
use hopwire_storage::fs::FileSystem;

fn path(name: &str) -> &Path {
    Path::new(name)
}

fn disk_with(name: &str, bytes: &[u8]) -> Disk {
    let disk = Disk::new();
    disk.create(path(name)).unwrap().write_at(bytes, 0).unwrap();
    disk.sync_all();
    disk
}

fn after_power_cuts<T: Ord>(disk: &Disk, look: impl Fn(&Disk) -> T) -> BTreeSet<T> {
    let cut = |seed| {
        let disk = disk.snapshot();
        disk.power_cut(seed);
        look(&disk)
    };
    (0..1000).map(cut).collect()
}

fn text(disk: &Disk, name: &str) -> String {
    disk.read(path(name)).map_or("missing".into(), |bytes| String::from_utf8(bytes).unwrap())
}

#[test]
fn a_power_cut_keeps_any_subset_of_unsynced_writes_whole_or_torn() {
    let disk = disk_with("f", b"....");
    let file = disk.open(path("f")).unwrap();
    file.write_at(b"a", 0).unwrap();
    file.sync().unwrap();
    file.write_at(b"b", 1).unwrap();
    file.write_at(b"cd", 2).unwrap();
    let expected = ["a...", "a.c.", "a.cd", "ab..", "abc.", "abcd"].map(String::from);
    assert_eq!(after_power_cuts(&disk, |disk| text(disk, "f")), expected.into());
    assert_eq!(text(&disk, "f"), "abcd");
}

#[test]
fn a_later_sector_can_survive_an_earlier_one() {
    let disk = disk_with("f", &[]);
    disk.open(path("f")).unwrap().write_at(&[1; 1024], 0).unwrap();
    let found = after_power_cuts(&disk, |disk| disk.read(path("f")).unwrap());
    assert!(found.contains(&[[0; 512], [1; 512]].concat()));
}

#[test]
fn a_rename_is_atomic_and_says_nothing_of_the_contents() {
    let disk = disk_with("f", b"old");
    let draft = disk.create(path("draft")).unwrap();
    draft.write_at(b"n", 0).unwrap();
    disk.rename(path("draft"), path("f")).unwrap();
    let outcomes = || after_power_cuts(&disk, |disk| text(disk, "f"));
    assert!(outcomes().is_superset(&["", "n", "old"].map(String::from).into()));
    draft.sync().unwrap();
    assert_eq!(outcomes(), ["n", "old"].map(String::from).into());
    disk.sync_dir(path("/")).unwrap();
    assert_eq!(outcomes(), ["n".into()].into());
}

#[test]
fn what_a_failed_sync_covered_stays_at_risk_until_it_is_written_again() {
    let disk = disk_with("f", b"..");
    let file = disk.open(path("f")).unwrap();
    disk.fail_after(0, Fault::FailedSync);
    file.write_at(b"a", 0).unwrap();
    assert!(file.sync().is_err());
    file.write_at(b"b", 1).unwrap();
    file.sync().unwrap();
    let outcomes = || after_power_cuts(&disk, |disk| text(disk, "f"));
    assert_eq!(outcomes(), [".b", "ab"].map(String::from).into());
    file.write_at(b"a", 0).unwrap();
    file.sync().unwrap();
    assert_eq!(outcomes(), ["ab".into()].into());
}

#[test]
fn a_full_disk_refuses_growth_until_a_file_is_removed_and_closed() {
    let disk = disk_with("f", &[1; 8]);
    disk.set_capacity(Some(10));
    let (old, new) = (disk.open(path("f")).unwrap(), disk.create(path("g")).unwrap());
    disk.remove(path("f")).unwrap();
    assert_eq!(old.names().unwrap(), 0);
    assert_eq!(new.write_at(&[1; 3], 0).unwrap_err().kind(), ErrorKind::StorageFull);
    drop(old);
    new.write_at(&[1; 10], 0).unwrap();
}

#[test]
fn a_process_that_has_ended_holds_no_lock_and_writes_nothing() {
    let disk = disk_with("f", b"a");
    let (file, _lock) = (disk.open(path("f")).unwrap(), disk.lock(path("lock")).unwrap());
    assert!(disk.lock(path("lock")).unwrap().is_none());
    disk.kill();
    assert!(disk.lock(path("lock")).unwrap().is_some());
    assert!(file.write_at(b"b", 0).is_err());
}
