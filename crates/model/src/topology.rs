//! Who is in a cluster, where they stand, and which of them owns an object.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::ObjectId;

pub const REGIONS: u8 = 3;
/// Replicas in each controller, and in the directory.
pub const REPLICAS: u8 = 3;
pub const SLOTS: u16 = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ControllerId(pub u16);

impl ControllerId {
    pub fn replicas(self) -> [NodeId; REPLICAS as usize] {
        [0, 1, 2].map(|replica| NodeId::new(Some(self), replica))
    }
}

impl fmt::Display for ControllerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Region(pub u8);

/// One seat in the cluster: a replica of a controller or of the directory. A seat outlives the
/// machines that fill it, so replacing a machine changes an address and never a Raft membership.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

impl NodeId {
    pub const DIRECTORY: [Self; REPLICAS as usize] = [Self(0), Self(1), Self(2)];

    /// A replica of `controller`, or of the directory for `None`.
    pub fn new(controller: Option<ControllerId>, replica: u8) -> Self {
        let group = controller.map_or(0, |controller| controller.0 + 1);
        Self(group * u16::from(REPLICAS) + u16::from(replica))
    }

    pub fn controller(self) -> Option<ControllerId> {
        (self.0 / u16::from(REPLICAS)).checked_sub(1).map(ControllerId)
    }

    /// Its place in its group, from zero.
    pub fn replica(self) -> u8 {
        (self.0 % u16::from(REPLICAS)) as u8
    }

    /// Another replica of the same group.
    pub fn sibling(self, replica: u8) -> Self {
        Self::new(self.controller(), replica)
    }
}

/// A node's name: `c7-b` is the second replica of controller 7, `dir-a` the directory's first.
impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let letter = char::from(b'a' + self.replica());
        match self.controller() {
            Some(controller) => write!(f, "c{controller}-{letter}"),
            None => write!(f, "dir-{letter}"),
        }
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Placement {
    /// Each controller has a replica in each region.
    #[default]
    Spread,
    /// A controller's replicas share a region. The directory is still spread.
    Homed,
}

/// The shape of a cluster, fixed when it is founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    pub controllers: u16,
    pub placement: Placement,
}

impl Topology {
    pub fn owner(&self, object: &ObjectId) -> ControllerId {
        self.owner_of_slot(object.slot())
    }

    pub fn owner_of_slot(&self, slot: u16) -> ControllerId {
        ControllerId(slot % self.controllers)
    }

    pub fn controller_ids(&self) -> impl Iterator<Item = ControllerId> + use<> {
        (0..self.controllers).map(ControllerId)
    }

    /// Every node, the directory's first.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = NodeId> + use<> {
        (0..(self.controllers + 1) * u16::from(REPLICAS)).map(NodeId)
    }

    pub fn node_named(&self, name: &str) -> Option<NodeId> {
        self.nodes().find(|node| node.to_string() == name)
    }

    pub fn region(&self, node: NodeId) -> Region {
        match (node.controller(), self.placement) {
            (Some(controller), Placement::Homed) => Region(thirds(controller)),
            _ => Region(node.replica()),
        }
    }

    /// The replica of `node`'s group that leads when all is well, so that leaders spread evenly.
    pub fn preferred_leader(&self, node: NodeId) -> NodeId {
        node.sibling(node.controller().map_or(0, thirds))
    }
}

fn thirds(controller: ControllerId) -> u8 {
    (controller.0 % u16::from(REGIONS)) as u8
}
