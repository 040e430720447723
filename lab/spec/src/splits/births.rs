//! A split and a move of its parent, in either order, through any restarts and one lost disk.
//!
//! Stands for the controller's `split/mod.rs`, `birth.rs` in `node`, `group/founding.rs` in
//! `consensus`, and `placement/splits.rs` in `model`. The move replaces node 2 by node 3.
//!
//! The parent's own consensus is taken as sound: a member applies the split, unless a snapshot
//! takes it beyond. Asking at a start is one step, as `rejoin` justifies. Of the
//! child's log, only the first entry is followed.

use stateright::{Model, Property};

pub const SAME_MEMBERS: &str = "the child is founded on the nodes that the map names";
pub const CAN_BE_BORN: &str = "until it is confirmed, all the child's nodes have it or can make it";
pub const STATE_SURVIVES: &str = "some node has what the child began with, or can make it";
pub const ENTRY_SURVIVES: &str = "no leader can be elected without the child's committed entry";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    NoMoveWhileAnOrderStands,
    NoOrderDuringAMove,
    NoCheckpointUntilConfirmed,
    NoEmptyChildUntilConfirmed,
    ConfirmOnlyAfterACommit,
    AReplaySparesTheChild,
    OnlyANamedIncarnationSkipsAsking,
}

#[derive(Debug)]
pub struct Births {
    pub without: Option<Rule>,
}

type Members = [usize; 3];

const BEFORE: Members = [0, 1, 2];
const AFTER: Members = [0, 1, 3];

/// In order of how much it has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Child {
    #[default]
    Absent,
    Empty,
    Founded,
    WithEntry,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    // On disk.
    child: Child,
    /// The parent's checkpoint is beyond the split, which it will never apply again.
    is_beyond: bool,
    // In this process.
    has_applied: bool,
    is_named: bool,
    child_votes: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Move {
    #[default]
    Unordered,
    Ordered,
    InForce,
    Confirmed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; 4],
    movement: Move,
    /// The child's nodes in the map, and in the split.
    ordered: Option<Members>,
    founded: Option<Members>,
    is_confirmed: bool,
    has_committed_entry: bool,
    has_lost_a_disk: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    OrderMove,
    ChangeMembers,
    ConfirmMove,
    OrderSplit,
    CommitSplit,
    ConfirmSplit,
    /// At all of the child's voters but this one.
    CommitEntry(usize),
    // These name a node.
    ApplySplit(usize),
    TakeCheckpoint(usize),
    InstallSnapshot(usize),
    StartEmpty(usize),
    AskAndCatchUp(usize),
    Restart(usize),
    LoseDisk(usize),
}

impl State {
    fn parents(&self) -> Members {
        if matches!(self.movement, Move::InForce | Move::Confirmed) { AFTER } else { BEFORE }
    }

    fn can_apply(&self, node: usize) -> bool {
        let parents = self.parents();
        self.founded.is_some() && parents.contains(&node) && !self.nodes[node].is_beyond
    }

    fn has_or_can_make(&self, node: usize) -> bool {
        let child = self.nodes[node].child;
        child >= Child::Founded || (child == Child::Absent && self.can_apply(node))
    }

    fn children(&self) -> impl Iterator<Item = (usize, Node)> {
        self.founded.into_iter().flatten().map(|node| (node, self.nodes[node]))
    }
}

impl Births {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn allows(&self, state: &State, step: Step) -> bool {
        let is_ordered = state.ordered.is_some() && !state.is_confirmed;
        let is_moving = matches!(state.movement, Move::Ordered | Move::InForce);
        let is_child = |node| state.children().any(|(it, _)| it == node);
        match step {
            Step::OrderMove => {
                state.movement == Move::Unordered
                    && !(is_ordered && self.keeps(Rule::NoMoveWhileAnOrderStands))
            }
            Step::ChangeMembers => state.movement == Move::Ordered,
            Step::ConfirmMove => state.movement == Move::InForce,
            Step::OrderSplit => {
                state.ordered.is_none() && !(is_moving && self.keeps(Rule::NoOrderDuringAMove))
            }
            Step::CommitSplit => is_ordered && state.founded.is_none(),
            Step::ConfirmSplit if self.keeps(Rule::ConfirmOnlyAfterACommit) => {
                state.has_committed_entry
            }
            Step::ConfirmSplit => state.children().any(|(_, it)| it.child == Child::Founded),
            Step::CommitEntry(absent) => {
                let mut quorum = state.children().filter(|(node, _)| *node != absent);
                is_child(absent)
                    && !state.has_committed_entry
                    && quorum.all(|(_, it)| it.child_votes && it.child == Child::Founded)
            }
            Step::ApplySplit(node) => state.can_apply(node) && !state.nodes[node].has_applied,
            Step::TakeCheckpoint(node) => {
                state.nodes[node].has_applied
                    && (state.is_confirmed || !self.keeps(Rule::NoCheckpointUntilConfirmed))
            }
            Step::InstallSnapshot(node) => {
                state.can_apply(node) && state.nodes.iter().any(|it| it.is_beyond)
            }
            Step::StartEmpty(node) => {
                is_child(node)
                    && state.nodes[node].child == Child::Absent
                    && (state.is_confirmed || !self.keeps(Rule::NoEmptyChildUntilConfirmed))
            }
            Step::AskAndCatchUp(node) => {
                is_child(node) && state.children().all(|(_, it)| it.child != Child::Absent)
            }
            Step::Restart(_) => true,
            Step::LoseDisk(_) => !state.has_lost_a_disk,
        }
    }

