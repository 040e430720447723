//! When a node may start its replica of a split's child, and which node leads that first.
//!
//! The parent's replica makes the child's store. Until the split is confirmed nothing else may, since
//! too few others might have it. Afterwards a child can start empty, and be sent everything, but it
//! is worth waiting a little for a parent that lags.

use hopwire_model::{ControllerId, GroupId, Moment, ServiceState};
use hopwire_task::View;

#[derive(Default)]
pub struct Birth {
    /// The parent has applied the split in this process, and the child's store is there.
    has_store: bool,
    /// This process made that store, and has not yet claimed the child's first term.
    may_claim: bool,
    /// The parent led here at that moment.
    leads_parent: bool,
    /// When the node first found the child confirmed, and had nothing of it.
    missed_at: Option<Moment>,
}

impl Birth {
    pub fn note_store(&mut self, is_new: bool, leads_parent: bool) {
        (self.has_store, self.may_claim, self.leads_parent) = (true, is_new, leads_parent);
    }

    /// Whether the child is to claim its first term now. True once at most.
    ///
    /// That falls to the node that the map names, or else to the parent's leader. The name may reach a node
    /// after the child has started there. If two nodes claim the term, the directory grants it to one.
    pub fn take_claim(&mut self, child: ControllerId, view: &View) -> bool {
        let map = view.placement();
        let named = map.replicas(child).preferred_leader;
        let has_heir =
            map.parent(child).is_some_and(|it| map.replicas(it).preferred_leader != named)
                && map.replicas(child).serves(named)
                && !view.peers.is_suspect(named)
                && view.peers.service(named).state == ServiceState::Serving;
        let is_its_turn = if has_heir { named == view.me } else { self.leads_parent };
        is_its_turn && std::mem::take(&mut self.may_claim)
    }

    /// If `group` is not to be started yet: when to look again, if nothing else happens.
    pub fn waits_until(&mut self, group: GroupId, is_found: bool, view: &View) -> Option<Moment> {
        let map = view.placement();
        let child = group.controller().filter(|&it| !self.has_store && map.has_controller(it))?;
        if map.is_being_born(child) || !map.has_keys(child) {
            return Some(Moment::MAX);
        }
        // One that is only moving in was not born here, though its serial may equal its parent's.
        let own = map.replicas(child).serving.on(view.me)?;
        let is_beside_parent = map.replicas(map.parent(child)?).hosted.contains(&own);
        (is_beside_parent && !is_found)
            .then(|| *self.missed_at.get_or_insert(view.now) + view.timing.await_parent_for)
            .filter(|&until| view.now < until)
    }
}
