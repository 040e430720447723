//! Brings a follower up to date by snapshot, when the log no longer reaches back to it.

use hopwire_model::{Checkpoints, LogPosition, Moment, Part, StoreError, StoreResult};
use raft::ProgressState;

use super::Group;
use crate::lineage::Lineage;
use crate::log::Log;
use crate::message::{Piece, Rpc};
use crate::snapshot::{Export, Import};
use crate::{Event, SEATS, SnapshotProgress};

#[derive(Default)]
pub(super) struct Snapshots {
    /// How much of the archive this replica has, durably or from transfers that were cut short.
    pub archived: u64,
    transfers_begun: u64,
    /// Of the last that it has begun to send, without the history.
    checkpoint_bytes: u64,
    recipients: [Recipient; SEATS],
    import: Option<Import>,
}

#[derive(Default)]
struct Recipient {
    /// How much of the archive it has said that it has, in this life of its own and this term.
    archived: Option<u64>,
    export: Option<Export>,
    /// How much of the archive the export leaves out.
    left_out: u64,
    /// The export was for another life or term, or is of no use, and ends as soon as the store is at hand.
    is_cancelled: bool,
    /// The log that piled up during its transfer, less what it has made up since.
    backlog: u64,
}

impl Snapshots {
    pub fn note_archived(&mut self, peer: u8, archived: u64) {
        let recipient = &mut self.recipients[usize::from(peer)];
        recipient.archived = Some(archived);
        // It has given up what this export goes on from.
        recipient.is_cancelled |= recipient.export.is_some() && archived < recipient.left_out;
    }

    pub fn handle_taken(&mut self, peer: u8, transfer: u64, count: u64, now: Moment) {
        if let Some(export) = &mut self.recipients[usize::from(peer)].export {
            export.handle_taken(transfer, count, now);
        }
    }

    pub fn cancel_export(&mut self, peer: u8) {
        let recipient = &mut self.recipients[usize::from(peer)];
        recipient.is_cancelled = recipient.export.is_some();
        (recipient.archived, recipient.backlog) = (None, 0);
    }

    pub fn cancel_exports(&mut self) {
        (0..SEATS as u8).for_each(|peer| self.cancel_export(peer));
    }

    pub fn drop_import(&mut self) {
        self.import = None;
    }

    /// How much log `peer` may need beyond the usual limit. Were the log trimmed under a
    /// transfer, the follower would need another as soon as it was done.
    ///
    /// That other has less history, but the whole checkpoint again. With room for twice that, the
    /// transfers come to an end on any link that is half as fast again as the log and the history grow.
    pub fn allowance(&self, peer: u8, log: &Log, retain_more_bytes: u64) -> u64 {
        let recipient = &self.recipients[usize::from(peer)];
        let piled_up = |export: &Export| log.bytes_after(export.progress().position.index);
        let most = retain_more_bytes.saturating_add(2 * self.checkpoint_bytes);
        recipient.export.as_ref().map_or(recipient.backlog, piled_up).min(most)
    }

    pub fn sending(&self) -> Vec<SnapshotProgress> {
        self.recipients.iter().filter_map(|to| to.export.as_ref().map(Export::progress)).collect()
    }

    pub fn receiving(&self) -> Option<SnapshotProgress> {
        self.import.as_ref().map(Import::progress)
    }
}

impl Group {
    pub(super) fn advance_snapshots(&mut self, store: &mut impl Checkpoints) -> StoreResult<()> {
        for peer in self.peers() {
            self.end_export_if_over(peer, store);
            if self.needs_snapshot(peer) && !self.is_spared(peer) {
                self.send_pieces(peer, store)?;
            }
        }
        Ok(())
    }

    fn needs_snapshot(&self, peer: u8) -> bool {
        self.leadership.is_some() && self.progress(peer).state == ProgressState::Snapshot
    }

    fn end_export_if_over(&mut self, peer: u8, store: &mut impl Checkpoints) {
        let matched = self.progress(peer).matched;
        let behind = self.log().bytes_after(matched);
        let is_needed = self.needs_snapshot(peer);
        let recipient = &mut self.snapshots.recipients[usize::from(peer)];
        let Some(export) = &recipient.export else {
            recipient.backlog = recipient.backlog.min(behind);
            return;
        };
        if recipient.is_cancelled {
            *recipient = Recipient::default();
        } else if !is_needed || matched >= export.progress().position.index {
            *recipient = Recipient { backlog: behind, ..Recipient::default() };
        } else if export.idle_for(self.now) >= self.settings.tuning.snapshot_patience {
            *recipient = Recipient::default();
            self.counters.snapshots_abandoned += 1;
            let progress = self.progress_mut(peer);
            progress.snapshot_failure();
            progress.become_probe();
            // The library asks for no other until the follower is heard again.
            progress.recent_active = false;
        } else {
            return;
        }
        store.end_export(peer);
    }

