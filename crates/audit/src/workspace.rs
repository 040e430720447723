//! The folder in which an audit keeps its place.
//!
//! Saving goes on beside the audit, a few shards of the past at a time, so that neither the cores
//! nor others who share the disk wait for it. The progress noted when a round of saving began is
//! written when the round ends. So the past is never behind it.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use hopwire_model::{Digest, Eras, HistoryId, encoding};
use hopwire_storage::fs::{FileSystem, OsFileSystem};
use same_file::Handle;
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::export::FirstRuns;
use crate::past::{Past, Reach, SHARDS, SYNCING_AT_ONCE};
use crate::{ClusterDigest, Error, Finding, Result, Reuses, Total};

const SAVE_EVERY: Duration = Duration::from_secs(30);
const SAVE_POLL: Duration = Duration::from_millis(2);
/// Until it is saved, an entry may take about this much memory that no cache can give up, and its state's.
const UNSAVED_ENTRY_BYTES: usize = 256;

/// All that an audit has concluded so far. `digest.at` is how far that is.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub from: HistoryId,
    pub digest: ClusterDigest,
    /// The same at the start of the last source that began late, by which to know that one again.
    pub opening: Option<ClusterDigest>,
    pub eras: Eras,
    pub versions: FirstRuns,
    /// The last transaction and its hash, by which to know the same record again.
    pub last: Option<(HistoryId, Digest)>,
    pub entries: u64,
    pub replayed: u64,
    pub totals: Vec<Total>,
    pub reuses: Reuses,
    /// By which those were judged.
    pub receipt_retention: Duration,
    pub believes_shorter_retentions: bool,
    /// The name of each kept digest that the record has matched, and how many transactions there
    /// were by its cut.
    pub held_against: Vec<(Digest, u64)>,
    pub findings: Vec<Finding>,
    /// It is saved after the rest, and is `None` in a folder of a release that did not save it.
    #[serde(skip)]
    pub unjudged: Option<Reuses>,
}

impl Progress {
    /// The entries in the past, which has one for each use of a key too.
    fn stored(&self) -> u64 {
        self.entries + self.digest.transactions
    }
}

pub(crate) struct Workspace {
    dir: PathBuf,
    /// What `dir` named at the start. It is locked.
    folder: Handle,
    path: PathBuf,
    pub past: Past,
    is_temporary: bool,
    /// These count entries as [`weight`] does.
    unsaved_entries_max: u64,
    saved_entries: u64,
    saved_at: Instant,
    round: Option<Round>,
}

/// A saving of every shard, and the progress as it began.
struct Round {
    progress: Vec<u8>,
    entries: u64,
    began: Instant,
    shards_begun: usize,
}

