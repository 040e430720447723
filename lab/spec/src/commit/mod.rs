//! One attempt: voting, withdrawal, sealing, recovery, referral, closing and forgetting. It may be a
//! lane's batch, a snapshot transaction, or a transaction whose prepares are sent ahead, or before its date. The
//! first participant may give the attempt's objects to a child meanwhile.
//!
//! Stands for the gateway's `coordinator/`, `commit/` and `lanes/vote.rs`, the controller's
//! `locks/{mod,stances,ownership}.rs`, `requests.rs`, `state/` and `recovery.rs`, and the directory's
//! `arbiter.rs`. It assumes that no committed entry is ever lost. A participant is a controller and
//! not a node, so a move is nothing more than a lost leader.
//!
//! Nothing ever leaves the network, and nothing has to arrive, so every message may be lost,
//! repeated or overtaken. A report may reach anyone, asked or not, which also covers answers from
//! lagging replicas. Any timeout may fire at any time. A coordinator dies by taking no more steps.

mod coordinator;
mod directory;
mod owner;
mod participant;
mod promises;
#[cfg(test)]
mod tests;

use stateright::{Model, Property};

use self::coordinator::Coordinator;
use self::directory::Directory;
use self::participant::{Command, Outcome, Participant, Status, Time};
pub use self::promises::{
    ABOVE_PROPOSALS, AGREEMENT, DATED, ONE_VOTE, PINNED, RESOLVABLE, STILL_OWNED, TRUE_ANSWER,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    ReportOnlyWhatIsCommitted,
    JudgeByTheWholeLog,
    InquiryFencesDurably,
    WithdrawalSparesASeal,
    WithdrawerIgnoresYes,
    WithdrawerWaitsForANo,
    ClosedAttemptGetsNoVote,
    ForgetOnlyWhatIsClosed,
    KeepACommitUntilAllAreSettled,
    NotSettledWhileInDoubt,
    ForgottenIsNothingToACoordinator,

    AnswerAwaitsSeals,
    AnswerAwaitsEverySeal,
    ASealBearsTheHighestProposal,
    NoWithdrawalOnceSealing,
    OneSealIsNoCommit,
    OneDoubtIsNoAbort,
    ASoleParticipantSealsItself,
    ADoubtTakesNoSeal,
    ADoubtKeepsItsHolds,
    ADoubtIsReferred,
    ReferOnlyWhatIsCommitted,
    TheFirstReferralStands,
    KeepADecisionUntilAllAreSettled,
    OnlyAParticipantHeedsADecision,

    ASplitWaitsForASeal,
    ASplitWaitsForADoubt,
    TheParentKeepsEveryOutcome,
    NoMarkIsUnsettled,

    AnEmptyYesIsKept,

    InquiryAbortsASnapshot,
    SnapshotIsNeverAnnounced,
    OnlyAPendingSnapshotIsClosed,
    SnapshotAwaitsItsCommit,

    GatewayKeepsAPrepare,

    ASealAwaitsTheDate,
    AnIdentifierIsAboveItsDate,
    ASealIsReportedWithItsTime,
    ASoleParticipantIsAskedAfterTheDate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Begun {
    ByTheGateway,
    /// Before its date has come, which may be above every proposal, or may rule the run out.
    WithAGuess,
    /// The last stop sends every prepare but the first participant's.
    Ahead,
    /// With one participant, whose record comes in a message of its own.
    AsASnapshot,
    /// On the leader of the first participant, which takes part though nothing of its is claimed.
    ByALane,
}

#[derive(Clone, Copy, Debug)]
pub struct Commit {
    pub begun: Begun,
    pub participants: usize,
    /// Whether the first participant may split.
    pub splits: bool,
    pub without: Option<Rule>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    participants: Vec<Participant>,
    coordinator: Coordinator,
    directory: Directory,
    has_gone_back: bool,
}

/// Participants are named by number, the one that acts first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The closed timestamp moves, so a Yes that is lost and cast again may propose another time.
    VoteYes(usize, Time),
    VoteNo(usize),
    HearWithdrawal(usize),
    HearSeal(usize),
    HearInquiry(usize),
    HearOutcome(usize),
    HearClosing(usize),
    HearReport(usize, Status),
    HearDecision(usize, Outcome),
    CommitCommand(usize),
    LoseLeader(usize),
    Close(usize),
    Forget(usize),
    Split,
    CoordinatorHears(usize, Status),
    CoordinatorHearsDecision(Outcome),
    CoordinatorWithdraws,
    CoordinatorTakesUp,
    CoordinatorGivesUp,
    CoordinatorHearsDate(Time),
    /// The date shows a deployment or a revocation. The gateway withdraws, and waits for no answer.
    CoordinatorDiscards,
    DirectoryHears(Outcome),
    DirectoryForgets,
}

impl Commit {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_lanes_own(&self, participant: usize) -> bool {
        self.begun == Begun::ByALane && participant == 0
    }

    fn is_coordinated(&self, State { coordinator, .. }: &State) -> bool {
        !coordinator.has_given_up && (self.begun != Begun::Ahead || coordinator.has_taken_up)
    }

    fn is_guessing(&self, coordinator: &Coordinator) -> bool {
        self.begun == Begun::WithAGuess && coordinator.date.is_none()
    }

