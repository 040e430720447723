use super::Program::*;
use super::*;
use crate::explore::{assert_breaks, assert_sound};

const REWRITES: Batches = Batches {
    second_object: Content::Alive(1),
    requests: &[AddOtherTo(0), AddOtherTo(1), Increment(1)],
    runs: 3,
    batch_max: 3,
    has_chains: false,
    without: None,
};
/// Here the creation is refused, and so is one more reader.
const ONE_HOT: Batches =
    Batches { requests: &[AddOtherTo(0), Create(1), Increment(1), Increment(1)], ..REWRITES };
const LIVES: Batches = Batches {
    second_object: Content::Unborn,
    requests: &[Create(1), Send, Destroy(1)],
    ..REWRITES
};
const LETTERS: Batches = Batches { requests: &[Send, Destroy(1), Deliver], ..LIVES };

const CHAINED: Batches = Batches { batch_max: 2, has_chains: true, ..REWRITES };

#[test]
fn rewrites_are_serial_whatever_they_were_run_on() {
    assert_sound(REWRITES);
    assert_sound(ONE_HOT);
}

#[test]
fn so_are_two_creations_and_a_destruction() {
    assert_sound(LIVES);
}

#[test]
fn so_are_a_letters_sending_cancellation_and_delivery() {
    assert_sound(LETTERS);
}

#[test]
fn so_are_batches_that_follow_undecided_ones() {
    assert_sound(CHAINED);
    assert_sound(Batches { batch_max: 2, has_chains: true, ..LETTERS });
}

#[test]
#[ignore = "takes minutes"]
fn so_are_they_with_one_more_run() {
    for model in [LIVES, LETTERS, ONE_HOT, REWRITES] {
        assert_sound(Batches { runs: model.runs + 1, ..model });
    }
}

#[test]
fn every_rule_is_needed() {
    for (rule, model, promise) in [
        (Rule::ARevisionNamesARun, Batches { runs: 4, batch_max: 2, ..REWRITES }, SERIAL),
        (Rule::OwnersOfReadsTakePart, REWRITES, SERIAL),
        (Rule::LaterClaimsAreValidated, REWRITES, SERIAL),
        (Rule::RefusalsAreValidated, LETTERS, SERIAL),
        (Rule::AbsenceIsValidated, LIVES, SERIAL),
        (Rule::DestructionHasARevision, LIVES, SERIAL),
        (Rule::ReadsAreHeld, REWRITES, SERIAL),
        (Rule::AnyWriteHoldsExclusively, ONE_HOT, SERIAL),
        (Rule::AReadRaisesTheFloor, REWRITES, SERIAL),
        (Rule::KeysDifferWithinABatch, REWRITES, ONCE),
        (Rule::EachTransactionAppends, LIVES, TRUE_CUTS),
        (Rule::TheMailbagSeesEveryWrite, LETTERS, MAILBAG),
        (Rule::AFollowerIsDatedAbove, CHAINED, SERIAL),
        (Rule::AFollowerIsValidatedOnTop, CHAINED, SERIAL),
        (Rule::AFollowerPassesOnlyThoseAhead, CHAINED, SERIAL),
        (Rule::AFollowerIsAppliedAfter, CHAINED, TRUE_CUTS),
    ] {
        assert_breaks(Batches { without: Some(rule), ..model }, promise);
    }
}
