//! Three stores with the same history, all damaged at once, and only each other to turn to.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use hopwire_model::{
    Archive, Checkpoints, Chunk, Damage, Gathering, LogEntry, LogPosition, LogWrite, Part, Repair,
    Repairs, SavedLog, Shared,
};
use hopwire_store::{FileStore, Opened, Options, Owner};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::files::{files_under, scratch, tiny};
use crate::reference::{Reference, add_record, entry_after, id_at, key, object, save};

struct Replica {
    disk: Opened,
    log: SavedLog,
    reference: Reference,
    dir: TempDir,
    /// What consensus tells its peers of its history.
    shared: Shared,
}

fn open(dir: &Path) -> Opened {
    hopwire_store::open(dir, Options { scrub_bytes_per_second: Some(NonZeroU64::MAX), ..tiny() })
        .unwrap()
}

impl Replica {
    /// Those of one seed have the same history, but each ends its blocks and runs in its own places.
    fn filled(seed: u64, rng: &mut impl Rng) -> Self {
        Self::filled_up_to(60, seed, rng)
    }

    fn filled_up_to(last: u64, seed: u64, rng: &mut impl Rng) -> Self {
        let (dir, changes) = (scratch(), &mut ChaCha8Rng::seed_from_u64(seed));
        let (mut disk, mut reference) = (open(dir.path()), Reference::default());
        let mut log = SavedLog::default();
        for index in 1..=last {
            reference.change(&mut disk.store, changes, 10);
            let entry = LogEntry { position: LogPosition { term: 1, index }, data: "entry".into() };
            let write = LogWrite { entries: vec![entry], ..LogWrite::default() };
            log.apply(&write);
            disk.log.write(&[write]).unwrap();
            if index == last || rng.random_ratio(1, 6) {
                save(&mut disk.store, index).unwrap();
            }
        }
        Self { disk, log, reference, dir, shared: Shared::Everything }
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
            for question in group[me].disk.store.questions() {
                for peer in (0..group.len()).filter(|&peer| peer != me) {
                    let answer = group[peer].disk.store.answer(&question).unwrap();
                    answer.inspect(|answer| group[me].disk.store.take_answer(answer).unwrap());
                }
            }
            for repair in group[me].disk.store.health().repairs {
                if let Part::Log(_) = repair.damage.part {
                    let entries = group[me].log.entries.clone();
                    let write = LogWrite { clear: true, entries, ..LogWrite::default() };
                    group[me].disk.log.write(&[write]).unwrap();
                }
                for (peer, range) in
                    (0..group.len()).filter(|&p| p != me).zip(repair.wanted.iter().cycle())
                {
                    let (copy, shared) =
                        (group[peer].disk.store.copy(range.clone()), group[peer].shared);
                    group[me]
                        .disk
                        .store
                        .take_copy(peer as u8, range.clone(), copy, shared)
                        .unwrap();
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
    let places: Vec<_> = entries.map(|frame| frame.end - 16).collect();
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

#[test]
fn a_blend_that_passes_the_checksum_is_never_taken_where_no_right_one_can_be_made() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let group = [(); 3].map(|()| Replica::filled(0, rng));
    let history = group[0].history();
    let record = frames_in(&history).into_iter().find(|frame| history[frame.start + 8] == 1);
    let record = record.unwrap();
    // In its identifier. Each copy has a flip in the same byte, and a part of what undoes it.
    let at = record.start + 9;
    let spoil = |history: &mut Vec<u8>, parts: Range<usize>| {
        let by = [0x80].into_iter().chain(0xEDB8_8320u32.to_le_bytes());
        (at..).zip(by).take(parts.end).skip(parts.start).for_each(|(at, by)| history[at] ^= by);
    };
    let mut parts = [0..2, 1..5, 0..2].into_iter();
    let mut group = group.map(|it| with_history(it, |it| spoil(it, parts.next().unwrap())));
    let (before, part) = (group[0].history(), report(&mut group[0], record.start));
    exchange_copies(&mut group, |group| {
        let repairs = group[0].disk.store.health().repairs;
        repairs.iter().filter(|repair| repair.damage.part == part).all(|repair| repair.is_stuck)
    });
    assert!(group[0].history() == before);
}

/// A history of one entry with `data`, and twenty small ones. Also where `data` lies in it.
fn beginning_with(data: &[u8]) -> (Replica, usize) {
    let dir = scratch();
    let mut disk = open(dir.path());
    for number in 0..=20 {
        let (object, data) = (object(number), if number == 0 { data } else { b"a payment" });
        let entry = entry_after(None, &object, Some(data.to_vec().into()), 10 + u64::from(number));
        disk.store.append(&object, entry).unwrap();
    }
    save(&mut disk.store, 1).unwrap();
    let (log, reference) = Default::default();
    let replica = Replica { disk, log, reference, dir, shared: Shared::Everything };
    let at = replica.history().windows(16).position(|it| *it == data[..16]).unwrap();
    (replica, at)
}

/// Puts before `body` the header that makes a frame of it.
fn forge(history: &mut [u8], body: Range<usize>) {
    let (at, length) = (body.start - 8, body.len() as u32);
    let checksum = crc32fast::hash(&history[body]) ^ at as u32;
    history[at..][..8].copy_from_slice(&[length.to_le_bytes(), checksum.to_le_bytes()].concat());
}

#[test]
fn a_frame_that_a_program_forged_in_a_lost_entry_is_not_written_over_real_ones() {
    // The forger has foreseen just what a peer will lose: all up to the end of the fifth frame.
    let mut data = [b"a program's data".as_slice(), &[0; 200]].concat();
    let (trial, at) = beginning_with(&data);
    let (mut foreseen, frames) = (trial.history(), frames_in(&trial.history()));
    let lost = at + 100..frames[4].end - 1;
    foreseen[lost.clone()].fill(0);
    foreseen[at + 32] = 1;
    forge(&mut foreseen, at + 32..frames[4].end);
    data[..100].copy_from_slice(&foreseen[at..][..100]);

    let [own, peer, other] = [(); 3].map(|()| beginning_with(&data).0);
    let own = with_history(own, |it| it[lost.start..frames[0].end].fill(0));
    let [peer, other] = [peer, other].map(|it| with_history(it, |it| it[lost.clone()].fill(0)));
    let (history, mut group) = (own.history(), [own, peer, other]);
    exchange_copies(&mut group, |group| {
        group.iter().all(|it| it.disk.store.health().repairs.iter().any(|repair| repair.is_stuck))
    });
    assert!(group[0].history() == history, "the only copies were written over");
}

#[test]
fn a_flip_in_an_entry_that_is_full_of_forged_frames_is_repaired_in_good_time() {
    let mut data = [b"a program's data".as_slice(), &vec![0; 12 << 20]].concat();
    let (trial, at) = beginning_with(&data);
    let mut history = trial.history();
    let (end, last_byte) = (at + data.len(), history[history.len() - 1]);
    history[end - 1] = last_byte;
    // A whole record, and then a header that claims all the rest, over and over.
    for start in (at + 16..end - 96).step_by(80) {
        (history[start + 8], history[start + 47], history[start + 56]) = (1, last_byte, 1);
        forge(&mut history, start + 8..start + 48);
        history[start + 48..][..4].copy_from_slice(&((end - start - 56) as u32).to_le_bytes());
    }
    data.copy_from_slice(&history[at..end]);

    let [own, peer] = [(); 2].map(|()| beginning_with(&data).0);
    let history = own.history();
    let mut group = [with_history(own, |it| it[at] ^= 1), peer];
    exchange_copies(&mut group, is_repaired_after(1));
    assert!(group[0].history() == history);
}

/// The blocks must be end to end, or the feed would repeat items or miss some.
#[test]
fn summaries_that_were_lost_only_for_a_while_do_not_come_back_beside_those_made_again() {
    const UNREADABLE: [u8; 80] = [0xAA; 80];
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let replica = Replica::filled(0, rng);
    let (history, path) = (replica.history(), replica.dir.path().join("data/archive/blocks"));
    let old = fs::read(&path).unwrap();
    // The repair is interrupted half way, by history that cannot be read either.
    let replica = with_history(replica, |it| it[history.len() / 2] ^= 1);
    let hide = |_: &Path| fs::write(&path, UNREADABLE.repeat(old.len() / 80)).unwrap();
    let mut alone = [replica.restarted_after(hide)];
    exchange_copies(&mut alone, |it| {
        it[0].disk.store.health().repairs.iter().any(|repair| repair.wanted.is_some())
    });
    let mut alone = alone.map(|replica| {
        replica.restarted_after(|dir| {
            let new = fs::read(&path).unwrap();
            let rows = new.chunks(80).zip(old.chunks(80));
            let rows = rows.flat_map(|(new, old)| if new == UNREADABLE { old } else { new });
            fs::write(&path, rows.copied().collect::<Vec<_>>()).unwrap();
            fs::write(dir.join("data/archive/history"), &history).unwrap();
        })
    });
    exchange_copies(&mut alone, is_repaired_after(1));
    assert_sound(alone, &history, rng);
}

/// Whatever can be read is right, and the rest is repaired.
fn assert_mends_itself(mut group: [Replica; 2], rng: &mut impl Rng) {
    let (history, own) = (group[1].history(), &mut group[0]);
    let read = own.reference.check(&mut own.disk.store, rng);
    own.disk.store.unless_damaged(read).unwrap();
    let scrubs = own.disk.store.health().scrubs;
    exchange_copies(&mut group, is_repaired_after(scrubs + 2));
    assert_sound(group, &history, rng);
}

fn copy_from_archive(from: &Replica, name: &str, to: &Path) {
    let path = Path::new("data/archive").join(name);
    fs::copy(from.dir.path().join(&path), to.join(&path)).unwrap();
}

/// Each is sound, but the sibling ends its blocks elsewhere, and has more of them or fewer.
#[test]
fn a_siblings_summaries_are_made_again_and_no_answer_or_index_rests_on_them() {
    for seed in 0..12 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let [own, sibling] = [(); 2].map(|()| Replica::filled(seed, rng));
        let own = own.restarted_after(|dir| {
            copy_from_archive(&sibling, "blocks", dir);
            let is_run = |path: &&PathBuf| path.to_string_lossy().contains("archive/run-");
            for run in files_under(dir).iter().filter(is_run).filter(|_| seed % 2 == 1) {
                fs::remove_file(run).unwrap();
            }
        });
        assert_mends_itself([own, sibling], rng);
    }
}

#[test]
fn an_older_archive_with_as_many_blocks_is_made_whole_without_a_scrub() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let [own, peer] = [(); 2].map(|()| Replica::filled(0, rng));
    let (dir, changes) = (scratch(), &mut ChaCha8Rng::seed_from_u64(0));
    let (mut older, mut reference) = (open(dir.path()), Reference::default());
    for index in 1..=50 {
        reference.change(&mut older.store, changes, 10);
        save(&mut older.store, index).unwrap();
    }
    drop((older, own.disk));
    for name in ["data/archive/history", "data/archive/blocks"] {
        fs::copy(dir.path().join(name), own.dir.path().join(name)).unwrap();
    }
    let mut group = [Replica { disk: crate::files::open(own.dir.path()), ..own }, peer];
    exchange_copies(&mut group, is_repaired_after(0));
    let history = group[1].history();
    assert_sound(group, &history, rng);
}

/// The last is its own, so the start sees nothing.
#[test]
fn summaries_that_do_not_join_in_the_middle_are_found_by_a_scan_or_by_the_scrubber() {
    for seed in 0..12 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let [own, sibling] = [(); 2].map(|()| Replica::filled(seed, rng));
        let (whole, history) = (feed(&own), own.history());
        let theirs = fs::read(sibling.dir.path().join("data/archive/blocks")).unwrap();
        let mut alone = [own.restarted_after(|dir| {
            let file = File::options().write(true).open(dir.join("data/archive/blocks"));
            file.unwrap().write_all_at(&theirs[..20 * 80], 0).unwrap();
        })];
        assert!(whole.iter().zip(feed(&alone[0])).all(|(was, is)| is.is_none() || is == *was));
        exchange_copies(&mut alone, is_repaired_after(2));
        assert_eq!(feed(&alone[0]), whole);
        assert_sound(alone, &history, rng);
    }
}

