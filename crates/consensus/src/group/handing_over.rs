//! Returns the lead to the preferred seat, so that leaders end up spread as they were placed.
//! A leader that is suspended hands it to any follower that is not.

use hopwire_model::Moment;
use raft::eraftpb::MessageType;

use super::Group;
use crate::library;

#[derive(Clone, Copy)]
pub(super) enum Handover {
    /// The preferred seat has kept up `since` then. To go on doing so it must soon reach `goal`,
    /// which was the end of the log at `goal_set_at`.
    Watching { since: Moment, goal: u64, goal_set_at: Moment },
    /// Proposals have stopped, so that it can draw level and stand.
    Begun { at: Moment },
}

impl Handover {
    pub fn new(now: Moment) -> Self {
        Self::Watching { since: now, goal: 0, goal_set_at: now }
    }
}

impl Group {
    /// Called at every heartbeat.
    pub(super) fn advance_handover(&mut self) {
        let Some(leadership) = &self.leadership else { return };
        let is_able = |&peer: &u8| {
            leadership.heard_at(peer).is_some_and(|moment| self.is_recent(moment))
                && !leadership.disks.suspended[usize::from(peer)]
        };
        let stand_in = self.peers().into_iter().find(is_able).filter(|_| self.is_suspended);
        let (heir, now) = (stand_in.unwrap_or(self.settings.preferred_leader), self.now);
        if heir == self.settings.replica {
            return;
        }
        let is_recent = |moment| self.is_recent(moment);
        let is_fit = is_able(&heir)
            && leadership.disks.reported[usize::from(heir)].is_some_and(|theirs| {
                theirs.may_follow_on_from(self.syncs.measured(now), self.settings.tuning.slow_sync)
            });
        let watch_since =
            |since| Handover::Watching { since, goal: self.last().index, goal_set_at: now };
        let next = match leadership.handover {
            Handover::Watching { since, goal, .. }
                if is_fit && self.progress(heir).matched >= goal =>
            {
                if now.since(since) < self.settings.tuning.handover_after {
                    watch_since(since)
                } else {
                    self.begin_handover(heir)
                }
            }
            Handover::Watching { goal_set_at, .. } if is_fit && is_recent(goal_set_at) => return,
            Handover::Watching { .. } => watch_since(now),
            Handover::Begun { at } if is_recent(at) => return,
            Handover::Begun { .. } => self.abandon_handover(),
        };
        if let Some(leadership) = &mut self.leadership {
            leadership.handover = next;
        }
    }

    fn begin_handover(&mut self, heir: u8) -> Handover {
        self.counters.handovers_begun += 1;
        self.set_serving(false);
        self.step(library::local_message(MessageType::MsgTransferLeader, heir));
        Handover::Begun { at: self.now }
    }

    fn abandon_handover(&mut self) -> Handover {
        self.counters.handovers_abandoned += 1;
        self.raft.abort_leader_transfer();
        Handover::new(self.now)
    }
}
