//! How long other nodes are set to keep receipts, as each last said.

use std::collections::BTreeMap;
use std::time::Duration;

use hopwire_model::NodeId;
use parking_lot::Mutex;

#[derive(Default)]
pub struct HeardRetentions(Mutex<BTreeMap<NodeId, Duration>>);

impl HeardRetentions {
    pub fn note(&self, node: NodeId, retention: Duration) {
        self.0.lock().insert(node, retention);
    }

    /// `None` if this process has heard from none of them.
    pub fn longest_of(&self, nodes: impl Iterator<Item = NodeId>) -> Option<Duration> {
        let heard = self.0.lock();
        nodes.filter_map(|node| heard.get(&node).copied()).max()
    }
}
