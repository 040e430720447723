//! Disks that know of their loss, however many: the reach of a log that is cut short, and a quorum of
//! empty disks.

use super::{Entry, Node, Quorum, REPLICAS_MAX, Rule, State};
use crate::logs::{EntryId, FOUNDING, Replica, Set, bit, each, need};

/// Saved until the replica has reached its bar.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Loss {
    #[default]
    None,
    UpTo(EntryId),
    Unknown,
}

impl State {
    fn reach(&self, replica: Replica) -> Option<EntryId> {
        let Node { log, loss, .. } = self.node(replica);
        match loss {
            Loss::None => Some(log),
            Loss::UpTo(end) => Some(self.tree.later(log, end)),
            Loss::Unknown => None,
        }
    }

    fn start_after(&mut self, loss: Loss, replica: Replica, log: EntryId) {
        self.start(replica, log);
        self.node_mut(replica).loss = loss;
        self.faults += 1;
    }
}

impl Quorum {
    pub(super) fn cut_short(&self, state: &mut State, by: Replica, to: EntryId) {
        let noted = (!self.keeps(Rule::AnEmptyDiskNeverLearnsItsReach)).then(|| state.node(by).log);
        state.start_after(state.reach(by).or(noted).map_or(Loss::Unknown, Loss::UpTo), by, to);
    }

    pub(super) fn empty(&self, state: &mut State, by: Replica) -> Option<()> {
        state.start_after(Loss::Unknown, by, FOUNDING);
        let empty = self.those(|it| state.reach(it).is_none()) | state.gone;
        let is_deposed = |it: &Node| it.leads && it.term < state.tree.term(state.tree.answered);
        let is_beyond_the_promise = state.nodes.iter().any(is_deposed)
            && state.tree.ids().any(|it| self.may_have_committed(state, it, empty));
        need(!is_beyond_the_promise || !self.keeps(Rule::NoDeposedLeaderOutlastsAnEmptyQuorum))
    }

    pub(super) fn report_reach(&self, state: &mut State, by: Replica, asker: Replica) {
        let Some(reach) = state.reach(by).filter(|_| self.are_losses_known) else { return };
        let term = if self.keeps(Rule::AReachTellsItsTerm) { state.tree.term(reach) } else { 0 };
        let node = state.node_mut(asker);
        (node.reaches[usize::from(by)], node.term) = (Some(reach), node.term.max(term));
    }

    /// Raises the bar to what a quorum may have reached.
    pub(super) fn weigh_reaches(&self, state: &mut State, asker: Replica) {
        if !self.are_losses_known {
            return;
        }
        self.report_reach(state, asker, asker);
        let Node { reaches, bar, loss, newest, .. } = state.node(asker);
        let reach = |it: Replica| reaches[usize::from(it)];
        let is_quorum = |some: Set| {
            let counts =
                |&it: &EntryId| it == newest || self.keeps(Rule::PendingVotersMayHaveBeenAQuorum);
            let mut configurations = state.configurations(asker).filter(counts);
            configurations.any(|it| self.may_have_committed(state, it, some))
        };
        let has_reached = |replica, end| match reach(replica) {
            Some(reach) => state.tree.position(reach) >= state.tree.position(end),
            None => self.keeps(Rule::AnEmptyDiskMayHaveReachedAnything),
        };
        let ends =
            reaches.into_iter().flatten().filter(|_| self.keeps(Rule::TheBarCoversAQuorumsReach));
        let reached = ends.filter(|&end| is_quorum(self.those(|it| has_reached(it, end))));
        let bar = reached.fold(bar, |bar, end| state.tree.later(bar, end));
        let is_bereft = loss == Loss::Unknown
            && is_quorum(self.those(|it| reach(it).is_none()))
            && self.keeps(Rule::AnEmptyQuorumElectsNobody);
        let node = state.node_mut(asker);
        *node = Node { bar, is_bereft, reaches: [None; REPLICAS_MAX], pending: 0, ..*node };
    }

    pub(super) fn ask_again_for_reaches(&self, state: &mut State, asker: Replica) {
        for by in each(state.must_hear(asker)).filter(|_| self.are_losses_known) {
            state.node_mut(asker).pending |= 1 << state.tree[state.node(by).log].configuration;
            self.report_reach(state, by, asker);
        }
        self.weigh_reaches(state, asker);
    }

    /// Those that are gone count, since they once ran.
    fn may_have_committed(&self, state: &State, configuration: EntryId, some: Set) -> bool {
        let Entry { voters, previous, is_joint, .. } = state.tree[configuration];
        let are_enough = |of: Set| (of & some).count_ones() >= if self.members > 3 { 3 } else { 2 };
        match is_joint {
            true if self.keeps(Rule::OutgoingVotersMayHaveBeenAQuorum) => are_enough(previous),
            true => are_enough(previous) && are_enough(voters),
            false => are_enough(voters),
        }
    }

    fn those(&self, is_in: impl Fn(Replica) -> bool) -> Set {
        (0..self.members).filter(|&it| is_in(it)).fold(0, |set, it| set | bit(it))
    }
}
