//! Brings a follower up to date by snapshot, when the log no longer reaches back to it, or when it is
//! stranded: it has the log, but damage that no peer can repair keeps it from applying that.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{Checkpoints, LogPosition, Moment, Part, ReplicaId, StoreError, StoreResult};
use raft::ProgressState;

use super::Group;
use crate::log::Log;
use crate::message::{Piece, Rpc};
use crate::snapshot::{Export, Import};
use crate::summary::{Summary, disowns};
use crate::{Event, Pace, SnapshotProgress, Tuning};

/// Of the patience with a transfer that makes no progress.
const DOUBLINGS_MAX: u32 = 5;
/// A group that is short of a copy sends its checkpoint at so many times the node's usual pace.
const HASTE_IN_REPAIR: usize = 2;

#[derive(Default)]
pub(super) struct Snapshots {
    transfers_begun: u64,
    recipients: BTreeMap<ReplicaId, Recipient>,
    import: Option<Import>,
    pace: Option<Pace>,
    /// When the pace lets a piece go that waits for it.
    paced_until: Option<Moment>,
    /// The first entry of this log beyond its commits, if the leader cannot show that it was committed.
    pub superseded: Option<LogPosition>,
}

#[derive(Default)]
struct Recipient {
    /// It has answered a heartbeat, in its present incarnation and this term.
    is_heard: bool,
    /// As its last answer said.
    stranded_at: Option<u64>,
    export: Option<Export>,
    /// The export was for another incarnation or term, and ends as soon as the store is at hand.
    is_cancelled: bool,
    /// The log that piled up during its transfer, less what it has made up since.
    backlog: u64,
    /// How many transfers it has taken in a row, and when it last gained on the log after one.
    transfers: u32,
    gained_at: Moment,
    /// How many were given up in a row. Each doubles the patience: the next starts with the same
    /// read, and would be given up too if the disk or the link is merely slow.
    abandoned: u32,
}

impl Recipient {
    fn patience(&self, tuning: &Tuning) -> Duration {
        tuning.snapshot_patience * (1 << self.abandoned)
    }

    fn cancel(&mut self) {
        (self.is_cancelled, self.is_heard, self.backlog) = (self.export.is_some(), false, 0);
        self.stranded_at = None;
    }
}

impl Snapshots {
    pub fn note_heard(&mut self, peer: ReplicaId, stranded_at: Option<u64>) {
        let recipient = self.recipient(peer);
        (recipient.is_heard, recipient.stranded_at) = (true, stranded_at);
    }

    pub fn handle_taken(&mut self, peer: ReplicaId, transfer: u64, count: u64, now: Moment) {
        if let Some(export) = &mut self.recipient(peer).export {
            export.handle_taken(transfer, count, now);
        }
    }

    pub fn cancel_export(&mut self, peer: ReplicaId) {
        self.recipient(peer).cancel();
    }

    pub fn cancel_exports(&mut self) {
        self.recipients.values_mut().for_each(Recipient::cancel);
    }

    fn recipient(&mut self, peer: ReplicaId) -> &mut Recipient {
        self.recipients.entry(peer).or_default()
    }

    pub fn wakeup(&self) -> Moment {
        self.paced_until.unwrap_or(Moment::MAX)
    }

    pub fn drop_import(&mut self) {
        self.import = None;
    }

    /// How much log `peer` may need beyond the usual limit. Were the log trimmed under a
    /// transfer, the follower would need another as soon as it was done.
    pub fn allowance(&self, peer: ReplicaId, log: &Log) -> u64 {
        let Some(recipient) = self.recipients.get(&peer) else { return 0 };
        let piled_up = |export: &Export| log.bytes_after(export.progress().position.index);
        recipient.export.as_ref().map_or(recipient.backlog, piled_up)
    }

    pub fn transfers_in_a_row(&self, peer: ReplicaId) -> u32 {
        self.recipients.get(&peer).map_or(0, |recipient| recipient.transfers)
    }

    pub fn is_sending(&self) -> bool {
        self.recipients.values().any(|to| to.export.is_some())
    }

    pub fn sending(&self) -> Vec<SnapshotProgress> {
        self.recipients.values().filter_map(|to| to.export.as_ref().map(Export::progress)).collect()
    }

    pub fn receiving(&self) -> Option<SnapshotProgress> {
        self.import.as_ref().map(Import::progress)
    }
}

impl Group {
    /// Without one, it sends its checkpoint as fast as that is taken.
    pub fn keep_pace(&mut self, pace: &Pace) {
        self.snapshots.pace = Some(pace.clone());
    }

