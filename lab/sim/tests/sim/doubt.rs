//! A controller is lost together with a coordinator, at every moment of a commit.

use hopwire_check::probe;
use hopwire_node::Limits;
use hopwire_protocol::{Answer, Counter, Failure};
use hopwire_sim::world::{Death, Notice, Sign};
use hopwire_sim::{Plan, await_drained};

use crate::stage::*;

/// The gateway is a replica of a participant, or the directory's leader. One or two controllers go.
#[test]
fn the_others_decide_without_them_and_they_agree_when_they_return() {
    let mut decided = [0, 0];
    for (gateway, lost) in [(spread(2)[0], &[2][..]), (spread(2)[2], &[1, 2]), (DIRECTORY[0], &[1])]
    {
        for after_ms in (5..200).step_by(10) {
            let mut world = stage();
            let cells = open_cells(&mut world);
            world.request(gateway, append(&cells.each_ref(), "stuck"));
            let was_answered = !world.run_for(ms(after_ms)).is_empty();
            stop(&mut world, [gateway]);
            lost.iter().for_each(|&it| stop(&mut world, spread(it)));
            // The directory may need an election first.
            world.run_for(ms(if !DIRECTORY.contains(&gateway) { 1_200 } else { 2_500 }));
            assert_eq!(pending(&world, 0), 0, "{gateway:?} and {lost:?}, after {after_ms} ms");
            assert!(is_committed(&world.ask(OTHER_GATEWAY, append(&[&cells[0]], "next"))));
            let has_committed = history(&mut world, &cells[0]) == ["open", "stuck", "next"];
            assert!(has_committed || !was_answered);

            // Far longer than an attempt stays open, or an outcome is usually remembered.
            world.run_for(ms(30_000));
            let counters = [Counter::ArbitratedAbort, Counter::ArbitratedCommit];
            decided[usize::from(has_committed)] +=
                world.coverage().times(counters[usize::from(has_committed)]);
            world.heal();
            world.run_for(ms(10_000));
            await_drained(&mut world);
            for cell in &cells[1..] {
                assert_eq!(history(&mut world, cell).len(), 1 + usize::from(has_committed));
            }
        }
    }
    assert!(decided.iter().all(|&times| times > 0), "{decided:?}");
}

/// Controller 1 has sealed, but is cut off. Controller 0 never got its seal, and has it aborted.
#[test]
fn a_controller_that_returns_with_a_seal_heeds_an_abort() {
    let mut world = stage();
    let [first, second, _] = open_cells(&mut world);
    world.request(GATEWAY, append(&[&second, &first], "half sealed"));
    run_until_shown(&mut world, Sign::Seal, 1);
    stop(&mut world, [GATEWAY]);
    world.run_for(ms(300));
    assert_eq!(world.coverage().times(Counter::Sealed), 1);
    cut_off(&mut world, 1);
    world.run_for(ms(30_000));
    assert_eq!([0, 1].map(|controller| pending(&world, controller)), [0, 1]);

    // Only the directory can tell it now, from its disks.
    world.placement().nodes().for_each(|node| world.crash(node, Death::PowerCut, FOR_GOOD));
    world.heal();
    world.run_for(ms(100));
    stop(&mut world, spread(0));
    world.run_for(ms(10_000));
    assert_eq!(pending(&world, 1), 0);
    assert_eq!(history(&mut world, &second), ["open"]);
}

#[test]
fn a_gateway_that_lives_is_told_of_a_commit_that_a_lost_controller_never_sealed() {
    let mut world = stage();
    let [near, _, lost] = open_cells(&mut world);
    world.request(GATEWAY, append(&[&near, &lost], "late"));
    run_until_shown(&mut world, Sign::Seal, 1);
    cut_off(&mut world, 2);
    let notices = world.run_for(ms(1_100));
    assert!(matches!(&notices[..], [Notice::Answered(_, a)] if is_committed(a)), "{notices:?}");
    world.heal();
    await_drained(&mut world);
    assert_eq!(history(&mut world, &lost), ["open", "late"]);
}

/// No referral arrives, and the holds go all the same.
#[test]
fn participants_that_agree_need_no_directory() {
    for (sign, expected) in [(Sign::Prepare, &["open"][..]), (Sign::Seal, &["open", "orphan"])] {
        let mut world = stage();
        let [first, second, _] = open_cells(&mut world);
        world.lose_all(Sign::Referral);
        world.request(GATEWAY, append(&[&first, &second], "orphan"));
        run_until_shown(&mut world, sign, 2);
        stop(&mut world, [GATEWAY]);
        world.run_for(ms(1_200));
        assert_eq!([0, 1].map(|controller| pending(&world, controller)), [0, 0]);
        assert_eq!(history(&mut world, &second), expected);
    }
}

