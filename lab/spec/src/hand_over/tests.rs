use super::*;
use crate::explore::{assert_breaks, assert_sound};

const ONE_RESTART: HandOvers = HandOvers { restarts: 1, without: None };

#[test]
fn aborted_stays_true_though_a_hand_over_names_no_incarnation() {
    assert_sound(ONE_RESTART);
}

#[test]
#[ignore = "larger bounds"]
fn so_it_does_with_more_restarts() {
    assert_sound(HandOvers { restarts: 3, ..ONE_RESTART });
}

#[test]
fn every_rule_is_needed() {
    for (rule, promise) in [
        (Rule::SilenceLeavesDoubt, TRUE_ABORT),
        (Rule::UnknownLeavesDoubt, TRUE_ABORT),
        (Rule::AWrongGuessStillAwaitsItsReply, TRUE_ABORT),
        (Rule::AReplyNamesItsHandOver, TRUE_ABORT),
        (Rule::SentIsATimeThatHasPassed, TRUE_ABORT),
        (Rule::IgnoreWhatWasSeen, TRUE_ABORT),
        (Rule::IgnoreWhatWasSentBeforeTheStart, TRUE_ABORT),
        (Rule::IgnoreWhatMayBeForgotten, TRUE_ABORT),
        (Rule::WhatIsIgnoredGetsNoReply, TRUE_ABORT),
        (Rule::WhatIsTurnedAwayIsRemembered, TRUE_ABORT),
        (Rule::TheIntakeOutlivesTheLane, TRUE_ABORT),
        (Rule::WhatIsInAVoteIsNeverReturned, TRUE_ABORT),
        (Rule::DatedByTheDeadline, AT_MOST_ONCE),
        (Rule::OnlyOneProcessHearsIt, TRUE_ABORT),
        (Rule::NoClockOutlivesItsProcess, TRUE_ABORT),
    ] {
        assert_breaks(HandOvers { without: Some(rule), ..ONE_RESTART }, promise);
    }
}
