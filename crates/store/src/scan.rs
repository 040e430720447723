//! Reading the history file by identifier.
//!
//! The file is in order of commit, which is nearly the order of identifiers. Each block's summary
//! says which identifiers it spans, so a scan reads only the few blocks that reach into its range.

use hopwire_model::encoding::decode_prefix;
use hopwire_model::{Gathering, HistoryId, Seq, StoreResult};

use crate::chain::Links;
use crate::frame;
use crate::history::{History, Kind};

/// Summaries are themselves summarised in groups of this many.
const GROUP_BLOCKS: u64 = 64;

/// The least and greatest identifier of each full group of blocks: 32 bytes for each 32 MB of
/// history. The first scan builds it, so that a replica's start does not grow with its history.
#[derive(Default)]
pub(crate) struct Groups(Vec<(HistoryId, HistoryId)>);

impl Groups {
    /// Offers `gathering` every item that it may want.
    pub fn scan(&mut self, history: &History, gathering: &mut Gathering) -> StoreResult<()> {
        self.catch_up(history)?;
        for group in 0..=self.0.len() {
            if self.0.get(group).is_none_or(|&(lowest, highest)| gathering.wants(lowest, highest)) {
                scan_group(history, group as u64, gathering)?;
            }
        }
        for (start, (lowest, highest), data) in history.blocks_in_memory() {
            if gathering.wants(lowest, highest) {
                scan_block(history, start, data, gathering)?;
            }
        }
        Ok(())
    }

    fn catch_up(&mut self, history: &History) -> StoreResult<()> {
        for group in self.0.len() as u64..history.written_blocks() / GROUP_BLOCKS {
            let first = group * GROUP_BLOCKS;
            let summaries = history.files().summaries(first..first + GROUP_BLOCKS)?;
            let spans = summaries.iter().map(|summary| (summary.lowest, summary.highest));
            self.0.extend(spans.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))));
        }
        Ok(())
    }
}

fn scan_group(history: &History, group: u64, gathering: &mut Gathering) -> StoreResult<()> {
    let first = group * GROUP_BLOCKS;
    let end = history.written_blocks().min(first + GROUP_BLOCKS);
    for summary in history.files().summaries(first..end)? {
        if gathering.wants(summary.lowest, summary.highest) {
            scan_block(history, summary.start, &history.files().block(summary)?.data, gathering)?;
        }
    }
    Ok(())
}

/// `data` is in memory or has passed its block's checksum, so its frames are not checked again.
fn scan_block(
    history: &History,
    start: u64,
    data: &[u8],
    gathering: &mut Gathering,
) -> StoreResult<()> {
    let mut at = 0;
    while at < data.len() {
        let size = offer_frame(&data[at..], gathering);
        at += size.ok_or_else(|| history.bad_frame(start + at as u64))?;
    }
    gathering.trim();
    Ok(())
}

/// A frame's body is an item's encoding, but for an entry's links. Returns the frame's size.
fn offer_frame(bytes: &[u8], gathering: &mut Gathering) -> Option<usize> {
    let size = frame::claimed_size(bytes)?;
    let body = bytes.get(frame::HEADER_BYTES..size)?;
    match decode_prefix(body).ok()? {
        (Kind::Record, rest) => gathering.offer(decode_prefix(rest).ok()?.0, &[body]),
        (Kind::Entry, rest) => {
            let (_object, from_links) = decode_prefix::<&[u8]>(rest).ok()?;
            let (_, entry) = decode_prefix::<Links>(from_links).ok()?;
            let ((_, id), _) = decode_prefix::<(Seq, HistoryId)>(entry).ok()?;
            gathering.offer(id, &[&body[..body.len() - from_links.len()], entry]);
        }
    }
    Some(size)
}
