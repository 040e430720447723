//! What a node has of each group. Replicas come and go as the placement map says.
//!
//! A map from the disk may be old, or be the founding one because the file was lost. So until the
//! directory has vouched for it, nothing is given up, and no replica is made from nothing: one that
//! was given up must never answer for an empty log.
//!
//! Even a map that is vouched for may be from a directory that was put back to an earlier time. So
//! **a copy is given up only by a map that is no older than the last order that the copy has seen,**
//! and then it is set aside and not deleted. **A replica never opens another's log.**
//!
//! The directory cannot vouch for anything until its own replicas answer each other. So one of those
//! is made from nothing on the map's word alone, but only once the directory has failed to answer,
//! by when any peer with a newer map will have said so. And the map is saved before one is deleted.
//! To bring it back, a node must therefore lose its map, which counts as an empty disk.

use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwapOption;
use hopwire_consensus::Tenure;
use hopwire_controller::Window;
use hopwire_gateway::Lanes;
use hopwire_model::{CONTROLLERS_MAX, GroupId, NodeId, Placement, Store};
use parking_lot::Mutex;

use crate::balancing::Meter;
use crate::birth::Birth;
use crate::replica::Hosted;
use crate::tasks::index;
use crate::{Found, Output};

/// A slot is never taken away, so finding one takes no lock.
pub struct Slots<S> {
    by_group: Box<[OnceLock<Box<Slot<S>>>]>,
    groups: Mutex<Arc<[GroupId]>>,
}

#[repr(align(128))]
pub struct Slot<S> {
    pub group: GroupId,
    pub tenant: Mutex<Tenant<S>>,
    /// Tells programs that its lock is not worth waiting for.
    pub is_in_turn: AtomicBool,
    /// What they can read meanwhile.
    pub window: ArcSwapOption<Window>,
    /// The directory has none.
    pub lanes: Option<Mutex<Lanes>>,
    /// If it leads: how long its oldest entry had been waiting to commit, at its last turn.
    pub commit_wait_nanos: AtomicU64,
    /// How long the oldest request had been waiting that its last turn had no room for.
    pub request_wait_nanos: AtomicU64,
    pub is_disk_stalled: AtomicBool,
    /// These are as of its last turn.
    pub leads: AtomicBool,
    pub is_ready: AtomicBool,
    pub takes_part: AtomicBool,
    /// It is far behind a leader that it hears.
    pub is_catching_up: AtomicBool,
    /// Its store is reading its heads into memory.
    pub is_warming: AtomicBool,
    pub meter: Meter,
    /// It has met damage, and has not started again.
    pub has_stopped: AtomicBool,
    /// Nothing else is locked while this is.
    pub birth: Mutex<Birth>,
    /// Its log must be written afresh. Unlike an input, this waits for a replica that is starting.
    pub is_log_damaged: AtomicBool,
}

pub enum Tenant<S> {
    Running(Hosted<S>),
    /// The machine is to call [`crate::Node::start_replica`].
    Awaited,
    /// Whatever the disk has of it is not in use.
    Closed(Option<Found>),
}

impl<S> Slots<S> {
    pub fn new() -> Self {
        let by_group = (0..=CONTROLLERS_MAX).map(|_| OnceLock::new()).collect();
        Self { by_group, groups: Mutex::default() }
    }

    pub fn get(&self, group: impl Into<GroupId>) -> Option<&Slot<S>> {
        self.by_group.get(index(group.into()))?.get().map(Box::as_ref)
    }

    /// `found` is ignored if the group has a slot already.
    pub fn add(&self, group: GroupId, found: Option<Found>) -> &Slot<S> {
        let mut groups = self.groups.lock();
        if let Err(place) = groups.binary_search(&group) {
            *groups = [&groups[..place], &[group], &groups[place..]].concat().into();
        }
        self.by_group[index(group)].get_or_init(|| {
            Box::new(Slot {
                group,
                tenant: Tenant::Closed(found).into(),
                is_in_turn: false.into(),
                window: ArcSwapOption::empty(),
                lanes: group.controller().map(|host| Lanes::new(host).into()),
                commit_wait_nanos: 0.into(),
                request_wait_nanos: 0.into(),
                is_disk_stalled: false.into(),
                leads: false.into(),
                is_ready: false.into(),
                takes_part: false.into(),
                is_catching_up: false.into(),
                is_warming: false.into(),
                meter: Meter::default(),
                has_stopped: false.into(),
                birth: Mutex::default(),
                is_log_damaged: false.into(),
            })
        })
    }

    /// In order of group.
    pub fn iter(&self) -> impl Iterator<Item = &Slot<S>> {
        let groups = self.groups.lock().clone();
        (0..groups.len()).filter_map(move |place| self.get(groups[place]))
    }
}

