//! A store on a sound disk.

use std::collections::BTreeSet;
use std::time::Duration;

use hopwire_model::*;
use hopwire_storage::Options;
use rand::Rng;

use crate::reference::*;
use crate::replica::*;

#[test]
fn it_answers_as_the_reference_does_and_restarts_as_its_last_checkpoint() {
    for seed in 0..8 {
        let memory_bytes = [8 << 10, 64 << 10, 8 << 20][seed as usize % 3];
        let mut replica = Replica::with(Options { memory_bytes, ..tiny() }, seed, seed);
        for index in 1..=25 {
            replica.apply(60);
            let saved = replica.reference.clone();
            replica.store.begin_checkpoint(checkpoint(index)).unwrap();
            replica.apply(40);
            replica.check();
            replica.await_checkpoint(index).unwrap();
            if replica.luck.random_ratio(1, 5) {
                replica = Replica { reference: saved, ..replica.restarted() };
                assert_eq!(replica.checkpoint, Some(checkpoint(index)));
                replica.check();
            }
        }
        assert_eq!(replica.store.health().found, 0);
    }
}

#[test]
fn replicas_write_the_same_files_whenever_their_jobs_run_and_their_checkpoints_fall() {
    let [first, second] = [0, 1].map(|luck| {
        let mut replica = Replica::new(7, luck);
        for index in 1..=30 {
            replica.apply(100);
            if replica.luck.random() {
                replica.save(index).unwrap();
                replica = replica.restarted();
            }
        }
        replica.fill(1);
        replica.contents()
    });
    assert_eq!(Vec::from_iter(first.keys()), Vec::from_iter(second.keys()));
    assert!(first == second);
}

#[test]
fn every_cut_and_page_of_a_long_history_is_found() {
    let (mut replica, object) = (Replica::new(0, 0), object(1));
    for tick in 1..=1100 {
        put(&mut replica.store, &object, "x", tick);
        if tick % 17 == 0 {
            seal(&mut replica.store).unwrap();
        }
        if tick % 150 == 0 {
            close_index(&mut replica.store).unwrap();
            replica.settle().unwrap();
        }
    }
    assert_eq!(replica.wait(|store| store.entry_at(&object, id_at(0))).unwrap(), None);
    for tick in 1..=1100 {
        let entry = replica.wait(|store| store.entry_at(&object, id_at(tick))).unwrap().unwrap();
        assert_eq!((entry.seq, entry.history_id), (Seq(tick), id_at(tick)));
        assert_eq!(
            replica.wait(|store| store.entries(&object, Seq(tick - 1), 1)).unwrap(),
            [entry]
        );
    }
    assert_eq!(replica.store.entries(&object, Seq(u64::MAX), usize::MAX).unwrap(), []);
}

#[test]
fn a_page_of_a_history_that_grows_while_it_is_read_is_answered_and_is_never_stale() {
    let (mut replica, object) = (Replica::new(0, 0), object(1));
    (1..=20).for_each(|tick| put(&mut replica.store, &object, "x", tick));
    seal(&mut replica.store).unwrap();
    replica.settle().unwrap();
    assert!(matches!(replica.store.entries(&object, Seq(0), 64), Err(StoreError::Pending)));
    replica.storage.run_jobs();
    for tick in 21..=22 {
        put(&mut replica.store, &object, "x", tick);
        assert_eq!(replica.store.entries(&object, Seq(0), 64).unwrap().len() as u64, tick);
    }
}

#[test]
fn expired_receipts_leave_the_disk() {
    let mut replica = Replica::new(0, 0);
    for index in 1..=50 {
        add_record(&mut replica.store, index, index * 6000).unwrap();
        seal(&mut replica.store).unwrap();
        replica.settle().unwrap();
        replica.store.expire_receipts(id_at(index * 6000).time - RETENTION);
        replica.save(index).unwrap();
    }
    replica.settle().unwrap();
    assert_eq!(replica.files_named("receipts").len(), 2);
}

#[test]
fn a_receipt_expires_when_the_store_is_told_so_and_not_because_a_later_one_is_far_newer() {
    let [mut leader, mut follower] = [0, 1].map(|luck| Replica::new(0, luck));
    for (number, tick) in [(1, 0), (2, 20_000)] {
        add_record(&mut leader.store, number, tick).unwrap();
        seal(&mut leader.store).unwrap();
    }
    leader.fill(0);
    follower.catch_up(&mut leader).unwrap();
    for (time, expected) in [(0, [true, true]), (1, [false, true])] {
        follower.store.expire_receipts(Time(time));
        assert_eq!([1, 2].map(|it| follower.store.has_receipt(key(it)).unwrap()), expected);
    }
}

