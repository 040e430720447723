//! While a group is short of a replica, a commit is applied only once it is *backed*: a landmark that
//! covers it has been saved outside the group.
//!
//! Such a commit is on two disks, and both could forget it. Nothing is told of an entry before it is
//! applied, and no log below that landmark is elected. So nothing that was told is lost in silence.
//!
//! In a whole group the third disk does the same, since it raises the bar of the two that rejoin. It
//! is not waited for, so the commits of the moment in which it fails are not backed.

use std::time::Duration;

use hopwire_model::{LogPosition, Moment};

use super::Group;
use crate::SEATS;
use crate::lineage::Landmark;
use crate::message::Rpc;

/// Longer than an election outside the group.
const BACKING_AWAITED_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Backing {
    pub is_required: bool,
    /// Every commit up to here may be applied.
    index: u64,
    /// When the leader's last heartbeat came, if it said that both followers keep up.
    whole_at: Option<Moment>,
    /// For a leader: a commit that both followers must soon have, and since when.
    goal: (u64, Moment),
    /// Whether they had the last such commit in time.
    is_on_time: bool,
    /// For a leader: a commit that is not backed yet, and since when.
    awaited: Option<(u64, Moment)>,
    /// When the link to each peer was last seen to be down.
    down_at: [Moment; SEATS],
}

impl Backing {
    /// An index says nothing of another history, so only what is committed here outlasts a leader.
    pub fn keep_only(&mut self, committed: u64) {
        (self.index, self.whole_at) = (self.index.min(committed), None);
        (self.goal, self.awaited) = ((committed, Moment::default()), None);
    }

    pub fn handle_link_down(&mut self, peer: u8, now: Moment) {
        (self.down_at[usize::from(peer)], self.whole_at) = (now, None);
    }
}

impl Group {
    /// For an owner that has each [`Self::wanted_landmark`] saved outside the group.
    pub fn require_backing(&mut self) {
        self.backing.is_required = true;
    }

    /// A commit that waits for [`Self::handle_saved_landmark`].
    pub fn wanted_landmark(&self) -> Option<Landmark> {
        let index = self.durably_committed();
        if index <= self.backed() || self.is_whole() || !self.is_reach_checked() {
            return None;
        }
        self.in_own_term(LogPosition { term: self.raft.raft_log.term(index).ok()?, index })
    }

    /// It has been saved where every later start will hear of it.
    pub fn handle_saved_landmark(&mut self, landmark: Landmark) {
        if self.in_own_term(landmark.position) == Some(landmark) {
            self.note_backed(landmark.position.index);
        }
    }

    pub(super) fn backed(&self) -> u64 {
        if self.backing.is_required { self.backing.index.max(self.applied.index) } else { u64::MAX }
    }

    /// A follower that has heard more from outside passes it on.
    pub(super) fn handle_leaders_backing(&mut self, leader: u8, backed: u64, is_whole: bool) {
        self.note_backed(backed);
        self.backing.whole_at = is_whole.then_some(self.now);
        if !is_whole && self.backed() > backed {
            self.send_rpc(leader, Rpc::Backed { index: self.backed() });
        }
    }

    pub(super) fn note_backed(&mut self, index: u64) {
        self.needs_advance |= index > self.backing.index;
        self.backing.index = self.backing.index.max(index);
    }

    pub(super) fn advance_backing(&mut self) {
        if self.is_whole() {
            self.note_backed(self.durably_committed());
        }
    }

    /// Called at every heartbeat.
    pub(super) fn set_backing_goal(&mut self) {
        let (matched, (goal, set_at)) = (self.on_both_followers(), self.backing.goal);
        if matched >= goal {
            // To reach a goal that was set long ago is not to have caught up.
            self.backing.is_on_time = self.is_recent(set_at) || matched >= self.durably_committed();
            self.backing.goal = (self.durably_committed(), self.now);
        }
    }

    /// Called at every heartbeat. Proposals would only pile up. It serves again once it has applied all.
    pub(super) fn stop_serving_if_unbacked(&mut self) {
        let (next, backed) = (self.backed().saturating_add(1), self.backed());
        self.backing.awaited.take_if(|(index, _)| *index <= backed);
        if next <= self.durably_committed() {
            let (_, since) = *self.backing.awaited.get_or_insert((next, self.now));
            if self.now.since(since) >= BACKING_AWAITED_MAX {
                self.set_serving(false);
            }
        }
    }

    /// Whether both followers are heard, and have lately had all that was committed.
    pub(super) fn is_whole(&self) -> bool {
        let Some(leadership) = &self.leadership else {
            return self.backing.whole_at.is_some_and(|at| self.is_recent(at));
        };
        let is_heard = |peer| {
            leadership.heard_at(peer).is_some_and(|at| {
                at > self.backing.down_at[usize::from(peer)]
                    && self.now.since(at) < 2 * self.settings.tuning.election_timeout
            })
        };
        self.backing.is_on_time
            && self.is_recent(self.backing.goal.1)
            && self.peers().into_iter().all(|peer| is_heard(peer) && !self.is_spared(peer))
    }

    fn on_both_followers(&self) -> u64 {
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
