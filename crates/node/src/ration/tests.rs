use hopwire_model::ControllerId;
use hopwire_protocol::{Origin, Outcome, ReplyTo, RequestBundle, Task};

use super::*;

const GATEWAY: Address = Address { node: NodeId(1), task: Task::Gateway(0) };
const RATION: Ration = Ration {
    now: Moment(0),
    requests: 2,
    room: 100,
    doubtful_before: Time(0),
    given_up_before: Time(0),
};

fn attempt(time: u64) -> AttemptId {
    AttemptId { time: Time(time), serial: 1 }
}

fn prepare_of(time: u64, participants: u16, origin: Origin) -> LeaderRequest {
    LeaderRequest::Prepare(Arc::new(Prepare {
        attempt: attempt(time),
        coordinator: ReplyTo::via_leader(GATEWAY),
        participants: (0..participants).map(ControllerId).collect(),
        origin,
        now_ms: None,
        not_after: None,
        sample: 0,
        parts: Default::default(),
    }))
}

fn prepare(time: u64) -> LeaderRequest {
    prepare_of(time, 2, Origin::Gateway)
}

fn outcome(time: u64) -> LeaderRequest {
    LeaderRequest::Outcome(attempt(time), Outcome::Aborted, Vec::new())
}

fn input(message: ToReplica) -> Input {
    Input::Message(GATEWAY.node, Message::Replica(ControllerId(0).into(), message))
}

/// The times of the attempts whose requests a turn takes, when each has come by itself.
fn turn<const N: usize>(
    surplus: &mut Surplus,
    came: [LeaderRequest; N],
    ration: Ration,
) -> Vec<u64> {
    let mut inputs =
        Vec::from(came.map(|request| input(ToReplica::ForLeader { sender: GATEWAY, request })));
    inputs.push(Input::StoreNews);
    surplus.ration(&mut inputs, ration);
    assert!(matches!(inputs.last(), Some(Input::StoreNews)), "another input has been held up");
    let requests = inputs.iter().flat_map(Input::requests);
    requests.map(|request| request.attempt().unwrap().time.0).collect()
}

#[test]
fn a_turn_within_its_ration_takes_everything_as_it_came() {
    let mut surplus = Surplus::default();
    assert_eq!(turn(&mut surplus, [prepare(2), outcome(1)], RATION), [2, 1]);
    assert_eq!(surplus.wait(Moment(0)), None);
}

#[test]
fn requests_without_an_attempt_keep_their_places_among_other_inputs_unless_they_are_too_many() {
    // Zero stands for an input that is no request.
    let turn = |surplus: &mut Surplus, came: &[u64]| {
        let input_for = |&number: &u64| match LeaderRequest::CloseTimestamp(Time(number)) {
            _ if number == 0 => Input::StoreNews,
            request => input(ToReplica::ForLeader { sender: GATEWAY, request }),
        };
        let mut inputs = Vec::from_iter(came.iter().map(input_for));
        surplus.ration(&mut inputs, RATION);
        Vec::from_iter(inputs.iter().map(|input| match input.requests() {
            [LeaderRequest::CloseTimestamp(time)] => time.0,
            _ => 0,
        }))
    };
    let mut surplus = Surplus::default();
    assert_eq!(turn(&mut surplus, &[0, 1, 0, 2, 0]), [0, 1, 0, 2, 0]);
    assert_eq!(turn(&mut surplus, &[1, 2, 3, 4, 5, 0]), [1, 2, 0]);
    assert_eq!(turn(&mut surplus, &[6, 0]), [3, 4, 0]);
    assert_eq!(turn(&mut surplus, &[]), [5, 6]);
}

#[test]
fn requests_beyond_the_ration_keep_their_order_and_the_oldest_counts_as_lag() {
    let (mut surplus, at) = (Surplus::default(), |now| Ration { now: Moment(now), ..RATION });
    assert_eq!(turn(&mut surplus, [5, 4, 3, 2, 1].map(outcome), at(10)), [5, 4]);
    assert_eq!(turn(&mut surplus, [prepare(6)], at(20)), [3, 2]);
    assert_eq!(surplus.wait(Moment(30)), Some(Duration::from_nanos(20)));
    assert_eq!(turn(&mut surplus, [outcome(7)], at(30)), [1, 7]);
    assert_eq!(surplus.wait(Moment(30)), Some(Duration::from_nanos(10)));
    assert_eq!(turn(&mut surplus, [], at(40)), [6]);
    assert_eq!(surplus.wait(Moment(40)), None);
}

#[test]
fn a_prepare_waits_once_however_often_it_is_sent_and_goes_with_its_withdrawal() {
    let (mut surplus, withdrawal) = (Surplus::default(), LeaderRequest::Withdraw(attempt(4)));
    assert_eq!(turn(&mut surplus, [1, 2, 3, 4, 3].map(prepare), RATION), [1, 2]);
    assert_eq!(turn(&mut surplus, [prepare(3), withdrawal], RATION), [4, 3]);
    assert_eq!(surplus.len(), 0);
}

#[test]
fn prepares_that_can_still_be_in_time_go_first_and_those_that_are_given_up_never() {
    let mut surplus = Surplus::default();
    let ration = Ration { given_up_before: Time(3), doubtful_before: Time(6), ..RATION };
    assert_eq!(turn(&mut surplus, [1, 2, 3, 4, 5, 6, 7, 8].map(prepare), ration), [6, 7]);
    assert_eq!(turn(&mut surplus, [], ration), [8, 5]);
    assert_eq!(turn(&mut surplus, [], ration), [4, 3]);
    assert_eq!(surplus.len(), 0);
}

#[test]
fn a_lanes_prepare_and_a_sole_participants_are_neither_overtaken_nor_given_up() {
    let mut surplus = Surplus::default();
    let ration = Ration { given_up_before: Time(9), doubtful_before: Time(9), ..RATION };
    let batch = prepare_of(1, 2, Origin::Lane(hopwire_model::encoding::decode(&[1]).unwrap()));
    let (sole, inquiry) = (prepare_of(2, 1, Origin::Gateway), LeaderRequest::Inquire(attempt(2)));
    assert_eq!(turn(&mut surplus, [batch, sole, inquiry, outcome(3)], ration), [1, 2]);
    assert_eq!(turn(&mut surplus, [], ration), [2, 3]);
}

#[test]
fn the_oldest_requests_make_room_for_others() {
    let (mut surplus, ration) = (Surplus::default(), Ration { room: 3, ..RATION });
    assert_eq!(turn(&mut surplus, [1, 2, 3, 4, 5].map(prepare), ration), [3, 4]);
    assert_eq!(turn(&mut surplus, [6, 7, 8, 9].map(outcome), ration), [7, 8]);
    assert_eq!(turn(&mut surplus, [], ration), [9, 5]);
}

#[test]
fn a_bundles_positions_stay_with_its_outcomes() {
    let positions = vec![(ControllerId(1), Default::default())];
    let requests = vec![prepare(1), outcome(2), prepare(3)];
    let bundle = RequestBundle { sender: GATEWAY, positions: positions.clone(), requests };
    let mut inputs = vec![input(ToReplica::Requests(bundle))];
    Surplus::default().ration(&mut inputs, RATION);
    let Input::Message(_, Message::Replica(_, ToReplica::Requests(first))) = &inputs[0] else {
        panic!("a prepare has gone first")
    };
    assert!(matches!(first.requests[..], [LeaderRequest::Outcome(..)]));
    assert_eq!(first.positions, positions);
}
