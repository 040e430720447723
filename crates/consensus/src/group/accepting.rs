//! An accepted loss gives up what no disk has, and nothing else.
//!
//! The disks may be of two histories, if the group went on from forgetful ones. The later term would
//! then win, and Raft would overwrite the other. Nothing shows which entries were committed, so all
//! that a log had at the acceptance count as commits. No log is elected that lacks a peer's, and no
//! leader is followed that lacks this one's. The operator chooses, by taking one history's disks away.

use hopwire_model::LogPosition;

use super::Group;
use crate::disk::TERMS_SKIPPED;
use crate::fence::Life;
use crate::lineage::Landmark;
use crate::rejoin::Report;

impl Group {
    /// While it accepts a loss: the last entry from before that, and the same on each side of a gap.
    pub(super) fn ends_to_keep(&self) -> impl Iterator<Item = LogPosition> {
        let is_kept = |entry: &LogPosition| entry.term + TERMS_SKIPPED <= self.raft.term;
        let ends = self.accepts_loss.then(|| {
            let log = &self.raft.raft_log;
            let last = (self.applied.index..=log.last_index())
                .filter_map(|index| Some(LogPosition { term: log.term(index).ok()?, index }))
                .rfind(is_kept);
            let rows = self.gap.as_ref().map(|gap| &gap.fragments);
            let around_gap = rows.into_iter().flat_map(|it| [it.last_before_gap(), it.last()]);
            around_gap.chain(last)
        });
        ends.into_iter().flatten()
    }

    /// For a report. It tells two uses of one term apart.
    pub(super) fn mark_of_end(&self) -> Option<Life> {
        let is_wanted = self.accepts_loss && self.gap.is_none();
        is_wanted.then(|| self.lineage_of_log().mark_of(self.last().term))?
    }

    /// The end of a peer's log that this one would overwrite, if it opened a term that accepts a loss.
    pub(super) fn fork(&self) -> Option<LogPosition> {
        let lineage = self.accepts_loss.then(|| self.lineage_of_log())?;
        let is_lacked = |&Report { last: position, mark, .. }: &Report| match mark {
            Some(mark) => lineage.lacks_landmark(Landmark { position, mark }),
            None => lineage.lacks(position),
        };
        (self.rejoin.reports().filter(|report| report.last <= self.last()))
            .find(|report| is_lacked(report) && !lineage.has_accepted_loss_of(report.last))
            .map(|report| report.last)
    }

    /// Or cannot tell, since a peer has started again, perhaps with another disk.
    pub(super) fn would_discard_a_peers_log(&self) -> bool {
        self.accepts_loss && (self.rejoin.has_outdated_report() || self.fork().is_some())
    }
}
