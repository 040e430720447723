//! Three stores with the same history, all damaged at once, and only each other to turn to.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::num::NonZeroU64;
use std::ops::Range;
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

fn frames_in(history: &[u8]) -> Vec<Range<usize>> {
    let at = |start: usize| {
        let length = u32::from_le_bytes(*history.get(start..)?.first_chunk()?);
        Some(start..start + 8 + length as usize)
    };
    std::iter::successors(at(0), |last| at(last.end)).collect()
}

fn with_history(replica: Replica, spoil: impl FnOnce(&mut Vec<u8>)) -> Replica {
    let mut history = replica.history();
    spoil(&mut history);
    replica.restarted_after(|dir| fs::write(dir.join("data/archive/history"), history).unwrap())
}

fn report(replica: &mut Replica, offset: usize) -> Part {
    let part = Part::History(offset as u64);
    replica.disk.store.repair(Damage { part, what: "a read met it".into() }).unwrap();
    part
}

#[test]
fn two_copies_with_neighbouring_sectors_zeroed_make_a_sound_history() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let [own, peer] = [(); 2].map(|()| Replica::filled(0, rng));
    let history = own.history();
    let zeroed = |first: usize| {
        move |it: &mut Vec<u8>| it.chunks_mut(512).skip(first).step_by(16).for_each(|it| it.fill(0))
    };
    let mut group = [with_history(own, zeroed(0)), with_history(peer, zeroed(1))];
    exchange_copies(&mut group, is_repaired_after(1));
    assert_sound(group, &history, rng);
}

#[test]
fn a_blend_that_passes_the_checksum_is_not_taken_for_an_entry_whose_hash_it_fails() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let [own, peer] = [(); 2].map(|()| Replica::filled(0, rng));
    let history = own.history();
    // In each entry's hash, a bit on one disk, and on the other what undoes it for a CRC.
    let entries = frames_in(&history).into_iter().filter(|frame| history[frame.start + 8] == 0);
    let places: Vec<_> = entries.map(|frame| frame.end - 8).collect();
    let own = with_history(own, |it| places.iter().for_each(|&at| it[at] ^= 0x80));
    let peer = with_history(peer, |it| {
        for (at, by) in places.iter().flat_map(|at| (at + 1..).zip(0xEDB8_8320u32.to_le_bytes())) {
            it[at] ^= by;
        }
    });
    let mut group = [own, peer];
    exchange_copies(&mut group, is_repaired_after(1));
    assert_sound(group, &history, rng);
}

#[test]
fn damage_behind_a_lost_frame_is_repaired_and_waited_for_no_longer_even_with_a_peer_down() {
    for replicas in [2, 3] {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let group: Vec<_> = (0..replicas).map(|_| Replica::filled(0, rng)).collect();
        let mut history = group[0].history();
        let frames = frames_in(&history);
        history[frames[0].clone()].fill(0);
        let lose = |it| with_history(it, |it| it.clone_from(&history));
        let mut group: Vec<_> = group.into_iter().map(lose).collect();
        let victim = with_history(group.remove(0), |it| it[frames[1].start..frames[3].end].fill(0));
        group.push(victim);
        let awaited = report(&mut group[replicas - 1], frames[2].start);
        exchange_copies(&mut group, |group| {
            let health = group[replicas - 1].disk.store.health();
            !health.is_damaged(awaited) && health.is_damaged(Part::History(0))
        });
        assert!(group[replicas - 1].history() == history);
    }
}

#[test]
fn any_amount_of_lost_history_is_counted_and_keeps_no_other_from_being_repaired() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let group = [(); 3].map(|()| Replica::filled(0, rng));
    let mut history = group[0].history();
    let frames = frames_in(&history);
    let (lost, last) = (&frames[..400], &frames[frames.len() - 1]);
    assert!(lost[399].end > 17 * tiny().block_bytes);
    history[..lost[399].end].fill(0);
    let mut group = group.map(|replica| with_history(replica, |it| it.clone_from(&history)));
    for frame in lost {
        report(&mut group[0], frame.start);
    }
    flip(&group[0].dir.path().join("data/archive/history"), last.end as u64 - 1, 0).unwrap();
    exchange_copies(&mut group, |group| {
        let health = group[0].disk.store.health();
        group[0].history() == history
            && health.found - health.repaired == 400
            && health.repairs.iter().all(|repair| repair.is_stuck)
    });

    // A backup comes back, on another replica.
    let sound = Replica::filled(0, rng).history();
    let file = File::options().write(true).open(group[1].dir.path().join("data/archive/history"));
    file.unwrap().write_all_at(&sound, 0).unwrap();
    exchange_copies(&mut group, is_repaired_after(1));
    assert_sound(group, &sound, rng);
}

