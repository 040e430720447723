//! Transactions that meet a conflict, on a calm cluster.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_check::probe;
use hopwire_model::Layout;
use hopwire_node::Request;
use hopwire_protocol::{Answer, Counter, Failure};
use hopwire_sim::world::{Notice, World};
use hopwire_sim::{Cluster, Plan};

use crate::stage::*;

fn attempts(notices: &[Notice]) -> Vec<u16> {
    let attempts = notices.iter().map(|notice| match notice {
        Notice::Answered(_, Answer::Settled { receipt, .. }) => receipt.record.attempts,
        other => panic!("{other:?}"),
    });
    attempts.collect()
}

/// Sends `count` requests, a millisecond apart, from every region.
fn rush(world: &mut World, count: usize, request: impl Fn(&str) -> Request) -> Vec<Notice> {
    let mut notices = Vec::new();
    for number in 0..count {
        world.request(DIRECTORY[number % 3], request(&number.to_string()));
        notices.extend(world.run_for(ms(1)));
    }
    notices.extend(world.run_for(ms(500)));
    notices
}

#[test]
fn a_rush_of_rewrites_on_a_cold_cell_loses_one_vote_each_until_the_cell_is_marked() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let attempts = attempts(&rush(&mut world, 600, |key| append(&[&cell], key)));
    assert_eq!(attempts.len(), 600);
    assert!(attempts.iter().all(|&attempts| attempts <= 2));
    assert!(attempts[500..].iter().all(|&attempts| attempts == 1));
    assert_eq!(world.coverage().times(Counter::BatchFell), 0);
}

/// The last answers come within 3 ms of the end of `rush`. One time in four, nine take another batch.
#[test]
fn a_rush_over_hot_cells_on_three_controllers_settles_in_one_order() {
    const ROUNDS: u64 = 40;
    let in_time = (0..ROUNDS).filter(|round| {
        let mut world = stage();
        let cells = open_cells(&mut world);
        world.run_for(ms(37 * round));
        let in_time = attempts(&rush(&mut world, 90, |key| append(&cells.each_ref(), key))).len();
        assert_eq!(in_time + attempts(&world.run_for(ms(200))).len(), 90);
        let [first, second, third] = cells.map(|cell| history(&mut world, &cell));
        assert!(first.len() == 91 && first == second && second == third);
        in_time == 90
    });
    let in_time = in_time.count() as u64;
    assert!(in_time >= ROUNDS / 2, "only {in_time} were in time");
}

/// Only a timeout used to part them.
#[test]
fn two_that_each_need_what_the_other_changes_settle_at_once() {
    cross_two(stage);
}

/// Open: see journal/stalls-that-seeds-found.md. About a third of all seeds show it.
#[test]
#[should_panic(expected = "one is late")]
fn so_they_do_on_any_seed() {
    (2..60).for_each(|seed| cross_two(|| stage_planned(Plan::ordinary(seed, 3))));
}

fn cross_two(stage: impl Fn() -> World) {
    for (lead_ms, needs_tallies) in
        [(0, true), (10, true), (25, true), (0, false), (10, false), (25, false)]
    {
        let mut world = stage();
        let [first, second, third] = open_cells(&mut world);
        for (gateway, changed, read) in
            [(GATEWAY, &first, &second), (OTHER_GATEWAY, &second, &first)]
        {
            let steps = match needs_tallies {
                true => [format!("force {changed} {third} 1"), format!("balance {read}")],
                false => [format!("append {changed}"), format!("read {read}")],
            };
            world.request(gateway, send(changed, probe::RUN, &steps, "crossed"));
            world.run_for(ms(lead_ms));
        }
        // A reservation's life alone is 500 ms.
        assert_eq!(
            attempts(&world.run_for(DATING + 2 * BACKING + ms(400))).len(),
            2,
            "one is late"
        );
    }
}

#[test]
fn a_query_that_travels_for_longer_than_a_vote_may_take_still_commits_beside_payments() {
    let cluster = Cluster::apart(3, Layout::Homed);
    let mut world = stage_planned(Plan { cluster, ..Plan::ordinary(1, 3) });
    let mut owned = [0, 1, 2].map(|owner| cells(&world, owner));
    let all = Vec::from_iter((0..45).map(|number| owned[number % 3].next().unwrap()));
    for cell in &all {
        assert!(is_committed(&world.ask(GATEWAY, send(cell, probe::OPEN, &[], "open"))));
    }
    let steps = Vec::from_iter(all.iter().map(|cell| format!("balance {cell}")));
    let sum = world.request(GATEWAY, send(&all[0], probe::RUN, &steps, "sum"));
    let answer = (0..100).find_map(|number| {
        let pay = [format!("force {} {} 1", all[number % 45], all[(number + 7) % 45])];
        world
            .request(OTHER_GATEWAY, send(&all[number % 45], probe::RUN, &pay, &number.to_string()));
        world.run_for(ms(50)).into_iter().find_map(|notice| match notice {
            Notice::Answered(ticket, answer) if Some(ticket) == sum => Some(answer),
            _ => None,
        })
    });
    assert!(answer.as_ref().is_some_and(is_committed), "{answer:?}");
    assert_eq!(world.coverage().times(Counter::RanAtSnapshot), 1);
}