impl Workspace {
    /// Returns the progress of the audit that last worked here, if any did.
    pub fn open(
        dir: &Path,
        memory_bytes: usize,
        is_temporary: bool,
    ) -> Result<(Self, Option<Progress>)> {
        let folder = OsFileSystem.create_dir(dir).and_then(|()| Handle::from_path(dir)).at(dir)?;
        folder.as_file().try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::CannotResume("another audit is using it"),
            TryLockError::Error(cause) => Error::Workspace(cause.to_string()),
        })?;
        let (path, past) = (dir.join("standing"), Past::open(dir, memory_bytes, is_temporary)?);
        let progress = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            read => Some(decode(&read.at(&path)?).filter(|saved| past.reaches(saved.digest.at))),
        };
        let progress = progress.map(|saved| saved.ok_or(Error::CannotResume("it is damaged")));
        let progress = progress.transpose()?;
        let workspace = Self {
            dir: dir.into(),
            folder,
            path,
            past,
            is_temporary,
            unsaved_entries_max: (memory_bytes / UNSAVED_ENTRY_BYTES) as u64,
            saved_entries: progress.as_ref().map_or(0, Progress::stored),
            saved_at: Instant::now(),
            round: None,
        };
        Ok((workspace, progress))
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// For between windows. It waits only if the disk has fallen so far behind that memory would
    /// pass its bound.
    pub fn keep_saving(&mut self, progress: &Progress) -> Result<()> {
        let unsaved = weight(progress, &self.past) - self.saved_entries;
        let is_old = !self.is_temporary && self.saved_at.elapsed() >= SAVE_EVERY;
        if self.round.is_none() && (is_old || unsaved >= self.unsaved_entries_max / 2) {
            self.round = Some(Round::begin(progress, &self.past));
        }
        match unsaved >= self.unsaved_entries_max {
            true => self.finish_round(progress),
            false => self.advance_round(progress, SYNCING_AT_ONCE),
        }
    }

    /// The stores go by their paths, where another audit may have begun since a move.
    fn check_is_in_place(&self) -> Result<()> {
        let moved = || Error::Workspace(format!("{} was moved or deleted", self.dir.display()));
        Handle::from_path(&self.dir)
            .is_ok_and(|it| it == self.folder)
            .then_some(())
            .ok_or_else(moved)
    }

    /// Saves all of `progress`, if anyone will come back for it.
    pub fn leave(&mut self, progress: &Progress) -> Result<()> {
        if self.is_temporary {
            return Ok(());
        }
        self.finish_round(progress)?;
        self.round = Some(Round::begin(progress, &self.past));
        self.finish_round(progress)
    }

    fn finish_round(&mut self, progress: &Progress) -> Result<()> {
        while self.round.is_some() {
            self.advance_round(progress, SHARDS)?;
            std::thread::sleep(SAVE_POLL);
        }
        Ok(())
    }

    fn advance_round(&mut self, now: &Progress, at_once: usize) -> Result<()> {
        self.check_is_in_place()?;
        let Some(round) = &mut self.round else { return Ok(()) };
        let saving = self.past.saving()?;
        let is_done = saving == 0 && round.shards_begun == SHARDS;
        for number in (round.shards_begun..SHARDS).take(at_once.saturating_sub(saving)) {
            let through = Reach { cut: now.digest.at, root: now.digest.root(&now.eras) };
            self.past.begin_save(number, through)?;
            round.shards_begun += 1;
        }
        if let Some(round) = self.round.take_if(|_| is_done) {
            self.write_standing(&round.progress)?;
            (self.saved_entries, self.saved_at) = (round.entries, round.began);
        }
        Ok(())
    }

    fn write_standing(&self, body: &[u8]) -> Result<()> {
        write_whole(&self.path, &[&Digest::of(body).0[..], body].concat())?;
        self.folder.as_file().sync_all().at(&self.dir)
    }
}

/// After a crash the file is whole, or as it was. Its folder has yet to be synced.
pub(crate) fn write_whole(path: &Path, bytes: &[u8]) -> Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::options()
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(&draft)
        .at(&draft)?;
    file.write_all(bytes).at(&draft)?;
    file.sync_all().and_then(|()| fs::rename(&draft, path)).at(&draft)
}

impl Round {
    fn begin(progress: &Progress, past: &Past) -> Self {
        let entries = weight(progress, past);
        let progress = encoding::encode(&(progress, &progress.unjudged));
        Self { progress, entries, began: Instant::now(), shards_begun: 0 }
    }
}

/// The entries in the past, with each large state as so many more.
fn weight(progress: &Progress, past: &Past) -> u64 {
    progress.stored() + past.state_bytes() / UNSAVED_ENTRY_BYTES as u64
}

fn decode(bytes: &[u8]) -> Option<Progress> {
    let (hash, body) = bytes.split_first_chunk()?;
    let saved = encoding::decode(body).map(|(rest, unjudged)| Progress { unjudged, ..rest });
    saved.or_else(|_| encoding::decode(body)).ok().filter(|_| Digest::of(body) == Digest(*hash))
}

#[cfg(test)]
mod tests {
    use hopwire_model::{Change, Entry, Item, Seq, State, Tallies, Time, Transaction, Version};

    use super::*;

    const OBJECTS: u64 = 100;
    const WINDOW: u64 = 10;

