//! What stops a group whose own disks cannot tell that they have lost commits.
//!
//! An old disk beside an empty one looks like a power cut beside an empty one. Two things can still
//! show the loss. Nodes outside the group remember a [`Landmark`] of each seat. A disk that is below
//! its own is known to be old, and no log below the highest is elected.
//! Or the real disk comes back, and the leader's [`Lineage`] lacks what that disk has.

use std::cmp::Ordering::{Equal, Greater, Less};

use hopwire_model::LogPosition;

use super::Group;
use crate::disk::UNKNOWN;
use crate::fence::Life;
use crate::library;
use crate::lineage::{Descent, Landmark, Lineage, Opening};
use crate::message::can_be_committed;
use crate::rejoin::Report;

impl Group {
    /// For an owner that is sure to call [`Self::handle_own_landmark`]. Until it has, or this replica
    /// has caught up with a leader, it vouches for nothing and helps to elect nobody.
    pub fn await_landmark(&mut self) {
        (self.is_remembered, self.awaits_landmark) = (true, true);
    }

    pub fn awaits_landmark(&self) -> bool {
        self.awaits_landmark
    }

    /// Whether all three have been heard, and none has more than the founding entry.
    pub fn is_being_founded(&self) -> bool {
        !self.accepts_loss
            && self.rejoin.unheard().next().is_none()
            && self.rejoin.reach(self.last()).max(self.rejoin.newest_log()).index <= 1
    }

    /// Whether the operator has accepted a loss, and no term has been opened since.
    pub fn accepts_loss(&self) -> bool {
        self.accepts_loss
    }

    /// Whenever this has changed, what others remember is to be asked for again, as at a start.
    pub fn renewals(&self) -> u64 {
        self.renewals
    }

    /// For nodes outside the group to remember. Only what was committed in its own term will do,
    /// since a leader of any later term has that, even one that has been deposed since.
    pub fn landmark(&self) -> Option<Landmark> {
        let position = self.applied;
        let is_led = self.raft.leader_id != raft::INVALID_ID;
        let mark = self.lineage.mark_of(position.term)?;
        (self.is_ready() && self.is_reach_checked() && is_led && position.term == self.raft.term)
            .then_some(Landmark { position, mark })
    }

    /// Until then it gives out no landmark. The next start would hold that against an earlier reach,
    /// and take a current disk for old.
    pub(super) fn is_reach_checked(&self) -> bool {
        !self.awaits_landmark && !self.disk.may_be_unchecked()
    }

    /// The highest that others remember of this seat. It was on this disk, if the disk is current.
    pub fn handle_own_landmark(&mut self, landmark: Landmark) {
        if std::mem::take(&mut self.awaits_landmark) {
            self.needs_advance = true;
            if self.reach_at_start < landmark.position && !self.accepts_loss {
                self.rejoin.forget_reach();
            }
        }
    }

    /// One that others remember of any seat.
    pub fn handle_landmark(&mut self, landmark: Landmark) {
        if landmark > self.remembered && can_be_committed(landmark.position) {
            self.remembered = landmark;
            self.needs_advance |= self.leadership.is_none() || self.is_leading_without(landmark);
        }
    }

    /// The same, from a node that may not have heard of the loss that this life began by accepting.
    /// The operator's word covers it however late it comes. The group only moves on to a later term,
    /// so that its own landmarks supersede it.
    pub fn handle_landmark_from_before_loss(&mut self, landmark: Landmark) {
        self.handle_landmark(landmark);
        let Some(given_up) = self.given_up.filter(|_| landmark <= self.remembered) else { return };
        if given_up < landmark {
            (self.given_up, self.needs_advance) = (Some(landmark), true);
        }
        let is_own = self.lineage.mark_of(landmark.position.term) == Some(landmark.mark);
        if (self.accepts_loss || self.is_recovering)
            && !is_own
            && !self.to_accept.contains(&landmark)
        {
            self.to_accept.push(landmark);
            self.needs_advance = true;
        }
    }

    /// Whether the owner has yet to serve after an accepted loss. Until it does, the later term accepts
    /// the loss again, so that the log shows what was given up. Afterwards that would undo its recovery.
    pub fn set_recovering(&mut self, is_recovering: bool) {
        self.is_recovering = is_recovering;
    }

