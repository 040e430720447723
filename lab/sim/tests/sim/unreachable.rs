//! Controller 2 is cut off just as a transaction asks for its vote.

use hopwire_check::{Call, probe};
use hopwire_model::encoding::encode;
use hopwire_model::{ControllerId, NodeId};
use hopwire_node::{Limits, Priority, Request};
use hopwire_protocol::{Answer, Counter, Failure, Message, ToNode};
use hopwire_sim::world::{Cut, Death, Notice, Sign, World};
use hopwire_sim::{Plan, await_drained, interface};

use crate::stage::*;

const LOST: ControllerId = ControllerId(2);

fn names_the_lost(answer: &Answer) -> bool {
    matches!(answer, Answer::Failed(Failure::Unreachable(LOST)))
}

#[test]
fn transactions_that_do_not_need_it_carry_on_even_on_objects_that_a_stuck_one_held() {
    let mut world = stage();
    let [near, other, lost] = open_cells(&mut world);
    world.request(GATEWAY, append(&[&near, &lost], "stuck"));
    run_until_shown(&mut world, Sign::Prepare, 1);
    cut_off(&mut world, LOST.0);
    world.run_for(ms(200));
    assert_eq!(pending(&world, 0), 1);

    world.request(OTHER_GATEWAY, append(&[&near, &other], "behind"));
    let notices = world.run_for(ms(2_000));
    let [Notice::Answered(_, behind), Notice::Answered(_, stuck)] = &notices[..] else {
        panic!("{notices:?}");
    };
    assert!(is_committed(behind) && names_the_lost(stuck), "{notices:?}");

    assert!(names_the_lost(&world.ask(GATEWAY, append(&[&near, &lost], "late"))));
    assert!(names_the_lost(&world.ask(GATEWAY, get(&lost))));
    assert!(is_committed(&world.ask(GATEWAY, append(&[&other, &near], "later"))));

    world.heal();
    await_drained(&mut world);
    assert_eq!(history(&mut world, &near), ["open", "behind", "later"]);
    assert_eq!(history(&mut world, &lost), ["open"]);
}

#[test]
fn with_no_coordinator_and_no_word_from_the_directory_the_holds_stay_and_are_shown() {
    let mut world = stage();
    let [near, other, lost] = open_cells(&mut world);
    world.lose_all(Sign::Referral);
    world.request(GATEWAY, append(&[&near, &lost], "stuck"));
    run_until_shown(&mut world, Sign::Seal, 2);
    cut_off(&mut world, LOST.0);
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    // Far longer than an attempt stays open, or an outcome is usually remembered.
    world.run_for(ms(60_000));

    let leader = replica_on(&world, world.replicas(ControllerId(0))[0]);
    let [in_doubt] = &leader.in_doubt[..] else { panic!("{leader:?}") };
    assert_eq!(in_doubt.holds, [near.parse().unwrap()]);
    assert_eq!(in_doubt.waiting_for, [LOST]);
    assert!(is_committed(&world.ask(OTHER_GATEWAY, append(&[&other], "elsewhere"))));

    // Both seals had already left.
    world.heal();
    await_drained(&mut world);
    assert_eq!(history(&mut world, &near), ["open", "stuck"]);
    assert_eq!(history(&mut world, &lost), ["open", "stuck"]);
}

#[test]
fn a_read_that_waits_on_an_attempt_in_doubt_names_the_controller_that_is_lost() {
    let mut world = stage();
    let [near, _, lost] = open_cells(&mut world);
    world.lose_all(Sign::Referral);
    world.request(GATEWAY, append(&[&near, &lost], "stuck"));
    run_until_shown(&mut world, Sign::Prepare, 2);
    cut_off(&mut world, LOST.0);
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    world.run_for(ms(200));

    let answer = world.ask(OTHER_GATEWAY, get(&near));
    assert!(names_the_lost(&answer), "{answer:?}");
}

#[test]
fn a_read_that_gives_up_before_any_inquiry_names_the_controller_that_is_lost() {
    for (gateway, timeout) in [0, 1, 2].into_iter().flat_map(|n| [(n, 300), (n, 700)]) {
        let mut world = stage();
        let [near, other, lost] = open_cells(&mut world);
        world.lose_all(Sign::Referral);
        world.request(GATEWAY, append(&[&near, &other, &lost], "stuck"));
        run_until_shown(&mut world, Sign::Prepare, 3);
        cut_off(&mut world, LOST.0);
        world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
        world.run_for(ms(100));

        let read =
            interface::request(&Call::Get { object: near, at: None }, Priority::FIRST, ms(timeout));
        let answer = world.ask(world.replicas(ControllerId(0))[gateway], read);
        assert!(names_the_lost(&answer), "at {gateway:?}, in {timeout} ms: {answer:?}");
    }
}