#[test]
fn a_leader_offers_each_command_once_and_a_repeated_one_does_nothing() {
    let options = Options { close_index_every: Duration::from_secs(60), ..tiny() };
    let Replica { store, storage, .. } = &mut Replica::with(options, 0, 0);
    let at = |seconds| Moment::default() + Duration::from_secs(seconds);
    put(store, &object(1), "x", 1);
    assert_eq!(store.upkeep_due(at(1000)), None, "without an archive, age seals nothing");
    (2..60).for_each(|tick| put(store, &object(1), "x", tick));
    let seal = store.upkeep_due(at(1000)).unwrap();
    assert_eq!(store.upkeep_due(at(1000)), None);
    assert_eq!(store.upkeep_due(at(1001)).as_ref(), Some(&seal), "it may have been lost");
    store.upkeep(&seal).unwrap();
    put(store, &object(1), "x", 60);
    store.upkeep(&seal).unwrap();
    storage.run_jobs();
    store.poll_repairs().unwrap();
    assert_eq!((store.open_segment(), store.upkeep_due(at(1002))), (1, None));
    assert_eq!(store.upkeep_due(at(1046)), None);
    assert_eq!(store.upkeep_due(at(1078)), Some(Upkeep::CloseIndex { segments: 1 }));
}

#[test]
fn stores_that_began_together_close_their_indexes_at_different_times() {
    let closes_after = |number| {
        let options = Options { close_index_every: Duration::from_secs(100), ..tiny() };
        let mut replica = Replica::with(options, 0, 0);
        put(&mut replica.store, &object(number), "x", 1);
        seal(&mut replica.store).unwrap();
        replica.settle().unwrap();
        let at = |seconds| Moment::default() + Duration::from_secs(seconds);
        (0..200).find(|&seconds| replica.store.upkeep_due(at(seconds)).is_some()).unwrap()
    };
    let seconds = BTreeSet::from_iter((0..20).map(closes_after));
    assert!(seconds.len() > 10 && seconds.iter().all(|it| (75..=126).contains(it)), "{seconds:?}");
}

#[test]
fn a_replica_whose_history_differs_finds_that_out_at_a_later_seal() {
    let mut group = [0, 1, 2].map(|luck| Replica::new(0, luck));
    for tick in 1..200 {
        for (seat, replica) in group.iter_mut().enumerate() {
            put(
                &mut replica.store,
                &object(1),
                if (seat, tick) == (2, 5) { "y" } else { "x" },
                tick,
            );
            replica.settle().unwrap();
        }
        if let Some(command) = group[0].store.upkeep_due(Moment::default()) {
            group.iter_mut().for_each(|replica| replica.store.upkeep(&command).unwrap());
        }
    }
    assert_eq!(group.map(|replica| replica.store.health().diverged_at), [None, None, Some(0)]);
}

#[test]
fn the_receipt_of_a_send_with_no_date_outlives_the_retention_a_restart_and_a_move() {
    let (mut replica, [dated, undated]) = (Replica::new(0, 0), [16, 23]);
    // Key 2 is used again with no date, while the run with its expired receipt is still there.
    for (number, tick) in [(0, undated), (1, dated), (2, dated), (2, 20_000 + undated)] {
        replica.store.expire_receipts(id_at(tick).time - RETENTION);
        add_record(&mut replica.store, number, tick).unwrap();
        seal(&mut replica.store).unwrap();
    }
    let assert_kept = |replica: &mut Replica| {
        replica.store.expire_receipts(id_at(1 << 40).time);
        let mut id =
            |number| replica.wait(|store| store.receipt(key(number))).unwrap().map(|it| it.0);
        assert_eq!(
            [0, 1, 2].map(&mut id),
            [Some(id_at(undated)), None, Some(id_at(20_000 + undated))]
        );
        let is_used =
            |number| replica.wait(|store| store.has_ever_had_receipt(key(number))).unwrap();
        assert_eq!([0, 1, 2, 3].map(is_used), [true, true, true, false]);
    };
    assert_kept(&mut replica);
    replica.settle().unwrap();
    assert_kept(&mut replica);
    replica.fill(0);
    assert!(replica.files_named("receipts").is_empty());
    let mut newcomer = Replica::new(0, 1);
    newcomer.catch_up(&mut replica).unwrap();
    [replica.restarted(), newcomer].iter_mut().for_each(assert_kept);
}

/// A restore can bring back receipts that had expired, and whose keys were then used again.
#[test]
fn the_last_use_of_a_key_answers_though_an_earlier_one_is_kept() {
    let mut replica = Replica::new(0, 0);
    let uses = [(0, 16), (1, 17), (0, 32), (1, 39)];
    for (number, tick) in uses {
        add_record(&mut replica.store, number, tick).unwrap();
        seal(&mut replica.store).unwrap();
    }
    replica.settle().unwrap();
    replica.save(1).unwrap();
    for &(number, tick) in &uses[2..] {
        let found = replica.wait(|store| store.receipt(key(number))).unwrap();
        assert_eq!(found.unwrap().0, id_at(tick));
    }
}
