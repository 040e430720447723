//! Segments that a start found and no manifest names. They lie in a folder beside the store's.
//!
//! They count for nothing here, since the log or a peer brings them again. But if the log has lost that
//! part, and the peer's copy is damaged, they are the last sound copy. So they are given to peers that
//! repair, until a checkpoint here has those segments again.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use hopwire_model::{Extent, FileKind, Piece, StoreResult};

use super::folder::Folder;
use super::stored::{Reach, Stored};
use crate::node::lock;
use crate::sectors::read_around;

/// By the segment's number. `None` if there is no such folder.
#[derive(Default)]
pub struct Leftovers(Mutex<Option<BTreeMap<u32, PathBuf>>>);

pub fn folder_beside(store: &Path) -> PathBuf {
    store.with_added_extension("lost")
}

/// The number of the segment that a file of this name holds.
pub fn segment_number(name: &str) -> Option<u32> {
    name.strip_prefix("segment-")?.split_once('.')?.0.parse().ok()
}

impl Folder {
    /// Takes up what earlier starts have left, and moves the files with these `names` there too.
    pub fn keep_leftovers(&self, names: &[&str]) -> StoreResult<()> {
        let (fs, aside) = (&self.node.fs, folder_beside(&self.path));
        let earlier = match fs.list(&aside) {
            Err(error) if error.kind() == ErrorKind::NotFound && names.is_empty() => return Ok(()),
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.change(|fs| fs.create_dir(&aside)).map(|()| Vec::new())?
            }
            listed => self.or_fail(listed)?,
        };
        let numbered = |name: &String| Some((segment_number(name)?, aside.join(name)));
        let mut segments = BTreeMap::from_iter(earlier.iter().filter_map(numbered));
        let size = |path: &Path| fs.open(path).and_then(|file| file.size()).unwrap_or(0);
        for name in names {
            let (from, to) = (self.path.join(name), aside.join(name));
            // Each life writes a segment with the same bytes, so of two files the longer has it all.
            let number = segment_number(name);
            let rival = number.and_then(|number| segments.get(&number)).cloned();
            if rival.as_ref().is_some_and(|rival| size(rival) >= size(&from)) {
                self.delete(&from)?;
                continue;
            }
            self.change(|fs| fs.rename(&from, &to))?;
            rival.filter(|rival| *rival != to).map_or(Ok(()), |rival| self.delete(&rival))?;
            segments.extend(number.map(|number| (number, to)));
        }
        *lock(&self.leftovers.0) = Some(segments);
        Ok(())
    }

    /// Unchecked.
    fn read_leftover(&self, segment: u32, extent: Extent) -> Option<Bytes> {
        let path = lock(&self.leftovers.0).as_ref()?.get(&segment)?.clone();
        read_at(self, &path, extent)
    }

    /// For a durable checkpoint with so many sealed segments.
    pub fn delete_leftovers_below(&self, sealed: u32) -> StoreResult<()> {
        let mut leftovers = lock(&self.leftovers.0);
        let Some(segments) = &mut *leftovers else { return Ok(()) };
        let later = segments.split_off(&sealed);
        std::mem::replace(segments, later).values().try_for_each(|path| self.delete(path))?;
        if segments.is_empty() {
            *leftovers = None;
            self.delete(&folder_beside(&self.path))?;
        }
        Ok(())
    }
}

/// What this disk has of `piece`, unchecked: in its `stored` file, or else among the leftovers.
pub fn copy(folder: &Folder, stored: Option<&Arc<Stored>>, piece: Piece) -> Option<Bytes> {
    let local = stored.and_then(|stored| stored.local.as_ref());
    if let Some(stored) = stored.filter(|_| local.is_some())
        && let Some(own) = stored.extent_of(piece.block, Reach::Disk)
    {
        return stored.read(own).ok();
    }
    if piece.file.kind != FileKind::Segment {
        return None;
    }
    // It lies beyond this replica's checkpoint, or the table of contents is damaged.
    let leftover = folder.read_leftover(piece.file.first, piece.extent);
    leftover.or_else(|| read_at(folder, &local?.name.path, piece.extent))
}

/// `None` unless the file reaches to the end of `extent`.
fn read_at(folder: &Folder, path: &Path, extent: Extent) -> Option<Bytes> {
    let file = folder.node.fs.open(path).ok()?;
    let bytes = read_around(&*file, extent.offset..extent.end()).ok()?.bytes;
    (bytes.len() == extent.length as usize).then(|| bytes.into())
}
