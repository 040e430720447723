//! As much of the directory and of the nodes as a move needs.

use hopwire_consensus::{Aim, Carried, Stage};
use hopwire_model::{NodeId, ReplicaId, ReplicaSet};

use crate::world::{Disk, NODES, World};

impl World {
    pub fn hosts(&self) -> Vec<u8> {
        self.map.hosted.nodes().map(|node| node.0 as u8).collect()
    }

    /// Orders the group onto these nodes, led from the first, and starts the newcomers.
    pub fn order(&mut self, nodes: &[u8]) {
        let (epoch, hosted) = (self.map.epoch + 1, self.map.hosted);
        let id = |node| hosted.on(node).unwrap_or(ReplicaId { serial: epoch, node });
        let wanted = ReplicaSet::from_iter(nodes.iter().map(|&node| id(NodeId(node.into()))));
        self.map = Aim { epoch, wanted, hosted: hosted.union(wanted), ..self.map };
        self.prefer(nodes[0]);
        self.obey_map();
        wanted.without(&hosted).nodes().for_each(|node| self.start(node.0 as u8));
    }

    pub fn is_reached(&self) -> bool {
        if let Some(grantor) = &self.grantor {
            return grantor.record.carried(self.map) == Carried::Fully;
        }
        let mut processes = NODES.into_iter().filter_map(|node| self.process(node));
        processes.any(|process| process.group.reached() == Some(self.map.epoch))
    }

    /// If a leader says that the order has been carried out, the others are deleted.
    pub fn confirm(&mut self) {
        if self.is_reached() {
            self.map.hosted = self.map.wanted;
            self.obey_map();
        }
    }

    pub fn move_to(&mut self, nodes: &[u8]) {
        self.order(nodes);
        self.run_until(5000, Self::is_reached).unwrap();
        self.confirm();
    }

    /// Each node deletes a replica that its own map does not have.
    pub fn obey_map(&mut self) {
        for node in NODES {
            let hosted = self.map_at(node).hosted.on(NodeId(node.into()));
            if hosted.is_none() || self.process(node).is_some_and(|it| Some(it.id) != hosted) {
                self.crash(node);
                self.machine(node).disk = Disk::default();
            }
        }
    }

    /// As `node` sees them.
    pub fn voters(&self, node: u8) -> Vec<u8> {
        let voters = self.status(node).configuration.voters;
        let mut nodes = Vec::from_iter(voters.nodes().map(|node| node.0 as u8));
        nodes.sort();
        nodes
    }

    /// Whether there is no quorum without `dead`, as `node` sees it.
    pub fn needs(&self, dead: &[u8], node: u8) -> bool {
        !self.status(node).configuration.is_quorum(|voter| !dead.contains(&(voter.node.0 as u8)))
    }

    pub fn stage(&self, node: u8) -> Stage {
        self.status(node).configuration.stage
    }

    pub fn set_eligible(&mut self, node: u8, is_eligible: bool) {
        if let Some(process) = &mut self.machine(node).process {
            process.group.set_eligible(is_eligible);
        }
    }
}
