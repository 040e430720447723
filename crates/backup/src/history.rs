//! A range's files. Each is a run of frames:
//!
//! ```text
//! checksum (32 bytes)   after (16)   last (16)   length of the rows (4, lowest first)   the rows
//! ```
//!
//! `last` is the frame's last transaction, and `after` is the `last` of the frame before. So a frame
//! or a file that is missing shows as a gap. The checksum also covers the cluster and the keys, so
//! a file that belongs elsewhere fails it.

use std::collections::VecDeque;
use std::io::{self, Cursor, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use bytes::Bytes;

use crate::error::At;
use crate::manifest::Manifest;
use crate::{ClusterId, Error, Id, KeyRange, Page, Place, Range, Result, files};

const HEAD_BYTES: usize = 68;
/// A follower's objects are small, so a range fetches about this much of them at once.
const READ_AHEAD_BYTES: usize = 16 << 20;
const READ_AHEAD_OBJECTS_MAX: usize = 32;

/// What goes before the page's rows.
pub(crate) fn head(cluster: ClusterId, page: &Page) -> Vec<u8> {
    let length = u32::try_from(page.rows.len()).expect("a page is far smaller than 4 GiB");
    let span = [&page.after.0[..], &page.through.0, &length.to_le_bytes()].concat();
    let KeyRange { first, last } = page.keys;
    let mut checksum = blake3::Hasher::new();
    for part in [&cluster.0[..], &first.to_le_bytes(), &last.to_le_bytes(), &span, &page.rows] {
        checksum.update(part);
    }
    [checksum.finalize().as_bytes(), &span[..]].concat()
}

/// A head's `after` and `last`.
fn span_in(head: &[u8; HEAD_BYTES]) -> (Id, Id) {
    let id_at = |start: usize| Id(std::array::from_fn(|at| head[start + at]));
    (id_at(32), id_at(48))
}

/// One range's pages, oldest first, each checked as it is read. It ends after an error.
pub struct Pages {
    place: Place,
    cluster: ClusterId,
    range: Range,
    /// Pages that end at or below this are passed over unread.
    wanted_after: Id,
    reached: Id,
    next_file: u32,
    file: Option<OpenFile>,
    /// A bucket's objects from `next_file` on.
    fetched: VecDeque<io::Result<Bytes>>,
    /// How many objects to fetch next.
    read_ahead: usize,
}

trait Contents: Read + Seek + Send + Sync {}

impl<T: Read + Seek + Send + Sync> Contents for T {}

struct OpenFile {
    path: PathBuf,
    file: Box<dyn Contents>,
    left: u64,
}

impl Pages {
    pub(crate) fn new(place: &Place, manifest: &Manifest, range: &Range, after: Id) -> Self {
        Self {
            place: place.clone(),
            cluster: manifest.identity.cluster,
            range: range.clone(),
            wanted_after: after,
            reached: range.after,
            next_file: 0,
            file: None,
            fetched: VecDeque::new(),
            read_ahead: 1,
        }
    }

    /// `path` is that of `next_file`, and `last` is the number of the range's last file.
    fn open_next(&mut self, path: &Path, last: u32) -> io::Result<Box<dyn Contents>> {
        if self.fetched.is_empty() && self.place.is_file(path) {
            return Ok(Box::new(self.place.open_file(path)?));
        }
        if self.fetched.is_empty() {
            let numbers = (self.next_file..=last).take(self.read_ahead);
            let paths = numbers.map(|it| files::history(self.place.path(), self.range.keys, it));
            self.fetched = self.place.read_together(&Vec::from_iter(paths)).into();
            let largest = self.fetched.iter().flatten().map(Bytes::len).fold(1, usize::max);
            self.read_ahead = (READ_AHEAD_BYTES / largest).clamp(1, READ_AHEAD_OBJECTS_MAX);
        }
        Ok(Box::new(Cursor::new(self.fetched.pop_front().expect("it was fetched")?)))
    }

    /// Bisects for the last file that begins at or below `wanted_after`. No head is checked here. A
    /// wrong one either costs time, or breaks the chain of frames that is then followed to the end.
    fn seek(&mut self, last: u32) -> Result<()> {
        let (mut low, mut high) = (0, last);
        while low < high {
            let (middle, mut head) = (high - (high - low) / 2, [0; HEAD_BYTES]);
            let path = files::history(self.place.path(), self.range.keys, middle);
            self.next_file = middle;
            let mut file = self.open_next(&path, middle).promised_at(&path)?;
            file.read_exact(&mut head).promised_at(&path)?;
            match span_in(&head) {
                (after, _) if after <= self.wanted_after => (low, self.reached) = (middle, after),
                _ => high = middle - 1,
            }
        }
        self.next_file = low;
        Ok(())
    }

    /// The last transaction that is passed over.
    pub(crate) fn last_unwanted(mut self) -> Result<Option<Id>> {
        let last = match self.read()? {
            Some(page) => {
                let unwanted = page.split_at(self.wanted_after).0;
                unwanted.last_transaction().map_or(page.after, |(id, _)| id)
            }
            None => self.reached,
        };
        Ok(Some(last).filter(|&last| last > self.range.after))
    }

    /// The next frame that has any wanted row.
    fn read(&mut self) -> Result<Option<Page>> {
        let Some(end) = self.range.end else { return Ok(None) };
        if self.file.is_none() && self.wanted_after > self.range.after {
            self.seek(end.file)?;
        }
        loop {
            if let Some(open) = self.file.as_mut().filter(|open| open.left > 0) {
                let (keys, wanted_after) = (self.range.keys, self.wanted_after);
                let page = open.frame(self.cluster, keys, self.reached, wanted_after)?;
                self.reached = page.through;
                if page.through > wanted_after {
                    return Ok(Some(page));
                }
            } else if self.next_file <= end.file {
                let path = files::history(self.place.path(), self.range.keys, self.next_file);
                let mut file = self.open_next(&path, end.file).promised_at(&path)?;
                let length = file.seek(SeekFrom::End(0)).at(&path)?;
                file.rewind().at(&path)?;
                let is_last = self.next_file == end.file;
                let left = if is_last { end.length } else { length };
                self.file = Some(OpenFile { path, file, left });
                self.next_file += 1;
            } else if self.reached == end.last {
                return Ok(None);
            } else {
                let path = files::history(self.place.path(), self.range.keys, end.file);
                return Err(Error::damaged(&path, "it does not end where the manifest says"));
            }
        }
    }
}

impl Iterator for Pages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        let page = self.read().inspect_err(|_| self.range.end = None).transpose()?;
        Some(page.map(|page| page.split_at(self.wanted_after.max(page.after)).1))
    }
}

