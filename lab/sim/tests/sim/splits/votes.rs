//! Attempts that meet a split.

use hopwire_model::{AttemptId, Layout};
use hopwire_protocol::{AttemptStatus, LeaderRequest, Message, Prepare, ToGateway};
use hopwire_sim::world::{Death, Sign};
use hopwire_sim::{Cluster, Plan};

use super::*;

/// Its gateway dies with all its seals sent, so it commits only when its participants recover it.
fn leave_in_doubt(world: &mut World, request: Request) {
    world.request(GATEWAY, request);
    run_until_shown(world, Sign::Seal, 2);
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    run_until(world, |world| world.coverage().times(Counter::Sealed) >= 2);
    assert_eq!(pending(world, 0), 1);
}

/// Until the world heals, neither controller 1 nor the arbiter can be asked about a vote.
fn keep_in_doubt(world: &mut World) {
    cut_off(world, 1);
    world.lose_all(Sign::Referral);
}

fn assert_that_the_split_waits(world: &mut World) {
    keep_in_doubt(world);
    order_split(world);
    run_until(world, |world| has_split(world) || world.coverage().times(Counter::SplitPutOff) > 0);
    assert!(!has_split(world) && pending(world, 0) == 1);
    world.heal();
    run_until(world, is_confirmed);
}

/// The parent's share of `request`, which never arrives, and whose gateway gives up.
fn lose_prepare(world: &mut World, request: Request) -> Box<Prepare> {
    world.request(GATEWAY, request);
    run_until_sent(world, Sign::Hop);
    run_until_shown(world, Sign::Prepare, 1);
    let (voter, prepare) = prepare_in_flight(world, Sign::Prepare);
    assert_eq!(voter, PARENT);
    world.drop_in_flight();
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    prepare
}

/// What the leader of `controller` reports when it is sent `prepare`.
fn vote_of(world: &mut World, controller: ControllerId, prepare: &Prepare) -> AttemptStatus {
    let report = |world: &World, attempt: AttemptId| {
        world.messages_in_flight().find_map(|(.., message)| match message {
            Message::Gateway(_, ToGateway::Report(it)) if it.attempt == attempt => Some(it.status),
            _ => None,
        })
    };
    let mut prepare = prepare.clone();
    prepare.coordinator.reporter = None;
    let (attempt, sender) = (prepare.attempt, prepare.coordinator.address);
    forge_request(world, sender, controller.0, LeaderRequest::Prepare(prepare.into()));
    while report(world, attempt).is_none() {
        run_until_shown(world, Sign::Report, 1);
    }
    report(world, attempt).unwrap()
}

#[test]
fn a_split_waits_for_an_append_in_the_childs_half_and_the_child_has_it() {
    let (mut world, Cells { upper, other, .. }) = stage_with_halves();
    leave_in_doubt(&mut world, append(&[&other, &upper], "pending"));
    assert_that_the_split_waits(&mut world);
    assert_eq!(history(&mut world, &upper), ["open", "pending"]);
}

/// The arbiter may yet uphold the other participant's seal, and here it does.
#[test]
fn a_split_waits_for_a_doubted_vote_in_the_childs_half_and_the_child_has_its_commit() {
    let (mut world, Cells { upper, other, .. }) = stage_with_halves();
    let parent = world.replicas(PARENT);
    world.network.deaf_to.extend(parent.map(|node| (node, Sign::Seal)));
    world.network.deaf_to.extend(parent.map(|node| (node, Sign::Referral)));
    world.request(GATEWAY, append(&[&other, &upper], "doubted"));
    run_until_shown(&mut world, Sign::Seal, 2);
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    world.network.deaf_to.extend(parent.map(|node| (node, Sign::Report)));
    world.sever(&parent, &DIRECTORY, losing_for(&world, ms(1_200)));
    run_until(&mut world, |world| world.coverage().times(Counter::ArbitratedCommit) == 1);
    assert_eq!(world.coverage().times(Counter::Doubted), 1);
    assert_that_the_split_waits(&mut world);
    assert_eq!(history(&mut world, &upper), ["open", "doubted"]);
}

/// Or the child could commit a write below the reader's identifier.
#[test]
fn a_split_waits_for_a_read_in_the_childs_half() {
    let (mut world, Cells { upper, other, .. }) = stage_with_halves();
    let steps = [format!("read {upper}"), format!("append {other}")];
    leave_in_doubt(&mut world, send(&other, probe::RUN, &steps, "pending"));
    assert_that_the_split_waits(&mut world);
}

#[test]
fn a_split_does_not_wait_for_the_parents_half() {
    let (mut world, Cells { lower, other, .. }) = stage_with_halves();
    leave_in_doubt(&mut world, append(&[&other, &lower], "pending"));
    order_split(&mut world);
    run_until(&mut world, has_split);
    assert_eq!(pending(&world, 0), 1);
    assert_eq!(history(&mut world, &lower), ["open", "pending"]);
}

