//! The cluster as it will be once every order has been carried out, with room to try more.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use hopwire_model::{GroupId, NodeId, Placement, Reason, Standing, Step};

use crate::Action;
use crate::loads::Loads;
use crate::pauses::{Leeway, Pauses};
use crate::silence::Silence;

/// Each move costs its nodes time. Unless it is for safety, it waits until there are this many for it.
const NODES_PER_MOVE: usize = 2;
const NODES_PER_MOVE_WHILE_HELD_BACK: usize = 6;

#[derive(Clone)]
pub struct Board<'a> {
    pub map: Placement,
    pub loads: &'a Loads,
    pub silence: &'a Silence,
    /// What is left of it, after the steps so far.
    pub leeway: Leeway,
    pub is_overloaded: bool,
    nodes_per_move: usize,
    /// The nodes that are being drained without force.
    pub unforced: &'a BTreeSet<NodeId>,
    nodes: BTreeMap<NodeId, Tally>,
    /// Those that have had a step in this plan.
    touched: BTreeSet<GroupId>,
    steps: Vec<Step>,
}

#[derive(Clone, Default)]
struct Tally {
    work: f64,
    groups: BTreeSet<GroupId>,
    /// Replicas that are being copied to it, and that are on their way from it.
    arriving: usize,
    leaving: usize,
    /// How many groups it shares with each peer.
    peers: BTreeMap<NodeId, usize>,
}

impl<'a> Board<'a> {
    pub fn new(
        map: &Placement,
        loads: &'a Loads,
        silence: &'a Silence,
        pauses: &Pauses,
        unforced: &'a BTreeSet<NodeId>,
    ) -> Self {
        let tally = |node| (node, Tally { work: loads.of_gateway(node), ..Tally::default() });
        let mut board = Self {
            map: map.clone(),
            loads,
            silence,
            leeway: pauses.leeway(),
            is_overloaded: pauses.is_overloaded(),
            nodes_per_move: match pauses.is_admission_open() {
                true => NODES_PER_MOVE,
                false => NODES_PER_MOVE_WHILE_HELD_BACK,
            },
            unforced,
            nodes: map.nodes().map(tally).collect(),
            touched: BTreeSet::new(),
            steps: Vec::new(),
        };
        map.groups().for_each(|group| board.count(group, 1));
        board
    }

    /// Adds the group to its nodes' tallies, or with -1 takes it off.
    fn count(&mut self, group: GroupId, sign: isize) {
        let replicas = self.map.replicas(group);
        let add = |count: &mut usize| *count = count.strict_add_signed(sign);
        // Nothing arrives from a group that is stopped, so its order must keep no other waiting.
        let has_a_source = replicas.nodes().any(|node| self.silence.is_ready(node));
        for id in replicas.hosted {
            let Some(tally) = self.nodes.get_mut(&id.node) else { continue };
            if !replicas.wanted.contains(&id) {
                add(&mut tally.leaving);
                continue;
            } else if !replicas.serving.contains(&id) && has_a_source {
                add(&mut tally.arriving);
            }
            let work = self.loads.of_replica(group, id.node == replicas.preferred_leader);
            tally.work += sign as f64 * work;
            _ = if sign > 0 { tally.groups.insert(group) } else { tally.groups.remove(&group) };
            replicas.wanted.nodes().for_each(|peer| add(tally.peers.entry(peer).or_default()));
        }
    }

    /// Work for each core, with `more` added.
    pub fn share(&self, node: NodeId, more: f64) -> f64 {
        (self.nodes[&node].work + more) / self.loads.capacity(node)
    }

    /// What every node would have if work could be divided at will.
    pub fn fair_share(&self) -> f64 {
        let sum = |of: &dyn Fn(NodeId) -> f64| self.takers().map(of).sum::<f64>();
        sum(&|node| self.nodes[&node].work) / sum(&|node| self.loads.capacity(node)).max(1e-9)
    }

    /// The nodes that may give up work for the sake of load,
    pub fn givers(&self) -> impl Iterator<Item = NodeId> {
        self.map.nodes().filter(|&node| self.is_in_service(node))
    }

    /// and those that may be given it.
    pub fn takers(&self) -> impl Iterator<Item = NodeId> {
        self.map.nodes().filter(|&node| self.may_take(node))
    }

    pub fn may_take(&self, node: NodeId) -> bool {
        self.is_in_service(node) && !self.silence.is_on_probation(node)
    }

    pub fn is_in_service(&self, node: NodeId) -> bool {
        self.map.standing(node) == Standing::Active && self.silence.is_well(node)
    }

    /// Whether `from` is near its limit, or within `margin` of that, and `to` is seen to have clearly
    /// more room. In an overload only their lags show that.
    pub fn could_relieve(&self, from: NodeId, to: NodeId, margin: f64) -> bool {
        let is_near_its_limit = !self.is_overloaded && self.loads.pressure(from) >= 1.0 - margin;
        is_near_its_limit && self.loads.is_clearly_roomier(to, from)
            || self.loads.would_cure_a_lag(from, to)
    }

    pub fn may_move_lead(&self, group: GroupId) -> bool {
        self.leeway != Leeway::None || self.loads.is_idle(group)
    }

    pub fn note_pause(&mut self) {
        if self.leeway == Leeway::One {
            self.leeway = Leeway::None;
        }
    }

