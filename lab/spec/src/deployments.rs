//! A try of a replaced version and one of its successor meet on one object, which both may share.
//!
//! Stands for the controller's `locks/deployments.rs`.
//!
//! Only the object's leader is modelled. Each try has other participants, which may have missed the
//! deployment and may propose any time. So an identifier is any time from this leader's proposal on.

use stateright::{Model, Property};

use crate::logs::need;

pub const IN_ORDER: &str = "no older version commits after a newer one's change";

type Time = u8;

/// Later than any try's own time, and than any other participant's proposal.
const END: Time = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    NoYesForAnOlderDeployment,
    AnOpenVoteBarsChanges,
    SoDoesADoubt,
    AChangeComesAfterASeal,
    ACommitClosesItsTime,
}

#[derive(Clone, Copy, Debug)]
pub struct Deployments {
    pub without: Option<Rule>,
}

/// Each pending vote has its identifier's time, which the leader knows only from a seal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Old {
    #[default]
    Running,
    Open(Time),
    Doubting(Time),
    Sealed(Time),
    Committed(Time),
    Aborted,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    has_heard: bool,
    closed: Time,
    old: Old,
    /// The identifier's time of the new version's change, once that has its Yes.
    change: Option<Time>,
    /// The change had its Yes while the old try still held the object.
    has_shared: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    VoteOnOld {
        own: Time,
        elsewhere: Time,
    },
    VoteOnChange {
        own: Time,
        elsewhere: Time,
    },
    Seal,
    Doubt,
    /// The directory may uphold another participant's seal against a doubt.
    Commit,
    Abort,
    CloseForAReader(Time),
}

impl Deployments {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn bars(&self, old: Old, proposal: Time) -> bool {
        match old {
            Old::Open(_) => self.keeps(Rule::AnOpenVoteBarsChanges),
            Old::Doubting(_) => self.keeps(Rule::SoDoesADoubt),
            Old::Sealed(time) => proposal <= time && self.keeps(Rule::AChangeComesAfterASeal),
            Old::Running | Old::Committed(_) | Old::Aborted => false,
        }
    }
}

impl Model for Deployments {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Seal, Step::Doubt, Step::Commit, Step::Abort]);
        steps.extend((0..END).map(Step::CloseForAReader));
        for (own, elsewhere) in (0..END).flat_map(|own| (0..END).map(move |it| (own, it))) {
            steps.push(Step::VoteOnOld { own, elsewhere });
            steps.push(Step::VoteOnChange { own, elsewhere });
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut next, proposal) = (state.clone(), |own: Time| own.max(state.closed + 1));
        match (step, state.old) {
            (Step::VoteOnOld { own, elsewhere }, Old::Running) => {
                need(!(state.has_heard && self.keeps(Rule::NoYesForAnOlderDeployment)))?;
                next.old = Old::Open(proposal(own).max(elsewhere));
            }
            (Step::VoteOnChange { own, elsewhere }, old) if state.change.is_none() => {
                next.has_heard = true;
                if !self.bars(old, proposal(own)) {
                    next.change = Some(proposal(own).max(elsewhere));
                    next.has_shared = matches!(old, Old::Sealed(_));
                }
            }
            (Step::Seal, Old::Open(time)) => next.old = Old::Sealed(time),
            (Step::Doubt, Old::Open(time)) => next.old = Old::Doubting(time),
            (Step::Commit, Old::Open(time) | Old::Doubting(time) | Old::Sealed(time)) => {
                next.old = Old::Committed(time);
                if self.keeps(Rule::ACommitClosesItsTime) {
                    next.closed = state.closed.max(time);
                }
            }
            (Step::Abort, Old::Open(_) | Old::Doubting(_) | Old::Sealed(_)) => {
                next.old = Old::Aborted
            }
            (Step::CloseForAReader(time), _) => next.closed = state.closed.max(time),
            _ => return None,
        }
        need(next != *state).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // Two identifiers with one time may be in either order.
            Property::always(IN_ORDER, |_, it: &State| match (it.old, it.change) {
                (Old::Committed(old), Some(change)) => old < change,
                _ => true,
            }),
            Property::sometimes("a change shares with a try that then commits", |_, it: &State| {
                it.has_shared && matches!(it.old, Old::Committed(_))
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    #[test]
    fn a_change_may_share_an_object_with_a_sealed_vote_of_an_older_version() {
        assert_sound(Deployments { without: None });
    }

    #[test]
    fn every_rule_is_needed() {
        for rule in [
            Rule::NoYesForAnOlderDeployment,
            Rule::AnOpenVoteBarsChanges,
            Rule::SoDoesADoubt,
            Rule::AChangeComesAfterASeal,
            Rule::ACommitClosesItsTime,
        ] {
            assert_breaks(Deployments { without: Some(rule) }, IN_ORDER);
        }
    }
}
