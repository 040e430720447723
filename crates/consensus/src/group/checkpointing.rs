//! Asks for checkpoints, and trims the log behind those that have become durable.

use std::time::Duration;

use hopwire_model::{
    Checkpoint, Checkpoints, EntryKind, LogEntry, LogPosition, Moment, ReplicaId, StoreResult,
};
use rand::Rng;

use super::Group;
use crate::budget::Share;
use crate::log::weight;
use crate::{Event, LogBudget, Tuning};

/// Of the log that is kept for a follower that needs one snapshot after another.
const DOUBLINGS_MAX: u32 = 5;
/// A busy controller's checkpoint holds some seconds of outcomes, so both its size and how often it comes
/// would grow with the rate. Each byte beyond a small one puts the next off by so many bytes of log.
const LOG_BYTES_PER_BYTE_SAVED: u64 = 8;
const SMALL_CHECKPOINT_BYTES: u64 = 1 << 20;

pub(super) struct CheckpointSchedule {
    every: Duration,
    /// How many times `every` may pass between two.
    intervals: u32,
    every_bytes: u64,
    /// The size of the last that it began.
    saved_bytes: u64,
    durable: LogPosition,
    /// The checkpoint being saved, and when to look whether it is done.
    saving: Option<(LogPosition, Moment)>,
    due_at: Moment,
    pub is_held: bool,
    /// How long a command is before its owner compresses it.
    plain_bytes: fn(&[u8]) -> usize,
    applied_bytes: u64,
    /// No replica needs the entries up to here, as the leader last said.
    unneeded: u64,
    pub share: Option<Share>,
}

impl CheckpointSchedule {
    /// Each replica keeps its own pace, so that a cluster does not save everything at one moment.
    pub fn new(durable: LogPosition, tuning: &Tuning, random: &mut impl Rng) -> Self {
        let percent: u32 = random.random_range(75..=125);
        Self {
            every: (tuning.checkpoint_every / 100).saturating_mul(percent),
            intervals: 1,
            every_bytes: tuning.checkpoint_every_bytes.saturating_mul(percent.into()) / 100,
            saved_bytes: 0,
            durable,
            saving: None,
            due_at: Moment::MAX,
            is_held: false,
            plain_bytes: <[u8]>::len,
            applied_bytes: 0,
            unneeded: 0,
            share: None,
        }
    }

    pub fn durable(&self) -> LogPosition {
        self.durable
    }

    pub fn wakeup(&self) -> Moment {
        self.saving.map_or(self.next_begins(), |(_, look_at)| look_at)
    }

    fn next_begins(&self) -> Moment {
        if self.is_held { Moment::MAX } else { self.due_at }
    }

    /// What an entry counts for when it is applied.
    pub fn work_in(&self, entry: &LogEntry) -> u64 {
        let is_command = entry.kind == EntryKind::Command;
        let plain_bytes = if is_command { (self.plain_bytes)(&entry.data) } else { 0 };
        weight(&entry.data) + plain_bytes.saturating_sub(entry.data.len()) as u64
    }

    pub fn note_applied(&mut self, bytes: u64, now: Moment) {
        if bytes > 0 {
            self.applied_bytes += bytes;
            let excess = self.saved_bytes.saturating_sub(SMALL_CHECKPOINT_BYTES);
            let enough = self.every_bytes.saturating_add(LOG_BYTES_PER_BYTE_SAVED * excess);
            let is_enough = self.applied_bytes >= enough.min(self.allowance() / 2);
            self.due_at =
                self.due_at.min(if is_enough { now } else { now + self.every * self.intervals });
        }
    }

