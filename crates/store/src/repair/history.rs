//! Repairs a block of history in place, and writes its summary again if that was lost.
//!
//! The unit is the frame and not the block: replicas end their blocks in different places, and all
//! three may be damaged within one. A frame's checksum covers its offset, so a peer's is checked
//! before it is written. The checksum of the whole file, in the summary that follows, confirms it.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use hopwire_model::{HistoryId, Part, REPLICAS, StoreResult};

use super::vote;
use crate::block::{BlockFiles, Extent, Prefix, Summary};
use crate::{frame, scan};

/// No frame comes near this, and it fits in a message to a peer.
pub(crate) const COPY_BYTES_MAX: u64 = 32 << 20;

/// What a peer has of a range of the history.
pub(crate) struct PeerCopy {
    pub peer: u8,
    pub range: Range<u64>,
    pub bytes: Bytes,
}

#[derive(Clone, Copy)]
pub(crate) struct Extents {
    /// As of the last checkpoint.
    pub saved: Extent,
    pub written: Extent,
}

pub(crate) enum Progress {
    Busy,
    /// Nothing more can be done until a copy comes.
    Waiting {
        wanted: Option<Range<u64>>,
        is_stuck: bool,
    },
    Done,
}

pub(crate) struct HistoryRepair {
    block_bytes: u64,
    /// One block, or all the neighbours whose summaries were lost.
    blocks: Range<u64>,
    /// All before this is sound.
    reached: Prefix,
    end: Prefix,
    lost: Option<LostSummaries>,
    has_written: bool,
    /// How much is read, or asked for, at once.
    window: u64,
    wanted: Range<u64>,
    copies: BTreeMap<u8, Bytes>,
    pub is_waiting: bool,
}

/// The next summary to be written again: its number, its start, and the identifiers in it so far.
struct LostSummaries {
    next: u64,
    start: Prefix,
    ids: Option<(HistoryId, HistoryId)>,
}

impl HistoryRepair {
    /// `None` if `part` is not within what is written, and so is not kept.
    pub fn of(part: Part, files: &BlockFiles, extents: Extents, block_bytes: u64) -> Option<Self> {
        let Extents { saved, written: extent } = extents;
        let number = match part {
            Part::History(offset) if offset < extent.end.bytes => {
                let number = files.block_holding(offset, extent);
                number + u64::from(files.summary(number).is_ok_and(|it| it.end().bytes <= offset))
            }
            Part::Summary(number) => number,
            _ => return None,
        };
        if number >= extent.blocks {
            return None;
        }
        let sound = |number| Some((number, files.summary(number).ok()?));
        let (blocks, start, end, lost) = match sound(number) {
            Some((_, summary)) => (number..number + 1, summary.start, summary.end(), None),
            None => {
                // A block must still end where the manifest says that one does.
                let (floor, ceiling) = if number < saved.blocks {
                    (Extent::default(), saved)
                } else {
                    (saved, extent)
                };
                let before = (floor.blocks..number).rev().find_map(sound);
                let after = (number..ceiling.blocks).find_map(sound);
                let (next, start) =
                    before.map_or((floor.blocks, floor.end), |(n, it)| (n + 1, it.end()));
                let (beyond, end) =
                    after.map_or((ceiling.blocks, ceiling.end), |(n, it)| (n, it.start));
                (next..beyond, start, end, Some(LostSummaries { next, start, ids: None }))
            }
        };
        Some(Self {
            block_bytes,
            blocks,
            reached: start,
            end,
            lost,
            has_written: false,
            window: block_bytes,
            wanted: 0..0,
            copies: BTreeMap::new(),
            is_waiting: false,
        })
    }

    pub fn take_copy(&mut self, copy: &PeerCopy) {
        if copy.range == self.wanted {
            self.copies.insert(copy.peer, copy.bytes.clone());
            self.is_waiting = false;
        }
    }

