//! The balancer at work on real nodes: draining, replacing the dead, and evening the load.

use std::time::Duration;

use hopwire_balancer::Rules;
use hopwire_check::probe;
use hopwire_clock::LEASE;
use hopwire_directory::{Command, Switch};
use hopwire_model::{ControllerId, GroupId, Layout, NodeId, Placement, Reason, Standing, Step};
use hopwire_node::Request;
use hopwire_protocol::{Answer, Counter};
use hopwire_sim::world::{Cut, Death, FOUNDER, World};
use hopwire_sim::{Cluster, Plan, await_directory_spread, await_drained, await_service};

use crate::stage::*;

const REPLACE_AFTER: Duration = Duration::from_secs(8);
/// Of controller 0, and no other group.
const NODE: NodeId = NodeId(3);

fn stage_balanced(cluster: Cluster, idle_work: u64) -> World {
    let balancing = Rules { replace_after: REPLACE_AFTER, idle_work, ..Rules::default() };
    // A simulated turn takes no time by its node's clock.
    let balancing = Rules { near_limit: 0.0, ..balancing };
    stage_planned(Plan { cluster, balancing, ..Plan::ordinary(1, 3) })
}

fn stage_apart() -> (World, [String; 3]) {
    let mut world = stage_balanced(Cluster::apart(3, Layout::Spread), Rules::default().idle_work);
    let cells = open_cells(&mut world);
    (world, cells)
}

fn command(world: &mut World, command: Command) {
    let answer = world.ask(GATEWAY, Request::Command(command, FOUNDER));
    assert!(matches!(answer, Answer::Directory(Ok(()))), "{answer:?}");
}

/// Appends to all of `cells`, one transaction after another. Returns how long the slowest took.
fn keep_appending(world: &mut World, cells: &[&String], span: Duration) -> Duration {
    keep_sending(world, |key| append(cells, key), span)
}

fn keep_sending(world: &mut World, request: impl Fn(&str) -> Request, span: Duration) -> Duration {
    let (end, mut slowest) = (world.now() + span, Duration::ZERO);
    while world.now() < end {
        let began = world.now();
        settled(world.ask(GATEWAY, request(&format!("{began:?}"))));
        slowest = slowest.max(world.now() - began);
        world.run_for(ms(100));
    }
    slowest
}

fn regions(world: &World, controller: u16) -> Vec<u8> {
    let mut regions =
        world.replicas(ControllerId(controller)).map(|it| world.placement().region(it).0);
    regions.sort_unstable();
    regions.into()
}

#[test]
fn a_drained_leader_is_emptied_and_retired_while_every_send_commits_within_a_second() {
    let (mut world, [a, b, _]) = stage_apart();
    let (group, node) = (ControllerId(0).into(), leader(&world, 0));
    command(&mut world, Command::SetStanding { node, standing: Standing::Draining });
    assert!(keep_appending(&mut world, &[&a, &b], ms(8_000)) < ms(1_000));
    assert_eq!(world.placement().standing(node), Standing::Retired);
    assert_eq!(regions(&world, 0), [0, 1, 2]);
    assert_eq!(world.log(node, group), Default::default());
    assert!(world.status(node).unwrap().replicas.is_empty());
    assert_eq!(history(&mut world, &a)[1..], history(&mut world, &b)[1..]);
    await_drained(&mut world);
}

#[test]
fn a_dead_node_is_replaced_in_its_region_and_deletes_its_copy_if_it_returns() {
    let (mut world, [a, b, _]) = stage_apart();
    world.crash(NODE, Death::PowerCut, 3 * REPLACE_AFTER);
    keep_appending(&mut world, &[&a, &b], REPLACE_AFTER - ms(1_500));
    assert!(world.placement().replicas(ControllerId(0)).hosts(NODE));
    keep_appending(&mut world, &[&a, &b], REPLACE_AFTER);
    assert!(!world.placement().replicas(ControllerId(0)).hosts(NODE));
    assert_eq!(regions(&world, 0), [0, 1, 2]);

    command(&mut world, Command::SetSwitch { switch: Switch::Balancer, is_on: false });
    world.run_for(2 * REPLACE_AFTER);
    assert_eq!(world.log(NODE, ControllerId(0).into()), Default::default());
    await_drained(&mut world);
}