    /// The next is due at once, if anything has changed.
    pub fn hasten(&mut self, now: Moment) {
        if self.applied_bytes > 0 {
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

    /// How much log the node's budget has room for here. It is trimmed only behind a checkpoint,
    /// so half is for what piles up between two, and half for laggards.
    fn allowance(&self) -> u64 {
        self.share.as_ref().map_or(u64::MAX, Share::allowance)
    }

    fn overdraft(&self) -> u64 {
        self.share.as_ref().map_or(u64::MAX, Share::overdraft)
    }

    fn start_afresh(&mut self, saving: Option<(LogPosition, Moment)>) {
        (self.saving, self.due_at, self.applied_bytes) = (saving, Moment::MAX, 0);
    }
}

impl Group {
    /// From now on the log in memory counts against `budget`, and is kept within it.
    pub fn share_log_budget(&mut self, budget: &LogBudget) {
        self.checkpoints.share = Some(budget.join());
    }

    /// For an owner that compresses its commands. Checkpoints then come by their plain length, which
    /// bounds what a start replays however well they compress. [`Self::apply_next`] returns that too.
    pub fn measure_commands_by(&mut self, plain_bytes: fn(&[u8]) -> usize) {
        self.checkpoints.plain_bytes = plain_bytes;
    }

    /// While they are held none is begun, so the log grows, and no replica can be brought past what is
    /// applied meanwhile without applying it too.
    pub fn hold_checkpoints(&mut self, is_held: bool) {
        self.checkpoints.is_held = is_held;
    }

    /// For an owner whose checkpoint is large and whose log is slight. Time alone then brings the next
    /// checkpoint only after so many of the usual intervals.
    pub fn space_checkpoints(&mut self, intervals: u32) {
        self.checkpoints.intervals = intervals;
    }

    /// What the owner has put into the checkpoint that it was asked for.
    pub fn note_checkpoint_size(&mut self, bytes: usize) {
        self.checkpoints.saved_bytes = bytes as u64;
    }

    /// The most log that is kept for a replica that lags.
    pub(super) fn retention(&self) -> u64 {
        self.settings.tuning.retain_bytes.min(self.checkpoints.allowance() / 2)
    }

    pub(super) fn advance_checkpoints(&mut self, store: &mut impl Checkpoints) -> StoreResult<()> {
        let look_at = self.now + self.settings.tuning.heartbeat;
        if let Some((position, due)) = self.checkpoints.saving
            && self.now >= due
        {
            self.checkpoints.durable = store.checkpointed()?;
            let is_saved = self.checkpoints.durable.index >= position.index;
            self.checkpoints.saving = (!is_saved).then_some((position, look_at));
            if is_saved {
                self.trim();
            }
        }
        if self.checkpoints.saving.is_none() && self.now >= self.checkpoints.next_begins() {
            self.checkpoints.start_afresh(Some((self.applied, look_at)));
            self.events.push_back(Event::Checkpoint(Checkpoint {
                position: self.applied,
                configuration: self.summary.encode(),
                memory: Default::default(),
            }));
        }
        if let Some(share) = &mut self.checkpoints.share {
            share.report(self.raft.store().bytes_after(0));
        }
        Ok(())
    }

    /// How much of the log a leader can drop without making a follower need a snapshot, except
    /// one that has fallen further behind than it is allowed.
    pub(super) fn unneeded_by_followers(&self) -> u64 {
        let unneeded_by = |&peer: &ReplicaId| {
            let most = self.settings.tuning.retain_more_bytes.min(self.checkpoints.allowance() / 2);
            let more = self.snapshots.allowance(peer, self.log()).min(most);
            let usual = self.retention().saturating_add(more);
            // A transfer has fixed costs, so the next may not be short enough either.
            let doublings = self.snapshots.transfers_in_a_row(peer).min(DOUBLINGS_MAX);
            let allowed =
                usual.saturating_mul(1 << doublings).min(self.checkpoints.overdraft()).max(usual);
            self.progress(peer).matched.max(self.log().index_leaving(allowed))
        };
        self.peers.iter().map(unneeded_by).fold(u64::MAX, u64::min)
    }

    /// A follower keeps what a laggard needs too, as it may be the next to lead.
    pub(super) fn trim(&mut self) {
        let unneeded = match self.leadership {
            Some(_) => self.unneeded_by_followers(),
            None => {
                let beyond_limit = self.log().index_leaving(self.retention());
                self.checkpoints.unneeded.max(beyond_limit)
            }
        };
        let index = unneeded.min(self.checkpoints.durable.index).min(self.applied.index);
        if index > self.log().base().index && self.gap.is_none() {
            self.assert_may_trim(index);
            self.raft.mut_store().trim_through(index);
            self.disk.trim_below(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn spaced_checkpoints_wait_longer_unless_they_are_hastened() {
        let (random, now) = (&mut ChaCha8Rng::seed_from_u64(1), Moment(1));
        let mut schedule =
            CheckpointSchedule::new(LogPosition::default(), &Tuning::default(), random);
        schedule.intervals = 25;
        schedule.note_applied(100, now);
        assert_eq!(schedule.wakeup(), now + 25 * schedule.every);
        schedule.hasten(now);
        assert_eq!(schedule.wakeup(), now);
    }

    #[test]
    fn a_large_checkpoint_puts_the_next_off_as_far_as_the_budget_allows() {
        let mib_between = |saved_mib: u64, budget_mib: u64| {
            let (random, now) = (&mut ChaCha8Rng::seed_from_u64(1), Moment(1));
            let mut schedule = CheckpointSchedule {
                saved_bytes: saved_mib << 20,
                share: Some(LogBudget::new(budget_mib << 20).join()),
                ..CheckpointSchedule::new(LogPosition::default(), &Tuning::default(), random)
            };
            let is_due_after_one_more = |_: &u64| {
                schedule.note_applied(1 << 20, now);
                schedule.wakeup() == now
            };
            (1..1_000).find(is_due_after_one_more).unwrap()
        };
        assert_eq!(mib_between(1, 1_000), mib_between(0, 1_000));
        assert_eq!(mib_between(11, 1_000), mib_between(0, 1_000) + 80);
        assert_eq!(mib_between(11, 100), 50);
    }
}
