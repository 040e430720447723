//! The races that a lease must survive, one for each rule. Each has been seen to fail without its
//! rule. Most end by holding every read under a lease against the histories.

use std::time::Duration;

use hopwire_model::{AttemptId, HistoryId, NodeId, Time};
use hopwire_protocol::{Counter, LeaderRequest, Outcome, Prepare};
use hopwire_sim::Plan;
use hopwire_sim::world::{Cut, Death, Sign};

use crate::leases::{OWNER, Play, eager, usual};
use crate::packed::packed_plan;
use crate::stage::*;

pub const REWRITE: &[&str] = &["append $0"];
const ADD: &[&str] = &["force $2 $0 1"];

/// Readers use a lease up to its very end, and nothing but the rules protects them.
pub fn sharp(plan: Plan, term_ms: u64) -> Plan {
    let mut plan = eager(plan);
    let lease = &mut plan.timing.lease;
    (lease.term, lease.renew_every) = (ms(term_ms), ms(term_ms / 4));
    (lease.margin, lease.reader_patience) = (ms(0), ms(0));
    plan
}

/// With a gateway that hears of no lease, so that only the owner can stop its writes.
pub fn with_deaf_writer(plan: Plan) -> (Play, NodeId) {
    let mut play = Play::new(plan);
    let writer = near(&play.world, 2);
    play.deafen(writer);
    (play, writer)
}

pub fn await_lease(play: &mut Play) {
    play.read_until(|play| play.times(Counter::CommittedUnderLease) > 20);
}

/// The prepare of an append to the cell of `controller`, whose gateway then dies.
fn intercept(play: &mut Play, controller: usize) -> Box<Prepare> {
    play.wait(ms(300));
    let gateway = near(&play.world, if controller == 2 { 1 } else { 2 });
    play.begin(gateway, controller, &[&format!("append ${controller}")]);
    run_until_sent(&mut play.world, Sign::Prepare);
    let (_, prepare) = prepare_in_flight(&play.world, Sign::Prepare);
    // It gets a No, since this comes sooner.
    let fence = LeaderRequest::Outcome(prepare.attempt, Outcome::Aborted, Vec::new());
    forge_request(&mut play.world, gateway_on(gateway), controller as u16, fence);
    play.world.crash(gateway, Death::Killed, ms(10));
    play.wait(ms(1_000));
    prepare
}

fn rename(prepare: &mut Prepare, time: Time) -> AttemptId {
    prepare.attempt = AttemptId { time, serial: u64::MAX / 2 };
    prepare.parts[0].receipt.as_mut().unwrap().record.attempt = prepare.attempt;
    prepare.attempt
}

/// Puts it to the vote again under another name, dated `ahead` of the clock, and commits it.
fn commit_ahead(play: &mut Play, controller: u16, mut prepare: Box<Prepare>, ahead: Duration) {
    let attempt = rename(&mut prepare, play.world.cluster_time() + ahead);
    let (sender, id) = (prepare.coordinator.address, attempt.committed_at(attempt.time));
    let outcome = LeaderRequest::Outcome(attempt, Outcome::Committed(id), Vec::new());
    for request in [LeaderRequest::Prepare(prepare.into()), outcome] {
        forge_request(&mut play.world, sender, controller, request);
    }
}

pub fn id_of(play: &mut Play, gateway: NodeId, home: usize, steps: &[&str]) -> HistoryId {
    let ticket = play.begin(gateway, home, steps);
    play.read_until(|play| play.is_answered(ticket));
    play.receipt(ticket).0.history_id
}

#[test]
fn a_writer_waits_outside_and_delays_nobody_else() {
    // The lease lasts a second, so that two others can commit before the writer returns.
    let mut plan = eager(usual());
    (plan.timing.lease.term, plan.timing.lease.renew_every) = (ms(1_000) * 5 / 3, ms(250));
    others_commit_while_a_writer_waits(plan, 2);
    others_commit_while_a_writer_waits(eager(usual()), 1);
}

fn others_commit_while_a_writer_waits(plan: Plan, others: usize) {
    let (mut play, gateway) = with_deaf_writer(plan);
    let neighbour = cells(&play.world, 0).nth(1).unwrap();
    settled(play.world.ask(GATEWAY, send(&neighbour, hopwire_check::probe::OPEN, &[], "open")));
    await_lease(&mut play);
    // It shares a controller with the lease, and an object with the writer.
    let other = |play: &mut Play| {
        let other = play.begin(GATEWAY, 2, &["append $2", &format!("append {neighbour}")]);
        while !play.is_answered(other) {
            play.read_for(ms(10));
        }
        let (receipt, took) = play.receipt(other);
        assert_eq!(receipt.record.attempts, 1);
        play.read_for(ms(80));
        took
    };
    let alone = other(&mut play);
    let writer = play.begin(gateway, 0, &["append $0", "append $2"]);
    // Until its one vote has been refused, and has let go of what it held.
    play.read_for(ms(100) + DATING + 2 * BACKING);
    for _ in 0..others {
        let took = other(&mut play);
        assert!(took < alone + ms(30), "{took:?}, and {alone:?} with no writer");
    }
    assert!(!play.is_answered(writer) && play.slowest(&[writer]) < ms(1_300));
    play.end();
}

