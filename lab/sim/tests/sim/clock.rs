//! Nodes that know the time only roughly.

use std::time::Duration;

use hopwire_check::probe;
use hopwire_consensus::Tuning;
use hopwire_model::{ControllerId, HistoryId, NodeId};
use hopwire_node::{Priority, Request};
use hopwire_protocol::{Answer, Counter, Failure, Query};
use hopwire_sim::await_drained;
use hopwire_sim::world::{Cut, Death, Notice, World};

use crate::stage::*;

/// Restarts `node`, and delays its first poll of the witnesses by `delay_ms`. Until the next
/// poll gets through, shortly after this returns, its upper bound is that much too high.
fn blur_clock(world: &mut World, node: NodeId, delay_ms: u64) {
    let answered = world.now() + ms(delay_ms);
    world.crash(node, Death::Killed, ms(1));
    world.sever(&[node], &DIRECTORY, Cut { until: answered, holds_messages: true });
    world.run_for(ms(260));
    world.sever(&[node], &DIRECTORY, Cut { until: answered + ms(100), holds_messages: false });
    world.run_for(ms(delay_ms - 160));
}

#[test]
fn a_fresh_read_is_not_called_early_when_the_clock_sharpens_under_it() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let node = world.replicas(ControllerId(1))[0];
    blur_clock(&mut world, node, 2_000);
    let answer = world.ask(node, get(&cell));
    assert!(matches!(answer, Answer::Found { .. }), "{answer:?}");
}

/// Between them they want the floor raised every two milliseconds.
#[test]
fn reads_far_ahead_do_not_flood_a_slow_log() {
    let mut world = stage_tuned(Tuning { append_bytes: 1, ..Tuning::default() });
    let [cell, ..] = open_cells(&mut world);
    for (ahead, node) in (200..=950).step_by(2).zip(world.replicas(ControllerId(0)).iter().cycle())
    {
        let at = Some(HistoryId::cut_at(world.cluster_time() + ms(ahead)));
        let (query, priority) = (Query::Object(cell.parse().unwrap()), Priority::FIRST);
        world.request(
            *node,
            Request::Read {
                query,
                at,
                priority,
                timeout: ms(5_000),
                reader: hopwire_protocol::Reader::unlimited(),
            },
        );
    }
    world.run_for(ms(200));
    world.request(GATEWAY, get(&cell));
    let longest_queue = (0..20).map(|_| {
        world.run_for(ms(100));
        let leader = replica_on(&world, world.replicas(ControllerId(0))[0]).consensus;
        leader.last.index - leader.committed
    });
    let longest_queue = longest_queue.max().unwrap();
    assert!((32..100).contains(&longest_queue), "{longest_queue} entries");
}

/// An attempt is closed by the time that it bears, so one from the future would outlast the calm
/// that a storm allows.
#[test]
fn a_gateway_whose_clock_is_blurred_leaves_no_outcome_that_is_forgotten_late() {
    for delay_ms in [900, 2_000, 5_000] {
        let mut world = stage();
        let [cell, ..] = open_cells(&mut world);
        let node = world.replicas(ControllerId(1))[0];
        blur_clock(&mut world, node, delay_ms);
        assert!(is_committed(&world.ask(node, append(&[&cell], "append"))));
        let remembered = |world: &World| replica_on(world, leader(world, 0)).remembered;
        world.run_for(ms(200));
        assert!(remembered(&world) > 0);
        world.run_for(ms(6_800));
        assert_eq!(remembered(&world), 0, "after a poll that was {delay_ms} ms late");
        await_drained(&mut world);
    }
}

/// Witnesses that disagree do the same to every node at once, for seconds.
#[test]
fn a_clock_that_stays_blurred_delays_a_transaction_and_does_not_turn_it_away() {
    for (delay_ms, stays) in [(2_000, FOR_GOOD), (3_500, ms(1_800))] {
        let mut world = stage();
        let [cell, ..] = open_cells(&mut world);
        let node = world.replicas(ControllerId(1))[0];
        blur_clock(&mut world, node, delay_ms);
        if stays == FOR_GOOD {
            world.lose_polls_of(node);
        } else {
            let cut = Cut { until: world.now() + stays, holds_messages: false };
            world.sever(&[node], &DIRECTORY, cut);
        }
        let answer = world.ask(node, append(&[&cell], "append"));
        assert!(is_committed(&answer), "after a poll that was {delay_ms} ms late: {answer:?}");
        assert!(world.coverage().times(Counter::ClockBlurred) > 0);
    }
}

#[test]
fn a_gateway_that_cannot_reach_the_witnesses_runs_nothing_and_says_so() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let node = world.replicas(ControllerId(1))[0];
    let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
    world.sever(&[node], &DIRECTORY[1..], cut);
    let answer = world.ask(node, append(&[&cell], "append"));
    assert!(matches!(answer, Answer::Failed(Failure::NoClock)), "{answer:?}");
    assert_eq!(history(&mut world, &cell), ["open"]);
}

/// An answer that was slow to come back leaves the lower bound too low instead, and with it the
/// horizon, which then lies below identifiers that clients have already seen.
#[test]
fn identifiers_follow_real_time_at_a_gateway_whose_horizon_is_in_the_past() {
    let mut world = stage();
    let [cell, _, other_cell] = open_cells(&mut world);
    let node = world.replicas(ControllerId(1))[0];
    let answered = world.now() + ms(2_000);
    world.crash(node, Death::Killed, ms(1));
    world.sever(&DIRECTORY, &[node], Cut { until: answered, holds_messages: true });
    world.run_for(ms(260));
    world.lose_polls_of(node);
    world.run_for(ms(1_840));

    let [first, second] = [(GATEWAY, cell), (node, other_cell)].map(|(gateway, cell)| {
        let answer = world.ask(gateway, append(&[&cell], "append"));
        let Answer::Settled { receipt, .. } = answer else { panic!("{answer:?}") };
        receipt.history_id
    });
    assert!(first < second, "{first:?} was acknowledged before {second:?} began");
    assert!(world.coverage().times(Counter::ClockBlurred) > 0);
}

#[test]
fn a_leap_while_the_cluster_runs_delays_transactions_and_turns_none_away() {
    for leap in [Duration::from_secs(3), Duration::from_secs(29 * 86_400)] {
        let mut world = stage();
        let nodes: Vec<_> = world.placement().nodes().collect();
        let fresh: Vec<_> = (0..3).flat_map(|c| cells(&world, c).take(400)).collect();
        if leap > Duration::from_secs(60) {
            world.allow_leap();
        }
        nodes.iter().for_each(|&node| world.set_wall_error(node, leap.as_nanos() as i64));
        let mut notices = world.run_for(ms(15_000));
        for number in 0..fresh.len() {
            let open = send(&fresh[number * 401 % fresh.len()], probe::OPEN, &[], "open");
            world.request(nodes[number % nodes.len()], open);
            notices.extend(world.run_for(ms(8)));
        }
        notices.extend(world.run_for(ms(1_000)));
        let times = notices.iter().map(|notice| match notice {
            Notice::Answered(_, Answer::Settled { receipt, .. }) => receipt.history_id.time,
            other => panic!("across a leap of {leap:?}: {other:?}"),
        });
        let times: Vec<_> = times.collect();
        assert_eq!(times.len(), fresh.len());
        assert!(times[times.len() - 1].since(times[0]) > leap + ms(9_000), "it never leapt");
    }
}
