//! More programs than one turn may run, and more requests than it may judge.

use hopwire_check::probe;
use hopwire_protocol::Counter;
use hopwire_sim::Plan;
use hopwire_sim::world::{Notice, Sign};

use crate::stage::*;

const BURST: usize = 150;
const SENDS: usize = 500;

/// Sends a burst to a node with one thread, and stops it for `stall_ms` after its first few
/// programs. Returns how many programs were started by the time that all had committed.
fn programs_started(stall_ms: u64) -> u64 {
    let mut world = stage_planned(Plan { threads: 1, ..Plan::ordinary(1, 3) });
    let host = near(&world, 0);
    world.pause(host, DATING + ms(50));
    for cell in cells(&world, 0).take(BURST) {
        world.request(GATEWAY, send(&cell, probe::OPEN, &[], "open"));
    }
    world.run_for(DATING + ms(20));
    run_until_shown(&mut world, Sign::Hop, 1);
    world.run_for(ms(0));
    assert!(world.coverage().times(Counter::ProgramStarted) < BURST as u64 / 2);
    world.pause(host, ms(stall_ms));
    let commits = |n: &&Notice| matches!(n, Notice::Answered(_, answer) if is_committed(answer));
    assert_eq!(world.run_for(ms(2_000)).iter().filter(commits).count(), BURST);
    assert!(world.coverage().times(Counter::RunBacklogged) > 0);
    world.coverage().times(Counter::ProgramStarted)
}

#[test]
fn programs_that_waited_briefly_for_their_turn_are_run() {
    assert_eq!(programs_started(100), BURST as u64);
}

/// Each is launched again meanwhile, and would otherwise run twice.
#[test]
fn programs_that_waited_until_their_gateway_gave_them_up_are_not_run() {
    assert_eq!(programs_started(600), BURST as u64);
}

/// Offers one leader more than it can judge with that ration. Returns how often a node told of a lag.
fn lags_with_ration(requests_per_turn: usize) -> u64 {
    let mut plan = Plan { threads: 1, turn_cost: ms(6), ..Plan::ordinary(1, 3) };
    plan.limits.requests_per_turn = requests_per_turn;
    let mut world = stage_planned(plan);
    let mut notices = Vec::new();
    for (number, cell) in cells(&world, 0).take(SENDS).enumerate() {
        world.request(DIRECTORY[number % 3], send(&cell, probe::OPEN, &[], "open"));
        notices.extend(world.run_for(ms(2)));
    }
    notices.extend(world.run_for(ms(4_000)));
    let commits = |n: &&Notice| matches!(n, Notice::Answered(_, answer) if is_committed(answer));
    assert_eq!(notices.iter().filter(commits).count(), SENDS);
    world.coverage().times(Counter::Lagged)
}

/// No mailbox shows them, since their leader has a turn every few milliseconds.
#[test]
fn requests_beyond_a_leaders_ration_count_as_lag_and_all_commit() {
    assert_eq!(lags_with_ration(SENDS), 0);
    assert!(lags_with_ration(1) > 0);
}
