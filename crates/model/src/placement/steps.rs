//! How the map changes. Each step may be repeated, and one that turns up late does no harm.

use serde::{Deserialize, Serialize};

use super::{
    GroupId, Layout, NODES_MAX, Node, NodeId, Placement, PlacementError, REGIONS_MAX, REPLICAS,
    REPLICAS_MAX, Reason, RegionId, Replicas, SplitOrder, Standing,
};

use crate::{ControllerId, Key, Split};

const NAME_BYTES_MAX: usize = 48;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Gives the order that follows `after`.
    Order { group: GroupId, after: u32, nodes: Vec<NodeId>, leader: NodeId, reason: Reason },
    /// The replicas of that order are the group's members, so programs and reads go to them.
    Serve { group: GroupId, epoch: u32 },
    /// The group has done as that order says, so its other replicas are dropped.
    Confirm { group: GroupId, epoch: u32 },
    /// Names the node that is to lead.
    Prefer { group: GroupId, leader: NodeId },
    /// Orders the split that follows that of the child `after`. See [`Placement::split_step`].
    Split { parent: ControllerId, after: Option<ControllerId>, at: Option<Key> },
    /// A majority of the child's replicas have its state.
    ConfirmSplit(Split),
    /// The parent's log says that this child will never be.
    ForgoSplit { child: ControllerId },
    /// The group has taken up no order after `listed`. So the newcomers of later ones have never
    /// counted, and those that are no longer wanted are dropped.
    Abandon { group: GroupId, listed: u32 },
}

impl Placement {
    /// It changes nothing if it fails.
    pub fn take(&mut self, step: Step) -> Result<(), PlacementError> {
        match step {
            Step::Order { group, .. }
            | Step::Serve { group, .. }
            | Step::Confirm { group, .. }
            | Step::Abandon { group, .. }
            | Step::Prefer { group, .. } => {
                return self.move_replicas(group, step);
            }
            Step::Split { parent, after, at } => return self.order_split(parent, after, at),
            Step::ConfirmSplit(split) => {
                self.learn(split);
                if self.has_keys(split.child) {
                    self.end_order(split.child);
                }
            }
            Step::ForgoSplit { child } => self.end_order(child),
        }
        Ok(())
    }

    fn move_replicas(&mut self, group: GroupId, step: Step) -> Result<(), PlacementError> {
        let split = group.controller().and_then(|it| self.split_order(it));
        if split.is_none() && group.controller().is_some_and(|it| !self.has_keys(it)) {
            return Err(PlacementError::NoSuchGroup(group));
        }
        let now = *self.replicas(group);
        let next = match step {
            Step::Order { after, .. } if after != now.epoch => {
                return Err(PlacementError::Overtaken(group));
            }
            Step::Order { reason, .. } if !self.can_move(group, reason) => {
                return Err(PlacementError::Busy(group));
            }
            Step::Order { nodes, leader, reason, .. } => {
                let is_fit = self.are_fit(&nodes, &now) && nodes.contains(&leader);
                let order = |replicas: Replicas| {
                    let next = is_fit.then(|| replicas.ordered(&nodes, leader, reason));
                    next.flatten().ok_or(PlacementError::Unfit(group))
                };
                let next = order(now)?;
                // Only the parent's replicas can make the child, so it goes wherever they go.
                if let Some(SplitOrder { child, .. }) = split {
                    *self.replicas_mut(child.into()) = order(*self.replicas(child))?;
                }
                next
            }
            // A newcomer that one half has listed may be all that can make the other.
            Step::Abandon { listed, .. } if split.is_none() => {
                Replicas { hosted: now.hosted.without(&now.abandoned(listed)), ..now }
            }
            Step::Serve { epoch, .. } if epoch == now.epoch => {
                Replicas { serving: now.wanted, ..now }
            }
            Step::Confirm { epoch, .. } if epoch == now.epoch => now.confirmed(),
            Step::Prefer { leader, .. } if now.wanted.on(leader).is_some() => {
                Replicas { preferred_leader: leader, ..now }
            }
            _ => now,
        };
        if next != now {
            *self.replicas_mut(group) = next;
            self.version.0 += 1;
        }
        Ok(())
    }

    /// Whether the group may be given such an order. A split gives way to any but one for load, and its
    /// child takes its orders from the parent.
    pub fn can_move(&self, group: GroupId, reason: Reason) -> bool {
        let split = group.controller().and_then(|it| self.split_order(it));
        split.is_none_or(|it| group == it.parent.into() && reason != Reason::Load)
    }

    /// Whether `node` has no replica, not even of a child that has yet to get its keys.
    pub fn holds_nothing(&self, node: NodeId) -> bool {
        self.groups_on(node).next().is_none()
            && !self.splits.iter().any(|it| self.replicas(it.child).hosts(node))
    }

    /// How well `nodes` would suit the layout, as the places of the group's replicas. More is better.
    pub fn fitness(&self, group: GroupId, nodes: &[NodeId]) -> isize {
        let beside = |&one| nodes.iter().filter(move |&&other| self.share_a_region(one, other));
        let crowding = nodes.iter().flat_map(beside).count() as isize;
        let is_homed = self.layout == Layout::Homed && group != GroupId::Directory;
        if is_homed { crowding } else { -crowding }
    }

    fn are_fit(&self, nodes: &[NodeId], replicas: &Replicas) -> bool {
        let may_host = |node| {
            self.has_node(node) && (replicas.hosts(node) || self.standing(node) == Standing::Active)
        };
        (usize::from(REPLICAS)..=REPLICAS_MAX).contains(&nodes.len())
            && (0..nodes.len()).all(|at| may_host(nodes[at]) && !nodes[..at].contains(&nodes[at]))
    }