/// Controller 2 never hears of the attempt, nor of any later one.
#[test]
fn the_directory_forgets_a_decision_about_a_controller_that_stays_idle() {
    let mut world = stage();
    let [near, _, idle] = open_cells(&mut world);
    world.request(GATEWAY, append(&[&near, &idle], "unheard"));
    run_until_shown(&mut world, Sign::Prepare, 1);
    stop(&mut world, [GATEWAY]);
    cut_off(&mut world, 2);
    world.run_for(ms(20_000));
    assert_eq!(replica_on(&world, OTHER_GATEWAY).remembered, 1);
    world.heal();
    world.run_for(ms(10_000));
    await_drained(&mut world);
}

/// The directory cannot be asked either, so the doubt lasts.
#[test]
fn adds_behind_a_doubt_share_one_limit_and_leave_room_for_other_objects() {
    let limits = Limits { backlog_bytes: 50_000, ..Limits::default() };
    let mut world = stage_planned(Plan { limits, ..Plan::ordinary(1, 3) });
    let [.., far] = open_cells(&mut world);
    let near = Vec::from_iter(cells(&world, 0).skip(1).take(12));
    for cell in &near {
        assert!(is_committed(&world.ask(GATEWAY, send(cell, probe::OPEN, &[], "open"))));
    }
    let (held, [payer, free]) = near.split_last_chunk().unwrap();
    let pay_all = |from: &String, key: &str| {
        let steps = Vec::from_iter(held.iter().map(|to| format!("force {from} {to} 1")));
        send(from, probe::RUN, &steps, key)
    };
    world.lose_all(Sign::Referral);
    world.request(GATEWAY, pay_all(&far, "stuck"));
    run_until_shown(&mut world, Sign::Prepare, 2);
    stop(&mut world, [GATEWAY]);
    cut_off(&mut world, 2);
    world.run_for(ms(200));

    for key in 0..9 {
        assert!(is_committed(&world.ask(OTHER_GATEWAY, pay_all(payer, &key.to_string()))));
        world.run_for(ms(200));
    }
    let last = world.ask(OTHER_GATEWAY, pay_all(payer, "too many"));
    assert!(matches!(last, Answer::Failed(Failure::Contended(_))), "{last:?}");
    assert_eq!(world.footprint(leader(&world, 0)).unwrap()["backlogged adds"], 90);
    let other = send(payer, probe::RUN, &[format!("force {payer} {free} 1")], "other");
    assert!(is_committed(&world.ask(OTHER_GATEWAY, other)));

    world.heal();
    world.run_for(ms(10_000));
    assert!(is_committed(&world.ask(OTHER_GATEWAY, pay_all(payer, "after"))));
    assert_eq!(history(&mut world, &held[0]).len(), 11);
}

/// The limit on adds behind a doubt is not reached, since the doubt does not last.
#[test]
fn an_account_goes_on_taking_adds_after_one_was_left_in_doubt() {
    let limits = Limits { backlog_bytes: 50_000, ..Limits::default() };
    let mut world = stage_planned(Plan { limits, ..Plan::ordinary(1, 3) });
    let [held, payer, far] = open_cells(&mut world);
    let pay =
        |from: &String, key: &str| send(from, probe::RUN, &[format!("force {from} {held} 1")], key);
    world.request(GATEWAY, pay(&far, "stuck"));
    run_until_shown(&mut world, Sign::Prepare, 2);
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    cut_off(&mut world, 2);
    for key in 0..200 {
        settled(world.ask(OTHER_GATEWAY, pay(&payer, &key.to_string())));
    }
    assert_eq!(world.footprint(leader(&world, 0)).unwrap()["backlogged adds"], 0);
}

/// It is late, so the participant that is left has begun to inquire before the withdrawal comes.
#[test]
fn a_gateway_that_is_late_leaves_no_holds_behind_a_lost_controller() {
    let mut world = stage();
    let [near, _, lost] = open_cells(&mut world);
    world.request(GATEWAY, append(&[&near, &lost], "late"));
    run_until_shown(&mut world, Sign::Prepare, 2);
    cut_off(&mut world, 2);
    world.pause(GATEWAY, ms(1_200));
    world.run_for(ms(5_000));
    assert_eq!(pending(&world, 0), 0);
}
