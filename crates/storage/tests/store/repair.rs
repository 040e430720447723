//! Three stores with the same history, all damaged at once, and only each other to turn to.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hopwire_disk::Disk;
use hopwire_model::*;
use hopwire_storage::Options;
use rand::Rng;

use crate::reference::{close_index, object, put, seal};
use crate::replica::*;

pub fn group_of(size: u64, log: u64) -> Vec<Replica> {
    (0..size).map(|luck| Replica::filled(log, 10 * log + luck, 700)).collect()
}

/// Plays the part of the replicas and their links, for long enough.
fn exchange_copies_through(
    group: &mut [Replica],
    link: impl Fn(Piece, bytes::Bytes) -> bytes::Bytes,
) {
    for _ in 0..12 {
        for me in 0..group.len() {
            group[me].settle().unwrap();
            for piece in group[me].store.health().repairs.into_iter().flat_map(|it| it.wanted) {
                for peer in (0..group.len()).filter(|&peer| peer != me) {
                    let bytes = link(piece, group[peer].store.copy(piece));
                    group[me].store.take_copy(peer as u8, piece, bytes).unwrap();
                }
            }
        }
    }
}

pub fn exchange_copies(group: &mut [Replica]) {
    exchange_copies_through(group, |_, bytes| bytes);
}

/// Every answer is right, and a scrub from a fresh start finds nothing.
pub fn assert_sound(group: Vec<Replica>, contents: Option<&BTreeMap<PathBuf, Vec<u8>>>) {
    for mut replica in group {
        assert_eq!(replica.store.health().repairs, []);
        replica.check();
        let mut replica = replica.restarted();
        (0..2).for_each(|_| replica.settle().unwrap());
        let health = replica.store.health();
        assert!(health.found == 0 && health.scrubs > 0, "{health:?}");
        assert!(contents.is_none_or(|contents| replica.contents() == *contents));
        replica.check();
    }
}

/// More than a bit, and in another place on each seat.
fn spoil_every_file(disk: &Disk, seat: usize) {
    for (number, path) in disk.files(DIR).iter().enumerate() {
        disk.corrupt(path, |bytes| {
            let place = bytes.len() * (1 + 2 * seat + number % 2) / 8;
            bytes[place] ^= 0x5a;
        });
    }
}

#[test]
fn damage_in_every_file_of_every_stopped_replica_costs_nothing() {
    for seed in 0..10 {
        // In odd seeds the third replica has nothing to give.
        let group = group_of(3 - seed % 2, seed);
        let contents = group[0].contents();
        let spoil =
            |(seat, it): (usize, Replica)| it.restarted_after(|disk| spoil_every_file(disk, seat));
        let mut group: Vec<_> = group.into_iter().enumerate().map(spoil).collect();
        exchange_copies(&mut group);
        assert_sound(group, Some(&contents));
    }
}

#[test]
fn the_scrubber_repairs_running_replicas_and_no_answer_is_wrong_meanwhile() {
    for seed in 0..6 {
        let mut group = group_of(3, seed);
        let contents = group[0].contents();
        for (seat, replica) in group.iter_mut().enumerate() {
            spoil_every_file(&replica.disk, seat);
            is_damage(replica.try_check());
        }
        exchange_copies(&mut group);
        assert_sound(group, Some(&contents));
    }
}

#[test]
fn files_that_are_zeroed_shortened_unreadable_or_deleted_are_made_again() {
    for seed in 0..20 {
        let mut group = group_of(2, seed);
        let (contents, mut rng) = (group[0].contents(), group[0].luck.clone());
        let victim = group.remove(0).restarted_after(|disk| {
            let spared = ["manifest", "manifest.copy"][seed as usize % 2];
            for path in disk.files(DIR).iter().filter(|path| !path.ends_with(spared)) {
                let place = rng.random_range(0..disk.corrupt(path, |bytes| bytes.len()));
                match rng.random_range(0..5) {
                    0 => disk.corrupt(path, |it| {
                        it.iter_mut().skip(place).take(512).for_each(|it| *it = 0)
                    }),
                    1 => disk.corrupt(path, |bytes| bytes.truncate(place)),
                    2 => disk.file_system().remove(path).unwrap(),
                    3 => disk.make_unreadable(path, place as u64..place as u64 + 1),
                    _ => {}
                }
            }
        });
        group.push(victim);
        exchange_copies(&mut group);
        assert_sound(group, Some(&contents));
    }
}

