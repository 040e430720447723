//! Every order ends, whichever nodes fail at whichever of its steps, and leaves each group whole.

use std::time::Duration;

use hopwire_balancer::Rules;
use hopwire_check::probe;
use hopwire_directory::{Command, Switch};
use hopwire_model::{ControllerId, GroupId, Key, Layout, NodeId, ObjectId, Reason, Standing, Step};
use hopwire_node::Request;
use hopwire_protocol::{Answer, ReplicaStatus};
use hopwire_sim::world::{FOUNDER, Notice, World};
use hopwire_sim::{Cluster, Plan, await_drained, fresh_seeds};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::stage::*;

const PARENT: ControllerId = ControllerId(0);
const GROUP: GroupId = GroupId::Controller(PARENT);
const MIDDLE: Key = Key(u64::MAX / 2);
/// No scenario harms it.
const CLIENTS_NODE: NodeId = OTHER_GATEWAY;
/// One is shorter than the balancer's patience with a newcomer, and one is longer.
const REPLACE_AFTER: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(13)];
const WHOLE_WITHIN: Duration = Duration::from_secs(90);

/// One controller, with a cell in each half of its keys, and a balancer that only repairs.
struct Scene {
    world: World,
    cells: [String; 2],
    dead: Vec<NodeId>,
    full: Vec<NodeId>,
    notices: Vec<Notice>,
}

impl Scene {
    fn new(nodes: u16, directory: usize, replace_after: Duration) -> Self {
        Self::seeded(1, nodes, directory, replace_after)
    }

    fn seeded(seed: u64, nodes: u16, directory: usize, replace_after: Duration) -> Self {
        let mut world = stage_planned(Plan {
            cluster: Cluster { nodes, ..Cluster::apart(1, Layout::Spread) },
            balancing: Rules { replace_after, ..Rules::default() },
            has_small_directory: directory == 3,
            ..Plan::ordinary(seed, 1)
        });
        let is_upper = |cell: &String| cell.parse::<ObjectId>().unwrap().key() >= MIDDLE;
        let cells = [false, true].map(|it| cells(&world, 0).find(|c| is_upper(c) == it).unwrap());
        for cell in &cells {
            settled(world.ask(CLIENTS_NODE, send(cell, probe::OPEN, &[], "open")));
        }
        let mut scene = Self { world, cells, dead: vec![], full: vec![], notices: vec![] };
        scene.command(Command::SetSwitch { switch: Switch::Balancer, is_on: false });
        scene.run_until("it is whole", Self::is_whole);
        await_drained(&mut scene.world);
        scene
    }

    /// It does not wait for the directory.
    fn command(&mut self, command: Command) {
        self.world.request(CLIENTS_NODE, Request::Command(command, FOUNDER));
    }

    fn drain(&mut self, node: NodeId) {
        self.command(Command::SetStanding { node, standing: Standing::Draining });
    }

    fn kill(&mut self, nodes: &[NodeId]) {
        stop(&mut self.world, nodes.iter().copied());
        self.dead.extend(nodes);
    }

    fn run_for(&mut self, span: Duration) {
        let end = self.world.now() + span;
        self.run_until("the time is up", |scene| scene.world.now() >= end);
    }

    #[track_caller]
    fn run_until(&mut self, what: &str, is_so: impl Fn(&Self) -> bool) {
        let began = self.world.now();
        while !is_so(self) {
            let waited = self.world.now() - began;
            assert!(waited < WHOLE_WITHIN, "it is never so that {what}: {}", self.describe());
            self.full.iter().for_each(|&node| self.world.nearly_fill_disk(node));
            self.notices.extend(self.world.run_for(ms(if waited < ms(2_000) { 10 } else { 100 })));
        }
    }

    fn describe(&self) -> String {
        let replicas = self.world.running().flat_map(|node| {
            let replicas = self.world.status(node).into_iter().flat_map(|it| it.replicas);
            replicas.map(move |it| format!("\n{node:?} {}: {:?}", it.group, it.consensus))
        });
        format!("{:?}{}", self.world.placement(), String::from_iter(replicas))
    }

    fn await_newcomer(&mut self, group: GroupId) -> NodeId {
        let newcomer = |scene: &Self| {
            let replicas = *scene.world.placement().replicas(group);
            replicas.wanted.without(&replicas.serving).first().map(|it| it.node)
        };
        self.run_until("a move is ordered", |scene| newcomer(scene).is_some());
        newcomer(self).unwrap()
    }

