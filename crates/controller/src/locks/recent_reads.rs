//! Validating a read at a cut that may not have closed yet, such as that of `db.at(now())`.
//!
//! A Yes says that the log gives the object that version at that cut, and that this will stay so. Above
//! the closed timestamp it therefore bars appends that could fall at or below the cut. Its own commit
//! closes the cut, since its identifier is later. To close it at the vote would make every other
//! transaction on the controller miss its `now()`.
//!
//! A read that looked at no tally meets only writes. Adds neither fail it nor are barred by it, since its
//! attempts would show a rival when a private tally moves.

use std::collections::BTreeSet;

use hopwire_model::{HistoryId, HistoryStore, RecentRead, StoreError, StoreResult, Time, Version};
use hopwire_protocol::Prepare;

use super::LockManager;
use super::table::RowId;
use crate::state::Committed;

/// The pending votes that have read one object at a cut that was not closed.
#[derive(Default)]
pub struct RecentReaders {
    pub count: u32,
    /// No cut of theirs is later.
    through: Time,
    /// The same, of those that looked at tallies.
    tallies_through: Time,
}

impl RecentReaders {
    pub fn bar_append_at(&self, proposal: Time, is_write: bool) -> bool {
        proposal <= if is_write { self.through } else { self.tallies_through }
    }
}

impl LockManager {
    pub(super) fn admits_recent_read(
        &self,
        read: &RecentRead,
        prepare: &Prepare,
        committed: &mut Committed<impl HistoryStore>,
    ) -> StoreResult<bool> {
        let is_dated_above = prepare.now_ms.is_some_and(|now| read.at.millisecond() < now);
        let mut wanted = self.reservations.wanted_by_others(&read.object, prepare.lane());
        let would_bar_a_lane = read.at > self.closed_timestamp
            && wanted.any(|it| it.may_write() || read.saw_tallies && it.may_append());
        drop(wanted);
        Ok(is_dated_above
            && !would_bar_a_lane
            && self.version_at_cut_of(read, committed)?.is_some_and(|it| read.is_true_of(&it)))
    }

    /// As the whole log has it, but for tallies that `read` did not see. `None` if that cannot be told
    /// without waiting.
    fn version_at_cut_of(
        &self,
        &RecentRead { ref object, at, saw_tallies, .. }: &RecentRead,
        committed: &mut Committed<impl HistoryStore>,
    ) -> StoreResult<Option<Version>> {
        let mut is_history_behind = committed.state.appends().has_backlog(object);
        if let Some(row) = self.table.find(object).map(|id| &self.table[id]) {
            if row.holds.has_writer() || saw_tallies && row.has_undecided_append() {
                return Ok(None);
            } else if row.commits.unapplied > 0 && row.commits.unapplied_from <= at {
                // Whatever committed before one of these had its Yes is earlier than that one.
                if row.commits.through.max(self.inherited_through) <= at {
                    return self.table.latest(object, committed).map(Some);
                }
                is_history_behind = true;
            }
        }
        if is_history_behind && saw_tallies {
            return Ok(None);
        }
        let stored = match committed.archive.living_at(object, HistoryId::cut_at(at)) {
            Ok(entry) => entry.map(|entry| entry.version).unwrap_or_default(),
            Err(StoreError::Pending | StoreError::Unavailable(_) | StoreError::Damaged(_)) => {
                return Ok(None);
            }
            Err(error) => return Err(error),
        };
        // No revision comes twice. So if this is still the latest, all that the history lacks is adds.
        let is_true = !is_history_behind
            || stored.state.is_some()
                && stored.revision == self.table.latest(object, committed)?.revision;
        Ok(is_true.then_some(stored))
    }

    /// For a Yes. Returns the rows that it has pinned, in order.
    pub(super) fn hold_recent_reads(&mut self, prepare: &Prepare) -> Box<[RowId]> {
        let mut rows = BTreeSet::new();
        let reads = prepare.parts.iter().flat_map(|part| &part.recent_reads);
        for read in reads.filter(|read| read.at > self.closed_timestamp) {
            let id = self.table.pin(&read.object);
            let readers = &mut self.table[id].recent_readers;
            readers.through = read.at.max(readers.through);
            if read.saw_tallies {
                readers.tallies_through = read.at.max(readers.tallies_through);
            }
            if rows.insert(id) { readers.count += 1 } else { self.table.unpin(id) }
        }
        rows.into_iter().collect()
    }

    pub(super) fn release_recent_reads(&mut self, rows: &[RowId]) {
        for &id in rows {
            let readers = &mut self.table[id].recent_readers;
            readers.count -= 1;
            if readers.count == 0 {
                *readers = RecentReaders::default();
            }
            self.reservations.stir_object(self.table.object(id));
            self.table.unpin(id);
        }
    }

    /// The log does not say what an inherited vote read at which cut. So a new leader closes every cut
    /// that it may have read at.
    pub(super) fn close_inherited_cuts(&mut self) {
        let dated = self.pending.values().filter(|held| held.vote.is_dated);
        let latest_now = dated.map(|held| held.vote.proposal.millisecond()).max();
        let latest_cut = latest_now.map(|it| Time(Time::from_millisecond(it).0.saturating_sub(1)));
        if let Some(cut) = latest_cut.filter(|&cut| cut > self.closed_timestamp) {
            self.log_closing(cut);
        }
    }
}
