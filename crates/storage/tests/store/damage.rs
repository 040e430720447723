//! One store, with no peer to turn to: whatever is done to its files, no answer is wrong.

use std::path::Path;

use hopwire_disk::Disk;
use hopwire_model::encoding::FORMAT;
use hopwire_model::*;
use hopwire_storage::{Options, Owner};

use crate::reference::*;
use crate::replica::*;

/// Spoils each file in each way that `injuries` gives (`None` deletes it).
fn assert_damage_or_right_answers(injuries: impl Fn(&[u8]) -> Vec<Option<Vec<u8>>>) {
    let mut sound = Replica::filled(3, 0, 150);
    close_index(&mut sound.store).unwrap();
    sound.fill(100);
    assert!(
        ["segment", "index", "heads", "receipts", "tombstones"]
            .iter()
            .all(|it| !sound.files_named(it).is_empty())
    );
    let (fs, contents) = (sound.disk.file_system(), sound.contents());
    for path in sound.files() {
        for (luck, injured) in (0..).zip(injuries(&fs.read(&path).unwrap())) {
            let disk = sound.disk.snapshot();
            match injured {
                Some(injured) => disk.corrupt(&path, |bytes| *bytes = injured),
                None => disk.file_system().remove(&path).unwrap(),
            }
            let mut replica = Replica::open(disk, tiny(), sound.reference.clone(), luck).unwrap();
            is_damage(replica.try_check());
            // It stops short of damage, and so passes none on.
            let mut peer = Replica::new(3, luck);
            if peer.receive(&mut replica, usize::MAX).unwrap().1 {
                peer.store.finish_import().unwrap();
                (0..2).for_each(|_| peer.settle().unwrap());
                assert!(peer.contents() == contents);
            }
            peer.storage.run_jobs();
            for staged in peer.files_named("incoming-") {
                let name = staged.file_stem().unwrap().to_str().unwrap().replace("incoming-", "");
                let sent = peer.disk.file_system().read(&staged).unwrap();
                assert!(contents[&Path::new(DIR).join(name)].starts_with(&sent), "{staged:?}");
            }
            (0..2).for_each(|_| replica.settle().unwrap());
            assert!(replica.store.health().found > 0, "harm to {path:?} was not noticed");
        }
    }
}

#[test]
fn spoiled_bytes_in_any_file_give_damage_or_right_answers() {
    assert_damage_or_right_answers(|bytes| {
        let spoiled = |offset: usize| {
            let mut bytes = bytes.to_vec();
            bytes[offset] ^= [1 << (offset % 8), 0x5a][offset % 2];
            Some(bytes)
        };
        (0..bytes.len()).step_by((bytes.len() / 40) | 1).map(spoiled).collect()
    });
}

#[test]
fn a_shortened_or_missing_file_gives_damage_or_right_answers() {
    assert_damage_or_right_answers(|bytes| {
        let shortened = [0, 1, bytes.len() / 2, bytes.len() - 1].map(|n| Some(bytes[..n].to_vec()));
        shortened.into_iter().chain([None]).collect()
    });
}

#[test]
fn one_flipped_bit_in_every_file_is_corrected_without_a_peer() {
    for seed in 0..10 {
        let replica = Replica::filled(seed, seed, 600);
        let contents = replica.contents();
        let mut replica = replica.restarted_after(|disk| {
            disk.files(DIR).iter().for_each(|path| _ = disk.flip_bit(path, seed));
        });
        (0..2).for_each(|_| replica.settle().unwrap());
        assert!(replica.contents() == contents);
        replica.check();
    }
}

#[test]
fn a_merge_has_damage_repaired_and_does_not_launder_it() {
    let mut replica = Replica::new(0, 0);
    let add_segment = |replica: &mut Replica, number: u32| {
        put(&mut replica.store, &object(number), "x", number.into());
        seal(&mut replica.store).unwrap();
        replica.storage.run_jobs();
    };
    (0..3).for_each(|number| add_segment(&mut replica, number));
    let run = replica.files_named("heads-0-1").remove(0);
    replica.disk.corrupt(&run, |bytes| bytes[20..30].fill(7));
    add_segment(&mut replica, 3);
    assert_eq!(replica.store.health().repaired, 1);
    replica.save(1).unwrap();
    let mut replica = replica.restarted();
    assert_eq!(replica.files_named("heads").len(), 1);
    assert_eq!(replica.store.head(&object(0)).unwrap().unwrap().history_id, id_at(0));
}

#[test]
fn two_manifests_that_are_each_beyond_correction_make_a_sound_one() {
    let mut replica = Replica::filled(0, 0, 300).restarted_after(|disk| {
        for (name, start) in [("manifest", 20), ("manifest.copy", 100)] {
            disk.corrupt(&Path::new(DIR).join(name), |it| {
                it[start..][..40].iter_mut().for_each(|it| *it ^= 8)
            });
        }
    });
    assert_eq!(replica.store.health().found, 1);
    replica.check();
    assert_eq!(replica.restarted().store.health().found, 0);
}

#[test]
fn a_store_that_has_lost_both_manifests_is_set_aside_and_starts_empty() {
    let replica = Replica::filled(0, 0, 300);
    let (mut files, manifests) = (0, replica.files_named("manifest"));
    let replica = replica.restarted_after(|disk| {
        // The crash may have undone a deletion.
        files = disk.files(DIR).len();
        manifests.iter().for_each(|it| disk.corrupt(it, Vec::clear));
    });
    assert_eq!((&replica.checkpoint, replica.store.health().found), (&None, 1));
    assert_eq!(replica.disk.files(format!("{DIR}.lost")).len(), files);
}