    /// No order stands, and each group's own log agrees with the map that all its members count.
    fn is_whole(&self) -> bool {
        let map = self.world.placement();
        let is_whole = |group| {
            let replicas = map.replicas(group);
            let counts = |ReplicaStatus { consensus, .. }| {
                consensus.ready
                    && consensus.configuration.voters == replicas.hosted
                    && (consensus.full || group == GroupId::Directory)
            };
            !replicas.is_moving()
                && replicas.nodes().all(|it| self.world.replica(it, group).is_some_and(counts))
        };
        map.split_orders().is_empty()
            && map.nodes().all(|node| map.standing(node) == Standing::Active)
            && map.groups().all(is_whole)
    }

    /// A send that meets the faults may fail, but it is in both halves or in neither.
    #[track_caller]
    fn assert_heals(mut self) {
        let ticket = self.world.request(CLIENTS_NODE, append(&self.cells.each_ref(), "during"));
        self.run_until("every group is whole", Self::is_whole);
        self.run_until("a send is answered", |scene| scene.world.unanswered(CLIENTS_NODE) == 0);
        self.world.run_for(ms(1_000));
        settled(self.world.ask(CLIENTS_NODE, append(&self.cells.each_ref(), "after")));
        let is_confirmed = |notice: &Notice| match notice {
            Notice::Answered(to, answer @ Answer::Settled { .. }) => {
                Some(*to) == ticket && is_committed(answer)
            }
            _ => false,
        };
        let [lower, upper] = self.cells.each_ref().map(|cell| history(&mut self.world, cell));
        assert_eq!(lower, upper);
        if self.notices.iter().any(is_confirmed) || lower != ["open", "after"] {
            assert_eq!(lower, ["open", "during", "after"]);
        }
    }

    /// All that `nodes` know of any order. The directory's log grows even at rest.
    fn progress(&self, nodes: &[NodeId]) -> String {
        let of_replica = |ReplicaStatus { group, leader, consensus: it, .. }| {
            let log = group.controller().map(|_| (it.last, it.applied));
            format!(
                "{:?}",
                (group, leader, log, it.configuration, it.counters.moves_begun, it.ready)
            )
        };
        let of_node = |&node: &NodeId| {
            let version = self.world.catalog(node).map(|it| it.placement().version());
            let replicas = self.world.status(node).into_iter().flat_map(|it| it.replicas);
            let is_witness = self.world.is_witnessing(node);
            format!("{version:?} {is_witness} {}", String::from_iter(replicas.map(of_replica)))
        };
        nodes.iter().map(of_node).collect()
    }

    /// Runs until all is whole, and returns the times at which `nodes` had just taken a step.
    fn steps(mut self, nodes: &[NodeId]) -> Vec<Duration> {
        let mut steps = vec![self.world.now()];
        while !self.is_whole() {
            let before = self.progress(nodes);
            self.run_until("the order goes on", |it| it.is_whole() || it.progress(nodes) != before);
            steps.push(self.world.now());
        }
        steps
    }
}

/// `begin` gives an order, and names the nodes that have a part in it. At each step of the order, every
/// choice of so many of them dies for good.
fn kill_at_each_step(deaths: u32, begin: impl Fn(Duration) -> (Scene, Vec<NodeId>)) {
    let (scene, nodes) = begin(REPLACE_AFTER[0]);
    let steps = scene.steps(&nodes);
    assert!(steps.len() >= 8, "the order has only the steps {steps:?}");
    for (step, &at) in steps.iter().enumerate() {
        let choices = (0..1u32 << nodes.len()).filter(|it| it.count_ones() == deaths);
        for (turn, choice) in choices.enumerate() {
            let chosen = (0..nodes.len()).filter(|place| choice >> place & 1 == 1);
            let victims = Vec::from_iter(chosen.map(|place| nodes[place]));
            println!("{victims:?} of {nodes:?} die at step {step} of {}", steps.len());
            let (mut scene, _) = begin(REPLACE_AFTER[(step + turn) % 2]);
            scene.world.run_for(at - scene.world.now());
            scene.kill(&victims);
            scene.assert_heals();
        }
    }
}

