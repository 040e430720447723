//! One replica's checkpoint, carried to another that lags.

use hopwire_model::{Archive, Checkpoints, Chunk, StoreError};
use hopwire_store::FileStore;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::files::{RETENTION, files_under, open, scratch, tiny};
use crate::reference::*;

/// Replicas with the same seed make the same changes, as those with the same log do.
struct Replica {
    store: FileStore,
    reference: Reference,
    log: ChaCha8Rng,
    dir: TempDir,
}

impl Replica {
    fn new(seed: u64) -> Self {
        let (dir, log) = (scratch(), ChaCha8Rng::seed_from_u64(seed));
        Self { store: open(dir.path()).store, reference: Reference::default(), log, dir }
    }

    fn apply(&mut self, changes: u32) {
        self.reference.change(&mut self.store, &mut self.log, changes);
    }

    fn apply_and_save(&mut self, changes: u32, index: u64) {
        self.apply(changes);
        save(&mut self.store, index).unwrap();
    }

    fn chunks_for(&mut self, peer: &Self) -> Vec<Chunk> {
        self.store.begin_export(1, peer.store.archived()).unwrap();
        chunks(&mut self.store).unwrap()
    }

    fn catch_up(&mut self, leader: &Self, chunks: &[Chunk]) {
        import(&mut self.store, chunks).unwrap();
        (self.reference, self.log) = (leader.reference.clone(), leader.log.clone());
    }

    fn restarted(self) -> Self {
        drop(self.store);
        Self { store: open(self.dir.path()).store, ..self }
    }

    fn check(&mut self) {
        self.reference.check(&mut self.store, &mut self.log.clone()).unwrap();
    }

    fn runs(&self) -> usize {
        files_under(self.dir.path())
            .iter()
            .filter(|p| p.to_string_lossy().contains("/run-"))
            .count()
    }
}

fn take_some(store: &mut FileStore, chunks: &[Chunk]) {
    (0..).zip(chunks).for_each(|(number, chunk)| store.import(number, chunk).unwrap());
}

#[test]
fn a_replica_is_sent_what_it_missed_and_not_the_whole_archive() {
    let [mut leader, mut follower] = [0, 0].map(Replica::new);
    leader.apply_and_save(5000, 1);
    follower.apply_and_save(4990, 1);
    leader.apply_and_save(100, 2);

    let missed = (leader.store.archived() - follower.store.archived()) as usize;
    let chunks = leader.chunks_for(&follower);
    let sent: usize = chunks.iter().map(|chunk| chunk.data.len()).sum();
    assert!(sent < missed + checkpoint(2).memory.len() + 4 * tiny().block_bytes, "{sent} bytes");
    follower.catch_up(&leader, &chunks);
    follower.check();
}

#[test]
fn replicas_that_catch_up_from_each_other_by_turns_answer_as_the_reference_does() {
    for seed in 0..8 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let [mut leader, mut follower] = [seed, seed].map(Replica::new);
        for index in (0..40).step_by(4) {
            let [saved, unsaved, missed] = [200, 50, 1500].map(|most| rng.random_range(0..most));
            follower.apply_and_save(saved, index + 1);
            follower.apply(unsaved);
            leader.apply_and_save(rng.random_range(0..=saved), index + 2);
            leader.apply_and_save(saved + unsaved + missed, index + 3);

            let chunks = leader.chunks_for(&follower);
            follower.catch_up(&leader, &chunks);
            assert_eq!(follower.store.checkpointed().unwrap().index, index + 3);
            if rng.random() {
                follower = follower.restarted();
            }
            follower.check();
            (leader, follower) = (follower, leader);
        }
    }
}

#[test]
fn an_import_changes_nothing_until_it_is_finished() {
    let [mut leader, mut follower] = [2, 2].map(Replica::new);
    leader.apply_and_save(3000, 7);
    follower.apply_and_save(300, 1);
    let (chunks, files) = (leader.chunks_for(&follower), files_under(follower.dir.path()));

    take_some(&mut follower.store, &chunks);
    follower.check();
    let mut follower = follower.restarted();
    follower.check();
    assert_eq!(files_under(follower.dir.path()), files);

    // The log reaches it after all, while half of the import is in its file.
    take_some(&mut follower.store, &chunks[..chunks.len() / 2]);
    follower.apply_and_save(2000, 2);
    follower.check();
    let mut follower = follower.restarted();
    follower.check();

    follower.apply(100);
    follower.store.begin_checkpoint(checkpoint(3)).unwrap();
    follower.catch_up(&leader, &chunks);
    assert_eq!(follower.store.checkpointed().unwrap(), checkpoint(7).position);
    follower.apply_and_save(100, 8);
    follower.restarted().check();
}