/// The scanner remembers which identifiers each group of blocks spans.
#[test]
fn summaries_that_are_written_over_under_a_running_replica_make_no_scan_wrong() {
    let [mut own, sibling] = [7, 1000].map(|every| {
        let (dir, changes) = (scratch(), &mut ChaCha8Rng::seed_from_u64(0));
        let (mut disk, mut reference) = (crate::files::open(dir.path()), Reference::default());
        for index in 1..=400 {
            reference.change(&mut disk.store, changes, 10);
            if index % every == 0 || index == 400 {
                save(&mut disk.store, index).unwrap();
            }
        }
        Replica { disk, log: SavedLog::default(), reference, dir, shared: Shared::Everything }
    });
    let store = &mut own.disk.store;
    let mut page = |time| {
        store.begin_stretch(Gathering::new(id_at(time), id_at(time + 50), usize::MAX)).unwrap();
        let stretch = std::iter::repeat_with(|| store.poll_stretch()).find_map(Result::transpose);
        Some(stretch?.ok()?.rows().unwrap().len())
    };
    let times = (0..40_000).step_by(50);
    let whole: Vec<_> = times.clone().map(&mut page).collect();
    // They end in a group that is full, and so is not read for the pages of earlier ones.
    let theirs = fs::read(sibling.dir.path().join("data/archive/blocks")).unwrap();
    let file = File::options().write(true).open(own.dir.path().join("data/archive/blocks"));
    file.unwrap().write_all_at(&theirs[..140 * 80], 0).unwrap();
    assert!(times.zip(whole).all(|(time, was)| page(time).is_none_or(|is| Some(is) == was)));
}

