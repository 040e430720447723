//! A commit is applied only once it is *backed*: two disks could forget it, and that would be noticed.
//!
//! Either all three disks have it, so that the third raises the bar of the two that rejoin. Or a
//! landmark that covers it has been saved outside the group, and no log below that is elected.
//! Nothing is told of an entry before it is applied, so nothing that was told is lost in silence.
//!
//! Each follower tells the other what it tells the leader, so a whole group needs nobody outside.

use std::time::Duration;

use hopwire_model::{LogPosition, Moment};

use super::Group;
use crate::fence::Life;
use crate::lineage::Landmark;
use crate::message::Rpc;

/// Longer than an election outside the group.
const BACKING_AWAITED_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Backing {
    pub is_required: bool,
    /// Every commit up to here may be applied.
    index: u64,
    /// For a follower: how much of their leader's log the other has synced.
    on_other_follower: u64,
    /// For a follower: whether its leader last said that one of them is silent.
    is_one_silent: bool,
    /// A commit that is not backed yet, and since when.
    awaited: Option<(u64, Moment)>,
}

impl Backing {
    /// An index says nothing of another history, so only what is committed here outlasts a leader.
    pub fn keep_only(&mut self, committed: u64) {
        (self.index, self.on_other_follower, self.awaited) = (self.index.min(committed), 0, None);
    }
}

impl Group {
    /// For an owner that has each [`Self::wanted_landmark`] saved outside the group.
    pub fn require_backing(&mut self) {
        self.backing.is_required = true;
    }

    /// A commit that waits for [`Self::handle_saved_landmark`], since the third disk is late with
    /// it, lacks an earlier one, or is silent. When it is asked for bears only on the wait.
    pub fn wanted_landmark(&self) -> Option<Landmark> {
        let (index, on_peers) = (self.durably_committed(), self.on_both_peers());
        let is_late = on_peers < self.backed()
            || self.now >= self.third_disk_late_at()
            || self.is_one_silent();
        if index <= self.backed().max(on_peers) || !is_late || !self.is_reach_checked() {
            return None;
        }
        self.in_own_term(LogPosition { term: self.raft.raft_log.term(index).ok()?, index })
    }

    /// It has been saved where every later start will hear of it.
    pub fn handle_saved_landmark(&mut self, landmark: Landmark) {
        if let Some(position) = self.position_of(landmark) {
            self.note_backed(position.index);
        }
    }

    /// `None` unless it is of the present term, and so surely of this history.
    pub fn position_of(&self, landmark: Landmark) -> Option<LogPosition> {
        (self.in_own_term(landmark.position) == Some(landmark)).then_some(landmark.position)
    }

    /// Every commit up to here is known to be on all three disks.
    pub fn on_all_disks(&self) -> u64 {
        self.on_both_peers().min(self.durably_committed())
    }

    pub(super) fn backed(&self) -> u64 {
        if self.backing.is_required { self.backing.index.max(self.applied.index) } else { u64::MAX }
    }

    /// A follower that has heard more passes it on: the leader may be out of touch with the outside.
    pub(super) fn handle_leaders_backing(&mut self, leader: u8, backed: u64, is_one_silent: bool) {
        self.backing.is_one_silent = is_one_silent;
        self.note_backed(backed);
        if self.backed() > backed {
            self.send_rpc(leader, Rpc::Backed { index: self.backed() });
        }
    }

    /// This follower is telling `leader` that it has the log up to `index`.
    pub(super) fn tell_other_follower(&mut self, leader: u8, term: u64, index: u64) {
        if let Some((_, life)) = self.followed.filter(|it| it.0 == term && term == self.raft.term)
            && let Some(other) = self.peers().into_iter().find(|&peer| peer != leader)
            && (self.backing.is_required || self.is_remembered)
        {
            self.send_rpc(other, Rpc::AlsoAccepted { leader: life, index });
        }
    }

    pub(super) fn handle_also_accepted(&mut self, leader: (u64, Life), index: u64) {
        if self.followed == Some(leader) && leader.0 == self.raft.term {
            self.backing.on_other_follower = self.backing.on_other_follower.max(index);
        }
    }

    pub(super) fn note_backed(&mut self, index: u64) {
        self.needs_advance |= index > self.backing.index;
        self.backing.index = self.backing.index.max(index);
    }

    pub(super) fn advance_backing(&mut self) {
        let committed = self.durably_committed();
        self.note_backed(self.on_all_disks());
        let backed = self.backed();
        self.backing.awaited.take_if(|(index, _)| *index <= backed);
        if committed > backed {
            self.backing.awaited.get_or_insert((committed, self.now));
        }
    }

    pub(super) fn backing_wakeup(&self) -> Moment {
        Some(self.third_disk_late_at()).filter(|&at| at > self.now).unwrap_or(Moment::MAX)
    }

    /// Proposals would only pile up. It serves again once it has applied all.
    pub(super) fn stop_serving_if_unbacked(&mut self) {
        if self.backing.awaited.is_some_and(|(_, at)| self.now.since(at) >= BACKING_AWAITED_MAX) {
            self.set_serving(false);
        }
    }

    /// Whether a follower has left two heartbeats unanswered.
    pub fn is_one_silent(&self) -> bool {
        let Some(leadership) = &self.leadership else { return self.backing.is_one_silent };
        let is_heard = |at| self.now.since(at) < 2 * self.settings.tuning.heartbeat;
        !self.peers().into_iter().all(|peer| leadership.heard_at(peer).is_some_and(is_heard))
    }

    fn third_disk_late_at(&self) -> Moment {
        let patience = self.settings.tuning.heartbeat;
        self.backing.awaited.map_or(Moment::MAX, |(_, since)| since + patience)
    }

    /// A leader syncs an entry before it sends it, so it has whatever the other follower has.
    fn on_both_peers(&self) -> u64 {
        if self.leadership.is_none() {
            return self.backing.on_other_follower;
        }
        self.peers().map(|peer| self.progress(peer).matched).into_iter().fold(u64::MAX, u64::min)
    }

    /// See [`Self::landmark`]. The entry that opened the term may not have been applied yet.
    fn in_own_term(&self, position: LogPosition) -> Option<Landmark> {
        let mark = match &self.leadership {
            Some(leadership) => leadership.lineage.mark_of(self.raft.term)?,
            None => self.followed.filter(|(term, _)| *term == self.raft.term)?.1,
        };
        let is_led = self.raft.leader_id != raft::INVALID_ID;
        (is_led && position.term == self.raft.term).then_some(Landmark { position, mark })
    }
}
