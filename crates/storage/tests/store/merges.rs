//! Large runs skip a merge, and runs stay as the last release makes them while a peer may run that.

use std::sync::Arc;

use hopwire_storage::Options;

use crate::replica::{Replica, tiny};

fn merging_widely() -> Options {
    Options { large_merge_bytes: 0, ..tiny() }
}

fn fill_up_to(replica: &mut Replica, segments: u32) {
    while replica.store.open_segment() < segments {
        replica.apply(1);
    }
    replica.fill(0);
}

#[test]
fn sixteen_runs_that_are_merged_at_once_give_the_same_files_as_five_merges() {
    for log in 0..4 {
        let [mut usual, mut wide] = [tiny(), merging_widely()].map(|it| Replica::with(it, log, 0));
        for (segments, runs) in [(15, [6, 15]), (16, [1, 1]), (32, [2, 2])] {
            let filled = [&mut usual, &mut wide].map(|replica| {
                fill_up_to(replica, segments);
                replica.check();
                replica.files_named("used").len()
            });
            assert_eq!(filled, runs);
        }
        // Heads count from the last closed index, so some of theirs may still wait.
        let (mut made, waiting) = (usual.contents(), wide.files_named("heads"));
        for (name, bytes) in wide.contents() {
            match made.remove(&name) {
                Some(alike) => assert!(alike == bytes, "{name:?} differs"),
                None => assert!(waiting.iter().any(|it| it.with_extension("") == name), "{name:?}"),
            }
        }
        assert!(made.len() < 4, "only some merges of four heads' runs are missing");
    }
}

#[test]
fn runs_that_a_peer_of_the_last_release_may_need_are_plain_and_merged_in_fours() {
    let as_released = Options { compresses_runs: false, ..tiny() };
    let beside_it = Options { may_have_old_peers: Arc::new(|| true), ..merging_widely() };
    let [released, beside] = [as_released, beside_it].map(|options| {
        let mut replica = Replica::with(options, 1, 0);
        fill_up_to(&mut replica, 13);
        replica.contents()
    });
    assert!(released == beside);
}

#[test]
fn sixteen_runs_of_which_some_were_merged_before_an_upgrade_still_become_one() {
    let mut replica = Replica::new(2, 0);
    fill_up_to(&mut replica, 5);
    replica.options = merging_widely();
    let mut replica = replica.restarted();
    for (segments, runs) in [(12, 3), (16, 1), (24, 9)] {
        fill_up_to(&mut replica, segments);
        assert_eq!(replica.files_named("used").len(), runs);
        replica.check();
    }
}

#[test]
fn a_power_cut_at_any_step_of_a_wide_merge_loses_nothing() {
    for jobs in (0..120).step_by(7) {
        let mut replica = Replica::with(merging_widely(), 3, jobs);
        fill_up_to(&mut replica, 15);
        while replica.store.open_segment() < 16 {
            replica.apply(1);
        }
        replica.save(1 << 20).unwrap();
        (0..jobs).for_each(|_| _ = replica.run_a_job());
        let mut replica = replica.restarted();
        replica.fill(0);
        replica.check();
        assert_eq!(replica.files_named("used").len(), 1);
    }
}
