//! A file that stays open for as long as the store does.
//!
//! One that is deleted or replaced meanwhile can still be read, written and synced, so no checksum
//! fails. Yet all of it would be gone at the next start.

use std::fs::{self, File};
use std::io;
use std::mem;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock, RwLockReadGuard};
use std::thread;
use std::time::Duration;

use hopwire_model::StoreResult;
use rustix::fs::fstatvfs;
use tracing::{error, warn};

use crate::directory::{restore_directory, sync_directory};
use crate::fault::At;
use crate::room::with_room;
use crate::sectors::{Salvaged, read_patiently};

const PIECE_BYTES: u64 = 4 << 20;
/// A copy leaves this much of the disk free, for the log.
const ROOM_BYTES_MIN: u64 = 1 << 30;
const RETRY_EVERY: Duration = Duration::from_secs(1);
const UNPOISONED: &str = "nothing panics while it swaps the file";

pub(crate) struct HeldFile {
    pub path: PathBuf,
    file: RwLock<File>,
}

/// A part of a file that the disk refused when that was put back. The copy has zeros there.
#[derive(Clone)]
pub(crate) struct Unread {
    /// The old one, which lasts for as long as it is held.
    pub file: Arc<File>,
    pub range: Range<u64>,
}

impl HeldFile {
    /// Makes it if it is missing.
    pub fn open(path: PathBuf) -> StoreResult<Self> {
        Ok(Self { file: open_or_make(&path)?.into(), path })
    }

    pub fn get(&self) -> RwLockReadGuard<'_, File> {
        self.file.read().expect(UNPOISONED)
    }

    /// Whether its path still leads to it.
    pub fn is_in_place(&self) -> StoreResult<bool> {
        let held = self.get().metadata().at(&self.path)?;
        let is_it = |named: fs::Metadata| (named.dev(), named.ino()) == (held.dev(), held.ino());
        Ok(fs::metadata(&self.path).is_ok_and(is_it))
    }

    /// Writes it at its path again, unless it is there. Nobody may write to it meanwhile.
    ///
    /// If it has no other name, this is its only copy, and ending the process would destroy it. So
    /// then this never fails, but tries until it can.
    pub fn put_back(&self) -> StoreResult<Vec<Unread>> {
        let room = |file: &File| fstatvfs(file).map_or(0, |disk| disk.f_bavail * disk.f_frsize);
        self.put_back_given(room)
    }

    fn put_back_given(&self, room: impl Fn(&File) -> u64) -> StoreResult<Vec<Unread>> {
        if self.is_in_place()? {
            return Ok(Vec::new());
        }
        warn!(path = %self.path.display(), "found damage: a file is gone; writing it again");
        let held = self.get().metadata().at(&self.path)?;
        let (length, is_only_copy) = (held.len(), held.nlink() == 0);
        let dir = self.path.parent().expect("a file lies in a directory");
        retry_if(is_only_copy, || set_aside(&self.path))?;
        // Under its real name at once, so that a crash leaves what has been written so far.
        let copy = retry_if(is_only_copy, || {
            restore_directory(dir)?;
            let copy = open_or_make(&self.path)?;
            copy.set_len(length).at(&self.path)?;
            sync_directory(dir).map(|()| copy)
        })?;
        let copy_piece = |held: &File, piece: &Range<u64>| {
            // A sync that has failed is tried again only after the write.
            retry_if(is_only_copy, || copy_durably(held, &copy, piece.clone()).at(&self.path))
        };
        let pieces = (0..length.div_ceil(PIECE_BYTES)).map(|number| number * PIECE_BYTES);
        let pieces = pieces.map(|start| start..length.min(start + PIECE_BYTES));
        let mut unread = Vec::new();
        let old = if is_only_copy && room(&copy) < length + ROOM_BYTES_MIN {
            // There is no room for both, so it is moved, from the end. Readers wait.
            let mut held = self.file.write().expect(UNPOISONED);
            for piece in pieces.rev() {
                let refused = copy_piece(&held, &piece)?;
                if unread.is_empty() && refused.is_empty() {
                    retry_if(true, || held.set_len(piece.start).at(&self.path))?;
                } else if refused.is_empty() {
                    free(&held, piece);
                }
                unread.extend(refused);
            }
            mem::replace(&mut *held, copy)
        } else {
            for piece in pieces {
                unread.extend(copy_piece(&self.get(), &piece)?);
            }
            mem::replace(&mut *self.file.write().expect(UNPOISONED), copy)
        };
        let file = Arc::new(old);
        Ok(unread.into_iter().map(|range| Unread { file: file.clone(), range }).collect())
    }
}

