//! What a send is told when time leaps while it is under way.

use std::time::Duration;

use hopwire_check::probe;
use hopwire_lane::{HandOverId, Return};
use hopwire_model::{ControllerId, NodeId};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Counter, Failure};
use hopwire_sim::Plan;
use hopwire_sim::world::{Cut, Notice, Sign, World};

use crate::retention::{RETENTION, SLACK, pass, stage_with_short_retention};
use crate::stage::*;

#[test]
fn sends_that_a_leap_overtakes_are_told_that_they_are_too_old_and_not_contended() {
    let (mut world, _) = stage_with_short_retention();
    pass(&mut world, RETENTION + SLACK);
    world.allow_leap();
    world.placement().nodes().for_each(|node| world.set_wall_error(node, 3_600_000_000_000));
    world.run_for(ms(18_000));
    let (mut notices, mut has_stopped) = (Vec::new(), false);
    for (number, cell) in cells(&world, 0).skip(5).take(600).collect::<Vec<_>>().iter().enumerate()
    {
        world.request([GATEWAY, OTHER_GATEWAY][number % 2], send(cell, probe::OPEN, &[], "open"));
        notices.extend(world.run_for(ms(10)));
        // What one gateway has under way is held until the other's sends have raised the floor.
        if !has_stopped && !world.status(GATEWAY).unwrap().ready {
            let cut = Cut { until: world.now() + ms(700), holds_messages: true };
            world.sever(&[GATEWAY], &world.replicas(ControllerId(0)), cut);
            has_stopped = true;
        }
    }
    notices.extend(world.run_for(ms(5_000)));
    let failures = notices.iter().filter_map(|notice| match notice {
        Notice::Answered(_, Answer::Failed(failure)) => Some(failure),
        _ => None,
    });
    let failures: Vec<_> = failures.collect();
    assert!(failures.contains(&&Failure::TooOld), "{failures:?}");
    assert!(!failures.iter().any(|it| matches!(it, Failure::Contended(_))), "{failures:?}");
}

#[test]
fn nor_are_those_that_had_met_a_conflict_before_the_leap() {
    let (mut world, _) = stage_with_short_retention();
    let pairs = Vec::from_iter(cells(&world, 0).zip(cells(&world, 1)).skip(5).take(300));
    for cell in pairs.iter().flat_map(|(one, other)| [one, other]) {
        world.request(GATEWAY, send(cell, probe::OPEN, &[], "open"));
    }
    pass(&mut world, RETENTION + SLACK);
    world.allow_leap();
    world.placement().nodes().for_each(|node| world.set_wall_error(node, 3_600_000_000_000));
    world.run_for(ms(18_000));
    let (mut notices, mut has_stopped) = (Vec::new(), false);
    for (one, other) in &pairs {
        world.request(GATEWAY, append(&[one, other], "first"));
        world.request(OTHER_GATEWAY, append(&[other, one], "second"));
        notices.extend(world.run_for(ms(20)));
        has_stopped |= !world.status(GATEWAY).unwrap().ready;
    }
    notices.extend(world.run_for(ms(5_000)));
    let failures = Vec::from_iter(notices.iter().filter_map(|notice| match notice {
        Notice::Answered(_, Answer::Failed(failure)) => Some(failure),
        _ => None,
    }));
    assert!(has_stopped && failures.contains(&&Failure::TooOld), "{failures:?}");
    assert!(!failures.iter().any(|it| matches!(it, Failure::Contended(_))), "{failures:?}");
}

/// Rivals are sent until time has leapt by an hour, from when `fault` returns.
/// Returns the failures that come after the leap.
fn failures_in_a_leap(plan: Plan, timeout: Duration, fault: impl Fn(&mut World)) -> Vec<Failure> {
    let mut world = stage_planned(with_retention(RETENTION, plan));
    let [one, other, _] = open_cells(&mut world);
    pass(&mut world, RETENTION + SLACK);
    world.allow_leap();
    world.placement().nodes().for_each(|node| world.set_wall_error(node, 3_600_000_000_000));
    fault(&mut world);
    let (before, end, mut failures) = (world.cluster_time(), world.now() + ms(15_000), Vec::new());
    let mut has_stopped = false;
    while world.now() < end {
        let key = format!("{:?}", world.now());
        let Request::Send { call, priority, .. } = append(&[&one, &other], &key) else { panic!() };
        let has_leapt = world.cluster_time() > before + FOR_GOOD;
        has_stopped |= has_leapt || !world.status(GATEWAY).unwrap().ready;
        if !has_stopped {
            world.request(GATEWAY, Request::Send { call, priority, timeout, is_traced: false });
        }
        for notice in world.run_for(ms(20)) {
            if let (true, Notice::Answered(_, Answer::Failed(failure))) = (has_leapt, notice) {
                failures.push(failure);
            }
        }
    }
    failures
}

