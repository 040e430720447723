//! Moves of replicas, ordered at random and with no regard for what is under way.

use hopwire_directory::{Command, Switch};
use hopwire_model::{GroupId, NodeId, Reason, Step};
use hopwire_node::Request;
use rand::Rng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

use crate::chance::Chance;
use crate::world::{FOUNDER, World};

/// Mostly of one replica. An order may overtake a move or a split, or change only the leader.
pub(super) fn order_move(random: &mut ChaCha8Rng, world: &mut World) {
    let placement = world.placement();
    let controller = GroupId::from(placement.controllers().choose(random).expect("there is one"));
    let group = random.pick(&[controller, controller, controller, GroupId::Directory]);
    let replicas = placement.replicas(group);
    if replicas.is_moving() && random.random_bool(0.7) {
        return;
    }
    let mut nodes = Vec::from_iter(replicas.wanted.nodes());
    // Each of the directory's takes a lease. Its own scenarios move several at once.
    for _ in 0..if group == controller { random.pick(&[1, 1, 1, 3]) } else { 1 } {
        let place = random.random_range(0..nodes.len());
        let newcomer = placement.nodes().filter(|node| !nodes.contains(node)).choose(random);
        nodes[place] = newcomer.unwrap_or(nodes[place]);
    }
    let (after, leader) = (replicas.epoch, random.pick(&nodes));
    let reason =
        if placement.can_move(group, Reason::Load) { Reason::Load } else { Reason::Safety };
    let order = Step::Order { group, after, nodes, leader, reason };
    let asked = placement.nodes().choose(random).expect("there is one");
    world.request(asked, Request::Command(Command::Place(order), FOUNDER));
}

/// Evening the load is part of the storm. Any call may set an eager balancer off, and after splits
/// any takes its time. The moves that are under way, and those for safety, must still finish.
pub fn pause_balancer(world: &mut World) {
    world.request(
        NodeId(0),
        Request::Command(Command::SetSwitch { switch: Switch::Balancer, is_on: false }, FOUNDER),
    );
}
