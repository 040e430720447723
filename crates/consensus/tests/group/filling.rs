//! An empty follower is filled while the load goes on.

use hopwire_consensus::Tuning;

use crate::world::{Disk, SEATS, World};

fn loaded(tuning: Tuning, fixed_chunks: usize) -> World {
    let mut world = World::new(1);
    (world.tuning, world.snapshot_chunks) = (tuning, fixed_chunks);
    SEATS.into_iter().for_each(|seat| world.start(seat));
    world.weather.load = 0.2;
    world
}

/// The link carries twice what the log grows by, and all the log that is kept piles up in 7 s.
#[test]
fn snapshots_under_load_come_to_an_end_however_large_the_checkpoint_is() {
    let (checkpoint_every_bytes, retain_bytes, retain_more_bytes) = (10_000, 40_000, 60_000);
    let tuning =
        Tuning { checkpoint_every_bytes, retain_bytes, retain_more_bytes, ..Tuning::default() };
    for checkpoint_chunks in [0, 300, 600, 1000, 3000] {
        let mut world = loaded(tuning.clone(), checkpoint_chunks);
        world.run(60_000);
        world.restart_with(2, Disk::default());
        for seat in SEATS {
            world.machine(seat).process.as_mut().unwrap().store.entries_per_chunk = 3;
        }
        let most = 120_000 + 2 * 3 * 72 * checkpoint_chunks as u64;
        let has_caught_up = |world: &World| {
            assert!(world.status(0).log_bytes < most, "the log is pinned");
            let installed = world.status(2).counters.snapshots_installed;
            assert!(installed <= 5, "one snapshot after another, of {checkpoint_chunks} chunks");
            world.applied(2) + 50 > world.applied(0)
        };
        world.run_until(200_000, has_caught_up).expect("it does not catch up");
    }
}

/// Every commit needs the slow one, so that sets the pace. Beyond 1.5 s it counts as stalled, and drops
/// what it is sent meanwhile.
#[test]
fn commits_go_on_at_the_pace_of_a_slow_follower_while_the_other_is_filled() {
    for (sync_ms, syncs) in [(100, 1), (400, 1), (700, 1), (1400, 2), (1600, 3), (2500, 3)] {
        let (checkpoint_every_bytes, retain_bytes) = (1000, 4000);
        let tuning = Tuning { checkpoint_every_bytes, retain_bytes, ..Tuning::default() };
        let mut world = loaded(tuning, 2000);
        world.run(3000);
        world.restart_with(2, Disk::default());
        world.machine(1).group_sync_ms = sync_ms;
        let (term, began) = (world.status(0).term, world.now_ms);
        while world.status(2).counters.snapshots_installed == 0 {
            let before = world.applied(0);
            let pause = world.run_until(syncs * sync_ms + 200, |world| world.applied(0) > before);
            assert!(pause.is_some(), "it stalls beside syncs of {sync_ms} ms");
            assert!(world.now_ms < began + 16_000, "the filling takes 15 s beside a quick one");
        }
        assert_eq!((world.status(0).term, world.status(0).counters.snapshots_begun), (term, 1));
    }
}