/// As a snapshot transaction's: it has a receipt to leave, and no claims.
fn receipt_alone(world: &mut World, upper: &String) -> Box<Prepare> {
    let mut prepare = lose_prepare(world, append(&[upper], "bare"));
    prepare.parts[0].claims.clear();
    world.allow_lies();
    prepare
}

#[test]
fn a_split_waits_for_a_receipt_in_the_childs_half() {
    let (mut world, Cells { upper, .. }) = stage_with_halves();
    let mut prepare = receipt_alone(&mut world, &upper);
    prepare.participants.push(ControllerId(1));
    assert!(matches!(vote_of(&mut world, PARENT, &prepare), AttemptStatus::Yes(_)));
    assert_that_the_split_waits(&mut world);
}

#[test]
fn the_parent_takes_no_receipt_for_the_childs_half() {
    let (mut world, Cells { upper, .. }) = stage_with_halves();
    let prepare = receipt_alone(&mut world, &upper);
    split(&mut world);
    assert!(matches!(vote_of(&mut world, PARENT, &prepare), AttemptStatus::Misrouted(_)));
}

#[test]
fn a_late_prepare_gets_a_no_from_the_parent_and_is_not_passed_to_the_child() {
    let (mut world, Cells { lower, upper, .. }) = stage_with_halves();
    let prepare = lose_prepare(&mut world, append(&[&lower, &upper], "late"));
    split(&mut world);
    assert!(matches!(vote_of(&mut world, PARENT, &prepare), AttemptStatus::Misrouted(_)));
    world.run_for(ms(2_000));
    assert_eq!([history(&mut world, &lower), history(&mut world, &upper)], [["open"], ["open"]]);
}

#[test]
fn a_no_for_the_bar_binds_the_next_leader_which_has_no_bar() {
    let (mut world, Cells { upper, other, .. }) = stage_with_halves();
    let second = upper_cells(&world).nth(1).unwrap();
    let prepare = lose_prepare(&mut world, send(&second, probe::OPEN, &[], "barred"));
    world.heal();
    run_until(&mut world, |world| world.has_current_catalog(GATEWAY));
    leave_in_doubt(&mut world, append(&[&other, &upper], "pending"));
    keep_in_doubt(&mut world);
    order_split(&mut world);
    run_until(&mut world, |world| world.coverage().times(Counter::SplitPutOff) == 1);
    world.run_for(ms(1_100));
    assert!(matches!(vote_of(&mut world, PARENT, &prepare), AttemptStatus::Misrouted(_)));

    // The next leader's first bar is soon lifted too.
    world.crash(leader(&world, 0), Death::Killed, FOR_GOOD);
    run_until(&mut world, |world| world.coverage().times(Counter::SplitPutOff) == 2);
    let again = LeaderRequest::Prepare(prepare.clone().into());
    forge_request(&mut world, prepare.coordinator.address, 0, again);
    world.run_for(ms(200));
    assert_eq!(world.replica(leader(&world, 0), PARENT).unwrap().pending, 1);
}

/// The order may reach the leader between a vote and its commit, and a prepare between the split
/// and its commit.
#[test]
fn a_transaction_on_both_halves_commits_once_and_whole_whenever_it_begins() {
    for begins in (0..500).step_by(20) {
        let (mut world, Cells { lower, upper, other }) = stage_with_halves();
        let mut notices = Vec::new();
        for now in (0..500).step_by(20) {
            if now == 100 {
                order_split(&mut world);
            }
            if now == begins {
                world.request(GATEWAY, append(&[&other, &lower, &upper], "once"));
            }
            notices.extend(world.run_for(ms(20)));
        }
        notices.extend(world.run_for(ms(1_500)));
        let answers = sends(notices);
        assert!(matches!(&answers[..], [it] if is_committed(it)), "{begins}: {answers:?}");
        assert!(is_confirmed(&world));
        for cell in [&lower, &upper, &other] {
            assert_eq!(history(&mut world, cell), ["open", "once"], "{begins}");
        }
    }
}