#[track_caller]
fn demand_no_contention(failures: &[Failure]) {
    assert!(!failures.iter().any(|it| matches!(it, Failure::Contended(_))), "{failures:?}");
    assert!(failures.contains(&Failure::TooOld), "{failures:?}");
}

/// The leap ends their hand-overs, and they have no time left for another try.
#[test]
fn nor_are_those_that_a_lane_returns_after_the_leap() {
    // The leap meets such a hand-over in about one run of ten. Every run until then is judged too.
    let mut failures = Vec::new();
    for seed in 3..103 {
        let plan = Plan { link_delay: ms(100), ..Plan::ordinary(seed, 3) };
        failures.extend(failures_in_a_leap(plan, ms(1_500), |it| _ = it.run_for(ms(15_000))));
        if failures.contains(&Failure::TooOld) {
            break;
        }
    }
    demand_no_contention(&failures);
    let failures = failures_in_a_leap(Plan::ordinary(1, 3), ms(5_000), |world| {
        world.run_for(ms(19_000));
        world.lose_all(Sign::Grant);
    });
    demand_no_contention(&failures);
}

/// It has kept losing, for want of room for its letter. Its gateway's last poll is from before the
/// leap was decided, and its last prepare is held until the leap has raised the floor.
#[test]
fn nor_at_a_gateway_that_has_not_heard_of_the_leap() {
    for held in [1_800, 2_000, 2_200] {
        let mut plan = with_retention(RETENTION, with_room_for_letters(5, Plan::ordinary(4, 3)));
        plan.timing.give_up_after = ms(60_000);
        let mut world = stage_planned(plan);
        let [cell, ..] = open_cells(&mut world);
        let steps = [format!("post {cell} 36000000 read {cell}")];
        for key in 0..4 {
            settled(world.ask(GATEWAY, send(&cell, probe::RUN, &steps, &key.to_string())));
        }
        pass(&mut world, RETENTION + SLACK);
        world.allow_leap();
        world.placement().nodes().for_each(|node| world.set_wall_error(node, 3_600_000_000_000));
        let gateway = sibling(&world, leader(&world, 1), 1);
        world.run_for(ms(14_800));
        world.lose_polls_of(gateway);
        world.run_for(ms(4_000));
        let ticket = world.request(gateway, send(&cell, probe::RUN, &steps, "more"));
        world.run_for(ms(800));
        run_until_shown(&mut world, Sign::Hop, 2);
        let cut = Cut { until: world.now() + ms(held), holds_messages: true };
        world.sever(&[gateway], &world.others(&[gateway]), cut);
        let mut notices = Vec::new();
        for other in cells(&world, 0).skip(5).take(450) {
            world.request(OTHER_GATEWAY, send(&other, probe::OPEN, &[], "open"));
            notices.extend(world.run_for(ms(10)));
        }
        let answer = notices.into_iter().find_map(|notice| match notice {
            Notice::Answered(to, answer) if Some(to) == ticket => Some(answer),
            _ => None,
        });
        let is_true = matches!(
            answer,
            Some(Answer::Failed(Failure::TooOld | Failure::Unknown | Failure::NoClock))
        );
        assert!(is_true, "held for {held} ms: {answer:?}");
    }
}

/// The gateway has the new time before they come. Each keeps losing, for want of room for its letter.
/// Only those that have time for a try after that second can tell that the leap was not the cause.
#[test]
fn nor_are_those_that_come_within_a_second_after_the_leap() {
    let plan = with_retention(RETENTION, with_room_for_letters(5, Plan::ordinary(4, 3)));
    let mut world = stage_planned(plan);
    let [cell, ..] = open_cells(&mut world);
    let steps = [format!("post {cell} 36000000 read {cell}")];
    let post = |key: u64| send(&cell, probe::RUN, &steps, &key.to_string());
    (1..5).for_each(|key| _ = settled(world.ask(GATEWAY, post(key))));
    pass(&mut world, RETENTION + SLACK);
    world.allow_leap();
    world.placement().nodes().for_each(|node| world.set_wall_error(node, 3_600_000_000_000));
    for is_ready in [false, true] {
        assert!((0..30_000).any(|_| {
            world.run_for(ms(1));
            world.status(GATEWAY).unwrap().ready == is_ready
        }));
    }
    let mut notices = Vec::new();
    let tickets = [(10, 900), (0, 5_000), (800, 5_000), (700, 900)].map(|(pause, timeout)| {
        notices.extend(world.run_for(ms(pause)));
        world.request(GATEWAY, within(ms(timeout), post(pause)))
    });
    notices.extend(world.run_for(ms(6_000)));
    let failures = tickets.map(|ticket| {
        notices.iter().find_map(|notice| match notice {
            Notice::Answered(to, Answer::Failed(failure)) if Some(*to) == ticket => Some(failure),
            _ => None,
        })
    });
    use Failure::{Contended, TooOld};
    assert_eq!(failures[0], Some(&TooOld));
    assert!(failures[1..].iter().all(|it| matches!(it, Some(Contended(_)))), "{failures:?}");
}