#[test]
fn another_versions_data_is_refused_and_left_as_it_is() {
    let Replica { disk, .. } = Replica::filled(0, 0, 100);
    for name in ["manifest", "manifest.copy"] {
        disk.corrupt(&Path::new(DIR).join(name), |bytes| {
            let body = 8..bytes.len() - 8;
            bytes[8] = FORMAT as u8 + 1;
            let crc = crc32fast::hash(&bytes[body]);
            bytes[4..8].copy_from_slice(&crc.to_le_bytes());
        });
    }
    let image = |disk: &Disk| {
        Vec::from_iter(disk.files("/").iter().map(|it| disk.file_system().read(it).unwrap()))
    };
    let before = image(&disk);
    let opened = Replica::open(disk.clone(), tiny(), Reference::new(0), 0);
    assert!(matches!(opened, Err(StoreError::OtherVersion(_))));
    assert!(image(&disk) == before);
}

#[test]
fn files_that_are_deleted_or_replaced_under_a_running_replica_are_there_at_its_next_start() {
    let spoilers: [fn(&Disk); 3] = [
        |disk| disk.files(DIR).iter().for_each(|path| disk.file_system().remove(path).unwrap()),
        |disk| disk.file_system().remove(Path::new(DIR)).unwrap(),
        |disk| {
            let (fs, other) = (disk.file_system(), Path::new(DIR).join("other"));
            for path in disk.files(DIR) {
                fs.create(&other).unwrap().write_at(b"other", 0).unwrap();
                fs.rename(&other, &path).unwrap();
            }
        },
    ];
    for (seed, spoil) in (0..).zip(spoilers) {
        let mut replica = Replica::filled(seed, seed, 200);
        let contents = replica.contents();
        spoil(&replica.disk);
        (0..2).for_each(|_| replica.settle().unwrap());
        let mut replica = replica.restarted();
        assert!(replica.contents() == contents);
        replica.check();
    }
}

#[test]
fn no_checkpoint_counts_on_a_file_that_has_lost_its_name() {
    let mut replica = Replica::filled(0, 0, 100);
    replica.disk.file_system().remove(Path::new(DIR)).unwrap();
    replica.apply_and_save(100, 2);
    replica.restarted().check();
}

#[test]
fn an_export_finds_damage_that_nothing_else_has_and_stops_there() {
    let mut sender = Replica::filled(0, 0, 300);
    sender.disk.corrupt(&sender.files_named("segment-0.")[0], |bytes| bytes[10..20].fill(1));
    assert!(!Replica::new(0, 1).receive(&mut sender, usize::MAX).unwrap().1);
    assert_eq!(sender.store.health().found, 1);
}

/// On a real node, jobs end between any two calls.
#[test]
fn a_repair_is_not_seen_to_end_before_the_store_reads_the_sound_file() {
    let mut replica = Replica::new(0, 0);
    put(&mut replica.store, &object(0), "x", 1);
    seal(&mut replica.store).unwrap();
    replica.fill(0);
    let run = replica.files_named("heads-0-1").remove(0);
    let mut replica = replica.restarted_after(|disk| disk.corrupt(&run, Vec::clear));
    loop {
        replica.store.poll_repairs().unwrap();
        replica.storage.run_jobs();
        if replica.store.health().repairs.is_empty() {
            break;
        }
    }
    assert!(replica.store.version(&object(0)).unwrap().state.is_some());
}

#[test]
fn another_nodes_or_another_groups_store_is_refused_and_left_as_it_is() {
    let of = |node: &str| Options { owner: Some(Owner::named(node.as_bytes())), ..tiny() };
    let mut replica = Replica::with(of("a"), 0, 0);
    replica.fill(100);
    let Replica { disk, reference, .. } = replica;
    let open = |dir, options| Replica::open_in(dir, disk.clone(), options, reference.clone(), 0);
    // A tool opens anybody's, and leaves it theirs.
    open(DIR, tiny()).unwrap().save(2).unwrap();
    open(DIR, of("a")).unwrap().check();

    let (files, other) = (disk.files("/"), "/data/controller-2");
    assert!(matches!(open(DIR, of("b")), Err(StoreError::OtherOwner(_))));
    assert_eq!(disk.files("/"), files);
    disk.file_system().rename(Path::new(DIR), Path::new(other)).unwrap();
    assert!(matches!(open(other, of("a")), Err(StoreError::OtherOwner(_))));
}

#[test]
fn a_blend_that_passes_the_checksum_is_never_taken_where_no_right_one_can_be_made() {
    let replica = Replica::filled(0, 0, 300).restarted_after(|disk| {
        // Both have the same false byte, and a CRC that suits it. Each is also spoiled elsewhere.
        for (name, start) in [("manifest", 20), ("manifest.copy", 100)] {
            disk.corrupt(&Path::new(DIR).join(name), |bytes| {
                let body = 8..bytes.len() - 8;
                bytes[200] ^= 3;
                let crc = crc32fast::hash(&bytes[body]);
                bytes[4..8].copy_from_slice(&crc.to_le_bytes());
                bytes[start..][..40].iter_mut().for_each(|it| *it ^= 8);
            });
        }
    });
    assert_eq!(replica.checkpoint, None);
}