#[test]
fn a_long_run_that_the_peers_have_merged_away_is_made_again_from_its_segments() {
    let mut group = [Replica::new(0, 0), Replica::new(0, 1)];
    for (replica, segments) in group.iter_mut().zip([16, 64]) {
        for tick in 0..segments {
            put(&mut replica.store, &object(tick as u32), "x", tick);
            seal(&mut replica.store).unwrap();
        }
        replica.fill(0);
    }
    let (contents, [victim, peer]) = (group[0].contents(), group);
    let run = victim.files_named("heads-0-16").remove(0);
    let mut group = [victim.restarted_after(|disk| disk.corrupt(&run, Vec::clear)), peer];
    assert!(is_damage(group[0].store.version(&object(3))));
    exchange_copies(&mut group);
    assert!(group[0].contents() == contents);
    assert!(group[0].store.version(&object(3)).unwrap().state.is_some());
}

#[test]
fn a_store_whose_open_segment_is_damaged_answers_nothing_until_it_is_repaired() {
    let mut group = [0, 1].map(|luck| Replica::new(0, luck));
    for replica in &mut group {
        (1..40).for_each(|tick| put(&mut replica.store, &object(1), "x", tick));
        replica.fill(0);
    }
    let [victim, peer] = group;
    let open = victim.files_named("segment").remove(0);
    let mut group =
        [victim.restarted_after(|disk| disk.corrupt(&open, |it| it[10..20].fill(1))), peer];
    assert!(
        is_damage(group[0].store.version(&object(1)))
            && is_damage(group[0].store.has_receipt(ReceiptKey([0; 16])))
    );
    exchange_copies(&mut group);
    assert_eq!(group[0].store.head(&object(1)).unwrap().unwrap().seq, Seq(39));
}

#[test]
fn a_replica_goes_on_applying_and_sealing_while_its_open_segment_awaits_a_copy() {
    let mut group = vec![Replica::new(4, 0), Replica::new(4, 1)];
    for replica in &mut group {
        (1..40).for_each(|tick| put(&mut replica.store, &"note:a".parse().unwrap(), "x", tick));
        replica.fill(0);
    }
    group[0].disk.corrupt(&group[0].files_named("segment")[0], |bytes| bytes[10..20].fill(1));
    (0..2).for_each(|_| group[0].settle().unwrap());
    assert_eq!(group[0].store.health().repairs.len(), 1);
    group.iter_mut().for_each(|replica| replica.fill(200));
    exchange_copies(&mut group);
    assert!(group[0].contents() == group[1].contents());
}

#[test]
fn damage_that_every_replica_shares_is_reported_and_costs_only_its_block() {
    let mut group = group_of(3, 0);
    let largest = |it: &Replica| {
        it.files_named("segment")
            .into_iter()
            .max_by_key(|path| it.disk.corrupt(path, |it| it.len()))
    };
    group.iter().for_each(|it| it.disk.corrupt(&largest(it).unwrap(), |bytes| bytes[30] ^= 0x5a));
    let contents = group[0].contents();
    for (seat, it) in group.iter().enumerate() {
        it.disk.corrupt(&largest(it).unwrap(), |bytes| bytes[2000 + seat] ^= 0x5a);
    }
    exchange_copies(&mut group);
    for replica in &mut group {
        assert!(
            matches!(&replica.store.health().repairs[..], [it] if it.is_stuck && it.wanted.len() == 1)
        );
        assert!(replica.contents() == contents);
        replica.check_votes().unwrap();
    }
}

#[test]
fn a_block_that_another_version_of_zstd_compressed_repairs_too() {
    let mut group = group_of(2, 1);
    for path in group[0].files_named("segment") {
        group[0].disk.corrupt(&path, |bytes| bytes[10..20].fill(1));
    }
    let recompress =
        |bytes: &[u8]| zstd::bulk::compress(&zstd::bulk::decompress(bytes, 1 << 20).ok()?, 19).ok();
    exchange_copies_through(&mut group, |_, bytes| recompress(&bytes).map_or(bytes, Into::into));
    assert_sound(group, None);
}

/// As during an upgrade: the first stores its runs as the release `c4310433` did.
fn group_with_both_forms_of_runs(log: u64) -> Vec<Replica> {
    let filled = |(luck, compresses_runs)| {
        let mut replica = Replica::with(Options { compresses_runs, ..tiny() }, log, luck);
        replica.fill(700);
        while replica.files_named("heads").len() < 3 {
            replica.fill(50);
        }
        replica
    };
    let group = Vec::from_iter((0..).zip([false, true]).map(filled));
    let bytes_of_heads = |replica: &Replica| -> usize {
        replica.files_named("heads").iter().map(|it| replica.disk.corrupt(it, |it| it.len())).sum()
    };
    assert!(bytes_of_heads(&group[0]) > bytes_of_heads(&group[1]));
    group
}

