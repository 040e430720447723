use super::*;
use crate::explore::{assert_breaks, assert_sound};

/// Five members, of whom two have been demoted. They take no part, so one stands for both.
const THREE_VOTERS: Quorum = Quorum {
    members: 4,
    voters: 0b0111,
    next_voters: None,
    may_go: None,
    faulty: 0b0111,
    candidates: 0b0111,
    terms: 2,
    writes: 1,
    faults: 2,
    are_losses_known: false,
    followers_count: false,
    without: None,
};
/// The leader and a follower forget, and the one that was left out of a commit stands.
const FOUR_VOTERS: Quorum =
    Quorum { voters: 0b1111, faulty: 0b0011, candidates: 0b1000, ..THREE_VOTERS };
const FIVE_VOTERS: Quorum = Quorum { members: 5, voters: 0b11111, ..FOUR_VOTERS };
const DEMOTION: Quorum =
    Quorum { next_voters: Some(0b0111), candidates: 0b1100, writes: 0, faults: 1, ..FOUR_VOTERS };
const KNOWN_LOSSES: Quorum = Quorum { members: 3, are_losses_known: true, ..THREE_VOTERS };
const THREE_LOSSES: Quorum = Quorum { faults: 3, candidates: 0b100, ..KNOWN_LOSSES };
const LOSSES_IN_A_PROMOTION: Quorum = Quorum {
    voters: 0b011,
    next_voters: Some(0b111),
    faulty: 0b101,
    candidates: 0b010,
    writes: 0,
    ..KNOWN_LOSSES
};
const LOSSES_IN_A_DEMOTION: Quorum = Quorum {
    next_voters: Some(0b011),
    faulty: 0b110,
    candidates: 0b011,
    writes: 0,
    ..KNOWN_LOSSES
};

#[test]
fn any_number_of_losses_that_are_known_stop_the_directory_or_cost_nothing() {
    let one_may_go = Quorum { may_go: Some(0), ..KNOWN_LOSSES };
    [one_may_go, THREE_LOSSES, LOSSES_IN_A_PROMOTION, LOSSES_IN_A_DEMOTION]
        .into_iter()
        .for_each(assert_sound);
}

#[test]
fn the_directory_outlives_two_forgetful_disks_and_a_demotion() {
    for bounds in [THREE_VOTERS, FOUR_VOTERS, DEMOTION] {
        assert_sound(Quorum { followers_count: true, ..bounds });
    }
}

#[test]
fn a_voter_that_is_gone_may_count_as_one_of_the_two() {
    assert_sound(Quorum { may_go: Some(2), ..THREE_VOTERS });
}

#[test]
fn a_demoted_member_of_three_may_stand_in_for_a_voter_that_is_gone() {
    let two_voters = Quorum { members: 3, voters: 0b011, terms: 3, ..THREE_VOTERS };
    assert_sound(Quorum { may_go: Some(0), next_voters: Some(0b110), ..two_voters });
}

#[test]
#[ignore = "takes minutes"]
fn it_outlives_them_with_five_voters_and_whoever_forgets_or_stands() {
    let anybody = Quorum { faulty: !0, candidates: !0, ..FOUR_VOTERS };
    let promotion = Quorum { next_voters: Some(0b1111), writes: 0, faults: 1, ..anybody };
    [
        Quorum { followers_count: true, ..FIVE_VOTERS },
        anybody,
        Quorum { voters: 0b0111, ..promotion },
    ]
    .into_iter()
    .for_each(assert_sound);
}

#[test]
fn every_rule_is_needed() {
    for (rule, bounds, promise) in [
        (Rule::ACommitNeedsThree, THREE_VOTERS, DURABLE),
        (Rule::AnElectionNeedsThree, THREE_VOTERS, ONE_LEADER),
        (Rule::AStartHearsEveryVoter, FOUR_VOTERS, DURABLE),
        (Rule::ReportsComeInASecondRound, FIVE_VOTERS, DURABLE),
        (Rule::TheBarCoversAQuorumsReach, KNOWN_LOSSES, DURABLE),
        (Rule::AnEmptyDiskMayHaveReachedAnything, KNOWN_LOSSES, DURABLE),
        (Rule::AReachTellsItsTerm, KNOWN_LOSSES, DURABLE),
        (Rule::AnEmptyDiskNeverLearnsItsReach, THREE_LOSSES, DURABLE),
        (Rule::AnEmptyQuorumElectsNobody, KNOWN_LOSSES, DURABLE),
        (Rule::PendingVotersMayHaveBeenAQuorum, LOSSES_IN_A_PROMOTION, DURABLE),
        (Rule::OutgoingVotersMayHaveBeenAQuorum, LOSSES_IN_A_DEMOTION, DURABLE),
        (Rule::NoDeposedLeaderOutlastsAnEmptyQuorum, KNOWN_LOSSES, DURABLE),
    ] {
        assert_breaks(Quorum { without: Some(rule), ..bounds }, promise);
    }
}
