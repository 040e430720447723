//! A log is one node's.

use std::path::{Path, PathBuf};

use hopwire_disk::Disk;
use hopwire_model::{StoreError, StoreResult};
use hopwire_storage::fs::FileSystem;
use hopwire_storage::{Owner, Wal, WalOptions};

use crate::node::{appending, entry, group, options};

fn open(disk: &Disk, node: &str, owner: Option<&str>) -> StoreResult<Wal> {
    let options = WalOptions { owner: owner.map(|it| Owner::named(it.as_bytes())), ..options(0) };
    Ok(Wal::open(disk.file_system(), &Path::new(node).join("log"), options)?.0)
}

fn two_nodes() -> Disk {
    let disk = Disk::new();
    for node in ["/a", "/b"] {
        let mut wal = open(&disk, node, Some(node)).unwrap();
        (1..9).for_each(|index| wal.write(&[(group(0), appending(entry(index, node)))]).unwrap());
    }
    disk
}

#[test]
fn one_file_of_another_nodes_log_is_refused_and_nothing_is_changed() {
    for file in two_nodes().files("/b") {
        let disk = two_nodes();
        let moved = PathBuf::from(file.to_str().unwrap().replacen("/b", "/a", 1));
        disk.rename(&file, &moved).unwrap();
        let before = disk.operations();
        assert!(matches!(open(&disk, "/a", Some("/a")), Err(StoreError::OtherOwner(_))));
        assert_eq!(disk.operations(), before);
    }
}

#[test]
fn a_tool_opens_anybodys_log_and_leaves_it_theirs() {
    let disk = two_nodes();
    open(&disk, "/a", None).unwrap().write(&[(group(1), appending(entry(1, "x")))]).unwrap();
    assert!(open(&disk, "/a", Some("/a")).is_ok() && open(&disk, "/a", Some("/b")).is_err());
}

#[test]
fn a_log_file_of_another_version_is_not_passed_over() {
    let disk = two_nodes();
    disk.create(Path::new("/a/log/notes.txt")).unwrap();
    open(&disk, "/a", Some("/a")).unwrap();
    disk.create(Path::new("/a/log/000000000007-0-00000000000000ff")).unwrap();
    assert!(matches!(open(&disk, "/a", Some("/a")), Err(StoreError::OtherVersion(_))));
}