/// What sends are told from `since_ms` after every sync of controller 1 began to take `sync_ms`.
fn failures_of_a_slow_controller(sync_ms: u64, since_ms: usize) -> Vec<Failure> {
    let mut world = stage();
    let names = Vec::from_iter(cells(&world, 0).zip(cells(&world, 1)).take(80));
    for cell in names.iter().flat_map(|(first, second)| [first, second]) {
        settled(world.ask(GATEWAY, send(cell, probe::OPEN, &[], "open")));
    }
    for node in world.replicas(ControllerId(1)) {
        world.slow_disk(node, ms(sync_ms), FOR_GOOD);
    }
    let mut failures = Vec::new();
    for (turn, (first, second)) in names.iter().enumerate() {
        if turn * 100 == since_ms {
            failures.clear();
        }
        world.request(GATEWAY, append(&[first, second], "slow"));
        failures.extend(world.run_for(ms(100)).into_iter().filter_map(|notice| match notice {
            Notice::Answered(_, Answer::Failed(failure)) => Some(failure),
            _ => None,
        }));
    }
    failures
}

/// Its first vote takes four syncs.
#[test]
fn a_controller_that_votes_all_the_time_but_too_late_is_called_overloaded() {
    let failures = failures_of_a_slow_controller(400, 1_800);
    assert!(!failures.iter().any(|it| matches!(it, Failure::Unreachable(_))), "{failures:?}");
    assert!(failures.contains(&Failure::Overloaded(Some(ControllerId(1)))), "{failures:?}");
}

#[test]
fn a_slow_controller_is_called_overloaded_even_before_its_first_late_vote() {
    // At 400 ms it is a close race between that vote and the first refusal.
    let failures = [400, 560].map(|sync_ms| failures_of_a_slow_controller(sync_ms, 0)).concat();
    let is_misnamed = failures.iter().any(|it| matches!(it, Failure::Unreachable(_)));
    assert!(!is_misnamed, "it is called unreachable: {failures:?}");
}

/// The gateway of the reads has had no vote from it at all, and one of its replicas is dead.
#[test]
fn a_slow_controller_is_called_overloaded_by_a_node_that_only_reads() {
    let mut world = stage();
    let ([_, cell, _], first) = (open_cells(&mut world), leader(&world, 1));
    let [dead, slow] = [1, 2].map(|step| sibling(&world, first, step));
    world.crash(dead, Death::Killed, FOR_GOOD);
    [first, slow].into_iter().for_each(|node| world.slow_disk(node, ms(500), FOR_GOOD));
    let read = Call::Get { object: cell, at: None };
    let mut failures = Vec::new();
    for turn in 0..60 {
        world.request(OTHER_GATEWAY, interface::request(&read, Priority::FIRST, ms(500)));
        failures.extend(world.run_for(ms(100)).into_iter().filter_map(|notice| match notice {
            Notice::Answered(_, Answer::Failed(failure)) if turn >= 10 => Some(failure),
            _ => None,
        }));
    }
    let is_right = |it: &Failure| *it == Failure::Overloaded(Some(ControllerId(1)));
    assert!(!failures.is_empty() && failures.iter().all(is_right), "{failures:?}");
}

#[test]
fn a_controller_whose_leader_loses_both_followers_is_never_called_overloaded() {
    for timeout in [100, 300, 800, 5_000] {
        let mut world = stage();
        let ([near, _, far], first) = (open_cells(&mut world), leader(&world, LOST.0));
        let mut notices = Vec::new();
        for turn in 0..100 {
            for step in (1..3).filter(|_| turn == 20) {
                world.pause(sibling(&world, first, step), FOR_GOOD);
            }
            let Request::Send { call, priority, .. } = append(&[&far, &near], &turn.to_string())
            else {
                unreachable!()
            };
            let read = Call::Get { object: far.clone(), at: None };
            world.request(
                GATEWAY,
                Request::Send { call, priority, timeout: ms(timeout), is_traced: false },
            );
            world.request(GATEWAY, interface::request(&read, Priority::FIRST, ms(timeout)));
            notices.extend(world.run_for(ms(200)));
        }
        notices
            .retain(|it| matches!(it, Notice::Answered(_, Answer::Failed(Failure::Overloaded(_)))));
        assert!(notices.is_empty(), "in {timeout} ms: {notices:?}");
    }
}

