//! For tests: a disk that refuses sectors as Linux does, and what the store must spare on it.

use std::cell::Cell;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use hopwire_model::{
    Archive, Checkpoint, Checkpoints, Claim, Entry, HistoryCopy, HistoryId, LogEntry, LogPosition,
    LogWrite, ObjectId, Repairs, Revision, Shared, Time, Write,
};
use rustix::io::Errno;

use crate::{FileStore, Opened, Options};

/// Each with its file's inode.
static REFUSED: Mutex<Vec<(u64, u64)>> = Mutex::new(Vec::new());

thread_local! {
    /// How many more of this thread's accesses are refused, before every refusal passes.
    static REFUSALS_LEFT: Cell<usize> = const { Cell::new(usize::MAX) };
}

/// Lasts until it is dropped, or its whole page is written. It holds the inode meanwhile.
struct Refusal(File);

impl Refusal {
    fn of(path: &Path, offset: usize) -> Self {
        let file = File::open(path).unwrap();
        REFUSED.lock().unwrap().push((file.metadata().unwrap().ino(), offset as u64 / 512 * 512));
        Self(file)
    }
}

impl Drop for Refusal {
    fn drop(&mut self) {
        REFUSED.lock().unwrap().retain(|&(inode, _)| inode != self.0.metadata().unwrap().ino());
    }
}

pub(crate) fn check(file: &File, range: Range<u64>, is_write: bool) -> io::Result<()> {
    let (own, unit) = (file.metadata()?.ino(), if is_write { 4096 } else { 512 });
    let mut refused = REFUSED.lock().unwrap();
    let touched = |&(inode, sector): &(u64, u64)| {
        let start = sector / unit * unit;
        (inode == own && start < range.end && range.start < start + unit).then_some(start)
    };
    let is_mended = |start| is_write && range.start <= start && start + unit <= range.end;
    if !refused.iter().filter_map(touched).all(is_mended) && REFUSALS_LEFT.get() > 0 {
        REFUSALS_LEFT.set(REFUSALS_LEFT.get() - 1);
        return Err(Errno::IO.into());
    }
    refused.retain(|it| touched(it).is_none());
    Ok(())
}

pub(crate) fn open(dir: &Path) -> Opened {
    crate::open(dir, Options { cache_bytes: 0, ..Options::default() }).unwrap()
}

fn object(number: u64) -> ObjectId {
    format!("account:{number}").parse().unwrap()
}

fn entry(number: u64) -> Entry {
    let write = Some(Write::Put(Revision::new(Time(number), 1), vec![7; 600].into()));
    let (revision, tallies) = Default::default();
    let claim = Claim { object: object(number), revision, tallies, write };
    Entry::after(None, &claim, HistoryId { time: Time(number), serial: 1 }, "key".into())
}

