//! A range's files. Each is a run of frames:
//!
//! ```text
//! checksum (32 bytes)   after (16)   last (16)   length of the rows (4, lowest first)   the rows
//! ```
//!
//! `last` is the frame's last transaction, and `after` is the `last` of the frame before. So a frame
//! or a file that is missing shows as a gap. The checksum also covers the cluster and the keys, so
//! a file that belongs elsewhere fails it.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use crate::error::At;
use crate::{ClusterId, Error, Id, KeyRange, Page, Range, Result, files};

const HEAD_BYTES: usize = 68;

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

/// One range's pages, oldest first, each checked as it is read. It ends after an error.
pub struct Pages {
    folder: PathBuf,
    cluster: ClusterId,
    range: Range,
    /// Pages that end at or below this are passed over unread.
    wanted_after: Id,
    reached: Id,
    next_file: u32,
    file: Option<OpenFile>,
}

struct OpenFile {
    path: PathBuf,
    file: File,
    left: u64,
}

impl Pages {
    pub(crate) fn new(folder: &Path, cluster: ClusterId, range: &Range, after: Id) -> Self {
        let (folder, range, reached) = (folder.into(), range.clone(), range.after);
        Self { folder, cluster, range, wanted_after: after, reached, next_file: 0, file: None }
    }

    fn read(&mut self) -> Result<Option<Page>> {
        let Some(end) = self.range.end else { return Ok(None) };
        loop {
            if let Some(open) = self.file.as_mut().filter(|open| open.left > 0) {
                let (keys, wanted_after) = (self.range.keys, self.wanted_after);
                let page = open.frame(self.cluster, keys, self.reached, wanted_after)?;
                self.reached = page.through;
                if page.through > wanted_after {
                    return Ok(Some(page.split_at(wanted_after.max(page.after)).1));
                }
            } else if self.next_file <= end.file {
                let path = files::history(&self.folder, self.range.keys, self.next_file);
                let file = File::open(&path).promised_at(&path)?;
                let is_last = self.next_file == end.file;
                let left = if is_last { end.length } else { file.metadata().at(&path)?.len() };
                self.file = Some(OpenFile { path, file, left });
                self.next_file += 1;
            } else if self.reached == end.last {
                return Ok(None);
            } else {
                let path = files::history(&self.folder, self.range.keys, end.file);
                return Err(Error::damaged(&path, "it does not end where the manifest says"));
            }
        }
    }
}

impl Iterator for Pages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().inspect_err(|_| self.range.end = None).transpose()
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
        let id_at = |start: usize| Id(std::array::from_fn(|at| found[start + at]));
        let length = u32::from_le_bytes(std::array::from_fn(|at| found[64 + at]));
        let mut page =
            Page { keys, after: id_at(32), through: id_at(48), rows: Default::default() };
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
