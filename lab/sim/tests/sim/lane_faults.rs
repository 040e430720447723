//! A lane's node, a controller that it needs, or a hand-over is lost.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_lane::{HandOver, HandOverId, LaneId, Reply, Reserve, Return};
use hopwire_model::encoding::encode;
use hopwire_model::{ControllerId, NodeId};
use hopwire_protocol::{
    Address, Answer, AttemptStatus, Counter, Failure, LeaderRequest, Message, Report, Task, Ticket,
    ToGateway, ToLane,
};
use hopwire_sim::Plan;
use hopwire_sim::world::{Cut, Death, Notice, Sign, World};
use serde_json::json;

use crate::auction::call;
use crate::gathering::{BOURSE, open_traders, stage_with};
use crate::stage::*;

/// A steady stream of appends, from every region.
struct Stream {
    world: World,
    cells: [String; 3],
    sent: usize,
    open: BTreeMap<Ticket, (String, Duration)>,
    /// Each request's key, its answer, and how long that took.
    answers: Vec<(String, Answer, Duration)>,
}

impl Stream {
    /// Returns it with the node of its lane. `cells[n]` is on controller `n`.
    fn begin() -> (Self, NodeId) {
        Self::begin_on(stage())
    }

    fn begin_on(mut world: World) -> (Self, NodeId) {
        let cells = open_cells(&mut world);
        let mut stream = Self { world, cells, sent: 0, open: BTreeMap::new(), answers: Vec::new() };
        stream.run(&[&[0, 1, 2]], 20);
        let has_batches = |node: &NodeId| {
            stream.world.status(*node).unwrap().counters.contains_key(&Counter::BatchCommitted)
        };
        let lane = stream.world.placement().nodes().find(has_batches).expect("there is a lane");
        (stream, lane)
    }

    /// Fifty a second, each appending to the next of these sets of cells.
    fn run(&mut self, sets: &[&[usize]], count: usize) {
        for _ in 0..count {
            self.sent += 1;
            let cells =
                Vec::from_iter(sets[self.sent % sets.len()].iter().map(|&cell| &self.cells[cell]));
            let key = self.sent.to_string();
            let ticket = self.world.request(DIRECTORY[self.sent % 3], append(&cells, &key));
            self.open.insert(ticket.unwrap(), (key, self.world.now()));
            self.wait(ms(20));
        }
    }

    fn wait(&mut self, span: Duration) {
        let end = self.world.now() + span;
        while let Some(notice) = self.world.run_until(end) {
            if let Notice::Answered(ticket, answer) = notice
                && let Some((key, sent)) = self.open.remove(&ticket)
            {
                self.answers.push((key, answer, self.world.now() - sent));
            }
        }
    }
}

#[test]
fn when_a_lanes_node_is_killed_its_transactions_settle_within_two_seconds() {
    for (death, phase_ms) in [(Death::Killed, 0), (Death::Killed, 25), (Death::Killed, 50)] {
        let (mut stream, lane) = Stream::begin();
        stream.wait(ms(phase_ms));
        stream.world.crash(lane, death, FOR_GOOD);
        stream.run(&[&[0, 1, 2]], 70);
        stream.wait(ms(3_000));
        for (key, answer, took) in &stream.answers {
            assert!(is_committed(answer) && *took < ms(2_000), "{key}: {answer:?} after {took:?}");
            let is_from_receipt =
                matches!(answer, Answer::Settled { route, .. } if route.is_empty());
            assert!(!is_from_receipt, "{key} was sent only once");
        }
        let [first, second, third] =
            stream.cells.clone().map(|cell| history(&mut stream.world, &cell));
        assert!(first.len() == 91 && first == second && second == third);
    }
}