pub(crate) fn wait_until(mut is_done: impl FnMut() -> bool) {
    let began = Instant::now();
    while !is_done() {
        assert!(began.elapsed() < Duration::from_secs(90));
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Each in a checkpoint, and so in a block, of its own.
pub(crate) fn add(store: &mut FileStore, numbers: Range<u64>) {
    for index in numbers {
        store.append(&object(index), entry(index)).unwrap();
        let position = LogPosition { term: 1, index };
        store.begin_checkpoint(Checkpoint { position, ..Checkpoint::default() }).unwrap();
        wait_until(|| store.checkpointed().unwrap() == position);
    }
}

fn assert_has(store: &mut FileStore, numbers: Range<u64>) {
    numbers.for_each(|it| assert_eq!(store.head(&object(it)).unwrap(), Some(entry(it))));
}

fn archive_of(count: u64, name: &str) -> Vec<u8> {
    let dir = tempfile::tempdir().unwrap();
    add(&mut open(dir.path()).store, 1..count + 1);
    fs::read(dir.path().join("data/archive").join(name)).unwrap()
}

#[test]
fn an_append_spares_a_sector_that_is_refused_beside_it_or_under_it() {
    for (name, offset) in [("history", 0), ("history", 1100), ("blocks", 0)] {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("data/archive").join(name);
        add(&mut open(dir.path()).store, 1..3);
        let refusal = Refusal::of(&path, offset);
        add(&mut open(dir.path()).store, 3..4);
        let mut store = open(dir.path()).store;
        add(&mut store, 4..9);
        assert_has(&mut store, 3..9);
        drop(refusal);
        assert_has(&mut store, 1..9);
        add(&mut store, 9..10);
        assert!(fs::read(&path).unwrap() == archive_of(9, name), "{name} at {offset}");
        assert!(!path.with_extension("aside").exists());
    }
}

#[test]
fn a_sector_that_is_refused_for_good_beside_an_append_is_repaired() {
    let (dir, sound) = (tempfile::tempdir().unwrap(), archive_of(3, "history"));
    let (mut store, path) = (open(dir.path()).store, dir.path().join("data/archive/history"));
    add(&mut store, 1..3);
    let _refusal = Refusal::of(&path, 1100);
    add(&mut store, 3..4);
    wait_until(|| {
        store.poll_repairs().unwrap();
        for range in store.health().repairs.into_iter().filter_map(|it| it.wanted) {
            let bytes = sound[range.start as usize..range.end as usize].to_vec();
            let copy = HistoryCopy { bytes: bytes.into(), ..HistoryCopy::default() };
            store.take_copy(1, range, copy, Shared::Everything).unwrap();
        }
        store.health().repaired > 0
    });
    assert!(fs::read(&path).unwrap() == sound);
}

#[test]
fn a_sector_that_is_refused_while_a_deleted_history_is_put_back_is_fetched_later() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, path) = (open(dir.path()).store, dir.path().join("data/archive/history"));
    add(&mut store, 1..9);
    let refusal = Refusal::of(&path, 600);
    fs::remove_file(&path).unwrap();
    add(&mut store, 9..10);
    drop(refusal);
    add(&mut store, 10..11);
    assert!(fs::read(&path).unwrap() == archive_of(10, "history"));
}

#[test]
fn a_refusal_that_passes_during_a_start_does_not_make_the_history_anothers() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("data/archive/history");
    add(&mut open(dir.path()).store, 1..3);
    let history = fs::read(&path).unwrap();
    for count in 0..40 {
        let refusals = [0, 1100].map(|offset| Refusal::of(&path, offset));
        REFUSALS_LEFT.set(count);
        let mut store = open(dir.path()).store;
        drop(refusals);
        assert!(fs::read(&path).unwrap() == history, "it was set aside after {count} refusals");
        assert_has(&mut store, 1..3);
    }
}

#[test]
fn manifests_that_are_refused_at_one_start_are_there_at_the_next() {
    let dir = tempfile::tempdir().unwrap();
    add(&mut open(dir.path()).store, 1..3);
    let refusals = ["data/manifest", "data/manifest.copy"];
    let refusals = refusals.map(|name| Refusal::of(&dir.path().join(name), 0));
    assert_eq!(open(dir.path()).checkpoint, None);
    drop(refusals);
    let Opened { mut store, checkpoint, .. } = open(dir.path());
    assert_eq!(checkpoint.map(|it| it.position.index), Some(2));
    wait_until(|| store.poll_repairs().is_ok() && store.health().repairs.is_empty());
    assert_has(&mut store, 1..3);
}

#[test]
fn the_log_spares_a_sector_that_is_refused_at_a_start_or_beside_a_write() {
    let entry =
        |index| LogEntry { position: LogPosition { term: 1, index }, data: vec![7; 600].into() };
    let write = |index| [LogWrite { entries: vec![entry(index)], ..LogWrite::default() }];
    let vote = [LogWrite { term_and_vote: Some("vote".into()), ..LogWrite::default() }];
    // In the first batch, and in the last.
    for (offset, is_restarted) in [(0, false), (0, true), (1600, false), (1600, true)] {
        let dir = tempfile::tempdir().unwrap();
        let mut log = open(dir.path()).log;
        (1..=3).for_each(|index| log.write(&write(index)).unwrap());
        let segment = fs::read_dir(dir.path().join("data/log")).unwrap().next().unwrap();
        let refusal = Refusal::of(&segment.unwrap().path(), offset);
        if is_restarted {
            drop(log);
            log = open(dir.path()).log;
        }
        log.write(&vote).unwrap();
        drop((log, refusal));
        let Opened { saved_log, store, .. } = open(dir.path());
        assert_eq!(saved_log.entries, [1, 2, 3].map(entry), "{offset} {is_restarted}");
        assert_eq!((saved_log.term_and_vote, store.health().found), (Some("vote".into()), 0));
    }
}
