//! The nodes that hold no replica of the directory. Only they can tell that all its disks have gone back.
//!
//! One rule joins an answer to a later start. **A change of tokens or programs is acknowledged only once
//! most outsiders have saved a landmark that covers it, and a replica that starts elects nobody until it has
//! heard most outsiders.** Two majorities share a node, however long the others are silent.
//!
//! One lost machine or region must stop neither, though it may be half of the outsiders, or all. So an
//! answer may do without it, and a start may if the latest landmark says that it was lost by then.

use hopwire_model::{GroupId, NodeId, Placement, REPLICAS, RegionId, Standing};
use serde::{Deserialize, Serialize};

use crate::Catalog;

/// With fewer, the directory itself may not survive the loss of a region.
const REGIONS_MIN: usize = 3;

/// A loss of outsiders that the cluster must bear.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Absence {
    Machine(NodeId),
    Region(RegionId),
}

/// The outsiders that have yet to do something.
pub(crate) struct Missing {
    pub nodes: Vec<NodeId>,
    /// How many there are in all.
    pub outsiders: usize,
}

impl Absence {
    pub fn covers(self, node: NodeId, map: &Placement) -> bool {
        self == Self::Machine(node) || self == Self::Region(map.region(node))
    }
}

impl Missing {
    pub fn among(nodes: impl Iterator<Item = NodeId>, is_missing: impl Fn(NodeId) -> bool) -> Self {
        let (nodes, present): (Vec<_>, Vec<_>) = nodes.partition(|&node| is_missing(node));
        Self { outsiders: nodes.len() + present.len(), nodes }
    }

    pub fn are_a_minority(&self) -> bool {
        self.nodes.is_empty() || 2 * self.nodes.len() < self.outsiders
    }

    /// The one fault that would explain them all.
    pub fn absence(&self, map: &Placement) -> Option<Absence> {
        let (&first, others) = self.nodes.split_first()?;
        if others.is_empty() {
            return Some(Absence::Machine(first));
        }
        let is_one_region = others.iter().all(|&it| map.share_a_region(it, first));
        (is_one_region && map.regions().len() >= REGIONS_MIN)
            .then(|| Absence::Region(map.region(first)))
    }
}

pub(crate) fn admitted(catalog: &Catalog) -> impl Iterator<Item = NodeId> {
    catalog.placement().nodes().filter(|&node| catalog.is_admitted(node))
}

/// One that is draining may have retired unheard. One with no replica may have been given up for dead, or have
/// joined and never run. Nobody waits for those, except for a founder if there are too few replicas to go round.
pub(crate) fn outsiders(catalog: &Catalog) -> impl Iterator<Item = NodeId> {
    let map = catalog.placement();
    let has_spares = map.controllers().len() * usize::from(REPLICAS) < admitted(catalog).count();
    let mut counts =
        Vec::from_iter(map.node_ids().map(|it| has_spares && catalog.key(it).is_none()));
    for host in map.controllers().flat_map(|it| map.replicas(it).serving.nodes()) {
        counts[usize::from(host.0)] = true;
    }
    admitted(catalog).filter(move |&node| {
        counts[usize::from(node.0)]
            && map.standing(node) == Standing::Active
            && !map.replicas(GroupId::Directory).hosts(node)
    })
}

#[cfg(test)]
mod tests {
    use hopwire_model::{Layout, Time};

    use super::*;
    use crate::{Address, MachineChange, PublicKey};

    #[test]
    fn a_machine_that_has_joined_and_been_given_nothing_is_not_awaited() {
        let mut catalog = Catalog::new(Placement::even(6, 3, 1, Layout::Spread).unwrap().into());
        let node = outsiders(&catalog).next().unwrap();
        let address = Address { peer: "host:1".into(), url: "http://host:2".into() };
        let (key, survey) = (PublicKey(vec![1; 32].into()), Default::default());
        let change = MachineChange::Replace { node, address, key, survey };
        catalog.change_machines(change, catalog.version(), Time(0)).unwrap();
        assert_eq!((admitted(&catalog).count(), outsiders(&catalog).count()), (6, 0));
    }
}