#[test]
fn a_controller_that_is_cut_off_stalls_the_lane_only_until_its_batch_is_withdrawn() {
    let (mut stream, lane) = Stream::begin();
    let host = usize::from(controller_on(&stream.world, lane));
    let (lost, other) = ((host + 1) % 3, (host + 2) % 3);
    cut_off(&mut stream.world, lost as u16);
    let before = stream.sent;
    stream.run(&[&[other, host], &[other, lost]], 150);
    stream.wait(ms(4_000));
    for (key, answer, took) in &stream.answers {
        let number: usize = key.parse().unwrap();
        match (number > before, number % 2) {
            (true, 0) => assert!(
                is_committed(answer) && *took < ms(1_500),
                "{key}: {answer:?} after {took:?}"
            ),
            (true, _) => assert!(
                matches!(answer, Answer::Failed(Failure::Unreachable(c)) if usize::from(c.0) == lost),
                "{answer:?}"
            ),
            (false, _) => {}
        }
    }
}

/// At every moment of a batch. The loss of its own controller costs the lane a second more.
#[test]
fn whichever_controller_is_lost_and_whenever_the_cells_of_the_others_are_served() {
    for (step, phase_ms) in (0..3).flat_map(|step| (0..130).step_by(10).map(move |p| (step, p))) {
        let (mut stream, lane) = Stream::begin();
        let lost = (usize::from(controller_on(&stream.world, lane)) + step) % 3;
        let sets = [&[(lost + 1) % 3, (lost + 2) % 3][..], &[(lost + 1) % 3, lost]];
        stream.run(&sets, 20);
        stream.wait(ms(phase_ms));
        for node in spread(lost as u16) {
            stream.world.crash(node, Death::PowerCut, FOR_GOOD);
        }
        stream.run(&sets, 100);
        stream.wait(ms(5_000));
        let longest = ms(if step == 0 { 2_500 } else { 1_500 });
        let is_spared =
            |key: &String| key.parse().is_ok_and(|key: u8| key > 20 && key.is_multiple_of(2));
        for (key, answer, took) in stream.answers.iter().filter(|(key, ..)| is_spared(key)) {
            let is_served = is_committed(answer) && *took < longest;
            assert!(is_served, "{lost} lost at {phase_ms} ms. {key}: {answer:?} after {took:?}");
        }
    }
}

/// It has lost the directory. It still grants, but says No to everything, and names nobody.
#[test]
fn a_controller_that_takes_no_more_votes_stops_only_the_transactions_that_need_it() {
    let mut plan = hopwire_sim::Plan::ordinary(1, 3);
    plan.limits.votes_without_time = 1;
    let (mut stream, lane) = Stream::begin_on(stage_planned(plan));
    let host = usize::from(controller_on(&stream.world, lane));
    let (lost, other) = ((host + 1) % 3, (host + 2) % 3);
    let cut = Cut { until: stream.world.now() + FOR_GOOD, holds_messages: false };
    stream.world.sever(&DIRECTORY, &stream.world.replicas(ControllerId(lost as u16)), cut);
    stream.wait(ms(8_000));
    stream.answers.clear();
    stream.run(&[&[other, host], &[other, lost]], 150);
    stream.wait(ms(6_000));
    assert!(stream.world.coverage().times(Counter::BatchFell) > 0);
    for (key, answer, took) in
        stream.answers.iter().filter(|(k, ..)| k.parse::<u8>().unwrap() % 2 == 0)
    {
        assert!(is_committed(answer) && *took < ms(1_000), "{key}: {answer:?} after {took:?}");
    }
}

/// Its participants have taken it to the directory by then.
#[test]
fn a_lane_that_is_late_can_still_withdraw_a_batch_that_a_lost_controller_left_in_doubt() {
    let host = withdraw_late(None);
    withdraw_late(Some(host));
}

