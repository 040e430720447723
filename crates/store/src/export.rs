//! Cuts a checkpoint into chunks for a peer: the blocks of history that it lacks, then the rest.
//!
//! Indexes are not sent, for the peer can make them from the blocks. Everything is checked as it is
//! read, so a damaged replica learns of it and a sound one never catches it. Only a block that no
//! replica can repair is sent as it is, with [its keys](crate::lost_keys).

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use hopwire_model::{Checkpoint, Chunk, Part, StoreError, StoreResult};
use serde::{Deserialize, Serialize};

use crate::block::{Block, BlockFiles, Prefix};
use crate::frame;
use crate::lost_keys::{LostKeys, Question};
use crate::snapshot::Snapshot;

/// What a chunk holds.
#[derive(Serialize, Deserialize)]
pub(crate) enum Piece {
    Block(Carried),
    /// Part of an [`Ending`]'s frame, which is as large as the replica's memory was.
    Ending(Bytes),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Carried {
    pub block: Block,
    /// If it is damaged beyond repair.
    pub lost: Option<LostKeys>,
    /// Of the whole checkpoint.
    pub history: Prefix,
}

impl Carried {
    /// False if `prefix` ends in this block, and the block does not show it to be of its history.
    pub fn agrees_with(&self, prefix: Prefix) -> bool {
        // Beyond a hole, only the block's end can.
        prefix == self.block.summary.end()
            || self.block.prefix_of(prefix.bytes).is_none_or(|it| it == prefix)
    }
}

/// The checkpoint, and the history that goes with it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ending {
    pub checkpoint: Checkpoint,
    pub history: Prefix,
}

impl Piece {
    pub fn from_chunk(number: u64, chunk: &Chunk) -> StoreResult<Self> {
        frame::get(&chunk.data, number).ok_or_else(|| {
            StoreError::damaged(Part::Other, format!("bad chunk {number} from a peer"))
        })
    }
}

pub(crate) struct Export {
    files: Arc<BlockFiles>,
    blocks: Range<u64>,
    ending: Vec<Bytes>,
    history: Prefix,
    /// By the number of their chunk.
    lost: BTreeMap<u64, LostKeys>,
    /// The last chunk that met damage. It is not read again while that is being repaired.
    pub awaits: Option<(u64, Part)>,
}

impl Export {
    /// For a peer that has the first `archived` bytes. `None` if there is no checkpoint.
    pub fn new(of: &Snapshot, archived: u64, piece_bytes: usize) -> Option<Self> {
        let checkpoint = of.manifest.checkpoint.clone()?;
        let extent = of.manifest.history;
        // The peer gets its own last byte again, so there is always a block to compare it with.
        let first = of.files.block_holding(archived.saturating_sub(1), extent.blocks);
        let mut whole = Vec::new();
        frame::put(&Ending { checkpoint, history: extent.end }, 0, &mut whole);
        let whole = Bytes::from(whole);
        let ending = whole.chunks(piece_bytes).map(|piece| whole.slice_ref(piece)).collect();
        Some(Self {
            files: of.files.clone(),
            blocks: first..extent.blocks,
            ending,
            history: extent.end,
            lost: BTreeMap::new(),
            awaits: None,
        })
    }

    /// For the keys of the block in this chunk.
    pub fn question(&self, number: u64) -> StoreResult<Question> {
        let summary = self.files.summary(self.blocks.start + number)?;
        Ok(Question { block: summary.start.bytes..summary.end().bytes, known: self.history })
    }

    pub fn give_up_on(&mut self, number: u64, keys: LostKeys) {
        self.lost.insert(number, keys);
        self.awaits = None;
    }

    pub fn chunk(&self, number: u64) -> StoreResult<Option<Chunk>> {
        Ok(self.piece(number)?.map(|(piece, is_last)| {
            let mut data = Vec::new();
            frame::put(&piece, number, &mut data);
            Chunk { data: data.into(), is_last }
        }))
    }

    /// A piece, and whether it is the last.
    fn piece(&self, number: u64) -> StoreResult<Option<(Piece, bool)>> {
        let Some(rest) = number.checked_sub(self.blocks.end - self.blocks.start) else {
            let row = self.blocks.start + number;
            let summary = self.files.joined_summaries(row..row + 1)?[0];
            let (block, lost) = match (self.files.block(summary), self.lost.get(&number)) {
                (Err(StoreError::Damaged(_)), Some(keys)) => {
                    (self.files.unchecked_block(summary)?, Some(keys.clone()))
                }
                (block, _) => (block?, None),
            };
            let carried = Carried { block, lost, history: self.history };
            return Ok(Some((Piece::Block(carried), false)));
        };
        let piece = self.ending.get(rest as usize).cloned().map(Piece::Ending);
        Ok(piece.map(|piece| (piece, rest + 1 == self.ending.len() as u64)))
    }
}