#[test]
fn the_history_of_another_group_is_not_taken_for_its_own_with_that_groups_summaries_either() {
    for checkpoints in [3, 80] {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let [own, peer] = [(); 2].map(|()| Replica::filled(0, rng));
        let (dir, options) = (scratch(), Options { group: Owner::named(b"another"), ..tiny() });
        let mut disk = hopwire_store::open(dir.path(), options).unwrap();
        let mut reference = Reference::default();
        for index in 1..=checkpoints {
            reference.change(&mut disk.store, rng, 10);
            save(&mut disk.store, index).unwrap();
        }
        let (log, shared) = (SavedLog::default(), Shared::Nothing);
        let foreign = Replica { disk, log, reference, dir, shared };
        let own = own.restarted_after(|dir| {
            ["history", "blocks"].iter().for_each(|name| copy_from_archive(&foreign, name, dir));
        });
        assert_mends_itself([own, peer], rng);
    }
}

/// A scan must not pass over a lost entry in silence, nor fail elsewhere.
#[test]
fn summaries_beyond_a_lost_entry_are_made_again() {
    for lost in [&[20][..], &[5000, 8000, 20_000, 30_000]] {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let group = [(); 3].map(|()| Replica::filled(0, rng));
        let sound = group[0].history();
        let before = feed(&group[0]);
        let lose = |it| with_history(it, |it| lost.iter().for_each(|&at| it[at] ^= 1));
        let [own, one, other] = group.map(lose);
        let path = own.dir.path().join("data/archive/blocks");
        let mut group = [own.restarted_after(|_| fs::write(&path, "").unwrap()), one, other];
        exchange_copies(&mut group, |group| {
            let repairs = group[0].disk.store.health().repairs;
            let is_lost = |it: &Repair| it.is_stuck && matches!(it.damage.part, Part::History(_));
            repairs.len() >= lost.len() && repairs.iter().all(is_lost)
        });
        let after = feed(&group[0]);
        assert!(before.iter().zip(&after).all(|(was, is)| is.is_none() || is == was));
        assert!(after[560..].iter().all(Option::is_some), "the feed is lost beyond the entry");

        let history = group[1].dir.path().join("data/archive/history");
        File::options().write(true).open(history).unwrap().write_all_at(&sound, 0).unwrap();
        exchange_copies(&mut group, is_repaired_after(1));
        assert_sound(group, &sound, rng);
    }
}