/// The batch has a cell on each controller but `spared`. Returns the lane's controller.
fn withdraw_late(spared: Option<usize>) -> usize {
    let mut plan = hopwire_sim::Plan::ordinary(1, 3);
    plan.timing.withdraw_after = plan.timing.inquire_after + ms(500);
    let mut world = stage_planned(plan);
    let cells = open_cells(&mut world);
    let cells = Vec::from_iter((0..3).filter(|&n| Some(n) != spared).map(|n| &cells[n]));
    for key in 0..3 {
        world.request(GATEWAY, append(&cells, &key.to_string()));
    }
    run_until_sent(&mut world, Sign::Batch);
    let lane = prepare_in_flight(&world, Sign::Batch).1.coordinator.address.node;
    let lost = (controller_on(&world, lane) + 1) % 3;
    world
        .replicas(ControllerId(lost))
        .into_iter()
        .for_each(|node| world.crash(node, Death::PowerCut, FOR_GOOD));
    world.run_for(ms(2_000));
    assert!(world.coverage().times(Counter::Doubted) > 0);
    assert_eq!(pending(&world, (lost + 1) % 3) + pending(&world, (lost + 2) % 3), 0);
    controller_on(&world, lane).into()
}

/// A node that owns nothing, in another region than `lane`.
fn far_from(world: &World, lane: NodeId) -> NodeId {
    DIRECTORY.into_iter().find(|&node| !world.placement().share_a_region(node, lane)).unwrap()
}

fn reply(id: HandOverId, reply: Reply) -> Vec<u8> {
    encode(&Message::Gateway(0, ToGateway::LaneReply(id, reply)))
}

/// A lane that is full returns it, and the client is told `contended`. Then the network delivers it
/// again, to the same process or to the next.
#[test]
fn a_hand_over_that_was_returned_is_not_run_when_it_comes_again() {
    for restarts in [false, true] {
        let mut plan = hopwire_sim::Plan::ordinary(1, 3);
        plan.limits.lane.capacity = 1;
        plan.timing.lane_timeout = ms(30_000);
        let mut world = stage_planned(plan);
        let [cell, ..] = open_cells(&mut world);
        for key in 0..3 {
            world.request(GATEWAY, append(&[&cell], &key.to_string()));
        }
        run_until_shown(&mut world, Sign::HandOver, 2);
        let is_last = |message: &Message| matches!(message, Message::Lane(_, ToLane::HandOver(h)) if h.invocation.call.key == "2");
        let (gateway, lane, hand_over) = in_flight(&world, is_last);
        let is_contended =
            |n: &Notice| matches!(n, Notice::Answered(_, Answer::Failed(Failure::Contended(_))));
        assert!(world.run_for(ms(1_000)).iter().any(is_contended));
        if restarts {
            world.crash(lane, Death::Killed, ms(100));
            world.run_for(ms(15_000));
            assert_eq!(leader(&world, controller_on(&world, lane)), lane);
        }
        world.forge(gateway, lane, &encode(&hand_over));
        world.run_for(ms(1_000));
        assert_eq!(history(&mut world, &cell), ["open", "0", "1"]);
    }
}

/// Otherwise a request could commit long after its sender had given up, and its receipt had gone.
#[test]
fn a_hand_over_that_comes_after_its_deadline_is_not_run() {
    let (mut stream, lane) = Stream::begin();
    stream.wait(ms(500));
    let gateway = far_from(&stream.world, lane);
    stream.world.sever(
        &[gateway],
        &[lane],
        Cut { until: stream.world.now() + ms(4_000), holds_messages: true },
    );
    stream.world.request(gateway, append(&stream.cells.each_ref(), "held"));
    run_until_shown(&mut stream.world, Sign::HandOver, 1);
    stream.world.crash(gateway, Death::PowerCut, FOR_GOOD);
    stream.wait(ms(5_000));
    assert_eq!(stream.world.coverage().times(Counter::HandOverIgnored), 1);
    assert_eq!(stream.world.coverage().times(Counter::Committed), 23);
}

