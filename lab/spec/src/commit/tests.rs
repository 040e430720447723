use super::*;
use crate::explore::{assert_breaks, assert_sound};

const PLAIN: Commit =
    Commit { begun: Begun::ByTheGateway, participants: 2, splits: false, without: None };
const SOLE: Commit = Commit { participants: 1, ..PLAIN };
const BATCH: Commit = Commit { begun: Begun::ByALane, ..PLAIN };
const AHEAD: Commit = Commit { begun: Begun::Ahead, ..PLAIN };
const SNAPSHOT: Commit = Commit { begun: Begun::AsASnapshot, participants: 1, ..PLAIN };

#[test]
fn an_attempt_has_one_outcome_and_can_always_reach_it() {
    assert_sound(PLAIN);
}

#[test]
fn so_does_one_with_a_sole_participant_which_needs_no_seal() {
    assert_sound(SOLE);
    for (rule, promise) in [
        (Rule::ASoleParticipantSealsItself, TRUE_ANSWER),
        (Rule::WithdrawalSparesASeal, TRUE_ANSWER),
        (Rule::WithdrawerIgnoresYes, TRUE_ANSWER),
        (Rule::WithdrawerWaitsForANo, TRUE_ANSWER),
    ] {
        assert_breaks(Commit { without: Some(rule), ..SOLE }, promise);
    }
}

#[test]
fn so_does_a_batch() {
    assert_sound(BATCH);
    assert_breaks(Commit { without: Some(Rule::AnEmptyYesIsKept), ..BATCH }, TRUE_ANSWER);
}

#[test]
fn so_does_one_whose_prepares_were_sent_ahead() {
    assert_sound(AHEAD);
    // With several participants, only the gateway's seals can commit it.
    let sole = Commit { participants: 1, ..AHEAD };
    assert_breaks(Commit { without: Some(Rule::GatewayKeepsAPrepare), ..sole }, TRUE_ANSWER);
}

#[test]
fn so_does_one_that_is_voted_on_before_its_date() {
    let guessed = Commit { begun: Begun::WithAGuess, ..PLAIN };
    let sole = Commit { participants: 1, ..guessed };
    assert_sound(guessed);
    assert_sound(sole);
    for (model, rule, promise) in [
        (guessed, Rule::ASealAwaitsTheDate, DATED),
        (guessed, Rule::AnIdentifierIsAboveItsDate, DATED),
        (guessed, Rule::ASealIsReportedWithItsTime, AGREEMENT),
        (sole, Rule::ASoleParticipantIsAskedAfterTheDate, TRUE_ANSWER),
    ] {
        assert_breaks(Commit { without: Some(rule), ..model }, promise);
    }
}

#[test]
fn so_does_a_bookmark() {
    assert_sound(SNAPSHOT);
    for (rule, promise) in [
        (Rule::InquiryAbortsASnapshot, PINNED),
        (Rule::SnapshotIsNeverAnnounced, PINNED),
        (Rule::OnlyAPendingSnapshotIsClosed, ONE_VOTE),
        (Rule::SnapshotAwaitsItsCommit, TRUE_ANSWER),
    ] {
        assert_breaks(Commit { without: Some(rule), ..SNAPSHOT }, promise);
    }
}

#[test]
fn so_does_one_whose_participant_splits() {
    let splitting = Commit { splits: true, ..PLAIN };
    assert_sound(splitting);
    for (rule, promise) in [
        (Rule::ASplitWaitsForASeal, STILL_OWNED),
        (Rule::ASplitWaitsForADoubt, STILL_OWNED),
        (Rule::TheParentKeepsEveryOutcome, AGREEMENT),
        (Rule::NoMarkIsUnsettled, AGREEMENT),
    ] {
        assert_breaks(Commit { without: Some(rule), ..splitting }, promise);
    }
}

#[test]
#[ignore = "takes minutes"]
fn so_does_one_with_three_participants() {
    assert_sound(Commit { participants: 3, ..PLAIN });
}

#[test]
fn every_rule_of_voting_and_forgetting_is_needed() {
    for (rule, promise) in [
        (Rule::ReportOnlyWhatIsCommitted, TRUE_ANSWER),
        (Rule::JudgeByTheWholeLog, ONE_VOTE),
        (Rule::InquiryFencesDurably, AGREEMENT),
        (Rule::WithdrawerIgnoresYes, AGREEMENT),
        (Rule::ClosedAttemptGetsNoVote, AGREEMENT),
        (Rule::ForgetOnlyWhatIsClosed, AGREEMENT),
        (Rule::KeepACommitUntilAllAreSettled, AGREEMENT),
        (Rule::NotSettledWhileInDoubt, AGREEMENT),
        (Rule::ForgottenIsNothingToACoordinator, TRUE_ANSWER),
    ] {
        assert_breaks(Commit { without: Some(rule), ..PLAIN }, promise);
    }
}

#[test]
fn every_rule_of_sealing_and_referring_is_needed() {
    for (rule, promise) in [
        (Rule::AnswerAwaitsSeals, TRUE_ANSWER),
        (Rule::AnswerAwaitsEverySeal, TRUE_ANSWER),
        (Rule::ASealBearsTheHighestProposal, ABOVE_PROPOSALS),
        (Rule::NoWithdrawalOnceSealing, AGREEMENT),
        (Rule::OneSealIsNoCommit, AGREEMENT),
        (Rule::OneDoubtIsNoAbort, AGREEMENT),
        (Rule::ADoubtTakesNoSeal, TRUE_ANSWER),
        (Rule::ADoubtKeepsItsHolds, AGREEMENT),
        (Rule::ADoubtIsReferred, RESOLVABLE),
        (Rule::ReferOnlyWhatIsCommitted, TRUE_ANSWER),
        (Rule::TheFirstReferralStands, AGREEMENT),
        (Rule::KeepADecisionUntilAllAreSettled, AGREEMENT),
        (Rule::OnlyAParticipantHeedsADecision, TRUE_ANSWER),
    ] {
        assert_breaks(Commit { without: Some(rule), ..PLAIN }, promise);
    }
}
