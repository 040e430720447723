//! Two calls with one key, the second perhaps long after the first one's receipt has expired.
//!
//! Stands for `look_up_key` in the executor's `hop.rs`, and the controller's `state/retention.rs`.
//! A send looks for its key at any replica, which may be far behind. The vote knows only of receipts.
//! It assumes that the replica has room for the filters of all its used keys.

use stateright::{Model, Property};

pub const AT_MOST_ONCE: &str = "at most one of the calls commits";

/// In entries of the log, each of which takes one unit of time.
const RETENTION: u8 = 2;
const GRACE: u8 = 1;
const LAG_ALLOWED: u8 = 1;
const LOG_MAX: u8 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    AnExpiredKeyBarsARun,
    ALaggardLeavesADoubt,
    AnOldSendGetsNoVote,
}

#[derive(Clone, Copy, Debug)]
pub struct Expiry {
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Call {
    #[default]
    Unmade,
    Sent {
        date: u8,
    },
    Ran {
        date: u8,
        doubt_after: Option<u8>,
    },
    Committed {
        at: u8,
    },
    TurnedAway,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    log: u8,
    calls: [Call; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Log,
    Send(usize),
    /// At a replica that has applied so many entries.
    Run(usize, u8),
    Vote(usize),
}

/// By a replica that has applied so many entries.
fn expired_before(applied: u8) -> u8 {
    applied.saturating_sub(RETENTION + GRACE)
}

impl State {
    /// The entry that used the key, if it is among the first so many.
    fn used_within(&self, applied: u8) -> Option<u8> {
        self.calls.iter().find_map(|call| match *call {
            Call::Committed { at } if at < applied => Some(at),
            _ => None,
        })
    }
}

impl Expiry {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn run(&self, state: &State, date: u8, applied: u8) -> Call {
        let bars = |at| at >= expired_before(applied) || self.keeps(Rule::AnExpiredKeyBarsARun);
        let lags = applied + LAG_ALLOWED < date && self.keeps(Rule::ALaggardLeavesADoubt);
        match state.used_within(applied).is_some_and(bars) {
            true => Call::TurnedAway,
            false => Call::Ran { date, doubt_after: lags.then_some(applied) },
        }
    }

    fn vote(&self, state: &State, date: u8, doubt_after: Option<u8>) -> Call {
        let expired_before = expired_before(state.log);
        let has_receipt = state.used_within(state.log).is_some_and(|at| at >= expired_before);
        let is_old = state.log - date > GRACE && self.keeps(Rule::AnOldSendGetsNoVote);
        let may_have_forgotten =
            expired_before > 0 && (is_old || doubt_after.is_some_and(|it| it < expired_before));
        match has_receipt || may_have_forgotten {
            true => Call::TurnedAway,
            false => Call::Committed { at: state.log },
        }
    }
}

impl Model for Expiry {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.log == LOG_MAX {
            return;
        }
        steps.push(Step::Log);
        for (number, call) in state.calls.iter().enumerate() {
            match call {
                Call::Unmade => steps.push(Step::Send(number)),
                Call::Sent { .. } => steps.extend((0..=state.log).map(|it| Step::Run(number, it))),
                Call::Ran { .. } => steps.push(Step::Vote(number)),
                Call::Committed { .. } | Call::TurnedAway => {}
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Log => next.log += 1,
            Step::Send(number) => next.calls[number] = Call::Sent { date: state.log },
            Step::Run(number, applied) => {
                let Call::Sent { date } = state.calls[number] else { return None };
                next.calls[number] = self.run(state, date, applied);
            }
            Step::Vote(number) => {
                let Call::Ran { date, doubt_after } = state.calls[number] else { return None };
                next.calls[number] = self.vote(state, date, doubt_after);
                next.log += 1;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AT_MOST_ONCE, |_, state: &State| {
                !state.calls.iter().all(|call| matches!(call, Call::Committed { .. }))
            }),
            Property::sometimes("a new key commits after an expiry", |_, state: &State| {
                state.used_within(LOG_MAX).is_some_and(|at| expired_before(at) > 0)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    #[test]
    fn a_key_commits_once_however_late_it_comes_again() {
        assert_sound(Expiry { without: None });
    }

    #[test]
    fn every_rule_is_needed() {
        use Rule::*;
        for rule in [AnExpiredKeyBarsARun, ALaggardLeavesADoubt, AnOldSendGetsNoVote] {
            assert_breaks(Expiry { without: Some(rule) }, AT_MOST_ONCE);
        }
    }
}
