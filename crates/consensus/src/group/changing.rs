//! Changes of membership: putting a configuration in force, and a leader's steps to the next.

use hopwire_model::{EntryKind, ReplicaId, ReplicaSet};
use raft::StateRole;

use super::{Group, Peers};
use crate::configuration::{Aim, Configuration, Logged, Stage};
use crate::library;

impl Group {
    /// Tells it what the placement map now says. A leader feeds the newcomers until they are ready,
    /// and then changes the voters. An order older than one in the log is ignored.
    pub fn aim_at(&mut self, aim: Aim) {
        if self.settings.aim != aim {
            self.settings.aim = aim;
            self.needs_advance = true;
            // The library would forget the votes so far.
            self.end_candidacy();
            self.reconfigure();
        }
    }

    /// On a leader: the epoch of the order that has been carried out, unless a change is under way.
    /// No replica will ever again need one that this order did not want.
    ///
    /// The commit is not enough. Were it forgotten in a power cut, the survivors would wait for an
    /// answer from a replica that had been deleted. So a quorum must have saved it.
    pub fn reached(&self) -> Option<u32> {
        let (leadership, in_force) = (self.leadership.as_ref()?, self.membership.in_force());
        let saved_by = |voter| match leadership.followers.get(&voter) {
            Some(follower) => follower.condition.map(|it| it.saved_configuration),
            None => Some(self.disk.saved_configuration()),
        };
        let has_saved = |voter| saved_by(voter) >= Some(in_force.position);
        (self.is_settled() && in_force.configuration.is_quorum(has_saved))
            .then_some(in_force.configuration.epoch)
    }

    /// While it is not eligible, it does not become a voter. One that is a voter stays so.
    pub fn set_eligible(&mut self, is_eligible: bool) {
        self.is_eligible = is_eligible;
    }

    /// The one in force here.
    pub fn configuration(&self) -> &Configuration {
        &self.membership.in_force().configuration
    }

    /// Whether it has been demoted, and the change that promotes it has yet to leave its joint
    /// configuration. Until then the group can spare no other voter.
    pub fn awaits_promotion(&self) -> bool {
        let me = self.settings.me;
        let is_left_out = |it: &Configuration| {
            let lacks_me =
                |voters: &ReplicaSet| voters.len() < it.members.len() && !voters.contains(&me);
            it.members.contains(&me) && it.electorates().any(lacks_me)
        };
        let pending = self.membership.pending().map(|it| &it.configuration);
        pending.into_iter().chain([self.configuration()]).any(is_left_out)
    }

    pub(super) fn is_settled(&self) -> bool {
        self.configuration().stage == Stage::Settled && self.membership.pending().is_none()
    }

    /// Whether it leads a joint configuration whose new voters do not include it.
    pub(super) fn is_leaving(&self) -> bool {
        !self.configuration().voters.contains(&self.settings.me)
    }

    /// Whether a leader could sleep without putting off a change.
    pub(super) fn has_no_change_ahead(&self) -> bool {
        let (aim, configuration) = (&self.settings.aim, self.configuration());
        let wanted =
            if aim.epoch > configuration.epoch { aim.wanted } else { configuration.members };
        let is_awaited = |it: &ReplicaId| {
            !configuration.voters.contains(it) && !self.doubts.is_doubted(it.node, self.now)
        };
        self.reached().is_some()
            && !wanted.iter().any(is_awaited)
            && self.next_configuration().is_none()
    }

    /// Takes the next step, if one is due and the last has committed.
    pub(super) fn advance_change(&mut self) {
        let Some(leadership) = &self.leadership else { return };
        let may_propose = (leadership.is_serving() || self.is_suspended)
            && self.raft.lead_transferee.is_none()
            && self.raft.commit_to_current_term()
            && self.membership.pending().is_none()
            // It hands over first. See `advance_handover`.
            && !self.is_leaving();
        // A joint configuration that lacks a quorum could be neither finished nor undone.
        let is_heard = |it| it == self.settings.me || self.has_heard_lately(it);
        let next = may_propose.then(|| self.next_configuration()).flatten();
        let Some(next) = next.filter(|next| next.is_quorum(is_heard)) else { return };
        if let Stage::Joint(previous) = next.stage {
            let is_move = next.members != self.configuration().members;
            let counter = match next.voters.len() < previous.len() {
                _ if is_move => &mut self.counters.moves_begun,
                true => &mut self.counters.demotions_begun,
                false => &mut self.counters.promotions_begun,
            };
            *counter += 1;
        }
        self.append(EntryKind::Configuration, next.encode());
        self.membership.note_logged(Logged { position: self.last(), configuration: next });
    }

