//! A map comes from a peer or a file, and is then indexed without a check. So it is checked here.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{CONTROLLERS_MAX, NODES_MAX, Placement, ReplicaId, Replicas, SplitOrder};
use crate::Key;

impl Serialize for Placement {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, out)
    }
}

impl<'de> Deserialize<'de> for Placement {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let placement = Some(Self::deserialize(input)?).filter(Self::is_well_formed);
        placement.ok_or_else(|| D::Error::custom("the placement map names what it does not have"))
    }
}

impl Placement {
    fn is_well_formed(&self) -> bool {
        let exists = |&Replicas { wanted, serving, hosted, preferred_leader, .. }| {
            let is_known = |id: &ReplicaId| self.has_node(id.node) && id.serial > 0;
            hosted.iter().all(|id| is_known(id) && hosted.on(id.node) == Some(*id))
                && [wanted, serving]
                    .iter()
                    .all(|it| !it.is_empty() && it.without(&hosted).is_empty())
                && wanted.on(preferred_leader).is_some()
        };
        self.nodes.len() <= NODES_MAX
            && self.controllers.len() <= CONTROLLERS_MAX.into()
            && self.nodes.iter().all(|node| usize::from(node.region.0) < self.regions.len())
            && exists(&self.directory)
            && self.controllers.iter().all(|it| exists(&it.replicas))
            && self.ranges.first().is_some_and(|&(first, _)| first == Key(0))
            && self.ranges.is_sorted()
            && self.ranges.iter().all(|&(_, owner)| self.has_keys(owner))
            && self.ranges_fit()
            && self.splits_fit()
    }

    /// Each begins where the one before ends, as its owner says.
    fn ranges_fit(&self) -> bool {
        let next = self.ranges.iter().try_fold(0, |next, &(first, owner)| {
            let keys = self.range(owner);
            (u128::from(first.0) == next && keys.first == first && first <= keys.last)
                .then_some(u128::from(keys.last.0) + 1)
        });
        next == Some(1 << 64) && self.ranges.len() == self.controllers().len()
    }

    fn splits_fit(&self) -> bool {
        let is_child = |&SplitOrder { parent, child, .. }| {
            self.has_controller(child) && self.parent(child) == Some(parent)
        };
        self.founders() > 0
            && self.controller_ids().all(|id| match self.parent(id) {
                Some(parent) => self.founders() <= id.0 && parent < id && self.has_keys(parent),
                None => id.0 < self.founders() && self.has_keys(id),
            })
            && self.splits.iter().all(is_child)
    }
}