#[test]
fn summaries_are_made_again_beyond_an_entry_that_all_have_lost_with_its_summary() {
    for (replicas, lost) in [(3, &[20][..]), (2, &[20]), (3, &[5000, 8000, 20_000, 40_000])] {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let group: Vec<_> = (0..replicas).map(|_| Replica::filled(0, rng)).collect();
        let (sound, before) = (group[0].history(), feed(&group[0]));
        let lose = |replica| {
            let replica = with_history(replica, |it| lost.iter().for_each(|&at| it[at] ^= 1));
            replica.restarted_after(|dir| fs::write(dir.join("data/archive/blocks"), "").unwrap())
        };
        let mut group: Vec<_> = group.into_iter().map(lose).collect();
        exchange_copies(&mut group, |group| {
            let mut repairs = group.iter().flat_map(|it| it.disk.store.health().repairs);
            repairs.all(|repair| matches!(repair.damage.part, Part::History(_)))
        });
        let mut group: Vec<_> = group.into_iter().map(|it| it.restarted_after(|_| {})).collect();
        for after in group.iter().map(feed) {
            assert!(before.iter().zip(&after).all(|(was, is)| is.is_none() || is == was));
            assert!(after[560..].iter().all(Option::is_some), "the feed is lost beyond the entry");
        }

        let history = group[1].dir.path().join("data/archive/history");
        File::options().write(true).open(history).unwrap().write_all_at(&sound, 0).unwrap();
        exchange_copies(&mut group, |group| group.iter().all(|it| it.history() == sound));
        exchange_copies(&mut group, is_repaired_after(1));
        assert_sound(group, &sound, rng);
    }
}

/// How many items each short page has, if it can be read.
fn feed(replica: &Replica) -> Vec<Option<usize>> {
    let at = |time| Gathering::new(id_at(time), id_at(time + 10), usize::MAX);
    let read = |time| replica.disk.store.stretch(at(time)).ok();
    (0..6200).step_by(10).map(|it| Some(read(it)?.rows().unwrap().len())).collect()
}

#[test]
fn rot_in_any_page_of_the_note_of_the_logs_end_is_found_by_the_scrubber() {
    for page in 0..3 {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let mut alone = [Replica::filled(0, rng).restarted_after(|_| {})];
        let path = alone[0].dir.path().join("data/log.end");
        flip(&path, page * 4096 + 9, 0).unwrap();
        alone[0].disk.store.poll_repairs().unwrap();
        let scrubs = alone[0].disk.store.health().scrubs;
        exchange_copies(&mut alone, is_repaired_after(scrubs + 2));
        assert!(alone[0].disk.store.health().found > 0);
        let history = alone[0].history();
        assert_sound(alone, &history, rng);
    }
}