    /// It saves none until it has committed in this term, which may take the very follower that waits.
    fn expects_checkpoint_of_own_term(&self) -> bool {
        let can_commit = self.committed().term == self.raft.term
            || self.commit_wait(self.now) < 2 * self.settings.tuning.election_timeout;
        self.checkpoints.durable().term < self.raft.term && can_commit && !self.is_suspended
    }

    fn send_pieces(&mut self, peer: u8, store: &mut impl Checkpoints) -> StoreResult<()> {
        let expects_checkpoint = self.expects_checkpoint_of_own_term();
        let recipient = &mut self.snapshots.recipients[usize::from(peer)];
        let mut export = match (recipient.export.take(), recipient.archived) {
            (Some(export), _) => export,
            (None, None) => return Ok(()),
            // It has had part of an earlier leader's checkpoint, which one of this term will cover.
            (None, Some(archived)) if archived > store.archived() && expects_checkpoint => {
                if self.applied.term == self.raft.term {
                    self.checkpoints.hasten(self.now);
                }
                return Ok(());
            }
            (None, Some(archived)) => {
                recipient.left_out = archived;
                self.counters.snapshots_begun += 1;
                self.counters.snapshots_shortened += u64::from(archived > 0);
                self.snapshots.transfers_begun += 1;
                self.snapshots.checkpoint_bytes = store.checkpoint_bytes();
                Export::begin(peer, archived, self.snapshots.transfers_begun, self.now, store)?
            }
        };
        let timeout = self.settings.tuning.election_timeout;
        if let Some(piece) = export.overdue_piece(self.now, timeout, store)? {
            self.counters.chunks_resent += 1;
            self.send_rpc(peer, Rpc::Piece(piece));
        }
        while let Some(piece) = export.fresh_piece(store)? {
            self.send_rpc(peer, Rpc::Piece(piece));
        }
        self.snapshots.recipients[usize::from(peer)].export = Some(export);
        Ok(())
    }

    pub(super) fn handle_piece(
        &mut self,
        leader: u8,
        piece: Piece,
        store: &mut impl Checkpoints,
    ) -> StoreResult<()> {
        let position = piece.position;
        // A log that holds the position must stay: it may hold acknowledged entries beyond it.
        self.learn_commit(position);
        if self.raft.raft_log.committed < position.index {
            let current = self.snapshots.import.take().filter(|i| i.transfer() >= piece.transfer);
            let mut import = current.unwrap_or_else(|| Import::begin(leader, &piece));
            if !import.take(piece, self.has_unapplied_log(), store)? {
                let (transfer, count) = (import.transfer(), import.progress().chunks_done);
                self.send_rpc(leader, Rpc::PiecesTaken { transfer, count });
                self.snapshots.import = Some(import);
                return Ok(());
            }
            self.is_rewrite_put_off = false;
            self.install(position, store)?;
        }
        self.send_rpc(leader, Rpc::Accepted { index: position.index });
        Ok(())
    }

    /// Whether an import would clear entries from which this replica could make more of the history.
    pub(super) fn has_unapplied_log(&self) -> bool {
        match &self.gap {
            Some(gap) => gap.may_continue(self.applied),
            // An entry that the leader lacks is no part of the history, nor is any that follows it.
            None => {
                let next = self.log().position(self.applied.index + 1);
                next.is_some() && next != self.unshared
            }
        }
    }

    /// A crash before the log is cleared leaves one that `Log::reconcile` drops.
    pub(super) fn install(
        &mut self,
        position: LogPosition,
        store: &mut impl Checkpoints,
    ) -> StoreResult<()> {
        let checkpoint = store.finish_import()?;
        if checkpoint.position != position {
            return Err(StoreError::damaged(
                Part::Other,
                "a peer's checkpoint is not the one it named",
            ));
        }
        (self.applied, self.lineage) = (position, Lineage::decode(&checkpoint.lineage));
        self.continue_with(Log::after(position));
        self.snapshots.archived = store.archived();
        self.checkpoints.note_imported(position);
        self.counters.snapshots_installed += 1;
        self.events.push_back(Event::Restore(checkpoint));
        Ok(())
    }
}
