//! The log's files: making them, writing to the newest, and using old ones again.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hopwire_model::{LogPosition, StoreError, StoreResult};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::WalOptions;
use super::end::{End, EndNote};
use super::format::{Batch, COUNT_MAX, Frame};
use crate::fault::At;
use crate::fs::{File, FileSystem};
use crate::{Owner, is_lack_of_room};

/// A new file is preallocated this much at a time, so that no one write waits for all of it.
const GROWTH_BYTES: u64 = 256 << 10;
/// It is kept this far ahead of its last batch. On a disk that something else has filled, that lasts
/// for a thousand of the small batches that reads and elections add, before the cushion is needed.
const AHEAD_BYTES: u64 = 4 << 20;

/// All but `end` is in the file's name, where damage to the contents cannot reach it.
#[derive(Clone)]
pub(super) struct Segment {
    pub number: u64,
    /// Batches from this number on do not count in earlier segments: a crash tore them.
    pub first_batch: u64,
    pub owner: Owner,
    pub salt: u64,
    /// Of its last durable batch.
    pub end: u64,
}

impl Segment {
    fn from_name(name: &str) -> Option<Self> {
        let [number, first_batch, owner, salt] = *Vec::from_iter(name.split('-')) else {
            return None;
        };
        let count = |text: &str| text.parse().ok().filter(|&count: &u64| count < COUNT_MAX);
        let word = |text: &str| u64::from_str_radix(text, 16).ok();
        let (number, first_batch) = (count(number)?, count(first_batch)?);
        let segment =
            Self { number, first_batch, owner: Owner(word(owner)?), salt: word(salt)?, end: 0 };
        (segment.name() == name).then_some(segment)
    }

    fn name(&self) -> String {
        format!("{:012}-{}-{}-{:016x}", self.number, self.first_batch, self.owner, self.salt)
    }

    pub fn path(&self, dir: &Path) -> PathBuf {
        dir.join(self.name())
    }
}

pub(super) struct Segments {
    pub fs: Arc<dyn FileSystem>,
    pub dir: PathBuf,
    pub options: WalOptions,
    pub needed: BTreeMap<u64, Segment>,
    /// Their blocks are allocated and written, which halves the cost of a sync.
    pub spares: Vec<Segment>,
    /// The last of `needed`. A process never adds to the segments of an earlier one.
    pub active: Option<Active>,
    owner: Owner,
    /// No number is used twice, even if its file is missing, since that may come back.
    next_number: u64,
}

pub(super) struct Active {
    path: PathBuf,
    file: Arc<dyn File>,
    size: u64,
}

impl Segments {
    /// Lists the files in `dir` as needed, and changes nothing.
    pub fn find(
        fs: Arc<dyn FileSystem>,
        dir: &Path,
        options: WalOptions,
        noted: Option<End>,
    ) -> StoreResult<Self> {
        let names = match fs.list(dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            listed => listed.at(dir)?,
        };
        let (mut needed, mut owner) = (BTreeMap::new(), options.owner);
        let is_numbered =
            |name: &&String| name.get(..12).is_some_and(|it| it.parse::<u64>().is_ok());
        for name in names.iter().filter(is_numbered) {
            let path = dir.join(name);
            let unknown = || {
                StoreError::OtherVersion(format!(
                    "{} is no log file of this version",
                    path.display()
                ))
            };
            let segment = Segment::from_name(name).ok_or_else(unknown)?;
            segment.owner.check(owner, &path)?;
            owner = Some(segment.owner);
            needed.insert(segment.number, segment);
        }
        noted.map_or(Ok(()), |end| end.owner.check(owner, &EndNote::path(dir)))?;
        let owner = owner.or(noted.map(|end| end.owner)).unwrap_or_default();
        let after_last = needed.keys().next_back().map_or(0, |last| last + 1);
        let next_number = after_last.max(noted.map_or(0, |end| end.segments));
        let (dir, spares) = (dir.into(), Vec::new());
        Ok(Self { fs, dir, options, needed, spares, active: None, owner, next_number })
    }

    /// For a start on a full disk: frees what the last process had in hand, for this one's files.
    pub fn give_back_room(&self) -> StoreResult<()> {
        let is_full = self.fs.free_bytes(&self.dir).is_ok_and(|free| free < AHEAD_BYTES);
        let Some(last) = self.needed.values().next_back().filter(|_| is_full) else {
            return Ok(());
        };
        let Reader { file, path, .. } = self.reader(last.number)?;
        file.size().and_then(|size| file.truncate(size.min(last.end))).at(&path)
    }

    pub fn end(&self, batches: u64, reach: Option<LogPosition>) -> End {
        End { batches, segments: self.next_number, owner: self.owner, reach }
    }

    /// The segment that is being written, if any is.
    pub fn active(&self) -> Option<&Segment> {
        self.active.as_ref().and(self.needed.values().next_back())
    }