/// Their gateway dies, and so cannot say that they have ended.
#[test]
fn transactions_that_a_cut_held_back_for_seconds_hold_up_no_hot_cell() {
    // At protocol 26 the held hand-overs wait for their dates. At 27 they leave at once, on a guess.
    for (founding_protocol, dating) in [(26, DATING), (27, Duration::ZERO)] {
        let world = stage_planned(Plan { founding_protocol, ..Plan::ordinary(1, 3) });
        let (mut stream, lane) = Stream::begin_on(world);
        stream.wait(ms(500));
        let Stream { mut world, cells, .. } = stream;
        let gateway = far_from(&world, lane);
        let far = Vec::from_iter(
            world.placement().nodes().filter(|&n| !world.placement().share_a_region(n, gateway)),
        );
        for number in 0..5 {
            world.request(gateway, append(&cells.each_ref(), &format!("held {number}")));
        }
        world.run_for(dating / 2);
        let released = world.now() + ms(4_000);
        world.sever(&[gateway], &far, Cut { until: released, holds_messages: true });
        run_until_shown(&mut world, Sign::HandOver, 5);
        world.crash(gateway, Death::PowerCut, FOR_GOOD);
        // The new one has its date just after they have come.
        world.run_for(released + ms(70) - DATING - world.now());

        let (asked_at, other) = (world.now(), DIRECTORY[usize::from(gateway.0 + 1) % 3]);
        let answer = world.ask(other, append(&[&cells[0]], "new"));
        assert!(is_committed(&answer), "{answer:?}");
        let took = world.now() - asked_at;
        assert!(took < DATING + ms(200), "it took {took:?}");
    }
}

/// Stops the world when one is on its way, and returns it with its lane's node.
fn next_hand_over(world: &mut World) -> (NodeId, HandOver) {
    run_until_shown(world, Sign::HandOver, 1);
    let (_, lane, message) = in_flight(world, |message| Sign::of(message) == Some(Sign::HandOver));
    let Message::Lane(_, ToLane::HandOver(hand_over) | ToLane::Guess(hand_over, _)) = message
    else {
        unreachable!()
    };
    (lane, *hand_over)
}

/// It has been returned once before, so its gateway has an obstacle that it could name.
#[test]
fn a_client_whose_transaction_has_vanished_in_a_lane_is_told_unknown() {
    for timeout_ms in [200, 5_000] {
        let (mut stream, lane) = Stream::begin();
        stream.wait(ms(500));
        let Stream { mut world, cells, .. } = stream;
        let gateway = far_from(&world, lane);
        world.request(gateway, within(ms(timeout_ms), append(&cells.each_ref(), "unheard")));
        let (_, HandOver { id, cause, .. }) = next_hand_over(&mut world);
        let blocked = reply(id, Reply::Returned(Return::Blocked(cause)));
        world.forge(lane, gateway, &blocked);
        run_until_shown(&mut world, Sign::HandOver, 1);
        let owners = world.others(&DIRECTORY);
        let cut = Cut { until: world.now() + ms(6_000), holds_messages: false };
        world.sever(&owners, &[gateway], cut);
        let notices = world.run_for(ms(6_500));
        assert!(
            matches!(notices[..], [Notice::Answered(_, Answer::Failed(Failure::Unknown))]),
            "{notices:?}"
        );
        assert_eq!(history(&mut world, &cells[0]).last().unwrap(), "unheard");
    }
}

#[test]
fn the_return_of_an_earlier_hand_over_says_nothing_of_this_one() {
    let (mut stream, _) = Stream::begin();
    stream.wait(ms(500));
    let Stream { mut world, cells, .. } = stream;
    world.request(GATEWAY, append(&cells.each_ref(), "again"));
    let (lane, hand_over) = next_hand_over(&mut world);
    let earlier = HandOverId { launch: hand_over.id.launch - 1, ..hand_over.id };
    let shed = reply(earlier, Reply::Returned(Return::Shed(hand_over.cause)));
    world.forge(lane, GATEWAY, &shed);
    let notices = world.run_for(ms(1_000));
    assert!(matches!(&notices[..], [Notice::Answered(_, a)] if is_committed(a)), "{notices:?}");
}

