//! The note of the log's end, which tells a batch that was lost from one that a crash tore.

use std::path::Path;

use hopwire_disk::Fault;
use hopwire_storage::fs::FileSystem;

use crate::node::{DIR, Logs, NOTE, Node, PAGE, appending, entry, group, seeds, taking_turns};

fn is_every_end_lost(logs: &Logs) -> bool {
    logs.values().all(|log| !log.has_its_end())
}

/// The first and the last group have written in a file of their own, and the note is at rest.
fn with_a_later_file() -> Node {
    let mut node = taking_turns(1);
    for number in [0, 3] {
        node.write(&[(group(number), appending(entry(2, format!("<{number}/2>"))))]).unwrap();
    }
    (0..2).for_each(|_| node.wal.end_note().sync().unwrap());
    node
}

#[test]
fn a_last_batch_that_was_synced_is_known_to_be_lost_and_one_that_was_not_is_torn() {
    let losses: [fn(&Node); 4] = [
        |node| node.zero_page_with("<3/2>"),
        |node| ["<0/2>", "<3/2>"].into_iter().for_each(|text| node.zero_page_with(text)),
        |node| node.disk.corrupt(&node.files()[1], |bytes| bytes.truncate(PAGE)),
        |node| node.disk.remove(&node.files()[1]).unwrap(),
    ];
    for lose in losses {
        let mut node = with_a_later_file();
        lose(&node);
        // It is told at every start, whatever else is written, until it has been written afresh.
        for index in 1..4 {
            let mut found = node.restart();
            found.remove(&group(9));
            assert!(found.len() == 4 && is_every_end_lost(&found), "{found:?}");
            node.write(&[(group(9), appending(entry(index, "another")))]).unwrap();
            node.idle();
        }
        (0..4).for_each(|number| node.rewrite(group(number)));
        assert_eq!(node.restart(), node.logs);
    }

    let mut node = with_a_later_file();
    node.write_unnoted(&[(group(1), appending(entry(2, "torn")))]);
    node.zero_page_with("torn");
    assert_eq!((node.restart(), node.wal.health().found), (node.logs, 0));
}

#[test]
fn a_file_that_comes_back_does_not_hide_that_its_writes_were_done_without() {
    let mut node = taking_turns(1);
    (2..5).for_each(|index| node.write(&[(group(0), appending(entry(index, "x")))]).unwrap());
    let (file, away) = (node.files().remove(1), Path::new("/away"));
    node.disk.rename(&file, away).unwrap();
    node.restart();
    node.write(&[(group(9), appending(entry(1, "another")))]).unwrap();
    node.disk.rename(away, &file).unwrap();
    let found = node.restart().remove(&group(0)).unwrap();
    assert!(found == node.logs[&group(0)] || !found.has_its_end(), "{found:?}");
}

#[test]
fn a_log_whose_folder_is_gone_says_so() {
    let mut node = with_a_later_file();
    node.disk.remove(Path::new(DIR)).unwrap();
    assert_eq!((node.restart(), node.wal.health().found), (Logs::new(), 1));
    node.write(&[(group(9), appending(entry(1, "later")))]).unwrap();
    node.idle();
    assert_eq!(node.wal.health().repairs, []);
    assert_eq!(node.restart()[&group(9)], node.logs[&group(9)]);
}

#[test]
fn without_its_note_a_log_vouches_for_itself_only_if_its_end_is_whole() {
    let mut node = with_a_later_file();
    node.disk.remove(Path::new(NOTE)).unwrap();
    assert_eq!(node.restart(), node.logs);

    let mut node = with_a_later_file();
    node.disk.remove(Path::new(NOTE)).unwrap();
    node.disk.corrupt(&node.files()[1], |bytes| bytes[PAGE + 70..].fill(0));
    assert!(is_every_end_lost(&node.restart()));
}

/// A power cut has left the note behind, and no crash makes a page unreadable.
#[test]
fn a_last_batch_that_the_disk_refuses_is_not_taken_for_torn() {
    let mut node = with_a_later_file();
    node.write_unnoted(&[(group(1), appending(entry(2, "synced")))]);
    node.disk.make_unreadable(&node.files()[1], 2 * PAGE as u64..3 * PAGE as u64);
    let found = node.restart();
    assert!(found.len() == 4 && is_every_end_lost(&found), "{found:?}");
}

#[test]
fn a_power_cut_that_tears_a_batch_and_the_note_loses_nothing() {
    for (operations, seed) in (0..8).flat_map(|it| seeds(50).map(move |seed| (it, seed))) {
        let mut node = with_a_later_file();
        node.disk.fail_after(operations, Fault::Stop);
        drop(node.write(&[(group(1), appending(entry(2, [1; 900])))]).and_then(|()| {
            node.wal.end_note().sync()?;
            node.write(&[(group(1), appending(entry(3, [1; 900])))])
        }));
        node.disk.power_cut(seed);
        // The first page, and one of the others, may have been in flight.
        node.disk.corrupt(Path::new(NOTE), |bytes| bytes[..2 * PAGE].fill(0));
        let found = node.restart();
        assert!(found == node.logs || found == node.intended, "{operations}, seed {seed}");
    }
}

#[test]
fn any_one_page_of_a_note_that_is_at_rest_knows_that_the_end_is_lost() {
    for kept in 0..3 {
        let mut node = with_a_later_file();
        node.disk.power_cut(kept as u64);
        node.zero_page_with("<3/2>");
        node.disk.corrupt(Path::new(NOTE), |bytes| {
            let others = bytes.chunks_mut(PAGE).enumerate().filter(|(page, _)| *page != kept);
            others.for_each(|(_, page)| page.fill(0));
        });
        assert!(is_every_end_lost(&node.restart()), "page {kept}");
    }
}

#[test]
fn rot_in_any_page_of_the_note_of_the_logs_end_is_found_by_the_scrubber() {
    for harm in 0..7 {
        let (mut node, note) = (with_a_later_file(), Path::new(NOTE));
        let (sound, page) = (node.disk.read(note).unwrap(), harm % 3 * PAGE as u64);
        match harm {
            0..3 => node.disk.rot_under_the_cache(note, page..page + 512),
            3..6 => node.disk.make_unreadable(note, page..page + 512),
            _ => node.disk.remove(note).unwrap(),
        }
        (0..2).for_each(|_| node.wal.scrub(u64::MAX).unwrap());
        assert_eq!((node.wal.health().found, node.wal.health().repaired), (1, 1));
        node.disk.power_cut(0);
        assert!(node.disk.read(note).unwrap() == sound);
    }
}
