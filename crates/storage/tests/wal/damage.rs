use std::path::{Path, PathBuf};

use hopwire_model::{GroupId, LogWrite};
use hopwire_storage::fs::FileSystem;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::node::{DIR, Logs, Node, PAGE, appending, entry, group, seeds, taking_turns};

fn damaged_groups(logs: &Logs) -> Vec<GroupId> {
    logs.iter().filter(|(_, log)| !log.before_damage.is_empty()).map(|(id, _)| *id).collect()
}

/// Harms one of `files`, in any of the ways that a disk or an operator can.
fn harm(node: &mut Node, files: &[PathBuf]) {
    let (disk, random) = (&node.disk, &mut node.random);
    let Some(file) = files.choose(random).filter(|file| disk.exists(file).unwrap()) else { return };
    let page = (random.random_range(0..4) * PAGE) as u64;
    match random.random_range(0..6) {
        0 => drop(disk.flip_bit(file, random.random())),
        1 => drop(disk.ruin_sector(file, 64, random.random())),
        2 => drop(disk.ruin_sector(file, PAGE, random.random())),
        3 => disk.make_unreadable(file, page..page + PAGE as u64),
        4 => disk.corrupt(file, |bytes| bytes.truncate(random.random_range(0..=bytes.len()))),
        _ => disk.remove(file).unwrap(),
    }
}

#[test]
fn a_flipped_bit_is_corrected_and_reported_even_in_the_last_batch() {
    let mut node = Node::new(3);
    node.run(6);
    let mut found = 0;
    for seed in 0..2000 {
        let (disk, files) = (node.disk.snapshot(), node.files());
        disk.flip_bit(&files[seed as usize % files.len()], seed);
        let damaged = Node::on(disk, seed);
        assert_eq!(damaged.logs, node.logs);
        found += damaged.wal.health().found;
    }
    assert_eq!(found, 2000);
}

#[test]
fn a_lost_page_costs_one_group_its_own_entries() {
    let mut node = taking_turns(3);
    node.zero_page_with("<1/2>");
    let (mut found, mut expected) = (node.restart(), node.logs.clone());
    let (found_one, all) = (found.remove(&group(1)).unwrap(), expected.remove(&group(1)).unwrap());
    assert_eq!(found, expected);
    assert_eq!(found_one.before_damage, [&all.entries[..1]]);
    assert_eq!(found_one.entries, all.entries[2..]);
    assert!(found_one.has_its_end());
}

#[test]
fn a_lost_sector_of_a_large_batch_spares_the_other_groups_in_it() {
    let mut node = Node::new(0);
    let batch: Vec<_> = (0..100).map(|it| (group(it), appending(entry(1, [9; 1000])))).collect();
    node.write(&batch).unwrap();
    node.idle();
    for seed in 0..100 {
        let disk = node.disk.snapshot();
        disk.ruin_sector(&node.files()[0], 512, seed);
        let logs = Node::on(disk, seed).logs;
        assert!(logs.len() == 100 && damaged_groups(&logs).len() <= 2);
    }
}

#[test]
fn a_group_whose_last_write_is_lost_is_told_so_at_every_start_until_it_rewrites() {
    for number in 0..4 {
        let mut node = taking_turns(3);
        node.idle();
        node.zero_page_with(&format!("<{number}/3>"));
        assert!(!node.wal.read(group(number)).unwrap().has_its_end());
        for _ in 0..3 {
            let found = node.restart();
            assert_eq!(damaged_groups(&found), [group(number)]);
            assert!(!found[&group(number)].has_its_end());
            node.idle();
            node.write(&[(group(number), LogWrite { trim_below: Some(9), ..Default::default() })])
                .unwrap();
        }
        node.rewrite(group(number));
        assert_eq!(node.restart(), node.logs);
    }
}

#[test]
fn a_lost_segment_costs_only_the_groups_that_were_in_it() {
    let mut node = taking_turns(1);
    for index in 2..=9 {
        node.write(&[(group(index as u16 / 6), appending(entry(index, "busy")))]).unwrap();
    }
    node.disk.remove(&node.files()[1]).unwrap();
    assert_eq!(damaged_groups(&node.restart()), [group(0)]);
    assert_eq!(node.wal.health().repairs.len(), 2);
}

#[test]
fn when_nothing_says_who_wrote_a_lost_batch_every_group_is_warned() {
    let mut node = taking_turns(1);
    node.disk.make_unreadable(&node.files()[0], 3 * PAGE as u64..4 * PAGE as u64);
    assert_eq!(damaged_groups(&node.restart()), [0, 1, 2].map(group));
}

