//! All that a replica asks of its scheme. The rest of the group is the same under both.

use hopwire_model::{LogPosition, Moment, ReplicaId, ReplicaSet};

use super::granted::Granted;
use super::quorum::Quorum;
use super::{Group, Peers};
use crate::change::Change;
use crate::{Configuration, library};

/// What a replica knows by the rules of its [`crate::Scheme`].
pub(super) enum Rules {
    Quorum(Box<Quorum>),
    Granted(Box<Granted>),
}

impl Group {
    /// Whether it has applied all that was committed before it started.
    pub fn is_ready(&self) -> bool {
        let has_caught_up = match &self.rules {
            Rules::Quorum(quorum) => quorum.rejoin.is_caught_up(self.applied),
            Rules::Granted(granted) => granted.has_caught_up && granted.witnessed.lost.is_none(),
        };
        has_caught_up && !self.is_suspended && self.contradicted_in.is_none()
    }

    /// The members and voters in force here. All of a controller's members count as voters.
    pub fn configuration(&self) -> Configuration {
        match &self.rules {
            Rules::Quorum(quorum) => quorum.membership.in_force().configuration,
            Rules::Granted(granted) => {
                let members = &granted.listings.committed().members;
                Configuration::settled(members.epoch, members.replicas)
            }
        }
    }

    /// Whether it may vote, and listen to a leader.
    pub(super) fn takes_part(&self) -> bool {
        match &self.rules {
            Rules::Quorum(quorum) => quorum.rejoin.is_finished(),
            Rules::Granted(granted) => self.gap.is_none() && granted.witnessed.lost.is_none(),
        }
    }

    /// Whether its log is known to have all that it acknowledged before it started.
    pub(super) fn is_whole(&self) -> bool {
        match &self.rules {
            Rules::Quorum(quorum) => quorum.rejoin.is_whole(),
            Rules::Granted(granted) => granted.has_caught_up,
        }
    }

    /// Whether these replicas are enough for the group to commit.
    pub(super) fn is_quorum(&self, is_in: impl Fn(ReplicaId) -> bool) -> bool {
        match &self.rules {
            Rules::Quorum(quorum) => quorum.is_quorum(is_in),
            Rules::Granted(granted) => granted.is_quorum(&self.settings.aim, is_in),
        }
    }

    /// The highest value that a quorum has reached.
    pub(super) fn quorum_value<T: Ord + Copy>(&self, of: impl Fn(ReplicaId) -> T) -> Option<T> {
        let values = self.peers.iter().chain([&self.settings.me]).map(|&it| of(it));
        values.filter(|&value| self.is_quorum(|it| of(it) >= value)).max()
    }

    /// Those that may be asked to lead.
    pub(super) fn voters(&self) -> &ReplicaSet {
        match &self.rules {
            Rules::Quorum(quorum) => &quorum.membership.in_force().configuration.voters,
            Rules::Granted(granted) => &granted.listings.committed().members.replicas,
        }
    }

    /// The election timer has run out, or the leader has asked this replica to take over.
    pub(super) fn stand(&mut self, is_handover: bool) {
        match self.rules {
            Rules::Quorum(_) => self.stand_for_votes(is_handover),
            Rules::Granted(_) => self.stand_for_grant(is_handover),
        }
    }

    /// There is a leader, or a later term.
    pub(super) fn end_candidacy(&mut self) {
        match &mut self.rules {
            Rules::Quorum(quorum) => quorum.candidacy = None,
            Rules::Granted(granted) => granted.campaign = None,
        }
    }

    pub(super) fn is_candidate(&self) -> bool {
        match &self.rules {
            Rules::Quorum(quorum) => quorum.candidacy.is_some(),
            Rules::Granted(granted) => granted.campaign.is_some(),
        }
    }

    /// A new incarnation of `peer` has been admitted, so what the last one said no longer counts.
    pub(super) fn note_admission(&mut self, peer: ReplicaId) {
        self.acceptances.forget(peer);
        match &mut self.rules {
            Rules::Quorum(quorum) => quorum.forget_vote(peer),
            Rules::Granted(granted) => granted.forget(peer),
        }
    }

    /// Commits all that the acknowledgements so far allow.
    pub(super) fn review_commit(&mut self) {
        match self.rules {
            Rules::Quorum(_) => self.commit_by_quorum(),
            Rules::Granted(_) => self.commit_by_members(),
        }
    }

