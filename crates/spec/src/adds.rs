//! Adds that share one tally near its bounds, their places in its history, and a pinned read.
//!
//! Stands for the controller's `owner/{escrow,holds,appends,pin}.rs`, and `is_covered` in
//! `rerun.rs`.
//!
//! A step is a ruling in the log. A lagging replica, or a log cut short by an election, is then
//! just an earlier state. The other participants appear only in that they may abort an attempt or
//! raise its identifier. Who waits and who gets No is left out: either way there is no vote yet.

use stateright::{Model, Property};

pub const TRUE_CLAIMS: &str = "in identifier order, every claim's range holds";
pub const ORDERED: &str = "identifiers rise in the history";
pub const DRAINS: &str = "with nothing pending, every add is in the history";
pub const REPEATABLE: &str = "a pinned read saw exactly the adds at or below its cut";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    PendingDebitsCount,
    PendingCreditsCount,
    ProtectPendingClaims,
    BacklogCountsAtOnce,
    CommitRaisesTheFloor,
    ProposeAboveTheFloor,
    SequenceBelowEveryProposal,
    AnEqualProposalMayGoFirst,
    SequenceAfterAnAbort,
    SequenceAfterADroppedAdd,
    AmendmentOnlyDropsAnAdd,
    ReadWaitsForTheFloor,
    ReadWaitsForPendingAdds,
}

#[derive(Debug)]
pub struct Adds {
    pub without: Option<Rule>,
}

type Time = u8;
/// A time, made unique by the attempt's number.
type Id = (Time, usize);

const ATTEMPTS: usize = 3;
const OPENING_VALUE: i8 = 1;
const CUT: Time = 2;

/// The program does the same for any starting value in `min..=max`, and adds `delta`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Claim {
    min: i8,
    max: i8,
    delta: i8,
}

/// Against the bounds 0 and 2: a debit and a credit that fit, one of each that does not, and a
/// read of the exact value.
const CLAIMS: [Claim; 5] = [
    Claim { min: 1, max: 9, delta: -1 },
    Claim { min: -9, max: 1, delta: 1 },
    Claim { min: -9, max: 0, delta: 0 },
    Claim { min: 2, max: 9, delta: 0 },
    Claim { min: 1, max: 1, delta: 0 },
];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Attempt {
    /// Also after an abort, so that it may try again.
    #[default]
    Unvoted,
    Pending(Claim, Time),
    Committed(Claim, Time),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    attempts: [Attempt; ATTEMPTS],
    floor: Time,
    history: Vec<Id>,
    /// How many entries the read at `CUT` found.
    read: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// With the coordinator's suggested time.
    Vote(usize, Claim, Time),
    Commit(usize, Time),
    /// A second run at another owner asks for this delta instead.
    CommitAmended(usize, Time, i8),
    Abort(usize),
    RaiseFloor,
    Read,
}

impl State {
    fn pending(&self) -> impl Iterator<Item = (Claim, Time)> {
        self.attempts.iter().filter_map(|attempt| match *attempt {
            Attempt::Pending(claim, proposal) => Some((claim, proposal)),
            _ => None,
        })
    }

    /// In identifier order.
    fn committed(&self) -> Vec<(Id, Claim)> {
        let with_id = |(number, attempt): (usize, &Attempt)| match *attempt {
            Attempt::Committed(claim, time) => Some(((time, number), claim)),
            _ => None,
        };
        let mut committed: Vec<_> = self.attempts.iter().enumerate().filter_map(with_id).collect();
        committed.sort_by_key(|(id, _)| *id);
        committed
    }

    fn committed_adds(&self) -> impl Iterator<Item = Id> + use<> {
        self.committed().into_iter().filter(|(_, claim)| claim.delta != 0).map(|(id, _)| id)
    }

    fn backlog(&self) -> Vec<Id> {
        self.committed_adds().filter(|id| !self.history.contains(id)).collect()
    }

    fn lowest_pending_add(&self) -> Time {
        let adds = self.pending().filter(|(claim, _)| claim.delta != 0);
        adds.map(|(_, proposal)| proposal).min().unwrap_or(Time::MAX)
    }

    fn claims_hold(&self) -> bool {
        let replay = |value: i8, (_, claim): (Id, Claim)| {
            (claim.min..=claim.max).contains(&value).then_some(value + claim.delta)
        };
        self.committed().into_iter().try_fold(OPENING_VALUE, replay).is_some()
    }
}

impl Adds {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn accepts(&self, state: &State, claim: Claim) -> bool {
        let counts = |id| self.keeps(Rule::BacklogCountsAtOnce) || state.history.contains(id);
        let committed = state.committed();
        let deltas = committed.iter().filter(|(id, _)| counts(id)).map(|(_, claim)| claim.delta);
        let value = OPENING_VALUE + deltas.sum::<i8>();
        let lowest = value + state.pending().map(|(other, _)| other.delta.min(0)).sum::<i8>();
        let highest = value + state.pending().map(|(other, _)| other.delta.max(0)).sum::<i8>();
        let endangers = |(other, _): (Claim, Time)| {
            (claim.delta < 0 && lowest - other.delta.min(0) + claim.delta < other.min)
                || (claim.delta > 0 && highest - other.delta.max(0) + claim.delta > other.max)
        };
        claim.min <= if self.keeps(Rule::PendingDebitsCount) { lowest } else { value }
            && claim.max >= if self.keeps(Rule::PendingCreditsCount) { highest } else { value }
            && !(self.keeps(Rule::ProtectPendingClaims) && state.pending().any(endangers))
    }

