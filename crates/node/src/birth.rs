//! When a node may start its replica of a split's child.
//!
//! The parent's replica makes the child's store. Until the split is confirmed nothing else may, since
//! too few others might have it. Afterwards a child can start empty, and be sent everything, but it
//! is worth waiting a little for a parent that lags.

use hopwire_model::{GroupId, Moment};
use hopwire_task::View;

#[derive(Default)]
pub struct Birth {
    /// The parent has applied the split in this process, and the child's store is there.
    has_store: bool,
    /// The parent led here at that moment, so the child claims its first term as soon as it starts.
    is_to_lead: bool,
    /// When the node first found the child confirmed, and had nothing of it.
    missed_at: Option<Moment>,
}

impl Birth {
    pub fn note_store(&mut self, is_to_lead: bool) {
        (self.has_store, self.is_to_lead) = (true, is_to_lead);
    }

    /// True for the child's first start at most.
    pub fn take_lead(&mut self) -> bool {
        std::mem::take(&mut self.is_to_lead)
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
