//! A calm cluster of three controllers, 30 ms apart, for scenarios to be played on. Unless a
//! scenario says otherwise each replica has a node to itself, so that a fault can be aimed at it.

use std::time::Duration;

use hopwire_check::{Call, probe};
use hopwire_consensus::Tuning;
use hopwire_directory::Command;
use hopwire_lane::{HandOverId, Reply, Return};
use hopwire_model::encoding::encode;
use hopwire_model::{Caller, ControllerId, HistoryId, NodeId, RegionId, Role, Verdict};
use hopwire_node::{NamedCall, Priority, Request};
use hopwire_protocol::{
    Address, Answer, Counter, Found, LeaderRequest, Message, Prepare, Receipt, ReplicaStatus, Task,
    ToGateway, ToLane, ToReplica,
};
use hopwire_sim::interface::JUST_SENT;
use hopwire_sim::world::{Cut, Death, FOUNDER, Notice, Sign, World, request_in};
use hopwire_sim::{Plan, await_drained, interface};
use serde_json::json;

pub const FOR_GOOD: Duration = Duration::from_secs(3_600);
/// Nodes that own nothing, so that losing one loses only a coordinator.
pub const DIRECTORY: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
pub const GATEWAY: NodeId = DIRECTORY[1];
pub const OTHER_GATEWAY: NodeId = DIRECTORY[2];

/// The round trip in which the witnesses date a request, before anything else is done for it.
pub const DATING: Duration = Duration::from_millis(60);
/// The round trip in which several participants seal their votes.
pub const SEALING: Duration = Duration::from_millis(60);
/// The crossing in which a follower hears that the third disk has a vote, or a seal.
pub const BACKING: Duration = Duration::from_millis(30);

pub fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub fn stage() -> World {
    stage_tuned(Tuning::default())
}

pub fn stage_tuned(tuning: Tuning) -> World {
    stage_planned(Plan { tuning, ..Plan::ordinary(1, 3) })
}

pub fn stage_with_room_for_letters(letters: usize, controllers: u16) -> World {
    stage_planned(with_room_for_letters(letters, Plan::ordinary(1, controllers)))
}

pub fn with_room_for_letters(letters: usize, mut plan: Plan) -> Plan {
    plan.limits.letters = letters;
    plan
}

pub fn with_retention(retention: Duration, mut plan: Plan) -> Plan {
    plan.timing.receipt_retention = retention;
    plan
}

/// With `SIM_TRACE` set, it prints every message, write, answer and fault.
pub fn stage_planned(plan: Plan) -> World {
    let mut world = World::new(Plan { is_traced: std::env::var_os("SIM_TRACE").is_some(), ..plan });
    await_drained(&mut world);
    world.deploy(probe::MODULE);
    world.run_for(ms(1_000));
    world
}

/// Names of cells that `controller` owns.
pub fn cells(world: &World, controller: u16) -> impl Iterator<Item = String> + use<> {
    owned(world, controller, "cell")
}

pub fn owned(
    world: &World,
    controller: u16,
    kind: &'static str,
) -> impl Iterator<Item = String> + use<> {
    let placement = world.placement();
    let is_owned = move |id: &String| placement.owner(&id.parse().unwrap()).0 == controller;
    (0..).map(move |number| format!("{kind}:{number}")).filter(is_owned)
}

/// Opens one cell on each controller.
pub fn open_cells(world: &mut World) -> [String; 3] {
    let opened = [0, 1, 2].map(|controller| cells(world, controller).next().unwrap());
    for cell in &opened {
        assert!(is_committed(&world.ask(GATEWAY, send(cell, probe::OPEN, &[], "open"))));
    }
    await_drained(world);
    opened
}

pub fn send(object: &str, message: &str, steps: &[String], key: &str) -> Request {
    send_as(Caller { role: Role::Operator, name: "operator".into() }, object, message, steps, key)
}

pub fn send_as(from: Caller, object: &str, message: &str, steps: &[String], key: &str) -> Request {
    let json = json!({ "tag": 1, "steps": steps }).to_string();
    let mut call = NamedCall::new(object.parse().unwrap(), message, json, from, key.into());
    call.sent = Some(JUST_SENT);
    Request::Send { call, priority: Priority::FIRST, timeout: ms(5_000), is_traced: false }
}

pub fn within(patience: Duration, mut request: Request) -> Request {
    let Request::Send { timeout, .. } = &mut request else { panic!("{request:?} is no send") };
    *timeout = patience;
    request
}

