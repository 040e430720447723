//! Cuts a checkpoint into chunks for a peer: its blocks, then its runs, then its manifest.
//!
//! Everything is checked as it is read, so a damaged replica learns of it and a sound one never
//! catches it.

use std::sync::Arc;

use bytes::Bytes;
use hopwire_model::{Chunk, StoreError, StoreResult};
use serde::{Deserialize, Serialize};

use crate::block::Block;
use crate::frame;
use crate::snapshot::Snapshot;

/// What a chunk holds. None names a file, so a peer cannot choose where anything is written.
#[derive(Serialize, Deserialize)]
pub(crate) enum Piece {
    Block(Block),
    Run { number: u64, data: Bytes },
    Manifest(Bytes),
}

impl Piece {
    pub fn from_chunk(number: u64, chunk: &Chunk) -> StoreResult<Self> {
        frame::get(&chunk.data, number)
            .ok_or_else(|| StoreError::Damaged(format!("bad chunk {number} from a peer")))
    }
}

pub(crate) struct Export {
    snapshot: Arc<Snapshot>,
    /// The encoded manifest, which is as large as the replica's memory was.
    manifest: Vec<Bytes>,
}

impl Export {
    pub fn new(snapshot: Arc<Snapshot>, piece_bytes: usize) -> Self {
        let whole = Bytes::from(snapshot.manifest.encode());
        let manifest = whole.chunks(piece_bytes).map(|piece| whole.slice_ref(piece)).collect();
        Self { snapshot, manifest }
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
        let Snapshot { manifest, files, heads, receipts } = &*self.snapshot;
        let Some(mut rest) = number.checked_sub(manifest.history.blocks) else {
            return Ok(Some((Piece::Block(files.block(files.summary(number)?)?), false)));
        };
        for run in heads.0.iter().chain(&receipts.0) {
            if rest < run.piece_count() {
                let data = run.piece(rest)?.into();
                return Ok(Some((Piece::Run { number: run.label().number, data }, false)));
            }
            rest -= run.piece_count();
        }
        let piece = self.manifest.get(rest as usize).cloned().map(Piece::Manifest);
        Ok(piece.map(|piece| (piece, rest + 1 == self.manifest.len() as u64)))
    }
}
