//! Opening a data directory, whatever has happened to it.

use std::fs::{self, File, TryLockError};
use std::io;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use hopwire_model::{Checkpoint, Damage, SavedLog, StoreError, StoreResult};
use tracing::error;

use crate::fault::At;
use crate::index::Shelf;
use crate::manifest::Manifest;
use crate::{FileStore, Log};

#[derive(Clone, Debug)]
pub struct Options {
    /// About how long receipts are kept, which shapes their index. The replica says when they expire.
    pub receipt_retention: Duration,
    /// Memory for the latest entries of objects, and for pieces of the indexes.
    pub cache_bytes: usize,
    /// The log is kept, and given up, in files of about this size.
    pub log_segment_bytes: u64,
    /// Histories are written, summarised and sent to peers in pieces of about this size.
    pub block_bytes: usize,
    /// It will never be opened again, so checkpoints only free memory, and histories are not synced.
    pub is_scratch: bool,
    /// How fast to read everything in the background, looking for damage, if at all.
    pub scrub_bytes_per_second: Option<NonZeroU64>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            receipt_retention: Duration::from_secs(24 * 60 * 60),
            cache_bytes: 240 << 20,
            log_segment_bytes: 8 << 20,
            block_bytes: 512 << 10,
            is_scratch: false,
            scrub_bytes_per_second: None,
        }
    }
}

/// What a replica finds on its disk. The directory stays locked until both `log` and `store` are
/// dropped.
pub struct Opened {
    pub log: Log,
    pub saved_log: SavedLog,
    pub store: FileStore,
    pub checkpoint: Option<Checkpoint>,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("another node is using {0}; stop it, or give this one a data directory of its own")]
    InUse(PathBuf),
    #[error("stored data is damaged ({0})")]
    Damaged(Damage),
    #[error("the disk failed ({0}); free space or replace it, then start the node again")]
    Failed(String),
    #[error("{}", StoreError::OtherVersion(.0.clone()))]
    OtherVersion(String),
}

impl From<StoreError> for OpenError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Damaged(what) => Self::Damaged(what),
            StoreError::Failed(what) => Self::Failed(what),
            StoreError::OtherVersion(what) => Self::OtherVersion(what),
        }
    }
}

/// Locks `dir` and reads it. A missing or empty directory is an empty disk. Damage is listed
/// in the store's health, and all that is sound is kept.
pub fn open(dir: &Path, options: Options) -> Result<Opened, OpenError> {
    fs::create_dir_all(dir).at(dir)?;
    let lock = Arc::new(lock(dir).at(dir)?.ok_or_else(|| OpenError::InUse(dir.into()))?);
    let data = dir.join("data");
    if !data.try_exists().at(&data)? {
        create_empty(dir, &data)?;
    }
    // A process that died may have left renames that only the page cache knows of.
    sync_directory(dir)?;
    sync_directory(&data)?;
    let mut found = Vec::new();
    let manifest = Manifest::load(&data, &mut found)?.map_or_else(|| begin_again(&data), Ok)?;
    let checkpoint = manifest.checkpoint.clone();
    let (log, saved_log) =
        Log::open(data.join("log"), options.log_segment_bytes, lock.clone(), &mut found)?;
    let store = FileStore::open(data, manifest, &options, log.segments(), lock, found)?;
    Ok(Opened { log, saved_log, store, checkpoint })
}

/// Without a manifest nothing says how much of the archive counts. The log is kept, and consensus
/// fetches the checkpoint that it continues.
fn begin_again(data: &Path) -> StoreResult<Manifest> {
    let (archive, aside) = (Shelf::directory(data), data.join("archive.lost"));
    error!(kept_in = %aside.display(), "both manifests are lost; the archive will be fetched again");
    if archive.try_exists().at(&archive)? {
        create_afresh(&aside)?;
        fs::rename(&archive, &aside).at(&aside)?;
    }
    FileStore::create(data).map(|()| Manifest::default())
}

/// Moves the data in `dir` aside, where an operator can still look at it, leaving an empty disk.
/// Whatever was opened from it must not be used again.
///
/// Three copies are kept at most: the latest, and the first two, since on a failing disk the later
/// ones hold only what peers had just sent.
pub fn quarantine(dir: &Path) -> io::Result<()> {
    let data = dir.join("data");
    if !data.try_exists()? {
        return Ok(());
    }
    let [first, second, latest] = [1, 2, 3].map(|number| dir.join(format!("damaged-{number}")));
    let place = [first, second].into_iter().find(|place| !place.exists()).unwrap_or(latest);
    if place.try_exists()? {
        fs::remove_dir_all(&place)?;
    }
    fs::rename(data, place)?;
    File::open(dir)?.sync_all()
}

/// `None` if another holds the lock. The kernel releases it however its holder ends.
fn lock(dir: &Path) -> io::Result<Option<File>> {
    let file = File::options().create(true).append(true).open(dir.join("lock"))?;
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// `data` appears whole or not at all, so anything later found missing from it was lost.
fn create_empty(dir: &Path, data: &Path) -> StoreResult<()> {
    let draft = dir.join("data.new");
    create_afresh(&draft)?;
    Log::create(&draft.join("log"))?;
    FileStore::create(&draft)?;
    fs::rename(&draft, data).at(data)?;
    // The directory may be as new as its contents.
    sync_directory(&dir.join(".."))
}

/// Makes an empty directory, in place of any that a crash left.
fn create_afresh(dir: &Path) -> StoreResult<()> {
    if dir.try_exists().at(dir)? {
        fs::remove_dir_all(dir).at(dir)?;
    }
    fs::create_dir(dir).at(dir)
}

/// Makes `dir` again if it has been deleted.
pub(crate) fn restore_directory(dir: &Path) -> StoreResult<()> {
    if dir.try_exists().at(dir)? {
        return Ok(());
    }
    fs::create_dir(dir).at(dir)?;
    sync_directory(&dir.join(".."))
}

pub(crate) fn sync_directory(dir: &Path) -> StoreResult<()> {
    File::open(dir).and_then(|dir| dir.sync_all()).at(dir)
}

/// The paths in `dir` whose names start with `prefix`.
pub(crate) fn list(dir: &Path, prefix: &str) -> StoreResult<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(dir).at(dir)? {
        let entry = entry.at(dir)?;
        if entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes()) {
            paths.push(entry.path());
        }
    }
    Ok(paths)
}
