//! Letters of one line that are delivered together: they arrive once, and in the order of their sending.
//!
//! Stands for the controller's `letters/lines.rs`, the gateway's `transaction/in_lane.rs`, and the lane's
//! `lane/lines.rs`.
//!
//! A dispatcher sends a delivery that names the letter before it, without waiting for that one. Its
//! outbox may be of any age, as a deposed leader's or a split's parent's is. A delivery may come to either of two
//! lanes, in any order and any number of times. A lane may return it, or lose all that it has, as it does
//! at a deployment, a crash or an election. A program may cancel a letter at any moment.
//!
//! That a batch commits whole, and only after those ahead of it, is the promise of [`chains`](crate::chains).

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub const IN_ORDER: &str = "letters arrive once, and in order";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    AFollowerGetsNoVoteOfItsOwn,
    AFollowerJoinsAfterTheOneAhead,
    /// It is not enough that the letter ahead is gone, since it may have been cancelled out of turn.
    OnlyADeliveryCounts,
    ThoseBehindFallToo,
    ABatchIsDatedAfterACommit,
    TheVoteFindsTheLetterWaiting,
}

#[derive(Clone, Copy, Debug)]
pub struct Lines {
    pub letters: u8,
    /// One or two.
    pub lanes: usize,
    pub without: Option<Rule>,
}

type Letter = u8;
type Time = u8;

/// A letter, and the one that it follows.
type Delivery = (Letter, Option<Letter>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Lane {
    /// In its batches, in order.
    batched: Vec<Letter>,
    committed: BTreeSet<Letter>,
    committed_at: Time,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    gone: BTreeSet<Letter>,
    /// The controller's. It lags behind a commit until a dispatcher has seen that.
    closed: Time,
    sent: BTreeSet<Delivery>,
    lanes: [Lane; 2],
    arrivals: Vec<(Letter, Time)>,
    has_overtaken: bool,
    has_batched_all: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Send(Delivery),
    Cancel(Letter),
    VoteAlone(Delivery),
    Join(usize, Delivery),
    CommitFirst(usize),
    Fall(usize, usize),
    Forget(usize),
}
use Step::*;

impl Lines {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// At the earliest time that the rules allow. A delivery that finds no letter commits as a refusal.
    fn deliver(&self, state: &mut State, letter: Letter, above: Time) -> Time {
        if state.gone.insert(letter) || !self.has(Rule::TheVoteFindsTheLetterWaiting) {
            state.has_overtaken |= (0..letter).any(|earlier| !state.gone.contains(&earlier));
            state.arrivals.push((letter, above.max(state.closed) + 1));
        }
        state.arrivals.iter().map(|it| it.1).max().unwrap_or(0)
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Send((letter, ahead)) => {
                let mut between = ahead.map_or(0, |ahead| ahead + 1)..letter;
                between.all(|it| state.gone.contains(&it)).then_some(())?;
                let seen = state.arrivals.iter().filter(|it| Some(it.0) > ahead && it.0 < letter);
                state.closed = seen.map(|it| it.1).fold(state.closed, Time::max);
                state.sent.insert((letter, ahead));
            }
            Cancel(letter) => _ = state.gone.insert(letter),
            VoteAlone((letter, ahead)) => {
                (ahead.is_none() || !self.has(Rule::AFollowerGetsNoVoteOfItsOwn)).then_some(())?;
                self.deliver(state, letter, 0);
            }
            Join(lane, (letter, ahead)) => {
                let Lane { batched, committed, .. } = &mut state.lanes[lane];
                let has_passed = |ahead| {
                    batched.contains(&ahead)
                        || committed.contains(&ahead)
                        || !self.has(Rule::AFollowerJoinsAfterTheOneAhead)
                        || !self.has(Rule::OnlyADeliveryCounts) && state.gone.contains(&ahead)
                };
                (ahead.is_none_or(has_passed) && !batched.contains(&letter)).then_some(())?;
                batched.push(letter);
                state.has_batched_all |= batched.len() == usize::from(self.letters);
            }
            CommitFirst(lane) => {
                let Lane { batched, committed, committed_at } = &mut state.lanes[lane];
                let letter = (!batched.is_empty()).then(|| batched.remove(0))?;
                committed.insert(letter);
                let above = *committed_at * Time::from(self.has(Rule::ABatchIsDatedAfterACommit));
                state.lanes[lane].committed_at = self.deliver(state, letter, above);
            }
            Fall(lane, place) => {
                let batched = &mut state.lanes[lane].batched;
                (place < batched.len()).then(|| batched.remove(place))?;
                if self.has(Rule::ThoseBehindFallToo) {
                    batched.truncate(place);
                }
            }
            Forget(lane) => state.lanes[lane] = Lane::default(),
        }
        Some(())
    }
}

impl Model for Lines {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for letter in 0..self.letters {
            let aheads = (0..letter).map(Some).chain([None]);
            steps.extend(aheads.map(|ahead| Send((letter, ahead))).chain([Cancel(letter)]));
        }
        steps.extend(state.sent.iter().copied().map(VoteAlone));
        for lane in 0..self.lanes {
            steps.extend(state.sent.iter().map(|&delivery| Join(lane, delivery)));
            steps.extend((0..self.letters).map(|place| Fall(lane, place.into())));
            steps.extend([CommitFirst(lane), Forget(lane)]);
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IN_ORDER, |_, state: &State| {
                !state.has_overtaken && state.arrivals.is_sorted_by(|a, b| a.0 < b.0 && a.1 < b.1)
            }),
            Property::sometimes("all arrive from one lane's batches", |model, state: &State| {
                state.has_batched_all && state.arrivals.len() == usize::from(model.letters)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    const THREE: Lines = Lines { letters: 3, lanes: 1, without: None };

    #[test]
    fn letters_that_go_together_arrive_once_and_in_order() {
        assert_sound(THREE);
        assert_sound(Lines { letters: 2, lanes: 2, ..THREE });
    }

    #[test]
    #[ignore = "larger bounds"]
    fn so_do_three_that_go_to_two_lanes() {
        assert_sound(Lines { lanes: 2, ..THREE });
    }

    #[test]
    fn every_rule_is_needed() {
        for rule in [
            Rule::AFollowerGetsNoVoteOfItsOwn,
            Rule::AFollowerJoinsAfterTheOneAhead,
            Rule::OnlyADeliveryCounts,
            Rule::ThoseBehindFallToo,
            Rule::ABatchIsDatedAfterACommit,
            Rule::TheVoteFindsTheLetterWaiting,
        ] {
            assert_breaks(Lines { without: Some(rule), ..THREE }, IN_ORDER);
        }
    }
}
