//! The placement map: which nodes there are, which of them hold each group's replicas, and which
//! controller owns each range of keys.

mod decoding;
mod founding;
mod replica_set;
mod replicas;
mod splits;
mod steps;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::founding::Layout;
pub use self::replica_set::{ReplicaId, ReplicaSet};
pub use self::replicas::{Reason, Replicas};
pub use self::splits::SplitOrder;
pub use self::steps::Step;
use crate::{Key, KeyRange, ObjectId};

/// Replicas in each controller, and the fewest in the directory.
pub const REPLICAS: u8 = 3;
const REPLICAS_MAX: usize = 5;
pub const CONTROLLERS_MAX: u16 = 4_096;
/// In the life of a cluster, since no id is used again.
pub const NODES_MAX: usize = 4_096;
const REGIONS_MAX: usize = 64;

/// A process on a machine. It holds any number of replicas, and outlives the machine: replacing
/// that changes an address and nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

/// A Raft group that owns a range of objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ControllerId(pub u16);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RegionId(pub u8);

/// Any Raft group. A node holds at most one replica of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum GroupId {
    Directory,
    Controller(ControllerId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PlacementVersion(pub u64);

/// Ids are places in its lists, so a method panics on an id that the map does not have. Check one
/// that comes from outside with [`Self::has_node`] or [`Self::has_controller`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Placement {
    version: PlacementVersion,
    layout: Layout,
    regions: Vec<String>,
    nodes: Vec<Node>,
    directory: Replicas,
    /// It keeps to three replicas, however many nodes there are.
    is_directory_small: bool,
    controllers: Vec<Controller>,
    splits: Vec<SplitOrder>,
    /// The first key of each range, in order, with its owner.
    ranges: Vec<(Key, ControllerId)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Controller {
    /// A child has none until its split has happened, which may be never.
    keys: Option<KeyRange>,
    parent: Option<ControllerId>,
    replicas: Replicas,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Node {
    name: String,
    region: RegionId,
    standing: Standing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    Active,
    /// It is given no replica, and those that it has are moved away.
    Draining,
    /// It has left the cluster for good.
    Retired,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum PlacementError {
    #[error("a cluster has 1 to {CONTROLLERS_MAX} controllers, not {0}")]
    Controllers(u16),
    #[error("a cluster has {REPLICAS} to {NODES_MAX} nodes, not {0}")]
    Nodes(usize),
    #[error("a cluster has at most {REGIONS_MAX} regions")]
    Regions,
    #[error("{0:?} is no name: use up to 48 lower-case letters, digits and '-'")]
    Name(String),
    #[error("two nodes are named {0}; give each a name of its own")]
    SharedName(String),
    #[error("homed placement needs {REPLICAS} nodes in each region, and {0} has fewer")]
    SmallRegion(String),
    #[error("this cluster does not have {0}")]
    NoSuchGroup(GroupId),
    #[error("{0} has been given another order meanwhile")]
    Overtaken(GroupId),
    #[error("{0} is being split or moved; wait until that is done")]
    Busy(GroupId),
    #[error("controller {0} has the keys {first} to {last}; a split must leave some on each side", first = .1.first, last = .1.last)]
    Indivisible(ControllerId, KeyRange),
    #[error("those nodes cannot hold {0}")]
    Unfit(GroupId),
    #[error("{0} has been retired for good; to use its machine again, have it join afresh")]
    Retired(String),
    #[error("{0} still holds replicas; drain it first")]
    StillHosts(String),
}

impl Placement {
    pub fn version(&self) -> PlacementVersion {
        self.version
    }

    pub fn layout(&self) -> Layout {
        self.layout
    }

    pub fn is_directory_small(&self) -> bool {
        self.is_directory_small
    }

    /// How many replicas the directory should have, if these are the nodes that can hold one. Five,
    /// unless three would survive the loss of any region, and five would not.
    pub fn directory_size(&self, nodes: impl Iterator<Item = NodeId>) -> usize {
        let mut by_region = vec![0; self.regions.len()];
        nodes.for_each(|node| by_region[usize::from(self.region(node).0)] += 1);
        let room = |each: usize| by_region.iter().map(|&nodes| each.min(nodes)).sum::<usize>();
        let each = if room(1) >= REPLICAS.into() { REPLICAS_MAX / 2 } else { REPLICAS_MAX };
        let has_five = room(each) >= REPLICAS_MAX && !self.is_directory_small;
        if has_five { REPLICAS_MAX } else { REPLICAS.into() }
    }

    pub fn owner(&self, object: &ObjectId) -> ControllerId {
        self.owner_of_key(object.key())
    }

    pub fn owner_of_key(&self, key: Key) -> ControllerId {
        self.ranges[self.ranges.partition_point(|&(first, _)| first <= key) - 1].1
    }

    /// For one of [`Self::controllers`].
    pub fn range(&self, controller: ControllerId) -> KeyRange {
        self.controllers[usize::from(controller.0)].keys.expect("its split has happened")
    }

    pub fn replicas(&self, group: impl Into<GroupId>) -> &Replicas {
        match group.into() {
            GroupId::Directory => &self.directory,
            GroupId::Controller(controller) => {
                &self.controllers[usize::from(controller.0)].replicas
            }
        }
    }

    fn replicas_mut(&mut self, group: GroupId) -> &mut Replicas {
        match group {
            GroupId::Directory => &mut self.directory,
            GroupId::Controller(controller) => {
                &mut self.controllers[usize::from(controller.0)].replicas
            }
        }
    }

    /// Those that own keys.
    pub fn controllers(&self) -> impl ExactSizeIterator<Item = ControllerId> + Clone + use<> {
        Vec::from_iter(self.controller_ids().filter(|&it| self.has_keys(it))).into_iter()
    }

    /// All that have ever been given out.
    pub fn controller_ids(&self) -> impl ExactSizeIterator<Item = ControllerId> + Clone + use<> {
        (0..self.controllers.len() as u16).map(ControllerId)
    }

    /// The directory, and then every controller.
    pub fn groups(&self) -> impl Iterator<Item = GroupId> + Clone + use<> {
        [GroupId::Directory].into_iter().chain(self.controllers().map(GroupId::Controller))
    }

    /// Those of which `node` holds a replica.
    pub fn groups_on(&self, node: NodeId) -> impl Iterator<Item = GroupId> {
        self.groups().filter(move |&group| self.replicas(group).hosts(node))
    }

    /// All that have not been retired.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.node_ids().filter(|&node| self.standing(node) != Standing::Retired)
    }

    /// All that have ever been given out.
    pub fn node_ids(&self) -> impl ExactSizeIterator<Item = NodeId> + Clone + use<> {
        (0..self.nodes.len() as u16).map(NodeId)
    }

    pub fn nodes_in(&self, region: RegionId) -> impl Iterator<Item = NodeId> + Clone {
        self.nodes().filter(move |&node| self.region(node) == region)
    }

    pub fn regions(&self) -> impl ExactSizeIterator<Item = RegionId> + Clone + use<> {
        (0..self.regions.len() as u8).map(RegionId)
    }

    pub fn has_node(&self, node: NodeId) -> bool {
        usize::from(node.0) < self.nodes.len()
    }

    pub fn has_controller(&self, controller: ControllerId) -> bool {
        usize::from(controller.0) < self.controllers.len()
    }

    pub fn has_group(&self, group: GroupId) -> bool {
        group.controller().is_none_or(|controller| self.has_controller(controller))
    }

    pub fn region(&self, node: NodeId) -> RegionId {
        self.nodes[usize::from(node.0)].region
    }

    pub fn standing(&self, node: NodeId) -> Standing {
        self.nodes[usize::from(node.0)].standing
    }

    pub fn share_a_region(&self, one: NodeId, other: NodeId) -> bool {
        self.region(one) == self.region(other)
    }

    /// Another node's answer or report may speak of one that joined after this map was made.
    pub fn name(&self, node: NodeId) -> &str {
        self.nodes.get(usize::from(node.0)).map_or("(a new node)", |node| &node.name)
    }

    pub fn region_name(&self, region: RegionId) -> &str {
        &self.regions[usize::from(region.0)]
    }

    pub fn node_named(&self, name: &str) -> Option<NodeId> {
        self.nodes().find(|&node| self.name(node) == name)
    }
}

impl GroupId {
    pub fn controller(self) -> Option<ControllerId> {
        let Self::Controller(controller) = self else { return None };
        Some(controller)
    }
}

impl From<ControllerId> for GroupId {
    fn from(controller: ControllerId) -> Self {
        Self::Controller(controller)
    }
}

impl fmt::Display for ControllerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory => f.write_str("the directory"),
            Self::Controller(controller) => write!(f, "controller {controller}"),
        }
    }
}