/// Five sends a millisecond. Returns how long each had waited, and when it was answered after the flood's end.
fn flood_one_cell(sends: usize) -> Vec<(Duration, Duration)> {
    let mut plan = Plan::ordinary(1, 3);
    plan.limits.lane.capacity = 2_000_000;
    let mut world = stage_planned(plan);
    let [flooded, other, _] = open_cells(&mut world);
    let end = world.now() + ms(1) / 5 * sends as u32;
    let (mut sent, mut waits, mut shed) = (BTreeMap::new(), Vec::new(), 0);
    for number in 0..sends + 5_000 {
        if number < sends {
            let cell = if number % 50 == 0 { &other } else { &flooded };
            let ticket = world.request(DIRECTORY[number % 3], append(&[cell], &number.to_string()));
            sent.insert(ticket.unwrap(), world.now());
        }
        for notice in world.run_for(ms(1) / 5) {
            let Notice::Answered(ticket, answer) = notice else { panic!("{notice:?}") };
            let is_shed =
                matches!(answer, Answer::Failed(Failure::Contended(it)) if it.as_str() == flooded);
            shed += usize::from(is_shed);
            waits.push((
                world.now() - sent.remove(&ticket).unwrap(),
                world.now().saturating_sub(end),
            ));
        }
    }
    assert!(
        sent.is_empty() && (100..sends - 100).contains(&shed),
        "{shed} of {} were shed",
        waits.len()
    );
    assert_eq!(history(&mut world, &other).len(), 1 + sends.div_ceil(50));
    waits
}

#[test]
fn a_flood_on_one_cell_is_shed_and_another_hot_cell_is_not() {
    let longest = flood_one_cell(2_000).into_iter().map(|(wait, _)| wait).max().unwrap();
    assert!(longest < ms(700), "a send waited for {longest:?}");
}

/// Wherever among the batches the flood ends.
#[test]
fn a_lane_has_answered_all_within_half_a_second_of_a_floods_end() {
    for sends in (2_000..3_000).step_by(25) {
        let last = flood_one_cell(sends).into_iter().map(|(_, after)| after).max().unwrap();
        assert!(last <= ms(500), "an answer came {last:?} after the flood");
    }
}

/// On short links each is answered so soon that the next follows it as closely as in a flood.
#[test]
fn sends_that_come_one_at_a_time_after_a_flood_are_not_throttled() {
    let mut plan = Plan::ordinary(1, 3);
    (plan.limits.lane.capacity, plan.link_delay) = (200_000, ms(0));
    let mut world = stage_planned(plan);
    let [cell, ..] = open_cells(&mut world);
    let mut answered = 0;
    for number in 0..1_000 {
        world.request(OTHER_GATEWAY, append(&[&cell], &format!("flood-{number}")));
        answered += world.run_for(ms(1) / 20).len();
    }
    answered += world.run_for(ms(100)).len();
    assert_eq!(answered, 1_000);
    assert!(world.coverage().times(Counter::Throttled) > 0, "a flood is still throttled");

    let handed_over = world.coverage().times(Counter::HandedOver);
    for number in 0..20 {
        let answer = world.ask(OTHER_GATEWAY, append(&[&cell], &format!("alone-{number}")));
        assert!(is_committed(&answer), "send {number}: {answer:?}");
    }
    assert_eq!(world.coverage().times(Counter::HandedOver), handed_over + 20);
}

/// The timeouts end them at every stage: on the way to the lane, in it, and in the vote.
#[test]
fn transactions_whose_clients_stop_waiting_leave_no_reservation_behind() {
    let mut world = stage();
    let [first, second, _] = open_cells(&mut world);
    for number in 0..40 {
        let request = append(&[&first, &second], &number.to_string());
        world.request(DIRECTORY[number % 3], within(ms(20 + 10 * number as u64), request));
    }
    let notices = world.run_for(ms(430));
    assert_eq!(notices.len(), 40);
    assert!(notices.iter().any(|notice| matches!(notice, Notice::Answered(_, Answer::Failed(_)))));
    world.run_for(ms(150));
    for node in world.placement().nodes() {
        assert_eq!(
            world.footprint(node).unwrap().get("reservations").unwrap_or(&0),
            &0,
            "{node:?}"
        );
    }
    // A lane keeps its copies for a second.
    world.run_for(ms(1_100));
    for node in world.placement().nodes() {
        assert!(world.status(node).unwrap().is_idle, "{node:?} is not idle");
    }
}

/// A leader forgets a lane sooner than the lane forgets an object.
#[test]
fn conflicts_that_come_now_and_then_wait_for_no_timeout() {
    let mut world = stage();
    let [_, cell, _] = open_cells(&mut world);
    let waits = [0, 200, 400, 600, 800, 1_000, 1_200].map(|gap_ms| {
        world.run_for(ms(gap_ms));
        let sent = world.now();
        for gateway in DIRECTORY {
            world.request(gateway, append(&[&cell], &format!("{gap_ms} {gateway:?}")));
        }
        for _ in DIRECTORY {
            let notice = world.run_until(sent + ms(2_000));
            assert!(matches!(notice, Some(Notice::Answered(_, answer)) if is_committed(&answer)));
        }
        world.now() - sent
    });
    assert!(waits[1..].iter().all(|&wait| wait < waits[1] + ms(40)), "{waits:?}");
}