/// The first gateway never hears from the lane, so for all it knows the receipt is its own.
#[test]
fn of_two_sends_of_one_key_only_one_is_told_that_it_ran() {
    let (mut stream, _) = Stream::begin();
    stream.wait(ms(500));
    let Stream { mut world, cells, .. } = stream;
    let first = world.request(GATEWAY, append(&cells.each_ref(), "twice"));
    run_until_sent(&mut world, Sign::HandOver);
    world.drop_in_flight();
    let second = world.request(OTHER_GATEWAY, append(&cells.each_ref(), "twice"));
    let ran = world.run_for(ms(5_000)).into_iter().map(|notice| match notice {
        Notice::Answered(ticket, Answer::Settled { route, .. }) => {
            (Some(ticket), !route.is_empty())
        }
        other => panic!("{other:?}"),
    });
    assert_eq!(Vec::from_iter(ran), [(second, true), (first, false)]);
    assert_eq!(world.coverage().times(Counter::HandOverUnanswered), 1);
}

/// It may have been committed long ago, while the lane's machine stood still.
#[test]
fn a_batch_that_its_participants_have_forgotten_is_not_taken_for_aborted() {
    let (mut stream, lane) = Stream::begin();
    stream.wait(ms(500));
    let Stream { mut world, cells, .. } = stream;
    world.request(GATEWAY, append(&cells.each_ref(), "forgotten"));
    run_until_sent(&mut world, Sign::Batch);
    let (from, batch) = prepare_in_flight(&world, Sign::Batch);
    let report = Report {
        from,
        attempt: batch.attempt,
        status: AttemptStatus::Forgotten,
        applied: Default::default(),
    };
    let report = batch.coordinator.address.task.report(report);
    world.forge(leader(&world, from.0), lane, &encode(&report));
    run_until_shown(&mut world, Sign::LaneReply, 1);
    in_flight(&world, |message| {
        matches!(message, Message::Gateway(_, ToGateway::LaneReply(_, Reply::Unknown)))
    });
}

/// A lane numbers its messages from the time at which it opens. A blurred clock is up to a second
/// ahead, so the lane before it on that node may have had higher numbers. Each bill creates what
/// the series names next, which only the lane can reserve.
#[test]
fn a_lane_is_not_ignored_for_long_because_of_its_predecessors_numbers() {
    let mut world = stage_with(BOURSE, 3);
    let traders = open_traders(&mut world, 3);
    let open = call("series:s", "open", json!({"prefix": "s"}), "open");
    assert!(is_committed(&world.ask(GATEWAY, open)));
    let bill = |world: &mut World, number: usize| {
        let terms = json!({"series": "series:s", "amount": 1});
        world.request(GATEWAY, call(&traders[number % 3], "bill", terms, &number.to_string()));
    };
    (0..2).for_each(|number| bill(&mut world, number));
    let (node, HandOver { program, .. }) = next_hand_over(&mut world);
    let number = Some((world.cluster_time() + ms(1_000)).0);
    let host = ControllerId(controller_on(&world, node));
    let (lane, asks, hot) = (LaneId { program, host, node }, Vec::new(), Vec::new());
    let last_words = LeaderRequest::Reserve(Reserve { lane, number, asks, hot });
    for controller in 0..3 {
        let sender = Address { node, task: Task::Lanes(host) };
        forge_request(&mut world, sender, controller, last_words.clone());
    }
    let is_done = |notice: &&Notice| matches!(notice, Notice::Answered(_, a) if is_committed(a));
    let each_second = [1, 2, 3, 4, 5, 6].map(|second| {
        let mut notices = Vec::new();
        for number in 50 * second..50 * (second + 1) {
            bill(&mut world, number);
            notices.extend(world.run_for(ms(20)));
        }
        notices.iter().filter(is_done).count()
    });
    assert!(each_second[3..].iter().all(|&done| done >= 40), "of 50 a second: {each_second:?}");
}