    /// Whether this life has given up a landmark for which the next would stop, and can still log that.
    fn must_accept_again(&self, lineage: &Lineage) -> bool {
        let is_unaccepted = |&it: &Landmark| {
            lineage.lacks_landmark(it) && !lineage.has_accepted_loss_of(it.position)
        };
        self.is_recovering && self.given_up.is_some() && self.to_accept.iter().any(is_unaccepted)
    }

    /// Only the highest is kept. But a lower one is of another history too, if this one has overtaken it.
    pub fn check_lower_landmark(&mut self, landmark: Landmark) {
        let is_past = landmark < self.remembered && landmark.position.term <= self.raft.term;
        let is_excused = landmark <= self.given_up.unwrap_or_default();
        if is_past && !is_excused && self.is_leading_without(landmark) {
            self.stop_for(landmark.position);
            self.needs_advance = true;
        }
    }

    /// Writes another group's landmark to this replica's own disk, which takes no leader and no peer.
    /// A disk that is empty or old is left as it is, until its peers have told it what it lacks.
    pub fn keep_landmark(&mut self, landmark: Landmark) {
        if landmark > self.kept && self.extent().reach != UNKNOWN {
            (self.kept, self.needs_advance) = (landmark, true);
        }
    }

    /// The same, with the next write that there is anyway.
    pub fn carry_landmark(&mut self, landmark: Landmark) {
        self.disk.carry(landmark);
    }

    /// The highest of those that is durable, from this life or an earlier one.
    pub fn kept_landmark(&self) -> Landmark {
        self.disk.kept()
    }

    /// Empty disks found a group anew only at the operator's word.
    pub(super) fn may_elect(&self, last: LogPosition) -> bool {
        let excused = self.given_up.unwrap_or_default().position;
        let has_all = last.max(excused) >= self.highest_remembered();
        let is_enough = self.accepts_loss || (last.index > 0 && has_all);
        is_enough
            && !self.awaits_landmark
            && self.rejoin.may_elect(last)
            && !self.would_discard_a_peers_log()
    }

    /// A peer may have started, and asked outside the group, later than this replica did.
    pub(super) fn highest_remembered(&self) -> LogPosition {
        self.remembered.position.max(self.rejoin.remembered())
    }

    /// Whether the peers are to be asked if they have what is remembered.
    pub(super) fn misses_landmark(&self) -> bool {
        !self.accepts_loss && self.last() < self.remembered.position
    }

    pub(super) fn advance_remembering(&mut self) {
        let remembered = self.remembered;
        if self.leader(self.now).is_some() && self.rejoin.is_whole() {
            self.awaits_landmark = false;
            self.accepts_loss &= self.applied.term < self.raft.term;
        }
        let is_given_up = self.given_up == Some(remembered);
        if self.is_leading_without(remembered) {
            match (remembered.position.term.cmp(&self.raft.term), is_given_up) {
                // It has been deposed, or a later term is needed, or nobody will be elected again.
                (Greater, _) | (Equal, true) => self.step_down(self.raft.term),
                (Less, true) => {}
                (Less | Equal, false) => self.stop_for(remembered.position),
            }
        }
        if self.leadership.as_ref().is_some_and(|it| self.must_accept_again(&it.lineage)) {
            self.step_down(self.raft.term);
        }
        // The term that accepts a loss must come after every term that was lost.
        let is_behind = self.raft.term < remembered.position.term;
        if (self.accepts_loss || is_given_up) && is_behind && self.rejoin.is_finished() {
            self.step_down(remembered.position.term);
        }
    }

    /// A peer has stopped. The group must not go on without it, unless the loss has been accepted.
    pub(super) fn note_stop(&mut self, Report { extent, .. }: Report) {
        let is_leading = self.leadership.is_some();
        let contradicted = (extent.is_contradicted && is_leading).then_some(extent.committed);
        if let Some(lost) = extent.went_on_without.or(contradicted)
            && (is_leading || !self.accepts_loss)
            && !self.lineage_of_log().has_accepted_loss_of(lost)
        {
            self.stop_for(lost);
        }
    }

    pub(super) fn has_stopped(&self) -> bool {
        self.is_contradicted || self.went_on_without.is_some()
    }