/// One transaction that appends to each of `cells`.
pub fn append(cells: &[&String], key: &str) -> Request {
    let steps: Vec<String> = cells.iter().map(|cell| format!("append {cell}")).collect();
    send(cells[0], probe::RUN, &steps, key)
}

/// Of two sends at once, one needs a lane.
#[track_caller]
pub fn assert_both_commit(world: &mut World, cells: &[&String]) {
    for key in ["one", "other"] {
        world.request(GATEWAY, append(cells, key));
    }
    let notices = world.run_for(ms(5_100));
    let is_done = |notice: &Notice| matches!(notice, Notice::Answered(_, it) if is_committed(it));
    assert!(notices.len() == 2 && notices.iter().all(is_done), "{notices:?}");
}

pub fn get(object: &str) -> Request {
    interface::request(&Call::Get { object: object.into(), at: None }, Priority::FIRST, ms(5_000))
}

/// The keys of the requests that appended to `object`, in order.
pub fn history(world: &mut World, object: &str) -> Vec<String> {
    history_up_to(100, world, object)
}

pub fn history_up_to(limit: u64, world: &mut World, object: &str) -> Vec<String> {
    let call = Call::History { object: object.into(), after: 0, limit, at: None };
    match world.ask(OTHER_GATEWAY, interface::request(&call, Priority::FIRST, ms(5_000))) {
        Answer::Found { found: Found::History(entries), .. } => {
            entries.iter().map(|entry| entry.request.to_string()).collect()
        }
        other => panic!("no history of {object}: {other:?}"),
    }
}

pub fn is_committed(answer: &Answer) -> bool {
    let has_returned = |receipt: &Receipt| matches!(receipt.record.verdict, Verdict::Returned(_));
    matches!(answer, Answer::Settled { receipt, .. } if has_returned(receipt))
}

/// The identifier of a commit.
#[track_caller]
pub fn settled(answer: Answer) -> HistoryId {
    assert!(is_committed(&answer), "{answer:?}");
    let Answer::Settled { receipt, .. } = answer else { unreachable!() };
    receipt.history_id
}

/// Stops the world just after some node has shown `sign` this many times.
pub fn run_until_shown(world: &mut World, sign: Sign, times: u32) {
    world.ambush = Some((sign, times - 1));
    let deadline = world.now() + ms(5_000);
    while !matches!(world.run_until(deadline).expect("no such sign"), Notice::Sprung { .. }) {}
}

/// For a request that has just come to `gateway`. Its program is held up until it has its date, and the
/// world stops just after so many hops. So whatever befalls the gateway next, that run is no mere guess.
pub fn run_until_dated_hop(world: &mut World, gateway: NodeId, hops: u32) {
    let held = Cut { until: world.now() + DATING + ms(5), holds_messages: true };
    let hosts = world.others(&[&DIRECTORY[..], &[gateway]].concat());
    world.sever(&[gateway], &hosts, held);
    let dated = world.coverage().times(Counter::GuessHeld);
    run_until_shown(world, Sign::Hop, 1);
    assert!(world.run_until(held.until).is_none());
    let (from, ..) = in_flight(world, |message| Sign::of(message) == Some(Sign::Hop));
    assert_eq!(from, gateway, "its launch was not held up");
    assert_eq!(world.coverage().times(Counter::GuessHeld), dated + 1, "its run has no date");
    if hops > 1 {
        run_until_shown(world, Sign::Hop, hops - 1);
    }
}

/// As [`run_until_shown`], for the first message with this sign that leaves its node.
pub fn run_until_sent(world: &mut World, sign: Sign) {
    run_until_shown(world, sign, 1);
    while world.messages_in_flight().all(|(.., message)| Sign::of(&message) != Some(sign)) {
        run_until_shown(world, sign, 1);
    }
}

pub fn for_good(world: &World) -> Cut {
    Cut { until: world.now() + FOR_GOOD, holds_messages: false }
}

pub fn cut_off(world: &mut World, controller: u16) {
    world.isolate(&world.replicas(ControllerId(controller)), for_good(world));
}

/// Cuts their power, until they are started or the world is healed.
pub fn stop(world: &mut World, nodes: impl IntoIterator<Item = NodeId>) {
    nodes.into_iter().for_each(|node| world.crash(node, Death::PowerCut, FOR_GOOD));
}

/// The most votes that any replica of `controller` holds with no outcome.
pub fn pending(world: &World, controller: u16) -> u32 {
    let group = ControllerId(controller);
    world
        .replicas(group)
        .map(|node| world.replica(node, group).unwrap().pending)
        .into_iter()
        .max()
        .unwrap()
}

