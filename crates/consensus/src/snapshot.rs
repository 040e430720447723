//! The two ends of a checkpoint's journey, in pieces, over a link that loses and reorders them.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{Checkpoints, Chunk, LogPosition, Moment, ReplicaId, StoreResult};

use crate::SnapshotProgress;
use crate::message::Piece;
use crate::resending::Resender;

/// The most pieces in flight, and so the most that a receiver keeps out of order.
pub(crate) const WINDOW: u64 = 8;

pub(crate) struct Export {
    peer: ReplicaId,
    transfer: u64,
    position: LogPosition,
    sent: u64,
    has_sent_last: bool,
    resender: Resender,
}

impl Export {
    pub fn begin(
        peer: ReplicaId,
        transfer: u64,
        now: Moment,
        store: &mut impl Checkpoints,
    ) -> StoreResult<Self> {
        Ok(Self {
            peer,
            transfer,
            position: store.begin_export(peer)?,
            sent: 0,
            has_sent_last: false,
            resender: Resender::new(now),
        })
    }

    pub fn handle_taken(&mut self, transfer: u64, count: u64, now: Moment) {
        if transfer == self.transfer {
            // The receiver skips what it has.
            self.sent = self.sent.max(count);
            self.resender.note_arrival(count, now);
            // No later piece is left to overtake one that was lost.
            if self.has_sent_last {
                self.resender.presume_loss();
            }
        }
    }

    pub fn has_room(&self) -> bool {
        !self.has_sent_last && self.sent < self.resender.taken() + WINDOW
    }

    /// The next piece, once the store has read it. The window must have room for it.
    pub fn fresh_piece(&mut self, store: &mut impl Checkpoints) -> StoreResult<Option<Piece>> {
        let piece = self.piece(self.sent, store)?;
        if let Some(piece) = &piece {
            self.sent += 1;
            self.has_sent_last = piece.chunk.is_last;
        }
        Ok(piece)
    }

    /// One piece at a time, so that resending cannot choke a link that is merely slow.
    pub fn overdue_piece(
        &mut self,
        now: Moment,
        timeout: Duration,
        longest: Duration,
        store: &mut impl Checkpoints,
    ) -> StoreResult<Option<Piece>> {
        match self.resender.is_due(self.sent, now, timeout, longest) {
            true => self.piece(self.resender.taken(), store),
            false => Ok(None),
        }
    }

    pub fn idle_for(&self, now: Moment) -> Duration {
        self.resender.idle_for(now)
    }

    pub fn progress(&self) -> SnapshotProgress {
        SnapshotProgress {
            peer: self.peer,
            position: self.position,
            chunks_done: self.resender.taken(),
        }
    }

    fn piece(&self, number: u64, store: &mut impl Checkpoints) -> StoreResult<Option<Piece>> {
        let Self { transfer, position, .. } = *self;
        Ok(store.export(self.peer, number)?.map(|chunk| Piece {
            transfer,
            position,
            number,
            chunk,
        }))
    }
}

pub(crate) struct Import {
    peer: ReplicaId,
    transfer: u64,
    position: LogPosition,
    taken: u64,
    has_skipped: bool,
    /// Some chunk lacked history that this replica has not applied.
    has_hole: bool,
    /// The next chunk has a hole that the log may fill.
    awaits_log: bool,
    early: BTreeMap<u64, Chunk>,
}

impl Import {
    pub fn begin(peer: ReplicaId, piece: &Piece) -> Self {
        let Piece { transfer, position, .. } = *piece;
        Self {
            peer,
            transfer,
            position,
            taken: 0,
            has_skipped: false,
            has_hole: false,
            awaits_log: false,
            early: BTreeMap::new(),
        }
    }

    pub fn transfer(&self) -> u64 {
        self.transfer
    }

    pub fn has_skipped(&self) -> bool {
        self.has_skipped
    }

    pub fn has_hole(&self) -> bool {
        self.has_hole
    }

    pub fn awaits_log(&self) -> bool {
        self.awaits_log
    }

    /// Gives the store every chunk that is now in order. True once it has had the last.
    ///
    /// A checkpoint replaces the log. So one that lacks some history waits while the replica
    /// `has_entries_to_apply`, which may be the last copy of that history.
    pub fn take(
        &mut self,
        piece: Piece,
        has_entries_to_apply: bool,
        store: &mut impl Checkpoints,
    ) -> StoreResult<bool> {
        let in_window = (self.taken..self.taken + WINDOW).contains(&piece.number);
        if in_window && (piece.transfer, piece.position) == (self.transfer, self.position) {
            self.early.insert(piece.number, piece.chunk);
        }
        while let Some(chunk) = self.early.remove(&self.taken) {
            let has_hole = store.has_hole_ahead(self.taken, &chunk);
            self.has_hole |= has_hole;
            self.awaits_log = has_entries_to_apply && has_hole;
            if self.awaits_log {
                break;
            }
            let next = store.import(self.taken, &chunk)?;
            if next == self.taken {
                break;
            }
            self.has_skipped |= next > self.taken + 1;
            (self.taken, self.early) = (next, self.early.split_off(&next));
            if chunk.is_last {
                // To the sender, a store that starts again is a follower that has restarted.
                return Ok(next > 0);
            }
        }
        Ok(false)
    }

    pub fn progress(&self) -> SnapshotProgress {
        SnapshotProgress { peer: self.peer, position: self.position, chunks_done: self.taken }
    }
}