#[test]
fn neither_a_rewrite_nor_an_add_commits_inside_a_lease() {
    for steps in [REWRITE, ADD] {
        let (mut play, gateway) = with_deaf_writer(sharp(usual(), 1_000));
        await_lease(&mut play);
        id_of(&mut play, gateway, 2, steps);
        play.read_for(ms(1_000));
        play.end_having_seen(Counter::AppendMetLease);
    }
}

/// The lease has lapsed when the append gets its Yes, and is due for renewal before the outcome.
#[test]
fn no_renewal_passes_a_pending_append() {
    for offset in (0..600).step_by(100) {
        let mut plan = sharp(usual(), 300);
        plan.timing.lease.renew_every = ms(600);
        let (mut play, gateway) = with_deaf_writer(plan);
        await_lease(&mut play);
        play.read_for(ms(offset));
        play.world.network.deaf_to.push((leader(&play.world, 0), Sign::Outcome));
        id_of(&mut play, gateway, 2, ADD);
        play.read_for(ms(1_500));
        play.end();
    }
}

/// An add lets others read the plain fields meanwhile, and so is the one that can be overlooked.
#[test]
fn nothing_is_leased_over_an_add_that_has_committed_elsewhere() {
    let mut play = Play::new(sharp(usual(), 1_000));
    let owner = leader(&play.world, 0);
    play.world.network.deaf_to.push((owner, Sign::Outcome));
    // From another region, a follower would forward the outcome, and it would get through.
    let is_beside = |&node: &NodeId| play.world.placement().share_a_region(node, owner);
    let gateway = DIRECTORY.into_iter().find(is_beside).unwrap();
    let writer = play.begin(gateway, 2, ADD);
    let add = play.receipt(writer).0.record.attempt;
    play.gap = ms(1);
    play.read_for(ms(600));
    assert!(pending(&play.world, 0) > 1, "it has met readers");
    // Readers' votes are pending too. The owner names the add once that is overdue.
    let in_doubt = |play: &Play| play.world.replica(owner, OWNER).unwrap().in_doubt;
    play.read_until(|play| in_doubt(play).iter().any(|it| it.attempt == add));
    assert_eq!(play.times(Counter::LeaseGranted), 0);
    await_lease(&mut play);
    play.end();
}

#[test]
fn no_append_slips_in_behind_a_grant_that_has_yet_to_commit() {
    let (mut play, gateway) = with_deaf_writer(sharp(usual(), 1_000));
    for follower in play.world.replicas(OWNER) {
        play.world.slow_disk(follower, ms(100), ms(3_000));
    }
    play.read_until(|play| play.times(Counter::LeaseGranted) == 1);
    id_of(&mut play, gateway, 2, ADD);
    play.read_for(ms(1_000));
    assert!(play.times(Counter::CommittedUnderLease) > 0);
    play.end();
}

#[test]
fn a_grant_that_is_lost_with_its_leader_was_never_used() {
    let (mut play, gateway) = with_deaf_writer(sharp(usual(), 4_000));
    let deposed = leader(&play.world, 0);
    play.gateways.retain(|&node| play.world.placement().share_a_region(node, deposed));
    play.gap = ms(1) / 4;
    play.read_for(ms(1));
    let followers =
        Vec::from_iter(play.world.replicas(OWNER).into_iter().filter(|&it| it != deposed));
    let cut = Cut { until: play.world.now() + ms(5_000), holds_messages: false };
    play.world.sever(&[deposed], &followers, cut);
    play.read_until(|play| play.times(Counter::LeaseGranted) == 1);
    // Before it finds a detour to its followers.
    play.wait(ms(5));
    play.world.crash(deposed, Death::Killed, ms(5_000));
    // Nobody reads meanwhile, nor resends a read, so the next leader grants no lease of its own.
    play.world.crash(play.gateways[0], Death::Killed, ms(5_000));
    play.gateways = DIRECTORY.into_iter().filter(|it| !play.gateways.contains(it)).collect();
    play.wait(ms(2_000));
    let writer = play.begin(gateway, 2, ADD);
    play.receipt(writer);
    play.gap = ms(20);
    play.read_for(ms(500));
    play.end();
}

#[test]
fn a_new_leader_keeps_the_leases_of_the_last() {
    let (mut play, gateway) = with_deaf_writer(sharp(usual(), 3_000));
    await_lease(&mut play);
    play.world.crash(leader(&play.world, 0), Death::Killed, ms(4_000));
    play.read_for(ms(1_200));
    play.begin(gateway, 2, ADD);
    play.read_for(ms(3_000));
    play.end_having_seen(Counter::AppendMetLease);
}

