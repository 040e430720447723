//! Batches of adds that share one tally near its bounds, their places in its history, and a read
//! pinned to a cut, which may fall inside a batch. An ordinary transaction is a batch of one.
//!
//! Stands for the controller's `owner/{escrow,holds,uses,appends,pin}.rs`, and `commit` in
//! `owner/ledger.rs`.
//!
//! A step is a ruling in the log. A lagging replica, or a log cut short by an election, is then
//! just an earlier state. The other participants appear only in that they may abort an attempt or
//! raise its identifier. A No is left out, since it leaves no trace.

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
    ReadWaitsForTheFloor,
    ReadWaitsForPendingAdds,

    EveryClaimNarrowsTheRange,
    ARangeMovesByTheAddsBeforeIt,
    SerialsAreConsecutive,
    ABatchHasOneTime,
    AddsThatCancelStillAppend,
    SequenceAfterTheWholeBatch,
}

#[derive(Clone, Copy, Debug)]
pub struct Adds {
    /// How many of the attempts may have two transactions.
    pub batches: usize,
    pub without: Option<Rule>,
}

type Time = u8;
/// A time and a serial.
type Id = (Time, usize);

const ATTEMPTS: usize = 3;
const OPENING_VALUE: i8 = 1;
/// Just after the first transaction of the second attempt, should that commit at this time.
const CUT: Id = (2, 2);

/// The program does the same for any starting value in `min..=max`, and adds `delta`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Claim {
    min: i8,
    max: i8,
    delta: i8,
}

/// One transaction's claim, and perhaps the next one's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Batch(Claim, Option<Claim>);

impl Batch {
    fn claims(self) -> impl Iterator<Item = Claim> {
        [self.0].into_iter().chain(self.1)
    }
}

/// Against the bounds 0 and 2: a debit and a credit that fit, one of each that does not, a debit
/// that ignores them, and a read of the exact value.
const CLAIMS: [Claim; 6] = [
    Claim { min: 1, max: 9, delta: -1 },
    Claim { min: -9, max: 1, delta: 1 },
    Claim { min: -9, max: 0, delta: 0 },
    Claim { min: 2, max: 9, delta: 0 },
    Claim { min: -9, max: 9, delta: -1 },
    Claim { min: 1, max: 1, delta: 0 },
];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Attempt {
    /// Also after an abort, so that it may try again.
    #[default]
    Unvoted,
    Pending(Batch, Time),
    Committed(Batch, Time),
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
    Vote(usize, Batch, Time),
    Commit(usize, Time),
    Abort(usize),
    RaiseFloor,
    Read,
}

impl State {
    fn pending(&self) -> impl Iterator<Item = (Batch, Time)> {
        self.attempts.iter().filter_map(|attempt| match *attempt {
            Attempt::Pending(batch, proposal) => Some((batch, proposal)),
            _ => None,
        })
    }
}

impl Adds {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn id(&self, attempt: usize, time: Time, place: usize) -> Id {
        let later = if self.keeps(Rule::ABatchHasOneTime) { 0 } else { place as Time };
        match self.keeps(Rule::SerialsAreConsecutive) {
            true => (time + later, 2 * attempt + place),
            false => (time + later, attempt + ATTEMPTS * place),
        }
    }

    /// In identifier order.
    fn committed(&self, state: &State) -> Vec<(Id, Claim)> {
        let mut committed = Vec::new();
        for (me, attempt) in state.attempts.into_iter().enumerate() {
            if let Attempt::Committed(batch, time) = attempt {
                committed.extend((0..).map(|place| self.id(me, time, place)).zip(batch.claims()));
            }
        }
        committed.sort_by_key(|(id, _)| *id);
        committed
    }

    fn committed_adds(&self, state: &State) -> impl Iterator<Item = Id> + use<> {
        self.committed(state).into_iter().filter(|(_, claim)| claim.delta != 0).map(|(id, _)| id)
    }

    fn backlog(&self, state: &State) -> Vec<Id> {
        self.committed_adds(state).filter(|id| !state.history.contains(id)).collect()
    }