    /// Whether this life of a leader is known to continue this replica's history. If it is shown
    /// not to, this may be the only true copy, and the replica stops.
    pub(super) fn may_follow(&mut self, leader: (u64, Life), theirs: Option<Lineage>) -> bool {
        if self.followed != Some(leader) {
            let Some(theirs) = theirs else { return false };
            let kept = self.ends_to_keep().find(|&end| theirs.lacks(end));
            self.known_committed = self.known_committed.max(kept.unwrap_or_default());
            let known = self.extent().committed;
            if theirs.lacks(known) || theirs.reuses_a_term_of(&self.lineage_of_log()) {
                self.is_contradicted = true;
                self.step_down(self.raft.term);
                return false;
            }
            self.followed = Some(leader);
            self.backing.keep_only(self.raft.raft_log.committed);
            self.accepted_in = self.accepted_in.max(theirs.accepted_in());
            let log = &self.raft.raft_log;
            let mut unsure = (log.committed + 1..=log.last_index())
                .filter_map(|index| Some(LogPosition { term: log.term(index).ok()?, index }));
            self.unshared = unsure.clone().find(|&entry| theirs.lacks(entry));
            self.shared = unsure.rfind(|&entry| theirs.has(entry)).unwrap_or_default();
        }
        true
    }

    pub fn last_applied(&self) -> LogPosition {
        self.applied
    }

    pub fn descent(&self) -> Descent {
        Descent { applied: self.applied, lineage: self.lineage.clone() }
    }

    /// For a peer that offers to fill a gap. One that is merely behind shows nothing.
    pub(super) fn is_another_history(&self, applied: LogPosition, theirs: &Lineage) -> bool {
        let is_lacked = |known: LogPosition| {
            (known.term <= applied.term || known.index <= applied.index) && theirs.lacks(known)
        };
        let known = self.extent().committed;
        let after_gap =
            self.gap.as_ref().map(|gap| &gap.fragments).filter(|it| it.end_holds(known));
        let beside = after_gap.and_then(|it| it.position_in_end(applied.index.min(known.index)));
        [self.applied, known].into_iter().chain(beside).chain(self.ends_to_keep()).any(is_lacked)
            || theirs.reuses_a_term_of(&self.lineage)
    }

    /// Whether a peer that has applied so far may have a checkpoint of commits whose loss was accepted.
    /// Only entries from before the acceptance can show that it is merely behind.
    pub(super) fn may_have_lost_history(&self, applied: LogPosition) -> bool {
        let Some(gap) = &self.gap else { return false };
        let beside = gap.fragments.nearest_in_end(applied.index);
        applied.term < self.accepted_in && beside.term > applied.term
    }

    /// Marks the entry with which the library has just opened this replica's term.
    pub(super) fn open_term(&mut self) -> Lineage {
        let accepts_loss = self.accepts_loss || self.must_accept_again(&self.lineage_of_log());
        let opening = Opening { mark: self.fences.life(), accepts_loss };
        library::fill_opening_entry(&mut self.raft, opening.encode());
        self.backing.keep_only(self.raft.raft_log.committed);
        let lineage = self.lineage_of_log();
        self.accepted_in = self.accepted_in.max(lineage.accepted_in());
        lineage
    }

    pub(super) fn lineage_of_log(&self) -> Lineage {
        let (mut lineage, mut term) = (self.lineage.clone(), self.applied.term);
        for entry in library::entries_after(&self.raft, self.applied.index) {
            if std::mem::replace(&mut term, entry.term) != entry.term {
                lineage
                    .open(LogPosition { term, index: entry.index }, Opening::decode(&entry.data));
            }
        }
        lineage
    }

    fn is_leading_without(&self, landmark: Landmark) -> bool {
        self.leadership.as_ref().is_some_and(|it| {
            it.lineage.lacks_landmark(landmark)
                && !it.lineage.has_accepted_loss_of(landmark.position)
        })
    }

    fn stop_for(&mut self, lost: LogPosition) {
        self.went_on_without.get_or_insert(lost);
        self.step_down(self.raft.term);
    }

    pub(super) fn step_down(&mut self, term: u64) {
        self.raft.become_follower(term, raft::INVALID_ID);
        self.note_role();
    }
}