/// Drains `node`. Those with a part are its heir, and it and up to two more of the members.
fn begin_move(mut scene: Scene, group: GroupId, node: NodeId) -> (Scene, Vec<NodeId>) {
    let others = scene.world.members(group).into_iter();
    let others = others.filter(|it| ![node, CLIENTS_NODE].contains(it)).take(2);
    scene.drain(node);
    let nodes = others.chain([node, scene.await_newcomer(group)]).collect();
    (scene, nodes)
}

fn move_of_a_follower(replace_after: Duration) -> (Scene, Vec<NodeId>) {
    let scene = Scene::new(12, 3, replace_after);
    let follower = sibling(&scene.world, leader(&scene.world, 0), 1);
    begin_move(scene, GROUP, follower)
}

fn move_of_a_leader(replace_after: Duration) -> (Scene, Vec<NodeId>) {
    let scene = Scene::new(12, 3, replace_after);
    let leader = leader(&scene.world, 0);
    begin_move(scene, GROUP, leader)
}

fn move_of_the_directory(replace_after: Duration) -> (Scene, Vec<NodeId>) {
    begin_move(Scene::new(12, 5, replace_after), GroupId::Directory, NodeId(1))
}

fn split(replace_after: Duration) -> (Scene, Vec<NodeId>) {
    let mut scene = Scene::new(9, 3, replace_after);
    scene.command(Command::Place(scene.world.placement().split_step(PARENT, Some(MIDDLE))));
    scene.run_until("it is ordered", |it| it.world.placement().split_order(PARENT).is_some());
    let nodes = scene.world.members(GROUP);
    (scene, nodes)
}

#[test]
fn a_move_ends_whichever_node_dies_at_whichever_step() {
    kill_at_each_step(1, move_of_a_follower);
    kill_at_each_step(1, move_of_a_leader);
}

#[test]
fn a_followers_move_ends_whichever_two_nodes_die_at_whichever_step() {
    kill_at_each_step(2, move_of_a_follower);
}

#[test]
fn a_leaders_move_ends_whichever_two_nodes_die_at_whichever_step() {
    kill_at_each_step(2, move_of_a_leader);
}

#[test]
fn a_split_ends_whichever_node_dies_at_whichever_step() {
    kill_at_each_step(1, split);
}

#[test]
fn a_split_ends_whichever_two_nodes_die_at_whichever_step() {
    kill_at_each_step(2, split);
}

/// So in the end neither half is on any node that the split was ordered on.
#[test]
fn a_split_ends_though_its_one_survivor_is_being_drained() {
    for survivor in 0..3 {
        kill_at_each_step(2, |replace_after| {
            let (mut scene, mut nodes) = split(replace_after);
            scene.drain(nodes.remove(survivor));
            (scene, nodes)
        });
    }
}

#[test]
fn the_directorys_move_ends_whichever_node_dies_at_whichever_step() {
    kill_at_each_step(1, move_of_the_directory);
}

#[test]
fn the_directorys_move_ends_whichever_two_nodes_die_at_whichever_step() {
    kill_at_each_step(2, move_of_the_directory);
}

/// The only node that is left to take the place of the dead may be the one that the move was to leave.
#[test]
fn on_four_nodes_a_move_ends_whichever_node_dies_at_whichever_step() {
    for group in [GROUP, GroupId::Directory] {
        kill_at_each_step(1, |replace_after| {
            let mut scene = Scene::new(4, 3, replace_after);
            let free = scene.world.others(&scene.world.members(group))[0];
            let (nodes, leader) = (vec![NodeId(1), CLIENTS_NODE, free], free);
            let order = Step::Order { group, after: 1, nodes, leader, reason: Reason::Load };
            scene.command(Command::Place(order));
            scene.await_newcomer(group);
            (scene, [0, 1, 3].map(NodeId).into())
        });
    }
}

#[test]
fn the_only_heir_of_a_dead_node_becomes_a_member_though_it_comes_late() {
    let mut scene = Scene::new(4, 3, REPLACE_AFTER[0]);
    scene.kill(&[NodeId(3)]);
    let heir = scene.await_newcomer(GROUP);
    scene.world.pause(heir, ms(15_000));
    scene.assert_heals();
}

