//! Three stores with the same history, all damaged at once, and only each other to turn to.

use std::fs::{self, File};
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use hopwire_model::{Damage, LogEntry, LogPosition, LogWrite, Part, Repairs, SavedLog};
use hopwire_store::{Opened, Options};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::files::{files_under, scratch, tiny};
use crate::reference::{Reference, save};

struct Replica {
    disk: Opened,
    log: SavedLog,
    reference: Reference,
    dir: TempDir,
}

fn open(dir: &Path) -> Opened {
    hopwire_store::open(dir, Options { scrub_bytes_per_second: Some(NonZeroU64::MAX), ..tiny() })
        .unwrap()
}

impl Replica {
    /// Those of one seed have the same history, but each ends its blocks and runs in its own places.
    fn filled(seed: u64, rng: &mut impl Rng) -> Self {
        let (dir, changes) = (scratch(), &mut ChaCha8Rng::seed_from_u64(seed));
        let (mut disk, mut reference) = (open(dir.path()), Reference::default());
        let mut log = SavedLog::default();
        for index in 1..=60 {
            reference.change(&mut disk.store, changes, 10);
            let entry = LogEntry { position: LogPosition { term: 1, index }, data: "entry".into() };
            let write = LogWrite { entries: vec![entry], ..LogWrite::default() };
            log.apply(&write);
            disk.log.write(&[write]).unwrap();
            if index == 60 || rng.random_ratio(1, 6) {
                save(&mut disk.store, index).unwrap();
            }
        }
        Self { disk, log, reference, dir }
    }

    fn restarted_after(self, spoil: impl FnOnce(&Path)) -> Self {
        drop(self.disk);
        spoil(self.dir.path());
        Self { disk: open(self.dir.path()), ..self }
    }

    fn history(&self) -> Vec<u8> {
        fs::read(self.dir.path().join("data/archive/history")).unwrap()
    }
}

/// Plays the part of the replicas and their links, until `is_done`.
fn exchange_copies(group: &mut [Replica], is_done: impl Fn(&[Replica]) -> bool) {
    let began = Instant::now();
    while !is_done(group) {
        for me in 0..group.len() {
            group[me].disk.store.poll_repairs().unwrap();
            for repair in group[me].disk.store.health().repairs {
                if let Part::Log(_) = repair.damage.part {
                    let entries = group[me].log.entries.clone();
                    let write = LogWrite { clear: true, entries, ..LogWrite::default() };
                    group[me].disk.log.write(&[write]).unwrap();
                }
                for (peer, range) in
                    (0..group.len()).filter(|&p| p != me).zip(repair.wanted.iter().cycle())
                {
                    let bytes = group[peer].disk.store.copy(range.clone());
                    group[me].disk.store.take_copy(peer as u8, range.clone(), bytes).unwrap();
                }
            }
        }
        let health: Vec<_> = group.iter().map(|replica| replica.disk.store.health()).collect();
        assert!(began.elapsed() < Duration::from_secs(90), "{health:#?}");
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn is_repaired_after(scrubs: u64) -> impl Fn(&[Replica]) -> bool {
    move |group| {
        let mut health = group.iter().map(|replica| replica.disk.store.health());
        health.all(|health| health.scrubs >= scrubs && health.repairs.is_empty())
    }
}

/// Every answer is right, and a scrub from a fresh start finds nothing.
fn assert_sound(group: impl IntoIterator<Item = Replica>, history: &[u8], rng: &mut impl Rng) {
    for mut replica in group {
        replica.reference.check(&mut replica.disk.store, rng).unwrap();
        assert!(replica.history() == history);
        let mut alone = [replica.restarted_after(|_| {})];
        exchange_copies(&mut alone, is_repaired_after(1));
        let [mut replica] = alone;
        assert_eq!((replica.disk.store.health().found, &replica.disk.saved_log), (0, &replica.log));
        replica.reference.check(&mut replica.disk.store, rng).unwrap();
    }
}

fn flip(path: &Path, offset: u64, bit: u8) -> std::io::Result<()> {
    let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ (1 << bit)], offset)
}

fn flip_a_bit_in_every_file(dir: &Path, rng: &mut impl Rng) {
    for path in files_under(dir) {
        // A store that is running may have deleted it since.
        let bytes = fs::read(&path).unwrap_or_default();
        if let Some(last) = bytes.iter().rposition(|&byte| byte != 0) {
            let _ = flip(&path, rng.random_range(0..=last as u64), rng.random_range(0..8));
        }
    }
}

#[test]
fn a_flipped_bit_in_every_file_of_every_stopped_replica_costs_nothing() {
    for seed in 0..30 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        // In odd seeds the third replica has nothing to give.
        let group: Vec<_> = (0..3 - seed % 2).map(|_| Replica::filled(seed, rng)).collect();
        let history = group[0].history();
        let spoil = |it: Replica| it.restarted_after(|dir| flip_a_bit_in_every_file(dir, rng));
        let mut group: Vec<_> = group.into_iter().map(spoil).collect();
        assert!(group.iter().all(|replica| replica.disk.saved_log == replica.log), "seed {seed}");
        exchange_copies(&mut group, is_repaired_after(1));
        assert_sound(group, &history, rng);
    }
}