#[test]
fn a_controller_with_little_work_that_loses_replicas_is_never_called_overloaded() {
    for (seats, timeout) in [1, 2, 3].into_iter().flat_map(|n| [100, 300, 800].map(|t| (n, t))) {
        let mut world = stage();
        let ([near, _, far], first) = (open_cells(&mut world), leader(&world, LOST.0));
        let mut notices = Vec::new();
        for turn in 0..50 {
            for seat in (0..seats).filter(|_| turn == 20) {
                world.pause(sibling(&world, first, seat), FOR_GOOD);
            }
            let Request::Send { call, priority, .. } = append(&[&far, &near], &turn.to_string())
            else {
                unreachable!()
            };
            let read = Call::Get { object: far.clone(), at: None };
            world.request(
                GATEWAY,
                Request::Send { call, priority, timeout: ms(timeout), is_traced: false },
            );
            world.request(GATEWAY, interface::request(&read, Priority::FIRST, ms(timeout)));
            notices.extend(world.run_for(ms(200)));
        }
        notices
            .retain(|it| matches!(it, Notice::Answered(_, Answer::Failed(Failure::Overloaded(_)))));
        assert!(notices.is_empty(), "without {seats}, in {timeout} ms: {notices:?}");
    }
}

/// A node lags for all that it hosts, so that shows nothing of a controller which has no leader.
#[test]
fn a_controller_without_a_leader_is_not_called_overloaded_for_a_node_that_lags() {
    let mut world = stage();
    let ([near, _, far], first) = (open_cells(&mut world), leader(&world, LOST.0));
    let [busy, other] = [1, 2].map(|step| sibling(&world, first, step));
    world.crash(first, Death::Killed, FOR_GOOD);
    world.sever(&[busy], &[other], for_good(&world));
    world.request(GATEWAY, within(ms(2_000), append(&[&far, &near], "alone")));
    let notice = loop {
        world.forge(busy, GATEWAY, &encode(&Message::Node(ToNode::Lag(busy, ms(50)))));
        if let Some(notice) = world.run_for(ms(50)).pop() {
            break notice;
        }
    };
    assert!(matches!(&notice, Notice::Answered(_, it) if names_the_lost(it)), "{notice:?}");
}

#[test]
fn an_idle_cluster_does_not_say_overloaded_when_a_short_deadline_passes_on_the_way() {
    let mut world = stage();
    let [first, _, last] = open_cells(&mut world);
    world.pause(near(&world, 2), ms(200));
    let answer = world.ask(GATEWAY, within(ms(50), append(&[&first, &last], "hasty")));
    assert!(matches!(answer, Answer::Failed(Failure::Unknown)), "{answer:?}");
}

/// The gateway is lost together with a controller, and the directory cannot be asked. So its attempts
/// stay in doubt on the other two.
#[test]
fn votes_in_doubt_do_not_stop_the_forgetting_of_other_outcomes() {
    let mut world = stage();
    let [first, second, lost] = open_cells(&mut world);
    let others = [0, 1].map(|controller| cells(&world, controller).nth(1).unwrap());
    for cell in &others {
        assert!(is_committed(&world.ask(GATEWAY, send(cell, probe::OPEN, &[], "open"))));
    }
    let steps = [format!("force {first} {second} 1"), format!("force {second} {lost} 1")];
    world.lose_all(Sign::Referral);
    for key in 0..20 {
        world.request(GATEWAY, send(&first, probe::RUN, &steps, &key.to_string()));
    }
    run_until_shown(&mut world, Sign::Prepare, 60);
    cut_off(&mut world, LOST.0);
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);

    for round in 0..3 {
        for key in 0..30 {
            let request = append(&others.each_ref(), &format!("{round} {key}"));
            assert!(is_committed(&world.ask(OTHER_GATEWAY, request)));
        }
        world.run_for(ms(8_000));
        for node in [0, 1].into_iter().flat_map(|c| world.replicas(ControllerId(c))) {
            let status = replica_on(&world, node);
            assert_eq!((status.pending, status.remembered), (20, 0), "{node:?}");
        }
    }
    world.heal();
    world.run_for(ms(10_000));
    await_drained(&mut world);
    assert_eq!(history(&mut world, &first).len(), history(&mut world, &lost).len());
}

/// The other participant has its outcome, and has long closed it. It must not say `Forgotten`.
#[test]
fn a_commit_is_remembered_for_as_long_as_a_mark_lists_it() {
    let mut world = stage();
    let [first, second, _] = open_cells(&mut world);
    world.lose_all(Sign::Referral);
    world.request(GATEWAY, append(&[&first, &second], "doubted"));
    run_until_shown(&mut world, Sign::Seal, 2);
    let cut = Cut { until: world.now() + ms(20_000), holds_messages: false };
    let [knowing, doubting] = [0, 1].map(|controller| world.replicas(ControllerId(controller)));
    world.sever(&[GATEWAY], &doubting, cut);
    world.sever(&knowing, &doubting, cut);
    world.run_for(ms(19_000));
    assert_eq!([0, 1].map(|controller| pending(&world, controller)), [0, 1]);
    world.run_for(ms(3_000));
    assert_eq!(history(&mut world, &second), ["open", "doubted"]);
}

