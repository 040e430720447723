//! A child's store, made of its parent's files.

use std::path::Path;
use std::sync::Arc;

use hopwire_disk::Fault;
use hopwire_model::*;
use hopwire_storage::FileStore;

use crate::reference::{close_index, id_at, object, put, seal};
use crate::replica::*;

const CHILD_DIR: &str = "/data/controller-2";
const SPLIT: Split = Split { parent: ControllerId(1), child: ControllerId(2), at: Key(1 << 63) };

/// Returns a replica of the child, on a copy of the disk as a power cut would leave it.
fn split(parent: &mut Replica) -> Replica {
    let (lower, upper) = KeyRange::ALL.split_at(SPLIT.at).unwrap();
    assert!(apply_split(parent).unwrap().is_new);
    let disk = parent.disk.snapshot();
    disk.power_cut(0);
    let (options, reference) = (parent.options.clone(), parent.reference.within(upper));
    parent.reference = parent.reference.within(lower);
    Replica::open_in(CHILD_DIR, disk, options, reference, 7).unwrap()
}

fn apply_split(parent: &mut Replica) -> StoreResult<Birth> {
    parent.store.split(SPLIT, Some(checkpoint(1)))?;
    parent.wait(|store| store.take_birth().ok_or(StoreError::Pending))
}

#[test]
fn each_half_answers_for_its_own_past_and_goes_its_own_way() {
    for seed in 0..6 {
        let mut parent = Replica::new(seed, seed);
        parent.apply(3000);
        let child = split(&mut parent);
        assert_eq!(child.checkpoint, Some(checkpoint(1)));
        for mut half in [parent, child] {
            half.check();
            half.apply(3000);
            half.check();
        }
    }
}

#[test]
fn the_halves_share_what_is_only_in_the_archive() {
    let bucket = Arc::<MemoryBucket>::default();
    let mut parent = Replica::with(bucket.options(), 1, 1);
    for _ in 0..6 {
        parent.fill(800);
        archive_all(&mut [&mut parent]).unwrap();
    }
    let mut child = split(&mut parent);
    child.check();
    assert!(child.storage.usage().archive_gets > 0);
}

#[test]
fn a_split_copies_nothing_and_the_parent_deletes_only_its_own_names() {
    let mut parent = Replica::filled(2, 2, 5000);
    let (written, whole) = (parent.storage.usage().written_bytes, parent.reference.clone());
    split(&mut parent);
    assert!((parent.storage.usage().written_bytes - written) * 10 < written);
    parent.fill(5000);
    let upper = whole.within(KeyRange { first: SPLIT.at, ..KeyRange::ALL });
    Replica::open_in(CHILD_DIR, parent.disk.snapshot(), tiny(), upper, 3).unwrap().check();
}

#[test]
fn the_next_closed_index_leaves_out_the_other_half() {
    let size_of_next_index = |replica: &mut Replica| {
        replica.apply(20);
        seal(&mut replica.store).and_then(|()| close_index(&mut replica.store)).unwrap();
        replica.fill(0);
        let end = format!("-{}.", replica.store.open_segment());
        let mut indexes = replica.files_named("index-").into_iter();
        let last = indexes.find(|path| path.to_str().unwrap().contains(&end)).unwrap();
        replica.disk.file_system().read(&last).unwrap().len()
    };
    let [mut whole, mut parent] = [0, 1].map(|luck| Replica::filled(3, luck, 2000));
    split(&mut parent);
    let sizes = [&mut whole, &mut parent].map(size_of_next_index);
    assert!(sizes[1] * 10 < sizes[0] * 8, "{sizes:?}");
}

#[test]
fn replaying_a_split_spares_the_child() {
    let mut parent = Replica::filled(4, 4, 500);
    apply_split(&mut parent).unwrap();
    let (mut child, _) = parent.storage.open(Path::new(CHILD_DIR), || {}).unwrap();
    child.begin_checkpoint(checkpoint(9)).unwrap();
    parent.settle().unwrap();
    drop(child);

    let mut parent = parent.restarted();
    assert!(!apply_split(&mut parent).unwrap().is_new);
    assert_eq!(parent.storage.open(Path::new(CHILD_DIR), || {}).unwrap().1, Some(checkpoint(9)));
}

#[test]
fn so_does_a_split_that_comes_after_the_child_was_opened_empty() {
    let mut parent = Replica::filled(4, 4, 500);
    let _child = parent.storage.open(Path::new(CHILD_DIR), || {}).unwrap();
    assert!(!apply_split(&mut parent).unwrap().is_new);
    assert!(parent.disk.files(CHILD_DIR).is_empty());
}

