//! A lane's batches are in the vote together, and none commits unless those ahead of it do.
//!
//! Stands for the gateway's `lanes/vote.rs`, the controller's `locks/chains.rs` and `recovery.rs`,
//! and the restore's `disks/current/votes.rs`. [`crate::batches`] checks what the batches read.
//!
//! A step is a ruling in a committed log. That such a ruling outlives forgetful disks, or else stops
//! its controller, is taken from [`crate::commit`]. A restore may still be given an old copy of one
//! controller. Any vote may be No, which covers splits and deployments. Messages are never lost for
//! good, and never have to arrive.

mod restore;
#[cfg(test)]
mod tests;

use stateright::{Model, Property};

pub const ONE_OUTCOME: &str = "a batch has one outcome, which is what its clients are told";
pub const IN_ORDER: &str = "a batch commits only after those ahead of it";
pub const RESTORED: &str = "a restore keeps what was told, and no batch without those ahead";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    AYesNeedsTheYesAhead,
    AnAbortTakesThoseBehind,
    OutsidersAreSealedLate,
    TheLaneEndsThemInOrder,
    TheArbitersCommitWaitsItsTurn,
    AgreedSealsWaitTheirTurn,
    ARestoreGoesInOrder,
}

#[derive(Clone, Copy, Debug)]
pub struct Chains {
    /// Of each batch, in the lane's order.
    pub participants: &'static [&'static [usize]],
    pub has_old_copy: bool,
    pub without: Option<Rule>,
}

const CONTROLLERS: usize = 3;
const BATCHES: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Standing {
    #[default]
    Unvoted,
    Open,
    Sealed,
    Doubting,
    Ended(bool),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Voting,
    Sealing,
    Told(bool),
}

type Log = [Standing; BATCHES];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    lane: [Stage; BATCHES],
    logs: [Log; CONTROLLERS],
    arbiter: [Option<bool>; BATCHES],
    /// Of the first controller.
    old_copy: Option<Log>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Copy,
    AskForSeals(usize),
    TellCommit(usize),
    /// After a No, or a withdrawal.
    TellAbort(usize),
    // These name a batch, and then a controller.
    VoteYes(usize, usize),
    VoteNo(usize, usize),
    Seal(usize, usize),
    Doubt(usize, usize),
    Refer(usize, usize),
    /// From the lane, or another participant.
    Learn(usize, usize),
    /// From the arbiter, which knows nothing of the order.
    Heed(usize, usize),
    /// All report the same stance.
    Agree(usize, usize),
}

impl Standing {
    fn referral(self) -> Option<bool> {
        [Self::Sealed, Self::Doubting].contains(&self).then_some(self == Self::Sealed)
    }

    fn is_pending(self) -> bool {
        matches!(self, Self::Open | Self::Sealed | Self::Doubting)
    }
}

impl Chains {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn batches(&self) -> std::ops::Range<usize> {
        0..self.participants.len()
    }

    /// The batch that its prepare names to this controller.
    fn ahead(&self, batch: usize, me: usize) -> Option<usize> {
        (0..batch).rfind(|&earlier| self.participants[earlier].contains(&me))
    }

