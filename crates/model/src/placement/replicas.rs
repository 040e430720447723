//! Where one group's replicas are, and where the directory wants them.
//!
//! A move has three steps. The directory gives an **order**, which adds the newcomers to `hosted`,
//! so that their nodes create them. The group's leader changes its membership. The directory then
//! **confirms** the order, which drops the others from `hosted`, so that their nodes delete them.
//! Another order may overtake it at any step.

use serde::{Deserialize, Serialize};

use super::{NodeId, ReplicaId, ReplicaSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replicas {
    /// Counts the orders, from 1.
    pub epoch: u32,
    /// The latest order.
    pub wanted: ReplicaSet,
    /// The latest order that the group has taken up. Programs and reads go to these.
    pub serving: ReplicaSet,
    /// All that must exist: both of those, and the newcomers of orders that were overtaken.
    pub hosted: ReplicaSet,
    /// The node that leads when all is well.
    pub preferred_leader: NodeId,
    /// Why the latest order was given, until it is confirmed.
    pub reason: Option<Reason>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// One of its nodes has been given up for dead.
    Dead,
    /// One of its nodes is being drained.
    Drain,
    /// It can lie in more regions than it does, or have more replicas.
    Safety,
    /// Another node has less to do.
    Load,
    /// The last order got nowhere, and is taken back.
    Stalled,
}

impl Replicas {
    pub(super) fn founding(nodes: &[NodeId], preferred_leader: NodeId) -> Self {
        let all = ReplicaSet::from_iter(nodes.iter().copied().map(ReplicaId::founding));
        Self { epoch: 1, wanted: all, serving: all, hosted: all, preferred_leader, reason: None }
    }

    /// Those that serve.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = NodeId> + Clone {
        self.serving.nodes()
    }

    pub fn serves(&self, node: NodeId) -> bool {
        self.serving.on(node).is_some()
    }

    pub fn hosts(&self, node: NodeId) -> bool {
        self.hosted.on(node).is_some()
    }

    pub fn is_moving(&self) -> bool {
        self.reason.is_some()
    }

    /// The node at this place among those that serve.
    pub fn node(&self, place: u8) -> NodeId {
        self.serving[usize::from(place)].node
    }

    /// The place of `node` among those that serve.
    pub fn replica_on(&self, node: NodeId) -> Option<u8> {
        self.nodes().position(|it| it == node).map(|place| place as u8)
    }

    /// Those that serve, in a ring that starts at `node` if it holds a replica at all.
    pub fn starting_at(&self, node: NodeId) -> impl Iterator<Item = NodeId> + Clone {
        let first = self.replica_on(node).map(usize::from);
        let newcomer = (first.is_none() && self.hosts(node)).then_some(node);
        let (before, after) = self.serving.split_at(first.unwrap_or(0));
        newcomer.into_iter().chain(after.iter().chain(before).map(|id| id.node))
    }

    /// The others that serve.
    pub fn other_than(&self, node: NodeId) -> impl Iterator<Item = NodeId> + Clone {
        self.starting_at(node).filter(move |&other| other != node)
    }

    /// `None` if too many orders have been overtaken.
    pub(super) fn ordered(&self, nodes: &[NodeId], leader: NodeId, reason: Reason) -> Option<Self> {
        let epoch = self.epoch + 1;
        let newcomers = nodes.iter().filter(|&&node| !self.hosts(node)).count();
        let id = |&node: &NodeId| self.hosted.on(node).unwrap_or(ReplicaId { serial: epoch, node });
        (self.hosted.len() + newcomers <= ReplicaSet::CAPACITY).then(|| {
            let wanted = ReplicaSet::from_iter(nodes.iter().map(id));
            let (hosted, reason) = (self.hosted.union(wanted), Some(reason));
            Self { epoch, wanted, hosted, preferred_leader: leader, reason, ..*self }
        })
    }

    /// The newcomers of orders after `listed` that have been overtaken.
    pub fn abandoned(&self, listed: u32) -> ReplicaSet {
        let unwanted = self.hosted.without(&self.wanted).without(&self.serving);
        unwanted.into_iter().filter(|id| id.serial > listed).collect()
    }

    pub(super) fn confirmed(&self) -> Self {
        let Self { wanted, preferred_leader, .. } = *self;
        let heir = wanted.on(preferred_leader).unwrap_or(wanted[0]).node;
        Self { serving: wanted, hosted: wanted, preferred_leader: heir, reason: None, ..*self }
    }
}