/// The last stop sends the far prepares. They are lost, and the gateway must send just the same again.
#[test]
fn a_gateway_that_has_not_heard_of_the_split_divides_an_attempt_as_its_last_stop_did() {
    let cluster = Cluster::apart(3, Layout::Homed);
    let mut world = stage_planned(Plan { cluster, ..Plan::ordinary(1, 3) });
    let Cells { lower, upper, other } = open_halves(&mut world);
    let gateway = leader(&world, 1);
    order_split(&mut world);
    run_until(&mut world, |world| map_of(world, gateway).is_being_born(CHILD));
    world.lose_polls_of(gateway);
    world.sever(&world.replicas(PARENT), &[gateway], losing_for(&world, ms(500)));
    world.run_for(ms(600));
    assert!(is_confirmed(&world) && !map_of(&world, gateway).has_keys(CHILD));

    let before = world.coverage().times(Counter::PreparedAhead);
    world.request(gateway, append(&[&other, &lower, &upper], "ahead"));
    run_until_shown(&mut world, Sign::Prepare, 2);
    world.drop_in_flight();
    assert!(matches!(&sends(world.run_for(ms(600)))[..], [it] if is_committed(it)));
    assert_eq!(world.coverage().times(Counter::PreparedAhead), before + 1);
    assert!(!map_of(&world, gateway).has_keys(CHILD));
    assert_eq!(history(&mut world, &upper), ["open", "ahead"]);
}

#[test]
fn the_parent_still_tells_a_participant_in_doubt_that_an_attempt_committed() {
    let (mut world, Cells { upper, other, .. }) = stage_with_halves();
    world.request(GATEWAY, append(&[&upper, &other], "told"));
    run_until_shown(&mut world, Sign::Outcome, 1);
    world.crash(GATEWAY, Death::PowerCut, FOR_GOOD);
    let [parent, doubter] = [0, 1].map(|it| world.replicas(ControllerId(it)));
    world.sever(&doubter, &parent, losing_for(&world, FOR_GOOD));
    world.lose_all(Sign::Referral);
    split(&mut world);
    assert_eq!((pending(&world, 0), pending(&world, 1)), (0, 1));
    world.heal();
    world.lose_all(Sign::Referral);
    assert_eq!(history(&mut world, &other), ["open", "told"]);
}

#[test]
fn the_child_proposes_above_every_cut_that_was_read_at_the_parent() {
    let (mut world, Cells { upper, .. }) = stage_with_halves();
    let mut prepare = lose_prepare(&mut world, append(&[&upper], "old"));
    world.run_for(ms(300));
    let Answer::Found { at, .. } = world.ask(OTHER_GATEWAY, get(&upper)) else { panic!() };
    split(&mut world);
    prepare.participants[0] = CHILD;
    world.allow_lies();
    let vote = vote_of(&mut world, CHILD, &prepare);
    assert!(matches!(vote, AttemptStatus::Yes(time) if time > at.time), "{vote:?}");
}

#[test]
fn a_resend_finds_its_receipt_in_the_child_and_in_the_childs_child() {
    let (mut world, Cells { upper, .. }) = stage_with_halves();
    let first = settled(world.ask(GATEWAY, append(&[&upper], "once")));
    split(&mut world);
    assert_eq!(settled(world.ask(GATEWAY, append(&[&upper], "once"))), first);
    let again = world.placement().split_step(CHILD, Some(key(&upper)));
    take_step(&mut world, again);
    await_drained(&mut world);
    assert_eq!(world.placement().owner_of_key(key(&upper)), ControllerId(4));
    assert_eq!(settled(world.ask(GATEWAY, append(&[&upper], "once"))), first);
    assert_eq!(history(&mut world, &upper), ["open", "once"]);
}

#[test]
fn an_order_that_cannot_drain_is_given_up_and_the_next_is_carried_out() {
    let (mut world, Cells { upper, other, .. }) = stage_with_halves();
    let second = upper_cells(&world).nth(1).unwrap();
    leave_in_doubt(&mut world, append(&[&other, &upper], "stuck"));
    keep_in_doubt(&mut world);
    order_split(&mut world);
    run_until(&mut world, |world| world.coverage().times(Counter::SplitPutOff) == 1);
    settled(world.ask(OTHER_GATEWAY, send(&second, probe::OPEN, &[], "between tries")));
    run_until(&mut world, |world| world.placement().split_orders().is_empty());
    assert!(!world.placement().has_keys(CHILD));

    world.heal();
    world.run_for(ms(3_000));
    order_split(&mut world);
    run_until(&mut world, |world| world.placement().has_keys(ControllerId(4)));
    assert_eq!(history(&mut world, &upper), ["open", "stuck"]);
}

#[test]
fn a_leader_whose_map_lacks_the_child_recovers_an_attempt_that_names_it() {
    let (mut world, Cells { upper, other, .. }) = stage_with_halves();
    let [first, followers @ ..] = leader_first(&world, 1);
    order_split(&mut world);
    followers.iter().for_each(|&node| keep_in_the_dark(&mut world, node, ms(3_500)));
    run_until(&mut world, |world| is_confirmed(world) && map_of(world, first).has_keys(CHILD));
    let mut others = world.replicas(ControllerId(2)).into_iter();
    let gateway = others.find(|&it| world.placement().share_a_region(it, first)).unwrap();
    world.request(gateway, append(&[&other, &upper], "named"));
    run_until_shown(&mut world, Sign::Seal, 2);
    world.crash(gateway, Death::PowerCut, FOR_GOOD);
    run_until(&mut world, |world| world.replica(first, ControllerId(1)).unwrap().pending == 1);
    world.crash(first, Death::Killed, FOR_GOOD);
    assert!(followers.iter().all(|&node| !map_of(&world, node).has_controller(CHILD)));
    world.run_for(ms(5_000));
    assert_eq!(history(&mut world, &other), ["open", "named"]);
}