#[test]
fn a_replica_that_applies_and_saves_in_the_middle_of_an_import_still_finishes_it() {
    let [mut leader, mut follower] = [3, 3].map(Replica::new);
    leader.apply_and_save(3000, 7);
    follower.apply_and_save(300, 1);
    for (number, chunk) in (0..).zip(leader.chunks_for(&follower)) {
        follower.store.import(number, &chunk).unwrap();
        if number == 40 {
            follower.apply_and_save(2000, 2);
        }
    }
    assert_eq!(follower.store.finish_import().unwrap(), checkpoint(7));
    follower.reference = leader.reference.clone();
    follower.check();
    follower.restarted().check();
}

#[test]
fn a_long_import_that_never_rests_does_not_pile_up_runs() {
    let [mut leader, mut follower] = [8, 8].map(Replica::new);
    leader.apply_and_save(100_000, 1);
    let chunks = leader.chunks_for(&follower);
    assert!(chunks.len() > 100 * 32, "too short to make a hundred runs");
    follower.catch_up(&leader, &chunks);
    let runs = follower.restarted().runs();
    assert!(runs < 80, "{runs} runs");
}

#[test]
fn imports_that_were_given_up_leave_no_runs_behind() {
    let [mut leader, mut follower] = [4, 4].map(Replica::new);
    leader.apply_and_save(4000, 1);
    let chunks = leader.chunks_for(&follower);
    (0..3).for_each(|_| take_some(&mut follower.store, &chunks));
    follower.catch_up(&leader, &chunks);
    let (runs, follower) = (follower.runs(), follower.restarted());
    // A start deletes what the manifest does not list. Each index may have been in a merge.
    assert!(runs <= follower.runs() + 4, "{runs} runs, of which {} count", follower.runs());
}

#[test]
fn a_history_that_is_not_the_beginning_of_the_peers_is_damage() {
    let mut leader = Replica::new(5);
    leader.apply_and_save(400, 9);
    // Saved and unsaved changes: another's, then its own but more than the leader has.
    for (seed, saved, unsaved) in [(6, 100, 0), (6, 0, 100), (6, 800, 0), (5, 800, 0), (5, 0, 800)]
    {
        let mut follower = Replica::new(seed);
        follower.apply_and_save(saved, 1);
        follower.apply(unsaved);
        let chunks = leader.chunks_for(&follower);
        assert!(matches!(import(&mut follower.store, &chunks), Err(StoreError::Damaged(_))));
    }
}

#[test]
fn a_difference_long_before_the_blocks_that_are_sent_is_found() {
    let [mut leader, mut follower] = [7, 7].map(Replica::new);
    for (replica, number) in [(&mut leader, 1000), (&mut follower, 1001)] {
        add_record(&mut replica.store, number, 0);
        replica.apply_and_save(500, 1);
    }
    leader.apply_and_save(100, 2);
    let chunks = leader.chunks_for(&follower);
    assert!(matches!(import(&mut follower.store, &chunks), Err(StoreError::Damaged(_))));
}

#[test]
fn a_checkpoint_of_an_empty_archive_travels_too() {
    let [mut leader, mut follower] = [0, 0].map(Replica::new);
    leader.apply_and_save(0, 6);
    let chunks = leader.chunks_for(&follower);
    follower.catch_up(&leader, &chunks);
    drop(follower.store);
    assert_eq!(open(follower.dir.path()).checkpoint, Some(checkpoint(6)));
}

#[test]
fn chunks_that_begin_beyond_what_a_replica_has_saved_are_refused() {
    let [mut leader, mut earlier_life] = [8, 8].map(Replica::new);
    leader.apply_and_save(1000, 9);
    earlier_life.apply_and_save(500, 2);
    let chunks = leader.chunks_for(&earlier_life);
    // What is unsaved may be in its file, but is in no index that the import would be laid on.
    for unsaved in [0, 600] {
        let mut follower = Replica::new(8);
        follower.apply_and_save(100, 1);
        follower.apply(unsaved);
        assert!(matches!(import(&mut follower.store, &chunks), Err(StoreError::Damaged(_))));
    }
}

