//! The two ends of a checkpoint's journey, in pieces, over a link that loses and reorders them.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{Checkpoints, Chunk, LogPosition, Moment, StoreResult};

use crate::SnapshotProgress;
use crate::message::Piece;

/// The most pieces in flight, and so the most that a receiver keeps out of order.
pub(crate) const WINDOW: u64 = 8;

pub(crate) struct Export {
    peer: u8,
    transfer: u64,
    position: LogPosition,
    taken: u64,
    sent: u64,
    has_sent_last: bool,
    progressed_at: Moment,
    /// When the first missing piece goes again.
    resend_at: Moment,
    /// Pieces below this were in flight at the last timeout. Any still missing are taken for lost.
    suspect_below: u64,
}

impl Export {
    pub fn begin(
        peer: u8,
        archived: u64,
        transfer: u64,
        now: Moment,
        store: &mut impl Checkpoints,
    ) -> StoreResult<Self> {
        Ok(Self {
            peer,
            transfer,
            position: store.begin_export(peer, archived)?,
            taken: 0,
            sent: 0,
            has_sent_last: false,
            progressed_at: now,
            resend_at: Moment::MAX,
            suspect_below: 0,
        })
    }

    pub fn handle_taken(&mut self, transfer: u64, count: u64, now: Moment) {
        if transfer == self.transfer && count > self.taken && count <= self.sent {
            self.taken = count;
            self.progressed_at = now;
            self.resend_at = if count < self.suspect_below { now } else { Moment::MAX };
        }
    }

    /// The next piece that the window has room for.
    pub fn fresh_piece(&mut self, store: &mut impl Checkpoints) -> StoreResult<Option<Piece>> {
        if self.has_sent_last || self.sent >= self.taken + WINDOW {
            return Ok(None);
        }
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
        store: &mut impl Checkpoints,
    ) -> StoreResult<Option<Piece>> {
        if now < self.resend_at {
            self.resend_at = self.resend_at.min(now + timeout);
            return Ok(None);
        }
        self.resend_at = now + timeout;
        if self.taken >= self.suspect_below {
            self.suspect_below = self.sent;
        }
        self.piece(self.taken, store)
    }

    pub fn idle_for(&self, now: Moment) -> Duration {
        now.since(self.progressed_at)
    }

    pub fn progress(&self) -> SnapshotProgress {
        SnapshotProgress { peer: self.peer, position: self.position, chunks_done: self.taken }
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
    peer: u8,
    transfer: u64,
    position: LogPosition,
    taken: u64,
    early: BTreeMap<u64, Chunk>,
}

impl Import {
    pub fn begin(peer: u8, piece: &Piece) -> Self {
        let Piece { transfer, position, .. } = *piece;
        Self { peer, transfer, position, taken: 0, early: BTreeMap::new() }
    }

    pub fn transfer(&self) -> u64 {
        self.transfer
    }

    /// Gives the store every chunk that is now in order. True once it has had the last.
    pub fn take(
        &mut self,
        piece: Piece,
        has_unapplied_log: bool,
        store: &mut impl Checkpoints,
    ) -> StoreResult<bool> {
        let in_window = (self.taken..self.taken + WINDOW).contains(&piece.number);
        if in_window && (piece.transfer, piece.position) == (self.transfer, self.position) {
            self.early.insert(piece.number, piece.chunk);
        }
        while let Some(chunk) = self.early.remove(&self.taken) {
            if !store.may_import(self.taken, &chunk, has_unapplied_log) {
                break;
            }
            store.import(self.taken, &chunk)?;
            self.taken += 1;
            if chunk.is_last {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn progress(&self) -> SnapshotProgress {
        SnapshotProgress { peer: self.peer, position: self.position, chunks_done: self.taken }
    }
}
