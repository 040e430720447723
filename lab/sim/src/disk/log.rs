//! The real log on a simulated disk. Whatever is read from it is held against what was written.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use hopwire_disk::Fault;
use hopwire_model::{GroupId, LogEntry, LogWrite, SavedLog};
use hopwire_storage::{Wal, WalOptions};
use rand::Rng;

use super::Disk;
use crate::chance::Chance;

const DIR: &str = "/log";
/// A real node syncs the note of the log's end ten times a second.
const BATCHES_PER_NOTE_SYNC: u64 = 16;
/// Is written in order to be destroyed.
const DOOMED: &[u8] = b"a write that will be lost";

impl Disk {
    /// With limits so small that a short run fills segments, and copies records out of them.
    pub fn open_log(&mut self, random: &mut impl Rng) -> Wal {
        let segment_bytes = random.pick(&[8 << 10, 32 << 10, 256 << 10]);
        let seed = random.random();
        let options = WalOptions {
            segment_bytes,
            slack_bytes: segment_bytes * random.pick(&[0, 8]),
            spare_segments: random.pick(&[0, 2]),
            ..WalOptions::new(seed)
        };
        let (wal, logs) = open(&self.files, options);
        assert_eq!(logs, self.logs, "a start read something other than was written");
        self.votes = logs.into_iter().map(|(group, log)| (group, log.term_and_vote)).collect();
        wal
    }

    pub fn log(&self, group: GroupId) -> SavedLog {
        self.logs.get(&group).cloned().unwrap_or_default()
    }

    pub fn write_log(&mut self, wal: &mut Wal, writes: &[(GroupId, LogWrite)]) {
        wal.write(writes).expect("a sound disk");
        if wal.stats().batches.is_multiple_of(BATCHES_PER_NOTE_SYNC) {
            wal.end_note().sync().expect("a sound disk");
        }
        self.logs_replaced += writes.iter().filter(|(_, write)| write.clear).count();
        self.apply(writes);
    }

    pub fn remove_log(&mut self, wal: &mut Wal, group: GroupId) {
        wal.remove(group).expect("a sound disk");
        self.logs.remove(&group);
        self.votes.remove(&group);
    }

    pub fn read_log(&self, wal: &mut Wal, group: GroupId) -> SavedLog {
        let log = wal.read(group).expect("a sound disk");
        assert_eq!(log, self.log(group), "{group} read something other than it wrote");
        log
    }

    /// The process ends at any step of writing `writes`. Returns whether they survive.
    pub fn end_while_writing(
        &mut self,
        wal: &mut Wal,
        writes: &[(GroupId, LogWrite)],
        loses_power: bool,
        random: &mut impl Rng,
    ) -> bool {
        let fault = random.pick(&[Fault::Stop, Fault::Stop, Fault::Error, Fault::FailedSync]);
        self.files.fail_after(random.random_range(0..5), fault);
        let is_synced = wal.write(writes).is_ok();
        if loses_power {
            self.files.power_cut(random.random())
        } else {
            self.files.kill()
        }
        let found = self.peek();
        let survive = is_synced || found != self.logs;
        if survive {
            self.apply(writes);
        }
        assert_eq!(found, self.logs, "a crash kept neither all of a batch nor none");
        survive
    }

    /// Makes the disk of a node that is down hold `log`, with real damage where it has lost writes.
    pub fn forge_log(&mut self, group: GroupId, mut log: SavedLog, seed: u64) {
        let (mut wal, _) = open(&self.files, WalOptions::new(seed));
        let write = |entries: &[LogEntry]| {
            let (entries, term_and_vote) = (entries.to_vec(), log.term_and_vote.clone());
            (group, LogWrite { entries, term_and_vote, ..LogWrite::default() })
        };
        let doomed = [LogEntry::command(log.reach.unwrap_or_default(), DOOMED.into())];
        wal.remove(group).expect("a sound disk");
        for entries in &log.before_damage {
            wal.write(&[write(entries), write(&doomed)]).expect("a sound disk");
        }
        wal.write(&[write(&log.entries)]).expect("a sound disk");
        let newest = self.log_files().pop().expect("it has just been written");
        self.files.corrupt(&newest, |bytes| {
            while let Some(start) = bytes.windows(DOOMED.len()).position(|it| it == DOOMED) {
                bytes[start..][..DOOMED.len()].fill(0);
            }
        });
        log.reach = self.peek().get(&group).and_then(|found| found.reach);
        self.logs.insert(group, log);
        self.logs.retain(|_, log| *log != SavedLog::default());
    }

    /// Oldest first.
    pub(super) fn log_files(&self) -> Vec<PathBuf> {
        self.files.files(DIR)
    }

    /// After harm to the files of a node that is down.
    pub fn accept_damaged_log(&mut self) {
        self.logs = self.peek();
    }

    /// Lets a running log find all its damage, and give up the segments. Returns the groups that
    /// have lost something.
    pub fn scrub_log(&mut self, wal: &mut Wal) -> Vec<GroupId> {
        // The first call only finishes the pass that is under way.
        (0..2).try_for_each(|_| wal.scrub(u64::MAX)).expect("a sound disk");
        while wal.maintain().expect("a sound disk") {}
        self.take_damaged(wal)
    }

    pub fn take_damaged(&mut self, wal: &mut Wal) -> Vec<GroupId> {
        let damaged = wal.take_damaged();
        self.logs.extend(damaged.iter().map(|&it| (it, wal.read(it).expect("a sound disk"))));
        damaged
    }

    /// Each record repeats its group's last term and vote, even if damage has since taken them.
    fn apply(&mut self, writes: &[(GroupId, LogWrite)]) {
        for (group, write) in writes {
            let vote = self.votes.entry(*group).or_default();
            *vote = write.term_and_vote.clone().or(vote.take());
            let log = self.logs.entry(*group).or_default();
            log.apply(write);
            log.term_and_vote.clone_from(vote);
        }
        self.logs.retain(|_, log| *log != SavedLog::default());
    }

    /// What a start would find. A real one would change the disk, by syncing it.
    fn peek(&self) -> BTreeMap<GroupId, SavedLog> {
        open(&self.files.snapshot(), WalOptions::new(0)).1
    }
}

fn open(files: &hopwire_disk::Disk, options: WalOptions) -> (Wal, BTreeMap<GroupId, SavedLog>) {
    Wal::open(files.file_system(), Path::new(DIR), options).expect("a sound disk")
}