    pub fn step(&mut self, files: &BlockFiles, extents: Extents) -> StoreResult<Progress> {
        let range = self.reached.bytes..self.end.bytes.min(self.reached.bytes + self.window);
        if range.is_empty() {
            return self.finish(files, extents);
        }
        let mut own = files.read_what_is_there(range.clone());
        own.resize((range.end - range.start) as usize, 0);
        if self.mend(&mut own, files)? {
            return Ok(Progress::Busy);
        }
        let claims = vote::claimed_sizes(&self.versions(&own)).into_iter();
        let largest = (self.end.bytes - range.start).min(COPY_BYTES_MAX);
        let size = claims.map(|size| size as u64).filter(|&size| size <= largest).max();
        if let Some(size) = size.filter(|&size| size > self.window) {
            self.window = size;
            return Ok(Progress::Busy);
        }
        if self.wanted != range {
            self.wanted = range.clone();
            self.copies.clear();
        }
        self.is_waiting = true;
        let is_stuck = self.copies.len() + 1 == usize::from(REPLICAS);
        Ok(Progress::Waiting { wanted: Some(range), is_stuck })
    }

    /// Passes as many frames of `own` as are sound or can be made so. Returns whether any were.
    fn mend(&mut self, own: &mut [u8], files: &BlockFiles) -> StoreResult<bool> {
        let (start, mut done, mut is_changed) = (self.reached.bytes, 0, false);
        loop {
            let (rest, offset) = (&mut own[done..], self.reached.bytes);
            if frame::whole(rest, offset).is_none()
                && let Some(sound) = vote::sound_frame(&self.versions(rest), offset)
            {
                rest[..sound.len()].copy_from_slice(&sound);
                is_changed = true;
            }
            let Some(sound) = frame::whole(rest, offset) else { break };
            done += sound.len();
            self.pass(sound, files)?;
        }
        if is_changed {
            files.overwrite(&own[..done], start)?;
            self.has_written = true;
        }
        Ok(done > 0)
    }

    /// `own`, which begins at the next frame, and what the peers have of the same bytes.
    fn versions<'a>(&'a self, own: &'a [u8]) -> Vec<&'a [u8]> {
        let skipped = (self.reached.bytes - self.wanted.start) as usize;
        let theirs = self.copies.values().filter_map(|copy| copy.get(skipped..));
        let theirs = theirs.map(|copy| &copy[..copy.len().min(own.len())]);
        [own].into_iter().chain(theirs).filter(|copy| !copy.is_empty()).collect()
    }

    fn pass(&mut self, frame: &[u8], files: &BlockFiles) -> StoreResult<()> {
        self.reached = self.reached.followed_by(frame);
        let Some(lost) = &mut self.lost else { return Ok(()) };
        if let Some(id) = scan::identifier_of(&frame[frame::HEADER_BYTES..]) {
            let (lowest, highest) = lost.ids.unwrap_or((id, id));
            lost.ids = Some((lowest.min(id), highest.max(id)));
        }
        let is_full = self.reached.bytes - lost.start.bytes >= self.block_bytes;
        if is_full && lost.next + 1 < self.blocks.end {
            lost.write_next(self.reached, files)?;
        }
        Ok(())
    }

    fn finish(&mut self, files: &BlockFiles, extents: Extents) -> StoreResult<Progress> {
        if self.reached != self.end {
            // Sound frames, but not those that were written here.
            self.is_waiting = true;
            return Ok(Progress::Waiting { wanted: None, is_stuck: true });
        }
        // Checkpoints ended some blocks early, at places now forgotten. So the last may be empty.
        while let Some(lost) = self.lost.as_mut().filter(|lost| lost.next < self.blocks.end) {
            lost.write_next(self.end, files)?;
        }
        if !self.has_written && self.lost.is_none() {
            return Ok(Progress::Done);
        }
        files.sync()?;
        // Damage to one block often reaches into the next.
        let next = Self::of(Part::Summary(self.blocks.end), files, extents, self.block_bytes);
        Ok(next.map(|next| *self = next).map_or(Progress::Done, |()| Progress::Busy))
    }

    /// Two repairs must not write the same summaries, for each would end its blocks elsewhere.
    pub fn rewrites_summaries(&self) -> bool {
        self.lost.is_some()
    }
}

impl LostSummaries {
    fn write_next(&mut self, end: Prefix, files: &BlockFiles) -> StoreResult<()> {
        let summary = Summary::spanning(self.start, end, self.ids.take().unwrap_or_default());
        files.rewrite_summary(self.next, summary)?;
        (self.next, self.start) = (self.next + 1, end);
        Ok(())
    }
}