    pub(super) fn advance_snapshots(&mut self, store: &mut impl Checkpoints) -> StoreResult<()> {
        self.snapshots.paced_until = None;
        self.snapshots.recipients.retain(|peer, recipient| {
            let is_peer = self.peers.contains(peer);
            if !is_peer && recipient.export.is_some() {
                store.end_export(*peer);
            }
            is_peer
        });
        for peer in self.peers() {
            // A late refusal can make the library ask for a snapshot that the follower is known to
            // have. It would then wait for the follower to acknowledge more, and send it nothing.
            if self.needs_snapshot(peer) && self.progress(peer).is_snapshot_caught_up() {
                self.progress_mut(peer).become_probe();
            }
            // No later checkpoint will come. A start goes back to this one's files, and so can mend them.
            if self.checkpoints.is_held && store.is_export_spoiled(peer) {
                return Err(StoreError::damaged(
                    Part::Other,
                    "a file of its checkpoint cannot be sent",
                ));
            }
            self.end_export_if_over(peer, store);
            if self.stranded_at(peer) >= Some(self.checkpoints.durable().index) {
                self.checkpoints.hasten(self.now);
            }
            if self.wants_checkpoint(peer) && !self.is_asleep() && !self.is_spared(peer) {
                self.send_pieces(peer, store)?;
            }
        }
        Ok(())
    }

    pub(super) fn introduce_snapshot(&mut self, peer: ReplicaId) {
        if self.needs_snapshot(peer)
            && let Some(introduction) = self.introduction(peer)
        {
            self.send_rpc(peer, Rpc::Introduction(introduction));
        }
    }

    fn needs_snapshot(&self, peer: ReplicaId) -> bool {
        self.leadership.is_some() && self.progress(peer).state == ProgressState::Snapshot
    }

    fn stranded_at(&self, peer: ReplicaId) -> Option<u64> {
        self.leadership.as_ref().and(self.snapshots.recipients.get(&peer)?.stranded_at)
    }

    fn wants_checkpoint(&self, peer: ReplicaId) -> bool {
        self.needs_snapshot(peer)
            || self.stranded_at(peer).is_some_and(|it| it < self.checkpoints.durable().index)
    }

