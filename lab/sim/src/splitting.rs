//! Orders splits in the midst of the faults.

use hopwire_directory::Command;
use hopwire_model::Key;
use hopwire_node::Request;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::chance::Chance;
use crate::plan::{Plan, Stream};
use crate::world::{FOUNDER, World};

/// More would only make a seed slow.
const CHILDREN_MAX: usize = 6;

pub struct Splitting {
    random: ChaCha8Rng,
    chance: f64,
}

impl Splitting {
    pub fn new(plan: &Plan) -> Self {
        Self { random: plan.random(Stream::Splits), chance: plan.split_chance }
    }

    /// Asks any node, and does not wait. The newest controller is the likeliest, so that children split
    /// again, and some orders meet another that has not ended.
    pub fn advance(&mut self, world: &mut World) {
        let map = world.placement();
        let children = map.controller_ids().len() - usize::from(map.founders());
        if children >= CHILDREN_MAX || !self.random.random_bool(self.chance) {
            return;
        }
        let controllers = Vec::from_iter(map.controllers().chain(map.controllers().last()));
        let parent = self.random.pick(&controllers);
        let keys = map.range(parent);
        let at = Key(self.random.random_range(keys.first.0..=keys.last.0));
        let step = map.split_step(parent, self.random.pick(&[None, None, Some(at)]));
        let node = self.random.pick(&Vec::from_iter(map.nodes()));
        world.request(node, Request::Command(Command::Place(step), FOUNDER));
    }
}