    /// Whether `peer`, which was last told of the commit at `told`, learns of later ones unaided.
    pub(super) fn can_tell_commits(&self, peer: ReplicaId, told: u64) -> bool {
        match &self.rules {
            Rules::Quorum(quorum) => {
                told >= quorum.membership.in_force().position.index && self.commits_early_with(peer)
            }
            Rules::Granted(granted) => granted.can_tell_commits(peer, told),
        }
    }

    /// On a leader: how far its entries have stopped waiting for its followers.
    pub(super) fn replicated(&self) -> u64 {
        let committed = self.raft.raft_log.committed;
        match self.rules {
            Rules::Quorum(_) => committed,
            Rules::Granted(_) => committed.max(self.pace()),
        }
    }

    /// A leader's next step towards the members that the group should have.
    pub(super) fn advance_members(&mut self, is_heartbeat_due: bool) {
        match self.rules {
            Rules::Quorum(_) if is_heartbeat_due || !self.is_settled() => self.advance_change(),
            Rules::Quorum(_) => {}
            Rules::Granted(_) => self.advance_listing(),
        }
    }

    /// Whether no change of members is waiting to commit.
    pub(super) fn is_settled(&self) -> bool {
        match &self.rules {
            Rules::Quorum(quorum) => quorum.is_settled(),
            Rules::Granted(granted) => granted.listings.is_settled(),
        }
    }

    /// Whether a leader could sleep without putting off a change of members.
    pub(super) fn has_no_change_ahead(&self) -> bool {
        let (aim, configuration) = (&self.settings.aim, self.configuration());
        let wanted =
            if aim.epoch > configuration.epoch { aim.wanted } else { configuration.members };
        let is_awaited =
            |&it: &ReplicaId| !configuration.voters.contains(&it) && !self.is_doubted(it);
        !wanted.iter().any(is_awaited)
            && match self.rules {
                Rules::Quorum(_) => self.reached().is_some() && self.next_configuration().is_none(),
                Rules::Granted(_) => self.are_members_at_rest(),
            }
    }

    /// To be called whenever the log or its commit index may have changed, with the changes that
    /// the log may have gained.
    pub(super) fn follow_log(&mut self, changes: &[Change]) {
        match self.rules {
            Rules::Quorum(_) => self.follow_configurations(changes),
            Rules::Granted(_) => self.follow_listings(changes),
        }
    }

    /// The log has been replaced by a peer's checkpoint.
    pub(super) fn note_installed(&mut self) {
        match &mut self.rules {
            Rules::Quorum(quorum) => quorum.note_installed(&self.summary),
            Rules::Granted(granted) => granted.note_installed(&self.summary),
        }
    }

    /// Brings all that depends on the members, or on the map, into line with them.
    pub(super) fn reconfigure(&mut self) {
        let (me, aim) = (self.settings.me, self.settings.aim);
        let (epoch, logged) = match &self.rules {
            Rules::Quorum(quorum) => quorum.replicas(),
            Rules::Granted(granted) => granted.replicas(),
        };
        let hosted = aim.hosted.into_iter().filter(|_| aim.epoch >= epoch);
        let mut peers = Peers::new();
        for peer in logged.into_iter().chain(hosted) {
            if peer != me && !peers.contains(&peer) {
                peers.push(peer);
            }
        }
        let leader = self.election.followed();
        let is_known = |it| peers.contains(&it) || Some(it) == leader;
        if self.is_whole() {
            self.fences.retain(is_known);
            if let Rules::Quorum(quorum) = &mut self.rules {
                quorum.rejoin.retain_reports(is_known);
            }
        }
        self.peers = peers;
        self.election.set_succession(self.succession());
        library::configure(&mut self.raft, &self.peers);
        self.review_followers();
        // Other voters may make another commit.
        self.review_commit();
    }

    /// The peers that must all be sure that they never had what follows a gap, before that may be
    /// dropped, and a position that is known to be committed. `None` until it knows who they are.
    pub(super) fn witnesses(&self) -> Option<(Peers, LogPosition)> {
        match &self.rules {
            Rules::Quorum(quorum) => {
                let voters = quorum.rejoin.voters().into_iter().collect();
                quorum.rejoin.has_heard_enough().then_some((voters, LogPosition::default()))
            }
            Rules::Granted(granted) => granted.witnesses(self.settings.me),
        }
    }

    /// When the scheme's own timers need the next advance.
    pub(super) fn scheme_wakeup(&self) -> Moment {
        match self.rules {
            Rules::Quorum(_) => Moment::MAX,
            Rules::Granted(_) => self.listing_wakeup().min(self.landmark_wakeup()),
        }
    }
}