    /// All that others know of a batch: one range, and its net add.
    fn escrow(&self, Batch(first, next): Batch) -> Claim {
        let Some(next) = next else { return first };
        let delta = first.delta + next.delta;
        if !self.keeps(Rule::EveryClaimNarrowsTheRange) {
            return Claim { delta, ..first };
        }
        let moved = if self.keeps(Rule::ARangeMovesByTheAddsBeforeIt) { first.delta } else { 0 };
        Claim { min: first.min.max(next.min - moved), max: first.max.min(next.max - moved), delta }
    }

    fn appends(&self, batch: Batch) -> bool {
        match self.keeps(Rule::AddsThatCancelStillAppend) {
            true => batch.claims().any(|claim| claim.delta != 0),
            false => self.escrow(batch).delta != 0,
        }
    }

    fn lowest_pending_add(&self, state: &State) -> Time {
        let adds = state.pending().filter(|&(batch, _)| self.appends(batch));
        adds.map(|(_, proposal)| proposal).min().unwrap_or(Time::MAX)
    }

    /// The batches that would get a Yes.
    fn acceptable(&self, state: &State) -> Vec<Batch> {
        let counts = |id| self.keeps(Rule::BacklogCountsAtOnce) || state.history.contains(id);
        let committed = self.committed(state);
        let deltas = committed.iter().filter(|(id, _)| counts(id)).map(|(_, claim)| claim.delta);
        let value = OPENING_VALUE + deltas.sum::<i8>();
        let pending = Vec::from_iter(state.pending().map(|(batch, _)| self.escrow(batch)));
        let is_long = |attempt: &&Attempt| match attempt {
            Attempt::Pending(batch, _) | Attempt::Committed(batch, _) => batch.1.is_some(),
            Attempt::Unvoted => false,
        };
        let may_be_long = state.attempts.iter().filter(is_long).count() < self.batches;
        let seconds = CLAIMS.into_iter().filter(|_| may_be_long).map(Some).chain([None]);
        seconds
            .flat_map(|second| CLAIMS.map(|first| Batch(first, second)))
            .filter(|&batch| hold_in_turn(value, batch.claims()))
            .filter(|&batch| self.fits(self.escrow(batch), value, &pending))
            .collect()
    }

    fn fits(&self, new: Claim, value: i8, pending: &[Claim]) -> bool {
        let lowest = value + pending.iter().map(|other| other.delta.min(0)).sum::<i8>();
        let highest = value + pending.iter().map(|other| other.delta.max(0)).sum::<i8>();
        let endangers = |other: &Claim| {
            (new.delta < 0 && lowest - other.delta.min(0) + new.delta < other.min)
                || (new.delta > 0 && highest - other.delta.max(0) + new.delta > other.max)
        };
        new.min <= if self.keeps(Rule::PendingDebitsCount) { lowest } else { value }
            && new.max >= if self.keeps(Rule::PendingCreditsCount) { highest } else { value }
            && !(self.keeps(Rule::ProtectPendingClaims) && pending.iter().any(endangers))
    }

    fn commit(&self, state: &mut State, me: usize, time: Time) {
        let Attempt::Pending(batch, _) = state.attempts[me] else { return };
        if self.keeps(Rule::CommitRaisesTheFloor) {
            state.floor = state.floor.max(time);
        }
        if !self.keeps(Rule::SequenceAfterTheWholeBatch) && batch.0.delta != 0 {
            state.attempts[me] = Attempt::Committed(Batch(batch.0, None), time);
            self.sequence(state);
        }
        state.attempts[me] = Attempt::Committed(batch, time);
        if batch.claims().any(|claim| claim.delta != 0) {
            self.sequence(state);
        }
    }

    fn sequence(&self, state: &mut State) {
        let lowest = self.lowest_pending_add(state);
        let is_final = |&(time, _): &Id| {
            time < lowest
                || (time == lowest && !self.keeps(Rule::AnEqualProposalMayGoFirst))
                || !self.keeps(Rule::SequenceBelowEveryProposal)
        };
        let backlog = self.backlog(state);
        state.history.extend(backlog.into_iter().take_while(is_final));
    }

    fn may_read(&self, state: &State) -> bool {
        (state.floor >= CUT.0 || !self.keeps(Rule::ReadWaitsForTheFloor))
            && (self.lowest_pending_add(state) > CUT.0
                || !self.keeps(Rule::ReadWaitsForPendingAdds))
    }
}