fn within(timeout: Duration, send: Request) -> Request {
    let Request::Send { call, priority, .. } = send else { panic!("it is no send") };
    Request::Send { call, priority, timeout, is_traced: false }
}

/// Posts without room use up their patience, one every 10 ms, while time leaps by `seconds`. Returns
/// what each is told, and whether any node had the new time by then.
fn posts_that_give_up_around_a_leap(seconds: u32, timeout: Duration) -> Vec<(Answer, bool)> {
    let mut world = stage_planned(with_room_for_letters(5, Plan::ordinary(4, 3)));
    let posters: Vec<_> = cells(&world, 0).take(200).collect();
    for cell in &posters {
        settled(world.ask(GATEWAY, send(cell, probe::OPEN, &[], "open")));
    }
    let post = |key: usize| {
        let cell = &posters[key % posters.len()];
        let steps = [format!("post {cell} 36000000 read {cell}")];
        within(timeout, send(cell, probe::RUN, &steps, &key.to_string()))
    };
    (0..4).for_each(|key| _ = settled(world.ask(GATEWAY, within(ms(5_000), post(key)))));
    let (began, before) = (world.now(), world.cluster_time());
    let has_leapt =
        |world: &World| world.cluster_time() > before + (world.now() - began) + ms(2_000);
    let error = i64::from(seconds) * 1_000_000_000;
    world.placement().nodes().for_each(|node| world.set_wall_error(node, error));
    world.run_for(ms(17_000));
    assert!(!has_leapt(&world));
    let (mut answers, keys) = (Vec::new(), 4..704);
    for key in keys.start..keys.end + 400 {
        if keys.contains(&key) {
            world.request(GATEWAY, post(key));
        }
        let until = world.now() + ms(10);
        while let Some(notice) = world.run_until(until) {
            if let Notice::Answered(_, answer) = notice {
                answers.push((answer, has_leapt(&world)));
            }
        }
    }
    assert_eq!(answers.len(), keys.len());
    assert!(!answers[0].1 && answers[keys.len() - 1].1, "they must span the leap");
    answers
}

#[test]
fn a_send_that_gives_up_during_a_short_leap_is_told_of_the_contention() {
    for timeout in [2_000, 5_000].map(ms) {
        for (answer, _) in posts_that_give_up_around_a_leap(4, timeout) {
            assert!(matches!(answer, Answer::Failed(Failure::Contended(_))), "{answer:?}");
        }
    }
}

#[test]
fn one_that_gives_up_during_a_long_leap_is_not_too_old_before_time_has_leapt() {
    for (answer, has_leapt) in posts_that_give_up_around_a_leap(50, ms(5_000)) {
        match answer {
            Answer::Failed(Failure::Contended(_)) => {}
            Answer::Failed(Failure::TooOld) if has_leapt => {}
            _ => panic!("{answer:?}, with the new time: {has_leapt}"),
        }
    }
}

/// Its deadline comes while it waits for the new time. See journal/bugs/unreachable-during-a-leap.md.
#[test]
fn nor_is_one_whose_timeout_ends_during_the_leap() {
    for timeout in [100, 150, 200, 250, 300, 400, 500, 600, 700].map(ms) {
        for (answer, has_leapt) in posts_that_give_up_around_a_leap(50, timeout) {
            let is_too_old = matches!(answer, Answer::Failed(Failure::TooOld));
            assert!(has_leapt || !is_too_old, "too old before time had leapt");
        }
    }
}

