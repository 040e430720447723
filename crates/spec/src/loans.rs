//! One rewritten object, lent by its owner to deciders on other controllers.
//!
//! Stands for the controller's `owner/loans.rs`, and `after` in `appends.rs`.
//!
//! A step is a ruling in the owner's log or a decider's. A version of the object is named by the
//! identifier of the attempt that wrote it. That an attempt has one outcome, which its owner hears
//! in the end, is taken from [`crate::commit`].

use stateright::{Model, Property};

pub const CHAINED: &str = "in identifier order, each rewrite read the one before";
pub const LATEST: &str = "with nothing pending, the owner has the last rewrite";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    SameBorrower,
    SameBase,
    CloseInTime,
    BuildOnTheChain,
    ChainIsOfOneBase,
    NewLeaderWaitsOutTheSpan,
    ForgetOnlyAfterTheSpan,
    OnlyTheLastRewriteShows,
}

#[derive(Debug)]
pub struct Loans {
    pub without: Option<Rule>,
}

type Time = u8;
/// A time, made unique by the attempt's number. The default is the opening version.
type Id = (Time, usize);

const ATTEMPTS: usize = 3;
const DECIDERS: usize = 2;
const SPAN: Time = 1;
const TIMES: [Time; 3] = [1, 2, 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Hold {
    borrower: usize,
    base: Id,
    time: Time,
    proposal: Time,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Attempt {
    hold: Option<Hold>,
    /// Its identifier, and the version that its second run read.
    decision: Option<(Id, Id)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Decider {
    floor: Time,
    closed: Time,
    inherited: Option<Time>,
    /// The base, the latest version, and the time of the attempt that wrote it.
    chain: Option<(Id, Id, Time)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    attempts: [Attempt; ATTEMPTS],
    deciders: [Decider; DECIDERS],
    latest: Id,
    floor: Time,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// With the borrower, and the attempt's time.
    Vote(usize, usize, Time),
    Decide(usize),
    HearOutcome(usize),
    Close(usize, Time),
    LoseLeader(usize),
}

impl State {
    fn holds(&self) -> impl Iterator<Item = Hold> {
        self.attempts.iter().filter_map(|attempt| attempt.hold)
    }

    /// In identifier order.
    fn decisions(&self) -> Vec<(Id, Id)> {
        let mut decisions: Vec<_> = self.attempts.iter().filter_map(|a| a.decision).collect();
        decisions.sort_unstable();
        decisions
    }

    /// The last version, if each was made from the one before.
    fn replay(&self) -> Option<Id> {
        let mut decisions = self.decisions().into_iter();
        decisions.try_fold(Id::default(), |before, (id, read)| (read == before).then_some(id))
    }
}

impl Loans {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn vote(&self, state: &mut State, me: usize, borrower: usize, time: Time) -> Option<()> {
        let hold = Hold { borrower, base: state.latest, time, proposal: time.max(state.floor + 1) };
        let agrees = |other: Hold| {
            (other.borrower == borrower || !self.keeps(Rule::SameBorrower))
                && (other.base == hold.base || !self.keeps(Rule::SameBase))
                && (other.time.abs_diff(time) <= SPAN || !self.keeps(Rule::CloseInTime))
        };
        let is_granted = state.attempts[me] == Attempt::default() && state.holds().all(agrees);
        is_granted.then(|| state.attempts[me].hold = Some(hold))
    }

    fn decide(&self, state: &mut State, me: usize) -> Option<()> {
        let attempt = &mut state.attempts[me];
        let hold = attempt.hold.filter(|_| attempt.decision.is_none())?;
        let decider = &mut state.deciders[hold.borrower];
        let may_have_missed = decider.inherited.is_some_and(|floor| hold.time <= floor + SPAN)
            && self.keeps(Rule::NewLeaderWaitsOutTheSpan);
        if may_have_missed || hold.time < decider.closed {
            attempt.hold = None;
            return Some(());
        }
        let chain = decider.chain.filter(|&(base, ..)| {
            self.keeps(Rule::BuildOnTheChain)
                && (base == hold.base || !self.keeps(Rule::ChainIsOfOneBase))
        });
        decider.floor = hold.proposal.max(decider.floor + 1);
        let id = (decider.floor, me);
        attempt.decision = Some((id, chain.map_or(hold.base, |(_, latest, _)| latest)));
        decider.chain = Some((hold.base, id, hold.time));
        Some(())
    }

    fn hear_outcome(&self, state: &mut State, me: usize) -> Option<()> {
        let (id, _) = state.attempts[me].decision?;
        state.attempts[me].hold.take()?;
        state.floor = state.floor.max(id.0);
        if id > state.latest || !self.keeps(Rule::OnlyTheLastRewriteShows) {
            state.latest = id;
        }
        Some(())
    }

    fn close(&self, decider: &mut Decider, closed: Time) {
        decider.closed = decider.closed.max(closed);
        let span = if self.keeps(Rule::ForgetOnlyAfterTheSpan) { SPAN } else { 0 };
        decider.chain = decider.chain.filter(|&(.., time)| time + span >= closed);
    }
}

impl Model for Loans {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        for me in 0..ATTEMPTS {
            steps.extend([Step::Decide(me), Step::HearOutcome(me)]);
            for borrower in 0..DECIDERS {
                steps.extend(TIMES.map(|time| Step::Vote(me, borrower, time)));
            }
        }
        // The deciders are alike, so it is enough that one of them forgets.
        steps.extend(TIMES.map(|time| Step::Close(0, time)));
        steps.push(Step::LoseLeader(0));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Vote(me, borrower, time) => self.vote(&mut state, me, borrower, time)?,
            Step::Decide(me) => self.decide(&mut state, me)?,
            Step::HearOutcome(me) => self.hear_outcome(&mut state, me)?,
            Step::Close(decider, time) => self.close(&mut state.deciders[decider], time),
            Step::LoseLeader(decider) => {
                let decider = &mut state.deciders[decider];
                (decider.chain, decider.inherited) = (None, Some(decider.floor));
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CHAINED, |_, state: &State| state.replay().is_some()),
            Property::always(LATEST, |_, state: &State| {
                let last = state.decisions().last().map_or(Id::default(), |&(id, _)| id);
                state.holds().next().is_some() || state.latest == last
            }),
            Property::sometimes("all share one loan", |_, state: &State| {
                state.holds().count() == ATTEMPTS && state.decisions().len() == ATTEMPTS
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    #[test]
    fn rewrites_under_loans_form_one_chain() {
        assert_sound(Loans { without: None });
    }

    #[test]
    fn every_rule_is_needed() {
        for (rule, promise) in [
            (Rule::SameBorrower, CHAINED),
            (Rule::SameBase, CHAINED),
            (Rule::CloseInTime, CHAINED),
            (Rule::BuildOnTheChain, CHAINED),
            (Rule::ChainIsOfOneBase, CHAINED),
            (Rule::NewLeaderWaitsOutTheSpan, CHAINED),
            (Rule::ForgetOnlyAfterTheSpan, CHAINED),
            (Rule::OnlyTheLastRewriteShows, LATEST),
        ] {
            assert_breaks(Loans { without: Some(rule) }, promise);
        }
    }
}
