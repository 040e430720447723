//! Links that stay broken, between nodes that both still reach a third.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_check::probe;
use hopwire_directory::Command;
use hopwire_model::encoding::{decode, encode};
use hopwire_model::{ControllerId, Layout, NodeId, Standing};
use hopwire_node::{Request, Timing};
use hopwire_protocol::{Answer, Counter, Forwarded, Message, ToNode};
use hopwire_sim::world::{Cut, Death, FOUNDER, Notice, World};
use hopwire_sim::{Cluster, Plan, await_drained};

use crate::packed::packed;
use crate::stage::*;

fn break_both_ways(world: &mut World, these: &[NodeId], those: &[NodeId], cut: Cut) {
    world.cut(these, those, cut);
    world.cut(those, these, cut);
}

/// Each gateway reads, and sends a transaction on all the cells, so that they meet in the lane.
/// Returns what was not answered well within 3 s.
fn failures(world: &mut World, gateways: &[NodeId], cells: &[String; 3]) -> Vec<String> {
    let mut open = Vec::new();
    for &node in gateways {
        let key = format!("{:?} {node:?}", world.now());
        for request in [append(&cells.each_ref(), &key), get(&cells[open.len() % 3])] {
            open.extend(world.request(node, request).map(|ticket| (ticket, format!("{node:?}"))));
        }
    }
    for notice in world.run_for(ms(3_000)) {
        let Notice::Answered(ticket, answer) = notice else { continue };
        let Some(place) = open.iter().position(|(other, _)| *other == ticket) else { continue };
        match answer {
            Answer::Failed(failure) => open[place].1 += &format!(": {failure:?}"),
            _ => drop(open.remove(place)),
        }
    }
    open.into_iter().map(|(_, failure)| failure).collect()
}

/// For longer than a reading of the time lasts.
#[track_caller]
fn demand_work(world: &mut World, gateways: &[NodeId], cells: &[String; 3], scene: &str) {
    // An idle link is not known to be broken until it has lost something.
    failures(world, gateways, cells);
    for round in 1..4 {
        let failures = failures(world, gateways, cells);
        assert!(failures.is_empty(), "{scene}, in round {round}: {failures:?}");
    }
}

fn work_goes_on_without(senders: &[NodeId], receivers: &[NodeId]) {
    let mut world = stage();
    let (cells, all) = (open_cells(&mut world), world.others(&[]));
    world.cut(senders, receivers, for_good(&world));
    demand_work(&mut world, &all, &cells, &format!("from {senders:?} to {receivers:?}"));
}

/// Those that are on their way to a bearer, with more in them than a ping or its answer.
fn borne(world: &World) -> Vec<(NodeId, NodeId, NodeId)> {
    let messages = world.in_flight().map(|(from, to, bytes)| (from, to, decode(bytes).unwrap()));
    let way = |(from, bearer, message)| match message {
        Message::Forwarded(it) if it.from == from => {
            let is_work =
                !matches!(it.open(), Some(Message::Node(ToNode::Ping(_) | ToNode::Pong(_))));
            is_work.then_some((from, bearer, it.to))
        }
        _ => None,
    };
    messages.filter_map(way).collect()
}

fn borne_within(world: &mut World, span_ms: u64) -> Vec<(NodeId, NodeId, NodeId)> {
    let look = |_| {
        world.run_for(ms(10));
        borne(world)
    };
    (0..span_ms / 10).flat_map(look).collect()
}

#[test]
fn no_one_link_stops_any_work() {
    let nodes = stage().others(&[]);
    for &from in &nodes {
        for &to in nodes.iter().filter(|&&to| to != from) {
            work_goes_on_without(&[from], &[to]);
        }
    }
}

#[test]
fn no_link_between_two_regions_stops_any_work() {
    let world = stage();
    for (from, to) in [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)] {
        work_goes_on_without(&region(&world, from), &region(&world, to));
    }
}

#[test]
fn a_leader_that_reaches_only_its_followers_stops_no_work() {
    for controller in 0..3 {
        let mut world = stage_planned(Plan::ordinary(1, 12));
        let (cells, lonely) = (open_cells(&mut world), leader(&world, controller));
        let (others, cut) =
            (world.others(&world.replicas(ControllerId(controller))), for_good(&world));
        break_both_ways(&mut world, &[lonely], &others, cut);
        failures(&mut world, &others, &cells);
        demand_work(&mut world, &others, &cells, &format!("with {lonely:?} alone"));
        // Of all the nodes, only two can bring it the time.
        assert!(world.status(lonely).unwrap().ready);
        assert_eq!(leader(&world, controller), lonely);
    }
}

/// Seed 3217419450331 once drew this. A leader cannot reach another leader, nor can the next
/// replica, but the third can.
#[test]
fn doubts_do_not_gather_in_a_partial_partition() {
    let mut world = stage_planned(Plan::ordinary(1, 5));
    let (cells, all) = (open_cells(&mut world), world.others(&[]));
    let beyond = [
        DIRECTORY[1],
        spread(0)[0],
        spread(0)[1],
        spread(1)[1],
        spread(2)[0],
        spread(3)[0],
        spread(4)[1],
    ];
    let (c, cut) = (region(&world, 2), for_good(&world));
    break_both_ways(&mut world, &c, &beyond, cut);
    demand_work(&mut world, &all, &cells, "in the partition");
    await_drained(&mut world);
}