    fn votes(&self, state: &State, me: usize, steps: &mut Vec<Step>) {
        if me == 0 && !self.is_coordinated(state) && self.keeps(Rule::GatewayKeepsAPrepare) {
            return;
        }
        let is_held_back = self.participants == 1 && self.is_guessing(&state.coordinator);
        if is_held_back && self.keeps(Rule::ASoleParticipantIsAskedAfterTheDate) {
            return;
        }
        steps.extend([Step::VoteYes(me, 1), Step::VoteYes(me, 2), Step::VoteNo(me)]);
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        let State { participants: all, coordinator, directory, has_gone_back } = state;
        match step {
            Step::VoteYes(me, time) => self.vote(&mut all[me], Command::Yes(time)),
            Step::VoteNo(me) => self.vote(&mut all[me], Command::Abort),
            Step::HearWithdrawal(me) => self.hear_withdrawal(&mut all[me]),
            Step::HearSeal(me) => self.hear_seal(&mut all[me], coordinator.sealing?),
            Step::HearInquiry(me) => self.hear_inquiry(&mut all[me]),
            Step::HearOutcome(me) => self.hear_outcome(&mut all[me], self.announced(coordinator)?),
            Step::HearClosing(me) => self.hear_closing(&mut all[me]),
            Step::HearReport(me, status) => {
                let outcome = self.conclude(all, status)?;
                self.heed(&mut all[me], outcome);
            }
            Step::HearDecision(me, outcome) => self.heed(&mut all[me], outcome),
            Step::CommitCommand(me) => *has_gone_back |= !all[me].commit_command(),
            Step::LoseLeader(me) => all[me].lose_leader(),
            Step::Close(me) => all[me].rule(Command::Close),
            Step::Split => self.split(&mut all[0]),
            Step::Forget(me) => self.forget(all, me),
            Step::CoordinatorHears(from, status) => self.count(coordinator, from, status),
            Step::CoordinatorHearsDecision(outcome) => coordinator.outcome = Some(outcome),
            Step::CoordinatorWithdraws => self.withdraw(coordinator),
            Step::CoordinatorTakesUp => coordinator.has_taken_up = true,
            Step::CoordinatorGivesUp => coordinator.has_given_up = true,
            Step::CoordinatorHearsDate(date) => coordinator.date = Some(date),
            Step::CoordinatorDiscards => {
                self.withdraw(coordinator);
                coordinator.has_given_up = true;
            }
            Step::DirectoryHears(referral) => _ = self.decide(directory, referral),
            Step::DirectoryForgets => self.forget_decision(all, directory),
        }
        all.iter().for_each(|me| _ = self.refer(me, directory));
        if !self.keeps(Rule::ReportOnlyWhatIsCommitted) {
            all.iter_mut().for_each(|me| me.report(me.whole_log().status()));
        }
        Some(())
    }
}

impl Model for Commit {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let hides_seals_time = !self.keeps(Rule::ASealIsReportedWithItsTime);
        let participant = Participant { hides_seals_time, ..Participant::default() };
        let participants = vec![participant; self.participants];
        vec![State { participants, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        let is_counting = state.coordinator.outcome.is_none() && self.is_coordinated(state);
        if !self.is_coordinated(state) && !state.coordinator.has_given_up {
            steps.extend([CoordinatorTakesUp, CoordinatorGivesUp]);
        }
        if is_counting && self.is_guessing(&state.coordinator) {
            steps.extend([CoordinatorHearsDate(0), CoordinatorDiscards]);
            // For a sole participant, a low guess is a wrong one.
            steps.extend((self.participants > 1).then_some(CoordinatorHearsDate(2)));
        }
        // A leader inquires only once its own Yes has committed. A gateway does so whenever a program
        // that has sent prepares ahead comes home unawaited, even for the second time.
        let may_be_asked = state.proposals().next().is_some() || self.begun == Begun::Ahead;
        for (me, participant) in state.participants.iter().enumerate() {
            self.votes(state, me, steps);
            steps.extend([HearSeal(me), HearOutcome(me), LoseLeader(me), Forget(me)]);
            steps.extend(state.coordinator.has_withdrawn.then_some(HearWithdrawal(me)));
            steps.extend(state.coordinator.cut.map(|_| HearClosing(me)));
            steps.extend(may_be_asked.then_some(HearInquiry(me)));
            steps.extend(state.directory.decisions.iter().map(|&it| HearDecision(me, it)));
            steps.extend(participant.uncommitted.first().map(|_| CommitCommand(me)));
            steps.extend((!participant.committed.is_closed).then_some(Close(me)));
            for &status in &participant.reports {
                steps.extend((0..self.participants).map(|hearer| HearReport(hearer, status)));
                steps.extend(is_counting.then_some(CoordinatorHears(me, status)));
            }
        }
        steps.extend(is_counting.then_some(CoordinatorWithdraws));
        steps.extend(state.directory.referrals.iter().copied().map(DirectoryHears));
        steps.push(DirectoryForgets);
        steps.extend(self.splits.then_some(Split));
        if is_counting && !self.keeps(Rule::OnlyAParticipantHeedsADecision) {
            steps.extend(state.directory.decisions.iter().copied().map(CoordinatorHearsDecision));
        }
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
