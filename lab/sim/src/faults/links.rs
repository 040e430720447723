//! Links that break, and the weather on those that do not.

use std::time::Duration;

use hopwire_model::{GroupId, NodeId};
use rand::Rng;

use super::Storm;
use crate::chance::{Chance, ms};
use crate::world::{Cut, Sign, Weather, World};

impl Storm {
    /// One that `may_sever` sometimes leaves no detour, even if it spares some nodes.
    pub(super) fn partition(
        &mut self,
        side: &[NodeId],
        span: Duration,
        may_sever: bool,
        world: &mut World,
    ) {
        let cut = Cut { until: world.now() + span, holds_messages: self.random.random_bool(0.4) };
        let mut others = world.others(side);
        if self.random.random_bool(0.25) {
            others.retain(|_| self.random.random_bool(0.5));
        }
        let (outward, inward) =
            self.random.pick(&[(true, true), (true, true), (true, false), (false, true)]);
        let part =
            if may_sever && self.random.random_bool(0.3) { World::sever } else { World::cut };
        if outward {
            part(world, side, &others, cut);
        }
        if inward {
            part(world, &others, side, cut);
        }
    }

    pub(super) fn break_links(&mut self, node: NodeId, span: Duration, world: &mut World) {
        if self.random.random() {
            let until = world.now() + self.random.span(&[1_000, 4_000, 12_000]);
            let cut = Cut { until, holds_messages: self.random.random_bool(0.4) };
            let part = self.random.pick(&[World::cut, World::cut, World::sever]);
            return self.part_sides(node, part, cut, world);
        }
        for _ in 0..self.random.pick(&[1, 2, 5]) {
            let holds_messages = self.random.random_bool(0.4);
            let cut = Cut { until: world.now() + span, holds_messages };
            let ends = [self.victim(world), self.victim(world)];
            let (one, other) = (self.random.pick(&[node, ends[0]]), ends[1]);
            world.cut(&[one], &[other], cut);
            if self.random.random_bool(0.6) {
                world.cut(&[other], &[one], cut);
            }
        }
    }

    pub(super) fn change_weather(&mut self, world: &mut World) {
        let random = &mut self.random;
        let mut grudges = Vec::from(Sign::MESSAGES.map(|sign| (sign, random.pick(&[0.2, 0.8]))));
        grudges.retain(|_| random.random_bool(0.25));
        let weather = Weather {
            jitter: ms(random.pick(&[0, 1, 10, 60])),
            loss: random.pick(&[0.0, 0.0, 0.01, 0.1]),
            duplication: random.pick(&[0.0, 0.02, 0.2]),
            straggling: random.pick(&[0.0, 0.01, 0.1]),
            grudges,
        };
        world.trace(format_args!("FAULT {weather:?}"));
        world.network.weather = weather;
    }

    /// Every node can still reach every other, through a third.
    pub fn break_links_for_good(&mut self, world: &mut World) {
        let (one, cut) = (self.victim(world), Cut { until: Duration::MAX, holds_messages: false });
        self.part_sides(one, World::cut, cut, world);
    }

    /// Parts `one` from a node, a group or a region, or else two regions. Some node is on neither side.
    fn part_sides(
        &mut self,
        one: NodeId,
        part: fn(&mut World, &[NodeId], &[NodeId], Cut),
        cut: Cut,
        world: &mut World,
    ) {
        let other = self.victim(world);
        let [own_group, other_group] =
            [one, other].map(|it| world.members(self.group_on(it, world)));
        let map = world.placement();
        let region = |member| Vec::from_iter(map.nodes_in(map.region(member)));
        let mut choices = vec![
            (vec![one], vec![other]),
            (vec![one], own_group),
            (vec![one], other_group),
            (vec![one], world.members(GroupId::Directory)),
            (vec![one], region(other)),
            (region(one), region(other)),
            (region(one), region(other)),
        ];
        choices.iter_mut().for_each(|(these, those)| those.retain(|node| !these.contains(node)));
        choices.retain(|(these, those)| these.len() + those.len() < map.nodes().count());
        let (these, those) = self.random.pick(&choices);
        let (outward, inward) = self.random.pick(&[(true, true), (true, false), (false, true)]);
        if outward {
            part(world, &these, &those, cut);
        }
        if inward {
            part(world, &those, &these, cut);
        }
    }

    pub(super) fn begrudge_hops(&mut self, world: &mut World) {
        let grudges = vec![(Sign::Hop, self.random.pick(&[0.2, 0.5]))];
        world.network.weather = Weather { jitter: ms(60), grudges, ..Weather::default() };
        world.trace(format_args!("FAULT {:?}", world.network.weather));
    }
}
