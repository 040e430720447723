//! A note, beside the log's folder, of how far the log was durable.
//!
//! Without it, any damage at the end of the log looks like one torn write. It is written *after* a batch's
//! sync, so it is never ahead of the truth, and before the batch is acknowledged, so only a power cut can
//! leave it behind. [`EndNote::sync`] bounds by how much.
//!
//! A power cut may spoil any page that is being written, so there are three. The first is written after
//! every batch. Before each sync it is copied to one of the others, in turn, and the third is then at
//! rest. Of the pages that can be read, the one that counts most batches is the note.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use hopwire_model::encoding::FORMAT;
use hopwire_model::{LogPosition, StoreResult, decode_stored};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::format::COUNT_MAX;
use crate::fault::{At, check_format, damaged};
use crate::fs::{File, FileSystem, PAGE_BYTES};
use crate::node::lock;
use crate::sectors::{is_refusal, read_around};
use crate::{Owner, Room, corrected_frame};

const PAGES: u64 = 3;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct End {
    /// How many have been synced.
    pub batches: u64,
    /// How many have been begun.
    pub segments: u64,
    pub owner: Owner,
    /// The directory's last entry. A controller needs none, since the directory judges its claims.
    pub reach: Option<LogPosition>,
}

/// The furthest end that the note beside `log` can be read to name.
pub(super) fn read(fs: &dyn FileSystem, log: &Path) -> StoreResult<Option<End>> {
    let path = EndNote::path(log);
    let bytes = match fs.open(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => read_around(&*file.at(&path)?, 0..PAGES * PAGE_BYTES).at(&path)?.bytes,
    };
    let mut ends = Vec::new();
    for page in bytes.chunks(PAGE_BYTES as usize).filter_map(|page| corrected_frame::get(page, 0)) {
        check_format(&page.body, &path)?;
        ends.push(decode_stored::<(u32, End)>(&page.body, "the note of the log's end")?.1);
    }
    ends.retain(|end| end.batches.max(end.segments) < COUNT_MAX);
    Ok(ends.into_iter().max_by_key(|end| end.batches))
}

/// A clone is the same note. It is synced apart from the log, so that no write waits for it.
#[derive(Clone)]
pub struct EndNote(Arc<Shared>);

struct Shared {
    fs: Arc<dyn FileSystem>,
    room: Room,
    path: PathBuf,
    pages: Mutex<Pages>,
    /// Two syncs at once would leave no page at rest.
    syncing: Mutex<()>,
}

struct Pages {
    file: Arc<dyn File>,
    /// What the first page holds.
    latest: Vec<u8>,
    /// Which of the other two is written next, and how many of them are behind.
    next: u64,
    behind: u64,
}

impl EndNote {
    pub(super) fn path(log: &Path) -> PathBuf {
        log.with_extension("end")
    }

    /// Replaces the note beside `log`, atomically and durably.
    pub(super) fn start(
        fs: Arc<dyn FileSystem>,
        room: Room,
        log: &Path,
        end: End,
    ) -> StoreResult<Self> {
        let (path, mut latest) = (Self::path(log), Vec::new());
        encode(end, &mut latest);
        let file = create(&*fs, &room, &path, &latest)?;
        let pages = Mutex::new(Pages { file, latest, next: 1, behind: 0 });
        Ok(Self(Arc::new(Shared { fs, room, path, pages, syncing: Mutex::default() })))
    }

    pub(super) fn write(&self, end: End) -> StoreResult<()> {
        let pages = &mut *lock(&self.0.pages);
        encode(end, &mut pages.latest);
        pages.behind = PAGES - 1;
        self.0.room.wait_for(|| pages.file.write_at(&pages.latest, 0)).at(&self.0.path)
    }

    /// Call it about ten times a second. It does nothing while the log is idle.
    pub fn sync(&self) -> StoreResult<()> {
        let Shared { room, path, pages, syncing, .. } = &*self.0;
        let _alone = lock(syncing);
        let mut pages = lock(pages);
        let Some(behind) = pages.behind.checked_sub(1) else { return Ok(()) };
        room.wait_for(|| pages.file.write_at(&pages.latest, pages.next * PAGE_BYTES)).at(path)?;
        (pages.next, pages.behind) = (PAGES - pages.next, behind);
        let file = pages.file.clone();
        drop(pages);
        file.sync().synced(path)
    }

    pub(super) fn is_unlinked(&self) -> bool {
        lock(&self.0.pages).file.names().is_ok_and(|names| names == 0)
    }

    /// Writes it again unless the device has every page, under its name. Returns whether it had to.
    pub(super) fn mend(&self) -> StoreResult<bool> {
        let Shared { fs, room, path, pages, .. } = &*self.0;
        let is_unlinked = self.is_unlinked();
        let mut pages = lock(pages);
        let mut bytes = vec![0; (PAGES * PAGE_BYTES) as usize];
        let is_intact = |page| corrected_frame::get(page, 0).is_some_and(|frame| frame.is_intact);
        let is_sound = match fs.open(path).and_then(|it| it.read_from_device(&mut bytes, 0)) {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) =>
            {
                false
            }
            Err(error) if is_refusal(&error) => false,
            read => {
                read.at(path)?;
                !is_unlinked
                    && bytes.starts_with(&pages.latest)
                    && bytes.chunks(PAGE_BYTES as usize).all(is_intact)
            }
        };
        if !is_sound {
            warn!(damage = %damaged(path, "bad page"), "writing the note of the log's end again");
            pages.file = create(&**fs, room, path, &pages.latest)?;
        }
        Ok(!is_sound)
    }
}

/// As a whole page, which the system writes without reading it first.
fn encode(end: End, page: &mut Vec<u8>) {
    page.clear();
    corrected_frame::put(&(FORMAT, end), 0, page);
    page.resize(PAGE_BYTES as usize, 0);
}

/// A new file, since the old one may lie on a bad sector.
fn create(
    fs: &dyn FileSystem,
    room: &Room,
    path: &Path,
    page: &[u8],
) -> StoreResult<Arc<dyn File>> {
    let (draft, dir) = (path.with_added_extension("new"), path.parent().unwrap_or(path));
    let write = || {
        fs.create_dir(dir)?;
        let file = fs.create(&draft)?;
        // A page at a time: see `File::preallocate`.
        (0..PAGES).try_for_each(|number| file.write_at(page, number * PAGE_BYTES)).map(|()| file)
    };
    let file = room.wait_for(write).at(&draft)?;
    file.sync().synced(&draft)?;
    room.wait_for(|| fs.rename(&draft, path)).at(path)?;
    fs.sync_path(dir).synced(dir).map(|()| file)
}
