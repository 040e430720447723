//! Which disks are nearly full.
//!
//! A group goes on without one of them, as it would without a dead replica. It takes no new work if
//! it needs one for a majority. The news lapses unless it is repeated.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{ControllerId, Moment, NodeId};

const NEWS_LASTS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct FullDisks {
    heard_at: BTreeMap<NodeId, Moment>,
    /// When each group's leader last said that it needs one.
    needed_at: BTreeMap<Option<ControllerId>, Moment>,
}

impl FullDisks {
    pub fn note(&mut self, node: NodeId, now: Moment) {
        self.heard_at.insert(node, now);
    }

    pub fn note_needed(&mut self, group: Option<ControllerId>, now: Moment) {
        self.needed_at.insert(group, now);
    }

    pub fn has(&self, node: NodeId, now: Moment) -> bool {
        self.heard_at.get(&node).is_some_and(|&heard_at| now < heard_at + NEWS_LASTS)
    }

    /// Whether the group takes no new work. `None` is the directory.
    pub fn stop(&self, group: Option<ControllerId>, now: Moment) -> bool {
        let nodes = self.heard_at.keys().filter(|node| node.controller() == group);
        nodes.filter(|&&node| self.has(node, now)).count() > 1
            || self.needed_at.get(&group).is_some_and(|&said_at| now < said_at + NEWS_LASTS)
    }
}