#[test]
fn damage_does_not_bring_a_removed_group_back() {
    let mut node = taking_turns(1);
    node.wal.remove(group(1)).unwrap();
    node.idle();
    node.disk.corrupt(&node.files()[1], |bytes| bytes[..PAGE].fill(0));
    assert_eq!(node.restart()[&group(1)].before_damage, [[]]);
}

#[test]
fn a_log_is_as_it_was_written_or_says_that_it_is_not() {
    assert_as_written_or_told(false);
}

#[test]
fn so_is_one_whose_newest_file_is_harmed_too() {
    assert_as_written_or_told(true);
}

fn assert_as_written_or_told(harms_the_end: bool) {
    let mut losses = 0;
    for seed in seeds(500) {
        let mut node = Node::new(seed);
        node.run(10 + seed as u32 % 140);
        let mut files = node.files();
        files.pop_if(|_| !harms_the_end);
        (0..node.random.random_range(1..4)).for_each(|_| harm(&mut node, &files));
        let found = node.restart();
        for id in (0..6).map(group) {
            let [log, expected] =
                [&found, &node.logs].map(|it| it.get(&id).cloned().unwrap_or_default());
            losses += log.before_damage.len();
            // A group of which nothing at all is left is an empty disk, and knows it.
            if harms_the_end && !found.contains_key(&id) {
                continue;
            }
            assert!(log == expected || !log.before_damage.is_empty(), "seed {seed}");
            let mut entries = log.before_damage.iter().flatten().chain(&log.entries);
            assert!(entries.all(|it| node.entries.contains(&(id, it.clone()))), "seed {seed}");
            if log.has_its_end() {
                assert_eq!(log.term_and_vote, expected.term_and_vote, "seed {seed}");
                assert!(expected.entries.ends_with(&log.entries), "seed {seed}");
            }
        }
        // Giving up the damaged segments changes nothing, unless the group is told.
        node.idle();
        assert_eq!(node.wal.health().repairs, []);
        let (told, again) = (node.wal.take_damaged(), node.restart());
        let mut untold = (0..6).map(group).filter(|id| !told.contains(id));
        assert!(untold.all(|id| again.get(&id) == found.get(&id)), "seed {seed}");
    }
    assert!(losses > 100);
}

#[test]
fn the_scrubber_finds_any_damage_and_the_groups_that_are_hit_repair_it_from_memory() {
    let mut rewrites = 0;
    for seed in seeds(300) {
        let mut node = Node::new(seed);
        for _ in 0..5 {
            node.run(40);
            let files = node.files();
            harm(&mut node, &files);
            node.run(seed as u32 % 10);
            let passes = node.wal.health().scrubs;
            while node.wal.health().scrubs < passes + 2 {
                node.wal.scrub(5000).unwrap();
            }
            node.idle();
            for id in node.wal.take_damaged() {
                rewrites += 1;
                if node.logs.contains_key(&id) {
                    node.rewrite(id);
                } else {
                    node.wal.remove(id).unwrap();
                }
            }
            let health = node.wal.health();
            assert_eq!(health.found, health.repaired);
            // This replaces the mark after the last batch, which is not scrubbed.
            node.write(&[(group(9), appending(entry(1, "later")))]).unwrap();
            node.idle();
            assert_eq!(Node::on(node.disk.snapshot(), !seed).logs, node.logs, "seed {seed}");
        }
    }
    assert!(rewrites > 100);
}

#[test]
fn a_log_whose_folder_is_deleted_is_written_again() {
    let mut node = taking_turns(3);
    node.disk.remove(Path::new(DIR)).unwrap();
    node.wal.scrub(u64::MAX).unwrap();
    node.idle();
    node.wal.take_damaged().into_iter().for_each(|id| node.rewrite(id));
    assert_eq!(node.restart(), node.logs);
}

#[test]
fn deleted_files_of_the_log_are_noticed_without_a_scrub() {
    let mut node = taking_turns(3);
    node.disk.remove(Path::new(DIR)).unwrap();
    node.wal.check_names().unwrap();
    node.idle();
    node.wal.take_damaged().into_iter().for_each(|id| node.rewrite(id));
    assert_eq!(node.restart(), node.logs);
}