pub fn leader(world: &World, controller: u16) -> NodeId {
    let group = ControllerId(controller);
    let mut nodes = world.replicas(group).into_iter();
    nodes.find_map(|node| world.replica(node, group)?.leader).expect("it has a leader")
}

/// The node of `controller` in the region of [`GATEWAY`].
pub fn near(world: &World, controller: u16) -> NodeId {
    let mut nodes = world.replicas(ControllerId(controller)).into_iter();
    nodes.find(|&node| world.placement().share_a_region(node, GATEWAY)).expect("it is spread")
}

/// For a node that holds only one.
#[track_caller]
pub fn replica_on(world: &World, node: NodeId) -> ReplicaStatus {
    let [replica] = world.status(node).expect("it runs").replicas.try_into().expect("it has one");
    replica
}

/// The node so many places after `node` in the only group that `node` serves.
pub fn sibling(world: &World, node: NodeId, steps: u8) -> NodeId {
    let map = world.placement();
    let group = map.groups_on(node).next().expect("it has one");
    map.replicas(group).starting_at(node).nth(steps.into()).expect("the group is so large")
}

/// Those of `controller` when it is spread, for where no world is at hand.
pub const fn spread(controller: u16) -> [NodeId; 3] {
    let first = 3 * (controller + 1);
    [NodeId(first), NodeId(first + 1), NodeId(first + 2)]
}

pub fn region_of(world: &World, node: NodeId) -> u8 {
    world.placement().region(node).0
}

pub fn region(world: &World, number: u8) -> Vec<NodeId> {
    world.placement().nodes_in(RegionId(number)).collect()
}

pub fn controller_on(world: &World, node: NodeId) -> u16 {
    world.placement().groups_on(node).find_map(|group| group.controller()).expect("it has one").0
}

/// A message that is on its way, with its sender and its receiver.
#[track_caller]
pub fn in_flight(world: &World, is_sought: impl Fn(&Message) -> bool) -> (NodeId, NodeId, Message) {
    world.messages_in_flight().find(|(.., message)| is_sought(message)).expect("it is on its way")
}

/// The same for a prepare that shows `sign`, with the controller that it is for.
#[track_caller]
pub fn prepare_in_flight(world: &World, sign: Sign) -> (ControllerId, Box<Prepare>) {
    let (.., message) = in_flight(world, |message| Sign::of(message) == Some(sign));
    let Some((voter, LeaderRequest::Prepare(prepare))) = request_in(&message) else { panic!() };
    (voter, Box::new(Prepare::clone(prepare)))
}

/// A program that is on its way back to its gateway, encoded, with its sender.
pub fn homecoming(world: &World) -> Option<(NodeId, Vec<u8>)> {
    let is_home = |it: &Message| matches!(it, Message::Gateway(_, ToGateway::RunResult(_)));
    let (from, _, message) = world.messages_in_flight().find(|(.., it)| is_home(it))?;
    Some((from, encode(&message)))
}

/// Hands the leader of `controller` a request that `sender` never made.
pub fn forge_request(world: &mut World, sender: Address, controller: u16, request: LeaderRequest) {
    let message = ToReplica::ForLeader { sender, request };
    let message = Message::Replica(ControllerId(controller).into(), message);
    world.forge(GATEWAY, leader(world, controller), &encode(&message));
}

pub fn gateway_on(node: NodeId) -> Address {
    Address { node, task: Task::Gateway(0) }
}

/// Returns once the operator has its answer.
pub fn set_closed(world: &mut World, is_closed: bool) {
    let answer = world.ask(GATEWAY, Request::Command(Command::SetClosed(is_closed), FOUNDER));
    assert!(matches!(answer, Answer::Directory(Ok(()))), "{answer:?}");
}

/// Drops all that is in flight as soon as a hand-over is. Returns that, with its lane's node.
pub fn lose_next_hand_over(world: &mut World) -> (NodeId, HandOverId) {
    run_until_sent(world, Sign::HandOver);
    let (_, lane, message) = in_flight(world, |it| Sign::of(it) == Some(Sign::HandOver));
    let Message::Lane(_, ToLane::HandOver(hand_over) | ToLane::Guess(hand_over, _)) = message
    else {
        panic!("{message:?}")
    };
    world.drop_in_flight();
    (lane, hand_over.id)
}

/// Hands a gateway an answer that the lane never gave.
pub fn forge_return(world: &mut World, (lane, id): (NodeId, HandOverId), reason: Return) {
    let reply = ToGateway::LaneReply(id, Reply::Returned(reason));
    world.forge(lane, id.gateway, &encode(&Message::Gateway(id.gateway_index, reply)));
}