    /// The objects take turns, so the entry before is always `OBJECTS` transactions back.
    fn transaction(time: u64) -> Transaction {
        let history_id = HistoryId::cut_at(Time(time));
        let (request, version, hash) = ("key".into(), Version::default(), Digest::default());
        let entry =
            Entry { seq: Seq(0), history_id, request, change: Change::Added, version, hash };
        let object = format!("cell:{}", time % OBJECTS).parse().unwrap();
        Transaction::of(history_id, [Item::Entry(object, entry)])
    }

    fn take_window(workspace: &mut Workspace, progress: &mut Progress) {
        let times = progress.entries + 1..=progress.entries + WINDOW;
        let window: Vec<_> = times.clone().map(transaction).collect();
        for (time, before) in times.zip(workspace.past.add(&window).unwrap().entries) {
            let found = before[0].get().map(|entry| (entry.history_id.time.0, entry.seq.0));
            assert_eq!(found, (time > OBJECTS).then(|| (time - OBJECTS, (time - 1) / OBJECTS)));
        }
        progress.entries += WINDOW;
        progress.digest.at = HistoryId::cut_at(Time(progress.entries));
        workspace.keep_saving(progress).unwrap();
        // So that a round takes the same steps on any disk.
        while workspace.past.saving().unwrap() > 0 {
            std::thread::sleep(SAVE_POLL);
        }
        assert!(progress.entries - workspace.saved_entries <= workspace.unsaved_entries_max);
    }

    #[test]
    fn large_objects_are_saved_before_they_pass_the_bound() {
        const BOUND: usize = 1 << 20;
        let dir = tempfile::tempdir().unwrap();
        let (mut workspace, _) = Workspace::open(dir.path(), BOUND, false).unwrap();
        let mut progress = Progress::default();
        for time in 1..=10 {
            let mut large = transaction(time);
            let state = State { plain: vec![7; BOUND / 10].into(), tallies: Tallies::default() };
            large.entries[0].1.version.state = Some(state);
            workspace.past.add(&[large]).unwrap();
            (progress.entries, progress.digest.at) = (time, HistoryId::cut_at(Time(time)));
            workspace.keep_saving(&progress).unwrap();
        }
        assert!(workspace.path.exists(), "no round of saving has ended");
    }

    #[test]
    fn an_audit_that_crashes_while_saving_goes_on_from_its_last_whole_round() {
        let dir = tempfile::tempdir().unwrap();
        let mut saved_entries = 0;
        for _crash in 0..3 {
            let (mut workspace, saved) =
                Workspace::open(dir.path(), 200 * UNSAVED_ENTRY_BYTES, false).unwrap();
            let mut progress = saved.unwrap_or_default();
            assert_eq!(progress.entries, saved_entries);
            while workspace.saved_entries == saved_entries || workspace.round.is_none() {
                take_window(&mut workspace, &mut progress);
            }
            saved_entries = workspace.saved_entries;
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_full_disk_ends_the_audit_and_the_folder_serves_again_once_there_is_room() {
        let dir = tempfile::tempdir().unwrap();
        let (mut workspace, _) = Workspace::open(dir.path(), 1 << 20, false).unwrap();
        let mut progress = Progress::default();
        take_window(&mut workspace, &mut progress);
        let draft = dir.path().join("past-0/manifest.new");
        fs::create_dir_all(draft.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink("/dev/full", &draft).unwrap();
        let (tell, told) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            let left = workspace.leave(&progress);
            drop(workspace);
            tell.send(left)
        });
        let left = told.recv_timeout(Duration::from_secs(90)).expect("it waits for room");
        assert!(left.unwrap_err().to_string().contains("full"));

        fs::remove_file(draft).unwrap();
        let (mut workspace, saved) = Workspace::open(dir.path(), 1 << 20, false).unwrap();
        let mut progress = saved.unwrap_or_default();
        take_window(&mut workspace, &mut progress);
        workspace.leave(&progress).unwrap();
    }
}
