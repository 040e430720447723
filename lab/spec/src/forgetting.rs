//! Forgetting the outcomes of several attempts, by marks that list what is still in doubt.
//!
//! Stands for the directory's `settled.rs`, and `Ledger::forget` in the controller. [`commit`]
//! shows that one attempt may be forgotten once every participant has settled it. This shows that
//! a mark says just that, though it is about many, and is read long after it was made.
//!
//! One controller, the *keeper*, has voted Yes on each attempt. The other may vote too, which
//! commits it, and may stay in doubt for ever. To that one, `Forgotten` would mean No.
//!
//! [`commit`]: crate::commit

use stateright::{Model, Property};

pub const ANSWERABLE: &str = "a commit is remembered while a participant is in doubt about it";
pub const UNHINDERED: &str = "one doubt does not keep a commit that all have settled";

/// An attempt is named by its time.
const ATTEMPTS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    AMarkListsItsDoubts,
    AMarkGoesPastItsDoubts,
    AMarkEndsAtWhatIsClosed,
    AShortListSpansEveryDoubt,
    AMarkIsReplacedWhole,
}

#[derive(Clone, Copy, Debug)]
pub struct Forgetting {
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Vote {
    #[default]
    None,
    InDoubt,
    Committed,
}

/// With room for one span, where the code has several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Mark {
    closed: usize,
    span: Option<(usize, usize)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    votes: [Vote; ATTEMPTS],
    closed: usize,
    /// The latest that has left, which may arrive at any time, and again.
    sent: Mark,
    /// By the keeper.
    heard: Mark,
    is_forgotten: [bool; ATTEMPTS],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    VoteYes(usize),
    HearCommit(usize),
    Close,
    SendMark,
    HearMark,
    Forget(usize),
}

impl Mark {
    fn covers(self, attempt: usize) -> bool {
        attempt < self.closed && self.span.is_none_or(|(from, to)| attempt < from || to < attempt)
    }
}

impl State {
    fn doubts(&self) -> Vec<usize> {
        (0..ATTEMPTS).filter(|&attempt| self.votes[attempt] == Vote::InDoubt).collect()
    }
}

impl Forgetting {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn mark(&self, state: &State) -> Mark {
        let closed =
            if self.keeps(Rule::AMarkEndsAtWhatIsClosed) { state.closed } else { ATTEMPTS };
        let doubts: Vec<_> = state.doubts().into_iter().filter(|&doubt| doubt < closed).collect();
        let span =
            doubts.first().zip(doubts.last()).and_then(|(&first, &last)| match self.without {
                Some(Rule::AMarkListsItsDoubts) => None,
                Some(Rule::AMarkGoesPastItsDoubts) => Some((first, ATTEMPTS)),
                Some(Rule::AShortListSpansEveryDoubt) => Some((first, first)),
                _ => Some((first, last)),
            });
        Mark { closed, span }
    }
}

impl Model for Forgetting {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::SendMark, Step::HearMark]);
        steps.extend((state.closed < ATTEMPTS).then_some(Step::Close));
        for (attempt, vote) in state.votes.iter().enumerate() {
            let may_vote = *vote == Vote::None && attempt >= state.closed;
            steps.extend(may_vote.then_some(Step::VoteYes(attempt)));
            steps.extend((*vote == Vote::InDoubt).then_some(Step::HearCommit(attempt)));
            steps.extend(state.heard.covers(attempt).then_some(Step::Forget(attempt)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::VoteYes(attempt) => next.votes[attempt] = Vote::InDoubt,
            Step::HearCommit(attempt) => next.votes[attempt] = Vote::Committed,
            Step::Close => next.closed += 1,
            Step::SendMark => next.sent = self.mark(state),
            Step::HearMark if self.keeps(Rule::AMarkIsReplacedWhole) => next.heard = state.sent,
            Step::HearMark => next.heard.closed = state.sent.closed,
            Step::Forget(attempt) => next.is_forgotten[attempt] = true,
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ANSWERABLE, |_, state: &State| {
                state.doubts().into_iter().all(|doubt| !state.is_forgotten[doubt])
            }),
            Property::always(UNHINDERED, |model: &Self, state: &State| {
                let mut settled = (0..state.closed).filter(|&a| state.votes[a] == Vote::Committed);
                state.doubts().len() > 1 || settled.all(|a| model.mark(state).covers(a))
            }),
            Property::sometimes("a commit is forgotten behind a doubt", |_, state: &State| {
                let later = (state.votes[1], state.is_forgotten[1]);
                state.votes[0] == Vote::InDoubt && later == (Vote::Committed, true)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    #[test]
    fn what_is_in_doubt_is_remembered_and_the_rest_is_not() {
        assert_sound(Forgetting { without: None });
    }

    #[test]
    fn every_rule_is_needed() {
        for (rule, promise) in [
            (Rule::AMarkListsItsDoubts, ANSWERABLE),
            (Rule::AMarkGoesPastItsDoubts, UNHINDERED),
            (Rule::AMarkEndsAtWhatIsClosed, ANSWERABLE),
            (Rule::AShortListSpansEveryDoubt, ANSWERABLE),
            (Rule::AMarkIsReplacedWhole, ANSWERABLE),
        ] {
            assert_breaks(Forgetting { without: Some(rule) }, promise);
        }
    }
}
