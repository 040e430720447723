//! Changes of voters: putting a configuration in force, and a leader's steps to the next.

use bytes::Bytes;
use hopwire_model::ReplicaSet;

use crate::change::{Change, Roster};
use crate::configuration::{Configuration, Logged, Stage};
use crate::group::Group;
use crate::group::scheme::Rules;

impl Group {
    /// On the directory's leader: the epoch of the order that has been carried out, unless a change
    /// is under way. No replica will ever again need one that this order did not want. A
    /// controller's progress is in [`crate::GroupRecord::carried`] instead.
    ///
    /// The commit is not enough. Were it forgotten in a power cut, the survivors would wait for an
    /// answer from a replica that had been deleted. So a quorum must have saved it.
    pub fn reached(&self) -> Option<u32> {
        let (Some(leadership), Rules::Quorum(quorum)) = (&self.leadership, &self.rules) else {
            return None;
        };
        let in_force = quorum.membership.in_force();
        let saved_by = |voter| match leadership.followers.get(&voter) {
            Some(follower) => follower.condition.map(|it| it.saved_configuration),
            None => Some(self.disk.saved().configuration),
        };
        let has_saved = |voter| saved_by(voter) >= Some(in_force.position);
        (quorum.is_settled() && quorum.is_quorum(has_saved)).then_some(in_force.configuration.epoch)
    }

    /// Whether it has been demoted, and the change that promotes it has yet to leave its joint
    /// configuration. Until then the group can spare no other voter. A controller demotes nobody.
    pub fn awaits_promotion(&self) -> bool {
        let (me, Rules::Quorum(quorum)) = (self.settings.me, &self.rules) else { return false };
        let is_left_out = |it: &Logged| {
            let it = &it.configuration;
            let lacks_me =
                |voters: &ReplicaSet| voters.len() < it.members.len() && !voters.contains(&me);
            it.members.contains(&me) && it.electorates().any(lacks_me)
        };
        let membership = &quorum.membership;
        membership.pending().into_iter().chain([membership.in_force()]).any(is_left_out)
    }

    /// Takes the next step, if one is due and the last has committed.
    pub(in crate::group) fn advance_change(&mut self) {
        let Some(leadership) = &mut self.leadership else { return };
        let probe = leadership.removal_probe.take();
        let may_propose = (leadership.is_serving() || self.is_suspended)
            && !self.is_handing_over()
            && self.raft.commit_to_current_term()
            && self.quorum().membership.pending().is_none()
            // It hands over first. See `advance_handover`.
            && !self.is_leaving();
        // A joint configuration that lacks a quorum could be neither finished nor undone.
        let is_heard = |it| it == self.settings.me || self.has_heard_lately(it);
        let next = may_propose.then(|| self.next_configuration()).flatten();
        let Some(next) = next.filter(|it| it.is_quorum_without(self.gone(), is_heard)) else {
            return;
        };
        if let Stage::Joint(previous) = next.stage {
            let is_removal = next.voters.len() < previous.len();
            if is_removal && !self.has_answered_probe(probe, &next) {
                return;
            }
            let is_move = next.members != self.configuration().members;
            let counter = match is_removal {
                _ if is_move => &mut self.counters.moves_begun,
                true => &mut self.counters.demotions_begun,
                false => &mut self.counters.promotions_begun,
            };
            *counter += 1;
        }
        self.append_roster(Roster::Voters(next));
    }

    /// Whether a quorum of the `next` voters has synced an entry that was made after the change fell due.
    /// One that was merely heard lately may have died since, and the voter that goes could not stand in for it.
    fn has_answered_probe(&mut self, probe: Option<u64>, next: &Configuration) -> bool {
        let index = probe.unwrap_or_else(|| {
            self.append_command(Bytes::new());
            self.last().index
        });
        self.leadership.iter_mut().for_each(|it| it.removal_probe = Some(index));
        next.is_quorum_without(self.gone(), |it| self.matched(it) >= index)
    }

    pub(in crate::group) fn next_configuration(&self) -> Option<Configuration> {
        let (leadership, configuration) = (self.leadership.as_ref()?, self.configuration());
        let is_fit = |replica| match leadership.followers.get(&replica) {
            None => replica == self.settings.me,
            Some(_) if self.gone().contains(&replica.node) => false,
            Some(voter) if configuration.voters.contains(&replica) => {
                self.now.since(voter.alive_at) < self.settings.tuning.demote_after
            }
            Some(learner) => {
                learner.condition.is_some_and(|it| it.is_ready && it.keeps_up)
                    && self.has_heard_lately(replica)
            }
        };
        configuration.next(&self.settings.aim, self.gone(), is_fit)
    }

    pub(in crate::group) fn follow_configurations(&mut self, changes: &[Change]) {
        let (log, Rules::Quorum(quorum)) = (&self.raft.raft_log, &mut self.rules) else { return };
        let membership = &mut quorum.membership;
        let is_held = |it: &Logged| log.match_term(it.position.index, it.position.term);
        if membership.pending().is_some_and(|it| !is_held(it)) {
            membership.drop_pending();
        }
        let held = changes.iter().filter_map(Logged::of).filter(is_held);
        held.for_each(|it| membership.note_logged(it));
        membership.note_commit_index(log.committed);
        self.adopt_configuration();
    }

    pub(super) fn adopt_configuration(&mut self) {
        let quorum = self.quorum_mut();
        let in_force = quorum.membership.in_force().position;
        if std::mem::replace(&mut quorum.adopted, in_force) == in_force {
            return;
        }
        self.needs_advance = true;
        // Its votes were asked for under other rules.
        self.end_candidacy();
        // A replica that starts would not ask it, and so could not take back an acknowledgement.
        if self.leadership.is_some() && !self.configuration().is_voter(self.settings.me) {
            self.name_successor();
            self.step_down();
        }
        self.reconfigure();
    }
}