#[test]
fn a_link_that_comes_and_goes_is_gone_round_when_it_stays_away_and_used_when_it_is_back() {
    for (down, up) in [(1_500, 1_500), (1_800, 3_500), (700, 700)] {
        let mut world = stage();
        let (cells, all) = (open_cells(&mut world), world.others(&[]));
        let (a, b) = (region(&world, 0), region(&world, 1));
        for (turn, &gateway) in all.iter().enumerate().take(10) {
            let cut = Cut { until: world.now() + ms(down), holds_messages: turn % 2 == 0 };
            break_both_ways(&mut world, &a, &b, cut);
            world.request(gateway, append(&cells.each_ref(), &turn.to_string()));
            world.run_for(ms(down + up));
        }
        let cut = for_good(&world);
        break_both_ways(&mut world, &a, &b, cut);
        demand_work(&mut world, &all, &cells, &format!("after {down} ms down, {up} up"));
        world.heal();
        world.run_for(ms(1_200));
        assert_eq!(borne_within(&mut world, 1_000), []);
    }
}

#[test]
fn a_bearer_that_is_lost_is_replaced() {
    let harms: [fn(&mut World, NodeId); 3] = [
        |world, node| world.crash(node, Death::Killed, FOR_GOOD),
        |world, node| world.crash(node, Death::PowerCut, FOR_GOOD),
        |world, node| world.pause(node, FOR_GOOD),
    ];
    for (harm, lost) in harms.into_iter().flat_map(|harm| [2, 5, 8, 11].map(|n| (harm, NodeId(n))))
    {
        let mut world = stage();
        let (cells, others) = (open_cells(&mut world), world.others(&[lost]));
        let (a, b, cut) = (region(&world, 0), region(&world, 1), for_good(&world));
        break_both_ways(&mut world, &a, &b, cut);
        demand_work(&mut world, &others, &cells, "with all bearers");
        assert!(borne_within(&mut world, 1_000).iter().any(|&(_, bearer, _)| bearer == lost));
        harm(&mut world, lost);
        failures(&mut world, &others, &cells);
        demand_work(&mut world, &others, &cells, &format!("without {lost:?}"));
    }
}

/// Two of three nodes go round their link, and `harm` befalls the bearer just as the link is back.
fn lose_the_only_bearer(harm: impl FnOnce(&mut World, NodeId)) {
    let mut world = packed(3);
    let (cells, [one, other, bearer]) = (open_cells(&mut world), [0, 1, 2].map(NodeId));
    let cut = Cut { until: world.now() + ms(2_000), holds_messages: false };
    break_both_ways(&mut world, &[one], &[other], cut);
    world.run_for(ms(2_000));
    assert_eq!(world.status(one).unwrap().detours, [(other, bearer)]);
    assert_eq!(world.status(other).unwrap().detours, [(one, bearer)]);
    harm(&mut world, bearer);
    world.run_for(ms(3_000));
    assert!([one, other].iter().all(|&node| world.status(node).unwrap().ready));
    assert_eq!(world.coverage().times(Counter::FoundDeaf), 0);
    demand_work(&mut world, &[one, other], &cells, "with the link back");
}

#[test]
fn two_nodes_go_back_to_their_mended_link_when_its_only_bearer_dies() {
    lose_the_only_bearer(|world, bearer| world.crash(bearer, Death::PowerCut, FOR_GOOD));
}

#[test]
fn two_nodes_go_back_to_their_mended_link_when_one_is_cut_from_its_only_bearer() {
    lose_the_only_bearer(|world, bearer| {
        break_both_ways(world, &[NodeId(1)], &[bearer], for_good(world));
    });
}

#[test]
fn a_node_that_has_long_been_deaf_is_sought_less_often_and_still_found() {
    let mut world = packed(3);
    let [seeker, deaf, bearer] = [0, 1, 2].map(NodeId);
    let until = world.now() + ms(20_000);
    world.cut(&[seeker], &[deaf], for_good(&world));
    world.cut(&[bearer], &[deaf], Cut { until, holds_messages: true });
    let is_a_try = |bytes: &[u8]| match decode(bytes).unwrap() {
        Message::Forwarded(it) if (it.from, it.to) == (seeker, deaf) => {
            matches!(it.open(), Some(Message::Node(ToNode::Ping(_))))
        }
        _ => false,
    };
    let held = [(); 4].map(|()| {
        world.run_for(ms(4_000));
        world.in_flight().filter(|(_, _, bytes)| is_a_try(bytes)).count()
    });
    let (early, late) = (held[1] - held[0], held[3] - held[2]);
    assert!(0 < late && 3 * late < early, "{early} pings went round in 4 s, and later {late}");
    world.run_for(until + ms(1_000) - world.now());
    assert_eq!(world.status(seeker).unwrap().detours, [(deaf, bearer)]);
}

#[test]
fn nothing_is_sent_round_to_a_node_that_is_dead() {
    for death in [Death::Killed, Death::PowerCut] {
        let mut world = stage();
        let (cells, all) = (open_cells(&mut world), world.others(&[]));
        world.crash(leader(&world, 0), death, FOR_GOOD);
        failures(&mut world, &all, &cells);
        assert_eq!(borne_within(&mut world, 5_000), []);
    }
}

