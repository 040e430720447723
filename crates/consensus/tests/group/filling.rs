//! An empty follower is filled while the load goes on.

use std::time::Duration;

use hopwire_consensus::Tuning;

use crate::world::{Disk, FOUNDERS, World};

/// Every commit needs the slow one, so that sets the pace. Beyond 1.5 s it counts as stalled, and
/// drops what it is sent meanwhile.
#[test]
fn commits_go_on_at_the_pace_of_a_slow_follower_while_the_other_is_filled() {
    for (sync_ms, syncs) in [(100, 1), (400, 1), (700, 1), (1400, 2), (1600, 3), (2500, 3)] {
        let mut world = World::new(1).granted();
        world.tuning = Tuning { checkpoint_every_bytes: 1000, retain_bytes: 4000, ..world.tuning };
        (world.snapshot_chunks, world.weather.load) = (2000, 0.2);
        FOUNDERS.into_iter().for_each(|node| world.start(node));
        world.run(3000);
        world.restart_with(2, Disk::default());
        world.run(300);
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

#[test]
fn a_follower_is_filled_though_each_transfers_first_read_outlasts_the_patience() {
    let mut world = World::new(1).granted();
    let snapshot_patience = Duration::from_millis(150);
    world.tuning =
        Tuning { checkpoint_every_bytes: 1000, retain_bytes: 0, snapshot_patience, ..world.tuning };
    world.weather.load = 0.2;
    FOUNDERS.into_iter().for_each(|node| world.start(node));
    world.run(3000);
    world.restart_with(2, Disk::default());
    let (mut transfer, mut read_at) = (0, u64::MAX);
    while world.status(2).counters.snapshots_installed == 0 {
        let leader = world.status(0);
        if leader.counters.snapshots_begun > transfer {
            (transfer, read_at) = (leader.counters.snapshots_begun, world.now_ms + 1000);
        }
        let is_reading = leader.sending.is_empty() || world.now_ms < read_at;
        world.machine(0).process.as_mut().unwrap().store.is_reading = is_reading;
        world.run(1);
        assert!(transfer < 10 && world.now_ms < 60_000, "it begins again for ever");
    }
    assert!(transfer > 1, "none was given up");
}

#[test]
fn a_checkpoint_that_cannot_be_sent_is_replaced_without_waiting_for_any_timer() {
    let mut world = World::controller(1);
    world.commit(1);
    world.run(30_000);
    world.commit(1);
    let store = &mut world.machine(0).process.as_mut().unwrap().store;
    store.spoiled = Some(store.durable.position);
    world.restart_with(2, Disk::default());
    world.run_until(5000, |world| world.applied(2) == 2).expect("it waits");
    assert_eq!(world.status(0).counters.snapshots_abandoned, 1);
}

/// A split holds them until the newcomers have been filled.
#[test]
fn while_checkpoints_are_held_its_replica_stops_to_repair_it() {
    let mut world = World::controller(1);
    world.commit(1);
    world.run(30_000);
    let process = world.machine(0).process.as_mut().unwrap();
    process.group.hold_checkpoints(true);
    process.store.is_reading = true;
    world.commit(1);
    world.restart_with(2, Disk::default());
    world.run_until(5000, |world| world.process(0).unwrap().store.is_exporting()).unwrap();

    let later = world.now() + world.tuning.heartbeat;
    let process = world.machine(0).process.as_mut().unwrap();
    process.store.spoiled = Some(process.store.durable.position);
    let result = process.group.advance(later, &mut process.store);
    assert!(matches!(result, Err(hopwire_model::StoreError::Damaged(_))), "it waits for ever");
}

#[test]
fn a_follower_that_has_lost_part_of_a_transfer_is_sent_another() {
    let mut world = World::controller(1);
    world.commit(1);
    world.run(30_000);
    world.restart_with(2, Disk::default());
    world.machine(2).process.as_mut().unwrap().store.loses_import = true;
    world.run_until(40_000, |world| world.applied(2) == 1).expect("it is never filled");
    assert_eq!(world.status(0).counters.snapshots_begun, 2);
}

/// Node 2 starts again, cannot apply, and learns much later that it never will.
fn strand(world: &mut World) {
    world.restart(2);
    world.machine(2).process.as_mut().unwrap().group.set_suspended(true);
    world.run(3000);
    assert_eq!(world.status(0).counters.snapshots_begun, 0);
    world.machine(2).process.as_mut().unwrap().group.note_stranded();
    let has_taken = |world: &World| world.process(2).unwrap().group.has_taken_checkpoint();
    world.run_until(5000, has_taken).expect("it is sent no checkpoint");
    world.machine(2).process.as_mut().unwrap().group.set_suspended(false);
}

#[test]
fn a_stranded_follower_is_sent_a_checkpoint_even_by_an_idle_leader_that_has_none() {
    for mut world in [World::new(1), World::new(1).granted()] {
        world.may_sleep = true;
        let mut world = world.settle();
        world.commit(3);
        strand(&mut world);
        world.run_until(5000, World::is_asleep).expect("it never rests");
        assert!(world.status(2).ready);
        assert_eq!((world.applied(2), world.status(0).counters.snapshots_begun), (3, 1));
    }
}

#[test]
fn a_stranded_follower_keeps_the_entries_beyond_the_checkpoint_that_it_takes() {
    for mut world in [World::settled(1, Tuning::default()), World::controller(1)] {
        world.weather.load = 0.2;
        strand(&mut world);
        let taken = world.status(2);
        assert!(taken.committed > taken.checkpoint, "it has dropped what it acknowledged");
        world.weather.load = 0.0;
        world.run(1000);
        assert_eq!(world.applied(2), world.applied(0));
        world.restart(2);
        world.run(3000);
        assert_eq!(world.applied(2), world.applied(0));
        assert_eq!(world.status(0).counters.snapshots_begun, 1);
    }
}

/// Node 2 returns far behind, on `disk`. It must be filled in a quarter more time than the link needs.
fn fill_over_slow_links(disk: fn(Disk) -> Disk) {
    for piece_ms in [300, 700, 1500, 3000] {
        let mut world = World::new(1).granted();
        (world.tuning.retain_bytes, world.snapshot_chunks) = (0, 200);
        let mut world = world.settle();
        world.commit(5);
        world.crash(2);
        for _ in 0..3 {
            world.commit(1);
            world.run(30_000);
        }
        world.piece_ms = piece_ms;
        world.restart_with(2, disk(world.disk(2)));
        let took = world.run_until(1000 * piece_ms, |world| world.applied(2) == 8);
        let pieces = took.map(|it| it / piece_ms);
        assert!(pieces.is_some_and(|it| (200..250).contains(&it)), "{pieces:?} of {piece_ms} ms");
    }
}

#[test]
fn a_slow_link_is_not_spent_on_resends() {
    fill_over_slow_links(|_| Disk::default());
}

#[test]
fn nor_is_it_by_a_replica_with_a_gap() {
    fill_over_slow_links(|disk| {
        let last = disk.log.entries.last().unwrap().position.index;
        disk.with_hole(last - 1..last)
    });
}