/// After an accepted loss, a peer may still have the old history, in frames that are sound.
fn check_beside_another_history(its_first_size: usize, shared: Shared, spoil: fn(&mut Vec<u8>)) {
    let replica = |data: &[u8]| with_history(beginning_with(data).0, spoil);
    let [own, peer] = [(); 2].map(|()| replica(&[b'p'; 100]));
    let [one, other] = [(); 2].map(|()| Replica { shared, ..replica(&vec![b'o'; its_first_size]) });
    let history = own.history();
    let mut group = [with_history(own, |it| it[90] ^= 1), one, other];
    let (damaged, part) = (group[0].history(), report(&mut group[0], 0));
    exchange_copies(&mut group, |group| {
        let repairs = group[0].disk.store.health().repairs;
        repairs.iter().filter(|it| it.damage.part == part).all(|it| it.is_stuck)
    });
    assert!(group[0].history() == damaged, "two histories are mixed");
    group[2] = peer;
    exchange_copies(&mut group, |group| group[0].history() == history);
}

#[test]
fn a_peers_frames_of_another_history_are_not_taken() {
    [100, 110, 60]
        .into_iter()
        .for_each(|size| check_beside_another_history(size, Shared::Everything, |_| {}));
}

#[test]
fn a_frame_of_another_history_that_fits_exactly_is_not_taken_beside_a_lost_one() {
    check_beside_another_history(100, Shared::Nothing, |history| history[500] ^= 1);
}

#[test]
fn what_a_peer_has_beyond_its_checkpoint_is_taken_after_a_loss_only_if_the_summary_confirms_it() {
    for (data, is_beside_a_lost_one) in [(b'o', true), (b'p', false)] {
        let spoil = |it: &mut Vec<u8>| it[500] ^= u8::from(is_beside_a_lost_one);
        let own = with_history(beginning_with(&[b'p'; 100]).0, spoil);
        let (history, own) = (own.history(), with_history(own, |it| it[90] ^= 1));
        let expected = if is_beside_a_lost_one { own.history() } else { history };
        let [one, other] = [(); 2].map(|()| {
            let peer = with_history(beginning_with(&[data; 100]).0, spoil).restarted_after(|dir| {
                for name in ["data/manifest", "data/manifest.copy"] {
                    fs::remove_file(dir.join(name)).unwrap();
                }
            });
            Replica { shared: Shared::Applied, ..peer }
        });
        let mut group = [own, one, other];
        report(&mut group[0], 0);
        exchange_copies(&mut group, |group| {
            group[0].disk.store.health().repairs.iter().all(|repair| repair.is_stuck)
        });
        assert!(group[0].history() == expected);
    }
}

#[test]
fn a_file_that_was_put_in_place_of_the_history_is_not_written_over() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let mut replica = Replica::filled(0, rng);
    let archive = replica.dir.path().join("data/archive");
    fs::write(archive.join("backup"), "the last sound copy").unwrap();
    fs::rename(archive.join("backup"), archive.join("history")).unwrap();
    save(&mut replica.disk.store, 61).unwrap();
    let is_it = |path| fs::read(path).is_ok_and(|bytes| bytes == b"the last sound copy");
    assert!(files_under(&archive).iter().any(is_it));
}

#[test]
fn the_history_of_another_seat_is_replaced_from_sound_peers() {
    let [own, one, other] = [(); 3].map(|()| beginning_with(&[b'p'; 100]).0);
    let (history, foreign) = (own.history(), beginning_with(&[b'o'; 100]).0.history());
    let mut group = [with_history(own, |it| *it = foreign), one, other];
    report(&mut group[0], 0);
    exchange_copies(&mut group, |group| {
        let repairs = group[0].disk.store.health().repairs;
        group[0].history() == history || repairs.iter().any(|it| it.is_stuck)
    });
    assert!(group[0].history() == history, "it cannot repair, beside sound peers");
}

#[test]
fn the_history_of_another_seat_is_never_read_after_a_start_and_is_kept() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let ([own, peer], foreign) =
        ([0, 0].map(|it| Replica::filled(it, rng)), Replica::filled(1, rng));
    let (history, foreign) = (own.history(), foreign.history());
    let mut group = [with_history(own, |it| it.clone_from(&foreign)), peer];
    assert!(group[0].disk.store.copy(0..1000).bytes.iter().all(|&byte| byte == 0));
    exchange_copies(&mut group, is_repaired_after(1));
    let is_it = |path| fs::read(path).is_ok_and(|bytes| bytes == foreign);
    assert!(files_under(group[0].dir.path()).iter().any(is_it));
    assert_sound(group, &history, rng);
}

