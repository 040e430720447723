//! The operator's word, given with `--gone`, that some machines will never run again.
//!
//! The node tells its replica of the directory, or all if it has none. They then no longer wait for those.
//! It also asks the directory to revoke them. A controller's claims then need no votes of theirs. A machine that is
//! heard from is plainly not gone, so the word is dropped.

use std::time::Duration;

use hopwire_model::{Moment, NodeId};
use hopwire_task::View;

use crate::liveness::Traffic;

/// How long the node listens for them first.
const LISTEN_FOR: Duration = Duration::from_secs(2);
const REPEAT_EVERY: Duration = Duration::from_millis(500);

pub struct Gone {
    nodes: Vec<NodeId>,
    due_at: Moment,
}

impl Gone {
    pub fn new(nodes: Vec<NodeId>, now: Moment) -> Self {
        Self { nodes, due_at: now + LISTEN_FOR }
    }

    /// Those that have not been heard, if it is time to say so again.
    pub fn take_due(&mut self, traffic: &Traffic, view: &View) -> Vec<NodeId> {
        if view.now < self.due_at {
            return Vec::new();
        }
        self.due_at = view.now + REPEAT_EVERY;
        self.nodes.retain(|&node| !traffic.has_heard(node));
        self.nodes.clone()
    }
}
