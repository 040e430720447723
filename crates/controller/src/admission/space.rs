//! Which disks are nearly full.
//!
//! A replica must write whatever its group commits, so one short of space has the whole group take
//! no new work. The news lapses unless it is repeated: a replica that is stopped holds nobody up.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::{ControllerId, Moment, NodeId};

const NEWS_LASTS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct FullDisks {
    heard_at: BTreeMap<NodeId, Moment>,
}

impl FullDisks {
    pub fn note(&mut self, node: NodeId, now: Moment) {
        self.heard_at.insert(node, now);
    }

    pub fn has(&self, node: NodeId, now: Moment) -> bool {
        self.heard_at.get(&node).is_some_and(|&heard_at| now < heard_at + NEWS_LASTS)
    }

    /// `None` is the directory.
    pub fn has_any_of(&self, group: Option<ControllerId>, now: Moment) -> bool {
        self.heard_at.keys().any(|&node| node.controller() == group && self.has(node, now))
    }
}