impl OpenFile {
    /// A frame that ends at or below `wanted_after` comes without its rows.
    fn frame(
        &mut self,
        cluster: ClusterId,
        keys: KeyRange,
        after: Id,
        wanted_after: Id,
    ) -> Result<Page> {
        let Self { path, file, left } = self;
        let mut found = [0; HEAD_BYTES];
        file.read_exact(&mut found).promised_at(path)?;
        let span = span_in(&found);
        let length = u32::from_le_bytes(std::array::from_fn(|at| found[64 + at]));
        let mut page = Page { keys, after: span.0, through: span.1, rows: Default::default() };
        *left = (left.checked_sub(HEAD_BYTES as u64 + u64::from(length)))
            .ok_or_else(|| Error::damaged(path, "a frame runs past its end"))?;
        if page.after != after {
            let reason = format!("what follows {after} is not in it, nor in the file before it");
            return Err(Error::damaged(path, reason));
        }
        if page.through <= wanted_after {
            file.seek(SeekFrom::Current(length.into())).at(path)?;
            return Ok(page);
        }
        let mut rows = vec![0; length as usize];
        file.read_exact(&mut rows).promised_at(path)?;
        page.rows = rows.into();
        match head(cluster, &page) == found && page.is_sound() {
            true => Ok(page),
            false => Err(Error::damaged(path, format!("what follows {after} fails its checksum"))),
        }
    }
}
