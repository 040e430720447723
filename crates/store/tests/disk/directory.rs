use std::os::unix::fs::MetadataExt;

use hopwire_model::SavedLog;
use hopwire_store::{OpenError, Opened};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::files::{files_under, open, scratch, tiny};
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

/// Each life has lost its manifests, and writes the history that `seed` gives. Returns the file.
fn go_on_from_nothing(dir: &std::path::Path, seed: u64, changes: usize) -> Vec<u8> {
    for name in ["data/manifest", "data/manifest.copy"] {
        let _ = std::fs::remove_file(dir.join(name));
    }
    let mut store = open(dir).store;
    Reference::default().change(&mut store, &mut ChaCha8Rng::seed_from_u64(seed), changes as _);
    save(&mut store, 1).unwrap();
    std::fs::read(dir.join("data/archive/history")).unwrap()
}

#[test]
fn history_that_no_manifest_counts_is_kept_before_another_is_written_over_it() {
    let dir = scratch();
    let old = go_on_from_nothing(dir.path(), 0, 300);
    let kept = || {
        let files = files_under(&dir.path().join("data/archive")).into_iter();
        let start = |path: &std::path::Path| {
            path.extension()?.to_str()?.strip_prefix("left-")?.parse::<usize>().ok()
        };
        Vec::from_iter(files.filter_map(|it| Some((start(&it)?, std::fs::read(it).unwrap()))))
    };
    go_on_from_nothing(dir.path(), 0, 300);
    assert!(kept().is_empty(), "the same history again loses nothing");
    for changes in [100, 200] {
        let mut file = go_on_from_nothing(dir.path(), 1, changes);
        assert!(file != old);
        // Where two overlap, the one that begins earlier was made earlier.
        let mut pieces = kept();
        pieces.sort();
        for (start, bytes) in pieces.into_iter().rev() {
            file[start..start + bytes.len()].copy_from_slice(&bytes);
        }
        assert!(file == old, "after {changes} changes");
    }
}

#[test]
fn manifests_that_cannot_be_read_are_kept() {
    let dir = scratch();
    drop(open(dir.path()));
    for name in ["data/manifest", "data/manifest.copy"] {
        std::fs::write(dir.path().join(name), "what is left").unwrap();
    }
    drop(open(dir.path()));
    let files = files_under(dir.path()).into_iter().map(|it| std::fs::read(it).unwrap());
    assert_eq!(files.filter(|it| it == b"what is left").count(), 2);
}