#[test]
fn the_history_of_another_seat_that_is_copied_over_a_running_replicas_is_replaced() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let mut groups = [0, 1, 2].map(|seed| [(); 3].map(|()| Replica::filled(seed, rng)));
    let histories = groups.each_ref().map(|group| group[0].history());
    for (number, group) in groups.iter_mut().enumerate() {
        let (own, foreign) = (&histories[number], &histories[(number + 1) % 3]);
        let file =
            File::options().write(true).open(group[0].dir.path().join("data/archive/history"));
        file.unwrap().write_all_at(&foreign[..foreign.len().min(own.len())], 0).unwrap();
        exchange_copies(group, |group| group[0].history() == *own);
    }
}

/// Among the recent ones, so that many are heads, or receipts that have not expired.
fn lose_frames(history: &mut [u8], end: usize) {
    (1..=12).for_each(|number| history[end - 2900 * number..][..300].fill(0));
}

#[test]
fn indexes_are_made_again_across_lost_entries_even_from_a_peer_that_has_replaced_their_keys() {
    for seed in 0..6 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let [own, other, mut ahead] = [(); 3].map(|()| Replica::filled(seed, rng));
        let (mut sound, end) = (own.history(), own.history().len());
        for index in 61..61 + seed % 2 * 70 {
            // Entries alone, so that no receipt expires.
            for object in (0..300).map(object).filter(|_| rng.random_ratio(1, 50)) {
                let head = ahead.disk.store.head(&object).unwrap();
                if head.as_ref().is_none_or(|head| !head.version.is_destroyed()) {
                    let entry = entry_after(head.as_ref(), &object, Some("x".into()), 1000 * index);
                    ahead.disk.store.append(&object, entry).unwrap();
                }
            }
            save(&mut ahead.disk.store, index).unwrap();
        }
        let lose = |it| with_history(it, |it| lose_frames(it, end));
        let [mut own, other, ahead] = [own, other, ahead].map(lose);
        let errors = own.reference.check_latest(&mut own.disk.store);
        assert!(errors > 0);
        let [own, other] = [own, other].map(|it| it.restarted_after(delete_indexes));
        let mut group = [own, other, ahead];
        exchange_copies(&mut group, |group| {
            let repairs = group[0].disk.store.health().repairs;
            repairs.iter().all(|repair| !matches!(repair.damage.part, Part::Index(_)))
        });
        let [own, ..] = group;
        let mut own = own.restarted_after(|_| {});
        assert_eq!(own.reference.check_latest(&mut own.disk.store), errors, "seed {seed}");
        let mut own = with_history(own, |it| std::mem::swap(it, &mut sound));
        own.reference.check(&mut own.disk.store, rng).unwrap();
    }
}

/// The peers' block is an ordinary one, or one that was bridged when all had lost their summaries.
#[test]
fn an_index_is_made_again_from_peers_whose_damaged_block_reaches_across_its_checkpoint() {
    for (seed, are_summaries_lost) in (0..4).flat_map(|seed| [(seed, true), (seed, false)]) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let [own, one, other] = [59, 60, 60].map(|last| Replica::filled_up_to(last, seed, rng));
        let sound = own.history();
        let lost = frames_in(&sound).pop().unwrap();
        let lose = |it| with_history(it, |it| it[lost.clone()].fill(0));
        let [mut own, one, other] = [own, one, other].map(lose);
        let errors = own.reference.check_latest(&mut own.disk.store);
        let mut group = [own.restarted_after(delete_indexes), one, other];
        if are_summaries_lost {
            let empty = |dir: &Path| fs::write(dir.join("data/archive/blocks"), "").unwrap();
            group = group.map(|it| it.restarted_after(empty));
        }
        exchange_copies(&mut group, |group| {
            let repairs = group[0].disk.store.health().repairs;
            repairs.iter().all(|repair| matches!(repair.damage.part, Part::History(_)))
        });
        let [own, ..] = group;
        let mut own = own.restarted_after(|_| {});
        assert_eq!(own.reference.check_latest(&mut own.disk.store), errors, "seed {seed}");
        let mut own = with_history(own, |it| *it = sound);
        own.reference.check(&mut own.disk.store, rng).unwrap();
    }
}

