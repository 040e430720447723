//! The folder in which an audit keeps its place.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use hopwire_model::{Digest, HistoryId, encoding};
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::past::Past;
use crate::{ClusterDigest, Error, Finding, Result, Total};

const SAVE_EVERY: Duration = Duration::from_secs(30);
/// Until it is saved, an entry may take about this much memory that no cache can give up.
const UNSAVED_ENTRY_BYTES: usize = 256;

/// All that an audit has concluded so far. `digest.at` is how far that is.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub from: HistoryId,
    pub digest: ClusterDigest,
    /// The last transaction and its hash, by which to know the same record again.
    pub last: Option<(HistoryId, Digest)>,
    pub entries: u64,
    pub replayed: u64,
    pub totals: Vec<Total>,
    /// The roots of the kept digests that the record has been held against.
    pub held_against: Vec<Digest>,
    pub findings: Vec<Finding>,
}

pub(crate) struct Workspace {
    path: PathBuf,
    pub past: Past,
    unsaved_entries_max: u64,
    saved_entries: u64,
    saved_at: Instant,
}

impl Workspace {
    /// Returns the progress of the audit that last worked here, if any did.
    pub fn open(dir: &Path, memory_bytes: usize) -> Result<(Self, Option<Progress>)> {
        let (path, past) = (dir.join("standing"), Past::open(dir, memory_bytes)?);
        let progress = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            read => Some(decode(&read.at(&path)?).filter(|saved| past.reaches(saved.digest.at))),
        };
        let progress = progress.map(|saved| saved.ok_or(Error::CannotResume("it is damaged")));
        let progress = progress.transpose()?;
        let workspace = Self {
            path,
            past,
            unsaved_entries_max: (memory_bytes / UNSAVED_ENTRY_BYTES) as u64,
            saved_entries: progress.as_ref().map_or(0, |saved| saved.entries),
            saved_at: Instant::now(),
        };
        Ok((workspace, progress))
    }

    pub fn save_if_due(&mut self, progress: &Progress) -> Result<()> {
        let is_due = progress.entries - self.saved_entries >= self.unsaved_entries_max
            || self.saved_at.elapsed() >= SAVE_EVERY;
        if is_due { self.save(progress) } else { Ok(()) }
    }

    /// The past goes first, so that it is never behind the progress.
    pub fn save(&mut self, progress: &Progress) -> Result<()> {
        self.past.save(progress.digest.at)?;
        let body = encoding::encode(progress);
        let draft = self.path.with_extension("new");
        let mut file = File::create(&draft).at(&draft)?;
        file.write_all(&[&Digest::of(&body).0[..], &body].concat()).at(&draft)?;
        file.sync_all().and_then(|()| fs::rename(&draft, &self.path)).at(&draft)?;
        (self.saved_entries, self.saved_at) = (progress.entries, Instant::now());
        Ok(())
    }
}

fn decode(bytes: &[u8]) -> Option<Progress> {
    let (hash, body) = bytes.split_first_chunk()?;
    encoding::decode(body).ok().filter(|_| Digest::of(body) == Digest(*hash))
}
