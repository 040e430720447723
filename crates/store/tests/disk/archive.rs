use hopwire_model::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::files::{files_under, open, scratch};
use crate::reference::*;

#[test]
fn it_answers_as_the_reference_does_and_restarts_as_its_last_checkpoint() {
    for seed in 0..8 {
        let (dir, rng) = (scratch(), &mut ChaCha8Rng::seed_from_u64(seed));
        let (mut store, mut reference) = (open(dir.path()).store, Reference::default());
        for index in 1..=40 {
            reference.change(&mut store, rng, 60);
            let saved = reference.clone();
            store.begin_checkpoint(checkpoint(index)).unwrap();
            reference.change(&mut store, rng, 40);
            reference.check(&mut store, rng).unwrap();
            wait_for_checkpoint(&mut store, index).unwrap();
            if rng.random_ratio(1, 5) {
                drop(store);
                let opened = open(dir.path());
                assert_eq!(opened.checkpoint, Some(checkpoint(index)));
                (store, reference) = (opened.store, saved);
            }
            reference.check(&mut store, rng).unwrap();
        }
    }
}

#[test]
fn a_crash_just_before_the_manifest_is_replaced_leaves_the_checkpoint_before() {
    let (dir, rng) = (scratch(), &mut ChaCha8Rng::seed_from_u64(0));
    let (mut store, mut reference) = (open(dir.path()).store, Reference::default());
    reference.change(&mut store, rng, 200);
    save(&mut store, 1).unwrap();
    let sizes = || files_under(dir.path()).into_iter().map(|p| p.metadata().unwrap().len());
    let sizes_before: Vec<_> = sizes().collect();
    let manifest = std::fs::read(dir.path().join("data/manifest")).unwrap();
    reference.clone().change(&mut store, rng, 200);
    save(&mut store, 2).unwrap();
    drop(store);
    std::fs::write(dir.path().join("data/manifest"), manifest).unwrap();

    reference.check(&mut open(dir.path()).store, rng).unwrap();
    assert_eq!(sizes().collect::<Vec<_>>(), sizes_before);
}

#[test]
fn every_cut_and_page_of_a_long_history_is_found() {
    let dir = scratch();
    let (mut store, object) = (open(dir.path()).store, object(1));
    let mut history = Vec::new();
    for time in 1..=1100 {
        history.push(entry_after(history.last(), &object, Write::Put("x".into()), time));
        store.append(&object, history.last().unwrap().clone()).unwrap();
    }
    assert_eq!(store.entry_at(&object, id_at(0)).unwrap(), None);
    for (before, entry) in history.iter().enumerate() {
        assert_eq!(store.entry_at(&object, entry.history_id).unwrap().as_ref(), Some(entry));
        assert_eq!(
            store.entries(&object, Seq(before as u64), 1).unwrap(),
            history[before..=before]
        );
    }
    assert_eq!(store.entries(&object, Seq(u64::MAX), usize::MAX).unwrap(), []);
}

#[test]
fn forgotten_receipts_leave_the_disk() {
    let dir = scratch();
    let mut store = open(dir.path()).store;
    for index in 1..=50 {
        store.record(key(index), id_at(index * 3000), &record(index)).unwrap();
        save(&mut store, index).unwrap();
    }
    let files = files_under(dir.path());
    assert_eq!(files.iter().filter(|path| path.to_string_lossy().contains("/run-")).count(), 2);
}

#[test]
fn an_export_stays_the_same_while_the_store_moves_on() {
    let (dir, rng) = (scratch(), &mut ChaCha8Rng::seed_from_u64(1));
    let (mut store, mut reference) = (open(dir.path()).store, Reference::default());
    reference.change(&mut store, rng, 300);
    save(&mut store, 1).unwrap();
    assert_eq!(store.export(1, 0).unwrap(), None);
    assert_eq!(store.begin_export(1).unwrap(), checkpoint(1).position);
    let first = chunks(&mut store).unwrap();
    assert_eq!(first.iter().position(|chunk| chunk.is_last), Some(first.len() - 1));

    for index in 2..30 {
        reference.change(&mut store, rng, 100);
        save(&mut store, index).unwrap();
    }
    assert_eq!(chunks(&mut store).unwrap(), first);
    import(&mut store, &first).unwrap();
    assert_eq!(chunks(&mut store).unwrap(), first);
    store.end_export(1);
    assert_eq!(store.export(1, 0).unwrap(), None);
}

#[test]
fn an_import_changes_nothing_until_it_replaces_everything() {
    let (dirs, rng) = ([scratch(), scratch()], &mut ChaCha8Rng::seed_from_u64(2));
    let (mut source, mut theirs) = (open(dirs[0].path()).store, Reference::default());
    let (mut store, mut ours) = (open(dirs[1].path()).store, Reference::default());
    for index in 1..=7 {
        theirs.change(&mut source, rng, 100);
        save(&mut source, index).unwrap();
    }
    source.begin_export(1).unwrap();
    let chunks = chunks(&mut source).unwrap();
    ours.change(&mut store, rng, 300);
    save(&mut store, 1).unwrap();

    (0..).zip(&chunks).for_each(|(number, chunk)| store.import(number, chunk).unwrap());
    ours.check(&mut store, rng).unwrap();
    drop(store);
    let mut store = open(dirs[1].path()).store;
    ours.check(&mut store, rng).unwrap();

    store.import(0, &chunks[0]).unwrap();
    ours.change(&mut store, rng, 100);
    store.begin_checkpoint(checkpoint(2)).unwrap();
    assert_eq!(import(&mut store, &chunks).unwrap(), checkpoint(7));
    assert_eq!(store.checkpointed().unwrap(), checkpoint(7).position);
    theirs.check(&mut store, rng).unwrap();
    theirs.change(&mut store, rng, 100);
    save(&mut store, 8).unwrap();
    drop(store);
    assert!(!dirs[1].path().join("data/archive-0").exists());
    theirs.check(&mut open(dirs[1].path()).store, rng).unwrap();
}

#[test]
fn a_checkpoint_of_an_empty_archive_travels_too() {
    let dirs = [scratch(), scratch()];
    let mut source = open(dirs[0].path()).store;
    save(&mut source, 6).unwrap();
    source.begin_export(1).unwrap();
    import(&mut open(dirs[1].path()).store, &chunks(&mut source).unwrap()).unwrap();
    assert_eq!(open(dirs[1].path()).checkpoint, Some(checkpoint(6)));
}