    fn apply_split(&self, node: &mut Node, is_founder: bool) {
        node.has_applied = true;
        let is_spared = node.child != Child::Absent && self.keeps(Rule::AReplaySparesTheChild);
        if is_founder && !is_spared {
            node.child = Child::Founded;
            node.child_votes = node.is_named || !self.keeps(Rule::OnlyANamedIncarnationSkipsAsking);
        }
    }
}

impl Model for Births {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        let of_nodes = [
            CommitEntry,
            ApplySplit,
            TakeCheckpoint,
            InstallSnapshot,
            StartEmpty,
            AskAndCatchUp,
            Restart,
            LoseDisk,
        ];
        steps.extend([
            OrderMove,
            ChangeMembers,
            ConfirmMove,
            OrderSplit,
            CommitSplit,
            ConfirmSplit,
        ]);
        steps.extend(of_nodes.into_iter().flat_map(|step| (0..4).map(step)));
        steps.retain(|&step| self.allows(state, step));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::OrderMove => state.movement = Move::Ordered,
            Step::ChangeMembers => state.movement = Move::InForce,
            Step::ConfirmMove => state.movement = Move::Confirmed,
            Step::OrderSplit => {
                state.ordered =
                    Some(if state.movement == Move::Confirmed { AFTER } else { BEFORE });
            }
            Step::CommitSplit => {
                state.founded = Some(before.parents());
                before.parents().into_iter().for_each(|node| state.nodes[node].is_named = true);
            }
            Step::ConfirmSplit => state.is_confirmed = true,
            Step::CommitEntry(absent) => {
                state.has_committed_entry = true;
                let quorum = before.children().filter(|(node, _)| *node != absent);
                quorum.for_each(|(node, _)| state.nodes[node].child = Child::WithEntry);
            }
            Step::ApplySplit(node) => {
                self.apply_split(&mut state.nodes[node], before.founded?.contains(&node))
            }
            Step::TakeCheckpoint(node) | Step::InstallSnapshot(node) => {
                state.nodes[node].is_beyond = true
            }
            Step::StartEmpty(node) => state.nodes[node].child = Child::Empty,
            Step::AskAndCatchUp(node) => {
                let child = before.children().map(|(_, it)| it.child).max()?;
                (state.nodes[node].child, state.nodes[node].child_votes) = (child, true);
            }
            Step::Restart(node) => {
                let Node { child, is_beyond, .. } = before.nodes[node];
                state.nodes[node] = Node { child, is_beyond, ..Node::default() };
            }
            Step::LoseDisk(node) => {
                (state.nodes[node], state.has_lost_a_disk) = (Node::default(), true)
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAME_MEMBERS, |_, state: &State| {
                state.founded.is_none() || state.founded == state.ordered
            }),
            Property::always(CAN_BE_BORN, |_, state: &State| {
                state.is_confirmed || state.children().all(|(node, _)| state.has_or_can_make(node))
            }),
            Property::always(STATE_SURVIVES, |_, state: &State| {
                state.founded.is_none()
                    || state.children().any(|(node, _)| state.has_or_can_make(node))
            }),
            Property::always(ENTRY_SURVIVES, |_, state: &State| {
                let ignorant = state
                    .children()
                    .filter(|(_, it)| it.child_votes && it.child < Child::WithEntry);
                !state.has_committed_entry || ignorant.count() < 2
            }),
            Property::sometimes("it is confirmed with one node dead", |_, state: &State| {
                state.is_confirmed
                    && !state.has_lost_a_disk
                    && state.nodes[1].child == Child::Absent
            }),
            Property::sometimes("the parent moves, and then splits", |_, state: &State| {
                state.is_confirmed && state.founded == Some(AFTER)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    #[test]
    fn a_child_is_born_once_and_loses_nothing_whenever_its_parent_moves() {
        assert_sound(Births { without: None });
    }

    #[test]
    fn every_rule_is_needed() {
        for (rule, promise) in [
            (Rule::NoMoveWhileAnOrderStands, SAME_MEMBERS),
            (Rule::NoOrderDuringAMove, SAME_MEMBERS),
            (Rule::NoCheckpointUntilConfirmed, CAN_BE_BORN),
            (Rule::NoEmptyChildUntilConfirmed, STATE_SURVIVES),
            (Rule::ConfirmOnlyAfterACommit, STATE_SURVIVES),
            (Rule::AReplaySparesTheChild, ENTRY_SURVIVES),
            (Rule::OnlyANamedIncarnationSkipsAsking, ENTRY_SURVIVES),
        ] {
            assert_breaks(Births { without: Some(rule) }, promise);
        }
    }
}