#[test]
fn a_node_that_is_only_late_is_not_taken_for_a_broken_link() {
    let mut world = stage();
    let slow = leader(&world, 0);
    for pause_ms in (100..3_000).step_by(100) {
        world.pause(slow, ms(pause_ms));
        world.run_for(ms(pause_ms + 1));
    }
    world.run_for(ms(2_000));
    assert_eq!(world.coverage().times(Counter::FoundDetour), 0);
}

#[test]
fn a_node_whose_network_stalls_now_and_then_does_not_go_round_its_links() {
    let (mut world, stalling) = (stage(), DIRECTORY[0]);
    let cells = open_cells(&mut world);
    for _ in 0..3 {
        world.isolate(&[stalling], Cut { until: world.now() + ms(400), holds_messages: true });
        world.run_for(ms(1_500));
    }
    world.request(stalling, append(&cells.each_ref(), "after"));
    let borne = borne_within(&mut world, 500);
    assert!(borne.iter().all(|&(from, ..)| from != stalling), "{borne:?}");
}

fn envelope(from: NodeId, to: NodeId, message: &Message) -> Message {
    Message::Forwarded(Forwarded::wrap(from, to, message, false))
}

/// Whether what `peer` hands to `node` makes anybody answer the question for a status in it.
fn is_answered(world: &mut World, peer: NodeId, node: NodeId, message: &Message) -> bool {
    world.forge(peer, node, &encode(message));
    let is_status =
        |(.., message): (_, _, Message)| matches!(message, Message::Node(ToNode::Status { .. }));
    let look =
        |_: &u32| world.run_for(ms(5)).is_empty() && world.messages_in_flight().any(is_status);
    (0..60).filter(look).count() > 0
}

#[test]
fn an_envelope_makes_one_hop_and_none_is_taken_from_a_machine_that_was_replaced() {
    let mut plan = Plan::ordinary(1, 3);
    plan.cluster.nodes += 1;
    let mut world = stage_planned(plan);
    world.allow_lies();
    // It holds no replica, so it can be retired at once.
    let [from, bearer, other, to] = [12, 5, 8, 4].map(NodeId);
    let plain = envelope(from, to, &Message::Node(ToNode::AskStatus { survey: 1 }));
    assert!(is_answered(&mut world, from, bearer, &plain));
    assert!(!is_answered(&mut world, other, bearer, &plain), "it made a second hop");
    let nested = envelope(from, other, &plain);
    assert!(!is_answered(&mut world, from, bearer, &nested), "it held another");

    let retire = Command::SetStanding { node: from, standing: Standing::Retired };
    let answer = world.ask(GATEWAY, Request::Command(retire, FOUNDER));
    assert!(matches!(answer, Answer::Directory(Ok(()))), "{answer:?}");
    world.run_for(ms(1_000));
    assert!(!is_answered(&mut world, from, bearer, &plain), "a retired machine was heard");
}

#[test]
fn a_leader_that_no_bearer_can_bring_the_time_hands_over_until_it_has_it_again() {
    for controller in 0..3 {
        let mut world = stage();
        let (cells, timeless) = (open_cells(&mut world), leader(&world, controller));
        let others = world.others(&[timeless]);
        world.sever(&DIRECTORY, &[timeless], for_good(&world));
        world.run_for(ms(8_000));
        let term = |world: &World| replica_on(world, timeless).consensus.term;
        let heirs_term = term(&world);
        assert_ne!(leader(&world, controller), timeless);
        demand_work(&mut world, &others, &cells, &format!("with {timeless:?} out of time"));
        assert_eq!(term(&world), heirs_term);

        world.heal();
        world.run_for(ms(6_000));
        assert_eq!(leader(&world, controller), timeless);
    }
}

#[test]
fn no_lead_moves_when_all_lose_the_time_together() {
    let mut world = stage();
    let terms = |world: &World| {
        let nodes = world.others(&DIRECTORY).into_iter();
        Vec::from_iter(nodes.map(|node| replica_on(world, node).consensus.term))
    };
    let before = terms(&world);
    DIRECTORY.into_iter().for_each(|node| world.crash(node, Death::Killed, ms(10_000)));
    world.run_for(ms(25_000));
    assert!(world.status(NodeId(3)).unwrap().ready);
    assert_eq!(terms(&world), before);
}

#[test]
fn the_directory_can_be_restarted_as_fast_as_its_replicas_are_ready() {
    let mut world = stage();
    for node in DIRECTORY {
        world.crash(node, Death::Killed, ms(100));
        let deadline = world.now() + ms(10_000);
        while !world.status(node).is_some_and(|status| status.ready) {
            assert!(world.now() < deadline);
            world.run_for(ms(10));
        }
        // A node that starts now has no old readings to go by.
        world.crash(NodeId(4), Death::Killed, ms(10));
        world.crash(sibling(&world, node, 1), Death::Killed, ms(3_000));
        world.run_for(ms(2_000));
        assert!(world.status(NodeId(4)).unwrap().ready, "after {node:?}");
        world.run_for(ms(10_000));
    }
}

#[test]
fn a_follower_that_reaches_all_but_its_peers_stops_no_work() {
    let mut world = stage();
    let (cells, [first, follower, third]) =
        (open_cells(&mut world), world.replicas(ControllerId(0)));
    let (others, cut) = (world.others(&[follower]), for_good(&world));
    assert_ne!(leader(&world, 0), follower);
    break_both_ways(&mut world, &[follower], &[first, third], cut);
    demand_work(&mut world, &others, &cells, "with a follower apart");
}