#[test]
fn a_run_is_mended_from_a_peer_that_stores_it_in_the_other_form_though_its_history_is_lost() {
    let harms: [fn(&mut Vec<u8>); 3] =
        [|it| it[5..25].fill(1), |it| it.truncate(it.len() - 9), Vec::clear];
    for (seat, harm) in [0, 1].into_iter().flat_map(|seat| harms.map(|harm| (seat, harm))) {
        let mut group = group_with_both_forms_of_runs(1);
        // Nothing can be made again from its segments.
        for replica in &group {
            let open = replica.files_named(&format!("segment-{}.", replica.store.open_segment()));
            let sealed = replica.files_named("segment").into_iter().filter(|it| !open.contains(it));
            sealed.for_each(|path| replica.disk.corrupt(&path, |bytes| bytes.fill(0)));
        }
        let runs = group[seat].files_named("heads");
        let spoil = |disk: &Disk| runs.iter().for_each(|path| disk.corrupt(path, harm));
        let victim = group.remove(seat).restarted_after(spoil);
        group.push(victim);
        exchange_copies(&mut group);
        let is_of_a_run =
            |it: &Repair| matches!(it.damage.part, Part::File(id) if id.kind == FileKind::Heads);
        let health = group[1].store.health();
        assert!(!health.repairs.iter().any(is_of_a_run), "{health:?}");
        assert!(health.repaired >= runs.len() as u64, "{health:?}");
        group[1].check_votes().unwrap();
        group[1].fill(0);
        group.remove(1).restarted().check_votes().unwrap();
    }
}

#[test]
fn damage_in_every_file_costs_nothing_while_replicas_store_their_runs_in_different_forms() {
    for seed in 0..6 {
        let group = group_with_both_forms_of_runs(seed).into_iter().enumerate();
        let spoil =
            |(seat, it): (usize, Replica)| it.restarted_after(|it| spoil_every_file(it, seat));
        let mut group = Vec::from_iter(group.map(spoil));
        exchange_copies(&mut group);
        assert_sound(group, None);
    }
}

#[test]
fn a_store_goes_on_and_merges_its_runs_whichever_form_it_wrote_before() {
    let mut replica = Replica::new(2, 0);
    for compresses_runs in [false, true, false, true] {
        replica.options.compresses_runs = compresses_runs;
        replica = replica.restarted();
        replica.fill(300);
        replica.check();
    }
}

/// It has not yet heard where they are, and could not apply that command without them.
#[test]
fn a_laggard_is_given_what_its_peer_has_only_in_the_archive() {
    let options = Arc::<MemoryBucket>::default().options();
    let mut group = [0, 1].map(|luck| Replica::with(options.clone(), 0, luck));
    for replica in &mut group {
        replica.apply(300);
        close_index(&mut replica.store).unwrap();
        replica.fill(0);
    }
    let [laggard, mut ahead] = group;
    let files = [laggard.files_named("segment-0."), laggard.files_named("index-0-")].concat();
    while !ahead.files_named("segment-0.").is_empty() || !ahead.files_named("index-0-").is_empty() {
        ahead.apply(300);
        archive_all(&mut [&mut ahead]).unwrap();
        close_index(&mut ahead.store).unwrap();
        ahead.fill(0);
    }
    assert_eq!(files.len(), 2);
    let contents = laggard.contents();
    let laggard =
        laggard.restarted_after(|disk| files.iter().for_each(|it| disk.corrupt(it, Vec::clear)));
    let mut group = [laggard, ahead];
    exchange_copies(&mut group);
    assert_eq!(group[0].store.health().repairs, []);
    assert!(group[0].contents() == contents);
}

#[test]
fn no_start_cuts_off_history_that_a_peer_may_need() {
    for loses_manifests in [false, true] {
        let [mut victim, mut holder] = [0, 1].map(|luck| Replica::filled(0, luck, 200));
        let first = victim.store.open_segment();
        victim.fill(300);
        // The holder has the same history, beyond its checkpoint, and its log is lost.
        holder.apply(300);
        holder.settle().unwrap();
        holder.disk.sync_all();
        let manifests = holder.files_named("manifest").into_iter().filter(|_| loses_manifests);
        let holder = holder
            .restarted_after(|disk| manifests.for_each(|it| disk.corrupt(&it, Vec::clear)))
            .restarted();
        let (contents, last) = (victim.contents(), victim.store.open_segment());
        let later = (first..=last).flat_map(|it| victim.files_named(&format!("segment-{it}.")));
        let later = Vec::from_iter(later);
        assert!(later.len() > 3);
        let victim = victim
            .restarted_after(|disk| later.iter().for_each(|it| disk.corrupt(it, |it| it.fill(0))));
        let mut group = [victim, holder];
        exchange_copies(&mut group);
        let [mut victim, mut holder] = group;
        assert!(victim.store.health().repairs.is_empty() && victim.contents() == contents);

        // They go once a checkpoint has those segments again.
        holder.catch_up(&mut victim).unwrap();
        holder.fill(100);
        assert_eq!(holder.disk.files(format!("{DIR}.lost")), [] as [PathBuf; 0]);
    }
}

