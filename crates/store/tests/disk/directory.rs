use std::os::unix::fs::MetadataExt;

use hopwire_model::SavedLog;
use hopwire_store::{OpenError, Opened};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::files::{open, scratch, tiny};
use crate::reference::{Reference, save};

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
fn a_history_that_is_deleted_just_before_the_store_closes_is_put_back() {
    let (dir, rng) = (scratch(), &mut ChaCha8Rng::seed_from_u64(0));
    let (mut store, mut reference) = (open(dir.path()).store, Reference::default());
    reference.change(&mut store, rng, 100);
    save(&mut store, 1).unwrap();
    let history = dir.path().join("data/archive/history");
    let written = std::fs::read(&history).unwrap();
    std::fs::remove_file(&history).unwrap();
    drop(store);
    assert!(std::fs::read(&history).unwrap() == written);
}

#[test]
fn a_stores_files_are_closed_to_other_users() {
    let dir = scratch();
    drop(open(&dir.path().join("new")));
    assert_eq!(dir.path().join("new").metadata().unwrap().mode() & 0o077, 0);
}