#[test]
fn a_follower_with_no_link_to_the_directory_hears_of_a_deployment() {
    let mut world = stage();
    let (cells, follower) = (open_cells(&mut world), world.replicas(ControllerId(0))[1]);
    let (others, cut) = (world.others(&[follower]), for_good(&world));
    break_both_ways(&mut world, &[follower], &DIRECTORY, cut);
    world.deploy(probe::NEXT_MODULE);
    demand_work(&mut world, &others, &cells, "after the deployment");
    assert_eq!(
        world.catalog(follower).unwrap().version(),
        world.catalog(GATEWAY).unwrap().version()
    );
}

/// It shows its time until its lease is over, and is then silent until the others have got there.
#[test]
fn a_directory_replica_that_has_run_ahead_is_not_ready_until_it_can_stay_so() {
    let (mut world, ahead) = (stage(), DIRECTORY[0]);
    world.advance_clock(ahead, ms(3_000));
    world.run_for(ms(1_000));
    let look = |_| {
        world.run_for(ms(100));
        world.status(ahead).unwrap().ready
    };
    let readiness = Vec::from_iter((0..150).map(look));
    assert!(readiness.is_sorted() && readiness[149], "{readiness:?}");
}

/// A storm once drew this. The controller lost the time, and its grants did not reach the lane, which
/// kept the objects of every transaction that it had to return.
#[test]
fn a_controller_that_reaches_neither_two_witnesses_nor_a_lane_stops_no_work() {
    for controller in 0..3 {
        let cluster = Cluster::apart(3, Layout::Homed);
        let mut world = stage_planned(Plan { cluster, ..Plan::ordinary(1, 3) });
        let (cells, all) = (open_cells(&mut world), world.others(&[]));
        let others = (0..3).filter(|&other| other != controller);
        let mut beyond = Vec::from_iter(others.map(|other| leader(&world, other)));
        beyond.extend(&DIRECTORY[..2]);
        let cut = Cut { holds_messages: true, ..for_good(&world) };
        world.cut(&world.replicas(ControllerId(controller)), &beyond, cut);
        demand_work(&mut world, &all, &cells, &format!("from controller {controller}"));
        await_drained(&mut world);
    }
}

/// Each launch of a program that seems lost starts in another region, and so meets other links.
#[test]
fn the_first_program_to_meet_idle_broken_links_is_held_up_only_once() {
    for gateway in spread(2) {
        let mut world = stage();
        let (cells, cut) = (open_cells(&mut world), for_good(&world));
        // The usual route has just been proven, so its loss is noticed only at the second launch.
        settled(world.ask(gateway, append(&[&cells[1], &cells[0]], "before")));
        world.run_for(ms(400));
        break_both_ways(&mut world, &spread(0), &spread(2), cut);
        let began = world.now();
        let answer = world.ask(gateway, append(&[&cells[1], &cells[0]], "first"));
        let took = world.now() - began;
        assert!(is_committed(&answer) && took < ms(2_000), "{answer:?} after {took:?}");
    }
}

/// Nothing else is sent on it for longer than a link is watched.
#[test]
fn a_link_that_has_lost_a_program_is_watched_until_there_is_a_way() {
    let timing = Timing { watch_for: ms(50), ..Timing::default() };
    let mut world = stage_planned(Plan { timing, ..Plan::ordinary(1, 5) });
    let [first, second] = [3, 4].map(|it| cells(&world, it).next().unwrap());
    for cell in [&first, &second] {
        settled(world.ask(GATEWAY, send(cell, probe::OPEN, &[], "open")));
    }
    world.run_for(ms(3_000));
    world.cut(&[near(&world, 3)], &[near(&world, 4)], for_good(&world));
    let began = world.now();
    let answer = world.ask(GATEWAY, append(&[&first, &second], "lost"));
    let took = world.now() - began;
    assert!(is_committed(&answer) && took < ms(1_000), "{answer:?} after {took:?}");
}

/// Between the first region and either other, no way works in both directions.
#[test]
fn two_one_way_cuts_that_leave_a_ring_stop_no_work() {
    for [one, next, last] in [[0, 1, 2], [1, 2, 0], [2, 1, 0]] {
        let mut world = stage();
        let (cells, all, cut) = (open_cells(&mut world), world.others(&[]), for_good(&world));
        world.cut(&region(&world, one), &region(&world, last), cut);
        world.cut(&region(&world, next), &region(&world, one), cut);
        demand_work(&mut world, &all, &cells, &format!("in a ring from region {one}"));
    }
}

/// Each direction between two directory replicas needs a bearer that is of no use to the other.
#[test]
fn two_ends_that_need_different_bearers_find_them() {
    let mut world = stage_planned(Plan::ordinary(1, 1));
    let cell = cells(&world, 0).next().unwrap();
    settled(world.ask(GATEWAY, send(&cell, probe::OPEN, &[], "open")));
    let ([dir_a, dir_b, dir_c], [a, b, c]) = (DIRECTORY, world.replicas(ControllerId(0)));
    let (all, cut) = (world.others(&[]), for_good(&world));
    world.cut(&[dir_c, a, c], &[dir_a, b], cut);
    world.cut(&[dir_a], &[dir_b, dir_c], cut);
    demand_work(&mut world, &all, &[(); 3].map(|()| cell.clone()), "with different bearers");
}