#[test]
fn the_scrubber_repairs_running_replicas_and_no_answer_is_wrong_meanwhile() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let mut groups: Vec<_> =
        (0..6).map(|seed| [(); 3].map(|()| Replica::filled(seed, rng))).collect();
    let histories: Vec<_> = groups.iter().map(|group| group[0].history()).collect();
    for replica in groups.iter_mut().flatten() {
        flip_a_bit_in_every_file(replica.dir.path(), rng);
        let read = replica.reference.check(&mut replica.disk.store, rng);
        replica.disk.store.unless_damaged(read).unwrap();
        replica.disk.store.poll_repairs().unwrap();
    }
    let scrubs = groups.iter().flatten().map(|it| it.disk.store.health().scrubs).max().unwrap();
    for (mut group, history) in groups.into_iter().zip(histories) {
        exchange_copies(&mut group, is_repaired_after(scrubs + 2));
        assert_sound(group, &history, rng);
    }
}

#[test]
fn files_of_the_archive_that_are_zeroed_shortened_or_deleted_are_made_again() {
    for seed in 0..30 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let [victim, peer] = [(); 2].map(|()| Replica::filled(seed, rng));
        let victim = victim.restarted_after(|dir| {
            let manifest = ["data/manifest", "data/manifest.copy"].choose(rng).unwrap();
            for path in
                files_under(&dir.join("data/archive")).into_iter().chain([dir.join(manifest)])
            {
                let mut bytes = fs::read(&path).unwrap();
                let place = rng.random_range(0..=bytes.len());
                match rng.random_range(0..4) {
                    0 => bytes.iter_mut().skip(place).take(4096).for_each(|byte| *byte = 0),
                    1 => bytes.truncate(place),
                    2 => bytes.clear(),
                    _ => {}
                }
                if bytes.is_empty() { fs::remove_file(path) } else { fs::write(path, bytes) }
                    .unwrap();
            }
        });
        let (history, mut group) = (peer.history(), [victim, peer]);
        exchange_copies(&mut group, is_repaired_after(1));
        assert_sound(group, &history, rng);
    }
}

#[test]
fn damage_that_every_replica_shares_is_reported_and_costs_only_its_frame() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let group = [(); 3].map(|()| Replica::filled(0, rng));
    let mut history = group[0].history();
    let mut group = group.map(|replica| {
        replica.restarted_after(|dir| {
            let path = dir.join("data/archive/history");
            flip(&path, 5000, 0).and(flip(&path, rng.random_range(20_000..30_000), 0)).unwrap();
        })
    });
    exchange_copies(&mut group, |group| {
        let mut health = group.iter().map(|replica| replica.disk.store.health());
        health.all(|it| it.scrubs > 0 && matches!(&it.repairs[..], [only] if only.is_stuck))
    });
    history[5000] ^= 1;
    assert!(group.iter().all(|replica| replica.history() == history));
}

#[test]
fn summaries_that_are_made_again_still_end_where_the_checkpoint_does() {
    for seed in 0..10 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut alone = [Replica::filled(seed, rng)];
        let Replica { disk, reference, dir, .. } = &mut alone[0];
        let history = fs::read(dir.path().join("data/archive/history")).unwrap();
        reference.clone().change(&mut disk.store, rng, 200);
        // The saver takes its jobs in order, so the unsaved blocks are written before this is done.
        let repair = |part| Damage { part, what: "made up".into() };
        disk.store.repair(repair(Part::Checkpoint)).unwrap();
        exchange_copies(&mut alone, is_repaired_after(0));

        fs::write(alone[0].dir.path().join("data/archive/blocks"), "").unwrap();
        alone[0].disk.store.repair(repair(Part::Summary(0))).unwrap();
        exchange_copies(&mut alone, is_repaired_after(0));
        assert_sound(alone.map(|replica| replica.restarted_after(|_| {})), &history, rng);
    }
}

#[test]
fn two_manifests_that_are_each_beyond_correction_make_a_sound_one() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let replica = Replica::filled(0, rng).restarted_after(|dir| {
        for (name, start) in [("data/manifest", 20), ("data/manifest.copy", 100)] {
            (start..start + 40).for_each(|offset| flip(&dir.join(name), offset, 3).unwrap());
        }
    });
    assert_eq!(replica.disk.store.health().found, 1);
    let history = replica.history();
    assert_sound([replica], &history, rng);
}

#[test]
fn files_that_are_deleted_or_replaced_under_a_running_replica_are_there_at_its_next_start() {
    let spoilers: [fn(&Path); 3] = [
        |data| files_under(data).iter().for_each(|path| drop(fs::remove_file(path))),
        |data| ["archive", "log"].iter().for_each(|it| fs::remove_dir_all(data.join(it)).unwrap()),
        |data| {
            fs::write(data.join("other"), "other").unwrap();
            fs::rename(data.join("other"), data.join("archive/history")).unwrap();
        },
    ];
    for (seed, spoil) in (0..).zip(spoilers) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut alone = [Replica::filled(seed, rng)];
        // This leaves the old segments as spares.
        let entries = alone[0].log.entries.clone();
        alone[0]
            .disk
            .log
            .write(&[LogWrite { clear: true, entries, ..LogWrite::default() }])
            .unwrap();
        exchange_copies(&mut alone, is_repaired_after(1));
        let (history, scrubs) = (alone[0].history(), alone[0].disk.store.health().scrubs);
        spoil(&alone[0].dir.path().join("data"));
        exchange_copies(&mut alone, is_repaired_after(scrubs + 2));
        assert_sound(alone, &history, rng);
    }
}

#[test]
fn no_checkpoint_counts_on_a_history_that_has_lost_its_name() {
    let (dir, rng) = (scratch(), &mut ChaCha8Rng::seed_from_u64(0));
    let (mut store, mut reference) = (crate::files::open(dir.path()).store, Reference::default());
    fs::remove_file(dir.path().join("data/archive/history")).unwrap();
    reference.change(&mut store, rng, 100);
    save(&mut store, 1).unwrap();
    drop(store);
    reference.check(&mut crate::files::open(dir.path()).store, rng).unwrap();
}