#[test]
fn a_checkpoint_past_a_split_never_outlives_its_child_at_any_step_of_a_power_cut() {
    let upper = KeyRange { first: SPLIT.at, ..KeyRange::ALL };
    for step in 0.. {
        let mut parent = Replica::filled(5, step, 300);
        parent.disk.fail_after(step, Fault::Stop);
        parent.store.split(SPLIT, Some(checkpoint(1))).unwrap();
        let is_saved = parent.save(5).is_ok();
        let parent = parent.restarted();
        let reference = parent.reference.within(upper);
        let mut child =
            Replica::open_in(CHILD_DIR, parent.disk.snapshot(), tiny(), reference, 0).unwrap();
        match child.checkpoint {
            Some(_) => child.check(),
            None => assert_eq!(parent.checkpoint, Some(checkpoint(1)), "at step {step}"),
        }
        assert_eq!(child.store.health().found, 0);
        if is_saved {
            return;
        }
    }
}

/// The feed asks every controller for every page, and nobody remembers how far it has looked.
#[test]
fn a_page_of_a_half_that_has_no_past_does_not_read_all_of_the_others() {
    let bucket = Arc::<MemoryBucket>::default();
    let mut parent = Replica::with(bucket.options(), 1, 1);
    for _ in 0..6 {
        parent.fill(800);
        archive_all(&mut [&mut parent]).unwrap();
    }
    let mut child = split(&mut parent);
    let (end, unused) = (id_at(1 << 40), KeyRange { first: SPLIT.at, last: SPLIT.at });
    let mut gets_for_a_page = |keys| {
        let before = child.storage.usage().archive_gets;
        child.store.stretch(Gathering::new(id_at(0), end, 500).within(keys)).unwrap();
        child.storage.usage().archive_gets - before
    };
    let [usual, empty] = [KeyRange::ALL, unused].map(&mut gets_for_a_page);
    assert!(empty <= 10 * usual, "{empty} reads of the archive, where {usual} are usual");
}

/// Reads of the archive are counted, so they show whether a block is read again.
#[test]
fn the_halves_on_one_node_read_their_common_past_once() {
    let bucket = Arc::<MemoryBucket>::default();
    let options = hopwire_storage::Options { memory_bytes: 64 << 20, ..bucket.options() };
    let mut node = Replica::with(options.clone(), 1, 1);
    for _ in 0..6 {
        node.fill(800);
        archive_all(&mut [&mut node]).unwrap();
    }
    apply_split(&mut node).unwrap();
    let (lower, upper) = KeyRange::ALL.split_at(SPLIT.at).unwrap();
    let gets_for_upper = |has_read_lower: bool| {
        let reference = node.reference.within(upper);
        let mut child =
            Replica::open_in(CHILD_DIR, node.disk.snapshot(), options.clone(), reference, 7)
                .unwrap();
        let all = |keys| Gathering::new(id_at(0), id_at(1 << 40), usize::MAX).within(keys);
        if has_read_lower {
            let (mut parent, _) = child.storage.open(Path::new(DIR), || {}).unwrap();
            parent.stretch(all(lower)).unwrap();
        }
        let before = child.storage.usage().archive_gets;
        (child.store.stretch(all(upper)).unwrap(), child.storage.usage().archive_gets - before)
    };
    let [(alone, gets_alone), (second, gets_second)] = [false, true].map(gets_for_upper);
    assert!(alone == second);
    assert!(
        100 * gets_second < 55 * gets_alone,
        "{gets_second} reads, and {gets_alone} with nothing shared"
    );
}

/// More stores of `node`, which take the sender's checkpoint in step, as the parts of a split would.
fn fill_parts(
    node: &mut Replica,
    numbers: &[u32],
    sender: &mut Replica,
) -> StoreResult<Vec<FileStore>> {
    let open = |it| Ok(node.storage.open(Path::new(&format!("/data/controller-{it}")), || {})?.0);
    let mut parts = numbers.iter().map(open).collect::<StoreResult<Vec<_>>>()?;
    sender.store.begin_export(PEER)?;
    for (number, chunk) in (0..).map_while(|it| Some((it, sender.chunk(it)?))) {
        parts.iter_mut().try_for_each(|part| part.import(number, &chunk).map(drop))?;
        while node.run_a_job() {}
    }
    parts.iter_mut().try_for_each(|part| part.finish_import().map(drop)).map(|()| parts)
}

fn second_part_after_a_power_cut(node: &Replica, sender: &Replica, luck: u64) -> Replica {
    let disk = node.disk.snapshot();
    disk.power_cut(luck);
    Replica::open_in(CHILD_DIR, disk, tiny(), sender.reference.clone(), luck).unwrap()
}