/// Programs still reach it, so it went on voting, though it could close no attempt and tell nobody
/// which it had settled.
#[test]
fn a_controller_that_has_lost_only_the_directory_does_not_make_memory_grow() {
    let limits = Limits { votes_without_time: 10, ..Limits::default() };
    let mut world = stage_planned(Plan { limits, ..Plan::ordinary(1, 3) });
    let [first, second, _] = open_cells(&mut world);
    let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
    world.sever(&world.replicas(ControllerId(1)), &DIRECTORY, cut);
    world.run_for(ms(8_000));

    let gateway = world.replicas(ControllerId(2))[0];
    let mut round = |round| {
        let mut commits = 0;
        for key in 0..30 {
            let request = append(&[&first, &second], &format!("{round} {key}"));
            commits += usize::from(is_committed(&world.ask(gateway, request)));
        }
        world.run_for(ms(8_000));
        let leaders = [0, 1].map(|controller| leader(&world, controller));
        (commits, leaders.map(|node| replica_on(&world, node).remembered))
    };
    let [(commits, early), _, (_, late)] = [0, 1, 2].map(&mut round);
    assert_eq!(commits, 10);
    assert_eq!((early, late), ([10, 10], [10, 10]));
    world.heal();
    await_drained(&mut world);
}

fn assert_a_follower_forgets_without_the_directory(
    part: fn(&mut World, &[NodeId], &[NodeId], Cut),
) {
    let mut world = stage();
    let [first, second, _] = open_cells(&mut world);
    let follower = world.replicas(ControllerId(0))[2];
    let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
    part(&mut world, &[follower], &DIRECTORY, cut);
    for key in 0..10 {
        assert!(is_committed(&world.ask(GATEWAY, append(&[&first, &second], &key.to_string()))));
    }
    world.run_for(ms(8_000));
    assert_eq!(replica_on(&world, follower).remembered, 0, "it still remembers");
}

#[test]
fn a_follower_that_has_lost_the_directory_learns_through_other_nodes_what_to_forget() {
    assert_a_follower_forgets_without_the_directory(World::cut);
}

#[test]
fn a_follower_that_has_lost_the_directory_learns_from_its_siblings_what_to_forget() {
    assert_a_follower_forgets_without_the_directory(World::sever);
}

/// Until its next poll is answered, any attempt that it dated would long have been closed.
#[test]
fn a_gateway_whose_clock_stood_still_makes_no_more_attempts_until_the_witnesses_answer() {
    let mut world = stage_planned(Plan { link_delay: ms(0), ..Plan::ordinary(1, 3) });
    let [first, ..] = open_cells(&mut world);
    let gateway = world.replicas(ControllerId(0))[1];
    let end = world.now() + ms(9_000);
    world.request(gateway, append(&[&first], "stale"));
    let lost = Cut { until: world.now() + ms(100), holds_messages: false };
    world.sever(&[gateway], &[leader(&world, 0)], lost);
    run_until_shown(&mut world, Sign::Prepare, 1);
    world.sever(&[gateway], &DIRECTORY, Cut { until: end, holds_messages: false });
    world.freeze(gateway, ms(8_000));
    world.run_for(ms(1_000));
    assert!(is_committed(&world.ask(GATEWAY, append(&[&first], "meanwhile"))));
    world.run_for(end - world.now());
    let heard = world.coverage().times(Counter::HeardForgotten);
    assert_eq!(heard, 1, "attempts in a second");
    world.run_for(ms(1_000));
    assert_eq!(history(&mut world, &first), ["open", "meanwhile", "stale"]);
}

/// It cannot ask the directory by any way, but its leader goes on sending it outcomes.
#[test]
fn a_follower_that_hears_but_is_not_heard_is_told_what_to_forget() {
    let mut world = stage();
    let [first, second, _] = open_cells(&mut world);
    let follower = world.replicas(ControllerId(0))[2];
    let cut = Cut { until: world.now() + FOR_GOOD, holds_messages: false };
    world.cut(&[follower], &world.others(&[follower]), cut);
    for key in 0..10 {
        assert!(is_committed(&world.ask(GATEWAY, append(&[&first, &second], &key.to_string()))));
    }
    assert!(replica_on(&world, follower).remembered > 0);
    world.run_for(ms(8_000));
    assert_eq!(replica_on(&world, follower).remembered, 0);
}
