//! What an operator may do to a node: give it another disk, or another machine.

use hopwire_model::{GroupId, NodeId};
use rand::Rng;

use super::machine::Machine;
use super::{Event, World};
use crate::disk::Disk;

/// A copy of a disk. The default is an empty one.
#[derive(Clone, Default)]
pub struct Backup(Disk);

impl World {
    pub fn backup(&self, node: NodeId) -> Backup {
        Backup(self.machine(node).disk.clone())
    }

    /// The disk of `node` as it was before the cluster's first start.
    pub fn founding_disk(&self, node: NodeId) -> Backup {
        Backup(Disk::founding(&self.plan.placement(), node))
    }

    /// # Panics
    /// Unless the node is down.
    pub fn restore(&mut self, node: NodeId, backup: Backup) {
        assert!(self.process(node).is_none(), "{node:?} is running");
        self.trace(format_args!("FAULT {node:?} is given another disk"));
        self.machine_mut(node).disk = backup.0;
    }

    /// The same for the log and the store of one group.
    pub(crate) fn restore_replica(&mut self, node: NodeId, group: GroupId, from: &Disk) {
        assert!(self.process(node).is_none(), "{node:?} is running");
        self.trace(format_args!("FAULT {node:?} is given another copy of {group}"));
        let disk = &mut self.machines[usize::from(node.0)].disk;
        disk.replace_store(group, from);
        disk.forge_log(group, from.log(group), self.random.random());
    }

    /// For a scene in which a group is bound to begin another history, and must notice that later.
    pub fn let_diverge(&mut self, group: GroupId) {
        self.chronicles.remove(&group);
        if group != GroupId::Directory {
            self.settlements = Default::default();
        }
        self.assumptions.forget_log_of(group);
    }

    /// Starts a second machine as `node`, on an empty disk, and returns the id by which the world
    /// knows it. Only those hear from it that it speaks to, and none speaks to it until rerouted.
    pub fn start_twin(&mut self, node: NodeId, has_replicas: bool) -> NodeId {
        self.machines.push(Machine { lacks_replicas: !has_replicas, ..Machine::default() });
        let twin = self.network.add_twin(node);
        self.schedule(self.now, twin, Event::Start);
        twin
    }
}