/// `leader` keeps only its links to its followers, and `gateway` has none to that group.
fn leave_three_links_between(world: &mut World, gateway: NodeId, leader: NodeId) {
    let (group, cut) = ([0, 1, 2].map(|step| sibling(world, leader, step)), for_good(world));
    let others = world.others(&group);
    break_both_ways(world, &[leader], &others, cut);
    break_both_ways(world, &[gateway], &group, cut);
}

#[test]
fn a_gateway_that_reaches_only_a_leaders_followers_gets_its_work_done() {
    let mut world = stage_planned(Plan::ordinary(1, 1));
    let cell = cells(&world, 0).next().unwrap();
    settled(world.ask(GATEWAY, send(&cell, probe::OPEN, &[], "open")));
    let (leader, gateways) = (leader(&world, 0), DIRECTORY);
    leave_three_links_between(&mut world, gateways[1], leader);
    let cells = [(); 3].map(|()| cell.clone());
    demand_work(&mut world, &gateways, &cells, "with no way to the leader");
    assert_eq!(self::leader(&world, 0), leader);
}

#[test]
fn two_leaders_that_only_their_own_followers_reach_stop_no_work() {
    let mut world = stage_planned(Plan::ordinary(1, 2));
    let cells = [0, 1, 1].map(|controller| cells(&world, controller).next().unwrap());
    for cell in &cells[..2] {
        settled(world.ask(GATEWAY, send(cell, probe::OPEN, &[], "open")));
    }
    let (groups, cut) = ([0, 1].map(|it| world.replicas(ControllerId(it))), for_good(&world));
    for leader in [0, 1].map(|controller| leader(&world, controller)) {
        break_both_ways(&mut world, &[leader], &DIRECTORY, cut);
    }
    break_both_ways(&mut world, &groups[0], &groups[1], cut);
    demand_work(&mut world, &DIRECTORY, &cells, "with four links between two leaders");
}

/// A witness that cannot ask its leader falls silent. The gateway has none but itself and one other.
#[test]
fn a_witness_with_no_bearer_to_its_leader_goes_on_speaking() {
    let mut world = stage_planned(Plan::ordinary(1, 1));
    let cell = cells(&world, 0).next().unwrap();
    settled(world.ask(GATEWAY, send(&cell, probe::OPEN, &[], "open")));
    let ([first, second, third], cut) = (DIRECTORY, for_good(&world));
    assert_eq!(replica_on(&world, first).leader, Some(first));
    world.cut(&[second], &[first, third], cut);
    world.cut(&world.replicas(ControllerId(0)), &[first], cut);
    let cells = [(); 3].map(|()| cell.clone());
    demand_work(&mut world, &[second], &cells, "with no way to the directory's leader");
}

#[test]
fn a_follower_with_no_way_to_its_peers_stops_no_work() {
    let mut world = stage();
    let (cells, [first, follower, third]) =
        (open_cells(&mut world), world.replicas(ControllerId(0)));
    let (others, cut) = (world.others(&[follower]), for_good(&world));
    world.sever(&[follower], &[first, third], cut);
    world.sever(&[first, third], &[follower], cut);
    demand_work(&mut world, &others, &cells, "with a follower that no bearer helps");
}

#[test]
fn a_link_that_flaps_stops_no_work() {
    let mut world = stage();
    let (cells, all) = (open_cells(&mut world), world.others(&[]));
    let (a, b, mut notices) = (region(&world, 0), region(&world, 1), Vec::new());
    for turn in 0..600 {
        if turn % 20 == 0 {
            let cut = Cut { until: world.now() + ms(500), holds_messages: false };
            break_both_ways(&mut world, &a, &b, cut);
        }
        world.request(all[turn % all.len()], append(&cells.each_ref(), &turn.to_string()));
        let answers = world.run_for(ms(50));
        notices.extend(answers.into_iter().filter(|_| turn >= 100));
    }
    notices.retain(|notice| !matches!(notice, Notice::Answered(_, answer) if is_committed(answer)));
    assert!(notices.is_empty(), "{} failed while the link flapped", notices.len());
}

/// How long it takes to get an answer that is no failure.
#[track_caller]
fn time(world: &mut World, gateway: NodeId, request: Request) -> Duration {
    let began = world.now();
    let answer = world.ask(gateway, request);
    assert!(!matches!(answer, Answer::Failed(_)), "at {gateway:?}: {answer:?}");
    world.now() - began
}

/// The longest of a transaction and a read at each gateway in turn.
#[track_caller]
fn slowest(world: &mut World, gateways: &[NodeId], cells: &[String; 3]) -> Duration {
    let mut slowest = Duration::ZERO;
    for &gateway in gateways {
        let key = format!("{:?}", world.now());
        for request in [append(&cells.each_ref(), &key), get(&cells[0])] {
            world.run_for(ms(300));
            slowest = slowest.max(time(world, gateway, request));
        }
    }
    slowest
}