    fn end_export_if_over(&mut self, peer: ReplicaId, store: &mut impl Checkpoints) {
        let Recipient { export, backlog, transfers, .. } = self.snapshots.recipient(peer);
        if export.is_none() && *backlog == 0 && *transfers == 0 {
            return;
        }
        let matched = self.progress(peer).matched;
        let behind = self.log().bytes_after(matched);
        let is_needed = self.wants_checkpoint(peer);
        let reached = self.stranded_at(peer).map_or(matched, |applied| applied.min(matched));
        let recipient = self.snapshots.recipient(peer);
        let Some(export) = &recipient.export else {
            if behind < recipient.backlog {
                (recipient.backlog, recipient.gained_at) = (behind, self.now);
            } else if self.now.since(recipient.gained_at) >= self.settings.tuning.snapshot_patience
            {
                recipient.transfers = 0;
            }
            return;
        };
        // No patience helps one that is spoiled. It needs a later checkpoint.
        let is_spoiled = store.is_export_spoiled(peer);
        if is_spoiled {
            recipient.abandoned = 0;
            self.checkpoints.hasten(self.now);
        }
        let has_successor = is_spoiled && self.checkpoints.durable() > export.progress().position;
        let patience = recipient.patience(&self.settings.tuning);
        if recipient.is_cancelled {
            *recipient = Recipient::default();
        } else if !is_needed || reached >= export.progress().position.index {
            let (transfers, gained_at) = (recipient.transfers + 1, self.now);
            *recipient =
                Recipient { backlog: behind, transfers, gained_at, ..Recipient::default() };
        } else if has_successor || export.idle_for(self.now) >= patience {
            let abandoned = DOUBLINGS_MAX.min(recipient.abandoned + 1);
            *recipient = Recipient { abandoned, ..Recipient::default() };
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

    fn send_pieces(&mut self, peer: ReplicaId, store: &mut impl Checkpoints) -> StoreResult<()> {
        let recipient = self.snapshots.recipient(peer);
        let patience = recipient.patience(&self.settings.tuning);
        let mut export = match (recipient.export.take(), recipient.is_heard) {
            (Some(export), _) => export,
            (None, false) => return Ok(()),
            (None, true) => {
                self.counters.snapshots_begun += 1;
                self.snapshots.transfers_begun += 1;
                Export::begin(peer, self.snapshots.transfers_begun, self.now, store)?
            }
        };
        let timeout = self.settings.tuning.election_timeout;
        // A peer that answers no heartbeat either is cut off, and not merely slow.
        let longest = if self.has_heard_lately(peer) { patience / 4 } else { timeout };
        if let Some(piece) = export.overdue_piece(self.now, timeout, longest, store)? {
            self.counters.chunks_resent += 1;
            self.send_rpc(peer, Rpc::Piece(piece));
        }
        self.send_fresh_pieces(peer, &mut export, store)?;
        self.snapshots.recipient(peer).export = Some(export);
        Ok(())
    }

    fn send_fresh_pieces(
        &mut self,
        peer: ReplicaId,
        export: &mut Export,
        store: &mut impl Checkpoints,
    ) -> StoreResult<()> {
        let others = || self.peers.iter().copied().filter(|&it| it != peer);
        // A group that can commit nothing without this very peer gives way to nobody.
        let can_commit = others()
            .any(|it| self.progress(it).state == ProgressState::Replicate && !self.is_doubted(it));
        let haste = if others().any(|it| self.is_doubted(it)) { HASTE_IN_REPAIR } else { 1 };
        let pace = self.snapshots.pace.clone().filter(|_| can_commit);
        while export.has_room() {
            if let Some(until) = pace.as_ref().and_then(|it| it.waits_until(self.now)) {
                self.snapshots.paced_until = Some(until);
                break;
            }
            let Some(piece) = export.fresh_piece(store)? else { break };
            pace.iter().for_each(|it| it.note_piece(piece.chunk.data.len() / haste, self.now));
            self.send_rpc(peer, Rpc::Piece(piece));
        }
        Ok(())
    }

    pub(super) fn handle_piece(
        &mut self,
        leader: ReplicaId,
        piece: Piece,
        store: &mut impl Checkpoints,
    ) -> StoreResult<()> {
        let position = piece.position;
        // A log that holds the position must stay: it may hold acknowledged entries beyond it.
        self.learn_commit(position);
        let replaces_log = self.raft.raft_log.committed < position.index;
        if replaces_log || self.may_skip_to(position) {
            let current = self.snapshots.import.take().filter(|i| i.transfer() >= piece.transfer);
            let mut import = current.unwrap_or_else(|| Import::begin(leader, &piece));
            let next = self.position_of(self.applied.index + 1);
            if !import.take(piece, next.is_some() && next != self.snapshots.superseded, store)? {
                let (transfer, count) = (import.transfer(), import.progress().chunks_done);
                self.send_rpc(leader, Rpc::PiecesTaken { transfer, count });
                self.snapshots.import = Some(import);
                return Ok(());
            }
            self.counters.snapshots_shortened += u64::from(import.has_skipped());
            if replaces_log && import.has_hole() {
                // They cannot be applied, but may be the last trace of the lost history.
                let unapplied = Vec::from_iter(self.log().entries_after(self.applied.index));
                store.keep_entries(&unapplied)?;
            }
            match replaces_log {
                true => self.install(position, store)?,
                false => self.skip_to(position, store)?,
            }
        }
        self.send_rpc(leader, Rpc::Accepted { index: position.index });
        Ok(())
    }

    /// For a leader whose latest terms have these `ends`, and whose commits this replica has learned.
    pub(super) fn note_superseded(&mut self, ends: &[LogPosition]) {
        let next = self.position_of(self.raft.raft_log.committed + 1);
        self.snapshots.superseded =
            next.filter(|&next| next.term < self.raft.term && disowns(ends, next));
    }

    /// Whether or not that entry has been written.
    fn position_of(&self, index: u64) -> Option<LogPosition> {
        let term = self.raft.raft_log.term(index).ok().filter(|_| index <= self.last().index)?;
        Some(LogPosition { term, index })
    }

    /// Only where it could have got by applying, were it not stranded.
    fn may_skip_to(&self, committed: LogPosition) -> bool {
        self.is_stranded
            && (self.applied.index + 1..=self.raft.raft_log.persisted).contains(&committed.index)
            && self.position_of(committed.index) == Some(committed)
    }

    /// A crash before the log is cleared leaves one that `Log::reconcile` drops.
    pub(super) fn install(
        &mut self,
        position: LogPosition,
        store: &mut impl Checkpoints,
    ) -> StoreResult<()> {
        self.skip_to(position, store)?;
        self.note_installed();
        self.continue_with(Log::after(position));
        Ok(())
    }

    /// Takes the imported checkpoint in place of applying the entries up to it. The log stays.
    fn skip_to(&mut self, position: LogPosition, store: &mut impl Checkpoints) -> StoreResult<()> {
        let checkpoint = store.finish_import()?;
        if checkpoint.position != position {
            return Err(StoreError::damaged(
                Part::Other,
                "a peer's checkpoint is not the one it named",
            ));
        }
        self.note_applied(position);
        self.raft.raft_log.applied = position.index;
        self.summary = Summary::of(&checkpoint)?;
        self.is_stranded = false;
        self.arrears.note_checkpoint_taken();
        self.checkpoints.note_imported(position);
        self.counters.snapshots_installed += 1;
        self.events.push_back(Event::Restore(checkpoint));
        Ok(())
    }
}
