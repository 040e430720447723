//! Reading the history file by identifier.
//!
//! The file is in order of commit, which is nearly the order of identifiers. Each block's summary
//! says which identifiers it spans, so a scan reads only the few blocks that reach into its range.

use std::sync::Arc;

use bytes::Bytes;
use hopwire_model::encoding::decode_prefix;
use hopwire_model::{Gathering, HistoryId, Part, Seq, StoreError, StoreResult, Stretch};

use crate::block::{BlockFiles, Extent, Prefix, Summary};
use crate::chain::Links;
use crate::history::{History, Kind};
use crate::{frame, item};

/// Summaries are themselves summarised in groups of this many.
const GROUP_BLOCKS: u64 = 64;

/// The least and greatest identifier in some blocks.
type Span = (HistoryId, HistoryId);

/// A stretch to be gathered from the history as it was at one moment. It can go to another thread.
pub(crate) struct Scan {
    gathering: Gathering,
    files: Arc<BlockFiles>,
    written: Extent,
    /// The later blocks that it may want, each with its offset.
    unwritten: Vec<(u64, Span, Bytes)>,
}

/// The span of each full group of blocks, and its end: 48 bytes for each 32 MB of history. The first scan
/// builds it, so that a replica's start does not grow with its history.
#[derive(Default)]
pub(crate) struct Groups {
    spans: Vec<(Span, Prefix)>,
    summaries_rewritten: u64,
}

impl Scan {
    pub fn new(history: &History, gathering: Gathering) -> Self {
        let unwritten =
            history.blocks_in_memory(|lowest, highest| gathering.wants(lowest, highest));
        Self { gathering, files: history.files().clone(), written: history.written(), unwritten }
    }

    pub fn run(mut self, groups: &mut Groups) -> StoreResult<Stretch> {
        let summaries_rewritten = self.files.summaries_rewritten();
        if groups.summaries_rewritten != summaries_rewritten {
            *groups = Groups { spans: Vec::new(), summaries_rewritten };
        }
        groups.catch_up(&self.files, self.written)?;
        for group in 0..self.written.blocks.div_ceil(GROUP_BLOCKS) {
            if groups.spans.get(group as usize).is_none_or(|&(span, _)| self.wants(span)) {
                self.scan_group(groups.read(group, &self.files, self.written)?)?;
            }
        }
        for (start, span, data) in std::mem::take(&mut self.unwritten) {
            if self.wants(span) {
                self.scan_block(start, &data)?;
            }
        }
        if self.files.summaries_rewritten() != summaries_rewritten {
            return Err(StoreError::damaged(Part::Other, "a repair overtook a scan"));
        }
        Ok(self.gathering.finish())
    }

    fn wants(&self, (lowest, highest): Span) -> bool {
        self.gathering.wants(lowest, highest)
    }

    fn scan_group(&mut self, summaries: Vec<Summary>) -> StoreResult<()> {
        for summary in summaries {
            if self.wants((summary.lowest, summary.highest)) {
                self.scan_block(summary.start.bytes, &self.files.block(summary)?.data)?;
            }
        }
        Ok(())
    }

    fn scan_block(&mut self, start: u64, data: &[u8]) -> StoreResult<()> {
        frame::for_each(start, data, |_, body| offer_frame(body, &mut self.gathering))
            .map_err(|offset| self.files.bad_frame(offset))?;
        self.gathering.trim();
        Ok(())
    }
}

impl Groups {
    fn catch_up(&mut self, files: &BlockFiles, written: Extent) -> StoreResult<()> {
        for group in self.spans.len() as u64..written.blocks / GROUP_BLOCKS {
            let summaries = self.read(group, files, written)?;
            let spans = summaries.iter().map(|it| ((it.lowest, it.highest), it.end()));
            self.spans.extend(spans.reduce(|(a, _), (b, end)| ((a.0.min(b.0), a.1.max(b.1)), end)));
        }
        Ok(())
    }

    /// The file may have been written over since the spans were taken from it. They are then void.
    fn read(
        &mut self,
        group: u64,
        files: &BlockFiles,
        written: Extent,
    ) -> StoreResult<Vec<Summary>> {
        let first = group * GROUP_BLOCKS;
        let numbers = first..written.blocks.min(first + GROUP_BLOCKS);
        let summaries = files.summaries_of(numbers, written)?;
        let end_of = |group: u64| self.spans.get(group as usize).map(|&(_, end)| end);
        let start = group.checked_sub(1).and_then(end_of).unwrap_or_default();
        let end = summaries.last().map(Summary::end);
        if summaries[0].start != start || end_of(group).is_some_and(|it| Some(it) != end) {
            self.spans.clear();
            return Err(files.bad_summary(first));
        }
        Ok(summaries)
    }
}

fn offer_frame(body: &[u8], gathering: &mut Gathering) -> Option<()> {
    item_in(body).map(|(id, parts)| gathering.offer(id, &parts))
}

pub(crate) fn identifier_of(body: &[u8]) -> Option<HistoryId> {
    item_in(body).map(|(id, _)| id)
}

/// A frame's body is an item's encoding, but for an entry's links and the seal. These are the parts around them.
fn item_in(body: &[u8]) -> Option<(HistoryId, [&[u8]; 2])> {
    let body = item::without_seal(body)?;
    match decode_prefix(body).ok()? {
        (Kind::Record, rest) => Some((decode_prefix(rest).ok()?.0, [body, &[]])),
        (Kind::Entry, rest) => {
            let (_object, from_links) = decode_prefix::<&[u8]>(rest).ok()?;
            let (_, entry) = decode_prefix::<Links>(from_links).ok()?;
            let ((_, id), _) = decode_prefix::<(Seq, HistoryId)>(entry).ok()?;
            Some((id, [&body[..body.len() - from_links.len()], entry]))
        }
    }
}
