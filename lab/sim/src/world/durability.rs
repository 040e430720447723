//! Nothing is told before it is durable. Clients would notice a lapse only if several machines
//! failed within the same few milliseconds, so the world looks for it directly.

use std::collections::BTreeSet;

use hopwire_model::{ControllerId, NodeId};

use super::World;

impl World {
    /// A report rests on all that its sender has applied.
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
        let configuration = replica.consensus.configuration;
        let previous = configuration.previous_voters().copied().unwrap_or_default();
        let voters = BTreeSet::from_iter(configuration.voters.nodes().chain(previous.nodes()));
        let disks = voters.into_iter().filter(has_it).count();
        assert!(
            disks >= 2,
            "{node:?} reports on entry {applied} of controller {reporter}, which is on {disks} disks"
        );
    }
}