fn rewritten(terms: &[u64]) -> Node {
    let mut node = Node::new(0);
    for (index, &term) in (1..).zip(terms) {
        let mut entry = entry(index, format!("<{index}>"));
        entry.position.term = term;
        node.write(&[(group(0), appending(entry))]).unwrap();
    }
    node.rewrite(group(0));
    node
}

#[test]
fn damage_to_a_log_that_was_written_afresh_costs_only_the_entry_that_it_hits() {
    // A term's first entry goes with the one before it.
    for (hit, lost) in [(1, 1..2), (2, 2..3), (3, 3..5), (4, 3..5), (5, 5..6), (6, 6..7)] {
        let mut node = rewritten(&[1, 1, 1, 2, 2, 2]);
        let text = format!("<{hit}>");
        node.disk.corrupt(&node.files().pop().unwrap(), |bytes| {
            let start = bytes.windows(3).rposition(|it| it == text.as_bytes()).unwrap();
            bytes[start..][..3].fill(0);
        });
        let found = node.restart().remove(&group(0)).unwrap();
        let mut expected = node.logs[&group(0)].clone();
        expected.entries.retain(|entry| !lost.contains(&entry.position.index));
        assert_eq!([found.before_damage.concat(), found.entries].concat(), expected.entries);
        assert_eq!((found.before_damage.len(), found.term_and_vote), (1, expected.term_and_vote));
    }
}

#[test]
fn a_log_that_is_being_written_afresh_is_the_old_one_until_all_of_it_is_durable() {
    let entries = Vec::from_iter((5..60).map(|index| entry(index, [7; 100])));
    let afresh = [(group(0), LogWrite { clear: true, entries, ..LogWrite::default() })];
    let mut outcomes = [0, 0];
    for (operations, seed) in (0..6).flat_map(|it| seeds(30).map(move |seed| (it, seed))) {
        let mut node = taking_turns(1);
        node.disk.fail_after(operations, hopwire_disk::Fault::Stop);
        drop(node.write(&afresh));
        node.disk.power_cut(seed);
        let found = node.restart();
        assert!(found == node.logs || found == node.intended, "{operations}, seed {seed}");
        outcomes[usize::from(found == node.intended)] += 1;
    }
    assert!(outcomes.iter().all(|&count| count > 10), "{outcomes:?}");
}

#[test]
fn rot_under_a_cached_page_of_the_log_is_found_while_the_cache_can_mend_it() {
    let mut node = taking_turns(3);
    node.disk.rot_under_the_cache(&node.files()[0], 0..512);
    node.wal.scrub(u64::MAX).unwrap();
    node.idle();
    node.disk.power_cut(0);
    assert_eq!(node.restart(), node.logs);
}

#[test]
fn the_log_spares_a_sector_that_is_refused_at_a_start_or_beside_a_write() {
    let mut node = taking_turns(1);
    node.disk.read_pages_before_writing();
    let (file, last) = (node.files().remove(0), 3 * PAGE as u64);
    // In the padding after the last batch, which a start writes again.
    node.disk.make_unreadable(&file, last + 3584..last + 4096);
    node.disk.corrupt(&file, |bytes| bytes.truncate(4 * PAGE));
    drop(crate::node::try_open(&node.disk.snapshot(), 1).unwrap());

    node.disk.make_unreadable(&file, last..last + 512);
    assert!(!node.restart().contains_key(&group(3)));
    node.disk.make_readable(&file);
    assert_eq!(node.restart()[&group(3)].term_and_vote, node.logs[&group(3)].term_and_vote);
}

#[test]
fn the_directory_is_told_how_far_its_lost_end_had_reached_until_it_rewrites() {
    let (mut node, reach) = (taking_turns(3), Some(entry(3, "").position));
    node.idle();
    node.zero_page_with("<0/3>");
    assert_eq!(node.wal.read(group(0)).unwrap().reach, reach);
    for index in 4..7 {
        assert_eq!(node.restart()[&group(0)].reach, reach);
        node.write(&[(group(1), appending(entry(index, "")))]).unwrap();
    }
    node.rewrite(group(0));
    assert_eq!(node.restart()[&group(0)].reach, None);
}

#[test]
fn a_power_cut_after_a_repair_does_not_shorten_what_the_directory_had_reached() {
    for seed in 0..20 {
        let mut node = taking_turns(3);
        node.idle();
        node.zero_page_with("<0/3>");
        node.wal.scrub(u64::MAX).unwrap();
        node.idle();
        node.disk.power_cut(seed);
        assert_eq!(node.restart()[&group(0)].reach, Some(entry(3, "").position), "seed {seed}");
    }
}