#[test]
fn a_controller_outlives_two_of_its_three_machines_with_no_operator() {
    for place in 0..3 {
        let (mut world, [a, b, _]) = stage_apart();
        settled(world.ask(GATEWAY, append(&[&a, &b], "before")));
        let survivor = world.replicas(ControllerId(0))[place];
        let dead = world.replicas(ControllerId(0)).into_iter().filter(|&node| node != survivor);
        dead.clone().for_each(|node| world.crash(node, Death::PowerCut, FOR_GOOD));
        world.run_for(3 * REPLACE_AFTER);
        let replicas = *world.placement().replicas(ControllerId(0));
        assert!(!replicas.is_moving() && !dead.clone().any(|node| replicas.hosts(node)));
        settled(world.ask(GATEWAY, append(&[&a, &b], "after")));
        assert_eq!(history(&mut world, &a), ["open", "before", "after"]);
    }
}

#[test]
fn a_machine_that_is_declared_gone_is_replaced_at_once_and_retired_unless_it_is_heard() {
    for is_dead in [true, false] {
        let (mut world, _) = stage_apart();
        let peer = world.replicas(ControllerId(0))[1];
        if is_dead {
            world.crash(NODE, Death::PowerCut, FOR_GOOD);
        }
        world.crash(peer, Death::Killed, FOR_GOOD);
        world.run_for(ms(100));
        world.start_without(peer, &[NODE]);
        world.run_for(REPLACE_AFTER - ms(500));
        assert_eq!(world.placement().replicas(ControllerId(0)).hosts(NODE), !is_dead);
        world.run_for(ms(2_000));
        assert_eq!(world.placement().standing(NODE) == Standing::Retired, is_dead);
    }
}

/// Every other disk goes back to before the move, and the cluster goes on from there.
#[test]
fn a_map_from_before_a_move_does_not_take_the_newcomers_copy() {
    let mut world = stage();
    let (group, everyone) = (GroupId::from(ControllerId(0)), world.others(&[]));
    let (old, before) =
        (Vec::from_iter(everyone.iter().map(|&it| world.backup(it))), world.replicas(group));
    let newcomer = world.replicas(ControllerId(1))[0];
    let (nodes, leader) = (vec![newcomer, before[1], before[2]], before[1]);
    let order = Step::Order { group, after: 1, nodes, leader, reason: Reason::Load };
    command(&mut world, Command::Place(order));
    world.run_for(ms(2_000));
    assert!(world.replicas(group).contains(&newcomer));
    everyone.iter().for_each(|&node| world.crash(node, Death::PowerCut, FOR_GOOD));
    let copy = world.log(newcomer, group);
    assert!(copy.term_and_vote.is_some());

    world.let_diverge(GroupId::Directory);
    world.mislead_operator();
    let others = everyone.into_iter().zip(old).filter(|(node, _)| *node != newcomer);
    for (node, backup) in others.filter(|(node, _)| !before.contains(node)) {
        world.restore(node, backup);
        world.start_now(node);
    }
    world.run_for(ms(20_000));
    for is_on in [false, true].repeat(4).into_iter().chain([false]) {
        command(&mut world, Command::SetSwitch { switch: Switch::Leases, is_on });
    }
    for _ in 0..2 {
        world.start_now(newcomer);
        world.run_for(ms(5_000));
        assert!(!world.catalog(newcomer).unwrap().placement().replicas(group).hosts(newcomer));
        assert_eq!(world.log(newcomer, group).entries, copy.entries);
        world.crash(newcomer, Death::Killed, FOR_GOOD);
    }
}