    fn next_configuration(&self) -> Option<Configuration> {
        let (leadership, configuration) = (self.leadership.as_ref()?, self.configuration());
        let is_fit = |replica| match leadership.followers.get(&replica) {
            None => replica == self.settings.me,
            Some(voter) if configuration.voters.contains(&replica) => {
                self.now.since(voter.alive_at) < self.settings.tuning.demote_after
            }
            Some(learner) => {
                learner.condition.is_some_and(|it| it.may_vote) && self.has_heard_lately(replica)
            }
        };
        configuration.next(&self.settings.aim, is_fit)
    }

    /// To be called whenever the log or its commit index may have changed, with the changes that
    /// the log may have gained.
    pub(super) fn follow_log(&mut self, changes: &[Logged]) {
        let log = &self.raft.raft_log;
        let is_held = |it: &Logged| log.match_term(it.position.index, it.position.term);
        if self.membership.pending().is_some_and(|it| !is_held(it)) {
            self.membership.drop_pending();
        }
        changes.iter().filter(|it| is_held(it)).for_each(|it| self.membership.note_logged(*it));
        self.membership.note_commit_index(log.committed);
        self.adopt_configuration();
    }

    pub(super) fn adopt_configuration(&mut self) {
        let in_force = self.membership.in_force().position;
        if std::mem::replace(&mut self.adopted, in_force) == in_force {
            return;
        }
        self.needs_advance = true;
        // Its votes were asked for under other rules.
        self.end_candidacy();
        // The library would let it lead on. But a replica that starts would not ask it, and so
        // could not take back an acknowledgement.
        if self.leadership.is_some() && !self.configuration().is_voter(self.settings.me) {
            self.name_successor();
            self.step_down();
        }
        self.reconfigure();
        self.commit_with_leader();
    }

    fn end_candidacy(&mut self) {
        if matches!(self.raft.state, StateRole::PreCandidate | StateRole::Candidate) {
            self.step_down();
        }
    }

    /// Brings all that depends on the configuration, or on the map, into line with them.
    pub(super) fn reconfigure(&mut self) {
        let (me, aim, configuration) = (self.settings.me, self.settings.aim, *self.configuration());
        let hosted = Some(aim.hosted).filter(|_| aim.epoch >= configuration.epoch);
        let sets = [Some(configuration.members), configuration.previous_voters().copied(), hosted];
        let mut peers = Peers::new();
        for peer in sets.into_iter().flatten().flatten().chain(configuration.voters) {
            if peer != me && !peers.contains(&peer) {
                peers.push(peer);
            }
        }
        let leader = self.election.followed();
        let is_known = |it| peers.contains(&it) || Some(it) == leader;
        if self.rejoin.is_whole() {
            self.fences.retain(is_known);
            self.rejoin.retain_reports(is_known);
        }
        self.peers = peers;
        self.election.set_succession(self.succession());
        library::configure(&mut self.raft, &configuration, &self.peers);
        self.review_followers();
        self.collect_messages();
        // Other voters may make another commit.
        self.follow_log(&[]);
    }

    /// The voters in a ring, from the preferred one on.
    pub(super) fn succession(&self) -> Peers {
        let configuration = self.configuration();
        let mut ring = Peers::from_slice(&configuration.voters);
        if self.settings.counts_down {
            ring.reverse();
        }
        let preferred = ring.iter().position(|it| it.node == self.settings.aim.preferred_leader);
        ring.rotate_left(preferred.unwrap_or(0));
        ring
    }

    pub(super) fn preferred_leader(&self) -> Option<ReplicaId> {
        self.configuration().voters.on(self.settings.aim.preferred_leader)
    }
}