#[test]
fn an_empty_replica_is_filled_past_lost_entries_and_gives_no_answer_in_their_place() {
    for seed in 0..6 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let [one, other] = [(); 2].map(|()| Replica::filled(seed, rng));
        let sound = one.history();
        let [mut one, other] =
            [one, other].map(|it| with_history(it, |it| lose_frames(it, sound.len())));
        let (errors, dir) = (one.reference.check_latest(&mut one.disk.store), scratch());
        let (disk, log, reference) = (open(dir.path()), SavedLog::default(), one.reference.clone());
        let mut group =
            [one, other, Replica { disk, log, reference, dir, shared: Shared::Everything }];
        group[0].disk.store.begin_export(2, 0).unwrap();
        let (began, mut number, mut refusals) = (Instant::now(), 0, 0);
        loop {
            assert!(began.elapsed() < Duration::from_secs(90), "chunk {number} never comes");
            let is_done = std::cell::Cell::new(false);
            let Some(chunk) = group[0].disk.store.export(2, number).unwrap() else {
                exchange_copies(&mut group, |_| is_done.replace(true));
                continue;
            };
            let store = &mut group[2].disk.store;
            refusals += usize::from(!store.may_import(number, &chunk, true));
            assert!(store.may_import(number, &chunk, false));
            store.import(number, &chunk).unwrap();
            number += 1;
            if chunk.is_last {
                break;
            }
        }
        let filled = &mut group[2];
        filled.disk.store.finish_import().unwrap();
        assert!(refusals > 0 && filled.disk.store.health().repairs.len() == refusals);
        assert_eq!(filled.reference.check_latest(&mut filled.disk.store), errors, "seed {seed}");

        let history = group[1].dir.path().join("data/archive/history");
        File::options().write(true).open(history).unwrap().write_all_at(&sound, 0).unwrap();
        exchange_copies(&mut group, is_repaired_after(1));
        assert_sound(group, &sound, rng);
    }
}

/// The keys that came with a damaged block leave out the heads that their sender had replaced. The
/// next sender may be behind that one, or have gone on differently after an accepted loss.
#[test]
fn a_transfer_goes_on_only_to_a_checkpoint_that_has_the_history_of_the_keys_that_have_arrived() {
    for has_parted in [false, true] {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let [mut first, mut second, other] = [(); 3].map(|()| Replica::filled(0, rng));
        let end = first.history().len();
        for index in 61..131 {
            first.reference.change(&mut first.disk.store, rng, 30);
            save(&mut first.disk.store, index).unwrap();
        }
        if has_parted {
            let (id, data) = (object(1000), vec![7; first.history().len()].into());
            second.disk.store.append(&id, entry_after(None, &id, Some(data), 10_000)).unwrap();
            save(&mut second.disk.store, 131).unwrap();
        }
        let lose = |it| with_history(it, |it| lose_frames(it, end));
        let (mut group, dir) = ([first, second, other].map(lose), scratch());
        let mut empty = open(dir.path()).store;
        for (number, chunk) in (0..).zip(exported(&mut group, 0, 0)) {
            if empty.received() < end as u64 - 6000 {
                empty.import(number, &chunk).unwrap();
            }
        }
        let is_taken = (0..2).any(|_| {
            let chunks = exported(&mut group, 1, empty.received());
            (0..).zip(chunks).all(|(number, chunk)| {
                empty.may_import(number, &chunk, false) && empty.import(number, &chunk).is_ok()
            })
        });
        assert!(is_taken);
        empty.finish_import().unwrap();
        assert!(group[1].reference.check_latest(&mut empty) > 0);
    }
}

/// Every chunk of a replica's checkpoint, for a peer that has `received` so much.
fn exported(group: &mut [Replica], from: usize, received: u64) -> Vec<Chunk> {
    group[from].disk.store.begin_export(2, received).unwrap();
    let (began, mut chunks) = (Instant::now(), Vec::<Chunk>::new());
    while chunks.last().is_none_or(|chunk| !chunk.is_last) {
        assert!(began.elapsed() < Duration::from_secs(90), "chunk {} never comes", chunks.len());
        let is_done = std::cell::Cell::new(false);
        match group[from].disk.store.export(2, chunks.len() as u64).unwrap() {
            Some(chunk) => chunks.push(chunk),
            None => exchange_copies(group, |_| is_done.replace(true)),
        }
    }
    chunks
}

/// With the same offsets as its own, as a copy of another controller's history may have.
fn overwritten_while_running(
    groups: [&str; 2],
    fill: impl Fn(&mut FileStore, u32),
) -> (FileStore, TempDir) {
    let [(own, dir), (_, foreign)] = [1, 2].map(|number| {
        let (dir, group) = (scratch(), Owner::named(groups[number as usize - 1].as_bytes()));
        let open = || hopwire_store::open(dir.path(), Options { group, ..tiny() }).unwrap().store;
        let mut store = open();
        fill(&mut store, number);
        save(&mut store, 1).unwrap();
        drop(store);
        (open(), dir)
    });
    let history = |dir: &TempDir| dir.path().join("data/archive/history");
    fs::copy(history(&foreign), history(&dir)).unwrap();
    (own, dir)
}

