//! Faults that last, and what can still be reached while they do.
//!
//! This knows nothing of how nodes find their ways. It goes by the promise: work goes on if a
//! majority of the directory, and of each controller that it needs, can be reached, directly or
//! through one other node.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use hopwire_check::probe;
use hopwire_lane::ProgramId;
use hopwire_model::{ControllerId, GroupId, NodeId, Placement};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::Trial;
use crate::chance::Chance;
use crate::faults::WILD_DRIFTS_PPM;
use crate::plan::Plan;
use crate::world::{Cut, Death, World};

const FOR_GOOD: Cut = Cut { until: Duration::MAX, holds_messages: false };
const HOUR: Duration = Duration::from_hours(1);

pub struct Reach {
    /// As it was when the fault struck. Later moves are for safety, and may only help.
    map: Arc<Placement>,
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
        let mut reach = Self { map: world.placement(), lost, broken, wrong_clock, story };
        if plan.trials.contains(&Trial::FullDisks) && random.random_bool(0.5) {
            // One full disk costs nobody anything, not even the clients of its own node.
            let node = reach.victim(busy, world, random);
            world.fill_disk(node, HOUR);
            reach.story.push(format!("a disk that is nearly full on {node:?}"));
            return reach;
        }
        for _ in 0..random.pick(&[1, 1, 2]) {
            let [one, other] = [(); 2].map(|()| reach.victim(busy, world, random));
            match random.random_range(0..7) {
                0..3 => reach.lose(one, world, random),
                3..6 => reach.break_links([one, other], world, random),
                _ => reach.upset_clock(one, world, random),
            }
        }
        // A detour is twice as long, and timeouts that were drawn may have no room for that.
        if plan.has_drawn_timing && !reach.broken.is_empty() {
            world.set_link_delay(plan.link_delay / 2);
        }
        reach
    }

    fn victim(&self, busy: NodeId, world: &World, random: &mut ChaCha8Rng) -> NodeId {
        static PROBE: LazyLock<ProgramId> = LazyLock::new(|| {
            ProgramId::named(&hopwire_vm::inspect(probe::MODULE).expect("a valid module").name)
        });
        let any = self.map.nodes().choose(random).expect("there is a node");
        let lanes_host = PROBE.hosts(&self.map).next().expect("there is a controller").into();
        let groups = [self.map.groups().choose(random).expect("there is a group"), lanes_host];
        let [leader, lane] = groups.map(|group| world.leader(group).unwrap_or(any));
        random.pick(&[any, leader, busy, lane])
    }

    fn lose(&mut self, one: NodeId, world: &mut World, random: &mut ChaCha8Rng) {
        let group = self.group(one, random);
        let majority = group.choose_multiple(random, group.len() / 2 + 1).copied().collect();
        let nodes = random.pick(&[vec![one], vec![one], majority, group, self.region(one)]);
        let death = random.pick(&[Some(Death::Killed), Some(Death::PowerCut), None]);
        match death {
            Some(death) => nodes.iter().for_each(|&node| world.crash(node, death, HOUR)),
            None => world.isolate(&nodes, FOR_GOOD),
        }
        self.story.push(format!("the loss of {nodes:?} ({death:?})"));
        self.lost.extend(nodes);
    }

    fn break_links(&mut self, ends: [NodeId; 2], world: &mut World, random: &mut ChaCha8Rng) {
        let ([one, other], [own_group, other_group]) =
            (ends, ends.map(|it| self.group(it, random)));
        let mut some = || Vec::from_iter(self.map.nodes().filter(|_| random.random_bool(0.3)));
        let choices = [
            (some(), some()),
            (vec![one], vec![other]),
            (vec![one], own_group.clone()),
            (vec![one], other_group.clone()),
            (vec![one], world.members(GroupId::Directory)),
            (vec![one], self.region(other)),
            (own_group, other_group),
            (self.region(one), self.region(other)),
            (self.region(one), self.region(other)),
        ];
        let (these, mut those) = random.pick(&choices);
        those.retain(|node| !these.contains(node));
        let (outward, inward) = ((&these, &those), (&those, &these));
        for (senders, receivers) in
            random.pick(&[vec![outward, inward], vec![outward], vec![inward]])
        {
            world.cut(senders, receivers, FOR_GOOD);
            self.story.push(format!("a cut from {senders:?} to {receivers:?}"));
            for &from in senders {
                self.broken.extend(receivers.iter().map(|&to| (from, to)));
            }
        }
    }

    fn upset_clock(&mut self, one: NodeId, world: &mut World, random: &mut ChaCha8Rng) {
        let witness = random.pick(&world.members(GroupId::Directory));
        let node = *self.wrong_clock.get_or_insert(random.pick(&[one, witness]));
        if random.random_bool(0.75) {
            let ppm = random.pick(&WILD_DRIFTS_PPM);
            world.set_drift(node, ppm);
            self.story.push(format!("a drift of {ppm} ppm on {node:?}"));
        } else {
            let error_ns = random.pick(&[-9, 9]) * HOUR.as_nanos() as i64;
            world.set_wall_error(node, error_ns);
            self.story.push(format!("a wall clock {error_ns} ns off on {node:?}"));
        }
    }

    /// Whether `gateway` and some majority of each group all reach each other.
    pub fn serves(&self, gateway: NodeId, needs: &[ControllerId]) -> bool {
        let groups = needs.iter().copied().map(GroupId::from).chain([GroupId::Directory]);
        self.can_add_majorities(&[gateway], &Vec::from_iter(BTreeSet::from_iter(groups)))
    }

    /// Whether some replica of the first of `needs` could deliver a letter that needs them all.
    pub fn delivers(&self, needs: &[ControllerId]) -> bool {
        self.map.replicas(needs[0]).nodes().any(|dispatcher| self.serves(dispatcher, needs))
    }

    fn can_add_majorities(&self, chosen: &[NodeId], groups: &[GroupId]) -> bool {
        let Some((&group, rest)) = groups.split_first() else { return true };
        let members = Vec::from_iter(self.map.replicas(group).nodes());
        let is_majority = |set: &u32| set.count_ones() as usize == members.len() / 2 + 1;
        (0..1 << members.len()).filter(is_majority).any(|set| {
            let majority = (0..members.len()).filter(|it| set >> it & 1 == 1).map(|it| members[it]);
            let all = Vec::from_iter(chosen.iter().copied().chain(majority));
            let is_fit = |&new: &NodeId| {
                (group != GroupId::Directory || Some(new) != self.wrong_clock)
                    && all.iter().all(|&old| self.reaches(old, new) && self.reaches(new, old))
            };
            all[chosen.len()..].iter().all(is_fit) && self.can_add_majorities(&all, rest)
        })
    }

    fn reaches(&self, from: NodeId, to: NodeId) -> bool {
        self.map.nodes().any(|by| self.is_linked(from, by) && self.is_linked(by, to))
    }

    fn is_linked(&self, from: NodeId, to: NodeId) -> bool {
        !self.lost.contains(&from) && !self.lost.contains(&to) && !self.broken.contains(&(from, to))
    }

    /// The nodes of one of the groups on `member`, or of the directory if it has none.
    fn group(&self, member: NodeId, random: &mut ChaCha8Rng) -> Vec<NodeId> {
        let group = self.map.groups_on(member).choose(random).unwrap_or(GroupId::Directory);
        self.map.replicas(group).nodes().collect()
    }

    fn region(&self, member: NodeId) -> Vec<NodeId> {
        self.map.nodes_in(self.map.region(member)).collect()
    }
}

/// Returns when the last harm will have ended.
pub fn mend(plan: &Plan, world: &mut World) -> Duration {
    world.placement().nodes().for_each(|node| world.set_drift(node, 0));
    world.set_link_delay(plan.link_delay);
    world.heal()
}

impl fmt::Display for Reach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.story.join(" and "))
    }
}
