//! What must hold in every state, and the rare states that the search must reach.

use stateright::Property;

use super::participant::{Commitment, Outcome, Participant, Standing, Time};
use super::{Begun, Commit, Rule, State};

pub const AGREEMENT: &str = "all agree on the outcome, the identifier and the amendment";
pub const TRUE_ANSWER: &str = "the coordinator's answer is the outcome";
pub const ONE_VOTE: &str = "a participant never goes back on a vote or an outcome";
pub const ABOVE_PROPOSALS: &str = "a commit had every Yes, and is at or above every proposal";
pub const SAVED: &str = "no answer leaves before each controller has its changes durably";
pub const PINNED: &str = "a bookmark commits only with the record of its pinned run";
pub const RESOLVABLE: &str = "the participants can still resolve by themselves";

pub(super) fn all() -> Vec<Property<Commit>> {
    vec![
        Property::always(AGREEMENT, |_, state: &State| {
            state.applied().all(|outcome| Some(outcome) == state.applied().next())
        }),
        Property::always(TRUE_ANSWER, |_, state: &State| {
            let given_up = state.coordinator.has_given_up.then_some(Outcome::Aborted);
            let answer = state.coordinator.outcome.or(given_up);
            answer.is_none_or(|answer| state.applied().all(|outcome| outcome == answer))
        }),
        Property::always(ONE_VOTE, |_, state: &State| !state.has_gone_back),
        Property::always(ABOVE_PROPOSALS, |model: &Commit, state: &State| {
            let covered = |id| state.proposals().filter(|&proposal| proposal <= id).count();
            state.commitment().is_none_or(|commitment| covered(commitment.id) == model.voters)
        }),
        Property::always(SAVED, |model: &Commit, state: &State| {
            !model.may_answer_amended(state) || state.applied().count() == model.participants()
        }),
        Property::always(PINNED, |model: &Commit, state: &State| {
            model.begun != Begun::AsABookmark || state.commitment().is_none_or(|c| c.is_amended)
        }),
        Property::always(RESOLVABLE, Commit::can_resolve),
        Property::sometimes("recovery commits", |_, state: &State| {
            state.coordinator.outcome.is_none()
                && matches!(state.participants[0].applied, Some(Outcome::Committed(_)))
        }),
        Property::sometimes("the last timeout comes too late", |model: &Commit, state: &State| {
            if model.begun == Begun::AsABookmark {
                let is_aborted = state.coordinator.outcome == Some(Outcome::Aborted);
                return is_aborted && state.coordinator.closing.is_some();
            }
            let is_late = match model.has_decider {
                true => state.participants[0].reports.contains(&Standing::Sealed(1)),
                false => state.coordinator.has_withdrawn,
            };
            is_late && state.commitment().is_some()
        }),
        Property::sometimes("a commit is forgotten", |_, state: &State| {
            let has_forgotten = |me: &Participant| me.reports.contains(&Standing::Forgotten);
            state.commitment().is_some() && state.participants.iter().all(has_forgotten)
        }),
    ]
}

impl Commit {
    /// Whether the coordinator, or a gateway that found the receipt, may answer an amended commit.
    fn may_answer_amended(&self, state: &State) -> bool {
        let confirms = |standing: &Standing| match standing {
            Standing::Committed(_) | Standing::Forgotten => true,
            Standing::Sealed(_) => !self.keeps(Rule::OnlyACommitConfirms),
            Standing::Yes(_) | Standing::Aborted => false,
        };
        let amended = &state.participants[..self.voters];
        let is_confirmed = amended.iter().all(|voter| voter.reports.iter().any(confirms));
        let may_answer = |outcome, rule| {
            matches!(outcome, Some(Outcome::Committed(Commitment { is_amended: true, .. })))
                && (is_confirmed || !self.keeps(rule))
        };
        let mut receipts = state.participants.iter().map(|home| home.applied);
        may_answer(state.coordinator.outcome, Rule::AnswerWaitsForTheAmended)
            || receipts.any(|receipt| may_answer(receipt, Rule::ReceiptWaitsForTheAmended))
    }

    /// Lets the faults end with the coordinator dead, and runs one round of recovery.
    fn can_resolve(&self, state: &State) -> bool {
        let commit_log = |me: &mut Participant| {
            while !me.uncommitted.is_empty() {
                me.commit_ruling();
            }
        };
        let mut all = state.participants.clone();
        for me in &mut all {
            self.hear_inquiry(me);
            commit_log(me);
        }
        let standings: Vec<_> = all.iter().map(|me| me.ledger.standing()).collect();
        all.iter_mut().all(|me| {
            for (from, standing) in standings.iter().enumerate() {
                standing.inspect(|&standing| self.recover(me, from, standing));
            }
            commit_log(me);
            me.ledger.pending().is_none()
        })
    }
}

impl State {
    fn applied(&self) -> impl Iterator<Item = Outcome> {
        self.participants.iter().filter_map(|participant| participant.applied)
    }

    fn commitment(&self) -> Option<Commitment> {
        self.applied().find_map(|outcome| match outcome {
            Outcome::Committed(commitment) => Some(commitment),
            Outcome::Aborted => None,
        })
    }

    pub(super) fn proposals(&self) -> impl Iterator<Item = Time> {
        let reports = self.participants.iter().flat_map(|participant| &participant.reports);
        reports.filter_map(|standing| match standing {
            Standing::Yes(proposal) => Some(*proposal),
            _ => None,
        })
    }
}
