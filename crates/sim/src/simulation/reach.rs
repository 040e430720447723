//! Faults that last, and what can still be reached while they do.
//!
//! This knows nothing of how nodes find their ways. It goes by the promise: work goes on if a
//! majority of the directory, and of each controller that it needs, can be reached, directly or
//! through one other node.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::LazyLock;
use std::time::Duration;

use hopwire_check::probe;
use hopwire_lane::ProgramId;
use hopwire_model::{ControllerId, NodeId, REPLICAS, Topology};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::chance::Chance;
use crate::faults::{Fault, leader_of};
use crate::plan::Plan;
use crate::world::{Cut, Death, World};

const FOR_GOOD: Cut = Cut { until: Duration::MAX, holds_messages: false };
const HOUR: Duration = Duration::from_hours(1);

pub struct Reach {
    topology: Topology,
    lost: BTreeSet<NodeId>,
    /// From, and to.
    broken: BTreeSet<(NodeId, NodeId)>,
    /// It must be outvoted, so it is no part of the directory's majority.
    wrong_clock: Option<NodeId>,
    story: Vec<String>,
}

impl Reach {
    /// One fault, or two. `busy` has just taken a step of a commit.
    pub fn strike(busy: NodeId, plan: &Plan, world: &mut World, random: &mut ChaCha8Rng) -> Self {
        let (lost, broken, wrong_clock, story) = Default::default();
        let mut reach = Self { topology: plan.topology, lost, broken, wrong_clock, story };
        if plan.faults.contains(&Fault::FullDisks) && random.random_bool(0.5) {
            // One full disk costs nobody anything, not even the clients of its own node.
            let node = random.pick(&[busy, leader_of(busy, world), lanes_host(world)]);
            world.fill_disk(node, HOUR);
            reach.story.push(format!("a disk that is nearly full on {node}"));
            return reach;
        }
        for _ in 0..random.pick(&[1, 1, 2]) {
            let [one, other] = [(); 2].map(|()| {
                let any = NodeId(random.random_range(0..plan.topology.nodes().len() as u16));
                random.pick(&[any, leader_of(any, world), busy, lanes_host(world)])
            });
            match random.random_range(0..7) {
                0..3 => reach.lose(one, world, random),
                3..6 => reach.break_links(one, other, world, random),
                _ => reach.upset_clock(one, world, random),
            }
        }
        // A detour is twice as long, and timeouts that were drawn may have no room for that.
        if plan.has_drawn_timing && !reach.broken.is_empty() {
            world.set_link_delay(plan.link_delay / 2);
        }
        reach
    }

    fn lose(&mut self, one: NodeId, world: &mut World, random: &mut ChaCha8Rng) {
        let majority = vec![one, one.sibling((one.replica() + 1) % REPLICAS)];
        let nodes = random.pick(&[vec![one], vec![one], majority, group(one), self.region(one)]);
        let death = random.pick(&[Some(Death::Killed), Some(Death::PowerCut), None]);
        match death {
            Some(death) => nodes.iter().for_each(|&node| world.crash(node, death, HOUR)),
            None => world.isolate(&nodes, FOR_GOOD),
        }
        self.story.push(format!("the loss of {nodes:?} ({death:?})"));
        self.lost.extend(nodes);
    }

    fn break_links(
        &mut self,
        one: NodeId,
        other: NodeId,
        world: &mut World,
        random: &mut ChaCha8Rng,
    ) {
        let mut some = || Vec::from_iter(self.topology.nodes().filter(|_| random.random_bool(0.3)));
        let choices = [
            (some(), some()),
            (vec![one], vec![other]),
            (vec![one], group(one)),
            (vec![one], group(other)),
            (vec![one], NodeId::DIRECTORY.into()),
            (vec![one], self.region(other)),
            (group(one), group(other)),
            (self.region(one), self.region(other)),
            (self.region(one), self.region(other)),
        ];
        let (these, mut those) = random.pick(&choices);
        those.retain(|node| !these.contains(node));
        let (outward, inward) = ((&these, &those), (&those, &these));
        for (senders, receivers) in
            random.pick(&[vec![outward, inward], vec![outward], vec![inward]])
        {
            world.break_links(senders, receivers, FOR_GOOD);
            self.story.push(format!("a cut from {senders:?} to {receivers:?}"));
            for &from in senders {
                self.broken.extend(receivers.iter().map(|&to| (from, to)));
            }
        }
    }