    /// Whether the disk of `node` can take a replica of `group`, beside those that are on their way. One
    /// that filled up would stop its other groups too, if they lacked a member.
    pub fn has_disk_for(&self, group: GroupId, node: NodeId) -> bool {
        let Some(disk) = self.loads.disk(node) else { return true };
        let founder = |it: GroupId| successors(it.controller(), |&it| self.map.parent(it)).last();
        let bytes = |it: GroupId| self.loads.disk_bytes(it);
        let (here, coming): (Vec<_>, Vec<_>) =
            self.groups_on(node).partition(|&it| self.map.replicas(it).serves(node));
        // At best, it shares all its files with another part of the same controller.
        let needed = |new: GroupId| {
            // A directory that was put back may not know a copy's controller.
            let is_known = |(aside, _): &&_| self.map.controllers().any(|it| it == *aside);
            let aside =
                disk.set_aside_bytes.iter().filter(is_known).map(|&(it, bytes)| (it.into(), bytes));
            let copies = here.iter().map(|&it| (it, bytes(it))).chain(aside);
            let relatives = copies.filter(|&(it, _)| founder(it) == founder(new));
            bytes(new).saturating_sub(relatives.map(|(_, bytes)| bytes).max().unwrap_or(0))
        };
        bytes(group) == 0
            || coming.into_iter().chain([group]).map(needed).sum::<u64>() <= disk.free_bytes
    }

    pub fn groups_on(&self, node: NodeId) -> impl Iterator<Item = GroupId> {
        self.nodes[&node].groups.iter().copied()
    }

    pub fn arriving(&self, node: NodeId) -> usize {
        self.nodes[&node].arriving
    }

    pub fn leaving(&self, node: NodeId) -> usize {
        self.nodes[&node].leaving
    }

    pub fn is_moving(&self, group: GroupId) -> bool {
        self.map.replicas(group).is_moving() || self.touched.contains(&group)
    }

    pub fn has_enough_moving(&self) -> bool {
        let most = self.givers().count().div_ceil(self.nodes_per_move).max(2);
        self.map.groups().filter(|&it| self.is_moving(it) && !self.is_held_up(it)).count() >= most
    }

    /// Its order waits for a node, perhaps for ever, and costs nothing meanwhile.
    fn is_held_up(&self, group: GroupId) -> bool {
        let replicas = self.map.replicas(group);
        let is_lacking = replicas.nodes().any(|node| !self.silence.can_store(node));
        is_lacking
            && (replicas.serving == replicas.wanted
                || !replicas.nodes().any(|node| self.silence.is_ready(node)))
    }

    /// What `group` costs its replica on `node`.
    pub fn work(&self, group: GroupId, node: NodeId) -> f64 {
        self.loads.of_replica(group, self.map.replicas(group).preferred_leader == node)
    }

    /// The links to the group's other nodes that `to` has in use already, and those that `from`
    /// would need no more. Each costs packets, so groups that share nodes had better share all.
    pub fn affinity(&self, group: GroupId, from: NodeId, to: NodeId) -> usize {
        let shared = |one, other| self.nodes[&one].peers.get(&other).copied().unwrap_or(0);
        let saved = |peer| usize::from(shared(to, peer) > 0) + usize::from(shared(from, peer) == 1);
        self.map.replicas(group).wanted.nodes().filter(|&it| it != from).map(saved).sum()
    }

    /// The group's nodes, with `to` in the place of `from`.
    pub fn swapped(&self, group: GroupId, from: NodeId, to: NodeId) -> Vec<NodeId> {
        let nodes = self.map.replicas(group).wanted.nodes();
        nodes.map(|node| if node == from { to } else { node }).collect()
    }

    /// See [`Placement::fitness`].
    pub fn gain_in_fitness(&self, group: GroupId, from: NodeId, to: NodeId) -> isize {
        let fitness = |to| self.map.fitness(group, &self.swapped(group, from, to));
        fitness(to) - fitness(from)
    }

    /// The lead goes with the replica.
    pub fn move_replica(&mut self, group: GroupId, from: NodeId, to: NodeId, reason: Reason) {
        let leader = self.map.replicas(group).preferred_leader;
        let leader = if leader == from { to } else { leader };
        self.order(group, self.swapped(group, from, to), leader, reason);
    }

    pub fn order(&mut self, group: GroupId, nodes: Vec<NodeId>, leader: NodeId, reason: Reason) {
        let after = self.map.replicas(group).epoch;
        self.take(group, Step::Order { group, after, nodes, leader, reason });
    }

    pub fn move_lead(&mut self, group: GroupId, leader: NodeId) {
        self.take(group, Step::Prefer { group, leader });
    }

    fn take(&mut self, group: GroupId, step: Step) {
        let leader = self.map.replicas(group).preferred_leader;
        self.count(group, -1);
        self.steps.extend(self.map.take(step.clone()).ok().map(|()| step));
        self.count(group, 1);
        self.touched.insert(group);
        if self.map.replicas(group).preferred_leader != leader && !self.loads.is_idle(group) {
            self.note_pause();
        }
    }

    pub fn into_actions(self) -> impl Iterator<Item = Action> + use<> {
        self.steps.into_iter().map(Action::Place)
    }
}
