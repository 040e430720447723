//! Opening a data directory, whatever has happened to it.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::num::NonZeroU64;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use hopwire_model::{Checkpoint, Damage, SavedLog, StoreError, StoreResult};
use tracing::{error, warn};

use crate::fault::{At, synced};
use crate::manifest::Manifest;
use crate::sectors::read_file_around;
use crate::{FileStore, Log, Owner, Room};

#[derive(Clone, Debug)]
pub struct Options {
    /// Files that name another are refused.
    pub owner: Owner,
    /// The same for all replicas of one history. Entries and records of another are damage.
    pub group: Owner,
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
    pub room: Room,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            owner: Owner::default(),
            group: Owner::default(),
            receipt_retention: Duration::from_secs(24 * 60 * 60),
            cache_bytes: 240 << 20,
            log_segment_bytes: 8 << 20,
            block_bytes: 512 << 10,
            is_scratch: false,
            scrub_bytes_per_second: None,
            room: Room::default(),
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
    #[error("{0} belongs to another node, and has been left as it is")]
    OtherOwner(PathBuf),
    #[error("stored data is damaged ({0})")]
    Damaged(Damage),
    #[error("the disk failed ({0}); free space or replace it, then start the node again")]
    Failed(String),
    #[error("{}", StoreError::Full(.0.clone()))]
    Full(String),
    #[error("{}", StoreError::OtherVersion(.0.clone()))]
    OtherVersion(String),
}

impl From<StoreError> for OpenError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Damaged(what) => Self::Damaged(what),
            StoreError::Failed(what) => Self::Failed(what),
            StoreError::Full(what) => Self::Full(what),
            StoreError::OtherVersion(what) => Self::OtherVersion(what),
        }
    }
}

/// Locks `dir` and reads it. A missing or empty directory is an empty disk. Damage is listed
/// in the store's health, and all that is sound is kept.
pub fn open(dir: &Path, options: Options) -> Result<Opened, OpenError> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir).at(dir)?;
    let lock = Arc::new(lock(dir).at(dir)?.ok_or_else(|| OpenError::InUse(dir.into()))?);
    let (data, owner) = (dir.join("data"), options.owner);
    if !data.try_exists().at(&data)? {
        create_empty(dir, &data, owner)?;
    }
    // A process that died may have left names that only the page cache knows of.
    synced(sync_path(&data), &data)?;
    sync_directory(&data)?;
    let mut found = Vec::new();
    // Nothing is written until every file is known not to be another's.
    Log::check_owner(&data.join("log"), owner)?;
    let manifest = Manifest::load(&data, owner, &mut found)?;
    let manifest = manifest.map_or_else(|| begin_again(&data, owner), Ok)?;
    let checkpoint = manifest.checkpoint.clone();
    let (log, saved_log) = Log::open(data.join("log"), &options, lock.clone(), &mut found)?;
    let store = FileStore::open(data, manifest, &options, log.segments(), lock, found)?;
    Ok(Opened { log, saved_log, store, checkpoint })
}

/// Without a manifest nothing says how much of the archive counts. The log is kept, and consensus
/// fetches the checkpoint that it continues. Meanwhile the history still serves the peers' repairs.
fn begin_again(data: &Path, owner: Owner) -> StoreResult<Manifest> {
    error!("both manifests are lost; the archive will be fetched again");
    Manifest::set_aside(data)?;
    FileStore::create(data, owner).map(|()| Manifest::default())
}