    fn standings<'a>(&self, logs: &'a [Log], batch: usize) -> impl Iterator<Item = Standing> + 'a {
        self.participants[batch].iter().map(move |&it| logs[it][batch])
    }

    /// Every outcome that anybody has.
    fn outcomes(&self, state: &State, batch: usize) -> Vec<bool> {
        let logged = self.standings(&state.logs, batch).filter_map(|standing| match standing {
            Standing::Ended(commits) => Some(commits),
            _ => None,
        });
        let told = [true, false].into_iter().filter(|&it| state.lane[batch] == Stage::Told(it));
        logged.chain(told).collect()
    }

    fn is_first(&self, state: &State, batch: usize, me: usize) -> bool {
        self.ahead(batch, me).is_none_or(|ahead| !state.logs[me][ahead].is_pending())
    }

    fn end(&self, state: &mut State, (batch, me): (usize, usize), commits: bool) {
        state.logs[me][batch] = Standing::Ended(commits);
        if !commits && self.keeps(Rule::AnAbortTakesThoseBehind) {
            let behind = state.logs[me][batch..].iter_mut().filter(|it| it.is_pending());
            behind.for_each(|it| *it = Standing::Ended(false));
        }
    }

    fn take_in_lane(&self, state: &mut State, step: Step) -> Option<()> {
        let has_committed = |batch: usize| state.lane[batch] == Stage::Told(true);
        match step {
            Step::AskForSeals(batch) => {
                let is_covered = |earlier: usize| {
                    let has = |it| self.participants[earlier].contains(it);
                    state.lane[earlier] == Stage::Sealing
                        && (self.participants[batch].iter().all(has)
                            || !self.keeps(Rule::OutsidersAreSealedLate))
                };
                let is_agreed =
                    self.standings(&state.logs, batch).all(|it| it != Standing::Unvoted)
                        && !self.outcomes(state, batch).contains(&false);
                let may = (0..batch).all(|it| has_committed(it) || is_covered(it));
                (state.lane[batch] == Stage::Voting && is_agreed && may).then_some(())?;
                state.lane[batch] = Stage::Sealing;
            }
            Step::TellCommit(batch) => {
                let is_known = self.standings(&state.logs, batch).all(|it| it == Standing::Sealed)
                    || self.outcomes(state, batch).contains(&true);
                let is_next =
                    (0..batch).all(has_committed) || !self.keeps(Rule::TheLaneEndsThemInOrder);
                (state.lane[batch] == Stage::Sealing && is_known && is_next).then_some(())?;
                state.lane[batch] = Stage::Told(true);
            }
            Step::TellAbort(batch) => {
                let may = state.lane[batch] == Stage::Voting
                    || self.outcomes(state, batch).contains(&false);
                may.then(|| state.lane[batch..].fill(Stage::Told(false)))?;
            }
            _ => unreachable!("it is a controller's step"),
        }
        Some(())
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        use Standing::*;
        match step {
            Step::Copy => _ = state.old_copy.get_or_insert(state.logs[0]),
            Step::AskForSeals(_) | Step::TellCommit(_) | Step::TellAbort(_) => {
                self.take_in_lane(state, step)?
            }
            Step::VoteYes(batch, me) => {
                let ahead = self.ahead(batch, me).map(|it| state.logs[me][it]);
                let may = !matches!(ahead, Some(Unvoted | Ended(false)))
                    || !self.keeps(Rule::AYesNeedsTheYesAhead);
                (state.logs[me][batch] == Unvoted && may).then(|| state.logs[me][batch] = Open)?
            }
            Step::VoteNo(batch, me) => {
                (state.logs[me][batch] == Unvoted).then(|| state.logs[me][batch] = Ended(false))?
            }
            Step::Seal(batch, me) => {
                let is_asked = state.lane[batch] == Stage::Sealing;
                (state.logs[me][batch] == Open && is_asked)
                    .then(|| state.logs[me][batch] = Sealed)?
            }
            Step::Doubt(batch, me) => {
                (state.logs[me][batch] == Open).then(|| state.logs[me][batch] = Doubting)?
            }
            Step::Refer(batch, me) => {
                _ = state.arbiter[batch].get_or_insert(state.logs[me][batch].referral()?)
            }
            Step::Learn(batch, me) => {
                let commits = self.outcomes(state, batch).pop()?;
                let may = !commits || self.is_first(state, batch, me);
                (state.logs[me][batch].is_pending() && may)
                    .then(|| self.end(state, (batch, me), commits))?
            }
            Step::Heed(batch, me) => {
                let commits = state.arbiter[batch]?;
                let is_next = self.is_first(state, batch, me)
                    || !self.keeps(Rule::TheArbitersCommitWaitsItsTurn);
                (state.logs[me][batch].is_pending() && (!commits || is_next))
                    .then(|| self.end(state, (batch, me), commits))?
            }
            Step::Agree(batch, me) => {
                let own = state.logs[me][batch];
                let is_next =
                    self.is_first(state, batch, me) || !self.keeps(Rule::AgreedSealsWaitTheirTurn);
                let may = own == Doubting || own == Sealed && is_next;
                (may && self.standings(&state.logs, batch).all(|it| it == own))
                    .then(|| self.end(state, (batch, me), own == Sealed))?
            }
        }
        Some(())
    }
}

impl Model for Chains {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend(self.has_old_copy.then_some(Copy));
        for batch in self.batches() {
            steps.extend([AskForSeals, TellCommit, TellAbort].map(|step| step(batch)));
            for &me in self.participants[batch] {
                steps.extend(
                    [VoteYes, VoteNo, Seal, Doubt, Refer, Learn, Heed, Agree]
                        .map(|step| step(batch, me)),
                );
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_OUTCOME, |model: &Self, state: &State| {
                model
                    .batches()
                    .all(|it| model.outcomes(state, it).windows(2).all(|it| it[0] == it[1]))
            }),
            Property::always(IN_ORDER, |model: &Self, state: &State| {
                let last = model.batches().rfind(|&it| model.outcomes(state, it).contains(&true));
                (0..last.unwrap_or(0)).all(|ahead| model.outcomes(state, ahead).contains(&true))
            }),
            Property::always(RESTORED, Self::is_restored_truly),
            Property::sometimes(
                "a batch that all have sealed is aborted",
                |model: &Self, state: &State| {
                    let is_sealed =
                        |it| model.standings(&state.logs, it).all(|it| it == Standing::Sealed);
                    model
                        .batches()
                        .skip(1)
                        .any(|it| is_sealed(it) && state.arbiter[it - 1] == Some(false))
                },
            ),
            Property::sometimes("all commit", |model: &Self, state: &State| {
                model.batches().all(|it| state.lane[it] == Stage::Told(true))
            }),
        ]
    }
}