impl<S> Tenant<S> {
    pub fn running(&self) -> Option<&Hosted<S>> {
        let Self::Running(hosted) = self else { return None };
        Some(hosted)
    }

    pub fn running_mut(&mut self) -> Option<&mut Hosted<S>> {
        let Self::Running(hosted) = self else { return None };
        Some(hosted)
    }

    /// The next thing that the machine is to do for a closed slot.
    pub fn settle(
        &mut self,
        (group, me): (GroupId, NodeId),
        map: &Placement,
        is_vouched: bool,
        is_presumed: bool,
    ) -> Option<Output> {
        let &mut Self::Closed(found) = self else { return None };
        let replicas = map.has_group(group).then(|| map.replicas(group))?;
        let placed = replicas.hosted.on(me);
        let tenure = if let Some(Found::Log(tenure)) = found { tenure } else { None };
        let may_make = is_vouched || (is_presumed && placed.is_some());
        if placed.is_some() && tenure.is_none_or(|it| Some(it.replica) == placed) {
            (may_make || matches!(found, Some(Found::Log(_)))).then(|| {
                *self = Self::Awaited;
                Output::Open(group)
            })
        } else {
            let is_outdated = |it: Tenure| it.epoch > replicas.epoch;
            (may_make && found.is_some() && !tenure.is_some_and(is_outdated)).then(|| {
                *self = Self::Closed(None);
                Output::Delete(group)
            })
        }
    }
}

impl<S: Store> Tenant<S> {
    /// Closes a replica that runs under a name which the map has given up. Returns whether it did.
    pub fn dismiss(&mut self, group: GroupId, map: &Placement) -> bool {
        let (Some(hosted), true) = (self.running(), map.has_group(group)) else { return false };
        let (tenure, replicas) = (hosted.tenure(), map.replicas(group));
        let is_gone = replicas.epoch >= tenure.epoch && !replicas.hosted.contains(&tenure.replica);
        if is_gone {
            *self = Self::Closed(Some(Found::Log(Some(tenure))));
        }
        is_gone
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::{ControllerId, Layout, Reason, Step};

    use super::*;

    const GROUP: GroupId = GroupId::Controller(ControllerId(0));

    fn moved(map: &Placement, from: NodeId, to: NodeId) -> Placement {
        let (mut map, now) = (map.clone(), map.replicas(GROUP));
        let nodes = now.nodes().map(|it| if it == from { to } else { it }).collect();
        let (group, after, reason) = (GROUP, now.epoch, Reason::Dead);
        map.take(Step::Order { group, after, nodes, leader: to, reason }).unwrap();
        map.take(Step::Confirm { group, epoch: after + 1 }).unwrap();
        map
    }

    /// The maps before a replica leaves a node, after that, and once the group has returned there.
    fn there_and_back() -> ([Placement; 3], NodeId, NodeId) {
        let first = Placement::even(4, 1, 1, Layout::Spread).unwrap();
        let home = first.replicas(GROUP).node(0);
        let spare = first.nodes().find(|&it| !first.replicas(GROUP).hosts(it)).unwrap();
        let away = moved(&first, home, spare);
        let back = moved(&away, spare, home);
        ([first, away, back], home, spare)
    }

    fn log_under(map: &Placement, node: NodeId) -> Tenant<()> {
        let replicas = map.replicas(GROUP);
        let tenure = Tenure { replica: replicas.hosted.on(node).unwrap(), epoch: replicas.epoch };
        Tenant::Closed(Some(Found::Log(Some(tenure))))
    }

    #[test]
    fn only_a_vouched_map_as_new_as_a_copy_gives_it_up() {
        let ([first, away, back], _, spare) = there_and_back();
        let mut tenant = log_under(&away, spare);
        let mut settle = |map, is_vouched| tenant.settle((GROUP, spare), map, is_vouched, false);
        assert!(settle(&first, true).is_none());
        assert!(settle(&back, false).is_none());
        assert!(matches!(settle(&back, true), Some(Output::Delete(GROUP))));
    }

    #[test]
    fn a_replica_opens_neither_its_predecessors_log_nor_its_successors() {
        let ([first, _, back], home, _) = there_and_back();
        assert!(log_under(&back, home).settle((GROUP, home), &first, true, false).is_none());

        let mut tenant = log_under(&first, home);
        let mut settle = || tenant.settle((GROUP, home), &back, true, false);
        assert!(matches!(settle(), Some(Output::Delete(GROUP))));
        assert!(matches!(settle(), Some(Output::Open(GROUP))));
    }
}