    /// Where the active segment ends. On a cramped disk its file grows only until it is worth copying the
    /// log's `live_bytes` out of it.
    pub fn limit(&self, live_bytes: u64) -> u64 {
        let cramped = self.active.as_ref().filter(|_| self.options.room.is_cramped());
        // The last batch and the mark after it should fit in the file too.
        let limit =
            |it: &Active| it.size.saturating_sub(GROWTH_BYTES).max(GROWTH_BYTES + 2 * live_bytes);
        cramped.map_or(u64::MAX, limit).min(self.options.segment_bytes)
    }

    /// Whether the file that is being written has been deleted, though a copy may have its name.
    pub fn is_unlinked(&self, number: u64) -> bool {
        let active = self.active.as_ref().filter(|_| number + 1 == self.next_number);
        active.is_some_and(|it| it.file.names().is_ok_and(|names| names == 0))
    }

    pub fn start(&mut self, first_batch: u64) -> StoreResult<()> {
        let number = self.next_number;
        self.next_number += 1;
        let salt = xxh3_64_with_seed(&number.to_le_bytes(), self.options.seed);
        let segment = Segment { number, first_batch, owner: self.owner, salt, end: 0 };
        let (fs, room, path) = (&self.fs, &self.options.room, segment.path(&self.dir));
        // The log may be about to be written again because its files, or its folder, were deleted.
        if !fs.exists(&self.dir).at(&self.dir)? {
            room.wait_for(|| fs.create_dir(&self.dir)).at(&self.dir)?;
            fs.sync_path(&self.dir).synced(&self.dir)?;
        }
        let file = match self.spares.pop().map(|spare| spare.path(&self.dir)) {
            Some(spare) if fs.exists(&spare).at(&spare)? => room
                .wait_for(|| fs.rename(&spare, &path))
                .and_then(|()| fs.open(&path))
                .at(&path)?,
            _ => room.wait_for(|| fs.create(&path)).at(&path)?,
        };
        fs.sync_dir(&self.dir).synced(&self.dir)?;
        self.active = Some(Active { size: file.size().at(&path)?, path, file });
        self.needed.insert(number, segment);
        Ok(())
    }

    /// Without a sync, and so without moving the segment's end.
    pub fn write(&mut self, batch: &Batch) -> StoreResult<()> {
        let Active { path, file, size } = self.active.as_mut().expect("a batch has a segment");
        self.options.room.wait_for(|| file.write_at(&batch.bytes, batch.offset)).at(path)?;
        if batch.end() >= *size {
            *size = batch.end();
            self.grow()?;
        }
        Ok(())
    }

    /// Preallocates a little more of the active file, if there is room. Returns whether it did.
    pub fn grow(&mut self) -> StoreResult<bool> {
        let end = self.active().map_or(0, |active| active.end);
        let Some(Active { path, file, size }) = &mut self.active else { return Ok(false) };
        let goal = (*size + 1).next_multiple_of(GROWTH_BYTES).min(self.options.segment_bytes);
        if goal <= *size || *size > end + AHEAD_BYTES || self.options.room.is_cramped() {
            return Ok(false);
        }
        match file.preallocate(goal) {
            Err(error) if is_lack_of_room(&error) => return Ok(false),
            grown => grown.at(path)?,
        }
        *size = goal;
        Ok(true)
    }

    pub fn append(&mut self, batch: &Batch) -> StoreResult<()> {
        self.write(batch)?;
        let Active { path, file, .. } = self.active.as_ref().expect("it was just written");
        file.sync().synced(path)?;
        self.needed.get_mut(&batch.segment).expect("the active one is needed").end = batch.end();
        Ok(())
    }

    pub fn release_below(&mut self, oldest: u64) {
        while let Some(first) = self.needed.first_entry().filter(|first| *first.key() < oldest) {
            self.spares.push(first.remove());
        }
    }

    /// One at a time, so that a large trim stalls no write. Returns whether there are more.
    pub fn delete_a_surplus_spare(&mut self) -> StoreResult<bool> {
        if self.spares.len() > self.options.spare_segments {
            let path = self.spares.remove(0).path(&self.dir);
            if self.fs.exists(&path).at(&path)? {
                self.fs.remove(&path).at(&path)?;
            }
        }
        Ok(self.spares.len() > self.options.spare_segments)
    }

    /// The room that the segments from `oldest` on take. One that a restart cut short may still
    /// fill a whole file.
    pub fn bytes_from(&self, oldest: u64) -> u64 {
        self.needed.range(oldest..).map(|(_, it)| it.end.max(self.options.segment_bytes)).sum()
    }

    /// By name, even if it is active, so that a deleted file is noticed.
    pub fn reader(&self, number: u64) -> StoreResult<Reader> {
        let segment = &self.needed[&number];
        let path = segment.path(&self.dir);
        Ok(Reader { file: self.fs.open(&path).read_from(&path)?, path, salt: segment.salt })
    }
}

pub(super) struct Reader {
    pub file: Arc<dyn File>,
    pub path: PathBuf,
    pub salt: u64,
}

impl Reader {
    pub fn frame(&self, extent: &Range<u64>) -> StoreResult<Option<Frame>> {
        let mut bytes = vec![0; (extent.end - extent.start) as usize];
        self.file.read_at(&mut bytes, extent.start).read_from(&self.path)?;
        Ok(Frame::parse(&bytes, extent.start, self.salt))
    }
}