/// The version was dated by a clock that is ahead of the readers'.
#[test]
fn a_reader_comes_after_the_version_that_it_saw() {
    let mut play = Play::new(sharp(usual(), 1_500));
    let prepare = intercept(&mut play, 0);
    commit_ahead(&mut play, 0, prepare, ms(900));
    play.wait(ms(150));
    // Only the sample goes to the owner, and it must not bring the owner's time to the others.
    let sampled = Vec::from_iter((0..200).map(|_| play.begin(GATEWAY, 2, &["read $0"])));
    play.wait(ms(200));
    let reader = play.begin(GATEWAY, 1, &["read $0"]);
    assert_eq!(play.share_leased(&[reader]), 1.0);
    play.records(&sampled);
    play.end();
}

/// The gateway wakes with a lease that seems to have time left. Only the witnesses know better.
#[test]
fn a_reader_whose_clock_stood_still_sees_a_write_that_was_answered_meanwhile() {
    let mut plan = sharp(packed_plan(3), 200);
    plan.limits.lease.sample = 16;
    let mut play = Play::leased(plan);
    let home = (1..3).find(|&it| leader(&play.world, it) != GATEWAY).unwrap().into();
    assert_ne!(leader(&play.world, 0), GATEWAY);
    play.wait(ms(500));
    let wakes = play.world.now() + ms(900);
    play.world.freeze(GATEWAY, ms(900));
    play.world.isolate(&[GATEWAY], Cut { until: wakes, holds_messages: false });
    let writer = play.begin(leader(&play.world, 0), 0, REWRITE);
    let written = play.receipt(writer).0.history_id;
    assert!(play.world.now() < wakes);
    assert!(play.world.time_bounds(GATEWAY).is_some_and(|(_, fresh)| fresh < written.time));
    let readers = [(); 3].map(|()| play.begin(GATEWAY, home, &["read $0"]));
    readers.iter().for_each(|&it| assert!(play.receipt(it).0.history_id > written));
    play.end();
}

/// One voter's closed timestamp lies beyond the lease's end, and a write comes between the two.
#[test]
fn whichever_voter_would_pass_the_end_votes_no() {
    for ahead in [1, 2] {
        let mut play = Play::new(sharp(usual(), 300));
        let prepare = intercept(&mut play, ahead);
        await_lease(&mut play);
        play.wait(ms(300));
        commit_ahead(&mut play, ahead as u16, prepare, ms(900));
        play.wait(ms(100));
        let readers = [(); 3].map(|()| play.begin(GATEWAY, 1, &["read $0", "read $2"]));
        play.begin(GATEWAY, 0, REWRITE);
        play.records(&readers);
        play.end_having_seen(Counter::Mistimed);
    }
}

/// A node hears of renewals, and not that the object was written and leased again.
#[test]
fn a_renewal_revives_no_version_that_was_recalled() {
    let mut plan = sharp(usual(), 500);
    // Or the node would forget the old version before the renewals resume.
    plan.timing.lease.reader_patience = ms(700);
    let mut play = Play::leased(plan);
    let host = near(&play.world, 1);
    play.world.network.deaf_to.push((host, Sign::LeaseTable));
    id_of(&mut play, OTHER_GATEWAY, 0, REWRITE);
    play.read_for(ms(1_500));
    play.end_having_seen(Counter::LeasesAskedFor);
}

#[test]
fn an_append_that_was_long_on_its_way_does_not_commit_inside_a_lease_that_was_released() {
    let mut plan = sharp(usual(), 300);
    plan.timing.lease.unread_for = ms(500);
    let mut play = Play::new(plan);
    let mut prepare = intercept(&mut play, 0);
    let time = prepare.attempt.time;
    rename(&mut prepare, time);
    await_lease(&mut play);
    play.wait(ms(1_200));
    assert_eq!(play.world.replica(leader(&play.world, 0), OWNER).unwrap().leases, 0);
    let sender = prepare.coordinator.address;
    forge_request(&mut play.world, sender, 0, LeaderRequest::Prepare(prepare.into()));
    play.wait(ms(2_000));
    assert_eq!(history(&mut play.world, &play.cells[0]).len(), 2);
    play.end();
}

/// The log takes a few entries in a round trip, and renewals fall due faster than that.
#[test]
fn renewals_do_not_pile_up_in_a_log_that_is_slower_than_they_are() {
    let mut plan = sharp(usual(), 8);
    (plan.tuning.append_bytes, plan.limits.entry_bytes, plan.sync_delay) = (1, 1, ms(20));
    let mut play = Play::new(plan);
    play.read_until(|play| play.times(Counter::LeaseGranted) > 0);
    play.wait(ms(2_000));
    let footprint = play.world.footprint(leader(&play.world, 0)).unwrap();
    assert!(
        footprint["leader's leases"] > 0 && footprint["proposed entries"] < 50,
        "{footprint:?}"
    );
}
