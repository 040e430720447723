//! The names of replicas, and small sets of them.

use std::fmt;
use std::ops::Deref;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::NodeId;

/// Names a replica within its group, and says where it is. It is never used again: a replica that
/// returns to a node is another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId {
    /// The epoch of the order that made it, from 1.
    pub serial: u32,
    pub node: NodeId,
}

/// Some replicas of one group, in the order in which they were added.
#[derive(Clone, Copy)]
pub struct ReplicaSet {
    len: u8,
    ids: [ReplicaId; Self::CAPACITY],
}

impl ReplicaId {
    /// One that a cluster was founded with.
    pub const fn founding(node: NodeId) -> Self {
        Self { serial: 1, node }
    }

    pub const fn as_u64(self) -> u64 {
        (self.serial as u64) << 16 | self.node.0 as u64
    }

    pub const fn from_u64(id: u64) -> Self {
        Self { serial: (id >> 16) as u32, node: NodeId(id as u16) }
    }
}

impl ReplicaSet {
    pub const CAPACITY: usize = 10;
    pub const EMPTY: Self = Self { len: 0, ids: [ReplicaId::from_u64(0); Self::CAPACITY] };

    /// False if it was there already.
    ///
    /// # Panics
    /// If the set is full.
    pub fn insert(&mut self, id: ReplicaId) -> bool {
        let is_new = !self.contains(&id);
        if is_new {
            self.ids[usize::from(self.len)] = id;
            self.len += 1;
        }
        is_new
    }

    pub fn on(&self, node: NodeId) -> Option<ReplicaId> {
        self.iter().copied().find(|id| id.node == node)
    }

    pub fn nodes(&self) -> impl ExactSizeIterator<Item = NodeId> + Clone {
        self.iter().map(|id| id.node)
    }

    pub fn union(self, other: Self) -> Self {
        self.into_iter().chain(other).collect()
    }

    pub fn without(self, other: &[ReplicaId]) -> Self {
        self.into_iter().filter(|id| !other.contains(id)).collect()
    }
}

impl Default for ReplicaSet {
    fn default() -> Self {
        Self::EMPTY
    }
}

impl Deref for ReplicaSet {
    type Target = [ReplicaId];

    fn deref(&self) -> &[ReplicaId] {
        &self.ids[..self.len.into()]
    }
}

/// Whatever their order.
impl PartialEq for ReplicaSet {
    fn eq(&self, other: &Self) -> bool {
        self.len == other.len && self.iter().all(|id| other.contains(id))
    }
}

impl Eq for ReplicaSet {}

impl IntoIterator for ReplicaSet {
    type Item = ReplicaId;
    type IntoIter = std::iter::Take<std::array::IntoIter<ReplicaId, { Self::CAPACITY }>>;

    fn into_iter(self) -> Self::IntoIter {
        self.ids.into_iter().take(self.len.into())
    }
}

impl FromIterator<ReplicaId> for ReplicaSet {
    fn from_iter<I: IntoIterator<Item = ReplicaId>>(ids: I) -> Self {
        let mut set = Self::EMPTY;
        for id in ids {
            set.insert(id);
        }
        set
    }
}

impl Serialize for ReplicaSet {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for ReplicaSet {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let ids = Some(Vec::deserialize(input)?).filter(|ids| ids.len() <= Self::CAPACITY);
        ids.map(Self::from_iter).ok_or_else(|| D::Error::custom("too many replicas"))
    }
}

impl fmt::Debug for ReplicaSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}