    /// A retired node's name may be used again, but never its id.
    pub fn add_node(&mut self, name: &str, region: &str) -> Result<NodeId, PlacementError> {
        [name, region].into_iter().try_for_each(check_name)?;
        let known = self.regions.iter().position(|known| known == region);
        if self.node_named(name).is_some() {
            return Err(PlacementError::SharedName(name.into()));
        } else if self.nodes.len() == NODES_MAX {
            return Err(PlacementError::Nodes(NODES_MAX + 1));
        } else if known.is_none() && self.regions.len() == REGIONS_MAX {
            return Err(PlacementError::Regions);
        }
        self.regions.extend(known.is_none().then(|| region.into()));
        let region = RegionId(known.unwrap_or(self.regions.len() - 1) as u8);
        self.nodes.push(Node { name: name.into(), region, standing: Standing::Active });
        self.version.0 += 1;
        Ok(NodeId(self.nodes.len() as u16 - 1))
    }

    /// Adds a node with the name and region of `old`, and orders the replicas of `old` to move there. They
    /// are made anew under other ids, as in any move. Until it is retired, `old` is called `NAME-was-ID`.
    pub fn add_successor(&mut self, old: NodeId) -> Result<NodeId, PlacementError> {
        let (name, region) =
            (self.name(old).to_owned(), self.region_name(self.region(old)).to_owned());
        if self.standing(old) != Standing::Retired {
            let former = format!("{name:.kept$}-was-{}", old.0, kept = NAME_BYTES_MAX - 10);
            if self.node_named(&former).is_some() {
                return Err(PlacementError::SharedName(former));
            }
            self.nodes[usize::from(old.0)].name = former;
        }
        let new = self.add_node(&name, &region)?;
        let succeeded = |node| if node == old { new } else { node };
        for group in Vec::from_iter(self.groups_on(old)) {
            let Replicas { epoch, wanted, preferred_leader, .. } = *self.replicas(group);
            let (nodes, leader) =
                (wanted.nodes().map(succeeded).collect(), succeeded(preferred_leader));
            if wanted.on(old).is_some() {
                // One that has too many replicas in motion is left to the balancer.
                let _ = self.take(Step::Order {
                    group,
                    after: epoch,
                    nodes,
                    leader,
                    reason: Reason::Dead,
                });
            }
        }
        Ok(new)
    }

    /// The last node of that name, even if it is retired.
    pub fn last_named(&self, name: &str) -> Option<NodeId> {
        self.node_ids().filter(|&node| self.name(node) == name).last()
    }

    /// A node is retired only once it holds nothing, and for good.
    pub fn set_standing(&mut self, node: NodeId, standing: Standing) -> Result<(), PlacementError> {
        let name = self.name(node).to_owned();
        match (self.standing(node), standing) {
            (old, new) if old == new => return Ok(()),
            (Standing::Retired, _) => return Err(PlacementError::Retired(name)),
            (_, Standing::Retired) if !self.holds_nothing(node) => {
                return Err(PlacementError::StillHosts(name));
            }
            _ => self.nodes[usize::from(node.0)].standing = standing,
        }
        self.version.0 += 1;
        Ok(())
    }
}

/// Names go into paths and certificates.
fn check_name(name: &str) -> Result<(), PlacementError> {
    let is_allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'-';
    let is_valid = (1..=NAME_BYTES_MAX).contains(&name.len())
        && name.bytes().all(is_allowed)
        && name.trim_matches('-') == name;
    is_valid.then_some(()).ok_or_else(|| PlacementError::Name(name.into()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ControllerId;

    const GROUP: GroupId = GroupId::Controller(ControllerId(0));

    fn order(after: u32, nodes: [u16; 3]) -> Step {
        let nodes = Vec::from(nodes.map(NodeId));
        Step::Order { group: GROUP, after, leader: nodes[0], nodes, reason: Reason::Load }
    }

    fn hosted(map: &Placement) -> Vec<(u16, u32)> {
        map.replicas(GROUP).hosted.iter().map(|id| (id.node.0, id.serial)).collect()
    }

    #[test]
    fn no_replica_is_dropped_until_the_latest_order_is_confirmed() {
        let mut map = Placement::even(6, 3, 1, Layout::Spread).unwrap();
        map.take(order(1, [0, 4, 5])).unwrap();
        map.take(order(2, [3, 1, 5])).unwrap();
        assert_eq!(map.take(order(1, [0, 4, 5])), Err(PlacementError::Overtaken(GROUP)));
        map.take(Step::Confirm { group: GROUP, epoch: 2 }).unwrap();
        assert_eq!(hosted(&map), [(3, 1), (4, 1), (5, 1), (0, 2), (1, 3)]);
        map.take(Step::Confirm { group: GROUP, epoch: 3 }).unwrap();
        map.take(order(3, [3, 4, 5])).unwrap();
        assert_eq!(hosted(&map), [(3, 1), (1, 3), (5, 1), (4, 4)]);
    }

    #[test]
    fn a_node_that_is_leaving_gets_no_replica_and_retires_only_when_empty() {
        let mut map = Placement::even(6, 3, 1, Layout::Spread).unwrap();
        let node = map.add_node("south-1", "south").unwrap();
        map.set_standing(node, Standing::Draining).unwrap();
        assert_eq!(map.take(order(1, [node.0, 4, 5])), Err(PlacementError::Unfit(GROUP)));
        assert!(map.set_standing(NodeId(4), Standing::Retired).is_err());
        map.set_standing(node, Standing::Retired).unwrap();
        assert!(map.set_standing(node, Standing::Active).is_err());
        assert_eq!(map.add_node("south-1", "south"), Ok(NodeId(node.0 + 1)));
    }
}
