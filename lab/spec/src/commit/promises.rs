//! What must hold in every state, and the rare states that the search must reach.

use stateright::Property;

use super::participant::{Outcome, Participant, Status, Time};
use super::{Begun, Commit, State};

pub const AGREEMENT: &str = "all agree on the outcome and the identifier";
pub const TRUE_ANSWER: &str = "the coordinator's answer is the outcome";
pub const ONE_VOTE: &str = "a participant never goes back on a vote or an outcome";
pub const ABOVE_PROPOSALS: &str = "a commit had every Yes, and is at or above every proposal";
pub const DATED: &str = "a guess commits only with its date, and above it";
pub const PINNED: &str = "a snapshot transaction commits only with the record of its pinned run";
pub const STILL_OWNED: &str = "a commit is applied before its objects go to a child";
pub const RESOLVABLE: &str = "each participant can end its doubt with the directory alone";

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
            state.commitment().is_none_or(|id| covered(id) == model.participants)
        }),
        Property::always(DATED, |model: &Commit, state: &State| {
            let is_dated = |id| state.coordinator.date.is_some_and(|date| id > date);
            model.begun != Begun::WithAGuess || state.commitment().is_none_or(is_dated)
        }),
        Property::always(PINNED, |model: &Commit, state: &State| {
            let cut = state.coordinator.cut.filter(|_| state.participants[0].has_pinned_record);
            model.begun != Begun::AsASnapshot || state.commitment().is_none_or(|id| Some(id) == cut)
        }),
        Property::always(STILL_OWNED, |_, state: &State| !state.participants[0].has_lost_a_write),
        Property::always(RESOLVABLE, Commit::can_resolve),
        Property::sometimes("it commits unknown to its coordinator", |_, state: &State| {
            state.coordinator.outcome.is_none()
                && matches!(state.participants[0].applied, Some(Outcome::Committed(_)))
        }),
        Property::sometimes("a withdrawal comes too late", |model: &Commit, state: &State| {
            model.participants > 1
                || state.coordinator.has_withdrawn && state.commitment().is_some()
        }),
        Property::sometimes("a seal is overruled", |model: &Commit, state: &State| {
            let is_overruled = |me: &Participant| {
                me.applied == Some(Outcome::Aborted)
                    && me.reports.iter().any(|status| matches!(status, Status::Sealed(_)))
            };
            model.participants == 1 || state.participants.iter().any(is_overruled)
        }),
        Property::sometimes("a doubt is overruled", |model: &Commit, state: &State| {
            let was_doubted = state.directory.referrals.contains(&Outcome::Aborted);
            model.participants == 1 || was_doubted && state.commitment().is_some()
        }),
        Property::sometimes("a commit is forgotten", |_, state: &State| {
            let has_forgotten = |me: &Participant| me.reports.contains(&Status::Forgotten);
            state.commitment().is_some() && state.participants.iter().all(has_forgotten)
        }),
    ]
}

impl Commit {
    /// Silences the coordinator and every other participant, and runs one round of recovery.
    fn can_resolve(&self, state: &State) -> bool {
        state.participants.iter().cloned().all(|mut me| {
            let mut directory = state.directory.clone();
            self.hear_inquiry(&mut me);
            me.commit_log();
            let outcome = if self.participants == 1 {
                me.committed.status().and_then(|own| self.conclude(std::slice::from_ref(&me), own))
            } else {
                self.refer(&me, &mut directory).map(|it| self.decide(&mut directory, it))
            };
            outcome.into_iter().for_each(|outcome| self.heed(&mut me, outcome));
            me.commit_log();
            me.committed.pending().is_none()
        })
    }
}

impl State {
    fn applied(&self) -> impl Iterator<Item = Outcome> {
        self.participants.iter().filter_map(|participant| participant.applied)
    }

    fn commitment(&self) -> Option<Time> {
        self.applied().find_map(|outcome| match outcome {
            Outcome::Committed(id) => Some(id),
            Outcome::Aborted => None,
        })
    }

    pub(super) fn proposals(&self) -> impl Iterator<Item = Time> {
        let reports = self.participants.iter().flat_map(|participant| &participant.reports);
        reports.filter_map(|status| match status {
            Status::Yes(proposal) => Some(*proposal),
            _ => None,
        })
    }
}
