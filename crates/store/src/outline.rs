//! Summaries of long parts of the history, which the manifest keeps.
//!
//! Nothing in the history tells the identifier of an entry that is lost, or the checksum of all up
//! to its end. The summary of its block does. If no replica has that either, the outline will do.

use hopwire_model::HistoryId;
use serde::{Deserialize, Serialize};

use crate::block::{Prefix, Summary};

/// A part that has a hole becomes one block, which must fit in a message.
const BLOCKS_PER_PART: u64 = 16;

/// Where each part ends, and the least and greatest identifier in it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Outline(Vec<(Prefix, (HistoryId, HistoryId))>);

impl Outline {
    /// Adds the block that follows all that it has.
    pub fn extend(&mut self, block: Summary, block_bytes: u64) {
        let start = self.start_of(self.0.len().saturating_sub(1));
        match self.0.last_mut() {
            Some((end, ids)) if end.bytes - start.bytes < BLOCKS_PER_PART * block_bytes => {
                (*end, *ids) = (block.end(), (ids.0.min(block.lowest), ids.1.max(block.highest)));
            }
            _ => self.0.push((block.end(), (block.lowest, block.highest))),
        }
    }

    pub fn part_holding(&self, offset: u64) -> Option<Summary> {
        let place = self.0.partition_point(|(end, _)| end.bytes <= offset);
        self.0.get(place).map(|&(end, ids)| Summary::spanning(self.start_of(place), end, ids))
    }

    fn start_of(&self, place: usize) -> Prefix {
        place.checked_sub(1).map_or(Prefix::default(), |before| self.0[before].0)
    }
}
