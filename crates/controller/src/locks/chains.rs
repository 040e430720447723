//! A lane's batches that have their Yes while an earlier one is still undecided.
//!
//! Such a batch names the one *ahead* of it here. It is validated on what those ahead would leave, and
//! their holds are not in its way. In return it commits only after them, and falls with them.
//!
//! Invariant: a follower's commit is logged after that of the batch ahead, and its abort before that
//! one's. So in any part of the log, a follower that is pending alone follows a commit. Until then its
//! seals, and the arbiter's word on it, mean only that it commits if those ahead do.

use std::collections::BTreeMap;

use hopwire_model::{AttemptId, HistoryId, HistoryStore, StoreResult, Version};
use hopwire_protocol::{AttemptStatus, Prepare};
use hopwire_slots::Table as Slots;
use smallvec::SmallVec;

use super::holds::Mode;
use super::table::RowId;
use super::uses::Uses;
use super::{Held, LockManager};
use crate::state::{Committed, StateMachine, Vote};

/// Every pending batch of every lane.
#[derive(Default)]
pub struct Chains(BTreeMap<AttemptId, Link>);

struct Link {
    ahead: Option<AttemptId>,
    /// What it leaves of each object that it writes, in order of row. `None` if an earlier leader
    /// gave it its Yes, and then it is in its followers' way like any other attempt.
    written: Option<Written>,
    /// It commits with this identifier as soon as the batch ahead does.
    agreed: Option<HistoryId>,
}

pub type Written = Box<[(RowId, Version)]>;

/// What some batches of one chain do to one object.
pub struct Overlay<'a> {
    pub modes: SmallVec<[&'a Mode; 8]>,
    /// The object if they all commit.
    pub version: Version,
    /// The last of them that changes it.
    pub changed_by: Option<AttemptId>,
}

impl Chains {
    pub fn add(&mut self, vote: &Vote, written: Option<Written>) {
        self.0.insert(vote.attempt, Link { ahead: vote.origin.ahead(), written, agreed: None });
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Of `last` and those ahead of it, on an object that has been committed as `latest`.
    pub(super) fn overlay<'a>(
        &self,
        last: Option<AttemptId>,
        pending: &'a Slots<AttemptId, Held>,
        (row, latest): (RowId, &Version),
    ) -> Overlay<'a> {
        let (mut modes, mut changed_by) = (SmallVec::<[&Mode; 8]>::new(), None);
        let (mut next, mut last_write) = (last, None);
        while let Some((&attempt, Link { ahead, written: Some(written), .. })) =
            next.and_then(|attempt| self.0.get_key_value(&attempt))
        {
            next = *ahead;
            let held = pending.get(&attempt).expect("a link is pending");
            let Some(mode) = find(&held.holds, row) else { continue };
            last_write = last_write.or_else(|| Some((modes.len(), find(written, row)?)));
            let adds = mode.escrows().iter().any(|escrow| escrow.net() != 0);
            changed_by = changed_by.or((adds || *mode == Mode::Exclusive).then_some(attempt));
            modes.push(mode);
        }
        // Nobody else can have changed an object that one of them writes.
        let (later, version) = last_write.unwrap_or((modes.len(), latest));
        let mut version = version.clone();
        for escrow in modes[..later].iter().rev().flat_map(|mode| mode.escrows()) {
            version.shift_tally(escrow.index, escrow.net());
        }
        Overlay { modes, version, changed_by }
    }

    fn behind(&self, attempt: AttemptId) -> Vec<(AttemptId, Option<HistoryId>)> {
        let followers = self.0.iter().filter(|(_, link)| link.ahead == Some(attempt));
        followers.map(|(&follower, link)| (follower, link.agreed)).collect()
    }
}

fn find<T>(sorted: &[(RowId, T)], row: RowId) -> Option<&T> {
    Some(&sorted[sorted.binary_search_by_key(&row, |(row, _)| *row).ok()?].1)
}

impl LockManager {
    /// Whether the batch that it follows, if any, has a Yes here, and has not fallen.
    pub(super) fn may_follow(&self, prepare: &Prepare, state: &StateMachine) -> bool {
        let Some(ahead) = prepare.origin.ahead() else { return true };
        let stands = self.chains.0.contains_key(&ahead)
            || matches!(state.status(ahead), Some(AttemptStatus::Committed(_)));
        // A sole participant would seal it unasked. And a restore takes attempts in order of time.
        stands && prepare.participants.len() > 1 && ahead.time < prepare.attempt.time
    }

    /// For a batch whose uses are all valid, and which holds nothing yet.
    pub(super) fn written_by(
        &mut self,
        prepare: &Prepare,
        uses: &Uses,
        committed: &mut Committed<impl HistoryStore>,
    ) -> StoreResult<Written> {
        let mut written = Vec::new();
        for used in uses.iter().filter(|used| used.writes()) {
            let (holds, latest) = self.table.load(used.row(), committed)?;
            let ahead = prepare.origin.ahead().filter(|_| !holds.is_empty());
            let before = self.chains.overlay(ahead, &self.pending, (used.row(), latest)).version;
            written.push((used.row(), used.applied_to(before)));
        }
        Ok(written.into())
    }

    /// Commits an attempt, and then those that were only waiting for it. If it must itself wait for a
    /// batch ahead, it is only noted as agreed.
    pub(super) fn commit_in_order(
        &mut self,
        attempt: AttemptId,
        id: HistoryId,
        committed: &mut Committed<impl HistoryStore>,
    ) -> StoreResult<()> {
        let Some(link) = self.chains.0.get_mut(&attempt) else {
            return self.commit(attempt, id, None, committed);
        };
        if link.ahead.is_some_and(|ahead| self.pending.contains_key(&ahead)) {
            link.agreed = Some(id);
            return Ok(());
        }
        let mut due = vec![(attempt, id)];
        while let Some((attempt, id)) = due.pop() {
            self.chains.0.remove(&attempt);
            self.commit(attempt, id, None, committed)?;
            let behind = self.chains.behind(attempt).into_iter();
            due.extend(behind.filter_map(|(follower, agreed)| Some((follower, agreed?))));
        }
        Ok(())
    }

    /// Before `attempt` is aborted.
    pub(super) fn abort_followers(&mut self, attempt: AttemptId) {
        let Some(Link { ahead, .. }) = self.chains.0.remove(&attempt) else { return };
        for (follower, _) in self.chains.behind(attempt) {
            self.abort(follower, None, Vec::new());
        }
        self.reservations.note_fall(attempt, ahead);
    }
}