#[test]
fn a_node_that_returns_with_its_founding_map_and_no_data_starts_no_replica_that_has_moved() {
    let (mut world, _) = stage_apart();
    command(&mut world, Command::SetSwitch { switch: Switch::Balancer, is_on: false });
    world.crash(NODE, Death::PowerCut, 3 * REPLACE_AFTER);
    world.restore(NODE, Default::default());
    world.run_for(3 * REPLACE_AFTER - ms(1));
    let cut = Cut { until: world.now() + ms(2_000), holds_messages: false };
    world.isolate(&[NODE], cut);
    for _ in 0..500 {
        world.run_for(ms(10));
        assert!(world.status(NODE).unwrap().replicas.is_empty());
    }
}

#[test]
fn a_region_that_is_cut_off_keeps_its_replicas() {
    let (mut world, [a, b, _]) = stage_apart();
    let (before, cut) =
        (world.placement(), Cut { until: world.now() + FOR_GOOD, holds_messages: false });
    world.isolate(&Vec::from_iter(before.nodes_in(before.region(NODE))), cut);
    keep_appending(&mut world, &[&a, &b], 4 * REPLACE_AFTER);
    assert_eq!(world.placement().version(), before.version());
}

#[test]
fn two_busy_controllers_that_share_their_nodes_are_parted_and_then_left_alone() {
    let cluster = Cluster { nodes: 6, ..Cluster::apart(3, Layout::Spread) };
    let mut world = stage_balanced(cluster, 100);
    let [a, _, c] = open_cells(&mut world);
    let shared = |map: &Placement| {
        let [first, last] = [0, 2].map(|it| map.replicas(ControllerId(it)));
        first.nodes().filter(|&node| last.hosts(node)).count()
    };
    assert_eq!(shared(&cluster.placement()), 3);
    // The load must be steady. An append logs its whole list, so each would be more work than the last.
    let transfer = |key: &str| send(&a, probe::RUN, &[format!("force {a} {c} 1")], key);
    keep_sending(&mut world, transfer, ms(90_000));
    // The gateway has the clients' work instead.
    assert!(shared(&world.placement()) <= 1);
    let rested = world.placement().version();
    keep_sending(&mut world, transfer, ms(30_000));
    assert_eq!(world.placement().version(), rested);
}

fn stage_with_five() -> (World, [String; 3]) {
    let balancing = Rules { replace_after: REPLACE_AFTER, ..Rules::default() };
    let mut world =
        stage_planned(Plan { balancing, has_small_directory: false, ..Plan::ordinary(1, 3) });
    let cells = open_cells(&mut world);
    (world, cells)
}

/// How many of its replicas each region has, the fewest first.
fn spread_of_directory(world: &World) -> Vec<usize> {
    let (map, nodes) = (world.placement(), world.members(GroupId::Directory));
    let count = |region| nodes.iter().filter(|&&node| map.region(node) == region).count();
    let mut counts = Vec::from_iter(map.regions().map(count));
    counts.sort_unstable();
    counts
}

#[test]
fn two_of_the_directorys_nodes_are_drained_with_its_leader_while_every_send_commits_within_a_second()
 {
    let (mut world, [a, b, _]) = stage_with_five();
    let drained = [DIRECTORY[0], DIRECTORY[2]];
    for node in drained {
        command(&mut world, Command::SetStanding { node, standing: Standing::Draining });
    }
    assert!(keep_appending(&mut world, &[&a, &b], ms(30_000)) < ms(1_000));
    assert_eq!(drained.map(|node| world.placement().standing(node)), [Standing::Retired; 2]);
    assert_eq!(spread_of_directory(&world), [1, 2, 2]);
    await_drained(&mut world);
}

