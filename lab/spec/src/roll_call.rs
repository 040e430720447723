//! All three disks of a controller forget its half of a transaction, and every node restarts.
//!
//! Stands for the controller's `witness.rs`, the node's `roll_call.rs`, and `granted/witnesses.rs` of consensus.
//!
//! The other half is logged by three *witnesses*, and commits on any two. Some may seem dead, and are
//! not awaited.

use stateright::{Model, Property};

use crate::logs::{Replica, Set, bit, each, need};

pub const WHOLE: &str = "no controller goes on without its half of a commit";

const WITNESSES: Set = 0b111;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    ThePositionIsLoggedWithTheHalf,
    UnappliedEntriesCount,
    AllThatSeemAliveAreAwaited,
    NoLogBelowAnAnswerIsElected,
}

#[derive(Clone, Copy, Debug)]
pub struct RollCall {
    pub seeming_dead: u32,
    pub without: Option<Rule>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    has_half: Set,
    has_position: Set,
    has_applied: Set,
    /// Once the forgetful controller has started: who has answered, and whether anybody with the position.
    heard: Option<(Set, bool)>,
    has_gone_on: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    LogHalf(Replica),
    LogPosition(Replica),
    Apply(Replica),
    RestartOnOldDisks,
    Answer(Replica),
    Elect,
}

impl State {
    fn is_committed(&self) -> bool {
        self.has_half.count_ones() >= 2
    }
}

impl RollCall {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn knows(&self, state: &State, witness: Replica) -> bool {
        let counted =
            if self.keeps(Rule::UnappliedEntriesCount) { WITNESSES } else { state.has_applied };
        state.has_position & counted & bit(witness) != 0
    }

    fn may_elect(&self, (heard, is_told): (Set, bool)) -> bool {
        let awaited =
            if self.keeps(Rule::AllThatSeemAliveAreAwaited) { 3 - self.seeming_dead } else { 1 };
        let is_refused = is_told && self.keeps(Rule::NoLogBelowAnAnswerIsElected);
        heard.count_ones() >= awaited && !is_refused
    }
}

impl Model for RollCall {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.heard.is_some() {
            return steps.extend(each(WITNESSES).map(Step::Answer).chain([Step::Elect]));
        }
        steps.extend(each(WITNESSES).map(Step::LogHalf).chain([Step::RestartOnOldDisks]));
        steps.extend(each(state.has_half).map(Step::LogPosition));
        steps.extend(each(state.has_half).filter(|_| state.is_committed()).map(Step::Apply));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::LogHalf(witness) => {
                next.has_half |= bit(witness);
                if self.keeps(Rule::ThePositionIsLoggedWithTheHalf) {
                    next.has_position |= bit(witness);
                }
            }
            Step::LogPosition(witness) => next.has_position |= bit(witness),
            Step::Apply(witness) => next.has_applied |= bit(witness),
            Step::RestartOnOldDisks => next.heard = Some((0, false)),
            Step::Answer(witness) => {
                let (heard, is_told) = state.heard?;
                next.heard = Some((heard | bit(witness), is_told || self.knows(state, witness)));
            }
            Step::Elect => next.has_gone_on |= self.may_elect(state.heard?),
        }
        need(next != *state).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WHOLE, |_, it: &State| !(it.is_committed() && it.has_gone_on)),
            Property::sometimes("it goes on if it lacks nothing", |_, it: &State| it.has_gone_on),
            Property::sometimes("the other half commits", |_, it: &State| it.is_committed()),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    #[test]
    fn a_lost_half_is_noticed_unless_two_witnesses_seem_dead() {
        assert_sound(RollCall { seeming_dead: 1, without: None });
        assert_breaks(RollCall { seeming_dead: 2, without: None }, WHOLE);
    }

    #[test]
    fn every_rule_is_needed() {
        for rule in [
            Rule::ThePositionIsLoggedWithTheHalf,
            Rule::UnappliedEntriesCount,
            Rule::AllThatSeemAliveAreAwaited,
            Rule::NoLogBelowAnAnswerIsElected,
        ] {
            assert_breaks(RollCall { seeming_dead: 1, without: Some(rule) }, WHOLE);
        }
    }
}
