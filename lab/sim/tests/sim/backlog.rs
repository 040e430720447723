//! More programs than one turn may run.

use hopwire_check::probe;
use hopwire_protocol::Counter;
use hopwire_sim::Plan;
use hopwire_sim::world::{Notice, Sign};

use crate::stage::*;

const BURST: usize = 150;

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
