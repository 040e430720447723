//! Two disks of the directory that come back from any earlier time, after its members have changed.
//!
//! Stands for rules 1 and 6 of the consensus crate's `group/quorum/rejoin.rs`. `quorum` has the steps of
//! one change. Here a change is one step, which reaches every voter from before and after it that is alive,
//! so that a group can grow from three members to five.
//!
//! The two old replicas hear only those that their disks name. Any other may be cut off for any time.

use stateright::{Model, Property};

use crate::logs::{Replica, Set, bit, each, has, need};

pub const ONE_GROUP: &str = "two old disks of a large group never finish a start by old news alone";

pub const ONE_SERVICE: &str =
    "two machines that go back to snapshots never serve by old news alone";

const NODES: Replica = 6;
/// The two whose disks come back.
const PAIR: Set = 0b011;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    TwoVotersWaitForAThird,
    /// No rule, but the limit of that one: a machine that has been dead ever since has a third old disk.
    NoMachineAsOldIsCutOffWithThem,
    /// It holds beyond that limit. `reboots` has its steps.
    ARebootedQuorumIsClosed,
}

#[derive(Clone, Copy, Debug)]
pub struct Outgrown {
    pub changes: u8,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Configuration {
    changes: u8,
    members: Set,
    voters: Set,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    latest: Configuration,
    /// By node: the last change that its disk has.
    disks: [u8; NODES as usize],
    dead: Set,
    /// What the pair knew when its disks were copied.
    snapshot: Option<Configuration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    DieAndBeDemoted(Replica),
    ReturnAndBePromoted(Replica),
    Add(Replica),
    /// A member that is dead.
    Drop(Replica),
    Snapshot,
}

impl Outgrown {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_one_group(&self, state: &State) -> bool {
        self.hears_news(state, !self.keeps(Rule::NoMachineAsOldIsCutOffWithThem))
    }

    /// Snapshots come with a new boot. A voter that has been dead ever since may have kept its own.
    fn is_one_service(&self, state: &State) -> bool {
        let pair_is_a_quorum = state.snapshot.is_some_and(|it| it.members.count_ones() == 3);
        self.hears_news(state, true)
            || (pair_is_a_quorum && self.keeps(Rule::ARebootedQuorumIsClosed))
    }

    fn hears_news(&self, state: &State, may_be_as_old: bool) -> bool {
        let Some(old) = state.snapshot.filter(|&it| it != state.latest) else { return true };
        let may_bring_no_news =
            |node: Replica| may_be_as_old && state.disks[usize::from(node)] <= old.changes;
        let waits = old.voters == PAIR && self.keeps(Rule::TwoVotersWaitForAThird);
        let awaited = (if waits { old.members } else { old.voters }) & !PAIR;
        state.latest.members.count_ones() <= 3 || !each(awaited).all(may_bring_no_news)
    }
}

impl Model for Outgrown {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let latest = Configuration { changes: 0, members: 0b111, voters: 0b111 };
        vec![State { latest, disks: Default::default(), dead: 0, snapshot: None }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(state.snapshot.is_none().then_some(Step::Snapshot));
        for node in each((bit(NODES) - 1) & !PAIR).filter(|_| state.latest.changes < self.changes) {
            match (has(state.latest.members, node), has(state.dead, node)) {
                (true, false) => steps.push(Step::DieAndBeDemoted(node)),
                (true, true) => steps.extend([Step::ReturnAndBePromoted(node), Step::Drop(node)]),
                (false, false) => steps.push(Step::Add(node)),
                (false, true) => {}
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut state, mut members) = (state.clone(), state.latest.members);
        match step {
            Step::Snapshot => return Some(State { snapshot: Some(state.latest), ..state }),
            Step::DieAndBeDemoted(node) => state.dead |= bit(node),
            Step::ReturnAndBePromoted(node) => state.dead &= !bit(node),
            Step::Add(node) => members |= bit(node),
            Step::Drop(node) => members &= !bit(node),
        }
        let (changes, voters) = (state.latest.changes + 1, members & !state.dead);
        let voters_min = if members.count_ones() > 3 { 3 } else { 2 };
        need((3..=5).contains(&members.count_ones()) && voters.count_ones() >= voters_min)?;
        state.latest = Configuration { changes, members, voters };
        each(voters).for_each(|it| state.disks[usize::from(it)] = changes);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_GROUP, Self::is_one_group),
            Property::always(ONE_SERVICE, Self::is_one_service),
            Property::sometimes("two voters have become five", |_, state: &State| {
                state.snapshot.is_some_and(|it| it.voters == PAIR)
                    && state.latest.voters == (bit(NODES) - 1) & !bit(2)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    #[test]
    fn two_old_disks_start_no_second_group() {
        assert_sound(Outgrown { changes: 8, without: None });
    }

    #[test]
    fn every_rule_is_needed() {
        for rule in [Rule::TwoVotersWaitForAThird, Rule::NoMachineAsOldIsCutOffWithThem] {
            assert_breaks(Outgrown { changes: 8, without: Some(rule) }, ONE_GROUP);
        }
        let without = Some(Rule::ARebootedQuorumIsClosed);
        assert_breaks(Outgrown { changes: 8, without }, ONE_SERVICE);
    }
}
