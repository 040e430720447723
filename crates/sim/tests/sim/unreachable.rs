//! Controller 2 is cut off just as a transaction asks for its vote.

use hopwire_controller::{Answer, Failure, Request};
use hopwire_model::{ControllerId, NodeId};
use hopwire_sim::await_drained;
use hopwire_sim::world::{Death, Notice, Sign};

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
fn with_the_coordinator_lost_too_the_holds_stay_and_are_shown_until_it_returns() {
    let mut world = stage();
    let [near, other, lost] = open_cells(&mut world);
    world.request(GATEWAY, append(&[&near, &lost], "stuck"));
    run_until_shown(&mut world, Sign::Prepare, 2);
    cut_off(&mut world, LOST.0);
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    // Far longer than an attempt stays open, or an outcome is usually remembered.
    world.run_for(ms(60_000));

    let leader = world.status(ControllerId(0).replicas()[0]).unwrap();
    let [in_doubt] = &leader.in_doubt[..] else { panic!("{leader:?}") };
    assert_eq!(in_doubt.holds, [near.parse().unwrap()]);
    assert_eq!(in_doubt.waiting_for, [LOST]);
    assert!(is_committed(&world.ask(OTHER_GATEWAY, append(&[&other], "elsewhere"))));

    // Its prepare had already left, so both voted Yes.
    world.heal();
    await_drained(&mut world);
    assert_eq!(history(&mut world, &near), ["open", "stuck"]);
    assert_eq!(history(&mut world, &lost), ["open", "stuck"]);
}

#[test]
fn a_read_that_waits_on_an_attempt_in_doubt_names_the_controller_that_is_lost() {
    let mut world = stage();
    let [near, _, lost] = open_cells(&mut world);
    world.request(GATEWAY, append(&[&near, &lost], "stuck"));
    run_until_shown(&mut world, Sign::Prepare, 2);
    cut_off(&mut world, LOST.0);
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    world.run_for(ms(200));

    let answer = world.ask(OTHER_GATEWAY, get(&near));
    assert!(names_the_lost(&answer), "{answer:?}");
}

#[test]
fn an_idle_cluster_does_not_say_overloaded_when_a_short_deadline_passes_on_the_way() {
    let mut world = stage();
    let [first, _, last] = open_cells(&mut world);
    world.pause(NodeId::new(Some(ControllerId(2)), GATEWAY.replica()), ms(200));
    let Request::Send { call, rank, .. } = append(&[&first, &last], "hasty") else {
        unreachable!()
    };
    let answer = world.ask(GATEWAY, Request::Send { call, rank, timeout: ms(50) });
    assert!(matches!(answer, Answer::Failed(Failure::Unknown)), "{answer:?}");
}
