//! The history file: a frame for each entry and record, in order of commit.
//!
//! That is nearly the order of identifiers. One pass checks the file and notes the identifiers in
//! each block of it. After that it can be read in identifier order, with a few blocks in memory.
//! Replicas have the same bytes, so a frame that is damaged on one can be taken from another.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use hopwire_backup::{Id, Row};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::disk::Disk;
use crate::encoding::{
    HEADER_BYTES, SEAL_BYTES, claimed_size, decode, decode_prefix, frame, sealed_frame,
};
use crate::error::At;
use crate::item::{Entry, Stamp};
use crate::{Error, Result};

const BLOCK_BYTES: u64 = 512 << 10;
const ROWS_PER_PAGE: usize = 2048;
/// No frame is larger, so a damaged length cannot exhaust memory.
const FRAME_BYTES_MAX: usize = 256 << 20;
const LAST_BYTE_OF_SEAL: u8 = 0xC9;
const ENTRY: u8 = 0;

/// The beginning of a history file.
#[derive(Clone, Copy, Deserialize)]
pub struct Prefix {
    bytes: u64,
    checksum: u32,
}

/// The last entries of some objects, by their ids. `None` for one that has no history.
pub type Heads = HashMap<Box<[u8]>, Option<Entry>>;

pub struct History {
    /// Its own file, and then those from which to take frames that are damaged there.
    files: Vec<HistoryFile>,
    group: u64,
    blocks: Vec<Block>,
}

struct HistoryFile {
    path: PathBuf,
    /// Bytes that belong in the file, but beside a sector that could not be read.
    aside: BTreeMap<u64, u8>,
}

#[derive(Clone)]
struct Block {
    bytes: Range<u64>,
    lowest: Id,
    highest: Id,
}

/// A frame's value, in the two parts that make an item. An entry has links to earlier ones between.
struct Frame<'a> {
    id: Id,
    /// For an entry.
    object: Option<&'a [u8]>,
    item: [&'a [u8]; 2],
}

impl History {
    /// Reads all that the checkpoint of `disk` covers, and fills in `heads`.
    pub fn check(disk: &Disk, spares: &[&Disk], heads: &mut Heads) -> Result<Self> {
        let files = [disk].into_iter().chain(spares.iter().copied()).map(HistoryFile::of).collect();
        let mut history = Self { files, group: disk.stamp.group(), blocks: Vec::new() };
        let (mut start, mut checksum) = (0, crc32fast::Hasher::new());
        while start < disk.history.bytes {
            let data = history.read(start..disk.history.bytes.min(start + BLOCK_BYTES))?;
            let end = start + data.len() as u64;
            let mut block = Block { bytes: start..end, lowest: Id::MAX, highest: Id::default() };
            for frame in frames(&data) {
                let Frame { id, object, item } = frame.ok_or_else(|| history.bad_frame(start))?;
                (block.lowest, block.highest) = (block.lowest.min(id), block.highest.max(id));
                if let Some(head) = object.and_then(|object| heads.get_mut(object)) {
                    *head = Some(decode(item[1]).ok_or_else(|| history.bad_frame(start))?);
                }
            }
            checksum.update(&data);
            history.blocks.push(block);
            start = end;
        }
        match (start, checksum.finalize()) == (disk.history.bytes, disk.history.checksum) {
            true => Ok(history),
            false => Err(Error::damaged(&disk.history_path(), "it is not the manifest's history")),
        }
    }

    pub fn bytes_above(&self, after: Id) -> u64 {
        let blocks = self.blocks.iter().filter(|block| block.highest > after);
        blocks.map(|block| block.bytes.end - block.bytes.start).sum()
    }

