//! Repairs a block of history in place, and writes its summary again if that was lost.
//!
//! The unit is the frame and not the block: replicas end their blocks in different places, and all
//! three may be damaged within one. A frame's checksum covers its offset, so a peer's is checked
//! before it is written. The summary's checksum shows that the frames are this history's. It is the
//! same CRC as theirs, and so no second opinion of a blend: that is the frame's seal.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use hopwire_model::encoding::decode;
use hopwire_model::{HistoryCopy, HistoryId, Part, REPLICAS, Shared, StoreResult};

use super::mend::{Mending, Trust};
use crate::block::{BlockFiles, Extent, Prefix, Summary};
use crate::{frame, scan};

/// No frame comes near this, and it fits in a message to a peer.
pub(crate) const COPY_BYTES_MAX: u64 = 32 << 20;
/// A turn is counted in answers, so that it ends even if one peer is down, and lasts for several
/// rounds of asking.
const ANSWERS_PER_TURN: usize = 6;

/// What a peer has of a range of the history.
#[derive(Clone)]
pub(crate) struct PeerCopy {
    peer: u8,
    range: Range<u64>,
    bytes: Bytes,
    /// The offset up to which they are known to be of this replica's history, as all `summaries` are.
    shared: u64,
    summaries: Vec<Summary>,
}

impl PeerCopy {
    pub fn new(peer: u8, range: Range<u64>, copy: HistoryCopy, shared: Shared) -> Self {
        let shared = match shared {
            Shared::Nothing => 0,
            Shared::Applied => copy.applied,
            Shared::Everything => u64::MAX,
        };
        let mut summaries: Vec<Summary> = decode(&copy.summaries).unwrap_or_default();
        summaries.retain(|summary| summary.end().bytes <= shared);
        Self { peer, range, bytes: copy.bytes, shared, summaries }
    }

