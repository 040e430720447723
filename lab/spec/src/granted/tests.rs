use super::*;
use crate::explore::{assert_breaks, assert_sound};

/// Of replicas, terms, writes, changes and faults.
fn bounded([replicas, terms, writes, changes, faults]: [u8; 5]) -> Granted {
    let (forgetful, are_losses_known, checks_healing, without) = (2, false, false, None);
    Granted {
        replicas,
        terms,
        writes,
        changes,
        faults,
        forgetful,
        are_losses_known,
        checks_healing,
        without,
    }
}

fn healing(bounds: [u8; 5]) -> Granted {
    Granted { checks_healing: true, ..bounded(bounds) }
}

fn known_losses(bounds: [u8; 5]) -> Granted {
    Granted { forgetful: 3, are_losses_known: true, ..bounded(bounds) }
}

#[test]
fn a_controller_outlives_two_forgetful_disks_and_a_move() {
    [[3, 2, 1, 0, 2], [3, 2, 0, 1, 2], [4, 2, 0, 1, 0]]
        .map(bounded)
        .into_iter()
        .for_each(assert_sound);
}

#[test]
fn it_goes_on_after_a_power_cut_a_death_beside_a_restart_and_two_deaths() {
    assert_sound(healing([3, 2, 0, 1, 1]));
}

#[test]
fn it_outlives_three_losses_that_are_known() {
    assert_sound(known_losses([3, 2, 1, 0, 3]));
}

#[test]
#[ignore = "takes minutes"]
fn it_outlives_them_with_more_writes_changes_and_terms() {
    [bounded([3, 3, 1, 0, 2]), bounded([4, 2, 0, 1, 1]), healing([3, 2, 1, 1, 2])]
        .into_iter()
        .for_each(assert_sound);
}

/// The limit of the promise: a full group's commit may be beyond the landmark.
#[test]
fn three_old_disks_can_lose_a_commit() {
    assert_breaks(Granted { forgetful: 3, ..bounded([3, 2, 1, 0, 3]) }, DURABLE);
}

#[test]
fn every_rule_is_needed() {
    for (rule, bounds, promise) in [
        (Rule::ATermIsGrantedOnce, bounded([3, 2, 0, 0, 1]), ONE_LEADER),
        (Rule::ALandmarkIsOfTheLoggedTerm, bounded([3, 2, 0, 1, 0]), DURABLE),
        (Rule::AClaimReachesTheLandmark, bounded([3, 2, 0, 1, 0]), DURABLE),
        (Rule::AnUnnamedClaimNeedsVotes, bounded([3, 2, 1, 0, 1]), DURABLE),
        (Rule::AllMembersVote, bounded([3, 2, 1, 0, 2]), DURABLE),
        (Rule::AVoterAdoptsTheTerm, bounded([3, 2, 1, 0, 2]), DURABLE),
        (Rule::OneVoterIsIntact, known_losses([3, 2, 1, 0, 3]), DURABLE),
        (Rule::OnlyNamedIncarnationsCount, bounded([3, 2, 1, 0, 1]), DURABLE),
        (Rule::NewMembersNeedALandmark, bounded([4, 2, 0, 1, 0]), DURABLE),
        (Rule::ThatLandmarkIsOfTheSameTerm, bounded([3, 2, 1, 0, 1]), DURABLE),
        (Rule::DropOnlyUnderAFullLandmark, bounded([4, 1, 0, 1, 2]), A_COPY),
        (Rule::ADroppedReplicaIsNotListed, bounded([4, 1, 0, 1, 2]), A_COPY),
        (Rule::AFullLandmarkNeedsAllThree, healing([3, 2, 0, 1, 1]), HEALS),
        (Rule::ANamedClaimNeedsNoVotes, healing([3, 2, 0, 1, 1]), HEALS),
        (Rule::AShortLandmarkNeedsNoVotes, healing([3, 2, 0, 1, 1]), HEALS),
    ] {
        assert_breaks(Granted { without: Some(rule), ..bounds }, promise);
    }
}