#[test]
fn a_record_of_another_call_does_not_pass_for_a_receipt() {
    let (mut store, _dir) =
        overwritten_while_running(["one"; 2], |store, it| add_record(store, it.into(), 10));
    assert!(store.receipt(key(1)).is_err());
}

#[test]
fn the_history_of_another_seat_gives_no_entry_of_the_same_object() {
    let entry = |number| entry_after(None, &object(0), Some(vec![number as u8].into()), 10);
    let (mut store, _dir) = overwritten_while_running(["one", "other"], |store, it| {
        store.append(&object(0), entry(it)).unwrap()
    });
    let head = store.head(&object(0)).ok();
    assert!(head.is_none_or(|it| it == Some(entry(1))), "it serves another's balance");
}

/// Whether the indexes are made again, if all three lose them and spoil their history alike. No
/// answer is wrong in either case.
fn makes_indexes_after(spoil: impl Fn(&mut Vec<u8>)) -> bool {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let group = [(); 3].map(|()| Replica::filled(0, rng));
    let sound = group[0].history();
    let mut group = group.map(|it| with_history(it, &spoil).restarted_after(delete_indexes));
    let has_them = |group: &[Replica]| {
        let repairs = group[0].disk.store.health().repairs;
        repairs.iter().all(|it| !matches!(it.damage.part, Part::Index(_)))
    };
    // The saver does a step of repair for each step of scrubbing.
    exchange_copies(&mut group, |it| has_them(it) || it[0].disk.store.health().scrubs > 5);
    let (is_made, [mut own, ..]) = (has_them(&group), group);
    let errors = own.reference.check_latest(&mut own.disk.store);
    if is_made {
        assert_eq!(errors, 0);
        let mut own = with_history(own, |it| *it = sound);
        own.reference.check(&mut own.disk.store, rng).unwrap();
    }
    is_made
}

/// Each frame of that history, with its object's id if it is an entry.
fn frames_and_objects() -> Vec<(Range<usize>, Option<Vec<u8>>)> {
    let history = Replica::filled(0, &mut ChaCha8Rng::seed_from_u64(0)).history();
    let id = |body: &[u8]| (body[0] == 0).then(|| body[2..][..usize::from(body[1])].to_vec());
    frames_in(&history).into_iter().map(|it| (it.clone(), id(&history[it.start + 8..]))).collect()
}

#[test]
fn an_index_that_all_have_lost_is_made_again_across_a_lost_entry_that_has_a_successor() {
    let frames = frames_and_objects();
    let distance = |place: usize| {
        let later = frames[place + 1..].iter().position(|it| it.1 == frames[place].1);
        later.filter(|_| frames[place].1.is_some())
    };
    // The next of its object is the very next frame, or many blocks on.
    for distances in [0..1, 200..600] {
        let place = (0..).find(|&it| distance(it).is_some_and(|it| distances.contains(&it)));
        let lost = &frames[place.unwrap()].0;
        let spoil = |it: &mut Vec<u8>| it[lost.start + 4..lost.end - 40].fill(0);
        assert!(makes_indexes_after(spoil), "no index is made");
    }
}

/// Its header claims the next frame too, which is an object's last entry.
#[test]
fn an_index_takes_no_frame_for_part_of_a_lost_entry() {
    let frames = frames_and_objects();
    let has_successor = |place: usize| {
        let object = frames[place].1.as_ref()?;
        Some(frames[place + 1..].iter().any(|it| it.1.as_ref() == Some(object)))
    };
    let fits =
        |&it: &usize| (has_successor(it), has_successor(it + 1)) == (Some(true), Some(false));
    let place = (0..).find(fits).unwrap();
    let (start, end) = (frames[place].0.start, frames[place + 1].0.end);
    let length = ((end - start - 8) as u32).to_le_bytes();
    makes_indexes_after(|it| {
        it[start..][..4].copy_from_slice(&length);
        it[start + 12] ^= 1;
    });
}

/// Open: see journal/bug-index-across-a-lost-entry.md.
#[test]
#[should_panic(expected = "no index is made")]
fn an_index_is_made_again_across_an_entry_that_all_have_lost_with_their_index() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let mut group = [(); 3].map(|()| {
        with_history(Replica::filled(0, rng), |it| it[20] ^= 1).restarted_after(delete_indexes)
    });
    exchange_copies(&mut group, |group| group[0].disk.store.health().scrubs > 1);
    let repairs = group[0].disk.store.health().repairs;
    assert!(repairs.iter().all(|it| !matches!(it.damage.part, Part::Index(_))), "no index is made");
}

fn delete_indexes(dir: &Path) {
    let runs = files_under(dir).into_iter().filter(|it| it.to_string_lossy().contains("/run-"));
    runs.for_each(|run| fs::remove_file(run).unwrap());
}