/// The directory's log has let the dead node go, while the map still waits for its seat to move.
#[test]
fn the_directory_moves_again_after_a_newcomer_has_paused_with_its_vote() {
    let (mut scene, group) = (Scene::new(9, 5, REPLACE_AFTER[0]), GroupId::Directory);
    scene.kill(&[NodeId(1)]);
    let heir = scene.await_newcomer(group);
    scene.run_until("the heir votes", |scene| {
        let status = scene.world.replica(heir, group);
        status.is_some_and(|it| it.consensus.configuration.voters.on(heir).is_some())
    });
    scene.world.pause(heir, ms(15_000));
    scene.run_for(ms(15_000));
    scene.run_until("it is whole", Scene::is_whole);
    scene.kill(&[NodeId(0)]);
    scene.assert_heals();
}

#[test]
fn a_move_to_a_disk_that_fills_goes_elsewhere() {
    let mut scene = Scene::new(12, 3, REPLACE_AFTER[0]);
    scene.kill(&[NodeId(3)]);
    scene.full = vec![scene.await_newcomer(GROUP)];
    scene.assert_heals();
}

#[test]
fn a_move_to_a_disk_that_hangs_goes_elsewhere() {
    let mut scene = Scene::new(12, 3, REPLACE_AFTER[0]);
    scene.kill(&[NodeId(3)]);
    let heir = scene.await_newcomer(GROUP);
    scene.world.stall_disk(heir, FOR_GOOD);
    scene.assert_heals();
}

#[test]
fn a_member_with_a_full_disk_holds_up_neither_its_own_drain_nor_anothers() {
    for is_drained_too in [true, false] {
        let mut scene = Scene::new(12, 3, REPLACE_AFTER[0]);
        let [sound, tight] = [3, 4].map(NodeId);
        scene.full = vec![tight];
        scene.run_for(ms(1_000));
        scene.drain(sound);
        scene.run_until("it has moved", |it| !it.world.members(GROUP).contains(&sound));
        if is_drained_too {
            scene.drain(tight);
        }
        scene.assert_heals();
    }
}

/// A map has room for only ten replicas of a group.
#[test]
fn a_repair_ends_though_one_heir_after_another_dies() {
    for (group, directory) in [(GROUP, 3), (GroupId::Directory, 5)] {
        let mut scene = Scene::new(27, directory, REPLACE_AFTER[0]);
        let mut victim = scene.world.members(group)[1];
        for _ in 0..9 {
            scene.kill(&[victim]);
            scene.run_until("another is wanted", |scene| {
                scene.world.placement().replicas(group).wanted.on(victim).is_none()
            });
            victim = scene.await_newcomer(group);
        }
        scene.run_until("it has its size", |it| {
            it.is_whole() && it.world.members(GroupId::Directory).len() == directory
        });
        scene.assert_heals();
    }
}

/// The directory drops the first newcomer, though the leader may have just listed it.
#[test]
fn a_move_ends_at_whichever_step_another_overtakes_it() {
    for is_taken_back in [true, false] {
        let (scene, nodes) = move_of_a_leader(REPLACE_AFTER[0]);
        for at in scene.steps(&nodes) {
            let (mut scene, _) = move_of_a_leader(REPLACE_AFTER[0]);
            scene.world.run_for(at - scene.world.now());
            let leader = if is_taken_back { nodes[2] } else { NodeId(11) };
            let (nodes, reason) = (vec![nodes[0], nodes[1], leader], Reason::Safety);
            let order = Step::Order { group: GROUP, after: 2, nodes, leader, reason };
            scene.command(Command::Place(order));
            scene.assert_heals();
        }
    }
}

/// The group's log may have let that node go. A lost region is never given up, so the order may stand
/// until it returns, but the other two must go on.
#[test]
fn a_group_commits_while_the_region_is_lost_into_which_its_move_was_taken_back() {
    let (scene, nodes) = move_of_a_leader(REPLACE_AFTER[0]);
    for at in scene.steps(&nodes) {
        let (mut scene, _) = move_of_a_leader(REPLACE_AFTER[0]);
        scene.world.run_for(at - scene.world.now());
        let lost = region(&scene.world, region_of(&scene.world, nodes[2]));
        let (nodes, leader, reason) = (nodes[..3].to_vec(), nodes[2], Reason::Stalled);
        scene.command(Command::Place(Step::Order {
            group: GROUP,
            after: 2,
            nodes,
            leader,
            reason,
        }));
        lost.iter().for_each(|&node| scene.world.pause(node, ms(40_000)));
        scene.run_for(ms(20_000));
        let third = cells(&scene.world, 0).find(|it| !scene.cells.contains(it)).unwrap();
        let answer = scene.world.ask(CLIENTS_NODE, send(&third, probe::OPEN, &[], "meanwhile"));
        assert!(is_committed(&answer), "{answer:?} after {at:?}: {}", scene.describe());
        scene.run_for(ms(20_000));
        scene.assert_heals();
    }
}

