//! One attempt: voting, withdrawal, sealing, recovery, closing, forgetting, and finishing at the
//! owner. Also a bookmark, and prepares that are sent ahead.
//!
//! Stands for the controller's `gateway/{commit/,answers.rs}` and
//! `owner/{mod,desk,ledger,recover}.rs`.
//!
//! Nothing ever leaves the network, and nothing has to arrive, so every message may be lost,
//! repeated or overtaken. A report may reach anyone, asked or not, which also covers answers from
//! lagging replicas. Any timeout may fire at any time. A coordinator dies by taking no more steps.

mod coordinator;
mod owner;
mod participant;
mod promises;
#[cfg(test)]
mod tests;

use stateright::{Model, Property};

use self::coordinator::Coordinator;
use self::participant::{Commitment, Participant, Ruling, Standing, Time};
pub use self::promises::{
    ABOVE_PROPOSALS, AGREEMENT, ONE_VOTE, PINNED, RESOLVABLE, SAVED, TRUE_ANSWER,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    ReportOnlyWhatIsCommitted,
    JudgeByTheWholeLog,
    InquiryFencesDurably,
    RecoveryCountsOnlySeals,
    RecoveryTakesTheHighestProposal,
    WithdrawalSparesASeal,
    WithdrawerDropsItsCount,
    WithdrawerIgnoresYes,
    WithdrawerWaitsForANo,
    ClosedAttemptGetsNoVote,
    ForgetOnlyWhatIsClosed,
    KeepACommitUntilAllAreSettled,
    NotSettledWhileInDoubt,
    ForgottenIsNoToAParticipant,
    ForgottenIsNothingToACoordinator,

    ReferOnlyWithEveryYes,
    NoWithdrawalAfterReferral,
    DecideAtOrAboveEveryProposal,
    RecoveryCarriesTheAmendment,
    AnswerWaitsForTheAmended,
    ReceiptWaitsForTheAmended,
    OnlyACommitConfirms,

    InquiryAbortsABookmark,
    BookmarkAwaitsItsCommit,
    GatewayKeepsAPrepare,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Begun {
    ByTheGateway,
    /// The last stop sends every prepare but the first participant's.
    Ahead,
    /// With one voter, whose record comes with the commit.
    AsABookmark,
}

#[derive(Clone, Copy, Debug)]
pub struct Commit {
    pub begun: Begun,
    /// The participants that vote in the ordinary way.
    pub voters: usize,
    /// Whether one more votes last, and so decides.
    pub has_decider: bool,
    pub without: Option<Rule>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    participants: Vec<Participant>,
    coordinator: Coordinator,
    has_gone_back: bool,
}

/// Participants are named by number, the one that acts first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The floor moves, so a Yes that is lost and cast again may propose another time.
    VoteYes(usize, Time),
    /// Likewise, a decision that is lost and made again may come out differently.
    Decide(usize, Commitment),
    VoteNo(usize),
    HearWithdrawal(usize),
    HearInquiry(usize),
    HearOutcome(usize),
    HearReport(usize, usize, Standing),
    CommitRuling(usize),
    LoseLeader(usize),
    Close(usize),
    Forget(usize),
    CoordinatorHears(usize, Standing),
    CoordinatorWithdraws,
    CoordinatorTakesUp,
    CoordinatorGivesUp,
}

impl Commit {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn participants(&self) -> usize {
        self.voters + usize::from(self.has_decider)
    }

    fn is_coordinated(&self, state: &State) -> bool {
        self.begun != Begun::Ahead || state.coordinator.has_taken_up
    }

    fn votes(&self, state: &State, me: usize, steps: &mut Vec<Step>) {
        if me == 0 && !self.is_coordinated(state) && self.keeps(Rule::GatewayKeepsAPrepare) {
            return;
        }
        if me < self.voters {
            steps.extend([Step::VoteYes(me, 1), Step::VoteYes(me, 2), Step::VoteNo(me)]);
        } else if let Some(highest) = state.coordinator.referral {
            let lowest = if self.keeps(Rule::DecideAtOrAboveEveryProposal) { highest } else { 1 };
            steps.push(Step::Decide(me, Commitment::as_voted(lowest)));
            steps.push(Step::Decide(me, Commitment { id: 3, is_amended: true }));
            steps.push(Step::VoteNo(me));
        }
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        let State { participants: all, coordinator, has_gone_back } = state;
        match step {
            Step::VoteYes(me, time) => self.vote(&mut all[me], Ruling::Yes(time)),
            Step::Decide(me, commitment) => self.vote(&mut all[me], Ruling::Decide(commitment)),
            Step::VoteNo(me) => self.vote(&mut all[me], Ruling::Abort),
            Step::HearWithdrawal(me) => self.hear_withdrawal(&mut all[me]),
            Step::HearInquiry(me) => self.hear_inquiry(&mut all[me]),
            Step::HearOutcome(me) => self.hear_outcome(&mut all[me], coordinator.announced()?),
            Step::HearReport(me, from, standing) => self.recover(&mut all[me], from, standing),
            Step::CommitRuling(me) => *has_gone_back |= !all[me].commit_ruling(),
            Step::LoseLeader(me) => all[me].lose_leader(),
            Step::Close(me) => all[me].rule(Ruling::Close),
            Step::Forget(me) => self.forget(all, me),
            Step::CoordinatorHears(from, standing) => self.count(coordinator, from, standing),
            Step::CoordinatorWithdraws => self.withdraw(coordinator),
            Step::CoordinatorTakesUp => coordinator.has_taken_up = true,
            Step::CoordinatorGivesUp => coordinator.has_given_up = true,
        }
        if !self.keeps(Rule::ReportOnlyWhatIsCommitted) {
            all.iter_mut().for_each(|me| me.report(me.desk().standing()));
        }
        Some(())
    }
}

impl Model for Commit {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let participants = vec![Participant::default(); self.participants()];
        vec![State { participants, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        let is_counting = state.coordinator.outcome.is_none() && self.is_coordinated(state);
        if !self.is_coordinated(state) && !state.coordinator.has_given_up {
            steps.extend([CoordinatorTakesUp, CoordinatorGivesUp]);
        }
        // A leader inquires only once its own Yes has committed.
        let may_be_asked = state.proposals().next().is_some();
        for (me, participant) in state.participants.iter().enumerate() {
            self.votes(state, me, steps);
            steps.extend([HearOutcome(me), LoseLeader(me), Forget(me)]);
            steps.extend(state.coordinator.has_withdrawn.then_some(HearWithdrawal(me)));
            steps.extend(may_be_asked.then_some(HearInquiry(me)));
            steps.extend(participant.uncommitted.first().map(|_| CommitRuling(me)));
            steps.extend((!participant.ledger.is_closed).then_some(Close(me)));
            for &standing in &participant.reports {
                steps.extend((0..self.voters).map(|hearer| HearReport(hearer, me, standing)));
                steps.extend(is_counting.then_some(CoordinatorHears(me, standing)));
            }
        }
        steps.extend(is_counting.then_some(CoordinatorWithdraws));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises::all()
    }
}
