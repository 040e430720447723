use super::*;
use crate::explore::{assert_breaks, assert_sound};

const PLAIN: Commit =
    Commit { begun: Begun::ByTheGateway, voters: 2, has_decider: false, without: None };
const DECIDED: Commit = Commit { voters: 1, has_decider: true, ..PLAIN };
const AHEAD: Commit = Commit { begun: Begun::Ahead, ..PLAIN };
const BOOKMARK: Commit = Commit { begun: Begun::AsABookmark, voters: 1, ..PLAIN };

#[test]
fn an_attempt_has_one_outcome_and_can_always_reach_it() {
    assert_sound(PLAIN);
}

#[test]
fn so_does_one_that_finishes_at_the_owner() {
    assert_sound(DECIDED);
}

#[test]
fn so_does_one_whose_prepares_were_sent_ahead() {
    assert_sound(AHEAD);
    assert_breaks(Commit { without: Some(Rule::GatewayKeepsAPrepare), ..AHEAD }, TRUE_ANSWER);
}

#[test]
fn so_does_a_bookmark() {
    assert_sound(BOOKMARK);
    for (rule, promise) in
        [(Rule::InquiryAbortsABookmark, PINNED), (Rule::BookmarkAwaitsItsCommit, TRUE_ANSWER)]
    {
        assert_breaks(Commit { without: Some(rule), ..BOOKMARK }, promise);
    }
}

#[test]
#[ignore = "takes minutes"]
fn so_does_one_with_three_participants() {
    assert_sound(Commit { voters: 3, ..PLAIN });
}

#[test]
#[ignore = "takes minutes"]
fn so_does_one_with_two_voters_and_a_decider() {
    assert_sound(Commit { voters: 2, ..DECIDED });
}

#[test]
fn every_rule_of_voting_and_forgetting_is_needed() {
    for (rule, promise) in [
        (Rule::ReportOnlyWhatIsCommitted, TRUE_ANSWER),
        (Rule::JudgeByTheWholeLog, ONE_VOTE),
        (Rule::InquiryFencesDurably, AGREEMENT),
        (Rule::RecoveryCountsOnlySeals, AGREEMENT),
        (Rule::RecoveryTakesTheHighestProposal, AGREEMENT),
        (Rule::WithdrawalSparesASeal, AGREEMENT),
        (Rule::WithdrawerDropsItsCount, TRUE_ANSWER),
        (Rule::WithdrawerIgnoresYes, TRUE_ANSWER),
        (Rule::WithdrawerWaitsForANo, TRUE_ANSWER),
        (Rule::ClosedAttemptGetsNoVote, AGREEMENT),
        (Rule::ForgetOnlyWhatIsClosed, AGREEMENT),
        (Rule::KeepACommitUntilAllAreSettled, AGREEMENT),
        (Rule::NotSettledWhileInDoubt, AGREEMENT),
        (Rule::ForgottenIsNoToAParticipant, RESOLVABLE),
        (Rule::ForgottenIsNothingToACoordinator, TRUE_ANSWER),
    ] {
        assert_breaks(Commit { without: Some(rule), ..PLAIN }, promise);
    }
}

#[test]
fn every_rule_of_finishing_at_the_owner_is_needed() {
    for (rule, voters, promise) in [
        (Rule::ReportOnlyWhatIsCommitted, 1, TRUE_ANSWER),
        (Rule::JudgeByTheWholeLog, 1, ONE_VOTE),
        (Rule::InquiryFencesDurably, 1, AGREEMENT),
        (Rule::ClosedAttemptGetsNoVote, 1, AGREEMENT),
        (Rule::KeepACommitUntilAllAreSettled, 1, AGREEMENT),
        (Rule::ReferOnlyWithEveryYes, 2, AGREEMENT),
        (Rule::NoWithdrawalAfterReferral, 1, AGREEMENT),
        (Rule::DecideAtOrAboveEveryProposal, 1, ABOVE_PROPOSALS),
        (Rule::RecoveryCarriesTheAmendment, 1, AGREEMENT),
        (Rule::AnswerWaitsForTheAmended, 1, SAVED),
        (Rule::ReceiptWaitsForTheAmended, 1, SAVED),
        (Rule::OnlyACommitConfirms, 1, SAVED),
    ] {
        assert_breaks(Commit { voters, without: Some(rule), ..DECIDED }, promise);
    }
}
