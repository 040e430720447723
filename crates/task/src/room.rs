//! Whom a controller has no room for, by what its nodes have lately said of their disks.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use hopwire_model::{ControllerId, GroupId, Moment, NodeId, Role};
use hopwire_protocol::{Failure, Overdraft, Pass, Payer};
use parking_lot::RwLock;

use crate::View;

/// What each node with room on its disk last said, and until when that is believed.
#[derive(Default)]
pub struct Overdrafts {
    by_node: RwLock<BTreeMap<NodeId, (Moment, Vec<Overdraft>)>>,
    /// After this nobody has one, so no transaction need take the lock.
    last_until: AtomicU64,
}

impl Overdrafts {
    pub fn note(&self, node: NodeId, overdrafts: Vec<Overdraft>, until: Moment) {
        if !overdrafts.is_empty() {
            self.last_until.fetch_max(until.0, Relaxed);
        }
        self.by_node.write().insert(node, (until, overdrafts));
    }
}

impl View<'_> {
    /// A group goes on without one replica whose disk is full, as it would without a dead one. Once
    /// it needs that replica, which must then write whatever is committed, it takes no new work.
    pub fn has_full_disk(&self, group: impl Into<GroupId>) -> bool {
        let replicas = self.placement().replicas(group);
        let nodes = || replicas.nodes();
        let is_full = |node| self.peers.has_full_disk(node, self.now);
        nodes().any(is_full)
            && nodes().filter(|&node| is_full(node) || self.peers.is_suspect(node)).count() > 1
    }

    /// Whether the payer has more than it leaves free on a disk of `controller`. One disk that is as good
    /// as full is left out, while the other two have room. A node that says nothing is dead, or has none.
    pub fn is_over_disk_share(&self, controller: ControllerId, payer: &Payer) -> bool {
        let Overdrafts { by_node, last_until } = &self.peers.overdrafts;
        if self.now.0 >= last_until.load(Relaxed) || payer.caller.role != Role::Member {
            return false;
        }
        let times_over = |all: &[Overdraft]| {
            let place = all.binary_search_by(|it| it.member.cmp(&payer.caller.name)).ok()?;
            Some(all[place].times).filter(|&times| usize::from(times) >= payer.leeway())
        };
        let (by_node, mut over, mut silent) = (by_node.read(), 0, 0);
        for node in self.placement().replicas(controller).nodes() {
            let said = by_node.get(&node).filter(|(until, _)| self.now < *until);
            match said.map(|(_, overdrafts)| times_over(overdrafts)) {
                None => silent += 1,
                Some(None) => {}
                Some(Some(Overdraft::TIMES_MAX..)) => over += 1,
                Some(Some(_)) => return true,
            }
        }
        over > 0 && over + silent > 1
    }

    /// For a program that is about to read from `controller` for the first time. It may go on to write
    /// to whatever it has read.
    pub fn check_pass(&self, controller: ControllerId, pass: &Pass) -> Result<(), Failure> {
        if pass.is_new_work && pass.barred.contains(&controller) {
            Err(Failure::Overloaded(Some(controller)))
        } else if pass.is_query {
            Ok(())
        } else if pass.is_new_work && self.has_full_disk(controller) {
            Err(Failure::DiskFull(Some(controller)))
        } else if self.is_over_disk_share(controller, &pass.payer) {
            Err(Failure::OverDiskShare(Some(controller)))
        } else {
            Ok(())
        }
    }
}