#[test]
fn a_healthy_controller_that_is_splitting_is_called_neither_unreachable_nor_overloaded() {
    use hopwire_protocol::{Answer, Failure};
    let (mut world, Cells { upper, other, .. }) = stage_with_halves();
    let cells = Vec::from_iter(upper_cells(&world).skip(1).take(30));
    leave_in_doubt(&mut world, append(&[&other, &upper], "stuck"));
    keep_in_doubt(&mut world);
    order_split(&mut world);
    let mut failures = Vec::new();
    for (cell, patience) in cells.iter().zip((100..).step_by(7)) {
        let open = crate::stage::within(ms(patience), send(cell, probe::OPEN, &[], "barred"));
        if let Answer::Failed(failure) = world.ask(OTHER_GATEWAY, open) {
            failures.push(failure);
        }
    }
    // Those whose time ran out during a vote name nobody.
    failures.retain(|failure| *failure != Failure::Unknown);
    failures.dedup();
    assert_eq!(failures, [Failure::Splitting(PARENT)]);
}

#[test]
fn a_patient_send_waits_out_the_longest_block_of_a_split() {
    use hopwire_protocol::Answer;
    let (mut world, Cells { upper, other, .. }) = stage_with_halves();
    let cells = Vec::from_iter(upper_cells(&world).skip(1).take(150));
    leave_in_doubt(&mut world, append(&[&other, &upper], "stuck"));
    keep_in_doubt(&mut world);
    order_split(&mut world);
    for cell in &cells {
        let open = crate::stage::within(ms(5_000), send(cell, probe::OPEN, &[], "barred"));
        let answer = world.ask(OTHER_GATEWAY, open);
        assert!(matches!(answer, Answer::Settled { .. }), "{answer:?}");
    }
}

/// See journal/bugs/split-is-called-overload.md.
#[test]
fn a_send_to_a_busy_object_waits_out_the_longest_block_of_a_split() {
    use hopwire_protocol::Answer;
    use hopwire_sim::world::Notice;
    let (mut world, Cells { upper, other, .. }) = stage_with_halves();
    let far = crate::stage::cells(&world, 2).skip(1);
    let busy = Vec::from_iter(upper_cells(&world).skip(1).zip(far).take(3));
    for cell in busy.iter().flat_map(|(near, far)| [near, far]) {
        settled(world.ask(GATEWAY, send(cell, probe::OPEN, &[], "open")));
    }
    leave_in_doubt(&mut world, append(&[&other, &upper], "stuck"));
    keep_in_doubt(&mut world);
    order_split(&mut world);
    let mut notices = Vec::new();
    for (key, (near, far)) in busy.iter().cycle().take(200).enumerate() {
        world.request(OTHER_GATEWAY, append(&[near, far], &key.to_string()));
        notices.extend(world.run_for(ms(50)));
    }
    notices.extend(world.run_for(ms(5_100)));
    notices.retain(|notice| matches!(notice, Notice::Answered(_, Answer::Failed(_))));
    assert!(notices.is_empty(), "{notices:?}");
}

/// The lane's answer is forged, and comes when the send has no time left for another try.
#[test]
fn a_blocked_send_is_told_of_the_split_only_if_its_object_is_in_the_barred_half() {
    use hopwire_lane::Return;
    use hopwire_protocol::Failure;
    for is_barred in [false, true] {
        let (mut world, Cells { lower, upper, other }) = stage_with_halves();
        leave_in_doubt(&mut world, append(&[&other, &upper], "stuck"));
        keep_in_doubt(&mut world);
        order_split(&mut world);
        run_until(&mut world, |world| map_of(world, OTHER_GATEWAY).split_order(PARENT).is_some());
        let give_up_at = world.now() + ms(1_300);
        for key in ["one", "other"] {
            world.request(OTHER_GATEWAY, within(ms(1_600), append(&[&lower], key)));
        }
        let hand_over = lose_next_hand_over(&mut world);
        world.run_for(give_up_at - world.now());
        let object: ObjectId = if is_barred { upper } else { lower }.parse().unwrap();
        forge_return(&mut world, hand_over, Return::Blocked(object.clone()));
        let due = if is_barred { Failure::Splitting(PARENT) } else { Failure::Contended(object) };
        let answers = sends(world.run_for(ms(100)));
        assert!(matches!(&answers[..], [Answer::Failed(it)] if *it == due), "{answers:?}");
    }
}