#[test]
fn a_link_that_flaps_is_avoided_at_any_pace_and_used_again_once_it_is_steady() {
    let paces = [(300, 700), (500, 500), (400, 2_000), (1_000, 300), (2_000, 4_000)];
    for ((down, up), holds_messages) in paces.into_iter().flat_map(|p| [(p, false), (p, true)]) {
        let mut world = stage();
        let (cells, all) = (open_cells(&mut world), world.others(&[]));
        let (a, b, mut failed) = (region(&world, 0), region(&world, 1), 0);
        for turn in 0..400 {
            if (turn as u64 * 100).is_multiple_of(down + up) {
                let cut = Cut { until: world.now() + ms(down), holds_messages };
                break_both_ways(&mut world, &a, &b, cut);
            }
            world.request(all[turn % all.len()], append(&cells.each_ref(), &turn.to_string()));
            let is_bad = |it: &Notice| !matches!(it, Notice::Answered(_, it) if is_committed(it));
            failed += world.run_for(ms(100)).iter().filter(|it| turn >= 100 && is_bad(it)).count();
        }
        assert_eq!(failed, 0, "{down} ms down, {up} up, holding: {holds_messages}");
        world.run_for(ms(14_000));
        assert_eq!(borne_within(&mut world, 1_000), []);
    }
}

/// Of 300 sends at each pace, none of which meets another, once the link has flapped for 10 s.
fn failures_while_a_long_link_flaps(paces: &[(u64, u64)], holds_messages: bool) -> usize {
    let mut failed = 0;
    for &(down, up) in paces {
        let mut world = stage_planned(Plan { link_delay: ms(100), ..Plan::ordinary(1, 3) });
        let pairs = Vec::from_iter(cells(&world, 0).zip(cells(&world, 1)).take(40));
        for cell in pairs.iter().flat_map(|(first, second)| [first, second]) {
            settled(world.ask(GATEWAY, send(cell, probe::OPEN, &[], "open")));
        }
        let (a, b, all) = (region(&world, 0), region(&world, 1), world.others(&[]));
        for (turn, (first, second)) in pairs.iter().cycle().take(400).enumerate() {
            if (turn as u64 * 100).is_multiple_of(down + up) {
                let cut = Cut { until: world.now() + ms(down), holds_messages };
                break_both_ways(&mut world, &a, &b, cut);
            }
            world.request(all[turn % all.len()], append(&[first, second], &turn.to_string()));
            let is_bad = |it: &Notice| !matches!(it, Notice::Answered(_, it) if is_committed(it));
            failed += world.run_for(ms(100)).iter().filter(|it| turn >= 100 && is_bad(it)).count();
        }
    }
    failed
}

#[test]
fn a_long_link_that_loses_messages_for_a_moment_at_a_time_is_avoided() {
    let paces = [(200, 300), (200, 700), (300, 600), (300, 700)];
    let failed = failures_while_a_long_link_flaps(&paces, false);
    assert!(failed < 36, "{failed} of 1,200 failed");
}

#[test]
fn a_long_link_that_holds_messages_for_a_moment_at_a_time_fails_no_send() {
    for pace in [400, 500, 300].into_iter().flat_map(|down| [600, 700, 800].map(|up| (down, up))) {
        let failed = failures_while_a_long_link_flaps(&[pace], true);
        assert!(failed == 0, "{failed} sends failed while it flapped at {pace:?}");
    }
}

/// The bearer of each link that is gone round, by its two ends.
type Detours = BTreeMap<(NodeId, NodeId), NodeId>;

/// Links of 100 ms between the first two regions are down for so long, and then up for 2 s, twelve
/// times. Returns their detours at the end of each time up.
fn detours_while_a_long_link_flaps(down: u64, prepare: impl FnOnce(&mut World)) -> Vec<Detours> {
    let mut world = stage_planned(Plan { link_delay: ms(100), ..Plan::ordinary(1, 3) });
    let (cells, all) = (open_cells(&mut world), world.others(&[]));
    let (a, b) = (region(&world, 0), region(&world, 1));
    prepare(&mut world);
    let flap = |spell| {
        let cut = Cut { until: world.now() + ms(down), holds_messages: false };
        break_both_ways(&mut world, &a, &b, cut);
        for turn in 0..(down as usize + 2_000) / 100 {
            let key = format!("{spell} {turn}");
            world.request(all[turn % all.len()], append(&cells.each_ref(), &key));
            world.run_for(ms(100));
        }
        let mut detours = Detours::new();
        for &from in a.iter().chain(&b) {
            let links = world.status(from).unwrap().detours.into_iter();
            let across =
                links.filter(|&(to, _)| region_of(&world, to) + region_of(&world, from) == 1);
            detours.extend(across.map(|(to, bearer)| ((from, to), bearer)));
        }
        assert!(spell < 2 || !detours.is_empty());
        detours
    };
    (0..12).map(flap).collect()
}

#[track_caller]
fn demand_that_each_lasts(detours: &[Detours]) {
    let ended = |it: &[Detours]| it[0].keys().filter(|link| !it[1].contains_key(link)).count();
    let ended = detours.windows(2).map(ended).sum::<usize>();
    assert!(ended == 0, "a flapping link was used again, {ended} times");
}

#[test]
fn a_long_link_that_flaps_stays_avoided() {
    demand_that_each_lasts(&detours_while_a_long_link_flaps(1_500, |_| {}));
}

#[test]
fn a_long_link_that_flaps_stays_avoided_though_its_bearers_are_late() {
    demand_that_each_lasts(&detours_while_a_long_link_flaps(1_500, |world| {
        let third = region(world, 2);
        world.throttle(&third, &world.others(&third), ms(55));
    }));
}