    /// Sound frames from the start of `range` on: those that end within it, or else the first.
    fn read(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let mut first_error = None;
        for file in &self.files {
            match file.read_frames(range.clone(), self.group) {
                Ok(data) => return Ok(data),
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        Err(first_error.expect("it has a file of its own"))
    }

    fn rows(&self, Range { mut start, end }: Range<u64>, rows: &mut Vec<Row>) -> Result<()> {
        while start < end {
            let data = self.read(start..end)?;
            let (mut items, mut lengths) = (Vec::with_capacity(data.len()), Vec::new());
            for frame in frames(&data) {
                let Frame { id, item, .. } = frame.ok_or_else(|| self.bad_frame(start))?;
                item.iter().for_each(|part| items.extend_from_slice(part));
                lengths.push((id, item[0].len() + item[1].len()));
            }
            let mut items = Bytes::from(items);
            rows.extend(lengths.into_iter().map(|(id, it)| Row { id, item: items.split_to(it) }));
            start += data.len() as u64;
        }
        Ok(())
    }

    fn bad_frame(&self, offset: u64) -> Error {
        self.files[0].bad_frame(offset)
    }
}

impl HistoryFile {
    fn of(disk: &Disk) -> Self {
        let path = disk.history_path();
        let aside = fs::read(path.with_extension("aside")).unwrap_or_default();
        Self { path, aside: sealed_frame(&aside, 0).and_then(decode).unwrap_or_default() }
    }

    fn read_frames(&self, range: Range<u64>, group: u64) -> Result<Vec<u8>> {
        let start = range.start;
        let mut data = self.read(range.start..range.end.max(start + HEADER_BYTES as u64))?;
        if let Some(size) =
            claimed_size(&data).filter(|&it| it > data.len() && it <= FRAME_BYTES_MAX)
        {
            data = self.read(start..start + size as u64)?;
        }
        let mut sound = 0;
        while let Some(body) = frame(&data[sound..], start + sound as u64)
            && has_its_seal(body, start + sound as u64, group)
        {
            sound += HEADER_BYTES + body.len();
        }
        data.truncate(sound);
        if sound == 0 { Err(self.bad_frame(start)) } else { Ok(data) }
    }

    fn read(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let mut data = vec![0; (range.end - range.start) as usize];
        // Opened for each block, since a large cluster has more files than a process may hold.
        let file = File::open(&self.path).at(&self.path)?;
        file.read_exact_at(&mut data, range.start).at(&self.path)?;
        for (offset, byte) in self.aside.range(range.clone()) {
            data[(offset - range.start) as usize] = *byte;
        }
        Ok(data)
    }

    fn bad_frame(&self, offset: u64) -> Error {
        Error::damaged(&self.path, format!("bad frame at byte {offset}"))
    }
}

fn has_its_seal(body: &[u8], place: u64, group: u64) -> bool {
    body.split_last_chunk::<SEAL_BYTES>().is_some_and(|(value, found)| {
        let mut seal = xxh3_64_with_seed(value, place ^ group).to_le_bytes();
        seal[SEAL_BYTES - 1] = LAST_BYTE_OF_SEAL;
        seal == *found
    })
}

/// Of bytes that have been checked. `None` stands for a frame that is neither an entry nor a record.
fn frames(mut data: &[u8]) -> impl Iterator<Item = Option<Frame<'_>>> {
    std::iter::from_fn(move || {
        let framed = data.split_off(..claimed_size(data)?)?;
        Some(Frame::of(&framed[HEADER_BYTES..framed.len() - SEAL_BYTES]))
    })
}

impl<'a> Frame<'a> {
    fn of(value: &'a [u8]) -> Option<Self> {
        let (&kind, rest) = value.split_first()?;
        if kind != ENTRY {
            let id = decode_prefix::<Stamp>(rest)?.0.into();
            return Some(Self { id, object: None, item: [value, &[]] });
        }
        let (object, linked) = decode_prefix::<&[u8]>(rest)?;
        let (links, mut entry) = decode_prefix::<usize>(linked)?;
        for _ in 0..links {
            entry = decode_prefix::<u64>(entry)?.1;
        }
        let ((_seq, id), _) = decode_prefix::<(u64, Stamp)>(entry)?;
        let item = [&value[..value.len() - linked.len()], entry];
        Some(Self { id: id.into(), object: Some(object), item })
    }
}

/// One controller's rows in identifier order, some at a time. It ends after an error.
pub struct Pages {
    history: Arc<History>,
    after: Id,
    /// Each with its lowest identifier, the lowest last. So a commit that came hours late brings only
    /// its own block into memory early.
    unread: Vec<(Id, Piece)>,
    /// Rows that an unread piece may yet come before.
    held: Vec<Row>,
}

enum Piece {
    Block(Range<u64>),
    Rows(Vec<Row>),
}

impl Pages {
    /// The rows above `after`, of `history` and of `tail`, which is in order.
    pub(crate) fn new(history: Arc<History>, tail: &[Row], after: Id) -> Self {
        let blocks = history.blocks.iter().filter(|block| block.highest > after);
        let blocks = blocks.map(|block| (block.lowest, Piece::Block(block.bytes.clone())));
        let tail = tail.chunks(ROWS_PER_PAGE).map(|rows| (rows[0].id, Piece::Rows(rows.into())));
        let mut unread = Vec::from_iter(blocks.chain(tail));
        unread.sort_by_key(|(lowest, _)| Reverse(*lowest));
        Self { history, after, unread, held: Vec::new() }
    }
}

impl Iterator for Pages {
    type Item = Result<Vec<Row>>;

    fn next(&mut self) -> Option<Self::Item> {
        match self.unread.pop()?.1 {
            Piece::Rows(rows) => self.held.extend(rows),
            Piece::Block(bytes) => {
                if let Err(error) = self.history.rows(bytes, &mut self.held) {
                    self.unread.clear();
                    return Some(Err(error));
                }
            }
        }
        self.held.retain(|row| row.id > self.after);
        self.held.sort_by_key(|row| row.id);
        let next = self.unread.last().map(|(lowest, _)| *lowest);
        let ready = self.held.partition_point(|row| next.is_none_or(|next| row.id < next));
        let held = self.held.split_off(ready);
        Some(Ok(std::mem::replace(&mut self.held, held)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_commit_comes_in_its_place_and_holds_back_only_its_own_piece() {
        let row = |time| Row { id: Id::new(time, 0), item: Bytes::new() };
        let piece = |times: &[u64]| {
            let rows = Vec::from_iter(times.iter().copied().map(row));
            (rows.iter().map(|row| row.id).min().unwrap(), Piece::Rows(rows))
        };
        let history = Arc::new(History { files: Vec::new(), group: 0, blocks: Vec::new() });
        let mut pages = Pages::new(history, &[], Id::new(1, 0));
        pages.unread = [&[8, 7][..], &[6, 4], &[9, 3], &[2, 1, 4]].map(piece).into();
        let times = pages.map(|page| Vec::from_iter(page.unwrap().iter().map(|it| it.id.time())));
        assert_eq!(Vec::from_iter(times), [&[2][..], &[3], &[4, 4, 6], &[7, 8, 9]]);
    }
}