    fn commit(&self, state: &mut State, me: usize, time: Time, amended: Option<i8>) {
        let Attempt::Pending(voted, _) = state.attempts[me] else { return };
        let claim = Claim { delta: amended.unwrap_or(voted.delta), ..voted };
        state.attempts[me] = Attempt::Committed(claim, time);
        if self.keeps(Rule::CommitRaisesTheFloor) {
            state.floor = state.floor.max(time);
        }
        if claim.delta != 0 || (voted.delta != 0 && self.keeps(Rule::SequenceAfterADroppedAdd)) {
            self.sequence(state);
        }
    }

    fn sequence(&self, state: &mut State) {
        let lowest = state.lowest_pending_add();
        let is_final = |&(time, _): &Id| {
            time < lowest
                || (time == lowest && !self.keeps(Rule::AnEqualProposalMayGoFirst))
                || !self.keeps(Rule::SequenceBelowEveryProposal)
        };
        state.history.extend(state.backlog().into_iter().take_while(is_final));
    }

    fn may_read(&self, state: &State) -> bool {
        (state.floor >= CUT || !self.keeps(Rule::ReadWaitsForTheFloor))
            && (state.lowest_pending_add() > CUT || !self.keeps(Rule::ReadWaitsForPendingAdds))
    }
}

impl Model for Adds {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (me, attempt) in state.attempts.into_iter().enumerate() {
            match attempt {
                Attempt::Unvoted => {
                    for claim in CLAIMS.into_iter().filter(|&claim| self.accepts(state, claim)) {
                        steps.extend([1, 3].map(|suggested| Step::Vote(me, claim, suggested)));
                    }
                }
                Attempt::Pending(claim, proposal) => {
                    let may_flip = !self.keeps(Rule::AmendmentOnlyDropsAnAdd);
                    let amended = if may_flip { -claim.delta } else { 0 };
                    for time in proposal..=proposal.max(4) {
                        steps.extend([
                            Step::Commit(me, time),
                            Step::CommitAmended(me, time, amended),
                        ]);
                    }
                    steps.push(Step::Abort(me));
                }
                Attempt::Committed(..) => {}
            }
        }
        steps.extend((state.floor < CUT).then_some(Step::RaiseFloor));
        steps.extend((state.read.is_none() && self.may_read(state)).then_some(Step::Read));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Vote(me, claim, suggested) => {
                let lowest = state.floor + Time::from(self.keeps(Rule::ProposeAboveTheFloor));
                state.attempts[me] = Attempt::Pending(claim, suggested.max(lowest));
            }
            Step::Commit(me, time) => self.commit(&mut state, me, time, None),
            Step::CommitAmended(me, time, delta) => self.commit(&mut state, me, time, Some(delta)),
            Step::Abort(me) => {
                state.attempts[me] = Attempt::Unvoted;
                if self.keeps(Rule::SequenceAfterAnAbort) {
                    self.sequence(&mut state);
                }
            }
            Step::RaiseFloor => state.floor = CUT,
            Step::Read => {
                state.read = Some(state.history.iter().filter(|(time, _)| *time <= CUT).count());
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TRUE_CLAIMS, |_, state: &State| state.claims_hold()),
            Property::always(ORDERED, |_, state: &State| state.history.is_sorted()),
            Property::always(DRAINS, |_, state: &State| {
                state.pending().next().is_some() || state.backlog().is_empty()
            }),
            Property::always(REPEATABLE, |_, state: &State| {
                let in_cut = state.committed_adds().filter(|(time, _)| *time <= CUT).count();
                state.read.is_none_or(|found| found == in_cut)
            }),
            Property::sometimes("two adds wait behind a third", |_, state: &State| {
                state.backlog().len() == 2
            }),
            Property::sometimes("a read passes a backlog", |model: &Self, state: &State| {
                model.may_read(state) && !state.backlog().is_empty()
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    #[test]
    fn shared_adds_keep_their_answers_their_order_and_their_cuts() {
        assert_sound(Adds { without: None });
    }

    #[test]
    fn every_rule_is_needed() {
        for (rule, promise) in [
            (Rule::PendingDebitsCount, TRUE_CLAIMS),
            (Rule::PendingCreditsCount, TRUE_CLAIMS),
            (Rule::ProtectPendingClaims, TRUE_CLAIMS),
            (Rule::BacklogCountsAtOnce, TRUE_CLAIMS),
            (Rule::CommitRaisesTheFloor, TRUE_CLAIMS),
            (Rule::ProposeAboveTheFloor, ORDERED),
            (Rule::SequenceBelowEveryProposal, ORDERED),
            (Rule::AnEqualProposalMayGoFirst, ORDERED),
            (Rule::SequenceAfterAnAbort, DRAINS),
            (Rule::SequenceAfterADroppedAdd, DRAINS),
            (Rule::AmendmentOnlyDropsAnAdd, TRUE_CLAIMS),
            (Rule::ReadWaitsForTheFloor, REPEATABLE),
            (Rule::ReadWaitsForPendingAdds, REPEATABLE),
        ] {
            assert_breaks(Adds { without: Some(rule) }, promise);
        }
    }
}