#[test]
fn the_directory_replaces_two_dead_nodes_and_then_survives_two_more() {
    let (mut world, [a, b, _]) = stage_with_five();
    for _ in 0..2 {
        let (map, members) = (world.placement(), world.members(GroupId::Directory));
        let pairs = members.iter().flat_map(|&one| members.iter().map(move |&other| [one, other]));
        // Two of one region could be taken for its loss, and two of one controller would stop it.
        let is_bearable = |&[one, other]: &[NodeId; 2]| {
            let shared = map.groups_on(one).filter(|&it| map.replicas(it).hosts(other)).count();
            shared == 1 && !map.share_a_region(one, other) && ![one, other].contains(&GATEWAY)
        };
        let dead = { pairs }.find(is_bearable).unwrap();
        dead.iter().for_each(|&node| world.crash(node, Death::PowerCut, FOR_GOOD));
        world.run_for(ms(2_000));
        assert!(keep_appending(&mut world, &[&a, &b], 5 * REPLACE_AFTER) < ms(1_000));
        assert!(dead.iter().all(|&node| world.placement().groups_on(node).count() == 0));
        assert_eq!(spread_of_directory(&world), [1, 2, 2]);
    }
}

/// By the map that the newcomer has, the replica is still where it came from.
#[test]
fn a_program_is_not_passed_back_and_forth_between_nodes_whose_maps_differ() {
    let mut world = stage();
    let [cell, ..] = open_cells(&mut world);
    let (group, old, new) = (ControllerId(0).into(), near(&world, 0), near(&world, 1));
    let replicas = *world.placement().replicas(group);
    let nodes = Vec::from_iter(replicas.other_than(old).chain([new]));
    let (after, leader) = (replicas.epoch, nodes[0]);
    let before = world.backup(new);
    let order = Step::Order { group, after, nodes, leader, reason: Reason::Load };
    command(&mut world, Command::Place(order));
    await_drained(&mut world);
    world.crash(new, Death::PowerCut, ms(1));
    world.restore(new, before);
    world.sever(&[new], &DIRECTORY, for_good(&world));
    world.run_for(ms(2));

    let answer = world.ask(GATEWAY, append(&[&cell], "astray"));
    let hops = world.status(new).unwrap().counters[&Counter::Hopped];
    assert!((1..=2).contains(&hops), "it was sent back {hops} times");
    settled(answer);
}

/// An operator's order puts the directory's three replicas in one region. Returns at the first
/// moment after that move at which every node looks well.
fn crowd_the_directory(balancing: Rules) -> World {
    let mut world = stage_planned(Plan { balancing, ..Plan::ordinary(1, 2) });
    let (group, nodes) = (GroupId::Directory, region(&world, 1));
    let (after, leader) = (world.placement().replicas(group).epoch, GATEWAY);
    let order = Step::Order { group, after, nodes: nodes.clone(), leader, reason: Reason::Load };
    command(&mut world, Command::Place(order));
    await_service(&mut world, |_, _| {});
    assert!(world.members(group).iter().all(|node| nodes.contains(node)), "it is spread again");
    world
}

/// Two replicas leave with three of the five seats of time. Only two seats may be silent at once,
/// and each is silent for a lease. See journal/bugs/judge-looks-between-two-moves.md.
#[test]
fn a_directory_that_was_crowded_into_one_region_is_spread_again_in_two_leases() {
    let mut world = crowd_the_directory(Rules::default());
    let began = world.now();
    await_directory_spread(&mut world);
    let took = world.now() - began;
    assert!((2 * LEASE..3 * LEASE).contains(&took), "{took:?}");
    await_drained(&mut world);
    let mut regions = world.replicas(GroupId::Directory).map(|node| region_of(&world, node));
    regions.sort_unstable();
    assert_eq!(regions, [0, 1, 2]);
}

#[test]
#[should_panic(expected = "the directory is crowded")]
fn the_judge_notices_a_balancer_that_leaves_the_directory_crowded() {
    let mut world = crowd_the_directory(Rules { round: FOR_GOOD, ..Rules::default() });
    await_directory_spread(&mut world);
}