/// One in the region of either end would fail with the link. It may bear for a moment after a search.
#[test]
fn a_long_link_that_flaps_is_gone_round_through_the_third_region() {
    let world = stage();
    let all = detours_while_a_long_link_flaps(300, |world| world.network.weather.jitter = ms(5));
    let near =
        all.iter().flat_map(Detours::values).filter(|&&it| region_of(&world, it) != 2).count();
    assert!(near < 12, "{near} bearers were in the region of one end");
}

#[test]
fn a_long_link_that_fails_between_two_knocks_stays_avoided() {
    demand_that_each_lasts(&detours_while_a_long_link_flaps(300, |_| {}));
}

/// Two regions are cut apart for 4 s, under sends that meet nobody, and mended. 2 s later a follower in
/// the third is paused. Returns the links within a group that its third replica bore just then, and how
/// many of the next 50 sends failed.
fn pause_a_follower_after_a_cut(seed: u64, follower: NodeId) -> (Vec<(NodeId, NodeId)>, usize) {
    let mut world = stage_planned(Plan { link_delay: ms(100), ..Plan::ordinary(seed, 3) });
    let pairs = Vec::from_iter(cells(&world, 0).zip(cells(&world, 1)).take(40));
    for cell in pairs.iter().flat_map(|(first, second)| [first, second]) {
        settled(world.ask(GATEWAY, send(cell, probe::OPEN, &[], "open")));
    }
    let (a, b) = (region(&world, 0), region(&world, 1));
    let (gateways, mut sends) = ([&a[..], &b].concat(), pairs.iter().cycle().enumerate());
    let mut work = |world: &mut World, turns: usize| {
        let mut tickets = Vec::new();
        let mut notices = Vec::new();
        for (turn, (first, second)) in sends.by_ref().take(turns) {
            let request = append(&[first, second], &turn.to_string());
            tickets.extend(world.request(gateways[turn % gateways.len()], request));
            notices.extend(world.run_for(ms(100)));
        }
        (tickets, notices)
    };
    work(&mut world, 20);
    let cut = Cut { until: world.now() + ms(4_000), holds_messages: false };
    break_both_ways(&mut world, &a, &b, cut);
    work(&mut world, 60);

    let mut borne = Vec::new();
    for (&from, &to) in a.iter().zip(&b).chain(b.iter().zip(&a)) {
        let third = sibling(&world, from, 2 - region_of(&world, from));
        let is_borne = world.status(from).unwrap().detours.contains(&(to, third));
        borne.extend(is_borne.then_some((from, to)));
    }
    assert_ne!(replica_on(&world, follower).leader, Some(follower));
    world.pause(follower, FOR_GOOD);
    let (tickets, mut notices) = work(&mut world, 50);
    notices.extend(world.run_for(ms(10_000)));
    let is_good = |notice: &&Notice| match notice {
        Notice::Answered(ticket, answer) => tickets.contains(ticket) && is_committed(answer),
        _ => false,
    };
    (borne, tickets.len() - notices.iter().filter(is_good).count())
}

#[test]
fn a_replica_does_not_bear_the_link_between_its_peers_if_another_node_can() {
    for (seed, follower) in [(2, 2), (3, 2), (2, 5), (3, 5)] {
        let (borne, failed) = pause_a_follower_after_a_cut(seed, NodeId(follower));
        assert!(borne.is_empty() && failed < 5, "{failed} sends failed, and it bore {borne:?}");
    }
}

#[test]
fn the_loss_of_a_follower_fails_no_send_after_a_cut_has_healed() {
    for seed in 1..=64 {
        let (_, failed) = pause_a_follower_after_a_cut(seed, DIRECTORY[2]);
        assert!(failed == 0, "the loss of a follower failed a send, {failed} times");
    }
}

#[test]
fn a_link_that_is_throttled_costs_no_more_than_one_that_is_cut() {
    let slowest_with = |queue: Duration| {
        let mut world = stage();
        let (cells, all) = (open_cells(&mut world), world.others(&[]));
        let (a, b) = (region(&world, 0), region(&world, 1));
        world.throttle(&a, &b, queue);
        demand_work(&mut world, &all, &cells, &format!("with a queue of {queue:?}"));
        slowest(&mut world, &all, &cells)
    };
    let if_cut = slowest_with(FOR_GOOD);
    for queue in [400, 700, 1_000, 2_500].map(ms) {
        let slowest = slowest_with(queue);
        assert!(slowest < if_cut + ms(60), "{slowest:?} with {queue:?}, and {if_cut:?} if cut");
    }
}

#[test]
fn the_first_message_on_an_idle_link_that_is_broken_is_not_lost() {
    let mut world = stage();
    let (from, to) = (NodeId(4), NodeId(8));
    world.run_for(ms(3_000));
    world.cut(&[from], &[to], for_good(&world));
    // Nothing sends the answer to this a second time.
    world.forge(to, from, &encode(&Message::Node(ToNode::AskStatus { survey: 1 })));
    // The way to a bearer in the same region takes only 100 µs.
    let way = (0..20_000).find_map(|_| {
        world.run_for(Duration::from_micros(50));
        borne(&world).first().copied()
    });
    assert_eq!(way.map(|way| (way.0, way.2)), Some((from, to)));
}

