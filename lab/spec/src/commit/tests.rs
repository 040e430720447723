use super::*;
use crate::explore::{assert_breaks, assert_sound};

const PLAIN: Commit = Commit { begun: Begun::ByTheGateway, participants: 2, without: None };
const BATCH: Commit = Commit { begun: Begun::ByALane, ..PLAIN };
const AHEAD: Commit = Commit { begun: Begun::Ahead, ..PLAIN };
const BOOKMARK: Commit = Commit { begun: Begun::AsABookmark, participants: 1, ..PLAIN };

#[test]
fn an_attempt_has_one_outcome_and_can_always_reach_it() {
    assert_sound(PLAIN);
}

#[test]
fn so_does_a_batch_which_its_lane_can_always_withdraw() {
    assert_sound(BATCH);
    assert_breaks(Commit { without: Some(Rule::NoSealWhileItsLaneLeads), ..BATCH }, WITHDRAWABLE);
    assert_breaks(Commit { without: Some(Rule::AnEmptyYesIsKept), ..BATCH }, TRUE_ANSWER);
}

#[test]
fn so_does_one_whose_prepares_were_sent_ahead() {
    assert_sound(AHEAD);
    assert_breaks(Commit { without: Some(Rule::GatewayKeepsAPrepare), ..AHEAD }, TRUE_ANSWER);
}

#[test]
fn so_does_a_bookmark() {
    assert_sound(BOOKMARK);
    for (rule, promise) in [
        (Rule::InquiryAbortsABookmark, PINNED),
        (Rule::BookmarkIsNeverAnnounced, PINNED),
        (Rule::OnlyAPendingBookmarkIsClosed, ONE_VOTE),
        (Rule::BookmarkAwaitsItsCommit, TRUE_ANSWER),
    ] {
        assert_breaks(Commit { without: Some(rule), ..BOOKMARK }, promise);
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
