//! Asks for checkpoints, and trims the log behind those that have become durable.

use std::time::Duration;

use hopwire_model::{Checkpoint, Checkpoints, LogPosition, Moment, StoreResult};
use rand::Rng;

use super::Group;
use crate::{Event, Tuning};

pub(super) struct CheckpointSchedule {
    every: Duration,
    every_bytes: u64,
    durable: LogPosition,
    /// The checkpoint being saved, and when to look whether it is done.
    saving: Option<(LogPosition, Moment)>,
    due_at: Moment,
    applied_bytes: u64,
    /// No replica needs the entries up to here, as the leader last said.
    unneeded: u64,
}

impl CheckpointSchedule {
    /// Each replica keeps its own pace, so that a cluster does not save everything at one moment.
    pub fn new(durable: LogPosition, tuning: &Tuning, random: &mut impl Rng) -> Self {
        let percent: u32 = random.random_range(75..=125);
        Self {
            every: (tuning.checkpoint_every / 100).saturating_mul(percent),
            every_bytes: tuning.checkpoint_every_bytes.saturating_mul(percent.into()) / 100,
            durable,
            saving: None,
            due_at: Moment::MAX,
            applied_bytes: 0,
            unneeded: 0,
        }
    }

    pub fn durable(&self) -> LogPosition {
        self.durable
    }

    pub fn wakeup(&self) -> Moment {
        self.saving.map_or(self.due_at, |(_, look_at)| look_at)
    }

    pub fn note_applied(&mut self, bytes: u64, now: Moment) {
        if bytes > 0 {
            self.applied_bytes += bytes;
            let is_enough = self.applied_bytes >= self.every_bytes;
            self.due_at = self.due_at.min(if is_enough { now } else { now + self.every });
        }
    }

    pub fn hasten(&mut self, now: Moment) {
        if self.saving.is_none() && self.due_at != Moment::MAX {
            self.due_at = self.due_at.min(now);
        }
    }

    pub fn note_unneeded(&mut self, index: u64) {
        self.unneeded = index;
    }

    pub fn note_imported(&mut self, position: LogPosition) {
        self.durable = position;
        self.start_afresh(None);
    }

    fn start_afresh(&mut self, saving: Option<(LogPosition, Moment)>) {
        (self.saving, self.due_at, self.applied_bytes) = (saving, Moment::MAX, 0);
    }
}

impl Group {
    pub(super) fn advance_checkpoints(&mut self, store: &mut impl Checkpoints) -> StoreResult<()> {
        let look_at = self.now + self.settings.tuning.heartbeat;
        if let Some((position, due)) = self.checkpoints.saving
            && self.now >= due
        {
            self.checkpoints.durable = store.checkpointed()?;
            let is_saved = self.checkpoints.durable.index >= position.index;
            self.checkpoints.saving = (!is_saved).then_some((position, look_at));
            if is_saved && self.gap.is_none() {
                self.trim();
            }
        }
        if self.checkpoints.saving.is_none() && self.now >= self.checkpoints.due_at {
            self.checkpoints.start_afresh(Some((self.applied, look_at)));
            let (position, lineage) = (self.applied, self.lineage.encode());
            let checkpoint = Checkpoint { position, lineage, ..Checkpoint::default() };
            self.events.push_back(Event::Checkpoint(checkpoint));
        }
        Ok(())
    }

    /// How much of the log a leader can drop without making a follower need a snapshot, except
    /// one that has fallen further behind than it is allowed.
    pub(super) fn unneeded_by_followers(&self) -> u64 {
        let unneeded_by = |peer| {
            let Tuning { retain_bytes, retain_more_bytes, .. } = self.settings.tuning;
            let more = self.snapshots.allowance(peer, self.log(), retain_more_bytes);
            let allowed = retain_bytes.saturating_add(more);
            self.progress(peer).matched.max(self.log().index_leaving(allowed))
        };
        self.peers().map(unneeded_by).into_iter().fold(u64::MAX, u64::min)
    }

    /// A follower keeps what a laggard needs too, as it may be the next to lead.
    fn trim(&mut self) {
        let unneeded = match self.leadership {
            Some(_) => self.unneeded_by_followers(),
            None => {
                let beyond_limit = self.log().index_leaving(self.settings.tuning.retain_bytes);
                self.checkpoints.unneeded.max(beyond_limit)
            }
        };
        let index = unneeded.min(self.checkpoints.durable.index).min(self.applied.index);
        if index > self.log().base().index {
            self.raft.mut_store().trim_through(index);
            self.disk.trim_below(index);
        }
    }
}
