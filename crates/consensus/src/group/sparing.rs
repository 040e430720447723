//! Sparing a follower whose disk is nearly full.
//!
//! It is sent no entries while the other follower will do, and so costs what a dead one would. It
//! still hears heartbeats, votes and answers rejoins. To the library, its appends are merely lost.

use hopwire_model::Moment;

use super::Group;
use crate::SEATS;

/// A follower keeps up for as long as it soon reaches each goal that it is set.
#[derive(Clone, Copy)]
pub(super) struct Goal {
    pub index: u64,
    pub set_at: Moment,
}

impl Group {
    /// Which seats' disks are nearly full.
    pub fn set_full(&mut self, full: [bool; SEATS]) {
        self.full = full;
    }

    /// For a leader, whether it cannot commit without a disk that is nearly full.
    pub fn lacks_room(&self) -> bool {
        let able = self.peers().into_iter().filter(|&peer| self.can_do_alone(peer));
        let with_room = able.chain([self.settings.replica]).filter(|&seat| !self.is_full(seat));
        self.leadership.is_some() && self.full.contains(&true) && with_room.count() <= SEATS / 2
    }

    pub(super) fn is_spared(&self, peer: u8) -> bool {
        let will_do = |other| !self.is_full(other) && self.can_do_alone(other);
        self.is_full(peer) && self.peers().into_iter().any(will_do)
    }

    /// Called at every heartbeat.
    pub(super) fn set_goals(&mut self) {
        let next = Goal { index: self.last().index, set_at: self.now };
        for peer in self.peers() {
            let matched = self.progress(peer).matched;
            let Some(leadership) = &mut self.leadership else { return };
            let is_heard = |set_at| leadership.heard_at(peer).is_some_and(|at| at >= set_at);
            let Goal { index, set_at } = leadership.goals[usize::from(peer)];
            if matched >= index && is_heard(set_at) {
                leadership.goals[usize::from(peer)] = next;
            }
        }
    }

    fn can_do_alone(&self, peer: u8) -> bool {
        let goal = self.leadership.as_ref().map(|it| it.goals[usize::from(peer)]);
        goal.is_some_and(|goal| self.is_recent(goal.set_at))
    }

    fn is_full(&self, seat: u8) -> bool {
        self.full[usize::from(seat)]
    }
}