#[test]
fn a_transfer_with_blocks_missing_from_its_middle_is_refused() {
    let [mut leader, mut ahead, mut follower] = [9, 9, 9].map(Replica::new);
    leader.apply_and_save(1000, 9);
    ahead.apply_and_save(500, 1);
    let mut chunks = leader.chunks_for(&ahead);
    chunks[0] = leader.chunks_for(&follower).remove(0);
    assert!(matches!(import(&mut follower.store, &chunks), Err(StoreError::Damaged(_))));
}

#[test]
fn a_receipt_expires_when_the_store_is_told_so_and_not_because_a_later_one_is_far_newer() {
    let [mut leader, mut follower] = [0, 0].map(Replica::new);
    for (replica, objects) in [(&mut leader, 200), (&mut follower, 100)] {
        add_record(&mut replica.store, 1, 0);
        add_record(&mut replica.store, 2, 2 * RETENTION.as_nanos() as u64);
        for object in (0..objects).map(object) {
            let entry = entry_after(None, &object, Some("x".into()), 1);
            replica.store.append(&object, entry).unwrap();
        }
        save(&mut replica.store, objects.into()).unwrap();
    }
    let chunks = leader.chunks_for(&follower);
    follower.catch_up(&leader, &chunks);
    for (time, expected) in [(0, [true, true]), (1, [false, true])] {
        follower.store.expire_receipts(hopwire_model::Time(time));
        let is_kept = |number| follower.store.receipt(key(number)).unwrap().is_some();
        assert_eq!([1, 2].map(is_kept), expected);
    }
}

#[test]
fn an_export_stays_the_same_while_its_store_catches_up() {
    let [mut leader, mut follower, empty] = [10, 10, 10].map(Replica::new);
    leader.apply_and_save(3000, 9);
    follower.apply_and_save(300, 1);
    let exported = follower.chunks_for(&empty);
    let imported = leader.chunks_for(&follower);
    follower.catch_up(&leader, &imported);
    assert_eq!(chunks(&mut follower.store).unwrap(), exported);
}

#[test]
fn a_transfer_goes_on_from_what_earlier_ones_brought_from_either_peer() {
    let [mut one, mut other, mut empty] = [11, 11, 11].map(Replica::new);
    one.apply_and_save(3000, 9);
    (1..=8).for_each(|index| other.apply_and_save(375, index + 1));
    let mut peers = [one, other];
    for turn in 0.. {
        assert!(turn < 20, "it starts again each time");
        let peer = &mut peers[turn % 2];
        peer.store.begin_export(1, empty.store.received()).unwrap();
        let chunks = chunks(&mut peer.store).unwrap();
        assert!(empty.store.may_import(0, &chunks[0], true));
        if chunks.len() <= 25 {
            empty.catch_up(peer, &chunks);
            break;
        }
        take_some(&mut empty.store, &chunks[..25]);
        assert_eq!(empty.store.archived(), 0);
    }
    empty.check();
    empty.restarted().check();
}

#[test]
fn a_checkpoint_that_is_shorter_than_what_has_arrived_is_taken_only_from_its_beginning() {
    let [mut ahead, mut behind, mut empty] = [12, 12, 12].map(Replica::new);
    ahead.apply_and_save(3000, 9);
    behind.apply_and_save(1000, 5);
    let longer = ahead.chunks_for(&empty);
    take_some(&mut empty.store, &longer[..longer.len() - 1]);
    for is_taken in [false, true] {
        behind.store.begin_export(1, empty.store.received()).unwrap();
        let chunks = chunks(&mut behind.store).unwrap();
        assert_eq!(empty.store.may_import(0, &chunks[0], false), is_taken);
    }
    let chunks = chunks(&mut behind.store).unwrap();
    empty.catch_up(&behind, &chunks);
    empty.check();
}

/// The sender has made its summaries again in the middle of it, and its blocks now end elsewhere.
#[test]
fn a_transfer_that_leaves_a_gap_is_given_up_and_stops_nothing() {
    let [mut before, mut after, mut empty] = [13, 13, 13].map(Replica::new);
    (1..=600).for_each(|index| before.apply_and_save(1, index));
    after.apply_and_save(600, 600);
    let (first, then) = (before.chunks_for(&empty), after.chunks_for(&empty));
    take_some(&mut empty.store, &first[..5]);
    assert!(!empty.store.may_import(5, &then[5], false));
    empty.catch_up(&after, &then);
    empty.check();
}
