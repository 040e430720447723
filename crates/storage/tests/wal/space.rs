use std::path::Path;

use hopwire_disk::Disk;
use hopwire_model::LogWrite;
use hopwire_storage::{Room, Wal, WalOptions};

use crate::node::{DIR, Node, PAGE, SEGMENT_BYTES, appending, entry, group};

const NOTE_BYTES: u64 = 3 * PAGE as u64;

/// Group 0 writes 4 MB, and needs only the last entry. Returns the most that the segments held.
fn churn(node: &mut Node, mut beside: impl FnMut(&mut Node, u64)) -> u64 {
    let most = (1..=2000).map(|index| {
        let write = LogWrite { trim_below: Some(index), ..appending(entry(index, [7; 2000])) };
        node.write(&[(group(0), write)]).unwrap();
        beside(node, index);
        node.disk.used_bytes() - NOTE_BYTES
    });
    most.max().unwrap()
}

#[test]
fn trimmed_segments_are_used_again_and_nothing_is_copied() {
    let mut node = Node::new(0);
    assert_eq!(churn(&mut node, |_, _| {}), 2 * SEGMENT_BYTES);
    assert_eq!(node.wal.stats().copied_bytes, 0);
}

#[test]
fn a_thousand_idle_groups_do_not_pin_the_disk() {
    let mut node = Node::new(0);
    let founding: Vec<_> = (1..=1000).map(|it| (group(it), appending(entry(1, "idle")))).collect();
    node.write(&founding).unwrap();
    let live = node.wal.stats().live_bytes;
    let most = churn(&mut node, |_, _| {});
    assert!(most < 4 * live + 8 * SEGMENT_BYTES, "{most} bytes for {live}");
    assert_eq!(node.restart(), node.logs);
}

#[test]
fn a_group_that_never_trims_costs_a_multiple_of_its_own_log_and_stalls_no_write() {
    let (mut node, mut copied) = (Node::new(0), 0);
    let most = churn(&mut node, |node, index| {
        let copied_before = std::mem::replace(&mut copied, node.wal.stats().copied_bytes);
        assert!(copied - copied_before < 20_000);
        node.write(&[(group(1), appending(entry(index, [1; 200])))]).unwrap();
    });
    let stats = node.wal.stats();
    assert!(most < 4 * stats.live_bytes, "{most} bytes for {stats:?}");
    assert!(stats.copied_bytes < stats.written_bytes / 2, "{stats:?}");
    assert_eq!(node.restart(), node.logs);
}

#[test]
fn a_log_that_shrinks_gives_its_files_back() {
    let mut node = Node::new(0);
    node.write(&[(group(2), appending(entry(1, "idle")))]).unwrap();
    for index in 1..200 {
        node.write(&[(group(1), appending(entry(index, [1; 4000])))]).unwrap();
    }
    node.wal.remove(group(1)).unwrap();
    node.idle();
    assert!(node.files().len() <= 5);
    assert_eq!(node.restart().into_keys().collect::<Vec<_>>(), [group(2)]);
}

#[test]
fn the_log_goes_round_on_a_disk_that_something_else_keeps_full() {
    const CUSHION_BYTES: u64 = 1 << 20;
    let (disk, room, dir) = (Disk::new(), Room::default(), Path::new(DIR));
    let options = WalOptions { room: room.clone(), ..WalOptions::new(0) };
    let wal = Wal::open(disk.file_system(), dir, options).unwrap().0;
    let mut node = Node { wal, disk: disk.clone(), ..Node::new(0) };
    node.write(&[(group(1), appending(entry(1, "idle")))]).unwrap();
    let cushion = || room.keep_cushion(&*disk.file_system(), dir, CUSHION_BYTES);
    let mut left = vec![cushion()];
    for index in 1..=6000 {
        disk.set_capacity(Some(disk.used_bytes()));
        let trim_below = (index % 100 == 0).then_some(index);
        node.write(&[(group(0), LogWrite { trim_below, ..appending(entry(index, "x")) })]).unwrap();
        node.idle();
        left.extend((index % 3000 == 0).then(cushion));
    }
    assert!(left[2] > 0 && left[2] == left[1], "the cushion wears away: {left:?}");
    disk.set_capacity(None);
    assert_eq!(cushion(), CUSHION_BYTES);
    assert_eq!(node.restart(), node.logs);
}

#[test]
fn a_node_that_restarts_on_a_full_disk_keeps_some_of_the_room_that_it_left() {
    let (disk, dir) = (Disk::new(), Path::new(DIR));
    let _wal = Wal::open(disk.file_system(), dir, WalOptions::new(0)).unwrap();
    disk.set_capacity(Some(disk.used_bytes() + (1 << 20)));
    assert_eq!(Room::default().keep_cushion(&*disk.file_system(), dir, 1 << 20), 1 << 19);
}