#[test]
fn whatever_else_is_lost_each_frame_that_one_replica_has_comes_back_to_all() {
    for seed in 0..20 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let group = [(); 3].map(|()| Replica::filled(seed, rng));
        let sound = group[0].history();
        let mut group = group.map(|replica| {
            with_history(replica, |history| {
                for _ in 0..30 {
                    let (start, length) =
                        (rng.random_range(0..sound.len()), rng.random_range(1..4000));
                    let is_zeroed = rng.random();
                    let spoil = |byte: &mut u8| *byte = if is_zeroed { 0 } else { rng.random() };
                    history[start..].iter_mut().take(length).for_each(spoil);
                }
            })
        });
        let histories = group.each_ref().map(Replica::history);
        let has =
            |history: &[u8], frame: &Range<usize>| history[frame.clone()] == sound[frame.clone()];
        let mut kept = frames_in(&sound);
        kept.retain(|frame| histories.iter().any(|history| has(history, frame)));
        exchange_copies(&mut group, |group| {
            group.iter().all(|replica| {
                let (history, health) = (replica.history(), replica.disk.store.health());
                kept.iter().all(|frame| has(&history, frame))
                    && health.scrubs > 0
                    && health.repairs.iter().all(|repair| repair.is_stuck)
                    && health.repairs.is_empty() == (history == sound)
            })
        });
    }
}

#[test]
fn a_lost_frame_among_lost_summaries_keeps_no_later_frame_from_being_repaired() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let group = [(); 3].map(|()| Replica::filled(0, rng));
    let mut history = group[0].history();
    history[5000] ^= 1;
    let [own, one, other] = group.map(|it| with_history(it, |it| it.clone_from(&history)));
    let own = with_history(own, |it| it[20_000..30_000].fill(0));
    let own = own.restarted_after(|dir| fs::write(dir.join("data/archive/blocks"), "").unwrap());
    exchange_copies(&mut [own, one, other], |group| group[0].history() == history);
}

#[test]
fn a_start_goes_on_with_the_scrub_where_the_last_life_left_it() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let Replica { disk, dir, .. } = Replica::filled(0, rng);
    drop(disk);
    let path = dir.path().join("data/archive/history");
    let length = fs::metadata(&path).unwrap().len();
    [0, length / 2, length - 1].into_iter().for_each(|offset| flip(&path, offset, 0).unwrap());
    // Each life ends at its first finding, after which a scrubber this slow rests for five seconds.
    let options = Options { scrub_bytes_per_second: NonZeroU64::new(100_000), ..tiny() };
    let mut found = BTreeSet::new();
    for _ in 0..12 {
        let (mut disk, began) = (hopwire_store::open(dir.path(), options.clone()), Instant::now());
        let store = &mut disk.as_mut().unwrap().store;
        while store.health().found == 0 {
            assert!(began.elapsed() < Duration::from_secs(90));
            std::thread::sleep(Duration::from_millis(1));
            store.poll_repairs().unwrap();
        }
        found.extend(store.health().repairs.iter().map(|repair| repair.damage.part));
        if found.len() == 3 {
            return;
        }
    }
    panic!("twelve lives found only {found:?}");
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
        assert!(alone[0].history().starts_with(&history));
        let history = alone[0].history();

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
    let spoilers: [fn(&Path); 4] = [
        |data| files_under(data).iter().for_each(|path| drop(fs::remove_file(path))),
        |data| ["archive", "log"].iter().for_each(|it| fs::remove_dir_all(data.join(it)).unwrap()),
        |data| {
            fs::write(data.join("other"), "other").unwrap();
            fs::rename(data.join("other"), data.join("archive/history")).unwrap();
        },
        |data| fs::rename(data, data.with_extension("gone")).unwrap(),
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
