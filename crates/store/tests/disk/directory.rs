use hopwire_model::SavedLog;
use hopwire_store::{OpenError, Opened, quarantine};

use crate::files::{open, scratch, tiny};
use crate::reference::save;

#[test]
fn a_missing_directory_is_an_empty_disk() {
    let dir = scratch();
    let opened = open(&dir.path().join("not/yet"));
    assert_eq!((opened.saved_log, opened.checkpoint), (SavedLog::default(), None));
}

#[test]
fn a_directory_is_in_use_until_both_log_and_store_are_gone() {
    let dir = scratch();
    let is_in_use = || matches!(hopwire_store::open(dir.path(), tiny()), Err(OpenError::InUse(_)));
    let Opened { log, store, .. } = open(dir.path());
    drop(log);
    assert!(is_in_use());
    drop(store);
    let Opened { log, store, .. } = open(dir.path());
    drop(store);
    assert!(is_in_use());
    drop(log);
    assert!(!is_in_use());
}

#[test]
fn quarantine_keeps_the_data_and_leaves_an_empty_disk() {
    let dir = scratch();
    for kept in ["damaged-1", "damaged-2"] {
        save(&mut open(dir.path()).store, 1).unwrap();
        quarantine(dir.path()).unwrap();
        assert_eq!(open(dir.path()).checkpoint, None);
        assert!(dir.path().join(kept).join("manifest").exists());
    }
}

#[test]
fn repeated_quarantines_do_not_fill_the_disk() {
    let dir = tempfile::tempdir().unwrap();
    for round in 1..=5 {
        std::fs::create_dir(dir.path().join("data")).unwrap();
        std::fs::write(dir.path().join("data/round"), [round]).unwrap();
        quarantine(dir.path()).unwrap();
    }
    let round = |copy: std::fs::DirEntry| std::fs::read(copy.path().join("round")).unwrap()[0];
    let mut kept: Vec<u8> = dir.path().read_dir().unwrap().flatten().map(round).collect();
    kept.sort();
    assert_eq!(kept, [1, 2, 5]);
}
