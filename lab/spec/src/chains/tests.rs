use super::*;
use crate::explore::{assert_breaks, assert_sound};

const ALIKE: Chains =
    Chains { participants: &[&[0, 1], &[0, 1], &[0, 1]], has_old_copy: false, without: None };
/// The second has a participant that the first lacks, and lacks one that the third has.
const UNLIKE: Chains = Chains { participants: &[&[0, 1], &[0, 1, 2], &[1, 2]], ..ALIKE };
const SHRINKING: Chains = Chains { participants: &[&[0, 1, 2], &[0, 1]], ..ALIKE };

#[test]
fn a_batch_commits_only_after_those_ahead_whoever_fails() {
    assert_sound(ALIKE);
    assert_sound(UNLIKE);
}

#[test]
fn so_it_does_in_a_restore_from_an_old_copy_of_one_controller() {
    assert_sound(Chains { has_old_copy: true, ..SHRINKING });
}

#[test]
#[ignore = "larger bounds"]
fn so_do_three_in_such_a_restore() {
    assert_sound(Chains { has_old_copy: true, ..ALIKE });
}

#[test]
fn every_rule_is_needed() {
    for (rule, model, promise) in [
        (Rule::AYesNeedsTheYesAhead, ALIKE, IN_ORDER),
        (Rule::AnAbortTakesThoseBehind, ALIKE, IN_ORDER),
        (Rule::OutsidersAreSealedLate, UNLIKE, IN_ORDER),
        (Rule::TheLaneEndsThemInOrder, ALIKE, IN_ORDER),
        (Rule::TheArbitersCommitWaitsItsTurn, ALIKE, IN_ORDER),
        (Rule::AgreedSealsWaitTheirTurn, ALIKE, IN_ORDER),
        (Rule::ARestoreGoesInOrder, ALIKE, RESTORED),
    ] {
        assert_breaks(Chains { without: Some(rule), ..model }, promise);
    }
}
