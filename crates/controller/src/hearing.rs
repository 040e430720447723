//! Which nodes no longer hear this one, though it may still hear them.
//!
//! Any message shows that a node is alive, but only a pong shows that the way there is open. So a
//! node that is being given work is pinged now and then, however much it has to say.

use std::collections::BTreeMap;

use hopwire_model::{Moment, NodeId};

use crate::timing::Timing;

/// Counted, and not timed, so that a pause of this node is not blamed on others.
const PINGS_UNANSWERED_MAX: u32 = 3;

pub struct Hearing {
    /// The nodes that have been given work since their last pong.
    unproven: BTreeMap<NodeId, Unproven>,
    timing: Timing,
}

struct Unproven {
    ping_at: Moment,
    pings: u32,
}

impl Hearing {
    pub fn new(timing: Timing) -> Self {
        Self { unproven: BTreeMap::new(), timing }
    }

    pub fn watch(&mut self, node: NodeId, now: Moment) {
        self.unproven
            .entry(node)
            .or_insert(Unproven { ping_at: now + self.timing.prove_after, pings: 0 });
    }

    pub fn handle_pong(&mut self, node: NodeId) {
        self.unproven.remove(&node);
    }

    pub fn is_deaf(&self, node: NodeId) -> bool {
        self.unproven.get(&node).is_some_and(|unproven| unproven.pings > PINGS_UNANSWERED_MAX)
    }

    pub fn is_idle(&self) -> bool {
        self.unproven.is_empty()
    }

    /// The nodes to ping now, each with whether it has just been found deaf.
    pub fn tick(&mut self, now: Moment) -> Vec<(NodeId, bool)> {
        let due = self.unproven.iter_mut().filter(|(_, unproven)| now >= unproven.ping_at);
        let ping = |(&node, unproven): (&NodeId, &mut Unproven)| {
            unproven.ping_at = now + self.timing.suspect_after;
            unproven.pings = unproven.pings.saturating_add(1);
            (node, unproven.pings == PINGS_UNANSWERED_MAX + 1)
        };
        due.map(ping).collect()
    }
}