/// The gateway has been told that a leap is due, and then loses the time for good. Posts keep losing
/// until then, for want of room for their letters.
#[test]
fn a_leap_that_is_only_due_does_not_hide_a_lost_directory() {
    for seconds in [4, 50] {
        let mut plan = with_room_for_letters(5, Plan::ordinary(4, 3));
        plan.timing.give_up_after = ms(10_000);
        let mut world = stage_planned(plan);
        let [cell, ..] = open_cells(&mut world);
        let steps = [format!("post {cell} 36000000 read {cell}")];
        let post = |key: u64| within(ms(30_000), send(&cell, probe::RUN, &steps, &key.to_string()));
        (0..4).for_each(|key| _ = settled(world.ask(GATEWAY, post(key))));
        let (gateway, error) = (leader(&world, 1), seconds * 1_000_000_000);
        world.placement().nodes().for_each(|node| world.set_wall_error(node, error));
        world.run_for(ms(16_500));
        let ticket = world.request(gateway, post(4));
        world.run_for(ms(1_000));
        world.isolate(&DIRECTORY, Cut { until: world.now() + ms(60_000), holds_messages: false });
        let answer = world.run_for(ms(30_000)).into_iter().find_map(|notice| match notice {
            Notice::Answered(to, answer) if Some(to) == ticket => Some(answer),
            _ => None,
        });
        assert!(matches!(answer, Some(Answer::Failed(Failure::NoClock))), "{answer:?}");
    }
}

fn lose_the_hand_over_of_one_of_two_rivals(
    world: &mut World,
    cell: &String,
) -> (NodeId, HandOverId) {
    for key in ["one", "other"] {
        world.request(GATEWAY, append(&[cell], key));
    }
    lose_next_hand_over(world)
}

/// A lane ignores a hand-over that reaches it after its deadline, which to the gateway is the same
/// as if it were lost. See journal/bugs/waits-that-outlast-a-leap.md.
#[test]
fn a_gateway_stops_waiting_for_a_hand_over_whose_deadline_a_leap_has_passed() {
    let mut plan = Plan::ordinary(1, 3);
    // A detour and a vague clock stretch the usual wait to this.
    plan.timing.lane_timeout = ms(6_800);
    let mut world = stage_planned(plan);
    let [cell, ..] = open_cells(&mut world);
    world.placement().nodes().for_each(|node| world.set_wall_error(node, 21_000_000_000));
    world.run_for(ms(19_000));
    let before = world.cluster_time();
    lose_the_hand_over_of_one_of_two_rivals(&mut world, &cell);
    let notices = world.run_for(ms(5_000));
    assert!(world.cluster_time() > before + ms(21_000), "time did not leap meanwhile");
    assert_eq!(world.coverage().times(Counter::HandOverUnanswered), 1);
    let is_done = |notice: &Notice| matches!(notice, Notice::Answered(_, it) if is_committed(it));
    assert!(!notices.is_empty() && notices.iter().all(is_done), "{notices:?}");
    assert_eq!(history(&mut world, &cell).len(), 3);
}

/// The lane's answer is that of a node which has made a leap that the gateway has yet to hear of.
#[test]
fn a_writer_waits_no_longer_than_a_second_for_a_lease_that_is_dated_after_a_leap() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let hand_over = lose_the_hand_over_of_one_of_two_rivals(&mut world, &cell);
    let leased = Return::Leased(cell.parse().unwrap(), world.cluster_time() + ms(22_000));
    forge_return(&mut world, hand_over, leased);
    world.run_for(ms(2_500));
    assert_eq!(world.coverage().times(Counter::WriterAwaitedLease), 1);
    assert_eq!(history(&mut world, &cell).len(), 3, "the writer still waits");
}

/// Its owner's build may give longer leases than the gateway's.
#[test]
fn a_writer_waits_out_a_lease_that_is_longer_than_its_own_nodes_term() {
    let mut plan = Plan::ordinary(1, 3);
    plan.timing.lease.term = ms(20);
    let mut world = stage_planned(plan);
    let [cell, ..] = open_cells(&mut world);
    let hand_over = lose_the_hand_over_of_one_of_two_rivals(&mut world, &cell);
    let end = world.cluster_time() + ms(900);
    forge_return(&mut world, hand_over, Return::Leased(cell.parse().unwrap(), end));
    world.ambush = Some((Sign::Hop, 0));
    let is_a_launch = |notice: &Notice| matches!(notice, Notice::Sprung { .. });
    assert!(!world.run_for(ms(700)).iter().any(is_a_launch), "it did not wait for the lease");
    assert!(world.run_for(ms(300)).iter().any(is_a_launch), "it was not tried again");
}