    fn upset_clock(&mut self, one: NodeId, world: &mut World, random: &mut ChaCha8Rng) {
        let node = random.pick(&[one, NodeId::new(None, one.replica())]);
        let node = *self.wrong_clock.get_or_insert(node);
        if random.random_bool(0.75) {
            let ppm = random.pick(&[-300_000, -50_000, -2_000, 2_000, 50_000, 300_000]);
            world.set_drift(node, ppm);
            self.story.push(format!("a drift of {ppm} ppm on {node}"));
        } else {
            let error_ns = random.pick(&[-9, 9]) * HOUR.as_nanos() as i64;
            world.set_wall_error(node, error_ns);
            self.story.push(format!("a wall clock {error_ns} ns off on {node}"));
        }
    }

    /// Whether `gateway` and some majority of each group all reach each other.
    pub fn serves(&self, gateway: NodeId, needs: &[ControllerId]) -> bool {
        let groups = BTreeSet::from_iter(needs.iter().copied().map(Some).chain([None]));
        self.can_add_majorities(&[gateway], &Vec::from_iter(groups))
    }

    fn can_add_majorities(&self, chosen: &[NodeId], groups: &[Option<ControllerId>]) -> bool {
        let Some((&group, rest)) = groups.split_first() else { return true };
        [[0, 1], [0, 2], [1, 2]].into_iter().any(|seats| {
            let majority = seats.map(|seat| NodeId::new(group, seat));
            let all = [chosen, &majority].concat();
            let is_fit = |&new: &NodeId| {
                (group.is_some() || Some(new) != self.wrong_clock)
                    && all.iter().all(|&old| self.reach_each_other(old, new))
            };
            majority.iter().all(is_fit) && self.can_add_majorities(&all, rest)
        })
    }

    fn reach_each_other(&self, one: NodeId, other: NodeId) -> bool {
        self.reaches(one, other) && self.reaches(other, one)
    }

    fn reaches(&self, from: NodeId, to: NodeId) -> bool {
        self.topology.nodes().any(|by| self.is_linked(from, by) && self.is_linked(by, to))
    }

    fn is_linked(&self, from: NodeId, to: NodeId) -> bool {
        !self.lost.contains(&from) && !self.lost.contains(&to) && !self.broken.contains(&(from, to))
    }

    fn region(&self, member: NodeId) -> Vec<NodeId> {
        let is_there = |&node: &NodeId| self.topology.region(node) == self.topology.region(member);
        self.topology.nodes().filter(is_there).collect()
    }
}

/// Returns when the last harm will have ended.
pub fn mend(plan: &Plan, world: &mut World) -> Duration {
    plan.topology.nodes().for_each(|node| world.set_drift(node, 0));
    world.set_link_delay(plan.link_delay);
    world.heal()
}

fn group(member: NodeId) -> Vec<NodeId> {
    (0..REPLICAS).map(|seat| member.sibling(seat)).collect()
}

fn lanes_host(world: &World) -> NodeId {
    static PROBE: LazyLock<ProgramId> = LazyLock::new(|| {
        ProgramId::named(&hopwire_vm::inspect(probe::MODULE).expect("a valid module").name)
    });
    let host = PROBE.hosts(world.topology()).next().expect("there is a controller");
    leader_of(host.replicas()[0], world)
}

impl fmt::Display for Reach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.story.join(" and "))
    }
}
