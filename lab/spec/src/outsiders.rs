//! Every disk of the directory goes back to before a revocation, and every node restarts.
//!
//! Stands for the directory's `outsiders.rs`, `reminders.rs` and `told.rs`.
//!
//! There are no times here: any outsider may be silent at any step, and so may any have been called
//! absent on the old disks. A lost region is left out.

use stateright::{Model, Property};

use crate::logs::{Replica, Set, bit, each, need};

pub const NOTICED: &str = "no directory goes on without an acknowledged revocation";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    AnAnswerWaitsForMostOutsiders,
    OnlyWhatIsSavedCounts,
    AStartWaitsWithoutLimit,
    OnlyALandmarkExcusesAtAStart,
}

#[derive(Clone, Copy, Debug)]
pub struct Outsiders {
    pub count: u8,
    /// Whether one may be silent while the revocation is answered,
    pub one_misses_the_answer: bool,
    /// and whether one may have been absent when the disks were copied.
    pub one_was_absent: bool,
    pub without: Option<Rule>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// As the old disks have it.
    absent: Set,
    told: Set,
    saved: Set,
    is_acknowledged: bool,
    /// Whose polls the old directory has had, once it has started.
    heard: Option<Set>,
    has_gone_on: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    CallAbsent(Replica),
    Tell(Replica),
    Save(Replica),
    Acknowledge,
    RestartOnOldDisks,
    Poll(Replica),
    Elect,
}

impl Outsiders {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn all(&self) -> Set {
        bit(self.count) - 1
    }

    fn are_most(&self, nodes: Set) -> bool {
        2 * nodes.count_ones() > self.count.into()
    }

    fn lack_one(&self, nodes: Set) -> bool {
        (self.all() & !nodes).count_ones() == 1
    }

    fn may_acknowledge(&self, state: &State) -> bool {
        let counted =
            if self.keeps(Rule::OnlyWhatIsSavedCounts) { state.saved } else { state.told };
        !self.keeps(Rule::AnAnswerWaitsForMostOutsiders)
            || self.are_most(counted)
            || (self.one_misses_the_answer && self.lack_one(counted))
    }

    fn may_elect(&self, state: &State, heard: Set) -> bool {
        let has_heard_enough = !self.keeps(Rule::AStartWaitsWithoutLimit)
            || self.are_most(heard)
            || heard | state.absent == self.all()
            || (!self.keeps(Rule::OnlyALandmarkExcusesAtAStart) && self.lack_one(heard));
        has_heard_enough && heard & state.saved == 0
    }
}

impl Model for Outsiders {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.heard.is_some() {
            return steps.extend(each(self.all()).map(Step::Poll).chain([Step::Elect]));
        }
        steps.extend([Step::Acknowledge, Step::RestartOnOldDisks]);
        steps.extend(each(self.all()).map(Step::Tell).chain(each(state.told).map(Step::Save)));
        if self.one_was_absent && *state == State::default() {
            steps.extend(each(self.all()).map(Step::CallAbsent));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::CallAbsent(node) => next.absent = bit(node),
            Step::Tell(node) => next.told |= bit(node),
            Step::Save(node) => next.saved |= bit(node),
            Step::Acknowledge => next.is_acknowledged |= self.may_acknowledge(state),
            Step::RestartOnOldDisks => next.heard = Some(0),
            Step::Poll(node) => next.heard = Some(state.heard? | bit(node)),
            Step::Elect => next.has_gone_on |= self.may_elect(state, state.heard?),
        }
        need(next != *state).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTICED, |_, state: &State| {
                !(state.is_acknowledged && state.has_gone_on)
            }),
            Property::sometimes("it goes on if it lacks nothing", |_, it: &State| it.has_gone_on),
            Property::sometimes("it is acknowledged", |_, it: &State| it.is_acknowledged),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    fn model(count: u8, [one_misses_the_answer, one_was_absent]: [bool; 2]) -> Outsiders {
        Outsiders { count, one_misses_the_answer, one_was_absent, without: None }
    }

    #[test]
    fn three_outsiders_or_more_always_notice() {
        (3..=6).for_each(|count| assert_sound(model(count, [true, true])));
    }

    #[test]
    fn two_notice_unless_each_was_away_in_turn() {
        [[true, false], [false, true]].into_iter().for_each(|away| assert_sound(model(2, away)));
        assert_breaks(model(2, [true, true]), NOTICED);
    }

    #[test]
    fn one_notices_unless_it_was_away() {
        assert_sound(model(1, [false, false]));
        for away in [[true, false], [false, true]] {
            assert_breaks(model(1, away), NOTICED);
        }
    }

    #[test]
    fn every_rule_is_needed() {
        for rule in [
            Rule::AnAnswerWaitsForMostOutsiders,
            Rule::OnlyWhatIsSavedCounts,
            Rule::AStartWaitsWithoutLimit,
            Rule::OnlyALandmarkExcusesAtAStart,
        ] {
            assert_breaks(Outsiders { without: Some(rule), ..model(2, [true, false]) }, NOTICED);
        }
    }
}
