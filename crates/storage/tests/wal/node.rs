//! Groups that write at random, and what their logs should then hold.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use hopwire_disk::Disk;
use hopwire_model::{
    ControllerId, GroupId, LogEntry, LogPosition, LogWrite, SavedLog, StoreResult,
};
use hopwire_storage::{Wal, WalOptions};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const PAGE: usize = 4096;
pub const SEGMENT_BYTES: u64 = 16 << 10;
pub const DIR: &str = "/node/log";
pub const NOTE: &str = "/node/log.end";

pub type Logs = BTreeMap<GroupId, SavedLog>;

pub fn seeds(default: u64) -> Range<u64> {
    0..std::env::var("SEEDS").map_or(default, |count| count.parse().unwrap())
}

pub fn group(number: u16) -> GroupId {
    number.checked_sub(1).map_or(GroupId::Directory, |it| GroupId::Controller(ControllerId(it)))
}

pub fn entry(index: u64, data: impl Into<Vec<u8>>) -> LogEntry {
    LogEntry::command(LogPosition { term: 1, index }, data.into().into())
}

pub fn appending(entry: LogEntry) -> LogWrite {
    let term_and_vote = Some(entry.position.index.to_le_bytes().to_vec().into());
    LogWrite { entries: vec![entry], term_and_vote, ..LogWrite::default() }
}

pub fn options(seed: u64) -> WalOptions {
    let (segment_bytes, slack_bytes) = (SEGMENT_BYTES, 3 * SEGMENT_BYTES);
    WalOptions { segment_bytes, slack_bytes, spare_segments: 2, ..WalOptions::new(seed) }
}

pub fn try_open(disk: &Disk, seed: u64) -> StoreResult<(Wal, Logs)> {
    Wal::open(disk.file_system(), Path::new(DIR), options(seed))
}

/// Four groups, of which group `n` writes "`n`/`index`" alone in each of its batches.
pub fn taking_turns(rounds: u64) -> Node {
    let mut node = Node::new(0);
    for (index, number) in (1..=rounds).flat_map(|index| (0..4).map(move |it| (index, it))) {
        node.write(&[(group(number), appending(entry(index, format!("<{number}/{index}>"))))])
            .unwrap();
    }
    node
}

pub struct Node {
    pub disk: Disk,
    pub wal: Wal,
    /// After every write that has returned.
    pub logs: Logs,
    /// The same with the one that has been begun.
    pub intended: Logs,
    /// Every entry that was ever written.
    pub entries: Vec<(GroupId, LogEntry)>,
    pub random: ChaCha8Rng,
}

impl Node {
    pub fn new(seed: u64) -> Self {
        Self::on(Disk::new(), seed)
    }

    pub fn on(disk: Disk, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (wal, logs) = try_open(&disk, random.random()).unwrap();
        Self { disk, wal, intended: logs.clone(), logs, entries: Vec::new(), random }
    }

    /// Kills the process, and leaves `logs` as they were.
    pub fn restart(&mut self) -> Logs {
        self.disk.kill();
        let (wal, logs) = try_open(&self.disk, self.random.random()).unwrap();
        self.wal = wal;
        logs
    }

    pub fn write(&mut self, writes: &[(GroupId, LogWrite)]) -> StoreResult<()> {
        for (id, write) in writes {
            self.intended.entry(*id).or_default().apply(write);
            self.entries.extend(write.entries.iter().map(|entry| (*id, entry.clone())));
        }
        self.wal.write(writes)?;
        writes.iter().for_each(|(id, write)| self.logs.entry(*id).or_default().apply(write));
        Ok(())
    }

    /// Any one call. Of six groups, the later ones seldom write, and so pin old segments.
    pub fn step(&mut self) -> StoreResult<()> {
        let random = &mut self.random;
        let mut any_group = || group(random.random_range(1..64u16).trailing_zeros() as u16);
        let groups = [(); 4].map(|()| any_group());
        match self.random.random_range(0..100) {
            0 => {
                self.intended.remove(&groups[0]);
                self.wal.remove(groups[0])?;
                self.logs.remove(&groups[0]);
                Ok(())
            }
            1..15 => self.wal.maintain().map(drop),
            15..20 => self.wal.scrub(10_000),
            20..25 => self.wal.end_note().sync(),
            _ => {
                let (mut logs, count) = (self.logs.clone(), self.random.random_range(1..=4));
                let writes = groups[..count].iter().map(|&id| {
                    let log = logs.entry(id).or_default();
                    let write = random_write(log, &mut self.random);
                    log.apply(&write);
                    (id, write)
                });
                let writes: Vec<_> = writes.collect();
                self.write(&writes)
            }
        }
    }

    pub fn run(&mut self, steps: u32) {
        (0..steps).for_each(|_| self.step().unwrap());
    }

    pub fn idle(&mut self) {
        assert!((0..1000).any(|_| !self.wal.maintain().unwrap()), "it never comes to rest");
    }

    /// What consensus does when it is told of damage.
    pub fn rewrite(&mut self, id: GroupId) {
        let SavedLog { entries, term_and_vote, .. } = self.logs[&id].clone();
        self.write(&[(id, LogWrite { clear: true, entries, term_and_vote, ..Default::default() })])
            .unwrap();
    }

    /// Makes the writes as far as their sync, and no further, as if the power then failed.
    pub fn write_unnoted(&mut self, writes: &[(GroupId, LogWrite)]) {
        let note = self.disk.corrupt(Path::new(NOTE), |bytes| bytes.clone());
        self.wal.write(writes).unwrap();
        self.disk.corrupt(Path::new(NOTE), |bytes| *bytes = note);
    }

    pub fn files(&self) -> Vec<PathBuf> {
        self.disk.files(DIR)
    }

    /// Overwrites the page that holds `text`.
    pub fn zero_page_with(&self, text: &str) {
        for file in self.files() {
            self.disk.corrupt(&file, |bytes| {
                let holds =
                    |page: &&mut [u8]| page.windows(text.len()).any(|it| it == text.as_bytes());
                bytes.chunks_mut(PAGE).filter(holds).for_each(|page| page.fill(0));
            });
        }
    }
}

fn random_write(log: &SavedLog, random: &mut impl Rng) -> LogWrite {
    let first = log.entries.first().map_or(1, |entry| entry.position.index);
    let next = log.entries.last().map_or(random.random_range(1..500), |it| it.position.index + 1);
    let start = if random.random_ratio(1, 10) { random.random_range(first..=next) } else { next };
    let entries = (start..start + random.random_range(0..4)).map(|index| {
        let bytes = if random.random_ratio(1, 30) { 9000 } else { 120 };
        entry(index, vec![random.random(); random.random_range(0..bytes)])
    });
    let entries = entries.collect();
    let votes = log.term_and_vote.is_none() || random.random_ratio(1, 10);
    LogWrite {
        entries,
        clear: random.random_ratio(1, 100),
        trim_below: random.random_ratio(1, 10).then(|| random.random_range(first..=next)),
        term_and_vote: votes.then(|| random.random::<[u8; 9]>().to_vec().into()),
        ..LogWrite::default()
    }
}
