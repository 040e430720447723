//! An idle group stops its heartbeats and timers, and leaves it to the node's one failure detector
//! to watch the peers (*quiescence* in CockroachDB, *hibernation* in TiKV).
//!
//! A leader with nothing to do says so in its heartbeats. A follower that has the whole log then
//! stops its election timer, and says so in its reply. The leader stops once each follower has
//! either said that or is in doubt, so a lost message only puts sleep off. Waking costs no message
//! and no time, so the very first heartbeat after an entry may be the last.
//!
//! Sleep only withholds messages and delays elections, as a slow network may, so it cannot bear on
//! safety. It ends because whoever is awake and lacks something keeps sending, and because the
//! detector repeats its doubts:
//!
//! | What happens | Who wakes |
//! |---|---|
//! | A proposal | The leader, and the followers by its append |
//! | The leader's node is in doubt | The followers, with their timers set back to when it fell silent |
//! | One follower's node is in doubt | A controller's leader, which goes short. The directory's waits until it can demote it |
//! | So many are that the rest are no quorum | The leader, which resigns unless they answer |
//! | A node returns | A leader that has not seen that follower asleep, and so one deposed meanwhile |
//! | The map orders a change | The leader |
//! | A replica starts again | Those that admit its new incarnation and led it, or followed it |
//! | A follower is awake, whatever the reason | The leader, by its reply or its request for votes |

use std::time::Duration;

use hopwire_model::{Moment, NodeId, ReplicaId};
use raft::eraftpb::MessageType;

use super::Group;
use super::handing_over::Handover;
use crate::library;

impl Group {
    /// Lets the group sleep when it is idle. The owner promises to call
    /// [`Self::handle_peer_doubt`] and [`Self::handle_peer_return`] from now on.
    pub fn allow_sleep(&mut self) {
        self.may_sleep = true;
    }

    /// Whether heartbeats and elections have stopped here. A last checkpoint may still be due.
    pub fn is_asleep(&self) -> bool {
        self.leadership.as_ref().map_or(self.election.is_asleep(), |it| it.is_asleep)
    }

    /// The connection to `node` broke, or its replica has stopped. A wrong or missing hint costs
    /// only time.
    pub fn handle_link_down(&mut self, node: NodeId, now: Moment) {
        self.note_input(now);
        if let Some(leader) = self.election.followed().filter(|it| it.node == node) {
            self.lose_leader(leader);
        }
        for peer in self.peers().into_iter().filter(|it| it.node == node) {
            if let Some(follower) = self.follower_mut(peer) {
                follower.is_asleep = false;
                self.step(library::local_message(MessageType::MsgUnreachable, peer));
            }
        }
    }

    /// `node` is silent or cannot sync, and was last heard `silent_for` ago. To be called within
    /// an election timeout of that, and then about every second while it lasts.
    pub fn handle_peer_doubt(&mut self, node: NodeId, silent_for: Duration, now: Moment) {
        self.note_input(now);
        let silent_since = Moment(now.0.saturating_sub(silent_for.as_nanos() as u64));
        self.doubts.raise(node, silent_since, self.now);
        if self.election.followed().is_some_and(|leader| leader.node == node) {
            self.wake_follower();
            self.election.backdate(silent_since);
        }
    }

    /// `node` is no longer in doubt, or has started again.
    pub fn handle_peer_return(&mut self, node: NodeId, now: Moment) {
        self.note_input(now);
        self.doubts.clear(node);
        self.note_news();
    }

    /// If `peer` was the leader, there is no need to wait out its silence.
    pub(super) fn lose_leader(&mut self, peer: ReplicaId) {
        if self.election.followed() == Some(peer) {
            self.wake_follower();
            self.election.lose_leader(self.now, &mut self.random);
        }
    }

    /// Ends any backoff.
    pub(super) fn note_news(&mut self) {
        if self.doubts.note_news(self.now) {
            self.ask_at = self.now;
            self.election.end_backoff(self.now, &mut self.random);
        }
    }

    /// Tells the leader too, whose heartbeat then forestalls an election if it is well.
    pub(super) fn wake_follower(&mut self) {
        if let Some(leader) = self.election.wake(self.now, &mut self.random) {
            self.in_step_at = self.now;
            self.reply_to_heartbeat(leader);
        }
    }

    /// The leader is idle, and this replica has its whole log. One that is in doubt may have died
    /// since it said so.
    pub(super) fn sleep_as_follower(&mut self, leader: ReplicaId) {
        if self.may_sleep && !self.doubts.is_doubted(leader.node, self.now) {
            self.election.sleep();
            self.trim();
        }
    }

    /// Decides afresh whether a leader sleeps, so that no cause for waking can be overlooked.
    /// Returns whether its followers should.
    pub(super) fn advance_idleness(&mut self) -> bool {
        if self.leadership.as_ref().is_some_and(|it| it.is_asleep) {
            self.take_detectors_word();
        }
        let is_idle = self.is_idle();
        let has_quorum = is_idle && self.is_quorum(|voter| !self.is_doubted(voter));
        let is_doubted = |peer: ReplicaId| self.doubts.is_doubted(peer.node, self.now);
        let Some(leadership) = &mut self.leadership else { return false };
        if !is_idle {
            leadership.followers.values_mut().for_each(|it| it.is_asleep = false);
        }
        let is_asleep = has_quorum
            && leadership.followers.iter().all(|(&peer, it)| it.is_asleep || is_doubted(peer));
        match (std::mem::replace(&mut leadership.is_asleep, is_asleep), is_asleep) {
            (false, true) => {
                self.counters.sleeps += 1;
                self.trim();
            }
            (true, false) => self.wake_leader(),
            _ => {}
        }
        is_idle
    }

    fn is_idle(&self) -> bool {
        let Some(leadership) = &self.leadership else { return false };
        let last = self.raft.raft_log.last_index();
        let is_doubted = |peer: ReplicaId| self.doubts.is_doubted(peer.node, self.now);
        let lacks_nothing =
            |&peer: &ReplicaId| self.progress(peer).matched == last || is_doubted(peer);
        self.may_sleep
            && self.applied.index == last
            && leadership.is_serving()
            && !self.is_suspended
            && !self.has_a_stand_in()
            && !self.snapshots.is_sending()
            && self.preferred_leader().is_none_or(|it| it == self.settings.me || is_doubted(it))
            && self.peers.iter().all(lacks_nothing)
            // One that is about to resign must not leave its followers asleep.
            && self.leader(self.now).is_some()
            && self.has_no_change_ahead()
    }

    /// While the leader sleeps, the detector vouches for a follower until it comes to doubt it.
    fn take_detectors_word(&mut self) {
        let Some(leadership) = &mut self.leadership else { return };
        for (peer, follower) in &mut leadership.followers {
            let heard_at = self.doubts.silent_since(peer.node, self.now).unwrap_or(self.now);
            follower.alive_at = follower.alive_at.max(heard_at);
        }
        self.confirm();
    }

    fn wake_leader(&mut self) {
        let (now, has_log_grown) = (self.now, self.has_unsynced_entries());
        let Some(leadership) = &mut self.leadership else { return };
        leadership.handover = Handover::None;
        // An append does as well as a heartbeat.
        leadership.heartbeat_at =
            if has_log_grown { now + self.settings.tuning.heartbeat } else { now };
    }
}