#[test]
fn a_group_commits_while_the_region_is_lost_within_which_it_moves() {
    let begin = || {
        // With the shorter patience, nodes are given up before their region is seen to be lost.
        let mut scene = Scene::new(12, 3, REPLACE_AFTER[1]);
        let (members, from) = (scene.world.members(GROUP), leader(&scene.world, 0));
        let near = region(&scene.world, region_of(&scene.world, from));
        let to = near.iter().copied().rfind(|&it| it != from).unwrap();
        let nodes = members.iter().map(|&it| if it == from { to } else { it }).collect();
        let order = Step::Order { group: GROUP, after: 1, nodes, leader: to, reason: Reason::Load };
        scene.command(Command::Place(order));
        let nodes = [members, vec![scene.await_newcomer(GROUP)]].concat();
        (scene, nodes, near)
    };
    let (scene, nodes, lost) = begin();
    for at in scene.steps(&nodes) {
        let (mut scene, ..) = begin();
        scene.world.run_for(at - scene.world.now());
        lost.iter().for_each(|&node| scene.world.pause(node, ms(30_000)));
        scene.run_for(ms(20_000));
        let third = cells(&scene.world, 0).find(|it| !scene.cells.contains(it)).unwrap();
        let answer = scene.world.ask(CLIENTS_NODE, send(&third, probe::OPEN, &[], "meanwhile"));
        assert!(is_committed(&answer), "{answer:?} after {at:?}: {}", scene.describe());
        let wanted = scene.world.placement().replicas(GROUP).wanted;
        assert!(wanted.nodes().any(|it| lost.contains(&it)), "after {at:?}: {wanted:?}");
        scene.run_for(ms(10_000));
        scene.assert_heals();
    }
}

#[test]
fn every_order_ends_though_fresh_seeds_leave_nodes_dead_for_good_amid_them() {
    let seeds = std::env::var("ORDER_SEED").map(|it| it.parse().unwrap());
    for seed in seeds.map_or(fresh_seeds(20), |seed| seed..seed + 1) {
        println!("replay with ORDER_SEED={seed}");
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        // No region loses half its nodes, and no group more than two between its repairs.
        let mut scene = Scene::seeded(seed, 24, 5, REPLACE_AFTER[random.random_range(0..2)]);
        for _ in 0..2 {
            let deaths = (1..6).choose_multiple(random, 2);
            for turn in 0..6 {
                match deaths.contains(&turn) {
                    true => scene.kill(&[scene.any_host(random)]),
                    false => scene.order_anything(random),
                }
                let longest = [200, 1_000, 6_000][random.random_range(0..3)];
                scene.run_for(ms(random.random_range(0..longest)));
            }
            scene.run_until("every group is whole", Scene::is_whole);
        }
        scene.assert_heals();
    }
}

impl Scene {
    /// A live member or newcomer of some group.
    fn any_host(&self, random: &mut ChaCha8Rng) -> NodeId {
        let map = self.world.placement();
        let hosts = map.groups().flat_map(|group| map.replicas(group).hosted.nodes());
        hosts.filter(|it| *it != CLIENTS_NODE && !self.dead.contains(it)).choose(random).unwrap()
    }

    /// A split, or a move of one replica to any node, dead or alive.
    fn order_anything(&mut self, random: &mut ChaCha8Rng) {
        let map = self.world.placement();
        let group = map.groups().choose(random).unwrap();
        if let Some(parent) = group.controller().filter(|_| random.random_bool(0.4)) {
            return self
                .command(Command::Place(map.split_step(parent, Some(Key(random.random())))));
        }
        let mut nodes = Vec::from_iter(map.replicas(group).wanted.nodes());
        let place = random.random_range(0..nodes.len());
        nodes[place] = self.world.others(&nodes).into_iter().choose(random).unwrap();
        let (after, leader, reason) = (map.replicas(group).epoch, nodes[0], Reason::Safety);
        self.command(Command::Place(Step::Order { group, after, nodes, leader, reason }));
    }
}
