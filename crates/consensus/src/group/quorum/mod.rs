//! The directory's scheme: Raft's majorities, with nobody above the group to ask.
//!
//! With four or five members **every vote and every commit needs three voters,** so two forgetful
//! disks always leave one that remembers. A replica that starts hears all the voters before it takes
//! part (`rejoin`), and so learns from that one. With three members a majority is enough, and only
//! one disk may forget.
//!
//! A voter that is *gone* will never run again, and counts as a disk that has forgotten.

mod changing;
mod electing;
mod membership;
mod rejoin;
mod rejoining;

use hopwire_model::{LogPosition, NodeId, ReplicaId};

use self::electing::Candidacy;
use self::membership::Membership;
use self::rejoin::Rejoin;
pub(crate) use self::rejoin::{Question, Report};
use super::scheme::Rules;
use super::{Group, Peers};
use crate::configuration::{Configuration, Logged, Stage};
use crate::disk::HardState;
use crate::summary::Summary;

pub(super) struct Quorum {
    pub membership: Membership,
    /// The configuration that the peers were last worked out from.
    adopted: LogPosition,
    pub rejoin: Rejoin,
    pub candidacy: Option<Candidacy>,
    /// The last term for which it gave up a trial in favour of a rival.
    yielded_for: u64,
    elects_from: LogPosition,
    /// The latest commit that its disk knew of at the start.
    saved_commit: LogPosition,
}

impl Quorum {
    pub fn new(me: ReplicaId, summary: &Summary, saved: &HardState) -> Self {
        let membership = Membership::new(applied(summary), saved.configuration);
        let adopted = membership.in_force().position;
        Self {
            membership,
            adopted,
            rejoin: Rejoin::new(me),
            candidacy: None,
            yielded_for: 0,
            elects_from: LogPosition::default(),
            saved_commit: saved.committed,
        }
    }

    pub fn note_installed(&mut self, summary: &Summary) {
        self.membership = Membership::new(applied(summary), *self.membership.newest());
    }

    pub fn is_quorum(&self, is_in: impl Fn(ReplicaId) -> bool) -> bool {
        self.membership.in_force().configuration.is_quorum_without(self.rejoin.gone(), is_in)
    }

    pub fn is_settled(&self) -> bool {
        self.membership.in_force().configuration.stage == Stage::Settled
            && self.membership.pending().is_none()
    }

    /// All that the configuration in force names, and its epoch.
    pub fn replicas(&self) -> (u32, Peers) {
        let it = &self.membership.in_force().configuration;
        let sets = [&it.members].into_iter().chain(it.previous_voters()).chain([&it.voters]);
        (it.epoch, sets.flat_map(|set| *set).collect())
    }
}

fn applied(summary: &Summary) -> Logged {
    summary.last_change.as_ref().and_then(Logged::of).unwrap_or_default()
}

impl Group {
    /// The machine of `node` will never run again: the operator has said so, or it is revoked. This
    /// replica no longer listens to it or waits for it, and tells its peers. A controller's group
    /// ignores this, since the directory judges its claims.
    pub fn note_gone(&mut self, node: NodeId) {
        if let Rules::Quorum(quorum) = &mut self.rules
            && quorum.rejoin.note_gone(node)
        {
            self.needs_advance = true;
            for peer in self.peers() {
                match peer.node == node {
                    true => self.forget_follower(peer),
                    false => self.ask_for_report(peer),
                }
            }
            self.review_commit();
        }
    }

    /// A replica of the directory helps to elect no log that ends below `least`, its own included.
    pub fn elect_only_from(&mut self, least: LogPosition) {
        let is_below = self.last() < least;
        if let Rules::Quorum(quorum) = &mut self.rules {
            quorum.elects_from = least;
            quorum.candidacy.take_if(|_| is_below);
        }
    }

    /// Whether `node` holds this replica of the directory, or one that has answered it since its start.
    pub fn has_reported(&self, node: NodeId) -> bool {
        let has_answered = |it: &ReplicaId| it.node == node && self.quorum().rejoin.has_heard(*it);
        node == self.settings.me.node
            || (!self.gone().contains(&node) && self.contacts().iter().any(has_answered))
    }

    /// The directory's configurations under which it may last have committed before this replica
    /// started. There are none until the replica has heard its voters.
    pub fn configurations_at_start(&self) -> &[Configuration] {
        self.quorum().rejoin.last_configurations()
    }

    /// The machines that this replica has been told are gone, by its owner or by a peer.
    pub fn gone(&self) -> &[NodeId] {
        match &self.rules {
            Rules::Quorum(quorum) => quorum.rejoin.gone(),
            Rules::Granted(_) => &[],
        }
    }

    pub(super) fn commit_by_quorum(&mut self) {
        let (term, leader) = (self.raft.term, self.raft.leader_id);
        if self.leadership.is_some() {
            let index = self.quorum_value(|it| self.matched(it)).unwrap_or(0);
            self.assert_quorum_may_commit(index);
            let before = self.raft.raft_log.committed;
            // Raft's rule: a leader counts the copies of its own entries only.
            self.raft.raft_log.maybe_commit(index, term);
            self.assert_counted_its_own(before);
            self.follow_log(&[]);
        } else if leader != raft::INVALID_ID
            && let Some(index) = self.synced_by_a_quorum()
        {
            self.assert_quorum_may_commit(index);
            self.learn_commit(LogPosition { term, index });
        }
    }

    /// On a follower. It counts as its leader does, and only if it is a voter: a replica that starts
    /// asks no others, so no others are sure to have forgotten its earlier word.
    fn synced_by_a_quorum(&self) -> Option<u64> {
        let membership = &self.quorum().membership;
        let configuration = &membership.in_force().configuration;
        if membership.pending().is_some() || !configuration.voters.contains(&self.settings.me) {
            return None;
        }
        let synced = |voter: ReplicaId| match self.gone().contains(&voter.node) {
            true => 0,
            false => self.synced_by(voter).min(self.raft.raft_log.persisted),
        };
        let indexes = configuration.voters.into_iter().map(synced);
        indexes.filter(|&index| configuration.is_quorum(|it| synced(it) >= index)).max()
    }

    /// A leader syncs an entry before it sends it. If with a follower it is a quorum, the follower
    /// knows of the commit half a round trip before the leader does. That holds only while the
    /// follower is still in the entry's own term: had it voted since, it might have helped to elect
    /// a leader without the entry. And with a change pending, the voters may have been replaced.
    pub(super) fn commits_early_with(&self, peer: ReplicaId) -> bool {
        let membership = &self.quorum().membership;
        let is_in = |voter| voter == peer || voter == self.settings.me;
        membership.pending().is_none() && membership.in_force().configuration.is_quorum(is_in)
    }

    fn quorum(&self) -> &Quorum {
        let Rules::Quorum(quorum) = &self.rules else { unreachable!("not a controller's duty") };
        quorum
    }

    fn quorum_mut(&mut self) -> &mut Quorum {
        let Rules::Quorum(quorum) = &mut self.rules else {
            unreachable!("not a controller's duty")
        };
        quorum
    }
}
