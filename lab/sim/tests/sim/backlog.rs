//! More programs than one turn may run, more requests than it may judge, and what must not add to either.

use std::collections::BTreeSet;

use hopwire_check::probe;
use hopwire_model::{AttemptId, ControllerId, NodeId};
use hopwire_protocol::Counter;
use hopwire_sim::Plan;
use hopwire_sim::world::{Cut, Death, Notice, Sign, World, request_in};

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

/// Each has a cell on the first controller, and one on the second.
fn open_pairs(world: &mut World) -> Vec<(String, String)> {
    let pairs = Vec::from_iter(cells(world, 0).zip(cells(world, 1)).take(BURST));
    for cell in pairs.iter().flat_map(|(one, other)| [one, other]) {
        world.request(GATEWAY, send(cell, probe::OPEN, &[], "open"));
    }
    world.run_for(ms(3_000));
    pairs
}

/// The gateway's requests are held up on their way to one leader, and come together with their withdrawals.
#[test]
fn a_leader_with_a_backlog_votes_on_no_attempt_that_has_been_given_up() {
    let mut plan = Plan { threads: 1, turn_cost: ms(1), ..Plan::ordinary(1, 3) };
    // The gateway must not find a way round.
    (plan.limits.requests_per_turn, plan.timing.ping_every) = (8, ms(1_000));
    let mut world = stage_planned(plan);
    let pairs = open_pairs(&mut world);
    let votes_before = world.coverage().times(Counter::VotedYes);
    let leader = leader(&world, 0);
    let gateway = DIRECTORY[usize::from(region_of(&world, leader))];
    pairs.iter().for_each(|(one, other)| _ = world.request(gateway, append(&[one, other], "both")));
    run_until_shown(&mut world, Sign::Prepare, 1);
    world.cut(&[gateway], &[leader], Cut { until: world.now() + ms(900), holds_messages: true });
    let commits = |n: &&Notice| matches!(n, Notice::Answered(_, answer) if is_committed(answer));
    assert_eq!(world.run_for(ms(5_000)).iter().filter(commits).count(), BURST);
    let withdrawn = world.coverage().times(Counter::Withdrawn);
    let votes = world.coverage().times(Counter::VotedYes) - votes_before;
    // The other participant has voted on each.
    let wasted = votes - 2 * BURST as u64 - withdrawn;
    assert!(withdrawn >= BURST as u64 / 2 && wasted < withdrawn / 4, "{wasted} of {withdrawn}");
}

/// The attempts of the requests with this sign that are on their way to `node`.
fn on_the_way(world: &World, sign: Sign, node: NodeId) -> Vec<AttemptId> {
    let messages =
        world.messages_in_flight().filter(|(_, to, it)| *to == node && Sign::of(it) == Some(sign));
    messages.filter_map(|(.., message)| request_in(&message)?.1.attempt()).collect()
}

#[test]
fn a_leader_that_is_slow_but_answers_is_sent_each_seal_once() {
    let mut world = stage();
    let (pairs, leader) = (open_pairs(&mut world), leader(&world, 0));
    let gateway = DIRECTORY[usize::from(region_of(&world, leader))];
    world.throttle(&[gateway], &[leader], ms(250));
    let mut repeated = BTreeSet::new();
    for (one, other) in &pairs {
        world.request(gateway, append(&[one, other], "both"));
        world.run_for(ms(10));
        let mut seen = BTreeSet::new();
        repeated.extend(
            on_the_way(&world, Sign::Seal, leader).into_iter().filter(|&it| !seen.insert(it)),
        );
    }
    assert!(world.coverage().times(Counter::Sealed) > BURST as u64 / 2);
    assert_eq!(repeated.len(), 0);
}

#[test]
fn no_outcome_follows_a_withdrawal() {
    let mut world = stage();
    let [one, other, _] = open_cells(&mut world);
    world.request(GATEWAY, append(&[&one, &other], "both"));
    run_until_shown(&mut world, Sign::Prepare, 1);
    cut_off(&mut world, 0);
    run_until_shown(&mut world, Sign::Withdrawal, 1);
    world.ambush = Some((Sign::Outcome, 0));
    assert!(world.run_for(ms(150)).is_empty());
    assert_eq!(world.coverage().times(Counter::Retried), 1);
    assert_eq!(world.replica(leader(&world, 1), ControllerId(1)).unwrap().pending, 0);
}

#[test]
fn programs_that_wait_for_an_election_do_not_try_again_until_it_is_over() {
    let mut world = stage();
    world.crash(leader(&world, 0), Death::Killed, FOR_GOOD);
    world.run_for(ms(35));
    for cell in cells(&world, 0).take(BURST) {
        world.request(GATEWAY, send(&cell, probe::OPEN, &[], "open"));
    }
    let commits = |n: &&Notice| matches!(n, Notice::Answered(_, answer) if is_committed(answer));
    assert_eq!(world.run_for(ms(3_000)).iter().filter(commits).count(), BURST);
    let waits = world.coverage().times(Counter::RunWaited) as usize;
    assert!((BURST..=2 * BURST).contains(&waits), "{waits}");
}