/// Whether each claim is true of what those before it make of `value`.
fn hold_in_turn(value: i8, mut claims: impl Iterator<Item = Claim>) -> bool {
    let add = |value: i8, claim: Claim| {
        (claim.min..=claim.max).contains(&value).then_some(value + claim.delta)
    };
    claims.try_fold(value, add).is_some()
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
                    for batch in self.acceptable(state) {
                        steps.extend([1, 3].map(|suggested| Step::Vote(me, batch, suggested)));
                    }
                }
                Attempt::Pending(_, proposal) => {
                    steps.extend((proposal..=proposal.max(4)).map(|time| Step::Commit(me, time)));
                    steps.push(Step::Abort(me));
                }
                Attempt::Committed(..) => {}
            }
        }
        steps.extend((state.floor < CUT.0).then_some(Step::RaiseFloor));
        steps.extend((state.read.is_none() && self.may_read(state)).then_some(Step::Read));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Vote(me, batch, suggested) => {
                let lowest = state.floor + Time::from(self.keeps(Rule::ProposeAboveTheFloor));
                state.attempts[me] = Attempt::Pending(batch, suggested.max(lowest));
            }
            Step::Commit(me, time) => self.commit(&mut state, me, time),
            Step::Abort(me) => {
                state.attempts[me] = Attempt::Unvoted;
                if self.keeps(Rule::SequenceAfterAnAbort) {
                    self.sequence(&mut state);
                }
            }
            Step::RaiseFloor => state.floor = CUT.0,
            Step::Read => state.read = Some(state.history.iter().filter(|&&id| id <= CUT).count()),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TRUE_CLAIMS, |model: &Self, state: &State| {
                hold_in_turn(
                    OPENING_VALUE,
                    model.committed(state).into_iter().map(|(_, claim)| claim),
                )
            }),
            Property::always(ORDERED, |_, state: &State| state.history.is_sorted()),
            Property::always(DRAINS, |model: &Self, state: &State| {
                state.pending().next().is_some() || model.backlog(state).is_empty()
            }),
            Property::always(REPEATABLE, |model: &Self, state: &State| {
                let in_cut = model.committed_adds(state).filter(|&id| id <= CUT).count();
                state.read.is_none_or(|found| found == in_cut)
            }),
            Property::sometimes("three adds wait behind another", |model: &Self, state: &State| {
                model.backlog(state).len() == 3
            }),
            Property::sometimes("a read passes a backlog", |model: &Self, state: &State| {
                model.may_read(state) && !model.backlog(state).is_empty()
            }),
            Property::sometimes("a read sees half a batch", |_, state: &State| {
                state.read == Some(1) && state.history == [CUT, (CUT.0, CUT.1 + 1)]
            }),
            Property::sometimes("adds that cancel pass an exact read", |_, state: &State| {
                let [debit, credit, .., exact] = CLAIMS;
                let is_pending = |batch| state.pending().any(|(other, _)| other == batch);
                is_pending(Batch(debit, Some(credit))) && is_pending(Batch(exact, None))
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    const ONE_BATCH: Adds = Adds { batches: 1, without: None };

    #[test]
    fn shared_adds_keep_their_answers_their_order_and_their_cuts() {
        assert_sound(ONE_BATCH);
    }

    #[test]
    #[ignore = "larger bounds"]
    fn so_do_three_batches() {
        assert_sound(Adds { batches: 3, ..ONE_BATCH });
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
            (Rule::ReadWaitsForTheFloor, REPEATABLE),
            (Rule::ReadWaitsForPendingAdds, REPEATABLE),
        ] {
            assert_breaks(Adds { batches: 0, without: Some(rule) }, promise);
        }
    }

    #[test]
    fn every_rule_of_batches_is_needed() {
        for (rule, promise) in [
            (Rule::EveryClaimNarrowsTheRange, TRUE_CLAIMS),
            (Rule::ARangeMovesByTheAddsBeforeIt, TRUE_CLAIMS),
            (Rule::SerialsAreConsecutive, TRUE_CLAIMS),
            (Rule::ABatchHasOneTime, TRUE_CLAIMS),
            (Rule::AddsThatCancelStillAppend, REPEATABLE),
            (Rule::SequenceAfterTheWholeBatch, ORDERED),
        ] {
            assert_breaks(Adds { without: Some(rule), ..ONE_BATCH }, promise);
        }
    }
}