/// One segment of many blocks, and a little after it.
fn with_a_long_segment(luck: u64) -> Replica {
    let mut replica = Replica::new(0, luck);
    (1..1500).for_each(|tick| put(&mut replica.store, &object(tick as u32), "x", tick));
    seal(&mut replica.store).unwrap();
    replica.fill(0);
    replica
}

#[test]
fn any_amount_of_lost_history_is_counted_and_keeps_no_other_from_being_repaired() {
    let mut group = [0, 1, 2].map(with_a_long_segment);
    let spoil = |replica: &Replica, percents: std::ops::Range<usize>| {
        replica.disk.corrupt(&replica.files_named("segment-0.")[0], |bytes| {
            let percent = bytes.len() / 100;
            bytes[percents.start * percent..percents.end * percent].fill(0);
        });
    };
    group.iter().for_each(|replica| spoil(replica, 0..50));
    let contents = group[0].contents();
    // The second place is spoiled only once the repair has been stuck for a while.
    for percents in [60..70, 72..80] {
        spoil(&group[0], percents);
        exchange_copies(&mut group);
        assert!(group[0].contents() == contents);
        let repairs = group[0].store.health().repairs;
        assert!(matches!(&repairs[..], [it] if it.is_stuck && it.wanted.len() == 32));
    }
}

#[test]
fn damage_behind_a_lost_frame_is_repaired_and_waited_for_no_longer_even_with_a_peer_down() {
    let mut group = [0, 1].map(with_a_long_segment);
    let path = group[0].files_named("segment-0.").remove(0);
    for replica in &group {
        replica.disk.corrupt(&replica.files_named("segment-0.")[0], |it| it[..20_000].fill(0));
    }
    let contents = group[0].contents();
    group[0].disk.corrupt(&path, |bytes| bytes[40_000..41_000].fill(0));
    exchange_copies(&mut group);
    assert!(group[0].contents() == contents);
}

#[test]
fn the_history_of_another_group_is_not_taken_for_its_own_with_that_groups_summaries_either() {
    let (mut group, other) = (group_of(2, 0), Replica::filled(1, 0, 700));
    let (contents, foreign) = (group[0].contents(), other.contents());
    for path in group[0].files().iter().filter(|it| foreign.contains_key(&it.with_extension(""))) {
        let bytes = &foreign[&path.with_extension("")];
        group[0].disk.corrupt(path, |own| own.iter_mut().zip(bytes).for_each(|(a, b)| *a = *b));
    }
    is_damage(group[0].try_check());
    // A peer with another history repairs nothing, and spoils nothing.
    let mut with_a_stranger = [group.remove(0).restarted(), other];
    exchange_copies(&mut with_a_stranger);
    let [mut victim, _] = with_a_stranger;
    assert!(is_damage(victim.try_check()));
    group.insert(0, victim);
    exchange_copies(&mut group);
    assert_sound(group, Some(&contents));
}

fn put_in_place_of(path: &Path, bytes: &[u8], disk: &Disk) {
    let (fs, draft) = (disk.file_system(), path.with_file_name("backup"));
    fs.create(&draft).unwrap().write_at(bytes, 0).unwrap();
    fs.rename(&draft, path).unwrap();
}

/// The store has its newest segments open, and not its oldest.
#[test]
fn a_file_that_was_put_in_place_of_the_history_is_not_written_over() {
    let mut group = group_of(2, 0);
    let (contents, segments) = (group[0].contents(), group[0].files_named("segment"));
    let text = |path: &PathBuf| format!("the last sound copy, at {}", path.display()).into_bytes();
    segments.iter().for_each(|path| put_in_place_of(path, &text(path), &group[0].disk));
    group[0].save(2).unwrap();
    exchange_copies(&mut group);
    let disk = group[0].disk.clone();
    assert_sound(group, Some(&contents));
    let kept = disk.files(format!("{DIR}.kept"));
    let kept = Vec::from_iter(kept.iter().map(|it| disk.file_system().read(it).unwrap()));
    assert!(segments.len() > 20 && segments.iter().all(|path| kept.contains(&text(path))));
}

#[test]
fn a_backup_that_is_moved_over_a_file_whose_repair_is_stuck_ends_that_repair() {
    let mut group = group_of(3, 0);
    let contents = group[0].contents();
    let prefix = format!("segment-{}.", group[0].store.open_segment() - 1);
    let newest = |replica: &Replica| replica.files_named(&prefix).remove(0);
    group.iter().for_each(|it| it.disk.corrupt(&newest(it), |bytes| bytes[5..25].fill(1)));
    exchange_copies(&mut group);
    assert!(group[0].store.health().repairs[0].is_stuck);
    let path = newest(&group[0]);
    put_in_place_of(&path, &contents[&path.with_extension("")], &group[0].disk);
    exchange_copies(&mut group);
    assert_sound(group, Some(&contents));
}