/// Gives up the room that a piece takes, if the file system can.
#[cfg(target_os = "linux")]
fn free(file: &File, piece: Range<u64>) {
    use rustix::fs::{FallocateFlags, fallocate};

    let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    let _ = fallocate(file, hole, piece.start, piece.end - piece.start);
}

#[cfg(not(target_os = "linux"))]
fn free(_: &File, _: Range<u64>) {}

pub(crate) fn open_or_make(path: &Path) -> StoreResult<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path).at(path)
}

/// Keeps a file that is in the way, if there is one. It may be a sounder copy, from a backup.
pub(crate) fn set_aside(path: &Path) -> StoreResult<()> {
    let Some(other) = fs::metadata(path).ok().filter(fs::Metadata::is_file) else { return Ok(()) };
    let aside = path.with_extension(format!("found-{}", other.ino()));
    warn!(path = %aside.display(), "a file was in the way, and is kept here");
    fs::rename(path, aside).at(path)
}

fn retry_if<T>(must_succeed: bool, step: impl Fn() -> StoreResult<T>) -> StoreResult<T> {
    loop {
        match with_room(&step) {
            Err(error) if must_succeed => {
                error!(%error, "cannot write a deleted file again; mend that, and do not kill the node");
                thread::sleep(RETRY_EVERY);
            }
            done => return done,
        }
    }
}

/// Returns what it could not read.
fn copy_durably(from: &File, to: &File, piece: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    let Salvaged { bytes, unreadable } = read_patiently(from, piece.clone())?;
    to.write_all_at(&bytes, piece.start)?;
    to.sync_data().map(|()| unreadable)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A file of a few pieces, and a second descriptor of it.
    fn held(dir: &Path) -> (HeldFile, File, Vec<u8>) {
        let bytes: Vec<u8> = (0..2 * PIECE_BYTES + 999).map(|at| (at % 251) as u8).collect();
        fs::write(dir.join("history"), &bytes).unwrap();
        let file = HeldFile::open(dir.join("history")).unwrap();
        let old = file.get().try_clone().unwrap();
        (file, old, bytes)
    }

    #[test]
    fn without_room_for_two_a_deleted_file_is_moved_and_a_renamed_one_is_left_whole() {
        for is_deleted in [true, false] {
            let dir = tempfile::tempdir().unwrap();
            let ((file, old, bytes), other) = (held(dir.path()), dir.path().join("other"));
            fs::rename(&file.path, &other).unwrap();
            if is_deleted {
                fs::remove_file(other).unwrap();
            }
            file.put_back_given(|_| PIECE_BYTES).unwrap();
            assert!(file.is_in_place().unwrap() && fs::read(&file.path).unwrap() == bytes);
            let left = if is_deleted { 0 } else { bytes.len() as u64 };
            assert_eq!(old.metadata().unwrap().len(), left);
        }
    }

    #[test]
    fn the_only_copy_is_held_until_it_can_be_put_back() {
        let dir = tempfile::tempdir().unwrap();
        let (file, _, bytes) = held(dir.path());
        fs::remove_file(&file.path).unwrap();
        fs::create_dir(&file.path).unwrap();
        thread::scope(|scope| {
            let putting = scope.spawn(|| file.put_back());
            thread::sleep(RETRY_EVERY / 2);
            fs::remove_dir(&file.path).unwrap();
            putting.join().unwrap().unwrap();
        });
        assert!(fs::read(&file.path).unwrap() == bytes);
    }
}