#[test]
fn parts_that_are_sent_to_one_node_together_or_in_turn_share_their_files_there_too() {
    let (mut sender, mut node) = (Replica::filled(1, 1, 2000), Replica::new(1, 2));
    let together = fill_parts(&mut node, &[2, 3, 4, 5], &mut sender).unwrap();
    node.catch_up(&mut sender).unwrap();
    let [one, five] = [&sender, &node].map(|it| it.disk.used_bytes());
    assert!(five < 2 * one, "five parts take {five} bytes, and one takes {one}");

    drop(together);
    node.fill(2000);
    node.check();
    let mut part = second_part_after_a_power_cut(&node, &sender, 0);
    part.fill(500);
    part.check();
    assert_eq!(part.store.health().found, 0);
}

#[test]
fn a_part_keeps_the_file_that_it_was_sent_if_its_neighbours_is_damaged() {
    let (mut sender, mut node) = (Replica::filled(1, 1, 500), Replica::filled(1, 2, 500));
    for path in node.files_named("segment-") {
        node.disk.file_system().open(&path).unwrap().write_at(b"rotten", 20).unwrap();
    }
    fill_parts(&mut node, &[2], &mut sender).unwrap();
    let mut part = second_part_after_a_power_cut(&node, &sender, 0);
    part.store.scrub();
    assert_eq!(part.store.health().found, 0);
    part.check();
}

#[test]
fn a_power_cut_at_any_step_of_sharing_harms_neither_part() {
    let mut sender = Replica::filled(1, 1, 100);
    for step in 0.. {
        let mut node = Replica::filled(1, step, 100);
        node.disk.fail_after(step, Fault::Stop);
        let is_done = fill_parts(&mut node, &[2], &mut sender).is_ok();
        let mut node = node.restarted();
        let mut part = second_part_after_a_power_cut(&node, &sender, step);
        part.catch_up(&mut sender).unwrap();
        for replica in [&mut node, &mut part] {
            replica.store.scrub();
            replica.check();
            assert_eq!(replica.store.health().found, 0, "at step {step}");
        }
        if is_done {
            return;
        }
    }
}

#[test]
fn a_store_that_prepares_to_split_has_its_open_segment_sealed_and_indexed() {
    let mut parent = Replica::new(1, 1);
    while parent.store.prepare_split() {
        parent.apply(1);
        parent.settle().unwrap();
    }
    let open = parent.store.open_segment();
    parent.store.keep_itself_up().unwrap();
    assert_eq!(parent.store.open_segment(), open + 1);
    assert!(!parent.store.prepare_split(), "it has yet to be indexed");
    parent.settle().unwrap();
    assert!(parent.store.prepare_split());
}

/// Seals a segment with so many new objects, and waits for every merge.
fn add_run(node: &hopwire_storage::Storage, store: &mut FileStore, objects: u32) {
    let first = 1_000 * store.open_segment();
    (first..first + objects).for_each(|it| put(store, &object(it), "x", it.into()));
    seal(store).unwrap();
    store.begin_checkpoint(checkpoint(store.open_segment().into())).unwrap();
    for _ in 0..2 {
        node.run_jobs();
        node.tick(Moment::default());
        store.poll_repairs().unwrap();
    }
}

/// A store whose next run is due to be merged with the three that it has.
fn parent_of_three_runs() -> Replica {
    let options = hopwire_storage::Options { memory_bytes: 64 << 20, ..tiny() };
    let mut parent = Replica::with(options, 1, 1);
    (0..3).for_each(|_| add_run(&parent.storage, &mut parent.store, 900));
    parent
}

#[test]
fn the_halves_on_one_node_have_their_common_filters_in_memory_once() {
    let mut node = parent_of_three_runs();
    let filters = |node: &Replica| node.storage.usage().filters_bytes;
    apply_split(&mut node).unwrap();
    for _ in ["after the split", "after a restart"] {
        let alone = filters(&node);
        let (mut child, _) = node.storage.open(Path::new(CHILD_DIR), || {}).unwrap();
        assert!(filters(&node) < alone + alone / 10, "{} bytes, from {alone}", filters(&node));
        assert!(child.version(&object(7)).unwrap().state.is_some());
        drop(child);
        node = node.restarted();
    }
}

#[test]
fn a_half_merges_the_runs_that_it_shares_only_once_the_other_has_left() {
    let mut node = parent_of_three_runs();
    apply_split(&mut node).unwrap();
    let (mut child, _) = node.storage.open(Path::new(CHILD_DIR), || {}).unwrap();
    let before = node.disk.used_bytes();
    for half in [&mut node.store, &mut child] {
        add_run(&node.storage, half, 1);
    }
    let added = node.disk.used_bytes() - before;
    assert!(added < before / 10, "{added} bytes were added to {before}");
    assert_eq!(node.files_named("heads-").len(), 4);

    drop(child);
    node.storage.delete(Path::new(CHILD_DIR)).unwrap();
    add_run(&node.storage, &mut node.store, 1);
    node.settle().unwrap();
    assert_eq!(node.files_named("heads-0-4.").len(), 1);
}
