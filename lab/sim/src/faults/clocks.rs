//! Clocks that drift, stand still, jump, or show the wrong day.

use std::time::Duration;

use hopwire_clock::DRIFT_LIMIT_PPM;
use hopwire_model::{GroupId, NodeId};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Fault, Storm};
use crate::chance::Chance;
use crate::world::World;

const SECOND_NS: i64 = 1_000_000_000;
const HOUR_NS: i64 = 3_600 * SECOND_NS;
const DAY_NS: i64 = 24 * HOUR_NS;
const FREEZES_APART: Duration = Duration::from_secs(15);
/// All are beyond the limit that the clock assumes.
pub const WILD_DRIFTS_PPM: [i32; 6] = [-300_000, -50_000, -2_000, 2_000, 50_000, 300_000];

impl Storm {
    /// A cluster is expected to serve only once its clocks run true again.
    pub fn end(&mut self, world: &mut World) {
        if self.faults.contains(&Fault::WildClocks) {
            world.placement().nodes().for_each(|node| self.change_drift(node, world));
        }
    }

    pub(super) fn upset_clocks(&mut self, victim: NodeId, span: Duration, world: &mut World) {
        let witnesses = world.members(GroupId::Directory);
        world.note(crate::coverage::WILD_CLOCKS);
        let [one, majority] = [1, witnesses.len() / 2 + 1]
            .map(|count| witnesses.choose_multiple(&mut self.random, count).copied().collect());
        let crowds = [vec![victim], one, majority, self.crowd(victim, world)];
        let kind = self.random.random_range(0..5);
        for node in self.random.pick(&crowds) {
            match kind {
                0..2 => world.freeze(node, span),
                2..4 => world.advance_clock(node, span),
                _ => world.set_drift(node, self.random.pick(&WILD_DRIFTS_PPM)),
            }
        }
    }

    pub(super) fn freeze(&mut self, node: NodeId, span: Duration, world: &mut World) {
        if world.now() >= self.next_freeze {
            self.next_freeze = world.now() + span + FREEZES_APART;
            world.freeze(node, span);
        }
    }

    pub(super) fn change_drift(&mut self, node: NodeId, world: &mut World) {
        let (limit, now) = (DRIFT_LIMIT_PPM as i32, world.now());
        let between = self.random.random_range(-limit..=limit);
        world.machine_mut(node).clocks.set_drift(self.random.pick(&[-limit, between, limit]), now);
    }

    pub(super) fn step_wall_clocks(&mut self, around: NodeId, world: &mut World) {
        let error_ns = self.random.random_range(-9 * HOUR_NS..9 * HOUR_NS);
        for node in self.crowd(around, world) {
            world.set_wall_error(node, error_ns);
        }
        // Half the time, the operator believes them.
        if error_ns % 2 == 0 {
            world.request(around, world.word_to_leap());
        }
    }

    pub(super) fn start_cold(&mut self, span: Duration, world: &mut World) {
        let scale =
            self.random.pick(&[60 * SECOND_NS, 3 * DAY_NS, 45 * DAY_NS, 250 * 365 * DAY_NS]);
        let error_ns = self.random.random_range(scale / 3..scale) * self.random.pick(&[-1, 1, 1]);
        let witnesses = world.members(GroupId::Directory);
        let spared = self.random.pick(&witnesses);
        let spared = self.random.pick(&[None, Some(spared)]);
        for node in witnesses.iter().copied().filter(|&node| Some(node) != spared) {
            world.set_wall_error(node, error_ns);
        }
        let crowd = self.random.pick(&[witnesses, world.others(&[])]);
        self.crash(&crowd, span, world);
    }
}
