//! A controller's lead passes back to its preferred replica while transactions commit.

use hopwire_check::probe;
use hopwire_model::Time;
use hopwire_model::encoding::encode;
use hopwire_node::{Limits, Timing};
use hopwire_protocol::{Counter, LeaderRequest, Message, Outcome, ToReplica};
use hopwire_sim::Plan;
use hopwire_sim::world::{Death, Sign};

use crate::stage::*;

/// An outcome is sent once. If it were dropped, its objects would stay held until an inquiry.
#[test]
fn an_outcome_that_finds_no_leader_waits_for_the_next() {
    let timing = Timing { resend_after: ms(45), ..Timing::default() };
    let mut world = stage_planned(Plan { timing, ..Plan::ordinary(1, 3) });
    let preferred = leader(&world, 0);
    world.crash(preferred, Death::Killed, ms(1_500));
    world.run_for(ms(2_000));
    assert_ne!(leader(&world, 0), preferred);
    for cell in cells(&world, 0).take(600) {
        world.request(GATEWAY, send(&cell, probe::OPEN, &[], "open"));
        world.run_for(ms(10));
    }
    assert_eq!(leader(&world, 0), preferred);
    world.run_for(ms(2_000));
    assert_eq!(world.coverage().times(Counter::RecoveredCommit), 0);
}

#[test]
fn it_finds_room_to_wait_beside_requests_that_will_be_sent_again() {
    let limits = Limits { stranded_requests: 1, ..Limits::default() };
    let mut world = stage_planned(Plan { limits, ..Plan::ordinary(1, 3) });
    let [cell, ..] = open_cells(&mut world);
    world.request(GATEWAY, append(&[&cell], "k"));
    run_until_shown(&mut world, Sign::Prepare, 1);
    let (group, prepare) = prepare_in_flight(&world, Sign::Prepare);
    let [leader, follower, _] = world.replicas(group);
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    world.run_for(ms(300));
    world.crash(leader, Death::Killed, FOR_GOOD);
    world.run_for(ms(35));
    let outcome = LeaderRequest::Outcome(prepare.attempt, Outcome::Aborted, Vec::new());
    for request in [LeaderRequest::CloseTimestamp(Time(1)), outcome] {
        let request = ToReplica::ForLeader { sender: gateway_on(GATEWAY), request };
        world.forge(GATEWAY, follower, &encode(&Message::Replica(group.into(), request)));
    }
    world.run_for(ms(2_000));
    assert_eq!(history(&mut world, &cell), ["open"]);
}

/// Prepares are sent again, but they come first, and there is room for only one errand.
#[test]
fn an_outcome_that_finds_no_leader_is_not_crowded_out() {
    let limits = Limits { stranded_requests: 1, ..Limits::default() };
    let mut world = stage_planned(Plan { limits, ..Plan::ordinary(1, 3) });
    let preferred = leader(&world, 0);
    world.crash(preferred, Death::Killed, ms(1_500));
    world.run_for(ms(2_000));
    assert_ne!(leader(&world, 0), preferred);
    for cell in cells(&world, 0).take(600) {
        world.request(GATEWAY, send(&cell, probe::OPEN, &[], "open"));
        world.run_for(ms(10));
    }
    assert_eq!(leader(&world, 0), preferred);
    world.run_for(ms(2_000));
    assert_eq!(world.coverage().times(Counter::RecoveredCommit), 0);
}
