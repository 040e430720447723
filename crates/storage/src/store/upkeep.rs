//! When a leader should seal the open segment or close the index, and what applying that does.

use std::time::Duration;

use hopwire_model::{Digest, FileKind, Moment, StoreResult, Upkeep};

use super::FileStore;
use crate::maintenance::Task;

/// A command that has not come back through the log by then was lost.
const OFFER_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// These bound the open index, and what stays on this disk, however busy the controller is.
const PERIOD_SEGMENTS_MAX: u32 = 256;
const PERIOD_BYTES_MAX: u64 = 4 << 30;
/// An unindexed append pins a head, at the most.
const PINNED_BYTES: usize = 256;
/// Less than such a part of a segment is quicker to read again than to seal and index.
const NEGLIGIBLE_PARTS: u64 = 16;

#[derive(Default)]
pub struct Schedule {
    /// Where the open index begins.
    closed: u32,
    /// From when the leader first saw the open segment, and the open index, with something in it.
    segment_timer: Option<Timer>,
    index_timer: Option<Timer>,
    offered_at: Option<Moment>,
    /// So many segments are to be sealed and indexed, however small the last.
    wanted_early: Option<u32>,
}

/// It runs up to a quarter short or long, so that a node's stores, which start together, do not all
/// merge and upload together.
#[derive(Clone, Copy)]
struct Timer {
    since: Moment,
    percent: u32,
}

impl Timer {
    /// The digest is as good as random, and is another in each store.
    fn start(now: Moment, digest: Digest) -> Self {
        Self { since: now, percent: 75 + u32::from(digest.0[0]) / 5 }
    }

    fn has_run(self, period: Duration, now: Moment) -> bool {
        now.since(self.since) >= (period / 100).saturating_mul(self.percent)
    }
}

impl Schedule {
    pub fn new(closed: u32) -> Self {
        Self { closed, ..Self::default() }
    }
}

impl FileStore {
    pub(super) fn command_due(&mut self, now: Moment) -> Option<Upkeep> {
        let (segment, schedule) = (self.recent.open_segment(), &mut self.schedule);
        if self.unreadable.is_some()
            || self.replays_from.is_some()
            || schedule.offered_at.is_some_and(|at| now.since(at) < OFFER_AGAIN_AFTER)
        {
            return None;
        }
        let progress = &self.catalog.progress;
        let new = Timer::start(now, progress.digest);
        let index_timer =
            (progress.sealed > schedule.closed).then(|| *schedule.index_timer.get_or_insert(new));
        let segment_timer =
            (self.recent.open_bytes() > 0).then(|| *schedule.segment_timer.get_or_insert(new));
        let command = if index_timer.is_some_and(|timer| self.should_close(timer, now)) {
            Upkeep::CloseIndex { segments: segment }
        } else if segment_timer.is_some_and(|timer| self.should_seal(timer, now)) {
            Upkeep::Seal {
                segment,
                previous: (progress.sealed == segment).then_some(progress.digest),
            }
        } else {
            return None;
        };
        self.schedule.offered_at = Some(now);
        Some(command)
    }

    /// Has all that is in the store now sealed and indexed. Returns true, once, when that is done.
    pub(super) fn index_early(&mut self) -> bool {
        let is_large = self.recent.open_bytes() > self.options().segment_bytes / NEGLIGIBLE_PARTS;
        let wanted = &mut self.schedule.wanted_early;
        wanted.get_or_insert(self.recent.open_segment() + u32::from(is_large));
        wanted.take_if(|wanted| self.catalog.progress.indexed >= *wanted).is_some()
    }

    fn should_seal(&self, timer: Timer, now: Moment) -> bool {
        let (options, bytes) = (self.options(), self.recent.open_bytes());
        let lacks_memory =
            self.recent.appends() * PINNED_BYTES > self.shared.folder.node.budget.share();
        bytes >= options.segment_bytes
            || self.schedule.wanted_early > Some(self.recent.open_segment())
            || (lacks_memory && bytes >= options.block_bytes as u64)
            || (options.bucket.is_some() && timer.has_run(options.seal_every, now))
    }

    fn should_close(&self, timer: Timer, now: Moment) -> bool {
        let segments = self.recent.open_segment() - self.schedule.closed;
        // This is asked in every turn, so the sizes are added up only once they could be enough.
        let may_be_full = u64::from(segments) * self.options().segment_bytes >= PERIOD_BYTES_MAX;
        segments >= PERIOD_SEGMENTS_MAX
            || (may_be_full && self.period_bytes() >= PERIOD_BYTES_MAX)
            || (timer.has_run(self.options().close_index_every, now) && self.is_worth_closing())
    }

    fn period_bytes(&self) -> u64 {
        let period = self.schedule.closed..self.recent.open_segment();
        let segments = self.catalog.within(FileKind::Segment, period);
        segments.iter().map(|it| it.description.plain_bytes).sum()
    }

    /// Closing writes every living head again, so it waits until the period has added enough.
    pub(super) fn is_worth_closing(&self) -> bool {
        let last = self.catalog.of(FileKind::Index).last();
        last.is_none_or(|it| it.description.plain_bytes <= 2 * self.period_bytes())
    }

    /// Whether a command counts depends only on the log before it.
    pub(super) fn obey(&mut self, command: &Upkeep) -> StoreResult<()> {
        self.check_readable()?;
        let open = self.recent.open_segment();
        match *command {
            Upkeep::Seal { segment, .. } if segment == open && self.recent.open_bytes() > 0 => {
                self.write_block(0)?;
                self.recent.end_segment();
                (self.schedule.segment_timer, self.schedule.offered_at) = (None, None);
            }
            Upkeep::CloseIndex { segments } if segments == open && open > self.schedule.closed => {
                self.schedule =
                    Schedule { segment_timer: self.schedule.segment_timer, ..Schedule::new(open) };
            }
            Upkeep::Archived(_) => {}
            Upkeep::Seal { .. } | Upkeep::CloseIndex { .. } => return Ok(()),
        }
        self.shared.post(Task::Upkeep(command.clone()));
        Ok(())
    }

    /// The number of the open segment, which is how many are sealed.
    pub fn open_segment(&self) -> u32 {
        self.recent.open_segment()
    }

    /// For a store with no log and no peers: applies the command that is due by its size, if any.
    pub fn keep_itself_up(&mut self) -> StoreResult<()> {
        self.take_news()?;
        self.command_due(Moment::default()).map_or(Ok(()), |command| self.obey(&command))
    }
}
