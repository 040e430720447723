//! Nothing is told before it is durable. Clients would notice a lapse only if several machines
//! failed within the same few milliseconds, so the world looks for it directly.

use std::collections::BTreeMap;

use hopwire_consensus::Landmark;
use hopwire_model::{ControllerId, NodeId, REPLICAS};
use hopwire_protocol::{Message, ToNode};

use super::World;

/// For each controller, the furthest that the directory has ever said that it had logged.
#[derive(Default)]
pub struct Landmarks(BTreeMap<ControllerId, Landmark>);

impl Landmarks {
    pub fn hear(&mut self, message: &Message) {
        let Message::Node(ToNode::Directory(message)) = message else { return };
        for (controller, reply) in message.group_replies() {
            let told = &reply.record.landmark;
            if self.of(*controller).is_none_or(|it| it.position.index < told.position.index) {
                self.0.insert(*controller, told.clone());
            }
        }
    }

    pub fn of(&self, controller: ControllerId) -> Option<&Landmark> {
        self.0.get(&controller)
    }
}

impl World {
    /// A report rests on all that its sender has applied. That must have been synced by every member,
    /// or else by two members of a logged landmark that covers it.
    pub(super) fn demand_durability(&self, node: NodeId, reporter: ControllerId) {
        // One that has stopped in the same turn no longer says how far it had got.
        let Some(replica) = self.replica(node, reporter) else { return };
        let applied = replica.consensus.applied;
        // A child's first entry is the split, which lies in its parent's log.
        let map = self.placement();
        if applied == 1
            && map.has_controller(reporter)
            && let Some(parent) = map.parent(reporter)
        {
            return self.demand_durability(node, parent);
        }
        let has_it = |&node: &NodeId| {
            self.machine(node).highest_synced.get(&replica.group).is_some_and(|&it| it >= applied)
        };
        // The reporter may have yet to hear of a move, so a landmark brings its own members.
        let voters = replica.consensus.configuration.voters;
        let landmark = self.landmarks.of(reporter).filter(|it| it.position.index >= applied);
        let is_on_all = voters.len() >= REPLICAS.into() && voters.nodes().all(|it| has_it(&it));
        let is_on_two = |it: &Landmark| it.members.replicas.nodes().filter(has_it).count() >= 2;
        assert!(
            is_on_all || landmark.is_some_and(is_on_two),
            "{node:?} reports on entry {applied} of controller {reporter}, which is on {:?}, \
             with the members {voters:?} and under the landmark {landmark:?}",
            Vec::from_iter(map.nodes().filter(has_it))
        );
    }
}
