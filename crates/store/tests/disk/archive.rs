use hopwire_model::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::files::{RETENTION, files_under, open, scratch};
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
    let mut sizes_before: Vec<_> = sizes().collect();
    let manifest = std::fs::read(dir.path().join("data/manifest")).unwrap();
    reference.clone().change(&mut store, rng, 200);
    save(&mut store, 2).unwrap();
    drop(store);
    std::fs::write(dir.path().join("data/manifest"), manifest).unwrap();
    // History alone is never cut.
    let history = files_under(dir.path()).iter().position(|p| p.ends_with("history")).unwrap();
    sizes_before[history] = sizes().nth(history).unwrap();

    reference.check(&mut open(dir.path()).store, rng).unwrap();
    assert_eq!(sizes().collect::<Vec<_>>(), sizes_before);
}

#[test]
fn every_cut_and_page_of_a_long_history_is_found() {
    let dir = scratch();
    let (mut store, object) = (open(dir.path()).store, object(1));
    let mut history = Vec::new();
    for time in 1..=1100 {
        history.push(entry_after(history.last(), &object, Some("x".into()), time));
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
        add_record(&mut store, index, index * 3000);
        store.expire_receipts(Time(index * 3000) - RETENTION);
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
    assert_eq!(store.begin_export(1, 0).unwrap(), checkpoint(1).position);
    let first = chunks(&mut store).unwrap();
    assert_eq!(first.iter().position(|chunk| chunk.is_last), Some(first.len() - 1));

    for index in 2..30 {
        reference.change(&mut store, rng, 100);
        save(&mut store, index).unwrap();
    }
    assert_eq!(chunks(&mut store).unwrap(), first);

    store.end_export(1);
    assert_eq!(store.export(1, 0).unwrap(), None);
}