/// No more than its death, after which its controller's votes take longer.
#[test]
fn a_replica_with_no_way_to_its_peers_costs_its_region_little() {
    for (controller, seat) in (0..3).flat_map(|c| (0..3).map(move |seat| (c, seat))) {
        let [if_dead, if_apart] = [true, false].map(|dies| {
            let mut world = stage();
            let (cells, apart) =
                (open_cells(&mut world), world.replicas(ControllerId(controller))[seat]);
            let peers = [1, 2].map(|step| sibling(&world, apart, step));
            let (others, cut) = (world.others(&[apart]), for_good(&world));
            if dies {
                world.crash(apart, Death::PowerCut, FOR_GOOD);
            }
            world.sever(&[apart], &peers, cut);
            world.sever(&peers, &[apart], cut);
            demand_work(&mut world, &others, &cells, &format!("with {apart:?} apart"));
            slowest(&mut world, &others, &cells)
        });
        assert!(if_apart < if_dead + ms(30), "{if_apart:?}, and {if_dead:?} if it is dead");
        assert!(if_apart < ms(500), "{if_apart:?}, in seat {seat} of controller {controller}");
    }
}

#[test]
fn a_follower_with_no_way_to_the_directory_passes_on_programs_that_it_lacks() {
    let mut world = stage();
    let (cells, follower) = (open_cells(&mut world), world.replicas(ControllerId(0))[1]);
    let (others, cut) = (world.others(&[follower]), for_good(&world));
    world.sever(&[follower], &DIRECTORY, cut);
    world.sever(&DIRECTORY, &[follower], cut);
    world.deploy(probe::NEXT_MODULE);
    demand_work(&mut world, &others, &cells, "after the deployment");
    let slowest = slowest(&mut world, &others, &cells);
    assert!(slowest < ms(700), "{slowest:?}");
}

/// The way home is one of them.
#[test]
fn a_link_that_is_broken_within_a_region_costs_time_only_once() {
    let nodes = [1, 4, 7, 10, 13, 16].map(NodeId);
    for (from, to) in nodes.into_iter().flat_map(|from| nodes.map(|to| (from, to))) {
        let mut world = stage_planned(Plan::ordinary(1, 5));
        let quiet = (1..5).map(|controller| cells(&world, controller).next().unwrap());
        let pairs = Vec::from_iter(quiet.zip(cells(&world, 0)));
        for cell in pairs.iter().flat_map(|(quiet, busy)| [quiet, busy]) {
            settled(world.ask(GATEWAY, send(cell, probe::OPEN, &[], "open")));
        }
        world.cut(&[from], &[to], for_good(&world));
        let is_slow = |round: &u32| {
            for (quiet, busy) in &pairs {
                world.request(GATEWAY, append(&[quiet, busy], &round.to_string()));
            }
            let is_good = |it: &&Notice| matches!(it, Notice::Answered(_, it) if is_committed(it));
            let is_slow = world.run_for(ms(400)).iter().filter(is_good).count() < pairs.len();
            if is_slow {
                world.run_for(ms(600));
            }
            is_slow
        };
        let slow = (0..40).filter(is_slow).count();
        assert!(slow <= 2, "{slow} were slow from {from:?} to {to:?}");
    }
}

#[test]
fn a_replica_that_takes_no_part_in_its_group_is_not_ready() {
    let harms: [fn(&mut World, NodeId); 2] = [
        |world, node| world.stall_disk(node, ms(10_000)),
        |world, node| {
            let peers = [1, 2].map(|step| sibling(world, node, step));
            world.sever(
                &peers,
                &[node],
                Cut { until: world.now() + ms(10_000), ..for_good(world) },
            );
        },
    ];
    for harm in harms {
        let mut world = stage();
        let ([cell, ..], follower) = (open_cells(&mut world), world.replicas(ControllerId(0))[1]);
        harm(&mut world, follower);
        settled(world.ask(OTHER_GATEWAY, append(&[&cell], "key")));
        world.run_for(ms(6_000));
        let readiness =
            world.replicas(ControllerId(0)).map(|node| world.status(node).unwrap().ready);
        assert_eq!(readiness, [true, false, true]);
        world.run_for(ms(6_000));
        assert!(world.status(follower).unwrap().ready);
    }
}

/// They are more than the simulator lets wait for any other reason.
#[test]
fn the_pings_that_a_cut_has_held_for_minutes_do_no_harm() {
    let mut plan = Plan::ordinary(1, 3);
    plan.timing.ping_every = ms(30);
    let mut world = stage_planned(plan);
    let (cells, side) = (open_cells(&mut world), region(&world, 0));
    let cut = Cut { until: world.now() + ms(230_000), holds_messages: true };
    world.isolate(&side, cut);
    world.run_for(ms(240_000));
    let all = world.others(&[]);
    demand_work(&mut world, &all, &cells, "after the cut");
}

#[test]
fn the_pings_that_waited_for_a_paused_region_for_minutes_do_no_harm() {
    let mut plan = Plan::ordinary(1, 6);
    plan.timing.ping_every = ms(30);
    let mut world = stage_planned(plan);
    let cells = open_cells(&mut world);
    for node in region(&world, 0) {
        world.pause(node, ms(230_000));
    }
    world.run_for(ms(240_000));
    let all = world.others(&[]);
    demand_work(&mut world, &all, &cells, "after the pause");
}
