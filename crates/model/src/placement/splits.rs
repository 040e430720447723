//! Splits, as the map has them.
//!
//! The directory gives an **order**, which names the child and puts its replicas beside the parent's.
//! The child has no keys yet. The parent's log then either splits or **forgoes** the order. Nodes
//! **learn** of a split from each other, so that no request waits for the directory. Once a majority
//! of the child's replicas have its state, it **confirms**, which ends the order. Until then each order
//! that moves the parent moves the child too.

use serde::{Deserialize, Serialize};

use super::{CONTROLLERS_MAX, Controller, ControllerId, Placement, PlacementError, Step};
use crate::{Key, KeyRange, Split};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitOrder {
    pub parent: ControllerId,
    pub child: ControllerId,
    /// The child's first key. If it is not given, the parent's leader chooses.
    pub at: Option<Key>,
}

impl Placement {
    /// How many controllers the cluster began with. They have the lowest ids.
    pub fn founders(&self) -> u16 {
        self.controllers.partition_point(|it| it.parent.is_none()) as u16
    }

    /// `None` for a child.
    pub fn founding_range(&self, controller: ControllerId) -> Option<KeyRange> {
        (controller.0 < self.founders()).then(|| KeyRange::part(controller.0, self.founders()))
    }

    pub fn parent(&self, child: ControllerId) -> Option<ControllerId> {
        self.controllers[usize::from(child.0)].parent
    }

    /// Those that were ever ordered, oldest first.
    pub fn children(&self, parent: ControllerId) -> impl Iterator<Item = ControllerId> {
        self.controller_ids().filter(move |&it| self.parent(it) == Some(parent))
    }

    /// Whether it exists, and its split has happened if it is a child.
    pub fn has_keys(&self, controller: ControllerId) -> bool {
        self.controllers.get(usize::from(controller.0)).is_some_and(|it| it.keys.is_some())
    }

    /// Those that have not ended.
    pub fn split_orders(&self) -> &[SplitOrder] {
        &self.splits
    }

    /// The order that has not ended, in which it is the parent or the child.
    pub fn split_order(&self, controller: ControllerId) -> Option<SplitOrder> {
        self.splits.iter().copied().find(|it| [it.parent, it.child].contains(&controller))
    }

    /// Whether it is a child whose order has not ended.
    pub fn is_being_born(&self, child: ControllerId) -> bool {
        self.splits.iter().any(|order| order.child == child)
    }

    /// Orders the next split of `parent`, however often it is taken.
    pub fn split_step(&self, parent: ControllerId, at: Option<Key>) -> Step {
        Step::Split { parent, after: self.children(parent).last(), at }
    }

    pub(super) fn order_split(
        &mut self,
        parent: ControllerId,
        after: Option<ControllerId>,
        at: Option<Key>,
    ) -> Result<(), PlacementError> {
        if !self.has_keys(parent) {
            return Err(PlacementError::NoSuchGroup(parent.into()));
        }
        let (keys, replicas) = (self.range(parent), *self.replicas(parent));
        if self.children(parent).last() != after {
            return Ok(());
        } else if replicas.is_moving() || self.split_order(parent).is_some() {
            return Err(PlacementError::Busy(parent.into()));
        } else if keys.split_at(at.unwrap_or(keys.last)).is_none() {
            return Err(PlacementError::Indivisible(parent, keys));
        } else if self.controllers.len() == usize::from(CONTROLLERS_MAX) {
            return Err(PlacementError::Controllers(CONTROLLERS_MAX + 1));
        }
        let child = ControllerId(self.controllers.len() as u16);
        self.controllers.push(Controller { keys: None, parent: Some(parent), replicas });
        self.splits.push(SplitOrder { parent, child, at });
        self.version.0 += 1;
        Ok(())
    }

    /// Gives the child its keys, if this map has the order. Says whether that was news. The version
    /// stays, since the directory has not spoken.
    pub fn learn(&mut self, Split { parent, child, at }: Split) -> bool {
        let is_ordered = self.splits.iter().any(|it| (it.parent, it.child) == (parent, child));
        if !is_ordered || self.has_keys(child) {
            return false;
        }
        let Some((lower, upper)) = self.range(parent).split_at(at) else { return false };
        self.controllers[usize::from(parent.0)].keys = Some(lower);
        self.controllers[usize::from(child.0)].keys = Some(upper);
        self.ranges.insert(self.ranges.partition_point(|&(first, _)| first < at), (at, child));
        true
    }