/// Copies the log of the store that is open in `dir` to a new folder there, durably. An accepted loss
/// gives up the entries beyond a gap, which may be the only copy of confirmed transactions.
pub fn keep_log(dir: &Path) -> StoreResult<()> {
    let draft = dir.join("log-before-loss.new");
    let copy = |from: &PathBuf| {
        let to = draft.join(from.file_name().expect("it was listed"));
        let mut file = File::create(&to).at(&to)?;
        file.write_all(&read_file_around(from).at(from)?.bytes).at(&to)?;
        synced(file.sync_data(), &to)
    };
    create_afresh(&draft)?;
    let copied =
        list(&dir.join("data/log"), "")?.iter().filter(|it| it.is_file()).try_for_each(copy);
    // Half a copy must not keep a full disk full.
    copied.inspect_err(|_| drop(fs::remove_dir_all(&draft)))?;
    sync_directory(&draft)?;
    let mut names = (1_u64..).map(|number| dir.join(format!("log-before-loss-{number}")));
    let kept = names.find(|name| !name.exists()).expect("there are more numbers than folders");
    fs::rename(&draft, &kept).at(&kept)?;
    warn!(path = %kept.display(), "the log as it was before the loss is kept here");
    sync_directory(dir)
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
fn create_empty(dir: &Path, data: &Path, owner: Owner) -> StoreResult<()> {
    let draft = dir.join("data.new");
    create_afresh(&draft)?;
    Log::create(&draft.join("log"), owner)?;
    FileStore::create(&draft, owner)?;
    fs::rename(&draft, data).at(data)
}

/// Makes an empty directory, in place of any that a crash left.
fn create_afresh(dir: &Path) -> StoreResult<()> {
    if dir.try_exists().at(dir)? {
        fs::remove_dir_all(dir).at(dir)?;
    }
    fs::create_dir(dir).at(dir)
}

/// Makes `dir` again if it has been deleted, and its parents too.
pub(crate) fn restore_directory(dir: &Path) -> StoreResult<()> {
    if dir.try_exists().at(dir)? {
        return Ok(());
    }
    DirBuilder::new().recursive(true).mode(0o700).create(dir).at(dir)?;
    // Another thread may have just made those above it.
    synced(sync_path(dir), dir)
}

pub(crate) fn sync_directory(dir: &Path) -> StoreResult<()> {
    synced(sync_names_in(dir), dir)
}

/// Makes the name of `path` durable, and that of each folder above it on its file system. Nothing
/// says which of them are new: a process may have made one, and died before it synced it.
pub fn sync_path(path: &Path) -> io::Result<()> {
    let path = path.canonicalize()?;
    let device = fs::metadata(&path)?.dev();
    for above in path.ancestors().skip(1) {
        if fs::metadata(above)?.dev() != device {
            break;
        }
        match sync_names_in(above) {
            // It is another user's, and so holds no name that a node has made.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
            synced => synced?,
        }
    }
    Ok(())
}

fn sync_names_in(dir: &Path) -> io::Result<()> {
    #[cfg(test)]
    tests::SYNCED.with_borrow_mut(|synced| synced.extend(dir.canonicalize()));
    File::open(dir)?.sync_all()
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

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    thread_local! {
        pub static SYNCED: RefCell<Vec<PathBuf>> = const { RefCell::new(Vec::new()) };
    }

    /// The node may have made the upper ones again a moment ago, and not yet have synced them.
    #[test]
    fn a_folder_that_is_made_again_relies_on_no_other_thread_to_sync_those_above() {
        let top = tempfile::tempdir().unwrap();
        let top = top.path().canonicalize().unwrap();
        fs::create_dir(top.join("node")).unwrap();
        restore_directory(&top.join("node/replica/data")).unwrap();
        assert!(SYNCED.take().contains(&top));
    }

    #[test]
    fn every_start_syncs_every_folder_above_the_log() {
        let top = tempfile::tempdir().unwrap();
        let top = top.path().canonicalize().unwrap();
        let dir = top.join("cluster/node/replica");
        for start in 0..2 {
            drop(open(&dir, Options::default()).unwrap());
            let synced = SYNCED.take();
            for folder in dir.join("data/log").ancestors().filter(|it| it.starts_with(&top)) {
                assert!(synced.iter().any(|it| it == folder), "start {start}: {folder:?}");
            }
        }
    }
}