    /// Empty if it has nothing there.
    fn between(&self, start: u64, end: u64) -> &[u8] {
        let Some(skipped) = start.checked_sub(self.range.start) else { return &[] };
        let rest = self.bytes.get(skipped as usize..).unwrap_or_default();
        &rest[..end.saturating_sub(start).min(rest.len() as u64) as usize]
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Extents {
    /// As of the last checkpoint.
    pub saved: Extent,
    pub written: Extent,
}

impl Extents {
    /// No block reaches across the end of a checkpoint.
    pub fn holding(self, offset: u64) -> Extent {
        if offset < self.saved.end.bytes { self.saved } else { self.written }
    }

    /// Whether the summary that `part` depends on is lost, or does not join its neighbour.
    pub fn is_summary_amiss(self, part: Part, files: &BlockFiles) -> bool {
        match part {
            Part::History(offset) if offset < self.written.end.bytes => {
                files.summary_holding(offset, self.holding(offset)).is_err()
            }
            Part::Summary(number) if number < self.written.blocks => {
                let extent = if number < self.saved.blocks { self.saved } else { self.written };
                files.summaries_of(number..number + 1, extent).is_err()
            }
            _ => false,
        }
    }
}

pub(crate) enum Progress {
    Busy,
    /// Nothing more can be done until a copy comes.
    Waiting,
    Done,
}

pub(crate) struct HistoryRepair {
    block_bytes: u64,
    /// One block, or all the neighbours whose summaries are still lost, and where they begin and end.
    pub blocks: Range<u64>,
    start: Prefix,
    end: Prefix,
    are_summaries_lost: bool,
    /// None is written until all are made, for the old ones may yet be readable again.
    made: Vec<Summary>,
    /// What it has passed on the word of a peer's summary or of the outline, and so is still to be repaired.
    pub bridged: Vec<Range<u64>>,
    /// All before this is sound or bridged, and has these identifiers since the last of `made`.
    reached: Prefix,
    ids: Option<(HistoryId, HistoryId)>,
    /// What is looked at next. It is beyond `reached` once a hole has been passed over.
    next: u64,
    /// What was not sound when it was last looked at, or has not been looked at.
    unsound: Vec<Range<u64>>,
    /// Where reads have met damage.
    starts: BTreeSet<u64>,
    pub has_written: bool,
    /// How much is read, or asked for, at once.
    window: u64,
    wanted: Range<u64>,
    copies: BTreeMap<u8, PeerCopy>,
    answers: usize,
    pub is_waiting: bool,
    /// Both peers have answered, and that did not help.
    pub is_stuck: bool,
}

impl HistoryRepair {
    /// `None` if `part` is not within what is written, and so is not kept.
    pub fn of(part: Part, files: &BlockFiles, extents: Extents, block_bytes: u64) -> Option<Self> {
        let Extents { saved, written: extent } = extents;
        let number = match part {
            Part::History(offset) if offset < extent.end.bytes => {
                let number = files.block_holding(offset, extent.blocks);
                number + u64::from(files.summary(number).is_ok_and(|it| it.end().bytes <= offset))
            }
            Part::Summary(number) => number,
            _ => return None,
        };
        if number >= extent.blocks {
            return None;
        }
        let sound = |number| Some((number, files.summary(number).ok()?));
        let (blocks, start, end, are_summaries_lost) = match sound(number) {
            Some((_, summary)) => (number..number + 1, summary.start, summary.end(), false),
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
                (next..beyond, start, end, true)
            }
        };
        let window = if are_summaries_lost { block_bytes } else { end.bytes - start.bytes };
        let mut repair = Self {
            block_bytes,
            blocks,
            start,
            end,
            are_summaries_lost,
            made: Vec::new(),
            bridged: Vec::new(),
            reached: start,
            ids: None,
            next: start.bytes,
            unsound: std::iter::once(start.bytes..end.bytes).collect(),
            starts: BTreeSet::new(),
            has_written: false,
            window: window.min(COPY_BYTES_MAX),
            wanted: 0..0,
            copies: BTreeMap::new(),
            answers: 0,
            is_waiting: false,
            is_stuck: false,
        };
        repair.take_on(part);
        Some(repair)
    }

    /// Whether `part` lies in what this repairs. If so, it is looked at afresh.
    pub fn take_on(&mut self, part: Part) -> bool {
        match part {
            Part::History(offset) if (self.start.bytes..self.end.bytes).contains(&offset) => {
                if !self.lacks(part) {
                    self.unsound.push(offset..offset + 1);
                }
                self.starts.insert(offset);
                if offset < self.reached.bytes && !self.has_bridged(part) {
                    self.made.retain(|summary| summary.end().bytes <= offset);
                    self.rewind();
                }
            }
            Part::Summary(_) if self.lacks(part) => {}
            _ => return false,
        }
        self.is_waiting = false;
        true
    }

    /// Whether `part` is still to be repaired by this.
    pub fn lacks(&self, part: Part) -> bool {
        match part {
            Part::History(offset) => self.unsound.iter().any(|it| it.contains(&offset)),
            Part::Summary(number) => self.are_summaries_lost && self.blocks.contains(&number),
            _ => false,
        }
    }

    pub fn has_bridged(&self, part: Part) -> bool {
        matches!(part, Part::History(offset) if self.bridged.iter().any(|it| it.contains(&offset)))
    }

    /// Where each hole begins that it is waiting for, and the first summary that it still lacks.
    pub fn lacking(&self) -> impl Iterator<Item = (Part, Range<u64>)> {
        let seen = self.range();
        // What reaches the end of a window may only have been cut short by it.
        let is_hole = move |it: &&Range<u64>| {
            it.start <= seen.start || it.end < seen.end || seen.end == self.end.bytes
        };
        let holes = self.unsound.iter().filter(is_hole);
        let summary = self.are_summaries_lost.then_some((Part::Summary(self.blocks.start), 0..0));
        holes.map(|hole| (Part::History(hole.start), hole.clone())).chain(summary)
    }

    /// What the peers are to be asked for, while it is waiting.
    pub fn wanted(&self) -> Option<Range<u64>> {
        Some(self.wanted.clone()).filter(|wanted| !wanted.is_empty())
    }

    pub fn take_copy(&mut self, copy: &PeerCopy) {
        if copy.range == self.wanted {
            self.copies.insert(copy.peer, copy.clone());
            self.answers += 1;
            self.is_waiting = false;
        }
    }

    pub fn drop_copies(&mut self) {
        self.copies.clear();
    }

    pub fn has_had_its_turn(&self) -> bool {
        self.answers >= ANSWERS_PER_TURN
    }

    /// Goes on to what follows the window, or after the last one looks at everything again.
    pub fn end_turn(&mut self) {
        let Range { start, end } = self.range();
        (self.answers, self.is_waiting) = (0, false);
        if end == self.end.bytes {
            return self.rewind();
        }
        let cut_short = self.unsound.iter().find(|it| it.start > start && it.end == end);
        self.next = cut_short.map_or(end, |it| it.start);
    }

    pub fn step(&mut self, files: &BlockFiles) -> StoreResult<Progress> {
        let range = self.range();
        if range.is_empty() {
            return self.finish(files);
        }
        let copies = self.copies.clone();
        let mut mended = self.plan(files, &copies)?;
        self.has_written |= mended.write()?;
        self.note_holes(&range, &mended.holes);
        let sound_until = mended.holes.first().map_or(range.end, |hole| hole.start);
        if sound_until > range.start {
            if self.reached.bytes == range.start {
                self.pass(&mended.own[..(sound_until - range.start) as usize]);
            }
            self.next = sound_until;
            return Ok(Progress::Busy);
        }
        let largest = (self.end.bytes - range.start).min(COPY_BYTES_MAX);
        let claims = mended.claimed_sizes().into_iter().map(|size| size as u64);
        if let Some(size) = claims.filter(|&it| self.window < it && it <= largest).max() {
            self.window = size;
            return Ok(Progress::Busy);
        }
        if self.bridge(files) {
            return Ok(Progress::Busy);
        }
        self.wait_for(range, files)
    }

    fn wait_for(&mut self, range: Range<u64>, files: &BlockFiles) -> StoreResult<Progress> {
        // What looks sound may be another history's, so it asks for all that a summary can confirm.
        let whole = Some(self.start.bytes..self.end.bytes);
        let whole =
            whole.filter(|it| !self.are_summaries_lost && it.end - it.start <= COPY_BYTES_MAX);
        let range = whole.clone().unwrap_or(range);
        if range.start < self.wanted.start || self.wanted.end < range.end {
            (self.wanted, self.answers) = (range, 0);
            self.copies.clear();
        }
        if let Some(whole) = whole
            && self.replace(whole, files)?
        {
            self.rewind();
            return Ok(Progress::Busy);
        }
        self.is_stuck = self.has_both_copies();
        self.is_waiting = true;
        Ok(Progress::Waiting)
    }

    fn has_both_copies(&self) -> bool {
        self.copies.len() + 1 == usize::from(REPLICAS)
    }

    /// Writes the block as the peers have it, whatever is here, if the summary confirms theirs.
    fn replace(&mut self, block: Range<u64>, files: &BlockFiles) -> StoreResult<bool> {
        let theirs = self.copies.values().map(|copy| copy.between(block.start, block.end));
        let mut theirs: Vec<_> = theirs.filter(|bytes| !bytes.is_empty()).collect();
        theirs.dedup();
        let is_confirmed = |bytes: &[u8]| self.start.followed_by(bytes) == self.end;
        match theirs.iter().find(|bytes| is_confirmed(bytes)) {
            Some(&sound) => theirs = vec![sound],
            None if theirs.len() < 2 => return Ok(false),
            None => {}
        }
        let theirs = theirs.into_iter();
        let mut mending = Mending::plan(files, block, theirs, &self.starts, Trust::Peers)?;
        if !is_confirmed(&mending.own) {
            return Ok(false);
        }
        self.has_written |= mending.write()?;
        Ok(mending.holes.is_empty())
    }

    /// Passes a hole among lost summaries. Nothing here tells its checksum or its identifiers, and
    /// without those a scan would pass over it in silence. A peer's summary tells both. So
    /// does the outline, but of so much more that the peers are asked first.
    fn bridge(&mut self, files: &BlockFiles) -> bool {
        let hole = self.next;
        let mut theirs = self.copies.values().flat_map(|copy| &copy.summaries);
        let over = theirs.find(|it| (it.start.bytes..it.end().bytes).contains(&hole)).copied();
        let is_wanted = self.wanted.start <= hole && self.range().end <= self.wanted.end;
        let has_asked = is_wanted && (self.has_both_copies() || self.has_had_its_turn());
        let over = over.or_else(|| files.outline().part_holding(hole).filter(|_| has_asked));
        let Some(over) = over.filter(|_| self.are_summaries_lost && self.reached.bytes == hole)
        else {
            return false;
        };
        self.reached = if over.end().bytes < self.end.bytes { over.end() } else { self.end };
        self.next = self.reached.bytes;
        self.bridged.retain(|it| it.start != hole);
        self.bridged.push(hole..self.next);
        [over.lowest, over.highest].into_iter().for_each(|id| self.note_id(id));
        self.end_block_if_full();
        true
    }

    /// Leaves out any peer whose frames the summary shows to be of another history. If it cannot
    /// say, only what is known to be of this one is taken.
    fn plan<'a>(
        &self,
        files: &'a BlockFiles,
        copies: &'a BTreeMap<u8, PeerCopy>,
    ) -> StoreResult<Mending<'a>> {
        let range = self.range();
        let plan = |theirs: &[&'a [u8]], trust| {
            Mending::plan(files, range.clone(), theirs.iter().copied(), &self.starts, trust)
        };
        let theirs: Vec<_> = copies.values().map(|it| it.between(range.start, range.end)).collect();
        let shared: Vec<_> = copies.values().map(|it| it.between(range.start, it.shared)).collect();
        if range != (self.reached.bytes..self.end.bytes) {
            return plan(&shared, Trust::Own);
        }
        let is_confirmed = |it: &Mending| self.reached.followed_by(&it.own) == self.end;
        let alone = theirs.chunks(1).filter(|_| theirs.len() > 1);
        let mut is_contradicted = false;
        for choice in [&theirs[..]].into_iter().chain(alone) {
            let mending = plan(choice, Trust::All)?;
            if is_confirmed(&mending) {
                return Ok(mending);
            }
            is_contradicted |= mending.holes.is_empty();
        }
        plan(if is_contradicted { &[] } else { &shared }, Trust::Own)
    }

    fn range(&self) -> Range<u64> {
        self.next..self.end.bytes.min(self.next + self.window)
    }

    fn rewind(&mut self) {
        let start = self.block_start();
        (self.reached, self.ids, self.next) = (start, None, start.bytes);
    }

    fn block_start(&self) -> Prefix {
        self.made.last().map_or(self.start, Summary::end)
    }

    fn note_holes(&mut self, seen: &Range<u64>, holes: &[Range<u64>]) {
        let outside =
            |it: &Range<u64>| [it.start..it.end.min(seen.start), it.start.max(seen.end)..it.end];
        let unseen = self.unsound.iter().flat_map(outside).filter(|it| !it.is_empty());
        self.unsound = unseen.chain(holes.iter().cloned()).collect();
    }

    fn pass(&mut self, mut frames: &[u8]) {
        while let Some(size) = frame::claimed_size(frames) {
            let frame;
            (frame, frames) = frames.split_at(size);
            self.reached = self.reached.followed_by(frame);
            if let Some(id) = scan::identifier_of(&frame[frame::HEADER_BYTES..]) {
                self.note_id(id);
            }
            self.end_block_if_full();
        }
    }

    fn note_id(&mut self, id: HistoryId) {
        let (lowest, highest) = self.ids.unwrap_or((id, id));
        self.ids = Some((lowest.min(id), highest.max(id)));
    }

    fn end_block_if_full(&mut self) {
        let is_full = self.reached.bytes - self.block_start().bytes >= self.block_bytes;
        if is_full && self.blocks.start + self.made.len() as u64 + 1 < self.blocks.end {
            self.end_block();
        }
    }

    fn end_block(&mut self) {
        let ids = self.ids.take().unwrap_or_default();
        self.made.push(Summary::spanning(self.block_start(), self.reached, ids));
    }

    fn finish(&mut self, files: &BlockFiles) -> StoreResult<Progress> {
        if self.reached.bytes < self.end.bytes {
            // It has passed over a hole.
            self.rewind();
            return Ok(Progress::Busy);
        }
        if self.reached != self.end {
            // Sound frames, but not those that were written here.
            self.unsound = std::iter::once(self.start.bytes..self.end.bytes).collect();
            if !self.are_summaries_lost {
                return self.wait_for(0..0, files);
            }
            (self.wanted, self.answers, self.is_waiting, self.is_stuck) = (0..0, 0, true, true);
            return Ok(Progress::Waiting);
        }
        if self.are_summaries_lost {
            self.write_summaries(files)?;
        }
        Ok(Progress::Done)
    }

    fn write_summaries(&mut self, files: &BlockFiles) -> StoreResult<()> {
        // After a crash, an old one that can be read again would not fit those that are made now.
        files.erase_summaries(self.blocks.clone())?;
        for (place, number) in self.blocks.clone().enumerate() {
            // Checkpoints ended some blocks early, at places now forgotten. So the last may be empty.
            if place == self.made.len() {
                self.end_block();
            }
            files.rewrite_summary(number, self.made[place])?;
        }
        self.has_written = true;
        Ok(())
    }
}