    /// The splits that it knows of and the directory has not confirmed.
    pub fn learned(&self) -> impl Iterator<Item = Split> {
        let born = self.splits.iter().filter(|order| self.has_keys(order.child));
        born.map(|&SplitOrder { parent, child, .. }| Split {
            parent,
            child,
            at: self.range(child).first,
        })
    }

    pub(super) fn end_order(&mut self, child: ControllerId) {
        if self.is_being_born(child) {
            self.splits.retain(|order| order.child != child);
            self.version.0 += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Layout, Reason, Standing};

    const PARENT: ControllerId = ControllerId(1);

    fn map() -> Placement {
        Placement::even(6, 3, 2, Layout::Spread).unwrap()
    }

    fn split(child: u16, at: u64) -> Split {
        Split { parent: PARENT, child: ControllerId(child), at: Key(at << 60) }
    }

    #[test]
    fn an_order_splits_once_however_late_its_copies_come() {
        let mut map = map();
        let order = map.split_step(PARENT, None);
        for step in [&order, &order, &Step::ConfirmSplit(split(2, 12)), &order] {
            map.take(step.clone()).unwrap();
        }
        assert_eq!(map.controller_ids().len(), 3);
        assert_eq!([11, 12].map(|it| map.owner_of_key(Key(it << 60)).0), [1, 2]);
        assert_eq!((map.founders(), map.split_order(PARENT)), (2, None));
    }

    #[test]
    fn a_split_waits_for_any_move_and_a_move_for_load_waits_for_a_split() {
        let mut map = map();
        let movement = |map: &Placement, controller: ControllerId| {
            let nodes = Vec::from_iter(map.replicas(controller).nodes());
            let (group, leader) = (controller.into(), nodes[0]);
            Step::Order { group, after: 1, nodes, leader, reason: Reason::Load }
        };
        map.take(map.split_step(PARENT, None)).unwrap();
        map.take(movement(&map, ControllerId(0))).unwrap();
        assert!(map.learn(split(2, 12)));
        for controller in map.controllers() {
            let busy = Err(PlacementError::Busy(controller.into()));
            assert_eq!(map.take(map.split_step(controller, None)), busy);
            assert!(controller.0 == 0 || map.take(movement(&map, controller)) == busy);
        }
    }

    #[test]
    fn a_repair_takes_the_child_along_and_no_node_of_the_child_is_let_go_meanwhile() {
        let (mut map, group, child) = (map(), PARENT.into(), ControllerId(2));
        map.take(map.split_step(PARENT, None)).unwrap();
        let [leader, second, leaver] = [0, 1, 2].map(|it| map.replicas(PARENT).node(it));
        let free = Vec::from_iter(map.nodes().filter(|&it| !map.replicas(PARENT).hosts(it)));
        let spare = map.add_node("spare", "east").unwrap();
        for (after, heir) in [(1, spare), (2, free[0])] {
            let nodes = vec![leader, second, heir];
            map.take(Step::Order { group, after, nodes, leader, reason: Reason::Dead }).unwrap();
            map.take(Step::Abandon { group: child.into(), listed: 1 }).unwrap();
            assert_eq!(map.replicas(child), map.replicas(PARENT));
        }
        map.take(Step::Confirm { group, epoch: 3 }).unwrap();
        assert!(map.replicas(child).hosts(leaver));
        assert!(map.set_standing(spare, Standing::Retired).is_err());
        map.take(Step::ForgoSplit { child }).unwrap();
        map.set_standing(spare, Standing::Retired).unwrap();
    }

    #[test]
    fn the_child_of_an_order_that_was_forgone_is_no_controller_and_its_id_is_not_used_again() {
        let mut map = map();
        map.take(map.split_step(PARENT, None)).unwrap();
        map.take(Step::ForgoSplit { child: ControllerId(2) }).unwrap();
        map.take(map.split_step(PARENT, None)).unwrap();
        assert!(!map.learn(split(2, 12)));
        map.take(Step::ConfirmSplit(split(3, 9))).unwrap();
        assert_eq!(Vec::from_iter(map.controllers().map(|it| it.0)), [0, 1, 3]);
    }
}
